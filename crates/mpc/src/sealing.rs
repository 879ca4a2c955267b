//! Verifies all up to a mark and seals the parts of a checkpoint, while the circuit goes on. Section 6 of
//! `docs/protocol.md` says why that is safe.
//!
//! Each opening costs trips, so the parts are laid end to end and opened in a few large pieces.

use std::ops::Range;
use std::sync::Arc;

use gridlock_circuit::Column;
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
    parts: Vec<(Label, Column)>,
}

/// Some words of one part.
struct Task<'a> {
    /// The part's place among the others.
    number: usize,
    part: &'a Column,
    label: &'a Label,
    words: Range<usize>,
}

impl Mark {
    pub(crate) fn new(party: Arc<Mutex<Party>>, unverified: Unverified, parts: Vec<(Label, Column)>) -> Self {
        Self { party, unverified, parts }
    }

    /// Only verifies, for a shard that leaves the sealing to another.
    pub fn verify(self) -> Result<(), Fault> {
        let mut party = self.party.lock();
        let tuning = party.tuning;
        Verified::establish(&mut party, &mut [], self.unverified, tuning).map(drop)
    }

    /// Verifies all that came before the mark, and only then returns the blob of each part. No label may ever come twice
    /// with the same seeds, not even if this fails.
    pub fn seal(self, seeds: &HeldSeeds) -> Result<Vec<Vec<u8>>, Fault> {
        // The next mark is made only after this one's verdict, so marks get the channel in their order.
        let mut party = self.party.lock();
        let tuning = party.tuning;
        let mut verified = Verified::establish(&mut party, &mut [], self.unverified, tuning)?;

        let tasks = Vec::from_iter(
            (0..).zip(&self.parts).flat_map(|(number, (label, part))| tasks(number, part, label)),
        );
        let mut blobs =
            Vec::from_iter(self.parts.iter().map(|(_, part)| Vec::with_capacity(part.len().div_ceil(8))));
        for tasks in openings(&tasks) {
            let opened = verified.open(&prepare(tasks, seeds))?;
            let mut rest: &[u8] = bytemuck::cast_slice(&opened);
            for task in tasks {
                blobs[task.number].extend_from_slice(&rest[..task.bits().div_ceil(8)]);
                rest = &rest[8 * task.words.len()..];
            }
        }
        Ok(blobs)
    }
}

impl Task<'_> {
    fn bits(&self) -> usize {
        self.part.len().min(64 * self.words.end) - 64 * self.words.start
    }
}

fn tasks<'a>(number: usize, part: &'a Column, label: &'a Label) -> impl Iterator<Item = Task<'a>> {
    let words = part.plane_words();
    let task = move |first| Task { number, part, label, words: first..words.min(first + TASK_BYTES / 8) };
    (0..words).step_by(TASK_BYTES / 8).map(task)
}

/// As few as may be, of about equal size.
fn openings<'a>(mut tasks: &'a [Task<'a>]) -> impl Iterator<Item = &'a [Task<'a>]> {
    let all: usize = tasks.iter().map(|task| task.words.len()).sum();
    let each = all.div_ceil(all.div_ceil(OPENING_WORDS).max(1));
    std::iter::from_fn(move || {
        let mut words = 0;
        let begin_in_time = tasks.iter().take_while(|task| {
            words += task.words.len();
            words - task.words.len() < each
        });
        tasks.split_off(..begin_in_time.count()).filter(|tasks| !tasks.is_empty())
    })
}

/// This server's share of the secrets plus their masks. It is zero past the end of each part.
fn prepare(tasks: &[Task], seeds: &HeldSeeds) -> Column {
    let lengths = || tasks.iter().map(|task| 8 * task.words.len());
    let bytes = lengths().sum();
    let mut masked = Column::zeros(PLANES, 8 * bytes);
    let mut rest = planes_of(masked.words_mut(), 0..bytes);
    let cut =
        |length| rest.each_mut().map(|plane| plane.split_off_mut(..length).expect("the lengths add up"));
    (tasks, Vec::from_iter(lengths().map(cut))).into_par_iter().for_each(
        |(task @ Task { part, label, words, .. }, mut planes)| {
            for (plane, share) in planes.iter_mut().enumerate() {
                share.copy_from_slice(bytemuck::cast_slice(&part.plane(plane)[words.clone()]));
            }
            let bits = task.bits();
            let mut planes = planes.map(|plane| &mut plane[..bits.div_ceil(8)]);
            seeds.add_mask(label, 8 * words.start as u64, planes.each_mut().map(|plane| &mut **plane));
            planes
                .into_iter()
                .for_each(|plane| plane[plane.len() - 1] &= u8::MAX >> (bits.wrapping_neg() % 8));
        },
    );
    masked
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use gridlock_sharing::{Seeds, ServerId};

    use super::*;

    #[test]
    fn a_part_is_masked_up_to_its_last_bit_and_no_further() {
        let (seeds, part) = (Seeds::deal().held_by(ServerId::ALL[0]), Column::zeros(PLANES, 3));
        let mask = |sealing: u8| {
            let label = Label::new("a", &[&[sealing]]);
            prepare(&Vec::from_iter(tasks(0, &part, &label)), &seeds).plane(0)[0]
        };
        assert_eq!((0..64).map(mask).fold(0, |all, mask| all | mask), 0b111);
    }

    /// A repeated mask unseals as well as any other, so no run would show it.
    #[test]
    fn no_mask_repeats_between_pieces_or_labels() {
        let (seeds, mut seen) = (Seeds::deal().held_by(ServerId::ALL[0]), HashSet::new());
        let part = Column::zeros(PLANES, 8 * 2 * TASK_BYTES);
        for label in ["a", "b"].map(|name| Label::new(name, &[])) {
            let mask = prepare(&Vec::from_iter(tasks(0, &part, &label)), &seeds);
            assert!(mask.plane(0).as_chunks::<2>().0.iter().step_by(16).all(|&words| seen.insert(words)));
        }
    }
}
