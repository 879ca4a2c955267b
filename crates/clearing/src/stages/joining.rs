//! The steps from the books to the graph of accounts.

use gridlock_book::Side::{self, Payable};
use gridlock_circuit::{Abort, Bits, Int};

use super::{INPUT, Stage, Step};
use crate::accounts::{self, Grouping};
use crate::books::{self, NAME_BITS, Names};
use crate::catch_up::{self, CatchUp};
use crate::graph::Graph;
use crate::join;
use crate::layout::Sides;
use crate::meeting::Meeting;

const NAMES: &str = "names";
const OPEN: &str = "open amounts";
const ENDS_ACCOUNT: &str = "ends of accounts";
const CONFIRMED: &str = "confirmed";
/// For each confirmed payable, the number of its account in the creditor's book.
const TWINS_ACCOUNT: &str = "twins' accounts";
/// The accounts that have a confirmed invoice, and for such a payable the number of its mate.
const IS_LINKED: Sides<&str> = Sides(["linked payables", "linked receivables"]);
const LINKS: &str = "links";
pub const CAPACITY: Sides<&str> = Sides(["payable capacities", "receivable capacities"]);
pub const MATES: &str = "mates";

/// The names and setoffs of one batch's old books.
fn missed(batch: usize) -> String {
    format!("missed runs of batch {batch}")
}

impl<'a> Step<'a, '_> {
    /// Cuts the input into parts that each go as soon as they are used. No checkpoint has to seal it whole.
    pub(super) fn read(&mut self) -> Result<Stage, Abort> {
        let (input, places) = (self.vault.take_rows(INPUT), books::places(self.job).collect::<Vec<_>>());
        let present: Vec<_> = places.iter().map(|places| places[0]).collect();
        self.vault.put(self.machine, &[(OPEN, &books::open(&input, self.layout, &present))])?;
        self.vault.put_rows(NAMES, books::names(&input, &present));
        for batch in 0..self.batches() {
            let old_books = self.batch(batch).old_books(&places);
            self.vault.put_rows(&missed(batch), books::names_and_setoffs(&input, &old_books));
        }
        Ok(self.after_batches(0))
    }

    pub(super) fn catch_up(&mut self, batch: usize, meeting: Option<Meeting>) -> Result<Stage, Abort> {
        let Some(mut meeting) = meeting else {
            let records =
                self.batch(batch).records(&self.vault.rows(NAMES), &self.vault.take_rows(&missed(batch)));
            return Ok(Stage::CatchUp {
                batch,
                meeting: Some(Meeting::convene(self.machine, self.vault, records)?),
            });
        };
        if !meeting.is_sorted() {
            meeting.advance(self.machine, self.vault, self.schedule.sizes)?;
            return Ok(Stage::CatchUp { batch, meeting: Some(meeting) });
        }
        let catch_up = self.batch(batch);
        let twins = meeting.conclude(self.machine, self.vault, catch_up.span())?;
        let open = self.open();
        let open = catch_up.subtract(self.machine, self.layout, &twins, open)?;
        self.vault.put(self.machine, &[(OPEN, &open)])?;
        Ok(self.after_batches(batch + 1))
    }

    fn batches(&self) -> usize {
        catch_up::batches(self.job, self.schedule.sizes).len()
    }

    fn batch(&self, batch: usize) -> CatchUp<'a> {
        CatchUp::new(self.job, self.schedule.sizes, batch, self.machine.lanes())
    }

    fn after_batches(&self, done: usize) -> Stage {
        if done < self.batches() { Stage::CatchUp { batch: done, meeting: None } } else { Stage::Convene }
    }

    pub(super) fn convene(&mut self) -> Result<Stage, Abort> {
        let table = self.vault.take_rows(NAMES).pick(self.layout.slots.inner(), NAME_BITS, |slot| slot);
        let names = Names::new(self.layout, table);
        let account = accounts::numbers(self.layout, &names.ends_account);
        self.machine.evaluate(&[&names.spoiler, account.bits()].concat())?;
        self.vault.put(self.machine, &[(ENDS_ACCOUNT, &Int::from(&names.ends_account))])?;
        let records = join::records(self.job, self.layout, names, &self.open(), &account);
        Ok(Stage::Join(Meeting::convene(self.machine, self.vault, records)?))
    }

    pub(super) fn join(&mut self, mut meeting: Meeting) -> Result<Stage, Abort> {
        if !meeting.is_sorted() {
            meeting.advance(self.machine, self.vault, self.schedule.sizes)?;
            return Ok(Stage::Join(meeting));
        }
        let twins = meeting.conclude(self.machine, self.vault, self.layout.slots.inner())?;
        let account = Int::unsigned(&twins.payload).compress(&self.layout.on_side[Payable]);
        self.vault.put(self.machine, &[(CONFIRMED, &Int::from(&twins.found)), (TWINS_ACCOUNT, &account)])?;
        Ok(Stage::Merge)
    }

    /// Adds up each account's confirmed invoices, and takes its link from the first of them.
    pub(super) fn merge(&mut self) -> Result<Stage, Abort> {
        let grouping = Sides::from_fn(|side| self.grouping(side));
        let capacity = Sides::from_fn(|side| grouping[side].sum(&self.confirmed(side)));
        let Sides([(first, payables), (_, receivables)]) =
            Sides::from_fn(|side| grouping[side].first(&self.is_confirmed(side)));
        let links = grouping[Payable].xor(&self.vault.take(TWINS_ACCOUNT, first.span()).when(&first));
        let is_linked = Sides([Int::from(&payables), Int::from(&receivables)]);
        drop((grouping, first));

        let parts =
            Side::BOTH.map(|side| [(CAPACITY[side], &capacity[side]), (IS_LINKED[side], &is_linked[side])]);
        self.vault.put(self.machine, &[parts.as_flattened(), &[(LINKS, &links)]].concat())?;
        Ok(Stage::Pair)
    }

    pub(super) fn pair(&mut self) -> Result<Stage, Abort> {
        let accounts = Sides::from_fn(|side| self.layout.fronts(side));
        let is_linked =
            Sides::from_fn(|side| self.vault.take(IS_LINKED[side], accounts[side].chosen()).bit(0));
        let links = self.vault.take(LINKS, accounts[Payable].chosen());
        let mates = join::mates(self.machine, &is_linked, &links)?;
        self.vault.put(self.machine, &[(MATES, &mates)])?;
        Ok(Stage::CutChains)
    }

    pub(super) fn graph(&mut self) -> Result<Graph, Abort> {
        let capacity =
            Sides::from_fn(|side| self.vault.get(CAPACITY[side], self.layout.fronts(side).chosen()));
        let span = join::mate_span(self.machine.lanes(), Sides::from_fn(|side| capacity[side].span()));
        let mates = self.vault.get(MATES, &span);
        Graph::new(self.machine, self.layout, capacity, &mates)
    }

    pub(super) fn open(&mut self) -> Int {
        self.vault.get(OPEN, self.layout.slots.inner())
    }

    pub(super) fn grouping(&mut self, side: Side) -> Grouping {
        Grouping::new(self.layout, side, &self.vault.get(ENDS_ACCOUNT, self.layout.slots.inner()).bit(0))
    }

    /// The open amounts of the invoices that both firms confirmed, and zero for the rest.
    pub(super) fn confirmed(&mut self, side: Side) -> Int {
        self.open().compress(&self.layout.on_side[side]).when(&self.is_confirmed(side))
    }

    fn is_confirmed(&mut self, side: Side) -> Bits {
        self.vault.get(CONFIRMED, self.layout.slots.inner()).bit(0).compress(&self.layout.on_side[side])
    }
}
