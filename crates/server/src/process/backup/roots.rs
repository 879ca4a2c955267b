//! The roots for notices. A server cannot make them again without seeds, and checks its own when it gets them back.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use gridlock_protocol::{Charter, PublicKey, RunId};
use gridlock_runner::folder_of_roots;

use super::folder::{Folder, ROOTS, copy, files_in};
use crate::process::files::named;

/// Where each server's roots are: in the folder of runs of the server `me`, and in the backup.
pub(super) fn folders(charter: &Charter, me: PublicKey, runs: &Path, backup: &Folder) -> Vec<[PathBuf; 2]> {
    let keys = charter.terms().operators.iter().map(|operator| operator.key);
    keys.map(|key| [folder_of_roots(runs, Some(&key).filter(|&&key| key != me)), backup.path(ROOTS, key)])
        .collect()
}

/// Makes `to` hold the files that `from` has for the runs up to `last`.
pub(super) fn mirror(from: &Path, to: &Path, last: RunId) -> io::Result<()> {
    let run_of = |path: &Path| path.file_name()?.to_str()?.parse().ok().map(RunId);
    let mut kept = Vec::new();
    for source in files_in(from)? {
        if let Some(run) = run_of(&source).filter(|&run| run <= last) {
            let target = to.join(run.to_string());
            if fs::read(&target).ok() != Some(named(&source, fs::read(&source))?) {
                copy(&source, &target)?;
            }
            kept.push(target);
        }
    }
    let mut stale = files_in(to)?.into_iter().filter(|path| !kept.contains(path));
    stale.try_for_each(|path| named(&path, fs::remove_file(&path)))
}
