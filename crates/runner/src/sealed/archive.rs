//! The statements that outlive their runs, because their firms have not come back for them.
//!
//! A book's last statement tells all that was set off against it, and nothing else does. So each result
//! comes with an archive of those whose runs are erased, made from the archive before it and from the runs
//! that are about to go. The log holds its hash, so it is copied, repaired and erased like any other file.
//!
//! It is a list of parts in order of run and firm. A part is written again only when a statement leaves it.

use std::io::{self, ErrorKind};

use gridlock_book::FirmTag;
use gridlock_protocol::{RunId, StatementBundle, encode};
use gridlock_rules::run::{BlobRef, RunState};
use serde::{Deserialize, Serialize};

use crate::{
    context::Context,
    files::store::{Pin, RunStore},
    sealed::results,
};

/// A question reads one part whole. Only a part with a single statement holds more than this many bytes.
pub const PART_BYTES: usize = 256 << 10;

type Key = (RunId, FirmTag);

/// Some statements, in order.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Part {
    last: Key,
    statements: usize,
    pub blob: BlobRef,
}

fn key(bundle: &StatementBundle) -> Key {
    (bundle.run(), bundle.slice.firm)
}

pub(crate) fn parts(store: &RunStore, archive: Option<BlobRef>) -> io::Result<Vec<Part>> {
    archive.map_or(Ok(Vec::new()), |archive| store.read_value(archive))
}

/// A statement from the newest archive.
pub(crate) fn statement(
    store: &RunStore,
    state: &RunState,
    wanted: Key,
) -> io::Result<Option<StatementBundle>> {
    let parts = parts(store, state.archive())?;
    let Some(part) = parts.iter().find(|part| wanted <= part.last) else { return Ok(None) };
    let bundles: Vec<StatementBundle> = store.read_value(part.blob)?;
    Ok(bundles.into_iter().find(|bundle| key(bundle) == wanted))
}

/// Syncs the next archive to the disk, unless it is empty. `wanted` is [`gridlock_rules::run::Roster::archived`].
pub(crate) fn write(cx: &Context, mut wanted: &[Key], pin: &mut Pin<'_>) -> io::Result<Option<BlobRef>> {
    if wanted.is_empty() {
        return Ok(None);
    }
    let state = cx.host.state().ok_or(ErrorKind::NotConnected)?;
    let mut next = Vec::new();
    for part in parts(&cx.store, state.archive())? {
        let staying;
        (staying, wanted) = wanted.split_at(wanted.partition_point(|&key| key <= part.last));
        if staying.len() == part.statements {
            next.push(part);
        } else {
            let mut bundles: Vec<StatementBundle> = cx.store.read_value(part.blob)?;
            bundles.retain(|bundle| staying.binary_search(&key(bundle)).is_ok());
            if bundles.len() != staying.len() {
                return Err(missing());
            }
            next.extend(write_part(&bundles, pin)?);
        }
    }

    let (mut bundles, mut bytes) = (Vec::new(), 0);
    for &(run, firm) in wanted {
        let published = state.published().get(&run).ok_or_else(missing)?;
        let bundle = results::statement(&cx.store, published, firm)?.ok_or_else(missing)?;
        let length = encode(&bundle).len();
        if bytes + length > PART_BYTES {
            next.extend(write_part(&std::mem::take(&mut bundles), pin)?);
            bytes = 0;
        }
        bytes += length;
        bundles.push(bundle);
    }
    next.extend(write_part(&bundles, pin)?);
    pin.write_blob(&encode(&next)).map(Some)
}

fn missing() -> io::Error {
    io::Error::new(
        ErrorKind::NotFound,
        "a statement to be archived is neither in the archive nor in a kept run",
    )
}

fn write_part(bundles: &[StatementBundle], pin: &mut Pin<'_>) -> io::Result<Option<Part>> {
    let Some(last) = bundles.last().map(key) else { return Ok(None) };
    Ok(Some(Part { last, statements: bundles.len(), blob: pin.write_blob(&encode(&bundles))? }))
}
