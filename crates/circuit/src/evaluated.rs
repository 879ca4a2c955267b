//! Evaluated vectors, and how their pieces are joined and cut again for other lanes.

use std::sync::Arc;

use rayon::prelude::*;

use crate::{Bits, Column, Span};

/// An evaluated vector, kept between the steps of a circuit or on its way to a checkpoint.
#[derive(Clone)]
pub struct Evaluated {
    planes: usize,
    span: Span,
    pieces: Arc<[Column]>,
}

impl Evaluated {
    pub(crate) fn of(bits: &Bits, planes: usize) -> Self {
        Self { planes, span: bits.span().clone(), pieces: bits.pieces() }
    }

    /// Vectors of one length, end to end.
    pub fn concat(table: &[Self]) -> Column {
        Column::concat(table[0].planes, table.iter().flat_map(|evaluated| evaluated.pieces.iter()))
    }

    /// Undoes [`Evaluated::concat`].
    pub fn split(whole: &Column, vectors: usize) -> Vec<Self> {
        let (planes, len) = (whole.planes(), whole.len() / vectors);
        let vector = |i: usize| Self {
            planes,
            span: Span::new([len]),
            pieces: Arc::new([whole.window((i * len) as isize, len)]),
        };
        (0..vectors).into_par_iter().with_min_len(columns_per_task(len)).map(vector).collect()
    }

    /// In one piece, cut or padded with zeros to `len` bits.
    pub(crate) fn column(&self, len: usize) -> Column {
        joined(self.planes, self.pieces.iter(), len)
    }

    /// As secret bits on `span`, whatever was known about them before. A circuit therefore goes on
    /// in the same way whether or not it passed through a checkpoint.
    pub fn on_span(&mut self, span: &Span) -> Bits {
        if self.span != *span || self.pieces.iter().any(|piece| piece.planes() != self.planes) {
            (self.pieces, self.span) = (cut(&self.column(span.len()), 0, span), span.clone());
        }
        Bits::known(span, false, self.pieces.clone())
    }

    /// Like [`Evaluated::on_span`], for a scalar that may come from a different number of lanes.
    pub fn as_scalar(&self, lanes: usize) -> Bits {
        Bits::known(&Span::scalar(lanes), false, vec![self.column(1); lanes].into())
    }
}

/// How many columns of this length are worth waking another thread for.
pub(crate) fn columns_per_task(len: usize) -> usize {
    (1usize << 22).div_ceil(len.max(1))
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

/// A piece for each lane, from `offset` on.
pub(crate) fn cut(column: &Column, offset: isize, span: &Span) -> Arc<[Column]> {
    span.ranges().into_iter().map(|range| column.window(range.start as isize + offset, range.len())).collect()
}
