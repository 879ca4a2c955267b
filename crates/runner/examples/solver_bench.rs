//! What real steps of the circuit take on a committee, over the same links as a run.
//!
//! ```text
//! cargo run --release -p gridlock-runner --example solver_bench -- --firms 40000 --from join --steps 30
//! solver_bench --firms 400000 --member 1 --peers a:7000,b:7000,c:7000,d:7000,e:7000 --keep /tmp/mock-ups
//! ```

mod common;

use std::{error::Error, fs, num::NonZeroUsize, path::PathBuf, time::Instant};

use clap::Parser;
use gridlock_circuit::{Backend, Clear, Column};
use gridlock_clearing::{Job, Landmark, PartId, Run, lanes_for, mock_up};
use gridlock_kernels::memory::KeepFreedPages;
use gridlock_mpc::{Member, PLANES, Tuning};
use gridlock_protocol::{decode, encode};
use gridlock_runner::standalone::Control;

use self::common::{MemberArgs, cpu_ns, job};

#[derive(Parser)]
struct Args {
    /// Firms in the run.
    #[arg(long, default_value_t = 40_000)]
    firms: u64,
    /// Where to start: join, descent, sweeps or splitting.
    #[arg(long, default_value = "descent", value_parser = landmark)]
    from: Landmark,
    /// Take this many steps from there in the clear.
    #[arg(long, default_value_t = 0)]
    skip: usize,
    /// Then measure this many.
    #[arg(long, default_value_t = 3)]
    steps: usize,
    /// Lanes in each member. By default as many as a run would have.
    #[arg(long)]
    lanes: Option<usize>,
    // Off by default, since these sizes sent 14% more bytes between near servers for no gain. Far apart they gained
    // about 3% of a pass. Turn it on for round trips of 8 ms or more, as real committees do by a vote. See
    // `journal/links/layers.md`.
    /// Use the sizes of a committee whose members are far apart.
    #[arg(long)]
    far_apart: bool,
    // Off by default, since flights take a sixth to a third more processor time, and lose at full size. They took a
    // tenth off a pilot's steps at 30 ms and 100 Mbit/s, where this is 1,500,000. See `journal/trips/flights.md`.
    /// Send gates in flights, planned for links that carry so many bits during a trip.
    #[arg(long, default_value_t = 0)]
    trip_bits: usize,
    /// Spare slow members in only one step of so many, to compare. A run does in every step.
    #[arg(long, default_value = "1")]
    spare_every: NonZeroUsize,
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
    let run = resume(&job, start(&args, &job)?)?;
    let tuning = Tuning::for_lanes(args.lanes.unwrap_or(lanes_for(&job))).for_slots(job.slots());
    let tuning = if args.far_apart { tuning.far_apart() } else { tuning };
    args.member.join(me, Tuning { trip_bits: args.trip_bits, ..tuning }, |member, control| {
        measure(run, &args, member, control)
    })
}

fn landmark(name: &str) -> Result<Landmark, &'static str> {
    match name {
        "join" => Ok(Landmark::Join),
        "descent" => Ok(Landmark::Descent),
        "sweeps" => Ok(Landmark::Sweeps),
        "splitting" => Ok(Landmark::Splitting),
        _ => Err("there is no such place in a run"),
    }
}

fn start(args: &Args, job: &Job) -> Result<Checkpoint, Box<dyn Error>> {
    let name = format!("{:?}-{}-{}", args.from, args.skip, args.firms);
    let path = args.keep.as_ref().map(|folder| folder.join(name));
    if let Some(bytes) = path.as_ref().and_then(|path| fs::read(path).ok()) {
        return Ok(decode(&bytes)?);
    }
    // A run that is resumed sets up its routes again, on this backend.
    let mock_up = mock_up(job, args.from)?;
    let parts = mock_up.parts().into_iter().map(|id| (id.clone(), mock_up.part(&id))).collect();
    let mut run = Run::resume(job, &mock_up.cursor(), parts)?;
    let mut clear = Clear::new(rayon::current_num_threads());
    (0..args.skip).try_for_each(|_| run.step(&mut clear))?;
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

/// Prints a line for each step. The first also sets up the routes, and touches the memory.
fn measure(
    mut run: Run,
    args: &Args,
    member: &mut Member,
    control: &mut Control,
) -> Result<(), Box<dyn Error>> {
    let _pages = KeepFreedPages::for_now();
    for step in 0..args.steps {
        let slow = Vec::from(control.spare_the_slow(member)?);
        let spared = if step % args.spare_every == 0 { &slow[..] } else { &[] };
        member.spare(spared)?;
        // A coin is a barrier, so that all five start their watches together.
        member.coin()?;
        let began = Instant::now();
        let cpu_before = cpu_ns();
        let bytes_before = control.bytes_sent();
        let layers_before = run.cost().layers();
        run.step(member)?;
        member.coin()?;
        println!(
            "{} step {step}: {:.2} s, {:.1} s CPU, {} MB, {} layers, spared {spared:?}, {:.1?}",
            run.phase(),
            began.elapsed().as_secs_f64(),
            (cpu_ns() - cpu_before) / 1e9,
            (control.bytes_sent() - bytes_before) / 1_000_000,
            run.cost().layers() - layers_before,
            control.round_trips(),
        );
    }
    member.open(&Column::zeros(PLANES, 1))?;
    Ok(())
}
