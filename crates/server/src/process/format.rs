//! The version of a server's `data/` as a whole. `docs/upgrade.md` says when it is raised.
//!
//! A server mends whatever it cannot read, by erasing it and asking its peers. So it must know beforehand that no
//! later release has written any of it. The version is the name of an empty file, since contents can rot.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Covers all that has no version of its own, such as the file of the books' seeds, and a result's index, tree and slices.
/// A folder that names no version has the first.
pub(super) const FORMAT: u32 = 1;
const PREFIX: &str = "format-";

/// The latest version that `data` names, if this release lacks it.
pub(super) fn later_version(data: &Path) -> io::Result<Option<u32>> {
    let mut latest = None;
    for entry in fs::read_dir(data)? {
        let name = entry?.file_name();
        latest = latest.max(name.to_str().and_then(|name| name.strip_prefix(PREFIX)?.parse().ok()));
    }
    Ok(latest.filter(|&version| version > FORMAT))
}

/// Names this release's version. Call it before anything is written in that.
pub(super) fn note(data: &Path) -> io::Result<()> {
    File::create(path(data))?;
    File::open(data)?.sync_all()
}

/// The file that names it.
pub(super) fn path(data: &Path) -> PathBuf {
    data.join(format!("{PREFIX}{FORMAT}"))
}
