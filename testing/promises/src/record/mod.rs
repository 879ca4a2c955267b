//! Plays firms, thieves and operators against a running cooperative, and records all of it.
//!
//! It injects no faults and judges nothing. A scenario is: [`Recording::start`], then for each night
//! [`Recording::until_sent`], [`Recording::close`] and [`Recording::until_fetched`], and at last
//! [`Recording::finish`]. [`Recording::play`] does just that.

mod clients;
mod extras;
mod firm;
mod library;
mod probes;
mod recorder;
mod trade;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use gridlock_book::FirmTag;
use gridlock_client::{Client, Options, Owner};
use gridlock_cluster::Operators;
use gridlock_net::Link;
use gridlock_protocol::{
    Cutoff, FirmId, Health, Member, RunId, SERVERS, ScheduleMode, SecretKey, ServerId, Status, WITNESSES,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::clients::Clients;
pub use self::recorder::Recorder;
use crate::history::{Run, What};

const POLL: Duration = Duration::from_millis(5);
const RETRY: Duration = Duration::from_millis(200);
/// Short, so that outages leave firms with books of which they do not know whether they count.
const FIRMS_TIMEOUT: Duration = Duration::from_secs(10);
/// How far a good clock may be ahead of ours.
const CLOCK_ERROR_MS: u64 = 500;
/// In the end each server is asked for everything, with one question under way for so many firms.
const FIRMS_A_QUESTION: usize = 100;

/// How much the firms do.
#[derive(Clone, Debug, clap::Args)]
pub struct Load {
    /// Decides the invoices, and what each firm does.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many firms.
    #[arg(long, default_value_t = Self::SMALL.firms)]
    pub firms: usize,
    /// New invoices for each firm, each night.
    #[arg(long, default_value_t = Self::SMALL.invoices_a_firm)]
    pub invoices_a_firm: usize,
    /// Make the firms' sizes uneven: the n-th trades in proportion to 1/n.
    #[arg(long)]
    pub uneven: bool,
    /// How many runs.
    #[arg(long, default_value_t = Self::SMALL.nights)]
    pub nights: u64,
    /// Close the nightly runs in the mode until-balanced, and not fixed.
    #[arg(long)]
    pub until_balanced: bool,
    /// Firms also choose due dates, last days and consent, list the members, and give notices of setoff.
    #[arg(long)]
    pub extras: bool,
    /// The mean pause between two books of one firm.
    #[arg(long, default_value_t = Self::SMALL.pause_ms, value_parser = clap::value_parser!(u64).range(1..))]
    pub pause_ms: u64,
    /// Whatever is awaited for so long, while no run gets any further, counts as stuck.
    #[arg(long, default_value_t = Self::SMALL.patience_s)]
    pub patience_s: u64,
    /// Whatever has not happened after so long counts as stuck, even if a run is getting further.
    #[arg(long, default_value_t = Self::SMALL.limit_s)]
    pub limit_s: u64,
}

impl Load {
    /// About twenty books and a hundred questions a second.
    pub const SMALL: Self = Self {
        seed: 1,
        firms: 20,
        invoices_a_firm: 4,
        uneven: false,
        nights: 3,
        until_balanced: false,
        extras: false,
        pause_ms: 800,
        patience_s: 120,
        limit_s: 300,
    };
}

/// Firms at work. They stop when it is dropped.
pub struct Recording<'a> {
    clients: Arc<Clients>,
    operators: &'a Operators,
    liars: Vec<ServerId>,
    firms: Mutex<JoinSet<()>>,
    _watchers: JoinSet<()>,
}

impl<'a> Recording<'a> {
    /// Enrols new firms and sets them to work, writing the history to `path`. Nothing is expected of `liars`.
    pub async fn start(
        operators: &'a Operators,
        load: &Load,
        liars: &[ServerId],
        path: &Path,
    ) -> anyhow::Result<Self> {
        ensure!(load.firms >= 2, "it takes two firms to trade");
        let charter = operators.charter();
        let options = Options { timeout: FIRMS_TIMEOUT, ..Options::default() };
        let client = Client::with_options(charter.clone(), options);
        let time_limit = Duration::from_secs(load.patience_s);
        let before =
            timeout(time_limit, first_status(&client, liars)).await.context("no servers are serving")?;
        let first_run = before.open_run.map_or(1, |run| run.0);
        let ids: Vec<_> = (0..load.firms).map(|firm| format!("P{}N{firm}", before.firms)).collect();
        let owner = |id: &String| Owner { tag: FirmTag::of(id), key: SecretKey::generate() };
        let recorder = Recorder::create(path, client.clone(), &ids, before.firms == 0, liars)
            .with_context(|| format!("cannot create {}", path.display()))?;
        let clients = Arc::new(Clients {
            load: load.clone(),
            recorder,
            links: ServerId::ALL.map(|server| Link::to_api(charter, server)),
            client,
            owners: ids.iter().map(owner).collect(),
            ids,
            deals: trade::deals(load),
            first_run,
            newest_saved: Mutex::new(vec![None; load.firms]),
            statuses: Mutex::default(),
        });
        let _watchers =
            ServerId::ALL.into_iter().map(|server| probes::watch(clients.clone(), server)).collect();
        let recording = Self { clients, operators, liars: liars.into(), firms: Mutex::default(), _watchers };
        recording.enrol().await?;
        for server in ServerId::ALL {
            recording.firms.lock().spawn(probes::pester(recording.clients.clone(), server));
        }
        for firm in 0..load.firms {
            recording.firms.lock().spawn(firm::Bookkeeper::new(recording.clients.clone(), firm).work());
        }
        Ok(recording)
    }

    async fn enrol(&self) -> anyhow::Result<()> {
        let max_slots = Member::EQUAL_SHARE;
        let member =
            |(id, owner): (&String, &Owner)| Ok(Member::new(FirmId::new(id)?, owner.key.public(), max_slots));
        let members = self.clients.ids.iter().zip(&self.clients.owners).map(member);
        let members = members.collect::<anyhow::Result<Vec<_>>>()?;
        let client = self.clients.client_of(None);
        let turned_down =
            self.within("enrolment", insist(|| self.operators.enrol(&client, &members))).await?;
        ensure!(turned_down.is_empty(), "the firms' ids are taken");
        Ok(())
    }

    /// Plays all nights, with `intake` between one night's results and the next close. If there is a
    /// `cutoff`, it closes the first run, and operators only the others.
    pub async fn play(self, intake: Duration, mut cutoff: Option<Cutoff>) -> anyhow::Result<()> {
        let tell = |news: String| eprintln!("{} {news}", self.recorder().now_ms() / 1000);
        for run in self.runs() {
            self.until_sent().await?;
            tell(format!("run {run} is taking books"));
            if let Some(cutoff) = cutoff.take() {
                self.until_closed_by(cutoff, run).await?;
            } else {
                sleep(intake).await;
                self.close(run).await?;
            }
            tell(format!("run {run} is closed"));
            self.until_fetched(run).await?;
            tell(format!("run {run} is fetched"));
        }
        self.finish().await
    }

    /// The runs that are to be played.
    pub fn runs(&self) -> std::ops::Range<Run> {
        self.clients.first_run..self.clients.first_run + self.clients.load.nights
    }

    /// For a scenario's own notes.
    pub fn recorder(&self) -> &Recorder {
        &self.clients.recorder
    }

    /// What each server last said, unless it has since been silent.
    pub fn statuses(&self) -> [Option<Status>; SERVERS] {
        self.clients.statuses.lock().clone()
    }

    /// Waits until three firms in four have saved a book at some time. The rest are left to race the cutoff.
    pub async fn until_sent(&self) -> anyhow::Result<()> {
        let saved = || self.clients.newest_saved.lock().iter().flatten().count();
        self.until("saving the first books", || 4 * saved() >= 3 * self.clients.load.firms).await
    }

    /// Closes a run. Every third goes on until it is proved optimal.
    pub async fn close(&self, run: Run) -> anyhow::Result<()> {
        let is_month_end = (run + self.clients.load.seed).is_multiple_of(3);
        let nightly =
            if self.clients.load.until_balanced { ScheduleMode::UntilBalanced } else { ScheduleMode::Fixed };
        let mode = if is_month_end { ScheduleMode::UntilOptimal } else { nightly };
        let (from_ms, client) = (self.recorder().now_ms(), self.clients.client_of(None));
        let close = insist(|| self.operators.close(&client, RunId(run), mode));
        self.within(&format!("closing run {run}"), close).await?;
        self.recorder().note_since(from_ms, What::Closed { run, mode });
        Ok(())
    }

    /// Waits for the servers' own clocks to close a run. It takes five, so however wrong four are, the
    /// run must not close before the cutoff by our clock.
    async fn until_closed_by(&self, cutoff: Cutoff, run: Run) -> anyhow::Result<()> {
        let (at_ms, is_closed) = (cutoff.at.as_millisecond() as u64, || self.clients.open_run() > run);
        while self.recorder().now_ms() < at_ms && !is_closed() {
            sleep(POLL).await;
        }
        self.until(&format!("closing run {run} at its cutoff"), is_closed).await?;
        self.recorder().note_since(at_ms - CLOCK_ERROR_MS, What::Closed { run, mode: cutoff.mode });
        Ok(())
    }

    /// Waits until the run is published, and every firm and the auditor have fetched their part of it.
    pub async fn until_fetched(&self, run: Run) -> anyhow::Result<()> {
        self.until(&format!("publishing run {run}"), || self.clients.published() >= run).await?;
        let fetches = (0..self.clients.load.firms).map(|firm| insist(move || self.clients.fetch(firm, run)));
        self.within(&format!("fetching run {run}"), join_all(fetches)).await?;
        if self.clients.load.extras {
            let notices = (0..self.clients.load.firms)
                .map(|firm| insist(move || extras::give_notice(&self.clients, firm, run)));
            self.within(&format!("attesting run {run}"), join_all(notices)).await?;
        }
        let client = self.clients.client_of(None);
        let audit = insist(|| self.operators.audit(&client, RunId(run)));
        if let Some(audit) = self.within(&format!("auditing run {run}"), audit).await? {
            let (total_cents, upper_bound_cents) = (audit.total_cents, audit.upper_bound_cents);
            self.recorder().note(What::Audited { run, total_cents, upper_bound_cents });
        }
        Ok(())
    }

    /// Waits until this server, asked anew, says that it serves and lacks nothing.
    pub async fn until_caught_up(&self, server: ServerId) -> anyhow::Result<()> {
        let published = self.clients.published();
        let is_whole = |status: Status| {
            let is_abreast = status.published.map_or(0, |run| run.0) >= published;
            status.health == Health::Serving && status.books_missing == 0 && is_abreast
        };
        let catch_up = async {
            while !self.clients.status(server).await.is_some_and(is_whole) {
                sleep(RETRY).await;
            }
        };
        self.within(&format!("server {server} catching up"), catch_up).await
    }

    /// Stops the firms, and asks every honest server for everything. Call it when all faults are over.
    pub async fn finish(self) -> anyhow::Result<()> {
        let mut firms = std::mem::take(&mut *self.firms.lock());
        firms.shutdown().await;
        let honest = || ServerId::ALL.into_iter().filter(|server| !self.liars.contains(server));
        // The last books must have reached the slowest server before it is asked for them.
        let height = self.heights().await.into_iter().max();
        let level = async {
            while self.heights().await.into_iter().min() < height {
                sleep(RETRY).await;
            }
        };
        self.within("every server applying the whole log", level).await?;
        for server in honest() {
            self.until_caught_up(server).await?;
        }
        self.recorder().note(What::Calm);
        let sweep = |server| {
            let clients = &self.clients;
            let at_once = clients.load.firms.div_ceil(FIRMS_A_QUESTION);
            stream::iter(0..clients.load.firms)
                .for_each_concurrent(at_once, move |firm| probes::sweep(clients, server, firm))
        };
        self.within("fetching everything from every server", join_all(honest().map(sweep))).await.map(drop)
    }

    async fn heights(&self) -> Vec<Option<u64>> {
        let honest = ServerId::ALL.into_iter().filter(|server| !self.liars.contains(server));
        let statuses = join_all(honest.map(|server| self.clients.status(server))).await;
        statuses.into_iter().map(|status| status.map(|status| status.log_height)).collect()
    }

    /// Waits for something that must come true by itself.
    pub async fn until(&self, what: &str, is_so: impl Fn() -> bool) -> anyhow::Result<()> {
        let wait = async {
            while !is_so() {
                sleep(POLL).await;
            }
        };
        self.within(what, wait).await
    }

    /// Runs `work`, and records it as stuck if it outlasts the time limit.
    pub async fn within<T>(&self, what: &str, work: impl Future<Output = T>) -> anyhow::Result<T> {
        let from_ms = self.recorder().now_ms();
        tokio::select! {
            outcome = work => Ok(outcome),
            () = sleep(Duration::from_secs(self.clients.load.limit_s)) => {
                self.recorder().note_since(from_ms, What::Stuck(what.into()));
                bail!("{what} took more than {} s", self.clients.load.limit_s)
            }
            () = self.standstill() => {
                self.recorder().note_since(from_ms, What::Stuck(what.into()));
                bail!("{what} got no further for {} s", self.clients.load.patience_s)
            }
        }
    }

    /// Ends when no run has got further than ever before for the whole time limit. A slow machine is thus
    /// no failure, but a run that keeps redoing the same work is.
    async fn standstill(&self) {
        let (mut furthest, mut since) = (None, Instant::now());
        while since.elapsed().as_secs() < self.clients.load.patience_s {
            sleep(RETRY).await;
            let statuses = self.statuses();
            let honest = ServerId::ALL.into_iter().filter(|server| !self.liars.contains(server));
            let runs = honest.filter_map(|server| statuses[server.index()].as_ref()?.run.as_ref());
            let now = runs.map(|run| (run.run, run.layers)).max();
            if now > furthest {
                (furthest, since) = (now, Instant::now());
            }
        }
    }
}

/// Tries again until it works, as the documents tell users to.
async fn insist<T, E, F: Future<Output = Result<T, E>>>(attempt: impl Fn() -> F) -> T {
    loop {
        match attempt().await {
            Ok(outcome) => return outcome,
            Err(_) => sleep(RETRY).await,
        }
    }
}

/// The status of the furthest of three honest servers that serve.
async fn first_status(client: &Client, liars: &[ServerId]) -> Status {
    let attempt = || async {
        let answers = client.statuses(Duration::from_secs(3)).await.into_iter();
        let honest =
            answers.filter(|(server, _)| !liars.contains(server)).filter_map(|(_, status)| status.ok());
        let serving: Vec<_> = honest.filter(|status| status.health == Health::Serving).collect();
        let is_enough = serving.len() >= WITNESSES;
        serving.into_iter().max_by_key(|status| status.log_height).filter(|_| is_enough).ok_or(())
    };
    insist(attempt).await
}
