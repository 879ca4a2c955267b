//! Where every firm and slot sits. All of it is public.

use std::ops::{Index, IndexMut};

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Segments, Selection, Span};

use crate::{Job, Participant};

/// One thing for the payable side and one for the receivable side.
#[derive(Clone)]
pub struct Sides<T>(pub [T; 2]);

impl<T> Sides<T> {
    pub fn from_fn(make: impl FnMut(Side) -> T) -> Self {
        Self([Payable, Receivable].map(make))
    }
}

impl<T> Index<Side> for Sides<T> {
    type Output = T;

    fn index(&self, side: Side) -> &T {
        &self.0[side as usize]
    }
}

impl<T> IndexMut<Side> for Sides<T> {
    fn index_mut(&mut self, side: Side) -> &mut T {
        &mut self.0[side as usize]
    }
}

pub fn opposite(side: Side) -> Side {
    match side {
        Payable => Receivable,
        Receivable => Payable,
    }
}

/// Whole firms are dealt to the lanes in order, so that sums within a firm stay in one lane.
pub struct Layout {
    /// One position for each firm.
    pub firms: Span,
    /// All slots in the order of the books, by firm.
    pub books: Segments,
    /// The slots of each side, among all slots.
    pub on_side: Sides<Selection>,
}

impl Layout {
    pub fn new(job: &Job, lanes: usize) -> Self {
        let (mut firms_in_lane, mut before, slots) = (vec![0; lanes], 0, job.slots());
        for firm in &job.firms {
            firms_in_lane[(before + firm.shape.slots() / 2) * lanes / slots] += 1;
            before += firm.shape.slots();
        }
        let firms = Span::new(firms_in_lane);
        let books = segments(job, &firms, |firm| firm.shape.slots());
        let sides: Vec<Side> = job.firms.iter().flat_map(|firm| firm.shape.sides()).collect();
        let on_side = Sides::from_fn(|side| Selection::from_fn(books.inner(), |slot| sides[slot] == side));
        Self { firms, books, on_side }
    }

    /// The slots of the firms that `keep` accepts, among all slots.
    pub fn slots_of(&self, job: &Job, keep: impl Fn(&Participant) -> bool) -> Selection {
        let kept: Vec<bool> =
            job.firms.iter().flat_map(|firm| vec![keep(firm); firm.shape.slots()]).collect();
        Selection::from_fn(self.books.inner(), |slot| kept[slot])
    }
}

/// One segment for each firm.
pub fn segments(job: &Job, firms: &Span, len: impl Fn(&Participant) -> usize) -> Segments {
    Segments::new(firms.ranges().into_iter().map(|lane| job.firms[lane].iter().map(&len).collect()).collect())
}
