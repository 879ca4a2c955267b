//! What members report of the time that an interval took.

use serde::{Deserialize, Serialize};

use super::{LinkSpeed, MEMBERS, Work};

/// How long an interval took by one member's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// The measured duration.
    pub took_ms: u32,
    /// What the timetable gave it.
    pub scheduled_ms: u32,
    /// About what the timetable gives the whole run.
    pub night_s: u32,
    /// Whether no earlier night stands behind those two.
    pub is_a_guess: bool,
    /// The member's processor time in it, even beyond what the circuit could need. See also [`Self::of_a_bottleneck`].
    pub busy_ms: u32,
    /// What was done in it.
    pub work: Work,
    /// The links on which it was done.
    pub links: LinkSpeed,
    /// The work of the whole run, as estimated from its shape.
    pub estimate: Work,
}

impl Timing {
    /// The same from a member that asks to be replaced at this checkpoint. However long it has been idle before, the log
    /// then takes it for a bottleneck.
    pub fn of_a_bottleneck(self) -> Self {
        Self { busy_ms: u32::MAX, ..self }
    }

    /// The middle of what the five members say, which lies between two honest reports.
    pub(super) fn median(reports: &[Self]) -> Self {
        let work = |of: fn(&Self) -> Work| Work {
            bytes: median(reports.iter().map(|it| of(it).bytes)),
            layers: median(reports.iter().map(|it| of(it).layers)),
            processor_ms: median(reports.iter().map(|it| of(it).processor_ms)),
        };
        Self {
            took_ms: median(reports.iter().map(|it| it.took_ms)),
            scheduled_ms: median(reports.iter().map(|it| it.scheduled_ms)),
            night_s: median(reports.iter().map(|it| it.night_s)),
            is_a_guess: median(reports.iter().map(|it| it.is_a_guess)),
            busy_ms: median(reports.iter().map(|it| it.busy_ms)),
            work: work(|it| it.work),
            links: LinkSpeed {
                kilobytes_a_second: median(reports.iter().map(|it| it.links.kilobytes_a_second)),
                round_trip_us: median(reports.iter().map(|it| it.links.round_trip_us)),
            },
            estimate: work(|it| it.estimate),
        }
    }
}

pub(super) fn median<T: Copy + Default + Ord>(of_the_members: impl Iterator<Item = T>) -> T {
    let mut figures = Vec::from_iter(of_the_members);
    figures.sort_unstable();
    figures.get(MEMBERS / 2).copied().unwrap_or_default()
}
