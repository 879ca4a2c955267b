//! What the cells are like, on graphs whose right answer is plain.

use std::collections::BTreeMap;
use std::ops::Range;

use gridlock_circuit::{Clear, Opener};

use super::*;
use crate::test_graphs::{graph, read, secret};

/// A debtor, a creditor, a capacity and a flow.
type Account = (usize, usize, i64, i64);

const MARKET: Range<usize> = 0..1500;
const COLLUDERS: Range<usize> = 1500..2100;

struct Cut {
    /// For each firm.
    label: Vec<i64>,
    reward: Vec<i64>,
    inside: Vec<Account>,
    /// For each of those, upwards.
    reach: Vec<i64>,
}

/// Checks what every partition must meet.
fn cut(firms: usize, mut accounts: Vec<Account>, stuck: &[usize], seed: u8) -> Cut {
    accounts.sort_unstable();
    let mut backend = Clear::new(1 + usize::from(seed) % 3);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = graph(opener, firms, &Vec::from_iter(accounts.iter().map(|&(u, v, cents, _)| (u, v, cents))));
    // Each debtor's accounts are followed by one of padding.
    let place = |i: usize| i + accounts[i].0;
    let mut flow = vec![0; accounts.len() + firms];
    (0..accounts.len()).for_each(|i| flow[place(i)] = accounts[i].3);
    let capacity = graph.capacity(Payable).clone();
    let span = capacity.span().clone();
    let guide = Guide { flow: secret(opener, &span, &flow), capacity, was_cut: Bits::constant(&span, false) };

    let mut state = SecretState::default();
    let was_stuck = Vec::from_iter((0..firms).map(|firm| i64::from(stuck.contains(&firm))));
    let was_stuck = secret(opener, &graph.firms, &was_stuck);
    state.put(opener, &[MOVED.with(&guide.flow.bit_length()), WAS_STUCK.with(&was_stuck)]).unwrap();
    let mut clustering = Clustering {
        machine: &mut Oblivious::new(opener, &graph),
        state: &mut state,
        graph: &graph,
        schedule: &ClusterSchedule::for_firms(firms),
        coins: Coins { seed: [seed; 32] },
        number: 1,
    };
    let mut stage = Some(clustering.begin(&guide).unwrap());
    while let Some(next) = stage {
        stage = clustering.step(next).unwrap();
    }
    let label = read(opener, &state.take(CELLS, &graph.firms));
    let is_inside = read(opener, &state.take(IS_INSIDE, &span));
    let reward = read(opener, &state.take(REWARD, &graph.firms));
    let [_, reach] = REACH.map(|key| read(opener, &state.take(key, &span)));
    [MOVED, WAS_STUCK, IS_MAIN].into_iter().for_each(|key| state.remove(key));
    assert_eq!(state.ids(), [], "nothing else is left in the state");

    let inside = (0..accounts.len()).filter(|&i| is_inside[place(i)] == 1);
    let (inside, reach): (Vec<_>, _) = inside.map(|i| (accounts[i], reach[place(i)])).unzip();
    assert!(inside.iter().all(|&(u, v, ..)| label[u] == label[v]), "an account inside joins two cells");
    Cut { label, reward, inside, reach }
}

/// Each firm owes five others at random and is owed by five, and all of it flows.
fn market(random: &mut fastrand::Rng) -> Vec<Account> {
    let mut creditors = Vec::from_iter(MARKET.cycle().take(5 * MARKET.len()));
    random.shuffle(&mut creditors);
    let account = |(i, creditor): (usize, usize)| {
        let cents = random.i64(10_000..100_000);
        (i / 5, creditor, cents, cents)
    };
    creditors.into_iter().enumerate().map(account).collect()
}

/// The longest path of colluders in the market's cell along which PDHG is rewarded. Also checks that the
/// market keeps nearly all its accounts.
fn longest_intruder(accounts: Vec<Account>, seed: u8) -> usize {
    let is_honest = |&&(u, v, ..): &&Account| MARKET.contains(&u) && MARKET.contains(&v);
    let honest = accounts.iter().filter(is_honest).count();
    let Cut { label, reward, inside, .. } = cut(COLLUDERS.end, accounts, &[], seed);
    assert!(1000 * inside.iter().filter(is_honest).count() >= 999 * honest, "seed {seed}");

    // Colluders owe only later ones, so one pass finds the longest path.
    let mut length = vec![1; COLLUDERS.end];
    for &(u, v, ..) in &inside {
        if COLLUDERS.contains(&u) && COLLUDERS.contains(&v) && label[u] == label[0] && reward[u] > 0 {
            length[v] = length[v].max(length[u] + 1);
        }
    }
    length.into_iter().max().unwrap()
}

/// Each colluder owes three of the next thirty, so that no short stretch has a small border. Its longest path has
/// some 70 firms.
#[test]
fn a_market_stays_whole_and_a_tube_stays_out_of_it() {
    for seed in 0..3 {
        let random = &mut fastrand::Rng::with_seed(seed.into());
        let mut accounts = market(random);
        for firm in COLLUDERS.start..COLLUDERS.end - 30 {
            accounts.extend([(); 3].map(|()| (firm, firm + random.usize(1..=30), 100_000, 100_000)));
        }
        for firm in COLLUDERS.step_by(100) {
            accounts.push((firm, random.usize(MARKET), 100_000, 100_000));
            accounts.push((random.usize(MARKET), firm, 100_000, 100_000));
        }
        let longest = longest_intruder(accounts, seed);
        assert!(longest <= 20, "seed {seed}: {longest}");
    }
}

/// To a walk that goes both ways, every link of this chain belongs to the market.
#[test]
fn debts_that_carry_nothing_do_not_bring_a_chain_in() {
    for (seed, cents) in (0..3).flat_map(|seed| [(seed, 600), (seed, 20_000)]) {
        let random = &mut fastrand::Rng::with_seed(seed.into());
        let mut accounts = market(random);
        for firm in COLLUDERS.start..COLLUDERS.end - 1 {
            accounts.extend([(firm, firm + 1, 300, 300), (firm, random.usize(MARKET), cents, 0)]);
        }
        let longest = longest_intruder(accounts, seed);
        assert!(longest <= 8, "seed {seed}: {longest}");
    }
}

/// Now each link is owed by a colluding hub too, which the market owes very little.
#[test]
fn nor_do_they_with_a_hub_on_the_other_side() {
    let random = &mut fastrand::Rng::with_seed(1);
    let (mut accounts, hub) = (market(random), COLLUDERS.start);
    accounts.push((0, hub, 50_000, 0));
    for firm in hub + 1..COLLUDERS.end - 1 {
        accounts.extend([
            (firm, firm + 1, 10_000, 0),
            (firm, random.usize(MARKET), 30_000, 0),
            (hub, firm, 20_000, 0),
        ]);
    }
    let longest = longest_intruder(accounts, 1);
    assert!(longest <= 20, "{longest}");
}

/// The market feeds a hub, which feeds a band and a long chain. Hardly any of the hub's flow returns soon, yet to cut it
/// off would leave the band without a way in.
#[test]
fn a_firm_that_feeds_warm_ones_stays_with_them_and_pays_a_toll() {
    let random = &mut fastrand::Rng::with_seed(1);
    let (mut accounts, hub) = (market(random), COLLUDERS.start);
    let (band, chain) = (hub + 1..hub + 101, hub + 101..COLLUDERS.end);
    let mut flows = |debtor, creditor, cents| accounts.push((debtor, creditor, cents, cents));
    (0..100).for_each(|firm| flows(firm, hub, 50_000));
    for firm in band.clone() {
        flows(hub, firm, 5_000);
        flows(firm, random.usize(MARKET), 5_000);
    }
    flows(hub, chain.start, 4_500_000);
    (chain.start..chain.end - 1).for_each(|firm| flows(firm, firm + 1, 4_500_000));
    (100..190).for_each(|firm| flows(chain.end - 1, firm, 50_000));

    let Cut { label, reward, .. } = cut(COLLUDERS.end, accounts, &[], 1);
    assert!(band.filter(|&firm| label[firm] == label[0] && reward[firm] > 0).count() > 50);
    assert!(label[hub] == label[0] && reward[hub] < 0);
    assert_ne!(label[chain.start + 100], label[0]);
}

/// Two firms of the market owe each other sums that the first descent left alone, and a third owes one of them a cent.
#[test]
fn a_flow_may_change_only_by_what_the_walks_saw() {
    let mut accounts = market(&mut fastrand::Rng::with_seed(1));
    let (giant, cent) = ((1, 2, 1 << 30, 0), (3, 2, 1, 1));
    accounts.extend([giant, cent]);
    let Cut { inside, reach, .. } = cut(MARKET.end, accounts, &[], 1);
    for (account @ (.., capacity, _), bits) in inside.into_iter().zip(reach) {
        match account {
            _ if account == giant => assert!((16..=21).contains(&bits), "{bits}"),
            _ if account == cent => assert_eq!(bits, 0),
            _ => assert!(capacity >> bits == 0),
        }
    }
}

#[test]
fn a_firm_at_which_an_solve_got_stuck_is_left_out_of_the_main_cell() {
    let label = cut(MARKET.end, market(&mut fastrand::Rng::with_seed(1)), &[7], 1).label;
    assert_eq!(Vec::from_iter(MARKET.filter(|&firm| label[firm] != label[0])), [7]);
}

#[test]
fn a_grid_is_cut_into_small_cells_across_few_accounts() {
    const SIDE: usize = 60;
    let mut random = fastrand::Rng::with_seed(1);
    let neighbours = (0..SIDE * SIDE).flat_map(|firm| [(firm, firm + 1), (firm, firm + SIDE)]);
    let neighbours = neighbours.filter(|&(u, v)| v < SIDE * SIDE && (v > u + 1 || v % SIDE > 0));
    let accounts = Vec::from_iter(neighbours.flat_map(|(u, v)| {
        let cents = random.i64(10_000..100_000);
        [(u, v, cents, cents), (v, u, cents, cents)]
    }));
    let all = accounts.len();
    let Cut { label, inside, .. } = cut(SIDE * SIDE, accounts, &[], 1);
    let mut sizes = BTreeMap::new();
    label.into_iter().for_each(|cell| *sizes.entry(cell).or_insert(0) += 1);
    assert!(sizes.values().all(|&size| size < SIDE * SIDE / 3), "{sizes:?}");
    assert!(100 * inside.len() >= 88 * all, "{} of {all}", inside.len());
}

#[test]
fn one_firm_and_firms_without_debts_are_cut_too() {
    for firms in [1, 2, 300] {
        cut(firms, Vec::new(), &[], 0);
    }
}

/// Giant debts can make the first descent so coarse that it sees no ordinary account.
#[test]
fn a_market_stays_whole_without_a_flow_to_go_by() {
    let mut accounts = market(&mut fastrand::Rng::with_seed(1));
    accounts.iter_mut().enumerate().filter(|(i, _)| i % 20 > 0).for_each(|(_, (.., flow))| *flow = 0);
    longest_intruder(accounts, 1);
}
