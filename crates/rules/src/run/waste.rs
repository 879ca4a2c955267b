//! The one rule on time: the committee that has wasted least sits. `docs/failing-servers.md` has the bound that follows.
//!
//! A committee's *waste* is the time that it has sat in this run, less the time allowed for the work that it has saved.
//! So a night takes its allowed time, its *reserve* at most, and all waste. No committee gets far ahead in waste of any
//! other whose servers are there, and one of those is sound.
//!
//! Five sound servers may really be slow. So the grace and the allowed pace grow with the *level*, which is the least
//! waste of any committee that is there. Nothing can be hoarded, since a server that returns brings the level down.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{Servers, Timing};

/// How far a committee may get ahead of its rival in waste, and how long a member may be silent, at level zero.
pub const GRACE: Duration = Duration::from_millis(GRACE_MS);
const GRACE_MS: u64 = 3000;
/// The grace grows by this part of the level.
const LEVEL_OVER_GRACE: u64 = 4;
/// At this level, work is allowed twice what the timetable gives it. The extra grows with the square, so that one
/// mishap of the honest five gives liars little, and any real slowness is soon allowed for.
const LEVEL_OF_HALF_SPEED_MS: u64 = 40_000;
/// A timetable that is a guess is likelier to be wrong. So it also gives way at once, by its whole time at this level.
const LEVEL_OF_A_WRONG_GUESS_MS: u64 = 20_000;
/// Liars can overstate the waste of their own committees, so more than this buys no time.
const HIGHEST_LEVEL_MS: u64 = 600_000;
/// The grace at that level. It is the longest while some other committee may be in time.
pub const LONGEST_GRACE: Duration = Duration::from_millis(GRACE_MS + HIGHEST_LEVEL_MS / LEVEL_OVER_GRACE);
/// A change of committee counts as this much waste, besides the work that it loses.
pub(super) const CHANGE_MS: u64 = 3000;
/// Once five are ready, the others have this long to make a better committee.
const LEAST_WAIT: Duration = Duration::from_secs(1);
/// They have no more than this for each attempt so far, whatever waste has been reported.
const LONGEST_WAIT_AN_ATTEMPT: Duration = Duration::from_secs(10);
/// If a stand-by that is needed for a better committee is given up on, that raises the level. So beside the time to copy
/// the checkpoint it gets this long, and so many times that committee's waste.
const WAIT_FOR_A_STAND_BY_MS: u64 = 30_000;
const WAIT_OVER_ITS_WASTE: u64 = 5;
/// See [`Waste::note_absence`].
const ABSENCE_OVER_ITS_WASTE: u64 = 2;
/// The reserve holds a fiftieth of the night, and no less than the least.
const RESERVE_MS_A_SECOND: u64 = 20;
/// What the reserve holds on a short night.
pub const LEAST_RESERVE: Duration = Duration::from_secs(30);
/// See [`Waste::note_interval`].
const SETTLING_IN_MS_A_SECOND: u64 = 40;

/// The accounts of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Waste {
    by_committee_ms: BTreeMap<Servers, u64>,
    /// Steps and machines are uneven, so delays first use up the reserve, whoever sits. Quick work fills it again.
    reserve_used_ms: u64,
    /// About what the timetable gives the whole run.
    night_s: u32,
    /// Whether members have reported that an earlier night stands behind it.
    is_pace_known: bool,
}

/// The waste of the sitting committee, beside that of the others.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub own_ms: u64,
    /// The least that it has had in this attempt.
    pub own_least_ms: u64,
    /// The least of any other committee whose servers are there.
    pub rival_ms: Option<u64>,
}

/// What the members of a committee hold it to, from its last checkpoint on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// How long a member may be silent.
    pub grace: Duration,
    /// How far its work may fall behind.
    pub in_hand: Duration,
    pace: Pace,
}

/// How much longer than the timetable says work may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Pace {
    level_ms: u64,
    is_known: bool,
}

impl Waste {
    pub fn of(&self, committee: Servers) -> u64 {
        self.by_committee_ms.get(&committee).copied().unwrap_or(0)
    }

    /// Books an interval that `committee` has saved. Time that it has gained pays off its own waste first, but only if it
    /// has kept the timetable. Otherwise it still needs the level, and would fail without it.
    ///
    /// A committee that `is_settling_in` is let off a part of the night beyond the reserve. Its time holds a set-up, which
    /// a successor would need too, and if the last committee was slow here as well then the step is likelier at fault.
    /// That adds nothing to the time in hand. Liars get it only by giving up an abort, which would have cost more.
    pub fn note_interval(
        &mut self,
        committee: Servers,
        timing: Timing,
        standing: Standing,
        is_settling_in: bool,
    ) {
        self.night_s = timing.night_s;
        self.is_pace_known = !timing.is_a_guess;
        let took_ms = u64::from(timing.took_ms);
        let allowed_ms = self.pace(standing).loosened(timing.scheduled_ms.into());
        let delay_ms = took_ms.saturating_sub(allowed_ms);
        let let_off_ms = if is_settling_in { SETTLING_IN_MS_A_SECOND * u64::from(self.night_s) } else { 0 };
        self.note_delay(committee, delay_ms - delay_ms.saturating_sub(self.reserve_ms()).min(let_off_ms));
        let gained_ms = allowed_ms.saturating_sub(took_ms);
        let is_in_time = timing.took_ms <= timing.scheduled_ms;
        let paid_off_ms = if is_in_time { gained_ms.min(self.of(committee)) } else { 0 };
        self.by_committee_ms.insert(committee, self.of(committee) - paid_off_ms);
        self.reserve_used_ms = self.reserve_used_ms.saturating_sub(gained_ms - paid_off_ms);
    }

    /// Books time in which `committee` has saved nothing.
    pub fn note_delay(&mut self, committee: Servers, delay_ms: u64) {
        let covered_ms = delay_ms.min(self.reserve_ms());
        self.reserve_used_ms += covered_ms;
        self.add(committee, delay_ms - covered_ms);
    }

    /// The reserve never covers this, so a committee that has failed goes behind all that have not.
    pub fn note_change(&mut self, committee: Servers) {
        self.add(committee, CHANGE_MS);
    }

    /// A committee that was expected and has not come counts as if it had sat through its grace. One that keeps doing so
    /// catches up with `goal_ms` by a part of the time for which it was awaited.
    pub fn note_absence(&mut self, committee: Servers, goal_ms: u64) {
        let waste_ms = self.of(committee);
        let towards_ms =
            goal_ms.saturating_sub(waste_ms).min(ABSENCE_OVER_ITS_WASTE * waste_ms.saturating_sub(GRACE_MS));
        self.add(committee, grace_ms(waste_ms).max(towards_ms.min(HIGHEST_LEVEL_MS)));
    }

    /// Half the grace is always left, so that a committee which gets on is not stopped in the middle of an interval.
    ///
    /// The grace grows without end if no other committee is there, or if `were_all_late`, the sound one too.
    pub fn allowance(&self, standing: Standing, were_all_late: bool) -> Allowance {
        let grace_ms = grace_ms(standing.level_ms());
        let is_unbounded = were_all_late || standing.rival_ms.is_none();
        let excess_ms = if is_unbounded { standing.least_ms() - standing.level_ms() } else { 0 };
        let further_ms = excess_ms / LEVEL_OVER_GRACE;
        let room_ms = standing.limit_ms().saturating_sub(standing.own_ms).min(HIGHEST_LEVEL_MS);
        Allowance {
            grace: Duration::from_millis(grace_ms + further_ms),
            in_hand: Duration::from_millis(self.reserve_ms() + room_ms + grace_ms / 2 + further_ms),
            pace: self.pace(standing),
        }
    }

    fn pace(&self, standing: Standing) -> Pace {
        Pace { level_ms: standing.level_ms(), is_known: self.is_pace_known }
    }

    fn reserve_ms(&self) -> u64 {
        let whole_ms = (RESERVE_MS_A_SECOND * u64::from(self.night_s)).max(LEAST_RESERVE.as_millis() as u64);
        whole_ms.saturating_sub(self.reserve_used_ms)
    }

    fn add(&mut self, committee: Servers, waste_ms: u64) {
        self.by_committee_ms.insert(committee, self.of(committee).saturating_add(waste_ms));
    }
}

impl Standing {
    /// Whether a committee that has just saved its work must make way.
    pub fn is_turn_over(self) -> bool {
        self.rival_ms.is_some() && self.own_ms > self.limit_ms()
    }

    /// A rival that has only just come does not unseat a committee for what that had wasted in earlier attempts.
    fn limit_ms(self) -> u64 {
        self.rival_ms
            .unwrap_or(self.own_ms)
            .max(self.own_least_ms)
            .saturating_add(grace_ms(self.level_ms()) / 2)
    }

    fn level_ms(self) -> u64 {
        self.least_ms().min(HIGHEST_LEVEL_MS)
    }

    fn least_ms(self) -> u64 {
        self.own_ms.min(self.rival_ms.unwrap_or(u64::MAX))
    }
}

impl Allowance {
    /// The time allowed for work to which the timetable gives `scheduled`.
    pub fn time_for(self, scheduled: Duration) -> Duration {
        Duration::from_micros(self.pace.loosened(scheduled.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

/// How long a selection waits for a better committee than those on hand, which has this waste and was there a moment ago.
pub(super) fn wait_for_stand_bys(expected_ms: u64) -> Duration {
    let wait_ms = WAIT_FOR_A_STAND_BY_MS + WAIT_OVER_ITS_WASTE * expected_ms.min(HIGHEST_LEVEL_MS);
    Duration::from_millis(wait_ms.min(HIGHEST_LEVEL_MS))
}

/// How long it waits otherwise, if the best on hand has this waste. It grows, or liars who are always ready first could keep
/// out a sound server that is not.
pub(super) fn wait_for_latecomers(on_hand_ms: u64, attempt_number: u32) -> Duration {
    let wait = LEAST_WAIT + Duration::from_millis((on_hand_ms / 2).min(HIGHEST_LEVEL_MS));
    wait.min(LONGEST_WAIT_AN_ATTEMPT * attempt_number.saturating_add(1))
}

fn grace_ms(level_ms: u64) -> u64 {
    GRACE_MS + level_ms.min(HIGHEST_LEVEL_MS) / LEVEL_OVER_GRACE
}

impl Pace {
    fn loosened(self, time: u64) -> u64 {
        let Self { level_ms, is_known } = self;
        let doubt_ms = if is_known { 0 } else { level_ms.min(LEVEL_OF_A_WRONG_GUESS_MS) };
        let time = time.saturating_add(time.saturating_mul(doubt_ms) / LEVEL_OF_A_WRONG_GUESS_MS);
        time.saturating_add(
            time.saturating_mul(level_ms * level_ms / LEVEL_OF_HALF_SPEED_MS) / LEVEL_OF_HALF_SPEED_MS,
        )
    }
}
