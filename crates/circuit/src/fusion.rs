//! Finds the ANDs that are only ever XORed together, and makes one gate of them.
//!
//! Members multiply their shares on their own. What costs traffic is turning the product back into
//! a share, and a sum of products needs that only once. So a multiplexer with one-hot controls
//! costs one gate, however many ways it has.

use crate::gates::{Gate, Gates, Operation};

/// The most products in one gate. Their operands all have to be in memory at once.
const MOST_PRODUCTS: u32 = 32;

/// A value that no register need hold yet: the XOR of some products and a register.
#[derive(Clone, Copy, Default)]
struct Pending {
    /// How many products, and where the first and the last are in [`Fused::products`].
    count: u32,
    first: u32,
    last: u32,
    rest: Option<u32>,
}

struct Product {
    operands: [u32; 2],
    len: u32,
    /// The next of its sum.
    next: u32,
}

/// Rewrites gates in which every sum has one product, and renumbers their `results`. No result needs more layers than
/// before.
pub(crate) fn fuse(gates: &Gates, results: &[u32]) -> (Gates, Vec<u32>) {
    let mut fused =
        Fused { gates: Gates::default(), values: Vec::with_capacity(gates.len()), products: Vec::new() };
    for (old, (gate, reads)) in (0..).zip(gates.iter().zip(gates.count_reads(results))) {
        let value = fused.rewrite(gate, gates.operands(gate));
        fused.values.push(value);
        if reads > 1 {
            fused.register(old);
        }
    }
    let results = results.iter().map(|&result| fused.register(result)).collect();
    (fused.gates, results)
}

struct Fused {
    gates: Gates,
    /// For each old register, its value in terms of the new ones.
    values: Vec<Pending>,
    products: Vec<Product>,
}

impl Fused {
    fn rewrite(&mut self, gate: &Gate, operands: &[u32]) -> Pending {
        match (gate.operation, operands) {
            (Operation::Sum, &[left, right]) => {
                let operands = [left, right].map(|old| self.register(old));
                let only = self.products.len() as u32;
                self.products.push(Product { operands, len: gate.size, next: only });
                Pending { count: 1, first: only, last: only, rest: None }
            }
            (Operation::Xor, &[left, right]) => self.xor(left, right),
            (Operation::Not, &[only])
                if let value @ Pending { rest: Some(rest), .. } = self.values[only as usize] =>
            {
                Pending { rest: Some(self.gates.push(Operation::Not, 0, 0, [rest])), ..value }
            }
            _ => {
                operands.iter().for_each(|&old| _ = self.register(old));
                let operands = operands.iter().filter_map(|&old| self.values[old as usize].rest);
                let rest = Some(self.gates.push(gate.operation, gate.size, gate.attachment, operands));
                Pending { rest, ..Pending::default() }
            }
        }
    }

    fn xor(&mut self, left: u32, right: u32) -> Pending {
        let count = |old: u32| self.values[old as usize].count;
        if count(left) + count(right) > MOST_PRODUCTS {
            self.register(if count(left) > count(right) { left } else { right });
        }
        let [left, right] = [left, right].map(|old| self.values[old as usize]);
        let rest = self.add(left.rest, right.rest);
        match (left.count, right.count) {
            (_, 0) => Pending { rest, ..left },
            (0, _) => Pending { rest, ..right },
            _ => {
                self.products[left.last as usize].next = right.first;
                Pending { count: left.count + right.count, first: left.first, last: right.last, rest }
            }
        }
    }

    /// The new register that holds an old one's value.
    #[inline]
    fn register(&mut self, old: u32) -> u32 {
        let Pending { count, first, mut rest, .. } = self.values[old as usize];
        if count > 0 {
            let first = &self.products[first as usize];
            let products =
                std::iter::successors(Some(first), |product| self.products.get(product.next as usize));
            let operands = products.take(count as usize).flat_map(|product| product.operands);
            let sum = self.gates.push(Operation::Sum, first.len, 0, operands);
            rest = self.add(Some(sum), rest);
            self.values[old as usize] = Pending { rest, ..Pending::default() };
        }
        rest.expect("a value has at least one term")
    }

    fn add(&mut self, left: Option<u32>, right: Option<u32>) -> Option<u32> {
        left.zip(right)
            .map(|(left, right)| self.gates.push(Operation::Xor, 0, 0, [left, right]))
            .or(left)
            .or(right)
    }
}
