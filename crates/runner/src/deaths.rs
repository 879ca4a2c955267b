//! Keeps a run that does not fit in memory from killing this server again and again.
//!
//! The kernel gives no warning, and the forecast is too generous to refuse any but a hopeless run on its word. So a server notes on its disk
//! where it takes a run up. If it keeps starting in that same run, it stays out for a time, and says why. That time grows
//! while the run does not get on.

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
const FIRST_PAUSE: Duration = Duration::from_mins(1);
const PAUSE_GROWTH: u32 = 4;
const LONGEST_PAUSE: Duration = Duration::from_hours(4);
/// So many may have other causes.
const FREE_DEATHS: u32 = 2;
/// If the forecast is beyond the limit, each counts as so many.
const WEIGHT_WHEN_SHORT: u32 = 2;

/// A run, and the checkpoint that it lacks.
type Point = (RunId, u32);

/// What earlier processes have left.
pub(crate) struct Deaths {
    path: PathBuf,
    earlier: Option<Note>,
    started_at: Instant,
    written: Option<Note>,
}

/// It only spares deaths, so it is not synced, and may be lost.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Note {
    point: Point,
    /// How many processes have taken the run up there.
    tries: u32,
    /// Whoever restarts a server in its pause wants it to try at once.
    is_pausing: bool,
    /// Whether one of them had several shards on a machine.
    was_crowded: bool,
}

/// Says that the server whose runner has this `dir` is ending for a known reason, and so has not died of a run.
pub fn note_orderly_stop(dir: &Path) {
    fs::remove_file(dir.join(FILE)).ok();
}

impl Deaths {
    pub fn read(dir: &Path) -> Self {
        let path = dir.join(FILE);
        let earlier = fs::read(&path).ok().and_then(|bytes| decode(&bytes).ok());
        Self { path, earlier, started_at: clock::now(), written: None }
    }

    /// Notes that this server takes a run up at `point`, or says why it will not yet.
    pub fn admit(&mut self, point: Point, need: MemoryNeed) -> io::Result<()> {
        let earlier = self.earlier.filter(|note| note.point.0 == point.0);
        let deaths = earlier.map_or(0, |note| note.tries);
        let weight = if need.is_beyond_the_limit() { WEIGHT_WHEN_SHORT } else { 1 };
        let longest_pause = match earlier {
            _ if !need.may_not_fit() => Duration::ZERO,
            Some(note) if note.point != point => FIRST_PAUSE,
            _ => LONGEST_PAUSE,
        };
        let pause = pause_after(deaths.saturating_mul(weight)).min(longest_pause);
        let is_pausing =
            clock::since(self.started_at) < pause && earlier.is_some_and(|note| !note.is_pausing);
        let was_crowded = self.written.or(earlier).is_some_and(|it| it.point.0 == point.0 && it.was_crowded);
        let tries = deaths.saturating_add((!is_pausing).into());
        self.write(Note { point, tries, is_pausing, was_crowded });
        if !is_pausing {
            return Ok(());
        }
        let how_likely = if need.is_beyond_the_limit() { "probably" } else { "perhaps" };
        Err(io::Error::other(format!(
            "it has died {deaths} times in this run, {how_likely} for lack of memory. {need}. \
             It stays out for {} min, or until it is restarted",
            pause.as_secs() / 60
        )))
    }

    /// Notes that this server is about to run several shards on a machine.
    pub fn note_crowding(&mut self) {
        if let Some(note) = self.written {
            self.write(Note { was_crowded: true, ..note });
        }
    }

    /// The run in which an earlier process has died after that. A limit that the server cannot see shows only so.
    pub fn died_crowded_in(&self) -> Option<RunId> {
        self.earlier.filter(|note| note.was_crowded).map(|note| note.point.0)
    }

    fn write(&mut self, note: Note) {
        if self.written.replace(note) != Some(note) {
            fs::write(&self.path, encode(&note)).ok();
        }
    }
}

fn pause_after(deaths: u32) -> Duration {
    let Some(further) = deaths.checked_sub(FREE_DEATHS + 1) else { return Duration::ZERO };
    FIRST_PAUSE.saturating_mul(PAUSE_GROWTH.saturating_pow(further))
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
    use crate::{
        Config, HeldBook, Host, Middleware, Runner, host::POLL, measure::memory::memory_bytes, testing,
    };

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

    const LARGE: MemoryNeed = MemoryNeed { bytes: 8 << 30, limit_bytes: Some(16 << 30) };

    /// Whether each of a row of processes, which start at these checkpoints, takes part at once.
    fn admitted<const N: usize>(need: MemoryNeed, checkpoints: [u32; N]) -> [bool; N] {
        let dir = tempfile::tempdir().unwrap();
        checkpoints.map(|checkpoint| {
            let mut deaths = Deaths::read(dir.path());
            (0..5).all(|_| deaths.admit((RunId::FIRST, checkpoint), need).is_ok())
        })
    }

    #[test]
    fn a_server_stays_out_after_three_deaths_or_two_that_were_forecast_until_it_is_restarted() {
        assert_eq!(admitted(LARGE, [1; 6]), [true, true, true, false, true, false]);
        assert_eq!(admitted(MemoryNeed { limit_bytes: Some(4 << 30), ..LARGE }, [1; 3]), [true, true, false]);
    }

    #[test]
    fn an_orderly_stop_is_no_death() {
        let dir = tempfile::tempdir().unwrap();
        for _ in 0..9 {
            assert!(Deaths::read(dir.path()).admit((RunId::FIRST, 1), LARGE).is_ok());
            note_orderly_stop(dir.path());
        }
    }

    #[test]
    fn deaths_do_not_count_in_a_small_run() {
        assert_eq!(admitted(MemoryNeed { bytes: memory_bytes(1000, 1, 1), ..LARGE }, [1; 9]), [true; 9]);
    }

    #[test]
    fn a_checkpoint_between_deaths_leaves_their_count_and_only_keeps_the_pause_from_growing() {
        assert_eq!(admitted(LARGE, [1, 2, 3, 4, 5, 6]), [true, true, true, false, true, false]);
        let dir = tempfile::tempdir().unwrap();
        let mut deaths = Deaths::read(dir.path());
        deaths.earlier =
            Some(Note { point: (RunId::FIRST, 1), tries: 5, is_pausing: false, was_crowded: false });
        let mut reason = |point| deaths.admit(point, LARGE).map_err(|error| error.to_string());
        assert!(reason((RunId::FIRST, 1)).unwrap_err().contains("for 16 min"));
        assert!(reason((RunId::FIRST, 2)).unwrap_err().contains("for 1 min"));
        assert_eq!(reason((RunId(2), 1)), Ok(()));
    }
}
