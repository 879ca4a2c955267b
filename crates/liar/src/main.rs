//! `gridlock server run`, with lies.

use std::path::PathBuf;
use std::{env, fs, io};

use clap::Parser;
use gridlock_charter::ServerId;
use gridlock_liar::PLOT_FILE;
use gridlock_server::ServerDir;
use gridlock_server::liar::{Lie, Plot};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a server that lies. Without lies it is an honest one.
#[derive(Parser)]
#[command(name = "liar")]
struct Args {
    /// Ignored, so that this can stand in for `gridlock server run`.
    #[arg(value_parser = ["server", "run"])]
    command: Vec<String>,
    /// The server's directory. If it has a file named `plot`, that holds further arguments.
    #[arg(long)]
    dir: PathBuf,
    /// How to lie, with commas between. Name a wrong one to see them all.
    #[arg(long, value_delimiter = ',')]
    lies: Vec<Lie>,
    /// The number of the other liar.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=7))]
    accomplice: Option<u8>,
    /// Exit when stdin closes.
    #[arg(long)]
    exit_with_stdin: bool,
}

fn main() -> anyhow::Result<()> {
    let plot = fs::read_to_string(Args::parse().dir.join(PLOT_FILE)).unwrap_or_default();
    let Args { dir, lies, accomplice, exit_with_stdin, .. } =
        Args::parse_from(env::args().chain(plot.split_whitespace().map(String::from)));
    let filter =
        EnvFilter::try_from_env("GRIDLOCK_LOG").unwrap_or("warn,gridlock=info,commonware=error".into());
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).with_ansi(false).init();
    if exit_with_stdin {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(0);
        });
    }
    Plot { lies, accomplice: accomplice.map(|number| ServerId::ALL[usize::from(number) - 1]) }.hatch();
    match gridlock_server::run(&ServerDir::new(dir))? {}
}
