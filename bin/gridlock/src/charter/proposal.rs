//! A proposal is a file that goes from operator to operator until enough have signed it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use gridlock_client::{Client, Trouble};
use gridlock_net::NetError;
use gridlock_protocol::{
    Abandonment, Amendment, Charter, DecodeError, EarlyClose, Endorsed, Enrolment, Invalid, Member, QUORUM,
    Refresh, Refusal, Rescheduling, RunId, ScheduleMode, SecretKey, Signable, VERSION, WITNESSES, version_of,
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::enrolment::{self, OwnList};
use super::{CharterFile, Report, WITNESS_TIMEOUT, amendment, is_witnessed, load_key, suspension};

const BATCHES_IN_FLIGHT: usize = 8;
/// Enough that nobody can make two proposals with one code.
const CODE_BYTES: usize = 20;

/// Who signs a new proposal, and where it goes if that is not enough.
#[derive(clap::Args)]
pub struct Signing {
    #[command(flatten)]
    pub charter: CharterFile,
    /// Sign with this operator's key file. Give enough of them, and it is submitted at once.
    #[arg(long = "key", value_name = "FILE")]
    pub keys: Vec<PathBuf>,
    /// Write the proposal here, for other operators to sign.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Sign {
    /// The proposal. Signatures are added to this file.
    #[arg(value_name = "PROPOSAL")]
    file: PathBuf,
    #[command(flatten)]
    charter: CharterFile,
    /// Sign with this operator's key file. Without one, the proposal is only shown, or submitted again
    /// if it is complete.
    #[arg(long = "key", value_name = "FILE")]
    keys: Vec<PathBuf>,
    /// The code that was printed when you were shown this proposal. An enrolment takes your own list instead.
    #[arg(long, value_name = "CODE", requires = "keys")]
    shown: Option<String>,
    #[command(flatten)]
    list: OwnList,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Proposal {
    Enrol(Vec<Endorsed<Enrolment>>),
    Close(Endorsed<EarlyClose>),
    Abandon(Endorsed<Abandonment>),
    Reschedule(Endorsed<Rescheduling>),
    Suspension(Endorsed<Enrolment>),
    Amend(Box<Endorsed<Amendment>>),
    Refresh(Endorsed<Refresh>),
}

#[derive(Serialize, Deserialize)]
struct ProposalFile<P> {
    version: u8,
    proposal: P,
}

impl Signing {
    pub async fn begin(&self, client: &Client, proposal: Proposal) -> anyhow::Result<Report> {
        ensure!(
            !self.keys.is_empty() || self.out.is_some(),
            "nothing was proposed: give --key FILE to sign it, and --out FILE to pass it on"
        );
        proposal.advance(client, &self.keys, self.out.as_deref()).await
    }
}

pub async fn sign(args: Sign) -> anyhow::Result<Report> {
    let read = || {
        let ProposalFile::<Proposal> { version, proposal } = serde_json::from_slice(&fs::read(&args.file)?)?;
        ensure!(version <= VERSION, DecodeError::Version(version));
        Ok(proposal)
    };
    let proposal = read().with_context(|| args.file.display().to_string())?;
    let (client, records) = (args.charter.connect().await?, proposal.records());
    ensure!(
        !records.is_empty() || !args.list.is_given(),
        "nothing was signed: you named firms, and this proposal has none. {}",
        proposal.describe(client.charter())
    );
    if let Proposal::Amend(wish) = &proposal {
        amendment::check(client.charter(), &wish.message).context("nothing was signed")?;
        amendment::check_releases(&client, &wish.message.terms).await.context("nothing was signed")?;
    }
    if !args.keys.is_empty() || args.list.is_given() {
        args.list.check(&client, &args.keys, &records).await.context("nothing was signed")?;
    }
    if let Proposal::Suspension(batch) = &proposal
        && !args.keys.is_empty()
    {
        suspension::check(&client, &args.keys, &batch.message).await.context("nothing was signed")?;
    }
    ensure!(
        args.keys.is_empty() || args.shown == proposal.code(client.charter()),
        "nothing was signed: first look at the proposal, without --key, and then give the code that it shows as --shown. \
         {}",
        proposal.describe(client.charter())
    );
    let mut replaced = String::new();
    for record in records.iter().filter(|record| record.replaces.is_some() && !args.keys.is_empty()) {
        replaced +=
            &enrolment::describe_in_force(&enrolment::in_force(&client, &args.keys, &record.id).await?);
    }
    let out = (!args.keys.is_empty()).then_some(args.file.as_path());
    let mut report = proposal.advance(&client, &args.keys, out).await?;
    report.text.insert_str(0, &replaced);
    Ok(report)
}

/// A server that got the proposal passes it to the log when it can.
fn explain_silence(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(gridlock_client::Error::NoQuorum(_)) => error.context(
            "it is not confirmed, but MAY STILL TAKE EFFECT once five servers are up, and cannot be taken back",
        ),
        _ => error,
    }
}

impl Proposal {
    /// Signs, writes, and submits if nothing is missing.
    async fn advance(
        mut self,
        client: &Client,
        keys: &[PathBuf],
        out: Option<&Path>,
    ) -> anyhow::Result<Report> {
        let charter = client.charter();
        if !keys.is_empty() {
            self.check_is_due(client).await.context("nothing was signed")?;
            self.check_lapses_soon(client).await.context("nothing was signed")?;
        }
        for path in keys {
            self.endorse(charter, &load_key(path)?).with_context(|| path.display().to_string())?;
        }
        let missing = self
            .missing_signatures(charter)
            .context("the proposal was altered, or is for another charter")?;
        if let Some(path) = out {
            let text =
                serde_json::to_vec_pretty(&ProposalFile { version: version_of(&self), proposal: &self })?;
            fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
        } else if missing > 0 && !keys.is_empty() {
            bail!("{missing} more operators must sign: give --out FILE, and pass that file on");
        }
        let code = self.code(charter);
        let outcome = if missing == 0 {
            self.submit(client).await.map_err(explain_silence)?;
            "Done: five servers confirm it.".into()
        } else {
            let own = code.as_ref().map_or("--firms FILE".into(), |code| format!("--shown {code}"));
            let lapse =
                self.last_run().map(|run| format!(" It lapses when run {run} closes.")).unwrap_or_default();
            format!(
                "{missing} more must sign, with `gridlock charter sign PROPOSAL --charter FILE --key FILE {own}`.{lapse}"
            )
        };
        let json = json!({ "submitted": missing == 0, "signatures_missing": missing, "out": out, "code": code, "firms": self.records() });
        Ok(Report { text: format!("{}\n{outcome}", self.describe(charter)), json })
    }

    /// What a signer gives to prove that it was shown this very proposal. An enrolment is compared with a list instead.
    fn code(&self, charter: &Charter) -> Option<String> {
        let digest = match self {
            Self::Enrol(_) => return None,
            Self::Suspension(batch) => batch.message.digest(charter.id()),
            Self::Amend(wish) => wish.message.digest(charter.id()),
            Self::Refresh(wish) => wish.message.digest(charter.id()),
            Self::Close(wish) => wish.message.digest(charter.id()),
            Self::Abandon(wish) => wish.message.digest(charter.id()),
            Self::Reschedule(wish) => wish.message.digest(charter.id()),
        };
        Some(digest.0[..CODE_BYTES].iter().map(|byte| format!("{byte:02x}")).collect())
    }

    /// Fails if the proposal is about something that is still to come. The servers would refuse it now, and any one of
    /// them could keep it and use it then.
    async fn check_is_due(&self, client: &Client) -> anyhow::Result<()> {
        let charter = client.charter();
        let (is_due, claim) = match self {
            Self::Amend(wish) if matches!(charter.check_successor(&wish.message.terms), Ok(Some(_))) => (
                is_witnessed(client, |status| status.replacements_allowed > charter.replacements()).await,
                "an operator may be replaced now, which only two may be within a year".into(),
            ),
            Self::Enrol(_) | Self::Suspension(_) | Self::Amend(_) => return Ok(()),
            Self::Close(Endorsed { message: wish, .. }) => (
                is_witnessed(client, |status| status.open_run >= Some(wish.run)).await,
                format!("run {} is open", wish.run),
            ),
            Self::Abandon(Endorsed { message: wish, .. }) => (
                is_witnessed(client, |status| status.run.as_ref().is_some_and(|it| it.run >= wish.run)).await,
                format!("run {} has begun", wish.run),
            ),
            Self::Reschedule(Endorsed { message: wish, .. }) => (
                is_witnessed(client, |status| {
                    status.open_run >= Some(wish.run) && status.calendar_revision >= wish.revision
                })
                .await,
                format!("run {} is open, with the calendar that this would change", wish.run),
            ),
            Self::Refresh(Endorsed { message: wish, .. }) => (
                is_witnessed(client, |status| status.refreshed == wish.after).await,
                "the last refresh is the one after which this was proposed. If another has come since, propose it anew".into(),
            ),
        };
        ensure!(is_due, "fewer than three servers say that {claim}: see `gridlock status`");
        Ok(())
    }

    /// Fails if the proposal holds for longer than one that is made now. Its proposer could keep it for that long.
    /// It also fails if three servers say that it has lapsed. Only slow ones are waited for, since founders sign without any.
    async fn check_lapses_soon(&self, client: &Client) -> anyhow::Result<()> {
        let Some(last_run) = self.last_run() else { return Ok(()) };
        let mut statuses = client.statuses(Duration::from_secs(3)).await;
        let is_slow = statuses.iter().any(|(_, it)| matches!(it, Err(Trouble::Net(NetError::TimedOut))));
        if is_slow && statuses.iter().filter(|(_, it)| it.is_ok()).count() < QUORUM {
            eprintln!("Some servers are slow to answer. Waiting up to {} s.", WITNESS_TIMEOUT.as_secs());
            statuses = client.statuses(WITNESS_TIMEOUT).await;
        }
        let is_past =
            statuses.iter().filter(|(_, it)| it.as_ref().is_ok_and(|it| it.open_run > Some(last_run)));
        ensure!(is_past.count() < WITNESSES, Refusal::Lapsed);
        let is_soon = |open: RunId| last_run <= open.last_of_proposal();
        ensure!(
            is_soon(RunId::FIRST)
                || is_witnessed(client, |status| status.open_run.is_some_and(is_soon)).await,
            "this holds until run {last_run} closes, and fewer than three servers say that that is among the next {}: \
             see `gridlock status`",
            RunId::PROPOSAL_RUNS
        );
        Ok(())
    }

    /// The last run in which any part of it holds, if it is not about one run.
    fn last_run(&self) -> Option<RunId> {
        match self {
            Self::Enrol(batches) => batches.iter().map(|batch| batch.message.last_run).max(),
            Self::Suspension(batch) => Some(batch.message.last_run),
            Self::Amend(wish) => Some(wish.message.last_run),
            Self::Close(_) | Self::Abandon(_) | Self::Reschedule(_) | Self::Refresh(_) => None,
        }
    }

    /// The records that it enrols or gives a new key.
    fn records(&self) -> Vec<&Member> {
        let Self::Enrol(batches) = self else { return Vec::new() };
        batches.iter().flat_map(|batch| &batch.message.members).collect()
    }

    fn endorse(&mut self, charter: &Charter, key: &SecretKey) -> Result<(), Invalid> {
        match self {
            Self::Enrol(batches) => batches.iter_mut().try_for_each(|batch| batch.endorse(charter, key)),
            Self::Suspension(batch) => batch.endorse(charter, key),
            Self::Amend(wish) => wish.endorse(charter, key),
            Self::Refresh(wish) => wish.endorse(charter, key),
            Self::Close(wish) => wish.endorse(charter, key),
            Self::Abandon(wish) => wish.endorse(charter, key),
            Self::Reschedule(wish) => wish.endorse(charter, key),
        }
    }

    fn missing_signatures(&self, charter: &Charter) -> Result<usize, Invalid> {
        let missing = |verdict: Result<(), Invalid>| match verdict {
            Err(Invalid::TooFewSignatures { got, needed }) => Ok(needed - got),
            verdict => verdict.map(|()| 0),
        };
        match self {
            Self::Enrol(batches) => batches
                .iter()
                .try_fold(0, |most, batch| Ok(missing(batch.check(charter).map(drop))?.max(most))),
            Self::Suspension(batch) => missing(batch.check(charter).map(drop)),
            // The operator whom it replaced may have signed.
            Self::Amend(wish) if amendment::is_enacted(charter, &wish.message) => Ok(0),
            Self::Amend(wish) => missing(wish.verify(charter, QUORUM).map(drop)),
            Self::Refresh(wish) => missing(wish.verify(charter, QUORUM).map(drop)),
            Self::Close(wish) => missing(wish.verify(charter, QUORUM).map(drop)),
            Self::Abandon(wish) => missing(wish.verify(charter, QUORUM).map(drop)),
            Self::Reschedule(wish) => missing(wish.verify(charter, QUORUM).map(drop)),
        }
    }

    async fn submit(&self, client: &Client) -> anyhow::Result<()> {
        let batches = match self {
            Self::Amend(wish) => return Ok(client.amend(wish).await?),
            Self::Refresh(wish) => return Ok(client.refresh(wish).await?),
            Self::Close(wish) => return Ok(client.close(wish).await?),
            Self::Abandon(wish) => return Ok(client.abandon(wish).await?),
            Self::Reschedule(wish) => return Ok(client.reschedule(wish).await?),
            Self::Suspension(batch) => {
                let is_in_force = client.enrol(batch).await?.is_empty();
                ensure!(is_in_force, "the firm's record has changed since: make a new proposal");
                return Ok(());
            }
            Self::Enrol(batches) => batches,
        };
        let enrol = async |batch: &Endorsed<Enrolment>| {
            let places = client.enrol(batch).await?;
            let rejected = places.iter().filter_map(|&place| batch.message.members.get(place as usize));
            anyhow::Ok(rejected.map(enrolment::name).collect::<Vec<_>>())
        };
        let rejected: Vec<String> =
            stream::iter(batches).map(enrol).buffered(BATCHES_IN_FLIGHT).try_concat().await?;
        ensure!(
            rejected.is_empty(),
            "these firms' records did not take effect, since others are in force or the charter's limits have no room \
             for their quotas. To change a key or a quota, propose `gridlock charter replace-key` anew. To make room, \
             cut quotas or amend max_run_slots and max_kept_megabytes (the rest of the proposal is in force): {}",
            rejected.join(", ")
        );
        Ok(())
    }

    fn describe(&self, charter: &Charter) -> String {
        match self {
            Self::Amend(wish) => amendment::describe(charter, &wish.message),
            Self::Refresh(_) => "Seal all that is kept under new seeds, at the end of the open run.".into(),
            Self::Close(wish) => {
                let EarlyClose { run, mode } = wish.message;
                let how = match mode {
                    ScheduleMode::Fixed => "on the fixed schedule",
                    ScheduleMode::UntilBalanced => "until it is settled, which opens how hard it was",
                    ScheduleMode::UntilOptimal => "until it is optimal, which opens how hard it was",
                };
                format!("Close run {run} now, and compute it {how}.")
            }
            Self::Reschedule(wish) => {
                let Rescheduling { run, cutoff, .. } = wish.message;
                format!("Let run {run} close at {cutoff}, and later runs at the cutoffs after that.")
            }
            Self::Abandon(wish) => {
                format!("ABANDON run {} for good. It sets nothing off, and its books stay.", wish.message.run)
            }
            Self::Suspension(batch) => {
                batch.message.members.iter().map(suspension::describe).collect::<Vec<_>>().join("\n")
            }
            Self::Enrol(_) => {
                let mut records = self.records();
                // A new key opens a firm's books, so none may hide in a long list of newcomers.
                records.sort_by_key(|record| record.replaces.is_some());
                let line = |record: &Member| {
                    enrolment::describe(
                        if record.replaces.is_some() { "REPLACE the key of" } else { "Enrol" },
                        record,
                    )
                };
                records.into_iter().map(line).collect::<Vec<_>>().join("\n")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn operators_are_told_that_a_proposal_which_too_few_confirmed_may_take_effect() {
        let told = |error: gridlock_client::Error| format!("{:#}", explain_silence(error.into()));
        assert!(
            told(gridlock_client::Error::NoQuorum(gridlock_client::Troubles(Vec::new())))
                .contains("MAY STILL")
        );
        assert!(!told(gridlock_client::Error::Refused(Refusal::CannotAbandon)).contains("MAY STILL"));
    }
}
