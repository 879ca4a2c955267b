//! Notices of setoff, and the attestations that they rest on.

use std::collections::{BTreeMap, HashSet};

use futures::future::join_all;
use gridlock_book::{Told, normalise_firm_id};
use gridlock_protocol::{Attested, Dateline, FirmId, Notice, Refusal, RunId};

use super::Firm;
use crate::{Error, rules::Key};

/// Statements that too few servers can attest come in rows, and each takes the whole time limit.
const AT_ONCE_AFTER_A_FAILURE: usize = 8;

impl Firm {
    /// Has the servers attest the statements here, where they have not and still can. Call it after every fetch, since
    /// asking only after a setoff would tell the servers of it. One that fails keeps no other from being asked for.
    pub async fn fetch_attestations(&self) -> Result<(), Error> {
        self.check_trusting_period()?;
        let mut due = self.directory.runs()?;
        due.retain(|&run| self.directory.attestations(run).is_err());
        let (mut newest, mut failure) = (None, None);
        while !due.is_empty() {
            let at_once = if failure.is_some() { AT_ONCE_AFTER_A_FAILURE } else { 1 };
            let runs = due.split_off(due.len().saturating_sub(at_once));
            let ask = |run| async move { (run, self.attestations(run).await) };
            for (run, outcome) in join_all(runs.into_iter().rev().map(ask)).await {
                let attested = match outcome {
                    Ok(attested) => Some(attested),
                    Err(Error::Refused(Refusal::NotKept)) => None,
                    Err(error) => {
                        failure.get_or_insert(error);
                        continue;
                    }
                };
                self.store_charter()?;
                newest = newest.or(attested.clone());
                self.directory.write_attestations(run, attested)?;
            }
        }
        self.renew_attestations().await?;
        match (failure, newest) {
            (Some(error), _) => Err(error),
            (None, Some(newest)) => self.complete_attestations(&newest).await,
            (None, None) => Ok(()),
        }
    }

    /// A former operator's signature does not count. So after a replacement the present ones are asked, back to the
    /// first statement that they no longer attest.
    async fn renew_attestations(&self) -> Result<(), Error> {
        for run in self.directory.runs()?.into_iter().rev() {
            let old = self.directory.attestations(run).ok().flatten();
            if old.is_some_and(|old| old.epoch < self.charter().epoch()) {
                let Ok(renewed) = self.attestations(run).await else { break };
                self.store_charter()?;
                self.directory.write_attestations(run, Some(renewed))?;
            }
        }
        Ok(())
    }

    /// A notice outlasts one replacement for each signer beyond five. So those who have just attested are asked for the
    /// earlier statements that they missed, or lacked the roots of, back to the first that gains nothing.
    async fn complete_attestations(&self, newest: &Attested) -> Result<(), Error> {
        for run in self.directory.runs()?.into_iter().rev() {
            let none = || Attested { epoch: newest.epoch, signatures: Vec::new() };
            let Attested { epoch, signatures } = self.directory.attestations(run)?.unwrap_or_else(none);
            let mut signatures = BTreeMap::from_iter(signatures);
            if newest.signatures.iter().all(|(server, _)| signatures.contains_key(server)) {
                continue;
            }
            let before = signatures.len();
            let again = self.attestations(run).await.ok().filter(|again| again.epoch == epoch);
            signatures.extend(again.into_iter().flat_map(|again| again.signatures));
            if signatures.len() == before {
                break;
            }
            self.directory
                .write_attestations(run, Some(Attested { epoch, signatures: Vec::from_iter(signatures) }))?;
        }
        Ok(())
    }

    async fn attestations(&self, run: RunId) -> Result<Attested, Error> {
        let bundle = self.directory.statement(self.charter(), run)?;
        let book = self.directory.book(bundle.slice.book)?;
        book.read(&bundle)?;
        self.client.expecting(book.header()).attestations(&self.owner, &book, &bundle).await
    }

    /// A notice of what `run` set off with one other firm. It needs no network.
    ///
    /// If that statement was not attested by five who still serve, it is a notice of the next that was, which
    /// has the sum of the earlier setoffs of its book.
    pub fn notice(&self, run: RunId, counterparty: &str) -> Result<Notice, Error> {
        let to = FirmId::new(normalise_firm_id(counterparty))?;
        let statement = self.statement(run)?;
        let wanted = statement.lines.iter().filter(|(it, line)| {
            it.entry().counterparty == to.tag() && line.setoff_cents > 0 && line.told != Told::Cash
        });
        let wanted: HashSet<_> = wanted.map(|(invoice, _)| Key::of(invoice)).collect();
        if wanted.is_empty() {
            return Err(Error::NoSetoff { counterparty: to.to_string(), run });
        }
        for later in self.directory.runs()?.into_iter().filter(|&later| later >= run) {
            let bundle = self.directory.statement(self.charter(), later)?;
            if bundle.slice.book != statement.book || !self.directory.has_asked_for_attestations(later) {
                break;
            }
            let Some(attested) = self.directory.attestations(later)? else { continue };
            let book = self.directory.book(statement.book)?;
            let trees: Vec<_> =
                attested.signatures.iter().map(|&(server, _)| book.share_tree(&bundle, server)).collect();
            let opened = self.open_book(statement.book)?;
            let slots = opened.named_slots().into_iter().filter(|(_, key, _)| wanted.contains(key));
            let lines = slots.map(|(slot, _, invoice)| {
                (invoice.number.clone(), trees.iter().map(|tree| tree.open(slot)).collect())
            });
            let dateline = Dateline::of(self.charter(), &bundle.certificate.message);
            let (from, to) = (self.id.clone(), to.clone());
            let notice = Notice { from, to, run: later, dateline, attested, lines: lines.collect() };
            // A sum of erased statements may have setoffs of earlier books, which this one does not show.
            if notice.verify(self.charter()).is_ok() {
                return Ok(notice);
            }
        }
        Err(Error::NotAttested(run))
    }
}
