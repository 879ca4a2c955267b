//! Proposals that change the roll of firms.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use gridlock_book::normalise_firm_id;
use gridlock_charter::{Endorsed, Enrolment, FirmId, Member, PublicKey};
use jiff::Timestamp;
use serde::Deserialize;

use super::{Proposal, Report, Signing};

#[derive(clap::Args)]
pub struct Enrol {
    /// A CSV file with the columns `id` and `key`, and optionally `max_slots`.
    #[arg(long, value_name = "FILE", required_unless_present = "id", conflicts_with = "id")]
    firms: Option<PathBuf>,
    /// The id on one firm's invoices, such as its VAT number.
    #[arg(long, requires = "firm_key")]
    id: Option<String>,
    /// That firm's public key.
    #[arg(long, value_name = "KEY", requires = "id")]
    firm_key: Option<PublicKey>,
    #[command(flatten)]
    quota: Quota,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
pub struct ReplaceKey {
    /// The firm's id.
    #[arg(long)]
    id: String,
    /// Its new public key, or its present one to change only the quota.
    #[arg(long, value_name = "KEY")]
    firm_key: PublicKey,
    /// Must be higher than the last time. By default it is the time in seconds.
    #[arg(long, value_name = "N")]
    generation: Option<u32>,
    #[command(flatten)]
    quota: Quota,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
struct Quota {
    /// The most invoices, padding included, in a firm's book.
    #[arg(long, value_name = "N", default_value_t = 1 << 20)]
    max_slots: u32,
}

pub async fn enrol(args: Enrol) -> anyhow::Result<Report> {
    let members = match (&args.firms, args.id.zip(args.firm_key)) {
        (Some(path), _) => read_firms(path, args.quota.max_slots)?,
        (None, one) => {
            one.iter().map(|(id, key)| member(id, *key, args.quota.max_slots)).collect::<Result<_, _>>()?
        }
    };
    propose(&members, args.signing).await
}

pub async fn replace_key(args: ReplaceKey) -> anyhow::Result<Report> {
    let generation = args.generation.map_or_else(|| u32::try_from(Timestamp::now().as_second()), Ok)?;
    propose(&[Member { generation, ..member(&args.id, args.firm_key, args.quota.max_slots)? }], args.signing)
        .await
}

async fn propose(members: &[Member], signing: Signing) -> anyhow::Result<Report> {
    let batch = |members: &[Member]| Endorsed::new(Enrolment { members: members.to_vec() });
    let proposal = Proposal::Enrol(members.chunks(Enrolment::MAX_MEMBERS).map(batch).collect());
    signing.begin(&signing.charter.load()?, proposal).await
}

/// Ids are enrolled in the one spelling into which firms' clients put those on their invoices.
fn member(id: &str, key: PublicKey, max_slots: u32) -> anyhow::Result<Member> {
    ensure!(key.is_usable(), "the key of {id} is not a valid public key: was it copied correctly?");
    Ok(Member { id: FirmId::new(normalise_firm_id(id))?, key, generation: 0, max_slots })
}

fn read_firms(path: &Path, usual_slots: u32) -> anyhow::Result<Vec<Member>> {
    #[derive(Deserialize)]
    struct Row {
        id: String,
        key: PublicKey,
        max_slots: Option<u32>,
    }

    let name = || path.display().to_string();
    // The line that `firm init` prints has no quota, and may stand among lines that have one.
    let reader = csv::ReaderBuilder::new().trim(csv::Trim::All).flexible(true).from_path(path);
    let mut reader = reader.with_context(name)?;
    let headers = reader.headers().with_context(name)?.clone();
    let (mut members, mut seen) = (Vec::new(), HashSet::new());
    for record in reader.records() {
        let record = record.with_context(name)?;
        let mut read = || {
            ensure!(record.len() <= headers.len(), "the line has more cells than the header");
            let Row { id, key, max_slots } = record.deserialize(Some(&headers))?;
            let member = member(&id, key, max_slots.unwrap_or(usual_slots))?;
            ensure!(seen.insert(member.id.tag()), "{id} is listed twice");
            Ok(member)
        };
        let line = record.position().map_or(0, csv::Position::line);
        members.push(read().with_context(|| format!("{}:{line}", name()))?);
    }
    ensure!(!members.is_empty(), "{} lists no firms", name());
    Ok(members)
}
