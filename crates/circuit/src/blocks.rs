//! Secret runs within short public blocks. No block is in two lanes, so nothing here crosses one.
//!
//! A choice among eight is one sum of products, so a block's length is a power of eight, and the trees over it have as few levels.

use std::ops::RangeInclusive;

use crate::{Bits, Column, Int, Selection, Shift, Span};

/// In vectors up to this long, sums are cut into [`DIGITS`] that ripple side by side. That takes twice the gates.
const SHORT: usize = 1 << 19;
const DIGITS: usize = 4;

/// A vector of whole blocks.
pub struct Blocks {
    /// The positions, then their octets, and then the octets of those.
    levels: Vec<Octets>,
    next: Shift,
}

/// A vector cut into groups of eight neighbouring positions.
pub struct Octets([Selection; 8]);

impl Octets {
    fn of(span: &Span) -> Self {
        Self(std::array::from_fn(|place| periodic(span, 8, |i| i == place)))
    }

    /// Gives each octet's number to all its positions. This is free.
    pub fn spread(&self, values: &Int) -> Int {
        values.moved(|bit| bit.spread(&self.0[0]))
    }

    /// Puts bit `k` of each octet at its place `k`. This is free.
    pub fn join(&self, places: &[Bits]) -> Bits {
        Bits::parity_of(self.0[0].whole(), places.iter().zip(&self.0).map(|(bits, at)| bits.expand(at)))
    }
}

impl Blocks {
    /// The fewest blocks of `block_len` that hold `len` positions, spread evenly over the lanes.
    pub fn span_for(lanes: usize, len: usize, block_len: usize) -> Span {
        let blocks = len.div_ceil(block_len);
        Span::new((0..lanes).map(|lane| block_len * (blocks / lanes + usize::from(lane < blocks % lanes))))
    }

    /// The blocks of [`Blocks::span_for`]. Their length must be a power of eight.
    pub fn new(lanes: usize, len: usize, block_len: usize) -> Self {
        let height = block_len.ilog(8);
        assert!(height > 0 && block_len == 8usize.pow(height), "no block has {block_len} positions");
        let span = &Self::span_for(lanes, len, block_len);
        let mut levels = vec![Octets::of(span)];
        for below in 0..height as usize - 1 {
            levels.push(Octets::of(levels[below].0[0].chosen()));
        }
        let early = periodic(span, block_len, |i| i < block_len - 1);
        let late = periodic(span, block_len, |i| i > 0);
        Self { levels, next: Shift { early, late } }
    }

    /// The span of the positions.
    pub fn span(&self) -> &Span {
        self.next.early.whole()
    }

    /// The bits of a position's place in its block.
    pub fn place_bits(&self) -> usize {
        3 * self.levels.len()
    }

    /// The positions for which `keep(place in its block)` holds.
    pub fn select(&self, keep: impl Fn(usize) -> bool) -> Selection {
        periodic(self.span(), 1 << self.place_bits(), keep)
    }

    /// The positions by eights.
    pub fn octets(&self) -> &Octets {
        &self.levels[0]
    }

    /// The number before each position in its block, or zero. This is free.
    pub fn before(&self, values: &Int) -> Int {
        values.moved(|bit| self.next.later(bit))
    }

    /// The number after each position in its block, or zero. This is free.
    pub fn after(&self, values: &Int) -> Int {
        values.moved(|bit| self.next.earlier(bit))
    }

    /// A run begins with each block, and wherever `starts` is set.
    pub fn runs(&self, starts: &Bits) -> BlockRuns<'_> {
        let goes_on = (!starts).compress(&self.next.late);
        let [firsts, lasts] = [&self.next.late, &self.next.early].map(|at| !goes_on.expand(at));
        BlockRuns {
            from_first: Broadcast::new(&self.levels, &firsts, [0, 1, 2, 3, 4, 5, 6, 7]),
            from_last: Broadcast::new(&self.levels, &lasts, [7, 6, 5, 4, 3, 2, 1, 0]),
            firsts,
            lasts,
        }
    }

    /// The runs of equal keys.
    pub fn runs_of(&self, keys: &Int) -> BlockRuns<'_> {
        self.runs(&Bits::differ(keys.bits(), self.before(keys).bits()))
    }
}

/// Repeats a choice among so many places, a power of two, all along each lane.
fn periodic(span: &Span, period: usize, keep: impl Fn(usize) -> bool) -> Selection {
    let block: Column = (0..period.max(64)).map(|i| keep(i % period)).collect();
    let lane = |&len: &usize| {
        Column::from_words(1, len, block.words().iter().copied().cycle().take(len.div_ceil(64)).collect())
    };
    Selection::from_masks(span.pieces().iter().map(lane).collect())
}

/// Blocks that are cut into *runs* at secret places.
pub struct BlockRuns<'a> {
    /// The first position of each run.
    pub firsts: Bits,
    /// The last.
    pub lasts: Bits,
    from_first: Broadcast<'a>,
    from_last: Broadcast<'a>,
}

impl BlockRuns<'_> {
    /// Gives each position the first number of its run.
    pub fn first(&self, values: &Int) -> Int {
        self.from_first.send(0, values, &Bits::constant(values.span(), true))
    }

    /// Gives each position the last number of its run.
    pub fn last(&self, values: &Int) -> Int {
        self.from_last.send(0, values, &Bits::constant(values.span(), true))
    }

    /// For each position, the sum of its run up to and including itself.
    pub fn sums(&self, terms: &Terms) -> Int {
        terms.differences(|before, after| [after.clone(), self.first(before)])
    }

    /// The same, but where it `is_backward` the sum from itself to the end of its run.
    pub fn sums_either_way(&self, terms: &Terms, is_backward: &Bits) -> Int {
        terms.differences(|before, after| {
            let own = Int::choose(is_backward, before, after);
            let start = self.from_first.send(0, before, &!is_backward);
            let far = start.xor(&self.from_last.send(0, after, is_backward));
            // The complements have the opposite difference.
            [own, far].map(|sum| sum.moved(|bit| bit ^ is_backward))
        })
    }
}

/// Numbers that are ready to be added up in any runs. All sums wrap around to the range of the numbers.
pub struct Terms {
    range: RangeInclusive<i128>,
    digit_bits: usize,
    /// For each digit, its running sums in each lane, without and with each position's own.
    digits: Vec<[Int; 2]>,
}

impl Terms {
    /// Each term is a value plus a carry.
    pub fn new(blocks: &Blocks, values: &Int, carries: &Bits) -> Self {
        // With their carries, a block of the largest digits adds up to a power of two.
        let growth_bits = blocks.place_bits() + 1;
        let range = values.range();
        let digit_bits = values.bits().len().div_ceil(DIGITS);
        if values.span().len() > SHORT || digit_bits < growth_bits {
            return Self { range, digit_bits, digits: vec![running_sums(values.bits(), carries.clone())] };
        }
        let digit = |(number, bits)| {
            let carries = carries & Bits::constant(values.span(), number == 0);
            running_sums(&Int::unsigned(bits).low_bits(digit_bits + growth_bits), carries)
        };
        Self { range, digit_bits, digits: values.bits().chunks(digit_bits).enumerate().map(digit).collect() }
    }

    /// The first of two running sums less the second. `ends` picks both from those before and after each position.
    fn differences(&self, ends: impl Fn(&Int, &Int) -> [Int; 2]) -> Int {
        // The sum of a digit reaches only into the next, so all fit into two numbers.
        let mut halves = [(); 2].map(|()| Int::constant(self.digits[0][0].span(), 0));
        for (number, [before, after]) in self.digits.iter().enumerate() {
            let [more, less] = ends(before, after);
            let sum = (more - less).assume_range(before.range());
            halves[number % 2] = halves[number % 2].xor(&(&sum << (number * self.digit_bits)));
        }
        halves[0].shallow_add(&halves[1]).assume_range(self.range.clone())
    }
}

/// One bit of all running sums in a lane is a running XOR.
fn running_sums(bits: &[Bits], mut carry: Bits) -> [Int; 2] {
    let add = |bit: &Bits| {
        let change = bit ^ &carry;
        let before = change.earlier_parity();
        carry = &carry ^ (&change & (&before ^ &carry));
        (&before ^ change, before)
    };
    let (after, before): (Vec<_>, Vec<_>) = bits.iter().map(add).unzip();
    [Int::unsigned(&before), Int::unsigned(&after)]
}

/// Takes numbers from the marked positions to those that follow in some direction.
struct Broadcast<'a>(Vec<Level<'a>>);

struct Level<'a> {
    octets: &'a Octets,
    /// For each place, the octets that pass on its number.
    passes_on: Vec<Bits>,
    /// For each place, the positions that take the number there in their own octet.
    takes: Vec<Bits>,
}

impl<'a> Broadcast<'a> {
    /// `order` lists an octet's places in that direction, and is its own inverse.
    fn new(levels: &'a [Octets], marks: &Bits, order: [usize; 8]) -> Self {
        let mut marks = marks.clone();
        let level = |(height, octets): (usize, &'a Octets)| {
            let in_order = order.map(|place| marks.compress(&octets.0[place]));
            let never = Bits::constant(in_order[0].span(), false);
            // Bit `i` of number `k`: whether any of the first `k` is marked, from the `i`th on.
            let seen = Vec::from_iter((0..=8).map(|count| match count {
                0 => Int::from(&never),
                _ => Int::unsigned(&in_order[..count]).shallow_thermometer(),
            }));
            let is_latest = |place: usize, count: usize| {
                seen[count].bit(order[place]) ^ seen[count].bit(order[place] + 1)
            };
            // A position sees its own mark, but an octet asks only for what comes from before it.
            let takes = |place| octets.join(&order.map(|at| is_latest(place, at + usize::from(height == 0))));
            marks = seen[8].bit(0);
            Level {
                octets,
                passes_on: (0..8).map(|place| is_latest(place, 8)).collect(),
                takes: (0..8).map(takes).collect(),
            }
        };
        Self(levels.iter().enumerate().map(level).collect())
    }

    /// All but the `recipients` get zero.
    fn send(&self, height: usize, values: &Int, recipients: &Bits) -> Int {
        let Level { octets, passes_on, takes } = &self.0[height];
        let takes = Vec::from_iter(takes.iter().map(|takes| takes & recipients));
        let places = octets.0.each_ref().map(|place| values.compress(place));
        let within = Int::select(takes.iter().zip(places.iter().map(|place| octets.spread(place))));
        if height + 1 == self.0.len() {
            return within;
        }
        let passed_on = Int::select(passes_on.iter().zip(places));
        let from_before = self.send(height + 1, &passed_on, &Bits::constant(passed_on.span(), true));
        let takes_none = recipients ^ Bits::parity_of(values.span(), takes);
        within.xor(&octets.spread(&from_before).when(&takes_none)).assume_range(within.range())
    }
}
