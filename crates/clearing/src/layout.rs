//! Where every firm and slot sits. All of it is public.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use gridlock_book::Shape;
use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Segments, Selection, Span};
use gridlock_graph::Sides;

use crate::Job;

/// Worked out when it is first needed. A run that is resumed in the solver does not wait for it.
type Lazy<T> = LazyLock<T, Box<dyn FnOnce() -> T + Send>>;

/// Whole books are dealt to the lanes in order, so that sums within a firm stay in one lane.
pub struct Layout {
    shapes: Arc<[Shape]>,
    /// One position for each book.
    pub firms: Span,
    /// All slots, with one segment for each side of each book.
    pub slots: Lazy<Segments>,
    /// The slots of each side, among all slots.
    pub on_side: Lazy<Sides<Selection>>,
}

impl Layout {
    /// Each firm's present book.
    pub fn of(job: &Job, lanes: usize) -> Self {
        Self::new(job.firms.iter().map(|firm| firm.shape).collect(), lanes)
    }

    pub fn new(shapes: Vec<Shape>, lanes: usize) -> Self {
        // Most of the work is done on accounts.
        let work =
            |shape: &Shape| shape.slots() + 8 * (shape.accounts_on(Payable) + shape.accounts_on(Receivable));
        let (mut firms_in_lane, mut before, all) =
            (vec![0; lanes], 0, shapes.iter().map(work).sum::<usize>());
        for shape in &shapes {
            firms_in_lane[(before + work(shape) / 2) * lanes / all] += 1;
            before += work(shape);
        }
        Self::in_lanes(shapes, Span::new(firms_in_lane))
    }

    /// The books for which `keep` holds, each in the lane that it has here.
    pub fn only(&self, keep: impl Fn(usize) -> bool) -> Self {
        let kept = |books: Range<usize>| books.filter(|&book| keep(book));
        let shapes = kept(0..self.shapes.len()).map(|book| self.shapes[book]).collect();
        Self::in_lanes(shapes, Span::new(self.firms.ranges().into_iter().map(|lane| kept(lane).count())))
    }

    fn in_lanes(shapes: Vec<Shape>, firms: Span) -> Self {
        let shapes = Arc::from(shapes);
        let slots = lazily(&shapes, &firms, |shapes, firms| {
            segments(shapes, firms, |shape| Side::BOTH.map(|side| shape.slots_on(side)))
        });
        let on_side = lazily(&shapes, &firms, |shapes, firms| {
            Sides::from_fn(|wanted| select(shapes, firms, |_, side, _| side == wanted))
        });
        Self { shapes, firms, slots, on_side }
    }

    pub fn shapes(&self) -> &[Shape] {
        &self.shapes
    }

    /// The place of each slot of these books among all slots.
    pub fn slots_of(&self, books: &[usize]) -> Vec<u32> {
        slots_of(self.shapes.iter().copied(), books.iter().copied())
    }

    /// The slots for which `keep(book, side, place on that side)` holds.
    pub fn select(&self, keep: impl Fn(usize, Side, usize) -> bool + Sync) -> Selection {
        select(&self.shapes, &self.firms, keep)
    }

    /// Each side of each book in turn, with its shape.
    pub fn sides(&self) -> impl Iterator<Item = (Shape, Side)> {
        self.shapes.iter().flat_map(|&shape| Side::BOTH.map(|side| (shape, side)))
    }

    /// The accounts of one side, by firm.
    pub fn accounts(&self, side: Side) -> Segments {
        segments(&self.shapes, &self.firms, |shape| [shape.accounts_on(side)])
    }

    /// Among the slots of one side, as many at the front of each book as it has accounts there.
    pub fn fronts(&self, side: Side) -> Selection {
        let front = move |&shape: &Shape| (0..shape.slots_on(side)).map(move |i| i < shape.accounts_on(side));
        Selection::from_lanes(&self.firms, |books| self.shapes[books].iter().flat_map(front))
    }

    /// The slots of one side, by firm.
    pub fn slots_on(&self, side: Side) -> Segments {
        segments(&self.shapes, &self.firms, |shape| [shape.slots_on(side)])
    }
}

/// The place of each slot of some books among the slots of all, which have these shapes.
pub fn slots_of(shapes: impl Iterator<Item = Shape>, books: impl Iterator<Item = usize>) -> Vec<u32> {
    let mut starts = vec![0];
    for shape in shapes {
        starts.push(starts[starts.len() - 1] + shape.slots() as u32);
    }
    books.flat_map(|book| starts[book]..starts[book + 1]).collect()
}

fn lazily<T: 'static>(shapes: &Arc<[Shape]>, firms: &Span, make: fn(&[Shape], &Span) -> T) -> Lazy<T> {
    let shapes = shapes.clone();
    let firms = firms.clone();
    LazyLock::new(Box::new(move || make(&shapes, &firms)))
}

fn segments<const N: usize>(
    shapes: &[Shape],
    firms: &Span,
    lengths: impl Fn(&Shape) -> [usize; N],
) -> Segments {
    Segments::new(
        firms.ranges().into_iter().map(|lane| shapes[lane].iter().flat_map(&lengths).collect()).collect(),
    )
}

fn select(shapes: &[Shape], firms: &Span, keep: impl Fn(usize, Side, usize) -> bool + Sync) -> Selection {
    let keep = &keep;
    let side =
        move |book: usize, side| (0..shapes[book].slots_on(side)).map(move |place| keep(book, side, place));
    Selection::from_lanes(firms, |books| {
        books.flat_map(move |book| side(book, Payable).chain(side(book, Receivable)))
    })
}
