//! `gridlock server`: one operator's server.

mod amendments;
mod backup;
mod last_words;

use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::fchown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process;

use anyhow::Context;
use gridlock_server::{ServerDir, ServerError};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, fstat, openat, statat};
use rustix::io::Errno;
use serde_json::json;
use tracing_subscriber::EnvFilter;

use amendments::learns_of_amendments;
use last_words::{exit_when_stdin_closes, log_fatal_signals};

// More detail is off by default, since it would bury what matters, and the library's warnings are bounded only by
// the rate of messages. It gains a trace of what the server does, which was not measured. Turn it on with
// `GRIDLOCK_LOG` while looking for a fault. It has no journal entry of its own: `journal/log/the-log.md` describes the
// library.
/// The consensus library warns of every view that a dead server misses.
const DEFAULT_LOG: &str = "warn,gridlock=info,commonware=error";

/// It works even if an upgrade has replaced the program's file, or that is in a folder which only root may enter.
const THIS_PROGRAM: &str = "/proc/self/exe";

/// In place of root's group.
const NO_GROUP: u32 = 65534;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make this operator's key, and its entry for the charter.
    Init {
        /// The server's directory.
        #[arg(long)]
        dir: PathBuf,
        /// Who runs the server. By default, the directory's name.
        #[arg(long)]
        name: Option<String>,
        /// The name or address at which others reach this machine.
        #[arg(long, default_value = "127.0.0.1")]
        host: String,
        /// The port for firms. The other servers use the next two.
        #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..65534))]
        port: u16,
    },
    /// Run the server. It logs to stderr; set GRIDLOCK_LOG=debug for more.
    Run {
        /// The server's directory, with the charter in it as charter.toml.
        #[arg(long)]
        dir: PathBuf,
        // Off by default, since a service has no stdin and would exit at once. The demo and the tests turn it on,
        // so that they leave no server behind. There is no gain to measure, and no journal entry of its own:
        // `journal/testing/demo.md` describes the demo.
        /// Exit when stdin closes, so that no server outlives the program that started it.
        #[arg(long, hide = true)]
        exit_with_stdin: bool,
    },
    /// Run a worker: a further machine that computes a part of each run. List it under `workers` in the server's
    /// server.toml.
    Work {
        /// A directory with copies of the server's identity.key and charter.toml.
        #[arg(long)]
        dir: PathBuf,
        /// Where to listen. By default, at `listen_runs` in that directory's server.toml, or else at 0.0.0.0:7402.
        #[arg(long, value_name = "HOST:PORT")]
        listen: Option<String>,
        // Off by default, and turned on by the demo and the tests, as for `run`. See `journal/testing/demo.md`.
        /// Exit when stdin closes.
        #[arg(long, hide = true)]
        exit_with_stdin: bool,
    },
    /// Prepare an empty data directory after the old one was lost. `server run` then catches up.
    Recover {
        /// The server's directory.
        #[arg(long)]
        dir: PathBuf,
        // Off by default. It gains the fifth voter, without which nobody can be readmitted once three disks are
        // lost: the log goes on where it would stand for good. No time was measured. It is off because the server
        // may contradict votes that it has forgotten, and so counts as one of the two faulty. Turn it on only in
        // that case, at one server. See `journal/log/amnesia.md`.
        /// Vote without waiting to be readmitted. Only for ONE server, when three have lost their disks:
        /// read docs/replace-a-dead-disk.md first.
        #[arg(long)]
        vote_at_once: bool,
    },
    /// Copy all that is published to a folder, without any seed. The server may be running.
    Backup(backup::BackupArgs),
    /// Bring the cooperative back from a backup, after four disks or more were lost. Five operators must each run it:
    /// read docs/back-up-and-restore.md first.
    Restore(backup::RestoreArgs),
}

pub fn run(args: Args, json: bool) -> anyhow::Result<()> {
    match args.command {
        Command::Init { dir, name, host, port } => {
            let name = name.unwrap_or_else(|| dir.file_name().unwrap_or_default().to_string_lossy().into());
            let dir = ServerDir::new(dir);
            let host = if host.parse::<std::net::Ipv6Addr>().is_ok() { format!("[{host}]") } else { host };
            let operator = dir.init(&name, [0, 1, 2].map(|offset| format!("{host}:{}", port + offset)))?;
            if json {
                println!("{}", json!(operator));
            } else {
                println!("Made the key {}. Back it up, and show it to nobody.", dir.key_path().display());
                println!("Send {} to whoever assembles the charter.", dir.operator_path().display());
                println!(
                    "Save the charter as {}, then use `gridlock server run`.",
                    dir.charter_path().display()
                );
            }
        }
        Command::Run { dir, exit_with_stdin } => {
            start_logging(json);
            let dir = ServerDir::new(dir);
            let own_dir = dir.clone();
            log_fatal_signals(move || own_dir.note_orderly_stop())?;
            if exit_with_stdin {
                exit_when_stdin_closes();
            }
            let Err(stopped) = gridlock_server::run(&dir);
            if matches!(stopped, ServerError::MustRestart | ServerError::Halted(_)) {
                dir.note_orderly_stop();
            }
            let may_be_outdated = matches!(
                stopped,
                ServerError::Listen { .. } | ServerError::NotInCharter(_) | ServerError::AwaitsRestoration
            );
            if matches!(stopped, ServerError::MustRestart) || may_be_outdated && learns_of_amendments(&dir) {
                return Err(start_afresh());
            }
            return Err(stopped.into());
        }
        Command::Work { dir, listen, exit_with_stdin } => {
            start_logging(json);
            log_fatal_signals(|| ())?;
            if exit_with_stdin {
                exit_when_stdin_closes();
            }
            let Err(stopped) = gridlock_server::work(&ServerDir::new(dir), listen.as_deref());
            return Err(if matches!(stopped, ServerError::MustRestart) {
                start_afresh()
            } else {
                stopped.into()
            });
        }
        Command::Backup(args) => {
            become_owner_of(&ServerDir::new(&args.dir))?;
            backup::back_up(&args, json)?;
        }
        Command::Restore(args) => {
            become_owner_of(&ServerDir::new(&args.dir))?;
            backup::restore(&args, json)?;
        }
        Command::Recover { dir, vote_at_once } => {
            let dir = ServerDir::new(dir);
            become_owner_of(&dir)?;
            dir.recover()?;
            if vote_at_once {
                dir.waive_readmission()?;
            }
            if json {
                println!("{}", json!({ "data": dir.data_path() }));
            } else {
                println!(
                    "{} is ready. `gridlock server run` will fill it from the peers.",
                    dir.data_path().display()
                );
            }
        }
    }
    Ok(())
}

/// Replaces this process, and so returns only an error.
fn start_afresh() -> anyhow::Error {
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    once_more(program.unwrap_or(THIS_PROGRAM.into())).exec().into()
}

/// This very command.
fn once_more(program: PathBuf) -> process::Command {
    let (mut command, mut arguments) = (process::Command::new(program), std::env::args_os());
    command.arg0(arguments.next().unwrap_or_default()).args(arguments);
    command
}

/// Root mounts a new disk, and the server runs as the owner of its folder. So root hands the disk over, and goes on as that
/// user. That user can put any link into the folder, so nothing in it is followed.
fn become_owner_of(dir: &ServerDir) -> anyhow::Result<()> {
    if !rustix::process::geteuid().is_root() {
        return Ok(());
    }
    let open =
        |at: BorrowedFd<'_>, path: &Path, flags| openat(at, path, flags | OFlags::CLOEXEC, Mode::empty());
    let named = || dir.path().display().to_string();
    let folder = open(CWD, dir.path(), OFlags::DIRECTORY).with_context(named)?;
    let mut owner = fstat(&folder).with_context(named)?;
    if owner.st_uid == 0 {
        match statat(&folder, "identity.key", AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => return Ok(()),
            key => owner = key.with_context(named)?,
        }
    }
    let (user, group) = (owner.st_uid, if owner.st_gid == 0 { NO_GROUP } else { owner.st_gid });
    if user == 0 {
        return Ok(());
    }
    if let Ok(data) = open(folder.as_fd(), "data".as_ref(), OFlags::DIRECTORY | OFlags::NOFOLLOW)
        && fstat(&data).with_context(named)?.st_uid != user
    {
        fchown(data, Some(user), Some(group)).with_context(|| dir.data_path().display().to_string())?;
    }
    Err(once_more(THIS_PROGRAM.into()).uid(user).gid(group).exec())
        .context("cannot go on as the owner of the server's folder")
}

fn start_logging(json: bool) {
    let filter = EnvFilter::try_from_env("GRIDLOCK_LOG").unwrap_or_else(|_| EnvFilter::new(DEFAULT_LOG));
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).log_internal_errors(false);
    if json { logs.json().init() } else { logs.with_ansi(io::stderr().is_terminal()).init() }
}
