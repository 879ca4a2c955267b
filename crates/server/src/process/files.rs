//! The one durable way to replace a file.

use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// A crash leaves the old file or the new one. Folders that it makes are for their owner alone.
pub(super) fn replace(
    path: &Path,
    write: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> io::Result<()> {
    let (folder, draft) = (path.parent().unwrap_or(path), path.with_extension("partial"));
    let create = || {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        File::create(&draft).map(BufWriter::new)
    };
    let mut file = named(path, create())?;
    let finish = |file: BufWriter<File>| {
        file.into_inner()?.sync_all()?;
        fs::rename(&draft, path)?;
        let mut folders = folder.ancestors().take(2).filter(|folder| folder.is_dir());
        folders.try_for_each(|folder| File::open(folder).map_or(Ok(()), |folder| folder.sync_all()))
    };
    write(&mut file).and_then(|()| named(path, finish(file))).inspect_err(|_| _ = fs::remove_file(&draft))
}

/// Adds the path to a failure.
pub(super) fn named<T>(path: &Path, outcome: io::Result<T>) -> io::Result<T> {
    outcome.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}
