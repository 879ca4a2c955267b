//! The flags by which a command chooses a run's mode.

use gridlock_protocol::ScheduleMode;

/// With neither, the run is on the fixed schedule.
#[derive(clap::Args)]
#[group(id = "mode", multiple = false)]
pub struct ModeFlags {
    // Both are off by default, since they open bits that depend on the books. `ScheduleMode` says what each gains
    // and when to turn it on. See `journal/guarantees/until-balanced.md` and `journal/guarantees/choosing-and-capping-a-mode.md`.
    /// Stop as soon as the night is settled, and go on for longer if it is not. That opens how hard it was.
    #[arg(long)]
    until_balanced: bool,
    /// Go on until the result is proved optimal, or the cap is reached. That too opens how hard the night was.
    #[arg(long)]
    until_optimal: bool,
}

impl ModeFlags {
    /// The mode that they choose.
    pub fn mode(&self) -> ScheduleMode {
        match self {
            Self { until_optimal: true, .. } => ScheduleMode::UntilOptimal,
            Self { until_balanced: true, .. } => ScheduleMode::UntilBalanced,
            _ => ScheduleMode::Fixed,
        }
    }
}
