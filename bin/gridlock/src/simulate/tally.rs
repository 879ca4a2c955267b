//! Keeping count of what the simulated firms got, and how soon.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, io};

use anyhow::Context;
use gridlock_cluster::{FirmOutcome, SimulatedFirms};
use serde::Serialize;
use serde_json::{Value, json};

use super::Step;
use crate::progress::Progress;

/// How one step went for all the firms.
#[derive(Serialize)]
pub struct Summary {
    succeeded: usize,
    failed: usize,
    first_failure: Option<String>,
    seconds: f64,
    /// Of those that succeeded, from when each was due to start.
    latency_ms_p50: f64,
    latency_ms_p99: f64,
    latency_ms_max: f64,
}

impl Summary {
    /// Fails if any firm did.
    pub fn check(&self) -> anyhow::Result<()> {
        match &self.first_failure {
            Some(first) => anyhow::bail!("{} firms failed. The first was {first}", self.failed),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { succeeded, failed, seconds, latency_ms_p50, latency_ms_p99, latency_ms_max, .. } = self;
        write!(
            f,
            "{succeeded} of {} in {seconds:.1} s. Half took {latency_ms_p50:.0} ms at most, \
             99% took {latency_ms_p99:.0} ms, and the slowest {latency_ms_max:.0} ms.",
            succeeded + failed
        )
    }
}

/// One step under way.
pub struct Tally<'a> {
    step: Step,
    simulated: &'a SimulatedFirms<'a>,
    history: &'a mut History,
    began: (Instant, SystemTime),
    latencies: Vec<Duration>,
    failures: Vec<String>,
    progress: Progress,
}

impl<'a> Tally<'a> {
    pub(super) fn start(step: Step, simulated: &'a SimulatedFirms<'a>, history: &'a mut History) -> Self {
        let progress =
            Progress::start(if step == Step::Send { "Sending books" } else { "Fetching statements" });
        let began = (Instant::now(), SystemTime::now());
        Self { step, simulated, history, began, latencies: Vec::new(), failures: Vec::new(), progress }
    }

    /// Records a visit, and hands back what the firm got.
    pub fn note<T>(&mut self, visit: FirmOutcome<T>, describe: impl FnOnce(&T) -> Value) -> Option<T> {
        let firm = &self.simulated.books.economy().firms()[visit.firm];
        self.history.record(|| {
            let start = (self.began.1 + visit.due).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            json!({
                "step": self.step, "firm": firm, "start_unix_ms": milliseconds(start),
                "latency_ms": milliseconds(visit.latency), "got": visit.outcome.as_ref().ok().map(describe),
                "error": visit.outcome.as_ref().err().map(ToString::to_string),
            })
        });
        match &visit.outcome {
            Ok(_) => self.latencies.push(visit.latency),
            Err(error) => {
                if self.failures.is_empty() {
                    self.progress.warn(&format!("Firm {firm} has failed, and the others go on: {error}"));
                }
                self.failures.push(format!("firm {firm}: {error}"));
            }
        }
        self.progress
            .set((self.latencies.len() + self.failures.len()) as f64 / self.simulated.firms.len() as f64);
        visit.outcome.ok()
    }

    pub fn finish(mut self) -> Summary {
        self.latencies.sort_unstable();
        let percentile = |percent: usize| {
            let rank = (self.latencies.len() * percent).div_ceil(100).checked_sub(1);
            rank.map_or(0.0, |rank| milliseconds(self.latencies[rank]))
        };
        Summary {
            succeeded: self.latencies.len(),
            failed: self.failures.len(),
            first_failure: self.failures.first().cloned(),
            seconds: self.began.0.elapsed().as_secs_f64(),
            latency_ms_p50: percentile(50),
            latency_ms_p99: percentile(99),
            latency_ms_max: percentile(100),
        }
    }
}

fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}

/// The file of `--history`, if there is one. A failed write is reported at the end, so that it does
/// not disturb the load.
pub struct History(Option<io::Result<BufWriter<File>>>);

impl History {
    pub fn create(path: Option<&Path>) -> anyhow::Result<Self> {
        let create =
            |path: &Path| File::create(path).with_context(|| format!("cannot write {}", path.display()));
        Ok(Self(path.map(create).transpose()?.map(|file| Ok(BufWriter::new(file)))))
    }

    fn record(&mut self, line: impl FnOnce() -> Value) {
        if let Some(Ok(file)) = &mut self.0
            && let Err(error) = writeln!(file, "{}", line())
        {
            self.0 = Some(Err(error));
        }
    }

    pub fn finish(self) -> anyhow::Result<()> {
        self.0.map_or(Ok(()), |file| file?.flush()).context("cannot write the file of --history")
    }
}
