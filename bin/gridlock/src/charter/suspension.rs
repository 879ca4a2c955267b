//! Proposals that suspend a firm or readmit it. Each is an enrolment of one record.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use gridlock_book::normalise_firm_id;
use gridlock_client::Client;
use gridlock_protocol::{Endorsed, Enrolment, FirmId, Member};

use super::enrolment::{in_force, name};
use super::{Proposal, Report, Signing, last_run_of_proposal};

#[derive(clap::Args)]
pub struct Args {
    /// The firm's id.
    #[arg(long)]
    id: String,
    #[command(flatten)]
    signing: Signing,
}

pub async fn propose(Args { id, signing }: Args, is_suspended: bool) -> anyhow::Result<Report> {
    let (client, id) = (signing.charter.connect().await?, FirmId::new(normalise_firm_id(&id))?);
    let old = in_force(&client, &signing.keys, &id).await?;
    ensure!(
        old.is_suspended != is_suspended,
        "{} is {} suspended",
        name(&old),
        if is_suspended { "already" } else { "not" }
    );
    let last_run = last_run_of_proposal(&client).await;
    let batch = Endorsed::new(Enrolment { last_run, members: vec![old.with_suspension(is_suspended)] });
    signing.begin(&client, Proposal::Suspension(batch)).await
}

/// Fails unless the proposal does what [`describe`] says and no more. The same signatures could replace a key.
pub async fn check(client: &Client, keys: &[PathBuf], proposed: &Enrolment) -> anyhow::Result<()> {
    let [record] = &proposed.members[..] else { bail!("a suspension or readmission names exactly one firm") };
    let old = in_force(client, keys, &record.id).await?;
    ensure!(
        *record == old || *record == old.with_suspension(!old.is_suspended),
        "this does more than suspend or readmit {}, or that firm's record has changed since. Have it proposed again",
        name(record)
    );
    Ok(())
}

pub fn describe(record: &Member) -> String {
    match record.is_suspended {
        true => format!("SUSPEND {}: none of its invoices is set off, from the open run on.", name(record)),
        false => format!("Readmit {}: its invoices are set off again, from the open run on.", name(record)),
    }
}
