//! What the servers have signed, as far as one folder has it, and the time.

use std::collections::{BTreeMap, HashMap};

use gridlock_book::Day;
use gridlock_protocol::{RunId, day_of};
use jiff::{Timestamp, tz::TimeZone};
use serde::{Deserialize, Serialize};

use super::{CashFacts, Key, REMAINDER_RUNS, Runs};

/// A point in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment {
    /// Milliseconds since 1970.
    pub ms: u64,
    /// Its date in the charter's time zone.
    pub day: Day,
}

impl Moment {
    /// A time, with its date in that zone.
    pub fn in_zone(time: Timestamp, zone: &TimeZone) -> Self {
        Self { ms: time.as_millisecond().try_into().unwrap_or(0), day: day_of(zone.to_datetime(time).date()) }
    }
}

/// All that the rules know beside the sheet. Run 0 stands for none.
#[derive(Clone)]
pub struct Facts {
    /// By this machine's clock.
    pub now: Moment,
    /// The latest published run.
    pub published: RunId,
    /// How many numbers a [restoration](gridlock_protocol::Gap) has skipped among the recent runs.
    pub skipped_runs: u64,
    /// Each number's setoffs, oldest first. Those up to [`Sheet::needs_runs_after`](super::Sheet::needs_runs_after) may be left out.
    pub setoffs: BTreeMap<Key, Vec<Setoff>>,
    /// The last run of each sum of erased statements, with its first.
    pub sums: BTreeMap<RunId, RunId>,
    /// The last run whose statement is erased or unreadable.
    pub missing: Option<Missing>,
    /// The most that the runs in progress can set off on each number, unless one of their books is not here.
    pub at_stake: Option<HashMap<Key, u64>>,
    /// Those runs have been closed for days, so no payment waits for them.
    pub is_paused: bool,
    /// The newest book has expired or was ended, so the firm may have paid its invoices without a word.
    pub has_lapsed: bool,
    /// The setoffs on deposits and rooms, which are in nothing above.
    pub cash: CashFacts,
}

/// One line of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Setoff {
    /// For a sum of erased statements, the last of them.
    pub run: RunId,
    /// What was set off.
    pub cents: u64,
    /// What that left.
    pub left_cents: u64,
    /// The invoice's date of issue at the time.
    pub issued: Option<Day>,
}

/// A run that may have set off anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Missing {
    /// The run.
    pub run: RunId,
    /// Its date, or a later one.
    pub day: Day,
}

impl Facts {
    /// Those of a firm that has had no setoff, with no run in progress.
    pub fn at(now: Moment) -> Self {
        Self {
            now,
            published: RunId(0),
            skipped_runs: 0,
            setoffs: BTreeMap::new(),
            sums: BTreeMap::new(),
            missing: None,
            at_stake: Some(HashMap::new()),
            is_paused: false,
            has_lapsed: false,
            cash: CashFacts::default(),
        }
    }

    pub(crate) fn runs(&self) -> Runs<'_> {
        Runs { published: self.published, facts: &self.cash }
    }

    pub(crate) fn setoffs_after(&self, run: RunId, key: &Key) -> &[Setoff] {
        let all = self.setoffs.get(key).map_or(&[][..], Vec::as_slice);
        &all[all.partition_point(|setoff| setoff.run <= run)..]
    }

    pub(crate) fn cents_after(&self, run: RunId, key: &Key) -> u64 {
        self.setoffs_after(run, key).iter().fold(0, |sum, setoff| setoff.cents.saturating_add(sum))
    }

    /// The last run before the latest [`REMAINDER_RUNS`].
    pub fn before_recent_runs(&self) -> RunId {
        RunId(self.published.0.saturating_sub(REMAINDER_RUNS + self.skipped_runs))
    }

    /// The last setoff of a number, if that is recent or its amount does not show it.
    pub(super) fn last_setoff(&self, basis: Option<RunId>, key: &Key) -> Option<&Setoff> {
        let recent = self.before_recent_runs();
        self.setoffs_after(basis.map_or(recent, |basis| basis.min(recent)), key).last()
    }

    pub(super) fn at_stake_on(&self, key: &Key) -> u64 {
        self.at_stake.as_ref().and_then(|all| all.get(key)).copied().unwrap_or(0)
    }

    /// The last run of a sum with a setoff of this number, of which an amount that is booked through `run` shows a part.
    pub(super) fn sum_across(&self, run: RunId, key: &Key) -> Option<RunId> {
        let last = self.setoffs_after(run, key).first()?.run;
        self.sums.get(&last).is_some_and(|&first| first <= run).then_some(last)
    }

    pub(super) fn missing_after(&self, run: RunId) -> Option<Missing> {
        self.missing.filter(|missing| missing.run > run)
    }
}
