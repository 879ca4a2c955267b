//! What can happen to a stopped server's disk.

use std::path::{Path, PathBuf};
use std::{fs, io};

use fastrand::Rng;

/// Copies a folder, as a backup would.
pub(crate) fn copy(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let target = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// Flips bits in, cuts short or deletes one to four files, and says what it did.
pub(super) fn damage(dir: &Path, rng: &mut Rng) -> io::Result<Vec<String>> {
    let mut files = files(dir)?;
    files.sort();
    rng.shuffle(&mut files);
    files.truncate(rng.usize(1..=4));
    let damage = |path: PathBuf| {
        let mut bytes = fs::read(&path)?;
        // Journals are allocated ahead, and their unused zeros do not matter.
        let used = bytes.iter().rposition(|&byte| byte != 0).map_or(1, |last| last + 1);
        let at = rng.usize(..used);
        let name = path.strip_prefix(dir).unwrap_or(&path).display();
        match rng.u8(..4) {
            0 => fs::remove_file(&path).map(|()| format!("deleted {name}")),
            1 => fs::write(&path, &bytes[..at]).map(|()| format!("cut {name} at {at} of {used}")),
            _ => {
                bytes[at] ^= 1 << rng.u8(..8);
                fs::write(&path, bytes).map(|()| format!("flipped a bit of {name} at {at} of {used}"))
            }
        }
    };
    files.into_iter().map(damage).collect()
}

/// All files that are not empty.
fn files(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            found.extend(files(&entry.path())?);
        } else if entry.metadata()?.len() > 0 {
            found.push(entry.path());
        }
    }
    Ok(found)
}
