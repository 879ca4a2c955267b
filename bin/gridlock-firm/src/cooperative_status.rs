//! What the cooperative is doing, as far as a firm cares.

use std::time::Duration;

use gridlock_client::Firm;
use gridlock_protocol::{Health, RunId, Status};
use jiff::Timestamp;
use serde::Serialize;

const TIMEOUT: Duration = Duration::from_secs(2);

/// This is the servers' word alone, so it is only shown, and nothing is decided by it.
#[derive(Serialize)]
pub struct CooperativeStatus {
    /// Those count too that are paused, as all are while there are fewer than five.
    pub servers_up: usize,
    pub open_run: Option<RunId>,
    pub published: Option<RunId>,
    /// The open run's, which is in the past while its close is late.
    pub next_cutoff: Option<Timestamp>,
    pub running: Option<Running>,
}

#[derive(Serialize)]
pub struct Running {
    pub run: RunId,
    pub progress: f64,
}

impl CooperativeStatus {
    pub async fn of(firm: &Firm) -> Self {
        let answers = firm.client().statuses(TIMEOUT).await.into_iter();
        let mut statuses: Vec<Status> = answers.filter_map(|(_, status)| status.ok()).collect();
        // The median, so that neither a straggler nor a malicious server sets what is shown.
        let progress = |status: &Status| status.run.as_ref().map_or(0.0, |run| run.progress);
        statuses.sort_by(|a, b| {
            (a.published, a.open_run)
                .cmp(&(b.published, b.open_run))
                .then(progress(a).total_cmp(&progress(b)))
        });
        let median = statuses.get(statuses.len() / 2).cloned().unwrap_or_default();
        let running = median.run.filter(|run| Some(run.run) > median.published);
        Self {
            servers_up: statuses.iter().filter(|status| status.health != Health::CatchingUp).count(),
            open_run: median.open_run,
            published: median.published,
            next_cutoff: median
                .next_cutoff
                .or_else(|| firm.charter().terms().schedule.cutoff_after(Timestamp::now()))
                .map(|cutoff| cutoff.at),
            running: running.map(|run| Running { run: run.run, progress: run.progress }),
        }
    }
}
