//! What real steps of the solver take on a committee, over the same links as a run.
//!
//! ```text
//! cargo run --release -p gridlock-runner --example solver_bench -- --firms 40000
//! solver_bench --firms 400000 --member 1 --peers a:7000,b:7000,c:7000,d:7000,e:7000 --keep /tmp/mock-ups
//! ```

mod common;

use std::{error::Error, fs, path::PathBuf, time::Instant};

use clap::Parser;
use gridlock_charter::{decode, encode};
use gridlock_circuit::{Abort, Backend, Column, Lane, Parcel, RouteId};
use gridlock_clearing::{Job, Landmark, PartId, Run, lanes_for, mock_up};
use gridlock_committee::{Member, PLANES, Tuning};

use self::common::{Seat, cpu_ns, job};

#[derive(Parser)]
struct Args {
    /// Firms in the run.
    #[arg(long, default_value_t = 40_000)]
    firms: u64,
    /// Measure the descent for this many exchanges.
    #[arg(long, default_value_t = 9)]
    descent: usize,
    /// Measure the settlement for this many exchanges.
    #[arg(long, default_value_t = 40)]
    settlement: usize,
    /// Lanes in each member. By default as many as a run would have.
    #[arg(long)]
    lanes: Option<usize>,
    /// A folder for the states to start from, which otherwise are worked out each time.
    #[arg(long)]
    keep: Option<PathBuf>,
    #[command(flatten)]
    seat: Seat,
}

/// A cursor, and each part's name, length and words.
type Checkpoint = (Vec<u8>, Vec<(PartId, usize, Vec<u64>)>);

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    let Some(me) = args.seat.take()? else { return Ok(()) };
    let job = job(args.firms);
    let mut trials = Vec::new();
    for (part, exchanges) in [(Landmark::Descent, args.descent), (Landmark::Settlement, args.settlement)] {
        if exchanges > 0 {
            trials.push((part, exchanges, start(&args, &job, part)?));
        }
    }
    let tuning = Tuning::for_lanes(args.lanes.unwrap_or(lanes_for(&job)));
    args.seat.sit(me, tuning, |member, bytes_sent| {
        for (part, exchanges, start) in trials {
            let report = measure(resume(&job, start)?, Stopwatch::new(member, bytes_sent, exchanges))?;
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

fn measure(mut run: Run, mut watch: Stopwatch) -> Result<String, Box<dyn Error>> {
    let layers_before = run.cost().layers();
    loop {
        match run.step(&mut watch) {
            Err(gridlock_clearing::Error::Abort(abort)) if abort.cause::<Enough>().is_some() => break,
            other => other?,
        }
    }
    let (all, began) = (watch.now() - watch.began, Instant::now());
    watch.member.open(&Column::zeros(PLANES, 1))?;
    for route in std::mem::take(&mut watch.routes) {
        watch.member.forget(route);
    }
    let (exchanges, layers) = (watch.in_exchanges, run.cost().layers() - layers_before);
    Ok(format!(
        "{all}, {layers} layers with the routes'; gates {}; exchanges {exchanges}; then the check {:.2?}",
        all - exchanges,
        began.elapsed()
    ))
}

#[derive(Debug, thiserror::Error)]
#[error("enough was measured")]
struct Enough;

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

/// A member that is timed from its last route on, and gives up after some exchanges.
struct Stopwatch<'a> {
    member: &'a mut Member,
    bytes_sent: &'a dyn Fn() -> u64,
    epoch: Instant,
    began: Reading,
    in_exchanges: Reading,
    exchanges_left: usize,
    routes: Vec<RouteId>,
}

impl<'a> Stopwatch<'a> {
    fn new(member: &'a mut Member, bytes_sent: &'a dyn Fn() -> u64, exchanges_left: usize) -> Self {
        let (began, in_exchanges, routes) = Default::default();
        Self { member, bytes_sent, epoch: Instant::now(), began, in_exchanges, exchanges_left, routes }
    }

    fn now(&self) -> Reading {
        let (seconds, bytes) = (self.epoch.elapsed().as_secs_f64(), (self.bytes_sent)());
        Reading { seconds, cpu_seconds: cpu_ns() / 1e9, megabytes: bytes as f64 / 1e6 }
    }
}

impl Backend for Stopwatch<'_> {
    fn route(&mut self, destination: Vec<Column>) -> Result<RouteId, Abort> {
        let route = self.member.route(destination)?;
        self.routes.push(route);
        // It is a barrier, so that all five start their watches together.
        self.member.coin()?;
        (self.began, self.in_exchanges) = (self.now(), Reading::default());
        Ok(route)
    }

    fn exchange(&mut self, parcels: Vec<Parcel>) -> Result<Vec<Vec<Column>>, Abort> {
        self.exchanges_left = self.exchanges_left.checked_sub(1).ok_or_else(|| Abort::new(Enough))?;
        let before = self.now();
        let tables = self.member.exchange(parcels)?;
        self.in_exchanges = self.in_exchanges - (before - self.now());
        Ok(tables)
    }

    fn forget(&mut self, route: RouteId) {
        self.routes.retain(|&kept| kept != route);
        self.member.forget(route);
    }

    fn planes(&self) -> usize {
        self.member.planes()
    }

    fn lanes(&mut self) -> Vec<&mut dyn Lane> {
        self.member.lanes()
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
