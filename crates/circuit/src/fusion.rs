//! Finds the ANDs that are only ever XORed together, and makes one gate of them.
//!
//! Members multiply their shares on their own. What costs traffic is turning the product back into
//! a share, and a sum of products needs that only once. So a multiplexer with one-hot controls
//! costs one gate, however many ways it has.

use crate::bits::Unary;
use crate::program::Gate;

/// The most products in one gate. Their operands all have to be in memory at once.
const MOST_PRODUCTS: usize = 32;

/// A value that no register need hold yet: the XOR of some products and a register.
#[derive(Clone, Default)]
struct Pending {
    pairs: Vec<[usize; 2]>,
    len: usize,
    rest: Option<usize>,
}

/// Rewrites a program, in which register `i` is read `reads[i]` times, and renumbers its `results`.
/// No result needs more layers than before.
pub(crate) fn fuse(gates: Vec<Gate>, reads: &[u32], results: &mut [usize]) -> Vec<Gate> {
    let mut fused = Fused { gates: Vec::with_capacity(gates.len()), values: Vec::with_capacity(gates.len()) };
    for (old, gate) in gates.into_iter().enumerate() {
        let value = fused.rewrite(gate);
        fused.values.push(value);
        if reads[old] > 1 {
            fused.register(old);
        }
    }
    results.iter_mut().for_each(|result| *result = fused.register(*result));
    fused.gates
}

struct Fused {
    gates: Vec<Gate>,
    /// For each old register, its value in terms of the new ones.
    values: Vec<Pending>,
}

impl Fused {
    fn rewrite(&mut self, gate: Gate) -> Pending {
        let gate = match gate {
            Gate::Sum { pairs, len } => {
                let pairs = pairs.into_iter().map(|pair| pair.map(|old| self.register(old))).collect();
                return Pending { pairs, len, rest: None };
            }
            Gate::Xor(left, right) => return self.xor(left, right),
            Gate::Unary(Unary::Not, only) if let Some(rest) = self.values[only].rest => {
                let rest = Some(self.emit(Gate::Unary(Unary::Not, rest)));
                return Pending { rest, ..self.values[only].clone() };
            }
            Gate::Unary(how, only) => Gate::Unary(how, self.register(only)),
            Gate::Mask(secret, public) => Gate::Mask(self.register(secret), self.register(public)),
            Gate::ColumnBatch { route, rows, columns, departure, arrival } => Gate::ColumnBatch {
                route,
                rows,
                departure,
                arrival,
                columns: columns.into_iter().map(|old| self.register(old)).collect(),
            },
            Gate::Known(_) => gate,
        };
        Pending { rest: Some(self.emit(gate)), ..Pending::default() }
    }

    fn xor(&mut self, left: usize, right: usize) -> Pending {
        let count = |old: usize| self.values[old].pairs.len();
        if count(left) + count(right) > MOST_PRODUCTS {
            self.register(if count(left) > count(right) { left } else { right });
        }
        let (left, right) = (self.values[left].clone(), self.values[right].clone());
        let rest = self.add(left.rest, right.rest);
        Pending { pairs: [left.pairs, right.pairs].concat(), len: left.len.max(right.len), rest }
    }

    /// The new register that holds an old one's value.
    fn register(&mut self, old: usize) -> usize {
        let Pending { pairs, len, rest } = std::mem::take(&mut self.values[old]);
        let sum = (!pairs.is_empty()).then(|| self.emit(Gate::Sum { pairs, len }));
        self.values[old].rest = self.add(sum, rest);
        self.values[old].rest.expect("a value has at least one term")
    }

    fn add(&mut self, left: Option<usize>, right: Option<usize>) -> Option<usize> {
        left.zip(right).map(|(left, right)| self.emit(Gate::Xor(left, right))).or(left).or(right)
    }

    fn emit(&mut self, gate: Gate) -> usize {
        self.gates.push(gate);
        self.gates.len() - 1
    }
}
