//! What must hold in every history. It knows what clients sent and got, and watches the wires.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use gridlock_book::FirmTag;
use gridlock_clearing::{Coins, History, Job, Mode};
use gridlock_client::SealedBook;
use gridlock_platform::sync::Mutex;
use gridlock_protocol::{
    Admission, BookId, Charter, Deposit, Digest, Escrow, PublicKey, Publication, Receipt, RunId, ServerId,
    SignedHeader, StatementBundle, decode,
};
use gridlock_rules::run::Roster;
use gridlock_server::books;
use gridlock_sharing::{HeldSeeds, Pair, Seeds};

use super::runner::circuit;
use super::world::World;
use gridlock_consensus::log::rollback::vote_log::Ballot;
use gridlock_consensus::log::simplex::ballot_of;
use gridlock_consensus::peers::Query;
use gridlock_server::node::Node;

const NULLIFY: u8 = 1;
const FINALIZE: u8 = 2;

#[derive(Default)]
pub struct Checker(Mutex<Record>);

#[derive(Default)]
struct Record {
    votes: BTreeMap<(ServerId, u64, u8), Bytes>,
    equivocations: BTreeSet<(ServerId, u64)>,
    former: BTreeSet<PublicKey>,
    ledgers: BTreeMap<u64, Digest>,
    sent: BTreeMap<BookId, SealedBook>,
    /// By any honest server's receipt.
    admitted: BTreeMap<BookId, Admission>,
    rosters: BTreeMap<RunId, Roster>,
    wished_abandoned: BTreeSet<RunId>,
    abandoned: BTreeSet<RunId>,
    results: BTreeMap<RunId, Publication>,
    /// What firms and the auditor have been given, unmasked.
    statements: BTreeMap<(RunId, FirmTag), Vec<u8>>,
    audits: BTreeMap<RunId, Vec<u8>>,
    verified: BTreeSet<Digest>,
}

impl Checker {
    /// No honest server contradicts its own vote, whatever has happened to its disk.
    pub fn saw_vote(&self, server: ServerId, view: u64, vote: Bytes) {
        let votes = &mut self.0.lock().votes;
        let first = votes.entry((server, view, vote[0])).or_insert(vote.clone());
        assert!(*first == vote, "server {server} voted for two blocks in view {view}");
        let both = [NULLIFY, FINALIZE].iter().all(|&kind| votes.contains_key(&(server, view, kind)));
        assert!(!both, "server {server} voted both to skip and to finalise view {view}");
    }

    /// Forgets how `server` has voted so far, as it has.
    pub fn excuse_votes_of(&self, server: ServerId) {
        self.0.lock().votes.retain(|(voter, ..), _| *voter != server);
    }

    /// Liars may. It is counted, since liars who never get to lie would test nothing.
    pub fn saw_liars_vote(&self, server: ServerId, view: u64, vote: Bytes) {
        let mut record = self.0.lock();
        if *record.votes.entry((server, view, vote[0])).or_insert(vote.clone()) != vote {
            record.equivocations.insert((server, view));
        }
    }

    /// In how many views a liar has voted for two blocks.
    pub fn equivocations(&self) -> usize {
        self.0.lock().equivocations.len()
    }

    /// How many different votes `server` has sent.
    pub fn votes_of(&self, server: ServerId) -> usize {
        self.0.lock().votes.keys().filter(|(voter, ..)| *voter == server).count()
    }

    /// What the votes that `server` has sent say, and in which views.
    pub fn ballots_of(&self, server: ServerId) -> Vec<(u64, Ballot)> {
        let votes = &self.0.lock().votes;
        votes.iter().filter(|((voter, ..), _)| *voter == server).filter_map(|(_, it)| ballot_of(it)).collect()
    }

    /// No server is sent a seed that it must not hold, and no former operator one of a later book.
    pub fn saw_answer(&self, asker: ServerId, charter: &Charter, query: &[u8], answer: &[u8]) {
        let Ok(Query::Books { keys, .. }) = decode(query) else { return };
        let (record, windows) = (self.0.lock(), answer.windows(32).collect::<BTreeSet<_>>());
        for (_, id) in keys {
            let is_former = record.former.contains(&charter.operator(asker).key);
            let is_later = is_former && record.sent[&id].header().epoch > charter.epoch();
            for deposit in ServerId::ALL.map(|server| record.sent[&id].deposit(server)) {
                let mut forbidden = deposit
                    .seeds
                    .for_release()
                    .into_iter()
                    .filter(|(pair, _)| pair.contains(asker) || is_later);
                assert!(!forbidden.any(|(_, seed)| windows.contains(&seed[..])), "{asker} got a seed");
            }
        }
    }

    /// All honest servers have the same replicated state after the same block.
    pub fn saw_state(&self, node: &Node) {
        let (height, digest) =
            (node.core.log.height(), Digest::of("state", &*node.core.replica.state.read()));
        assert_eq!(
            *self.0.lock().ledgers.entry(height).or_insert(digest),
            digest,
            "ledgers differ at {height}"
        );
        let (state, mut record) = (node.core.replica.state.read(), self.0.lock());
        record.abandoned.extend(state.abandoned());
        state.runs().published().values().for_each(|run| record.saw_result(&run.outcome.publication));
    }

    /// No server is sent a seed of a run that it must not hold. The message begins with its length.
    pub fn saw_seeds_of_a_run(&self, asker: ServerId, message: &[u8]) {
        let seeds: Vec<(Pair, [u8; 32])> = decode(&message[4..]).unwrap();
        assert!(seeds.iter().all(|(pair, _)| !pair.contains(asker)), "{asker} got a seed");
    }

    /// An honest server's statement is genuine, and the same as every other's.
    pub fn saw_statement(&self, charter: &Charter, (run, firm): (RunId, FirmTag), bundle: &StatementBundle) {
        let mut record = self.0.lock();
        if record.verified.insert(Digest::of("certificate", &bundle.certificate)) {
            bundle.verify(charter).unwrap();
        }
        bundle.check_against_certificate().unwrap();
        record.saw_result(&bundle.certificate.message);
        let book = &record.sent[&bundle.slice.book];
        assert_eq!((bundle.run(), book.header().firm), (run, firm));
        let statement = bundle.unseal(&seeds_of(book), book.header().shape.statement_bytes());
        assert!(*record.statements.entry((run, firm)).or_insert(statement.clone()) == statement);
    }

    /// The statements of published runs that nobody has fetched yet.
    pub fn unseen_statements(&self) -> Vec<(RunId, FirmTag)> {
        let record = self.0.lock();
        let of_run = |&run| record.rosters[&run].job.firms.iter().map(move |firm| (run, firm.tag));
        record.results.keys().flat_map(of_run).filter(|key| !record.statements.contains_key(key)).collect()
    }

    pub fn saw_audit(&self, run: RunId, audit: Vec<u8>) {
        assert!(*self.0.lock().audits.entry(run).or_insert(audit.clone()) == audit);
    }

    /// Whether `master` is what a book's seeds came from.
    pub fn is_in_escrow_for(&self, book: BookId, master: &[u8; 32]) -> bool {
        let book = &self.0.lock().sent[&book];
        let mut escrow = book.header().escrow;
        seeds_of(book).unseal(&Escrow::label(), &mut escrow);
        escrow == *master
    }

    /// Every statement and audit is what the circuit makes in the clear of the books that firms sent.
    pub fn check_results(&self) {
        assert_eq!(self.unseen_statements(), []);
        let (record, mut expected) = (self.0.lock(), BTreeMap::<_, (BookId, Vec<u8>)>::new());
        let slots = |book| record.sent[&book].unseal().slots;
        for (&run, publication) in &record.results {
            let (Roster { job, sources, .. }, mut input) = (&record.rosters[&run], Vec::new());
            let mut old_books = Vec::new();
            for (firm, sources) in job.firms.iter().zip(sources) {
                input.extend(slots(sources.book));
                let input = if firm.is_far_behind() { &mut old_books } else { &mut input };
                for (book, statement) in
                    sources.earlier.iter().map(|&earlier| &expected[&(earlier, firm.tag)])
                {
                    input.extend(if firm.history == History::Standing { Vec::new() } else { slots(*book) });
                    input.extend(statement);
                }
            }
            let job = Job { coins: Coins { seed: publication.seed.0 }, ..job.clone() };
            let (mut statements, audit) = circuit::in_the_clear(&job, &input, &old_books);
            for (firm, sources) in job.firms.iter().zip(sources) {
                let statement = statements.drain(..firm.shape.statement_bytes()).collect();
                expected.insert((run, firm.tag), (sources.book, statement));
            }
            assert!(
                record.audits.get(&run).is_none_or(|given| *given == audit),
                "run {run} has a wrong audit"
            );
        }
        for (key, given) in &record.statements {
            assert!(*given == expected[key].1, "run {} has a wrong statement", key.0);
        }
    }

    pub fn saw_wish_to_abandon(&self, run: RunId) {
        self.0.lock().wished_abandoned.insert(run);
    }

    pub fn saw_wish_to_replace(&self, key: PublicKey) {
        self.0.lock().former.insert(key);
    }

    pub fn saw_book(&self, book: &SealedBook) {
        self.0.lock().sent.insert(book.id(), book.clone());
    }

    /// An honest server's receipt is genuine, and names the same run as all others for that book.
    pub fn saw_receipt(&self, world: &World, receipt: &Receipt) {
        let charter = world.newest_charter();
        let enactments: Vec<_> = charter.enactments().iter().map(|it| it.message.clone()).collect();
        assert!(
            (0..=enactments.len())
                .any(|count| receipt.verify(&charter.as_enacted(&enactments[..count])).is_ok())
        );
        let admission = receipt.admission;
        assert_eq!(*self.0.lock().admitted.entry(admission.book).or_insert(admission), admission);
    }

    /// A run has one input, on every server and at every moment.
    pub fn saw_roster(&self, run: RunId, roster: &Roster) {
        let mut record = self.0.lock();
        let first = record.rosters.entry(run).or_insert_with(|| roster.clone());
        assert_eq!(digest(first), digest(roster), "run {run} has two inputs");
    }

    /// Every book with a receipt was in its runs unless a newer one was, no other book got in, and each
    /// was cleared net of exactly the runs that it did not account for.
    pub fn check_rosters(&self, expiry_runs: u32) {
        let record = self.0.lock();
        assert!(record.abandoned.is_subset(&record.wished_abandoned), "the liars abandoned a run");
        assert!(
            !record.results.keys().any(|run| record.abandoned.contains(run)),
            "a run is both abandoned and published"
        );
        let was_cleared = |run: &RunId| !record.abandoned.contains(run);
        let entry_in = |run: RunId, firm: FirmTag| {
            let roster = record.rosters.get(&run)?;
            let place = roster.job.firms.iter().position(|participant| participant.tag == firm)?;
            Some((&roster.job.firms[place], &roster.sources[place]))
        };
        for admission in record.admitted.values() {
            let runs = admission.run..RunId(admission.run.0 + u64::from(expiry_runs));
            for &run in record.rosters.range(runs).map(|(run, _)| run) {
                let (_, sources) =
                    entry_in(run, admission.firm).expect("a firm with a saved book is in the run");
                assert!(
                    record.sent[&sources.book].header().sequence >= admission.sequence,
                    "an old book is in {run}"
                );
            }
        }
        for (&run, roster) in &record.rosters {
            assert_eq!(roster.job.mode, Mode::Fixed, "the liars closed run {run}");
            for (firm, sources) in roster.job.firms.iter().zip(&roster.sources) {
                let header =
                    record.sent.get(&sources.book).expect("a book that no firm sent is in a run").header();
                assert_eq!((header.firm, header.shape), (firm.tag, firm.shape));
                assert!(record.admitted.get(&sources.book).is_none_or(|admission| admission.run <= run));
                let previous = (0..run.0).map(RunId).rfind(was_cleared).unwrap();
                let is_standing =
                    entry_in(previous, firm.tag).is_some_and(|(_, old)| old.book == sources.book);
                let unaccounted = (RunId::after(header.accounts_for).0..run.0).map(RunId).filter(was_cleared);
                let missed = unaccounted.filter(|&old| entry_in(old, firm.tag).is_some()).collect();
                assert_eq!(sources.earlier, if is_standing { vec![previous] } else { missed });
                assert_eq!(firm.history == History::Standing, is_standing);
            }
        }
    }

    /// A server at rest has on its disk every book that the replicated state needs, whole, and no other. It has
    /// the seeds of exactly those that no refresh has covered.
    pub fn has_the_right_books(&self, world: &World, node: &Node) -> bool {
        let (me, state) = (node.core.me, node.core.replica.state.read());
        let [_, disk, _] = world.disks(me);
        let is_as_it_should_be = |deposit: &Deposit| {
            let header = &deposit.signed.header;
            let book = state.firm(header.firm).ok().and_then(|firm| firm.book(header.id()));
            let is_refreshed = book.is_some_and(|book| state.is_refreshed(book));
            deposit.check_kept(me).is_ok() && deposit.seeds.is_erased() == is_refreshed
        };
        let records = disk.lock().records.clone();
        let whole = |(name, bytes): (&Vec<u8>, &Bytes)| {
            let (signed, body): (SignedHeader, _) = decode(bytes).ok()?;
            let key = (signed.header.firm, signed.header.id());
            let seeds = match records.get(&books::Record::Seeds.of(key)) {
                Some(bytes) => {
                    let (_, escrow, seeds): (Digest, [u8; 32], HeldSeeds) = decode(bytes).ok()?;
                    (escrow == signed.header.escrow && !seeds.is_erased()).then_some(seeds)?
                }
                None => HeldSeeds::erased(me),
            };
            let deposit = Some(Deposit { signed, body, seeds }).filter(is_as_it_should_be)?;
            (*name == books::Record::Contents.of(key)).then_some(deposit.signed.header)
        };
        // Seeds without their book are read as a book, and fail.
        let has_its_book = |name: &[u8]| {
            let rest = name.strip_prefix(books::Record::Seeds.prefix());
            rest.is_some_and(|rest| records.contains_key(&[books::Record::Contents.prefix(), rest].concat()))
        };
        let headers: Option<Vec<_>> =
            records.iter().filter(|(name, _)| !has_its_book(name)).map(whole).collect();
        let Some(mut headers) = headers else { return false };
        headers.retain(|header| !state.firm(header.firm).unwrap().is_pending_at(me, header.id()));
        let needed = state.firms().values().flat_map(|firm| &firm.books).map(|book| book.summary.id);
        headers.iter().map(|header| header.id()).collect::<BTreeSet<_>>() == needed.collect()
    }

    /// The first run of a book for which a receipt came.
    pub fn first_run_of(&self, book: BookId) -> RunId {
        self.0.lock().admitted[&book].run
    }

    /// What a run that has begun is made from.
    pub fn roster(&self, run: RunId) -> Option<Roster> {
        self.0.lock().rosters.get(&run).cloned()
    }

    /// How many books got a receipt, and how many runs began.
    pub fn tally(&self) -> (usize, usize) {
        let record = self.0.lock();
        (record.admitted.len(), record.rosters.len())
    }
}

impl Record {
    fn saw_result(&mut self, result: &Publication) {
        let first = self.results.entry(result.run).or_insert_with(|| result.clone());
        assert!(first == result, "run {} has two results", result.run);
    }
}

fn seeds_of(book: &SealedBook) -> Seeds {
    let held: Vec<_> = ServerId::ALL[..3].iter().map(|&server| book.deposit(server).seeds).collect();
    Seeds::collect(|pair| held.iter().find_map(|seeds| seeds.get(pair)).cloned()).unwrap()
}

fn digest(roster: &Roster) -> Digest {
    let sources: Vec<_> = roster.sources.iter().map(|sources| (sources.book, &sources.earlier)).collect();
    let to_refresh = roster.to_refresh.iter().flatten().map(|book| (book.key, book.slot_bytes));
    Digest::of("roster", &(&roster.job, sources, to_refresh.collect::<Vec<_>>()))
}
