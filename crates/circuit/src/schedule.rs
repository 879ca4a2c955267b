//! Decides in which layer each gate runs, and between which layers each batch leaves.
//!
//! The order depends on the circuit alone, never on a clock, so it is the same in every lane of
//! every member. It takes the least time possible, counted in layers and with a guess for each
//! batch's journey. If the guess is short, the lanes just wait.

use std::collections::BTreeMap;

use crate::bits::Unary;
use crate::program::Gate;
use crate::tally::EXCHANGE_LAYERS;

/// The links carry about this many bits of batches, beside the gates, while a wide layer runs.
const BATCH_BITS_A_LAYER: usize = 5 << 20;
/// A long batch's journey takes the time of a further layer for about this many of its bits. Its hops
/// count as two more columns.
const JOURNEY_BITS_A_LAYER: usize = 4 << 20;
/// A layer of up to this many gates takes little more than its round trip.
const LAYER_GATES: usize = 7 << 20;

/// What a lane does next, and to which registers.
pub(crate) enum Instruction {
    Linear(usize),
    Depart(usize),
    Layer(Vec<usize>),
}

/// One layer, and the batches that leave just before it.
#[derive(Clone, Default)]
struct Stage {
    batches: Vec<usize>,
    layer: Vec<usize>,
    /// The lengths of the layer's registers together.
    gates: usize,
}

pub(crate) fn schedule(gates: &[Gate]) -> Vec<Instruction> {
    let earliest = earliest(gates);
    let depth = earliest.iter().copied().max().unwrap_or(0);
    let deadlines = latest(gates, |_| depth);
    // A long batch may take longer than we guess, so no gate may put off its departure.
    let is_batch = |register: usize| matches!(gates[register], Gate::ColumnBatch { .. });
    let limits = latest(gates, |register| if is_batch(register) { earliest[register] } else { depth });
    let mut by_deadline: Vec<usize> = (0..gates.len()).collect();
    by_deadline.sort_by_key(|&register| deadlines[register]);

    // Time is counted in layers. A gate that can wait takes the first layer with room to spare, and
    // any other runs as soon as it can. A batch leaves as soon as it can, but if nothing needs it
    // yet, it is expected only once those ahead of it have had the links.
    let mut stages = vec![Stage::default(); depth];
    let (mut done, mut queued_until_bit) = (vec![0; gates.len()], 0);
    for register in by_deadline {
        let gate = &gates[register];
        let start = gate.operands().map(|operand| done[operand]).max().unwrap_or(0);
        done[register] = start + layers(gate);
        match gate {
            Gate::Sum { len, .. } => {
                let has_room = |&stage: &usize| stages[stage].gates + len <= LAYER_GATES;
                let stage = (start..limits[register]).find(has_room).unwrap_or(start);
                stages[stage].layer.push(register);
                stages[stage].gates += len;
                done[register] = stage + 1;
            }
            Gate::ColumnBatch { rows, columns, .. } => {
                stages[start].batches.push(register);
                queued_until_bit = (start * BATCH_BITS_A_LAYER).max(queued_until_bit) + rows * columns.len();
                let expected = (queued_until_bit / BATCH_BITS_A_LAYER + EXCHANGE_LAYERS).max(done[register]);
                done[register] = expected.min(deadlines[register]);
            }
            _ => {}
        }
    }
    let steps = |Stage { batches, layer, .. }| {
        batches
            .into_iter()
            .map(Instruction::Depart)
            .chain((!layer.is_empty()).then_some(Instruction::Layer(layer)))
    };
    with_linear_gates(gates, stages.into_iter().flat_map(steps).collect())
}

/// The round trips that a lane makes or waits for, one after the other.
pub(crate) fn critical_path(gates: &[Gate], steps: &[Instruction]) -> usize {
    let (mut now, mut arrivals) = (0, BTreeMap::new());
    for step in steps {
        match *step {
            Instruction::Layer(_) => now += 1,
            Instruction::Depart(batch) => drop(arrivals.insert(batch, now + EXCHANGE_LAYERS)),
            Instruction::Linear(register) => {
                if let Gate::Unary(Unary::Unpack(..), batch) = gates[register] {
                    now = now.max(arrivals[&batch]);
                }
            }
        }
    }
    now
}

fn layers(gate: &Gate) -> usize {
    match gate {
        Gate::Sum { .. } => 1,
        Gate::ColumnBatch { rows, columns, .. } => {
            EXCHANGE_LAYERS + rows * (columns.len() + 2) / JOURNEY_BITS_A_LAYER
        }
        _ => 0,
    }
}

/// The least time in which all gates can be done.
pub(crate) fn depth(gates: &[Gate]) -> usize {
    earliest(gates).into_iter().max().unwrap_or(0)
}

/// When each gate is done at the earliest.
fn earliest(gates: &[Gate]) -> Vec<usize> {
    let mut done: Vec<usize> = Vec::with_capacity(gates.len());
    for gate in gates {
        done.push(gate.operands().map(|operand| done[operand]).max().unwrap_or(0) + layers(gate));
    }
    done
}

/// By when each gate must be done, for all to be done when they are `due`.
pub(crate) fn latest(gates: &[Gate], due: impl Fn(usize) -> usize) -> Vec<usize> {
    let mut done: Vec<usize> = (0..gates.len()).map(due).collect();
    for (register, gate) in gates.iter().enumerate().rev() {
        let start = done[register] - layers(gate);
        gate.operands().for_each(|operand| done[operand] = done[operand].min(start));
    }
    done
}

/// Linear gates run as late as they can, so that a value spread over many slots takes memory only
/// while it is needed, and a lane waits for a batch only when it has nothing else to do.
fn with_linear_gates(gates: &[Gate], steps: Vec<Instruction>) -> Vec<Instruction> {
    let mut before = vec![steps.len(); gates.len()];
    for (index, step) in steps.iter().enumerate() {
        match step {
            Instruction::Linear(register) | Instruction::Depart(register) => before[*register] = index,
            Instruction::Layer(layer) => layer.iter().for_each(|&register| before[register] = index),
        }
    }
    for (register, gate) in gates.iter().enumerate().rev() {
        gate.operands().for_each(|operand| before[operand] = before[operand].min(before[register]));
    }
    let mut groups: Vec<Vec<Instruction>> = (0..=steps.len()).map(|_| Vec::new()).collect();
    for (register, gate) in gates.iter().enumerate() {
        if layers(gate) == 0 && !matches!(gate, Gate::Known(_)) {
            groups[before[register]].push(Instruction::Linear(register));
        }
    }
    groups.iter_mut().zip(steps).for_each(|(group, step)| group.push(step));
    groups.into_iter().flatten().collect()
}
