//! What must hold of an honest runner's files.

use std::collections::BTreeMap;
use std::fs;

use bytes::Bytes;
use gridlock_protocol::decode;
use gridlock_rules::run::{BlobRef, Outcome, Roster, RunEntry, RunStage, RunState, Vote};
use gridlock_rules::state::State;
use gridlock_runner::{CheckpointManifest, ResultManifest, Wanted};

use super::Process;
use crate::disk::DiskState;

impl Process {
    /// A server at rest has every file that the log refers to, whole and synced, and no other. A removal need not
    /// be synced, but the overwriting of seeds must be.
    pub fn has_the_right_files(&self) -> bool {
        let (Some(runner), state) = (self.runner(), self.node.core.replica.runs.read().clone()) else {
            return false;
        };
        let manifests = state.artifacts().into_iter().map(|artifact| Wanted::Blob(artifact.manifest()));
        let due: BTreeMap<_, _> =
            manifests.chain(runner.files(&state)).map(|file| (name_of(&file), file)).collect();
        let disk = self.disk.lock().clone();
        let is_stale_seed = |(name, bytes): (&Vec<u8>, &Bytes)| {
            name.starts_with(b"keys/") && !due.contains_key(str::from_utf8(name).unwrap()) && !is_zero(bytes)
        };
        runner.holds_all()
            && self.files.names().iter().eq(due.keys())
            && due.values().all(|file| is_whole(&disk, file))
            && !disk.records.iter().any(is_stale_seed)
    }

    /// A vote says that files would survive a power cut. Notes which, for [`Self::check_attested_files`].
    pub(super) fn check_vote(&self, vote: &Vote) {
        let Some(manifest) = attested_by(vote) else { return };
        let mut disk = self.disk.lock();
        // A part that an earlier committee sealed may have rotted since it was read.
        if disk.has_rotted || disk.attested.contains_key(&manifest.digest) {
            return;
        }
        let bytes = disk.records.get(name_of(&Wanted::Blob(manifest)).as_bytes());
        let bytes = bytes.expect("a manifest is synced before the vote");
        let files = match vote {
            Vote::Finish(outcome) => files_of(outcome, &decode(bytes).unwrap()),
            _ => decode::<CheckpointManifest>(bytes).unwrap().files(),
        };
        assert!(files.iter().all(|file| is_whole(&disk, file)), "server {} voted before it synced", self.me);
        disk.attested
            .insert(manifest.digest, files.iter().chain([&Wanted::Blob(manifest)]).map(name_of).collect());
    }

    /// Two attempts may write different bits under one id. So a checkpoint's parts are its own attempt's, or come from
    /// the checkpoint before it in the log, and never from one that did not count.
    pub(super) fn check_lineage(&self, entry: &RunEntry) {
        let runs = self.node.core.replica.runs.read().clone();
        let (Vote::Checkpoint { checkpoint, .. }, Some(active)) = (&entry.vote, runs.active()) else {
            return;
        };
        if active.run != entry.run
            || active.next_checkpoint() != checkpoint.number
            || self.disk.lock().has_rotted
        {
            return;
        }
        let parts = |manifest| {
            let bytes = self.disk.lock().records.get(name_of(&Wanted::Blob(manifest)).as_bytes())?.clone();
            Some(decode::<CheckpointManifest>(&bytes).unwrap().parts)
        };
        let before = active.checkpoint.map_or(Some(Vec::new()), |last| parts(last.manifest));
        let Some((parts, before)) = parts(checkpoint.manifest).zip(before) else { return };
        let newest = parts.iter().max_by_key(|part| part.id.step).expect("a checkpoint has parts");
        for part in parts.iter().filter(|part| part.keys != newest.keys) {
            let is_inherited = before.iter().any(|old| old.id == part.id && old.blob == part.blob);
            assert!(
                is_inherited,
                "server {} mixed {:?} of another attempt into a checkpoint",
                self.me, part.id
            );
        }
    }

    /// A server signs a result only if it could hand it out.
    pub(super) fn check_signature(&self, entry: &RunEntry) {
        let runs = self.node.core.replica.runs.read().clone();
        let stage = runs.active().filter(|active| active.run == entry.run).map(|active| &active.stage);
        let (Vote::Release { .. }, Some(RunStage::Releasing(release))) = (&entry.vote, stage) else { return };
        if self.disk.lock().has_rotted {
            return;
        }
        let read = |blob: BlobRef| {
            let bytes = fs::read(self.files.path().join(name_of(&Wanted::Blob(blob)))).unwrap_or_default();
            assert!(BlobRef::of(&bytes) == blob, "server {} signed a result that it lacks", self.me);
            bytes
        };
        for file in files_of(&release.outcome, &decode(&read(release.outcome.manifest)).unwrap()) {
            if let Wanted::Blob(blob) = file {
                read(blob);
            }
        }
    }

    /// A server keeps what it has attested to for as long as the log counts that vote, or still may.
    pub(super) fn check_attested_files(&self, state: &RunState) {
        let Some(active) = state.active() else { return };
        let (last, disk) = (active.checkpoint.map(|checkpoint| checkpoint.manifest), self.disk.lock());
        let needed = match &active.stage {
            RunStage::Selecting(_) => [last, None],
            RunStage::Computing(it) => [last, it.attested.get(&self.me).and_then(attested_by)],
            RunStage::Releasing(release) => [Some(release.outcome.manifest), None],
        };
        for name in
            needed.iter().flatten().filter_map(|manifest| disk.attested.get(&manifest.digest)).flatten()
        {
            assert!(
                self.files.path().join(name).exists(),
                "server {} erased what it had attested to",
                self.me
            );
        }
    }
}

/// The state keeps all that a run is made from, under seeds that are not erased.
pub fn check_sources(state: &State, roster: &Roster) {
    let check_book = |firm, id| {
        let book = state.firm(firm).unwrap().book(id).expect("a book was erased too early");
        assert!(!state.is_refreshed(book) || roster.reads_the_last_refresh);
    };
    roster.to_refresh.iter().flatten().for_each(|book| check_book(book.key.0, book.key.1));
    for (firm, sources) in roster.job.firms.iter().zip(&roster.sources) {
        check_book(firm.tag, sources.book);
        for &run in &sources.earlier {
            assert!(Some(run) >= state.runs().refreshed(), "a statement is needed whose seeds are erased");
            assert!(state.runs().published().contains_key(&run), "a run was erased too early");
            let book = state.firm(firm.tag).unwrap().book_in(run).expect("a book was erased too early");
            check_book(firm.tag, book.summary.id);
        }
    }
}

fn is_whole(disk: &DiskState, file: &Wanted) -> bool {
    disk.records.get(name_of(file).as_bytes()).is_some_and(|bytes| match file {
        Wanted::Blob(blob) => BlobRef::of(bytes) == *blob,
        Wanted::Seeds(public) => decode(bytes).is_ok_and(|seeds| public.admits_all(&seeds)),
    })
}

fn is_zero(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// The manifest that a vote attests to.
fn attested_by(vote: &Vote) -> Option<BlobRef> {
    match vote {
        Vote::Checkpoint { checkpoint, .. } => Some(checkpoint.manifest),
        Vote::Finish(outcome) => Some(outcome.manifest),
        _ => None,
    }
}

fn files_of(outcome: &Outcome, manifest: &ResultManifest) -> Vec<Wanted> {
    let release = Wanted::Seeds(ResultManifest::release_seeds(&outcome.publication).into());
    let lists = outcome.archive.into_iter().chain(outcome.refresh).map(Wanted::Blob);
    manifest.files(outcome.publication.run).into_iter().chain([release]).chain(lists).collect()
}

fn name_of(file: &Wanted) -> String {
    match file {
        Wanted::Blob(blob) => format!("blobs/{}", blob.digest),
        Wanted::Seeds(seeds) => format!("keys/{}", seeds.name()),
    }
}
