//! A progress bar on stderr. It draws nothing unless that is a terminal.

use std::time::{Duration, Instant};

use gridlock_client::Client;
use gridlock_cluster::{RunCosts, Watch};
use gridlock_protocol::RunId;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const STEPS: u64 = 10_000;
/// A pause that lasts this long is worth a line, also where there is no bar to show it.
const LONG_PAUSE: Duration = Duration::from_secs(10);

/// One stage of long work. It disappears when dropped.
pub struct Progress(ProgressBar);

impl Progress {
    /// Shows that a stage has begun.
    pub fn start(stage: &'static str) -> Self {
        let style =
            ProgressStyle::with_template("{prefix:<22} [{bar:28}] {percent:>3}% {elapsed:>4}  {wide_msg}")
                .expect("the template is valid")
                .progress_chars("=> ");
        let bar = ProgressBar::new(STEPS).with_style(style).with_prefix(stage);
        bar.enable_steady_tick(Duration::from_millis(200));
        Self(bar.with_finish(ProgressFinish::AndClear))
    }

    /// Says how much is done, from 0 to 1.
    pub fn set(&self, done: f64) {
        self.0.set_position((done * STEPS as f64) as u64);
    }

    /// Says what is going on.
    pub fn describe(&self, detail: &str) {
        self.0.set_message(detail.to_owned());
    }

    /// Writes a line to stderr that stays.
    pub fn warn(&self, line: &str) {
        self.0.suspend(|| eprintln!("{line}"));
    }
}

/// Shows a run until it is published, and passes its progress on.
pub async fn follow_run(client: &Client, run: RunId, mut on_progress: impl FnMut(f64)) -> RunCosts {
    let progress = Progress::start("Clearing on shares");
    let mut warn_at = Some(Instant::now() + LONG_PAUSE);
    let report = |done: f64, doing: &str| {
        progress.set(done);
        progress.describe(doing);
        on_progress(done);
        if !doing.starts_with(Watch::PAUSED) {
            warn_at = Some(Instant::now() + LONG_PAUSE);
        } else if warn_at.take_if(|at| *at < Instant::now()).is_some() {
            progress.warn(&format!(
                "Run {run} is {doing}. It goes on when five are back: see `gridlock server run`."
            ));
        }
    };
    Watch::start(client).until_published(run, report).await
}
