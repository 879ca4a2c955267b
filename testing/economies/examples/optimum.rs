//! Prints the optimum of an economy by our own plaintext solver, to compare with `tools/optimum.py`.

use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;

use gridlock_economies::{Economy, check, optimum};

fn main() -> Result<(), Box<dyn Error>> {
    let path = PathBuf::from(std::env::args_os().nth(1).ok_or("usage: optimum ECONOMY.csv")?);
    let started = Instant::now();
    let economy = Economy::read(&path)?;
    let reading = started.elapsed();
    let setoffs = optimum::setoffs(economy.rows());
    eprintln!("read in {reading:.1?}, solved in {:.1?}", started.elapsed() - reading);
    println!("{}", check(&economy, &setoffs)?.cleared_cents);
    Ok(())
}
