//! Prometheus metrics. They are made from the public [`Status`], the disk's size, and the kinds and times of
//! answers, so they name no firm and hold nothing secret. `packaging/prometheus` has alerts on them.

use std::time::Duration;

use gridlock_protocol::{
    Health, Question, Refusal, Request, Response, RunStatus, Status, WorkerHealth, WorkerStatus,
};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use crate::api::Api;

const LATENCY_BUCKETS: [f64; 10] = [0.01, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 5.0, 10.0, 20.0];

type Label = [(&'static str, &'static str); 1];

/// What a server counts as it answers.
pub struct Metrics {
    latency: Family<Label, Histogram>,
    refusals: Family<Label, Counter>,
}

impl Metrics {
    pub fn new() -> Self {
        let latency = Family::new_with_constructor((|| Histogram::new(LATENCY_BUCKETS)) as fn() -> _);
        let metrics = Self { latency, refusals: Family::default() };
        // Prometheus sees no increase in a series that first appears above zero.
        for reason in ["busy", "run_full"] {
            drop(metrics.refusals.get_or_create(&[("reason", reason)]));
        }
        drop(metrics.latency.get_or_create(&[("request", "save")]));
        metrics
    }

    /// Counts the answer to a request of this [kind](kind_of).
    pub fn count(&self, kind: &'static str, answer: &Response, took: Duration) {
        if let Response::Refused(refusal) = answer {
            self.refusals.get_or_create(&[("reason", reason_of(refusal))]).inc();
        } else {
            self.latency.get_or_create(&[("request", kind)]).observe(took.as_secs_f64());
        }
    }

    /// All of them, in the OpenMetrics format.
    pub fn encode(&self, api: &Api) -> String {
        let (status, workers) = (&api.status(), &api.runs.workers());
        let mut registry = Registry::with_prefix("gridlock");
        for (name, help, value) in gauges(status)
            .into_iter()
            .chain(gauges_of(workers))
            .chain(gauges_of_the_disk(api).into_iter().flatten())
        {
            registry.register(name, help, ConstGauge::new(value));
        }
        let progress = status.run.as_ref().map_or(0.0, |run| run.progress);
        registry.register(
            "run_progress",
            "The latest run's progress, from 0 to 1",
            ConstGauge::new(progress),
        );
        registry.register("build", "The release that runs", Info::new([("version", status.version.clone())]));
        registry.register("refusals", "Requests refused, by reason", self.refusals.clone());
        registry.register("answer_seconds", "How long granted requests took", self.latency.clone());
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}

/// A name, its help and its value.
type Gauge = (&'static str, &'static str, u64);

fn gauges(status: &Status) -> Vec<Gauge> {
    let of_run = |figure: fn(&RunStatus) -> u64| status.run.as_ref().map_or(0, figure);
    let cutoff = status.next_cutoff.map_or(0, |cutoff| cutoff.at.as_second().max(0) as u64);
    vec![
        (
            "serving",
            "1 while this server votes, answers and holds all",
            (status.health == Health::Serving).into(),
        ),
        (
            "taking_part",
            "1 while it votes and answers, even if it lacks older data",
            status.health.takes_part().into(),
        ),
        ("peers", "Other servers that answered lately", status.peers.len() as u64),
        ("log_height", "Blocks applied", status.log_height),
        ("firms", "Firms enrolled", status.firms),
        ("books", "Books for the open run", status.books),
        ("books_missing", "Admitted books still to be checked, or fetched from peers", status.books_missing),
        ("open_run", "The run for which books are taken", status.open_run.map_or(0, |run| run.0)),
        ("next_cutoff_timestamp_seconds", "When that run closes, or 0 if only on request", cutoff),
        ("published_run", "The latest published run", status.published.map_or(0, |run| run.0)),
        ("abandoned_run", "The latest run that was given up", status.abandoned.map_or(0, |run| run.0)),
        (
            "run_strikes",
            "Committees of the latest run that failed or were replaced",
            of_run(|run| run.strikes.len() as u64),
        ),
        (
            "run_segments_redone",
            "Checkpoint intervals that the latest run repeated",
            of_run(|run| run.segments_redone),
        ),
        ("run_sent_bytes", "What this server sent for the latest run", of_run(|run| run.bytes_sent)),
        ("peak_rss_bytes", "The most memory that this process has used", status.peak_rss_bytes),
    ]
}

fn gauges_of(workers: &[WorkerStatus]) -> [Gauge; 3] {
    let ready = workers.iter().filter(|worker| worker.health == WorkerHealth::Ready).count();
    let peak = workers.iter().map(|worker| worker.peak_rss_bytes).max().unwrap_or(0);
    [
        ("workers", "The operator's other machines, as the settings list them", workers.len() as u64),
        ("workers_ready", "Those that the next attempt can use", ready as u64),
        ("worker_peak_rss_bytes", "The most memory that any of them has used", peak),
    ]
}

fn gauges_of_the_disk(api: &Api) -> Option<[Gauge; 3]> {
    let disk = api.runs.disk_space()?;
    Some([
        ("disk_size_bytes", "The file system that holds the data", disk.size_bytes),
        ("disk_free_bytes", "What the server may still write there", disk.free_bytes),
        ("disk_day_bytes", "What one more day may add there at its peak", api.disk_bytes_of_a_day()),
    ])
}

/// The label under which a request's latency is counted.
pub fn kind_of(request: &Request) -> &'static str {
    match request {
        Request::Status
        | Request::Nights
        | Request::Workers
        | Request::Time(_)
        | Request::Room(_)
        | Request::Trips(_)
        | Request::DiskShortage(_) => "status",
        Request::Save(_) => "save",
        Request::Ask(asked) if matches!(asked.question, Question::Statement(..)) => "statement",
        Request::Ask(_) => "question",
        _ => "operators",
    }
}

fn reason_of(refusal: &Refusal) -> &'static str {
    match refusal {
        Refusal::Busy => "busy",
        Refusal::RunFull => "run_full",
        Refusal::NotYet | Refusal::Unavailable(_) => "unavailable",
        Refusal::OverQuota { .. } | Refusal::TooManyBooks => "quota",
        Refusal::UnknownFirm | Refusal::Unauthorised => "unauthorised",
        Refusal::Invalid(_) => "invalid",
        _ => "other",
    }
}
