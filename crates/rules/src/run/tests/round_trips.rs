//! Committees are chosen by their slowest link.

use std::sync::Arc;

use gridlock_protocol::{Charter, Terms, VariantSince, version_of};
use gridlock_sharing::ServerId;

use super::{Log, servers};
use crate::run::{LinkSpeed, RoundTripsUs, Servers, Vote};

/// Seven cities along a line, in milliseconds. Servers 3 to 7 span 14, and any other five 20 or more.
const PLACES_MS: [u32; 7] = [0, 6, 20, 23, 26, 30, 34];

pub(super) fn true_report(from: ServerId) -> RoundTripsUs {
    PLACES_MS.map(|place| 1000 * place.abs_diff(PLACES_MS[from.index()]))
}

impl Log {
    fn tell_round_trips(&mut self, from: Servers, report: impl Fn(ServerId) -> RoundTripsUs) {
        from.iter().for_each(|it| self.cast(Servers::of([it]), Vote::RoundTrips(VariantSince(report(it)))));
    }

    fn with_true_reports() -> Self {
        let mut log = Self::new();
        log.tell_round_trips(Servers::ALL, true_report);
        log
    }
}

#[test]
fn the_five_with_the_quickest_slowest_link_sit_and_after_a_crash_the_next_best() {
    let mut log = Log::with_true_reports();
    assert_eq!(log.selection(Servers::ALL), Some(servers(&[3, 4, 5, 6, 7])));
    log.complain(ServerId::ALL[2], Some(ServerId::ALL[6]));
    assert_eq!(log.selection(servers(&[1, 2, 3, 4, 5, 6])), Some(servers(&[2, 3, 4, 5, 6])));
}

#[test]
fn small_differences_and_those_within_a_region_do_not_count() {
    for (least_us, divisor) in [(30_000, 10), (0, 5)] {
        let mut log = Log::new();
        log.tell_round_trips(Servers::ALL, |from| {
            true_report(from).map(|micros| least_us + micros / divisor)
        });
        let doubt = |committee| log.active().committees.evidence.doubt(committee);
        assert!(Servers::committees().all(|it| doubt(it) == doubt(servers(&[3, 4, 5, 6, 7]))));
    }
}

#[test]
fn two_liars_can_neither_come_nearer_nor_push_honest_servers_apart() {
    for lie in [0, u32::MAX] {
        let mut log = Log::with_true_reports();
        log.tell_round_trips(servers(&[1, 2]), |_| [lie; 7]);
        assert_eq!(log.selection(Servers::ALL), Some(servers(&[3, 4, 5, 6, 7])));
    }
}

#[test]
fn two_liars_who_claim_to_be_far_only_stand_by() {
    for honest in Servers::committees() {
        let mut log = Log::with_true_reports();
        log.tell_round_trips(honest.others(), |_| [u32::MAX; 7]);
        assert_eq!(log.selection(Servers::ALL), Some(honest));
    }
}

#[test]
fn a_committee_gets_the_time_of_its_slowest_link_and_none_for_liars_who_later_seem_far() {
    let links = LinkSpeed { round_trip_us: 10_000, ..LinkSpeed::default() };
    let round_trip_us = |log: &Log| log.active().round_trip_us(log.attempt(), links);
    let (mut log, mut without_reports) = (Log::with_true_reports(), Log::new());
    log.selection(servers(&[1, 2, 3, 4, 5]));
    assert_eq!(round_trip_us(&log), 26_000);
    log.cast(Servers::ALL, Vote::Present);
    log.tell_round_trips(servers(&[1, 2]), |_| [u32::MAX; 7]);
    assert_eq!(round_trip_us(&log), 14_000);
    without_reports.selection(Servers::ALL);
    assert_eq!(round_trip_us(&without_reports), 2 * links.round_trip_us);

    let (mut nearby, links) = (Log::new(), LinkSpeed { round_trip_us: 1000, ..links });
    nearby.tell_round_trips(Servers::ALL, |from| [if from.index() < 2 { 7900 } else { 1000 }; 7]);
    nearby.selection(Servers::ALL);
    assert_eq!(nearby.active().round_trip_us(nearby.attempt(), links), 2000);
}

#[test]
fn reports_leave_no_trace_before_version_4() {
    let mut log = Log::new();
    log.charter = Arc::new(Charter::new(Terms { version: 3, ..log.charter.terms().clone() }).unwrap());
    let before = log.active().clone();
    log.tell_round_trips(Servers::ALL, true_report);
    assert!(*log.active() == before);
    assert!(version_of(&log.state) < 4);
}
