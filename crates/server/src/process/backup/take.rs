//! `gridlock server backup`.

use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use gridlock_protocol::{Charter, QUORUM, RunId, Succession};
use gridlock_runner::blobs_of_results;

use super::books::BookSource;
use super::error::BackupError;
use super::folder::{BLOBS, BOOKS, Folder, Pack};
use super::roots;
use crate::process::dir::{Data, ServerDir};

/// For how long it waits for what a running server may still be fetching.
const PATIENCE: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(250);

impl ServerDir {
    /// Brings the backup in `to` up to the last published run, and gives that. It reads the whole backup through, and
    /// copies what is missing or damaged. The server may be running, and never waits for it. If it fails or is killed,
    /// the backup stays as it was. It also fails if all that it could copy lacks the `published` run, or that run's notices.
    pub fn back_up(&self, to: &Path, published: Option<RunId>) -> Result<RunId, BackupError> {
        self.check_data()?;
        let mut first_failure = None;
        loop {
            let mut books = BookSource::open(self)?;
            let outcome = self.copy_to(&Folder(to.into()), &mut books, published);
            let may_pass = match &outcome {
                Err(BackupError::NoPoint) => self.data(Data::Point).exists() || published.is_some(),
                Err(BackupError::Behind { .. } | BackupError::LacksRoots(_)) => true,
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
    ) -> Result<RunId, BackupError> {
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
        backup.write_charter(&charter)?;
        backup.write_point(&point)?;

        backup.retain(BLOBS, blobs.into_iter().chain([point.message.state]))?;
        backup.retain(BOOKS, packs.iter().map(Pack::name))?;
        let mut lengths = Vec::new();
        for [on_server, in_backup] in roots::folders(&charter, self.key()?.public(), &runs.0, backup) {
            roots::mirror(&on_server, &in_backup, run)?;
            lengths.push(in_backup.join(run.to_string()).metadata().map_or(0, |file| file.len()));
        }
        // Roots are stored a few thousand at a time, and a run without firms has none.
        let has_firms = state.runs().published().get(&run).is_some_and(|it| it.outcome.publication.firms > 0);
        let whole = lengths.iter().copied().fold(has_firms.into(), u64::max);
        let servers_with_roots = lengths.iter().filter(|&&length| length == whole).count();
        match published.filter(|&published| published > run) {
            Some(published) => Err(BackupError::Behind { run, published }),
            None if servers_with_roots < QUORUM => Err(BackupError::LacksRoots(run)),
            None => Ok(run),
        }
    }
}
