//! Adding up an XOR sharing, which is nearly all that a gate sends.

use std::ops::Range;

use gridlock_kernels::planes::xor;

use super::{Party, STRIDE_WORDS};
use crate::seating::{Seat, Trio};
use crate::{Fault, MAX_UNREAD_BYTES, Step, Tag};

/// The most that goes through the kings in one round trip. A peer gets two fifths of it, and the
/// next window may follow before it has read them.
const WINDOW_WORDS: usize = MAX_UNREAD_BYTES / 8;

/// Who is told the sum of an XOR sharing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    /// The king and the next two members. That is enough to correct a sharing, but the other two
    /// cannot tell when it has happened, so transcripts must be compared before any coin tests it.
    Trio,
    /// All five.
    Everyone,
}

/// Part of a sum, and the member whose turn it is to add it up.
pub(super) struct Chunk {
    pub words: Range<usize>,
    king: Seat,
}

impl Chunk {
    pub fn trio(&self) -> Trio {
        Trio::new([self.king, self.king.after(1), self.king.after(2)])
    }

    fn reaches(&self, audience: Audience, seat: Seat) -> bool {
        audience == Audience::Everyone || self.trio().contains(seat)
    }
}

impl Party {
    /// Adds up an XOR sharing. Returns the chunks of `words` that now hold the sum.
    pub(super) fn sum(
        &mut self,
        step: Step,
        audience: Audience,
        words: &mut [u64],
    ) -> Result<Vec<Chunk>, Fault> {
        self.owes_comparison |= audience == Audience::Everyone;
        let mut chunks = Vec::new();
        if words.len() <= self.tuning.direct_words {
            chunks = self.deal(0..words.len(), words.len().max(1));
            chunks.iter().try_for_each(|chunk| self.sum_directly(step, audience, chunk, words))?;
        } else {
            for start in (0..words.len()).step_by(WINDOW_WORDS) {
                let window = self.deal(start..words.len().min(start + WINDOW_WORDS), self.tuning.chunk_words);
                self.sum_through_kings(step, audience, &window, words)?;
                chunks.extend(window);
            }
        }
        chunks.retain(|chunk| chunk.reaches(audience, self.me()));
        for chunk in &chunks {
            let sum = &words[chunk.words.clone()];
            match audience {
                Audience::Trio => self.record(chunk.trio(), sum),
                Audience::Everyone => drop(self.transcript.update(bytemuck::cast_slice(sum))),
            }
        }
        Ok(chunks)
    }

    /// Cuts a range into equal chunks, and gives each to the next king.
    fn deal(&mut self, words: Range<usize>, at_most: usize) -> Vec<Chunk> {
        let (count, first) = (words.len().div_ceil(at_most), self.next_king);
        let cut = |chunk: usize| words.start + words.len() * chunk / count;
        self.next_king = first.after(count);
        (0..count)
            .map(|chunk| Chunk { words: cut(chunk)..cut(chunk + 1), king: first.after(chunk) })
            .collect()
    }

    /// Everyone sends its part to the whole audience: half a round trip.
    fn sum_directly(
        &mut self,
        step: Step,
        audience: Audience,
        chunk: &Chunk,
        words: &mut [u64],
    ) -> Result<(), Fault> {
        self.add_zero(words);
        for peer in self.me().others().filter(|&peer| chunk.reaches(audience, peer)) {
            self.wire.send(peer, step, words)?;
        }
        if chunk.reaches(audience, self.me()) {
            self.collect(step, words)?;
        }
        Ok(())
    }

    /// Everyone sends its part to the king, who answers the audience (Damgård and Nielsen, CRYPTO 2007).
    fn sum_through_kings(
        &mut self,
        step: Step,
        audience: Audience,
        chunks: &[Chunk],
        words: &mut [u64],
    ) -> Result<(), Fault> {
        let (me, answer) = (self.me(), Tag { step, from_king: true });
        for chunk in chunks {
            let part = &mut words[chunk.words.clone()];
            self.add_zero(part);
            if chunk.king != me {
                self.wire.send(chunk.king, step, part)?;
            }
        }
        for chunk in chunks.iter().filter(|chunk| chunk.king == me) {
            let part = &mut words[chunk.words.clone()];
            self.collect(step, part)?;
            for peer in me.others().filter(|&peer| chunk.reaches(audience, peer)) {
                self.wire.send(peer, answer, part)?;
            }
        }
        for chunk in chunks.iter().filter(|chunk| chunk.king != me && chunk.reaches(audience, me)) {
            self.wire.recv(chunk.king, answer, &mut words[chunk.words.clone()])?;
        }
        Ok(())
    }

    /// Adds the other four parts to mine.
    fn collect(&mut self, step: Step, part: &mut [u64]) -> Result<(), Fault> {
        self.inbox.resize(part.len(), 0);
        for peer in self.me().others() {
            self.wire.recv(peer, step, &mut self.inbox)?;
            xor(part, &self.inbox);
        }
        Ok(())
    }

    /// Adds a fresh sharing of zero, so that the honest parts of a sum show nothing but their total.
    fn add_zero(&mut self, xor_share: &mut [u64]) {
        let mut pad = [0; STRIDE_WORDS];
        for part in xor_share.chunks_mut(STRIDE_WORDS) {
            for prg in self.pair_pads.iter_mut().flatten() {
                prg.fill(&mut pad[..part.len()]);
                xor(part, &pad);
            }
        }
    }
}
