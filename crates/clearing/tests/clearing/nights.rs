//! No cent is set off twice, however far behind a book is.

use std::collections::HashMap;

use gridlock_book::{Book, Entry, Side};
use gridlock_clearing::{History, Mode, rehearse};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::common::*;

const FIRMS: usize = 5;

/// What a firm does on one night.
#[derive(Clone, Copy, Debug)]
enum Habit {
    LetsItsBookStand,
    /// It sends a new book that ignores this many of the latest runs.
    Sends {
        runs_behind: usize,
    },
}

fn habit() -> impl Strategy<Value = Habit> {
    prop_oneof![
        Just(Habit::LetsItsBookStand),
        (0..4usize).prop_map(|runs_behind| Habit::Sends { runs_behind })
    ]
}

struct Night {
    entries: Vec<Vec<Entry>>,
    books: Vec<Book>,
    statements: Vec<Vec<u8>>,
    /// Each invoice's setoffs up to and including this night.
    set_off: HashMap<u64, u64>,
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    #[test]
    fn open_amounts_follow_the_plain_model(
        days in vec((vec((0..FIRMS as u64, 0..FIRMS as u64, 1..1000u64), 8), vec(habit(), FIRMS)), 5),
    ) {
        let (mut issued, mut nights) = (Vec::new(), Vec::<Night>::new());
        for (new_invoices, habits) in days {
            issued.extend(new_invoices);
            let set_off_by = |night: usize, reference: u64| night.checked_sub(1).and_then(|night| nights[night].set_off.get(&reference).copied()).unwrap_or(0);
            let (mut entries, mut histories, mut extras) = (agreed(FIRMS, &issued), Vec::new(), Vec::new());
            for (firm, habit) in habits.into_iter().enumerate() {
                if let (Habit::LetsItsBookStand, Some(last)) = (habit, nights.last()) {
                    entries[firm] = last.entries[firm].clone();
                    histories.push(History::Standing);
                    extras.push(last.statements[firm].clone());
                    continue;
                }
                let known = nights.len().saturating_sub(if let Habit::Sends { runs_behind } = habit { runs_behind } else { 0 });
                entries[firm].iter_mut().for_each(|entry| entry.amount_cents -= set_off_by(known, entry.reference.0));
                entries[firm].retain(|entry| entry.amount_cents > 0);
                let missed = &nights[known..];
                histories.push(History::New { missed: missed.iter().map(|night| night.books[firm].shape).collect() });
                extras.push(missed.iter().flat_map(|night| [&night.books[firm].bytes[..], &night.statements[firm]].concat()).collect());
            }

            let books = lay_out(&entries);
            let (mut job, _) = first_night(&books, Mode::Fixed);
            job.firms.iter_mut().zip(histories).for_each(|(firm, history)| firm.history = history);
            let input: Vec<u8> = books.iter().zip(&extras).flat_map(|(book, extra)| [&book.bytes[..], extra].concat()).collect();
            let statements = rehearse(&job, &input, |_| {}).unwrap().statements;
            let lines = lines(&job, &statements);
            check_statements(&books, &lines);

            let mut set_off = nights.last().map(|night| night.set_off.clone()).unwrap_or_default();
            for firm in 0..FIRMS {
                for (entry, &slot) in entries[firm].iter().zip(&books[firm].slot_of) {
                    let (line, reference) = (lines[firm][slot as usize], entry.reference.0);
                    prop_assert_eq!(line.open_cents, issued[reference as usize - 1].2 - set_off_by(nights.len(), reference));
                    if entry.side == Side::Payable {
                        *set_off.entry(reference).or_default() += line.setoff_cents;
                    }
                }
            }
            let statements = cut(&job, &statements).into_iter().map(<[u8]>::to_vec).collect();
            nights.push(Night { entries, books, statements, set_off });
        }
    }
}

/// Firms 0 and 1 are suspended, and so are both ends of a pair. Firm 1's new book has missed the first night.
#[test]
fn a_suspended_firm_matches_nothing_and_still_catches_up() {
    let mut invoices = vec![(1, 2, 10), (2, 1, 4)];
    let old = lay_out(&agreed(4, &invoices));
    let (first, input) = first_night(&old, Mode::Fixed);
    let statements = rehearse(&first, &input, |_| {}).unwrap().statements;

    invoices.extend([(0, 1, 5), (1, 0, 5), (1, 3, 6), (3, 1, 6), (2, 3, 7), (3, 2, 7)]);
    let books = lay_out(&agreed(4, &invoices));
    let (mut job, _) = first_night(&books, Mode::Fixed);
    job.firms[..2].iter_mut().for_each(|firm| firm.is_suspended = true);
    job.firms[1].history = History::New { missed: vec![old[1].shape] };
    let missed = [&old[1].bytes[..], cut(&first, &statements)[1]].concat();
    let input = [&books[0].bytes[..], &books[1].bytes, &missed, &books[2].bytes, &books[3].bytes].concat();
    let lines = lines(&job, &rehearse(&job, &input, |_| {}).unwrap().statements);

    let total = |firm: usize| lines[firm].iter().map(|line| line.setoff_cents).sum::<u64>();
    assert_eq!([0, 1, 2, 3].map(total), [0, 0, 14, 14]);
    assert_eq!(lines[1][books[1].slot_of[0] as usize].open_cents, 6);
}
