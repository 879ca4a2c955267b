//! The AND gate, and the check that every one of them was right.
//!
//! A [`Lane`] evaluates gates without waiting for any check, which is safe because everything it
//! sends is masked afresh. It logs their inputs and outputs in a [`Batch`]. A checker, on a thread
//! and a channel of its own, turns each full batch into a [`Claim`] about one inner product, and
//! merges that into the claim it already has. So memory does not grow with the circuit, and the
//! round trips of the check hide behind later layers. Only when something is to be opened is the
//! claim shrunk to a single product and tested.

mod batch;
mod checker;
mod claim;

use std::ops::Range;

use gridlock_circuit::{Abort, Column};
use gridlock_kernels::planes::bilinear;

use self::batch::Batch;
use self::checker::Checker;
use self::claim::BlindClaim;
use crate::party::{Audience, Party};
use crate::seating::planes;
use crate::{Fault, PLANES, Step, Tuning};

/// A layer wider than this takes several round trips, which bounds the lane's working space.
const WINDOW_WORDS: usize = 1 << 19;

pub(crate) struct Lane {
    party: Party,
    checker: Checker,
    batch: Batch,
    /// One window of a layer, all pairs end to end: my XOR share of the products, then three planes.
    scratch: [Vec<u64>; 1 + PLANES],
}

/// Some words of one pair of a layer.
struct Span {
    pair: usize,
    words: Range<usize>,
}

impl Span {
    fn of<'a>(&self, column: &'a Column) -> [&'a [u64]; PLANES] {
        planes(column).map(|plane| &plane[self.words.clone()])
    }

    /// Writes my part of a column with `words` in each plane. Most spans are whole, and need no zeroing first.
    fn put(&self, shares: [&[u64]; PLANES], column: &mut Vec<u64>, words: usize) {
        if self.words.len() == words {
            *column = shares.concat();
            return;
        }
        column.resize(PLANES * words, 0);
        for (target, plane) in column.chunks_mut(words).zip(shares) {
            target[self.words.clone()].copy_from_slice(plane);
        }
    }
}

impl gridlock_circuit::Lane for Lane {
    fn and(&mut self, pairs: &[(&Column, &Column)]) -> Result<Vec<Column>, Abort> {
        self.party.wire.check()?;
        assert!(pairs.iter().all(|(x, y)| x.len() == y.len()), "the columns of a pair differ in length");
        let mut products = vec![Vec::new(); pairs.len()];
        for window in windows(pairs) {
            self.multiply(pairs, &window, &mut products)?;
        }
        let column = |((x, _), words): (&(&Column, _), _)| Column::from_words(PLANES, x.len(), words);
        Ok(pairs.iter().zip(products).map(column).collect())
    }
}

impl Lane {
    pub fn new(party: Party, checking: Party, tuning: Tuning) -> Self {
        let batch = || Batch::new(tuning.batch_words, party.seating().product_form());
        Self {
            checker: Checker::spawn(checking, batch()),
            batch: batch(),
            party,
            scratch: Default::default(),
        }
    }

    fn multiply(
        &mut self,
        pairs: &[(&Column, &Column)],
        window: &[Span],
        products: &mut [Vec<u64>],
    ) -> Result<(), Fault> {
        let len = window.iter().map(|span| span.words.len()).sum();
        let mut scratch = std::mem::take(&mut self.scratch);
        let [xor_share, shares @ ..] = &mut scratch.each_mut().map(|plane| {
            plane.resize(plane.len().max(len), 0);
            &mut plane[..len]
        });

        let form = self.party.seating().product_form();
        for (span, place) in places(window) {
            let (x, y) = pairs[span.pair];
            bilinear(&mut xor_share[place], span.of(x), form, span.of(y));
        }
        self.party.reshare_into(
            Step::And,
            Audience::Trio,
            xor_share,
            shares.each_mut().map(|plane| &mut **plane),
        )?;
        for (span, place) in places(window) {
            let ((x, y), z) = (pairs[span.pair], shares.each_ref().map(|plane| &plane[place.clone()]));
            span.put(z, &mut products[span.pair], x.plane_words());
            self.log([span.of(x), span.of(y), z])?;
        }
        self.scratch = scratch;
        Ok(())
    }

    fn log(&mut self, mut gates: [[&[u64]; PLANES]; 3]) -> Result<(), Fault> {
        while !gates[0][0].is_empty() {
            let taken = self.batch.push(gates);
            gates = gates.map(|shares| shares.map(|plane| &plane[taken..]));
            if self.batch.is_full() {
                self.hand_over()?;
            }
        }
        Ok(())
    }

    fn hand_over(&mut self) -> Result<(), Fault> {
        self.checker.swap(&mut self.batch, self.party.pass_transcripts())
    }
}

/// Cuts a layer into windows.
fn windows(pairs: &[(&Column, &Column)]) -> Vec<Vec<Span>> {
    let (mut windows, mut room) = (Vec::<Vec<Span>>::new(), 0);
    for (pair, (x, _)) in pairs.iter().enumerate() {
        let mut start = 0;
        while start < x.plane_words() {
            if room == 0 {
                windows.push(Vec::new());
                room = WINDOW_WORDS;
            }
            let len = room.min(x.plane_words() - start);
            windows.last_mut().expect("one with room").push(Span { pair, words: start..start + len });
            (start, room) = (start + len, room - len);
        }
    }
    windows
}

/// Each span, with where it lies in the window.
fn places(window: &[Span]) -> impl Iterator<Item = (&Span, Range<usize>)> {
    window.iter().scan(0, |end, span| {
        *end += span.words.len();
        Some((span, *end - span.words.len()..*end))
    })
}

/// All gates so far, of all lanes, reduced to one product for each lane that had any. Holding
/// this shows that the honest members were told the same in every lane, so their shares agree.
#[must_use]
pub(crate) struct Unproved(Vec<BlindClaim>);

/// Shows that every gate so far was right.
pub(crate) struct Proved(());

/// Brings the check of every lane to the point where only the opening remains.
pub(crate) fn settle(lanes: &mut [Lane]) -> Result<Unproved, Fault> {
    for lane in lanes.iter_mut() {
        if !lane.batch.is_empty() {
            lane.hand_over()?;
        }
        lane.checker.ask_for_claim();
    }
    let claims = lanes.iter_mut().filter_map(|lane| lane.checker.claim().transpose());
    claims.collect::<Result<_, _>>().map(Unproved)
}

impl Unproved {
    /// Opens the claims and tests them. Every sharing that went into a gate must be known to be
    /// consistent by now, wherever it was made, or the outcome could depend on a secret.
    pub fn prove(self, party: &mut Party) -> Result<Proved, Fault> {
        BlindClaim::test_all(&self.0, party).map(|()| Proved(()))
    }
}
