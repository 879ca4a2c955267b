//! How long a view may go on after its block is due.
//!
//! It follows from what this server measures of the disks and links, so it is short where they are quick and grows as
//! soon as they slow down. Exponential backoff covers what that misses. Nothing that only two servers do or suffer
//! lengthens it, since they may be lying. `journal/log/the-pacemaker.md` has the argument.

use std::time::{Duration, SystemTime};

use gridlock_protocol::{QUORUM, SERVERS, ServerId};

/// For work and waits that are not measured.
const SLACK: Duration = Duration::from_millis(250);
/// A view takes up to so many [laps](Laps): two for the leader's votes, one for the others', and one for travel.
const LAPS_A_VIEW: u32 = 4;
/// The timeout doubles once so many views have timed out, besides those of the two worst leaders.
const LOSSES_TO_DOUBLE: u32 = 3;
/// It halves when it has not doubled for so many views and so long.
const VIEWS_TO_HALVE: u32 = 2 * SERVERS as u32;
const TIME_TO_HALVE: Duration = Duration::from_secs(10);
/// Backoff stops here, or at a multiple of what is measured, or at a part of the time for which it has been needed.
/// So liars gain little from a stall, and yet any delay is covered in the end.
const LEAST_CEILING: Duration = Duration::from_millis(2500);
const CEILING_IN_MEASURED: u32 = 3;
const BACKOFF_IN_CEILINGS: u32 = 100;
const LONGEST: Duration = Duration::from_secs(120);

/// How long this server's last votes took to get out. A lap is a round trip to four peers, a sync of theirs, and
/// two of its own: for the library's journal and the vote log.
#[derive(Clone, Copy, Default)]
pub(super) struct Laps([Duration; 3]);

impl Laps {
    /// A version of the vote log took so long to sync, and then so long to be witnessed.
    pub fn note(&mut self, sync: Duration, witnessing: Duration) {
        self.0.rotate_right(1);
        self.0[0] = 2 * sync + witnessing;
    }

    fn median(mut self) -> Duration {
        self.0.sort_unstable();
        self.0[1]
    }
}

/// What this server has seen of the latest views.
pub(super) struct Timeout {
    laps: Laps,
    /// How long after it was due each leader's last block came.
    lateness: [Duration; SERVERS],
    /// How long the slowest peer takes to witness a vote. Liars can make the log need that peer, and hide it from the laps.
    slowest_witness: Duration,
    /// When the views of the last round began and ended, oldest first.
    turns: [SystemTime; SERVERS + 1],
    backoff: Duration,
    /// When backoff was last not needed.
    calm_at: SystemTime,
    trial: Trial,
}

/// The views since the backoff last changed.
struct Trial {
    began: SystemTime,
    views: u32,
    losses: [u32; SERVERS],
}

impl Trial {
    fn new(began: SystemTime) -> Self {
        Self { began, views: 0, losses: [0; SERVERS] }
    }
}

/// All but the two largest, in ascending order.
fn best_five<T: Ord + Copy>(mut all: [T; SERVERS]) -> [T; QUORUM] {
    all.sort_unstable();
    std::array::from_fn(|place| all[place])
}

impl Timeout {
    pub fn new(now: SystemTime) -> Self {
        Self {
            laps: Laps::default(),
            lateness: Default::default(),
            slowest_witness: Duration::ZERO,
            turns: [now; SERVERS + 1],
            backoff: Duration::ZERO,
            calm_at: now,
            trial: Trial::new(now),
        }
    }

    /// The timeout in force.
    pub fn length(&self) -> Duration {
        self.measured().max(self.backoff).min(LONGEST)
    }

    /// The same while the view's block has not come. A block is sent before any vote, and so takes one lap of the four.
    /// But a leader's slow disk can make it enter the view late, so no more than the slack is taken off.
    pub fn length_without_a_block(&self) -> Duration {
        let voting = ((LAPS_A_VIEW - 1) * self.laps.median()).min(SLACK);
        (self.measured() - voting).max(self.backoff).min(LONGEST)
    }

    fn measured(&self) -> Duration {
        SLACK + LAPS_A_VIEW * self.laps.median()
    }

    /// The block of `leader` has come so long after it was due, whether or not its view is over.
    pub fn note_block(&mut self, leader: ServerId, lateness: Duration) {
        self.lateness[leader.index()] = lateness;
    }

    pub fn note_laps(&mut self, laps: Laps) {
        self.laps = laps;
    }

    pub fn note_slowest_witness(&mut self, delay: Duration) {
        self.slowest_witness = delay;
    }

    /// A view has begun.
    pub fn note_view(&mut self, now: SystemTime) {
        self.turns.rotate_left(1);
        self.turns[SERVERS] = now;
        if self.backoff < SLACK {
            self.calm_at = now;
        }
        if self.trial.views >= VIEWS_TO_HALVE && now >= self.trial.began + TIME_TO_HALVE {
            self.backoff /= 2;
            self.trial = Trial::new(now);
        }
        self.trial.views += 1;
    }

    /// A view of `leader` has timed out.
    pub fn note_loss(&mut self, leader: ServerId, now: SystemTime) {
        self.trial.losses[leader.index()] += 1;
        if best_five(self.trial.losses).iter().sum::<u32>() >= LOSSES_TO_DOUBLE {
            self.backoff = self.ceiling(now).min(self.usual_view().max(2 * self.length()));
            self.trial = Trial::new(now);
            tracing::info!(timeout = ?self.length(), "the log's views keep timing out");
        }
    }

    /// The third longest of the last round. If it takes that long to skip a view, a shorter timeout is not worth trying.
    fn usual_view(&self) -> Duration {
        let length = |view: usize| self.turns[view + 1].duration_since(self.turns[view]).unwrap_or_default();
        best_five(std::array::from_fn(length))[QUORUM - 1]
    }

    fn ceiling(&self, now: SystemTime) -> Duration {
        let measured = self.measured().max(LAPS_A_VIEW * self.slowest_witness);
        let measured = measured.max(best_five(self.lateness)[QUORUM - 1]);
        let needed_for = now.duration_since(self.calm_at).unwrap_or_default();
        LEAST_CEILING.max(CEILING_IN_MEASURED * measured).max(needed_for / BACKOFF_IN_CEILINGS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const QUICK: Duration = Duration::from_millis(100);
    const NEVER: Duration = Duration::MAX;

    struct Scene {
        timeout: Timeout,
        now: SystemTime,
    }

    impl Scene {
        fn new() -> Self {
            Self { timeout: Timeout::new(SystemTime::UNIX_EPOCH), now: SystemTime::UNIX_EPOCH }
        }

        /// Plays whole rounds for so many seconds, in which the leaders' views need so long. Gives the share that succeed.
        fn play(&mut self, seconds: u32, needs: [Duration; SERVERS]) -> f64 {
            let end = self.now + seconds * SECOND;
            let mut outcomes = Vec::new();
            while self.now < end {
                for (leader, need) in ServerId::ALL.into_iter().zip(needs) {
                    self.timeout.note_view(self.now);
                    let length = self.timeout.length();
                    self.now += need.min(length);
                    if need > length {
                        self.timeout.note_loss(leader, self.now);
                    }
                    outcomes.push(f64::from(need <= length));
                }
            }
            outcomes.iter().sum::<f64>() / outcomes.len() as f64
        }

        fn blocks_are_late(&mut self, leaders: usize, by: Duration) {
            ServerId::ALL[..leaders].iter().for_each(|&leader| self.timeout.note_block(leader, by));
        }
    }

    #[test]
    fn two_leaders_cannot_lengthen_it() {
        let mut scene = Scene::new();
        scene.blocks_are_late(2, 100 * SECOND);
        scene.timeout.note_slowest_witness(100 * SECOND);
        scene.play(3600, [NEVER, NEVER, QUICK, QUICK, QUICK, QUICK, QUICK]);
        assert_eq!(scene.timeout.length(), SLACK);
    }

    #[test]
    fn two_leaders_whose_blocks_are_late_gain_nothing_by_it_from_a_stall() {
        let mut scene = Scene::new();
        scene.blocks_are_late(2, 100 * SECOND);
        scene.play(200, [NEVER; SERVERS]);
        assert_eq!(scene.timeout.length(), LEAST_CEILING);
        scene.play(60, [NEVER, NEVER, QUICK, QUICK, QUICK, QUICK, QUICK]);
        assert_eq!(scene.timeout.length(), SLACK);
    }

    #[test]
    fn it_soon_covers_a_delay_that_three_leaders_show() {
        let mut scene = Scene::new();
        scene.blocks_are_late(3, 7 * SECOND);
        assert!(scene.play(60, [7 * SECOND; SERVERS]) > 0.0);
    }

    #[test]
    fn it_covers_a_delay_that_nothing_shows_in_the_end() {
        let mut scene = Scene::new();
        scene.play(800, [7 * SECOND; SERVERS]);
        assert!(scene.play(3600, [7 * SECOND; SERVERS]) > 0.7);
    }

    #[test]
    fn it_soon_covers_a_delay_that_one_witness_shows() {
        let mut scene = Scene::new();
        scene.timeout.note_slowest_witness(2 * SECOND);
        assert!(scene.play(60, [7 * SECOND; SERVERS]) > 0.0);
    }

    #[test]
    fn it_follows_two_slow_laps_and_not_one() {
        let mut timeout = Timeout::new(SystemTime::UNIX_EPOCH);
        let mut laps = Laps::default();
        let lengths = [(); 2].map(|()| {
            laps.note(SECOND, SECOND);
            timeout.note_laps(laps);
            timeout.length()
        });
        assert_eq!(lengths, [SLACK, SLACK + 12 * SECOND]);
    }
}
