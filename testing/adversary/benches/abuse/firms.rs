//! The hostile firms. Each calls from a loopback address of its own, and writes the frames itself.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use clap::ValueEnum;
use futures::future::join_all;
use gridlock_client::{Draft, Owner, SealedBook};
use gridlock_net::tls;
use gridlock_protocol::{
    BookHeader, Charter, FirmId, Question, Refusal, Request, Response, RunId, SecretKey, ServerId, Session,
    SignedQuestion, encode,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{HONEST, Load};

/// The liars give no receipts, so to shut one honest server is to shut all. Floods that are limited by
/// the attacker's sockets go to this one.
const VICTIM: ServerId = HONEST[0];
/// For each firm. A hundred of them ask for more than a listener's 16,384.
const IDLE_CONNECTIONS: usize = 170;
/// For each firm, how many uploads of which length. A hundred of them ask for more than a listener's 2 GiB,
/// and the short ones for more than the quarter that long ones may not touch.
const SLOW_UPLOADS: [(usize, usize); 2] = [(1, 20 << 20), (30, 250 << 10)];
/// The end of a slow upload comes in pieces of this size, each just in time.
const PIECE_BYTES: usize = 64 << 10;
const SLOW_PIECES: usize = 2;
const JUST_IN_TIME: Duration = Duration::from_secs(18);
const REDIAL: Duration = Duration::from_secs(1);
/// How long a book gets to be refused.
const VERDICT_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Attack {
    /// The largest books that the servers take, with the longest backup. Every other firm sends its own to four
    /// servers only, so that they are never admitted.
    Books,
    /// Requests that never end.
    SlowUploads,
    /// Questions about every kept run, the account and the book, without waiting for answers.
    Questions,
    /// Connections that are merely kept open.
    Connections,
    /// The two servers fill the log with costly entries and phantom attestations, one in ever new incarnations.
    Entries,
    /// As leaders, one is slow and the other never shows its block.
    Stalls,
    /// They pull books, blocks and files, and flood the run ports with calls.
    Pulls,
}

pub struct Firm {
    pub charter: Arc<Charter>,
    pub number: u8,
}

struct Connection {
    stream: TlsStream<TcpStream>,
    session: Session,
}

impl Connection {
    fn head(bytes: usize) -> Vec<u8> {
        [&[0; 5][..], &(bytes as u32).to_le_bytes()].concat()
    }

    fn frame(request: &Request) -> Vec<u8> {
        let payload = encode(request);
        [Self::head(payload.len()), payload].concat()
    }

    async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await?;
        self.stream.flush().await
    }

    /// Gives `None` if the listener answered for itself.
    async fn call(&mut self, request: &Request) -> io::Result<Option<Response>> {
        self.write(&Self::frame(request)).await?;
        self.stream.read_exact(&mut [0; 5]).await?;
        let mut answer = vec![0; self.stream.read_u32_le().await? as usize];
        self.stream.read_exact(&mut answer).await?;
        Ok(Response::from_wire(&answer).ok())
    }

    /// Waits, and fails as soon as the server hangs up.
    async fn hold(&mut self, time: Duration) -> io::Result<()> {
        match timeout(time, tokio::io::copy(&mut self.stream, &mut tokio::io::sink())).await {
            Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
            Err(_) => Ok(()),
        }
    }
}

impl Firm {
    pub fn id(&self) -> FirmId {
        FirmId::new(format!("HOSTILE{}", self.number)).expect("it is a plain id")
    }

    pub fn owner(&self) -> Owner {
        Owner { tag: self.id().tag(), key: SecretKey::from_bytes(&[self.number; 32]) }
    }

    /// The book with which it takes part in the runs before the attack.
    pub fn first_book(&self) -> SealedBook {
        let draft = Draft::blank(1, None, 4).expect("it is the smallest book");
        SealedBook::seal(&self.charter, &self.owner(), draft)
    }

    /// Never returns.
    pub async fn attack(&self, load: &Load) {
        let copies = |attack, count: usize| 0..if load.has(attack) { count } else { 0 };
        let uploads = SLOW_UPLOADS.into_iter().flat_map(|(count, bytes)| {
            let upload = move |_| self.keep_up(VICTIM, async move |it| upload_slowly(it, bytes).await);
            copies(Attack::SlowUploads, count).map(upload)
        });
        let ask = |place: usize| {
            self.keep_up(HONEST[place], async move |it| self.ask(it, HONEST[place], load).await)
        };
        tokio::join!(
            join_all(copies(Attack::Books, 1).map(|_| self.send_books(load))),
            join_all(uploads),
            join_all(copies(Attack::Questions, HONEST.len()).map(ask)),
            join_all(copies(Attack::Connections, IDLE_CONNECTIONS).map(|_| self.keep_up(VICTIM, stay_idle))),
            std::future::pending::<()>(),
        );
    }

    async fn connect(&self, server: ServerId) -> io::Result<Connection> {
        let address: SocketAddr = self.charter.operator(server).address.parse().map_err(io::Error::other)?;
        let socket = TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::new(127, 77, 0, self.number + 1), 0).into())?;
        let connector = TlsConnector::from(tls::client_config(&self.charter, server, None));
        let stream = connector.connect(tls::server_name(), socket.connect(address).await?).await?;
        Ok(Connection { session: tls::session(stream.get_ref().1)?, stream })
    }

    /// Does `act` on one connection after another.
    async fn keep_up(&self, server: ServerId, act: impl AsyncFn(Connection) -> io::Result<()>) {
        loop {
            sleep(REDIAL.mul_f64(2.0 * fastrand::f64())).await;
            if let Ok(connection) = self.connect(server).await {
                act(connection).await.ok();
            }
        }
    }

    async fn ask(&self, connection: Connection, server: ServerId, load: &Load) -> io::Result<()> {
        let Owner { tag, key } = self.owner();
        let statements = (1..=load.kept_runs + 1).map(|run| Question::Statement(tag, RunId(run)));
        let questions =
            statements.chain([Question::Account(tag), Question::Book(tag, self.first_book().id())]);
        let sign =
            |question| SignedQuestion::new(self.charter.id(), server, connection.session, question, &key);
        let frames: Vec<_> = questions.map(|it| Connection::frame(&Request::Ask(sign(it)))).collect();
        let burst: Vec<u8> = frames.iter().cycle().take(load.questions_a_second).flatten().copied().collect();
        let (mut from, mut to) = tokio::io::split(connection.stream);
        let write = async {
            let mut seconds = interval(Duration::from_secs(1));
            seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
            loop {
                seconds.tick().await;
                to.write_all(&burst).await?;
                to.flush().await?;
            }
        };
        let mut sink = tokio::io::sink();
        tokio::select! {
            ended = write => ended,
            ended = tokio::io::copy(&mut from, &mut sink) => ended.map(drop),
        }
    }

    /// Shrinks a book that is refused for its size, the backup first, until it is taken.
    async fn send_books(&self, load: &Load) {
        let servers = &HONEST[..HONEST.len() - usize::from(self.number % 2)];
        let period = Duration::from_secs(load.seconds_a_book);
        let (mut slots, mut backup_bytes_a_slot) = (load.quota, BookHeader::MAX_BACKUP_BYTES_A_SLOT as usize);
        sleep(period.mul_f64(fastrand::f64())).await;
        let accounts_for = (load.kept_runs > 0).then_some(RunId(load.kept_runs));
        for sequence in 2.. {
            let blank = Draft::blank(sequence, accounts_for, slots / 2).expect("it has no rows");
            let backup = vec![0; backup_bytes_a_slot * blank.shape.slots()];
            let book = SealedBook::seal(&self.charter, &self.owner(), Draft { backup, ..blank });
            let send = async |&server: &ServerId| {
                let save = Request::Save(book.deposit(server).into());
                let call = async { self.connect(server).await?.call(&save).await };
                timeout(VERDICT_TIME, call).await.ok()?.ok()?
            };
            let mut next = Box::pin(sleep(period));
            match join_all(servers.iter().map(send)).await.into_iter().flatten().next() {
                Some(Response::Refused(Refusal::OverQuota { .. })) if backup_bytes_a_slot > 0 => {
                    backup_bytes_a_slot /= 2;
                }
                Some(Response::Refused(Refusal::OverQuota { .. } | Refusal::RunFull)) if slots > 8 => {
                    slots /= 2
                }
                _ => next.as_mut().await,
            }
        }
    }
}

async fn upload_slowly(mut connection: Connection, bytes: usize) -> io::Result<()> {
    connection.write(&Connection::head(bytes)).await?;
    let piece = vec![0; PIECE_BYTES];
    for left in (1..bytes.div_ceil(PIECE_BYTES)).rev() {
        if left <= SLOW_PIECES {
            connection.hold(JUST_IN_TIME).await?;
        }
        connection.write(&piece).await?;
    }
    connection.hold(JUST_IN_TIME).await
}

async fn stay_idle(mut connection: Connection) -> io::Result<()> {
    loop {
        connection.hold(JUST_IN_TIME).await?;
        connection.call(&Request::Status).await?;
    }
}
