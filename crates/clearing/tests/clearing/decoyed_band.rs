//! A long band that much can enter and little can leave, beside a star and a chain. It is a draw of `drawn-long` of
//! `tools/attacks.py`.

use std::collections::BTreeMap;
use std::ops::ControlFlow::{Break, Continue};

use fastrand::Rng;
use gridlock_circuit::{Clear, Coins, Opener, SecretState};
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Economy, Row, check};
use gridlock_graph::Oblivious;
use gridlock_solver::{Census, Next, Schedule, Solver, SolverStage};

use crate::gated_band::{Solve, by_default, share_beside};
use crate::test_graphs::{graph, read};

fn honest_share(seed: u64, solve: Solve) -> f64 {
    let economy = Recipe::plain(Kind::Nightly, 1000, 30_000, seed).generate();
    let honest = economy.rows();
    let hub = economy.firms().len() as u32;
    let star = hub + 1..hub + 800;
    let chain = star.end..star.end + 300;
    let band = chain.end..chain.end + 1200;
    let mut random = Rng::with_seed(seed);
    let mut debts = Vec::new();

    let mut rays = Vec::from_iter(star.clone());
    random.shuffle(&mut rays);
    for (firm, ray) in star.zip(rays) {
        debts.extend([(hub, firm, 3_000_000), (firm, hub, 750_000)]);
        debts.extend((firm != ray).then_some((firm, ray, 2_000_000)));
    }
    for (firms, links, cents) in [(&chain, 2, 225_000), (&band, 4, 20_000)] {
        for firm in firms.start..firms.end - links {
            debts.extend((0..links).map(|_| (firm, firm + random.u32(1..=links), cents)));
        }
    }
    let mut any_invoice = || honest[random.usize(..honest.len())];
    for end in [chain.start, chain.end - 1] {
        debts.extend([(any_invoice().creditor, end, 75_000), (end, any_invoice().debtor, 75_000)]);
    }
    debts.extend(band.clone().take(2).map(|firm| (firm, any_invoice().debtor, 150_000)));
    debts.extend(band.map(|firm| (any_invoice().creditor, firm, 42_000)));
    share_beside(honest, debts, random, solve)
}

#[test]
fn a_decoyed_band_leaves_honest_firms_99_per_cent() {
    for seed in 1..=8 {
        let share = honest_share(seed, by_default);
        assert!(share >= 0.99, "a long band beside a decoy leaves {share} in draw {seed}");
    }
}

/// The solver alone, on the schedule of 400,000 firms. A night of that size takes too long for a test.
fn as_at_full_size(rows: Vec<Row>) -> Vec<u64> {
    let economy = Economy::numbered(rows);
    let firms = economy.firms().len();
    let ends = |row: &Row| (row.debtor as usize, row.creditor as usize);
    let mut accounts = BTreeMap::new();
    for row in economy.rows() {
        *accounts.entry(ends(row)).or_insert(0) += row.amount_cents;
    }
    let debts = Vec::from_iter(accounts.iter().map(|(&(from, to), &cents)| (from, to, cents as i64)));

    let mut backend = Clear::new(1);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = &graph(opener, firms, &debts);
    let schedule = &Schedule::fixed(Census { firms: 400_000, accounts: 5_200_000 });
    let state = &mut SecretState::default();
    let mut stage = SolverStage::FIRST;
    let flow = loop {
        let next = state.lend(|state, vault| {
            let machine = &mut Oblivious::with_vault(opener, graph, vault);
            let mut solver = Solver { machine, state, graph, schedule, coins: Coins::default() };
            match solver.step(stage).unwrap() {
                Next::Continue(next) => Continue(next),
                _ => Break(solver.flow()),
            }
        });
        match next {
            Continue(next) => stage = next,
            Break(flow) => break flow,
        }
        state.step += 1;
    };

    let flow = read(opener, &flow);
    // Each earlier firm has one account of padding.
    for (place, (&(debtor, _), cents)) in accounts.iter_mut().enumerate() {
        *cents = flow[place + debtor] as u64;
    }
    let take = |row: &Row| {
        let left = accounts.get_mut(&ends(row)).unwrap();
        let setoff = row.amount_cents.min(*left);
        *left -= setoff;
        setoff
    };
    let setoffs = Vec::from_iter(economy.rows().iter().map(take));
    check(&economy, &setoffs).unwrap();
    setoffs
}

#[test]
fn so_it_does_on_the_schedule_of_a_full_size_night() {
    for seed in 1..=8 {
        let share = honest_share(seed, as_at_full_size);
        assert!(share >= 0.99, "draw {seed} leaves {share}");
    }
}
