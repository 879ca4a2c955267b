//! Until when each invoice takes part, and why one did not.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use gridlock_book::{Day, Invoice, Line, Told};
use gridlock_bookkeeping::Reason;
use gridlock_client::rules::{Change, Choosing, Key};
use gridlock_client::{Firm, Statement};
use gridlock_protocol::{BookId, date_of, day_of};
use jiff::civil::Date;
use serde::Serialize;

use crate::failure::Failure;
use crate::session::Session;

impl Session {
    /// Puts new choices in the queue, unless they would leave a bill no day on which to take part.
    pub fn choose(&self, choosing: Choosing, due_within: Option<Option<u16>>) -> Result<()> {
        let sheet = self.firm.sheet()?;
        let limits =
            due_within.unwrap_or(sheet.due_within_days).zip(choosing.over(sheet.choices).days_before_paying);
        if let Some((within, before)) = limits.filter(|(within, before)| within <= before) {
            let message = format!(
                "a bill that waits until {within} days before it is due, and drops out {before} before, would never take part"
            );
            bail!(Failure::new("bad_setting", message));
        }
        if choosing != Choosing::default() || due_within.is_none() {
            self.firm.enqueue(Change::Choose(choosing))?;
        }
        Ok(due_within.map_or(Ok(()), |days| self.firm.enqueue(Change::DueWithin(days)))?)
    }

    /// Refuses a day that cannot be stored, and one so long ago that it would keep nothing out.
    pub fn pay_day(&self, date: Date) -> Result<Day> {
        let day = day_of(date);
        let margin = self.firm.choices()?.days_before_paying.unwrap_or(0).max(1);
        let past = format!(
            "the pay day {date} has passed. Check its year, or withdraw the invoice if it was paid then"
        );
        ensure!(day.0.saturating_add(margin) >= self.firm.today().0, Failure::new("bad_setting", past));
        let distant = format!("the pay day {date} is too far ahead. Check its year");
        ensure!(date_of(day) == date, Failure::new("bad_setting", distant));
        Ok(day)
    }
}

/// What is left of a book.
#[derive(Serialize)]
pub struct Outlook {
    /// All that are open.
    #[serde(skip)]
    pub invoices: usize,
    /// The invoices whose last day has passed.
    dropped_out: usize,
    /// The last day of the others.
    until: Option<Date>,
}

impl Outlook {
    pub fn of(firm: &Firm, book: BookId) -> Result<Self> {
        let today = firm.today();
        let mut all = Vec::new();
        firm.visit_sent(book, |_, _, last_day| all.push(last_day))?;
        let last_days = || all.iter().flatten().copied();
        let until = last_days().filter(|&day| day >= today).max().map(date_of);
        Ok(Self { invoices: all.len(), dropped_out: last_days().filter(|&day| day < today).count(), until })
    }

    /// Whether it has invoices, and none of them takes part any more.
    pub fn has_run_out(&self) -> bool {
        self.dropped_out > 0 && self.until.is_none()
    }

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
    last_days: HashMap<Key, Day>,
    /// The run's date, unless the statement is a sum over several.
    day: Option<Day>,
    /// Whether the firm has asked for reasons, under a charter that gives them. Otherwise being told nothing is no news.
    expects_reasons: bool,
}

impl Explanations {
    pub fn of(firm: &Firm, statement: &Statement) -> Result<Self> {
        let (list, choices) = firm.sent_as(statement.book)?;
        let date = firm.publication(statement.run)?.date(firm.charter());
        Ok(Self {
            last_days: list.iter().filter_map(|it| Some((Key::of(&it.invoice), it.last_day?))).collect(),
            day: statement.summed_from.is_none().then(|| day_of(date)),
            expects_reasons: choices.tells_partners && firm.charter().terms_of(statement.run).gives_reasons,
        })
    }

    pub fn reason(&self, invoice: &Invoice, line: Line) -> Option<Reason> {
        let day = self.day.filter(|_| line.open_cents > 0)?;
        match line.told {
            Told::Matched => Some(Reason::Matched),
            Told::Cash => None,
            Told::AmountDiffers => Some(Reason::AmountDiffers),
            Told::Nothing if self.last_days.get(&Key::of(invoice)).is_some_and(|&last| last < day) => {
                Some(Reason::DroppedOut)
            }
            Told::Nothing if line.setoff_cents > 0 => self.expects_reasons.then_some(Reason::Matched),
            Told::Nothing => self.expects_reasons.then_some(Reason::NotFound),
        }
    }
}
