//! Clears rings of any length and any size, where their debts are the largest that their firms have left.
//!
//! The descent's prices cannot carry a flow round a ring of many tens of thousands of firms.

use gridlock_book::Side::Payable;
use gridlock_circuit::{Abort, Bits, Int, Key, SecretState, Vector};
use gridlock_graph::{Links, Oblivious};
use serde::{Deserialize, Serialize};

use crate::schedule::STEP_GATES;
use crate::stages::BEST;

/// Debts are ranked by their length and this many further bits, so to within 2%.
const MANTISSA_BITS: usize = 6;
/// About what a jump costs for each firm.
const JUMP_GATES: usize = 1300;

/// The payables that are links.
const LINKS: Key<Vector> = Key::new("rings: links");
/// The least that is left of a debt in each firm's stretch.
const LEAST: Key<Vector> = Key::new("rings: least debts");

/// The next step in clearing the rings.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum RingStage {
    /// Finds their debts.
    Link,
    /// Some of the jumps that find the least debt of each. So many are left.
    Jump(u32),
}

/// Does one stage and returns the next. The last adds to the best flow the most that each ring can still carry.
pub fn step(
    machine: &mut Oblivious,
    state: &mut SecretState,
    stage: RingStage,
) -> Result<Option<RingStage>, Abort> {
    let graph = machine.graph();
    let capacity = graph.capacity(Payable);
    let flow = state.get(BEST, capacity.span());
    let RingStage::Jump(left) = stage else {
        let residual = (capacity - flow).assume_range(capacity.range());
        let priority = graph.copy_to_reverse_arcs(machine, &floating_point(&residual))?;
        let links = Links::find(machine, &priority)?;
        let least = Links::at_debtors(graph, &links, &residual);
        state.put(machine, &[LINKS.with(&Int::from(&links)), LEAST.with(&least)])?;
        return Ok(Some(RingStage::Jump(Links::jumps(graph))));
    };

    let jumps = left.min(STEP_GATES.div_ceil(JUMP_GATES * graph.firms.len()) as u32);
    let lesser = |[one]: &[Int; 1], [other]: &[Int; 1]| [Int::choose(&one.is_below(other), one, other)];
    let least = [state.take(LEAST, &graph.firms)];
    let [least] = (0..jumps).try_fold(least, |least, _| Links::jump(machine, least, lesser))?;
    if jumps < left {
        return state.put(machine, &[LEAST.with(&least)]).map(|()| Some(RingStage::Jump(left - jumps)));
    }
    Links::forget(machine);
    let more = graph.accounts(Payable).spread(&least).when(&state.take(LINKS, flow.span()).bit(0));
    state.put(machine, &[BEST.with(&(flow + more).assume_range(capacity.range()))]).map(|()| None)
}

/// A short number that rises with the value.
pub fn floating_point(value: &Int) -> Int {
    let thermometer = value.prompt_thermometer();
    let has_length = thermometer.readings(&Bits::constant(value.span(), true));
    let mantissa = (0..MANTISSA_BITS).rev().map(|below_top| {
        let cases = has_length.iter().skip(below_top + 2).zip(value.bits());
        Bits::parity_of(value.span(), cases.map(|(is, bit)| is & bit))
    });
    Int::unsigned(&[&Vec::from_iter(mantissa), Int::reading(thermometer.bits()).bits()].concat())
}
