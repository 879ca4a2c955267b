//! A backup's folder. It has no seed, and nothing that the other six servers lack.
//!
//! ```text
//! charter.toml       the charter, with its amendments
//! point              the restore point, with five signatures; it names all that follows, by hash
//! blobs/<hash>       the state at that point, and the files of its results and of the archive
//! books/<hash>       the sealed contents of the books that began in one run
//! roots/<key>/<run>  each server's roots for notices, which it checks by their codes
//! lock               empty; locked while a backup is written
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use gridlock_protocol::{Charter, Digest, Endorsed, Limits, RestorePoint, decode, encode};
use gridlock_rules::state::{BookKey, State};

use crate::books::is_contents_of;
use crate::process::files::{named, replace};

pub(super) const BLOBS: &str = "blobs";
pub(super) const BOOKS: &str = "books";
pub(super) const ROOTS: &str = "roots";
const CHARTER: &str = "charter.toml";
const LOCK: &str = "lock";
const POINT: &str = "point";

/// A folder with that layout, or with a part of it.
#[derive(Clone)]
pub(super) struct Folder(pub PathBuf);

/// The books of one file, in order.
pub(super) struct Pack(pub Vec<BookKey>);

impl Pack {
    /// One for each first run. So a backup writes one more a night, and again only those from which retention has taken books.
    pub fn all_of(state: &State) -> Vec<Self> {
        let mut by_run = BTreeMap::<_, Vec<_>>::new();
        for book in state.books_of_published_runs() {
            by_run.entry(book.first_run).or_default().push(book.summary.key());
        }
        by_run.into_values().map(Self).collect()
    }

    pub fn name(&self) -> Digest {
        Digest::of("gridlock v4 books of a backup", &self.0)
    }
}

impl Folder {
    pub fn path(&self, part: &str, name: impl ToString) -> PathBuf {
        self.0.join(part).join(name.to_string())
    }

    /// Waits until no other backup is being written here, and keeps others out for as long as the file is open.
    pub fn lock(&self) -> io::Result<File> {
        let lock = || {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.0)?;
            let file = File::create(self.0.join(LOCK))?;
            file.lock().map(|()| file)
        };
        named(&self.0, lock())
    }

    pub fn charter(&self) -> io::Result<Charter> {
        let path = self.0.join(CHARTER);
        named(&path, Charter::from_toml(&named(&path, fs::read_to_string(&path))?).map_err(io::Error::other))
    }

    pub fn write_charter(&self, charter: &Charter) -> io::Result<()> {
        replace(&self.0.join(CHARTER), |file| file.write_all(charter.to_toml().as_bytes()))
    }

    /// Its signatures are not checked.
    pub fn point(&self) -> io::Result<Endorsed<RestorePoint>> {
        let path = self.0.join(POINT);
        named(&path, fs::read(&path).and_then(|bytes| decode(&bytes).map_err(io::Error::other)))
    }

    /// Call it once all that the point names is here.
    pub fn write_point(&self, point: &Endorsed<RestorePoint>) -> io::Result<()> {
        replace(&self.0.join(POINT), |file| file.write_all(&encode(point)))
    }

    pub fn read_blob(&self, name: Digest) -> io::Result<Vec<u8>> {
        let path = self.path(BLOBS, name);
        let intact =
            |bytes: Vec<u8>| if Digest::of_bytes(&bytes) == name { Ok(bytes) } else { Err(damaged()) };
        named(&path, fs::read(&path).and_then(intact))
    }

    pub fn check_blob(&self, name: Digest) -> io::Result<()> {
        let (path, mut hasher) = (self.path(BLOBS, name), blake3::Hasher::new());
        let hash = File::open(&path).and_then(|file| Ok(hasher.update_reader(file)?.finalize()));
        named(&path, hash.and_then(|hash| if hash == name.0 { Ok(()) } else { Err(damaged()) }))
    }

    /// Makes sure that the blob is here and intact, and copies it from `source` if not.
    pub fn take_blob(&self, source: &Self, name: Digest) -> io::Result<()> {
        self.check_blob(name).or_else(|_| {
            source.check_blob(name)?;
            copy(&source.path(BLOBS, name), &self.path(BLOBS, name))?;
            self.check_blob(name)
        })
    }

    pub fn state(&self, point: &RestorePoint) -> io::Result<State> {
        let state = decode(&self.read_blob(point.state)?).map_err(io::Error::other);
        named(&self.path(BLOBS, point.state), state)
    }

    /// Checks each book, and hands it to `take`.
    pub fn read_pack(
        &self,
        pack: &Pack,
        mut take: impl FnMut(BookKey, bytes::Bytes) -> io::Result<()>,
    ) -> io::Result<()> {
        let path = self.path(BOOKS, pack.name());
        let mut file = BufReader::new(named(&path, File::open(&path))?);
        for &key in &pack.0 {
            let contents = named(&path, read_record(&mut file))?.into();
            named(&path, is_contents_of(key, &contents).then_some(()).ok_or_else(damaged))?;
            take(key, contents)?;
        }
        Ok(())
    }

    pub fn check_pack(&self, pack: &Pack) -> io::Result<()> {
        self.read_pack(pack, |_, _| Ok(()))
    }

    /// Makes sure that the books are here and intact, and gets them from `source` if not.
    pub fn take_pack(
        &self,
        pack: &Pack,
        mut source: impl FnMut(BookKey) -> io::Result<Vec<u8>>,
    ) -> io::Result<()> {
        self.check_pack(pack).or_else(|_| {
            let write = |file: &mut BufWriter<File>| {
                pack.0.iter().try_for_each(|&key| write_record(file, &source(key)?))
            };
            replace(&self.path(BOOKS, pack.name()), write)?;
            self.check_pack(pack)
        })
    }

    /// Removes all other files of this part.
    pub fn retain(&self, part: &str, names: impl IntoIterator<Item = Digest>) -> io::Result<()> {
        let kept = BTreeSet::from_iter(names.into_iter().map(|name| self.path(part, name)));
        let mut stale = files_in(&self.0.join(part))?.into_iter().filter(|path| !kept.contains(path));
        stale.try_for_each(|path| named(&path, fs::remove_file(&path)))
    }
}

/// There are none if the folder is missing.
pub(super) fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        files => named(folder, files.and_then(|files| files.map(|file| Ok(file?.path())).collect())),
    }
}

pub(super) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    let mut source = named(from, File::open(from))?;
    replace(to, |file| named(to, io::copy(&mut source, file).map(drop)))
}

/// Writes bytes after their length.
pub(super) fn write_record(to: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    to.write_all(&(bytes.len() as u32).to_le_bytes())?;
    to.write_all(bytes)
}

pub(super) fn read_record(from: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; size_of::<u32>()];
    from.read_exact(&mut length)?;
    let length = Some(u32::from_le_bytes(length)).filter(|&bytes| bytes <= Limits::MOST_BOOK_BYTES);
    let mut bytes = vec![0; length.ok_or_else(damaged)? as usize];
    from.read_exact(&mut bytes).map(|()| bytes)
}

fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is damaged")
}
