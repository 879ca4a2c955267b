//! Until when each invoice takes part, and why one did not.

use std::collections::HashMap;

use anyhow::Result;
use gridlock_book::{Day, Entry, Invoice, Line, Told};
use gridlock_bookkeeping::Reason;
use gridlock_client::{Choices, Firm, Listed, Statement};
use gridlock_protocol::{BookId, date_of, day_of};
use jiff::civil::Date;
use serde::Serialize;

/// The invoices of one book, as they were sent.
pub struct Sent {
    list: HashMap<Entry, Listed>,
    choices: Choices,
}

/// The invoice, whatever its amount.
pub fn identity(invoice: &Invoice) -> Entry {
    Entry { amount_cents: 0, ..invoice.entry() }
}

impl Sent {
    pub fn of(firm: &Firm, book: BookId) -> Result<Self> {
        let (list, choices) = firm.sent_as(book)?;
        Ok(Self {
            list: list.into_iter().map(|listed| (identity(&listed.invoice), listed)).collect(),
            choices,
        })
    }

    /// The newest book that was saved.
    pub fn newest(firm: &Firm) -> Result<Option<Self>> {
        firm.saved_book()?.map(|book| Self::of(firm, book)).transpose()
    }

    /// Unless it stays for as long as the book does.
    pub fn last_day(&self, invoice: &Invoice) -> Option<Day> {
        self.list
            .get(&identity(invoice))
            .map(|listed| self.choices.last_day_of_listed(listed))
            .filter(|&day| day < Day::LAST)
    }

    pub fn outlook(&self, today: Day) -> Outlook {
        let last_days = self.list.values().map(|listed| self.choices.last_day_of_listed(listed));
        let (gone, staying): (Vec<_>, Vec<_>) = last_days.partition(|&day| day < today);
        let until = staying.into_iter().max().filter(|&day| day < Day::LAST);
        Outlook { dropped_out: gone.len(), until: until.map(date_of) }
    }
}

/// What is left of a book.
#[derive(Serialize)]
pub struct Outlook {
    /// The invoices whose last day has passed.
    dropped_out: usize,
    /// The last day of the others, if all have one.
    until: Option<Date>,
}

impl Outlook {
    pub fn sentences(&self) -> Vec<String> {
        let gone = match self.dropped_out {
            0 => None,
            1 => Some(
                "1 invoice has dropped out. Only a run whose cutoff was before today can still set it off."
                    .to_owned(),
            ),
            count => Some(format!(
                "{count} invoices have dropped out. Only a run whose cutoff was before today can still set them off."
            )),
        };
        let until = self
            .until
            .map(|day| format!("Nothing is set off after {day}, unless you send your open invoices again."));
        gone.into_iter().chain(until).collect()
    }
}

/// Gives the reasons in one statement.
pub struct Explanations {
    sent: Sent,
    /// The run's date, unless the statement is a sum over several.
    day: Option<Day>,
    /// Whether the firm has asked for reasons, under a charter that gives them. Otherwise being told nothing is no news.
    expects_reasons: bool,
}

impl Explanations {
    pub fn of(firm: &Firm, statement: &Statement) -> Result<Self> {
        let (sent, date) =
            (Sent::of(firm, statement.book)?, firm.publication(statement.run)?.date(firm.charter()));
        let expects_reasons =
            sent.choices.tells_partners && firm.charter().terms_of(statement.run).gives_reasons;
        Ok(Self { sent, day: statement.summed_from.is_none().then(|| day_of(date)), expects_reasons })
    }

    pub fn reason(&self, invoice: &Invoice, line: Line) -> Option<Reason> {
        let day = self.day.filter(|_| line.open_cents > 0)?;
        match line.told {
            Told::Matched => Some(Reason::Matched),
            Told::AmountDiffers => Some(Reason::AmountDiffers),
            Told::Nothing if self.sent.last_day(invoice).is_some_and(|last| last < day) => {
                Some(Reason::DroppedOut)
            }
            Told::Nothing if line.setoff_cents > 0 => self.expects_reasons.then_some(Reason::Matched),
            Told::Nothing => self.expects_reasons.then_some(Reason::NotFound),
        }
    }
}
