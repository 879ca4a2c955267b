//! Runs a night on shares in one process, and compares the trips that it counts with those that it really waits for.
//!
//! `cargo run -p gridlock-clearing --example clocked -- 2000 --steps 100`
//!
//! The clock is logical: it ticks when no thread can run, and each message arrives at the next tick. So the figures are
//! those of infinitely fast processors and links, however busy the machine is. It reads Linux's `/proc`.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Condvar, Mutex};
use std::time::Duration;

use clap::Parser;
use gridlock_circuit::{Backend, Column};
use gridlock_clearing::{Mode, Run, lanes_for};
use gridlock_economies::Books;
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_mpc::{Channel, LinkError, Member, Tag, Transport};
use gridlock_mpc_harness::{Harness, Secret};
use gridlock_sharing::ServerId;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// Those of a `market`, with 30 invoices each, and padded to 8 slots a side.
    firms: u32,
    /// Stop after so many steps.
    #[arg(long, default_value_t = usize::MAX)]
    steps: usize,
}

static CLOCK: Clock = Clock { now: Mutex::new(0), ticked: Condvar::new(), waiting: AtomicU64::new(0) };
/// By channel, sender and receiver, when the unread messages left.
static DEPARTURES: Mutex<BTreeMap<(usize, ServerId, ServerId), VecDeque<u64>>> = Mutex::new(BTreeMap::new());
static BYTES_SENT: AtomicU64 = AtomicU64::new(0);
static MESSAGES_SENT: AtomicU64 = AtomicU64::new(0);

fn main() {
    let Args { firms, steps } = Args::parse();
    let economy = Recipe::plain(Kind::Market, firms, 30 * firms as usize, 1).generate();
    let (job, input) = Books::of(&economy).padded_to(8).job(Mode::Fixed, false).expect("a valid economy");
    let secret = Secret::new(8 * input.len(), Column::from_bytes(&input).words());
    let mut harness = Harness::new(lanes_for(&job));
    harness.tuning = harness.tuning.for_slots(job.slots()).far_apart();

    let join = |me, inner| {
        Member::new(me, harness.committee, &harness.attempt, harness.tuning, Arc::new(Clocked { me, inner }))
    };
    let night = |me, member: &mut Member| {
        let mut run = Run::start(&job, secret.share(me)).expect("a valid job");
        let mut waited = BTreeMap::<_, u64>::new();
        for _ in 0..steps {
            let (phase, began) = (run.phase(), CLOCK.now());
            run.step(member).expect("nobody lies");
            *waited.entry(phase).or_default() += CLOCK.now() - began;
            if run.is_done() {
                break;
            }
        }
        member.open(&Column::zeros(member.planes(), 1))?;
        Ok((run.cost().clone(), waited))
    };
    let is_over = AtomicBool::new(false);
    let [outcome, ..] = std::thread::scope(|scope| {
        scope.spawn(|| CLOCK.tick_until(&is_over));
        let outcomes = harness.run_with(join, night);
        is_over.store(true, SeqCst);
        outcomes
    });

    let (cost, waited) = outcome.expect("nobody lies");
    println!("{:16}{:>10}{:>10}{:>10}", "Phase", "Layers", "Counted", "Waited");
    for (phase, tally) in &cost.phases {
        println!("{phase:16}{:10}{:10}{:10}", tally.layers, tally.trips, waited[phase.as_str()]);
    }
    let total = cost.total();
    println!("{:16}{:10}{:10}{:10}", "in all", total.layers, total.trips, waited.values().sum::<u64>());
    let [counted, sent] =
        [total.bytes_a_member(), BYTES_SENT.load(SeqCst) / 5].map(|bytes| bytes / 1_000_000);
    println!(
        "A member sent {sent} MB for {counted} counted, in {} messages.",
        MESSAGES_SENT.load(SeqCst) / 5
    );
}

struct Clock {
    now: Mutex<u64>,
    ticked: Condvar,
    /// The threads that wait for the next tick.
    waiting: AtomicU64,
}

impl Clock {
    fn now(&self) -> u64 {
        *self.now.lock().expect("no panic")
    }

    fn wait_until_after(&self, time: u64) {
        let now = self.now.lock().expect("no panic");
        if *now <= time {
            self.waiting.fetch_add(1, SeqCst);
            drop(self.ticked.wait_while(now, |now| *now <= time));
        }
    }

    /// One look at the threads could miss one that another wakes meanwhile, so it takes two.
    fn tick_until(&self, is_over: &AtomicBool) {
        while !is_over.load(SeqCst) {
            std::thread::sleep(Duration::from_micros(100));
            let activity = || [&self.waiting, &MESSAGES_SENT].map(|count| count.load(SeqCst));
            let before = activity();
            if before[0] > 0 && is_alone() && is_alone() && activity() == before {
                let mut now = self.now.lock().expect("no panic");
                *now += 1;
                self.waiting.store(0, SeqCst);
                self.ticked.notify_all();
            }
        }
    }
}

/// Whether all other threads of this process sleep.
fn is_alone() -> bool {
    let threads = fs::read_dir("/proc/self/task").expect("this is Linux").flatten();
    let states = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    states.filter(|state| !state.contains(") S ")).nth(1).is_none()
}

struct Clocked {
    me: ServerId,
    inner: Arc<dyn Transport>,
}

impl Transport for Clocked {
    fn channel(&self, index: usize) -> Box<dyn Channel> {
        Box::new(ClockedChannel { me: self.me, index, inner: self.inner.channel(index) })
    }

    fn close(&self) {
        self.inner.close();
    }
}

struct ClockedChannel {
    me: ServerId,
    index: usize,
    inner: Box<dyn Channel>,
}

impl Channel for ClockedChannel {
    fn send(&mut self, to: ServerId, tag: Tag, message: &[u8]) -> Result<(), LinkError> {
        BYTES_SENT.fetch_add(message.len() as u64, SeqCst);
        MESSAGES_SENT.fetch_add(1, SeqCst);
        let now = CLOCK.now();
        DEPARTURES.lock().expect("no panic").entry((self.index, self.me, to)).or_default().push_back(now);
        self.inner.send(to, tag, message)
    }

    fn recv(&mut self, from: ServerId, tag: Tag, message: &mut [u8]) -> Result<(), LinkError> {
        self.inner.recv(from, tag, message)?;
        let link = (self.index, from, self.me);
        let left = DEPARTURES.lock().expect("no panic").get_mut(&link).and_then(VecDeque::pop_front);
        CLOCK.wait_until_after(left.expect("it was sent"));
        Ok(())
    }
}
