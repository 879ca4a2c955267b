//! The `gridlock-firm` command, which is `gridlock firm` as a program of its own.

use std::process::ExitCode;

use clap::Parser;

/// A firm's own tool: its key, its book, its statements and its web page.
#[derive(Parser)]
#[command(name = "gridlock-firm", version)]
struct Cli {
    /// Print the outcome as JSON, for programs.
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    args: gridlock_firm::Args,
}

/// A book of 200,000 invoices spent a fifth of its time in the system's allocator.
#[cfg(unix)]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    gridlock_firm::ignore_a_closed_stdout();
    gridlock_firm::set_program_name("gridlock-firm");
    let Cli { json, args } = gridlock_firm::parse_or_exit();
    gridlock_firm::exit_code(gridlock_firm::run(args, json))
}
