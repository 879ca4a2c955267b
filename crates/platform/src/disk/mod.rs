//! The disk: a [`Store`] of keys and values, or plain files. A file lasts only once it and its folder are synced.

mod store;

use std::fs::File;
use std::io;
use std::path::Path;

pub use self::store::{Batch, Failure, PIECE_BYTES, Store, StoreError};
use crate::simulation;

/// Returns once the file's bytes and attributes would survive a power cut.
pub fn sync_all(file: &File) -> io::Result<()> {
    simulation::current().map_or_else(|| file.sync_all(), |simulation| simulation.sync(file))
}

/// The same for its bytes alone.
pub fn sync_data(file: &File) -> io::Result<()> {
    simulation::current().map_or_else(|| file.sync_data(), |simulation| simulation.sync(file))
}

/// The same for the names in a folder.
pub fn sync_folder(folder: impl AsRef<Path>) -> io::Result<()> {
    sync_all(&File::open(folder)?)
}
