//! Finds the gates of a layer that have operands in common, so that a batch logs and blends each operand once.
//!
//! A multiplexer multiplies one control by every bit of a number, and a shifter every control by every bit. Which
//! operands are the same column follows from the circuit, so all members find the same groups.

use std::ops::Range;

use gridlock_kernels::tiles::{FEWEST_ROWS, TILE_WIDTH, TILE_WORDS, Term, Words, height_for};

use super::tile_buffer::Gates;

/// Shorter gates are never worth padding to a tile.
pub(crate) const FEWEST_WORDS: usize = FEWEST_ROWS * TILE_WIDTH / 2;
/// A group's tiles should stay in the L2 cache, and take a batch only a little past its size.
pub(crate) const MOST_COLUMNS: usize = 64;

/// Gates of one length, with each of their operands once.
#[derive(Default)]
pub(crate) struct Group<'a> {
    /// There are no fewer of these than of `y`.
    pub x: Vec<Words<'a>>,
    pub y: Vec<Words<'a>>,
    pub z: Vec<Words<'a>>,
    /// The products, by places in those three, in the order of `z`.
    pub terms: Vec<Term>,
}

impl<'a> Group<'a> {
    /// Every gate is in exactly one.
    pub fn all_of(layer: &[Gates<'a>]) -> Vec<Self> {
        let operands = Vec::from_iter(layer.iter().flat_map(|gates| gates.pairs.as_flattened()));
        let columns = first_uses(&operands);
        let mut uses = vec![0; operands.len()];
        columns.iter().for_each(|&column| uses[column] += 1);
        let mut pairs = columns.as_chunks::<2>().0.to_vec();
        pairs.iter_mut().filter(|[x, y]| uses[*x] > uses[*y]).for_each(|pair| pair.reverse());
        let mut rest = &pairs[..];
        let pairs =
            Vec::from_iter(layer.iter().map(|it| rest.split_off(..it.pairs.len()).expect("its own pairs")));

        // Gates are in one family if a chain of common `y` links them. It has the number of its first gate.
        let mut parents = Vec::from_iter(0..layer.len());
        let mut first_users = vec![None; operands.len()];
        for (number, pairs) in pairs.iter().enumerate() {
            for &[_, y] in *pairs {
                let [theirs, ours] =
                    [*first_users[y].get_or_insert(number), number].map(|gate| root(&parents, gate));
                parents[theirs.max(ours)] = theirs.min(ours);
            }
        }
        let mut order = Vec::from_iter((0..layer.len()).map(|gate| (root(&parents, gate), gate)));
        order.sort_unstable();

        // For each column, the last group that has it as an `x` and as a `y`, and where.
        let (mut groups, mut places) = (Vec::new(), vec![[(usize::MAX, 0); 2]; operands.len()]);
        for family in order.chunk_by(|left, right| left.0 == right.0) {
            let mut group = Self::default();
            for &(_, gate) in family {
                if group.x.len().max(group.y.len()).max(group.z.len()) >= MOST_COLUMNS {
                    groups.push(std::mem::take(&mut group).with_fewer_y());
                }
                for pair in pairs[gate] {
                    let [x, y] = [(0, &mut group.x), (1, &mut group.y)].map(|(side, listed)| {
                        let place = &mut places[pair[side]][side];
                        if place.0 != groups.len() {
                            *place = (groups.len(), listed.len());
                            listed.push(*operands[pair[side]]);
                        }
                        place.1
                    });
                    group.terms.push(Term { x, y, z: group.z.len() });
                }
                group.z.push(layer[gate].z);
            }
            groups.push(group.with_fewer_y());
        }
        groups
    }

    /// One gate by itself, whose operands all differ.
    pub fn of(Gates { pairs, z }: &Gates<'a>) -> Self {
        let [x, y] = [0, 1].map(|side| pairs.iter().map(|pair| pair[side]).collect());
        Self { x, y, z: vec![*z], terms: (0..pairs.len()).map(|i| Term { x: i, y: i, z: 0 }).collect() }
    }

    fn with_fewer_y(mut self) -> Self {
        if self.x.len() < self.y.len() {
            std::mem::swap(&mut self.x, &mut self.y);
            self.terms.iter_mut().for_each(|term| std::mem::swap(&mut term.x, &mut term.y));
        }
        self
    }

    /// The words that are logged as a group, tile by tile. Less than a whole tile is only where that is less work than
    /// its gates one by one.
    pub fn tiles(&self) -> impl Iterator<Item = Range<usize>> {
        let len = self.z[0][0].len();
        std::iter::successors(Some(0..0), move |last| {
            let words =
                if len - last.end < TILE_WORDS { self.cheapest(len - last.end).1 } else { TILE_WORDS };
            (words > 0).then_some(last.end..last.end + words)
        })
        .skip(1)
    }

    /// The least work for so many last words, in instructions, and how many of them the first tile then has.
    fn cheapest(&self, words: usize) -> (usize, usize) {
        let terms = self.terms.len();
        let work = |words: usize, x: usize, y: usize| {
            let height = height_for(words);
            terms * (200 + 8 * 3usize.pow(height.ilog2())) + (x + y) * 90 * height + y * 4000
        };
        let of_tile = |words| work(words, self.x.len(), self.y.len());
        let one_by_one = (work(TILE_WORDS, terms, terms) * words / TILE_WORDS, 0);
        let half = height_for(words) * TILE_WIDTH / 2;
        let in_parts = (half > FEWEST_WORDS).then(|| (of_tile(half) + self.cheapest(words - half).0, half));
        in_parts.into_iter().fold(one_by_one.min((of_tile(words), words)), Ord::min)
    }

    /// The words after those tiles, gate by gate.
    pub fn rest(&self) -> impl Iterator<Item = Gates<'a>> {
        let start = self.tiles().last().map_or(0, |words| words.end);
        let rest = move |words: Words<'a>| words.map(|plane| &plane[start..]);
        let terms = if start < self.z[0][0].len() { &self.terms[..] } else { &[] };
        terms.chunk_by(|left, right| left.z == right.z).map(move |terms| Gates {
            pairs: terms.iter().map(|term| [self.x[term.x], self.y[term.y]].map(rest)).collect(),
            z: rest(self.z[terms[0].z]),
        })
    }
}

/// For each operand, the number of the first that is the same column. Addresses differ among members, so nothing else may
/// depend on them.
fn first_uses(operands: &[&Words]) -> Vec<usize> {
    let mut sorted = Vec::from_iter(
        operands.iter().zip(0..).map(|([plane, ..], i)| (plane.as_ptr().addr(), plane.len(), i)),
    );
    sorted.sort_unstable();
    let mut firsts = vec![0; operands.len()];
    for uses in sorted.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)) {
        uses.iter().for_each(|&(.., i)| firsts[i] = uses[0].2);
    }
    firsts
}

fn root(parents: &[usize], mut gate: usize) -> usize {
    while parents[gate] != gate {
        gate = parents[gate];
    }
    gate
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each word holds its column's number and its own, so a product that is lost or moved shows.
        #[test]
        fn every_word_of_every_product_is_logged_once(
            layer in prop::collection::vec((0..3usize, prop::collection::vec([0..40usize, 0..9usize], 1..6)), 0..70),
        ) {
            let column = |len: u64, number: usize| Vec::from_iter((0..len).map(|word| (number as u64) << 32 | word));
            let lengths = [40, 300, 1100];
            let operands = lengths.map(|len| Vec::from_iter((0..40).map(|number| column(len, number))));
            let sums = Vec::from_iter(layer.iter().enumerate().map(|(number, gate)| column(lengths[gate.0], number)));
            let layer = Vec::from_iter(layer.iter().zip(&sums).map(|((length, pairs), sum)| Gates {
                pairs: pairs.iter().map(|pair| pair.map(|number| [&operands[*length][number][..]; 3])).collect(),
                z: [sum; 3],
            }));
            let product = |[x, y, z]: [Words; 3], words: usize| {
                let [x, y, z] = [x[0], y[0], z[0]];
                Vec::from_iter((0..words.min(z.len())).map(|i| [z[i], x[i].min(y[i]), x[i].max(y[i])]))
            };
            let products = |gates: &Gates| {
                Vec::from_iter(gates.pairs.iter().flat_map(|&[x, y]| product([x, y, gates.z], usize::MAX)))
            };
            let mut expected = Vec::from_iter(layer.iter().flat_map(products));
            let mut logged = Vec::new();
            for group in Group::all_of(&layer) {
                prop_assert!(group.x.len() >= group.y.len());
                for term in &group.terms {
                    let columns = [group.x[term.x], group.y[term.y], group.z[term.z]];
                    logged.extend(product(columns, group.tiles().last().map_or(0, |words| words.end)));
                }
                logged.extend(group.rest().flat_map(|gates| products(&gates)));
            }
            expected.sort_unstable();
            logged.sort_unstable();
            prop_assert!(logged == expected);
        }
    }
}
