//! The `gridlock` command. Each subcommand has a module with its `Args` and its `run`.

mod charter;
mod generate;
mod server;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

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
    /// Write a synthetic economy.
    Generate(generate::Args),
    /// Assemble a charter, enrol firms, replace a key, close a run early, or audit one.
    Charter(charter::Args),
    /// Set up, run or recover one operator's server.
    Server(server::Args),
}

fn main() -> ExitCode {
    let Cli { json, command } = Cli::parse();
    let outcome = match command {
        Command::Generate(args) => generate::run(args, json),
        Command::Charter(args) => charter::run(args, json),
        Command::Server(args) => server::run(args, json),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
