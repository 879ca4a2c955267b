//! Honest firms, firms on the liars' side, and what the clear circuit makes of their books.

use std::collections::BTreeMap;
use std::time::Duration;

use gridlock_book::{Book, FirmTag};
use gridlock_clearing::{Coins, History, Job, Mode, Participant, rehearse};
use gridlock_client::{Client, Draft, Owner, SealedBook};
use gridlock_economies::Books;
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_net::Link;
use gridlock_protocol::{
    Charter, Deposit, FirmId, Member, Publication, Request, Response, RunId, SecretKey, ServerId,
    StatementBundle,
};
use gridlock_sharing::Seeds;
use tokio::task::JoinSet;

use crate::TIMEOUT;

const HONEST_FIRMS: u32 = 6;
const INVOICES: usize = 48;

pub struct Firm {
    id: FirmId,
    pub owner: Owner,
    book: Book,
    /// Its newest book that the log has admitted.
    pub saved: Option<SealedBook>,
    /// Its book and its statement in the last run.
    last_run: Option<(SealedBook, Vec<u8>)>,
}

impl Firm {
    fn new(id: &str, book: Book) -> Self {
        let owner = Owner { tag: FirmTag::of(id), key: SecretKey::generate() };
        Self { id: FirmId::new(id).unwrap(), owner, book, saved: None, last_run: None }
    }

    /// Its next book. It never subtracts a setoff itself, so the servers must.
    fn seal(&self, charter: &Charter, slots: Vec<u8>) -> SealedBook {
        let sequence = self.saved.as_ref().map_or(0, |book| book.header().sequence) + 1;
        let draft = Draft { sequence, accounts_for: None, shape: self.book.shape, slots, backup: Vec::new() };
        SealedBook::seal(charter, &self.owner, draft)
    }

    /// Its invoices with a few bits flipped: unsorted, too large, or owed to nobody.
    fn junk(&self) -> Vec<u8> {
        self.book
            .bytes
            .iter()
            .map(|byte| byte ^ if fastrand::u8(..16) == 0 { fastrand::u8(..) } else { 0 })
            .collect()
    }
}

/// A small economy, in which the last three firms are on the liars' side.
pub struct Firms {
    pub honest: Vec<Firm>,
    hostile: [Firm; 3],
}

/// What each firm of a run must be told.
pub type Expected = BTreeMap<FirmTag, (Owner, SealedBook, Vec<u8>, Coins)>;

impl Firms {
    pub fn new() -> Self {
        let economy = Recipe::plain(Kind::Market, HONEST_FIRMS + 3, INVOICES, 1).generate();
        let books = Books::of(&economy);
        let firm = |(place, id): (usize, &String)| Firm::new(id, books.book(place).unwrap());
        let mut honest: Vec<_> = books.member_ids().iter().enumerate().map(firm).collect();
        let hostile = [(); 3].map(|()| honest.pop().unwrap());
        Self { honest, hostile }
    }

    pub fn members(&self) -> Vec<Member> {
        let member = |firm: &Firm| Member::new(firm.id.clone(), firm.owner.key.public(), Member::EQUAL_SHARE);
        self.honest.iter().chain(&self.hostile).map(member).collect()
    }

    /// Every honest firm saves its book again, and must get five receipts for `run`.
    pub async fn send(&mut self, client: &Client, run: RunId) {
        let mut saving = JoinSet::new();
        for firm in &mut self.honest {
            let (client, book) = (client.clone(), firm.seal(client.charter(), firm.book.bytes.clone()));
            firm.saved = Some(book.clone());
            saving.spawn(async move { client.save(&book).await.unwrap() });
        }
        assert!(saving.join_all().await.iter().all(|saved| saved.admission.run == run));
    }

    /// The hostile firms try to get a book admitted that too few hold, or two books at once.
    pub async fn send_hostile(&mut self, charter: &Charter, liars: &[ServerId], honest: &[ServerId]) {
        let [junk, twins, scarce] = &mut self.hostile;
        let (three, two) = honest.split_at(3);
        let offer = |book: &SealedBook, to: &[ServerId]| {
            let offers = liars.iter().chain(to).map(|&to| offer(charter.clone(), to, book.deposit(to)));
            offers.map(tokio::spawn).skip(liars.len()).collect::<Vec<_>>()
        };

        // Nonsense, of which some seeds have a single honest holder. The other two get the wrong seeds.
        let (book, other) = (junk.seal(charter, junk.junk()), junk.seal(charter, junk.junk()));
        for &server in two {
            let deposit = Deposit { seeds: other.deposit(server).seeds, ..book.deposit(server) };
            tokio::spawn(self::offer(charter.clone(), server, deposit));
        }
        let mut receipts = offer(&book, three);
        junk.saved = Some(book);

        // Two books under one number. The liars attest to both, so only the first can reach five.
        let (book, twin) = (twins.seal(charter, twins.book.bytes.clone()), twins.seal(charter, twins.junk()));
        offer(&twin, two);
        receipts.extend(offer(&book, three));
        twins.saved = Some(book);

        // Four servers have it. It must stay out of the run.
        offer(&scarce.seal(charter, scarce.book.bytes.clone()), two);
        for receipt in receipts {
            assert!(receipt.await.unwrap(), "a book that five servers hold was refused");
        }
    }

    /// Clears the saved books in the clear. This must be called at each close, for the first two runs.
    pub fn close(&mut self, run: RunId) -> Expected {
        let mut firms: Vec<_> =
            self.honest.iter_mut().chain(&mut self.hostile).filter(|firm| firm.saved.is_some()).collect();
        firms.sort_by_key(|firm| firm.owner.tag);
        let (mut job, mut input) = (
            Job {
                firms: Vec::new(),
                mode: Mode::Fixed,
                audited: true,
                coins: Coins::default(),
                matching: Default::default(),
            },
            Vec::new(),
        );
        for firm in &firms {
            let (book, shape) = (firm.saved.as_ref().unwrap(), firm.book.shape);
            input.extend(book.unseal().slots);
            let history = match &firm.last_run {
                None => History::New { missed: Vec::new() },
                Some((old, _)) if old.id() == book.id() => History::Standing,
                Some((old, _)) => {
                    input.extend(old.unseal().slots);
                    History::New { missed: vec![shape] }
                }
            };
            input.extend(firm.last_run.iter().flat_map(|(_, statement)| statement));
            job.firms.push(Participant { tag: firm.owner.tag, shape, history, is_suspended: false });
        }
        let seeds_of = |firm: &&mut Firm| firm.owner.seeds(firm.saved.as_ref().unwrap().header().salt);
        let seeds: Vec<_> = firms.iter().map(seeds_of).collect();
        job.coins.seed = Seeds::pool(&seeds, &Publication::seed_label(run));
        let mut statements = rehearse(&job, &input, |_| {}).unwrap().statements;
        let tell = |firm: &mut Firm| {
            let statement: Vec<_> = statements.drain(..firm.book.shape.statement_bytes()).collect();
            let book = firm.saved.clone().unwrap();
            firm.last_run = Some((book.clone(), statement.clone()));
            (firm.owner.tag, (firm.owner.clone(), book, statement, job.coins))
        };
        firms.into_iter().map(tell).collect()
    }
}

/// Offers one server a deposit until it gives a receipt, or refuses for good.
async fn offer(charter: Charter, server: ServerId, deposit: Deposit) -> bool {
    let link = Link::to_api(&charter, server);
    loop {
        match link.request(TIMEOUT, |_| Request::Save(deposit.clone().into())).await {
            Ok(Response::Receipt(_)) => return true,
            Ok(Response::Refused(refusal)) if !refusal.is_temporary() => return false,
            _ => tokio::time::sleep(Duration::from_millis(500)).await,
        }
    }
}

/// The bundle must hold, bit for bit, what the clear circuit gives for the book that the firm saved.
pub fn check(expected: &Expected, bundle: &StatementBundle) {
    let (owner, book, statement, coins) = &expected[&bundle.slice.firm];
    assert_eq!(bundle.certificate.message.seed.0, coins.seed, "the coins were steered");
    assert_eq!(bundle.certificate.message.firms as usize, expected.len());
    assert_eq!(bundle.slice.book, book.id());
    assert!(
        bundle.unseal(&owner.seeds(book.header().salt), book.header().shape.statement_bytes()) == *statement,
        "a statement is wrong"
    );
}
