//! Ten nights of changing books, by a script. The checker of promises judges their history.

mod trade;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use gridlock_client::{Basis, Error, Firm, HeldBack, Owner, rules::Reason};
use gridlock_cluster::{Founding, Watch};
use gridlock_promises::history::{self, Book, What};
use gridlock_promises::{check::check, record::Recorder};
use gridlock_protocol::{Admission, FirmId, Member, Refusal, RunId, ScheduleMode, SecretKey, ServerId};

use self::trade::{FIRMS, Trade, firm_id};
use crate::{Cooperative, PATIENCE};

const HISTORY: &str = "history.jsonl";
const EXPIRY_RUNS: u64 = 3;
const NIGHTS: u64 = 10;
const RETENTION_RUNS: u64 = 4;
/// A kept run has a manifest, an index, a tree, slices, the audit's seeds, and each server's roots.
const FILES_A_RUN: usize = 5 + ServerId::COUNT;
/// In the end the archive has statements of one run: a list, one part, and each server's roots.
const ARCHIVE_FILES: usize = 2 + ServerId::COUNT;

/// Read each statement, and send an up-to-date book every day.
const DILIGENT: Range<usize> = 0..3;
/// Send every day, but look at no statement until the servers refuse their book.
const FORGETFUL: Range<usize> = 3..7;
/// Send while a run is in progress.
const LATE: Range<usize> = 7..9;
/// Sends every third day, and lets its book stand in between.
const OCCASIONAL: usize = 9;
/// Sends on the first night and the ninth. In between its book expires.
const ABSENT: usize = 10;
/// Uses the full client, and always gives it the amounts as issued.
const BOOKKEEPER: usize = 11;

struct Nights {
    cooperative: Cooperative,
    owners: Vec<Owner>,
    bookkeeper: Firm,
    recorder: Arc<Recorder>,
    trade: Trade,
    /// Those that were saved, oldest first.
    books: Vec<(Book, Admission)>,
}

#[tokio::test(flavor = "multi_thread")]
async fn ten_nights_keep_every_promise_and_no_cent_is_set_off_twice() {
    let mut nights = Nights::start().await;
    let mut random = fastrand::Rng::with_seed(1);
    let (mut stale_on_both_sides, mut refusals, mut saved_mid_run) = (0, 0, 0);
    for run in 1..=NIGHTS {
        nights.trade.go_on(&mut random);
        refusals += nights.send_the_days_books(run).await;
        let mode = if run % 2 == 0 { ScheduleMode::Fixed } else { ScheduleMode::UntilOptimal };
        let Cooperative { cluster, client, .. } = &nights.cooperative;
        let from_ms = nights.recorder.now_ms();
        cluster.operators().close(client, RunId(run), mode).await.unwrap();
        nights.recorder.note_since(from_ms, What::Closed { run, mode });
        for firm in LATE {
            nights.send(firm, run - 1, run + 1).await.unwrap();
        }
        let account = nights.cooperative.client.account(&nights.owners[LATE.start]).await.unwrap();
        saved_mid_run += usize::from(account.published < Some(RunId(run)));

        nights.cooperative.until_published(RunId(run)).await;
        stale_on_both_sides += nights.stale_on_both_sides(run);
        nights.fetch(run).await;
    }
    assert!(stale_on_both_sides > 0 && refusals > 0 && saved_mid_run > 0, "the test missed its cases");
    nights.recorder.note(What::Calm);
    let verdict = check(&history::read(&nights.cooperative.dir.path().join(HISTORY)).unwrap()).unwrap();
    assert!(verdict.violations.is_empty() && verdict.runs == NIGHTS as usize, "{verdict}");
    nights.check_erasure().await;
}

impl Nights {
    async fn start() -> Self {
        let mut founding = Founding { audited: true, ..Founding::default() };
        founding.limits.book_expiry_runs = EXPIRY_RUNS as u32;
        founding.limits.statement_retention_runs = RETENTION_RUNS as u32;
        let cooperative = Cooperative::start(&founding).await;
        let id = |firm| FirmId::new(firm_id(firm)).unwrap();
        let owners: Vec<_> =
            (0..FIRMS).map(|firm| Owner { tag: id(firm).tag(), key: SecretKey::generate() }).collect();
        let member = |firm| Member::new(id(firm), owners[firm].key.public(), 1000);
        let Cooperative { cluster, client, dir } = &cooperative;
        cluster.operators().enrol(client, &(0..FIRMS).map(member).collect::<Vec<_>>()).await.unwrap();
        let bookkeeper =
            Firm::create(&dir.path().join("firm"), client.charter(), id(BOOKKEEPER), &owners[BOOKKEEPER].key);
        let ids = Vec::from_iter((0..FIRMS).map(firm_id));
        Self {
            recorder: Recorder::create(&dir.path().join(HISTORY), client.clone(), &ids, true, &[]).unwrap(),
            cooperative,
            owners,
            bookkeeper: bookkeeper.unwrap().with_timeout(PATIENCE),
            trade: Trade::default(),
            books: Vec::new(),
        }
    }

    /// Returns how many books were refused for being too far behind.
    async fn send_the_days_books(&mut self, run: u64) -> usize {
        let comes = [(OCCASIONAL, run % 3 == 1), (ABSENT, run % 8 == 1)];
        for firm in DILIGENT.chain(comes.into_iter().filter(|&(_, comes)| comes).map(|(firm, _)| firm)) {
            self.send(firm, run - 1, run).await.unwrap();
        }
        let mut refusals = 0;
        for firm in FORGETFUL {
            let last = self.books.iter().rfind(|(book, _)| book.firm == firm);
            let known = last.map_or(0, |(book, _)| book.accounts_for);
            match self.send(firm, known, run).await {
                Err(Error::Refused(Refusal::TooFarBehind { run: needed }))
                    if (known + 1..run).contains(&needed.0) =>
                {
                    refusals += 1;
                    self.send(firm, needed.0, run).await.unwrap();
                }
                outcome => outcome.unwrap(),
            }
        }
        self.bookkeeper.replace_invoices(self.trade.as_issued(BOOKKEEPER), Basis::AsIssued).unwrap();
        let saved = self.bookkeeper.send(|_| {}).await.unwrap();
        let mut book = self.trade.book(BOOKKEEPER, run - 1, run);
        let mut covering = Vec::new();
        for HeldBack { invoice, reason, .. } in self.bookkeeper.held_back(saved.admission.book).unwrap() {
            let number = invoice.number.parse().unwrap();
            assert!(self.trade.may_hold_back(number, reason), "invoice {number}, run {run}: {reason:?}");
            book.items.retain(|item| item.invoice.number != number);
            covering.extend((reason == Reason::Shortfall).then_some(number));
        }
        assert!(self.trade.are_needed_to_cover(&covering), "invoices {covering:?}, run {run}");
        book.items.extend(self.trade.left_out_of(&book));
        self.recorder.saved_by_its_program(&self.owners[BOOKKEEPER], book, &saved).await.unwrap();
        assert_eq!(saved.admission.run, RunId(run));
        refusals
    }

    /// Sends a book that shows the runs up to `known`, and that must be saved for `run`.
    async fn send(&mut self, firm: usize, known: u64, run: u64) -> Result<(), Error> {
        let book = self.trade.book(firm, known, run);
        let saved = self.recorder.save(&self.owners[firm], book.clone()).await?;
        assert_eq!(saved.admission.run, RunId(run));
        self.books.push((book, saved.admission));
        Ok(())
    }

    /// Reads every firm's statement over its shoulder, so that the firm itself learns nothing.
    async fn fetch(&mut self, run: u64) {
        for (firm, owner) in self.owners.iter().enumerate() {
            let setoffs = self.recorder.fetch(firm, owner, run).await.unwrap();
            assert!((firm, run) != (ABSENT, 1 + EXPIRY_RUNS) || setoffs.is_empty());
            setoffs.into_iter().for_each(|(invoice, cents)| self.trade.set_off(invoice, run, cents));
        }
        let Cooperative { cluster, client, .. } = &self.cooperative;
        let audit = cluster.operators().audit(client, RunId(run)).await.unwrap().unwrap();
        assert!(audit.total_cents > 0, "run {run} set nothing off");
        self.recorder.note(What::Audited {
            run,
            total_cents: audit.total_cents,
            upper_bound_cents: audit.upper_bound_cents,
        });
    }

    /// How many invoices come to `run` in two new books that both overlook the same setoff. Taken at
    /// face value, they would match and could be set off again.
    fn stale_on_both_sides(&self, run: u64) -> usize {
        let new = self.books.iter().filter(|(_, admission)| admission.run == RunId(run));
        let stale = new.flat_map(|(book, _)| {
            book.items.iter().filter(|item| self.trade.is_set_off_after(item.invoice, book.accounts_for))
        });
        let mut stale = Vec::from_iter(stale.map(|item| (item.invoice, item.cents)));
        stale.sort_unstable();
        stale.windows(2).filter(|pair| pair[0] == pair[1]).count()
    }

    /// How many files each server keeps for runs: checkpoints, results, their keys and their roots.
    fn run_files(&self) -> [usize; ServerId::COUNT] {
        fn count(path: &Path) -> usize {
            // The note of its tries belongs to no kept run.
            std::fs::read_dir(path).map_or(usize::from(!path.ends_with("tries")), |entries| {
                entries.flatten().map(|entry| count(&entry.path())).sum()
            })
        }
        let of = |server| count(&self.cooperative.cluster.server_dir(server).join("data/runs"));
        ServerId::ALL.map(of)
    }

    /// The latest runs can be fetched, older ones cannot, and each server holds just the files of those that can.
    async fn check_erasure(&self) {
        let (client, owner) = (&self.cooperative.client, &self.owners[DILIGENT.start]);
        let last_erased = NIGHTS - RETENTION_RUNS;
        assert!(client.statement(owner, RunId(last_erased + 1)).await.unwrap().is_some());
        let statement = client.statement(owner, RunId(last_erased)).await;
        assert!(matches!(statement, Err(Error::Refused(Refusal::NotKept))));
        let book = client.book(owner, self.books[0].1.book).await;
        assert!(matches!(book, Err(Error::Refused(Refusal::NotKept))));
        let needed = [RETENTION_RUNS as usize * FILES_A_RUN + ARCHIVE_FILES; ServerId::COUNT];
        let has_tidied = Watch::start(client).until(1, |_| self.run_files() == needed, PATIENCE).await;
        assert!(has_tidied, "{:?} files, where {needed:?} are needed", self.run_files());
    }
}
