//! Paying bills: it takes them out for good, waits for every closed run, and says what is left of each.
//!
//! What servers see of it follows from which runs have closed, and never from the bills. `journal/offers/paying.md` has the argument.

use std::time::Duration;

use gridlock_book::{Day, FirmTag, ReferenceTag, Side, normalise_firm_id, normalise_number};
use gridlock_protocol::{Account, Receipt, RunId};

use super::{Firm, pending::closed, send::Sent};
use crate::Error;
use crate::rules::{Bill, Change, Facts, Key, NoFigure, NoTransfers, Paying, Sheet, Transfers};

/// The pauses between questions about a closed run double from the first to the last.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];

/// Runs are paused once so many have closed, and none has been published for as many days.
const PAUSED_DAYS: u16 = 3;

/// A bill that the firm is about to pay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BillToPay {
    /// The supplier's id.
    pub counterparty: String,
    /// The supplier's number.
    pub number: String,
    /// What the firm's accounts have as open on it. Without this, its last files count.
    pub amount_cents: Option<u64>,
}

/// What [`Firm::pay`] is at.
pub enum PayProgress<'a> {
    /// A server has signed for the book without these bills.
    Receipt(&'a Receipt),
    /// That book is saved, but this run had closed before, and is not published yet.
    Waiting(RunId),
}

/// The outcome of [`Firm::pay`].
pub struct PaymentAdvice {
    /// Its last sending.
    pub sent: Sent,
    /// One for each bill, in their order.
    pub bills: Vec<LeftToPay>,
}

/// What is left of one bill.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeftToPay {
    /// No run can lower it any more.
    pub pay_cents: Result<u64, NoFigure>,
    /// When it was first taken out to be paid. What has been paid since is not taken off.
    pub since: Option<Day>,
}

impl BillToPay {
    /// That of its invoice.
    pub fn key(&self) -> Key {
        let partner = FirmTag::of(&normalise_firm_id(&self.counterparty));
        Key { side: Side::Payable, partner, number: ReferenceTag::of(&normalise_number(&self.number)).0 }
    }

    /// The change that takes these out. `booked_through` is the last run whose setoffs their amounts show.
    pub fn paying(bills: &[Self], booked_through: Option<RunId>) -> Paying {
        let bills = bills.iter().map(|it| Bill { key: it.key(), cents: it.amount_cents }).collect();
        Paying { bills, booked: booked_through, ..Paying::default() }
    }
}

impl Firm {
    /// Takes bills out for good, and says what is left to pay of each. `booked_through` is the last run whose setoffs
    /// their amounts show.
    ///
    /// It returns once five servers have signed for a book without them, and every run that had closed by then is
    /// published or abandoned, unless [runs are paused](Self::run_to_wait_for). That may take a night. If it fails or is dropped, pay nothing, and call it again.
    ///
    /// The figures are saved with the book, so every computer of the firm's gets the same, until files show less.
    pub async fn pay(
        &self,
        bills: &[BillToPay],
        booked_through: Option<RunId>,
        watch: impl FnMut(PayProgress),
    ) -> Result<PaymentAdvice, Error> {
        let paying = BillToPay::paying(bills, booked_through);
        let sent = self.take_out_to_pay(&paying, watch).await?;
        let bills = self.left_to_pay(&paying, Some(&sent.account))?;
        Ok(PaymentAdvice { sent, bills })
    }

    /// The sendings and the waits of [`Self::pay`]. For a payment run, [`Self::transfers`] then says what to pay.
    pub async fn take_out_to_pay(
        &self,
        paying: &Paying,
        mut watch: impl FnMut(PayProgress),
    ) -> Result<Sent, Error> {
        let firm = self.at_pace();
        firm.enqueue(Change::Pay(paying.clone()))?;
        let mut sent = firm.send_and_report(|receipt| watch(PayProgress::Receipt(receipt))).await?;
        if let Some(last) = firm.run_to_wait_for(&sent.account)? {
            watch(PayProgress::Waiting(last));
            firm.wait_through(last).await?;
            firm.enqueue(Change::Pay(paying.clone()))?;
            sent = firm.send_and_report(|receipt| watch(PayProgress::Receipt(receipt))).await?;
        }
        Ok(sent)
    }

    /// See [`Sheet::due_by`]. It goes by the queue too, and needs no network.
    pub fn due_by(&self, day: Day, request: u64) -> Result<Vec<Bill>, Error> {
        let applied = self.applied()?;
        Ok(applied.sheet.due_by(day, request, &applied.facts))
    }

    /// What the newest saved book has for a payment run's request. It needs no network, and stores nothing.
    pub fn transfers(
        &self,
        paying: &Paying,
        account: &Account,
    ) -> Result<Result<Transfers, NoTransfers>, Error> {
        // A change that waits may end a figure, and servers that were put back may hold a book with these bills again.
        if self.has_unsaved_changes()? || self.restored()?.is_some() {
            return Ok(Err(NoTransfers::Waits(NoFigure::NotSaved)));
        }
        let sheet = self.sheet_of(self.newest()?)?;
        Ok(sheet.transfers(paying, &self.facts_to_pay(&sheet, paying, Some(account))?))
    }

    /// The setoffs of all runs whose statements are here.
    pub fn all_setoffs(&self) -> Result<Facts, Error> {
        Ok(self.facts_after(RunId(0))?.0)
    }

    fn facts_to_pay(
        &self,
        sheet: &Sheet,
        paying: &Paying,
        account: Option<&Account>,
    ) -> Result<Facts, Error> {
        let published = self.gapless_through()?.unwrap_or_default();
        let reach =
            sheet.needs_runs_after(self.before_recent_runs(published)).min(paying.booked.unwrap_or_default());
        let (mut facts, last_day, _) = self.facts_after(reach)?;
        facts.is_paused = account.map_or(Ok(false), |it| self.is_paused(it))?;
        facts.at_stake = match account.filter(|it| it.published.unwrap_or_default() <= facts.published) {
            Some(account) => self.at_stake(account, &facts, last_day)?,
            None => None,
        };
        Ok(facts)
    }

    /// The figures that the newest saved book has for these bills. It needs no network, and stores nothing. The account
    /// is that of the last fetch or sending, if five servers agreed.
    pub fn left_to_pay(&self, paying: &Paying, account: Option<&Account>) -> Result<Vec<LeftToPay>, Error> {
        let sheet = self.sheet_of(self.newest()?)?;
        let facts = self.facts_to_pay(&sheet, paying, account)?;
        // A confirmation that waits in the queue will put its bill back, and files may end its figure.
        let queued = self.has_unsaved_changes()?.then(|| self.sheet()).transpose()?;
        // Servers that were put back may hold a book with these bills again.
        let is_restored = self.restored()?.is_some();
        let left = |(bill, pay_cents): (&Bill, Result<u64, NoFigure>)| {
            let since = |sheet: &Sheet| Some(sheet.rows.get(&bill.key)?.paid?.on);
            let figure = |sheet: &Sheet| Some(sheet.rows.get(&bill.key)?.paid?.figure);
            let is_overtaken = figure(&sheet).is_some_and(|saved| {
                queued.as_ref().is_some_and(|it| figure(it).is_none_or(|it| it.is_none() && saved.is_some()))
            });
            let is_unknown = account.is_none() && matches!(pay_cents, Err(NoFigure::WaitsForRun(_)));
            let pay_cents =
                if is_restored || is_overtaken || is_unknown { Err(NoFigure::NotSaved) } else { pay_cents };
            LeftToPay { pay_cents, since: since(&sheet).filter(|&day| day > Day(0)) }
        };
        Ok(paying.bills.iter().zip(sheet.left_to_pay(paying, &facts)).map(left).collect())
    }

    /// The last closed run, whichever bills it has, or servers would see that by the firm's asking again. If the runs
    /// are paused there is none, and only the bills that they may have get no figure.
    pub fn run_to_wait_for(&self, account: &Account) -> Result<Option<RunId>, Error> {
        Ok(if self.is_paused(account)? { None } else { closed(account).last() })
    }

    /// Servers know all that this rests on.
    pub(super) fn is_paused(&self, account: &Account) -> Result<bool, Error> {
        if closed(account).count() < PAUSED_DAYS.into() {
            return Ok(false);
        }
        let (_, last_day, _) =
            self.facts_after(RunId(account.published.unwrap_or_default().0.saturating_sub(1)))?;
        Ok(last_day.0.saturating_add(PAUSED_DAYS) <= self.today().0)
    }

    /// Asks at fixed pauses, until every closed run up to this one is published or abandoned.
    pub async fn wait_through(&self, last: RunId) -> Result<(), Error> {
        let [mut pause, longest] = PAUSES;
        loop {
            self.client.wait(pause).await;
            if closed(&self.account().await?).all(|run| run > last) {
                return Ok(());
            }
            pause = longest.min(2 * pause);
        }
    }
}
