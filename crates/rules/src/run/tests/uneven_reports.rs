//! Honest members' reports of one interval differ, and two liars choose which of them is the middle one.

use super::*;

/// Gives how many of 300 intervals the first committee saves. `report` gets an interval's number and a member's seat, and
/// gives the seconds that it took and was given.
fn intervals_sat(report: impl Fn(usize, usize) -> (u32, u32)) -> usize {
    let mut log = Log::new();
    let committee = log.selection(Servers::ALL).unwrap();
    let stays = |&interval: &usize| {
        let Vote::Checkpoint { checkpoint, .. } = log.checkpoint(0) else { unreachable!() };
        for (seat, member) in committee.iter().enumerate() {
            let (took_s, scheduled_s) = report(interval, seat);
            let timing =
                Timing { took_ms: 1000 * took_s, scheduled_ms: 1000 * scheduled_s, ..Timing::default() };
            log.cast(Servers::of([member]), Vote::Checkpoint { checkpoint, timing });
        }
        log.committee().is_some()
    };
    (0..300).take_while(stays).count()
}

/// The same beside two liars, if the three honest members take turns to report the `odd` figures.
fn beside_liars(usual: (u32, u32), odd: (u32, u32)) -> usize {
    intervals_sat(|interval, seat| match seat {
        3.. => (0, 3600),
        _ if seat == interval % 3 => odd,
        _ => usual,
    })
}

/// An interval ends with a message from each member. Liars hold theirs back from two, and from the third in the next
/// interval. So in each there is one who has begun late and ended early.
#[test]
fn liars_hide_no_delay_by_ending_the_honest_members_intervals_at_different_moments() {
    // Each interval wastes 10 s, and the reserve is 30 s.
    assert!(beside_liars((19, 4), (4, 4)) <= 4);
}

#[test]
fn liars_get_the_time_of_one_honest_member_and_not_that_of_the_busiest_in_each_interval() {
    assert!(beside_liars((7, 4), (7, 7)) <= 16);
    assert_eq!(beside_liars((5, 4), (5, 7)), 300);
}

#[test]
fn five_uneven_members_who_keep_their_timetables_stay() {
    let uneven = |interval: usize, seat: usize| 3 + ((interval + seat) % 5) as u32;
    assert_eq!(intervals_sat(|interval, seat| (uneven(interval, seat), uneven(2 * interval, seat))), 300);
}
