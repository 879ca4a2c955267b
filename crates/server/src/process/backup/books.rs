//! How `server backup` gets the contents of books. Only one process can open their store, so a running server hands them
//! out over a socket in its folder. No seed goes that way.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use gridlock_protocol::{decode, encode};
use gridlock_rules::state::BookKey;

use super::folder::{read_record, write_record};
use crate::books::{Books, Record};
use crate::process::dir::ServerDir;
use crate::process::error::ServerError;
use crate::process::files::named;
use crate::store::ReadOnlyStore;

/// For a start, or for one book.
const SERVER_TIMEOUT: Duration = Duration::from_secs(120);
/// A backup that is silent for this long makes way for the next, and calls again if it goes on.
const CALLER_TIMEOUT: Duration = Duration::from_secs(3600);
const PAUSE: Duration = Duration::from_millis(100);

/// Answers one backup at a time, on a thread of its own. The caller must have claimed the folder.
pub(in crate::process) fn serve_books(dir: &ServerDir, books: &Arc<Books>) {
    let books = Arc::downgrade(books);
    let answer = move |mut caller: UnixStream| -> io::Result<()> {
        caller.set_read_timeout(Some(CALLER_TIMEOUT))?;
        caller.set_write_timeout(Some(CALLER_TIMEOUT))?;
        loop {
            let key = decode(&read_record(&mut caller)?).map_err(io::Error::other)?;
            let book = books.upgrade().and_then(|books| books.get(key));
            write_record(&mut caller, &book.map_or(Vec::new(), |book| encode(&(book.signed, book.body))))?;
        }
    };
    let serving = listen(dir).and_then(|socket| {
        let serve = move || {
            for caller in socket.incoming() {
                caller.map_or_else(|_| std::thread::sleep(PAUSE), |caller| _ = answer(caller));
            }
        };
        std::thread::Builder::new().name("backups".into()).spawn(serve)
    });
    if let Err(error) = serving {
        tracing::warn!(%error, "this server cannot open backup.sock, so it can be backed up only while it is stopped");
    }
}

fn listen(dir: &ServerDir) -> io::Result<UnixListener> {
    dir.at_socket(|path| {
        fs::remove_file(&path).ok();
        let socket = UnixListener::bind(&path)?;
        fs::set_permissions(&path, Permissions::from_mode(0o600))?;
        Ok(socket)
    })
}

/// Where a backup reads books.
pub(super) enum BookSource {
    Running(UnixStream),
    Stopped { stores: Vec<ReadOnlyStore>, _lock: Option<File> },
}

impl BookSource {
    /// A server that is starting, or starting again, has no socket for a while. It is waited for, and not locked out.
    pub fn open(dir: &ServerDir) -> Result<Self, ServerError> {
        let began = Instant::now();
        loop {
            let connect = |path| {
                let server = UnixStream::connect(path)?;
                server.set_read_timeout(Some(SERVER_TIMEOUT)).map(|()| server)
            };
            if let Ok(server) = dir.at_socket(connect) {
                return Ok(Self::Running(server));
            }
            let may_wait = began.elapsed() < SERVER_TIMEOUT;
            if !(may_wait && dir.has_a_live_server()) {
                match dir.lock_to_read() {
                    Err(ServerError::AlreadyRunning(_)) if may_wait => {}
                    lock => {
                        let _lock = lock?;
                        dir.check_formats()?;
                        return Ok(Self::Stopped { stores: dir.read_books()?, _lock });
                    }
                }
            }
            std::thread::sleep(PAUSE);
        }
    }

    pub fn contents(&mut self, key: BookKey) -> io::Result<Vec<u8>> {
        let contents = match self {
            Self::Running(server) => {
                let answer = write_record(server, &encode(&key)).and_then(|()| read_record(server));
                named("the running server".as_ref(), answer.map_err(|_| ErrorKind::BrokenPipe.into()))?
            }
            Self::Stopped { stores, .. } => {
                let found = stores.iter().find_map(|store| store.get(&Record::Contents.of(key)).transpose());
                found.transpose().map_err(io::Error::other)?.unwrap_or_default().into()
            }
        };
        let missing = || io::Error::new(ErrorKind::NotFound, format!("the server lacks the book {}", key.1));
        Some(contents).filter(|contents| !contents.is_empty()).ok_or_else(missing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_has_no_socket_yet_is_waited_for() {
        let root = tempfile::tempdir().unwrap();
        let dir = ServerDir::new(root.path());
        let _claim = dir.claim().unwrap();
        std::thread::scope(|scope| {
            let opening = scope.spawn(|| BookSource::open(&dir));
            // Longer than the lock is tried.
            std::thread::sleep(Duration::from_secs(7));
            let _socket = listen(&dir).unwrap();
            assert!(matches!(opening.join().unwrap(), Ok(BookSource::Running(_))));
        });
    }

    #[test]
    fn a_running_server_is_reached_however_long_the_path_of_its_folder_is() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("long".repeat(50));
        fs::create_dir(&path).unwrap();
        let dir = ServerDir::new(&path);
        let _socket = listen(&dir).unwrap();
        assert!(path.join("backup.sock").exists());
        assert!(matches!(BookSource::open(&dir), Ok(BookSource::Running(_))));
    }
}
