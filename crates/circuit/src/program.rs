//! Turns the pending part of a graph of gates into layers.

use std::rc::Rc;
use std::sync::Arc;

use crate::bits::{State, Unary};
use crate::fusion::fuse;
use crate::schedule::{Instruction, critical_path, depth, latest, schedule};
use crate::urgency::{Urgency, urgencies};
use crate::{Bits, Column, RouteId, Span, Tally};

/// A straight line of instructions. Instruction `i` of `gates` writes register `i`.
pub(crate) struct Program {
    pub gates: Vec<Gate>,
    pub order: Vec<Instruction>,
    /// For each instruction of `order`.
    pub urgencies: Vec<Urgency>,
    /// How often each register is read. A result that outlives the program has one read more.
    pub reads: Vec<u32>,
    pub results: Vec<usize>,
    pub cost: Tally,
}

pub(crate) enum Gate {
    Known(Arc<[Column]>),
    Unary(Unary, usize),
    Xor(usize, usize),
    /// An AND whose second operand is public.
    Mask(usize, usize),
    /// The XOR of the ANDs of some pairs of secrets, which have `len` bits in all lanes together.
    Sum {
        pairs: Vec<[usize; 2]>,
        len: usize,
    },
    /// Columns that travel together along a route of `rows` rows. Only [`Unary::Unpack`] reads it.
    ColumnBatch {
        route: RouteId,
        rows: usize,
        columns: Vec<usize>,
        /// That of the columns.
        departure: Span,
        /// The rows that are kept.
        arrival: Span,
    },
}

impl Gate {
    pub fn operands(&self) -> impl Iterator<Item = usize> {
        let (few, many) = match *self {
            Self::Known(_) => ([None, None], &[][..]),
            Self::Unary(_, only) => ([Some(only), None], &[][..]),
            Self::Xor(left, right) | Self::Mask(left, right) => ([Some(left), Some(right)], &[][..]),
            Self::Sum { ref pairs, .. } => ([None, None], pairs.as_flattened()),
            Self::ColumnBatch { ref columns, .. } => ([None, None], &columns[..]),
        };
        few.into_iter().flatten().chain(many.iter().copied())
    }
}

impl Program {
    /// Also returns the nodes whose values an execution yields: those on the way to the targets, the
    /// targets included, that something outside the program still refers to. They must be given those
    /// values, since all other gates are freed.
    pub fn compile(targets: Vec<Bits>) -> (Self, Vec<Bits>) {
        let (gates, nodes) = linearise(targets);
        let mut reads = count_reads(&gates, &[]);

        let (mut results, mut kept) = (Vec::new(), Vec::new());
        for (register, node) in nodes.into_iter().enumerate() {
            node.0.set_register(None);
            if matches!(gates[register], Gate::Known(_)) {
                continue;
            }
            let held_outside = Rc::strong_count(&node.0) > 1 + reads[register] as usize;
            if held_outside {
                reads[register] += 1;
                results.push(register);
                kept.push(node);
            } else {
                // Freeing the graph in this order misses the cache far less than freeing it from the targets.
                node.0.state.replace(State::Constant(false));
            }
        }
        let gates = fuse(gates, &reads, &mut results);

        let (order, reads) = (schedule(&gates), count_reads(&gates, &results));
        let mut cost = Tally { layers: critical_path(&gates, &order) as u64, ..Tally::default() };
        for gate in &gates {
            match gate {
                Gate::Sum { pairs, len } => {
                    cost.gates += *len as u64;
                    cost.products += (len * pairs.len()) as u64;
                }
                Gate::ColumnBatch { rows, columns, .. } => {
                    cost.exchanged_bits += (rows * columns.len()) as u64
                }
                _ => {}
            }
        }
        (Self { urgencies: urgencies(&gates, &order), gates, order, reads, results, cost }, kept)
    }

    /// The targets, and as many nodes on the way to `deferred` as need no further layers.
    ///
    /// Those are the ones that would be due by then if every gate were as late as it can be. So the products of
    /// one sum stay together, and remain one gate.
    pub fn with_deferred(targets: Vec<Bits>, deferred: impl Iterator<Item = Bits>) -> Vec<Bits> {
        let needed = survey(targets.clone()).0.len();
        let (gates, nodes) = survey(targets.into_iter().chain(deferred).collect());
        let (layers, all_layers) = (depth(&gates[..needed]), depth(&gates));
        let deadlines = latest(&gates, |_| all_layers);
        let is_due = |register: usize| register < needed || deadlines[register] <= layers;
        let runs = |&(register, _): &(usize, Bits)| match gates[register] {
            // A batch does not outlive its program.
            Gate::Unary(Unary::Unpack(..), batch) => is_due(batch),
            _ => is_due(register),
        };
        nodes.into_iter().enumerate().filter(runs).map(|(_, node)| node).collect()
    }

    pub fn has_batches(&self) -> bool {
        self.order.iter().any(|step| matches!(step, Instruction::Depart(_)))
    }
}

fn count_reads(gates: &[Gate], results: &[usize]) -> Vec<u32> {
    let mut reads = vec![0; gates.len()];
    gates.iter().flat_map(Gate::operands).chain(results.iter().copied()).for_each(|read| reads[read] += 1);
    reads
}

/// [`linearise`], for a look that runs nothing.
fn survey(targets: Vec<Bits>) -> (Vec<Gate>, Vec<Bits>) {
    let (gates, nodes) = linearise(targets);
    nodes.iter().for_each(|node| node.0.set_register(None));
    (gates, nodes)
}

/// Lists the nodes that the targets depend on, each after its operands.
fn linearise(targets: Vec<Bits>) -> (Vec<Gate>, Vec<Bits>) {
    let (mut gates, mut nodes) = (Vec::new(), Vec::new());
    let mut stack: Vec<Bits> =
        targets.into_iter().rev().filter(|bits| bits.as_constant().is_none()).collect();
    while let Some(node) = stack.pop() {
        if node.0.register().is_some() {
            continue;
        }
        let register = |operand: &Bits| operand.0.register().ok_or_else(|| operand.clone());
        let state = node.0.state.borrow();
        let both = |left, right| Ok([register(left)?, register(right)?]);
        let gate = match &*state {
            State::Constant(_) => unreachable!("constants are folded away as gates are made"),
            State::Known(pieces) => Ok(Gate::Known(pieces.clone())),
            State::Unary(gate, only) => register(only).map(|only| Gate::Unary(gate.clone(), only)),
            State::Xor(left, right) => both(left, right).map(|[left, right]| Gate::Xor(left, right)),
            State::Mask(left, right) => both(left, right).map(|[left, right]| Gate::Mask(left, right)),
            State::And(left, right) => {
                both(left, right).map(|pair| Gate::Sum { pairs: vec![pair], len: node.span().len() })
            }
            State::ColumnBatch(batch) => {
                let (route, columns) = &**batch;
                let departure = Bits::span_of(columns);
                let columns = columns.iter().map(register).collect::<Result<_, _>>();
                columns.map(|columns| Gate::ColumnBatch {
                    route: route.id,
                    rows: route.len,
                    columns,
                    departure: departure.clone(),
                    arrival: route.arrival.clone(),
                })
            }
        };
        drop(state);
        match gate {
            Ok(gate) => {
                node.0.set_register(Some(gates.len()));
                gates.push(gate);
                nodes.push(node);
            }
            Err(missing) => stack.extend([node, missing]),
        }
    }
    (gates, nodes)
}
