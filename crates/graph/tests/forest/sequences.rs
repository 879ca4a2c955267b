//! Any series of calls leaves only forests. Else a tour would abort, or the clear backend would refuse a route.

use gridlock_circuit::SecretState;
use gridlock_graph::ForestKey;

use super::*;

/// Secret bits of a random density, or the same public bit everywhere.
fn any_bits(machine: &mut Machine, span: &Span, rng: &mut Rng) -> Bits {
    let density = [0, 10, 128, 245, 255][rng.usize(..5)];
    if density == 0 || density == 255 {
        return Bits::constant(span, density > 0);
    }
    let bits = Vec::from_iter((0..span.len()).map(|_| i64::from(rng.u8(..) < density)));
    machine.regroup(Int::public(span, 0..=1, |i| bits[i]).bits(), 0, span).unwrap().remove(0)
}

/// Up to 126 bits under false bounds. Some come a few layers late, which changes the comparison's circuit.
fn any_height(machine: &mut Machine, span: &Span, rng: &mut Rng) -> Int {
    let width = [1, 2, 13, 26, 64, 126][rng.usize(..6)];
    let least = [0, -1 << (width - 1)][rng.usize(..2)];
    let lateness = rng.usize(..4);
    Int::from_fn(least..=least + (1 << width) - 1, |_| {
        let first = any_bits(machine, span, rng);
        (0..rng.usize(..=lateness)).fold(first, |bits, _| bits & any_bits(machine, span, rng))
    })
}

/// Makes a forest in one of all the ways there are, and stores it. Returns its links.
fn step(machine: &mut Oblivious, is_stored: &mut [bool; 2], rng: &mut Rng) -> Result<Sides<Bits>, Abort> {
    let graph = machine.graph();
    let candidates = Sides::from_fn(|side| any_bits(machine, graph.accounts(side).inner(), rng));
    let height = any_height(machine, &graph.firms, rng);
    let number = rng.usize(..2);
    let old = is_stored[number].then(|| Forest::load(machine, ForestKey(number))).transpose()?;
    let forest = match (old, rng.usize(..4)) {
        (None, _) | (_, 0) => Forest::new(machine, &candidates, &height)?,
        (Some(old), 1) => Ranking::level(&old).plan(machine, &candidates)?.tour(machine)?,
        (Some(old), _) => {
            let ranking = machine.defer(|machine| Ranking::new(machine, &old, &height))?;
            let planned = ranking.plan(machine, &candidates)?;
            // Another tour comes between, and takes a part of the plan's gates along.
            Forest::new(machine, &candidates, &height)?;
            planned.tour(machine)?
        }
    };
    let number = rng.usize(..2);
    forest.store(machine, ForestKey(number))?;
    is_stored[number] = true;
    Ok(Sides::from_fn(|side| forest.to_parent(side)))
}

/// The links of every forest of a series. Before every third step it is resumed, on the next number of `lanes`.
fn links_of_a_series(seed: u64, lanes: [usize; 4]) -> Vec<Vec<bool>> {
    let rng = &mut Rng::with_seed(seed);
    let case = Case::random(rng);
    let (mut vault, mut links) = (SecretState::default(), Vec::new());
    let mut is_stored = [false; 2];
    for lanes in lanes {
        let mut backend = Clear::with_seed(lanes, lanes as u64);
        let graph = case.graph(&mut Opener::new(&mut backend).unwrap()).unwrap();
        for _ in 0..3 {
            let opener = &mut Opener::new(&mut backend).unwrap();
            let machine = &mut Oblivious::with_vault(opener, &graph, &mut vault);
            let marks = step(machine, &mut is_stored, rng).unwrap();
            links.extend(marks.0.iter().map(|marks| opener.open(marks, Leak::Optimality).unwrap()));
        }
    }
    links
}

#[test]
fn forests_made_from_forests_do_not_depend_on_lanes_or_shuffles() {
    let mut count = 0;
    for seed in 0..40 {
        let links = links_of_a_series(seed, [1; 4]);
        assert!(links == links_of_a_series(seed, [3, 2, 7, 5]), "seed {seed}");
        count += links.iter().flatten().filter(|&&is_link| is_link).count();
    }
    assert!(count > 1000, "{count}");
}

#[test]
fn a_resumed_run_needs_only_the_vault_and_no_gates() {
    let case = Case::random(&mut Rng::with_seed(1));
    let vault = &mut SecretState::default();
    let mut backend = Clear::new(2);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let [before, after] = [(); 2].map(|()| case.graph(opener).unwrap());
    let machine = &mut Oblivious::with_vault(opener, &before, vault);
    case.forest(machine).unwrap().store(machine, ForestKey(0)).unwrap();

    let gates = opener.tally().gates;
    let machine = &mut Oblivious::with_vault(opener, &after, vault);
    let has_parent = Forest::load(machine, ForestKey(0)).unwrap().has_parent().clone();
    assert_eq!(machine.tally().gates, gates);
    Forest::remove(machine, ForestKey(0));
    assert_eq!(vault.ids(), []);
    let expected = Vec::from_iter(case.links().iter().map(Option::is_some));
    assert_eq!(opener.open(&has_parent, Leak::Optimality).unwrap(), expected);
}
