//! What is run: the real clearing circuit on two economies, small or of many firms, and a bare layer of gates.

use std::sync::LazyLock;

use gridlock_book::{Book, Entry, FirmTag, MAX_AMOUNT_CENTS, Padding, ReferenceTag, Side};
use gridlock_circuit::{Abort, Backend, Clear, Column};
use gridlock_clearing::{Coins, Job, Mode, PartId, Participant, Run, rehearse};
use gridlock_mpc::Committee;
use gridlock_mpc_harness::{And, Harness, whole_part};
use gridlock_sharing::Prg;

use crate::unshuffled::Unshuffled;
use crate::world::{Keyring, PartyIndex, Sealed, World};

const FIRMS: u64 = 4;
const SLOTS_A_SIDE: u64 = 16;
/// Few enough that the sort compares all pairs at once, so that its lengths too follow from the shape.
pub const SLOTS: usize = (2 * FIRMS * SLOTS_A_SIDE) as usize;

/// The splitting sorts each of their payables and imbalances in the same way.
pub const ARCS: usize = (FIRMS * (SLOTS_A_SIDE + 1)) as usize;

/// Enough firms for trees and paths of some depth. Each has two slots a side.
pub const MANY_FIRMS: u64 = 129;
/// The splitting sorts each firm's two payables and its imbalance. These too are few enough to compare all pairs at once.
pub const ARCS_OF_MANY: usize = 3 * MANY_FIRMS as usize;

/// Either no invoices at all, or full books in which everybody owes everybody large sums.
pub fn economy(is_busy: bool, slots_a_side: u64) -> (Job, Vec<u8>) {
    first_night(&books(FIRMS, is_busy, slots_a_side))
}

/// In full books, each firm's invoices go to the firms after it in turn.
fn books(firms: u64, is_busy: bool, slots_a_side: u64) -> Vec<Book> {
    let (mut entries, mut dice) = (vec![Vec::new(); firms as usize], Prg::new(&[1; 32]));
    for invoice in 0..u64::from(is_busy) * firms * slots_a_side {
        let (debtor, noise) = (invoice % firms, dice.words(2));
        let creditor = (debtor + 1 + invoice / firms % (firms - 1)) % firms;
        let (reference, amount_cents) = (ReferenceTag(noise[0]), noise[1] & MAX_AMOUNT_CENTS);
        for (side, owner, other) in [(Side::Payable, debtor, creditor), (Side::Receivable, creditor, debtor)]
        {
            entries[owner as usize].push(Entry {
                side,
                counterparty: tag(other, firms),
                reference,
                amount_cents,
            });
        }
    }
    let padding = Padding { min_slots_a_side: slots_a_side as u32, hide_partners: true };
    entries.iter().map(|entries| Book::lay_out(entries, padding).unwrap()).collect()
}

fn first_night(books: &[Book]) -> (Job, Vec<u8>) {
    let firm =
        |(firm, book): (u64, &Book)| Participant::up_to_date(tag(firm, books.len() as u64), book.shape);
    let job = Job {
        firms: (0..).zip(books).map(firm).collect(),
        mode: Mode::Fixed,
        audited: true,
        coins: Coins::default(),
        matching: Default::default(),
    };
    (job, books.iter().flat_map(|book| book.bytes.clone()).collect())
}

fn tag(firm: u64, firms: u64) -> FirmTag {
    FirmTag((firm + 1) * (0x1e37_79b9_7f4a_7c15 / (firms / FIRMS)))
}

struct Checkpoint {
    cursor: Vec<u8>,
    parts: Vec<(PartId, Sealed)>,
}

impl Checkpoint {
    /// Seeds go by names without the step, whose number follows from the luck of the join's sort.
    fn seal(party_index: &mut PartyIndex, run: &Run, name: &str) -> Result<Self, Abort> {
        let fabric = party_index.member.fabric();
        let seal = |id: PartId| {
            party_index
                .seal(&format!("{name} {}", id.name), &whole_part(&fabric, &run.part(&id), run.vectors(&id)))
                .map(|part| (id, part))
        };
        Ok(Self { cursor: run.cursor(), parts: run.parts().into_iter().map(seal).collect::<Result<_, _>>()? })
    }

    fn resume(&self, party_index: &PartyIndex, job: &Job) -> Run {
        let parts = self.parts.iter().map(|(id, sealed)| (id.clone(), party_index.unseal(sealed)));
        Run::resume_on(&party_index.member.fabric(), job, &self.cursor, parts.collect()).unwrap()
    }
}

/// What becomes of most of a night's solver.
#[derive(Clone, Copy, PartialEq)]
pub enum Solving {
    /// It is worked out in the clear, and handed to the third committee as a checkpoint.
    InTheClear,
    /// The third committee computes it.
    OnShares,
    /// The same, with a planted leak: the splitting sorts its arcs without shuffling them.
    WithUnshuffledArcs,
}

/// A night of three committees. The first reads and shuffles, the second goes from the sort to the
/// descent's first window, and the third distributes, checks and seals the result.
pub fn night(
    is_busy: bool,
    keyring: Keyring,
    committees: [Committee; 3],
    solving: Solving,
    shards: usize,
) -> World {
    let ((job, input), mut world) = (economy(is_busy, SLOTS_A_SIDE), World::new(keyring));
    world.shards = shards;
    assert_eq!(job.slots(), SLOTS);
    let [first, mut second, third] = committees.map(|committee| {
        let mut harness = Harness::new(1);
        (harness.committee, harness.tuning.workers) = (committee, 1);
        harness
    });
    // So that wide layers and openings, which go through kings, are seen as well.
    (second.tuning.one_trip_words, second.tuning.direct_words) = (128, 128);

    let books = world.deposit("books", &Column::from_bytes(&input));
    let shuffled = world.attempt(&first, |party_index| {
        let mut run = Run::start_on(&party_index.member.fabric(), &job, party_index.unseal(&books)).unwrap();
        (0..3).for_each(|_| run.step(party_index.member).unwrap());
        Checkpoint::seal(party_index, &run, "first")
    });
    let begun = world.attempt(&second, |party_index| {
        let mut run = shuffled.resume(party_index, &job);
        while !run.is_iterating() {
            run.step(party_index.member).unwrap();
        }
        Checkpoint::seal(party_index, &run, "second")
    });
    let last =
        if solving == Solving::InTheClear { after_the_solver(&mut world, &job, &input) } else { begun };
    let statements = world.attempt(&third, |party_index| {
        let mut run = last.resume(party_index, &job);
        let rows = (solving == Solving::WithUnshuffledArcs).then_some(ARCS);
        while !run.is_done() {
            run.step(&mut Unshuffled { member: party_index.member, rows }).unwrap();
        }
        let output = run.finish();
        party_index.seal("audit", &output.audit)?;
        party_index.seal("statements", &output.statements)
    });
    assert_eq!(world.read(&statements), rehearse(&job, &input, |_| {}).unwrap().statements);
    world
}

fn after_the_solver(world: &mut World, job: &Job, input: &[u8]) -> Checkpoint {
    let (mut run, mut clear) = (Run::start(job, Column::from_bytes(input)).unwrap(), Clear::new(1));
    while run.phase() != "distribution" {
        run.step(&mut clear).unwrap();
    }
    let deposit = |id: PartId| (id.clone(), world.deposit(&format!("{id:?}"), &run.part(&id)));
    Checkpoint { cursor: run.cursor(), parts: run.parts().into_iter().map(deposit).collect() }
}

/// The job of many firms, and its cursor and state in the clear before the first step of some phases.
type Starts = (Job, [(Vec<u8>, Vec<(PartId, Column)>); 2]);

fn starts_of_descent_and_splitting(is_busy: bool) -> Starts {
    let mut books = books(MANY_FIRMS, is_busy, 2);
    // Our client pads each side to four slots.
    for book in &mut books {
        book.bytes = [&book.bytes[..2 * 24], &book.bytes[4 * 24..6 * 24]].concat();
        book.shape = postcard::from_bytes(&[2; 4]).unwrap();
    }
    let (job, input) = first_night(&books);
    let (mut run, mut clear) = (Run::start(&job, Column::from_bytes(&input)).unwrap(), Clear::new(1));
    let starts = ["descent", "splitting"].map(|phase| {
        while run.phase() != phase {
            run.step(&mut clear).unwrap();
        }
        (run.cursor(), run.parts().into_iter().map(|id| (id.clone(), run.part(&id))).collect())
    });
    (job, starts)
}

static STARTS: LazyLock<[Starts; 2]> = LazyLock::new(|| [false, true].map(starts_of_descent_and_splitting));

/// One committee begins a descent and grows its tree, and the other does a round of splitting. Each seals what it has made.
pub fn tree_and_splitting(is_busy: bool, keyring: Keyring, committees: [Committee; 2]) -> World {
    let ((job, starts), mut world) = (&STARTS[usize::from(is_busy)], World::new(keyring));
    for (((cursor, parts), committee), steps) in starts.iter().zip(committees).zip([4, 1]) {
        let mut harness = Harness::new(1);
        (harness.committee, harness.tuning.workers) = (committee, 1);
        let deposit =
            |(id, part): &(PartId, _)| (id.clone(), world.deposit(&format!("{steps} {}", id.name), part));
        let start = Checkpoint { cursor: cursor.clone(), parts: parts.iter().map(deposit).collect() };
        world.attempt(&harness, |party_index| {
            let mut run = start.resume(party_index, job);
            (0..steps).for_each(|_| run.step(party_index.member).unwrap());
            Checkpoint::seal(party_index, &run, &format!("after {steps}"))
        });
    }
    world
}

/// One committee takes the many firms from the join's end to their statements, in one lane. So it has directories, and tours
/// with one opening. Unless `trip_bits` is zero, it plans flights as on a long link.
pub fn night_of_many(is_busy: bool, keyring: Keyring, committee: Committee, trip_bits: usize) -> World {
    let ((job, [(cursor, parts), _]), mut world) = (&STARTS[usize::from(is_busy)], World::new(keyring));
    let mut harness = Harness::new(1);
    (harness.committee, harness.tuning.workers, harness.tuning.trip_bits) = (committee, 1, trip_bits);
    let deposit = |(id, part): &(PartId, _)| (id.clone(), world.deposit(&id.name, part));
    let start = Checkpoint { cursor: cursor.clone(), parts: parts.iter().map(deposit).collect() };
    let statements = world.attempt(&harness, |party_index| {
        let mut run = start.resume(party_index, job);
        while !run.is_done() {
            run.step(party_index.member).unwrap();
        }
        party_index.seal("the statements", &run.finish().statements)
    });
    let mut run = Run::resume(job, cursor, parts.clone()).unwrap();
    let mut clear = Clear::new(2);
    while !run.is_done() {
        run.step(&mut clear).unwrap();
    }
    assert!(world.read(&statements) == run.finish().statements.to_bytes(), "two lanes give other statements");
    world
}

/// Squares a column of zeros or of ones, once through each of a lane's trios, and seals the products.
pub fn squares(ones: bool, keyring: Keyring, committee: Committee) -> World {
    let (mut world, mut harness) = (World::new(keyring), Harness::new(1));
    (harness.committee, harness.tuning.workers, harness.tuning.batch_words) = (committee, 1, 512);
    harness.tuning.term_layers = 1;
    let input = world.deposit("input", &(0..1024).map(|_| ones).collect());
    world.attempt(&harness, |party_index| {
        let input = party_index.unseal(&input);
        let square = |_| party_index.member.lanes()[0].and(&[(&input, &input)]).unwrap().remove(0);
        let products: Vec<Column> = (0..Committee::SIZE).map(square).collect();
        (0..)
            .zip(&products)
            .try_for_each(|(i, product)| party_index.seal(&format!("square {i}"), product).map(drop))
    });
    world
}

/// Opens a column of zeros or of ones, of which every share is the secret itself.
pub fn opening_without_randomness(ones: bool, keyring: Keyring, committee: Committee) -> World {
    let (mut world, mut harness) = (World::new(keyring), Harness::new(1));
    (harness.committee, harness.tuning.workers) = (committee, 1);
    let mut share = Column::zeros(gridlock_mpc::PLANES, 1024);
    share.words_mut()[..1024 / 64].fill(if ones { u64::MAX } else { 0 });
    world.attempt(&harness, |party_index| party_index.member.open(&share).map(drop));
    world
}
