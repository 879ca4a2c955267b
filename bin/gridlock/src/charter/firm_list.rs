//! The list of firms to enrol: a CSV file of the lines that firms send to an operator.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, ensure};
use gridlock_book::normalise_firm_id;
use gridlock_protocol::{FirmId, Member, PublicKey};
use serde::Deserialize;

/// Ids are enrolled in the one spelling into which firms' clients put those on their invoices.
pub fn member(id: &str, key: PublicKey, max_slots: u32) -> anyhow::Result<Member> {
    ensure!(key.is_usable(), "the key of {id} is not a valid public key: was it copied correctly?");
    Ok(Member::new(FirmId::new(normalise_firm_id(id))?, key, max_slots))
}

pub fn read_firms(path: &Path, usual_slots: u32) -> anyhow::Result<Vec<Member>> {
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
