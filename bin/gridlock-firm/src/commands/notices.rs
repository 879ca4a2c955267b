//! Writing a notice of setoff, and checking one.

use std::path::PathBuf;

use anyhow::{Context, Result};
use gridlock_book::normalise_firm_id;
use gridlock_client::Error;
use gridlock_protocol::RunId;

use super::output::{read_file, write_file};
use super::{Output, load_charter};
use crate::failure::Failure;
use crate::notice::VerifiedNotice;
use crate::session::{Folder, Session};

#[derive(clap::Args)]
pub struct Write {
    /// The partner's id.
    #[arg(long, value_name = "ID")]
    counterparty: String,
    /// Of which run. The latest with a setoff between you, if not given.
    #[arg(long)]
    run: Option<u64>,
    /// The text file to give to the partner. It shows none of your other invoices.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Verify {
    /// What `notice` wrote.
    file: PathBuf,
    /// The cooperative's charter. That of the firm's folder, if not given.
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
}

pub async fn write(session: &Session, args: Write, out: &Output) -> Result<()> {
    let firm = &session.firm;
    let of_run = |run| firm.notice(run, &args.counterparty);
    let notice = match args.run.and_then(|run| of_run(RunId(run)).ok()) {
        Some(notice) => notice,
        None => {
            session.fetch().await?;
            let runs = args.run.map_or_else(|| firm.runs(), |run| Ok(vec![RunId(run)]))?;
            let latest =
                runs.into_iter().rev().map(of_run).find(|it| !matches!(it, Err(Error::NoSetoff { .. })));
            let partner = normalise_firm_id(&args.counterparty);
            latest.ok_or_else(|| {
                Failure::new("no_setoff", format!("there is no such setoff with {partner}"))
            })??
        }
    };
    let (notice, path) = (VerifiedNotice::new(firm.charter(), &notice)?, args.out.display());
    write_file(&args.out, notice.to_file())?;
    out.print(&notice, format!("{}\n\nWrote this, with its proof, to {path}.", notice.describe()))
}

pub fn verify(folder: &Folder, args: Verify, out: &Output) -> Result<()> {
    let charter = match &args.charter {
        Some(path) => load_charter(path)?,
        None => {
            let firm = folder.open().context("give --charter")?.firm;
            firm.check_trusting_period()?;
            firm.charter().clone()
        }
    };
    let bytes =
        read_file(&args.file)?.ok_or(Failure::new("bad_notice", "this file is too large to be a notice"))?;
    let mut notice = VerifiedNotice::read(&charter, &bytes)?;
    if let Some(Session { firm }) = folder.open().ok().filter(|it| it.firm.charter().id() == charter.id()) {
        notice.confirm_numbers(&firm)?;
    }
    let what = if notice.has_all_numbers() { "it" } else { "its firms, date, references and amounts" };
    let verdict =
        format!("This notice is genuine: five servers of the charter {} vouch for {what}.", charter.digest());
    out.print(&notice, format!("{}\n\n{verdict}", notice.describe()))
}
