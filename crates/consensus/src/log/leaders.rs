//! Leader reputation: a leader that has held up the log loses its turns for a while.
//!
//! Timeouts alone let two lying leaders hold up every round of turns for seconds. So each server times
//! the views, and votes at once to skip those of a leader whose last view was slow. That needs no
//! agreement to be safe, since a server may vote to skip any view. The servers come to agree all the
//! same: a view that only some of them skip runs into its timeout, and is slow for all.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, SystemTime};

use gridlock_protocol::{QUORUM, SERVERS, ServerId, WITNESSES};

use super::timeouts::Timeouts;

/// For how long a leader's turns are skipped.
const BAN: Duration = Duration::from_secs(600);
/// Those who are left include an honest one. A further ban ends the oldest, but if possible
/// not that of a leader who let a view time out: else honest servers' hiccups would free the liars.
const MAX_BANNED: usize = SERVERS - WITNESSES;
/// Bans end only in views that are multiples of this, so nearly always in the same one for all.
const RELEASE_EVERY_VIEWS: u64 = 256;
/// How many of the latest views show what is usual.
const VIEWS_REMEMBERED: usize = 16;

/// What this server has seen of the leaders since the consensus library was started.
pub struct Leaders {
    /// Never banned.
    me: ServerId,
    /// A view is slow if it takes this much longer than is usual.
    margin: Duration,
    /// The shortest of the library's timeouts.
    timeout: Duration,
    current: Option<View>,
    /// How long the latest views took, but for those that we skipped.
    durations: VecDeque<Duration>,
    /// The oldest comes first.
    banned: Vec<Ban>,
    /// The latest views that we skip.
    skipped: BTreeSet<u64>,
}

struct Ban {
    leader: ServerId,
    /// The sum of the views' durations, so that a clock set back adds at most one view to it.
    age: Duration,
    timed_out: bool,
    /// Whether its last view timed out although we voted to skip it.
    skipped_in_vain: bool,
}

struct View {
    number: u64,
    leader: ServerId,
    began: SystemTime,
    /// How long its leader was meant to wait beyond the usual, because the log was idle.
    excused: Duration,
}

impl Leaders {
    /// With nobody banned.
    pub fn new(me: ServerId, timeouts: Timeouts) -> Self {
        Self {
            me,
            margin: timeouts.slow_view_margin(),
            timeout: timeouts.leader(),
            current: None,
            durations: VecDeque::new(),
            banned: Vec::new(),
            skipped: BTreeSet::new(),
        }
    }

    /// Will not count so much of the view in progress, unless that times out. A block that a liar has held
    /// back may show later that the log was not idle, so an excuse is never taken back.
    pub fn excuse(&mut self, wait_in: impl FnOnce(u64) -> Duration) {
        if let Some(current) = &mut self.current {
            current.excused = current.excused.max(wait_in(current.number));
        }
    }

    /// Notes that the view before `view` is over, and decides whether to skip this one.
    pub fn begin(&mut self, view: u64, leader: ServerId, now: SystemTime) {
        if self.current.as_ref().is_some_and(|current| current.number >= view) {
            return;
        }
        let ended = self.current.replace(View { number: view, leader, began: now, excused: Duration::ZERO });
        if let Some(ended) = ended {
            let took = now.duration_since(ended.began).unwrap_or_default();
            self.banned.iter_mut().for_each(|it| it.age += took);
            if ended.number + 1 == view {
                self.judge(&ended, took);
            }
            if ended.number / RELEASE_EVERY_VIEWS < view / RELEASE_EVERY_VIEWS {
                self.banned.retain(|it| it.age < BAN);
            }
        }
        if self.banned.iter().any(|it| it.leader == leader) {
            self.skipped.insert(view);
        }
        if self.skipped.len() > VIEWS_REMEMBERED {
            self.skipped.pop_first();
        }
    }

    /// Whether this server votes to skip `view`, which has begun, without waiting for its leader.
    pub fn skips(&self, view: u64) -> bool {
        self.skipped.contains(&view)
    }

    /// Ends the ban of `leader` if the peers that are `reachable` could not skip its view without its own vote,
    /// which it does not give. Its block then needs ours. The five honest servers can always skip a liar.
    pub fn release_if_needed(&mut self, leader: ServerId, reachable: &[ServerId]) {
        if reachable.iter().filter(|&&peer| peer != leader).count() + 1 < QUORUM {
            self.banned.retain(|it| it.leader != leader);
        }
    }

    /// Ends all bans. Servers may disagree on them, so that between them they skip every honest leader.
    pub fn release_all(&mut self) {
        self.banned.clear();
    }

    fn judge(&mut self, view: &View, took: Duration) {
        let timed_out = took >= self.timeout;
        let took = if timed_out { took } else { took.saturating_sub(view.excused) };
        let skipped_in_vain = timed_out && self.skips(view.number);
        let ban = self.banned.iter_mut().find(|it| it.leader == view.leader);
        let was_skipped_in_vain = ban.is_some_and(|it| std::mem::take(&mut it.skipped_in_vain));
        if skipped_in_vain && was_skipped_in_vain {
            // All have had time to agree. So skipping it takes its own vote, which it does not give.
            self.banned.retain(|it| it.leader != view.leader);
        } else if view.leader != self.me && self.usual().is_some_and(|usual| took > usual + self.margin) {
            tracing::debug!(server = view.leader.get(), ?took, "skipping the turns of a slow leader");
            self.banned.retain(|it| it.leader != view.leader);
            if self.banned.len() == MAX_BANNED {
                self.banned.remove(self.banned.iter().position(|it| !it.timed_out).unwrap_or(0));
            }
            self.banned.push(Ban { leader: view.leader, age: Duration::ZERO, timed_out, skipped_in_vain });
        }
        if !self.skips(view.number) {
            self.durations.push_front(took);
            self.durations.truncate(VIEWS_REMEMBERED);
        }
    }

    /// The lower quartile, which liars cannot raise: a third of the leaders that are left are honest.
    fn usual(&self) -> Option<Duration> {
        let mut durations = Vec::from(self.durations.clone());
        durations.sort_unstable();
        durations.get(durations.len() / 4).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `views`, each as long as its leader likes unless it is skipped. Gives who led the last seven.
    fn run(views: u64, ms_of: impl Fn(u64, u8) -> u64) -> Vec<u8> {
        let (mut leaders, mut now) =
            (Leaders::new(ServerId::ALL[0], Timeouts::SHORTEST), SystemTime::UNIX_EPOCH);
        let mut led = Vec::new();
        for view in 0..views {
            let leader = ServerId::ALL[view as usize % SERVERS];
            leaders.begin(view, leader, now);
            if !leaders.skips(view) {
                now += Duration::from_millis(ms_of(view, leader.get()));
                led.extend((view + 7 >= views).then_some(leader.get()));
            }
        }
        led
    }

    #[test]
    fn slow_leaders_lose_their_turns_for_a_while_and_three_always_keep_theirs() {
        assert_eq!(run(70, |_, leader| if leader > 5 { 700 } else { 50 }), [1, 2, 3, 4, 5]);
        assert_eq!(run(70, |_, _| 1000).len(), 7, "all are as slow");
        let all_in_turn = |view, _| if view % 8 == 7 { 700 } else { 50 };
        assert_eq!(run(71, all_in_turn).len(), 3);
        let hiccups = |view, leader| if view > 0 && leader == 7 { 1600 } else { all_in_turn(view, leader) };
        assert!((20..100).all(|views| !run(views, hiccups).contains(&7)));
        let slow_once = |view, _| if view == 10 { 900 } else { 250 };
        assert_eq!([2100, 3500].map(|views| run(views, slow_once).len()), [6, 7]);
    }

    #[test]
    fn waiting_on_an_idle_log_is_not_slow_but_timing_out_is() {
        let is_banned = |excused_ms: u64, took_ms: u64| {
            let mut leaders = Leaders::new(ServerId::ALL[0], Timeouts::SHORTEST);
            for (view, ms) in [(0, 0), (1, 10), (2, 10 + took_ms)] {
                leaders.excuse(|ended| Duration::from_millis(ended * excused_ms));
                leaders.begin(view, ServerId::ALL[1], SystemTime::UNIX_EPOCH + Duration::from_millis(ms));
            }
            leaders.skips(2)
        };
        assert_eq!([is_banned(0, 760), is_banned(500, 760)], [true, false]);
        assert!(is_banned(1000, 1200));
    }

    #[test]
    fn a_server_never_bans_itself() {
        assert_eq!(run(70, |view, leader| if view > 0 && leader == 1 { 1600 } else { 50 }).len(), 7);
    }

    #[test]
    fn a_ban_ends_if_fewer_than_five_are_left_to_skip_the_leader() {
        let is_skipped = |reachable| {
            let (mut leaders, leader) =
                (Leaders::new(ServerId::ALL[0], Timeouts::SHORTEST), ServerId::ALL[1]);
            for (view, seconds) in [(0, 0), (1, 0), (2, 2), (3, 2)] {
                leaders.release_if_needed(leader, if view == 3 { reachable } else { &ServerId::ALL[1..] });
                leaders.begin(view, leader, SystemTime::UNIX_EPOCH + Duration::from_secs(seconds));
            }
            leaders.skips(3)
        };
        let all = &ServerId::ALL;
        assert_eq!([&all[1..5], &all[1..6], &all[2..6]].map(is_skipped), [false, true, true]);
    }

    /// With server 2 banned for view 1. Gives whether the first of its views after `views` is skipped.
    fn is_still_skipped(views: u64, ms_of: impl Fn(u64) -> i64) -> bool {
        let (mut leaders, mut now_ms) = (Leaders::new(ServerId::ALL[0], Timeouts::SHORTEST), 1 << 40);
        let last = views.next_multiple_of(7) + 1;
        for view in 0..=last {
            let now = SystemTime::UNIX_EPOCH + Duration::from_millis(now_ms as u64);
            leaders.begin(view, ServerId::ALL[view as usize % SERVERS], now);
            now_ms += if view == 1 { 1600 } else { ms_of(view) };
        }
        leaders.skips(last)
    }

    #[test]
    fn neither_a_clock_set_back_nor_skipping_in_vain_prolongs_a_ban() {
        let set_back = |view| if view == 20 { -86_400_000 } else { 250 };
        assert_eq!([2100, 2800].map(|views| is_still_skipped(views, set_back)), [true, false]);
        let in_vain = |view| if view % 7 == 1 { 1600 } else { 50 };
        assert_eq!([14, 21].map(|views| is_still_skipped(views, in_vain)), [true, false]);
    }
}
