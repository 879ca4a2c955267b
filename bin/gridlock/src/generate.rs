//! `gridlock generate`: writes a synthetic economy.

use std::path::PathBuf;

use gridlock_economies::generate::{Kind, Recipe, Variations};
use serde_json::json;

/// What to generate.
#[derive(clap::Args)]
pub struct Args {
    /// Who trades with whom.
    #[arg(long, value_name = "NAME", default_value = "market")]
    economy: Kind,
    /// The number of firms.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(2..=100_000_000))]
    firms: u32,
    /// The number of invoices.
    #[arg(long, value_name = "M", value_parser = clap::value_parser!(u32).range(..=1_000_000_000))]
    invoices: u32,
    /// The same seed gives the same economy.
    #[arg(long, value_name = "S", default_value_t = 1)]
    seed: u64,
    /// The CSV file to write.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    variations: Variations,
}

pub fn run(args: Args, json: bool) -> anyhow::Result<()> {
    let Args { economy: kind, firms, invoices, seed, out, variations } = args;
    let economy = Recipe { kind, firms, invoices: invoices as usize, seed, variations }.generate();
    economy.write(&out)?;
    let (firms, invoices) = (economy.firms().len(), economy.rows().len());
    if json {
        println!("{}", json!({ "out": out, "firms": firms, "invoices": invoices }));
    } else {
        println!("Wrote {invoices} invoices among {firms} firms to {}.", out.display());
    }
    Ok(())
}
