//! The bills that a firm is about to pay: reading them from its files, and saying why one has no figure.

use anyhow::{Result, bail, ensure};
use gridlock_book::{Day, Side};
use gridlock_bookkeeping::{Import, Item, OutsideBill, Problem, Severity, one_line};
use gridlock_client::BillToPay;
use gridlock_client::rules::{Change, Files, NoFigure};
use gridlock_protocol::{Digest, day_of};

use crate::failure::Failure;
use crate::reading::{self, Given};
use crate::report::count;
use crate::session::Session;

impl Session {
    /// Figures rest on the book, so there are none unless that has all that the firm knows.
    pub fn book_lacks_files(&self) -> Result<bool> {
        Ok(self.has_unsent_files() || self.firm.sheet()?.lacks_files())
    }

    /// For files that are given to pay by.
    pub fn import_to_pay(&self, given: &Given) -> Result<Import> {
        let mut import = self.import(&given.sources)?;
        import.findings.retain(|it| !matches!(it.problem, Problem::NotEnrolled(_)));
        Ok(import)
    }

    /// Puts in the queue what those files say to lower a debt, and gives the last run that is booked. A row that cannot
    /// be read may be any bill, so nothing is taken out beside one.
    pub fn take_in_to_pay(
        &self,
        given: &Given,
        import: &Import,
        booked_through: Option<u64>,
    ) -> Result<Option<u64>> {
        if let errors @ 1.. = import.count(Severity::Error) {
            let (errors, first) = (count(errors, "thing"), &import.findings[0]);
            bail!(Failure::new(
                "findings",
                format!("nothing was taken out, so pay nothing: {errors} to put right. {first}")
            ));
        }
        if let Some((row, said)) = import.booked_through.zip(booked_through).filter(|(row, said)| row != said)
        {
            let message = format!(
                "nothing was taken out: a row says that run {row} is the last booked, and you say {said}"
            );
            bail!(Failure::new("say_what_is_booked", message));
        }
        let files = reading::files(&self.firm, given, import, None);
        if let Some(name) = files.superseded().first() {
            let message =
                format!("nothing was taken out: a newer table has taken the place of {name}. Leave that out");
            bail!(Failure::new("old_files", message));
        }
        // A table of bills to pay is no list of all that is open.
        if let Some(files) = (Files { exports: Vec::new(), ..files }).only_what_they_close_or_lack(|_| false)
        {
            self.firm.enqueue(Change::Files(files))?;
        }
        Ok(booked_through.or(import.booked_through))
    }
}

pub fn unsent_files() -> Failure {
    Failure::new(
        "old_files",
        "nothing was taken out: your newest files are not sent, or not all of them were taken. Send them first",
    )
}

/// Each with the name of its firm. It fails if sound files have none.
pub fn bills_in(import: &Import) -> Result<Vec<(BillToPay, &str)>> {
    // An e-invoice shows no setoff, whatever is booked.
    let bill = |Item { invoice, is_as_issued, .. }: &Item| BillToPay {
        counterparty: invoice.counterparty.clone(),
        number: invoice.number.clone(),
        amount_cents: (!is_as_issued).then_some(invoice.amount_cents),
    };
    let payables = import.items.iter().filter(|it| it.invoice.side == Side::Payable);
    let bills = Vec::from_iter(payables.map(|it| (bill(it), &*it.invoice.name)));
    let has_errors = import.count(Severity::Error) > 0;
    ensure!(has_errors || !bills.is_empty(), Failure::new("no_invoices", "those files have no bill to pay"));
    Ok(bills)
}

/// See [`Sheet::outside_digest`](gridlock_client::rules::Sheet::outside_digest).
pub fn digest(bills: &[OutsideBill]) -> u32 {
    let hash = |it| reading::short(Digest::of("gridlock v5 outside bill", it)) as u32;
    bills.iter().map(hash).fold(0, u32::wrapping_add)
}

/// One without any date counts as due.
pub fn due_day(bill: &OutsideBill) -> Day {
    bill.due.as_deref().and_then(|it| it.parse().ok()).map_or(Day(0), day_of)
}

pub fn name(bill: &BillToPay) -> String {
    format!("bill {} from {}", one_line(&bill.number), one_line(&bill.counterparty))
}

/// What a person can do about it.
pub fn remedy(why: NoFigure) -> String {
    match why {
        NoFigure::NotSaved => "Repeat this command".into(),
        NoFigure::WaitsForRun(_) => "Ask again once that is published or abandoned".into(),
        NoFigure::NotListed => "Give what your accounts have as open on it as --open, with --booked-through".into(),
        NoFigure::HeldBack(hold) if hold.needs_open => "If any of it is open, `confirm` it by its number, with --open".into(),
        NoFigure::HeldBack(_) => "If it is open and has been sent, `confirm` it by its number".into(),
        NoFigure::OldFiles => "Send them, and repeat this".into(),
        NoFigure::AboveFiles(_) => "Send your open invoices, and ask for no more than they have".into(),
        NoFigure::HasAPayDay => "If a run is to pay it, take its pay day back".into(),
        NoFigure::UnallocatedCredit => "Allocate that in your accounts and send them, or `pay` the bill by its number, with --open".into(),
        NoFigure::PartSetOff => "Book those setoffs, and ask again for what is to be paid".into(),
        NoFigure::LowerSince => {
            "Give what is open on it now as --open, with --booked-through. If that is no less, first run `withdraw --undo` with its number".into()
        }
        NoFigure::SayWhatIsBooked(_) | NoFigure::NotPublished(_) => {
            "Give the last run that you have booked, or 0, as --booked-through".into()
        }
        NoFigure::MissingStatement(run) => {
            format!("Agree its amount with that firm, and give that with --booked-through {run} or later")
        }
        NoFigure::SetOffElsewhere(run) => {
            format!("Book that run, and give the amount that is then open with --booked-through {run} or later")
        }
        NoFigure::AboveRemainder { .. } => {
            "Check its amount and what you have booked. If it was raised, give its amount without the raise, and pay that on top".into()
        }
        NoFigure::InPaymentRun(run) => {
            format!("If the bank has refused that file, run `pay --cancel {run}`. If more is open, `confirm` it by its number")
        }
        NoFigure::PaidBefore | NoFigure::Withdrawn => "If it is open and undisputed, `confirm` it by its number".into(),
        NoFigure::MissingMarks => "Check your bank account and your partners' notices, and `confirm` it by its number. If you have not sent it, run `confirm --all`".into(),
        NoFigure::Collected => "If you are to transfer it all the same, `pay` it by its number, with --open, or answer the note that `check` gives".into(),
        NoFigure::CreditTaken => "Book the earlier payments, send your open invoices and make the proposal anew, or `pay` it by its number".into(),
        NoFigure::TooLate => "The next payment run can take it".into(),
    }
}
