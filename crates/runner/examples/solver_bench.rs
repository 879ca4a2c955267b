//! What real steps of the solver take on a committee, over the same links as a run.
//!
//! ```text
//! cargo run --release -p gridlock-runner --example solver_bench -- --firms 40000
//! solver_bench --firms 400000 --member 1 --peers a:7000,b:7000,c:7000,d:7000,e:7000 --keep /tmp/mock-ups
//! ```

mod common;

use std::{error::Error, fs, path::PathBuf, time::Instant};

use clap::Parser;
use gridlock_circuit::{Abort, Backend, Column, Lane, PermutationQueue, RouteId, Ways};
use gridlock_clearing::{Job, Landmark, PartId, Run, lanes_for, mock_up};
use gridlock_kernels::memory::KeepFreedPages;
use gridlock_mpc::{Member, PLANES, Tuning};
use gridlock_protocol::{decode, encode};

use self::common::{MemberArgs, cpu_ns, job};

#[derive(Parser)]
struct Args {
    /// Firms in the run.
    #[arg(long, default_value_t = 40_000)]
    firms: u64,
    /// Measure this many steps of the descent.
    #[arg(long, default_value_t = 1)]
    descent: usize,
    /// Measure this many steps of the settlement.
    #[arg(long, default_value_t = 1)]
    settlement: usize,
    /// TlsTransport in each member. By default as many as a run would have.
    #[arg(long)]
    lanes: Option<usize>,
    // Off by default, since these sizes sent 14% more bytes between near servers for no gain. Far apart they gained
    // about 3% of a pass. Turn it on for round trips of 8 ms or more, as real committees do by a vote. See
    // `journal/layers.md`.
    /// Use the sizes of a committee whose members are far apart.
    #[arg(long)]
    far_apart: bool,
    /// A folder for the states to start from, which otherwise are worked out each time.
    #[arg(long)]
    keep: Option<PathBuf>,
    #[command(flatten)]
    member: MemberArgs,
}

/// A cursor, and each part's name, length and words.
type Checkpoint = (Vec<u8>, Vec<(PartId, usize, Vec<u64>)>);

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let Some(me) = args.member.take()? else { return Ok(()) };
    let job = job(args.firms);
    let mut trials = Vec::new();
    for (part, steps) in [(Landmark::Descent, args.descent), (Landmark::Sweeps, args.settlement)] {
        if steps > 0 {
            trials.push((part, steps, start(&args, &job, part)?));
        }
    }
    let tuning = Tuning::for_lanes(args.lanes.unwrap_or(lanes_for(&job)));
    args.member.join(me, if args.far_apart { tuning.far_apart() } else { tuning }, |member, bytes_sent| {
        for (part, steps, start) in trials {
            let report = measure(resume(&job, start)?, steps, SlowdownMeter::new(member, bytes_sent))?;
            println!("{part:?}, server {me}: {report}");
        }
        Ok(())
    })
}

fn start(args: &Args, job: &Job, part: Landmark) -> Result<Checkpoint, Box<dyn Error>> {
    let path = args.keep.as_ref().map(|folder| folder.join(format!("{part:?}-{}", args.firms)));
    if let Some(bytes) = path.as_ref().and_then(|path| fs::read(path).ok()) {
        return Ok(decode(&bytes)?);
    }
    let run = mock_up(job, part)?;
    let export = |id: PartId| {
        let column = run.part(&id);
        (id, column.len(), column.into_words())
    };
    let checkpoint = (run.cursor(), run.parts().into_iter().map(export).collect());
    if let Some((folder, path)) = args.keep.as_ref().zip(path) {
        let draft = folder.join(std::process::id().to_string());
        fs::create_dir_all(folder)?;
        fs::write(&draft, encode(&checkpoint))?;
        fs::rename(draft, path)?;
    }
    Ok(checkpoint)
}

/// A constant polynomial is a sharing too, and costs the same as any other.
fn resume(job: &Job, (cursor, parts): Checkpoint) -> Result<Run, gridlock_clearing::Error> {
    let share = |(id, len, mut words): (PartId, usize, Vec<u64>)| {
        words.resize(PLANES * words.len(), 0);
        (id, Column::from_words(PLANES, len, words))
    };
    Run::resume(job, &cursor, parts.into_iter().map(share).collect())
}

fn measure(mut run: Run, steps: usize, mut watch: SlowdownMeter) -> Result<String, Box<dyn Error>> {
    let _pages = KeepFreedPages::for_now();
    let layers_before = run.cost().layers();
    (0..steps).try_for_each(|_| run.step(&mut watch))?;
    let (all, began) = (watch.now() - watch.began, Instant::now());
    watch.member.open(&Column::zeros(PLANES, 1))?;
    for route in std::mem::take(&mut watch.routes) {
        watch.member.forget(route);
    }
    let (routes, layers) = (watch.began - watch.made, run.cost().layers() - layers_before);
    Ok(format!(
        "{all}, {layers} layers with the routes'; routes {routes}; then the check {:.2?}",
        began.elapsed()
    ))
}

#[derive(Clone, Copy, Default)]
struct Reading {
    seconds: f64,
    cpu_seconds: f64,
    megabytes: f64,
}

impl std::ops::Sub for Reading {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            seconds: self.seconds - other.seconds,
            cpu_seconds: self.cpu_seconds - other.cpu_seconds,
            megabytes: self.megabytes - other.megabytes,
        }
    }
}

impl std::fmt::Display for Reading {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.2} s ({:.1} s CPU, {:.0} MB)", self.seconds, self.cpu_seconds, self.megabytes)
    }
}

/// A member that is timed from its last route on.
struct SlowdownMeter<'a> {
    member: &'a mut Member,
    bytes_sent: &'a dyn Fn() -> u64,
    epoch: Instant,
    /// Before the first route, and after the last.
    made: Reading,
    began: Reading,
    routes: Vec<RouteId>,
}

impl<'a> SlowdownMeter<'a> {
    fn new(member: &'a mut Member, bytes_sent: &'a dyn Fn() -> u64) -> Self {
        let (made, began, routes) = Default::default();
        Self { member, bytes_sent, epoch: Instant::now(), made, began, routes }
    }

    fn now(&self) -> Reading {
        let (seconds, bytes) = (self.epoch.elapsed().as_secs_f64(), (self.bytes_sent)());
        Reading { seconds, cpu_seconds: cpu_ns() / 1e9, megabytes: bytes as f64 / 1e6 }
    }
}

impl Backend for SlowdownMeter<'_> {
    fn route(&mut self, destination: Vec<Column>, ways: Ways) -> Result<RouteId, Abort> {
        // A coin is a barrier, so that all five start their watches together.
        if self.routes.is_empty() {
            self.member.coin()?;
            self.made = self.now();
        }
        let route = self.member.route(destination, ways)?;
        self.routes.push(route);
        self.member.coin()?;
        self.began = self.now();
        Ok(route)
    }

    fn random_route(&mut self, rows: usize) -> Result<RouteId, Abort> {
        self.member.random_route(rows)
    }

    fn aim(&mut self, route: RouteId, onward: &[u32]) -> Result<(), Abort> {
        self.member.aim(route, onward)
    }

    fn forget(&mut self, route: RouteId) {
        self.routes.retain(|&kept| kept != route);
        self.member.forget(route);
    }

    fn planes(&self) -> usize {
        self.member.planes()
    }

    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        self.member.engines()
    }

    fn shuffle(&mut self, table: Vec<Column>) -> Result<Vec<Column>, Abort> {
        self.member.shuffle(table)
    }

    fn open(&mut self, column: &Column) -> Result<Vec<u64>, Abort> {
        self.member.open(column)
    }

    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        self.member.coin()
    }
}
