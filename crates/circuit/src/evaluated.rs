//! Evaluated vectors, and how their pieces are joined and cut again for other lanes.

use std::ops::Range;
use std::sync::Arc;

use crate::{Bits, Column, Cut, Fabric, ShardLost, Span};

/// An evaluated vector, kept between the steps of a circuit or on its way to a checkpoint.
#[derive(Clone)]
pub struct Evaluated {
    planes: usize,
    span: Span,
    /// Those of other shards' lanes mean nothing.
    pieces: Arc<[Column]>,
    fabric: Fabric,
}

impl Evaluated {
    pub(crate) fn of(bits: &Bits, planes: usize, fabric: &Fabric) -> Self {
        Self { planes, span: bits.span().clone(), pieces: bits.pieces(), fabric: fabric.clone() }
    }

    /// This shard's bits of some vectors on one span, end to end.
    pub fn concat(table: &[Self]) -> Column {
        Column::concat(table[0].planes, table.iter().flat_map(Self::own))
    }

    /// Undoes [`Evaluated::concat`] for a lone shard.
    pub fn split(whole: &Column, vectors: usize) -> Vec<Self> {
        Self::deal(&Fabric::default(), whole, vectors).expect("a lone shard loses no other")
    }

    /// The same for several shards, of which the first has the `whole`.
    pub(crate) fn deal(fabric: &Fabric, whole: &Column, vectors: usize) -> Result<Vec<Self>, ShardLost> {
        let len = fabric.count_of_first(whole.len() / vectors)?;
        let (held, wanted) = (fabric.only_at(0, len), fabric.even(len));
        let span = Span::new(wanted.ranges().iter().map(Range::len));
        let vector = |i: usize| {
            let column = whole.window((i * len) as isize, held.own().len());
            let own = fabric.recut(vec![column], &held, &wanted)?;
            let pieces = among_all_lanes(fabric, fabric.shards(), own.into_iter());
            Ok(Self { planes: whole.planes(), span: span.clone(), pieces, fabric: fabric.clone() })
        };
        (0..vectors).map(vector).collect()
    }

    fn own(&self) -> &[Column] {
        &self.pieces[self.fabric.lanes(self.pieces.len())]
    }

    /// This shard's bits in one piece, cut or padded with zeros to fit a cut [by lanes](Fabric::by_lanes).
    pub(crate) fn column(&self, cut: &Cut) -> Column {
        joined(self.planes, self.own().iter(), cut.own().len())
    }

    /// The `wanted` ones of its first `len` bits.
    fn fetch(&self, len: usize, wanted: &Cut) -> Column {
        let held = self.fabric.by_lanes(&self.span, len);
        self.fabric.recut_or_zeros(self.column(&held), &held, wanted)
    }

    /// As secret bits on `span`, whatever was known about them before. A circuit therefore goes on
    /// in the same way whether or not it passed through a checkpoint.
    pub fn on_span(&mut self, span: &Span) -> Bits {
        if self.span != *span || self.own().iter().any(|piece| piece.planes() != self.planes) {
            let own = self.fetch(span.len(), &self.fabric.by_lanes(span, span.len()));
            (self.pieces, self.span) = (cut(&self.fabric, &own, span), span.clone());
        }
        Bits::known(span, false, self.pieces.clone())
    }

    /// Like [`Evaluated::on_span`], for a scalar that may come from a different number of lanes.
    pub fn as_scalar(&self, lanes: usize) -> Bits {
        let bit = self.fetch(1, &self.fabric.everywhere(1));
        Bits::known(&Span::scalar(lanes), false, vec![bit; lanes].into())
    }
}

/// Pieces end to end, cut or padded with zeros to `len` bits.
pub(crate) fn joined<'a>(
    planes: usize,
    pieces: impl Iterator<Item = &'a Column> + Clone,
    len: usize,
) -> Column {
    let padding = Column::zeros(1, len.saturating_sub(pieces.clone().map(Column::len).sum()));
    // The cast shortens the borrows to that of the padding.
    let whole = Column::concat(planes, pieces.map(|piece| piece as &Column).chain([&padding]));
    if whole.len() == len { whole } else { whole.window(0, len) }
}

/// A piece for each lane, from this shard's bits of a vector.
pub(crate) fn cut(fabric: &Fabric, column: &Column, span: &Span) -> Arc<[Column]> {
    let ranges = span.ranges();
    let own = &ranges[fabric.lanes(ranges.len())];
    let piece = |range: &Range<usize>| column.window((range.start - own[0].start) as isize, range.len());
    among_all_lanes(fabric, ranges.len(), own.iter().map(piece))
}

/// The pieces of this shard's lanes, with an empty one for each other lane.
pub(crate) fn among_all_lanes(
    fabric: &Fabric,
    lanes: usize,
    mut pieces: impl Iterator<Item = Column>,
) -> Arc<[Column]> {
    let own = fabric.lanes(lanes);
    let piece = |lane| own.contains(&lane).then(|| pieces.next()).flatten();
    (0..lanes).map(piece).map(|piece| piece.unwrap_or_else(|| Column::zeros(1, 0))).collect()
}
