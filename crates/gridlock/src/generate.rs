//! `gridlock generate`: writes a synthetic economy.

/// What to generate.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args, _json: bool) -> anyhow::Result<()> {
    anyhow::bail!("no economy is known yet")
}
