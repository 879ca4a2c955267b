//! The steps from the books to the graph of accounts.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Leak, Table, Vector};
use gridlock_graph::{Graph, Sides, complete_permutation, permutation_span};
use gridlock_solver::SolverStage;

use super::{INPUT, Stage, StepContext, Verdicts};
use crate::accounts::{self, Grouping};
use crate::books::{self, NAME_BITS, Names};
use crate::catch_up::{self, CatchUp};
use crate::join::{self, Choices};
use crate::sort_join::SortJoin;

const NAMES: Key<Table> = Key::new("names");
const CHECKED_NAMES: [Key<Vector>; 3] =
    [Key::new("counterparties"), Key::new("references"), Key::new("spoilers")];
const HAS_DROPPED_OUT: Key<Vector> = Key::new("dropped out");
const CONSENTS: Key<Vector> = Key::new("consents");
const OUTSTANDING: Key<Vector> = Key::new("open amounts");
const ENDS_ACCOUNT: Key<Vector> = Key::new("ends of accounts");
pub const CONFIRMED: Key<Vector> = Key::new("confirmed");
/// For each slot, whether the other firm has a slot of its name that consents.
pub const IS_TOLD: Key<Vector> = Key::new("told");
/// For each payable, the [`accounts::rank`] of its match, or zero.
pub const MATCHED_RANK: Key<Vector> = Key::new("ranks of matches");
/// For each confirmed payable, the number of its account in the creditor's book.
const MATCHED_ACCOUNT: Key<Vector> = Key::new("twins' accounts");
/// The accounts that have a confirmed invoice, and for such a payable the number of its reverse arc.
const IS_LINKED: Sides<Key<Vector>> = Sides([Key::new("linked payables"), Key::new("linked receivables")]);
const LINKS: Key<Vector> = Key::new("links");
/// Of the payables.
pub const CAPACITY: Key<Vector> = Key::new("capacities");
pub const REVERSE_ARCS: Key<Vector> = Key::new("mates");

/// For each batch, the names and setoffs of its old books.
const MISSED: Key<Table> = Key::new("missed runs of batch");

impl<'a> StepContext<'a, '_> {
    /// Cuts the input into parts that each go as soon as they are used. No checkpoint has to seal it whole.
    pub(super) fn read(&mut self) -> Result<Stage, Abort> {
        let (input, places) = (self.state.take_rows(INPUT), books::places(self.job).collect::<Vec<_>>());
        let present: Vec<_> = places.iter().map(|places| places[0]).collect();
        let options = books::options(&input, self.layout, &present);
        let Choices { has_dropped_out, consents } = Choices::new(self.job, &options);
        drop(options);
        self.state.put(
            self.machine,
            &[
                OUTSTANDING.with(&books::outstanding(&input, self.layout, &present)),
                HAS_DROPPED_OUT.with(&Int::from(&has_dropped_out)),
                CONSENTS.with(&Int::from(&consents)),
            ],
        )?;
        self.state.put_rows(NAMES, books::names(&input, &present));
        for batch in 0..self.batches() {
            let old_books = self.batch(batch).old_books(&places);
            self.state.put_rows(MISSED.numbered(batch), books::names_and_setoffs(&input, &old_books));
        }
        Ok(self.after_batches(0))
    }

    pub(super) fn catch_up(&mut self, batch: usize, sort_join: Option<SortJoin>) -> Result<Stage, Abort> {
        let Some(mut sort_join) = sort_join else {
            let records = self
                .batch(batch)
                .records(&self.state.rows(NAMES), &self.state.take_rows(MISSED.numbered(batch)));
            return Ok(Stage::CatchUp {
                batch,
                sort_join: Some(SortJoin::shuffle(self.machine, self.state, records)?),
            });
        };
        if !sort_join.is_sorted() {
            sort_join.advance(self.machine, self.state, self.sizes)?;
            return Ok(Stage::CatchUp { batch, sort_join: Some(sort_join) });
        }
        let catch_up = self.batch(batch);
        let matches = sort_join.conclude(self.machine, self.state, catch_up.span(), 0)?;
        let outstanding = self.outstanding_amounts();
        let outstanding = catch_up.subtract(self.machine, self.layout, &matches, outstanding)?;
        self.state.put(self.machine, &[OUTSTANDING.with(&outstanding)])?;
        Ok(self.after_batches(batch + 1))
    }

    fn batches(&self) -> usize {
        catch_up::batches(self.job, self.sizes).len()
    }

    fn batch(&self, batch: usize) -> CatchUp<'a> {
        CatchUp::new(self.job, self.sizes, batch, self.machine.lanes())
    }

    fn after_batches(&self, done: usize) -> Stage {
        if done < self.batches() {
            Stage::CatchUp { batch: done, sort_join: None }
        } else {
            Stage::CheckOrder
        }
    }

    pub(super) fn check_order(&mut self) -> Result<Stage, Abort> {
        let table = self.state.take_rows(NAMES).pick(self.layout.slots.inner(), NAME_BITS, |slot| slot);
        let names = Names::new(self.layout, table, |firm| self.job.firms[firm].is_suspended);
        let Names { counterparty, reference, ends_account, spoiler } = names;
        let parts = [counterparty, reference, spoiler, vec![ends_account]].map(|table| Int::unsigned(&table));
        let keys = CHECKED_NAMES.into_iter().chain([ENDS_ACCOUNT]);
        self.state.put(self.machine, &Vec::from_iter(keys.zip(&parts).map(|(key, part)| key.with(part))))?;
        Ok(Stage::Shuffle)
    }

    pub(super) fn shuffle(&mut self) -> Result<Stage, Abort> {
        let slots = self.layout.slots.inner();
        let [has_dropped_out, consents] =
            [HAS_DROPPED_OUT, CONSENTS].map(|key| self.state.take(key, slots).bit(0));
        let [counterparty, reference, spoiler] =
            CHECKED_NAMES.map(|key| self.state.take(key, slots).bits().to_vec());
        let ends_account = self.state.get(ENDS_ACCOUNT, slots).bit(0);
        let account = accounts::numbers(self.layout, &ends_account);
        let names = Names { counterparty, reference, ends_account, spoiler };
        let choices = Choices { has_dropped_out, consents };
        let records =
            join::records(self.job, self.layout, names, choices, &self.outstanding_amounts(), &account);
        Ok(Stage::Join(SortJoin::shuffle(self.machine, self.state, records)?))
    }

    pub(super) fn join(&mut self, mut sort_join: SortJoin) -> Result<Stage, Abort> {
        if !sort_join.is_sorted() {
            sort_join.advance(self.machine, self.state, self.sizes)?;
            return Ok(Stage::Join(sort_join));
        }
        let matches = sort_join.conclude(
            self.machine,
            self.state,
            self.layout.slots.inner(),
            accounts::rank_bits(self.layout),
        )?;
        let [account, rank, found] = [&matches.payload, &matches.position, &vec![matches.found.clone()]]
            .map(|bits| Int::unsigned(bits).compress(&self.layout.on_side[Payable]));
        self.state.put(
            self.machine,
            &[
                CONFIRMED.with(&Int::from(&matches.found)),
                MATCHED_ACCOUNT.with(&account),
                IS_TOLD.with(&Int::from(&matches.is_told)),
                MATCHED_RANK.with(&rank.when(&found.bit(0))),
            ],
        )?;
        Ok(Stage::Merge)
    }

    /// Adds up each account's confirmed invoices, and takes its link from the first of them.
    pub(super) fn merge(&mut self) -> Result<Stage, Abort> {
        let grouping = Sides::from_fn(|side| self.grouping(side));
        let capacity = grouping[Payable].sum(&self.confirmed(Payable));
        let Sides([(first, payables), (_, receivables)]) =
            Sides::from_fn(|side| grouping[side].first(&self.is_confirmed(side)));
        let links = grouping[Payable].xor(&self.state.take(MATCHED_ACCOUNT, first.span()).when(&first));
        let is_linked = Sides([Int::from(&payables), Int::from(&receivables)]);
        drop((grouping, first));

        let parts = Side::BOTH.map(|side| IS_LINKED[side].with(&is_linked[side]));
        self.state.put(self.machine, &[parts, [CAPACITY.with(&capacity), LINKS.with(&links)]].concat())?;
        Ok(Stage::Pair)
    }

    pub(super) fn pair(&mut self) -> Result<Stage, Abort> {
        let accounts = Sides::from_fn(|side| self.layout.fronts(side));
        let is_linked =
            Sides::from_fn(|side| self.state.take(IS_LINKED[side], accounts[side].chosen()).bit(0));
        let links = self.state.take(LINKS, accounts[Payable].chosen());
        let reverse_arcs = complete_permutation(self.machine, &is_linked, &links)?;
        self.state.put(self.machine, &[REVERSE_ARCS.with(&reverse_arcs)])?;
        Ok(Stage::Solve(SolverStage::FIRST, Verdicts::default()))
    }

    /// Sets up the route between each account and its reverse arc, and sends the capacities along it.
    pub(super) fn graph(&mut self) -> Result<Graph, Abort> {
        let accounts = Sides::from_fn(|side| self.layout.accounts(side));
        let span = permutation_span(self.machine.lanes(), Sides::from_fn(|side| accounts[side].inner()));
        let reverse_arcs = self.state.get(REVERSE_ARCS, &span);
        let forth =
            self.machine.route(&reverse_arcs, accounts[Receivable].inner(), Leak::ShuffledPermutation)?;
        let back = forth.inverse(accounts[Payable].inner());
        let capacity = self.state.get(CAPACITY, accounts[Payable].inner());
        let capacity = Sides([capacity.clone(), self.machine.send(&forth, &capacity)?]);
        self.machine.evaluate(capacity[Receivable].bits())?;
        Graph::new(self.machine, accounts, capacity, Sides([forth, back]))
    }

    pub(super) fn outstanding_amounts(&mut self) -> Int {
        self.state.get(OUTSTANDING, self.layout.slots.inner())
    }

    pub(super) fn grouping(&mut self, side: Side) -> Grouping {
        Grouping::new(self.layout, side, &self.state.get(ENDS_ACCOUNT, self.layout.slots.inner()).bit(0))
    }

    /// The outstanding amounts of the invoices that both firms confirmed, and zero for the rest.
    pub(super) fn confirmed(&mut self, side: Side) -> Int {
        self.outstanding_amounts().compress(&self.layout.on_side[side]).when(&self.is_confirmed(side))
    }

    pub(super) fn is_confirmed(&mut self, side: Side) -> Bits {
        self.state.get(CONFIRMED, self.layout.slots.inner()).bit(0).compress(&self.layout.on_side[side])
    }
}
