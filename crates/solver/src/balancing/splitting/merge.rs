//! Merges two interleaved lists within each block, by a Beneš network of switches with eight ways. It opens nothing.
//!
//! A row's place in its block has three octal digits, and each *stage* gives it one new digit. The first two stages lay
//! one list forwards and the other backwards. The keys then rise and fall, so the other three are a bitonic merge
//! (Batcher, 1968).

use gridlock_circuit::{Bits, Blocks, Int, Selection};

use crate::numbers::{low, one_hot};

const DIGIT_BITS: usize = 3;
/// The digit that each stage takes out of a row's position. Its new digit is put in as the lowest, because that is free.
/// So these are digits 0, 1, 2, 1 and 0 of the place, and in the end all are in order again.
const STAGES: [usize; 5] = [0, 1, 2, 1, 2];
const LAYING_STAGES: usize = 2;

/// The wiring.
pub struct Network<'a> {
    blocks: &'a Blocks,
    /// The positions at which each digit has each value.
    inputs: [[Selection; 8]; 3],
}

/// A table whose blocks are in ascending order of its keys.
pub struct Merged {
    pub table: Int,
    /// For [`Network::undo`]: each row's digits before the stages, last stage first.
    pub ways_back: Int,
}

impl<'a> Network<'a> {
    pub fn new(blocks: &'a Blocks) -> Self {
        let input = |digit: usize, value| {
            Selection::from_fn(blocks.span(), |row| row >> (DIGIT_BITS * digit) & 7 == value)
        };
        Self { blocks, inputs: [0, 1, 2].map(|digit| std::array::from_fn(|value| input(digit, value))) }
    }

    /// The keys are the table's lowest `key_bits`. Within a block, they must not fall along either list.
    pub fn merge(&self, table: &Int, key_bits: usize, is_in_second: &Bits) -> Merged {
        let width = table.bits().len();
        let mut rows = Int::unsigned(&[self.laid_places(is_in_second).bits(), table.bits()].concat());
        for (stage, digit) in STAGES.into_iter().enumerate() {
            let noted = |(way, input): (i128, Int)| {
                Int::unsigned(
                    &[input.bits(), &Int::constant(input.span(), way).low_bits(DIGIT_BITS)].concat(),
                )
            };
            let inputs = Vec::from_iter((0..).zip(self.gather(digit, &rows)).map(noted));
            rows = match stage < LAYING_STAGES {
                true => self.follow(&inputs),
                false => self.switch(&inputs, &ranks(&inputs, key_bits)),
            };
        }
        let ways_back = Vec::from_iter(rows.bits()[width..].rchunks(DIGIT_BITS).flatten().cloned());
        Merged { table: low(&rows, width), ways_back: Int::unsigned(&ways_back) }
    }

    /// Takes a number of each merged row, which is not negative, to where that row came from.
    pub fn undo(&self, values: &Int, ways_back: &Int) -> Int {
        let rows = Int::unsigned(&[ways_back.bits(), values.bits()].concat());
        STAGES.into_iter().fold(rows, |rows, digit| self.follow(&self.gather(digit, &rows)))
    }

    /// The low digits of each row's place, if the first list counts up from the front and the second down from the back.
    /// The highest is not needed, since the next stage sorts the rows that differ only in that.
    fn laid_places(&self, is_in_second: &Bits) -> Int {
        let span = self.blocks.span();
        let zero = low(&Int::constant(span, 0), LAYING_STAGES * DIGIT_BITS);
        let whole_blocks = self.blocks.runs(&Bits::constant(span, false));
        let in_first = whole_blocks.sums(&zero, &!is_in_second);
        (in_first + Int::positions(span).when(is_in_second).complement()).assume_range(zero.range())
    }

    /// The eight inputs of every switch.
    fn gather(&self, digit: usize, rows: &Int) -> Vec<Int> {
        self.inputs[digit].iter().map(|input| rows.compress(input)).collect()
    }

    /// Each input goes to the output that its lowest digit names, and loses that digit.
    fn follow(&self, inputs: &[Int]) -> Int {
        let outputs = Vec::from_iter(inputs.iter().map(|input| low(input, DIGIT_BITS)));
        self.switch(&Vec::from_iter(inputs.iter().map(|input| input >> DIGIT_BITS)), &outputs)
    }

    fn switch(&self, inputs: &[Int], outputs: &[Int]) -> Int {
        let octets = self.blocks.octets();
        let takes = Vec::from_iter(outputs.iter().map(|output| octets.join(&one_hot(output))));
        Int::select(takes.iter().zip(inputs.iter().map(|input| octets.spread(input))))
    }
}

/// For each input of a switch, how many come before it in the order of the keys.
fn ranks(inputs: &[Int], key_bits: usize) -> Vec<Int> {
    let mut comes_after = vec![Vec::new(); inputs.len()];
    for late in 1..inputs.len() {
        for early in 0..late {
            let are_reversed = low(&inputs[late], key_bits).is_below(&low(&inputs[early], key_bits));
            comes_after[early].push(Int::from(&are_reversed));
            comes_after[late].push(Int::from(&!are_reversed));
        }
    }
    comes_after.iter().map(|others| low(&Int::shallow_sum(others), DIGIT_BITS)).collect()
}
