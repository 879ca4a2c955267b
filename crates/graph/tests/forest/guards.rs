//! Both guards leave a forest of any arguments. A tour that is not one cycle aborts, and so does a route on the clear
//! backend that is no permutation.

use std::panic::{AssertUnwindSafe, catch_unwind};

use super::*;

/// What `new` makes of the forest of `old`.
fn links_after(old: &Case, new: &Case) -> Vec<Option<Account>> {
    let (links, parents) = (old.links(), old.parents());
    let rank = |firm| new.height[std::iter::successors(Some(firm), |&firm| parents[firm]).last().unwrap()];
    let link = |firm: usize| {
        new.candidates_of(firm).find(|&account| {
            new.far_end(account).is_some_and(|((side, reverse), far)| {
                let is_given_up = links[far] == Some((side, reverse)) && !new.candidates[side][reverse];
                rank(far) > rank(firm) || links[firm] == Some(account) || is_given_up
            })
        })
    };
    (0..links.len()).map(link).collect()
}

/// Makes the forest of `old`, and from it that of each of `new`, and compares all with the plain ones.
fn check(old: &Case, new: impl IntoIterator<Item = Case>, lanes: usize) {
    let mut backend = Clear::new(lanes);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let graph = old.graph(opener).unwrap();
    let machine = &mut Oblivious::new(opener, &graph);
    let marks = |forest: &Forest| Sides::from_fn(|side| forest.to_parent(side));
    let forest = old.forest(machine).unwrap();
    let mut all = vec![(marks(&forest), old.links())];
    for new in new {
        let next = new.plan(machine, &forest).unwrap().tour(machine).unwrap();
        all.push((marks(&next), links_after(old, &new)));
    }
    for (marks, links) in all {
        for side in [Payable, Receivable] {
            let is_link = |account| links.contains(&Some((side, account)));
            let expected = Vec::from_iter((0..marks[side].span().len()).map(is_link));
            assert_eq!(opener.open(&marks[side], Leak::Optimality).unwrap(), expected);
        }
    }
}

/// All lists of so many digits.
fn every(len: usize, base: usize) -> impl Iterator<Item = Vec<usize>> + Clone {
    (0..base.pow(len as u32))
        .map(move |number| (0..len as u32).map(|i| number / base.pow(i) % base).collect())
}

/// A graph with every set of candidates, and the heights given.
fn with_all_candidates(graph: &Case, height: &[usize]) -> Vec<Case> {
    let [payables, receivables] = graph.accounts.0.each_ref().map(|counts| counts.iter().sum::<usize>());
    let case = |marks: Vec<usize>| {
        let marks = Vec::from_iter(marks.iter().map(|&mark| mark == 1));
        let candidates = Sides([marks[..payables].into(), marks[payables..].into()]);
        Case { candidates, height: height.iter().map(|&height| height as i64).collect(), ..graph.clone() }
    };
    every(payables + receivables, 2).map(case).collect()
}

fn graph(payables: &[usize], receivables: &[usize], reverse: &[usize]) -> Case {
    let accounts = Sides([payables.into(), receivables.into()]);
    Case { accounts, reverse: reverse.into(), candidates: Sides::default(), height: Vec::new() }
}

#[test]
fn every_argument_of_either_guard_on_the_smallest_graphs_gives_a_forest() {
    let triangle = graph(&[1, 1, 1], &[1, 1, 1], &[1, 2, 0]);
    let parallel_and_opposite = graph(&[2, 1], &[1, 2], &[1, 2, 0]);
    let loop_and_padded_payables = graph(&[1, 1], &[2, 1], &[0, 1, 2]);
    let loop_and_padded_receivables = graph(&[2, 1], &[1, 1], &[0, 1, 2]);
    for graph in [triangle, parallel_and_opposite, loop_and_padded_payables, loop_and_padded_receivables] {
        let firms = graph.accounts[Payable].len();
        let all = Vec::from_iter(every(firms, firms).flat_map(|height| with_all_candidates(&graph, &height)));
        let mut forests = Vec::new();
        for old in &all {
            // Each forest is followed up once, with every rank of its roots.
            let (links, is_new) = (old.links(), !forests.contains(&old.links()));
            let ranks_roots = |new: &&Case| {
                is_new && links.iter().zip(&new.height).all(|(link, &rank)| link.is_none() || rank == 0)
            };
            check(old, all.iter().filter(ranks_roots).cloned(), 1);
            forests.extend(is_new.then_some(links));
        }
        assert!(forests.len() >= 3);
    }
}

#[test]
fn corrupted_candidates_and_ranks_still_give_a_forest() {
    for seed in 0..150 {
        let rng = &mut Rng::with_seed(seed);
        let old = Case::random(rng);
        let new = [2, 40, 128, 250].map(|density| Case {
            candidates: Sides::from_fn(|side| {
                old.candidates[side].iter().map(|_| rng.u8(..) < density).collect()
            }),
            height: old.height.iter().map(|_| rng.i64(0..=i64::from(density) % 64)).collect(),
            ..old.clone()
        });
        check(&old, new, 1 + seed as usize % 3);
    }
}

/// With routes that are not each other's inverse, a firm's parent does not know its child, and two stops get one place.
#[test]
fn a_forest_on_a_hostile_graph_is_refused_before_anything_is_opened() {
    let mut case = graph(&[1, 1, 1], &[1, 1, 1], &[1, 2, 0]);
    (case.candidates, case.height) = (Sides([vec![false; 3], vec![false; 3]]), vec![1, 0, 2]);
    let linked = Case { candidates: Sides([vec![true; 3], vec![false; 3]]), ..case.clone() };
    let mut backend = Clear::new(1);
    let opener = &mut Opener::new(&mut backend).unwrap();
    let honest = case.graph(opener).unwrap();
    let span = honest.firms.clone();
    let routes = Sides([[1, 2, 0], [1, 0, 2]].map(|to| {
        opener.route(&Int::public(&span, 0..=2, |i| to[i]), &span, Leak::ShuffledPermutation).unwrap()
    }));
    let accounts = Sides::from_fn(|_| Segments::new(vec![vec![1; 3]]));
    let hostile = Graph::new(accounts, Sides::from_fn(|_| Int::constant(&span, 0)), routes);

    // Only the holder of the opener can make such a graph the run's own. That would open a route that is no permutation.
    let machine = &mut Oblivious::new(opener, &hostile);
    let bare = case.forest(machine).unwrap();
    assert!(linked.forest(machine).is_err_and(|abort| abort.to_string().contains("not a permutation")));

    let planned = linked.plan(machine, &bare).unwrap();
    let mut other = Clear::new(1);
    let opener = &mut Opener::new(&mut other).unwrap();
    let machine = &mut Oblivious::new(opener, &honest);
    let refusal = catch_unwind(AssertUnwindSafe(|| planned.tour(machine).map(drop))).unwrap_err();
    assert_eq!(refusal.downcast_ref(), Some(&"this forest was planned on another graph"));
    assert_eq!(machine.tally(), Default::default());
}
