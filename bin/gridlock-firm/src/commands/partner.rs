//! Writing a list for a partner, and comparing a partner's.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use super::output::{read_file, write_file};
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
    write_file(&args.out, serde_json::to_vec_pretty(&list)?)?;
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
    let not_a_list = || Failure::new("bad_list", format!("{path} is not a partner's list"));
    let bytes = read_file(&args.file)?.ok_or_else(not_a_list)?;
    let comparison = PartnerList::read(&bytes).ok_or_else(not_a_list)?.compare(session).await?;
    out.print(&comparison, comparison.sentences().join("\n  "))
}
