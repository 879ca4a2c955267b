//! The files that make up each checkpoint, result, archive or refresh that the log names.

use std::{collections::BTreeSet, io};

use gridlock_protocol::Digest;
use gridlock_rules::run::{Artifact, Outcome};

use crate::{
    files::store::RunStore,
    links::Wanted,
    sealed::{archive, checkpoint, refresh, results},
};

/// What an artifact consists of on this server's disk.
pub(crate) trait OnDisk {
    /// The files that its manifest lists.
    fn files(&self, store: &RunStore) -> io::Result<Vec<Wanted>>;

    /// The names of its manifest and of all its files.
    fn names(&self, store: &RunStore) -> io::Result<BTreeSet<Digest>>;

    /// Whether all of it is on disk, and would survive a power cut.
    fn is_complete(&self, store: &RunStore) -> bool;
}

impl OnDisk for Artifact {
    fn names(&self, store: &RunStore) -> io::Result<BTreeSet<Digest>> {
        Ok(self.files(store)?.iter().map(Wanted::name).chain([self.manifest().digest]).collect())
    }

    fn is_complete(&self, store: &RunStore) -> bool {
        self.files(store).is_ok_and(|files| files.iter().all(|file| has(store, file)))
            && store.sync_names().is_ok()
    }

    fn files(&self, store: &RunStore) -> io::Result<Vec<Wanted>> {
        let of_result = |outcome: &Outcome| {
            store
                .read_value(outcome.manifest)
                .map(|it: results::ResultManifest| it.files(outcome.publication.run))
        };
        match self {
            Self::Checkpoint(manifest) => {
                Ok(store.read_value::<checkpoint::CheckpointManifest>(*manifest)?.files())
            }
            Self::Archive(list) => {
                Ok(archive::parts(store, Some(*list))?.iter().map(|part| Wanted::Blob(part.blob)).collect())
            }
            Self::Refresh(manifest) => Ok(store.read_value::<refresh::Manifest>(*manifest)?.files()),
            Self::Published(outcome) => of_result(outcome),
            Self::Refreshed(outcome) => {
                Ok(of_result(outcome)?.into_iter().filter(|file| matches!(file, Wanted::Blob(_))).collect())
            }
            Self::Unreleased(outcome) => {
                let release = Wanted::Seeds(results::release_seeds(&outcome.publication).into());
                Ok([vec![release], of_result(outcome)?].concat())
            }
        }
    }
}

pub(crate) fn has(store: &RunStore, file: &Wanted) -> bool {
    match file {
        Wanted::Blob(blob) => store.has_blob(*blob),
        Wanted::Seeds(keys) => store.seeds.read(keys).is_ok(),
    }
}
