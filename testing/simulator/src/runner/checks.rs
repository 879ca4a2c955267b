//! What must hold of an honest runner's files.

use bytes::Bytes;
use gridlock_protocol::decode;
use gridlock_rules::run::{BlobRef, Outcome, RunStage, RunState, Vote};
use gridlock_runner::{CheckpointManifest, ResultManifest, Wanted};

use super::Process;

impl Process {
    /// A server at rest has every file that the log refers to, and no other.
    pub fn has_the_right_files(&self) -> bool {
        let (Some(runner), state) = (self.runner(), self.node.core.replica.runs.read().clone()) else {
            return false;
        };
        let manifests = state.artifacts().into_iter().map(|artifact| Wanted::Blob(artifact.manifest()));
        runner.holds_all()
            && self.files.names() == manifests.chain(runner.files(&state)).map(name_of).collect()
    }

    /// A vote says that files would survive a power cut. Notes which, for [`Self::check_attested_files`].
    pub(super) fn check_vote(&self, vote: &Vote) {
        let Some(manifest) = attested_by(vote) else { return };
        let mut disk = self.disk.lock();
        // A part that an earlier committee sealed may have rotted since it was read.
        if disk.has_rotted || disk.attested.contains_key(&manifest.digest) {
            return;
        }
        let read = |file| disk.records.get(name_of(file).as_bytes()).cloned();
        let bytes = read(Wanted::Blob(manifest)).expect("a manifest is synced before the vote");
        let files = match vote {
            Vote::Finish(outcome) => files_of(outcome, &decode(&bytes).unwrap()),
            _ => decode::<CheckpointManifest>(&bytes).unwrap().files(),
        };
        for file in &files {
            let is_whole = |bytes: Bytes| match file {
                Wanted::Blob(blob) => BlobRef::of(&bytes) == *blob,
                Wanted::Seeds(_) => bytes.iter().any(|&byte| byte != 0),
            };
            assert!(read(file.clone()).is_some_and(is_whole), "server {} voted before it synced", self.me);
        }
        disk.attested.insert(
            manifest.digest,
            files.into_iter().chain([Wanted::Blob(manifest)]).map(name_of).collect(),
        );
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

fn name_of(file: Wanted) -> String {
    match file {
        Wanted::Blob(blob) => format!("blobs/{}", blob.digest),
        Wanted::Seeds(seeds) => format!("keys/{}", seeds.name()),
    }
}
