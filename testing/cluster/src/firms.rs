//! Many firms at once, each with its own key, sealing its own book and reading its own statement.

use std::net::Ipv4Addr;
use std::time::Duration;

use gridlock_book::{Book, BookError};
use gridlock_client::{Client, Draft, Error, Owner, SealedBook, usual_backup_bytes};
use gridlock_protocol::{
    BookHeader, Charter, FirmId, Invalid, Limits, Member, Publication, Refusal, RunId, Saved, SecretKey,
};
use gridlock_rules::state::counted_slots;
use rayon::prelude::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use gridlock_economies::{Books, FirmSetoffs};

/// See [`Arrivals::own_addresses`].
const FIRST_OWN_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 1);

/// Some or all of an economy's firms.
pub struct SimulatedFirms<'a> {
    /// The whole economy.
    pub books: &'a Books<'a>,
    /// The firms to play, as places in the economy.
    pub firms: Vec<usize>,
    /// All their keys derive from this, so that any machine can play any firm.
    pub master_key: SecretKey,
    /// What their books say of themselves.
    pub version: BookVersion,
    /// How they arrive.
    pub arrivals: Arrivals,
}

/// What a firm's own client would work out from its files.
#[derive(Clone, Copy, Debug)]
pub struct BookVersion {
    /// Higher than that of the firms' earlier books. If it is more than a book may jump, as a run's number is after a
    /// restore, each firm asks the servers for its own.
    pub sequence: u64,
    /// The last run whose setoffs the economy's amounts show.
    pub accounts_for: Option<RunId>,
    /// Whether to send a backup as long as a real firm's. It is stored, but plays no part in a run.
    pub with_backup: bool,
}

/// How firms arrive.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    /// At most so many are under way.
    pub at_once: usize,
    /// So many start each second, however slowly the servers answer. Without it, as many as may.
    pub rate: Option<f64>,
    /// Whether each makes its own connections, as real firms do.
    pub own_connections: bool,
    /// Whether it also makes them from a loopback address of its own. Only Linux has so many.
    pub own_addresses: bool,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self { at_once: 2048, rate: None, own_connections: false, own_addresses: false }
    }
}

/// What happened to one firm.
pub struct FirmOutcome<T> {
    /// Its place in the economy.
    pub firm: usize,
    /// When it was due to start, counted from the first firm's start.
    pub due: Duration,
    /// From then until it was done. Waiting for its turn counts, or overload would hide itself.
    pub latency: Duration,
    /// What it got.
    pub outcome: Result<T, Error>,
}

impl<T> FirmOutcome<T> {
    /// Keeps only part of what the firm got.
    pub fn map<U>(self, part: impl FnOnce(T) -> U) -> FirmOutcome<U> {
        FirmOutcome { firm: self.firm, due: self.due, latency: self.latency, outcome: self.outcome.map(part) }
    }
}

/// A statement, verified and read.
#[derive(serde::Serialize)]
pub struct Fetched {
    /// The run's one result, as five servers certified it.
    pub publication: gridlock_protocol::Digest,
    /// The seed of the solver's coins.
    pub seed: gridlock_protocol::Digest,
    /// How many blocks the run took beyond the fixed schedule.
    pub blocks: u32,
    /// Whether the run proved itself optimal, where its mode says.
    pub certified: Option<bool>,
    /// The firm's own setoffs.
    pub setoffs: FirmSetoffs,
}

impl<'a> SimulatedFirms<'a> {
    /// Every firm, with fresh keys, for a new cooperative's first run.
    pub fn everyone(books: &'a Books<'a>) -> Self {
        Self {
            books,
            firms: (0..books.member_ids().len()).collect(),
            master_key: SecretKey::generate(),
            version: BookVersion { sequence: 1, accounts_for: None, with_backup: false },
            arrivals: Arrivals::default(),
        }
    }

    /// A firm's tag and key.
    pub fn owner(&self, firm: usize) -> Owner {
        self.actor(firm).owner()
    }

    /// The book that a firm sends.
    pub fn sealed_book(&self, charter: &Charter, firm: usize) -> Result<SealedBook, BookError> {
        let actor = self.actor(firm);
        Ok(actor.seal(charter, &actor.owner(), &self.books.book(firm)?))
    }

    /// What the operators must sign to enrol them.
    pub fn members(&self, charter: &Charter) -> Result<Vec<Member>, Invalid> {
        let need = |firm| {
            let shape = self.books.book(firm).map_err(|_| Invalid::Shape)?.shape;
            Ok(counted_slots(shape, usual_backup_bytes(shape) as u32))
        };
        let needs: Vec<u64> =
            (0..self.books.member_ids().len()).into_par_iter().map(need).collect::<Result<_, Invalid>>()?;
        let quotas = quotas(&needs, charter.limits().run_slots(needs.len()));
        let member = |&firm: &usize| {
            let id = FirmId::new(&self.books.member_ids()[firm])?;
            Ok(Member::new(id, self.owner(firm).key.public(), quotas[firm]))
        };
        self.firms.par_iter().map(member).collect()
    }

    /// Has each firm send its book. `on_outcome` hears of each as it ends.
    pub async fn send(
        &self,
        client: &Client,
        on_outcome: impl FnMut(FirmOutcome<Saved>),
    ) -> Result<(), BookError> {
        let send = |client: Client, mut actor: Actor, book: Book| async move {
            if actor.version.sequence > BookHeader::MAX_SEQUENCE_STEP {
                actor.version.sequence = client.account(&actor.owner()).await?.sequence + 1;
            }
            loop {
                let sealed = actor.seal(client.charter(), &actor.owner(), &book);
                let saved = client.save(&sealed).await;
                if !matches!(saved, Err(Error::Refused(Refusal::OldEpoch))) {
                    return saved;
                }
                client.follow_amendments().await;
                if client.charter().epoch() == sealed.header().epoch {
                    return saved;
                }
            }
        };
        self.play(client, send, on_outcome).await
    }

    /// Has each firm fetch, verify and read its statement. It gets `None` if it had no book in the run.
    pub async fn fetch(
        &self,
        client: &Client,
        run: RunId,
        on_outcome: impl FnMut(FirmOutcome<Option<Fetched>>),
    ) -> Result<(), BookError> {
        let fetch = move |client: Client, actor: Actor, book: Book| async move {
            let owner = actor.owner();
            let Some(bundle) = client.statement(&owner, run).await? else { return Ok(None) };
            // Sealing is deterministic, so the book need not be kept.
            let mut sealed = actor.seal(client.charter(), &owner, &book);
            if sealed.id() != bundle.slice.book {
                sealed = client.book(&owner, bundle.slice.book).await?;
                if sealed.unseal().slots != book.bytes {
                    return Err(Invalid::Mismatch.into());
                }
            }
            let lines = sealed.read(&bundle)?;
            let message @ Publication { seed, blocks, certified, .. } = &bundle.certificate.message;
            Ok(Some(Fetched {
                publication: gridlock_protocol::Signable::digest(message, client.charter().id()),
                seed: *seed,
                blocks: *blocks,
                certified: *certified,
                setoffs: book.slot_of.iter().map(|&slot| lines[slot as usize].setoff_cents).collect(),
            }))
        };
        self.play(client, fetch, on_outcome).await
    }

    async fn play<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        client: &Client,
        act: impl Fn(Client, Actor, Book) -> F,
        mut on_outcome: impl FnMut(FirmOutcome<T>),
    ) -> Result<(), BookError> {
        let (began, mut visits) = (Instant::now(), JoinSet::new());
        let mut report = |ended: Result<_, tokio::task::JoinError>| match ended {
            Ok(visit) => on_outcome(visit),
            Err(error) => std::panic::resume_unwind(error.into_panic()),
        };
        for (turn, &firm) in self.firms.iter().enumerate() {
            let book = self.books.book(firm)?;
            let scheduled =
                self.arrivals.rate.map(|rate| began + Duration::from_secs_f64(turn as f64 / rate));
            if let Some(due) = scheduled.filter(|&due| due > Instant::now()) {
                sleep_until(due).await;
            }
            if visits.len() >= self.arrivals.at_once {
                visits.join_next().await.map(&mut report);
            }
            std::iter::from_fn(|| visits.try_join_next()).for_each(&mut report);

            let due = scheduled.unwrap_or_else(Instant::now);
            let client = if self.arrivals.own_addresses {
                let address = Ipv4Addr::from_bits(FIRST_OWN_ADDRESS.to_bits() + firm as u32);
                client.on_new_connections_from(address.into())
            } else if self.arrivals.own_connections {
                client.on_new_connections()
            } else {
                client.clone()
            };
            let action = act(client, self.actor(firm), book);
            visits.spawn(async move {
                let outcome = action.await;
                FirmOutcome { firm, due: due - began, latency: due.elapsed(), outcome }
            });
        }
        while let Some(ended) = visits.join_next().await {
            report(ended);
        }
        Ok(())
    }

    fn actor(&self, firm: usize) -> Actor {
        let id = &self.books.member_ids()[firm];
        let secret = *self.master_key.derive("gridlock v1 simulated firm", id.as_bytes());
        Actor { tag: gridlock_book::FirmTag::of(id), secret, version: self.version }
    }
}

/// All that one firm's task needs. The costly steps are left to that task, so that they use all cores.
struct Actor {
    tag: gridlock_book::FirmTag,
    secret: [u8; 32],
    version: BookVersion,
}

impl Actor {
    fn owner(&self) -> Owner {
        Owner { tag: self.tag, key: SecretKey::from_bytes(&self.secret) }
    }

    fn seal(&self, charter: &Charter, owner: &Owner, book: &Book) -> SealedBook {
        let BookVersion { sequence, accounts_for, with_backup } = self.version;
        let backup = vec![0; if with_backup { usual_backup_bytes(book.shape) } else { 0 }];
        let draft = Draft { sequence, accounts_for, shape: book.shape, slots: book.bytes.clone(), backup };
        SealedBook::seal(charter, owner, draft)
    }
}

/// Quotas for books of these sizes that fit in so much `room`, if any do. As few firms as possible get their own,
/// and all can double their books if there is room for that.
fn quotas(needs: &[u64], room: u64) -> Vec<u32> {
    let halves = std::iter::successors(Some(room / needs.len().max(1) as u64), |share| Some(share / 2));
    let shares = halves.take_while(|&share| share >= u64::from(Limits::LEAST_SHARE));
    let mut choices = [2, 1].into_iter().flat_map(|growth| shares.clone().map(move |share| (growth, share)));
    let fits = |&(growth, share): &(u64, u64)| {
        needs.iter().map(|need| share.max(growth * need)).sum::<u64>() <= room
    };
    let (growth, share) = choices.find(fits).unwrap_or((1, 0));
    let quota =
        |need: &u64| if growth * need <= share { Member::EQUAL_SHARE } else { (growth * need) as u32 };
    needs.iter().map(quota).collect()
}
