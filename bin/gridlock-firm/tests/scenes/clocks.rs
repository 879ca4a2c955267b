//! A firm's clock that is ahead, and servers that tell a wrong time.

use gridlock_in_process::Conduct::{self, Liar};
use gridlock_protocol::{Response, VariantSince};
use jiff::SignedDuration;

use crate::desk::Desk;

/// A server whose time is so many days later than the true one.
fn off_by<const DAYS: i64>() -> Conduct {
    Liar(|response| match response {
        Response::Time(VariantSince(ms)) => {
            Response::Time(VariantSince(ms.saturating_add_signed(DAYS * 86_400_000)))
        }
        other => other,
    })
}

fn pass_days(a: &Desk, days: i64) {
    a.cooperative.pass(SignedDuration::from_hours(24 * days));
}

fn with_the_clock_ahead(a: &Desk, days: i64, line: &str) {
    pass_days(a, days);
    a.cooperative.faults().firms_clock_is_ahead_by = SignedDuration::from_hours(24 * days);
    a.run(line);
    a.cooperative.faults().firms_clock_is_ahead_by = SignedDuration::ZERO;
    pass_days(a, -days);
}

#[test]
fn two_liars_do_not_hide_that_the_clock_is_ahead() {
    for (first, liar) in (0..6).zip([off_by::<31>(), off_by::<29>()].into_iter().cycle()) {
        let a = Desk::new();
        a.issue_due("41", "41=1000", 1);
        a.cooperative.faults().conduct[first..first + 2].fill(liar);
        with_the_clock_ahead(&a, 31, "send inbox");
        assert_eq!(a.offer(), "", "{first}");
    }
}

#[test]
fn three_slow_servers_do_not_set_a_right_clock_back() {
    for first in [0, 4] {
        let a = Desk::new();
        a.cooperative.faults().conduct[first..first + 3].fill(off_by::<-20>());
        a.send("41=1000");
        assert_eq!(a.days_left("41"), Some(30));
    }
}

#[test]
fn a_clock_that_was_ahead_does_not_prolong_the_trust_in_a_charter() {
    for line in ["status", "send"] {
        let a = Desk::new();
        a.send("41=1000");
        with_the_clock_ahead(&a, 200, line);
        pass_days(&a, 302);
        assert_eq!(a.error_of("send"), "charter_too_old", "{line}");
    }
}

#[test]
fn a_clock_that_was_behind_does_not_age_a_charter() {
    let a = Desk::new();
    a.send("41=1000");
    with_the_clock_ahead(&a, -365, "status");
    a.run("withdraw --all");
    assert_eq!(a.offer(), "");
}

#[test]
#[should_panic(expected = "known bug: under version 2 a clock that is ahead ignores due dates")]
fn a_clock_that_is_ahead_is_noticed_under_version_2() {
    let a = Desk::under_version(2);
    a.issue_due("41", "41=1000", 1);
    with_the_clock_ahead(&a, 31, "send inbox");
    assert_eq!(a.offer(), "", "known bug: under version 2 a clock that is ahead ignores due dates");
}
