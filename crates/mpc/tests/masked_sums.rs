//! Running sums by a masked opening on shares. Their public half crosses the lanes, and then a pass.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use gridlock_circuit::{Abort, Addends, Backend, Int, Leak, Opener, Span};
use gridlock_mpc::{Fault, Topic};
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

/// A member who has heard another bit than the others has other public sums in all later lanes, so no verdict may be opened.
/// If all have heard the same wrong bit, the verdict stops them.
#[test]
fn a_wrong_bit_in_any_message_of_gates_stops_all_before_the_sums_are_opened() {
    let (values, members) = (values(), Harness::new(2).committee.members());
    let mut without_verdict = 0;
    for (liar, victim) in members.into_iter().zip(members.into_iter().cycle().skip(1)) {
        for target in 0.. {
            let counts = Arc::new([const { AtomicUsize::new(0) }; 3]);
            let counted = counts.clone();
            let harness = Harness::new(2).tap(move |message| {
                let ([gates, verdicts, results], topic) = (&*counted, message.tag.topic);
                let is_gate = (topic, message.from, message.to) == (Topic::And, liar, victim);
                if is_gate && gates.fetch_add(1, SeqCst) == target {
                    message.payload[0] ^= 1;
                }
                let is_after = gates.load(SeqCst) > target && message.from != liar;
                verdicts.fetch_add(usize::from(is_after && topic == Topic::ClaimOpening), SeqCst);
                results.fetch_add(usize::from(is_after && topic == Topic::OpenShares), SeqCst);
                Fate::Deliver
            });
            let outcomes = members.into_iter().zip(harness.run(|_, member| sums(member, &values)));
            let [gates, verdicts, results] = counts.each_ref().map(|count| count.load(SeqCst));
            if gates <= target {
                break;
            }
            let faults = Vec::from_iter(outcomes.filter(|it| it.0 != liar).map(|it| it.1.unwrap_err()));
            assert!(
                results == 0 && (verdicts == 0 || faults.contains(&Fault::WrongProduct)),
                "{liar:?} {target}"
            );
            without_verdict += usize::from(verdicts == 0);
        }
    }
    assert!(without_verdict >= 30, "{without_verdict}");
}
