//! A progress bar on stderr. It draws nothing unless that is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const STEPS: u64 = 10_000;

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
}
