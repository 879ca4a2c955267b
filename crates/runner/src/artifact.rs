//! The files that make up each checkpoint, result or archive that the log names.

use std::{collections::BTreeSet, io};

use gridlock_protocol::Digest;
use gridlock_rules::run::{Holding, Outcome};

use crate::{archive, checkpoint, links::Wanted, results, store::Store};

/// What a holding consists of on this server's disk.
pub(crate) trait OnDisk {
    /// The files that its manifest lists.
    fn files(&self, store: &Store) -> io::Result<Vec<Wanted>>;

    /// The names of its manifest and of all its files.
    fn names(&self, store: &Store) -> io::Result<BTreeSet<Digest>>;

    /// Whether all of it is on disk.
    fn is_complete(&self, store: &Store) -> bool;
}

impl OnDisk for Holding {
    fn names(&self, store: &Store) -> io::Result<BTreeSet<Digest>> {
        let name = |file: Wanted| match file {
            Wanted::Blob(blob) => blob.digest,
            Wanted::Keys(keys) => keys.name(),
        };
        Ok(self.files(store)?.into_iter().map(name).chain([self.manifest().digest]).collect())
    }

    fn is_complete(&self, store: &Store) -> bool {
        self.files(store).is_ok_and(|files| files.iter().all(|file| has(store, file)))
    }

    fn files(&self, store: &Store) -> io::Result<Vec<Wanted>> {
        let of_result = |outcome: &Outcome| {
            store.read_value(outcome.manifest).map(|it: results::Manifest| it.files(outcome.publication.run))
        };
        match self {
            Self::Checkpoint(manifest) => Ok(store.read_value::<checkpoint::Manifest>(*manifest)?.files()),
            Self::Archive(list) => {
                Ok(archive::parts(store, Some(*list))?.iter().map(|part| Wanted::Blob(part.blob)).collect())
            }
            Self::Published(outcome) => of_result(outcome),
            Self::Unreleased(outcome) => {
                let release = Wanted::Keys(results::release_keys(&outcome.publication).into());
                Ok([vec![release], of_result(outcome)?].concat())
            }
        }
    }
}

pub(crate) fn has(store: &Store, file: &Wanted) -> bool {
    match file {
        Wanted::Blob(blob) => store.has_blob(*blob),
        Wanted::Keys(keys) => store.read_keys(keys).is_ok(),
    }
}
