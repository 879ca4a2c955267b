//! The seeds of runs: one small file for each dealing, named by the hash of its commitments.
//!
//! A file appears under its name only when it is whole and synced, and is checked whenever it is read.
//! However it ends, it is overwritten before it is removed.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use gridlock_platform::disk;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{Digest, Publication, RunId, SealedAudit, decode, encode};
use gridlock_sharing::{HeldSeeds, Pair, ServerId, outgoing::ForPeer};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use zeroize::Zeroizing;

use crate::dealing::{Purpose, SeedsRef};

const FILES: &str = "keys";
const DRAFTS: &str = "key-drafts";

/// A longer file holds no seeds, and is not worth overwriting.
const MAX_FILE_BYTES: u64 = 4096;

/// This server's seeds of checkpoints, results and audits.
pub struct RunSeedStore {
    dir: PathBuf,
    drafts: AtomicU64,
    /// Old copies among the drafts, each with a name that it may still have on the disk, since a sync has failed.
    replaced: Mutex<Vec<(Digest, PathBuf)>>,
}

/// A file being written. Unless it is renamed, it is erased.
struct Draft {
    path: PathBuf,
    file: File,
}

impl RunSeedStore {
    /// Opens or makes the store in `dir`, and erases the drafts that a crash has left.
    pub fn open(dir: &Path) -> io::Result<Self> {
        for folder in [FILES, DRAFTS] {
            fs::create_dir_all(dir.join(folder))?;
        }
        // A process may have been killed between a rename and its sync. Until then a draft may have a file's name.
        disk::sync_folder(dir.join(FILES))?;
        disk::sync_folder(dir)?;
        for draft in fs::read_dir(dir.join(DRAFTS))? {
            erase(&draft?.path())?;
        }
        Ok(Self { dir: dir.into(), drafts: AtomicU64::new(0), replaced: Mutex::default() })
    }

    /// Erases all seeds of a store in `dir` that is no longer used.
    pub fn destroy(dir: &Path) -> io::Result<()> {
        Self::open(dir)?.retain(|_| false)
    }

    /// The seeds that `public` fixes. A file that fails the check is erased, so that it is repaired.
    pub fn read(&self, public: &SeedsRef) -> io::Result<HeldSeeds> {
        let path = self.path(public);
        let mut bytes = Zeroizing::default();
        // The first reading may see half of an erasure, or zeros that are just being replaced.
        for _ in 0..2 {
            bytes = Zeroizing::new(fs::read(&path)?);
            if let Some(seeds) = decode(&bytes).ok().filter(|seeds| public.admits_all(seeds)) {
                return Ok(seeds);
            }
        }
        // It is being erased, or a power cut has undone its removal.
        if !bytes.is_empty() && bytes.iter().all(|&byte| byte == 0) {
            return Err(io::Error::new(ErrorKind::NotFound, format!("{} was erased", path.display())));
        }
        tracing::warn!(path = %path.display(), "a file of a run is damaged, and will be fetched again");
        erase(&path)?;
        Err(io::Error::new(ErrorKind::InvalidData, format!("{} was damaged", path.display())))
    }

    /// Returns once `seeds` would survive a power cut.
    pub fn write(&self, public: &SeedsRef, seeds: &HeldSeeds) -> io::Result<()> {
        match self.read(public) {
            // The write that gave it its name may have failed at this last step, or not be there yet.
            Ok(_) => self.sync_names(),
            Err(error) => self.write_after(error.kind(), public, seeds),
        }
    }

    fn write_after(&self, failed_read: ErrorKind, public: &SeedsRef, seeds: &HeldSeeds) -> io::Result<()> {
        let mut written = self.draft(seeds)?;
        disk::sync_all(&written.file)?;
        // An unreadable copy would outlive the erasure of this one. If its sector is bad, erasing may fail too.
        // A directory is no copy, and among the drafts it would fail every start.
        if !matches!(failed_read, ErrorKind::NotFound | ErrorKind::InvalidData | ErrorKind::IsADirectory) {
            // It may be good, so it takes the draft's place, and is erased only once the new one has its name.
            if renameat_with(CWD, &written.path, CWD, self.path(public), RenameFlags::EXCHANGE).is_ok() {
                let synced = self.sync_names();
                if synced.is_err() {
                    // Without its path, the draft erases nothing.
                    self.replaced.lock().push((public.name(), std::mem::take(&mut written.path)));
                }
                return synced;
            }
            // Not every file system can do that.
            erase(&self.path(public)).ok();
        }
        fs::rename(&written.path, self.path(public))?;
        self.sync_names()
    }

    /// Returns once all seeds that can be read would survive a power cut.
    pub fn sync_names(&self) -> io::Result<()> {
        disk::sync_folder(self.dir.join(FILES))
    }

    /// The answer to a request for a repair. `peer` must be who the handshake proved the caller to be.
    pub fn for_peer(&self, public: &SeedsRef, peer: ServerId) -> io::Result<Vec<ForPeer>> {
        Ok(self.read(public)?.for_peer(peer))
    }

    /// The release seeds of a result that the log has fixed. No seeds of another purpose can be read this way.
    pub fn for_release(&self, publication: &Publication) -> io::Result<BTreeMap<Pair, [u8; 32]>> {
        let commitments = publication.release.clone();
        Ok(self.read(&SeedsRef { purpose: Purpose::Release(publication.run), commitments })?.for_release())
    }

    /// The seeds of a published run's audit. No seeds of another purpose can be read this way.
    pub fn for_auditor(&self, run: RunId, audit: &SealedAudit) -> io::Result<HeldSeeds> {
        self.read(&SeedsRef { purpose: Purpose::Audit(run), commitments: audit.commitments.clone() })
    }

    /// Erases all seeds but those whose [`SeedsRef::name`] is still needed, and old copies that are safely replaced.
    pub fn retain(&self, is_needed: impl Fn(Digest) -> bool) -> io::Result<()> {
        let may_go = |(name, _): &mut (Digest, PathBuf)| !is_needed(*name) || self.sync_names().is_ok();
        // As with any draft, the next start tries again if this fails.
        self.replaced.lock().extract_if(.., may_go).for_each(|(_, path)| _ = erase(&path));
        let mut outcome = Ok(());
        for file in fs::read_dir(self.dir.join(FILES))? {
            let path = file?.path();
            let name = path.file_name().and_then(|name| name.to_str()?.parse().ok());
            if name.is_some_and(|name| !is_needed(name)) {
                // One that fails must not spare the others.
                outcome = outcome.and(if path.is_dir() { fs::remove_dir(&path) } else { erase(&path) });
            }
        }
        outcome
    }

    fn draft(&self, seeds: &HeldSeeds) -> io::Result<Draft> {
        let path = self.dir.join(DRAFTS).join(self.drafts.fetch_add(1, Ordering::Relaxed).to_string());
        let file = File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        let mut draft = Draft { path, file };
        draft.file.write_all(&Zeroizing::new(encode(&seeds.for_disk())))?;
        Ok(draft)
    }

    fn path(&self, public: &SeedsRef) -> PathBuf {
        self.dir.join(FILES).join(public.name().to_string())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // After a rename there is nothing here; after any other failure the next start cleans up.
        erase(&self.path).ok();
    }
}

/// Removes a file that may hold seeds, even if it cannot be overwritten.
fn erase(path: &Path) -> io::Result<()> {
    let overwritten = overwrite(path);
    fs::remove_file(path).and(overwritten)
}

/// The best that a program can do. A file system that writes elsewhere keeps the old blocks for a while.
fn overwrite(path: &Path) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    let bytes = file.metadata()?.len();
    if bytes > MAX_FILE_BYTES {
        return Ok(());
    }
    file.write_all(&vec![0; bytes as usize])?;
    disk::sync_data(&file)
}

#[cfg(test)]
mod tests {
    use gridlock_sharing::Seeds;

    use super::*;

    /// A second name for a file shows what its blocks hold once the store has let go of it.
    fn is_erased_by(file: &Path, removal: impl FnOnce()) -> bool {
        let witness = file.parent().unwrap().with_file_name("witness");
        fs::hard_link(file, &witness).unwrap();
        removal();
        let left = fs::read(&witness).unwrap();
        fs::remove_file(witness).unwrap();
        !file.exists() && !left.is_empty() && left.iter().all(|&byte| byte == 0)
    }

    #[test]
    fn seeds_survive_a_power_cut_once_written_and_not_once_erased() {
        let (disk, seeds, [me, peer, ..]) = (gridlock_syncs::Disk::default(), Seeds::deal(), ServerId::ALL);
        let (owner, object) = Publication::audit_context(RunId::FIRST);
        let audit = SealedAudit { commitments: seeds.commit(owner, &object), blob: Vec::new() };
        let public =
            SeedsRef { purpose: Purpose::Audit(RunId::FIRST), commitments: audit.commitments.clone() };
        let (store, bytes) =
            (RunSeedStore::open(disk.path()).unwrap(), encode(&seeds.held_by(me).for_disk()));

        store.write(&public, &seeds.held_by(me)).unwrap();
        assert_eq!(disk.after_a_cut(format!("{FILES}/{}", public.name())).as_ref(), Some(&bytes));
        store.retain(|name| name == public.name()).unwrap();
        assert_eq!(store.for_peer(&public, peer).unwrap().len(), 10);
        assert!(
            store.for_auditor(RunId::FIRST, &audit).is_ok() && store.for_auditor(RunId(2), &audit).is_err()
        );
        store.retain(|_| false).unwrap();
        assert!(!disk.has_a_trace_of(&bytes));
    }

    #[test]
    fn a_copy_that_could_not_be_read_is_overwritten_before_it_is_replaced() {
        let (dir, seeds) = (tempfile::tempdir().unwrap(), Seeds::deal());
        let (store, held) = (RunSeedStore::open(dir.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        let (owner, object) = Publication::audit_context(RunId::FIRST);
        let public =
            SeedsRef { purpose: Purpose::Audit(RunId::FIRST), commitments: seeds.commit(owner, &object) };
        store.write(&public, &held).unwrap();
        assert!(is_erased_by(&store.path(&public), || {
            store.write_after(ErrorKind::Other, &public, &held).unwrap();
            store.read(&public).unwrap();
            store.retain(|_| false).unwrap();
        }));
    }

    /// The read may have failed only for a moment, and at all seven.
    #[test]
    fn no_power_cut_loses_a_copy_that_is_being_replaced() {
        let (disk, seeds) = (gridlock_syncs::Disk::default(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let public = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let (store, held) = (RunSeedStore::open(disk.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        store.write(&public, &held).unwrap();
        let replace = || store.write_after(ErrorKind::Other, &public, &held).unwrap();
        let left = disk.after_each_cut(format!("{FILES}/{}", public.name()), replace);
        assert!(left.len() > 2 && left.iter().all(|left| *left == Some(encode(&held.for_disk()))));
    }

    /// The draft is then the old copy, and on the disk it may still have the name.
    #[test]
    fn nor_does_one_in_the_start_after_a_kill_just_after_the_exchange() {
        let (disk, seeds) = (gridlock_syncs::Disk::default(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let public = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let (store, held) = (RunSeedStore::open(disk.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        store.write(&public, &held).unwrap();
        let draft = std::mem::ManuallyDrop::new(store.draft(&held).unwrap());
        draft.file.sync_all().unwrap();
        renameat_with(CWD, &draft.path, CWD, store.path(&public), RenameFlags::EXCHANGE).unwrap();
        let start = || drop(RunSeedStore::open(disk.path()).unwrap());
        let left = disk.after_each_cut(format!("{FILES}/{}", public.name()), start);
        assert!(left.len() > 2 && left.iter().all(|left| *left == Some(encode(&held.for_disk()))));
        assert!(!draft.path.exists());
    }

    #[test]
    fn an_old_copy_outlasts_a_failed_sync_until_one_succeeds_or_its_seeds_are_not_needed() {
        let ends: [fn(&gridlock_syncs::Disk, RunSeedStore); 3] = [
            |_, store| store.retain(|_| true).unwrap(),
            |disk, store| disk.with_failing_folders(|| store.retain(|_| false).unwrap()),
            |disk, store| {
                drop(store);
                RunSeedStore::open(disk.path()).unwrap();
            },
        ];
        for (end, is_needed) in ends.into_iter().zip([true, false, true]) {
            let (disk, seeds) = (gridlock_syncs::Disk::default(), Seeds::deal());
            let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
            let public = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
            let (store, held) = (RunSeedStore::open(disk.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
            let (file, bytes) = (format!("{FILES}/{}", public.name()), encode(&held.for_disk()));
            store.write(&public, &held).unwrap();
            let old_copy = disk.path().join("witness");
            fs::hard_link(store.path(&public), &old_copy).unwrap();
            disk.with_failing_folders(|| {
                store.write_after(ErrorKind::Other, &public, &held).unwrap_err();
                store.retain(|_| true).unwrap();
            });
            assert_eq!(disk.after_a_cut(&file).as_ref(), Some(&bytes));

            let left = disk.after_each_cut(&file, || end(&disk, store));
            assert!(!is_needed || left.iter().all(|left| left.as_ref() == Some(&bytes)));
            assert_eq!(fs::read(old_copy).unwrap(), vec![0; bytes.len()]);
            assert_eq!(fs::read_dir(disk.path().join(DRAFTS)).unwrap().count(), 0);
        }
    }

    #[test]
    fn a_write_that_is_repeated_syncs_the_name_that_the_first_did_not() {
        let (disk, seeds) = (gridlock_syncs::Disk::default(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let public = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let (store, held) = (RunSeedStore::open(disk.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        let draft = store.draft(&held).unwrap();
        draft.file.sync_all().unwrap();
        fs::rename(&draft.path, store.path(&public)).unwrap();
        drop(draft);
        store.write(&public, &held).unwrap();
        assert_eq!(disk.after_a_cut(format!("{FILES}/{}", public.name())), Some(encode(&held.for_disk())));
    }

    /// A peer that is behind may ask for them at any moment, also after a power cut has undone the removal.
    #[test]
    fn seeds_that_are_overwritten_and_not_yet_removed_are_missing_and_not_damaged() {
        let (disk, seeds) = (gridlock_syncs::Disk::default(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let public = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let (store, held) = (RunSeedStore::open(disk.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        let read_from = |bytes: &[u8]| {
            fs::write(store.path(&public), bytes).unwrap();
            store.read(&public).err().map(|error| error.kind())
        };
        store.write(&public, &held).unwrap();
        store.retain(|_| false).unwrap();
        let left = disk.after_a_cut(format!("{FILES}/{}", public.name())).expect("its name is still synced");

        assert_eq!(read_from(&left), Some(ErrorKind::NotFound));
        store.write(&public, &held).unwrap();
        store.read(&public).unwrap();
        // What a missing sync leaves, and what a bad disk does.
        assert_eq!(read_from(&[]), Some(ErrorKind::InvalidData));
        assert_eq!(read_from(&[&left[1..], &[1]].concat()), Some(ErrorKind::InvalidData));
    }

    /// A pipe stands for the zeros, so that the first reading ends only once they have been replaced.
    #[test]
    fn nor_are_those_that_replace_the_zeros_between_two_readings() {
        let (dir, seeds) = (tempfile::tempdir().unwrap(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let public = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let (store, held) = (RunSeedStore::open(dir.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        rustix::fs::mkfifoat(CWD, store.path(&public), rustix::fs::Mode::RWXU).unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut zeros = File::options().write(true).open(store.path(&public)).unwrap();
                zeros.write_all(&[0; 100]).unwrap();
                store.write_after(ErrorKind::NotFound, &public, &held).unwrap();
            });
            store.read(&public).unwrap();
        });
        store.read(&public).unwrap();
    }

    #[test]
    fn a_directory_under_the_name_of_seeds_blocks_no_start() {
        let (dir, seeds) = (tempfile::tempdir().unwrap(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let public = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let store = RunSeedStore::open(dir.path()).unwrap();
        fs::create_dir(store.path(&public)).unwrap();
        let written = store.write(&public, &seeds.held_by(ServerId::ALL[0]));
        RunSeedStore::open(dir.path()).unwrap();
        assert_eq!(written.unwrap_err().kind(), ErrorKind::IsADirectory);
    }

    #[test]
    fn a_file_that_cannot_be_erased_spares_no_other_and_an_empty_directory_goes() {
        let dir = tempfile::tempdir().unwrap();
        let store = RunSeedStore::open(dir.path()).unwrap();
        let path = |number: u8| dir.path().join(FILES).join(Digest([number; 32]).to_string());
        (0..10).for_each(|number| fs::create_dir_all(path(number).join("somebody else's")).unwrap());
        (10..20).for_each(|number| fs::write(path(number), b"seeds").unwrap());
        assert!(store.retain(|_| false).is_err());
        assert!((0..20).all(|number| path(number).exists() == (number < 10)));

        (0..10).for_each(|number| fs::remove_dir(path(number).join("somebody else's")).unwrap());
        store.retain(|_| false).unwrap();
        assert!((0..20).all(|number| !path(number).exists()));
    }

    #[test]
    fn the_log_gets_only_seeds_that_were_made_for_a_release() {
        let (dir, seeds, run) = (tempfile::tempdir().unwrap(), Seeds::deal(), RunId::FIRST);
        let (store, held) = (RunSeedStore::open(dir.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        let released = |purpose, (owner, object): (_, [u8; 8])| {
            let (release, none) = (seeds.commit(owner, &object), gridlock_protocol::Digest([0; 32]));
            store.write(&SeedsRef { purpose, commitments: release.clone() }, &held).unwrap();
            let (cutoff, attempt, firms, blocks, certified) = Default::default();
            let (root, audit, seed) = (none, none, none);
            store
                .for_release(&Publication {
                    run,
                    cutoff,
                    attempt,
                    root,
                    firms,
                    release,
                    audit,
                    seed,
                    blocks,
                    certified,
                })
                .ok()
        };
        assert_eq!(released(Purpose::Audit(run), Publication::audit_context(run)), None);
        assert_eq!(
            released(Purpose::Release(run), Publication::release_context(run)),
            Some(held.for_release())
        );
    }

    #[test]
    fn seeds_are_overwritten_however_their_file_ends() {
        let (dir, seeds) = (tempfile::tempdir().unwrap(), Seeds::deal());
        let commitments = seeds.commit(b"checkpoints", &RunId::FIRST.0.to_le_bytes());
        let public = SeedsRef { purpose: Purpose::Checkpoints(RunId::FIRST), commitments };
        let (store, held) = (RunSeedStore::open(dir.path()).unwrap(), seeds.held_by(ServerId::ALL[0]));
        let file = store.path(&public);

        store.write(&public, &held).unwrap();
        assert!(is_erased_by(&file, || store.retain(|_| false).unwrap()), "swept");

        // One wrong bit leaves 14 seeds as good as ever.
        let mut damaged = encode(&held.for_disk());
        damaged[100] ^= 1;
        fs::write(&file, damaged).unwrap();
        assert!(is_erased_by(&file, || assert!(store.read(&public).is_err())), "damaged");

        let given_up = store.draft(&held).unwrap();
        assert!(is_erased_by(&given_up.path.clone(), || drop(given_up)), "given up");
        let cut_short = store.draft(&held).unwrap();
        let reopen = || drop(RunSeedStore::open(dir.path()).unwrap());
        assert!(is_erased_by(&cut_short.path, reopen), "left by a crash");
    }
}
