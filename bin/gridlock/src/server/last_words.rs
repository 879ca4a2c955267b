//! A server or worker that is ended from outside says so in its log. Only SIGKILL leaves it no time for that.

use std::{fs, io, process, thread};

use signal_hook::consts::{SIGALRM, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU};
use signal_hook::iterator::Signals;
use signal_hook::low_level::{emulate_default_handler, signal_name};

const FATAL_SIGNALS: [i32; 8] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU];

/// After its `last_act`, the process still dies of the signal, as its supervisor expects.
pub fn log_fatal_signals(last_act: impl Fn() + Send + 'static) -> io::Result<()> {
    let ignored = ignored_signals().unwrap_or(u64::MAX);
    let mut signals =
        Signals::new(FATAL_SIGNALS.into_iter().filter(|signal| ignored >> (signal - 1) & 1 == 0))?;
    thread::Builder::new().name("signals".into()).spawn(move || {
        for signal in &mut signals {
            tracing::info!(signal = signal_name(signal), "stopping on a signal");
            last_act();
            if process::id() == 1 {
                // The first process of a container is deaf to its own signals, and would crash instead.
                signal_hook::low_level::exit(128 + signal);
            }
            emulate_default_handler(signal).ok();
        }
    })?;
    Ok(())
}

/// A bit for each that `nohup` or a shell has turned off, and that must stay so. Only Linux tells.
fn ignored_signals() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    u64::from_str_radix(status.lines().find_map(|line| line.strip_prefix("SigIgn:"))?.trim(), 16).ok()
}

pub fn exit_when_stdin_closes() {
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        tracing::info!("stopping, since standard input was closed");
        process::exit(0);
    });
}
