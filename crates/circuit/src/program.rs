//! Turns the pending part of a graph of gates into layers, and runs them in one lane.

use std::cmp::Ordering;
use std::iter::repeat_n;
use std::rc::Rc;
use std::sync::Arc;

use gridlock_kernels::select;

use crate::bits::{Binary, State, Unary};
use crate::fusion::fuse;
use crate::{Abort, Bits, Column, Lane, Product};

/// A straight line of instructions. Instruction `i` of `gates` writes register `i`.
pub(crate) struct Program {
    gates: Vec<Gate>,
    order: Vec<Step>,
    /// How often each register is read. A result that outlives the program has one read more.
    reads: Vec<u32>,
    results: Vec<usize>,
    pub and_gates: u64,
    pub products: u64,
    pub layers: u64,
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
}

enum Step {
    Linear(usize),
    Layer(Vec<usize>),
}

impl Gate {
    fn operands(&self) -> impl Iterator<Item = usize> {
        let (few, pairs) = match *self {
            Self::Known(_) => ([None, None], &[][..]),
            Self::Unary(_, only) => ([Some(only), None], &[][..]),
            Self::Xor(left, right) | Self::Mask(left, right) => ([Some(left), Some(right)], &[][..]),
            Self::Sum { ref pairs, .. } => ([None, None], &pairs[..]),
        };
        few.into_iter().flatten().chain(pairs.as_flattened().iter().copied())
    }

    fn is_and(&self) -> bool {
        matches!(self, Self::Sum { .. })
    }
}

impl Program {
    /// Also returns the nodes whose values [`Program::run`] yields: the targets, and every other
    /// node on the way that something outside the program still refers to.
    pub fn compile(targets: &[Bits]) -> (Self, Vec<Bits>) {
        let (gates, nodes) = linearise(targets);
        let mut reads = count_reads(&gates, &[]);

        let (mut results, mut kept) = (Vec::new(), Vec::new());
        for (register, node) in nodes.into_iter().enumerate() {
            node.0.register.set(None);
            let held_outside = Rc::strong_count(&node.0) > 1 + reads[register] as usize;
            if held_outside && !matches!(gates[register], Gate::Known(_)) {
                reads[register] += 1;
                results.push(register);
                kept.push(node);
            }
        }
        let gates = fuse(gates, &reads, &mut results);

        let (mut and_gates, mut products) = (0, 0);
        for gate in &gates {
            if let Gate::Sum { pairs, len } = gate {
                and_gates += *len as u64;
                products += (len * pairs.len()) as u64;
            }
        }
        let (order, reads) = (schedule(&gates), count_reads(&gates, &results));
        let layers = order.iter().filter(|step| matches!(step, Step::Layer(_))).count() as u64;
        (Self { gates, order, reads, results, and_gates, products, layers }, kept)
    }

    pub fn run(&self, lane: usize, engine: &mut dyn Lane) -> Result<Vec<Column>, Abort> {
        let values = self.gates.iter().map(|_| None).collect();
        let mut registers = Registers { gates: &self.gates, lane, values, reads: self.reads.clone() };
        for step in &self.order {
            match step {
                Step::Linear(register) => registers.values[*register] = Some(registers.linear(*register)),
                Step::Layer(layer) => {
                    let sums: Vec<_> = layer.iter().map(|&register| registers.products(register)).collect();
                    let products = engine.multiply(&sums.iter().map(Vec::as_slice).collect::<Vec<_>>())?;
                    for operand in layer.iter().flat_map(|&register| self.gates[register].operands()) {
                        registers.release(operand);
                    }
                    for (&register, product) in layer.iter().zip(products) {
                        registers.values[register] = Some(product);
                    }
                }
            }
        }
        Ok(self.results.iter().map(|&register| registers.take(register)).collect())
    }
}

fn count_reads(gates: &[Gate], results: &[usize]) -> Vec<u32> {
    let mut reads = vec![0; gates.len()];
    gates.iter().flat_map(Gate::operands).chain(results.iter().copied()).for_each(|read| reads[read] += 1);
    reads
}

/// Lists the nodes that the targets depend on, each after its operands.
fn linearise(targets: &[Bits]) -> (Vec<Gate>, Vec<Bits>) {
    let (mut gates, mut nodes) = (Vec::new(), Vec::new());
    let mut stack: Vec<Bits> =
        targets.iter().rev().filter(|bits| bits.as_constant().is_none()).cloned().collect();
    while let Some(node) = stack.pop() {
        if node.0.register.get().is_some() {
            continue;
        }
        let register =
            |operand: &Bits| operand.0.register.get().map(|r| r as usize).ok_or_else(|| operand.clone());
        let gate = match &*node.0.state.borrow() {
            State::Constant(_) => unreachable!("constants are folded away as gates are made"),
            State::Known(pieces) => Ok(Gate::Known(pieces.clone())),
            State::Unary(gate, only) => register(only).map(|only| Gate::Unary(gate.clone(), only)),
            State::Binary(gate, left, right) => register(left).and_then(|left| {
                let right = register(right)?;
                Ok(match gate {
                    Binary::Xor => Gate::Xor(left, right),
                    Binary::Mask => Gate::Mask(left, right),
                    Binary::And => Gate::Sum { pairs: vec![[left, right]], len: node.span().len() },
                })
            }),
        };
        match gate {
            Ok(gate) => {
                node.0.register.set(Some(gates.len() as u32));
                gates.push(gate);
                nodes.push(node);
            }
            Err(missing) => stack.extend([node, missing]),
        }
    }
    (gates, nodes)
}

/// AND gates run as early as they can, which gives the least depth. Linear gates run as late as they
/// can, so that a value spread over many slots takes memory only while it is needed.
fn schedule(gates: &[Gate]) -> Vec<Step> {
    let mut depth = vec![0usize; gates.len()];
    for (register, gate) in gates.iter().enumerate() {
        depth[register] =
            gate.operands().map(|operand| depth[operand]).max().unwrap_or(0) + usize::from(gate.is_and());
    }
    let layers = depth.iter().copied().max().unwrap_or(0);

    // A gate's stage is the number of layers that run before it.
    let mut stage = vec![layers; gates.len()];
    for (register, gate) in gates.iter().enumerate().rev() {
        if gate.is_and() {
            stage[register] = depth[register] - 1;
        }
        gate.operands().for_each(|operand| stage[operand] = stage[operand].min(stage[register]));
    }

    let mut stages: Vec<(Vec<Step>, Vec<usize>)> = (0..=layers).map(|_| Default::default()).collect();
    for (register, gate) in gates.iter().enumerate() {
        let (linear, layer) = &mut stages[stage[register]];
        match gate {
            Gate::Known(_) => {}
            _ if gate.is_and() => layer.push(register),
            _ => linear.push(Step::Linear(register)),
        }
    }
    let steps = |(linear, layer): (Vec<Step>, Vec<usize>)| {
        linear.into_iter().chain((!layer.is_empty()).then_some(Step::Layer(layer)))
    };
    stages.into_iter().flat_map(steps).collect()
}

struct Registers<'a> {
    gates: &'a [Gate],
    lane: usize,
    values: Vec<Option<Column>>,
    reads: Vec<u32>,
}

impl Registers<'_> {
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
            Gate::Known(_) | Gate::Sum { .. } => unreachable!("it is not scheduled as a linear gate"),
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
