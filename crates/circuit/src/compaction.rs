//! Moving one value for each secret run of positions to the front of its segment, and back.

use crate::{Bits, Int, Segments, Selection};

/// An order-preserving compaction network (Goodrich, 2011), for segments that are cut into *runs*.
///
/// Every position must move forward to its run's number. Stage `j` moves it by digit `j` of that
/// distance in base four, and only positions of one run ever meet. We depart from the paper in the
/// base: a choice among four is one sum of products, so a bit costs about `log4(len)` gates a position.
/// For short segments that is far less than setting up a secret route.
pub struct Compaction {
    stages: Vec<Stage>,
    occupied: Bits,
}

struct Stage {
    forth: Move,
    back: Move,
}

/// Some positions take the value from one, two or three strides away.
struct Move {
    /// The positions with any such neighbour in their segment.
    takers: Selection,
    offers: [Offer; 3],
}

struct Offer {
    /// The positions that make it, and the takers that it reaches.
    from: Selection,
    to: Selection,
    /// The takers that take it. None takes two.
    is_taken: Bits,
}

impl Compaction {
    /// Works out the moves. `ends` marks the last position of each run, and so of each segment.
    pub fn new(segments: &Segments, ends: &Bits) -> Self {
        let mut distance = segments.prefix_sums(&Int::constant(segments.outer(), 0), &Int::from(&!ends)).0;
        let (mut ends, mut occupied) = (ends.clone(), Bits::constant(segments.inner(), true));
        let stage = |stride: usize| {
            let (low, high) = (distance.bit(0), distance.bit(1));
            let three = &low & &high;
            let [one, two] = [low, high].map(|bit| bit ^ &three);
            // Of the positions that meet, the last goes on: it ends their run, or comes furthest.
            let leads = &occupied & &ends;
            let goes = [&leads & &one, &leads & &two, &occupied & &three];
            let stays = leads & !(&one ^ &two ^ &three);

            let shifts = [1, 2, 3].map(|strides| segments.shift(strides * stride));
            let arrives: [Bits; 3] = std::array::from_fn(|i| shifts[i].earlier(&goes[i]));
            occupied = arrives.iter().fold(stays, |occupied, arrives| occupied ^ arrives);
            let forth = Move::new(shifts.each_ref().map(|by| [&by.late, &by.early]), &arrives);
            let back = Move::new(shifts.each_ref().map(|by| [&by.early, &by.late]), &[one, two, three]);
            (distance, ends) = ((&distance >> 2).moved(|bit| forth.apply(bit)), forth.apply(&ends));
            Stage { forth, back }
        };
        let strides = (0..).map(|j| 1 << (2 * j)).take_while(|&stride| stride < segments.longest());
        Self { stages: strides.map(stage).collect(), occupied }
    }

    /// The *front* of each segment: as many positions as it has runs.
    pub fn front(&self) -> &Bits {
        &self.occupied
    }

    /// The last value of each run, at the front. What lies behind the front means nothing.
    pub fn gather(&self, values: &Int) -> Int {
        values.moved(|bit| self.stages.iter().fold(bit.clone(), |bit, stage| stage.forth.apply(&bit)))
    }

    /// Gives each value at the front to every position of its run.
    pub fn spread(&self, values: &Int) -> Int {
        values.moved(|bit| self.stages.iter().rfold(bit.clone(), |bit, stage| stage.back.apply(&bit)))
    }
}

impl Move {
    /// Each way leads from some positions to as many others, the shortest first.
    fn new(ways: [[&Selection; 2]; 3], is_taken: &[Bits; 3]) -> Self {
        let takers = ways[0][1];
        let offer = |i: usize| {
            let [from, to] = ways[i];
            Offer { from: from.clone(), to: to.among(takers), is_taken: is_taken[i].compress(takers) }
        };
        Self { takers: takers.clone(), offers: std::array::from_fn(offer) }
    }

    fn apply(&self, bits: &Bits) -> Bits {
        let own = bits.compress(&self.takers);
        let change = |offer: &Offer| &offer.is_taken & (bits.compress(&offer.from).expand(&offer.to) ^ &own);
        let [one, two, three] = self.offers.each_ref().map(change);
        bits ^ (one ^ two ^ three).expand(&self.takers)
    }
}
