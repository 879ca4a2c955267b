//! Which thread runs, and what time it is. Threads run until they wait, and computing takes no time.
//!
//! The simulation's first thread is a real one, on which the deterministic runtime runs. It resumes all others.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::future::poll_fn;
use std::io;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use gridlock_consensus::platform::Platform;

use super::fiber::{self, Fiber};

pub type ThreadId = u64;
/// Takes the place of `fsync`.
pub type SyncHandler = Arc<dyn Fn(RawFd) -> io::Result<()> + Send + Sync>;

const FIRST_THREAD: ThreadId = 0;
/// A timer fires up to this much late.
const JITTER_US: u64 = 1500;
/// While the first thread waits, only the others can end that. After so long they never will.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// It is never contended, since one thread runs at a time, and it is never held across a switch.
static SCHEDULER: Mutex<Scheduler> = Mutex::new(Scheduler {
    now: Duration::ZERO,
    rng: fastrand::Rng::with_seed(0),
    entropy: fastrand::Rng::with_seed(0),
    threads: BTreeMap::new(),
    last_id: FIRST_THREAD,
    last_exempt: FIRST_THREAD,
    ready: VecDeque::new(),
    timers: BTreeSet::new(),
    waiting: BTreeMap::new(),
    runtime: None,
});

thread_local! {
    static CURRENT: Cell<Option<ThreadId>> = const { Cell::new(None) };
}

struct Scheduler {
    /// Since 1970.
    now: Duration,
    rng: fastrand::Rng,
    /// For the first thread's `getrandom`. Libraries call that once in a process, which must not shift other draws.
    entropy: fastrand::Rng,
    threads: BTreeMap<ThreadId, Thread>,
    last_id: ThreadId,
    /// Threads up to this one are not waited for.
    last_exempt: ThreadId,
    ready: VecDeque<ThreadId>,
    timers: BTreeSet<(Duration, ThreadId)>,
    waiting: BTreeMap<Event, VecDeque<ThreadId>>,
    /// Whose clock we follow, and the task that wakes for our timers.
    runtime: Option<(Platform, Waker)>,
}

#[derive(Default)]
struct Thread {
    /// `None` while it runs.
    fiber: Option<Fiber>,
    awaits: Option<Event>,
    deadline: Option<Duration>,
    has_timed_out: bool,
    /// It passes to each thread that this one starts.
    sync_handler: Option<SyncHandler>,
}

/// What a thread can wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Event {
    /// A wake-up on the word at this address.
    Futex(usize),
    End(ThreadId),
}

fn lock() -> MutexGuard<'static, Scheduler> {
    SCHEDULER.try_lock().expect("one thread runs at a time")
}

/// Makes the caller the first thread of a simulation.
pub fn begin(seed: u64, start: Duration) {
    let mut scheduler = lock();
    (scheduler.now, scheduler.rng) = (start, fastrand::Rng::with_seed(seed));
    scheduler.entropy = scheduler.rng.fork();
    scheduler.threads.insert(FIRST_THREAD, Thread::default());
    CURRENT.set(Some(FIRST_THREAD));
}

pub fn end() {
    run_ready();
    CURRENT.set(None);
}

/// Lets the threads that exist now fall asleep, and outlive the simulation.
pub fn exempt_present_threads() {
    run_ready();
    let mut scheduler = lock();
    scheduler.last_exempt = scheduler.last_id;
}

pub fn is_simulated() -> bool {
    CURRENT.get().is_some()
}

pub fn is_on_a_fiber() -> bool {
    fiber::is_running()
}

pub fn now() -> Duration {
    lock().now
}

pub fn with_rng<T>(draw: impl FnOnce(&mut fastrand::Rng) -> T) -> T {
    draw(&mut lock().rng)
}

pub fn fill_with_entropy(bytes: &mut [u8]) {
    let Scheduler { rng, entropy, .. } = &mut *lock();
    if is_on_a_fiber() { rng } else { entropy }.fill(bytes);
}

/// For this thread, and for all that descend from it.
pub fn set_sync_handler(handler: SyncHandler) {
    lock().current().sync_handler = Some(handler);
}

pub fn sync_handler() -> Option<SyncHandler> {
    lock().current().sync_handler.clone()
}

pub fn spawn(body: impl FnOnce() + 'static) -> ThreadId {
    let id = lock().last_id + 1;
    let fiber = Some(Fiber::new(move || {
        CURRENT.set(Some(id));
        body();
    }));
    let mut scheduler = lock();
    let sync_handler = scheduler.current().sync_handler.clone();
    scheduler.threads.insert(id, Thread { fiber, sync_handler, ..Thread::default() });
    scheduler.ready.push_back(id);
    scheduler.last_id = id;
    scheduler.wake_the_driver();
    id
}

pub fn join(thread: ThreadId) {
    if lock().threads.contains_key(&thread) {
        wait(Some(Event::End(thread)), None);
    }
}

/// Returns once every thread of this simulation has ended. The runtime's tasks stand still meanwhile.
pub fn wait_for_all() {
    let last = || {
        let scheduler = lock();
        scheduler.threads.keys().next_back().copied().filter(|&id| id > scheduler.last_exempt)
    };
    while let Some(thread) = last() {
        join(thread);
    }
}

/// Blocks the calling thread. False if the deadline came before the event.
pub fn wait(event: Option<Event>, deadline: Option<Duration>) -> bool {
    let (mut scheduler, me) = (lock(), CURRENT.get().unwrap());
    let began = scheduler.now;
    let deadline = deadline.map(|it| it.max(began) + Duration::from_micros(scheduler.rng.u64(1..JITTER_US)));
    scheduler.timers.extend(deadline.map(|deadline| (deadline, me)));
    event.into_iter().for_each(|event| scheduler.waiting.entry(event).or_default().push_back(me));
    let thread = scheduler.current();
    (thread.awaits, thread.deadline, thread.has_timed_out) = (event, deadline, false);
    drop(scheduler);
    if is_on_a_fiber() {
        fiber::suspend();
    } else {
        while run_ready() != Some(FIRST_THREAD) {
            if !lock().fire_a_timer(began + LONGEST_WAIT) {
                eprintln!("a simulated thread never ends");
                std::process::abort();
            }
        }
        lock().wake_the_driver();
    }
    !lock().current().has_timed_out
}

/// Wakes up to `most` threads, which run before the caller goes on. That is also what makes a seed replay:
/// parking_lot decides by a lock's address whether to hand it to the woken thread, and this way it gets it anyhow.
pub fn wake(event: Event, most: usize) -> usize {
    let mut scheduler = lock();
    let woken: Vec<_> = scheduler.waiting.get(&event).into_iter().flatten().take(most).copied().collect();
    if woken.is_empty() {
        return 0;
    }
    scheduler.ready.push_front(CURRENT.get().unwrap());
    woken.iter().rev().for_each(|&thread| scheduler.make_ready(thread));
    drop(scheduler);
    await_our_turn();
    woken.len()
}

/// Lets all threads run that are ready.
pub fn yield_now() {
    let mut scheduler = lock();
    if !scheduler.ready.is_empty() {
        scheduler.ready.push_back(CURRENT.get().unwrap());
        drop(scheduler);
        await_our_turn();
    }
}

/// For a caller that is among the ready threads.
fn await_our_turn() {
    if is_on_a_fiber() {
        fiber::suspend();
    } else {
        follow_the_runtime();
        run_ready();
        lock().wake_the_driver();
    }
}

/// Runs threads until none is ready, or until the first thread is, which it then names.
fn run_ready() -> Option<ThreadId> {
    loop {
        let mut scheduler = lock();
        let id = scheduler.ready.pop_front()?;
        let Some(fiber) = scheduler.threads.get_mut(&id).unwrap().fiber.take() else { return Some(id) };
        drop(scheduler);
        let (fiber, mut scheduler) = (fiber.resume(), lock());
        if fiber.is_some() {
            scheduler.threads.get_mut(&id).unwrap().fiber = fiber;
            continue;
        }
        let (ended, joiners) =
            (scheduler.threads.remove(&id), scheduler.waiting.get(&Event::End(id)).cloned());
        joiners.into_iter().flatten().for_each(|thread| scheduler.make_ready(thread));
        drop(scheduler);
        drop(ended);
    }
}

/// Sets our clock by the runtime's.
fn follow_the_runtime() {
    let platform = lock().runtime.as_ref().map(|(platform, _)| platform.clone());
    let now = platform.map_or(Duration::ZERO, |platform| platform.since(SystemTime::UNIX_EPOCH));
    let mut scheduler = lock();
    scheduler.now = scheduler.now.max(now);
}

/// The task that runs the threads in step with the runtime. It never ends.
pub async fn drive(platform: Platform) {
    struct Detach;
    impl Drop for Detach {
        fn drop(&mut self) {
            let runtime = lock().runtime.take();
            drop(runtime);
        }
    }
    let (_detach, mut alarm) = (Detach, None);
    poll_fn(|task| {
        drop(lock().runtime.take());
        let now = platform.since(SystemTime::UNIX_EPOCH);
        run_ready();
        while lock().fire_a_timer(now) {
            run_ready();
        }
        let mut scheduler = lock();
        scheduler.now = scheduler.now.max(now);
        scheduler.runtime = Some((platform.clone(), task.waker().clone()));
        let next = scheduler.timers.first().map(|&(at, _)| at);
        drop(scheduler);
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
        self.threads.get_mut(&CURRENT.get().unwrap()).unwrap()
    }

    /// Ends its wait. It runs next.
    fn make_ready(&mut self, id: ThreadId) {
        let thread = self.threads.get_mut(&id).unwrap();
        if let Some(deadline) = thread.deadline.take() {
            self.timers.remove(&(deadline, id));
        }
        if let Some(event) = thread.awaits.take() {
            let waiting = self.waiting.get_mut(&event).unwrap();
            waiting.retain(|&other| other != id);
            if waiting.is_empty() {
                self.waiting.remove(&event);
            }
        }
        self.ready.push_front(id);
    }

    /// Moves the clock to the next timer, unless that is after `limit`.
    fn fire_a_timer(&mut self, limit: Duration) -> bool {
        let Some(&(at, id)) = self.timers.first().filter(|(at, _)| *at <= limit) else { return false };
        self.now = self.now.max(at);
        self.threads.get_mut(&id).unwrap().has_timed_out = true;
        self.make_ready(id);
        true
    }

    /// For when the first thread may have left it work.
    fn wake_the_driver(&self) {
        self.runtime.iter().for_each(|(_, driver)| driver.wake_by_ref());
    }
}
