//! The part of an unattended round that servers can see: it sends the files if they have changed, and fetches.
//!
//! It tells nothing. Telling takes time only if there was a setoff, so it comes after the round has hung up.

use std::time::Duration;

use anyhow::{Result, ensure};
use gridlock_bookkeeping::{FileSummary, Finding, Import, Severity, Source};
use gridlock_client::rules::{Change, Export, Extent, Files, Sender};
use gridlock_client::{Error, Firm, Sent};
use gridlock_protocol::{Account, Digest, RunId, SERVERS};
use serde_json::{Value, json};
use tokio::runtime::Builder;

use super::{review, saving};
use crate::failure::Failure;
use crate::paths::Paths;
use crate::reading::{self, Given};
use crate::session::Session;
use crate::watched::Done;

const NOT_SENT: &str = "your files were not sent, so invoices that were paid may still be set off";
const SENT_IN_PART: &str =
    "new invoices were not sent, though those that left your files or are in a bad one count as paid";
/// Files must stay the same for this long, so that one which is being written is not taken for the whole book.
const SETTLING: Duration = Duration::from_secs(2);
/// Setoffs are not told meanwhile, so a round gives up after so many.
const MAX_SETTLINGS: usize = 10;
/// Files that are over the quota are tried so often, since the servers may have spare room by then.
const RETRY_MS: u64 = 60 * 60 * 1000;
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// What came of a round.
pub struct Outcome {
    /// If five servers agreed.
    pub account: Option<Account>,
    /// The book that was saved, with a report on its files.
    pub sent: Option<(Sent, Value)>,
    /// What the files hold, if they are new or had errors.
    pub import: Option<Import>,
    /// Why the files or the queue were not saved whole.
    pub saved: Result<()>,
    /// Why the word on what is booked was not taken.
    pub why_not_booked: Option<String>,
}

struct Round<'a> {
    session: &'a Session,
    paths: &'a Paths,
    every: Duration,
    done: &'a mut Done,
    /// What a person says is booked, until that is found not to hold.
    booked: Option<RunId>,
    why_not_booked: Option<String>,
    import: Option<Import>,
    /// The files as they were when a sending rejected them.
    rejected: Option<Given>,
    sent: Option<(Sent, Value)>,
}

/// Rounds come about so often as `every` says. With a word on what is `booked`, the files are sent even if they have not
/// changed: servers must not see whether it makes a difference.
pub fn run(
    session: &Session,
    paths: &Paths,
    every: Duration,
    booked: Option<RunId>,
    done: &mut Done,
) -> Result<Outcome> {
    let session = &Session { firm: session.firm.clone().patient() };
    let mut round = Round {
        session,
        paths,
        every,
        done,
        booked,
        why_not_booked: None,
        import: None,
        rejected: None,
        sent: None,
    };
    // Every connection ends with this runtime, even one that a server keeps waiting for an answer.
    let network = Builder::new_multi_thread().worker_threads(SERVERS).enable_all().build()?;
    let exchanged = network.block_on(async {
        let queued = round.enqueue_if_changed().await;
        let account = session.fetch().await?.account;
        let saved = round.send(queued, account.as_ref()).await;
        anyhow::Ok((account, saved))
    });
    network.block_on(session.firm.client().keep_pace());
    drop(network);
    let (account, saved) = exchanged?;
    let account = round.sent.as_ref().map(|(sent, _)| sent.account.clone()).or(account);
    Ok(Outcome {
        account,
        sent: round.sent,
        import: round.import,
        saved,
        why_not_booked: round.why_not_booked,
    })
}

impl Round<'_> {
    /// It asks the servers nothing. If a file cannot be opened it fails, after it has queued what the others close.
    async fn enqueue_if_changed(&mut self) -> Result<()> {
        if self.paths.is_empty() {
            return Ok(());
        }
        let firm = &self.session.firm;
        let paths = self.paths.kept_in(firm.path());
        if std::mem::replace(&mut self.done.paths, paths) != self.done.paths {
            self.done.store(firm)?;
        }
        let (given, all) = self.paths.read_what_can_be();
        // That of release aeb6ae80 depends on how the paths were typed.
        if self.done.stamp.is_none()
            && self.done.sent != Some(given.fingerprint())
            && given.has_fingerprint(self.done.sent)
        {
            self.done.sent = Some(given.fingerprint());
            self.done.store(firm)?;
        }
        let taken = self.session.taken();
        // Unchanged files are no later word than a person's.
        let has_changed_back = match taken.by_hand_ms {
            Some(_) => taken.by_hand_ms != self.done.by_hand_ms && taken.was_before(&given),
            None => self.done.has_another_stamp_than(self.paths),
        };
        if given.has_fingerprint(self.done.sent) && !has_changed_back && self.booked.is_none() {
            // This release may find more in them. They are sent whether it does or not, since servers see that.
            if self.done.settings.is_some() && self.done.release != RELEASE {
                let files = reading::files(firm, &given, &self.session.import(&given.sources)?, None);
                firm.enqueue(Change::Files(reading::only_marks(files)))?;
                self.done.release = RELEASE.into();
                self.done.store(firm)?;
            }
            let was_rejected = taken.has_rejected(self.done) && !given.has_fingerprint(taken.by_hand);
            let is_all_sent = !self.done.is_sent_in_part && !was_rejected;
            // The firm may have answered a question since.
            let settings = Some(self.settings()?);
            if is_all_sent && self.done.settings == settings {
                return all;
            }
            let import = self.session.import(&given.sources)?;
            // Release aeb6ae80 did not note the settings, and asked nothing about bank statements.
            if is_all_sent
                && self.done.settings.is_none()
                && !import.files.iter().any(FileSummary::is_bank_statement)
            {
                self.done.settings = settings;
                return all;
            }
            if self.done.settings == settings
                && [self.done.is_sent_in_part, self.done.is_refused] == damage(&import, all.is_ok())
            {
                self.import = Some(import);
                self.rejected = was_rejected.then_some(given);
                return all;
            }
        }
        let (given, stamp, all) = self.settled(given).await;
        let import = self.session.import(&given.sources)?;
        let [is_sent_in_part, is_refused] = damage(&import, all.is_ok());
        let done = Done {
            sent: Some(given.fingerprint()),
            by_hand_ms: taken.by_hand_ms,
            stamp,
            settings: Some(self.settings()?),
            release: RELEASE.into(),
            is_sent_in_part,
            is_refused,
            ..self.done.clone()
        };
        if let Some(run) = self.booked {
            self.why_not_booked =
                self.session.why_not_booked(run, &reading::files(firm, &given, &import, None).exports)?;
            self.booked.take_if(|_| self.why_not_booked.is_some());
        }
        *self.done = enqueue(self.session, &given, &import, self.booked, done)?;
        self.import = Some(import);
        all
    }

    fn settings(&self) -> Result<Digest> {
        Ok(Digest::of_bytes(&serde_json::to_vec(&self.session.settings()?)?))
    }

    /// A file that keeps changing is left out, like one that cannot be opened.
    async fn settled(&self, mut given: Given) -> (Given, Option<Digest>, Result<()>) {
        let mut before = Given::default();
        for _ in 0..MAX_SETTLINGS {
            self.session.firm.client().wait(SETTLING).await;
            let stamp = self.paths.stamp();
            let (now, all) = self.paths.read_what_can_be();
            before = std::mem::replace(&mut given, now);
            if before.fingerprint() == given.fingerprint() {
                return (given, Some(stamp), all);
            }
        }
        let restless =
            "your files keep changing and were not sent, so invoices that were paid may still be set off";
        (given.unchanged_since(&before), None, Err(Failure::new("file", restless).into()))
    }

    /// Sends whatever is in the queue, even if the files have an error. The account is there if five servers agreed.
    async fn send(&mut self, mut queued: Result<()>, account: Option<&Account>) -> Result<()> {
        let session = self.session;
        let mut report = json!({});
        if let Some(import) = &mut self.import {
            session.check_members(import).await?;
            report = review::summary(
                import,
                session.changes(import.items.iter().map(|item| &item.invoice))?.as_ref(),
            );
            if let Some(first) = errors(import).next() {
                let words = if self.done.is_refused { NOT_SENT } else { SENT_IN_PART };
                let failure = Failure::new("findings", format!("{words}. {first}"));
                queued =
                    queued.and(Err(failure.with_report(std::mem::replace(&mut report, json!({}))).into()));
            }
        }
        let queued = self.try_again(account).and(queued);
        let has_a_deposit = || session.firm.cash().is_ok_and(|cash| cash.is_some_and(|it| !it.is_fund));
        let keeps_the_book = self.done.sent.is_some() || has_a_deposit();
        if session.firm.has_unsaved_changes()?
            || (keeps_the_book && account.is_some_and(Firm::was_sent_during_a_run))
            || (keeps_the_book && self.bills_may_have_come_due(account)?)
        {
            self.sent = Some((self.save(account).await?, report));
        }
        queued
    }

    /// Only a new book lets those in, or renews a deposit. One is sent for every run, or servers would see when bills are due.
    fn bills_may_have_come_due(&self, account: Option<&Account>) -> Result<bool> {
        let firm = &self.session.firm;
        let saved_for = firm.first_and_last_receipts()?.map(|[_, last]| last.admission.run);
        let is_for_an_earlier_run = saved_for.zip(account).is_some_and(|(run, it)| run < it.open_run);
        Ok(is_for_an_earlier_run && firm.sheet()?.bills_due_within().is_some())
    }

    /// Each try would use up one of the run's books, so rejected files wait until the rules would take them.
    fn try_again(&mut self, account: Option<&Account>) -> Result<()> {
        let (Some(given), Some(import)) = (&self.rejected, &self.import) else { return Ok(()) };
        if let Some(files) = change(&self.session.firm, given, import, None, self.done) {
            let is_due = self.done.given_ms.is_none_or(|ms| ms.abs_diff(files.given.ms) >= RETRY_MS);
            let preview =
                self.session.firm.preview(Change::Files(files), account).map_err(saving::explain)?;
            if let Some(refusal) = preview.over_quota.filter(|_| !is_due) {
                return Err(saving::explain(Error::Refused(refusal)));
            }
        }
        *self.done = enqueue(self.session, given, import, None, self.done.clone())?;
        Ok(())
    }

    async fn save(&mut self, account: Option<&Account>) -> Result<Sent> {
        let firm = &self.session.firm;
        let unsure = "not saved: fewer than five servers agree, so try again later";
        let account = account.ok_or(Failure::new("servers_unreachable", unsure))?;
        let waiting = "your files have changed so often that they are now sent hourly at most. \
            Send them yourself if an invoice has been paid";
        let may_send = self.session.may_send_unattended(account, self.every).await?;
        ensure!(may_send, Failure::new("too_many_books", waiting));
        self.done.is_untold = true;
        self.done.store(firm)?;
        saving::save_showing(self.session, |_| {}).await
    }
}

/// Stores `done`, which is of these files, once they are in the queue.
fn enqueue(
    session: &Session,
    given: &Given,
    import: &Import,
    booked: Option<RunId>,
    mut done: Done,
) -> Result<Done> {
    let files = change(&session.firm, given, import, booked, &done);
    done.given_ms = files.as_ref().map(|files| files.given.ms);
    files.map(|files| session.enqueue_files(files, given, import)).transpose()?;
    done.store(&session.firm)?;
    Ok(done)
}

fn change(firm: &Firm, given: &Given, import: &Import, booked: Option<RunId>, done: &Done) -> Option<Files> {
    // A supplier's bad file must not keep a paid invoice in the book.
    let extent = if done.is_sent_in_part { Extent::Damaged } else { Extent::Whole };
    let files =
        Files { sender: Sender::Watch, extent, ..reading::files(firm, given, import, booked.map(|it| it.0)) };
    let is_whole = |export: &Export| !reading::has_errors(export, import);
    if done.is_refused { files.only_what_they_close_or_lack(is_whole) } else { Some(files) }
}

fn errors(import: &Import) -> impl Iterator<Item = &Finding> {
    import.findings.iter().filter(|it| it.problem.severity() == Severity::Error)
}

/// [`Done::is_sent_in_part`] and [`Done::is_refused`]. An error in one of the firm's own exports may hide any number of
/// invoices that are still open, and so may a file that was not read.
fn damage(import: &Import, has_all_files: bool) -> [bool; 2] {
    let is_refused = !has_all_files || errors(import).any(|it| !Source::is_name_of_einvoice(&it.place.file));
    [is_refused || errors(import).next().is_some(), is_refused]
}
