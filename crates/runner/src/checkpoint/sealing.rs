//! Seals the fresh parts of a checkpoint, while the circuit stands still.
//!
//! Each opening costs trips, and leaves the links idle before and after. So the parts are laid end to end and
//! opened in a few large pieces. One thread prepares the next piece while another opens the last.

use std::{ops::Range, panic::resume_unwind};

use gridlock_circuit::Column;
use gridlock_clearing::PartId;
use gridlock_mpc::{Fault, Member};
use gridlock_platform::sync::channel::rendezvous;
use gridlock_platform::thread;
use gridlock_protocol::encode;
use gridlock_sharing::{HeldSeeds, Label};
use rayon::prelude::*;

use crate::shares;

/// About the most that one opening makes public. Preparing it takes three times as much memory.
const OPENING_WORDS: usize = 16 << 20;
/// Work is divided among threads in pieces of this size.
pub(super) const TASK_BYTES: usize = 1 << 20;

pub(super) fn label(id: &PartId, sealing: u32) -> Label {
    Label::new("part of a checkpoint", &[&encode(id), &sealing.to_le_bytes()])
}

/// Some words of one part.
struct Task<'a> {
    part: &'a Column,
    label: &'a Label,
    words: Range<usize>,
}

/// Returns each part's id, its length in bits, and its blob. `sealing` must never come twice with the same seeds.
pub(crate) fn seal(
    member: &mut Member,
    seeds: &HeldSeeds,
    sealing: u32,
    parts: impl Iterator<Item = (PartId, Column)>,
) -> Result<Vec<(PartId, usize, Vec<u8>)>, Fault> {
    thread::scope(|scope| {
        let (submit, prepared) = rendezvous();
        let opener = scope.spawn(move || {
            member.check()?;
            prepared.map(|masked| member.seal_masked(masked)).collect::<Result<Vec<_>, _>>()
        });
        let parts = Vec::from_iter(parts.map(|(id, part)| (label(&id, sealing), id, part)));
        let tasks = Vec::from_iter(parts.iter().flat_map(|(label, _, part)| tasks(part, label)));
        // If the other thread has stopped, it says why below.
        let _ = openings(&tasks).try_for_each(|tasks| submit.send(prepare(tasks, seeds)));
        drop(submit);
        let lengths = Vec::from_iter(parts.into_iter().map(|(_, id, part)| (id, part.len())));

        let opened = opener.join().unwrap_or_else(|bug| resume_unwind(bug))?;
        let (mut opened, mut rest) = (opened.iter(), &[][..]);
        let mut next = |words: Range<usize>| {
            if rest.is_empty() {
                rest = opened.next().expect("every task was opened");
            }
            bytemuck::cast_slice::<u64, u8>(rest.split_off(..words.len()).expect("and in one piece"))
        };
        let pieces = Vec::from_iter(
            lengths.iter().map(|(_, bits)| Vec::from_iter(task_ranges(bits.div_ceil(64)).map(&mut next))),
        );
        let blob = |((id, bits), pieces): ((PartId, usize), Vec<&[u8]>)| {
            let mut blob = pieces.concat();
            blob.truncate(bits.div_ceil(8));
            (id, bits, blob)
        };
        Ok((lengths, pieces).into_par_iter().map(blob).collect())
    })
}

fn task_ranges(words: usize) -> impl Iterator<Item = Range<usize>> {
    (0..words).step_by(TASK_BYTES / 8).map(move |first| first..words.min(first + TASK_BYTES / 8))
}

fn tasks<'a>(part: &'a Column, label: &'a Label) -> impl Iterator<Item = Task<'a>> {
    task_ranges(part.plane_words()).map(move |words| Task { part, label, words })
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
    let mut masked = shares::zeros(8 * lengths().sum::<usize>());
    (tasks, shares::split(&mut masked, lengths())).into_par_iter().for_each(
        |(Task { part, label, words }, mut planes)| {
            for (plane, share) in planes.iter_mut().enumerate() {
                share.copy_from_slice(bytemuck::cast_slice(&part.plane(plane)[words.clone()]));
            }
            let bits = part.len().min(64 * words.end) - 64 * words.start;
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
        let (seeds, part) = (Seeds::deal().held_by(ServerId::ALL[0]), shares::zeros(3));
        let mask = |sealing| {
            let label = label(&PartId { name: "a".into(), step: 1 }, sealing);
            prepare(&Vec::from_iter(tasks(&part, &label)), &seeds).plane(0)[0]
        };
        assert_eq!((0..64).map(mask).fold(0, |all, mask| all | mask), 0b111);
    }

    /// A repeated mask unseals as well as any other, so no run would show it.
    #[test]
    fn no_mask_repeats_between_pieces_parts_or_checkpoints() {
        let (seeds, mut seen) = (Seeds::deal().held_by(ServerId::ALL[0]), HashSet::new());
        let part = shares::zeros(8 * 2 * TASK_BYTES);
        for (name, step, sealing) in [("a", 1, 1), ("b", 1, 1), ("a", 2, 1), ("a", 1, 2)] {
            let label = label(&PartId { name: name.into(), step }, sealing);
            let mask = prepare(&Vec::from_iter(tasks(&part, &label)), &seeds);
            assert!(mask.plane(0).as_chunks::<2>().0.iter().step_by(16).all(|&words| seen.insert(words)));
        }
    }
}
