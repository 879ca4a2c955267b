//! Somebody who has stolen a firm's folder, for `tools/check-promises`.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;
use gridlock_client::{Firm, SealedBook};
use gridlock_protocol::{BookBody, Digest, SecretKey, SignedHeader, decode, encode};
use gridlock_sharing::Seeds;

/// Sends the firm's one book again, with a false escrow, which no server can check.
#[derive(Parser)]
#[command(name = "thief")]
struct Args {
    /// The firm's folder.
    dir: PathBuf,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Args { dir } = Args::parse();
    let (firm, key) = (Firm::open(&dir)?, SecretKey::load(&dir.join("firm.key"))?);
    let path = fs::read_dir(dir.join("books"))?.next().context("the firm has no book")??.path();
    let (SignedHeader { mut header, .. }, mut body, seeds, _): (_, BookBody, Seeds, Digest) =
        decode(&fs::read(path)?)?;
    body.pad_backup(&seeds, header.backup_bytes as usize);
    header.sequence += 1;
    header.escrow[0] ^= 1;
    let signed = SignedHeader { signature: key.sign(firm.charter().id(), &header), header };
    let book: SealedBook = decode(&encode(&(signed, body, seeds)))?;
    firm.client().save(&book).await?;
    Ok(())
}
