//! Writing a list for a partner, and comparing a partner's.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::{Context, Result};
use gridlock_bookkeeping::MAX_FILE_BYTES;
use serde_json::json;

use super::{Output, count};
use crate::failure::Failure;
use crate::partner_list::PartnerList;
use crate::session::Session;

#[derive(clap::Args)]
pub struct List {
    /// The partner's id.
    #[arg(long, value_name = "ID")]
    counterparty: String,
    /// The file to give to the partner. It shows none of your other invoices.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Compare {
    /// What the partner's `list-for` wrote.
    file: PathBuf,
}

pub async fn list(session: &Session, args: List, out: &Output) -> Result<()> {
    let list = PartnerList::for_partner(session, &args.counterparty).await?;
    let path = args.out.display();
    std::fs::write(&args.out, serde_json::to_vec_pretty(&list)?)
        .with_context(|| format!("cannot write {path}"))?;
    let text = format!(
        "Wrote {} with {} to {path}. They can check it with `{} compare`.",
        count(list.invoices.len(), "open invoice"),
        list.to,
        crate::program()
    );
    out.print(json!({"file": args.out, "invoices": list.invoices.len()}), text)
}

pub async fn compare(session: &Session, args: Compare, out: &Output) -> Result<()> {
    let path = args.file.display();
    let mut bytes = Vec::new();
    let read =
        File::open(&args.file).and_then(|file| file.take(MAX_FILE_BYTES as u64).read_to_end(&mut bytes));
    read.with_context(|| format!("cannot read {path}"))?;
    let not_a_list = || Failure::new("bad_list", format!("{path} is not a partner's list"));
    let comparison = PartnerList::read(&bytes).ok_or_else(not_a_list)?.compare(session).await?;
    out.print(&comparison, comparison.sentences().join("\n  "))
}
