//! Cycles of any length among each firm's foremost accounts, by pointer jumping (Wyllie, 1979).
//!
//! Each firm has a few *ports*. Port `k` is left by the firm's payable of rank `k`, and entered by its
//! receivable of rank `k`. An arc that has a port at both ends is a *link*. No port has two links in or two
//! links out, so the links form disjoint paths and cycles.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Leak, OneHot, Opener, Segments, Selection};

use crate::{Graph, Oblivious, Sides, complete_permutation};

/// For each payable that is a link, its `values` joined with those of the links before it. Any other gets zeros.
///
/// `join(earlier, later)` must be associative, and is given a stretch that goes at least once round the cycle.
/// A path is closed to a cycle through other paths, and zeros follow the end of each.
///
/// Accounts are ranked by `priority`, highest first. What this opens is independent of all arguments.
pub fn fold_links<const N: usize>(
    machine: &mut Oblivious,
    ports_a_firm: usize,
    priority: &Sides<Int>,
    values: &[Int; N],
    join: impl Fn(&[Int; N], &[Int; N]) -> [Int; N],
) -> Result<[Int; N], Abort> {
    let (opener, graph) = (&mut *machine.opener, machine.graph);
    let lanes = graph.firms.ranges();
    let ports = Segments::new(lanes.iter().map(|firms| vec![ports_a_firm; firms.len()]).collect());
    let ranks: Vec<Selection> =
        (0..ports_a_firm).map(|rank| ports.select(|place, _| place == rank)).collect();
    let numbers = Int::positions(ports.inner());

    // The guard: a port marks at most one account on each side, and an account has at most one port.
    let marks = Sides::from_fn(|side| foremost(graph.accounts(side), &priority[side], ports_a_firm));
    let has_port = Sides::from_fn(|side| Bits::parity_of(graph.accounts(side).inner(), marks[side].clone()));
    let port = at_accounts(graph, Receivable, &ranks, &marks[Receivable], &numbers);
    let tables = [vec![has_port[Payable].clone()], [&[has_port[Receivable].clone()], port.bits()].concat()];
    let arrived = graph.swap(opener, &Sides(tables))?;
    let links =
        Sides::from_fn(|side| Vec::from_iter(marks[side].iter().map(|mark| mark & &arrived[side][0])));

    let is_linked = Sides::from_fn(|side| {
        let ones = Int::constant(graph.accounts(side).inner(), 1);
        at_ports(graph, side, &ranks, &links[side], &ones).bit(0)
    });
    let successors =
        at_ports(graph, Payable, &ranks, &links[Payable], &port.with_bits(&arrived[Payable][1..]));
    let values = values.each_ref().map(|values| at_ports(graph, Payable, &ranks, &links[Payable], values));
    values.iter().for_each(|values| opener.schedule_early(values.bits()));
    opener.evaluate(&[successors.bits(), &is_linked.0].concat())?;

    let successors = complete_permutation(opener, &is_linked, &successors)?;
    let joined = jump(opener, successors, values, join)?;
    Ok(joined.map(|joined| at_accounts(graph, Payable, &ranks, &links[Payable], &joined)))
}

/// For each rank, marks the account of each segment that has it. Ties go to the earlier account.
fn foremost(accounts: &Segments, priority: &Int, ranks: usize) -> Vec<Bits> {
    let mut is_free = Bits::constant(accounts.inner(), true);
    let mark = |_| {
        let priority = Int::unsigned(priority.bits()).when(&is_free);
        let highest = accounts.spread(&accounts.reduce(&priority, Int::pipelined_max));
        let mark = accounts.first(&(&is_free & !Bits::differ(priority.bits(), highest.bits())));
        is_free = &is_free ^ &mark;
        mark
    };
    (0..ranks).map(mark).collect()
}

/// For each port, the number of the account that it marks, or zero.
fn at_ports(graph: &Graph, side: Side, ranks: &[Selection], marks: &[Bits], accounts: &Int) -> Int {
    let groups = graph.groups(side);
    let split = groups.split(accounts);
    let of_rank =
        |(rank, marks)| groups.by_segment().xor(&OneHot::new(groups, marks).pick(&split)).expand(rank);
    ranks.iter().zip(marks).map(of_rank).reduce(|all, one| all.xor(&one)).expect("a firm has a port")
}

/// For each account, the number of the port that marks it, or zero.
fn at_accounts(graph: &Graph, side: Side, ranks: &[Selection], marks: &[Bits], ports: &Int) -> Int {
    let of_rank = |rank| graph.accounts(side).spread(&ports.compress(rank));
    Int::select(marks.iter().zip(ranks.iter().map(of_rank)))
}

/// Joins each position's values with those before it. Every route is a power of the permutation `successors`.
///
/// A route's set-up takes as many layers as fifteen exchanges, so each route makes the stretches four times as long.
fn jump<const N: usize>(
    opener: &mut Opener,
    successors: Int,
    mut joined: [Int; N],
    join: impl Fn(&[Int; N], &[Int; N]) -> [Int; N],
) -> Result<[Int; N], Abort> {
    let span = joined[0].span().clone();
    let (mut destinations, mut covered) = (successors, 1);
    // Each position has joined a stretch of `covered` positions that ends with it, and a route leads that far.
    while covered < span.len() {
        let route = opener.route(&destinations, &span, Leak::ShuffledPermutation)?;
        let mut stretches = [(); 4].map(|()| joined.clone());
        for earlier in (0..3).rev() {
            let mut stretch = stretches[earlier + 1].clone();
            for values in &mut stretch {
                *values = opener.send(&route, values)?;
            }
            stretches[earlier] = stretch;
            destinations = opener.send(&route.inverse(&span), &destinations)?;
        }
        joined = join(&join(&stretches[0], &stretches[1]), &join(&stretches[2], &stretches[3]));
        drop(stretches);
        joined.iter().for_each(|values| opener.schedule_early(values.bits()));
        opener.forget(route)?;
        covered *= 4;
    }
    Ok(joined)
}
