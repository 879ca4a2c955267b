//! How long the work of a run may take.
//!
//! The circuit fixes how many bytes and layers each interval has, and a member measures its own links and its own
//! processor time. Together they give the *nominal time* of the interval, to which a liar cannot add by being slow.
//! A first night is held to a multiple of that, and of its *floors*. A later one is held to the best earlier night of about its size, with
//! a margin. A liar can make a night slow but not fast, so that is a pace which some committee really kept.

use std::time::Duration;

use super::{LinkSpeed, Timing, Trips, Work, nights::Night, work::SLOWEST_PROCESSORS};

/// A night may take this part longer than the best. It is what liars can add without leaving evidence.
pub(super) const MARGIN: f64 = 0.05;
/// Where no earlier night tells, work may take this many times its nominal time.
const PACE: f64 = 1.3;
/// On a first night, links count as no better than these. A probe of a second or two promises more than an hour keeps.
const FIRST_NIGHT_LINKS: LinkSpeed = LinkSpeed { kilobytes_a_second: 200_000, round_trip_us: 4000 };
/// Of what it promises beyond a gigabit, half counts.
const GIGABIT_KILOBYTES_A_SECOND: u32 = 120_000;
/// A [small](Work::is_small) run may be on machines that have other work, and is short anyway.
const FIRST_SMALL_NIGHT_LINKS: LinkSpeed = LinkSpeed { kilobytes_a_second: 25_000, round_trip_us: 12_500 };
/// And its committee is aborted only if it takes this many times longer still. Short of that it hands over.
const FIRST_SMALL_NIGHT_PATIENCE: f64 = 2.5;
/// A small first night is also held to so many times the sum of its floors. A large one may well take longer than that:
/// see `journal/committees/no-pace-without-the-honest-five.md`.
const PACE_OVER_FLOORS: f64 = 1.5;
/// Floods keep processors busy too, so their time counts only as far as the circuit could need it. These are about ten
/// times what eight cores take. The last is for steps that send nothing, in proportion to the whole run.
const MOST_PROCESSOR_NS_A_BYTE: u64 = 50;
const MOST_PROCESSOR_MS_A_LAYER: u64 = 3;
const BYTES_OF_THE_RUN_A_LOCAL_MS: u64 = 5_000_000;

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

    /// What a member reports of an interval that began at `progress_ppm`, on tonight's `links`.
    pub fn timing(
        &self,
        took: Duration,
        work: Work,
        trips: Trips,
        progress_ppm: u32,
        links: LinkSpeed,
    ) -> Timing {
        let millis = |time: Duration| time.as_millis().try_into().unwrap_or(u32::MAX);
        let night_s = match self.model(links) {
            Some(night) => self.promise(night, links),
            None => self.first_night_seconds(self.estimate, links),
        };
        Timing {
            took_ms: millis(took),
            scheduled_ms: millis(self.time_for(work, trips, progress_ppm, links)),
            night_s: night_s as u32,
            is_a_guess: self.nights.is_empty(),
            busy_ms: 0,
            work: self.as_far_as_needed(work),
            links,
            estimate: self.estimate,
        }
    }

    /// The time for `work` and its `trips`, in an interval that began at `progress_ppm`.
    pub fn time_for(&self, work: Work, trips: Trips, progress_ppm: u32, links: LinkSpeed) -> Duration {
        let needed = self.as_far_as_needed(work);
        duration(match self.model(links) {
            Some(night) => {
                let (took_s, then) = night.as_much_as(needed, progress_ppm);
                (1.0 + MARGIN) * took_s + extra_seconds((then, night.links), (needed, links))
            }
            None if self.estimate.is_small() => self
                .first_night_seconds(needed, links)
                .min(PACE_OVER_FLOORS * links.floors_seconds(work, trips)),
            None => self.first_night_seconds(needed, links),
        })
    }

    /// The same for work that is not saved yet, and would be lost if the committee were stopped. Its trips are not
    /// counted yet, so each layer has a round trip. See [`ActiveRun::is_patient`](super::ActiveRun::is_patient).
    pub fn time_for_part(
        &self,
        work: Work,
        is_patient: bool,
        progress_ppm: u32,
        links: LinkSpeed,
    ) -> Duration {
        if is_patient && self.nights.is_empty() && self.estimate.is_small() {
            return duration(
                FIRST_SMALL_NIGHT_PATIENCE * self.first_night_seconds(self.as_far_as_needed(work), links),
            );
        }
        self.time_for(work, Trips::at_most(work, links), progress_ppm, links)
    }

    fn as_far_as_needed(&self, work: Work) -> Work {
        let most_ms = work.bytes / 1000 * MOST_PROCESSOR_NS_A_BYTE / 1000
            + work.layers * MOST_PROCESSOR_MS_A_LAYER
            + self.estimate.bytes / BYTES_OF_THE_RUN_A_LOCAL_MS;
        Work { processor_ms: work.processor_ms.min(most_ms), ..work }
    }

    /// The night that promises the shortest run on these links.
    fn model(&self, links: LinkSpeed) -> Option<&Night> {
        self.nights.iter().min_by_key(|night| duration(self.promise(night, links)))
    }

    fn promise(&self, night: &Night, links: LinkSpeed) -> f64 {
        night.seconds_with(self.estimate)
            + extra_seconds((self.estimate, night.links), (self.estimate, links))
    }

    fn first_night_seconds(&self, work: Work, links: LinkSpeed) -> f64 {
        let best_links = if self.estimate.is_small() { FIRST_SMALL_NIGHT_LINKS } else { FIRST_NIGHT_LINKS };
        let rate = links.kilobytes_a_second;
        let links =
            LinkSpeed { kilobytes_a_second: rate.min(rate.midpoint(GIGABIT_KILOBYTES_A_SECOND)), ..links };
        PACE * links.worse(best_links).nominal_seconds(work)
    }
}

/// What work gets `now` for links or processors that are slower than they were `then`. What has become faster does
/// not make up for that, since it may have been hidden behind the rest.
fn extra_seconds((then, old_links): (Work, LinkSpeed), (now, links): (Work, LinkSpeed)) -> f64 {
    let of_links = old_links.worse(links).measured_seconds(now) - old_links.measured_seconds(now);
    let usual_s = (1.0 + MARGIN) * then.processor_ms as f64 / 1e3;
    let of_processors = (now.processor_ms as f64 / 1e3 - usual_s).max(0.0);
    // The slowest member loses more than the middle one. That counts up to twice the usual, so a flood gains little by it.
    let of_the_slowest = (SLOWEST_PROCESSORS - 1.0) * of_processors.min(usual_s);
    PACE * (of_links + of_processors + of_the_slowest)
}

fn duration(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX)
}
