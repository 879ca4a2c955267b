//! How much time two liars can take, by a search among their plans. `--nocapture` prints the figures of
//! `docs/failing-servers.md`.
//!
//! The plans are too many to try. So the search begins with the plain ones, and keeps each random change that makes the
//! night no shorter.

use super::{
    clocked::{Ending, FAR, FAR_PILOT, MEASURED, NEAR, NEAR_PILOT, STALL, Scene, Setting, Turn},
    *,
};

/// Enough for every committee twice.
const TURNS: u32 = 42;
const CHANGES_TRIED: u32 = 300;
const ENDINGS: [Ending; 4] =
    [Ending::Spoilt(RunFault::Overdue), Ending::Spoilt(RunFault::CheckFailed), Ending::Late, Ending::AtOnce];

fn after_a_healthy_night(setting: Setting) -> Log {
    let mut log = Log::new();
    Scene { seed: 99, ..Scene::healthy(setting) }.play(&mut log);
    log
}

fn change(scene: &mut Scene, dice: &mut Dice) {
    let first = dice.below(TURNS) as usize;
    let count = [1, 1, 3, TURNS as usize][dice.below(4) as usize];
    let part = dice.below(6);
    let choice = dice.below(1000);
    for turn in scene.turns.iter_mut().skip(first).take(count) {
        match part {
            0 => {
                turn.hidden =
                    scene.liars.iter().skip(choice as usize % 3).take(1 + choice as usize % 2).collect()
            }
            1 => turn.intervals = [0, 1, 5, 25, 150, 1000][choice as usize % 6],
            2 => turn.ending = ENDINGS[choice as usize % ENDINGS.len()],
            3 => turn.share = (f64::from(choice) / 500.0).min(1.0),
            4 => turn.overstates = choice.is_multiple_of(2),
            _ => scene.liars = Servers::committees().nth(choice as usize % 21).unwrap().others(),
        }
    }
}

/// What the worst plan that was found adds to the same night without liars, in percent.
fn most_added(log: &Log, healthy: Scene, changes: u32) -> f64 {
    let seconds = |scene: &Scene| scene.play(&mut log.clone()).seconds;
    let plain = Servers::committees().flat_map(|honest| {
        ENDINGS.map(|ending| {
            let mut turns = vec![Turn { ending, ..STALL }; TURNS as usize];
            turns[0].intervals = u32::MAX;
            Scene { liars: honest.others(), turns, ..healthy.clone() }
        })
    });
    let (mut longest_s, mut worst) =
        plain.map(|scene| (seconds(&scene), scene)).max_by(|a, b| a.0.total_cmp(&b.0)).unwrap();
    let plain_s = longest_s;
    let mut dice = Dice(0);
    for _ in 0..changes {
        let mut scene = worst.clone();
        (0..=dice.below(3)).for_each(|_| change(&mut scene, &mut dice));
        let took_s = seconds(&scene);
        if took_s >= longest_s {
            longest_s = took_s;
            worst = scene;
        }
    }
    let healthy_s = seconds(&healthy);
    let [plain, most] = [plain_s, longest_s].map(|it| 100.0 * (it / healthy_s - 1.0));
    let changes = worst.play(&mut log.clone()).changes;
    println!(
        "{healthy_s:.0} s: a plain plan adds {plain:.1}%, and the worst {most:.1}% with {changes} changes"
    );
    most
}

#[test]
fn two_liars_add_a_quarter_at_most_to_a_night_whose_pace_is_known() {
    let added =
        [NEAR, FAR].map(|it| most_added(&after_a_healthy_night(it), Scene::healthy(it), CHANGES_TRIED));
    assert!(added.iter().all(|&percent| percent <= 25.0));
}

#[test]
fn they_add_little_more_on_slower_machines_or_if_they_hold_each_vote_up_for_a_second() {
    for setting in [NEAR, FAR] {
        let slower = Scene { slower_processors: 1.15, ..Scene::healthy(setting) };
        let held = Scene::healthy(Setting { log_s: 1.0, ..setting });
        for scene in [slower, held] {
            assert!(most_added(&after_a_healthy_night(setting), scene, CHANGES_TRIED / 3) <= 27.0);
        }
    }
}

#[test]
#[should_panic(expected = "known bug: liars add more to the night that was measured")]
fn two_liars_add_a_quarter_at_most_to_the_night_that_was_measured() {
    let added = most_added(&after_a_healthy_night(MEASURED), Scene::healthy(MEASURED), CHANGES_TRIED / 3);
    assert!(added <= 25.0, "known bug: liars add more to the night that was measured");
}

/// See `journal/bugs/a-first-night-has-no-pace.md`.
#[test]
#[should_panic(expected = "known bug: liars add more to a first night")]
fn two_liars_add_a_quarter_at_most_to_a_first_night() {
    let added = [NEAR, FAR, MEASURED].map(|it| most_added(&Log::new(), Scene::healthy(it), CHANGES_TRIED));
    assert!(added.iter().all(|&percent| percent <= 25.0), "known bug: liars add more to a first night");
}

#[test]
fn a_healthy_night_replaces_no_committee_even_on_slower_machines() {
    for setting in [NEAR, FAR, MEASURED] {
        for log in [Log::new(), after_a_healthy_night(setting)] {
            for (seed, slower_processors) in (0..40).zip([1.0, 1.15].into_iter().cycle()) {
                let scene = Scene { seed, slower_processors, ..Scene::healthy(setting) };
                assert_eq!(scene.play(&mut log.clone()).changes, 0, "{scene:?}");
            }
        }
    }
}

#[test]
fn nor_does_the_measured_night_on_processors_that_are_two_fifths_slower() {
    for log in [Log::new(), after_a_healthy_night(MEASURED)] {
        for seed in 0..20 {
            let scene = Scene { seed, slower_processors: 1.4, ..Scene::healthy(MEASURED) };
            assert_eq!(scene.play(&mut log.clone()).changes, 0, "{scene:?}");
        }
    }
}

#[test]
fn a_night_that_is_slow_for_no_visible_reason_loses_little_in_looking_for_a_better_committee() {
    for (setting, slower_unseen) in
        [NEAR, FAR, MEASURED].into_iter().flat_map(|it| [1.15, 2.0, 10.0].map(|by| (it, by)))
    {
        for log in [after_a_healthy_night(setting), Log::new()] {
            let least_s = slower_unseen * Scene::healthy(setting).play(&mut log.clone()).seconds;
            let played = Scene { slower_unseen, ..Scene::healthy(setting) }.play(&mut log.clone());
            let added = 100.0 * (played.seconds / least_s - 1.0);
            println!("{slower_unseen} times slower: {} changes add {added:.1}%", played.changes);
            assert!(added <= 25.0);
        }
    }
}

#[test]
#[should_panic(
    expected = "known bug: hosts that are starved beyond what is measured have committees replaced"
)]
fn a_night_on_starved_hosts_replaces_no_committee() {
    let scene = Scene { slower_processors: 2.5, slower_unseen: 1.5, ..Scene::healthy(MEASURED) };
    let changes = scene.play(&mut after_a_healthy_night(MEASURED)).changes;
    assert_eq!(
        changes, 0,
        "known bug: hosts that are starved beyond what is measured have committees replaced"
    );
}

#[test]
#[should_panic(expected = "known bug: a member that freezes costs over 8 s")]
fn a_member_that_freezes_costs_eight_seconds_at_most() {
    let seconds = |visits_s| {
        let mut log = Log::new();
        log.cast(Servers::ALL, Vote::Far(servers(&[1, 2])));
        Scene { visits_s, ..Scene::healthy(MEASURED) }.play(&mut log).seconds
    };
    let lost_s = [300.0, 601.0, 902.0].map(|at_s| seconds(Some((at_s, 1e6))) - seconds(None));
    assert!(
        lost_s.iter().all(|&it| it <= 8.0),
        "known bug: a member that freezes costs over 8 s: {lost_s:?}"
    );
}

/// The seconds that the worst plain plan adds to 42 nights, with each pair of liars and as many lots: on average, and at most.
fn added_over_the_lots(log: &Log, setting: Setting) -> [f64; 2] {
    let pairs = Servers::committees().chain(Servers::committees()).map(Servers::others);
    let added = Vec::from_iter(pairs.zip(0..).map(|(liars, seed)| {
        let healthy = Scene { seed, ..Scene::healthy(setting) };
        let one = liars.iter().take(1).collect();
        let plans = ENDINGS.into_iter().flat_map(|ending| {
            [Servers::NONE, one].map(|hidden| {
                let mut turns = vec![Turn { ending, hidden, frames: true, ..STALL }; TURNS as usize];
                turns[0] = Turn { intervals: u32::MAX, hidden: one, ..turns[0] };
                Scene { liars, turns, ..healthy.clone() }
            })
        });
        let longest_s = plans.map(|scene| scene.play(&mut log.clone()).seconds).fold(0.0, f64::max);
        longest_s - healthy.play(&mut log.clone()).seconds
    }));
    let [mean_s, most_s] =
        [added.iter().sum::<f64>() / added.len() as f64, added.into_iter().fold(0.0, f64::max)];
    let healthy_s = Scene::healthy(setting).play(&mut log.clone()).seconds;
    println!("{healthy_s:.0} s: liars add {mean_s:.0} s on average, and {most_s:.0} s at most");
    [mean_s, most_s]
}

#[test]
fn two_liars_add_seven_percent_and_three_minutes_to_a_later_night_of_a_pilot_on_average() {
    for (setting, healthy_s) in [(NEAR_PILOT, 166.0), (FAR_PILOT, 779.0)] {
        let [mean_s, _] = added_over_the_lots(&after_a_healthy_night(setting), setting);
        assert!(mean_s <= 0.07 * healthy_s + 180.0);
    }
}

#[test]
fn and_eleven_minutes_at_most_to_its_first() {
    for setting in [NEAR_PILOT, FAR_PILOT] {
        let [_, most_s] = added_over_the_lots(&Log::new(), setting);
        assert!(most_s <= 660.0);
    }
}

#[test]
#[should_panic(expected = "known bug: liars add more to a full-size night")]
fn and_seven_percent_and_three_minutes_to_a_full_size_night() {
    let added = [after_a_healthy_night(MEASURED), Log::new()].map(|log| added_over_the_lots(&log, MEASURED));
    assert!(
        added.iter().all(|&[_, most_s]| most_s <= 0.07 * 1939.0 + 180.0),
        "known bug: liars add more to a full-size night"
    );
}

#[test]
fn a_pilots_first_night_replaces_no_committee_although_it_is_three_tenths_slower_for_no_visible_reason() {
    for (setting, seed) in [NEAR_PILOT, FAR_PILOT].into_iter().cycle().zip(0..40) {
        let scene = Scene { seed, slower_unseen: 1.3, ..Scene::healthy(setting) };
        assert_eq!(scene.play(&mut Log::new()).changes, 0, "{scene:?}");
    }
}
