//! Adding up an XOR sharing, which is nearly all that a gate sends.

use std::ops::Range;

use gridlock_kernels::planes::xor;
use gridlock_sharing::Gf8;

use super::receivers::RoleOrder;
use super::{Party, STRIDE_WORDS};
use crate::committee::{PartyIndex, Trio, add_plane};
use crate::{Fault, MAX_UNREAD_BYTES, PLANES, Tag, Topic};

/// The most that goes through the kings in one round trip. A peer gets two fifths of it, and the
/// next window may follow before it has read them. A lane's windows are smaller still.
const WINDOW_WORDS: usize = MAX_UNREAD_BYTES / 8;

/// Who is told the sum of an XOR sharing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    /// Three members. That is enough to correct a sharing, but the other two cannot tell when it
    /// has happened, so transcripts must be compared before any coin tests it.
    Trio(RoleOrder),
    /// All five.
    Everyone,
}

impl Audience {
    fn party_indices(&self) -> &[PartyIndex] {
        match self {
            Self::Trio(roles) => roles.receivers(),
            Self::Everyone => &PartyIndex::ALL,
        }
    }
}

/// Part of a sum, and the member who adds it up.
struct Chunk {
    words: Range<usize>,
    king: PartyIndex,
}

impl Chunk {
    /// Who sends the king their parts of an announcement.
    fn senders(&self) -> [PartyIndex; 2] {
        [2, 3].map(|places| self.king.after(places))
    }
}

impl Party {
    /// Tells everyone the value of a sharing, in `bits`, which must be zero before. Three shares determine it, so
    /// only two members send to each king. Any of the three can make the value whatever it likes, so it proves
    /// nothing until it has been checked.
    pub fn announce(
        &mut self,
        topic: Topic,
        shares: [&[u64]; PLANES],
        bits: &mut [u64],
    ) -> Result<(), Fault> {
        let (lagrange, me) = (*self.lagrange(), self.me());
        self.owes_comparison = true;
        for (window, bits) in bits.chunks_mut(WINDOW_WORDS).enumerate() {
            let chunks = self.deal(bits.len(), &PartyIndex::ALL);
            for chunk in &chunks {
                let [first, second] = chunk.senders();
                let (trio, part) = (Trio::new([chunk.king, first, second]), &mut bits[chunk.words.clone()]);
                if trio.contains(me) {
                    let shares = shares.map(|plane| &plane[window * WINDOW_WORDS..][chunk.words.clone()]);
                    add_plane(part, 0, lagrange.lagrange(trio, me, Gf8::ZERO), shares);
                }
                if me == first || me == second {
                    self.pair_pad(if me == first { second } else { first }).mask(part);
                    self.wire.send(chunk.king, topic, part)?;
                }
            }
            self.hear_kings(topic, Audience::Everyone, &chunks, Chunk::senders, bits)?;
            self.transcript.update(bytemuck::cast_slice(bits));
        }
        Ok(())
    }

    /// Adds up an XOR sharing. If I am in the audience, `words` then holds the sum.
    pub(super) fn sum(&mut self, topic: Topic, audience: Audience, words: &mut [u64]) -> Result<(), Fault> {
        self.owes_comparison |= audience == Audience::Everyone;
        let factor = if self.is_alone { self.tuning.factor_when_alone } else { 1 };
        match audience {
            Audience::Trio(roles) if words.len() <= factor * self.tuning.one_trip_words => {
                self.sum_within_trio(topic, roles, words)?;
            }
            Audience::Everyone if words.len() <= self.tuning.direct_words => {
                self.add_zero(words);
                self.swap_parts(topic, audience, words)?;
            }
            _ => words
                .chunks_mut(WINDOW_WORDS)
                .try_for_each(|window| self.sum_through_kings(topic, audience, window))?,
        }
        match audience {
            Audience::Trio(roles) if roles.trio().contains(self.me()) => self.record(roles.trio(), words),
            Audience::Trio(_) => {}
            Audience::Everyone => drop(self.transcript.update(bytemuck::cast_slice(words))),
        }
        Ok(())
    }

    /// Each non-receiver leaves its part with a proxy, and the three swap theirs. That is one trip if
    /// the non-receivers are ahead.
    fn sum_within_trio(&mut self, topic: Topic, roles: RoleOrder, words: &mut [u64]) -> Result<(), Fault> {
        self.add_zero(words);
        if let Some(proxy) = roles.proxy_of(self.me()) {
            return self.wire.send(proxy, topic, words);
        }
        self.collect(topic, roles.spoken_for_by(self.me()), words)?;
        self.swap_parts(topic, Audience::Trio(roles), words)
    }

    /// Everyone in the audience sends its part to all the rest of it.
    fn swap_parts(&mut self, topic: Topic, audience: Audience, words: &mut [u64]) -> Result<(), Fault> {
        let me = self.me();
        let peers = || me.others().filter(|peer| audience.party_indices().contains(peer));
        peers().try_for_each(|peer| self.wire.send(peer, topic, words))?;
        self.collect(topic, peers(), words)
    }

    /// Everyone sends its part to a king, who answers the audience (Damgård and Nielsen, CRYPTO 2007).
    fn sum_through_kings(
        &mut self,
        topic: Topic,
        audience: Audience,
        words: &mut [u64],
    ) -> Result<(), Fault> {
        let me = self.me();
        let chunks = self.deal(words.len(), audience.party_indices());
        for chunk in &chunks {
            let part = &mut words[chunk.words.clone()];
            self.add_zero(part);
            if chunk.king != me {
                self.wire.send(chunk.king, topic, part)?;
            }
        }
        if !audience.party_indices().contains(&me) {
            return Ok(());
        }
        self.hear_kings(topic, audience, &chunks, |chunk| chunk.king.others(), words)
    }

    /// Adds up and answers the chunks that I am king of, and then receives the other kings' answers.
    fn hear_kings<S: IntoIterator<Item = PartyIndex>>(
        &mut self,
        topic: Topic,
        audience: Audience,
        chunks: &[Chunk],
        senders: impl Fn(&Chunk) -> S,
        words: &mut [u64],
    ) -> Result<(), Fault> {
        let (me, answer) = (self.me(), Tag { topic, from_king: true });
        for chunk in chunks.iter().filter(|chunk| chunk.king == me) {
            let part = &mut words[chunk.words.clone()];
            self.collect(topic, senders(chunk), part)?;
            for peer in me.others().filter(|peer| audience.party_indices().contains(peer)) {
                self.wire.send(peer, answer, part)?;
            }
        }
        for chunk in chunks.iter().filter(|chunk| chunk.king != me) {
            self.wire.recv(chunk.king, answer, &mut words[chunk.words.clone()])?;
        }
        Ok(())
    }

    /// Cuts `words` words into equal chunks, and gives each to the next of the kings.
    fn deal(&mut self, words: usize, kings: &[PartyIndex]) -> Vec<Chunk> {
        let (count, first) = (words.div_ceil(self.tuning.chunk_words), self.next_king);
        let cut = |chunk: usize| words * chunk / count;
        self.next_king += count;
        (0..count)
            .map(|chunk| Chunk {
                words: cut(chunk)..cut(chunk + 1),
                king: kings[(first + chunk) % kings.len()],
            })
            .collect()
    }

    /// Adds the parts of `peers` to mine.
    pub fn collect(
        &mut self,
        topic: Topic,
        peers: impl IntoIterator<Item = PartyIndex>,
        part: &mut [u64],
    ) -> Result<(), Fault> {
        self.inbox.resize(part.len(), 0);
        for peer in peers {
            self.wire.recv(peer, topic, &mut self.inbox)?;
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
