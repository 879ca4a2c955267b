//! The files of runs that a backup holds. They are the same on every server, and none is a seed.

use std::io;

use gridlock_protocol::{Digest, decode};
use gridlock_rules::run::RunState;

use crate::{
    links::Wanted,
    sealed::{archive::Part, results::ResultManifest},
};

/// The names of the blobs of all kept results and of the archive. `read` is asked for those that list others.
pub fn blobs_of_results(
    state: &RunState,
    mut read: impl FnMut(Digest) -> io::Result<Vec<u8>>,
) -> io::Result<Vec<Digest>> {
    let mut names = Vec::new();
    for (&run, published) in state.published() {
        let name = published.outcome.manifest.digest;
        let manifest: ResultManifest = decode(&read(name)?).map_err(io::Error::other)?;
        let blobs = manifest.files(run).into_iter().filter(|file| matches!(file, Wanted::Blob(_)));
        names.extend(blobs.map(|blob| blob.name()).chain([name]));
    }
    if let Some(archive) = state.archive() {
        let parts: Vec<Part> = decode(&read(archive.digest)?).map_err(io::Error::other)?;
        names.extend(parts.iter().map(|part| part.blob.digest).chain([archive.digest]));
    }
    Ok(names)
}
