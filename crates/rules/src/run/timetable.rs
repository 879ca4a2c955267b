//! How long the work of a run may take.
//!
//! The circuit fixes how many bytes and layers each interval has, so a liar can add to neither. What they may cost
//! is learned from the best earlier night of about this size, with a margin. A liar can make a night slow but not
//! fast, so that is a pace which some committee really kept. If there was no such night, it follows from the links,
//! which each server measures as the run begins.

use std::time::Duration;

use super::{
    LinkSpeed, Work,
    nights::{Night, section_at},
};

/// A night may take this much longer than the best. It is what liars can add without leaving evidence.
pub const MARGIN: Duration = Duration::from_secs(300);
/// Or this part of it, if that is more.
const LEAST_MARGIN: f64 = 0.1;
/// A short night would get many times its length. It gets what a first night does, or else this part of it more.
const MARGIN_OF_A_SHORT_NIGHT: f64 = 0.5;
/// On a first night, work may take this many times its link time.
const FIRST_NIGHT_PACE: f64 = 1.5;
/// A run begins with the join, whose sort keeps the processors busy for longer than the links. It gets this many.
const FIRST_JOIN_PACE: f64 = 4.0;
const END_OF_THE_JOIN_PPM: u32 = 200_000;
/// On a first night, links count as no better than these, which leaves room for processors of half the usual speed.
const FIRST_NIGHT_LINKS: LinkSpeed = LinkSpeed { kilobytes_a_second: 120_000, round_trip_us: 3300 };
/// A small run may be on machines that have other work, and is short anyway.
const FIRST_SMALL_NIGHT_LINKS: LinkSpeed = LinkSpeed { kilobytes_a_second: 40_000, round_trip_us: 10_000 };
const BYTES_OF_A_SMALL_RUN: u64 = 10_000_000_000;
/// Links that have become slower add this many times the link time that they need more.
const SLOWER_LINKS_FACTOR: f64 = 1.5;

/// The time that each piece of tonight's work is given.
#[derive(Clone, Debug)]
pub struct Timetable {
    estimate: Work,
    /// The best nights of this size, one for each speed that the links have had.
    nights: Vec<Night>,
}

impl Timetable {
    pub(super) fn new(estimate: Work, nights: Vec<Night>) -> Self {
        Self { estimate, nights }
    }

    /// The time for `work` of an interval that began at `progress_ppm`, on tonight's `links`.
    pub fn time_for(&self, work: Work, progress_ppm: u32, links: LinkSpeed) -> Duration {
        duration(match self.model(links) {
            Some(night) => self.seconds_after(night, section_at(progress_ppm), work, links),
            None => self.first_night_seconds(work, links),
        })
    }

    /// The time after which a finished interval counts as late. The watchdog needs no allowance for the join, since
    /// it gives at least twice [`Self::time_for`] anyway.
    pub fn time_for_interval(&self, work: Work, progress_ppm: u32, links: LinkSpeed) -> Duration {
        let is_first_join = self.nights.is_empty() && progress_ppm < END_OF_THE_JOIN_PPM;
        let of_the_join = duration(FIRST_JOIN_PACE * links.worse(FIRST_NIGHT_LINKS).seconds(work));
        self.time_for(work, progress_ppm, links).max(if is_first_join { of_the_join } else { Duration::ZERO })
    }

    /// The part of [`Self::time_for`] that a small run gets on a first night because its machines may be busy.
    pub fn spare_time_for(&self, work: Work, links: LinkSpeed) -> Duration {
        let if_idle = FIRST_NIGHT_PACE * links.worse(FIRST_NIGHT_LINKS).seconds(work);
        duration(if self.nights.is_empty() {
            (self.first_night_seconds(work, links) - if_idle).max(0.0)
        } else {
            0.0
        })
    }

    /// The time for the longest step that can follow `progress_ppm`, if an earlier night has shown what the steps are.
    pub fn longest_step(&self, progress_ppm: u32, links: LinkSpeed) -> Option<Duration> {
        let night = self.model(links)?;
        // That night counted a step in the section in which its interval began.
        let before = &night.sections[..section_at(progress_ppm)];
        let first = before.iter().rposition(|section| !section.is_empty()).unwrap_or(0);
        let time = |section: usize| {
            let step = night.sections[section].largest_step;
            // A smaller night has fewer steps, but they need be no shorter.
            let step = step.max(step.scaled(night.estimate, self.estimate));
            duration(self.seconds_after(night, section, step, links))
        };
        (first..night.sections.len()).map(time).max()
    }

    /// The night that promises the shortest run on these links.
    fn model(&self, links: LinkSpeed) -> Option<&Night> {
        let promise =
            |night: &Night| night.seconds_with(self.estimate) + extra_seconds(night, self.estimate, links);
        self.nights.iter().min_by_key(|night| duration(promise(night)))
    }

    fn seconds_after(&self, night: &Night, section: usize, work: Work, links: LinkSpeed) -> f64 {
        self.leeway(night) * night.pace(section) * night.links.seconds(work)
            + extra_seconds(night, work, links)
    }

    fn first_night_seconds(&self, work: Work, links: LinkSpeed) -> f64 {
        let is_small = self.estimate.bytes < BYTES_OF_A_SMALL_RUN;
        let best_links = if is_small { FIRST_SMALL_NIGHT_LINKS } else { FIRST_NIGHT_LINKS };
        FIRST_NIGHT_PACE * links.worse(best_links).seconds(work)
    }

    /// What the times of `night` are multiplied by.
    fn leeway(&self, night: &Night) -> f64 {
        let seconds = night.seconds_with(self.estimate);
        let as_on_a_first_night = self.first_night_seconds(self.estimate, night.links) / seconds;
        let margin = (MARGIN.as_secs_f64() / seconds).max(LEAST_MARGIN);
        (1.0 + margin).min(as_on_a_first_night.max(1.0 + MARGIN_OF_A_SHORT_NIGHT))
    }
}

/// What `work` gets for links that are slower than they were on that `night`.
fn extra_seconds(night: &Night, work: Work, links: LinkSpeed) -> f64 {
    SLOWER_LINKS_FACTOR * (night.links.worse(links).seconds(work) - night.links.seconds(work))
}

fn duration(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)
}
