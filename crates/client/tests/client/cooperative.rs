//! Seven listeners around one plaintext model of the log and the run. Each can be made to misbehave.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use gridlock_book::{Entry, FirmTag, Line, Side, read_book};
use gridlock_client::Firm;
use gridlock_net::{Caller, ListenerLimits, serve_api};
use gridlock_protocol::*;
use gridlock_sharing::{HeldSeeds, Seeds};
use tokio::net::TcpListener;

/// What a server does with a request.
#[derive(Clone, Copy)]
pub enum Conduct {
    Honest,
    /// Takes it in, and never answers.
    Mute,
    /// Works out the true answer, and sends this function of it.
    Liar(fn(Response) -> Response),
    /// Signs receipts for the wrong run.
    WrongRun,
}

pub struct Cooperative {
    pub charter: Charter,
    keys: [SecretKey; SERVERS],
    pub scratch: tempfile::TempDir,
    model: Mutex<Model>,
}

struct Stored {
    deposit: Deposit,
    seeds: Vec<HeldSeeds>,
    first_run: Option<RunId>,
}

impl Stored {
    fn header(&self) -> &BookHeader {
        &self.deposit.signed.header
    }

    fn root_of_shares(&self, me: ServerId, bundle: &StatementBundle) -> Digest {
        let (publication, seeds) = (&bundle.certificate.message, self.all_seeds().held_by(me));
        let (blob, mut sealed) = (&self.deposit.body.blob, bundle.slice.sealed.clone());
        bundle
            .release
            .unseal(&Publication::release_label(&publication.attempt, bundle.slice.firm), &mut sealed);
        let mut share = [(); 3].map(|()| vec![0; blob.len() + sealed.len()]);
        seeds.add_share(&BookHeader::blob_label(), blob, share.each_mut().map(|it| &mut it[..blob.len()]));
        let label = Publication::statement_label(&publication.attempt);
        seeds.add_share(&label, &sealed, share.each_mut().map(|it| &mut it[blob.len()..]));
        let planes = share.each_ref().map(Vec::as_slice);
        ShareTree::new(publication, bundle.slice.book, self.header().shape, &seeds, planes).root()
    }

    fn all_seeds(&self) -> Seeds {
        Seeds::collect(|pair| self.seeds.iter().find_map(|held| held.get(pair)).cloned()).unwrap()
    }
}

type Key = (FirmTag, Side, FirmTag, u64);

pub struct Model {
    pub conduct: [Conduct; SERVERS],
    /// Servers are too busy for all other books.
    pub takes_books_of: fn(&BookHeader) -> bool,
    /// Every firm's quota becomes this when the next book arrives. Only slots count in it.
    pub next_quota: u32,
    quota: u32,
    members: HashMap<FirmTag, PublicKey>,
    books: HashMap<BookId, Stored>,
    closed: u64,
    abandoned: Vec<RunId>,
    /// For each published run, each firm's statement.
    published: Vec<HashMap<FirmTag, StatementBundle>>,
    /// For each published run, the setoffs in the clear.
    setoffs: Vec<HashMap<Key, u64>>,
}

impl Cooperative {
    /// A charter, with its servers' keys and ports.
    pub async fn found(limits: Limits) -> (Charter, [SecretKey; SERVERS], Vec<TcpListener>) {
        let keys = ServerId::ALL.map(|_| SecretKey::generate());
        let (mut sockets, mut operators) = (Vec::new(), Vec::new());
        for key in &keys {
            let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = socket.local_addr().unwrap().to_string();
            let (peer_address, run_address) = (address.clone(), address.clone());
            operators.push(Operator {
                name: String::new(),
                key: key.public(),
                address,
                peer_address,
                run_address,
            });
            sockets.push(socket);
        }
        let charter = Charter::new(Terms { limits, ..Terms::new("Model", "EUR", operators) }).unwrap();
        (charter, keys, sockets)
    }

    pub async fn start(limits: Limits) -> Arc<Self> {
        let (charter, keys, sockets) = Self::found(limits).await;
        let (members, books, closed, abandoned, published, setoffs) = Default::default();
        let conduct = [Conduct::Honest; SERVERS];
        let model = Model {
            conduct,
            takes_books_of: |_| true,
            next_quota: u32::MAX,
            quota: u32::MAX,
            members,
            books,
            closed,
            abandoned,
            published,
            setoffs,
        };
        let this =
            Arc::new(Self { charter, keys, scratch: tempfile::tempdir().unwrap(), model: model.into() });
        for (server, socket) in ServerId::ALL.into_iter().zip(sockets) {
            let (charter, key, this) =
                (this.charter.clone(), this.keys[server.index()].clone(), this.clone());
            let handler = move |caller, request| this.clone().answer(server, caller, request);
            tokio::spawn(serve_api(socket, charter, key, ListenerLimits::default(), handler));
        }
        this
    }

    pub fn model(&self) -> MutexGuard<'_, Model> {
        self.model.lock().unwrap()
    }

    /// Enrols a firm, or replaces its key, and gives it a new directory.
    pub fn enrol(&self, id: &str, key: &SecretKey) -> Firm {
        self.model().members.insert(FirmTag::of(id), key.public());
        let path =
            self.scratch.path().join(format!("{id}-{}", self.scratch.path().read_dir().unwrap().count()));
        Firm::create(&path, &self.charter, FirmId::new(id).unwrap(), key).unwrap()
    }

    /// How many servers hold their seeds of a book.
    pub fn holders(&self, book: BookId) -> usize {
        self.model().books[&book].seeds.len()
    }

    /// A book's slots and backup, in the clear.
    pub fn contents(&self, book: BookId) -> (Vec<u8>, Vec<u8>) {
        let book = &self.model().books[&book];
        book.deposit.body.unseal(&book.all_seeds())
    }

    pub fn close(&self) {
        self.model().closed += 1;
    }

    /// Closes a run and gives it up. Nobody may ask for an account until a later one is published.
    pub fn abandoned_night(&self) {
        let model = &mut *self.model();
        model.closed += 1;
        model.abandoned.push(RunId(model.closed));
        model.published.push(HashMap::new());
        model.setoffs.push(HashMap::new());
    }

    /// Closes and publishes a run. See [`Self::publish`].
    pub fn night(&self, at_most_cents: u64) -> u64 {
        self.close();
        self.publish(at_most_cents)
    }

    /// Publishes the next closed run, in which two firms cancel as much as they can of one invoice each
    /// way, up to a limit. Returns that amount.
    pub fn publish(&self, at_most_cents: u64) -> u64 {
        let model = &mut *self.model();
        let run = RunId(model.published.len() as u64 + 1);
        let books: Vec<&Stored> = (model.members.keys().filter_map(|&firm| model.newest(firm, run)))
            .filter(|book| model.lasts_until(book, run.0, self.charter.limits()))
            .collect();
        let slots: Vec<Vec<(Key, u64)>> = books.iter().map(|book| model.open_slots(book)).collect();
        let open: HashMap<Key, u64> =
            slots.iter().flatten().copied().filter(|&(_, cents)| cents > 0).collect();
        let counterpart = |(debtor, _, creditor, number): Key| (creditor, Side::Receivable, debtor, number);
        let is_confirmed =
            |key: &&Key| key.1 == Side::Payable && open.get(&counterpart(**key)) == open.get(key);
        let confirmed: BTreeMap<FirmTag, Key> =
            open.keys().filter(is_confirmed).map(|&key| (key.0, key)).collect();
        let limit = if confirmed.len() == 2 { at_most_cents } else { 0 };
        let cents = confirmed.values().map(|key| open[key]).fold(limit, u64::min);
        let setoffs: HashMap<Key, u64> =
            confirmed.values().flat_map(|&key| [(key, cents), (counterpart(key), cents)]).collect();

        let line = |&(key, open_cents): &(Key, u64)| Line {
            told: gridlock_book::Told::Nothing,
            open_cents,
            setoff_cents: setoffs.get(&key).copied().unwrap_or(0),
        };
        let lines = slots.iter().map(|slots| slots.iter().map(line).collect());
        let bundles = self.certify(run, books.into_iter().zip(lines).collect());
        model.published.push(bundles);
        model.setoffs.push(setoffs);
        cents
    }

    fn certify(&self, run: RunId, results: Vec<(&Stored, Vec<Line>)>) -> HashMap<FirmTag, StatementBundle> {
        let (attempt, release) = (Digest::of("attempt", &run).0, Seeds::deal());
        let slice = |(book, lines): (&Stored, Vec<Line>)| {
            let words = lines.iter().flat_map(|line| [line.open_cents, line.setoff_cents]);
            let (firm, mut sealed) =
                (book.header().firm, words.flat_map(u64::to_le_bytes).collect::<Vec<u8>>());
            book.all_seeds().seal(&Publication::statement_label(&attempt), &mut sealed);
            release.seal(&Publication::release_label(&attempt, firm), &mut sealed);
            Slice { firm, book: book.header().id(), sealed }
        };
        let slices: Vec<Slice> = results.into_iter().map(slice).collect();
        let tree =
            MerkleTree::new(slices.iter().map(|it| Slice::leaf(it.firm, it.book, &it.sealed)).collect());
        let (owner, object) = Publication::release_context(run);
        let mut certificate = Endorsed::new(Publication {
            run,
            cutoff: "2027-02-01T12:00:00Z".parse().unwrap(),
            attempt,
            root: tree.root(),
            firms: slices.len() as u32,
            release: release.commit(owner, &object),
            audit: Digest([0; 32]),
            seed: Digest([0; 32]),
            blocks: 0,
            certified: None,
        });
        self.keys[..QUORUM].iter().for_each(|key| certificate.endorse(&self.charter, key).unwrap());
        let bundle = |(i, slice): (usize, Slice)| {
            let (certificate, release) = (certificate.clone(), release.clone());
            (slice.firm, StatementBundle { certificate, release, slice, path: tree.path(i) })
        };
        slices.into_iter().enumerate().map(bundle).collect()
    }

    async fn answer(self: Arc<Self>, me: ServerId, caller: Caller, request: Request) -> Response {
        let conduct = self.model().conduct[me.index()];
        let truth = match request {
            Request::Save(deposit) => self.save(me, *deposit, conduct).await,
            Request::Ask(asked) => self.ask(me, caller, asked),
            Request::Enactments(_) => Ok(Response::Enactments(Vec::new())),
            _ => Err(Refusal::Malformed),
        };
        match (conduct, truth.unwrap_or_else(Response::from)) {
            (Conduct::Mute, _) => std::future::pending().await,
            (Conduct::Liar(lie), truth) => lie(truth),
            (_, truth) => truth,
        }
    }

    async fn save(&self, me: ServerId, deposit: Deposit, conduct: Conduct) -> Result<Response, Refusal> {
        let (BookHeader { firm, sequence, .. }, book) =
            (deposit.signed.header.clone(), deposit.signed.header.id());
        self.store(me, deposit)?;
        for _ in 0..1000 {
            let first_run = self.model().books[&book].first_run;
            if let Some(run) = first_run {
                let run = if matches!(conduct, Conduct::WrongRun) { run.next() } else { run };
                let batch = [Admission { firm, book, sequence, run }];
                let receipt =
                    Receipt::sign_batch(self.charter.id(), me, &self.keys[me.index()], &batch).remove(0);
                return Ok(Response::Receipt(receipt.into()));
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
        Err(Refusal::NotYet)
    }

    fn store(&self, me: ServerId, deposit: Deposit) -> Result<(), Refusal> {
        deposit.check(me)?;
        let (header, model) = (deposit.signed.header.clone(), &mut *self.model());
        (model.takes_books_of)(&header).then_some(()).ok_or(Refusal::Busy)?;
        model.quota = model.next_quota;
        if header.shape.slots() > model.quota as usize {
            return Err(Refusal::OverQuota { slots: header.shape.slots() as u64, max_slots: model.quota });
        }
        let key = model.members.get(&header.firm).ok_or(Refusal::UnknownFirm)?;
        deposit.signed.verify(self.charter.id(), key).map_err(|_| Refusal::Unauthorised)?;
        let open = RunId(model.closed + 1);
        let newest = model.newest(header.firm, open).map_or(0, |book| book.header().sequence);
        let seeds = deposit.seeds.clone();
        let stored =
            model.books.entry(header.id()).or_insert(Stored { deposit, seeds: Vec::new(), first_run: None });
        let follows = (newest + 1..=newest + BookHeader::MAX_SEQUENCE_STEP).contains(&header.sequence);
        if stored.first_run.is_none() && !follows {
            return Err(Refusal::Superseded { newest });
        }
        if stored.first_run.is_none() && header.made_for.is_some_and(|run| run < open) {
            return Err(Refusal::Late { run: open });
        }
        stored.seeds.retain(|held| held.server() != me);
        stored.seeds.push(seeds);
        if stored.seeds.len() >= QUORUM {
            stored.first_run.get_or_insert(open);
        }
        Ok(())
    }

    /// Takes the last close for one that was overdue, and moves its cutoff. The books that came meanwhile must be replaced.
    pub fn reschedule(&self) {
        let mut model = self.model();
        let open = Some(RunId(model.closed));
        model.closed -= 1;
        model.books.values_mut().for_each(|book| book.first_run = book.first_run.min(open));
    }

    fn ask(&self, me: ServerId, caller: Caller, asked: SignedQuestion) -> Result<Response, Refusal> {
        let (model, limits) = (self.model(), self.charter.limits());
        let firm = asked.question.firm().ok_or(Refusal::Unauthorised)?;
        let key = model.members.get(&firm).ok_or(Refusal::UnknownFirm)?;
        asked.verify(self.charter.id(), me, caller.session, key).map_err(|_| Refusal::Unauthorised)?;
        let published = model.published.len() as u64;
        let oldest_kept = (published + 1).saturating_sub(limits.statement_retention_runs.into()).max(1);
        let statement = |run: u64| model.published[run as usize - 1].get(&firm);
        let bundles = || (1..=published).filter_map(statement);
        let accounted = bundles().filter_map(|it| model.books[&it.slice.book].header().accounts_for).max();
        let last_of_books: HashMap<_, _> = bundles().map(|it| (it.slice.book, it.run())).collect();
        let is_kept = |run: u64| {
            run >= oldest_kept || last_of_books.values().any(|&last| last.0 == run && Some(last) > accounted)
        };
        Ok(match asked.question {
            Question::Account(_) => {
                let newest = model.newest(firm, RunId(u64::MAX));
                Response::Account(Box::new(Account {
                    amendments: 0,
                    is_suspended: false,
                    ended: Vec::new(),
                    generation: 0,
                    max_slots: model.quota,
                    sequence: newest.map_or(0, |book| book.header().sequence),
                    book: newest.map(|book| book.header().clone()),
                    last_run: newest.map(|book| {
                        RunId(self.charter.expiry(book.first_run.unwrap(), &model.abandoned).0 - 1)
                    }),
                    open_run: RunId(model.closed + 1),
                    published: (published > 0).then_some(RunId(published)),
                    statements: (1..=published)
                        .filter(|&run| is_kept(run) && statement(run).is_some())
                        .map(RunId)
                        .collect(),
                    abandoned: model.abandoned.clone(),
                }))
            }
            Question::Book(_, id) => {
                let book = model.books.get(&id).ok_or(Refusal::NotKept)?;
                Response::Book(Deposit { seeds: book.all_seeds().held_by(me), ..book.deposit.clone() }.into())
            }
            Question::Statement(_, run) if run.0 > published => Refusal::NotPublished.into(),
            Question::Statement(_, run) if !is_kept(run.0) => Refusal::NotKept.into(),
            Question::Statement(_, run) => {
                Response::Statement(statement(run.0).ok_or(Refusal::NotInRun)?.clone().into())
            }
            Question::Members(_, known) => {
                let mut members: Vec<_> = model.members.keys().copied().map(MemberPrefix::of).collect();
                members.sort_unstable();
                Response::Members(members.split_off(known as usize))
            }
            Question::Attestation(_, run) => {
                let bundle = statement(run.0).ok_or(Refusal::NotInRun)?;
                let root = model.books[&bundle.slice.book].root_of_shares(me, bundle);
                let dateline = &Dateline::of(&self.charter, &bundle.certificate.message);
                let attestation = Attestation { firm, run, dateline, epoch: 0, root };
                Response::Attestation {
                    epoch: 0,
                    signature: self.keys[me.index()].sign(self.charter.id(), &attestation),
                }
            }
            Question::Escrow(..) => Refusal::NotYet.into(),
            Question::Audit(_) => Refusal::Unauthorised.into(),
        })
    }
}

impl Model {
    fn newest(&self, firm: FirmTag, run: RunId) -> Option<&Stored> {
        let books = self.books.values().filter(|book| book.header().firm == firm);
        books
            .filter(|book| book.first_run.is_some_and(|first| first <= run))
            .max_by_key(|book| book.header().sequence)
    }

    /// An abandoned run uses up none of a book's runs.
    fn lasts_until(&self, book: &Stored, run: u64, limits: &Limits) -> bool {
        let used = (book.first_run.unwrap().0..run).filter(|&run| !self.abandoned.contains(&RunId(run)));
        used.count() < limits.book_expiry_runs as usize
    }

    /// A book's amounts, less the setoffs of the runs that it does not account for.
    fn open_slots(&self, book: &Stored) -> Vec<(Key, u64)> {
        let missed = &self.setoffs[book.header().accounts_for.map_or(0, |run| run.0 as usize)..];
        let open = |entry: Entry| {
            let key = (book.header().firm, entry.side, entry.counterparty, entry.reference.0);
            (key, entry.amount_cents.saturating_sub(missed.iter().filter_map(|run| run.get(&key)).sum()))
        };
        let slots = book.deposit.body.unseal(&book.all_seeds()).0;
        read_book(book.header().shape, &slots).unwrap().into_iter().map(open).collect()
    }
}
