//! What earlier nights took, for the [`Timetable`](super::Timetable) and for forecasts.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{LinkSpeed, Timing, Work};

/// The steps of the circuit differ, so times are kept for each of so many sections of a run's progress.
const SECTIONS: usize = 20;
/// Two nights are comparable if one was estimated at no more than this many times the other's bytes…
const COMPARABLE_SIZE: u64 = 2;
/// …and at no more than this part of its layers more. Layers hardly grow with size, so beyond that the solver has
/// another schedule, which puts other kinds of step in each section.
const COMPARABLE_LAYERS_PART: u64 = 10;
const BEST_NIGHTS_KEPT: usize = 16;

/// A night on machines that have never run one. Its layers take this part of a round trip each, and its bytes go at the
/// links' rate. Both take processor time besides, and half of the shorter sum is hidden behind the longer. These are
/// fitted to runs on separate machines.
const ROUND_TRIPS_A_LAYER: f64 = 0.75;
const PROCESSOR_SECONDS_A_LAYER: f64 = 250e-6;
const CORE_SECONDS_A_BYTE: f64 = 34e-9;

/// What one night's work took.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Night {
    /// Its whole work, as estimated from its shape.
    pub estimate: Work,
    pub links: LinkSpeed,
    sections: [Section; SECTIONS],
}

/// The intervals that began in some part of a night.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Section {
    took_ms: u64,
    work: Work,
}

/// The nights that are remembered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Nights {
    /// The best for each size and speed of links. They do not expire, or liars could add a margin each time that one did.
    best: Vec<Night>,
    /// The latest that shows what to expect without faults.
    latest: Option<Night>,
}

pub(super) fn section_at(progress_ppm: u32) -> usize {
    (progress_ppm as usize / (1_000_000 / SECTIONS)).min(SECTIONS - 1)
}

impl Section {
    fn add(&mut self, other: Self) {
        self.took_ms = self.took_ms.saturating_add(other.took_ms);
        self.work += other.work;
    }

    fn is_empty(&self) -> bool {
        self.took_ms == 0 || self.work.bytes == 0
    }
}

impl Night {
    /// Counts an interval that began at `progress_ppm`.
    pub fn record(&mut self, progress_ppm: u32, interval: Timing) {
        let Timing { took_ms, work, links, estimate, .. } = interval;
        (self.estimate, self.links) = (estimate, links);
        self.sections[section_at(progress_ppm)].add(Section { took_ms: took_ms.into(), work });
    }

    fn total(&self) -> Section {
        let mut total = Section::default();
        self.sections.iter().for_each(|&section| total.add(section));
        total
    }

    /// What a section took for the bytes and layers of `work`: the seconds, and that work with its processor time then.
    /// A section without intervals goes by the whole night.
    pub fn as_much_as(&self, work: Work, section: usize) -> (f64, Work) {
        let section =
            Some(self.sections[section]).filter(|it| !it.is_empty()).unwrap_or_else(|| self.total());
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

impl Nights {
    /// Keeps `night` if it is the best of its size. If `is_refuted`, no five servers could keep tonight's timetable,
    /// and the nights from which it came are forgotten.
    pub fn learn(&mut self, night: Night, is_refuted: bool, had_setbacks: bool) {
        if night.total().is_empty() {
            return;
        }
        self.best.retain(|best| !(is_refuted && best.is_comparable(night.estimate)));
        let is_rival = |best: &Night| best.is_comparable(night.estimate) && best.links.is_about(night.links);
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

    /// The best nights that are comparable with one of this work.
    pub fn best_for(&self, estimate: Work) -> impl Iterator<Item = &Night> {
        self.best.iter().filter(move |night| night.is_comparable(estimate))
    }

    /// The model, corrected by how far it missed the latest night of this size.
    pub fn forecast(&self, estimate: Work, links: LinkSpeed, cores: usize) -> Duration {
        let model = |work: Work, links: LinkSpeed| {
            let a_byte =
                1e-3 / f64::from(links.kilobytes_a_second.max(1)) + CORE_SECONDS_A_BYTE / cores as f64;
            let a_layer =
                ROUND_TRIPS_A_LAYER * f64::from(links.round_trip_us) / 1e6 + PROCESSOR_SECONDS_A_LAYER;
            let (of_bytes, of_layers) = (a_byte * work.bytes as f64, a_layer * work.layers as f64);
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
