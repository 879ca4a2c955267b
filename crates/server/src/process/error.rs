//! What an operator is told when a server does not run, and what to do about it.

use std::io;
use std::path::PathBuf;

use gridlock_protocol::{CharterError, CharterId};

use crate::store::StoreError;
use gridlock_consensus::halt::Halted;

/// Why a server could not be set up, or has stopped.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// While the server ran, a damaged store was set aside, the charter's seats were amended, or seeds were erased.
    #[error(
        "a damaged store was set aside, keys or addresses were amended, or seeds were erased: \
         start the server again, and it will catch up"
    )]
    MustRestart,
    /// `init` would overwrite a key.
    #[error("{} already holds a server; if its data is lost, use `gridlock server recover`", .0.display())]
    AlreadyFounded(PathBuf),
    /// The directory is in use.
    #[error("a server is already running in {}; stop it first", .0.display())]
    AlreadyRunning(PathBuf),
    /// The key cannot be read.
    #[error("cannot read the key {}; restore it, or found a new server with `gridlock server init`", path.display())]
    Key {
        /// Its file.
        path: PathBuf,
        /// Why not.
        source: io::Error,
    },
    /// The charter cannot be read.
    #[error("cannot use {}; put the cooperative's charter there", path.display())]
    Charter {
        /// Its file.
        path: PathBuf,
        /// Why not.
        source: Box<CharterError>,
    },
    /// The charter is another cooperative's, or is from before or after this operator's time.
    #[error(
        "{} does not list this server's key, or an amendment has replaced it. If this operator is new, run \
         `gridlock charter update` on that file",
        .0.display()
    )]
    NotInCharter(PathBuf),
    /// The data is that of a restoration which is not known to have five signatures.
    #[error(
        "this server has signed a restore. Once five have, run `gridlock server restore` with the finished proposal. If \
         the operators have given it up, use `gridlock server recover`"
    )]
    AwaitsRestoration,
    /// The data is that of a restoration which can never be certified.
    #[error(
        "the restore that this server has signed was given up or replaced, so it catches up with the others"
    )]
    VoidRestoration,
    /// The charter was edited, or swapped for another.
    #[error(
        "{} has the id {found}, but this server's data belongs to the charter {expected}; put that one back. \
         Its terms change only by `gridlock charter amend`",
        path.display()
    )]
    OtherCharter {
        /// Its file.
        path: PathBuf,
        /// The id of what is in it.
        found: CharterId,
        /// The id that the data was written under.
        expected: CharterId,
    },
    /// A later release has written what this one would take for damage.
    #[error(
        "{} has format version {version}, which only a later release reads: upgrade this program. Nothing was changed",
        path.display()
    )]
    LaterRelease {
        /// The file or folder.
        path: PathBuf,
        /// What it names.
        version: i64,
    },
    /// Its memory can be swapped out.
    #[error(
        "this server's memory can be swapped out, and seeds would then outlive their erasure. Use the systemd unit, or \
         switch swap off. If the swap device gets a random key at each boot, set `allow_swap = true` in server.toml"
    )]
    Swap,
    /// Browsers come through a web server that the settings do not name.
    #[error(
        "the charter's `web.urls` has browsers call through a web server. Name the address from which it calls in \
         server.toml, as `proxy = \"127.0.0.1\"`, or one flood can shut out all of them"
    )]
    NoProxy,
    /// The settings' list of workers cannot be used.
    #[error("{0}; correct `workers` in server.toml")]
    Workers(String),
    /// A worker's directory lacks the server's key.
    #[error("{} is missing; copy identity.key and charter.toml there from this operator's server", .0.display())]
    NotAWorker(PathBuf),
    /// There is no data directory.
    #[error("{} is missing or empty; mount its disk, or start afresh with `gridlock server recover`", .0.display())]
    NoData(PathBuf),
    /// A file cannot be read or written.
    #[error("cannot use {}", path.display())]
    File {
        /// Which.
        path: PathBuf,
        /// Why not.
        source: io::Error,
    },
    /// An address is taken, or is not this machine's.
    #[error("cannot listen on {address}; free it, or set another in server.toml")]
    Listen {
        /// Which.
        address: String,
        /// Why not.
        source: io::Error,
    },
    /// The system would not start a thread.
    #[error("cannot start the server's threads")]
    Threads(#[source] io::Error),
    /// The runtime could not use the folder of votes or start its threads, or a bug has ended the main task.
    #[error("the server cannot go on: {0}")]
    Runtime(String),
    /// The store cannot be opened.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The server ran, and had to stop.
    #[error("the server has stopped: {0}")]
    Halted(Halted),
}
