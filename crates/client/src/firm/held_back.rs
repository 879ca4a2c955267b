//! Why an invoice is held back, in words. They give the facts, and each program adds its own way to confirm.

use std::fmt;

use gridlock_book::Invoice;
use gridlock_protocol::{RunId, date_of};

use crate::rules::{Doubt, Hold, REMAINDER_RUNS, Reason};

/// An invoice that offers less than it shows, and why. Its display gives the facts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldBack {
    /// As it is listed.
    pub invoice: Invoice,
    /// The run that it concerns, or 0.
    pub run: RunId,
    /// Why.
    pub reason: Reason,
    /// The weightiest of its doubts.
    pub doubt: Option<Doubt>,
    needs_open: bool,
}

impl HeldBack {
    pub(super) fn new(invoice: &Invoice, Hold { reason, run, doubt, needs_open }: Hold) -> Self {
        Self { invoice: invoice.clone(), run, reason, doubt, needs_open }
    }

    pub(super) fn needs_telling(&self) -> bool {
        self.reason != Reason::NotDue
    }

    /// Whether only a confirmation with an amount lifts it.
    pub fn needs_open(&self) -> bool {
        self.needs_open
    }

    fn hold(&self) -> Hold {
        Hold { reason: self.reason, run: self.run, doubt: self.doubt, needs_open: self.needs_open }
    }
}

impl fmt::Display for HeldBack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Invoice { number, counterparty, name, .. } = &self.invoice;
        write!(
            f,
            "invoice {number} with {} {}",
            if name.is_empty() { counterparty } else { name },
            self.hold()
        )
    }
}

/// What follows the name of its invoice.
impl fmt::Display for Hold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { run, reason, doubt, .. } = self;
        match reason {
            Reason::Withdrawn => write!(f, "was withdrawn, and is still in your files"),
            Reason::Paid => write!(f, "was taken out to be paid, and is still in your files"),
            Reason::Closed => write!(
                f,
                "counts as paid, since a payment or a row names it, or its e-invoice was away from your files or is as \
                 old as paid ones that have long left them"
            ),
            Reason::Credited => write!(f, "is named by a credit note or a correction"),
            Reason::PartlySettled => match doubt {
                Some(doubt @ Doubt::Payment { .. }) => describe(*doubt, f),
                _ => write!(
                    f,
                    "is named by a payment, a credit note or a correction, which may leave some of it open"
                ),
            },
            Reason::AwaitsFiles if *doubt == Some(Doubt::CameOverdue) => describe(Doubt::CameOverdue, f),
            Reason::AwaitsFiles => write!(
                f,
                "may have been paid since you last said that it is open: it was out, is past its due date or pay day, \
                 or that was too long ago"
            ),
            Reason::DoesNotAddUp => describe(doubt.unwrap_or(Doubt::Inherited), f),
            Reason::MayBeBooked => write!(
                f,
                "has fallen since run {run}, which set some of it off and is not known to be booked. Book that run, and \
                 say so when you send"
            ),
            Reason::BilledAnew => describe(Doubt::BilledAnew, f),
            Reason::PaidUnderAnotherId => describe(Doubt::AnotherId, f),
            Reason::MissingMarks => write!(
                f,
                "may have been paid, withdrawn, given a pay day or credited in a book that is lost or had no room for that. \
                 Repeat those that you gave"
            ),
            Reason::Raised => write!(
                f,
                "shows more than run {run} left of it, so it offers only that remainder for {REMAINDER_RUNS} runs. Check \
                 that you have booked that run"
            ),
            Reason::Shortfall if run.0 == 0 => write!(
                f,
                "is kept out to cover a credit with that firm. Allocate the credit in your accounts, and export again"
            ),
            Reason::Shortfall => write!(
                f,
                "is kept out to cover what run {run} has or may set off on an invoice that has gone, shrunk or been \
                 credited. Book that run once it is published, and say so when you send"
            ),
            Reason::MissingStatement => write!(
                f,
                "may have been set off in runs up to {run}, whose statements are erased or unreadable. Agree the open \
                 amounts with your partners, and send them from your accounts as booked through run {run} or later"
            ),
            Reason::NotDue => write!(f, "is kept out until it is nearly due, as you have chosen"),
            Reason::MissingBook => write!(
                f,
                "may be set off in run {run} by a book from another computer. Send again when that run is published"
            ),
        }
    }
}

fn describe(doubt: Doubt, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let amount = |cents: u64| format!("{}.{:02}", cents / 100, cents % 100);
    let over = |cents: Option<u64>| cents.map_or(String::new(), |it| format!(" over {}", amount(it)));
    match doubt {
        Doubt::WentThroughPay => write!(
            f,
            "may have gone through `pay` before you sent it. Your book cannot keep the details of all such bills"
        ),
        Doubt::RestOfARun(run) => write!(
            f,
            "was paid in part by payment run {run}, and your export shows less since. That may be another payment, a \
             credit or a setoff: see that the run's payment is taken off"
        ),
        Doubt::Note { day, cents } => write!(
            f,
            "may be credited or billed anew: a credit note or correction of {}{} fits no open invoice with that firm. \
             Take off what was paid, credited or set off under any number",
            date_of(day),
            over(cents)
        ),
        Doubt::LateSetoff(run) => write!(
            f,
            "may be open for less: run {run} set off another invoice with that firm, which had been paid or credited"
        ),
        Doubt::LowerSince => {
            write!(f, "is missing or lower in later files, which were not taken. Send those again")
        }
        Doubt::Payment { day, cents, .. } => {
            write!(f, "may be paid: a payment of {}{} fits no open invoice", date_of(day), over(cents))
        }
        Doubt::Unread(day) => {
            write!(f, "may be paid or credited: a document of {} was not understood", date_of(day))
        }
        Doubt::UnclearRow => {
            write!(f, "may be paid or credited: its export has a row that is not understood")
        }
        Doubt::Risen { from_cents: 0 } => {
            write!(f, "had left your export and is back, so this may be an old copy")
        }
        Doubt::Risen { from_cents } => {
            write!(f, "stood at {} in an earlier export, so this one may be an old copy", amount(from_cents))
        }
        Doubt::NotItsRemainder { run, left_cents } => write!(
            f,
            "does not stand at the {} that run {run} left of it. Check which runs you have booked",
            amount(left_cents)
        ),
        Doubt::Beside => write!(f, "waits for another invoice with that firm, whose amount does not add up"),
        Doubt::StillListed => {
            write!(f, "was named by a payment or a credit note, and your export shows no less since")
        }
        Doubt::CreditGone => {
            write!(f, "may have been paid by a credit that has left your export unallocated")
        }
        Doubt::CreditAway { cents } => {
            write!(
                f,
                "may have been paid by credits{} in an export that is no longer sent",
                over(Some(cents))
            )
        }
        Doubt::OldList => write!(
            f,
            "is from an export that may be out of date: that ends before the last, or a newer one for its side lies \
             beside it"
        ),
        Doubt::LeftTheList => write!(f, "has left your export, and its e-invoice would not show a payment"),
        Doubt::PaidLikeItsSetoff(run) => {
            write!(f, "may have fallen by a payment of just what run {run} set off, and not by booking that")
        }
        Doubt::BilledAnew => {
            write!(
                f,
                "has the amount of an earlier invoice with that firm, or the date of a paid one, and may bill the same debt again"
            )
        }
        Doubt::AnotherId => {
            write!(
                f,
                "has the number of a paid or withdrawn invoice with another id, which may be the same firm's"
            )
        }
        Doubt::CameOverdue => {
            write!(f, "was overdue when its e-invoice was first found, so it may have been paid")
        }
        Doubt::Unexplained => write!(f, "has an e-invoice whose amounts do not add up"),
        Doubt::Ordered => {
            write!(f, "has a payment that your ledger has ordered. Give that payment's file to `pay`")
        }
        Doubt::NoRecord => write!(
            f,
            "may be among earlier payments that this computer lacks. Copy the folder `payments` from the one that made them, or check your bank account"
        ),
        Doubt::Inherited => write!(f, "was in doubt before this program was upgraded"),
    }
}
