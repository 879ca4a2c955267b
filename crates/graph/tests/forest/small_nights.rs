//! A night of a few hundred firms in one lane has directories, and tours with one opening. In two lanes it has neither.

use std::collections::BTreeSet;

use super::*;

const SEEDS: u64 = 12;

/// Some firms have many accounts, and one side is padded.
fn case(rng: &mut Rng) -> Case {
    let firms = rng.usize(129..300);
    let length = |rng: &mut Rng| if rng.u8(..) < 8 { rng.usize(1..200) } else { rng.usize(1..6) };
    let accounts = Sides::from_fn(|_| Vec::from_iter((0..firms).map(|_| length(rng))));
    let mut reverse = Vec::from_iter(0..accounts.0.iter().map(|it| it.iter().sum()).max().unwrap());
    rng.shuffle(&mut reverse);
    with_other_marks(&Case { accounts, reverse, candidates: Sides::default(), height: vec![0; firms] }, rng)
}

fn with_other_marks(case: &Case, rng: &mut Rng) -> Case {
    let (density, highest) = ([0, 30, 128, 255][rng.usize(..4)], [1, 3, 63][rng.usize(..3)]);
    let marks = |side: Side| Vec::from_iter(case.owners(side).iter().map(|_| rng.u8(..) < density));
    let candidates = Sides::from_fn(marks);
    Case { candidates, height: case.height.iter().map(|_| rng.i64(0..=highest)).collect(), ..case.clone() }
}

/// The arguments of seven forests on one graph.
fn series(rng: &mut Rng) -> Vec<Case> {
    std::iter::successors(Some(case(rng)), |last| Some(with_other_marks(last, rng))).take(7).collect()
}

/// Secret numbers that come after a few layers, so that a pass would be later than a directory.
fn late_numbers(machine: &mut Machine, span: &Span, rng: &mut Rng) -> Int {
    let mut secret = || {
        let numbers = Vec::from_iter((0..span.len()).map(|_| rng.i64(0..1 << 30)));
        let public = Int::public(span, 0..=(1 << 30) - 1, |row| numbers[row]);
        public.with_bits(&machine.regroup(public.bits(), 0, span).unwrap())
    };
    secret() - secret()
}

fn read(opener: &mut Opener, values: &Int) -> Vec<u64> {
    opener.open_rows(values.bits(), Leak::Optimality).unwrap()
}

/// The walks of a series of forests, with sums along them. Also returns the bits that each tour opened.
fn walks(seed: u64, lanes: usize) -> (Vec<Vec<u64>>, Vec<u64>) {
    let (rng, mut backend) = (&mut Rng::with_seed(seed), Clear::with_seed(lanes, seed));
    let opener = &mut Opener::new(&mut backend).unwrap();
    let cases = series(rng);
    let first = &cases[0];
    let graph = first.graph(opener).unwrap();
    let machine = &mut Oblivious::new(opener, &graph);
    let (mut forest, mut results, mut opened) = (first.forest(machine).unwrap(), Vec::new(), Vec::new());
    for (turn, case) in cases[1..].iter().enumerate() {
        let before = machine.tally().opened_bits;
        forest = match turn % 2 {
            0 => case.forest(machine).unwrap(),
            _ => case.plan(machine, &forest).unwrap().tour(machine).unwrap(),
        };
        opened.push(machine.tally().opened_bits - before);
        results.extend(forest.from_walk(machine, &Int::positions(forest.walk())).unwrap());
        forest.finish_directories(machine).unwrap();
        let values = late_numbers(machine, &graph.firms, rng);
        let sums =
            [Forest::subtree_sums, Forest::descendant_sums, Forest::ancestor_sums, Forest::subtree_xors];
        results.extend(sums.map(|sums| sums(&forest, machine, &values).unwrap()));
        machine.evaluate(&Vec::from_iter(results.iter().flat_map(Int::bits).cloned())).unwrap();
    }
    (results.iter().map(|values| read(opener, values)).collect(), opened)
}

#[test]
fn any_marks_give_the_same_walks_and_sums_and_a_tour_opens_less() {
    for seed in 0..SEEDS {
        let [(results, opened), (expected, with_places)] = [1, 2].map(|lanes| walks(seed, lanes));
        assert!(results == expected, "seed {seed}");
        let stops = 2 * results[0].len() as u64;
        let name_bits = u64::from((stops - 1).ilog2()) + 1;
        assert_eq!(opened, [stops * (name_bits + 1); 6]);
        assert_eq!(with_places, [stops * (2 * name_bits + 1); 6]);
    }
}

/// A table that is not one path would show something before it aborts, so the cases above must have all that could break it.
#[test]
fn those_marks_include_every_kind_that_a_guard_must_refuse() {
    let (mut on_itself, mut on_padding, mut mutual, mut of_roots) = (0, [0, 0], 0, 0);
    for case in (0..SEEDS).flat_map(|seed| series(&mut Rng::with_seed(seed)).into_iter().skip(1).step_by(2)) {
        let firsts = Vec::from_iter((0..case.height.len()).map(|firm| case.candidates_of(firm).next()));
        for (firm, (first, link)) in firsts.iter().zip(case.links()).enumerate() {
            let Some(account) = *first else { continue };
            of_roots += usize::from(link.is_none());
            match case.far_end(account) {
                None => on_padding[account.0 as usize] += 1,
                Some((_, far)) if far == firm => on_itself += 1,
                Some((_, far)) => {
                    mutual += usize::from(
                        firsts[far].and_then(|it| case.far_end(it)).is_some_and(|it| it.1 == firm),
                    )
                }
            }
        }
    }
    let counts = [on_itself, on_padding[0], on_padding[1], mutual, of_roots];
    assert!(counts.iter().all(|&count| count >= 5), "{counts:?}");
}

#[test]
fn no_two_tours_have_the_same_names() {
    let case = case(&mut Rng::with_seed(1));
    let mut backend = Eavesdropper { clear: Clear::new(1), opened: Vec::new() };
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = case.graph(opener).unwrap();
    let machine = &mut Oblivious::new(opener, &graph);
    let old = case.forest(machine).unwrap();
    for _ in 0..4 {
        // The second of two plans finds no spare names.
        for plan in [(); 2].map(|()| case.plan(machine, &old).unwrap()) {
            plan.tour(machine).unwrap();
        }
    }
    assert_eq!([backend.opened.len(), BTreeSet::from_iter(&backend.opened).len()], [9, 9]);
}

#[test]
fn accounts_read_in_a_directory_what_a_pass_brings_them_and_sooner() {
    for seed in 0..6 {
        let (rng, mut backend) = (&mut Rng::with_seed(seed), Clear::new(1));
        let opener = &mut Opener::new(&mut backend).unwrap();
        let graph = case(rng).graph(opener).unwrap();
        let mut heard = |is_looked_up: bool| {
            let values = late_numbers(opener, &graph.firms, &mut Rng::with_seed(seed));
            let (before, sign) = (opener.tally().trips, values.is_negative());
            let (of_creditors, Sides(signs)) = match is_looked_up {
                true => (
                    graph.look_up_creditors(opener, &values),
                    graph.look_up_neighbours(opener, &sign).unwrap(),
                ),
                false => {
                    let signs = graph.neighbours(opener, &[sign]).unwrap();
                    (graph.of_creditors(opener, &values), Sides::from_fn(|side| signs[side][0].clone()))
                }
            };
            opener.evaluate(&[]).unwrap();
            let trips = opener.tally().trips - before;
            let all = [of_creditors.unwrap(), Int::from(&signs[0]), Int::from(&signs[1])];
            (all.map(|values| read(opener, &values)), trips)
        };
        // The first reading sets the directories up.
        let [(sent, by_passes), (first, _), (second, by_directories)] = [false, true, true].map(&mut heard);
        assert!(first == sent && second == sent, "seed {seed}");
        assert!(by_directories < by_passes, "{by_directories} trips for {by_passes}");
    }
}
