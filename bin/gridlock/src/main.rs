//! The `gridlock` command. Each subcommand has a module with its `Args` and its `run`, except for
//! `firm`, which is the library of `gridlock-firm`.

mod cash;
mod charter;
mod demo;
mod generate;
mod local;
mod mode_flags;
mod outcome;
mod progress;
mod rehearse;
mod report;
mod runtime;
mod server;
mod simulate;
mod status;
mod words;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A run allocates and frees vectors of hundreds of megabytes. The system's allocator gives each back
/// to the kernel, and faulting them in again costs more than the work done on them.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Cancels circles of debt among firms while nobody sees anyone else's invoices.
#[derive(Parser)]
#[command(name = "gridlock", version)]
struct Cli {
    /// Print the outcome as JSON, for programs.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Play a whole night on this machine: seven servers, firms that send and fetch, and every check.
    Demo(demo::Args),
    /// Run the same circuit in the clear, in one process, and count its gates.
    Rehearse(rehearse::Args),
    /// Write a synthetic economy.
    Generate(generate::Args),
    /// Start a cooperative of seven servers on this machine, and leave it running.
    Local(local::Args),
    /// Play a share of an economy's firms against a running cooperative.
    Simulate(simulate::Args),
    /// Show each server's health, and the run's progress.
    Status(status::Args),
    /// Write a page of charts for the cooperative's manager.
    Report(report::Args),
    /// Assemble a charter, enrol firms, replace a key, close a run early, abandon one, or audit one.
    Charter(charter::Args),
    /// A firm's own tool: its key, its book, its statements and its web page.
    Firm(gridlock_firm::Args),
    /// Set up, run, back up or recover one operator's server.
    Server(server::Args),
}

fn main() -> ExitCode {
    gridlock_firm::ignore_a_closed_stdout();
    let Cli { json, command } = gridlock_firm::parse_or_exit();
    let outcome = match command {
        Command::Demo(args) => demo::run(args, json),
        Command::Rehearse(args) => rehearse::run(args, json),
        Command::Firm(args) => gridlock_firm::run(args, json),
        Command::Generate(args) => generate::run(args, json),
        Command::Local(args) => local::run(args, json),
        Command::Simulate(args) => simulate::run(args, json),
        Command::Status(args) => status::run(args, json),
        Command::Report(args) => report::run(args, json),
        Command::Charter(args) => charter::run(args, json),
        Command::Server(args) => server::run(args, json),
    };
    gridlock_firm::exit_code(outcome)
}
