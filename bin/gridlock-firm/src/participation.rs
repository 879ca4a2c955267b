//! Why a firm gets no setoffs, or is not shown some, when nothing has failed.

use anyhow::Result;
use gridlock_client::Firm;
use gridlock_protocol::{Account, RunId};
use serde::Serialize;

const SUSPENDED: &str =
    "The operators have suspended you: none of your invoices is set off until they readmit you.";

/// By the word of five servers.
#[derive(Default, Serialize)]
pub struct Participation {
    /// The newest book is in no further run.
    pub has_expired: bool,
    /// It is not in the open run, but would be if one of its runs were abandoned.
    pub is_ending: bool,
    /// Neither of those: the operators have cut the quota to less than it counts for, so it is in no further run.
    pub was_ended: bool,
    /// That book's last run.
    last_run: Option<RunId>,
    pub is_suspended: bool,
    /// The runs since the firm's last statement that the operators gave up while it had a book.
    pub abandoned: Vec<RunId>,
    /// See [`Firm::incomplete_through`].
    incomplete_through: Option<RunId>,
}

impl Participation {
    pub fn of(firm: &Firm, account: &Account) -> Result<Self> {
        Self::after(firm, account, account.statements.last().copied())
    }

    /// With all the abandoned runs after `known`, even if a later one has been published.
    pub fn after(firm: &Firm, account: &Account, known: Option<RunId>) -> Result<Self> {
        let first_receipt = firm.first_and_last_receipts()?.map(|[first, _]| first.admission.run);
        let first_run = first_receipt.into_iter().chain(account.statements.first().copied()).min();
        let since = known.map(RunId::next).max(first_run);
        let is_ours = |&run: &RunId| Some(run) >= since && Some(run) <= account.last_run;
        let was_ended = account.ended.iter().any(|&(sequence, _)| sequence == account.sequence);
        let last_run = account.last_run.filter(|&last| last < account.open_run && !was_ended);
        let unpublished = |last: RunId| (RunId::after(account.published).0..=last.0).map(RunId);
        let is_ending =
            last_run.is_some_and(|last| unpublished(last).any(|run| !account.abandoned.contains(&run)));
        Ok(Self {
            has_expired: last_run.is_some() && !is_ending,
            is_ending,
            was_ended,
            last_run: account.last_run,
            is_suspended: account.is_suspended,
            abandoned: account.abandoned.iter().copied().filter(is_ours).collect(),
            incomplete_through: firm.incomplete_through()?,
        })
    }

    /// Why none of the firm's invoices is in the open run, in a few words.
    pub fn why_no_part(&self) -> Option<&'static str> {
        let reasons = [
            (self.is_suspended, "you are suspended"),
            (self.has_expired || self.is_ending, "your book has expired"),
            (self.was_ended, "your quota was cut"),
        ];
        reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }

    /// Each with a code for programs.
    pub fn sentences(&self) -> Vec<(&'static str, String)> {
        let mut sentences = Vec::new();
        if self.is_suspended {
            sentences.push(("suspended", SUSPENDED.to_owned()));
        }
        if let Some(run) = self.last_run.filter(|_| self.has_expired) {
            let text = format!(
                "Your book has expired, and takes no part from run {} on. Send your open invoices again.",
                run.next()
            );
            sentences.push(("book_expired", text));
        }
        if let Some(run) = self.last_run.filter(|_| self.is_ending) {
            let text = format!(
                "Your book's last run, {run}, has closed, but if a run is abandoned the book stands for one more. Send \
                 your open invoices again."
            );
            sentences.push(("book_ending", text));
        }
        if self.was_ended {
            let text = "The operators have cut your quota to less than your book counts for, so it takes no part in \
                        further runs. Ask them for more room or send fewer invoices, and send again.";
            sentences.push(("book_ended", text.to_owned()));
        }
        sentences.extend(self.abandoned.iter().map(|&run| ("abandoned", describe_abandoned(run))));
        if let Some(run) = self.incomplete_through {
            let text = format!(
                "Setoffs up to run {run} may be missing here, since their statements were erased before they were \
                 fetched. If you have not booked those runs, agree the open amounts with your partners."
            );
            sentences.push(("incomplete", text));
        }
        sentences
    }
}

pub fn describe_abandoned(run: RunId) -> String {
    format!("The operators abandoned run {run}: it set nothing off, and has no statement.")
}
