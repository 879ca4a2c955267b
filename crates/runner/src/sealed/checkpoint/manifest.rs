//! What a checkpoint consists of on the disk, and how it becomes shares again.

use std::io::{self, ErrorKind};

use gridlock_circuit::Column;
use gridlock_clearing::PartId;
use gridlock_custody::{SealingSeeds, SeedsRef};
use gridlock_protocol::{CIRCUIT, encode};
use gridlock_rules::run::BlobRef;
use gridlock_sharing::Label;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    circuit::Start,
    files::store::{Pin, RunStore},
    links::Wanted,
    sealed::shares,
};

/// Unsealing is divided among threads in pieces of this size.
const TASK_BYTES: usize = 1 << 20;

/// All that a checkpoint consists of. The log holds its hash.
#[derive(Serialize, Deserialize)]
pub struct CheckpointManifest {
    cursor: BlobRef,
    /// The circuit's secret state.
    pub parts: Vec<SealedPart>,
}

/// A part of the circuit's state, under a mask.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedPart {
    /// Its name.
    pub id: PartId,
    bits: usize,
    /// The masked bits.
    pub blob: BlobRef,
    /// Those of the attempt that sealed it.
    pub keys: SeedsRef,
    /// Counts that attempt's checkpoints.
    sealing: u32,
}

/// A checkpoint that the committee has sealed, on its way to the disk.
pub(crate) struct Sealed {
    pub cursor: Vec<u8>,
    pub sealing: u32,
    pub progress: f64,
    /// The parts that the checkpoint before has too.
    pub kept: Vec<PartId>,
    /// The others, each with its length in bits and its blob.
    pub fresh: Vec<(PartId, usize, Vec<u8>)>,
}

/// Names the circuit in a stored cursor. The first circuit's had no head, and began with a number in postcard, which
/// these five bytes cannot be. So neither circuit takes the other's for its own.
fn cursor_head() -> Vec<u8> {
    [&[0xff; 5][..], &CIRCUIT.to_le_bytes()].concat()
}

pub(super) fn label(id: &PartId, sealing: u32) -> Label {
    Label::new("part of a checkpoint", &[&encode(id), &sealing.to_le_bytes()])
}

fn in_pieces(bits: usize, fill: impl Fn(usize, gridlock_sharing::Planes<'_>) + Sync) -> Column {
    let mut column = shares::zeros(bits);
    let bytes = bits.div_ceil(8);
    let lengths = (0..bytes).step_by(TASK_BYTES).map(|offset| TASK_BYTES.min(bytes - offset));
    let pieces = shares::split(&mut column, lengths);
    pieces.into_par_iter().enumerate().for_each(|(i, planes)| fill(i * TASK_BYTES, planes));
    column.clear_tail();
    column
}

impl Sealed {
    /// Syncs it to the disk, and returns its manifest. `before` are the parts of the checkpoint before.
    pub fn write(
        self,
        before: &[SealedPart],
        keys: &SealingSeeds,
        pin: &mut Pin<'_>,
    ) -> io::Result<CheckpointManifest> {
        let mut parts: Vec<_> = before.iter().filter(|part| self.kept.contains(&part.id)).cloned().collect();
        pin.write_seeds(&keys.public, &keys.seeds)?;
        for (id, bits, blob) in self.fresh {
            let blob = pin.write_blob(&blob)?;
            parts.push(SealedPart { id, bits, blob, keys: keys.public.clone(), sealing: self.sealing });
        }
        Ok(CheckpointManifest { cursor: pin.write_blob(&[cursor_head(), self.cursor].concat())?, parts })
    }
}

impl CheckpointManifest {
    /// The files that it refers to, seeds first: fewer servers hold those.
    pub fn files(&self) -> Vec<Wanted> {
        let mut files: Vec<_> =
            self.parts.iter().map(|part| Wanted::Seeds(part.keys.clone().into())).collect();
        files.dedup();
        files.extend(self.parts.iter().map(|part| part.blob).chain([self.cursor]).map(Wanted::Blob));
        files
    }

    /// The cursor, and this server's shares of the parts, unless another [circuit](CIRCUIT) made them.
    pub(crate) fn unseal(&self, store: &RunStore) -> io::Result<Option<Start>> {
        let stored = store.read_blob(self.cursor)?;
        let Some(cursor) = stored.strip_prefix(&cursor_head()[..]) else { return Ok(None) };
        let parts = self.parts.par_iter().map(|part| Ok((part.id.clone(), part.unseal(store)?)));
        Ok(Some(Start::Checkpoint { cursor: cursor.into(), parts: parts.collect::<io::Result<_>>()? }))
    }
}

impl SealedPart {
    /// The label from which its seeds derive its mask.
    pub fn label(&self) -> Label {
        label(&self.id, self.sealing)
    }

    fn unseal(&self, store: &RunStore) -> io::Result<Column> {
        let (seeds, blob) = (store.seeds.read(&self.keys)?, store.read_blob(self.blob)?);
        if blob.len() < self.bits.div_ceil(8) {
            return Err(io::Error::new(ErrorKind::InvalidData, "a part is shorter than its manifest says"));
        }
        let label = self.label();
        Ok(in_pieces(self.bits, |offset, planes| {
            seeds.add_share_at(&label, offset as u64, &blob[offset..][..planes[0].len()], planes);
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use gridlock_sharing::Seed;

    use super::*;

    /// A repeated mask unseals as well as any other, so no run would show it.
    #[test]
    fn no_mask_repeats_between_parts_or_checkpoints() {
        let mask = |(name, step, sealing): (&str, _, _)| {
            Seed::from_bytes([0; 32]).prg(&label(&PartId { name: name.into(), step }, sealing)).words(2)
        };
        assert_eq!(HashSet::from([("a", 1, 1), ("b", 1, 1), ("a", 2, 1), ("a", 1, 2)].map(mask)).len(), 4);
    }
}
