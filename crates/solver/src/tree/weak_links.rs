//! Finds the links that a heavier account bypasses, by the XOR sketch of a cut (Kapron, King and Mountjoy, 2013).
//!
//! Each account has a random word whose length is its weight. In the XOR over a subtree, the words of the accounts
//! inside it cancel. So the length of what is left is never more than the weight of the heaviest account that leaves
//! the subtree. It is that weight, unless an even number of accounts have it.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Coins, Groups, Int, Machine};
use gridlock_graph::{Forest, PlannedForest, Ranking, Sides};

use super::WEIGHT_BITS;

/// The random bits after a word's leading one. The others are zero.
pub(super) const RANDOM_BITS: usize = 5;
pub(super) const WORDS: &str = "words of the cuts";
/// A word is shifted by the low bits of its weight for each account, and by the others once for each group.
const FINE_BITS: usize = 3;

pub(super) struct Cut<'a> {
    pub pieces: PlannedForest<'a>,
    /// For each firm, about the weight of its *rival*: the heaviest account that leaves its subtree.
    pub rivals: Int,
    /// Each receivable's weight.
    pub reverse_weights: Int,
}

/// Takes out of a forest the links of weight 0, and those whose rival weighs at least `weak` more.
pub(super) fn cut<'a>(
    machine: &mut Machine,
    forest: &Forest<'a>,
    weights: &Int,
    weak: u32,
    coins: Coins,
    number: usize,
) -> Result<Cut<'a>, Abort> {
    let graph = forest.graph();
    let random = coins.draw(WORDS, number, graph.accounts(Payable).inner(), RANDOM_BITS);
    let (weights, random) = graph.copy_to_reverse_arcs_with(machine, weights, random.bits())?;
    let words = graph.lone(|side| words(graph.groups(side), &weights[side], &random[side]));
    let rivals = forest.subtree_xors(machine, &words)?.bit_length();

    let own = forest.at_parent_arc(&weights);
    let stays = rivals.is_below(&own.plus(weak.into())) & own.is_nonzero();
    let kept = Sides::from_fn(|side| forest.to_parent(side) & graph.accounts(side).spread_bits(&stays));
    let pieces = Ranking::level(forest).plan(machine, &kept)?;
    Ok(Cut { pieces, rivals, reverse_weights: weights[Receivable].clone() })
}

/// The XOR of the words of each firm's accounts on one side.
fn words(groups: &Groups, weight: &Int, random: &[Bits]) -> Int {
    let always = Bits::constant(weight.span(), true);
    let leading = Int::unsigned(&[random, std::slice::from_ref(&always)].concat());
    let fine = groups.split(&leading.shifted_left(&Int::unsigned(&weight.low_bits(FINE_BITS))));
    let coarse = groups.split(&Int::unsigned(&(weight >> FINE_BITS).one_hot(&always)));
    let cases = fine.iter().zip(&coarse).flat_map(|(fine, coarse)| {
        coarse.bits().iter().enumerate().map(move |(digit, is)| (is, fine << (digit << FINE_BITS)))
    });
    let word = &Int::select(cases) >> (RANDOM_BITS + 1);
    groups.by_segment().xor(&Int::unsigned(&word.low_bits((1 << WEIGHT_BITS) - 1)))
}
