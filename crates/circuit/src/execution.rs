//! Runs a program in one lane.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::iter::{Zip, repeat_n};
use std::slice::Iter;

use gridlock_kernels::select;
use gridlock_platform::sync::channel::{Receiver, channel};

use crate::bits::Unary;
use crate::program::{Gate, Program};
use crate::queue::{Arrival, Deposit};
use crate::schedule::Instruction;
use crate::{Abort, Column, Lane, Product, Span, Urgency};

/// One lane on its way through a program. Each call of `next` takes it as far as its next batch.
pub(crate) struct Execution<'a> {
    steps: Zip<Iter<'a, Instruction>, Iter<'a, Urgency>>,
    results: &'a [usize],
    registers: Registers<'a>,
    engine: &'a mut dyn Lane,
    stop: Option<Abort>,
}

/// A lane waited in vain. The cause is that the permutation queue or another lane has failed.
#[derive(Debug, thiserror::Error)]
#[error("a batch was lost")]
pub(crate) struct Lost;

impl Iterator for Execution<'_> {
    type Item = Deposit;

    fn next(&mut self) -> Option<Deposit> {
        while self.stop.is_none() {
            let (instruction, &urgency) = self.steps.next()?;
            self.stop = match *instruction {
                Instruction::Depart(register) => return Some(self.registers.depart(register, urgency)),
                Instruction::Linear(register) => self.registers.run_linear(register).err(),
                Instruction::Layer(ref layer) => {
                    self.engine.set_urgency(urgency);
                    self.engine.set_alone(self.registers.has_waited_for_every_batch());
                    self.registers.run_layer(layer, self.engine).err()
                }
            };
        }
        None
    }
}

impl<'a> Execution<'a> {
    pub fn start(program: &'a Program, lane: usize, engine: &'a mut dyn Lane) -> Self {
        let (values, reads) = (program.gates.iter().map(|_| None).collect(), program.reads.clone());
        let registers = Registers { gates: &program.gates, lane, values, reads, batches: BTreeMap::new() };
        Self {
            steps: program.order.iter().zip(&program.urgencies),
            results: &program.results,
            registers,
            engine,
            stop: None,
        }
    }

    /// Runs what is left, and returns the lane's piece of each result.
    pub fn finish(mut self) -> Result<Vec<Column>, Abort> {
        match (self.next(), self.stop) {
            (None, None) => Ok(self.results.iter().map(|&register| self.registers.take(register)).collect()),
            (_, stop) => Err(stop.unwrap_or_else(|| Abort::new(Lost))),
        }
    }
}

struct Registers<'a> {
    gates: &'a [Gate],
    lane: usize,
    values: Vec<Option<Column>>,
    reads: Vec<u32>,
    /// By register, the batches that have left and are not yet unpacked.
    batches: BTreeMap<usize, Expected>,
}

struct Expected {
    arrival: Receiver<Arrival>,
    arrived: Option<Arrival>,
}

impl Registers<'_> {
    /// This follows from the program's order, and not from when a batch really came.
    fn has_waited_for_every_batch(&self) -> bool {
        self.batches.values().all(|batch| batch.arrived.is_some())
    }

    fn run_layer(&mut self, layer: &[usize], engine: &mut dyn Lane) -> Result<(), Abort> {
        let sums: Vec<_> = layer.iter().map(|&register| self.products(register)).collect();
        let sums = engine.multiply(&sums.iter().map(Vec::as_slice).collect::<Vec<_>>())?;
        for (&register, sum) in layer.iter().zip(sums) {
            self.gates[register].operands().for_each(|operand| self.release(operand));
            self.values[register] = Some(sum);
        }
        Ok(())
    }

    fn run_linear(&mut self, register: usize) -> Result<(), Abort> {
        self.values[register] = Some(match self.gates[register] {
            Gate::Unary(Unary::Unpack(column, ref span), batch) => {
                self.unpack(batch, column as usize, span)?
            }
            _ => self.linear(register),
        });
        Ok(())
    }

    fn depart(&mut self, register: usize, urgency: Urgency) -> Deposit {
        let Gate::ColumnBatch { route, rows, ref columns, ref departure, arrival: ref span } =
            self.gates[register]
        else {
            unreachable!("only batches depart")
        };
        let (reply, arrival) = channel();
        self.batches.insert(register, Expected { arrival, arrived: None });
        Deposit {
            route,
            rows,
            urgency,
            pieces: columns.iter().map(|&column| self.take(column)).collect(),
            departure: departure.clone(),
            arrival: span.clone(),
            reply,
        }
    }

    /// Waits for a batch if need be, and cuts this lane's rows out of one column.
    fn unpack(&mut self, batch: usize, column: usize, span: &Span) -> Result<Column, Abort> {
        let Expected { arrival, arrived } = self.batches.get_mut(&batch).expect("it has left");
        let Arrival { first_row, table } = match arrived {
            Some(table) => table,
            None => arrived.insert(arrival.recv().map_err(|_| Abort::new(Lost))?),
        };
        let rows = span.ranges().swap_remove(self.lane);
        let piece = table[column].window((rows.start - *first_row) as isize, rows.len());
        self.release(batch);
        if self.reads[batch] == 0 {
            self.batches.remove(&batch);
        }
        Ok(piece)
    }

    fn read(&self, register: usize) -> &Column {
        match &self.gates[register] {
            Gate::Known(pieces) => &pieces[self.lane],
            _ => self.values[register].as_ref().expect("operands are computed first and freed last"),
        }
    }

    fn products(&self, register: usize) -> Vec<Product<'_>> {
        let Gate::Sum { pairs, .. } = &self.gates[register] else { unreachable!("a layer holds only sums") };
        pairs.iter().map(|&[left, right]| (self.read(left), self.read(right))).collect()
    }

    fn release(&mut self, register: usize) {
        self.reads[register] -= 1;
        if self.reads[register] == 0 {
            self.values[register] = None;
        }
    }

    /// Reads a register for the caller to keep, without a copy if this is its last read.
    fn take(&mut self, register: usize) -> Column {
        self.reads[register] -= 1;
        let unwanted = self.reads[register] == 0;
        self.values[register].take_if(|_| unwanted).unwrap_or_else(|| self.read(register).clone())
    }

    fn linear(&mut self, register: usize) -> Column {
        let (gates, lane) = (self.gates, self.lane);
        match gates[register] {
            Gate::Known(_)
            | Gate::Sum { .. }
            | Gate::ColumnBatch { .. }
            | Gate::Unary(Unary::Unpack(..), _) => {
                unreachable!("it is no local computation")
            }
            Gate::Xor(left, right) => self.xor(left, right),
            Gate::Mask(secret, public) => {
                let mut value = self.take(secret);
                value.mask(self.read(public));
                self.release(public);
                value
            }
            Gate::Unary(Unary::Not, only) => {
                let mut value = self.take(only);
                value.plane_mut(0).iter_mut().for_each(|word| *word = !*word);
                value.clear_tail();
                value
            }
            Gate::Unary(Unary::Compress(ref by), only) => {
                self.moved(only, by.chosen().pieces()[lane], |from| select::compress(from, by.mask(lane)))
            }
            Gate::Unary(Unary::Expand(ref by), only) => {
                self.moved(only, by.whole().pieces()[lane], |from| select::expand(from, by.mask(lane)))
            }
            Gate::Unary(Unary::Spread(ref by), only) => {
                self.moved(only, by.whole().pieces()[lane], |from| select::spread(from, by.mask(lane)))
            }
            Gate::Unary(Unary::Parity(ref by), only) => {
                self.moved(only, by.chosen().pieces()[lane], |from| select::parity(from, by.mask(lane)))
            }
            Gate::Unary(Unary::EarlierParity, only) => {
                self.moved(only, self.read(only).len(), select::earlier_parities)
            }
            Gate::Unary(Unary::Fill(ref span), only) => {
                let len = span.pieces()[lane];
                let fill = |plane: &&[u64]| repeat_n(plane[0].wrapping_neg(), len.div_ceil(64));
                self.moved(only, len, |from| {
                    let mut words = Vec::with_capacity(from.len() * len.div_ceil(64));
                    from.iter().for_each(|plane| words.extend(fill(plane)));
                    words
                })
            }
        }
    }

    /// Overwrites an operand that is no longer wanted, if there is one.
    fn xor(&mut self, left: usize, right: usize) -> Column {
        let is_spare = |register: usize| self.reads[register] == 1 && self.values[register].is_some();
        // A public operand has fewer planes than a secret one, and so cannot take the result.
        let (kept, added) = match self.read(left).planes().cmp(&self.read(right).planes()) {
            Ordering::Greater => (left, right),
            Ordering::Less => (right, left),
            Ordering::Equal if is_spare(left) => (left, right),
            Ordering::Equal if is_spare(right) => (right, left),
            Ordering::Equal => {
                let value = self.read(left).sum(self.read(right));
                self.release(left);
                self.release(right);
                return value;
            }
        };
        let mut value = self.take(kept);
        value.add(self.read(added));
        self.release(added);
        value
    }

    /// Rearranges every plane of a register in the same way.
    fn moved(&mut self, register: usize, len: usize, rearrange: impl Fn(&[&[u64]]) -> Vec<u64>) -> Column {
        let from = self.read(register);
        let planes: Vec<&[u64]> = (0..from.planes()).map(|plane| from.plane(plane)).collect();
        let to = Column::from_words(from.planes(), len, rearrange(&planes));
        self.release(register);
        to
    }
}
