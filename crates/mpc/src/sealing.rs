//! Verifies all up to a mark and seals the parts of a checkpoint, while the circuit goes on. Section 6 of
//! `docs/protocol.md` says why that is safe.
//!
//! Each opening costs trips, so the parts are laid end to end and opened in a few large pieces.
//!
//! Each shard opens its own stretch of every part. Only the first has the seeds, so it makes all masks and gets all blobs.

use std::ops::Range;
use std::sync::Arc;

use gridlock_circuit::Column;
use gridlock_kernels::planes::xor;
use gridlock_platform::sync::Mutex;
use gridlock_sharing::{HeldSeeds, Label, Planes, planes_of};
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
    labels: Vec<Label>,
    /// This shard's stretch of each part.
    stretches: Vec<Column>,
    /// For each shard, the length of each of its stretches.
    bits: Vec<Vec<u64>>,
}

/// Some bits of one part.
struct Task {
    /// The part's place among the others.
    number: usize,
    /// In its shard's stretch.
    words: Range<usize>,
    bits: usize,
    /// In the whole part.
    first_byte: usize,
}

impl Mark {
    pub(crate) fn new(
        party: Arc<Mutex<Party>>,
        unverified: Unverified,
        parts: Vec<(Label, Column)>,
        bits: Vec<Vec<u64>>,
    ) -> Self {
        let (labels, stretches) = parts.into_iter().unzip();
        Self { party, unverified, labels, stretches, bits }
    }

    /// The length of a whole part.
    pub fn bits(&self, part: usize) -> usize {
        self.bits.iter().map(|bits| bits[part] as usize).sum()
    }

    /// Verifies all that came before the mark, and only then returns the blob of each part. No label may ever come twice
    /// with the same seeds, not even if this fails.
    pub fn seal(self, seeds: &HeldSeeds) -> Result<Vec<Vec<u8>>, Fault> {
        let mut blobs =
            Vec::from_iter((0..self.labels.len()).map(|part| vec![0; self.bits(part).div_ceil(8)]));
        self.open(Some(seeds), &mut blobs).map(|()| blobs)
    }

    /// What each other shard does while the first [seals](Mark::seal). Its labels are not used.
    pub fn help_to_seal(self) -> Result<(), Fault> {
        self.open(None, &mut [])
    }

    fn open(self, seeds: Option<&HeldSeeds>, blobs: &mut [Vec<u8>]) -> Result<(), Fault> {
        // The next mark is made only after this one's verdict, so marks get the channel in their order.
        let mut party = self.party.lock();
        let tuning = party.tuning;
        let fabric = party.wire.fabric.clone();
        let mut verified = Verified::establish(&mut party, &mut [], self.unverified, tuning)?;

        let tasks = Vec::from_iter((0..fabric.shards()).map(|shard| tasks(&self.bits, shard)));
        let openings = Vec::from_iter(
            tasks.iter().map(|tasks| Vec::from_iter(openings(tasks, OPENING_WORDS / fabric.shards()))),
        );
        for round in 0..openings.iter().map(Vec::len).max().unwrap_or(0) {
            let tasks = |shard: usize| openings[shard].get(round).copied().unwrap_or_default();
            let of_shard = |shard| {
                masks(tasks(shard), &self.labels, seeds.expect("the first shard has them")).into_words()
            };
            let words = fabric.scatter(of_shard).map_err(|_| Fault::ShardLost)?;
            let mut masked = Column::from_words(PLANES, 64 * words.len() / PLANES, words);
            add_secrets(&mut masked, tasks(fabric.shard()), &self.stretches);
            let opened = fabric.gather(verified.open(&masked)?).map_err(|_| Fault::ShardLost)?;
            for (shard, opened) in opened.iter().flatten().enumerate() {
                let mut rest: &[u8] = bytemuck::cast_slice(opened);
                for task in tasks(shard) {
                    let bytes = task.bits.div_ceil(8);
                    blobs[task.number][task.first_byte..][..bytes].copy_from_slice(&rest[..bytes]);
                    rest = &rest[8 * task.words.len()..];
                }
            }
        }
        Ok(())
    }
}

fn tasks(bits: &[Vec<u64>], shard: usize) -> Vec<Task> {
    let of_part = |(number, &own): (usize, &u64)| {
        let before: usize = bits[..shard].iter().map(|bits| bits[number] as usize).sum();
        assert!(own == 0 || before.is_multiple_of(64), "a stretch begins with a word");
        (0..own as usize).step_by(8 * TASK_BYTES).map(move |first| {
            let bits = (own as usize - first).min(8 * TASK_BYTES);
            Task {
                number,
                words: first / 64..(first + bits).div_ceil(64),
                bits,
                first_byte: (before + first) / 8,
            }
        })
    };
    bits[shard].iter().enumerate().flat_map(of_part).collect()
}

/// As few as may be, of about equal size.
fn openings(mut tasks: &[Task], most_words: usize) -> impl Iterator<Item = &[Task]> {
    let all: usize = tasks.iter().map(|task| task.words.len()).sum();
    let each = all.div_ceil(all.div_ceil(most_words).max(1));
    std::iter::from_fn(move || {
        let mut words = 0;
        let begin_in_time = tasks.iter().take_while(|task| {
            words += task.words.len();
            words - task.words.len() < each
        });
        tasks.split_off(..begin_in_time.count()).filter(|tasks| !tasks.is_empty())
    })
}

/// Each task with its words of a column that has them end to end.
fn pieces<'a>(
    column: &'a mut Column,
    tasks: &'a [Task],
) -> impl ParallelIterator<Item = (&'a Task, Planes<'a>)> {
    let bytes = 8 * column.plane_words();
    let mut rest = planes_of(column.words_mut(), 0..bytes);
    let cut = |task: &Task| {
        rest.each_mut().map(|plane| plane.split_off_mut(..8 * task.words.len()).expect("the lengths add up"))
    };
    (tasks, Vec::from_iter(tasks.iter().map(cut))).into_par_iter()
}

/// This server's share of the masks. It is zero past the end of each part.
fn masks(tasks: &[Task], labels: &[Label], seeds: &HeldSeeds) -> Column {
    let mut masks = Column::zeros(PLANES, tasks.iter().map(|task| 64 * task.words.len()).sum());
    pieces(&mut masks, tasks).for_each(|(&Task { number, bits, first_byte, .. }, planes)| {
        let mut planes = planes.map(|plane| &mut plane[..bits.div_ceil(8)]);
        seeds.add_mask(&labels[number], first_byte as u64, planes.each_mut().map(|plane| &mut **plane));
        planes.into_iter().for_each(|plane| plane[plane.len() - 1] &= u8::MAX >> (bits.wrapping_neg() % 8));
    });
    masks
}

fn add_secrets(masks: &mut Column, tasks: &[Task], stretches: &[Column]) {
    pieces(masks, tasks).for_each(|(task, planes)| {
        for (plane, mask) in planes.into_iter().enumerate() {
            xor(bytemuck::cast_slice_mut(mask), &stretches[task.number].plane(plane)[task.words.clone()]);
        }
    });
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use gridlock_sharing::{Seeds, ServerId};

    use super::*;

    #[test]
    fn a_part_is_masked_up_to_its_last_bit_and_no_further() {
        let seeds = Seeds::deal().held_by(ServerId::ALL[0]);
        let mask = |sealing: u8| {
            let label = Label::new("a", &[&[sealing]]);
            masks(&tasks(&[vec![3]], 0), &[label], &seeds).plane(0)[0]
        };
        assert_eq!((0..64).map(mask).fold(0, |all, mask| all | mask), 0b111);
    }

    /// A repeated mask unseals as well as any other, so no run would show it.
    #[test]
    fn no_mask_repeats_between_pieces_shards_or_labels() {
        let (seeds, mut seen) = (Seeds::deal().held_by(ServerId::ALL[0]), HashSet::new());
        let bits = vec![vec![8 * 2 * TASK_BYTES as u64; 2]; 2];
        let labels = ["a", "b"].map(|name| Label::new(name, &[]));
        for shard in 0..2 {
            let mask = masks(&tasks(&bits, shard), &labels, &seeds);
            assert!(mask.plane(0).as_chunks::<2>().0.iter().step_by(16).all(|&words| seen.insert(words)));
        }
    }
}
