//! What a verified gate and a verified exchange cost each server: five processes, loopback TLS.
//!
//! ```text
//! cargo run --release -p gridlock-runner --example committee_bench -- [--lanes 4] [--only and]
//! ```
//!
//! `--only run` measures the clearing circuit instead, phase by phase.

use std::{
    collections::BTreeMap,
    error::Error,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    process::{Command, Stdio},
    thread,
    time::Instant,
};

use clap::{Parser, ValueEnum};
use gridlock_book::{Book, Entry, FirmTag, Padding, ReferenceTag, Side};
use gridlock_circuit::{Abort, Backend, Column, Parcel};
use gridlock_clearing::{History, Job, Mode, Participant, Run};
use gridlock_committee::{Member, PLANES, Tuning};
use gridlock_runner::{MEMBERS, testing};
use gridlock_sharing::{Label, Seed, Seeds, ServerId, planes_of};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// Lanes in each member.
    #[arg(long, default_value_t = 4)]
    lanes: usize,
    /// Gates in each layer of each lane.
    #[arg(long, default_value_t = 1 << 21)]
    width: usize,
    /// Layers in each lane.
    #[arg(long, default_value_t = 1000)]
    layers: usize,
    /// Slots in an exchange.
    #[arg(long, default_value_t = 24_000_000)]
    slots: usize,
    /// Bits of each slot in an exchange.
    #[arg(long, default_value_t = 32)]
    bits: u8,
    /// Exchanges.
    #[arg(long, default_value_t = 5)]
    exchanges: usize,
    /// Firms in a run. 20,000 for each lane make its layers as wide as those of a full night.
    #[arg(long, default_value_t = 20_000)]
    firms: u64,
    /// Threads for each member's parallel loops. By default a third of the cores, as in the demo.
    #[arg(long)]
    threads: Option<usize>,
    /// Measure one thing.
    #[arg(long)]
    only: Option<Part>,
    /// Be this member, instead of starting all five.
    #[arg(long, hide = true)]
    member: Option<u8>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    And,
    Latency,
    Exchange,
    Run,
}

fn main() -> Result<(), Box<dyn Error>> {
    let args = Args::parse();
    match args.member {
        Some(number) => be_member(ServerId::new(number)?, &args),
        None => start_members(),
    }
}

/// Each member prints its address and is told everybody's. What it prints after that is passed on.
fn start_members() -> Result<(), Box<dyn Error>> {
    let (mut members, mut addresses) = (Vec::new(), String::new());
    for number in 1..=MEMBERS {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args().skip(1)).arg(format!("--member={number}"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut output = BufReader::new(child.stdout.take().ok_or("no output")?);
        output.read_line(&mut addresses)?;
        members.push((child, output));
    }
    for (child, _) in &mut members {
        child.stdin.as_mut().ok_or("no input")?.write_all(addresses.as_bytes())?;
    }
    let mut lines = Vec::new();
    for (mut child, output) in members {
        lines.extend(output.lines().collect::<Result<Vec<_>, _>>()?);
        child.wait()?.success().then_some(()).ok_or("a member failed")?;
    }
    lines.sort();
    println!("{}", lines.join("\n"));
    Ok(())
}

fn be_member(me: ServerId, args: &Args) -> Result<(), Box<dyn Error>> {
    let threads = args.threads.unwrap_or(thread::available_parallelism()?.get().div_ceil(3));
    rayon::ThreadPoolBuilder::new().num_threads(threads).build_global()?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    println!("{}", listener.local_addr()?);
    let addresses = std::io::stdin().lines().take(MEMBERS).collect::<Result<Vec<_>, _>>()?;
    let charter = testing::charter(std::array::from_fn(|i| addresses[i % MEMBERS].clone()));
    let (members, tuning) = (ServerId::ALL[..MEMBERS].to_vec().into(), Tuning::for_lanes(args.lanes));
    testing::with_member(charter, me, listener, members, tuning, |member, bytes_sent| {
        let mut bench = Bench { me, member, bytes_sent };
        let wanted = |part| args.only.is_none_or(|only| only == part);
        if wanted(Part::And) {
            bench.gates("AND", args.lanes, args.width, args.layers, args.lanes * args.width * args.layers)?;
        }
        if wanted(Part::Latency) {
            bench.gates("narrow layer", 1, 64, 20_000, 20_000)?;
        }
        if wanted(Part::Exchange) {
            bench.exchanges(args.slots, args.bits, args.exchanges)?;
        }
        if args.only == Some(Part::Run) {
            bench.run(&job(args.firms))?;
        }
        Ok(())
    })?
}

struct Bench<'a> {
    me: ServerId,
    member: &'a mut Member,
    bytes_sent: &'a dyn Fn() -> u64,
}

impl Bench<'_> {
    fn gates(
        &mut self,
        name: &str,
        lanes: usize,
        width: usize,
        layers: usize,
        units: usize,
    ) -> Result<(), Abort> {
        let (x, y) = (self.secret(0, width), self.secret(1, width));
        self.measure(name, units, |member| {
            thread::scope(|scope| {
                let threads = member.lanes().into_iter().take(lanes).map(|lane| {
                    scope.spawn(|| {
                        (0..layers).try_fold(x.clone(), |x, _| Ok(lane.and(&[(&x, &y)])?.remove(0)))
                    })
                });
                let threads: Vec<_> = threads.collect();
                threads.into_iter().try_for_each(|thread| thread.join().expect("a lane panicked").map(drop))
            })
        })
    }

    fn exchanges(&mut self, slots: usize, bits: u8, count: usize) -> Result<(), Abort> {
        let destination = self.member.shuffle(slot_numbers(slots))?;
        let route = self.measure("set-up of a route, a slot", slots, |member| member.route(destination))?;
        let table: Vec<_> = (0..bits).map(|bit| self.secret(bit, slots)).collect();
        self.measure(&format!("{bits}-bit exchange, a slot"), slots * count, |member| {
            (0..count)
                .try_fold(table, |table, _| Ok(member.exchange(vec![Parcel { route, table }])?.remove(0)))
        })?;
        Ok(())
    }

    /// The circuit does the same work whatever the books hold, so random bits will do.
    fn run(&mut self, job: &Job) -> Result<(), gridlock_clearing::Error> {
        let input_bytes: usize = job.firms.iter().map(Participant::input_bytes).sum();
        let mut run = Run::start(job, self.secret(0, 8 * input_bytes))?;
        let mut cpu_by_phase = BTreeMap::new();
        let (began, cpu_ns_at_first) = (Instant::now(), cpu_ns());
        while !run.is_done() {
            let (phase, cpu_ns_before) = (run.phase(), cpu_ns());
            run.step(self.member)?;
            *cpu_by_phase.entry(phase).or_insert(0.0) += cpu_ns() - cpu_ns_before;
        }
        let (me, cpu, gates) = (self.me, cpu_ns() - cpu_ns_at_first, run.cost().and_gates() as f64);
        let phases: Vec<_> =
            cpu_by_phase.iter().map(|(phase, ns)| format!("{phase} {:.1}", ns / 1e9)).collect();
        println!(
            "run, server {me}: {:.3} ns CPU a gate, {:.1} s elapsed, {:.1} s CPU ({})",
            cpu / gates,
            began.elapsed().as_secs_f64(),
            cpu / 1e9,
            phases.join(", ")
        );
        Ok(())
    }

    /// Times `work` and its verification, which an opening forces.
    fn measure<T>(
        &mut self,
        name: &str,
        units: usize,
        work: impl FnOnce(&mut Member) -> Result<T, Abort>,
    ) -> Result<T, Abort> {
        let bit = self.secret(0, 1);
        self.member.open(&bit)?;
        let (began, cpu_ns_before, bytes_before) = (Instant::now(), cpu_ns(), (self.bytes_sent)());
        let outcome = work(self.member)?;
        self.member.open(&bit)?;
        let (bytes, seconds) = (((self.bytes_sent)() - bytes_before) as f64, began.elapsed().as_secs_f64());
        let [cpu, wall, bits] =
            [cpu_ns() - cpu_ns_before, seconds * 1e9, bytes * 8.0].map(|it| it / units as f64);
        let (me, rate) = (self.me, bytes / seconds / 1e6);
        println!(
            "{name}, server {me}: {cpu:.3} ns CPU, {wall:.3} ns elapsed, {bits:.3} bits sent, {rate:.0} MB/s"
        );
        Ok(outcome)
    }

    /// This member's share of some random bits.
    fn secret(&self, which: u8, bits: usize) -> Column {
        let label = Label::new("benchmark", &[]);
        let seeds = Seeds::derive(&Seed::from_bytes([which; 32]), &label).held_by(self.me);
        let mut column = Column::zeros(PLANES, bits);
        seeds.add_mask(&label, 0, planes_of(column.words_mut(), 0..bits.div_ceil(8)));
        column.clear_tail();
        column
    }
}

/// Firms whose sizes follow a power law, with about 30 invoices and 13 partners on each side.
fn job(firms: u64) -> Job {
    let firm = |tag: u64| {
        let rank = (tag * 7919 % firms + 1) as f64 / firms as f64;
        let invoices = (11.0 * rank.powf(-0.65)) as u64;
        let entry = |side, number: u64| Entry {
            side,
            counterparty: FirmTag(number * 3 / 7),
            reference: ReferenceTag(number),
            amount_cents: 1,
        };
        let entries: Vec<_> =
            (0..invoices).flat_map(|number| Side::BOTH.map(|side| entry(side, number))).collect();
        let book = Book::lay_out(&entries, Padding::default()).expect("a valid book");
        Participant { tag: FirmTag(tag), shape: book.shape, history: History::New { missed: Vec::new() } }
    };
    Job { firms: (0..firms).map(firm).collect(), mode: Mode::Fixed, audited: false }
}

/// Shares of 0, 1, 2 and so on, least significant bit first.
fn slot_numbers(slots: usize) -> Vec<Column> {
    let column = |bit| {
        let mut column = Column::zeros(PLANES, slots);
        let plane = column.plane_mut(0);
        (0..slots).for_each(|slot| plane[slot / 64] |= (slot as u64 >> bit & 1) << (slot % 64));
        column
    };
    (0..slots.next_power_of_two().ilog2()).map(column).collect()
}

/// Of all threads of this process, in the kernel too.
fn cpu_ns() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}
