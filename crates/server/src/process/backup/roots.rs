//! The roots for notices. A server cannot make them again without seeds, and checks its own when it gets them back.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use gridlock_protocol::{Charter, PublicKey, RunId};
use gridlock_rules::state::State;
use gridlock_runner::folder_of_roots;

use super::folder::{Folder, ROOTS, copy, files_in};
use crate::process::files::named;

/// Where each server's roots are: in the folder of runs of the server `me`, and in the backup.
pub(super) fn folders(charter: &Charter, me: PublicKey, runs: &Path, backup: &Folder) -> Vec<[PathBuf; 2]> {
    let keys = charter.terms().operators.iter().map(|operator| operator.key);
    keys.map(|key| [folder_of_roots(runs, Some(&key).filter(|&&key| key != me)), backup.path(ROOTS, key)])
        .collect()
}

/// Gives `to` the files that `from` has for the runs up to `last`. None gets shorter, since a server that is still copying
/// its roots has only some.
pub(super) fn add(from: &Path, to: &Path, last: RunId) -> io::Result<()> {
    for (run, source) in files_of_runs(from)? {
        let target = to.join(run.to_string());
        if run <= last && length(&source) >= length(&target) {
            update(&source, &target)?;
        }
    }
    Ok(())
}

/// Erases from the backup what retention has ended by `state`. Of an erased run, servers keep the roots of the statements
/// that outlive it.
pub(super) fn prune(folders: &[[PathBuf; 2]], state: &State) -> io::Result<()> {
    let mut with_statements = BTreeSet::new();
    state.firms().values().for_each(|firm| with_statements.extend(state.statements_of(firm)));
    for [on_server, in_backup] in folders {
        let mut files = files_of_runs(in_backup)?;
        files.retain(|(run, _)| !state.runs().published().contains_key(run));
        for (run, target) in files {
            let source = on_server.join(run.to_string());
            if !with_statements.contains(&run) {
                named(&target, fs::remove_file(&target))?;
            } else if source.exists() {
                update(&source, &target)?;
            }
        }
    }
    Ok(())
}

/// It is 0 if the file is missing.
pub(super) fn length(file: &Path) -> u64 {
    file.metadata().map_or(0, |file| file.len())
}

fn files_of_runs(folder: &Path) -> io::Result<Vec<(RunId, PathBuf)>> {
    let with_run = |path: PathBuf| Some((RunId(path.file_name()?.to_str()?.parse().ok()?), path));
    Ok(files_in(folder)?.into_iter().filter_map(with_run).collect())
}

fn update(source: &Path, target: &Path) -> io::Result<()> {
    let is_equal = fs::read(target).ok() == Some(named(source, fs::read(source))?);
    if is_equal { Ok(()) } else { copy(source, target) }
}
