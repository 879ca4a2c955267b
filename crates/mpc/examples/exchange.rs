//! Measures verified exchanges with all five members in one process, so without TLS or sockets.
//!
//! `cargo run --release -p gridlock-mpc --example exchange -- ROWS COLUMNS ROUTES CALLS [RTT_MS MBIT_S]`
//! sets up `ROUTES` routes, then makes `CALLS` dependent calls that each move `COLUMNS` columns
//! along every route, and verifies. With no routes it shuffles one table instead. The last two
//! numbers put each member behind a simulated link.

mod cpu;

use std::error::Error;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier, Mutex};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use gridlock_circuit::{Abort, Backend, Column, ColumnBatch, Ways};
use gridlock_kernels::transpose::to_planes;
use gridlock_mpc::{Committee, Member, PLANES};
use gridlock_mpc_harness::{Exchange, Fate, Harness, Message};
use gridlock_sharing::ServerId;

use self::cpu::cpu_seconds;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = env::args().skip(1).map(|number| number.parse()).collect::<Result<Vec<usize>, _>>()?;
    let (rows, columns, routes, calls, round_trip_ms, mbit_s) = match numbers[..] {
        [rows, columns, routes, calls] => (rows, columns, routes, calls, 0, None),
        [rows, columns, routes, calls, ms, mbit_s] => (rows, columns, routes, calls, ms, Some(mbit_s)),
        _ => return Err("usage: exchange ROWS COLUMNS ROUTES CALLS [RTT_MS MBIT_S]".into()),
    };
    let links = Arc::new(Links::new(mbit_s));
    let mut harness = Harness::new(1).tap({
        let links = links.clone();
        move |message| links.carry(message)
    });
    harness.delay = Duration::from_millis(round_trip_ms as u64) / 2;

    let (index, meter) = (reversal(rows), Meter::new(links));
    let table = || vec![Column::zeros(PLANES, rows); columns];
    harness.run_honestly(|_, member| {
        meter.restart();
        if routes == 0 {
            member.shuffle(table())?;
            verify(member)?;
            meter.report("a shuffle", 1, rows);
            return Ok(());
        }
        let ids =
            (0..routes).map(|_| member.route(index.clone(), Ways::Forward)).collect::<Result<Vec<_>, _>>()?;
        meter.report("a route", routes, rows);
        let mut tables = vec![table(); routes];
        for _ in 0..calls {
            let column_batches = ids.iter().zip(tables).map(|(&route, table)| ColumnBatch::new(route, table));
            tables = member.exchange(column_batches.collect())?;
        }
        verify(member)?;
        meter.report("a call", calls, rows * routes);
        Ok(())
    });
    let status = fs::read_to_string("/proc/self/status")?;
    println!("{} for all five", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}

fn verify(member: &mut Member) -> Result<(), Abort> {
    member.open(&Column::zeros(PLANES, 1)).map(drop)
}

/// Destinations as a constant sharing. No cost depends on them, since they are shuffled first.
fn reversal(rows: usize) -> Vec<Column> {
    let mut index = vec![Column::zeros(PLANES, rows); rows.max(1).ilog2() as usize + 1];
    let destinations: Vec<u32> = (0..rows as u32).rev().collect();
    to_planes(&destinations, &mut index.iter_mut().map(|column| column.plane_mut(0)).collect::<Vec<_>>());
    index
}

/// Counts traffic. A message waits its turn on the sender's link, and then queues for the receiver's.
struct Links {
    mbit_s: Option<usize>,
    sent_bytes: AtomicUsize,
    /// When each server's outward and inward link falls idle.
    idle_at: Mutex<[[Instant; 2]; ServerId::COUNT]>,
}

impl Links {
    fn new(mbit_s: Option<usize>) -> Self {
        Self {
            mbit_s,
            sent_bytes: AtomicUsize::new(0),
            idle_at: Mutex::new([[Instant::now(); 2]; ServerId::COUNT]),
        }
    }

    fn carry(&self, message: &mut Message) -> Fate {
        self.sent_bytes.fetch_add(message.payload.len(), Ordering::Relaxed);
        let Some(mbit_s) = self.mbit_s else { return Fate::Deliver };
        let time = Duration::from_nanos((8000 * message.payload.len() / mbit_s) as u64);
        // A little slack makes up for sleeping too long.
        let book = |server: ServerId, way: usize| {
            let idle_at = &mut self.idle_at.lock().expect("no panic")[server.index()][way];
            *idle_at = (Instant::now() - Duration::from_micros(300)).max(*idle_at) + time;
            idle_at.saturating_duration_since(Instant::now())
        };
        thread::sleep(book(message.from, 0));
        message.delay += book(message.to, 1).saturating_sub(time);
        Fate::Deliver
    }
}

/// All five members call its methods together.
struct Meter {
    links: Arc<Links>,
    barrier: Barrier,
    /// The time and the CPU seconds at the start.
    start: Mutex<(Instant, f64)>,
}

impl Meter {
    fn new(links: Arc<Links>) -> Self {
        Self { links, barrier: Barrier::new(Committee::SIZE), start: Mutex::new((Instant::now(), 0.0)) }
    }

    fn restart(&self) {
        if self.barrier.wait().is_leader() {
            *self.start.lock().expect("no panic") = (Instant::now(), cpu_seconds());
            self.links.sent_bytes.store(0, Ordering::Relaxed);
        }
        self.barrier.wait();
    }

    fn report(&self, what: &str, count: usize, rows_each: usize) {
        if self.barrier.wait().is_leader() {
            let (started, cpu) = *self.start.lock().expect("no panic");
            let share = (Committee::SIZE * count * rows_each) as f64;
            println!(
                "{what}: {:.1} ms; {:.1} ns CPU and {:.1} bits a row a server",
                started.elapsed().as_secs_f64() * 1e3 / count as f64,
                (cpu_seconds() - cpu) * 1e9 / share,
                8.0 * self.links.sent_bytes.load(Ordering::Relaxed) as f64 / share,
            );
        }
        self.restart();
    }
}
