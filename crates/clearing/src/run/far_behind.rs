//! Old books that are supplied a batch at a time give what they would give as part of the input.

use gridlock_book::{Book, Entry, FirmTag, Padding, ReferenceTag, Side, read_book, read_statement};
use gridlock_mpc_harness::{on_each, whole_part};

use super::*;
use crate::{History, Participant};

const AMOUNT: u64 = 1_000_000;
/// How many runs each firm has missed. The first two have them in the input.
const BEHIND: [u64; 5] = [1, 2, 40, 3, 0];

/// Each firm owes the next. A book lacks one of the invoices, and the books of a firm differ in shape.
fn book(firm: u64, turn: u64) -> Book {
    let entry = |number| Entry {
        side: Side::Payable,
        counterparty: FirmTag(firm + 1),
        reference: ReferenceTag(number),
        amount_cents: AMOUNT,
    };
    let numbers = (1..=4 + 3 * (turn % 3)).filter(|number| *number != 1 + turn % 5);
    Book::lay_out(&Vec::from_iter(numbers.map(entry)), Padding::default()).unwrap()
}

/// Each slot's number and setoff, in a run that was missed.
fn setoffs(firm: u64, turn: u64) -> Vec<(u64, u64)> {
    let Book { shape, bytes, .. } = book(firm, turn);
    let slots = read_book(shape, &bytes).unwrap().into_iter();
    slots
        .map(|it| (it.reference.0, it.amount_cents.min(1 + firm + 7 * turn + 300 * (it.reference.0 % 16))))
        .collect()
}

fn book_and_statement(firm: u64, turn: u64) -> Vec<u8> {
    let lines = setoffs(firm, turn).into_iter().flat_map(|(_, setoff)| [AMOUNT, setoff]);
    book(firm, turn).bytes.into_iter().chain(lines.flat_map(u64::to_le_bytes)).collect()
}

fn night() -> (Job, Vec<u8>) {
    let (mut firms, mut input) = (Vec::new(), Vec::new());
    for (firm, behind) in (0..).zip(BEHIND) {
        let Book { shape, bytes, .. } = book(firm, behind);
        input.extend(bytes);
        let missed = Vec::from_iter((0..behind).map(|turn| book(firm, turn).shape));
        let history = if behind > 2 {
            History::FarBehind { missed }
        } else {
            input.extend((0..behind).flat_map(|turn| book_and_statement(firm, turn)));
            History::New { missed }
        };
        firms.push(Participant { tag: FirmTag(firm), shape, history, is_suspended: false });
    }
    let (coins, matching) = Default::default();
    (Job { firms, mode: Mode::Fixed, audited: false, coins, matching }, input)
}

type Checkpoint = (Vec<u8>, Vec<(PartId, Column)>);

fn checkpoint(fabric: &Fabric, run: &Run) -> Checkpoint {
    let part = |id: PartId| (id.clone(), whole_part(fabric, &run.part(&id), run.vectors(&id)));
    (run.cursor(), run.parts().into_iter().map(part).collect())
}

fn statements_from((cursor, parts): Checkpoint) -> Vec<u8> {
    let (mut run, mut backend) = (Run::resume(&night().0, &cursor, parts).unwrap(), Clear::new(1));
    while !run.is_done() {
        run.step(&mut backend).unwrap();
    }
    run.finish().statements.to_bytes()
}

/// With one shard, every step of the catch-up begins at a checkpoint.
fn catch_up(fabric: Fabric) -> Checkpoint {
    let (job, input) = night();
    let input = Column::from_bytes(if fabric.shard() == 0 { &input } else { &[] });
    let mut run = Run::start_on(&fabric, &job, input).unwrap();
    let mut backend = Clear::new(2).on(fabric.clone());
    while run.phase() == "carry forward" {
        if fabric.shards() == 1 {
            let (cursor, parts) = checkpoint(&fabric, &run);
            run = Run::resume(&job, &cursor, parts).unwrap();
        }
        let wanted = run.wanted();
        assert!(wanted.iter().map(|&it| job.shape_in(it).slots()).sum::<usize>() <= run.sizes.batch_records);
        if fabric.shard() == 0 && !wanted.is_empty() {
            let bytes = wanted.iter().flat_map(|it| book_and_statement(it.firm as u64, it.turn as u64));
            run.supply(Column::from_bytes(&Vec::from_iter(bytes)));
        }
        run.step(&mut backend).unwrap();
    }
    checkpoint(&fabric, &run)
}

#[test]
fn every_missed_setoff_is_taken_off_once_and_no_batch_grows_with_their_number() {
    for shards in [1, 3] {
        let all = statements_from(on_each(Fabric::in_process(shards), catch_up).swap_remove(0));
        let mut rest = &all[..];
        for (firm, behind) in (0..).zip(BEHIND) {
            let Book { shape, bytes, .. } = book(firm, behind);
            let lines = read_statement(shape, rest.split_off(..shape.statement_bytes()).unwrap()).unwrap();
            for (slot, line) in read_book(shape, &bytes).unwrap().into_iter().zip(lines) {
                let missed = (0..behind).flat_map(|turn| setoffs(firm, turn));
                let set_off: u64 = missed.filter(|it| it.0 == slot.reference.0).map(|it| it.1).sum();
                assert_eq!(line.open_cents, slot.amount_cents.saturating_sub(set_off));
            }
        }
    }
}

#[test]
fn a_step_fails_without_the_books_that_it_wants() {
    let (job, input) = night();
    let (mut run, mut backend) = (Run::start(&job, Column::from_bytes(&input)).unwrap(), Clear::new(1));
    while run.wanted().is_empty() {
        run.step(&mut backend).unwrap();
    }
    assert!(matches!(run.step(&mut backend), Err(Error::BadJob)));
}
