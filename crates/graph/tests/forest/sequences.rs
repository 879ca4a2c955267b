//! Any series of calls leaves only forests. Else a tour would abort, or the clear backend would refuse a route.

use gridlock_circuit::{Key, SecretState, Vector};

use super::*;

const KEYS: [Key<Vector>; 2] = [Key::new("one"), Key::new("other")];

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
fn step(machine: &mut Oblivious, state: &mut SecretState, rng: &mut Rng) -> Result<Sides<Bits>, Abort> {
    let graph = machine.graph();
    let candidates = Sides::from_fn(|side| any_bits(machine, graph.accounts(side).inner(), rng));
    let height = any_height(machine, &graph.firms, rng);
    let key = KEYS[rng.usize(..2)];
    let old = state.has(key).then(|| Forest::load(machine, state, key)).transpose()?;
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
    forest.store(machine, state, KEYS[rng.usize(..2)])?;
    Ok(Sides::from_fn(|side| forest.to_parent(side)))
}

/// Overwrites what a stored forest keeps in the state.
fn vandalise(machine: &mut Oblivious, state: &mut SecretState, rng: &mut Rng) -> Result<(), Abort> {
    let (graph, key) = (machine.graph(), KEYS[rng.usize(..2)]);
    let [payables, receivables] =
        Side::BOTH.map(|side| Int::from(&any_bits(machine, graph.accounts(side).inner(), rng)));
    let height = any_height(machine, &graph.firms, rng);
    state.put(
        machine,
        &[key.numbered(0).with(&payables), key.numbered(1).with(&receivables), key.with(&height)],
    )
}

/// The links of every forest of a series. Before every third step it is resumed, on the next number of `lanes`.
fn links_of_a_series(seed: u64, lanes: [usize; 4], is_vandal: bool) -> Vec<Vec<bool>> {
    let rng = &mut Rng::with_seed(seed);
    let case = Case::random(rng);
    let (mut state, mut links) = (SecretState::default(), Vec::new());
    for lanes in lanes {
        let mut backend = Clear::with_seed(lanes, lanes as u64);
        let graph = case.graph(&mut Opener::new(&mut backend).unwrap()).unwrap();
        for _ in 0..3 {
            let opener = &mut Opener::new(&mut backend).unwrap();
            let machine = &mut Oblivious::new(opener, &graph);
            let marks = step(machine, &mut state, rng).unwrap();
            if is_vandal {
                vandalise(machine, &mut state, rng).unwrap();
            }
            links.extend(marks.0.iter().map(|marks| opener.open(marks, Leak::Optimality).unwrap()));
        }
    }
    links
}

#[test]
fn forests_made_from_forests_do_not_depend_on_lanes_or_shuffles() {
    let mut count = 0;
    for seed in 0..40 {
        let links = links_of_a_series(seed, [1; 4], false);
        assert!(links == links_of_a_series(seed, [3, 2, 7, 5], false), "seed {seed}");
        count += links.iter().flatten().filter(|&&is_link| is_link).count();
    }
    assert!(count > 1000, "{count}");
}

#[test]
fn they_stay_forests_whatever_is_written_into_the_state() {
    let links = (0..40).flat_map(|seed| links_of_a_series(seed, [2, 1, 3, 1], true));
    assert!(links.flatten().filter(|&is_link| is_link).count() > 1000);
}

#[test]
fn a_resumed_run_skips_the_guard_only_if_no_part_of_the_forest_was_written() {
    let case = Case::random(&mut Rng::with_seed(1));
    let gates_to_resume = |overwritten: Option<usize>| {
        let mut state = SecretState::default();
        let mut backend = Clear::new(2);
        let opener = &mut Opener::new(&mut backend).unwrap();
        let [before, after] = [(); 2].map(|()| case.graph(opener).unwrap());
        let machine = &mut Oblivious::new(opener, &before);
        case.forest(machine).unwrap().store(machine, &mut state, KEYS[0]).unwrap();
        if let Some(number) = overwritten {
            let ones = Int::from(&Bits::constant(before.accounts(Side::BOTH[number % 2]).inner(), true));
            state.put(machine, &[KEYS[0].numbered(number).with(&ones)]).unwrap();
        }
        let gates = opener.tally().gates;
        Forest::load(&mut Oblivious::new(opener, &after), &mut state, KEYS[0]).unwrap();
        opener.tally().gates - gates
    };
    assert_eq!(gates_to_resume(None), 0);
    assert!((0..5).all(|number| gates_to_resume(Some(number)) > 0));
}
