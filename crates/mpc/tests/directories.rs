//! Reading secret numbers from a directory on shares. Each member adds up shares by the told bits that it has heard.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use gridlock_circuit::{Abort, Backend, Bits, Directory, Int, Leak, Opener, Span};
use gridlock_mpc::{Fault, Topic};
use gridlock_mpc_harness::{Fate, Harness};

const ROWS: usize = 150;

fn destination(row: usize) -> usize {
    (7 * row + 3) % ROWS
}

/// Each row's value is twice its number. They go to their destinations by one directory, and back by the other.
fn there_and_back(backend: &mut dyn Backend) -> Result<Vec<u64>, Abort> {
    let opener = &mut Opener::new(backend)?;
    let span = Span::even(1, ROWS);
    let destinations = Int::public(&span, 0..=ROWS as i128 - 1, |row| destination(row) as i64);
    let forth = opener.route(&destinations, &span, Leak::ShuffledPermutation)?;
    let back = forth.inverse(&span);
    let sources = opener.send(&forth, &Int::positions(&span))?;
    let one_hot = sources.one_hot(&Bits::constant(&span, true));
    let [there, home] = Directory::both_ways(opener, &one_hot, &span)?;

    let numbers = opener.send(&back, &sources)?;
    let values = &numbers + &numbers;
    let arrived = there.read(opener, &values.split(), |machine, secret| machine.send(&forth, secret))?;
    let returned = home.read(opener, &arrived.split(), |machine, secret| machine.send(&back, secret))?;
    opener.open_rows(&[arrived.low_bits(16), returned.low_bits(16)].concat(), Leak::Optimality)
}

fn harness(trip_bits: usize) -> Harness {
    let mut harness = Harness::new(1);
    harness.tuning.trip_bits = trip_bits;
    harness
}

#[test]
fn it_gives_what_a_pass_would_in_layers_and_in_flights() {
    for trip_bits in [0, 1 << 20] {
        for rows in harness(trip_bits).run(|_, member| there_and_back(member)) {
            let rows = rows.unwrap();
            let is_right = |row| [rows[destination(row)] & 0xffff, rows[row] >> 16] == [2 * row as u64; 2];
            assert!((0..ROWS).all(is_right));
        }
    }
}

/// A member who has heard another bit than the others has added up other shares, so no verdict may be opened. If all have
/// heard the same wrong bit, the verdict stops them.
#[test]
fn a_wrong_bit_in_any_message_of_gates_stops_all_before_the_numbers_are_opened() {
    let members = Harness::new(1).committee.members();
    let mut without_verdict = 0;
    for (liar, victim) in members.into_iter().zip(members.into_iter().cycle().skip(1)) {
        for trip_bits in [0, 1 << 20] {
            for target in 0.. {
                let counts = Arc::new([const { AtomicUsize::new(0) }; 3]);
                let counted = counts.clone();
                let harness = harness(trip_bits).tap(move |message| {
                    let ([gates, verdicts, results], topic) = (&*counted, message.tag.topic);
                    let is_gate = (topic, message.from, message.to) == (Topic::And, liar, victim);
                    if is_gate && !message.payload.is_empty() && gates.fetch_add(1, SeqCst) == target {
                        message.payload[0] ^= 1;
                    }
                    let is_after = gates.load(SeqCst) > target && message.from != liar;
                    verdicts.fetch_add(usize::from(is_after && topic == Topic::ClaimOpening), SeqCst);
                    results.fetch_add(usize::from(is_after && topic == Topic::OpenShares), SeqCst);
                    Fate::Deliver
                });
                let outcomes = members.into_iter().zip(harness.run(|_, member| there_and_back(member)));
                let [gates, verdicts, results] = counts.each_ref().map(|count| count.load(SeqCst));
                if gates <= target {
                    break;
                }
                let faults = Vec::from_iter(outcomes.filter(|it| it.0 != liar).map(|it| it.1.unwrap_err()));
                assert!(
                    results == 0 && (verdicts == 0 || faults.contains(&Fault::WrongProduct)),
                    "{liar:?} {trip_bits} {target}"
                );
                without_verdict += usize::from(verdicts == 0);
            }
        }
    }
    assert!(without_verdict >= 30, "{without_verdict}");
}
