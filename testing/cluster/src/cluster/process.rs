//! One server's process, whoever started it.

use std::collections::HashMap;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{LazyLock, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use gridlock_server::ServerDir;
use rustix::process::{Pid, Signal, kill_process};

const POLL: Duration = Duration::from_millis(2);

/// For each process that we have started, the thread that notes its end.
static REAPERS: LazyLock<Mutex<HashMap<Pid, JoinHandle<io::Result<()>>>>> = LazyLock::new(Mutex::default);

/// How long a server that we start goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lifetime {
    /// Until this process ends, however it ends.
    WithUs,
    /// Until somebody stops it.
    Detached,
}

/// Starts `gridlock server` with a `role`, which is `run` or `work`. Its output and how it ended are
/// appended to the file `log` in its folder.
pub(super) fn start(binary: &Path, role: &str, dir: &Path, lifetime: Lifetime) -> io::Result<()> {
    let mut log = File::options().create(true).append(true).open(dir.join("log"))?;
    let mut command = Command::new(binary);
    command
        .args(["server", role, "--dir"])
        .arg(std::path::absolute(dir)?)
        .stdout(log.try_clone()?)
        .stderr(log.try_clone()?);
    match lifetime {
        // Only we hold the pipe's other end, and the system closes it even if we are killed.
        Lifetime::WithUs => command.arg("--exit-with-stdin").stdin(Stdio::piped()),
        Lifetime::Detached => command.stdin(Stdio::null()).process_group(0),
    };
    let mut child = command.spawn()?;
    while find(dir) != Some(Pid::from_child(&child)) && child.try_wait()?.is_none() {
        thread::sleep(POLL);
    }
    // Reap it at once, so that whoever kills it from outside sees it go.
    let pid = Pid::from_child(&child);
    let reaper = thread::spawn(move || {
        let _held_open = child.stdin.take();
        writeln!(log, "the process has ended: {}", child.wait()?)
    });
    REAPERS.lock().expect("nothing panics under it").insert(pid, reaper);
    Ok(())
}

/// The server that runs in `dir` now, if any. The file `pid` outlives its process, and the number may
/// since have gone to another, but the lock on it does not. One that is starting afresh lacks the lock for a moment.
pub(super) fn find(dir: &Path) -> Option<Pid> {
    let file = File::open(ServerDir::new(dir).pid_path()).ok()?;
    let is_locked = matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    let pid = io::read_to_string(file).ok()?.trim().parse().ok().filter(|&pid| pid > 1)?;
    let dir = std::path::absolute(dir).ok()?;
    let words = ["run", "work"].map(|role| format!("\0server\0{role}\0--dir\0{}\0", dir.display()));
    let runs_here = || {
        fs::read_to_string(format!("/proc/{pid}/cmdline"))
            .is_ok_and(|it| words.iter().any(|words| it.contains(words)))
    };
    Pid::from_raw(pid).filter(|_| is_locked || runs_here())
}

/// Signals the server in `dir`. One that is not running needs no signal.
pub(super) fn signal(dir: &Path, signal: Signal) -> Option<Pid> {
    find(dir).filter(|&pid| kill_process(pid, signal).is_ok())
}

/// Kills the processes of these folders at one moment, and waits until they are gone.
pub(super) fn kill(dirs: impl Iterator<Item = PathBuf>) {
    let killed = Vec::from_iter(dirs.filter_map(|dir| Some((signal(&dir, Signal::KILL)?, dir))));
    killed.into_iter().for_each(|(pid, dir)| wait_for_end(&dir, pid));
}

/// Waits until a killed server has let go of its files, and its `log` has the last line.
fn wait_for_end(dir: &Path, pid: Pid) {
    while find(dir) == Some(pid) {
        thread::sleep(POLL);
    }
    let reaper = REAPERS.lock().expect("nothing panics under it").remove(&pid);
    drop(reaper.map(JoinHandle::join));
}
