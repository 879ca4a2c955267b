//! When a member that is short of processors gives way to a stand-by. See `journal/committees/a-starved-member-gives-way.md`.

use std::time::{Duration, Instant};

use gridlock_platform::clock;
use gridlock_rules::run::Servers;

use crate::committee::member::{MemberContext, computing};

/// A member is starved if others take more than this part of its processors' time away…
pub(crate) const STARVING_PART: u32 = 6;
/// …and it stands out if that is over so many times what the middle member loses.
const TIMES_THE_USUAL: u32 = 2;
/// The loss is measured over periods of at least this length. Each ends with a step.
const PERIOD: Duration = Duration::from_secs(10);
/// Hosts are often starved for a moment, so it must stand out in so many periods in a row.
const PERIODS: u32 = 3;
/// A change costs about 20 s at full size, which a shorter rest of the night would not repay.
const LEAST_REST: Duration = Duration::from_secs(60);

/// What one member has lost of its processors in one attempt.
pub(crate) struct Starvation {
    /// When this period began, and the time lost by then.
    began: (Instant, Duration),
    /// Of the last whole period. Many threads can wait for one processor, so it may be over 100.
    lost_percent: u8,
    /// Whether that has stood out in every vote since.
    stands_out: bool,
    /// How many periods in a row did so before it.
    earlier_periods: u32,
}

impl Starvation {
    /// `lost` is the time for which the average processor has been taken away so far.
    pub fn new(now: Instant, lost: Duration) -> Self {
        Self { began: (now, lost), lost_percent: 0, stands_out: false, earlier_periods: 0 }
    }

    /// What to tell the other members after a step.
    pub fn measure(&mut self, now: Instant, lost: impl FnOnce() -> Duration) -> u8 {
        let (began, lost_before) = self.began;
        if now - began >= PERIOD {
            self.began = (now, lost());
            self.lost_percent =
                (100.0 * self.began.1.saturating_sub(lost_before).div_duration_f64(now - began)) as u8;
            self.earlier_periods = if self.stands_out { self.earlier_periods + 1 } else { 0 };
            self.stands_out = true;
            tracing::debug!(self.lost_percent, self.earlier_periods, "measured the loss of processors");
        }
        self.lost_percent
    }

    /// Takes the middle of what the five have told each other.
    pub fn compare(&mut self, usual_percent: u8) {
        let limit = (100 / STARVING_PART).max(TIMES_THE_USUAL * u32::from(usual_percent));
        self.stands_out &= u32::from(self.lost_percent) > limit;
    }

    fn has_lasted(&self) -> bool {
        self.stands_out && self.earlier_periods + 1 >= PERIODS
    }

    /// Whether to give way with the checkpoint that is being begun.
    pub fn should_give_way(&mut self, context: &MemberContext<'_>) -> bool {
        let MemberContext { cx, active, selected_at, .. } = context;
        let began_at_ppm = active.checkpoint.map_or(0, |last| last.progress_ppm);
        if !self.has_lasted()
            || is_nearly_done(clock::since(*selected_at), began_at_ppm, context.progress_ppm())
        {
            return false;
        }
        let Some((now, attempt)) = computing(cx, active) else { return false };
        let successor = |gone| now.successor_without(cx.me, &attempt, gone);
        // The log does not know of a stand-by that has died since it reported, and a selection would wait for it.
        let mut gone = Servers::NONE;
        while let Some(successor) = successor(gone) {
            let mut newcomers = successor.among(attempt.members().others()).iter();
            let Some(silent) =
                newcomers.find(|&it| cx.port.dial(it, clock::now() + cx.last_chance()).is_err())
            else {
                tracing::info!(self.lost_percent, %successor, "giving way to a stand-by, for lack of processors");
                return true;
            };
            tracing::info!(%silent, "cannot give way to a stand-by that takes no call");
            gone.insert(silent);
            // The committee waits during such a call, so the next is some periods away.
            self.earlier_periods = 0;
        }
        false
    }
}

/// At the pace of a committee that has `sat` so long.
fn is_nearly_done(sat: Duration, began_at_ppm: u32, progress_ppm: u32) -> bool {
    sat * 1_000_000u32.saturating_sub(progress_ppm) < LEAST_REST * progress_ppm.saturating_sub(began_at_ppm)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays steps of 2 s, in which this member and the middle one lose so many percent by the second.
    /// Gives the first second at which this one would give way.
    fn gives_way_at(own: impl Fn(u32) -> u32, usual: impl Fn(u32) -> u32) -> Option<u32> {
        let began = clock::now();
        let mut members = [(); 2].map(|()| (Starvation::new(began, Duration::ZERO), Duration::ZERO));
        (2..600).step_by(2).find(|&second| {
            let [(starvation, lost), (middle, lost_by_the_middle)] = &mut members;
            *lost += Duration::from_millis(20) * own(second);
            *lost_by_the_middle += Duration::from_millis(20) * usual(second);
            let now = began + Duration::from_secs(second.into());
            starvation.measure(now, || *lost);
            starvation.compare(middle.measure(now, || *lost_by_the_middle));
            starvation.has_lasted()
        })
    }

    #[test]
    fn a_member_that_loses_a_core_and_a_half_of_eight_is_found_within_40_s_however_late_that_begins() {
        for (onset, percent) in [0, 4, 308, 502].into_iter().flat_map(|at| [19, 50, 900].map(|it| (at, it))) {
            let found = gives_way_at(|second| if second > onset { percent } else { 3 }, |_| 5).unwrap();
            assert!((onset + 20..=onset + 40).contains(&found), "{percent}% from {onset} s: {found} s");
        }
    }

    #[test]
    fn a_small_loss_and_one_that_most_members_share_change_nothing() {
        for (own, usual) in [(0, 0), (15, 0), (50, 50), (50, 26), (900, 130), (900, 900)] {
            assert_eq!(gives_way_at(|_| own, |_| usual), None, "{own}% beside {usual}%");
        }
    }

    #[test]
    fn the_last_minute_is_not_worth_a_change() {
        let sat = Duration::from_secs(600);
        assert_eq!(
            [500_000, 950_000, 960_000].map(|now| is_nearly_done(sat, 500_000, now)),
            [false, false, true]
        );
    }

    #[test]
    fn short_spells_change_nothing() {
        assert_eq!(gives_way_at(|second| if second % 44 < 12 { 50 } else { 3 }, |_| 3), None);
        assert_eq!(gives_way_at(|_| 50, |second| if second % 30 < 14 { 90 } else { 3 }), None);
    }
}
