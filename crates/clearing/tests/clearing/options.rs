//! Due dates, last days and consent.

use gridlock_book::{AMOUNT_BITS, Book, Day, Entry, Line, MAX_AMOUNT_CENTS, Options, Padding, Side, Told};
use gridlock_circuit::{Clear, Column};
use gridlock_clearing::{History, Matching, Mode, Run, rehearse};

use crate::common::*;

/// Each entry's options come from its firm and from the entry.
fn books_with(entries: &[Vec<Entry>], options: impl Fn(usize, &Entry) -> Options) -> Vec<Book> {
    let book = |(firm, entries): (usize, &Vec<Entry>)| {
        Book::lay_out_with(entries, |place| options(firm, &entries[place]), Padding::default()).unwrap()
    };
    entries.iter().enumerate().map(book).collect()
}

/// The statements' bytes, and each firm's lines in the order of its entries.
fn night(books: &[Book], matching: Matching) -> (Vec<u8>, Vec<Vec<Line>>) {
    let (mut job, input) = first_night(books, Mode::Fixed);
    job.matching = matching;
    let statements = rehearse(&job, &input, |_| {}).unwrap().statements;
    let by_entry =
        |(book, lines): (&Book, Vec<Line>)| book.slot_of.iter().map(|&slot| lines[slot as usize]).collect();
    let lines = books.iter().zip(lines(&job, &statements)).map(by_entry).collect();
    (statements, lines)
}

fn setoffs(lines: &[Line]) -> Vec<u64> {
    lines.iter().map(|line| line.setoff_cents).collect()
}

#[test]
fn the_invoice_that_the_creditor_has_as_longest_overdue_is_set_off_first() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut due: Vec<u16> = (0..60).collect();
    random.shuffle(&mut due);
    let mut entries = agreed(2, &[vec![(0, 1, 10); 60], vec![(1, 0, 255)]].concat());
    // The debtor lacks one of the oldest, and has all dates the other way round.
    let missing = due.iter().position(|&day| day == 3).unwrap();
    entries[0][missing].amount_cents = 0;
    let books = books_with(&entries, |firm, entry| {
        let day = due.get(entry.reference.0 as usize - 1).copied().unwrap_or(0);
        Options { due: Day(if firm == 1 { day } else { 99 - day }), ..Options::default() }
    });
    let expected = due.iter().map(|day| match day {
        0..=2 | 4..=25 => 10,
        26 => 5,
        _ => 0,
    });
    let expected: Vec<u64> = expected.chain([255]).collect();
    night(&books, Matching::default()).1.iter().for_each(|lines| assert_eq!(setoffs(lines), expected));
}

#[test]
fn the_longest_overdue_comes_first_among_any_number() {
    let entries: Vec<_> = (0..640).map(|reference| entry(Side::Receivable, 1, reference, 1)).collect();
    let due = |place: usize| Options { due: Day(639 - place as u16), ..Options::default() };
    let book = Book::lay_out_with(&entries, due, Padding::default()).unwrap();
    let first = *book.slot_of.iter().min().unwrap();
    assert!(book.slot_of.iter().rev().copied().eq(first..first + 640));
}

/// The numbers run against the due dates, and the second night's books are a run behind.
#[test]
fn setoffs_follow_the_due_dates_of_hundreds_of_invoices_and_are_carried_forward() {
    let entries = agreed(2, &[vec![(0, 1, 10); 640], vec![(1, 0, 3005)]].concat());
    let books =
        books_with(&entries, |_, it| Options { due: Day(999 - it.reference.0 as u16), ..Options::default() });
    let expected = [vec![0; 339], vec![5], vec![10; 300], vec![3005]].concat();
    let (statements, first) = night(&books, Matching::default());
    first.iter().for_each(|lines| assert_eq!(setoffs(lines), expected));

    let (mut job, _) = first_night(&books, Mode::Fixed);
    let input =
        books.iter().zip(cut(&job, &statements)).map(|(it, old)| [&it.bytes, &it.bytes, old].concat());
    let input = Vec::from_iter(input).concat();
    job.firms.iter_mut().for_each(|firm| firm.history = History::New { missed: vec![firm.shape] });
    let second = lines(&job, &rehearse(&job, &input, |_| {}).unwrap().statements);
    for ((book, first), second) in books.iter().zip(first).zip(second) {
        let open = book.slot_of.iter().map(|&slot| second[slot as usize].open_cents);
        assert!(open.eq(first.iter().map(|line| line.open_cents - line.setoff_cents)));
    }
}

#[test]
fn an_invoice_takes_part_up_to_the_earlier_of_its_two_last_days() {
    let entries = agreed(2, &[(0, 1, 1), (0, 1, 2), (0, 1, 4), (0, 1, 8), (1, 0, 100)]);
    let last_days = [[20_000, 30_000, 20_001, 30_000, 30_000], [30_000, 20_000, 20_001, 30_000, 30_000]];
    let books = books_with(&entries, |firm, entry| Options {
        last_day: Day(last_days[firm][entry.reference.0 as usize - 1]),
        ..Options::default()
    });
    for (day, expected) in [(20_000, [1, 2, 4, 8, 15]), (20_001, [0, 0, 4, 8, 12]), (20_002, [0, 0, 0, 8, 8])]
    {
        let lines = night(&books, Matching { day: Day(day), gives_reasons: false, ..Matching::default() }).1;
        lines.iter().for_each(|lines| assert_eq!(setoffs(lines), expected, "day {day}"));
    }
}

#[test]
fn a_reason_takes_the_charter_and_the_other_firms_consent() {
    use Told::*;
    // The invoices agree, differ in amount, differ in number, have dropped out at firm 0, and agree.
    let mut entries = agreed(2, &[(0, 1, 10), (0, 1, 20), (0, 1, 30), (0, 1, 40), (1, 0, 5)]);
    entries[1][1].amount_cents += 1;
    entries[1][2].reference.0 = 99;
    let night = |gives_reasons, consents: [bool; 2]| {
        let options = |firm: usize, entry: &Entry| {
            let last_day = if (firm, entry.reference.0) == (0, 4) { Day(1) } else { Day::LAST };
            Options { consents: consents[firm], last_day, ..Options::default() }
        };
        night(&books_with(&entries, options), Matching { day: Day(2), gives_reasons, ..Matching::default() })
    };
    let plain = night(false, [false; 2]);
    assert!(plain.0.chunks(8).all(|word| word[AMOUNT_BITS / 8..] == [0; 3]));
    assert!(night(false, [true; 2]).0 == plain.0 && night(true, [false; 2]).0 == plain.0);
    for consents in [[true, false], [false, true], [true, true]] {
        for (firm, lines) in night(true, consents).1.iter().enumerate() {
            let expected = if consents[1 - firm] {
                [Matched, AmountDiffers, Nothing, Nothing, Matched]
            } else {
                [Nothing; 5]
            };
            assert_eq!(Vec::from_iter(lines.iter().map(|line| line.told)), expected);
            assert!(
                Vec::from_iter(lines.iter().map(|&line| Line { told: Nothing, ..line })) == plain.1[firm]
            );
        }
    }
}

#[test]
fn reasons_cost_under_a_hundredth_of_the_join() {
    let invoices: Vec<_> = (0..400).map(|i| (i % 20, i / 20, 5)).collect();
    let (mut job, input) = first_night(&lay_out(&agreed(20, &invoices)), Mode::Fixed);
    let [without, with] = [false, true].map(|gives_reasons| {
        job.matching.gives_reasons = gives_reasons;
        let (mut run, mut backend) =
            (Run::start(&job, Column::from_bytes(&input)).unwrap(), Clear::with_seed(1, 0));
        while matches!(run.phase(), "carry forward" | "join") {
            run.step(&mut backend).unwrap();
        }
        run.cost().and_gates()
    });
    assert!((without + 1..without + without / 100).contains(&with), "{without} and {with}");
}

/// The reasons in a statement are no part of its amounts, and an invoice is the same one in another place.
#[test]
fn options_do_not_disturb_what_is_carried_forward() {
    let entries = agreed(2, &[(0, 1, 10), (0, 1, 10), (0, 1, 10), (1, 0, 15)]);
    let with_due = |due: fn(u16) -> u16| {
        books_with(&entries, |_, entry| Options {
            due: Day(due(entry.reference.0 as u16)),
            consents: true,
            ..Options::default()
        })
    };
    let (old, new) = (with_due(|number| 9 - number), with_due(|number| number % 2));
    let statements = night(&old, Matching { day: Day(0), gives_reasons: true, ..Matching::default() }).0;
    let books = [&old[0], &new[1]];
    let (mut job, _) = first_night(&old, Mode::Fixed);
    let statements = cut(&job, &statements);
    job.firms[0].history = History::Standing;
    job.firms[1].history = History::New { missed: vec![old[1].shape] };
    let input = [&books[0].bytes[..], statements[0], &books[1].bytes, &old[1].bytes, statements[1]].concat();
    for (book, lines) in books.iter().zip(lines(&job, &rehearse(&job, &input, |_| {}).unwrap().statements)) {
        assert_eq!(
            Vec::from_iter(book.slot_of.iter().map(|&slot| lines[slot as usize].open_cents)),
            [10, 5, 0, 0]
        );
    }
}

#[test]
fn an_invoice_that_a_book_has_several_times_is_set_off_once() {
    for hostile in [&[0][..], &[1], &[0, 1]] {
        let mut books = lay_out(&agreed(2, &[(0, 1, 10), (1, 0, 10)]));
        for &firm in hostile {
            for side in books[firm].bytes.as_chunks_mut::<24>().0.chunks_mut(4) {
                side.fill(side[0]);
            }
        }
        let (job, input) = first_night(&books, Mode::Fixed);
        let lines = lines(&job, &rehearse(&job, &input, |_| {}).unwrap().statements);
        assert_eq!(check_statements(&books, &lines), (20, 20));
    }
}

/// The debtor's setoffs follow from ranks in the creditor's book, of which only the lowest bits travel. A wrong one
/// would void the night, so this asks for the optimum as well as for statements that agree.
#[test]
fn no_order_of_two_books_makes_their_statements_differ_or_voids_the_night() {
    for seed in 0..20 {
        let mut random = fastrand::Rng::with_seed(seed);
        let firms = random.u64(2..5);
        let amounts = [0, 1, 2, 7, MAX_AMOUNT_CENTS];
        let invoices = Vec::from_iter(
            (0..random.usize(..150))
                .map(|_| (random.u64(..firms), random.u64(..firms), amounts[random.usize(..5)])),
        );
        let mut books = lay_out(&agreed(firms as usize, &invoices));
        for book in &mut books {
            let slots = book.bytes.as_chunks_mut::<24>().0;
            for side in <[_; 2]>::from(slots.split_at_mut(book.shape.slots_on(Side::Payable))) {
                for place in 0..side.len() {
                    match random.u8(..12) {
                        0 => side[place] = side[random.usize(..side.len())],
                        1 => side[place][16] ^= 1,
                        _ => {}
                    }
                    // No option has these bits.
                    side[place][23] = random.u8(..64) << 2;
                }
                let word = |slot: &[u8; 24], word: usize| u64::from_le_bytes(slot.as_chunks().0[word]);
                side.sort_by_key(|slot| (word(slot, 0), slot[23], word(slot, 1)));
            }
        }
        let (job, input) = first_night(&books, Mode::UNTIL_OPTIMAL);
        let lines = lines(&job, &rehearse(&job, &input, |_| {}).unwrap().statements);
        let (total, best) = check_statements(&books, &lines);
        assert_eq!(total, best, "seed {seed}");
    }
}
