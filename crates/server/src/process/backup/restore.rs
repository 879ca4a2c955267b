//! `gridlock server restore`. An operator's signature on a restoration says that its server has left every earlier log,
//! holds all files, and knows of no later point.

use std::io;
use std::path::PathBuf;

use futures::executor::block_on;
use gridlock_consensus::log;
use gridlock_protocol::{Charter, Digest, Enactment, Endorsed, Invalid, QUORUM, RestorePoint, RunId, encode};
use gridlock_rules::state::State;
use gridlock_runner::blobs_of_results;

use super::error::BackupError;
use super::folder::{Folder, Pack};
use super::roots;
use crate::books::Record;
use crate::process::dir::{Data, SNAPSHOT_EVERY_BYTES, ServerDir};
use crate::process::error::ServerError;
use crate::store::{Batch, FjallStore, Store};

/// Books are synced once so many bytes wait.
const BATCH_BYTES: usize = 32 << 20;

/// One operator's part in bringing a cooperative back.
pub struct Restore {
    dir: ServerDir,
    charter: Charter,
    backups: Vec<Folder>,
}

impl Restore {
    /// No run closes until the time for signing is over, so that is never longer than this.
    pub const MOST_MINUTES: u64 = 48 * 60;

    /// For the server in `dir`, with the `backups` at hand. It changes nothing.
    pub fn new(dir: &ServerDir, backups: &[PathBuf]) -> Result<Self, BackupError> {
        let (mut charter, backups) = (dir.charter()?, Vec::from_iter(backups.iter().cloned().map(Folder)));
        for backup in &backups {
            let theirs = backup.charter()?;
            for enactment in theirs.enactments().iter().skip(charter.enactments().len()) {
                charter = charter.follow(enactment).map_err(|_| BackupError::Unusable(backup.0.clone()))?;
            }
        }
        Ok(Self { dir: dir.clone(), charter, backups })
    }

    /// The server's own, with the amendments that any backup has.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// A proposal to go on from the newest backup, which can be signed for so many `minutes`.
    pub fn propose(&self, now_ms: i64, minutes: u64) -> Result<Endorsed<Enactment>, BackupError> {
        let (_, point) = self.newest()?.ok_or(BackupError::NoPoint)?;
        let first_run = RunId(RunId::of_minute(now_ms).0 + minutes).max(self.least_first_run(point));
        Ok(Endorsed::new(log::restoration(&self.charter, point, first_run)))
    }

    /// How many signatures the proposal lacks.
    pub fn missing_signatures(&self, proposal: &Endorsed<Enactment>) -> Result<usize, BackupError> {
        match proposal.verify(&self.charter, QUORUM) {
            _ if self.is_in_force(proposal) => Ok(0),
            Ok(_) => Ok(0),
            Err(Invalid::TooFewSignatures { got, needed }) => Ok(needed - got),
            Err(_) => Err(BackupError::OtherProposal),
        }
    }

    /// Whether the proposal still waits for this operator.
    pub fn is_to_sign(&self, proposal: &Endorsed<Enactment>) -> Result<bool, BackupError> {
        let me = self.charter.server_with(&self.dir.key()?.public());
        Ok(self.missing_signatures(proposal)? > 0 && proposal.signatures.iter().all(|it| Some(it.0) != me))
    }

    /// Sets the server's data aside, gives it the first state and all files, and then signs. Nothing is changed unless
    /// the proposal and the whole backup are in order. `now_ms` reads the clock.
    pub fn sign(
        &self,
        proposal: &mut Endorsed<Enactment>,
        now_ms: impl Fn() -> i64,
    ) -> Result<(), BackupError> {
        let (key, _lock) = (self.dir.key()?, self.dir.lock()?);
        let first_run = proposal.message.open_run;
        let check_the_clock = || {
            let ahead = first_run.0.saturating_sub(RunId::of_minute(now_ms()).0);
            (1..=Self::MOST_MINUTES + 1).contains(&ahead).then_some(()).ok_or(BackupError::NotNow(first_run))
        };
        check_the_clock()?;
        let (backup, point) = self.backup_for(&proposal.message)?;
        let mut signed = proposal.clone();
        signed
            .endorse(&self.charter, &key)
            .map_err(|_| ServerError::NotInCharter(self.dir.charter_path()))?;

        let enacted = self.charter.enactments().iter().chain([&*proposal]).map(|it| it.message.clone());
        let restored = self.charter.as_enacted(&Vec::from_iter(enacted));
        let state = backup.state(&point)?.restored(&restored).ok_or(BackupError::OtherProposal)?;
        let (blobs, packs) =
            (blobs_of_results(state.runs(), |it| backup.read_blob(it))?, Pack::all_of(&state));
        blobs.iter().try_for_each(|&blob| backup.check_blob(blob))?;
        packs.iter().try_for_each(|pack| backup.check_pack(pack))?;

        self.dir.set_all_aside()?;
        self.install_files(backup, &blobs, &packs)?;
        let runs = self.dir.data(Data::Runs);
        for [on_server, in_backup] in roots::folders(&self.charter, key.public(), &runs, backup) {
            roots::mirror(&in_backup, &on_server, point.run)?;
        }
        self.dir.store_charter(&self.charter)?;
        self.install_log(&restored, &state, check_the_clock)?;
        *proposal = signed;
        Ok(())
    }

    /// Has the server start under a proposal that five have signed. One that has not signed then catches up from those.
    pub fn finish(&self, proposal: &Endorsed<Enactment>) -> Result<(), BackupError> {
        let charter = match self.is_in_force(proposal) {
            true => self.charter.clone(),
            false => self.charter.follow(proposal).map_err(|_| BackupError::OtherProposal)?,
        };
        self.dir.check_data().or_else(|_| self.dir.recover())?;
        Ok(self.dir.store_charter(&charter)?)
    }

    fn is_in_force(&self, proposal: &Endorsed<Enactment>) -> bool {
        self.charter.enactments().iter().any(|it| it.message == proposal.message)
    }

    /// Firms may know the numbers of an earlier restoration, even if that had no run.
    fn least_first_run(&self, point: RestorePoint) -> RunId {
        self.charter.gaps().map(|gap| gap.before).fold(point.run.next(), RunId::max).next()
    }

    fn newest(&self) -> Result<Option<(&Folder, RestorePoint)>, BackupError> {
        let checked = |backup| {
            let point = Folder::point(backup)?.check(&self.charter).copied();
            Ok((backup, point.map_err(|_| BackupError::Unusable(backup.0.clone()))?))
        };
        let points = self.backups.iter().rev().map(checked).collect::<Result<Vec<_>, BackupError>>()?;
        Ok(points.into_iter().max_by_key(|(_, point)| point.run))
    }

    /// Fails unless the proposal is just what this operator would have made, but for the time.
    fn backup_for(&self, proposal: &Enactment) -> Result<(&Folder, RestorePoint), BackupError> {
        let proposed = proposal.restores.0.ok_or(BackupError::OtherProposal)?;
        let newest = self.newest()?;
        let on_disk = Folder(self.dir.data(Data::Point)).point().ok();
        let on_disk = on_disk.and_then(|point| point.check(&self.charter).copied().ok());
        let known = newest.map(|(_, point)| point).into_iter().chain(on_disk).map(|point| point.run).max();
        if let Some(known) = known.filter(|&known| known > proposed.run) {
            return Err(BackupError::NotTheNewest { proposed: proposed.run, known });
        }
        let found =
            newest.filter(|&(_, point)| point == proposed).ok_or(BackupError::LacksBackup(proposed.run))?;
        let is_ours = *proposal == log::restoration(&self.charter, proposed, proposal.open_run)
            && proposal.open_run >= self.least_first_run(proposed);
        is_ours.then_some(found).ok_or(BackupError::OtherProposal)
    }

    fn install_files(&self, backup: &Folder, blobs: &[Digest], packs: &[Pack]) -> Result<(), BackupError> {
        let runs = Folder(self.dir.data(Data::Runs));
        blobs.iter().try_for_each(|&blob| runs.take_blob(backup, blob))?;
        let store = self.dir.open_books().map_err(ServerError::from)?;
        let write = |batch| block_on(store.write(batch)).map_err(io::Error::other);
        let (mut batch, mut bytes) = (Batch::default(), 0);
        for pack in packs {
            backup.read_pack(pack, |key, contents| {
                bytes += contents.len();
                batch.0.push((Record::Contents.of(key), Some(contents)));
                if bytes >= BATCH_BYTES {
                    bytes = 0;
                    write(std::mem::take(&mut batch))?;
                }
                Ok(())
            })?;
        }
        Ok(write(batch)?)
    }

    /// The empty record of votes comes last, and only in time: with it a server votes without being readmitted.
    fn install_log(
        &self,
        restored: &Charter,
        state: &State,
        check_the_clock: impl Fn() -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        let store = FjallStore::open(&self.dir.data(Data::Log)).map_err(ServerError::from)?;
        block_on(log::store_first_state(&store, restored, &encode(state), SNAPSHOT_EVERY_BYTES))
            .map_err(ServerError::from)?;
        check_the_clock()?;
        Ok(block_on(log::found(&store)).map_err(ServerError::from)?)
    }
}
