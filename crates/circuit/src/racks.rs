//! Choosing one position among many, and reading or writing it, for a fraction of a gate each.

use crate::{Bits, Int, Segments, Selection, Shift};

/// Segments cut into *racks* of a few neighbouring positions.
///
/// A vector is [split](Racks::split) into one vector for each *place* in a rack. Those all have
/// one span, so that a sum of products over a rack is one gate.
pub struct Racks {
    /// For each place, the positions that are at it, and the racks that are long enough to have it.
    places: Vec<(Selection, Selection)>,
    by_segment: Segments,
    /// Shifts of the racks by 1, 2, 4 and so on.
    strides: Vec<Shift>,
}

impl Racks {
    /// Cuts each segment into racks of `size` positions. Its last rack may be shorter.
    pub fn new(segments: &Segments, size: usize) -> Self {
        let (racks, by_segment) = segments.racks(size);
        let place = |place| (racks.select(|i, _| i == place), racks.longer_than(place));
        let strides = 0..=by_segment.longest().ilog2();
        Self {
            places: (0..size).map(place).collect(),
            strides: strides.map(|stride| by_segment.shift(1 << stride)).collect(),
            by_segment,
        }
    }

    /// The racks of each segment.
    pub fn by_segment(&self) -> &Segments {
        &self.by_segment
    }

    /// For each place, what every rack has there, or zero. This is free.
    pub fn split(&self, values: &Int) -> Vec<Int> {
        self.places.iter().map(|(positions, racks)| values.compress(positions).expand(racks)).collect()
    }

    /// Undoes [`Racks::split`].
    pub fn join(&self, split: &[Int]) -> Int {
        let place = |(values, (positions, racks)): (&Int, &(Selection, Selection))| {
            values.compress(racks).expand(positions)
        };
        merge_all(split.iter().zip(&self.places).map(place))
    }

    /// Marks the first set bit of each rack.
    pub fn first_in_each(&self, bits: &Bits) -> Marks {
        let backwards: Vec<Bits> = self.split(&bits.into()).iter().rev().map(|bit| bit.bit(0)).collect();
        let seen = Int::unsigned(&backwards).shallow_thermometer();
        Marks((0..backwards.len()).rev().map(|i| seen.bit(i) ^ seen.bit(i + 1)).collect())
    }

    /// Keeps only the first set bit of each segment, of bits that stand for racks. It takes half
    /// the layers of [`Segments::first`] (Kogge and Stone, 1973).
    pub fn first_rack(&self, bits: &Bits) -> Bits {
        let reach = |seen: Bits, Shift { early, late }: &Shift| {
            let news = seen.compress(early) & !seen.compress(late);
            seen ^ news.expand(late)
        };
        let seen = self.strides.iter().fold(bits.clone(), reach);
        self.strides[0].later(&seen) ^ seen
    }

    /// The marks as one bit for each position. This is free.
    pub fn marked(&self, marks: &Marks) -> Bits {
        self.join(&marks.places()).bit(0)
    }
}

/// At most one place in each rack.
#[derive(Clone)]
pub struct Marks(Vec<Bits>);

impl Marks {
    /// Takes bits of which at most one is set in each rack. This is free.
    pub fn new(racks: &Racks, bits: &Bits) -> Self {
        Self(racks.split(&bits.into()).iter().map(|bit| bit.bit(0)).collect())
    }

    /// For each place, one where it is marked.
    pub fn places(&self) -> Vec<Int> {
        self.0.iter().map(Int::from).collect()
    }

    /// The racks that have a mark. This is free.
    pub fn racks(&self) -> Bits {
        merge_all(self.places()).bit(0)
    }

    /// Only the marks in some racks.
    pub fn when(&self, racks: &Bits) -> Self {
        Self(self.0.iter().map(|mark| mark & racks).collect())
    }

    /// Each rack's marked value, or zero, for one gate a bit.
    pub fn pick(&self, split: &[Int]) -> Int {
        merge_all(split.iter().zip(&self.0).map(|(values, mark)| values.when(mark)))
    }

    /// XORs each rack's number into its marked value.
    pub fn flip(&self, split: &[Int], by: &Int) -> Vec<Int> {
        split.iter().zip(&self.0).map(|(values, mark)| values.merge(&by.when(mark))).collect()
    }
}

fn merge_all(values: impl IntoIterator<Item = Int>) -> Int {
    values.into_iter().reduce(|all, one| all.merge(&one)).expect("a rack has at least one place")
}
