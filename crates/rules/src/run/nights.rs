//! What earlier nights took, for the [`Timetable`](super::Timetable) and for forecasts.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{LinkSpeed, Timing, Work};

/// The steps of the circuit differ, so times are kept for each of so many sections of a run's progress. With fewer,
/// liars could have the honest five take over where a section is slowest, and be replaced for it.
const SECTIONS: usize = 200;
/// Two nights are comparable if one was estimated at no more than this many times the other's bytes…
const COMPARABLE_SIZE: u64 = 2;
/// …and at no more than this part of its layers more. Layers hardly grow with size, so beyond that the solver has
/// another schedule, which puts other kinds of step in each section.
const COMPARABLE_LAYERS_PART: u64 = 10;
const BEST_NIGHTS_KEPT: usize = 16;

/// A night on machines that have never run one. Its trips take half a round trip each, and its bytes go at the links'
/// rate. Both take processor time besides, and half of the shorter sum is hidden behind the longer. These are fitted to
/// runs on separate machines.
const PROCESSOR_SECONDS_A_LAYER: f64 = 250e-6;
const CORE_SECONDS_A_BYTE: f64 = 34e-9;

/// What one night's work took.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Night<S = Sections> {
    /// Its whole work, as estimated from its shape.
    pub estimate: Work,
    pub links: LinkSpeed,
    sections: S,
}

/// A night's, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sections(Vec<Section>);

/// The intervals that began in some part of a night.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Section {
    took_ms: u64,
    work: Work,
}

/// The nights that are remembered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Nights<S = Sections> {
    /// The best for each size and speed of links. They do not expire, or liars could add a margin each time that one did.
    best: Vec<Night<S>>,
    /// The latest that shows what to expect without faults.
    latest: Option<Night<S>>,
}

impl Default for Sections {
    fn default() -> Self {
        Self(vec![Section::default(); SECTIONS])
    }
}

impl AsRef<[Section]> for Sections {
    fn as_ref(&self) -> &[Section] {
        &self.0
    }
}

impl AsMut<[Section]> for Sections {
    fn as_mut(&mut self) -> &mut [Section] {
        &mut self.0
    }
}

impl Section {
    fn sum(sections: &[Self]) -> Self {
        let mut sum = Self::default();
        sections.iter().for_each(|&section| sum.add(section));
        sum
    }

    fn add(&mut self, other: Self) {
        self.took_ms = self.took_ms.saturating_add(other.took_ms);
        self.work += other.work;
    }

    fn is_empty(&self) -> bool {
        self.took_ms == 0 || self.work.bytes == 0
    }
}

impl<S: AsRef<[Section]> + AsMut<[Section]>> Night<S> {
    /// Counts an interval that began at `progress_ppm`.
    pub fn record(&mut self, progress_ppm: u32, interval: Timing) {
        let Timing { took_ms, work, links, estimate, .. } = interval;
        (self.estimate, self.links) = (estimate, links);
        let at = self.section_at(progress_ppm);
        if let Some(section) = self.sections.as_mut().get_mut(at) {
            section.add(Section { took_ms: took_ms.into(), work });
        }
    }

    fn section_at(&self, progress_ppm: u32) -> usize {
        progress_ppm.min(999_999) as usize * self.sections.as_ref().len() / 1_000_000
    }

    fn total(&self) -> Section {
        Section::sum(self.sections.as_ref())
    }

    /// What the bytes and layers of `work` took at `progress_ppm`: the seconds, and that work with its processor time then.
    /// A section with less than half as much work says too little, so its neighbours count too.
    pub fn as_much_as(&self, work: Work, progress_ppm: u32) -> (f64, Work) {
        let sections = self.sections.as_ref();
        let at = self.section_at(progress_ppm);
        let mut section = Section::default();
        for distance in 0..sections.len() {
            let neighbours = [at.checked_sub(distance), Some(at + distance).filter(|_| distance > 0)];
            neighbours.into_iter().filter_map(|it| sections.get(it?)).for_each(|&it| section.add(it));
            if !section.is_empty() && 2.0 * self.links.seconds(section.work) >= self.links.seconds(work) {
                break;
            }
        }
        let share = self.links.seconds(work) / self.links.seconds(section.work);
        let processor_ms = (share * section.work.processor_ms as f64) as u64;
        (share * section.took_ms as f64 / 1e3, Work { processor_ms, ..work })
    }

    /// How long it would have taken with the work of `estimate`.
    pub fn seconds_with(&self, estimate: Work) -> f64 {
        self.total().took_ms as f64 / 1e3 * self.links.seconds(estimate) / self.links.seconds(self.estimate)
    }

    fn is_comparable(&self, estimate: Work) -> bool {
        let (ours, theirs) = (self.estimate, estimate);
        ours.bytes.max(theirs.bytes) <= ours.bytes.min(theirs.bytes).saturating_mul(COMPARABLE_SIZE)
            && ours.layers.abs_diff(theirs.layers) <= ours.layers.min(theirs.layers) / COMPARABLE_LAYERS_PART
    }

    /// Whether it did its work in less time than `other` would have. Integers, since all servers must agree.
    fn beats(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.total(), other.total());
        other.links.microseconds(theirs.work).saturating_mul(ours.took_ms.into())
            < other.links.microseconds(ours.work).saturating_mul(theirs.took_ms.into())
    }
}

impl<S: AsRef<[Section]> + AsMut<[Section]> + Clone> Nights<S> {
    /// Keeps `night` if it is the best of its size. If `is_refuted`, no five servers could keep tonight's timetable,
    /// and the nights from which it came are forgotten.
    pub fn learn(&mut self, night: Night<S>, is_refuted: bool, had_setbacks: bool) {
        if night.total().is_empty() {
            return;
        }
        self.best.retain(|best| !(is_refuted && best.is_comparable(night.estimate)));
        let is_rival =
            |best: &Night<S>| best.is_comparable(night.estimate) && best.links.is_about(night.links);
        self.best.retain(|best| !(is_rival(best) && night.beats(best)));
        if !self.best.iter().any(is_rival) {
            // Liars can make links seem slower but not faster, so the night on the slowest gives way.
            self.best.sort_by_key(|best| best.links.microseconds(night.estimate));
            self.best.truncate(BEST_NIGHTS_KEPT - 1);
            self.best.push(night.clone());
        }
        if !had_setbacks || is_refuted {
            self.latest = Some(night);
        }
    }
}

impl Nights {
    /// The best nights that are comparable with one of this work.
    pub fn best_for(&self, estimate: Work) -> impl Iterator<Item = &Night> {
        self.best.iter().filter(move |night| night.is_comparable(estimate))
    }

    /// The model, corrected by how far it missed the latest night of this size.
    pub fn forecast(
        &self,
        estimate: Work,
        trips: u64,
        links: LinkSpeed,
        cores: usize,
        machines: u64,
    ) -> Duration {
        // They wait for the slowest. Only four have been measured.
        let gain_of_machines = (machines as f64).sqrt();
        let round_trips_a_layer = trips as f64 / 2.0 / estimate.layers.max(1) as f64;
        let model = |work: Work, links: LinkSpeed| {
            let a_byte =
                1e-3 / f64::from(links.kilobytes_a_second.max(1)) + CORE_SECONDS_A_BYTE / cores as f64;
            let a_layer =
                round_trips_a_layer * f64::from(links.round_trip_us) / 1e6 + PROCESSOR_SECONDS_A_LAYER;
            let of_bytes = a_byte * work.bytes as f64 / gain_of_machines;
            let of_layers = a_layer * work.layers as f64;
            of_bytes.max(of_layers) + of_bytes.min(of_layers) / 2.0
        };
        let latest = self.latest.as_ref().filter(|night| night.is_comparable(estimate));
        let seconds =
            latest.or_else(|| self.best_for(estimate).last()).map_or(model(estimate, links), |night| {
                let took = night.total().took_ms as f64 / 1e3;
                // A measurement varies more than a link does, so small differences are ignored.
                let links = if links.is_about(night.links) { night.links } else { links };
                took * model(estimate, links) / model(night.estimate, night.links)
            });
        Duration::try_from_secs_f64(seconds).unwrap_or_default()
    }
}
