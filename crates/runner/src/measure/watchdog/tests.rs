use std::sync::atomic::Ordering;

use gridlock_protocol::RunId;
use gridlock_rules::run::{LinkSpeed, RunStage, RunState, Vote};

use super::*;
use crate::testing;

const ME: ServerId = ServerId::ALL[0];
const PEERS: [ServerId; 4] = [ServerId::ALL[1], ServerId::ALL[2], ServerId::ALL[3], ServerId::ALL[4]];
const FAR: LinkSpeed = LinkSpeed { kilobytes_a_second: 120_000, round_trip_us: 20_000 };

/// What the first committee of a first night is held to.
pub(crate) fn first_allowance() -> Allowance {
    let charter = testing::charter(ServerId::ALL.map(|server| format!("nowhere:{server}")));
    let mut state = RunState::default();
    state.begin(RunId::FIRST);
    let ready = state.active().unwrap().entry(Vote::ready([0; 32]));
    ServerId::ALL.into_iter().for_each(|server| _ = state.apply(&charter, server, &ready));
    let active = state.active().unwrap();
    let RunStage::Computing(attempt) = &active.stage else { panic!("nobody was selected") };
    active.allowance(attempt)
}

/// A member in the first interval of a large first night.
struct Scene {
    watchdog: Watchdog,
    meter: Meter,
    terms: Terms,
    links: LinkSpeed,
    bytes_of_the_run: u64,
    /// Who misses which heartbeat.
    is_paused: fn(ServerId, u32) -> bool,
}

impl Scene {
    /// With no reserve left, in a step of so many layers.
    fn new(layers: u64) -> Self {
        let mut allowance = first_allowance();
        allowance.in_hand -= LEAST_RESERVE;
        let meter = Meter::default();
        meter.layers.store(layers, Ordering::Relaxed);
        let terms = Terms { allowance, saved: 0, is_patient: true };
        Self {
            watchdog: Watchdog::new(ME),
            meter,
            terms,
            links: FAR,
            bytes_of_the_run: 130 << 30,
            is_paused: |_, _| false,
        }
    }

    fn pausing(is_paused: fn(ServerId, u32) -> bool) -> Self {
        Self { is_paused, ..Self::new(0) }
    }

    /// Watches for five minutes, or gives the tick in which it complains.
    fn watch(&mut self, mut each_tick: impl FnMut(&mut Self, u32)) -> Option<(u32, Complaint)> {
        let timetable =
            RunState::default().timetable(Work { bytes: self.bytes_of_the_run, ..Work::default() });
        (0..3000).find_map(|tick| {
            each_tick(self, tick);
            let is_paused = self.is_paused;
            let liveness = PEERS.map(|peer| {
                let missed = (0..tick).rev().take_while(|&earlier| is_paused(peer, earlier)).count() as u32;
                Liveness { peer, silence: TICK * (missed + 1), is_heard: !is_paused(peer, tick) }
            });
            let time_for = |work| timetable.time_for_part(work, self.terms.is_patient, 0, self.links);
            Some(tick).zip(self.watchdog.tick(TICK, self.terms, &liveness, &self.meter, time_for).err())
        })
    }

    fn seconds_until_overdue(&mut self, each_tick: impl FnMut(&mut Self, u32)) -> u32 {
        let (tick, complaint) = self.watch(each_tick).unwrap();
        assert_eq!(complaint, RunFault::Overdue.by_someone());
        (tick + 5) / 10
    }
}

fn brisk(scene: &mut Scene, _: u32) {
    scene.meter.count_bytes(12_000_000);
}

#[test]
fn a_silence_fails_the_committee_only_after_the_grace() {
    assert_eq!(Scene::pausing(|peer, tick| peer == PEERS[2] && (10..38).contains(&tick)).watch(brisk), None);
    let dead = Scene::pausing(|peer, tick| peer == PEERS[2] && tick >= 10).watch(brisk);
    assert_eq!(dead, Some((40, RunFault::Silent.by(PEERS[2]))));
}

#[test]
fn a_prolonged_interval_gives_liars_no_more_to_throw_away() {
    let lost_s = |prolonged_for: u32| {
        let mut scene = Scene::new(0);
        scene.terms.allowance.in_hand += LEAST_RESERVE;
        scene.seconds_until_overdue(|scene, tick| {
            if tick < prolonged_for {
                scene.watchdog.prolong_interval();
                brisk(scene, tick);
            }
        })
    };
    assert_eq!(lost_s(150), lost_s(0));
}

#[test]
fn the_pauses_of_one_member_add_up_and_roaming_pauses_do_not() {
    let pausing = Scene::pausing(|peer, tick| peer == PEERS[0] && tick % 100 >= 80).watch(brisk);
    assert_eq!(pausing, Some((192, RunFault::Silent.by(PEERS[0]))));
    let roams = |peer: ServerId, tick| peer.index() == tick as usize / 100 % 7 && tick % 100 >= 80;
    assert_eq!(Scene::pausing(roams).watch(brisk), None);
}

#[test]
fn a_member_that_hears_hardly_anybody_blames_its_own_link_and_two_cannot_make_it() {
    let accused = |is_paused| Scene::pausing(is_paused).watch(brisk).unwrap().1.accused;
    assert_eq!(accused(|peer, tick| tick > 10 + u32::from(peer.get())), Some(ME));
    assert_eq!(accused(|peer, tick| tick > 10 && PEERS[..2].contains(&peer)), Some(PEERS[0]));
}

#[test]
fn a_delay_that_a_silence_explains_names_the_silent_member() {
    let never_heard = Scene::pausing(|peer, _| peer == PEERS[1]).watch(|_, _| {});
    assert_eq!(never_heard, Some((40, RunFault::Silent.by(PEERS[1]))));
    let fallen_silent = Scene::pausing(|peer, tick| peer == PEERS[1] && tick > 10).watch(|_, _| {});
    assert_eq!(fallen_silent, Some((30, RunFault::Silent.by(PEERS[1]))));
}

#[test]
fn the_timetable_allows_for_distance() {
    let lasts = |round_trip_ms: u32, megabytes_a_second: usize, messages_a_second: u64| {
        let links = LinkSpeed { kilobytes_a_second: 125_000, round_trip_us: 1000 * round_trip_ms };
        let traffic = |scene: &mut Scene, _| {
            scene.meter.count_bytes(megabytes_a_second * 100_000);
            scene.meter.message_counter().store(messages_a_second / 10, Ordering::Relaxed);
        };
        Scene { links, ..Scene::new(1 << 40) }.watch(traffic).is_none()
    };
    assert!(lasts(1, 95, 0) && !lasts(1, 45, 50));
    assert!(lasts(20, 0, 40) && !lasts(20, 0, 30));
}

#[test]
fn no_traffic_takes_a_step_past_the_time_of_its_layers() {
    let one_lane_after_another =
        |scene: &mut Scene, _| scene.meter.message_counter().store(5, Ordering::Relaxed);
    assert_eq!(Scene::new(400).seconds_until_overdue(one_lane_after_another), 16);
    assert_eq!(Scene::new(400).seconds_until_overdue(|_, _| {}), 3);
}

#[test]
fn busy_processors_earn_time_but_only_so_much() {
    let computes = |scene: &mut Scene, _| scene.meter.count_processors(TICK, TICK);
    assert_eq!(Scene::new(0).seconds_until_overdue(computes), 57);
}

#[test]
fn quick_work_earns_half_a_minute_of_standing_still_and_no_more() {
    let stalls = |scene: &mut Scene, tick| scene.meter.count_bytes(if tick < 1000 { 24_000_000 } else { 0 });
    assert_eq!(Scene::new(0).seconds_until_overdue(stalls), 133);
}

#[test]
fn what_a_saved_interval_gained_is_not_counted_twice() {
    let stalls = |scene: &mut Scene, tick| match tick {
        ..100 => scene.meter.count_bytes(24_000_000),
        100 => scene.watchdog.end_interval(),
        _ => scene.terms.saved = 1,
    };
    let mut scene = Scene::new(0);
    assert_eq!(scene.seconds_until_overdue(stalls), 13);
    assert_eq!([0, 1].map(|saved| scene.watchdog.unsaved(saved).as_secs()), [13, 3]);
}

#[test]
fn a_vote_may_be_withheld_only_for_what_drawing_out_the_work_has_left() {
    for (stalled, expected) in [(0, 140), (10, 130)] {
        let withholds = |scene: &mut Scene, tick| {
            scene.meter.count_bytes(if tick < stalled { 0 } else { 9_218_400 });
            scene.watchdog.expect_votes((tick >= 100).then_some(Duration::from_secs(1)));
        };
        let (tick, complaint) = Scene::new(0).watch(withholds).unwrap();
        assert!(tick.abs_diff(expected) <= 1 && complaint.fault == RunFault::DidNotAttest, "{tick}");
    }
}

#[test]
fn once_patience_has_ended_a_held_seal_and_a_held_vote_share_the_time_in_hand() {
    for (is_patient, sealed_at, expected) in [(false, 200, 135), (false, 115, 160), (true, 200, 255)] {
        let holds = |scene: &mut Scene, tick| {
            scene.meter.count_bytes(9_218_400);
            match tick {
                100 => scene.watchdog.expect_seal(Some(Duration::from_millis(500))),
                _ if tick == sealed_at => scene.watchdog.expect_seal(None),
                _ if tick >= sealed_at + 15 => scene.watchdog.expect_votes(Some(Duration::from_secs(1))),
                _ => {}
            }
        };
        let mut scene = Scene::new(0);
        scene.terms.is_patient = is_patient;
        let (tick, _) = scene.watch(holds).unwrap();
        assert!(tick.abs_diff(expected) <= 1, "{tick}");
    }
}

#[test]
fn heartbeats_and_a_few_messages_do_not_keep_a_committee_running() {
    let fate = |mut scene: Scene, messages_a_second: u32| {
        scene.watch(|scene, tick| {
            let due = (tick + 1) * messages_a_second / 10 - tick * messages_a_second / 10;
            scene.meter.message_counter().store(due.into(), Ordering::Relaxed);
        })
    };
    let large = || Scene::new(1 << 40);
    let small = || Scene { links: LinkSpeed::default(), bytes_of_the_run: 0, ..large() };
    assert_eq!([fate(large(), 40), fate(small(), 25)], [None; 2]);
    for (tick, complaint) in [fate(large(), 5), fate(small(), 5), fate(small(), 10)].map(Option::unwrap) {
        assert!(tick < 1000 && complaint == RunFault::Overdue.by_someone());
    }
}

#[test]
fn channels_that_send_slowly_side_by_side_earn_no_more_than_one() {
    let side_by_side =
        |scene: &mut Scene, _| (0..8).for_each(|_| scene.meter.message_counter().store(1, Ordering::Relaxed));
    assert_eq!(Scene::new(1 << 40).seconds_until_overdue(side_by_side), 4);
}
