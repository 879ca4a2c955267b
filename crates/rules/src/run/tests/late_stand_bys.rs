//! Sound stand-bys that need a while to fetch the last checkpoint, and two liars who use that.

use super::*;

/// Returns the seconds that the selections took, and how many times the timetable the liars' committee may then take.
/// By its size and the links, the checkpoint may need `copying`.
fn pump(fetch: Duration, copying: Duration) -> (u64, f64) {
    let mut log = Log::new();
    let sitting = log.selection(Servers::ALL).unwrap();
    let liars: Servers = sitting.iter().take(2).collect();
    let liar = liars.iter().next().unwrap();
    let mut spent_s = 0;
    loop {
        let mut next = log.clone();
        next.cast(sitting.others(), Vote::Present);
        next.interval(3, 3);
        next.complain(liar, None);
        // The liars keep their waste just above what the honest five are about to have.
        let waste_ms = |it| next.active().committees.waste_ms(it);
        let lost_ms = (waste_ms(liars.others()) * 3 / 2 + 4000).saturating_sub(waste_ms(sitting)) as u32;
        let mut waited = Duration::ZERO;
        while next.committee().is_none() {
            liars.iter().for_each(|me| next.answer_selection(me, lost_ms, Duration::MAX));
            let ready = if waited < fetch { sitting } else { Servers::ALL };
            let wait = Wait { copying, ..waited.into() };
            ready.among(liars.others()).iter().for_each(|me| next.answer_selection(me, 0, wait));
            waited += Duration::from_millis(100);
        }
        if next.committee() != Some(sitting) {
            break;
        }
        spent_s += waited.as_secs();
        log = next;
    }
    log.cast(sitting.others(), Vote::Present);
    let took_ms = log.allowance().time_for(Duration::from_secs(3)).as_millis() as u32;
    for _ in 0..500 {
        log.report(Timing { took_ms, scheduled_ms: 3000, ..Timing::default() });
        assert_eq!(log.committee(), Some(sitting));
    }
    (spent_s, f64::from(took_ms) / 3000.0)
}

#[test]
fn liars_gain_no_pace_from_stand_bys_that_must_fetch_the_checkpoint() {
    let outcomes = [2, 5, 10, 15, 20, 30, 60]
        .map(|seconds| (seconds, pump(Duration::from_secs(seconds), Duration::ZERO)));
    assert!(outcomes.iter().all(|(_, (_, pace))| *pace < 1.05), "{outcomes:?}");
}

/// The largest checkpoint has 750 MB. Each liar sends it at a third of the links' rate, with the last byte wrong.
#[test]
fn nor_from_stand_bys_that_fetch_it_for_minutes() {
    for (kilobytes_a_second, fetch_s) in [(12_000, 438), (27_600, 190), (120_000, 44)] {
        let links = LinkSpeed { kilobytes_a_second, round_trip_us: 20_000 };
        let (_, pace) = pump(Duration::from_secs(fetch_s), links.time_to_copy(750_000_000));
        assert!(pace < 1.05, "a long fetch loosens the liars' pace, to {pace}");
    }
}

#[test]
fn a_server_that_takes_no_calls_is_not_waited_for_as_a_stand_by() {
    let (mut log, five) = (Log::new(), servers(&[1, 2, 3, 4, 5]));
    let [restarted, witness, .., dead, _] = ServerId::ALL;
    log.selection(five);
    log.complain(witness, Some(restarted));
    log.selection(servers(&[2, 3, 4, 5, 6]));
    log.cast(Servers::of([restarted]), Vote::Present);
    log.complain(witness, Some(dead));
    for lasted in [Duration::ZERO, GRACE] {
        let wait = Wait { gone: five.others(), ..lasted.into() };
        five.iter().for_each(|me| log.answer_selection(me, 0, wait));
    }
    assert_eq!(log.committee(), Some(five));
}

#[test]
fn the_near_five_sit_again_once_a_crashed_one_is_back_and_a_far_committee_is_late() {
    let (mut log, near) = (Log::new(), servers(&[1, 2, 3, 4, 5]));
    let [crashed, witness, ..] = ServerId::ALL;
    log.cast(near, Vote::Far(near.others()));
    assert_eq!(log.selection(Servers::ALL), Some(near));
    log.complain(witness, Some(crashed));
    log.selection(Servers::ALL.without(crashed)).unwrap();
    log.cast(Servers::of([crashed]), Vote::Present);
    log.interval(100, 2);
    assert_eq!(log.committee(), None);
    assert_eq!(log.selection(Servers::ALL), Some(near));
}

/// Servers of aeb6ae80 may still count the same votes. The hash was printed by this test under its rules.
#[test]
fn before_version_3_selections_lead_to_the_states_that_they_did() {
    let (mut log, mut dice, mut hash) = (Log::new(), Dice(0), Digest([0; 32]));
    log.charter = Charter::new(Terms { version: 2, ..log.charter.terms().clone() }).unwrap().into();
    for _ in 0..100 {
        log.cast(Servers::ALL, Vote::Far(servers(&[6, 7])));
        for _ in 0..40 {
            let (ready, lost_ms) = (dice.few().others(), dice.below(2) * dice.below(20_000));
            log.cast(ready, Vote::Ready { nonce: [0; 32], lost_ms });
            log.cast(ready, Vote::Proceed);
            log.cast(dice.few().others(), Vote::Present);
            hash = Digest::of("states", &(hash, log.committee(), &log.active().committees));
            let fault = [RunFault::Overdue, RunFault::Silent][dice.below(2) as usize];
            log.cast(Servers::ALL, Vote::Complain(fault.by(dice.server())));
        }
        log.finish_and_begin_the_next();
    }
    assert_eq!(hash.to_string(), "85e890c7907ff8707051bde088622e4ee05407e98985723f5aa474f362d5a35d");
}

#[test]
#[should_panic(expected = "known bug: liars can draw out the copy of a checkpoint")]
fn liars_can_at_most_double_the_six_seconds_that_the_largest_checkpoint_needs() {
    let links = LinkSpeed { kilobytes_a_second: 120_000, round_trip_us: 20_000 };
    let longest = links.time_to_copy(750_000_000);
    assert!(
        longest.as_secs() <= 12,
        "known bug: liars can draw out the copy of a checkpoint, to {longest:?}"
    );
}
