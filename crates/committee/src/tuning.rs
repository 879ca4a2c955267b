//! The sizes that trade memory, traffic and round trips. None of them bears on security.

/// The most connections that a courier has to one peer.
const STRIPES: usize = 2;

/// How a committee divides its work. All five members must use the same, or set-up fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// The number of lanes. Each also has a thread that checks its gates in the background.
    pub lanes: usize,
    /// The number of threads that carry exchanges.
    pub couriers: usize,
    /// A lane's gates are checked in batches of this many words. A lane holds 192 bytes for each.
    pub batch_words: usize,
    /// A layer of up to this many words skips the king: half a round trip, for twice the traffic.
    pub direct_words: usize,
    /// A wider layer is dealt to the kings in chunks of up to this many words.
    pub chunk_words: usize,
}

impl Tuning {
    /// The usual sizes, for this many lanes. `journal/the-and-check.md` and `journal/layers.md` have
    /// the measurements.
    pub fn for_lanes(lanes: usize) -> Self {
        Self { lanes, couriers: 4, batch_words: 1 << 18, direct_words: 2048, chunk_words: 8192 }
    }

    /// How many channels the [`Transport`](crate::Transport) must provide: the member's own, then
    /// each lane's and its checker's, then each courier's, then each herald's.
    pub fn channels(&self) -> usize {
        1 + 2 * self.lanes + self.couriers + self.heralds()
    }

    /// The number of threads that announce the pieces of a long opening.
    pub(crate) fn heralds(&self) -> usize {
        self.lanes.min(8)
    }

    /// For each channel, how many connections should share its messages. A courier sends megabytes
    /// to one peer at a time, and one TCP stream seldom fills a link.
    pub fn connections(&self) -> Vec<usize> {
        [vec![1; 1 + 2 * self.lanes], vec![self.lanes.min(STRIPES); self.couriers], vec![1; self.heralds()]]
            .concat()
    }

    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let Self { lanes, couriers, batch_words, direct_words, chunk_words } = self;
        [lanes, couriers, batch_words, direct_words, chunk_words]
            .map(|size| (size as u64).to_le_bytes())
            .concat()
    }
}
