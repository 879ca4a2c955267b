//! What a verified gate and a verified exchange cost each server: five processes, loopback TLS.
//!
//! ```text
//! cargo run --release -p gridlock-runner --example committee_bench -- [--lanes 4] [--only and]
//! ```
//!
//! `--only run` measures the clearing circuit instead, phase by phase.

mod common;

use std::{collections::BTreeMap, error::Error, thread, time::Instant};

use clap::{Parser, ValueEnum};
use gridlock_circuit::{Abort, Backend, Column, ColumnBatch, Ways};
use gridlock_clearing::{Job, Participant, Run};
use gridlock_mpc::{Member, PLANES, Tuning};
use gridlock_mpc_harness::{And, Exchange};
use gridlock_sharing::{Label, Seed, Seeds, ServerId, planes_of};

use self::common::{MemberArgs, cpu_ns, job};

#[derive(Parser)]
struct Args {
    /// TlsTransport in each member.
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
    /// Measure one thing.
    #[arg(long)]
    only: Option<Part>,
    #[command(flatten)]
    member: MemberArgs,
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
    let Some(me) = args.member.take()? else { return Ok(()) };
    args.member.join(
        me,
        Tuning::for_lanes(args.lanes).for_slots(job(args.firms).slots()),
        |member, control| {
            let mut bench = Bench { me, member, bytes_sent: &|| control.bytes_sent() };
            let wanted = |part| args.only.is_none_or(|only| only == part);
            if wanted(Part::And) {
                bench.gates(
                    "AND",
                    args.lanes,
                    args.width,
                    args.layers,
                    args.lanes * args.width * args.layers,
                )?;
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
        },
    )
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
        let route = self
            .measure("set-up of a route, a slot", slots, |member| member.route(destination, Ways::Forward))?;
        let table: Vec<_> = (0..bits).map(|bit| self.secret(bit, slots)).collect();
        self.measure(&format!("{bits}-bit exchange, a slot"), slots * count, |member| {
            (0..count).try_fold(table, |table, _| {
                Ok(member.exchange(vec![ColumnBatch::new(route, table)])?.remove(0))
            })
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
