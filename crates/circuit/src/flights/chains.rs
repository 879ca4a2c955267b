//! What each gate costs a member's link, and what waits for it. Time is counted in the bits that the link could have sent.

use crate::fabric::Sharding;
use crate::gates::{Gates, Operation};
use crate::{Tally, Way};

const MEMBERS: u64 = 5;

pub(super) struct Chains<'a> {
    pub gates: &'a Gates,
    pub lanes: u64,
    /// A message's time on the wire.
    pub trip: u64,
    /// By register, the least time from when it is there to the program's end.
    after: Vec<u64>,
    /// The gates that read each register, once for each time that they do, and where those of each begin.
    readers: Vec<u32>,
    starts: Vec<u32>,
}

impl<'a> Chains<'a> {
    pub fn new(gates: &'a Gates, sharding: Sharding, trip_bits: u64) -> Self {
        let mut starts = gates.count_reads(&[]);
        starts.push(0);
        let reads = starts.iter_mut().fold(0, |end, count| {
            *count += end;
            *count
        });
        let (lanes, trip) = (sharding.lanes as u64, trip_bits * sharding.shards as u64);
        let (after, readers) = (vec![0; gates.len()], vec![0; reads as usize]);
        let mut chains = Self { gates, lanes, trip, after, readers, starts };
        for (register, gate) in (0..gates.len() as u32).zip(gates.iter()).rev() {
            let chain = chains.from(register);
            for operand in gates.operands(gate).iter().map(|&operand| operand as usize) {
                chains.after[operand] = chains.after[operand].max(chain);
                chains.starts[operand] -= 1;
                chains.readers[chains.starts[operand] as usize] = register;
            }
        }
        chains
    }

    pub fn operation(&self, register: u32) -> Operation {
        self.gates[register as usize].operation
    }

    pub fn readers(&self, register: u32) -> &[u32] {
        &self.readers[self.starts[register as usize] as usize..self.starts[register as usize + 1] as usize]
    }

    pub fn after(&self, register: u32) -> u64 {
        self.after[register as usize]
    }

    /// The least time from when it begins to the program's end.
    pub fn from(&self, register: u32) -> u64 {
        match self.operation(register) {
            // Its bits mostly leave while those before it are on the wire.
            Operation::Sum | Operation::Tell => {
                self.after(register) + self.trip + self.parts(register, Way::Direct) / 3
            }
            Operation::ColumnBatch => self.of_a_batch(register, self.pass(register).0),
            _ => self.after(register),
        }
    }

    /// The same for a batch that has so many trips left.
    pub fn of_a_batch(&self, batch: u32, trips: u64) -> u64 {
        self.after(batch) + trips * (self.hand_over(batch) + self.pass(batch).1 / 3)
    }

    /// A batch's trips, and the mean of what a member sends for each. One that is only relayed has none.
    pub fn pass(&self, batch: u32) -> (u64, u64) {
        let gate = &self.gates[batch as usize];
        let Tally { trips, sent_bits, .. } =
            Tally::of_a_pass(gate.size as usize, self.gates.operands(gate).len());
        (if gate.size == 0 { 0 } else { trips }, sent_bits / trips / MEMBERS)
    }

    /// A trip of a pass takes longer than its share of the link, since only some members send in it.
    pub fn hand_over(&self, batch: u32) -> u64 {
        self.trip + self.pass(batch).1
    }

    /// A gate's length. Each lane sends whole words.
    pub fn bits(&self, gate: u32) -> u64 {
        u64::from(self.gates[gate as usize].size) + 64 * self.lanes
    }

    /// What a member sends when a gate leaves.
    pub fn parts(&self, gate: u32, way: Way) -> u64 {
        let summers = if way == Way::Direct { self.hearers(gate) } else { 1 };
        self.bits(gate) * summers * (MEMBERS - 1) / MEMBERS
    }

    /// What it sends as one of the gate's kings.
    pub fn answers(&self, gate: u32) -> u64 {
        self.bits(gate) * (self.hearers(gate) - 1) / MEMBERS
    }

    fn hearers(&self, gate: u32) -> u64 {
        if self.operation(gate) == Operation::Tell { MEMBERS } else { 3 }
    }
}
