//! Running sums by a masked opening on shares. Their public half crosses the lanes, and then a pass.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use gridlock_circuit::{Abort, Addends, Backend, Int, Leak, Opener, Span};
use gridlock_mpc::Topic;
use gridlock_mpc_harness::{Fate, Harness};
use gridlock_sharing::Prg;

const ROWS: usize = 400;
const MOST: u64 = (1 << 24) - 1;

/// The running sums of some values, from the last row to the first.
fn sums(backend: &mut dyn Backend, values: &[u64]) -> Result<Vec<u64>, Abort> {
    let opener = &mut Opener::new(backend)?;
    let span = Span::even(opener.lanes(), ROWS);
    let backwards = Int::public(&span, 0..=ROWS as i128 - 1, |row| (ROWS - 1 - row) as i64);
    let route = opener.route(&backwards, &span, Leak::ShuffledPermutation)?;
    // A pass makes fresh sharings of them.
    let values = Int::public(&span, 0..=MOST.into(), |row| values[ROWS - 1 - row] as i64);
    let values = Addends::from(&opener.send(&route, &values)?);
    let terms = opener.running_terms(&values)?;
    assert_eq!(terms.len(), 2);
    let mut sums = Addends::new(&span, values.range());
    for term in &terms {
        sums = sums.plus(&opener.send(&route, term)?);
    }
    opener.open_rows(sums.sum().bits(), Leak::Optimality)
}

fn values() -> Vec<u64> {
    Prg::new(&[3; 32]).words(ROWS).iter().map(|word| word & MOST).collect()
}

#[test]
fn they_are_the_plain_sums_in_any_number_of_lanes_and_shards() {
    let values = values();
    let wanted = Vec::from_iter((0..ROWS).rev().map(|row| values[..=row].iter().sum::<u64>() & MOST));
    for (lanes, shards) in [(1, 1), (3, 1), (5, 1), (1, 2), (2, 3)] {
        let outcomes = Harness::new(lanes).run_shards(shards, |_, member| sums(member, &values));
        assert!(
            outcomes.iter().flatten().all(|sums| sums.as_ref().ok() == Some(&wanted)),
            "{lanes} by {shards}"
        );
    }
}

/// A member who has heard another bit than the others has other public sums in all later lanes.
#[test]
fn a_wrong_bit_in_any_message_of_gates_stops_all_before_a_verdict_on_it_is_opened() {
    let values = values();
    let mut lies = 0;
    for liar in Harness::new(2).committee.members() {
        let victim = *Harness::new(2).committee.members().iter().find(|&&other| other != liar).unwrap();
        for target in 0.. {
            let (count, opened) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
            let (seen, sink) = (count.clone(), opened.clone());
            let harness = Harness::new(2).tap(move |message| {
                let is_gate = (message.tag.topic, message.from, message.to) == (Topic::And, liar, victim);
                if is_gate && seen.fetch_add(1, Ordering::SeqCst) == target {
                    message.payload[0] ^= 1;
                }
                let is_opening = matches!(message.tag.topic, Topic::ClaimOpening | Topic::OpenShares);
                let is_of_gates = seen.load(Ordering::SeqCst) > target;
                sink.fetch_add(
                    usize::from(is_opening && is_of_gates && message.from != liar),
                    Ordering::SeqCst,
                );
                Fate::Deliver
            });
            let members = harness.committee.members();
            let outcomes = harness.run(|_, member| sums(member, &values));
            if count.load(Ordering::SeqCst) <= target {
                break;
            }
            assert!(
                members.iter().zip(&outcomes).all(|(&member, outcome)| member == liar || outcome.is_err())
            );
            assert_eq!(opened.load(Ordering::SeqCst), 0, "{liar:?} in message {target}");
            lies += 1;
        }
    }
    assert!(lies >= 30, "{lies}");
}
