//! A long table is padded and checked block by block. A pad or a weight that repeated from one block to
//! the next would still give the right result, and the other tests' tables fit in a single block.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use gridlock_circuit::{Backend, Column};
use gridlock_mpc::{Fault, MAX_UNREAD_BYTES, PLANES, Topic};
use gridlock_mpc_harness::{Fate, Harness, Message};

const BLOCK_ROWS: usize = 1 << 16;

/// Shuffles shares that are all zero, so that a message holds nothing but masks, and then verifies.
fn shuffle_zeros(
    rows: usize,
    width: usize,
    is_short: bool,
    tap: impl Fn(&mut Message) + Send + Sync + 'static,
) -> Vec<Result<Vec<u64>, Fault>> {
    let mut harness = Harness::new(1).tap(move |message| {
        tap(message);
        Fate::Deliver
    });
    (harness.tuning.workers, harness.tuning.short_rows) = (1, if is_short { rows } else { 0 });
    harness.tuning.only_lineup = Some(0);
    let outcomes = harness.run(|_, member| {
        member.shuffle(vec![Column::zeros(PLANES, rows); width])?;
        member.open(&Column::zeros(PLANES, 1))
    });
    outcomes.into()
}

fn fails_the_check(outcomes: &[Result<Vec<u64>, Fault>]) -> bool {
    outcomes.iter().all(Result::is_err) && outcomes.contains(&Err(Fault::WrongExchange))
}

/// Whether it is of this step, and goes from one party index to another.
fn is_on(message: &Message, topic: Topic, (from, to): (usize, usize)) -> bool {
    let members = Harness::new(1).committee.members();
    (message.tag, message.from, message.to) == (topic.into(), members[from], members[to])
}

/// Whether it holds one whole column. The tags and the probe go eight columns at a time.
fn is_data(message: &Message, rows: usize) -> bool {
    message.payload.len() == 8 * rows.div_ceil(64)
}

#[test]
fn no_pad_repeats_in_any_block_column_or_pass() {
    no_pad_repeats(false, 13);
    no_pad_repeats(true, 15);
}

fn no_pad_repeats(is_short: bool, bits_sent_a_bit: usize) {
    let words = Arc::new(Mutex::new(Vec::new()));
    let sink = words.clone();
    let outcomes = shuffle_zeros(2 * BLOCK_ROWS, 10, is_short, move |message| {
        if matches!(message.tag.topic, Topic::ExchangeHop | Topic::ExchangeReturn) {
            // A king gives two members the same answer, and a short pass's last leaver three.
            let hearer = message.tag.from_king.then_some(message.to);
            let sample = message.payload.as_chunks::<16>().0.iter().step_by(16);
            sink.lock().unwrap().extend(sample.map(|&pad| (hearer, pad)));
        }
    });
    assert!(outcomes.iter().all(Result::is_ok));
    let words = words.lock().unwrap();
    assert_eq!(words.len(), bits_sent_a_bit * (64 + 64 + 10) * 2 * BLOCK_ROWS / 8 / 256);
    assert_eq!(words.iter().collect::<HashSet<_>>().len(), words.len());
}

#[test]
fn planning_ahead_gives_each_route_its_own_hops_whether_or_not_the_guess_is_right() {
    const ROWS: usize = BLOCK_ROWS + 64;
    let outcomes = Harness::new(1).run(|_, member| {
        let mut orders = HashSet::new();
        for (count, guess) in [(2, ROWS), (2, ROWS), (0, ROWS), (2, ROWS + 1), (1, ROWS), (0, ROWS)] {
            member.expect_routes(count, guess);
            let mut words = vec![0; PLANES * ROWS / 64];
            words[0] = u64::MAX;
            let shuffled = member.shuffle(vec![Column::from_words(PLANES, ROWS, words)])?;
            let opened = member.open(&shuffled[0])?;
            assert_eq!(opened.iter().map(|word| word.count_ones()).sum::<u32>(), 64);
            orders.insert(opened);
        }
        Ok(orders.len())
    });
    assert!(outcomes.iter().all(|outcome| *outcome == Ok(6)), "{outcomes:?}");
}

/// The table arrives undamaged, so only the offsets of the hop in between can give this away.
#[test]
fn flipping_every_row_before_a_hop_and_after_it_is_caught() {
    const ROWS: usize = 2 * BLOCK_ROWS;
    for (is_short, links) in [(false, [(0, 4), (1, 3)]), (true, [(0, 1), (2, 1)])] {
        assert!(fails_the_check(&shuffle_zeros(ROWS, 1, is_short, move |message| {
            let is_around =
                links.iter().any(|&party_indices| is_on(message, Topic::ExchangeHop, party_indices));
            if is_around && is_data(message, ROWS) {
                message.payload.iter_mut().for_each(|byte| *byte = !*byte);
            }
        })));
    }
}

#[test]
fn errors_in_the_output_do_not_cancel_and_the_last_row_counts() {
    const ROWS: usize = 2 * BLOCK_ROWS + 3;
    for rows in [&[5, 5 + 2048][..], &[5, 5 + BLOCK_ROWS], &[ROWS - 1]] {
        for (is_short, king) in [(false, 0), (true, 3)] {
            let outcomes = shuffle_zeros(ROWS, 1, is_short, move |message| {
                if is_on(message, Topic::ExchangeReturn, (2, king)) && is_data(message, ROWS) {
                    rows.iter().for_each(|row| message.payload[row / 8] ^= 1 << (row % 8));
                }
            });
            assert!(fails_the_check(&outcomes), "rows {rows:?}");
        }
    }
}

/// Beyond 2²³ rows, the claim about the tags is made in two halves of 32 columns.
#[test]
#[ignore = "takes a minute of CPU and 8 GB"]
fn the_same_error_in_both_halves_of_the_probe_is_caught() {
    const ROWS: usize = (1 << 23) + 2 * BLOCK_ROWS;
    const MESSAGES_A_PASS: usize = ROWS.div_ceil(8 * BLOCK_ROWS);
    let sent = Mutex::new(0);
    assert!(fails_the_check(&shuffle_zeros(ROWS, 1, false, move |message| {
        // Tags return by other links, so the first 32 passes on this one are the probe's.
        if is_on(message, Topic::ExchangeReturn, (3, 0)) {
            let mut sent = sent.lock().unwrap();
            message.payload[0] ^= u8::from([0, 16 * MESSAGES_A_PASS].contains(&*sent));
            *sent += 1;
        }
    })));
}

/// A public value is its own sharing.
#[test]
fn an_opening_may_be_longer_than_a_channel_holds() {
    let words = MAX_UNREAD_BYTES / 8 + 1;
    let mut column = Column::zeros(PLANES, 64 * words);
    column.words_mut()[words - 1] = 7;
    let outcomes = Harness::new(1).run(|_, member| Ok(member.open(&column)? == column.plane(0)));
    assert!(outcomes.iter().all(|outcome| *outcome == Ok(true)));
}
