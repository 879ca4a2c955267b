//! Disks that lose all that was not synced. `record_syncs.c` keeps what was, and this puts it back.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use gridlock_server::ServerDir;
use rustix::fs::{SeekFrom as Sparse, seek};

const SYNCED: &str = "synced";

/// Makes a program in `dir` that does what `binary server run --dir DIR` does, with its syncs recorded.
pub fn recording_binary(binary: &str, dir: &Path) -> PathBuf {
    let variables = format!(r#"DISK="$4/data" SYNCED="$4/{SYNCED}""#);
    gridlock_cluster::preloaded(binary.as_ref(), dir, include_str!("record_syncs.c"), &variables).unwrap()
}

fn run(command: &mut Command) {
    assert!(command.stdin(Stdio::null()).status().unwrap().success(), "{command:?}");
}

/// Rolls the data of a killed server back to what it had synced, if it has run since the last time.
pub fn drop_unsynced_writes(server_dir: &Path) {
    let (synced, data) = (server_dir.join(SYNCED), ServerDir::new(server_dir).data_path());
    if synced.exists() {
        fs::remove_dir_all(&data).unwrap();
        restore_directory(&synced, "root", &data).unwrap();
        fs::remove_dir_all(synced).unwrap();
    }
}

fn restore_directory(synced: &Path, inode: &str, path: &Path) -> io::Result<()> {
    fs::create_dir(path)?;
    for line in fs::read_to_string(synced.join(inode))?.lines() {
        match line.splitn(3, ' ').collect::<Vec<_>>()[..] {
            ["d", inode, name] => restore_directory(synced, inode, &path.join(name))?,
            ["f", inode, name] => copy_with_holes(&synced.join(inode), &path.join(name))?,
            _ => panic!("not an entry of a directory: {line}"),
        }
    }
    Ok(())
}

fn copy_with_holes(from: &Path, to: &Path) -> io::Result<()> {
    let (from, mut to) = (File::open(from)?, File::create_new(to)?);
    let mut end = 0;
    while let Ok(start) = seek(&from, Sparse::Data(end)) {
        end = seek(&from, Sparse::Hole(start))?;
        (&from).seek(SeekFrom::Start(start))?;
        to.seek(SeekFrom::Start(start))?;
        io::copy(&mut (&from).take(end - start), &mut to)?;
    }
    to.set_len(from.metadata()?.len())
}

/// The cut itself, on a program whose syncs are plain to see.
#[test]
fn a_cut_keeps_exactly_the_bytes_and_names_that_were_synced() {
    const PROGRAM: &str = r#"
        #include <fcntl.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        int put(char *name, char *text) {
            int fd = open(name, O_CREAT | O_APPEND | O_WRONLY, 0600);
            return write(fd, text, strlen(text)) < 0 ? -1 : fd;
        }
        int main(int count, char **words) {
            if (chdir(words[4]) || chdir("data")) return 1;
            fdatasync(put("appended", "synced"));
            put("appended", ", and not");
            put("only named", "lost");
            fsync(put("draft", "renamed"));
            rename("draft", "final");
            fsync(open(".", O_RDONLY));
            fsync(put("never named", "lost"));
            return rename("final", "too late") || unlink("old");
        }"#;
    let dir = tempfile::tempdir().unwrap();
    let [source, program, data] = ["program.c", "program", "data"].map(|name| dir.path().join(name));
    fs::write(&source, PROGRAM).unwrap();
    run(Command::new("cc").arg("-o").args([&program, &source]));
    fs::create_dir(&data).unwrap();
    fs::write(data.join("old"), "from before").unwrap();

    let recording = recording_binary(program.to_str().unwrap(), dir.path());
    run(Command::new(recording).args(["server", "run", "--dir"]).arg(dir.path()));
    drop_unsynced_writes(dir.path());

    let kept = [("appended", "synced"), ("final", "renamed"), ("old", "from before"), ("only named", "")];
    assert_eq!(crate::files_under(&data).len(), kept.len());
    kept.into_iter().for_each(|(name, text)| assert_eq!(crate::read(&data, name), text, "{name}"));
}
