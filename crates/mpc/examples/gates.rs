//! Measures verified AND gates with all five members in one process, so without TLS or sockets.
//!
//! `cargo run --release -p gridlock-mpc --example gates -- LANES WORDS LAYERS [RTT_MS]`
//! runs `LAYERS` dependent layers of `WORDS` words on each lane, then opens one bit. `BATCH_WORDS`,
//! `ONE_TRIP_WORDS` and `CHUNK_WORDS` in the environment override the tuning.

mod cpu;

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{env, thread};

use gridlock_circuit::{Abort, Backend, Column, Lane};
use gridlock_kernels::simd::Level;
use gridlock_mpc::{Committee, PLANES};
use gridlock_mpc_harness::{And, Fate, Harness, Secret};
use gridlock_sharing::Prg;

use self::cpu::cpu_seconds;

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = env::args().skip(1).map(|number| number.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [lanes, words, layers, ref round_trip_ms @ ..] = numbers[..] else {
        return Err("usage: gates LANES WORDS LAYERS [RTT_MS]".into());
    };

    let sent_bytes = Arc::new(AtomicUsize::new(0));
    let counter = sent_bytes.clone();
    let mut harness = Harness::new(lanes).tap(move |message| {
        counter.fetch_add(message.payload.len(), Ordering::Relaxed);
        Fate::Deliver
    });
    harness.delay = Duration::from_millis(round_trip_ms.first().map_or(0, |&ms| ms as u64)) / 2;
    let tuning = &mut harness.tuning;
    // Off by default, so that the servers' sizes are measured. No other batch gained: 1.45 to 1.72 ns a gate, against
    // 1.36. Turn them on to tune for another processor. See `journal/five-of-seven/the-and-check.md` and `journal/links/layers.md`.
    for (name, size) in [
        ("BATCH_WORDS", &mut tuning.batch_words),
        ("ONE_TRIP_WORDS", &mut tuning.one_trip_words),
        ("CHUNK_WORDS", &mut tuning.chunk_words),
    ] {
        if let Ok(value) = env::var(name) {
            *size = value.parse()?;
        }
    }
    let input = Secret::new(64 * words, &Prg::new(&[0; 32]).words(words));

    let started = Instant::now();
    let opening = harness.run(|me, member| {
        let input = &input.share(me);
        thread::scope(|scope| {
            let lanes = member.lanes().into_iter();
            let threads: Vec<_> = lanes.map(|lane| scope.spawn(move || chain(lane, input, layers))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("no panic"))
        })?;
        let computed = Instant::now();
        member.open(&Column::zeros(PLANES, 1))?;
        Ok(computed.elapsed())
    });
    let (seconds, gates) = (started.elapsed().as_secs_f64(), (64 * lanes * words * layers) as f64);
    let opening = opening.into_iter().collect::<Result<Vec<_>, _>>()?[0].as_secs_f64();

    let per_server = |total: f64| total / Committee::SIZE as f64 / gates;
    println!(
        "{:?}: {:.3} ns CPU and {:.3} bits a gate a server; {:.0} million gates/s, {:.2} ms a layer, {:.0} ms to open",
        Level::current(),
        per_server(cpu_seconds() * 1e9),
        per_server(8.0 * sent_bytes.load(Ordering::Relaxed) as f64),
        gates / seconds / 1e6,
        (seconds - opening) * 1e3 / layers as f64,
        opening * 1e3,
    );
    Ok(())
}

fn chain(lane: &mut dyn Lane, input: &Column, layers: usize) -> Result<(), Abort> {
    (0..layers).try_fold(input.clone(), |last, _| Ok(lane.and(&[(&last, input)])?.remove(0))).map(drop)
}
