//! The tasks of a round, and what they leave for each other. A step does as many as keep it short.

use std::collections::BTreeMap;

use gridlock_circuit::{Abort, Bits, Blocks, Int, Key, Terms, Vector};
use gridlock_graph::{Order, Sort};

use super::arcs::Arcs;
use super::lines::Lengths;
use super::netting::{self, Netted, Owners};
use super::stage::{SplitStage, Task};
use super::{Splitting, lines, merge};
use crate::numbers::low;
use crate::schedule::STEP_GATES;

/// The two fields of the [`Arcs`] with which a round begins.
pub const ENDS: Key<Vector> = Key::new("splitting: ends");
pub const SIZE: Key<Vector> = Key::new("splitting: sizes");
/// On the way back: how much of each arc lies on no closed circle.
pub const DROPPED: Key<Vector> = Key::new("splitting: dropped amounts");

/// These two stay in the order of the sort.
const OWNER: Key<Vector> = Key::new("splitting: owners");
const OWNERS_FIRSTS: Key<Vector> = Key::new("splitting: owners' first arcs");
const OTHER: Key<Vector> = Key::new("splitting: other firms");
/// See [`lines::names`].
const LINE: Key<Vector> = Key::new("splitting: lines");
/// See [`lines::lay`].
const LAID: Key<Vector> = Key::new("splitting: laid arcs");
/// These two are numbered by round, for the way back: [`Netted::packed`], and the record of [`lines::cut`]. A light round has
/// only each arc's direction and size for the first, until they are laid.
const NETTED: Key<Vector> = Key::new("splitting: netting");
const PIECES: Key<Vector> = Key::new("splitting: pieces");

/// One step's work on one round.
pub struct Round<'r, 's, 'a, 'b> {
    splitting: &'r mut Splitting<'s, 'a, 'b>,
    number: usize,
    is_light: bool,
    /// The bits of an arc, and those of a line.
    widths: [usize; 2],
    blocks: Blocks,
    /// What goes into the state when the step ends. Till then the gates of several tasks can share their layers.
    unstored: BTreeMap<String, (Key<Vector>, Int)>,
}

impl<'r, 's, 'a, 'b> Round<'r, 's, 'a, 'b> {
    pub fn new(splitting: &'r mut Splitting<'s, 'a, 'b>, number: usize) -> Self {
        let plan = splitting.plan();
        let (is_light, widths, blocks) =
            (number < plan.first_netting(), plan.widths(number), plan.blocks(number));
        Self { splitting, number, is_light, widths, blocks, unstored: BTreeMap::new() }
    }

    /// Begins with this task, and returns the next stage, if there is one.
    pub fn step(mut self, mut task: Task) -> Result<Option<SplitStage>, Abort> {
        let rows = self.splitting.plan().unsorted(self.number);
        let mut gates_left = STEP_GATES;
        let next = loop {
            gates_left = gates_left.saturating_sub(task.gates(rows));
            match self.run(task)? {
                Some(next) if next.round == self.number && next.task.gates(rows) <= gates_left => {
                    task = next.task
                }
                next => break next,
            }
        };
        let parts = Vec::from_iter(self.unstored.values().map(|(key, value)| key.with(value)));
        self.splitting.state.put(self.splitting.machine, &parts)?;
        Ok(next)
    }

    fn run(&mut self, task: Task) -> Result<Option<SplitStage>, Abort> {
        let round = self.number;
        let task = match task {
            Task::Shuffle => self.shuffle()?,
            Task::Compare(left) => {
                Sort::advance(self.splitting.machine)?;
                if left > 1 { Task::Compare(left - 1) } else { Task::Net }
            }
            Task::Net => self.net()?,
            Task::Fold => self.fold()?,
            Task::Lay => self.lay(),
            Task::Merge(left) => {
                self.merge();
                if left > 1 { Task::Merge(left - 1) } else { Task::Cut }
            }
            Task::Cut => {
                self.cut();
                return Ok(Some(SplitStage { round: round + 1, task: Task::Shuffle }));
            }
            Task::Uncut => self.uncut(),
            Task::Unnet => self.unnet(),
            Task::Unsort => {
                self.unsort()?;
                return Ok(round.checked_sub(1).map(|round| SplitStage { round, task: Task::Uncut }));
            }
        };
        Ok(Some(SplitStage { round, task }))
    }

    fn shuffle(&mut self) -> Result<Task, Abort> {
        let span = self.splitting.plan().received(self.number);
        let [ends, size] = [ENDS, SIZE].map(|key| self.splitting.state.take(key, &span));
        let mut arcs = Arcs { ends, size };
        // The circles that light rounds have closed still have their sizes.
        if self.number > 0 && self.number == self.splitting.plan().first_netting() {
            arcs.size = arcs.size.when(&arcs.other().is_nonzero());
        }
        if self.number == self.splitting.plan().first_with_outside() {
            arcs = self.splitting.with_imbalances(arcs)?;
        }
        let [keys, others] = arcs.columns(self.is_light);
        Sort::begin(self.splitting.machine, &keys, &others, self.blocks.span().len())?;
        self.expect_fold()?;
        Ok(Task::Compare(Sort::levels(self.splitting.graph, arcs.size.span().len())))
    }

    /// The sort leaves the links idle half of the time, and needs little memory. Beside the other tasks, tags would raise the
    /// night's peak by over a gigabyte. The last round has no fold.
    fn expect_fold(&mut self) -> Result<(), Abort> {
        let is_last = self.number + 1 == self.splitting.rows.len();
        if is_last { Ok(()) } else { self.splitting.machine.expect_shuffles(&[self.blocks.span().len()]) }
    }

    /// The last round drops all that does not cancel.
    fn net(&mut self) -> Result<Task, Abort> {
        let [size_bits, line_bits] = self.widths;
        let columns = Sort::finish(self.splitting.machine, Order(self.number), self.blocks.span())?;
        let arcs = Arcs::from_columns(columns, self.is_light, size_bits);
        let terms = netting::brought(&self.blocks, &arcs, line_bits);
        let owners = Owners::new(&self.blocks, &arcs, &terms);
        let mut leaves = arcs.leaves();
        if self.is_light {
            self.put(
                NETTED.numbered(self.number),
                Int::unsigned(&[&[leaves.clone()], arcs.size.bits()].concat()),
            );
        } else {
            let netted = netting::net(&self.blocks, &arcs, &owners, &terms);
            self.put(NETTED.numbered(self.number), netted.packed());
            if self.number + 1 == self.splitting.rows.len() {
                self.put(DROPPED, low(&netted.sum.abs(), size_bits));
                return Ok(Task::Unnet);
            }
            leaves = netted.leaves;
        }
        self.put(LINE, lines::names(&self.blocks, &owners.firsts, &(leaves ^ owners.lose)));
        self.put(OWNER, arcs.owner());
        self.put(OWNERS_FIRSTS, Int::from(&owners.firsts));
        self.put(OTHER, arcs.other());
        Ok(Task::Fold)
    }

    fn fold(&mut self) -> Result<Task, Abort> {
        let keys = [LINE, NETTED.numbered(self.number), OTHER];
        let columns = keys.map(|key| self.take(key));
        let table = columns.each_ref().map(Int::bits).concat();
        let starts = self.get(OWNERS_FIRSTS).bit(0);
        let is_shorter = columns[0].bit(0);
        let order = Order(self.number);
        let mut folded = order.fold(self.splitting.machine, &self.blocks, &starts, &is_shorter, &table)?;
        for (key, column) in keys.into_iter().zip(columns) {
            self.put(key, column.with_bits(folded.drain(..column.bits().len()).as_slice()));
        }
        Ok(Task::Lay)
    }

    fn lay(&mut self) -> Task {
        let lengths = if self.is_light {
            let arcs = self.take(NETTED.numbered(self.number));
            let [_, line_bits] = self.widths;
            let never = Bits::constant(arcs.span(), false);
            let terms = Terms::new(&self.blocks, &low(&(&arcs >> 1), line_bits), &never);
            Lengths { terms, leaves: arcs.bit(0), is_empty: never }
        } else {
            Netted::unpack(&self.get(NETTED.numbered(self.number))).lengths(&self.blocks)
        };
        let [names, other] = [LINE, OTHER].map(|key| self.take(key));
        self.put(LAID, lines::lay(&self.blocks, lengths, &names, &other));
        Task::Merge(merge::stages(&self.blocks))
    }

    fn merge(&mut self) {
        let laid = self.take(LAID);
        let [_, line_bits] = self.widths;
        self.put(LAID, merge::stage(&self.blocks, &laid, lines::key_bits(&self.blocks, line_bits)));
    }

    fn cut(&mut self) {
        let [merged, owner, firsts] = [LAID, OWNER, OWNERS_FIRSTS].map(|key| self.take(key));
        let (arcs, record) = lines::cut(&self.blocks, &merged, &owner, &firsts.bit(0), self.widths);
        self.put(ENDS, arcs.ends);
        self.put(SIZE, arcs.size);
        self.put(PIECES.numbered(self.number), record);
        let rows = self.splitting.plan().unsorted(self.number + 1);
        self.splitting.machine.expect_routes(1, rows);
    }

    fn uncut(&mut self) -> Task {
        let [record, dropped] = [PIECES.numbered(self.number), DROPPED].map(|key| self.take(key));
        let [size_bits, _] = self.widths;
        self.put(DROPPED, lines::undo(&self.blocks, &record, &low(&dropped, size_bits)));
        if self.is_light { self.expect_unsort() } else { Task::Unnet }
    }

    fn unnet(&mut self) -> Task {
        let [netted, dropped] = [NETTED.numbered(self.number), DROPPED].map(|key| self.take(key));
        self.put(DROPPED, Netted::unpack(&netted).undo(&self.blocks, &dropped));
        self.expect_unsort()
    }

    fn expect_unsort(&mut self) -> Task {
        let rows = self.splitting.plan().unsorted(self.number).max(self.blocks.span().len());
        self.splitting.machine.expect_routes(1, rows);
        Task::Unsort
    }

    /// An arc that the sort cut off is dropped whole.
    fn unsort(&mut self) -> Result<(), Abort> {
        let dropped = self.take(DROPPED);
        let span = self.splitting.plan().received(self.number);
        let dropped = Order(self.number).undo(self.splitting.machine, dropped.bits(), &span)?;
        self.put(DROPPED, dropped);
        Ok(())
    }

    fn put(&mut self, key: Key<Vector>, value: Int) {
        self.unstored.insert(key.name(), (key, value));
    }

    fn get(&mut self, key: Key<Vector>) -> Int {
        let unstored = self.unstored.get(&key.name()).map(|(_, value)| value.clone());
        unstored.unwrap_or_else(|| self.splitting.state.get(key, self.blocks.span()))
    }

    fn take(&mut self, key: Key<Vector>) -> Int {
        let value = self.get(key);
        self.unstored.remove(&key.name());
        self.splitting.state.remove(key);
        value
    }
}
