//! `gridlock server backup`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use gridlock_protocol::{Charter, QUORUM, RunId, Succession};
use gridlock_runner::blobs_of_results;

use super::books::BookSource;
use super::error::BackupError;
use super::folder::{BLOBS, BOOKS, Folder, Pack};
use super::{peers, roots};
use crate::process::dir::{Data, ServerDir};

/// For how long it waits for what a running server may still be fetching.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(250);

/// What a backup has.
pub struct BackedUp {
    /// The last run.
    pub run: RunId,
    /// Whether five servers know no later run, key or suspension. Too few may have answered.
    pub is_checked: bool,
}

impl ServerDir {
    /// Brings the backup in `to` up to the last published run. It reads the whole backup through, and copies what is
    /// missing or damaged. The server may be running, and never waits for it. Nothing is written to its folder. If this
    /// fails or is killed, the backup loses nothing. It also fails if all that it could copy lacks the `published` run, or
    /// that run's notices, or what the peers have.
    pub fn back_up(&self, to: &Path, published: Option<RunId>) -> Result<BackedUp, BackupError> {
        self.check_data()?;
        let mut first_failure = None;
        loop {
            let mut books = BookSource::open(self)?;
            let outcome = self.copy_to(&Folder(to.into()), &mut books, published);
            let may_pass = match &outcome {
                Err(BackupError::NoPoint) => self.data(Data::Point).exists() || published.is_some(),
                Err(BackupError::Behind { .. } | BackupError::Superseded(_) | BackupError::LacksRoots(_)) => {
                    true
                }
                Err(BackupError::File(error)) => {
                    matches!(
                        error.kind(),
                        ErrorKind::NotFound | ErrorKind::InvalidData | ErrorKind::BrokenPipe
                    )
                }
                _ => false,
            };
            let is_running = matches!(books, BookSource::Running(_));
            if !(may_pass && is_running)
                || first_failure.get_or_insert_with(Instant::now).elapsed() > PATIENCE
            {
                return outcome;
            }
            std::thread::sleep(PAUSE);
        }
    }

    fn copy_to(
        &self,
        backup: &Folder,
        books: &mut BookSource,
        published: Option<RunId>,
    ) -> Result<BackedUp, BackupError> {
        let (own, runs, charter) =
            (Folder(self.data(Data::Point)), Folder(self.data(Data::Runs)), self.charter()?);
        let point =
            own.point().ok().filter(|point| point.check(&charter).is_ok()).ok_or(BackupError::NoPoint)?;
        let (run, _lock) = (point.message.run, backup.lock()?);
        let old = backup.point().ok();
        let run_under = |charter| Some(old.as_ref()?.check(charter).ok()?.run);
        // A charter with a wrong bit may pass for another cooperative's, but no point verifies under it.
        let theirs = backup.charter().ok();
        let is_to_stay = |theirs| match Charter::compare(theirs, &charter) {
            Succession::Ahead => true,
            _ => theirs.id() != charter.id() && run_under(theirs).is_some(),
        };
        if theirs.as_ref().is_some_and(is_to_stay) || run_under(&charter) > Some(run) {
            return Err(BackupError::Occupied(backup.0.clone()));
        }

        backup.take_blob(&own, point.message.state)?;
        let state = backup.state(&point.message)?;
        if state.enactments().len() > charter.enactments().len() {
            return Err(BackupError::NoPoint);
        }
        let blobs = blobs_of_results(state.runs(), |manifest| {
            backup.take_blob(&runs, manifest).and_then(|()| backup.read_blob(manifest))
        })?;
        blobs.iter().try_for_each(|&blob| backup.take_blob(&runs, blob))?;
        let packs = Pack::all_of(&state);
        packs.iter().try_for_each(|pack| backup.take_pack(pack, |key| books.contents(key)))?;
        let folders = roots::folders(&charter, self.key()?.public(), &runs.0, backup);
        folders.iter().try_for_each(|[on_server, in_backup]| roots::add(on_server, in_backup, run))?;
        backup.write_charter(&charter)?;
        backup.write_point(&point)?;

        backup.retain(BLOBS, blobs.into_iter().chain([point.message.state]))?;
        backup.retain(BOOKS, packs.iter().map(Pack::name))?;
        roots::prune(&folders, &state)?;
        let length = |[_, in_backup]: &[PathBuf; 2]| roots::length(&in_backup.join(run.to_string()));
        let lengths = Vec::from_iter(folders.iter().map(length));
        // Roots are stored a few thousand at a time, and a run without firms has none.
        let has_firms = state.runs().published().get(&run).is_some_and(|it| it.outcome.publication.firms > 0);
        let whole = lengths.iter().copied().fold(has_firms.into(), u64::max);
        let servers_with_roots = lengths.iter().filter(|&&length| length == whole).count();
        if let Some(published) = published.filter(|&published| published > run) {
            return Err(BackupError::Behind { run, published });
        }
        if servers_with_roots < QUORUM {
            return Err(BackupError::LacksRoots(run));
        }
        let is_checked = peers::confirm(point.message, &peers::points(self, &charter)?)?;
        if charter.gaps().any(|gap| gap.after >= run) {
            return Err(BackupError::BeforeTheRestore(run));
        }
        Ok(BackedUp { run, is_checked })
    }
}
