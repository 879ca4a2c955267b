//! Which thread runs, and what time it is. Threads run until they wait, and computing takes no time.
//!
//! The simulation's first thread is the real one, on which the deterministic runtime runs. It resumes all others.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use gridlock_platform::Platform;
use gridlock_platform::simulation::{self, Signal, Simulation};

use super::fiber::{self, Fiber};

type ThreadId = u64;
/// Takes the place of `fsync`.
pub type SyncHandler = Arc<dyn Fn(&File) -> io::Result<()>>;

const FIRST_THREAD: ThreadId = 0;
/// A timer fires up to this much late.
const JITTER_US: u64 = 1500;
/// So the threads of a paused process go on one by one, within this time.
const PAUSE_POLL: Duration = Duration::from_millis(50);
/// While the first thread waits, only the others can end that. After so long they never will.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

thread_local! {
    /// It is never borrowed across a switch.
    static SCHEDULER: RefCell<Option<Scheduler>> = const { RefCell::new(None) };
}

struct Scheduler {
    /// Since 1970.
    now: Duration,
    /// What stands for 1970 among instants. Only the differences to it count.
    origin: Instant,
    rng: fastrand::Rng,
    threads: BTreeMap<ThreadId, Thread>,
    current: ThreadId,
    last_id: ThreadId,
    ready: VecDeque<ThreadId>,
    timers: BTreeSet<(Duration, ThreadId)>,
    waiting: HashMap<Signal, Vec<ThreadId>>,
    /// Whose clock we follow, and the task that wakes for our timers.
    runtime: Option<(Platform, Waker)>,
}

#[derive(Default)]
struct Thread {
    /// `None` while it runs.
    fiber: Option<Fiber>,
    awaits: Option<Signal>,
    deadline: Option<Duration>,
    /// It passes to each thread that this one starts.
    sync_handler: Option<SyncHandler>,
    /// So does this. While it is set, no wait of the thread ends.
    is_paused: Arc<AtomicBool>,
}

fn with<T>(change: impl FnOnce(&mut Scheduler) -> T) -> T {
    SCHEDULER.with_borrow_mut(|scheduler| change(scheduler.as_mut().expect("this thread is in a simulation")))
}

/// Makes the caller the first thread of a simulation, whose clock reads `start`.
#[allow(
    clippy::disallowed_methods,
    reason = "it enters the simulation, and there is no other way to make an instant"
)]
pub fn begin(seed: u64, start: Duration) {
    SCHEDULER.set(Some(Scheduler {
        now: start,
        origin: Instant::now(),
        rng: fastrand::Rng::with_seed(seed),
        threads: [(FIRST_THREAD, Thread::default())].into(),
        current: FIRST_THREAD,
        last_id: FIRST_THREAD,
        ready: VecDeque::new(),
        timers: BTreeSet::new(),
        waiting: HashMap::new(),
        runtime: None,
    }));
    simulation::enter(&Machine);
}

/// What the platform sees of the scheduler.
struct Machine;

impl Simulation for Machine {
    fn now(&self) -> Instant {
        with(|scheduler| scheduler.origin + scheduler.now)
    }

    fn date(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + with(|scheduler| scheduler.now)
    }

    fn spawn(&self, body: Box<dyn FnOnce() + Send>) {
        with(|scheduler| {
            let sync_handler = scheduler.current().sync_handler.clone();
            let is_paused = scheduler.current().is_paused.clone();
            let thread =
                Thread { fiber: Some(Fiber::new(body)), sync_handler, is_paused, ..Thread::default() };
            scheduler.last_id += 1;
            scheduler.threads.insert(scheduler.last_id, thread);
            scheduler.ready.push_back(scheduler.last_id);
            scheduler.wake_the_driver();
        });
    }

    fn wait(&self, signal: Option<Signal>, deadline: Option<Instant>) {
        if fiber::is_running() {
            with(|scheduler| scheduler.begin_wait(signal, deadline));
            fiber::suspend();
            while with(|scheduler| scheduler.current().is_paused.load(Ordering::Relaxed)) {
                let later = self.now() + PAUSE_POLL;
                with(|scheduler| scheduler.begin_wait(None, Some(later)));
                fiber::suspend();
            }
            return;
        }
        follow_the_runtime();
        with(|scheduler| scheduler.begin_wait(signal, deadline));
        run_alone_until(|| run_ready() == Some(FIRST_THREAD));
    }

    fn give(&self, signal: Signal) {
        with(|scheduler| {
            for thread in scheduler.waiting.remove(&signal).into_iter().flatten() {
                scheduler.make_ready(thread);
                scheduler.wake_the_driver();
            }
        });
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        with_rng(|rng| rng.fill(bytes));
    }

    fn sync(&self, file: &File) -> io::Result<()> {
        with(|scheduler| scheduler.current().sync_handler.clone()).map_or(Ok(()), |sync| sync(file))
    }
}

pub fn with_rng<T>(draw: impl FnOnce(&mut fastrand::Rng) -> T) -> T {
    with(|scheduler| draw(&mut scheduler.rng))
}

/// For this thread, and for all that descend from it.
pub fn set_sync_handler(handler: SyncHandler) {
    with(|scheduler| scheduler.current().sync_handler = Some(handler));
}

/// Has this thread, and all that descend from it, stand still while `is_paused`.
pub fn pause_while(is_paused: Arc<AtomicBool>) {
    with(|scheduler| scheduler.current().is_paused = is_paused);
}

/// Returns once all other threads have ended.
pub fn wait_for_all() {
    run_alone_until(|| {
        run_ready();
        with(|scheduler| scheduler.threads.len() == 1)
    });
}

/// Fires timers until `is_done`. The runtime's tasks stand still meanwhile.
fn run_alone_until(is_done: impl Fn() -> bool) {
    let limit = with(|scheduler| scheduler.now) + LONGEST_WAIT;
    while !is_done() {
        if !with(|scheduler| scheduler.fire_a_timer(limit)) {
            eprintln!("a simulated thread never ends");
            std::process::abort();
        }
    }
    with(|scheduler| scheduler.wake_the_driver());
}

/// Runs threads until none is ready, or until the first thread is, which it then names.
fn run_ready() -> Option<ThreadId> {
    loop {
        let id = with(|scheduler| scheduler.ready.pop_front())?;
        if id == FIRST_THREAD {
            return Some(id);
        }
        let fiber = with(|scheduler| {
            scheduler.current = id;
            scheduler.current().fiber.take().expect("a ready thread is not running")
        });
        let suspended = fiber.resume();
        let ended = with(|scheduler| {
            scheduler.current().fiber = suspended;
            let has_ended = scheduler.current().fiber.is_none();
            scheduler.current = FIRST_THREAD;
            has_ended.then(|| scheduler.threads.remove(&id))
        });
        drop(ended);
    }
}

/// Sets our clock by the runtime's.
fn follow_the_runtime() {
    let platform = with(|scheduler| scheduler.runtime.as_ref().map(|(platform, _)| platform.clone()));
    let now = platform.map_or(Duration::ZERO, |platform| platform.since(SystemTime::UNIX_EPOCH));
    with(|scheduler| scheduler.now = scheduler.now.max(now));
}

/// The task that runs the threads in step with the runtime. It never ends.
pub async fn drive(platform: Platform) {
    struct Detach;
    impl Drop for Detach {
        fn drop(&mut self) {
            drop(with(|scheduler| scheduler.runtime.take()));
        }
    }
    let _detach = Detach;
    let mut alarm = None;
    poll_fn(|task| {
        drop(with(|scheduler| scheduler.runtime.take()));
        let now = platform.since(SystemTime::UNIX_EPOCH);
        // Those that a task has woken must not go on at a time before that task's.
        let woken = with(|scheduler| std::mem::take(&mut scheduler.ready));
        while with(|scheduler| scheduler.fire_a_timer(now)) {
            run_ready();
        }
        with(|scheduler| {
            scheduler.now = scheduler.now.max(now);
            scheduler.ready = woken;
        });
        run_ready();
        let next = with(|scheduler| {
            scheduler.runtime = Some((platform.clone(), task.waker().clone()));
            scheduler.timers.first().map(|&(at, _)| at)
        });
        alarm.take_if(|(at, _)| Some(*at) != next);
        if let Some(at) = next {
            let (_, sleep) = alarm.get_or_insert_with(|| (at, platform.sleep(at - now)));
            assert!(sleep.poll_unpin(task).is_pending());
        }
        Poll::Pending
    })
    .await
}

impl Scheduler {
    fn current(&mut self) -> &mut Thread {
        self.threads.get_mut(&self.current).unwrap()
    }

    fn begin_wait(&mut self, signal: Option<Signal>, deadline: Option<Instant>) {
        let deadline = deadline.map(|deadline| {
            (deadline - self.origin).max(self.now) + Duration::from_micros(self.rng.u64(1..JITTER_US))
        });
        self.timers.extend(deadline.map(|deadline| (deadline, self.current)));
        if let Some(signal) = signal {
            self.waiting.entry(signal).or_default().push(self.current);
        }
        let thread = self.current();
        thread.awaits = signal;
        thread.deadline = deadline;
    }

    /// Ends its wait. The seed decides whether it runs before the others that are ready, or after them.
    fn make_ready(&mut self, id: ThreadId) {
        let thread = self.threads.get_mut(&id).unwrap();
        if let Some(deadline) = thread.deadline.take() {
            self.timers.remove(&(deadline, id));
        }
        if let Some(signal) = thread.awaits.take()
            && let Some(waiting) = self.waiting.get_mut(&signal)
        {
            waiting.retain(|&other| other != id);
            if waiting.is_empty() {
                self.waiting.remove(&signal);
            }
        }
        if self.rng.bool() { self.ready.push_front(id) } else { self.ready.push_back(id) }
    }

    /// Moves the clock to the next timer, unless that is after `limit`.
    fn fire_a_timer(&mut self, limit: Duration) -> bool {
        let Some(&(at, id)) = self.timers.first().filter(|(at, _)| *at <= limit) else { return false };
        self.now = self.now.max(at);
        self.make_ready(id);
        true
    }

    /// For when the first thread may have left it work.
    fn wake_the_driver(&self) {
        self.runtime.iter().for_each(|(_, driver)| driver.wake_by_ref());
    }
}
