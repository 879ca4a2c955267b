//! The public geometry of a vector: its length in each lane, and public subsets of its positions.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use gridlock_kernels::select::{Mask, compress};
use rayon::prelude::*;

use crate::Column;

/// A hash of an address. It differs from run to run, so only speed may depend on it.
pub(crate) fn scattered(address: usize) -> u64 {
    let product = address as u128 * 0x9E37_79B9_7F4A_7C15;
    product as u64 ^ (product >> 64) as u64
}

/// The length of a vector, cut into one consecutive piece for each lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Span(Arc<Vec<usize>>);

impl Span {
    /// Pieces of the given lengths.
    pub fn new(pieces: impl IntoIterator<Item = usize>) -> Self {
        Self(Arc::new(pieces.into_iter().collect()))
    }

    /// `len` positions in pieces of about equal length.
    pub fn even(lanes: usize, len: usize) -> Self {
        let piece = len.div_ceil(lanes).next_multiple_of(64);
        Self::new((0..lanes).map(|lane| len.saturating_sub(lane * piece).min(piece)))
    }

    /// One position in each lane: the span of a value that all lanes share.
    pub fn scalar(lanes: usize) -> Self {
        Self::new(vec![1; lanes])
    }

    /// The number of positions.
    pub fn len(&self) -> usize {
        self.0.iter().sum()
    }

    /// Whether it has no positions.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// A copy. That of a span which this thread has just asked for is shared.
    #[inline]
    pub(crate) fn on_this_thread(&self) -> Rc<Self> {
        const SLOTS: usize = 256;
        thread_local! {
            static RECENT: RefCell<[Option<Rc<Span>>; SLOTS]> = const { RefCell::new([const { None }; SLOTS]) };
        }
        RECENT.with_borrow_mut(|recent| {
            match &mut recent[scattered(Arc::as_ptr(&self.0).addr()) as usize % SLOTS] {
                Some(span) if Arc::ptr_eq(&span.0, &self.0) => span.clone(),
                other => other.insert(Rc::new(self.clone())).clone(),
            }
        })
    }

    /// The length of each lane's piece.
    pub(crate) fn pieces(&self) -> &[usize] {
        &self.0
    }

    /// The positions of each lane's piece.
    pub fn ranges(&self) -> Vec<Range<usize>> {
        let mut end = 0;
        let next = |len: &usize| {
            end += len;
            end - len..end
        };
        self.0.iter().map(next).collect()
    }
}

/// A public subset of a span's positions, which are themselves a span.
#[derive(Clone, Debug)]
pub struct Selection(Arc<Selected>);

#[derive(Debug)]
struct Selected {
    mask: Arc<[Column]>,
    whole: Span,
    chosen: Span,
}

impl Selection {
    /// The positions for which `keep` holds.
    pub fn from_fn(span: &Span, keep: impl Fn(usize) -> bool + Sync) -> Self {
        Self::from_lanes(span, |positions| positions.map(&keep))
    }

    /// A selection whose mask in each lane is made from that lane's positions in some other span.
    pub fn from_lanes<I: Iterator<Item = bool>>(
        span: &Span,
        mask: impl Fn(Range<usize>) -> I + Sync,
    ) -> Self {
        Self::from_masks(span.ranges().into_par_iter().map(|positions| mask(positions).collect()).collect())
    }

    /// The first position of each lane that has any.
    pub(crate) fn first_of_each_lane(span: &Span) -> Self {
        let first = |&len: &usize| {
            Column::from_words(1, len, (0..len.div_ceil(64)).map(|word| u64::from(word == 0)).collect())
        };
        Self::from_masks(span.pieces().iter().map(first).collect())
    }

    /// The positions set in each lane's one-plane mask.
    pub(crate) fn from_masks(mask: Vec<Column>) -> Self {
        let ones = |mask: &Column| mask.words().iter().map(|word| word.count_ones() as usize).sum();
        let (whole, chosen) = (Span::new(mask.iter().map(Column::len)), Span::new(mask.iter().map(ones)));
        Self(Arc::new(Selected { mask: mask.into(), whole, chosen }))
    }

    /// The same positions, as a selection from those of a wider one.
    pub(crate) fn among(&self, wider: &Self) -> Self {
        let lane = |(lane, mask): (usize, &Column)| {
            Column::from_words(1, wider.chosen().pieces()[lane], compress(&[mask.words()], wider.mask(lane)))
        };
        Self::from_masks(self.0.mask.iter().enumerate().map(lane).collect())
    }

    /// The masks of all lanes.
    pub(crate) fn masks(&self) -> Arc<[Column]> {
        self.0.mask.clone()
    }

    /// One lane's mask, as the kernels take it.
    pub(crate) fn mask(&self, lane: usize) -> Mask<'_> {
        Mask { words: self.0.mask[lane].words(), ones: self.chosen().pieces()[lane] }
    }

    /// The same for all its copies, and for no other selection while one of those lives.
    pub(crate) fn address(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    /// Whether one is a copy of the other.
    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// The span that it selects from.
    pub fn whole(&self) -> &Span {
        &self.0.whole
    }

    /// The span of the selected positions.
    pub fn chosen(&self) -> &Span {
        &self.0.chosen
    }
}
