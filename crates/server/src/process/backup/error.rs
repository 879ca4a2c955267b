//! Why a backup or a restore has failed.

use std::io;
use std::path::PathBuf;

use gridlock_protocol::RunId;
use gridlock_rules::pledge::Bound;

use crate::process::error::ServerError;

/// Why a backup or a restore has failed.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// The server has no restore point.
    #[error(
        "there is nothing to back up yet. This server must first see a run published, under a charter of version 4 or \
         later, and get four peers' signatures on its state"
    )]
    NoPoint,
    /// The server has no point of the newest run.
    #[error(
        "the backup now has run {run}, but run {published} is published. Try again once this server has caught up"
    )]
    Behind {
        /// What the backup has.
        run: RunId,
        /// What it lacks.
        published: RunId,
    },
    /// Three peers have another point, and not of an earlier run.
    #[error(
        "the backup now has run {0}, but three peers have a later run, a replaced key or a suspension that it lacks. Try \
         again once this server has caught up"
    )]
    Superseded(RunId),
    /// Servers make no point between a restoration and the next publication.
    #[error(
        "the backup now has run {0}, as it was before the restore. Keys that were replaced since then can be backed up only \
         once the next run is published"
    )]
    BeforeTheRestore(RunId),
    /// No firm could give notice of the run after a restore.
    #[error(
        "the backup now has run {0}, but not the five servers' roots that its notices take. Try again once five servers serve"
    )]
    LacksRoots(RunId),
    /// The folder has a backup that this one must not replace.
    #[error("{} has a later backup, or another cooperative's. It was left as it is", .0.display())]
    Occupied(PathBuf),
    /// A backup does not verify.
    #[error(
        "{} is not a backup of this cooperative that five servers have signed, or a restore has given its run up",
        .0.display()
    )]
    Unusable(PathBuf),
    /// This operator knows of a later run than the one to restore.
    #[error(
        "the restore would go back to run {proposed}, but a later backup of run {known} can be had. Give the others that backup, and make a \
         new proposal from it. If only this server's own disk has it, run `gridlock server backup` first"
    )]
    NotTheNewest {
        /// The run of the point to restore.
        proposed: RunId,
        /// That of a later point.
        known: RunId,
    },
    /// The proposal is for a backup that this operator lacks.
    #[error("the proposal is for a backup of run {0}: get a copy of that, and name it with a further --from")]
    LacksBackup(RunId),
    /// The proposal is not what this operator would have made.
    #[error("the proposal was altered, or is for another state of the charter: compare your charters")]
    OtherProposal,
    /// What this operator has signed or started rules the proposal out.
    #[error(
        "nothing was changed: {0}. If the cooperative is still to be restored, make a new proposal on this server, or on another in five minutes"
    )]
    Bound(#[from] Bound),
    /// The proposal's first run is not in the near future.
    #[error(
        "this proposal can be signed only in the two days before {}: check this machine's clock and the proposer's, or make a new one",
        .0.minute()
    )]
    NotNow(RunId),
    /// A file cannot be read or written, or is damaged. The message names it.
    #[error(transparent)]
    File(#[from] io::Error),
    /// The server's folder cannot be used.
    #[error(transparent)]
    Server(#[from] ServerError),
}
