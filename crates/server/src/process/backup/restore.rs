//! `gridlock server restore`. An operator's signature on a proposal says that its server has left every earlier log, holds
//! all files, and knows of no later point. [`Pledge`] has the rules by which rival proposals are signed and started.

use std::cmp::Reverse;
use std::io;
use std::path::PathBuf;

use futures::executor::block_on;
use gridlock_consensus::log;
use gridlock_protocol::{
    Charter, Digest, Endorsed, Gap, Invalid, QUORUM, RestorePoint, RestoreProposal, RunId, Succession, encode,
};
use gridlock_rules::pledge::Pledge;
use gridlock_rules::state::State;
use gridlock_runner::blobs_of_results;
use serde::{Deserialize, Serialize};

use super::error::BackupError;
use super::folder::{Folder, Pack};
use super::roots;
use crate::books::Record;
use crate::process::dir::{Data, SNAPSHOT_EVERY_BYTES, ServerDir};
use crate::process::error::ServerError;
use crate::store::{Batch, FjallStore, Store};

/// Books are synced once so many bytes wait.
const BATCH_BYTES: usize = 32 << 20;
/// A round may be so far ahead of the signer's clock. It then signs no other operator's proposal for as long.
const MOST_MS_AHEAD: u64 = 5 * 60_000;

/// The file that goes from operator to operator.
#[derive(Clone, Serialize, Deserialize)]
pub struct Proposal {
    #[serde(flatten)]
    signed: Endorsed<RestoreProposal>,
    /// An earlier one with five signatures, which a server has started and which has no certificate.
    base: Option<Endorsed<RestoreProposal>>,
}

impl Proposal {
    /// What it skips.
    pub fn gap(&self) -> Result<Gap, BackupError> {
        self.signed.message.restorations.last().and_then(|it| it.gap()).ok_or(BackupError::OtherProposal)
    }
}

/// One operator's part in bringing a cooperative back.
pub struct Restore {
    dir: ServerDir,
    charter: Charter,
    backups: Vec<Folder>,
}

impl Restore {
    /// No run closes until the time for signing is over, so that is never longer than this.
    pub const MOST_MINUTES: u64 = 48 * 60;

    /// For the server in `dir`, with the `backups` at hand. It changes nothing. `follow` is given the server's charter with
    /// the amendments that any backup has, and adds those that running servers know.
    pub fn new(
        dir: &ServerDir,
        backups: &[PathBuf],
        follow: impl FnOnce(Charter) -> Charter,
    ) -> Result<Self, BackupError> {
        let (mut charter, backups) = (dir.charter()?, Vec::from_iter(backups.iter().cloned().map(Folder)));
        for theirs in backups.iter().filter_map(|backup| backup.charter().ok()) {
            if theirs.compare(&charter) == Succession::Ahead {
                let mut later = theirs.enactments().iter().skip(charter.enactments().len());
                charter = later.try_fold(charter.clone(), |it, next| it.follow(next)).unwrap_or(charter);
            }
        }
        Ok(Self { dir: dir.clone(), charter: follow(charter), backups })
    }

    /// The newest that has all certificates.
    pub fn charter(&self) -> &Charter {
        &self.charter
    }

    /// A proposal to go on from the newest backup, which can be signed for so many `minutes`.
    pub fn propose(&self, now_ms: i64, minutes: u64) -> Result<Proposal, BackupError> {
        let pledge = self.dir.pledge()?;
        let charter = pledge.charter(&self.charter);
        let point = self.points(&charter)?.first().ok_or(BackupError::NoPoint)?.1;
        let first_run = RunId(RunId::of_minute(now_ms).0 + minutes).max(least_first_run(&charter, point));
        let round = pledge.next_round().max(now_ms.unsigned_abs());
        let open = charter.enactments().iter().skip(self.charter.enactments().len());
        let restorations = open
            .map(|it| it.message.clone())
            .chain([log::restoration(&charter, point, first_run).in_round(round)]);
        let signed = Endorsed::new(RestoreProposal { round, restorations: restorations.collect() });
        Ok(Proposal { signed, base: pledge.lock(&self.charter).cloned() })
    }

    /// How many signatures the proposal lacks.
    pub fn missing_signatures(&self, proposal: &Proposal) -> Result<usize, BackupError> {
        match proposal.signed.verify(&self.charter, QUORUM) {
            _ if self.is_in_force(proposal)? => Ok(0),
            Ok(_) => Ok(0),
            Err(Invalid::TooFewSignatures { got, needed }) => Ok(needed - got),
            Err(_) => Err(BackupError::OtherProposal),
        }
    }

    /// Whether the restored log has certified it.
    pub fn is_in_force(&self, proposal: &Proposal) -> Result<bool, BackupError> {
        Ok(self.charter.under(&proposal.signed.message).ok_or(BackupError::OtherProposal)?.is_certified())
    }

    /// Whether this operator's signature is of use. A sixth one is, since five of the signers must start.
    pub fn is_to_sign(&self, proposal: &Proposal) -> Result<bool, BackupError> {
        let me = self.charter.server_with(&self.dir.key()?.public());
        Ok(!self.is_in_force(proposal)? && proposal.signed.signatures.iter().all(|it| Some(it.0) != me))
    }

    /// Whether [`Self::finish`] would bind the server to it.
    pub fn is_to_start(&self, proposal: &Proposal) -> Result<bool, BackupError> {
        let (pledge, message) = (self.dir.pledge()?, &proposal.signed.message);
        let has_started = pledge.lock(&self.charter).is_some_and(|it| it.message == *message);
        Ok(pledge.holds(message) && !has_started && !self.is_in_force(proposal)?)
    }

    /// Sets the server's data aside, gives it the first state and all files, and then signs. Nothing is changed unless
    /// the proposal and a whole backup are in order. `now_ms` reads the clock.
    pub fn sign(&self, proposal: &mut Proposal, now_ms: impl Fn() -> i64) -> Result<(), BackupError> {
        let (key, _lock) = (self.dir.key()?, self.dir.lock()?);
        let mut signed = proposal.signed.clone();
        signed
            .endorse(&self.charter, &key)
            .map_err(|_| ServerError::NotInCharter(self.dir.charter_path()))?;
        let mut pledge = self.dir.pledge()?;
        if !pledge.holds(&signed.message) || self.dir.check_data().is_err() {
            self.install(proposal, &pledge, now_ms)?;
            pledge.sign(&signed.message);
            self.dir.store_pledge(&pledge)?;
        }
        proposal.signed = signed;
        Ok(())
    }

    /// Prepares the server for a proposal that five have signed. If it is one of them, it starts the new log. Any other
    /// waits for the certificate, and then catches up.
    pub fn finish(&self, proposal: &Proposal) -> Result<(), BackupError> {
        if self.dir.check_data().is_err()
            || self.dir.pledge()?.is_replaced_by(&self.charter, &proposal.signed.message)
        {
            self.dir.recover()?;
        } else if self.is_to_start(proposal)? {
            let _lock = self.dir.lock()?;
            let mut pledge = self.dir.pledge()?;
            pledge.start(&proposal.signed);
            self.dir.store_pledge(&pledge)?;
        }
        Ok(self.dir.store_charter(&self.charter)?)
    }

    fn install(
        &self,
        proposal: &Proposal,
        pledge: &Pledge,
        now_ms: impl Fn() -> i64,
    ) -> Result<(), BackupError> {
        let (message, first_run) = (&proposal.signed.message, proposal.gap()?.before);
        let check_the_clock = || {
            let ahead = |minute: RunId| minute.0.saturating_sub(RunId::of_minute(now_ms()).0);
            let is_now = (1..=Self::MOST_MINUTES + 1).contains(&ahead(first_run))
                && message.round <= now_ms().unsigned_abs() + MOST_MS_AHEAD;
            is_now.then_some(()).ok_or(BackupError::NotNow(first_run))
        };
        check_the_clock()?;
        let base = proposal.base.as_ref().map(|base| base.verify(&self.charter, QUORUM));
        let base = base.transpose().map_err(|_| BackupError::OtherProposal)?;
        let under = |proposal| self.charter.under(proposal).ok_or(BackupError::OtherProposal);
        let (before, restored) = (base.map_or(Ok(self.charter.clone()), under)?, under(message)?);
        let base_round = base.filter(|_| !before.is_certified()).map(|base| base.round);
        pledge.check(&self.charter, message.round, base_round)?;
        let point = proposed_point(&before, &restored, message.round)?;
        let backups = self.backups_of(point, &pledge.charter(&self.charter))?;

        let check = |backup: &'_ Folder| {
            let at_the_point = backup.state(&point)?;
            let packs = Pack::all_of(&at_the_point);
            let state = at_the_point.restored(&restored).ok_or(BackupError::OtherProposal)?;
            let blobs = blobs_of_results(state.runs(), |it| backup.read_blob(it))?;
            blobs.iter().try_for_each(|&blob| backup.check_blob(blob))?;
            packs.iter().try_for_each(|pack| backup.check_pack(pack))?;
            Ok::<_, BackupError>((backup.clone(), state, blobs, packs))
        };
        let lacking = Err(BackupError::LacksBackup(point.run));
        let (backup, state, blobs, packs) =
            backups.iter().fold(lacking, |intact, backup| intact.or_else(|_| check(backup)))?;

        self.dir.set_all_aside()?;
        self.install_files(&backup, &state, &blobs, &packs)?;
        let (runs, me) = (self.dir.data(Data::Runs), self.dir.key()?.public());
        let add_roots = |backup: &Folder| {
            let folders = roots::folders(&self.charter, me, &runs, backup);
            folders.iter().try_for_each(|[on_server, in_backup]| roots::add(in_backup, on_server, point.run))
        };
        // No hash names them, so an intact backup may lack some that another has.
        backups.iter().for_each(|other| _ = add_roots(other));
        add_roots(&backup)?;
        self.dir.store_charter(&self.charter)?;
        self.install_log(&restored, &state, check_the_clock)
    }

    /// Those of the backups, newest first. One that cannot be read is passed over, unless there is no other.
    fn points(&self, charter: &Charter) -> Result<Vec<(&Folder, RestorePoint)>, BackupError> {
        let (mut points, mut failure) = (Vec::new(), None);
        for backup in &self.backups {
            match backup.point().map(|point| point.check(charter).copied()) {
                Ok(Ok(point)) => points.push((backup, point)),
                Ok(Err(_)) => failure = Some(BackupError::Unusable(backup.0.clone())),
                Err(error) if !backup.0.is_dir() => return Err(error.into()),
                Err(error) => failure = Some(error.into()),
            }
        }
        points.sort_by_cached_key(|&(backup, point)| Reverse(age_of(backup, point)));
        failure.filter(|_| points.is_empty()).map_or(Ok(points), Err)
    }

    /// Fails if this operator knows a later point. Only what it has itself started, and so has in its `charter`, gives a run
    /// up: liars can finish any dropped proposal, and make it the base of theirs.
    fn backups_of(&self, proposed: RestorePoint, charter: &Charter) -> Result<Vec<&Folder>, BackupError> {
        let points = self.points(charter)?;
        let own = Folder(self.dir.data(Data::Point));
        let on_disk = own.point().ok().and_then(|point| Some((&own, *point.check(charter).ok()?)));
        let ages = Vec::from_iter(
            points.iter().copied().chain(on_disk).map(|(folder, point)| (age_of(folder, point), point)),
        );
        let of_proposed = ages.iter().filter(|it| it.1 == proposed).map(|it| it.0).max();
        let is_later = |age: &Age| of_proposed.map_or(age.0 > proposed.run, |proposed| *age > proposed);
        if let Some((known, _)) = ages.iter().map(|it| it.0).max().filter(is_later) {
            return Err(BackupError::NotTheNewest { proposed: proposed.run, known });
        }
        Ok(points.into_iter().filter(|it| it.1 == proposed).map(|it| it.0).collect())
    }

    fn install_files(
        &self,
        backup: &Folder,
        state: &State,
        blobs: &[Digest],
        packs: &[Pack],
    ) -> Result<(), BackupError> {
        let runs = Folder(self.dir.data(Data::Runs));
        blobs.iter().try_for_each(|&blob| runs.take_blob(backup, blob))?;
        let store = self.dir.open_books().map_err(ServerError::from)?;
        let write = |batch| block_on(store.write(batch)).map_err(io::Error::other);
        let (mut batch, mut bytes) = (Batch::default(), 0);
        for pack in packs {
            backup.read_pack(pack, |key, contents| {
                if state.firm(key.0).ok().and_then(|firm| firm.book(key.1)).is_none() {
                    return Ok(());
                }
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

/// Fails unless this operator would have gone from the one charter to the other too, but for the time.
fn proposed_point(before: &Charter, restored: &Charter, round: u64) -> Result<RestorePoint, BackupError> {
    let proposal = &restored.enactments().last().ok_or(BackupError::OtherProposal)?.message;
    let is_ours = |&point: &RestorePoint| {
        *proposal == log::restoration(before, point, proposal.open_run).in_round(round)
            && proposal.open_run >= least_first_run(before, point)
            && before.gaps().all(|gap| !gap.contains(point.run))
    };
    proposal.restores.0.filter(is_ours).ok_or(BackupError::OtherProposal)
}

/// Firms may know the numbers of an earlier restoration, even if that had no run.
fn least_first_run(charter: &Charter, point: RestorePoint) -> RunId {
    charter.gaps().map(|gap| gap.before).fold(point.run.next(), RunId::max).next()
}

/// Later points have the greater: their run, and [what has happened since](State::keys_replaced_and_firms_suspended).
type Age = (RunId, Option<(u64, usize)>);

fn age_of(folder: &Folder, point: RestorePoint) -> Age {
    (point.run, folder.state(&point).ok().map(|state| state.keys_replaced_and_firms_suspended()))
}
