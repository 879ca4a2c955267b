//! Proposals that enrol firms or replace their keys.

use std::collections::HashMap;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use gridlock_client::{Client, Error};
use gridlock_protocol::{Endorsed, Enrolment, FirmId, Member, PublicKey, Refusal};

use super::firm_list::{member, read_firms};
use super::{Proposal, Report, Signing, last_run_of_proposal, load_key};

/// How many records a refusal names.
const DISAGREEMENTS_SHOWN: usize = 20;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("list").args(["firms", "id"]).required(true))]
pub struct Enrol {
    #[command(flatten)]
    list: OwnList,
    #[command(flatten)]
    signing: Signing,
}

/// The firms and keys that an operator has from the firms themselves.
#[derive(clap::Args)]
pub struct OwnList {
    /// Your own list of new firms: a CSV file with the columns `id` and `key`, and optionally `max_slots`.
    #[arg(long, value_name = "FILE", conflicts_with = "id")]
    firms: Option<PathBuf>,
    /// The id on one firm's invoices, such as its VAT number.
    #[arg(long, requires = "firm_key")]
    id: Option<String>,
    /// The public key that this firm has told you is its own.
    #[arg(long, value_name = "KEY", requires = "id")]
    firm_key: Option<PublicKey>,
    #[command(flatten)]
    quota: Quota,
}

#[derive(clap::Args)]
pub struct ReplaceKey {
    /// The firm's id.
    #[arg(long)]
    id: String,
    /// Its new public key, or its present one to change only the quota.
    #[arg(long, value_name = "KEY")]
    firm_key: PublicKey,
    /// Has no effect: a proposal names the record that it replaces, and the servers count generations.
    #[arg(long, value_name = "N")]
    generation: Option<u32>,
    #[command(flatten)]
    quota: Quota,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
struct Quota {
    /// The most invoices, padding included, in a firm's book. They are reserved for it in every run, and a standing
    /// book with more is ended, unless it has the usual shape and this is 12 or more. By default a new firm gets an
    /// equal share, and more while room is spare. An enrolled one keeps what it has.
    #[arg(long, value_name = "N")]
    max_slots: Option<u32>,
}

pub async fn enrol(args: Enrol) -> anyhow::Result<Report> {
    let members = args.list.newcomers()?;
    propose(&args.signing.charter.connect().await?, &members, args.signing).await
}

pub async fn replace_key(args: ReplaceKey) -> anyhow::Result<Report> {
    if args.generation.is_some() {
        eprintln!("warning: --generation has no effect: the servers count generations");
    }
    let Member { id, key, .. } = member(&args.id, args.firm_key, Member::EQUAL_SHARE)?;
    let client = args.signing.charter.connect().await?;
    let old = in_force(&client, &args.signing.keys, &id).await?;
    let new = old.successor(key, args.quota.max_slots.unwrap_or(old.max_slots));
    let mut report = propose(&client, &[new], args.signing).await?;
    report.text.insert_str(0, &describe_in_force(&old));
    Ok(report)
}

impl OwnList {
    pub fn is_given(&self) -> bool {
        self.firms.is_some() || self.id.is_some()
    }

    /// Fails unless every record is exactly what this operator would have proposed. With two malicious servers'
    /// signatures on a proposal, one honest one is all that protects the firms.
    pub async fn check(&self, client: &Client, keys: &[PathBuf], proposed: &[&Member]) -> anyhow::Result<()> {
        let own = self.newcomers()?;
        // A new key opens a firm's books, so it is signed only for a firm that is named, never from a list.
        let named = own.first().filter(|_| self.id.is_some());
        for record in proposed.iter().filter(|record| record.replaces.is_some()) {
            ensure!(
                named.is_some_and(|own| (&own.id, own.key) == (&record.id, record.key)),
                "this REPLACES the key of {}. If that firm has asked for it, give --id, and --firm-key with the \
                 key that you have from the firm itself",
                name(record)
            );
            let old = in_force(client, keys, &record.id).await?;
            ensure!(
                record.follows(Some(&old)) || **record == old,
                "this does not replace the record of {} that is in force, so it is stale or forged. Have it \
                 proposed again",
                name(record)
            );
            ensure!(
                record.is_suspended == old.is_suspended,
                "this also suspends or readmits {}, which takes a proposal of its own",
                name(record)
            );
            ensure!(
                record.max_slots == self.quota.max_slots.unwrap_or(old.max_slots),
                "this sets the quota of {} to {}, from {}. If that is right, give it as --max-slots",
                name(record),
                quota(record),
                quota(&old)
            );
        }

        let new = proposed.iter().filter(|record| record.replaces.is_none());
        ensure!(
            self.is_given() || new.clone().next().is_none(),
            "this enrols firms. Give your own list of them with --firms FILE, or --id and --firm-key for one. \
             Without --key, the proposal is shown in full"
        );
        let own: HashMap<_, _> = own.iter().map(|member| (&member.id, member)).collect();
        let disagreement = |record: &&Member| {
            let why = match own.get(&record.id) {
                None => "is not on your list".to_owned(),
                Some(own) if own.key != record.key => format!("has the key {}, not {}", record.key, own.key),
                Some(_) if record.is_suspended => "would be suspended".to_owned(),
                Some(own) if own != record => {
                    format!("has {}, not {}", quota(record), quota(own))
                }
                Some(_) => return None,
            };
            Some(format!("  {} {why}", name(record)))
        };
        let disagreements: Vec<_> = new.filter_map(disagreement).collect();
        ensure!(
            disagreements.is_empty(),
            "the proposal disagrees with your list on {} of {} firms, among them:\n{}",
            disagreements.len(),
            proposed.len(),
            disagreements[..disagreements.len().min(DISAGREEMENTS_SHOWN)].join("\n")
        );
        Ok(())
    }

    /// The list as first records.
    fn newcomers(&self) -> anyhow::Result<Vec<Member>> {
        let slots = self.quota.max_slots.unwrap_or(Member::EQUAL_SHARE);
        match (&self.firms, self.id.as_ref().zip(self.firm_key)) {
            (Some(path), _) => read_firms(path, slots),
            (None, one) => one.iter().map(|(id, key)| member(id, *key, slots)).collect(),
        }
    }
}

/// The record that the servers hold for a firm. They show it only to an operator.
pub async fn in_force(client: &Client, keys: &[PathBuf], id: &FirmId) -> anyhow::Result<Member> {
    let key = keys.first().context("only an operator may see a firm's record in force: give --key FILE")?;
    let shown = id.as_str().escape_debug();
    match client.member(id.tag(), &load_key(key)?).await {
        Ok(member) if member.id == *id => Ok(member),
        Ok(_) | Err(Error::Refused(Refusal::UnknownFirm)) => {
            bail!("no firm is enrolled as {shown}: check the id, or use `gridlock charter enrol`")
        }
        Err(error) => Err(error).with_context(|| format!("cannot look up {shown}")),
    }
}

pub fn describe_in_force(record: &Member) -> String {
    describe("Enrolled so far as", record) + "\n"
}

pub fn describe(verb: &str, record: &Member) -> String {
    let standing = if record.is_suspended { ", suspended" } else { "" };
    format!("{verb} {}: key {}, at most {}{standing}.", name(record), record.key, quota(record))
}

fn quota(record: &Member) -> String {
    match record.max_slots {
        Member::EQUAL_SHARE => "an equal share of the slots and what is spare".into(),
        slots => format!("{slots} slots"),
    }
}

/// An id in a proposal is untrusted text, and must not steer the terminal.
pub fn name(record: &Member) -> String {
    record.id.as_str().escape_debug().to_string()
}

async fn propose(client: &Client, members: &[Member], signing: Signing) -> anyhow::Result<Report> {
    let last_run = last_run_of_proposal(client).await;
    let batch = |members: &[Member]| Endorsed::new(Enrolment { last_run, members: members.to_vec() });
    let proposal = Proposal::Enrol(members.chunks(Enrolment::MAX_MEMBERS).map(batch).collect());
    signing.begin(client, proposal).await
}
