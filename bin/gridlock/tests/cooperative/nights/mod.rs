//! Ten nights of changing books, against a plaintext model.

mod model;

use std::ops::Range;
use std::path::Path;

use gridlock_book::{Book, Invoice, Options, Padding, normalise_number, read_book};
use gridlock_client::{Basis, Draft, Error, Firm, HeldBack, Owner, SealedBook, rules::Reason};
use gridlock_cluster::Founding;
use gridlock_cluster::Watch;
use gridlock_economies::{Economy, check, optimum};
use gridlock_protocol::{FirmId, Member, Refusal, RunId, Saved, ScheduleMode, SecretKey, ServerId};

use self::model::{EXPIRY_RUNS, FIRMS, Model, SavedBook, firm_id};
use crate::{Cooperative, PATIENCE};

const NIGHTS: u64 = 10;
const RETENTION_RUNS: u64 = 4;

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
    model: Model,
}

#[tokio::test(flavor = "multi_thread")]
async fn ten_nights_follow_the_model_and_no_cent_is_set_off_twice() {
    let mut nights = Nights::start().await;
    let mut random = fastrand::Rng::with_seed(1);
    let (mut stale_on_both_sides, mut refusals, mut saved_mid_run, mut files) = (0, 0, 0, Vec::new());
    for run in 1..=NIGHTS {
        nights.model.trade(&mut random);
        refusals += nights.send_the_days_books(run).await;
        let mode = if run % 2 == 0 { ScheduleMode::Fixed } else { ScheduleMode::UntilOptimal };
        let Cooperative { cluster, client, .. } = &nights.cooperative;
        cluster.operators().close(client, RunId(run), mode).await.unwrap();
        for firm in LATE {
            nights.send(firm, run - 1, run + 1).await.unwrap();
        }
        let account = nights.cooperative.client.account(&nights.owners[LATE.start]).await.unwrap();
        saved_mid_run += usize::from(account.published < Some(RunId(run)));

        nights.cooperative.until_published(RunId(run)).await;
        stale_on_both_sides += nights.model.stale_on_both_sides(run);
        nights.check_run(run, mode).await;
        files.push(nights.run_files());
    }
    assert!(stale_on_both_sides > 0 && refusals > 0 && saved_mid_run > 0, "the test missed its cases");
    assert!(nights.model.book_in(ABSENT, 1 + EXPIRY_RUNS).is_none());
    for debt in &nights.model.debts {
        assert!(debt.setoffs.values().sum::<u64>() <= debt.issued_cents);
    }
    nights.check_erasure(files[RETENTION_RUNS as usize]).await;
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
        Self {
            cooperative,
            owners,
            bookkeeper: bookkeeper.unwrap().with_timeout(PATIENCE),
            model: Model::default(),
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
            let known = self.model.books[firm].last().map_or(0, |book| book.known);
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
        let as_issued = self.model.amounts(BOOKKEEPER, 0);
        self.bookkeeper
            .replace_invoices(self.model.invoices(BOOKKEEPER, &as_issued), Basis::AsIssued)
            .unwrap();
        let saved = self.bookkeeper.send(|_| {}).await.unwrap();
        self.record(BOOKKEEPER, run - 1, run, &saved);
        let mut covering = Vec::new();
        for HeldBack { invoice, reason, .. } in self.bookkeeper.held_back(saved.admission.book).unwrap() {
            let number = invoice.number.parse().unwrap();
            assert!(self.model.may_hold_back(number, reason), "invoice {number}, run {run}: {reason:?}");
            self.model.books[BOOKKEEPER].last_mut().unwrap().amounts.remove(&number);
            covering.extend((reason == Reason::Shortfall).then_some(number));
        }
        assert!(self.model.are_needed_to_cover(&covering), "invoices {covering:?}, run {run}");
        refusals
    }

    /// Sends a book that shows the runs up to `known`, and that must be saved for `run`.
    async fn send(&mut self, firm: usize, known: u64, run: u64) -> Result<(), Error> {
        let invoices = self.model.invoices(firm, &self.model.amounts(firm, known));
        let entries: Vec<_> = invoices.iter().map(Invoice::entry).collect();
        let options = |place: usize| Options::for_number(&normalise_number(&invoices[place].number));
        let book = Book::lay_out_with(&entries, options, Padding::default())?;
        let accounts_for = (known > 0).then_some(RunId(known));
        let draft =
            Draft { sequence: run, accounts_for, shape: book.shape, slots: book.bytes, backup: Vec::new() };
        let client = &self.cooperative.client;
        let saved = client.save(&SealedBook::seal(client.charter(), &self.owners[firm], draft)).await?;
        self.record(firm, known, run, &saved);
        Ok(())
    }

    fn record(&mut self, firm: usize, known: u64, run: u64, saved: &Saved) {
        assert_eq!(saved.admission.run, RunId(run));
        let amounts = self.model.amounts(firm, known);
        self.model.books[firm].push(SavedBook { id: saved.admission.book, first_run: run, known, amounts });
    }

    /// Reads every firm's statement over its shoulder, so that the firm itself learns nothing.
    async fn check_run(&mut self, run: u64, mode: ScheduleMode) {
        let economy = Economy::numbered(self.model.rows(run));
        let mut told = vec![Vec::new(); economy.rows().len()];
        for firm in 0..FIRMS {
            for (number, setoff_cents) in self.read_statement(firm, run).await {
                told[number].push(setoff_cents);
            }
        }
        assert!(told.iter().all(|sides| sides.first() == sides.last()), "run {run}");
        let setoffs: Vec<u64> = told.iter().map(|sides| sides.first().copied().unwrap_or(0)).collect();
        let total = check(&economy, &setoffs).unwrap().cleared_cents;
        let best: u128 = optimum::setoffs(economy.rows()).into_iter().map(u128::from).sum();
        assert!(total > 0 && (total == best || mode == ScheduleMode::Fixed), "run {run}: {total} of {best}");

        let Cooperative { cluster, client, .. } = &self.cooperative;
        let audit = cluster.operators().audit(client, RunId(run)).await.unwrap().unwrap();
        assert!(audit.total_cents == total && audit.upper_bound_cents >= best, "run {run}: {audit:?}");
        for (debt, setoff_cents) in self.model.debts.iter_mut().zip(setoffs) {
            debt.setoffs.insert(run, setoff_cents);
        }
    }

    /// Checks which book was in the run and what was open in it, and returns each invoice's setoff.
    async fn read_statement(&self, firm: usize, run: u64) -> Vec<(usize, u64)> {
        let (client, owner) = (&self.cooperative.client, &self.owners[firm]);
        let bundle = client.statement(owner, RunId(run)).await.unwrap();
        let expected = self.model.book_in(firm, run);
        assert_eq!(
            bundle.as_ref().map(|bundle| bundle.slice.book),
            expected.map(|book| book.id),
            "firm {firm}, run {run}"
        );
        let (Some(bundle), Some(expected)) = (bundle, expected) else { return Vec::new() };

        let sealed = client.book(owner, expected.id).await.unwrap();
        let slots = read_book(sealed.header().shape, &sealed.unseal().slots).unwrap();
        let lines = sealed.read(&bundle).unwrap();
        let read = |(&number, invoice): (&usize, Invoice)| {
            let line = lines[slots.iter().position(|&slot| slot == invoice.entry()).unwrap()];
            let open_cents = self.model.open_cents(firm, number, run);
            assert_eq!(Some(line.open_cents), open_cents, "firm {firm}, invoice {number}, run {run}");
            (number, line.setoff_cents)
        };
        expected.amounts.keys().zip(self.model.invoices(firm, &expected.amounts)).map(read).collect()
    }

    /// The most files that any server keeps for runs: checkpoints, results and their keys.
    fn run_files(&self) -> usize {
        fn count(path: &Path) -> usize {
            std::fs::read_dir(path)
                .map_or(1, |entries| entries.flatten().map(|entry| count(&entry.path())).sum())
        }
        let of = |server| count(&self.cooperative.cluster.server_dir(server).join("data/runs"));
        ServerId::ALL.into_iter().map(of).max().unwrap()
    }

    /// The latest runs can be fetched, older ones cannot, and the servers hold no more files than when
    /// the retention period was first full.
    async fn check_erasure(&self, files_when_full: usize) {
        let (client, owner) = (&self.cooperative.client, &self.owners[DILIGENT.start]);
        let last_erased = NIGHTS - RETENTION_RUNS;
        assert!(client.statement(owner, RunId(last_erased + 1)).await.unwrap().is_some());
        let statement = client.statement(owner, RunId(last_erased)).await;
        assert!(matches!(statement, Err(Error::Refused(Refusal::NotKept))));
        let book = client.book(owner, self.model.books[DILIGENT.start][0].id).await;
        assert!(matches!(book, Err(Error::Refused(Refusal::NotKept))));
        let has_tidied =
            Watch::start(client).until(1, |_| self.run_files() <= files_when_full, PATIENCE).await;
        assert!(has_tidied, "{} files, up from {files_when_full}", self.run_files());
    }
}
