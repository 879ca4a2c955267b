//! Choosing one position among many, and reading or writing it, for a fraction of a gate each.

use crate::{Bits, Int, Segments, Selection, Shift};

/// Segments cut into *groups* of a few neighbouring positions.
///
/// A vector is [split](Groups::split) into one vector for each *place* in a group. Those all have
/// one span, so that a sum of products over a group is one gate.
pub struct Groups {
    /// For each place, the positions that are at it, and the groups that are long enough to have it.
    places: Vec<(Selection, Selection)>,
    by_segment: Segments,
    /// Shifts of the groups by 1, 2, 4 and so on.
    strides: Vec<Shift>,
}

impl Groups {
    /// Cuts each segment into groups of `size` positions. Its last group may be shorter.
    pub fn new(segments: &Segments, size: usize) -> Self {
        let (groups, by_segment) = segments.groups(size);
        let place = |place| (groups.select(|i, _| i == place), groups.longer_than(place));
        let strides = 0..=by_segment.longest().ilog2();
        Self {
            places: (0..size).map(place).collect(),
            strides: strides.map(|stride| by_segment.shift(1 << stride)).collect(),
            by_segment,
        }
    }

    /// The groups of each segment.
    pub fn by_segment(&self) -> &Segments {
        &self.by_segment
    }

    /// For each place, what every group has there, or zero. This is free.
    pub fn split(&self, values: &Int) -> Vec<Int> {
        self.places.iter().map(|(positions, groups)| values.compress(positions).expand(groups)).collect()
    }

    /// Undoes [`Groups::split`].
    pub fn join(&self, split: &[Int]) -> Int {
        let place = |(values, (positions, groups)): (&Int, &(Selection, Selection))| {
            values.compress(groups).expand(positions)
        };
        xor_all(split.iter().zip(&self.places).map(place))
    }

    /// Marks the first set bit of each group.
    pub fn first_in_each(&self, bits: &Bits) -> OneHot {
        let backwards: Vec<Bits> = self.split(&bits.into()).iter().rev().map(|bit| bit.bit(0)).collect();
        let seen = Int::unsigned(&backwards).shallow_thermometer();
        OneHot((0..backwards.len()).rev().map(|i| seen.bit(i) ^ seen.bit(i + 1)).collect())
    }

    /// Keeps only the first set bit of each segment, of bits that stand for groups. It takes half
    /// the layers of [`Segments::first`] (Kogge and Stone, 1973).
    pub fn first_group(&self, bits: &Bits) -> Bits {
        let reach = |seen: Bits, Shift { early, late }: &Shift| {
            let news = seen.compress(early) & !seen.compress(late);
            seen ^ news.expand(late)
        };
        let seen = self.strides.iter().fold(bits.clone(), reach);
        self.strides[0].later(&seen) ^ seen
    }

    /// The marks as one bit for each position. This is free.
    pub fn marked(&self, marks: &OneHot) -> Bits {
        self.join(&marks.places()).bit(0)
    }
}

/// A one-hot index for each group, which *marks* at most one of its places.
#[derive(Clone)]
pub struct OneHot(Vec<Bits>);

impl OneHot {
    /// Takes bits of which at most one is set in each group. This is free.
    pub fn new(groups: &Groups, bits: &Bits) -> Self {
        Self(groups.split(&bits.into()).iter().map(|bit| bit.bit(0)).collect())
    }

    /// For each place, one where it is marked.
    pub fn places(&self) -> Vec<Int> {
        self.0.iter().map(Int::from).collect()
    }

    /// The groups that have a mark. This is free.
    pub fn groups(&self) -> Bits {
        xor_all(self.places()).bit(0)
    }

    /// Only the marks in some groups.
    pub fn when(&self, groups: &Bits) -> Self {
        Self(self.0.iter().map(|mark| mark & groups).collect())
    }

    /// Each group's marked value, or zero, for one gate a bit.
    pub fn pick(&self, split: &[Int]) -> Int {
        xor_all(split.iter().zip(&self.0).map(|(values, mark)| values.when(mark)))
    }

    /// XORs each group's number into its marked value.
    pub fn flip(&self, split: &[Int], by: &Int) -> Vec<Int> {
        split.iter().zip(&self.0).map(|(values, mark)| values.xor(&by.when(mark))).collect()
    }
}

fn xor_all(values: impl IntoIterator<Item = Int>) -> Int {
    values.into_iter().reduce(|all, one| all.xor(&one)).expect("a group has at least one place")
}
