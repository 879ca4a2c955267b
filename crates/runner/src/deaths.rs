//! Keeps a run from killing this server again and again.
//!
//! One death is a crash, and changes nothing. Memory is bounded by measuring it: see [`MemoryNeed`]. But other programs,
//! or a limit that no process can read, may leave less. So a server that keeps dying as a member first asks for its
//! lightest load, and then waits. A wait grows only after it has been sat out in vain, so crashes cost next to nothing.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use gridlock_platform::clock;
use gridlock_protocol::{RunId, decode, encode};
use serde::{Deserialize, Serialize};

use crate::measure::memory::MemoryNeed;

const FILE: &str = "tries";
/// As long as the shortest interval between checkpoints.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
/// After so many in a run, a server asks for one shard on each of its machines.
const DEATHS_OF_A_STRAIN: u32 = 2;
/// After so many without a checkpoint between them, it waits.
const DEATHS_OF_A_PAUSE: u32 = 3;
const PAUSE_GROWTH: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_hours(4);

/// How much an end says about the next try.
#[derive(Clone, Copy)]
struct Cause {
    deaths: u32,
    first_pause: Duration,
    longest_pause: Duration,
}

const UNKNOWN: Cause = Cause { deaths: 1, first_pause: FIRST_PAUSE, longest_pause: LONGEST_PAUSE };
/// The run is too small to have been the cause, so staying out of it would not help.
const ANOTHER: Cause = Cause { deaths: 1, first_pause: Duration::ZERO, longest_pause: Duration::ZERO };
/// The limit was reached, or the forecast is beyond it.
const LACK_OF_MEMORY: Cause =
    Cause { deaths: DEATHS_OF_A_STRAIN, first_pause: Duration::from_mins(1), ..UNKNOWN };

/// A run, and the checkpoint that it lacks.
type Point = (RunId, u32);

pub(crate) struct Deaths {
    path: PathBuf,
    note: Option<Note>,
    paused_at: Instant,
    written: Option<Note>,
}

/// It only spares deaths, so it is not synced, and may be lost.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Note {
    point: Point,
    in_the_run: u32,
    at_the_point: u32,
    /// The pause that is due.
    pause: Duration,
    /// The last that was sat out.
    waited: Duration,
}

/// Says that the server whose runner has this `dir` is ending for a known reason, and so has not died of a run.
pub fn note_orderly_stop(dir: &Path) {
    fs::remove_file(dir.join(FILE)).ok();
}

impl Deaths {
    pub fn read(dir: &Path) -> Self {
        let path = dir.join(FILE);
        let note = fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok());
        Self { path, note, paused_at: clock::now(), written: note }
    }

    /// Says why this server will not take the run up at `point` yet, if so.
    pub fn admit(&mut self, point: Point, need: MemoryNeed) -> io::Result<()> {
        let in_the_run = self.note.filter(|it| it.point.0 == point.0).map_or(0, |it| it.in_the_run);
        let fresh =
            Note { point, in_the_run, at_the_point: 0, pause: Duration::ZERO, waited: Duration::ZERO };
        let note = self.note.insert(self.note.filter(|it| it.point == point).unwrap_or(fresh));
        if clock::since(self.paused_at) < note.pause {
            let how_likely = if need.is_beyond_the_limit() { "probably" } else { "perhaps" };
            let reason = format!(
                "it keeps failing at one point of this run, {how_likely} for lack of memory. {need}. \
                 It stays out for {} s, or until it is restarted",
                note.pause.as_secs()
            );
            self.stand_down();
            return Err(io::Error::other(reason));
        }
        note.waited = note.waited.max(std::mem::take(&mut note.pause));
        Ok(())
    }

    /// From now until it [stands down](Self::stand_down), a death counts.
    pub fn take_part(&mut self, need: MemoryNeed) {
        let cause = if need.is_beyond_the_limit() {
            LACK_OF_MEMORY
        } else if need.is_a_trifle() {
            ANOTHER
        } else {
            UNKNOWN
        };
        self.write(self.note.map(|note| note.after(cause)));
    }

    /// Whoever restarts a server in its pause wants it to try at once, so that is not written.
    pub fn stand_down(&mut self) {
        self.write(self.note.map(|note| Note { pause: Duration::ZERO, ..note }));
    }

    /// This server has left an attempt, which would otherwise have killed it.
    pub fn note_the_limit_reached(&mut self) {
        self.note = self.note.map(|note| note.after(LACK_OF_MEMORY));
        self.paused_at = clock::now();
    }

    /// The run in which it asks for its lightest load.
    pub fn strained_in(&self) -> Option<RunId> {
        self.note.filter(|note| note.in_the_run >= DEATHS_OF_A_STRAIN).map(|note| note.point.0)
    }

    fn write(&mut self, note: Option<Note>) {
        if let Some(note) = note.filter(|&note| self.written.replace(note) != Some(note)) {
            fs::write(&self.path, encode(&note)).ok();
        }
    }
}

impl Note {
    fn after(self, cause: Cause) -> Self {
        let at_the_point = self.at_the_point.saturating_add(cause.deaths);
        let pause = self.waited.saturating_mul(PAUSE_GROWTH).clamp(cause.first_pause, cause.longest_pause);
        Self {
            in_the_run: self.in_the_run.saturating_add(cause.deaths),
            at_the_point,
            pause: if at_the_point < DEATHS_OF_A_PAUSE { Duration::ZERO } else { pause },
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        net::TcpListener,
        sync::{Arc, OnceLock},
    };

    use gridlock_book::{Book, FirmTag, Padding};
    use gridlock_clearing::{History, Job, Mode, Participant};
    use gridlock_protocol::BookId;
    use gridlock_rules::run::{Roster, RunEntry, RunState, Vote};
    use gridlock_sharing::ServerId;

    use super::*;
    use crate::{Config, HeldBook, Host, Middleware, Runner, host::POLL, testing};

    /// A server with too little memory, whose log waits for a committee.
    #[derive(Default)]
    struct Small {
        firms: Vec<Participant>,
        is_ready: OnceLock<()>,
    }

    impl Middleware for Small {
        fn memory_limit_bytes(&self) -> Option<u64> {
            Some(300 << 20)
        }
    }

    impl Host for Small {
        fn state(&self) -> Option<Arc<RunState>> {
            let mut state = RunState::default();
            state.begin(RunId::FIRST);
            Some(state.into())
        }

        fn submit(&self, entry: RunEntry) {
            if let Vote::Ready { .. } = entry.vote {
                self.is_ready.get_or_init(|| ());
            }
        }

        fn roster(&self, _: RunId) -> io::Result<Roster> {
            let (audited, coins, matching) = Default::default();
            let job = Job { firms: self.firms.clone(), mode: Mode::Fixed, audited, coins, matching };
            let (sources, archived, cutoff, to_refresh, reads_the_last_refresh) = Default::default();
            Ok(Roster { job, sources, archived, cutoff, to_refresh, reads_the_last_refresh })
        }

        fn book(&self, _: FirmTag, _: BookId) -> io::Result<HeldBook> {
            Err(io::ErrorKind::NotFound.into())
        }
    }

    /// Starts a runner in `dir`, and says why it does not report ready, if it does not.
    fn obstacle(dir: &Path, firms: Vec<Participant>) -> String {
        let config = Config {
            charter: testing::charter(ServerId::ALL.map(|_| "localhost:1".into())),
            key: testing::key(ServerId::ALL[0]),
            listener: TcpListener::bind("127.0.0.1:0").unwrap(),
            dir: dir.into(),
            interval: None,
            workers: Vec::new(),
            private_networks: Default::default(),
        };
        let small = Arc::new(Small { firms, ..Small::default() });
        let runner = Runner::start_with(config, small.clone(), small.clone()).unwrap();
        while small.is_ready.get().is_none() {
            if let Some(obstacle) = runner.status().unwrap().phase_and_obstacle().1 {
                return obstacle.to_owned();
            }
            std::thread::sleep(POLL);
        }
        // It ends as if it were killed now.
        let note = fs::read(dir.join(FILE)).unwrap();
        drop(runner);
        fs::write(dir.join(FILE), note).unwrap();
        String::new()
    }

    #[test]
    fn a_run_that_cannot_fit_is_refused_before_a_book_is_read_and_counts_as_no_death() {
        let dir = tempfile::tempdir().unwrap();
        let firm = Participant {
            tag: FirmTag::of("A"),
            shape: Book::lay_out(&[], Padding { min_slots_a_side: 1 << 18, hide_partners: false })
                .unwrap()
                .shape,
            history: History::New { missed: Vec::new() },
            is_suspended: false,
        };
        for _restart in 0..3 {
            let obstacle = obstacle(dir.path(), vec![firm.clone()]);
            assert!(obstacle.starts_with("it stays out for lack of memory"), "{obstacle}");
            assert!(obstacle.contains("its limit is 300 MiB. Give it more"), "{obstacle}");
        }
        assert_eq!(obstacle(dir.path(), Vec::new()), "");
    }

    #[test]
    fn a_runner_that_a_run_keeps_killing_says_so_and_does_not_report_ready() {
        let dir = tempfile::tempdir().unwrap();
        let obstacles = [(); 3].map(|()| obstacle(dir.path(), Vec::new()));
        assert_eq!(obstacles[..2], ["", ""]);
        assert!(
            obstacles[2].contains("lack of memory. The run needs up to 650 MiB, and its limit is 300 MiB")
        );
    }

    const AMPLE: MemoryNeed = MemoryNeed { bytes: 8 << 30, limit_bytes: Some(16 << 30) };
    const SHORT: MemoryNeed = MemoryNeed { limit_bytes: Some(4 << 30), ..AMPLE };

    /// A process that takes the run up at this `checkpoint`, and is killed. Gives the pause that it was due, in seconds.
    fn die(dir: &Path, need: MemoryNeed, checkpoint: u32, sits_it_out: bool) -> u64 {
        let (mut deaths, point) = (Deaths::read(dir), (RunId::FIRST, checkpoint));
        let is_pausing = deaths.admit(point, need).is_err();
        let pause = deaths.note.unwrap().pause;
        if sits_it_out || !is_pausing {
            deaths.paused_at -= pause;
            deaths.admit(point, need).unwrap();
            deaths.take_part(need);
        }
        pause.as_secs()
    }

    fn pauses<const N: usize>(need: MemoryNeed, checkpoints: [u32; N], sits_them_out: bool) -> [u64; N] {
        let dir = tempfile::tempdir().unwrap();
        checkpoints.map(|checkpoint| die(dir.path(), need, checkpoint, sits_them_out))
    }

    #[test]
    fn crashes_cost_an_interval_at_most_however_many_they_are() {
        assert_eq!(pauses(AMPLE, [1, 2, 3, 4, 5, 6, 7, 8, 8, 8], true), [0; 10]);
        assert_eq!(pauses(AMPLE, [1; 8], false), [0, 0, 0, 2, 0, 2, 0, 2]);
    }

    #[test]
    fn no_number_of_deaths_keeps_a_server_out_of_a_small_run() {
        let small = MemoryNeed { bytes: crate::measure::memory::memory_bytes(1000, 1, 1), ..AMPLE };
        assert_eq!(pauses(small, [1; 9], true), [0; 9]);
    }

    #[test]
    #[should_panic(expected = "known bug: crashes at one point of a large run keep a server out")]
    fn nor_out_of_a_large_one_for_over_a_minute_if_its_memory_is_ample() {
        let are_short = pauses(AMPLE, [1; 9], true).iter().all(|&seconds| seconds <= 60);
        assert!(are_short, "known bug: crashes at one point of a large run keep a server out");
    }

    #[test]
    fn a_pause_grows_only_while_waiting_does_not_help() {
        assert_eq!(pauses(AMPLE, [1, 1, 1, 1, 1, 1, 2], true), [0, 0, 0, 2, 8, 32, 0]);
        assert_eq!(pauses(SHORT, [1; 3], true), [0, 0, 60]);
        assert_eq!(pauses(SHORT, [1; 5], false), [0, 0, 60, 0, 60]);
    }

    #[test]
    fn the_second_death_in_a_run_asks_for_the_lightest_load_whatever_checkpoints_come_between() {
        let dir = tempfile::tempdir().unwrap();
        let strains = [1, 5].map(|checkpoint| {
            die(dir.path(), AMPLE, checkpoint, true);
            Deaths::read(dir.path()).strained_in()
        });
        assert_eq!(strains, [None, Some(RunId::FIRST)]);
        let mut deaths = Deaths::read(dir.path());
        deaths.admit((RunId(2), 0), AMPLE).unwrap();
        assert_eq!(deaths.strained_in(), None);
    }

    #[test]
    fn neither_an_orderly_stop_nor_the_death_of_a_stand_by_counts() {
        let dir = tempfile::tempdir().unwrap();
        for is_orderly in [false, false, false, true, true, true] {
            let mut deaths = Deaths::read(dir.path());
            assert!(deaths.admit((RunId::FIRST, 1), SHORT).is_ok() && deaths.strained_in().is_none());
            deaths.take_part(SHORT);
            if is_orderly { note_orderly_stop(dir.path()) } else { deaths.stand_down() }
        }
    }
}
