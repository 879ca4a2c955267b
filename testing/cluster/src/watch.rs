//! Following a cooperative from outside, through what its servers say of themselves.

use std::time::Duration;

use gridlock_client::Client;
use gridlock_protocol::{Health, QUORUM, RunId, SERVERS, ServerId, Status, WITNESSES};
use serde::Serialize;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

/// How often each server is asked. Times are measured to about this.
const INTERVAL: Duration = Duration::from_millis(50);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the last two servers are waited for, once the rest are ready.
const GRACE: Duration = Duration::from_secs(5);

/// The latest word of each server. Each is asked on its own, so a frozen one holds up nothing.
pub struct Watch {
    latest: [Option<Status>; SERVERS],
    news: mpsc::Receiver<(ServerId, Option<Status>)>,
    _askers: JoinSet<()>,
}

/// What a run cost, by the servers' own word.
#[derive(Clone, Debug, Serialize)]
pub struct RunCosts {
    /// When three servers, and so an honest one, first said that it was published.
    #[serde(skip)]
    pub published_at: std::time::Instant,
    /// AND gates, an exchanged bit counted as two.
    #[serde(skip)]
    pub and_gates: u64,
    /// Sequential layers.
    #[serde(skip)]
    pub layers: u64,
    /// Segments that were dropped and done again.
    pub segments_redone: u64,
    /// What each server sent, over all its restarts.
    pub bytes_sent: [u64; SERVERS],
    /// The most memory that each has used.
    pub peak_rss_bytes: [u64; SERVERS],
}

impl Watch {
    /// How [`Self::until_published`] begins its report while too few servers answer.
    pub const PAUSED: &'static str = "paused";

    /// Starts asking, until it is dropped.
    pub fn start(client: &Client) -> Self {
        let (tell, news) = mpsc::channel(1);
        // Connections of its own, so that it never queues behind books.
        let client = Client::new(client.charter().clone());
        let ask = |server| {
            let (client, tell) = (client.clone(), tell.clone());
            async move {
                while tell.send((server, client.status(server, STATUS_TIMEOUT).await.ok())).await.is_ok() {
                    sleep(INTERVAL).await;
                }
            }
        };
        Self { latest: Default::default(), news, _askers: ServerId::ALL.into_iter().map(ask).collect() }
    }

    /// Waits until all seven serve, or five have for a while. Fails with how many do.
    pub async fn until_serving(&mut self, time_limit: Duration) -> Result<(), usize> {
        let is_serving = |status: &Status| status.health == Health::Serving;
        if !self.until(QUORUM, is_serving, time_limit).await {
            return Err(self.count(is_serving));
        }
        self.until(SERVERS, is_serving, GRACE).await;
        Ok(())
    }

    /// Waits until so many servers' statuses pass a test, and says whether they did in time.
    pub async fn until(
        &mut self,
        servers: usize,
        test: impl Fn(&Status) -> bool,
        time_limit: Duration,
    ) -> bool {
        let deadline = Instant::now() + time_limit;
        self.latest = Default::default();
        while self.count(&test) < servers {
            if timeout_at(deadline, self.hear()).await.is_err() {
                return false;
            }
        }
        true
    }

    /// Waits for a run to be published, however long it takes. It reports a progress that never falls
    /// and is 1 only at the end, and what the run is doing.
    pub async fn until_published(&mut self, run: RunId, mut report: impl FnMut(f64, &str)) -> RunCosts {
        let is_published = |status: &Status| status.published >= Some(run);
        let (mut tally, mut progress) = (Tally::default(), 0.0_f64);
        while self.count(is_published) < WITNESSES {
            let server = self.hear().await;
            tally.note(server, self.latest[server.index()].as_ref(), run);
            let (done, doing) = self.describe(run);
            progress = progress.max(done.min(0.999));
            report(progress, &doing);
        }
        let published_at = std::time::Instant::now();
        report(1.0, "published");

        // Those who have not said so yet may not have given their final figures either.
        let deadline = Instant::now() + STATUS_TIMEOUT;
        while self.count(|status| status.health.takes_part() && !is_published(status)) > 0
            && let Ok(server) = timeout_at(deadline, self.hear()).await
        {
            tally.note(server, self.latest[server.index()].as_ref(), run);
        }
        let Tally { and_gates, layers, segments_redone, bytes_sent, peak_rss_bytes, .. } = tally;
        RunCosts { published_at, and_gates, layers, segments_redone, bytes_sent, peak_rss_bytes }
    }

    /// The latest word of each server that answers.
    pub fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.latest.iter().flatten()
    }

    async fn hear(&mut self) -> ServerId {
        let (server, status) = self.news.recv().await.expect("the askers last as long as the watch");
        self.latest[server.index()] = status;
        server
    }

    fn count(&self, test: impl Fn(&Status) -> bool) -> usize {
        self.statuses().filter(|status| test(status)).count()
    }

    fn describe(&self, run: RunId) -> (f64, String) {
        let views = self.statuses().filter_map(|status| status.run.as_ref());
        let furthest = views.filter(|view| view.run == run).max_by(|a, b| a.progress.total_cmp(&b.progress));
        let doing = match (self.count(|_| true), furthest) {
            (answering @ ..QUORUM, _) => format!("{}: only {answering} of 7 servers answer", Self::PAUSED),
            (_, None) => format!("waiting for run {run} to close"),
            (_, Some(view)) => view.phase.clone(),
        };
        (furthest.map_or(0.0, |view| view.progress), doing)
    }
}

/// The highest figures heard. A server that restarts forgets its own.
#[derive(Default)]
struct Tally {
    and_gates: u64,
    layers: u64,
    segments_redone: u64,
    bytes_sent: [u64; SERVERS],
    bytes_last_heard: [u64; SERVERS],
    peak_rss_bytes: [u64; SERVERS],
}

impl Tally {
    fn note(&mut self, server: ServerId, status: Option<&Status>, run: RunId) {
        let (i, Some(status)) = (server.index(), status) else { return };
        self.peak_rss_bytes[i] = self.peak_rss_bytes[i].max(status.peak_rss_bytes);
        if let Some(view) = status.run.as_ref().filter(|view| view.run == run) {
            self.and_gates = self.and_gates.max(view.and_gates);
            self.layers = self.layers.max(view.layers);
            self.segments_redone = self.segments_redone.max(view.segments_redone);
            let before = std::mem::replace(&mut self.bytes_last_heard[i], view.bytes_sent);
            let since = view.bytes_sent.checked_sub(before).unwrap_or(view.bytes_sent);
            self.bytes_sent[i] = self.bytes_sent[i].saturating_add(since);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A server says that it is copying until it has seen a new result on its disk.
    #[tokio::test]
    async fn the_last_to_publish_are_heard_although_the_first_are_copying() {
        let (tell, news) = mpsc::channel(2 * SERVERS);
        let published =
            Status { health: Health::Copying, published: Some(RunId::FIRST), ..Status::default() };
        let behind = Status { health: Health::Serving, ..Status::default() };
        let said = ServerId::ALL[4..].iter().map(|&server| (server, behind.clone()));
        for (server, status) in said.chain(ServerId::ALL.map(|server| (server, published.clone()))) {
            tell.try_send((server, Some(status))).unwrap();
        }
        let mut watch = Watch { latest: Default::default(), news, _askers: JoinSet::new() };
        watch.until_published(RunId::FIRST, |_, _| {}).await;
        assert_eq!(watch.count(|status| status.published.is_some()), SERVERS);
    }
}
