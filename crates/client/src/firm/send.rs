//! Turning the list into a book that offers no cent twice, and saving it.

use std::collections::HashSet;

use gridlock_book::{Book, Entry};
use gridlock_protocol::{Account, Admission, BookHeader, Receipt, Refusal, RunId, Saved};

use super::{BookRef, Firm};
use crate::{
    Amended, Draft, Error, Listed, SealedBook,
    backup::{self, OpenBook, Row},
    directory::Profile,
    history::{History, Offer, Running, key},
};

/// How many books are made in all, if a run is published, another book saved, a quota cut or an operator replaced while one is on its way.
const SEND_ATTEMPTS: usize = 3;
/// One in so many of the books that a firm may send for a run are new whether or not its list has changed.
const PART_FOR_HIDING: u32 = 4;

impl Firm {
    /// Sends the list as the firm's book, in place of the one before, and shows receipts as they come.
    /// On success five of them are on disk. After a failure, just call it again.
    ///
    /// It first fetches any statements that it lacks, and takes their setoffs from the amounts. Those
    /// of a run that is still in progress are taken off by the servers, on shares. An invoice that is
    /// among [`Self::doubts`] is held back. It fails with [`Error::NewerBook`] rather than undo a book that was
    /// saved from elsewhere.
    ///
    /// If a cutoff passes meanwhile, the book before is in a run that this one did not reckon with. So servers refuse
    /// it, and it is made anew. That is so whatever it holds, or they would learn that one invoice has replaced another.
    pub async fn send(&self, watch: impl FnMut(&Receipt)) -> Result<Saved, Error> {
        self.send_if(|_| Ok(()), watch).await
    }

    /// Like [`Self::send`], but it fails if `check` does for the firm's account. Asking for the account beforehand
    /// would let servers tell such a sending from others.
    pub async fn send_if<E: From<Error>>(
        &self,
        check: impl Fn(&Account) -> Result<(), E>,
        mut watch: impl FnMut(&Receipt),
    ) -> Result<Saved, E> {
        let _lock = self.directory.lock()?;
        self.directory.write_unsaved(true)?;
        let mut attempts = 1..SEND_ATTEMPTS;
        let mut open_run = RunId::FIRST;
        loop {
            self.check_trusting_period()?;
            let mut account = self.client.account(&self.owner).await?;
            check(&account)?;
            account.open_run = account.open_run.max(open_run);
            self.catch_up(&account).await?;
            self.mend(&account).await?;
            let (newest, mut followed) = (BookRef::newest_in(&account), self.directory.followed()?);
            if !newest.is_known_to(&followed) {
                return Err(Error::NewerBook(newest).into());
            }
            let (book, list) = self.next_book(&account)?;
            self.directory.write_book(&book)?;
            let attempt = BookRef::of(book.header());
            followed.retain(|it| it.sequence > newest.sequence && *it != attempt);
            self.directory.write_list(&list, &[&[newest], &followed[..], &[attempt]].concat())?;
            crate::files::kept().await;
            match self.client.save_watching(&book, &mut watch).await {
                Ok(saved) => {
                    self.store_charter()?;
                    self.directory.write_receipts(&saved)?;
                    self.directory.write_unsaved(false)?;
                    return Ok(saved);
                }
                Err(Error::Refused(Refusal::Late { run })) if run > account.open_run => open_run = run,
                Err(Error::Refused(
                    Refusal::Superseded { .. } | Refusal::TooFarBehind { .. } | Refusal::OldEpoch,
                )) if attempts.next().is_some() => {}
                // It may have been padded for the earlier quota.
                Err(Error::Refused(Refusal::OverQuota { max_slots, .. }))
                    if max_slots < account.max_slots && attempts.next().is_some() => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The list as a book that accounts for every published run, and with what that holds back marked.
    fn next_book(&self, account: &Account) -> Result<(SealedBook, Vec<Listed>), Error> {
        let (mut history, headers) = self.history()?;
        let (mut list, receipts) = (self.invoices()?, self.receipts()?);
        self.note_losses(&mut history, account, &receipts, &headers)?;

        let offers = history.decide(&mut list, running(account, &receipts), account.published.into())?;
        let entries: Vec<Entry> = offers.iter().map(|offer| offer.entry).collect();
        let Profile { padding, choices, .. } = self.directory.profile()?;
        let options =
            list.iter().zip(&offers).map(|(listed, offer)| choices.options(listed, !offer.doubts.is_empty()));
        let options: Vec<_> = options.collect();
        let usual_slots = self.charter().limits().usual_slots_within(account.max_slots);
        // An invoice that is set off in full or held back keeps its slot, or the shape would tell of the result.
        let Book { shape, bytes, slot_of, .. } =
            Book::lay_out_with(&entries, |place| options[place], padding.or_usual(&entries, usual_slots))?;
        let row = |((listed, offer), slot): ((Listed, Offer), u32)| {
            let Offer { set_off, shown_cents, reused_after, doubts, .. } = offer;
            Row { listed, set_off, shown_cents, reused_after, is_held_back: !doubts.is_empty(), slot }
        };
        let rows: Vec<Row> = list.iter().cloned().zip(offers).zip(slot_of).map(row).collect();
        let Amended { seen, inherited, .. } = self.directory.amended()?;
        let (remembered, stranded) = (self.directory.remembered()?, history.stranded_with(&list));
        let backup = backup::pack(shape, choices, padding, rows, &seen | &inherited, remembered, stranded)?;

        let sequence = account.sequence;
        let draft = Draft { sequence, accounts_for: account.published, shape, slots: bytes, backup };
        let seal = |draft| SealedBook::seal_for(self.charter(), &self.owner, draft, Some(account.open_run));
        // Sending the same book again tells servers that nothing has changed. But each new one counts against the
        // charter's limit, and a withdrawal must find room. So once a part of that is used, a book that was saved for the
        // open run is only sent again, unless an attempt since could yet overtake it.
        let first = receipts.iter().find(|saved| saved.admission.run >= account.open_run);
        let used = first.map_or(0, |saved| (sequence + 1).saturating_sub(saved.admission.sequence));
        let is_sparing = used >= u64::from(self.charter().limits().max_books_a_run / PART_FOR_HIDING);
        let again = seal(draft.clone());
        let is_current = |Saved { admission, .. }: &Saved| {
            let runs = account.open_run..account.end_of(self.charter(), admission);
            admission.book == again.id() && runs.contains(&admission.run)
        };
        let is_retry = is_sparing
            && receipts.iter().any(is_current)
            && headers.iter().all(|header| header.sequence <= sequence);
        // An earlier attempt with the same number may win. Then this one is refused, and is made anew.
        Ok((if is_retry { again } else { seal(Draft { sequence: sequence + 1, ..draft }) }, list))
    }

    /// Finds books whose last statement is gone. Servers keep it until a later book accounts for it, so
    /// this takes a book that was sent from another copy of the directory.
    ///
    /// A book stands from the run on its receipts until it expires or its successor begins. Only the
    /// last of those runs matters, since that statement covers the ones before it.
    fn note_losses(
        &self,
        history: &mut History,
        account: &Account,
        receipts: &[Saved],
        headers: &[BookHeader],
    ) -> Result<(), Error> {
        let (charter, here) = (self.charter(), self.directory.runs()?);
        let oldest_retained = charter.oldest_retained(account.published.unwrap_or(RunId(0)));
        let mut successor: Option<&Admission> = None;
        for Saved { admission, .. } in receipts.iter().rev() {
            let expiry = account.end_of(charter, admission);
            let runs = admission.run.0..successor.map_or(expiry, |next| next.run.min(expiry)).0;
            let Some(last) = runs.map(RunId).rfind(|run| !account.abandoned.contains(run)) else { continue };
            if last < oldest_retained && !here.contains(&last) {
                // A later book carries the totals of its own invoices.
                let mut carried = HashSet::new();
                let sequences = admission.sequence + 1..=account.sequence;
                for later in headers.iter().filter(|header| sequences.contains(&header.sequence)) {
                    carried.extend(OpenBook::of(&self.directory.book(later.id())?)?.slots.iter().map(key));
                }
                let slots = OpenBook::of(&self.directory.book(admission.book)?)?.slots;
                history.add_loss(last, slots.into_iter().filter(|slot| !carried.contains(&key(slot))));
            }
            successor = Some(admission);
        }
        Ok(())
    }
}

/// A book without receipts here may be in any run, unless the books around it say otherwise.
fn running(account: &Account, receipts: &[Saved]) -> Option<Running> {
    let closed = (RunId::after(account.published).0..account.open_run.0).map(RunId);
    let mut closed = closed.filter(|run| !account.abandoned.contains(run));
    let first = closed.next()?;
    let admissions = || receipts.iter().map(|saved| &saved.admission);
    let oldest = admissions().rfind(|book| book.run <= first).map_or(0, |book| book.sequence);
    // Receipts for a later run count only if all books since have such receipts. Once a late close is rescheduled, or
    // clocks are put right, the next book is for the earlier run again.
    let waiting = admissions().rev().filter(|book| book.run >= account.open_run);
    let end = waiting.fold(account.sequence + 1, |end, book| end - u64::from(book.sequence + 1 == end));
    Some(Running { runs: first..=closed.next_back().unwrap_or(first), books: oldest..end })
}
