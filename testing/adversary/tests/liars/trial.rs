//! Seven real processes, two of which lie, with firms sending and fetching throughout.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use gridlock_adversary::PLOT_FILE;
use gridlock_client::{Client, Options, Owner};
use gridlock_cluster::{Cluster, Founding, Lifetime};
use gridlock_net::Link;
use gridlock_protocol::{
    Health, Limits, Question, Request, Response, RunId, RunStatus, ScheduleMode, ServerId, Signable,
    SignedQuestion, Status,
};
use gridlock_server::Settings;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::TIMEOUT;
use crate::firms::{Expected, Firms, check};

/// Twenty of the 21 committees have a liar in them.
const MAX_ABORTS: u64 = 20;
const POLL: Duration = Duration::from_millis(100);

pub struct Trial {
    pub cluster: Cluster,
    pub liars: [ServerId; 2],
    pub honest: Vec<ServerId>,
    pub firms: Firms,
    client: Client,
    lies: String,
    /// The last run that was closed, and its result in the clear.
    run: RunId,
    expected: Expected,
    _dir: TempDir,
}

/// Starts seven servers. Each plot is the number of a liar, and its lies.
pub fn corrupt_cluster(dir: &Path, plots: [(usize, &str); 2]) -> (Cluster, [ServerId; 2]) {
    let founding = Founding {
        audited: true,
        limits: Limits { max_books_a_run: 10_000, ..Limits::default() },
        settings: Settings { threads: Some(2), segment_ms: Some(200), ..Settings::default() },
        ..Founding::default()
    };
    Cluster::found(dir, &founding).unwrap();
    let cluster = Cluster::open(env!("CARGO_BIN_EXE_liar").as_ref(), dir, Lifetime::WithUs).unwrap();
    let liars = plots.map(|(number, _)| ServerId::ALL[number - 1]);
    for (place, (_, lies)) in plots.into_iter().enumerate() {
        let plot = format!("--lies {lies} --accomplice {}", liars[1 - place]);
        fs::write(cluster.server_dir(liars[place]).join(PLOT_FILE), plot).unwrap();
    }
    cluster.start_all().unwrap();
    (cluster, liars)
}

impl Trial {
    /// Servers 1 and 4 tell the same lies. The first deals most seeds, and the other is in the middle.
    pub async fn of(lies: &str) -> Self {
        Self::with([(1, lies), (4, lies)]).await
    }

    /// Starts a cooperative, and has all its firms send their books.
    pub async fn with(plots: [(usize, &str); 2]) -> Self {
        let mut trial = Self::with_honest_firms(plots).await;
        trial.firms.send_hostile(trial.client.charter(), &trial.liars, &trial.honest).await;
        trial
    }

    /// The same, but the hostile firms send nothing.
    pub async fn with_honest_firms(plots: [(usize, &str); 2]) -> Self {
        let dir = TempDir::new().unwrap();
        let (cluster, liars) = corrupt_cluster(dir.path(), plots);
        let options = Options { timeout: TIMEOUT, ..Options::default() };
        let mut trial = Self {
            client: Client::with_options(cluster.operators().charter().clone(), options),
            cluster,
            liars,
            honest: ServerId::ALL.into_iter().filter(|server| !liars.contains(server)).collect(),
            firms: Firms::new(),
            lies: format!("{plots:?}"),
            run: RunId(0),
            expected: Expected::new(),
            _dir: dir,
        };
        trial.until_all(|status| status.health == Health::Serving).await;
        trial.cluster.operators().enrol(&trial.client, &trial.firms.members()).await.unwrap();
        trial.firms.send(&trial.client, RunId::FIRST).await;
        trial
    }

    /// A whole night, within the bound on aborts. Gives what the honest servers tell their operators.
    pub async fn night(&mut self) -> RunStatus {
        let began = Instant::now();
        self.close().await;
        let status = self.finish().await;
        println!("{}: {} aborts in {:.0?}", self.lies, status.segments_redone, began.elapsed());
        assert!(status.segments_redone <= MAX_ABORTS, "{:#?}", status.strikes);
        status
    }

    /// Closes the next run. One honest server sleeps through the first committee selection, so that a liar is chosen.
    pub async fn close(&mut self) {
        self.cluster.pause(self.honest[4]);
        self.close_as_things_are().await;
        let has_begun = |run: &RunStatus| {
            run.run == self.run
                && (!run.committee.is_empty() || run.segments_redone > 0 || run.progress > 0.0)
        };
        self.until(self.honest[3], |status| status.run.as_ref().is_some_and(has_begun)).await;
        self.cluster.resume(self.honest[4]);
    }

    /// Closes the next run, with the servers that are up.
    pub async fn close_as_things_are(&mut self) {
        (self.run, self.expected) = (self.run.next(), self.firms.close(self.run.next()));
        self.cluster.operators().close(&self.client, self.run, ScheduleMode::Fixed).await.unwrap();
    }

    /// Every firm saves a new book, and five operators close the first run.
    pub async fn save_and_close(&mut self) {
        self.firms.send(&self.client, RunId::FIRST).await;
        self.cluster.operators().close(&self.client, RunId::FIRST, ScheduleMode::Fixed).await.unwrap();
        self.until_all(|status| status.open_run > Some(RunId::FIRST)).await;
    }

    /// Firms send the next night's books and ask for their statements until each has the right one.
    pub async fn finish(&mut self) -> RunStatus {
        let (began, mut results) = (Instant::now(), BTreeSet::new());
        while !self.try_fetching().await {
            assert!(began.elapsed() < TIMEOUT, "stuck at {:#?}", self.status(self.honest[3]).await);
            self.firms.send(&self.client, self.run.next()).await;
        }
        self.until_all(|status| status.published == Some(self.run) && status.books_missing == 0).await;
        for (owner, ..) in self.expected.values() {
            let bundle = self.client.statement(owner, self.run).await.unwrap().unwrap();
            check(&self.expected, &bundle);
            results.insert(bundle.certificate.message.digest(self.client.charter().id()));
        }
        assert_eq!(results.len(), 1);
        for &server in &self.honest {
            self.check_alone(server).await;
        }
        self.status(self.honest[0]).await.unwrap().run.unwrap()
    }

    /// Whether a firm gets its statement at once. What it gets must be right.
    pub async fn try_fetching(&self) -> bool {
        let client = self.client.with_timeout(Duration::from_secs(1));
        let Ok(bundle) = client.statement(&self.firms.honest[0].owner, self.run).await else {
            sleep(POLL).await;
            return false;
        };
        check(&self.expected, &bundle.expect("the firm was in the run"));
        true
    }

    /// This one server holds every firm's book of the run, and gives each its statement.
    pub async fn check_alone(&self, server: ServerId) {
        for (owner, book, ..) in self.expected.values() {
            let Response::Statement(bundle) =
                self.ask(server, owner, Question::Statement(owner.tag, self.run)).await
            else {
                panic!("server {server} gave no statement")
            };
            bundle.verify(self.client.charter()).unwrap();
            check(&self.expected, &bundle);
            let answer = self.ask(server, owner, Question::Book(owner.tag, book.id())).await;
            assert!(matches!(answer, Response::Book(deposit) if deposit.check(server).is_ok()));
        }
    }

    async fn ask(&self, server: ServerId, owner: &Owner, question: Question) -> Response {
        let (charter, began) = (self.client.charter(), Instant::now());
        let link = Link::to_api(charter, server);
        loop {
            let sign = |session| SignedQuestion::new(charter.id(), server, session, question, &owner.key);
            match link.request(TIMEOUT, |session| Request::Ask(sign(session))).await {
                Ok(Response::Refused(refusal)) if refusal.is_temporary() => {}
                Ok(answer) => return answer,
                Err(_) => {}
            }
            assert!(began.elapsed() < TIMEOUT, "server {server} does not answer");
            sleep(POLL).await;
        }
    }

    pub async fn status(&self, server: ServerId) -> Option<Status> {
        self.client.status(server, Duration::from_secs(10)).await.ok()
    }

    pub async fn until(&self, server: ServerId, test: impl Fn(&Status) -> bool) {
        let began = Instant::now();
        while !self.status(server).await.is_some_and(|status| test(&status)) {
            assert!(
                began.elapsed() < TIMEOUT,
                "server {server} is stuck at {:#?}",
                self.status(server).await
            );
            sleep(POLL).await;
        }
    }

    /// Waits for all five honest servers.
    pub async fn until_all(&self, test: impl Fn(&Status) -> bool) {
        for &server in &self.honest {
            self.until(server, &test).await;
        }
    }
}

impl Drop for Trial {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}{}", self.lies, self.cluster.last_words(8));
        }
    }
}
