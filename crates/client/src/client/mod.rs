//! The protocol, from the outside: how many servers must say what before it is believed.

mod amendments;
mod backlog;
mod extras;
mod fanout;
mod host;
mod operator;
pub(crate) mod pace;

use std::{
    collections::{BTreeMap, HashSet},
    net::IpAddr,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock, PoisonError,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use gridlock_net::NetError;
use gridlock_net::runtime::{Instant, sleep, timeout, timeout_at};
use gridlock_protocol::{
    Account, Admission, BookHeader, BookId, Charter, Deposit, Digest, Escrow, Invalid, QUORUM, Question,
    Receipt, Refusal, Request, Response, RunId, SERVERS, Saved, SecretKey, ServerId, SignedQuestion,
    StatementBundle, VariantSince, WITNESSES,
};
use gridlock_sharing::Seeds;
use jiff::Timestamp;
use tokio::sync::Semaphore;

use self::backlog::Backlog;
use self::fanout::{Fanout, REFUSAL_GRACE, Recipients};
pub use self::host::{BuildRequest, Host, System, Transport};
use self::pace::Pace;
use crate::{Error, Owner, SealedBook, Trouble, sealed::seeds_from};

/// How many saved books may still be on their way to slow servers. Peers repair the rest.
const MAX_LINGERING: u32 = 4096;
/// How many verified signatures are remembered.
const MAX_REMEMBERED: usize = 1 << 16;

/// How a [`Client`] behaves.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long an operation is tried before it fails. A large book gets longer, and so does one that waits behind
    /// others for as long as those are being answered.
    pub timeout: Duration,
    /// Connections to each server. One is enough for one firm.
    pub connections: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(60), connections: 1 }
    }
}

/// Is shown each request that was answered or failed: the server, the time it took, and the outcome.
/// A question is shown with a signature that is good on no connection. A deposit holds seeds, so what
/// it is shown is as secret as the books.
pub type Observer = dyn Fn(ServerId, &Request, Duration, &Result<Response, NetError>) + Send + Sync;

/// Speaks to one cooperative. Clones share their connections, which are made when first needed.
/// It needs a Tokio runtime.
#[derive(Clone)]
pub struct Client {
    /// For the charter that it was made with. See [`Self::shared`].
    first: Arc<Shared>,
    options: Options,
    /// About how long the answers to questions may be.
    download_bytes: usize,
    observer: Option<Arc<Observer>>,
    pace: Option<Arc<Pace>>,
    /// How long after the first account it waits for five alike, if it can do without them.
    patience: Duration,
    /// See [`Self::for_a_member`].
    was_a_member: bool,
}

/// What clones have in common, under one version of the charter.
struct Shared {
    charter: Charter,
    /// The same for the next version, once that is known.
    amended: OnceLock<Arc<Shared>>,
    /// When five servers last said that there is none.
    confirmed_at: Mutex<Option<Instant>>,
    /// When the servers were last asked for it in the background.
    searched_at: Mutex<Option<Instant>>,
    host: Arc<dyn Host>,
    /// The address of this machine from which it calls.
    source: Option<IpAddr>,
    links: [Vec<Arc<dyn Transport>>; SERVERS],
    /// Counts requests, so that a server's connections take turns.
    turn: [AtomicUsize; SERVERS],
    backlog: Backlog,
    /// Whether a server failed or kept silent when last asked.
    suspect: [AtomicBool; SERVERS],
    /// Whether a server has answered in a later version than this program reads.
    is_ahead: [AtomicBool; SERVERS],
    /// A permit is held for each saved book that is still on its way to a slow server.
    lingering: Arc<Semaphore>,
    /// Signatures found good. Many receipts share one, and all statements of a run share five.
    verified: Mutex<HashSet<Digest>>,
}

impl Shared {
    fn new(host: Arc<dyn Host>, charter: Charter, options: Options, source: Option<IpAddr>) -> Self {
        let links = ServerId::ALL.map(|server| {
            (0..options.connections.max(1)).map(|_| host.link(&charter, server, source)).collect()
        });
        Self {
            charter,
            amended: OnceLock::new(),
            confirmed_at: Mutex::default(),
            searched_at: Mutex::default(),
            host,
            source,
            links,
            turn: Default::default(),
            backlog: Backlog::default(),
            suspect: Default::default(),
            is_ahead: Default::default(),
            lingering: Arc::new(Semaphore::new(MAX_LINGERING as usize)),
            verified: Mutex::default(),
        }
    }

    fn confirmed_at(&self) -> MutexGuard<'_, Option<Instant>> {
        self.confirmed_at.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn link(&self, server: ServerId) -> Arc<dyn Transport> {
        let links = &self.links[server.index()];
        links[self.turn[server.index()].fetch_add(1, Relaxed) % links.len()].clone()
    }
}

/// What the servers say of a firm.
#[derive(Clone, Debug)]
pub(crate) enum AccountReplies {
    /// Five said the same. That includes every book that was saved before they were asked.
    Agreed(Box<Account>),
    /// Fewer did. These are the accounts heard, any of which may be false.
    Unconfirmed(Vec<Account>),
}

impl Client {
    /// A client with the usual options.
    pub fn new(charter: Charter) -> Self {
        Self::with_options(charter, Options::default())
    }

    /// A client with other options.
    pub fn with_options(charter: Charter, options: Options) -> Self {
        Self::with_source(Arc::new(System), charter, options, None)
    }

    /// A client with the usual options, on another clock and network than this machine's.
    pub fn on(host: Arc<dyn Host>, charter: Charter) -> Self {
        Self::with_source(host, charter, Options::default(), None)
    }

    fn with_source(host: Arc<dyn Host>, charter: Charter, options: Options, source: Option<IpAddr>) -> Self {
        Self {
            first: Arc::new(Shared::new(host, charter, options, source)),
            options,
            download_bytes: 0,
            observer: None,
            pace: None,
            patience: REFUSAL_GRACE,
            was_a_member: false,
        }
    }

    /// For the newest charter that it knows.
    fn shared(&self) -> &Shared {
        std::iter::successors(Some(&self.first), |shared| shared.amended.get()).last().unwrap_or(&self.first)
    }

    /// The time of day, by its [`Host`]'s clock.
    pub fn now(&self) -> Timestamp {
        self.first.host.now()
    }

    /// Pauses for so long, by its [`Host`]'s clock.
    pub async fn wait(&self, length: Duration) {
        sleep(self.first.host.pause(length)).await;
    }

    /// The same connections with another timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { options: Options { timeout, ..self.options }, ..self.clone() }
    }

    /// The same connections, showing `observer` what each server answers, retries included. It is not
    /// shown requests for a status, which are one server's answer already.
    pub fn observed_by(&self, observer: Arc<Observer>) -> Self {
        Self { observer: Some(observer), ..self.clone() }
    }

    /// The same connections, with each pause between an answer and the next request made up to `step`, or to a power of
    /// two of steps. Work on a firm's files takes longer after setoffs, and a server could time it.
    pub fn paced(&self, step: Duration) -> Self {
        Self { pace: Some(Arc::new(Pace::new(self.first.host.pause(step)))), ..self.clone() }
    }

    /// The same connections, settling for fewer than five accounts only when the timeout is over.
    pub(crate) fn patient(&self) -> Self {
        Self { patience: self.options.timeout, ..self.clone() }
    }

    /// Servers tell a stranger only that no firm has that id and that key. No firm is ever struck off, so if they have
    /// once known this one, it is its key that they no longer take.
    pub(crate) fn for_a_member(self, was_a_member: bool) -> Self {
        Self { was_a_member, ..self }
    }

    /// Waits as a [paced](Self::paced) request would. Call it before hanging up.
    pub async fn keep_pace(&self) {
        sleep(self.rest()).await;
    }

    fn rest(&self) -> Duration {
        self.pace.as_ref().map_or(Duration::ZERO, |pace| pace.rest())
    }

    /// The same connections, allowing time to download a book or a statement as large as this book.
    pub(crate) fn expecting(&self, book: &BookHeader) -> Self {
        Self {
            download_bytes: book.shape.book_bytes().saturating_add(book.backup_bytes as usize),
            ..self.clone()
        }
    }

    /// How long an operation is tried before it fails.
    pub(crate) fn timeout(&self) -> Duration {
        self.options.timeout
    }

    /// A client with the same timeout and connections of its own.
    pub fn on_new_connections(&self) -> Self {
        self.reconnected(None)
    }

    /// The same, but calling from this address of the machine.
    pub fn on_new_connections_from(&self, source: IpAddr) -> Self {
        self.reconnected(Some(source))
    }

    fn reconnected(&self, source: Option<IpAddr>) -> Self {
        let shared = self.shared();
        let options = Options { connections: 1, ..self.options };
        let client = Self::with_source(shared.host.clone(), shared.charter.clone(), options, source);
        *client.first.confirmed_at() = *shared.confirmed_at();
        client
    }

    /// The cooperative, with the amendments that this client has learnt so far.
    pub fn charter(&self) -> &Charter {
        &self.shared().charter
    }

    /// Sends a book to all seven, and returns as soon as five have signed receipts that name the same
    /// run. The other two go on receiving it in the background: see [`Self::linger`].
    ///
    /// No seed is sent unless five servers have just confirmed [`Self::charter`]. If an operator has been
    /// replaced, it fails with [`Refusal::OldEpoch`], and the book must be sealed again.
    pub async fn save(&self, book: &SealedBook) -> Result<Saved, Error> {
        self.save_watching(book, |_| {}).await
    }

    /// [`Self::save`], showing each valid receipt as it arrives.
    pub(crate) async fn save_watching(
        &self,
        book: &SealedBook,
        mut watch: impl FnMut(&Receipt),
    ) -> Result<Saved, Error> {
        if self.confirm_charter().await?.epoch() != book.header().epoch {
            return Err(Error::Refused(Refusal::OldEpoch));
        }
        let (header, id, copy) = (book.header(), book.id(), book.clone());
        let bytes = book.body.blob.len() + book.body.backup.len();
        let mut fanout = Fanout::start(self, Recipients::All, bytes, move |server, _| {
            Request::Save(copy.deposit(server).into())
        });
        let mut by_run = BTreeMap::<RunId, Vec<Receipt>>::new();
        loop {
            let (server, response) = fanout.next().await?;
            let Response::Receipt(receipt) = response else {
                fanout.reject(server, Invalid::Mismatch.into());
                continue;
            };
            let admission = Admission {
                firm: header.firm,
                book: id,
                sequence: header.sequence,
                run: receipt.admission.run,
            };
            if let Err(invalid) = self.check_receipt(&receipt, server, admission) {
                fanout.reject(server, invalid.into());
                continue;
            }
            watch(&receipt);
            let alike = by_run.entry(admission.run).or_default();
            alike.push(*receipt);
            if alike.len() == QUORUM {
                fanout.linger();
                return Ok(Saved { admission, receipts: std::mem::take(alike) });
            }
        }
    }

    /// Waits, for `at_most`, until saved books have reached the slower servers too. A program may call
    /// this before it exits. It only spares those servers a download from their peers.
    pub async fn linger(&self, at_most: Duration) {
        timeout(at_most, self.shared().lingering.acquire_many(MAX_LINGERING)).await.ok();
    }

    /// Fetches and verifies a firm's statement, from whichever server first gives a true one. It is
    /// `None` if the firm had no book in that run. [`SealedBook::read`] reads it.
    pub async fn statement(&self, owner: &Owner, run: RunId) -> Result<Option<StatementBundle>, Error> {
        let mut fanout =
            self.ask(Recipients::OneByOne(owner.tag.0), &owner.key, Question::Statement(owner.tag, run));
        loop {
            let (server, response) = match fanout.next().await {
                Err(Error::Refused(Refusal::NotInRun)) => return Ok(None),
                answer => answer?,
            };
            match response {
                Response::Statement(bundle) if bundle.run() == run && bundle.slice.firm == owner.tag => {
                    match self.check_bundle(&bundle) {
                        Ok(()) => return Ok(Some(*bundle)),
                        Err(invalid) => fanout.reject(server, invalid.into()),
                    }
                }
                _ => fanout.reject(server, Invalid::Mismatch.into()),
            }
        }
    }

    /// Fetches one of a firm's books. One honest server is enough if the book was sealed under the
    /// firm's present key. Otherwise it takes the seeds of three, or after a refresh their escrows.
    /// It fails with [`Error::FalseEscrow`] if its header's is false, and it was refreshed before version 3.
    pub async fn book(&self, owner: &Owner, id: BookId) -> Result<SealedBook, Error> {
        let mut fanout =
            self.ask(Recipients::OneByOne(owner.tag.0), &owner.key, Question::Book(owner.tag, id));
        let mut held = Vec::new();
        loop {
            let (server, response) = fanout.next().await?;
            let checked = match response {
                Response::Book(deposit) if deposit.signed.header.id() == id => {
                    deposit.check_kept(server).map(|()| deposit)
                }
                _ => Err(Invalid::Mismatch),
            };
            let Deposit { signed, body, seeds } = match checked {
                Ok(deposit) => *deposit,
                Err(invalid) => {
                    fanout.reject(server, invalid.into());
                    continue;
                }
            };
            let book = SealedBook { seeds: owner.seeds(signed.header.salt), signed, body };
            if book.check().is_ok() {
                return Ok(book);
            }
            held.push(seeds);
            if held.iter().filter(|seeds| seeds.is_erased()).count() == WITNESSES {
                return self.with_seeds_from_escrow(owner, book).await;
            }
            match Seeds::collect(|pair| {
                held.iter().filter(|seeds| !seeds.is_erased()).find_map(|seeds| seeds.get(pair)).cloned()
            }) {
                Some(seeds) => return Ok(SealedBook { seeds, ..book }),
                None => fanout.ask_another(),
            }
        }
    }

    async fn with_seeds_from_escrow(&self, owner: &Owner, book: SealedBook) -> Result<SealedBook, Error> {
        // No backup has the escrow.
        if self.charter().epoch_changes().skip(book.header().epoch as usize).any(|it| it.gap().is_some()) {
            return Err(Error::FalseEscrow);
        }
        match self.open_escrow(owner, &book, Question::Escrow(owner.tag, book.id()), seeds_from).await {
            Err(Error::FalseEscrow) => {}
            outcome => return outcome,
        }
        let for_all = Question::OwnSeeds(VariantSince((owner.tag, book.id())));
        match self.open_escrow(owner, &book, for_all, Seeds::from_bytes).await {
            Err(Error::Refused(Refusal::NotKept | Refusal::Version { .. })) => Err(Error::FalseEscrow),
            outcome => outcome,
        }
    }

    async fn open_escrow<const N: usize>(
        &self,
        owner: &Owner,
        book: &SealedBook,
        question: Question,
        seeds_from: fn(&[u8; N]) -> Seeds,
    ) -> Result<SealedBook, Error> {
        let mut fanout = self.ask(Recipients::All, &owner.key, question);
        let mut parts = BTreeMap::new();
        loop {
            let (server, response) = fanout.next().await?;
            if let Response::Escrow(escrow) = response {
                parts.insert(server, *escrow);
            }
            let with_seeds = |opened: &_| {
                Some(SealedBook { seeds: seeds_from(opened), ..book.clone() })
                    .filter(|book| book.check().is_ok())
            };
            let parts: Vec<_> = parts.values().collect();
            if let Some(book) = Escrow::open(&parts, with_seeds) {
                return Ok(book);
            }
            if Escrow::are_conclusive(&parts) {
                return Err(Error::FalseEscrow);
            }
            // It may have answered from the refresh before the others'.
            fanout.reject(server, Trouble::Alone);
        }
    }

    /// Where a firm stands, once five servers say the same.
    pub async fn account(&self, owner: &Owner) -> Result<Account, Error> {
        let mut fanout = self.ask(Recipients::All, &owner.key, Question::Account(owner.tag));
        let mut heard = BTreeMap::new();
        loop {
            if let Some(account) = hear_account(&mut fanout, &mut heard).await? {
                return Ok(account);
            }
        }
    }

    /// Like [`Self::account`], but it settles for what it has heard: soon, unless it is [patient](Self::patient).
    pub(crate) async fn account_replies(&self, owner: &Owner) -> Result<AccountReplies, Error> {
        let mut fanout = self.ask(Recipients::All, &owner.key, Question::Account(owner.tag));
        let mut heard = BTreeMap::new();
        let mut agreed = hear_account(&mut fanout, &mut heard).await?;
        let deadline = Instant::now() + self.patience;
        while agreed.is_none()
            && let Ok(outcome) = timeout_at(deadline, hear_account(&mut fanout, &mut heard)).await
        {
            match outcome {
                Err(Error::NoQuorum(_)) => break,
                outcome => agreed = outcome?,
            }
        }
        Ok(agreed.map(Box::new).map_or_else(
            || AccountReplies::Unconfirmed(heard.into_values().collect()),
            AccountReplies::Agreed,
        ))
    }

    fn ask(&self, recipients: Recipients, key: &SecretKey, question: Question) -> Fanout<'_> {
        let (charter, key) = (self.charter().id(), key.clone());
        Fanout::start(self, recipients, self.download_bytes, move |server, session| {
            Request::Ask(SignedQuestion::new(charter, server, session, question, &key))
        })
    }

    fn link(&self, server: ServerId) -> Arc<dyn Transport> {
        self.shared().link(server)
    }

    fn check_receipt(
        &self,
        receipt: &Receipt,
        server: ServerId,
        admission: Admission,
    ) -> Result<(), Invalid> {
        if receipt.server != server || receipt.admission != admission {
            return Err(Invalid::Mismatch);
        }
        let signed = Digest::of("receipt", &(server, receipt.root(), receipt.signature));
        self.verify_once(signed, |charter| receipt.verify(charter))
    }

    fn check_bundle(&self, bundle: &StatementBundle) -> Result<(), Invalid> {
        let signed = Digest::of("certificate", &bundle.certificate);
        self.verify_once(signed, |charter| bundle.certificate.check(charter).map(drop))?;
        bundle.check_against_certificate()
    }

    fn verify_once(
        &self,
        signed: Digest,
        verify: impl FnOnce(&Charter) -> Result<(), Invalid>,
    ) -> Result<(), Invalid> {
        let shared = self.shared();
        let verified = || shared.verified.lock().unwrap_or_else(PoisonError::into_inner);
        if !verified().contains(&signed) {
            verify(&shared.charter)?;
            let mut verified = verified();
            if verified.len() >= MAX_REMEMBERED {
                verified.clear();
            }
            verified.insert(signed);
        }
        Ok(())
    }
}

/// Waits for one more account, and returns it if five now agree on it. Each server is asked again and
/// again, since honest ones differ while one is behind. They must agree with the client on the charter too.
async fn hear_account(
    fanout: &mut Fanout<'_>,
    heard: &mut BTreeMap<ServerId, Account>,
) -> Result<Option<Account>, Error> {
    loop {
        match fanout.next().await? {
            (server, Response::Account(account)) => {
                let shared = fanout.client.shared();
                let known = shared.charter.amendments();
                fanout.reject(server, Trouble::Alone);
                if account.amendments > known {
                    fanout.client.search_for_amendments();
                    continue;
                }
                heard.insert(server, (*account).clone());
                let alike = heard.values().filter(|&other| *other == *account).count();
                if alike < QUORUM || account.amendments < known {
                    return Ok(None);
                }
                *shared.confirmed_at() = Some(fanout.started);
                // Operators can grant more than can be sent.
                let max_slots = account.max_slots.min(shared.charter.limits().sendable_slots());
                return Ok(Some(Account { max_slots, ..*account }));
            }
            (server, _) => fanout.reject(server, Invalid::Mismatch.into()),
        }
    }
}
