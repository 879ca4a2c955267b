use std::collections::BTreeMap;

use gridlock_circuit::{Clear, Opener};

use super::*;
use crate::Census;
use crate::balancing::BalanceSchedule;
use crate::test_graphs::{graph, read};

type Flow = BTreeMap<(usize, usize), i64>;

/// What is kept of the flow on each `(debtor, creditor)`.
fn circles(firms: usize, flow: &Flow, rows: &[usize], lanes: usize) -> Vec<i64> {
    let mut backend = Clear::new(lanes);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = &graph(opener, firms, &Vec::from_iter(flow.iter().map(|(&(u, v), &cents)| (u, v, cents))));
    let [state, vault] = &mut [(); 2].map(|()| SecretState::default());
    let machine = &mut Oblivious::with_vault(opener, graph, vault);
    let mut splitting = Splitting { machine, state, graph, rows: rows.to_vec() };
    splitting.rank(&Int::positions(&graph.firms), Coins::default()).unwrap();
    let mut stage = Some(splitting.fill(graph.capacity(Payable)).unwrap());
    while let Some(next) = stage {
        stage = splitting.step(next).unwrap();
    }
    let dropped = splitting.take_dropped();
    assert!(state.ids().is_empty() && vault.ids().is_empty());
    let dropped = read(opener, &dropped);
    // Each earlier firm has one account of padding.
    flow.iter().enumerate().map(|(i, (&(debtor, _), cents))| cents - dropped[i + debtor]).collect()
}

#[test]
fn any_flow_leaves_a_balanced_part_in_any_tables() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..150 {
        let (firms, bits) = (random.usize(2..60), random.u32(1..56));
        let mut flow = Flow::new();
        for _ in 0..random.usize(..2000) {
            let cents = random.i64(0..1 << bits) >> random.u32(..bits).min(random.u32(..bits));
            flow.insert((random.usize(..firms), random.usize(..firms)), cents);
        }
        flow.retain(|(debtor, creditor), _| debtor != creditor);
        let rows = Vec::from_iter((0..random.usize(1..9)).map(|_| random.usize(1..1500)));
        let mut net = vec![0; firms];
        for ((&(debtor, creditor), &cents), kept) in
            flow.iter().zip(circles(firms, &flow, &rows, random.usize(1..4)))
        {
            assert!((0..=cents).contains(&kept));
            net[debtor] += kept;
            net[creditor] -= kept;
        }
        assert_eq!(net, vec![0; firms]);
    }
}

/// Random circles among some firms, each of so many cents at most.
fn add_circles(flow: &mut Flow, firms: std::ops::Range<usize>, most: i64, random: &mut fastrand::Rng) {
    for _ in 0..firms.len() {
        let mut circle = random.choose_multiple(firms.clone(), 5);
        random.shuffle(&mut circle);
        let cents = random.i64(1..=most);
        (0..5).for_each(|i| *flow.entry((circle[i], circle[(i + 1) % 5])).or_default() += cents);
    }
}

#[test]
fn small_circles_are_kept_to_the_cent_beside_giants_that_do_not_balance() {
    let (mut flow, random) = (Flow::new(), &mut fastrand::Rng::with_seed(2));
    add_circles(&mut flow, 0..200, 999, random);
    let honest = Vec::from_iter(flow.values().copied());
    add_circles(&mut flow, 200..220, 1 << 55, random);
    flow.insert((220, 200), 1 << 58);
    assert!(circles(221, &flow, &[1500; 17], 2)[..honest.len()] == honest);
}

#[test]
fn a_long_uneven_ring_keeps_its_least_flow_after_logarithmically_many_rounds() {
    let flow = (0..1000).map(|firm| ((firm, (firm + 1) % 1000), 500 + firm as i64)).collect();
    assert!(circles(1000, &flow, &[2000; 13], 2) == [500; 1000]);
}

/// A one-way tangle, in which each of so many firms has so many payables.
fn tangle(firms: usize, payables: usize) -> Flow {
    let random = &mut fastrand::Rng::with_seed(3);
    let mut flow = Flow::new();
    for ahead in random.choose_multiple(1..firms / 2, payables) {
        let cents = random.i64(1 << 30..1 << 33);
        flow.extend((0..firms).map(|firm| ((firm, (firm + ahead) % firms), cents)));
    }
    flow
}

/// The share of the honest firms' circles that is kept beside the colluders' flow.
fn kept_beside(honest: &Flow, colluders: &Flow) -> f64 {
    kept_in(|firms, payables| rows_by_round(firms, payables, 29), honest, colluders)
}

/// The same in a table whose `rows` follow from the firms and the payables.
fn kept_in(rows: impl Fn(usize, usize) -> Vec<usize>, honest: &Flow, colluders: &Flow) -> f64 {
    let firms = |flow: &Flow| 1 + flow.keys().map(|&(debtor, creditor)| debtor.max(creditor)).max().unwrap();
    let first = firms(honest);
    let mut flow = honest.clone();
    flow.extend(
        colluders.iter().map(|(&(debtor, creditor), &cents)| ((first + debtor, first + creditor), cents)),
    );
    let firms = firms(&flow);
    let rows = rows(firms, flow.len() + firms);
    circles(firms, &flow, &rows, 1)[..honest.len()].iter().sum::<i64>() as f64
        / honest.values().sum::<i64>() as f64
}

fn circles_of_200_firms() -> Flow {
    let mut flow = Flow::new();
    add_circles(&mut flow, 0..200, 999, &mut fastrand::Rng::with_seed(3));
    flow
}

#[test]
fn few_colluders_with_most_accounts_do_not_overflow_the_table() {
    assert_eq!(kept_beside(&circles_of_200_firms(), &tangle(200, 90)), 1.0);
}

#[test]
fn many_colluders_do_not_overflow_the_table() {
    assert_eq!(kept_beside(&circles_of_200_firms(), &tangle(4000, 10)), 1.0);
}

#[test]
fn nor_does_a_tenth_of_the_firms_beside_a_market_with_hubs() {
    let random = &mut fastrand::Rng::with_seed(4);
    let mut market = Flow::new();
    for _ in 0..10_000 {
        let circle = [(); 4].map(|()| (18_000.0 * random.f64().powi(3)) as usize);
        let cents = random.i64(1..1000);
        (0..4).for_each(|i| *market.entry((circle[i], circle[(i + 1) % 4])).or_default() += cents);
    }
    market.retain(|(debtor, creditor), _| debtor != creditor);
    let kept = kept_beside(&market, &tangle(2000, 20));
    assert!(kept > 0.999, "{kept}");
}

/// Colluders who only pay, or are only paid, have no arcs to join.
#[test]
fn nor_do_colluders_who_do_not_balance() {
    let one_way =
        tangle(2000, 20).into_iter().map(|((debtor, creditor), cents)| ((debtor, 2000 + creditor), cents));
    assert_eq!(kept_beside(&torus(), &one_way.collect()), 1.0);
}

/// So many firms only pay, each to so many of as many others.
fn one_way(payers: usize, payables: usize) -> Flow {
    let debts = (0..payers).flat_map(|debtor| (0..payables).map(move |i| (debtor, (debtor + i) % payers)));
    debts.map(|(debtor, creditor)| ((debtor, payers + creditor), 1 << 30)).collect()
}

/// Their arcs fill the table until the outside has taken them.
#[test]
fn nor_do_they_if_they_have_most_accounts() {
    assert_eq!(kept_beside(&torus(), &one_way(1000, 60)), 1.0);
}

/// Only an owner's last block has its arc from the outside.
#[test]
fn long_books_that_do_not_balance_leave_the_table_in_two_rounds() {
    let rows = |firms, payables| [vec![firms + payables; 2], vec![payables / 4], vec![20_000; 20]].concat();
    assert_eq!(kept_in(rows, &torus(), &one_way(800, 800)), 1.0);
}

/// A wide band runs round a circle. Mutual debts make the firms' volumes double from each layer to the next, up to its middle.
#[test]
fn nor_do_colluders_whose_volumes_rise_along_a_band() {
    let [layers, width] = [76, 60];
    let mut band = Flow::new();
    for layer in 0..layers {
        let [own, next] = [layer, (layer + 1) % layers].map(|layer| layer * width);
        band.extend(tangle(width, 10).keys().map(|(debtor, creditor)| ((own + debtor, next + creditor), 9)));
        band.extend((own..own + width).map(|firm| ((firm, firm ^ 1), 256 << layer.min(layers - layer))));
    }
    assert_eq!(kept_beside(&torus(), &band), 1.0);
    assert_eq!(kept_beside(&band, &torus()), 1.0);
}

/// The colluders' books pass for hubs, which the others do not have.
#[test]
fn nor_do_colluders_with_long_books_beside_an_honest_tangle() {
    let kept = kept_beside(&tangle(2700, 8), &tangle(300, 35));
    assert!(kept > 0.99, "colluders shortened the table, and {kept} was kept");
}

#[test]
fn no_further_firm_or_payable_shortens_the_table() {
    let sizes = Vec::from_iter(std::iter::successors(Some(1), |size| Some(size + 1 + size / 4)).take(72));
    let is_no_shorter = |small: [usize; 2], large: [usize; 2]| {
        let [small, large] = [small, large].map(|[firms, payables]| rows_by_round(firms, payables, 40));
        small.iter().zip(large).all(|(small, large)| *small <= large)
    };
    for (pair, &other) in sizes.windows(2).flat_map(|pair| sizes.iter().map(move |other| (pair, other))) {
        assert!(is_no_shorter([pair[0], other], [pair[1], other]), "{pair:?} firms");
        assert!(is_no_shorter([other, pair[0]], [other, pair[1]]), "{pair:?} payables");
    }
}

/// Its circles close late.
fn torus() -> Flow {
    let side = 40;
    let ahead = |firm: usize| [firm - firm % side + (firm + 1) % side, (firm + side) % (side * side)];
    (0..side * side).flat_map(|firm| ahead(firm).map(|next| (firm, next)).into_iter().zip([7, 11])).collect()
}

/// Each firm of a cube owes a cent to the next in each direction, or the whole row owes the other way.
#[test]
fn the_circles_of_a_large_lattice_close_within_the_rounds_of_its_night() {
    const SIDE: usize = 44;
    let firms = SIDE.pow(3);
    let (mut flow, random) = (Flow::new(), &mut fastrand::Rng::with_seed(5));
    let mut names = Vec::from_iter(0..firms);
    random.shuffle(&mut names);
    for stride in [1, SIDE, SIDE * SIDE] {
        for first in (0..firms).filter(|firm| (firm / stride).is_multiple_of(SIDE)) {
            let at = |place: usize| names[first + place % SIDE * stride];
            let ahead = if random.bool() { 1 } else { SIDE - 1 };
            flow.extend((0..SIDE).map(|place| ((at(place), at(place + ahead)), 1)));
        }
    }
    let kept = kept_in_its_night(firms, &flow);
    assert!(kept > 0.999, "{kept}");
}

/// Twelve circles pass through all firms, each with eight times the flow of the last. A table that never shrinks keeps all.
#[test]
#[should_panic(expected = "known bug: the table overflows")]
fn the_table_holds_a_tangle_in_which_one_flow_dominates_at_every_firm() {
    let (firms, mut flow, random) = (2000, Flow::new(), &mut fastrand::Rng::with_seed(3));
    for cents in (0..12).map(|power| 8i64.pow(power)) {
        let mut circle = Vec::from_iter(0..firms);
        random.shuffle(&mut circle);
        (0..firms).for_each(|i| *flow.entry((circle[i], circle[(i + 1) % firms])).or_default() += cents);
    }
    let kept = kept_in_its_night(firms, &flow);
    assert!(kept > 0.999, "known bug: the table overflows, and keeps {kept}");
}

/// The share of a flow that is kept in the table that a night of its size has.
fn kept_in_its_night(firms: usize, flow: &Flow) -> f64 {
    let census = Census { firms, accounts: flow.len() + firms };
    let rows = BalanceSchedule::for_census(census).split_rows(census);
    circles(firms, flow, &rows, 1).iter().sum::<i64>() as f64 / flow.values().sum::<i64>() as f64
}
