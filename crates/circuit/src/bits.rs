//! Vectors of secret bits, as handles on a graph of gates.
//!
//! An operation computes nothing: it adds a node. The graph runs only when a [`crate::Machine`]
//! needs a value, and then the gates run in as few layers as their inputs allow. So plain
//! ripple adders, written one after another, overlap by themselves, and unused gates never run.
//! ANDs that are only ever XORed together become one gate, which costs the traffic of one.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::num::NonZeroU32;
use std::ops::{BitAnd, BitOr, BitXor, Not};
use std::rc::Rc;
use std::sync::Arc;

use crate::tally::EXCHANGE_LAYERS;
use crate::{Column, Route, Selection, Span};

/// A vector of secret bits. It has no method that tells anything about their values.
///
/// ```compile_fail
/// fn branch(secret: gridlock_circuit::Bits) { if secret == secret.clone() {} }
/// ```
#[derive(Clone)]
pub struct Bits(pub(crate) Rc<Node>);

/// With its counts of references it fills one cache line. A small run spends half of its time on nodes.
pub(crate) struct Node {
    pub span: Span,
    /// A function of public data alone. It has one plane, and an AND with it is linear.
    pub public: bool,
    pub state: RefCell<State>,
    /// See [`Bits::depth`].
    depth: u16,
    /// Scratch for the compiler: one more than this node's register, if it has one.
    register: Cell<Option<NonZeroU32>>,
}

const _: () = assert!(size_of::<Node>() <= 48);

impl Node {
    pub fn register(&self) -> Option<usize> {
        self.register.get().map(|next| next.get() as usize - 1)
    }

    pub fn set_register(&self, register: Option<usize>) {
        self.register.set(register.and_then(|register| NonZeroU32::new(register as u32 + 1)));
    }
}

pub(crate) enum State {
    Constant(bool),
    /// One column for each lane.
    Known(Arc<[Column]>),
    Unary(Unary, Bits),
    Xor(Bits, Bits),
    /// An AND whose second operand is public.
    Mask(Bits, Bits),
    /// The only gate that costs communication.
    And(Bits, Bits),
    /// Some columns on their way along a route. It is no vector: only [`Unary::Unpack`] reads it.
    ColumnBatch(Box<(Route, Vec<Bits>)>),
}

#[derive(Clone)]
pub(crate) enum Unary {
    Not,
    Compress(Selection),
    Expand(Selection),
    Spread(Selection),
    Parity(Selection),
    EarlierParity,
    Fill(Span),
    /// One column of a batch, once it has arrived.
    Unpack(u32, Span),
}

impl Bits {
    fn new(span: &Span, public: bool, state: State) -> Self {
        let depth = match &state {
            State::Constant(_) | State::Known(_) => 0,
            State::Unary(_, only) => only.depth(),
            State::Xor(left, right) | State::Mask(left, right) => left.depth().max(right.depth()),
            State::And(left, right) => left.depth().max(right.depth()) + 1,
            State::ColumnBatch(batch) => {
                batch.1.iter().map(Self::depth).max().unwrap_or(0) + EXCHANGE_LAYERS as u32
            }
        };
        Self(Rc::new(Node {
            depth: depth.try_into().unwrap_or(u16::MAX),
            span: span.clone(),
            public,
            state: RefCell::new(state),
            register: Cell::new(None),
        }))
    }

    /// The same public bit everywhere.
    pub fn constant(span: &Span, value: bool) -> Self {
        Self::new(span, true, State::Constant(value))
    }

    /// Public bits: one at the selected positions.
    pub fn marking(selection: &Selection) -> Self {
        Self::known(selection.whole(), true, selection.masks())
    }

    pub(crate) fn known(span: &Span, public: bool, pieces: Arc<[Column]>) -> Self {
        Self::new(span, public, State::Known(pieces))
    }

    /// What arrives when some columns travel together along a route.
    pub(crate) fn arriving(route: &Route, columns: &[Self]) -> Vec<Self> {
        let operand = |bits: &Self| match bits.as_constant() {
            Some(_) => Self::known(bits.span(), true, bits.pieces()),
            None => bits.clone(),
        };
        let span = &route.arrival;
        let batch = Self::new(
            span,
            false,
            State::ColumnBatch(Box::new((route.clone(), columns.iter().map(operand).collect()))),
        );
        (0..columns.len() as u32)
            .map(|column| batch.copy_to(span, Unary::Unpack(column, span.clone())))
            .collect()
    }

    /// Its public geometry.
    pub fn span(&self) -> &Span {
        &self.0.span
    }

    /// The span that all columns of a table must have.
    pub(crate) fn span_of(table: &[Self]) -> &Span {
        assert!(table.iter().all(|bits| bits.span() == table[0].span()), "a table has one span");
        table[0].span()
    }

    /// The selected positions only.
    pub fn compress(&self, selection: &Selection) -> Self {
        assert_eq!(self.span(), selection.whole());
        self.copy_to(selection.chosen(), Unary::Compress(selection.clone()))
    }

    /// Places the bits at the selected positions, with zeros elsewhere.
    pub fn expand(&self, selection: &Selection) -> Self {
        assert_eq!(self.span(), selection.chosen());
        match self.as_constant() {
            Some(true) => Self::marking(selection),
            _ => self.copy_to(selection.whole(), Unary::Expand(selection.clone())),
        }
    }

    /// Repeats each bit from its selected position up to the next. Each lane must start with one.
    pub(crate) fn spread(&self, starts: &Selection) -> Self {
        assert_eq!(self.span(), starts.chosen());
        self.copy_to(starts.whole(), Unary::Spread(starts.clone()))
    }

    /// The XOR of the bits from each selected position up to the next.
    pub(crate) fn parity(&self, starts: &Selection) -> Self {
        assert_eq!(self.span(), starts.whole());
        match self.as_constant() {
            Some(true) => Self::marking(&Selection::from_fn(self.span(), |_| true)).parity(starts),
            _ => self.copy_to(starts.chosen(), Unary::Parity(starts.clone())),
        }
    }

    /// For each position, the XOR of the bits before it in its lane.
    pub(crate) fn earlier_parity(&self) -> Self {
        match self.as_constant() {
            Some(true) => Self::marking(&Selection::from_fn(self.span(), |_| true)).earlier_parity(),
            _ => self.copy_to(self.span(), Unary::EarlierParity),
        }
    }

    /// Gives a scalar to every position of a span.
    pub fn fill(&self, span: &Span) -> Self {
        assert!(self.span().pieces().iter().all(|&len| len == 1));
        self.copy_to(span, Unary::Fill(span.clone()))
    }

    /// `yes` where this is set, and `no` elsewhere.
    pub fn choose(&self, yes: &Self, no: &Self) -> Self {
        no ^ &(self & &(yes ^ no))
    }

    /// Where any of the vectors is set, by a tree that joins the earliest first (Huffman, 1952).
    pub fn any(span: &Span, vectors: &[Self]) -> Self {
        let mut vectors = vectors.to_vec();
        vectors.sort_by_key(|bits| Reverse(bits.depth()));
        while let Some(earliest) = vectors.pop() {
            let Some(next) = vectors.pop() else { return earliest };
            let either = earliest | next;
            vectors.insert(vectors.partition_point(|bits| bits.depth() > either.depth()), either);
        }
        Self::constant(span, false)
    }

    /// The XOR of some vectors. If they are products that nothing else uses, it is one gate.
    pub fn parity_of(span: &Span, vectors: impl IntoIterator<Item = Self>) -> Self {
        vectors.into_iter().fold(Self::constant(span, false), |parity, bits| parity ^ bits)
    }

    /// Where two tables differ in any column.
    pub fn differ(left: &[Self], right: &[Self]) -> Self {
        assert_eq!(left.len(), right.len());
        let differences: Vec<Self> = left.iter().zip(right).map(|(left, right)| left ^ right).collect();
        Self::any(left[0].span(), &differences)
    }

    fn copy_to(&self, span: &Span, how: Unary) -> Self {
        match self.as_constant() {
            Some(value) => Self::constant(span, value),
            None => Self::new(span, self.0.public, State::Unary(how, self.clone())),
        }
    }

    fn binary(gate: fn(Self, Self) -> State, left: &Self, right: &Self) -> Self {
        if let (Some((left, starts)), Some((right, right_starts))) = (left.as_spread(), right.as_spread())
            && starts.is(&right_starts)
        {
            return Self::binary(gate, &left, &right).spread(&starts);
        }
        let public = left.0.public && right.0.public;
        Self::new(left.span(), public, gate(left.clone(), right.clone()))
    }

    /// What this repeats, if it is a [spread](Self::spread). A gate on two such needs to run only once for each repeat.
    fn as_spread(&self) -> Option<(Self, Selection)> {
        match &*self.0.state.borrow() {
            State::Unary(Unary::Spread(starts), repeated) => Some((repeated.clone(), starts.clone())),
            _ => None,
        }
    }

    /// The value of a vector that has been evaluated.
    pub(crate) fn pieces(&self) -> Arc<[Column]> {
        match &*self.0.state.borrow() {
            State::Known(pieces) => pieces.clone(),
            State::Constant(value) => {
                let piece = |&len: &usize| {
                    Column::from_words(1, len, vec![u64::from(*value).wrapping_neg(); len.div_ceil(64)])
                };
                self.span().pieces().iter().map(piece).collect()
            }
            _ => unreachable!("it was evaluated"),
        }
    }

    /// About how many layers away its value is. Circuits take their earliest operands first by this.
    pub(crate) fn depth(&self) -> u32 {
        if matches!(*self.0.state.borrow(), State::Known(_)) { 0 } else { self.0.depth.into() }
    }

    pub(crate) fn as_constant(&self) -> Option<bool> {
        match *self.0.state.borrow() {
            State::Constant(value) => Some(value),
            _ => None,
        }
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }
}

/// Frees a chain of gates in a loop. Left to recursion, a long one would overflow the stack.
impl Drop for Node {
    fn drop(&mut self) {
        if matches!(self.state.get_mut(), State::Constant(_) | State::Known(_)) {
            return;
        }
        let (mut next, mut others) = (Some(self.state.replace(State::Constant(false))), Vec::new());
        while let Some(state) = next.take().or_else(|| others.pop()) {
            let mut release = |operand: Bits| {
                if let Some(node) = Rc::into_inner(operand.0) {
                    others.extend(next.replace(node.state.replace(State::Constant(false))));
                }
            };
            match state {
                State::Constant(_) | State::Known(_) => {}
                State::Unary(_, only) => release(only),
                State::Xor(left, right) | State::Mask(left, right) | State::And(left, right) => {
                    [left, right].into_iter().for_each(release)
                }
                State::ColumnBatch(batch) => batch.1.into_iter().for_each(release),
            }
        }
    }
}

impl Not for &Bits {
    type Output = Bits;

    fn not(self) -> Bits {
        match (self.as_constant(), self.as_spread()) {
            (Some(value), _) => Bits::constant(self.span(), !value),
            (_, Some((repeated, starts))) => (!repeated).spread(&starts),
            _ => Bits::new(self.span(), self.0.public, State::Unary(Unary::Not, self.clone())),
        }
    }
}

impl BitXor for &Bits {
    type Output = Bits;

    fn bitxor(self, other: Self) -> Bits {
        assert_eq!(self.span(), other.span());
        match (self.as_constant(), other.as_constant()) {
            (Some(false), _) => other.clone(),
            (_, Some(false)) => self.clone(),
            (Some(true), _) => !other,
            (_, Some(true)) => !self,
            _ if self.is(other) => Bits::constant(self.span(), false),
            _ => Bits::binary(State::Xor, self, other),
        }
    }
}

impl BitAnd for &Bits {
    type Output = Bits;

    fn bitand(self, other: Self) -> Bits {
        assert_eq!(self.span(), other.span());
        match (self.as_constant(), other.as_constant()) {
            (Some(false), _) | (_, Some(true)) => self.clone(),
            (_, Some(false)) | (Some(true), _) => other.clone(),
            _ if self.is(other) => self.clone(),
            _ if other.0.public => Bits::binary(State::Mask, self, other),
            _ if self.0.public => Bits::binary(State::Mask, other, self),
            _ => Bits::binary(State::And, self, other),
        }
    }
}

impl BitOr for &Bits {
    type Output = Bits;

    fn bitor(self, other: Self) -> Bits {
        match (self.as_constant(), other.as_constant()) {
            (Some(true), _) => self.clone(),
            (_, Some(true)) => other.clone(),
            _ => &(self ^ other) ^ &(self & other),
        }
    }
}

/// Lets an operator take its operands by value too, so that expressions need fewer `&`.
macro_rules! by_value {
    ($type:ty: $($operator:ident $method:ident),*) => {$(
        impl $operator<$type> for $type {
            type Output = $type;
            fn $method(self, other: $type) -> $type { (&self).$method(&other) }
        }
        impl $operator<&$type> for $type {
            type Output = $type;
            fn $method(self, other: &$type) -> $type { (&self).$method(other) }
        }
        impl $operator<$type> for &$type {
            type Output = $type;
            fn $method(self, other: $type) -> $type { self.$method(&other) }
        }
    )*};
}
pub(crate) use by_value;

by_value!(Bits: BitXor bitxor, BitAnd bitand, BitOr bitor);

impl Not for Bits {
    type Output = Bits;

    fn not(self) -> Bits {
        !&self
    }
}
