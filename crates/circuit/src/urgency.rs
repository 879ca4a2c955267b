//! Which message should have a busy link first: the one with the longest chain of work behind it. That is
//! the critical path rule of list scheduling (Hu, 1961).
//!
//! It is computed from a program's order and lengths, which are public, and it changes no message.

use std::ops::Add;

use crate::gates::Gates;
use crate::schedule::{Order, Step, unpacked};

/// The link that times are reckoned on: 10 ms one way, and 1 Gbit/s.
const TRIP_MS: u64 = 10;
const BITS_A_MS: u64 = 1_000_000;
/// A layer's gates delay what follows them by a millisecond for this many.
const GATES_A_MS: u64 = 20_000_000;
/// A layer of more gates than this goes through kings, which is a second trip.
const ONE_TRIP_GATES: u64 = 10 << 20;
/// A batch is handed over this many times on its route.
const HAND_OVERS: usize = 5;

/// The least time, in milliseconds, from when a message leaves until its program can end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Urgency(u64);

impl Urgency {
    /// For messages outside any program, which are few or have nothing to compete with.
    pub const HIGHEST: Self = Self(u64::MAX);
    /// For messages that no gate waits for.
    pub const LOWEST: Self = Self(0);

    /// The time for a batch of `bits` bits to be handed over `count` times.
    pub fn of_hand_overs(count: usize, bits: usize) -> Self {
        Self(count as u64 * (TRIP_MS + bits as u64 / BITS_A_MS))
    }

    pub(crate) fn of_trips(trips: f64) -> Self {
        Self((trips * TRIP_MS as f64) as u64)
    }

    /// What is left after one trip.
    pub fn a_trip_later(self) -> Self {
        Self(self.0.saturating_sub(TRIP_MS))
    }

    fn of_layer(gates: usize) -> Self {
        Self(TRIP_MS * (1 + u64::from(gates as u64 > ONE_TRIP_GATES)) + gates as u64 / GATES_A_MS)
    }
}

impl Add for Urgency {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }
}

/// For each layer in `order`, the chain from its start. For each departure, that from the batch's arrival.
pub(crate) fn urgencies(gates: &Gates, order: &Order) -> Vec<Urgency> {
    let mut chain = Urgency::default();
    let mut on_arrival = std::collections::BTreeMap::new();
    let mut urgencies = vec![chain; order.steps.len()];
    for ((step, registers), urgency) in order.iter().zip(&mut urgencies).rev() {
        match step {
            Step::Layer => {
                let lengths = registers.iter().map(|&register| gates[register as usize].size as usize);
                chain = chain + Urgency::of_layer(lengths.sum());
                *urgency = chain;
            }
            Step::Send(_) | Step::Answer | Step::Receive => unreachable!("it goes by layers"),
            Step::Linear => on_arrival.extend(unpacked(gates, registers).map(|batch| (batch, chain))),
            Step::Depart => {
                let batch = &gates[registers[0] as usize];
                let bits = batch.size as usize * gates.operands(batch).len();
                *urgency = on_arrival.remove(&registers[0]).unwrap_or_default();
                chain = chain.max(*urgency + Urgency::of_hand_overs(HAND_OVERS, bits));
            }
        }
    }
    urgencies
}
