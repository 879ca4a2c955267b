//! Verifies all up to a mark and seals the parts of a checkpoint, while the circuit goes on. Section 6 of
//! `docs/protocol.md` says why that is safe.
//!
//! Each opening costs trips, so the parts are laid end to end and opened in a few large pieces.
//!
//! Each shard opens its own rows of every part, and the first puts the blobs together.

use std::ops::Range;
use std::sync::Arc;

use gridlock_circuit::Column;
use gridlock_kernels::planes::xor;
use gridlock_platform::sync::Mutex;
use gridlock_sharing::{HeldSeeds, Label, planes_of};
use rayon::prelude::*;

use crate::party::Party;
use crate::verified::{Unverified, Verified};
use crate::{Fault, PLANES};

/// About the most that one opening makes public. Preparing it takes three times as much memory.
const OPENING_WORDS: usize = 8 << 20;
/// Work is divided among threads in pieces of this size.
const TASK_BYTES: usize = 1 << 20;

/// A point in the circuit, with some columns as they were there. See [`Member::mark`](crate::Member::mark).
///
/// It owns those columns and takes no others, so nothing that was computed later can be opened on its check.
#[must_use]
pub struct Mark {
    party: Arc<Mutex<Party>>,
    unverified: Unverified,
    parts: Vec<Part>,
    /// For each shard, how many bits it has of each part.
    bits: Vec<Vec<u64>>,
}

/// What one shard has of a part of a checkpoint.
pub struct Part {
    /// That of its mask.
    pub label: Label,
    /// Its rows of the first vector, then of the second, and so on.
    pub own: Arc<Column>,
    /// The whole part is so many vectors of one length, end to end.
    pub vectors: usize,
}

impl From<(Label, Column)> for Part {
    fn from((label, own): (Label, Column)) -> Self {
        Self { label, own: own.into(), vectors: 1 }
    }
}

/// Some bits of one part. They are opened in the words that they have in the whole part, with zeros around them.
struct Task {
    /// The part's place among the others.
    number: usize,
    /// In the whole part.
    bits: Range<usize>,
    /// Where they start in their shard's column.
    own_start: usize,
}

impl Mark {
    pub(crate) fn new(
        party: Arc<Mutex<Party>>,
        unverified: Unverified,
        parts: Vec<Part>,
        bits: Vec<Vec<u64>>,
    ) -> Self {
        Self { party, unverified, parts, bits }
    }

    /// The length of a whole part.
    pub fn bits(&self, part: usize) -> usize {
        self.bits.iter().map(|bits| bits[part] as usize).sum()
    }

    /// Verifies all that came before the mark, and only then gives the first shard the blob of each part. No label may
    /// ever come twice with the same seeds, not even if this fails.
    pub fn seal(self, seeds: &HeldSeeds) -> Result<Vec<Vec<u8>>, Fault> {
        // The next mark is made only after this one's verdict, so marks get the channel in their order.
        let mut party = self.party.lock();
        let tuning = party.tuning;
        let fabric = party.wire.fabric.clone();
        let parts = (0..self.parts.len()).filter(|_| fabric.shard() == 0);
        let mut blobs = Vec::from_iter(parts.map(|part| vec![0_u8; self.bits(part).div_ceil(8)]));
        let mut verified = Verified::establish(&mut party, &mut [], self.unverified, tuning)?;

        let tasks = Vec::from_iter((0..fabric.shards()).map(|shard| tasks(&self.parts, &self.bits, shard)));
        let openings = Vec::from_iter(
            tasks.iter().map(|tasks| Vec::from_iter(openings(tasks, OPENING_WORDS / fabric.shards()))),
        );
        for round in 0..openings.iter().map(Vec::len).max().unwrap_or(0) {
            let tasks = |shard: usize| openings[shard].get(round).copied().unwrap_or_default();
            let own = verified.open(&prepare(tasks(fabric.shard()), &self.parts, seeds))?;
            for (shard, opened) in
                fabric.gather(own).map_err(|_| Fault::ShardLost)?.iter().flatten().enumerate()
            {
                let mut rest: &[u8] = bytemuck::cast_slice(opened);
                for task in tasks(shard) {
                    let bytes = rest.split_off(..8 * task.words().len()).expect("every task was opened");
                    blobs[task.number][8 * task.words().start..]
                        .iter_mut()
                        .zip(bytes)
                        .for_each(|(to, byte)| *to |= byte);
                }
            }
        }
        Ok(blobs)
    }
}

impl Task {
    fn words(&self) -> Range<usize> {
        self.bits.start / 64..self.bits.end.div_ceil(64)
    }
}

fn tasks(parts: &[Part], bits: &[Vec<u64>], shard: usize) -> Vec<Task> {
    let mut tasks = Vec::new();
    for (number, part) in parts.iter().enumerate() {
        // A lone shard's vectors follow each other without a gap.
        let vectors = if bits.len() == 1 { 1 } else { part.vectors };
        let rows =
            |shards: &[Vec<u64>]| shards.iter().map(|bits| bits[number] as usize / vectors).sum::<usize>();
        let own = rows(&bits[shard..=shard]);
        for vector in 0..vectors {
            let start = vector * rows(bits) + rows(&bits[..shard]);
            tasks.extend((0..own).step_by(8 * TASK_BYTES).map(|first| Task {
                number,
                bits: start + first..start + own.min(first + 8 * TASK_BYTES),
                own_start: vector * own + first,
            }));
        }
    }
    tasks
}

/// As few as may be, of about equal size.
fn openings(mut tasks: &[Task], most_words: usize) -> impl Iterator<Item = &[Task]> {
    let all: usize = tasks.iter().map(|task| task.words().len()).sum();
    let each = all.div_ceil(all.div_ceil(most_words).max(1));
    std::iter::from_fn(move || {
        let mut words = 0;
        let begin_in_time = tasks.iter().take_while(|task| {
            words += task.words().len();
            words - task.words().len() < each
        });
        tasks.split_off(..begin_in_time.count()).filter(|tasks| !tasks.is_empty())
    })
}

/// This server's share of the secrets plus their masks. It is zero outside each task's bits.
fn prepare(tasks: &[Task], parts: &[Part], seeds: &HeldSeeds) -> Column {
    let lengths = || tasks.iter().map(|task| 8 * task.words().len());
    let bytes = lengths().sum();
    let mut masked = Column::zeros(PLANES, 8 * bytes);
    let mut rest = planes_of(masked.words_mut(), 0..bytes);
    let cut =
        |length| rest.each_mut().map(|plane| plane.split_off_mut(..length).expect("the lengths add up"));
    (tasks, Vec::from_iter(lengths().map(cut))).into_par_iter().for_each(|(task, mut planes)| {
        let Part { label, own, .. } = &parts[task.number];
        seeds.add_mask(label, 8 * task.words().start as u64, planes.each_mut().map(|plane| &mut **plane));
        let before = task.bits.start % 64;
        let secret = own.window(task.own_start as isize - before as isize, 64 * task.words().len());
        for (plane, bytes) in planes.into_iter().enumerate() {
            let words: &mut [u64] = bytemuck::cast_slice_mut(bytes);
            xor(words, secret.plane(plane));
            words[0] &= u64::MAX << before;
            words[words.len() - 1] &= u64::MAX >> (task.bits.end.wrapping_neg() % 64);
        }
    });
    masked
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use gridlock_sharing::{Seeds, ServerId};

    use super::*;

    /// A bit of a mask that two shards opened would lay the secret bare.
    #[test]
    fn a_shard_masks_from_its_first_bit_to_its_last_and_no_further() {
        let seeds = Seeds::deal().held_by(ServerId::ALL[0]);
        let mask = |shard: usize, sealing: u8| {
            let parts = [Part {
                label: Label::new("a", &[&[sealing]]),
                own: Column::zeros(PLANES, 6).into(),
                vectors: 2,
            }];
            let masks = prepare(&tasks(&parts, &[vec![6], vec![6]], shard), &parts, &seeds);
            masks.words().iter().fold(0, |all, word| all | word)
        };
        let masked = [0, 1].map(|shard| (0..64).fold(0, |all, sealing| all | mask(shard, sealing)));
        assert_eq!(masked, [0b000_111_000_111, 0b111_000_111_000]);
    }

    /// A repeated mask unseals as well as any other, so no run would show it.
    #[test]
    fn no_mask_repeats_between_pieces_shards_or_labels() {
        let (seeds, mut seen) = (Seeds::deal().held_by(ServerId::ALL[0]), HashSet::new());
        let parts = ["a", "b"]
            .map(|name| Part::from((Label::new(name, &[]), Column::zeros(PLANES, 8 * 2 * TASK_BYTES))));
        let bits = vec![vec![8 * 2 * TASK_BYTES as u64; 2]; 2];
        for shard in 0..2 {
            let mask = prepare(&tasks(&parts, &bits, shard), &parts, &seeds);
            assert!(mask.plane(0).as_chunks::<2>().0.iter().step_by(16).all(|&words| seen.insert(words)));
        }
    }
}
