//! Judges a long history. The truth is computed from the trade and the setoffs alone: what is outstanding of an
//! invoice is the sum of its changes, less every setoff so far.

mod grounds;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::bail;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;

use super::history::{Change, Event, FirmIndex, Invoice, Line, Statement, What, cutoff};
use crate::check::{Promise, Verdict, result};

/// An export counts for so many days from its date, unless the firm chooses fewer.
const OFFER_DAYS: u32 = 30;

type Amounts = BTreeMap<Invoice, i64>;

/// A book as it should be understood.
#[derive(Clone, Default)]
struct Book {
    /// For each invoice in the file, the sum of its changes when the file was written.
    traded: Amounts,
    /// The amounts in the file.
    rows: Amounts,
    /// For each invoice, the amounts by which its offer may be below what is outstanding.
    withheld: BTreeMap<Invoice, Vec<i64>>,
    booked_through: u32,
    said_booked_through: u32,
    /// Its firm has looked again, and found its amounts to be right.
    as_stated: bool,
    /// The last run that had been seen published when it was sent.
    published: u32,
    /// Those that its firm was told of.
    held_back: Vec<Invoice>,
    /// When the file was written.
    written: Timestamp,
    /// The run whose cutoff came first after the sending.
    first_run: u32,
    /// The last run of its last day.
    last_run: Option<u32>,
    /// By a restore.
    is_ended: bool,
}

impl fmt::Display for Book {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { booked_through, said_booked_through, first_run, .. } = self;
        write!(f, "book for run {first_run}, booked through {booked_through}, said {said_booked_through}")
    }
}

#[derive(Default)]
struct Checker {
    first_cutoff: Timestamp,
    expiry_runs: u32,
    retention_runs: u32,
    traded: Amounts,
    changes: BTreeMap<Invoice, Vec<(u32, Change, i64)>>,
    set_off: Amounts,
    published: u32,
    booked: BTreeMap<(FirmIndex, Invoice), i64>,
    stands_days: BTreeMap<FirmIndex, u32>,
    exports: BTreeMap<FirmIndex, Book>,
    books: BTreeMap<FirmIndex, Vec<Book>>,
    observed: BTreeMap<(u32, FirmIndex), Statement>,
    /// A wrong amount tends to stay wrong. It is reported once.
    reported: BTreeSet<(Promise, FirmIndex, Invoice)>,
    verdict: Verdict,
}

/// Checks a long history. It fails only if this is not a history at all.
pub fn check(events: &[Event]) -> anyhow::Result<Verdict> {
    let Some(&What::Founded { first_cutoff, expiry_runs, retention_runs }) =
        events.first().map(|event| &event.what)
    else {
        bail!("the history does not begin with a founding");
    };
    let mut checker = Checker { first_cutoff, expiry_runs, retention_runs, ..Checker::default() };
    events.iter().for_each(|event| checker.take(event));
    checker.verdict.violations.sort_by_key(|violation| violation.promise);
    Ok(checker.verdict)
}

impl Checker {
    fn take(&mut self, &Event { at, ref what }: &Event) {
        let open_run = (1..).find(|&run| at < cutoff(self.first_cutoff, run)).expect("runs go on");
        match *what {
            What::Founded { .. } | What::Note(_) | What::Asked { .. } => {}
            What::Chose { firm, stands_days } => drop(self.stands_days.insert(firm, stands_days)),
            What::Noticed { firm, to, run, date, ref setoffs } => self.noticed(firm, to, run, date, setoffs),
            What::Traded { invoice, change, cents } => {
                *self.traded.entry(invoice).or_default() += cents;
                self.changes.entry(invoice).or_default().push((open_run, change, cents));
            }
            What::Booked { firm, through, ref payments } => self.booked(firm, through, payments),
            What::Exported { firm, booked_through, ref rows } => {
                let traded = rows.iter().map(|&(invoice, _)| (invoice, amount(&self.traded, invoice)));
                let rows = rows.iter().copied().collect();
                self.exports.insert(
                    firm,
                    Book { traded: traded.collect(), rows, booked_through, written: at, ..Book::default() },
                );
            }
            What::Saved { firm, said_booked_through, as_stated, run, ref servers, ref held_back } => {
                self.verdict.saved += 1;
                self.verdict.require(BTreeSet::from_iter(servers).len() >= 5, Promise::FiveReceipts, || {
                    format!("firm {firm}'s book of {at} has receipts from {servers:?}")
                });
                self.verdict.require(run == open_run, Promise::RightBook, || {
                    format!("firm {firm}'s book, sent at {at}, is for run {run} and not {open_run}")
                });
                let export = self.exports.get(&firm).cloned().unwrap_or_default();
                let age = (self.date_of(open_run) - export.written.to_zoned(TimeZone::UTC).date()).get_days();
                let days = self.stands_days.get(&firm).copied().unwrap_or(OFFER_DAYS);
                let last_run = Some((open_run + days).saturating_sub(age as u32));
                let held_back = held_back.clone();
                let book = Book {
                    published: self.published,
                    as_stated,
                    said_booked_through,
                    held_back,
                    first_run: open_run,
                    last_run,
                    ..export
                };
                self.books.entry(firm).or_default().push(book);
                self.check_grounds(firm);
            }
            What::Blocked { firm, ref error } => {
                self.verdict
                    .require(false, Promise::NeverBlocked, || format!("firm {firm} at {at}: {error}"));
            }
            What::Read { firm, ref statement } => self.read(firm, statement, open_run),
            What::Observed { firm, ref statement } => {
                self.observed.insert((statement.run, firm), statement.clone());
                self.read(firm, statement, open_run);
            }
            What::Published { run } => self.published(run),
            What::Calendar { server, open_run: said, next_cutoff } => {
                self.verdict.answers += 1;
                self.verdict.require(said <= open_run, Promise::OnTime, || {
                    format!("at {at} server {server} has closed run {open_run}")
                });
                let is_right = next_cutoff == Some(cutoff(self.first_cutoff, open_run)) && said >= open_run;
                self.verdict.require(is_right, Promise::RightCalendar, || {
                    format!("at {at} server {server} says that run {said} closes at {next_cutoff:?}")
                });
            }
            What::Outage { published } => {
                self.verdict.require(published + 1 < open_run, Promise::PausesWithoutFive, || {
                    format!("run {published} was published by four servers")
                });
            }
            What::Restored { last_published, first_run, .. } => {
                self.verdict.require(first_run > last_published, Promise::OneResult, || {
                    format!(
                        "after a restore run {first_run} is open, and {last_published} had been published"
                    )
                });
                self.books.values_mut().flatten().for_each(|book| book.is_ended = true);
            }
            What::Failed(ref error) => {
                self.verdict.require(false, Promise::GoesOn, || format!("at {at}: {error}"))
            }
        }
    }

    /// No run of these histories goes on past midnight.
    fn date_of(&self, run: u32) -> Date {
        cutoff(self.first_cutoff, run).to_zoned(TimeZone::UTC).date()
    }

    fn noticed(
        &mut self,
        firm: FirmIndex,
        to: FirmIndex,
        run: u32,
        date: Date,
        setoffs: &BTreeMap<u32, i64>,
    ) {
        self.verdict.notices += 1;
        let theirs = self.observed.get(&(run, to)).into_iter().flat_map(|statement| &statement.lines);
        let theirs = theirs.filter(|line| line.invoice.other_than(to) == firm && line.setoff_cents != 0);
        let due = BTreeMap::from_iter(theirs.map(|line| (line.invoice.number, line.setoff_cents)));
        self.verdict.require((date, setoffs) == (self.date_of(run), &due), Promise::TrueNotice, || {
            format!(
                "firm {firm}'s notice of run {run} says {setoffs:?} on {date}; firm {to} was told {due:?}"
            )
        });
    }

    fn booked(&mut self, firm: FirmIndex, through: u32, payments: &[(Invoice, i64)]) {
        for &(invoice, cents) in payments {
            *self.booked.entry((firm, invoice)).or_default() += cents;
        }
        let own: Vec<_> =
            self.traded.keys().copied().filter(|invoice| invoice.firms().contains(&firm)).collect();
        for invoice in own {
            let booked = self.booked.get(&(firm, invoice)).copied().unwrap_or(0);
            let set_off = amount(&self.set_off, invoice);
            self.require(booked == set_off, Promise::AllShown, (firm, invoice), || {
                format!("after run {through} it has been shown {booked} of setoffs of {set_off}")
            });
        }
    }

    fn read(&mut self, firm: FirmIndex, statement: &Statement, open_run: u32) {
        let Statement { run, summed_from, date, ref lines } = *statement;
        self.verdict.answers += 1;
        self.verdict.require(run < open_run, Promise::Atomic, || {
            format!("firm {firm} read run {run} before its cutoff")
        });
        if summed_from.is_some() {
            // A sum of erased statements is judged by what the firm has booked afterwards.
            return;
        }
        let due = self.date_of(run);
        self.verdict.require(date == due, Promise::TrueDate, || {
            format!("firm {firm}'s statement of run {run}, which was on {due}, is dated {date}")
        });
        let sorted = |lines: &[Line]| BTreeMap::from_iter(lines.iter().map(|line| (line.invoice, *line)));
        let first = self.observed.get(&(run, firm)).map(|first| sorted(&first.lines));
        self.verdict.require(first == Some(sorted(lines)), Promise::OneResult, || {
            let differs =
                |line: &&Line| first.as_ref().and_then(|first| first.get(&line.invoice)) != Some(line);
            let line = lines.iter().find(differs);
            format!("firm {firm}'s statement of run {run} is not what it was on the night: {line:?}")
        });
    }

    fn book_in(&self, firm: FirmIndex, run: u32) -> Option<&Book> {
        let newest = self.books.get(&firm)?.iter().rfind(|book| book.first_run <= run);
        newest.filter(|book| run < book.first_run + self.expiry_runs && !book.is_ended)
    }

    /// What was traded when the book's file was written, less every setoff so far.
    fn outstanding(&self, book: &Book, invoice: Invoice) -> i64 {
        (amount(&book.traded, invoice) - amount(&self.set_off, invoice)).max(0)
    }

    fn published(&mut self, run: u32) {
        let mut stated = result::Lines::new();
        for firm in self.books.keys().copied().collect::<Vec<_>>() {
            let book = self.book_in(firm, run).cloned();
            let lines = self.observed.get(&(run, firm)).map(|statement| statement.lines.clone());
            self.verdict.require(book.is_none() || lines.is_some(), Promise::NeverLost, || {
                format!("firm {firm} has a book in run {run}, and no statement")
            });
            if let Some(lines) = lines {
                let book = book.unwrap_or_default();
                self.statement(firm, run, &book, &lines);
                if book.last_run.is_none_or(|last| run <= last) {
                    // An amount below zero has been reported.
                    let cents =
                        |line: &Line| (line.open_cents.max(0) as u64, line.setoff_cents.max(0) as u64);
                    stated.extend(lines.iter().map(|line| ((line.invoice, firm), cents(line))));
                } else {
                    self.verdict.require(
                        lines.iter().all(|line| line.setoff_cents == 0),
                        Promise::LastDay,
                        || format!("firm {firm} has setoffs in run {run}, after {:?}", book.last_run),
                    );
                }
            }
        }
        for (&(invoice, _), &(_, setoff)) in stated.iter().filter(|((it, firm), _)| *firm == it.debtor) {
            *self.set_off.entry(invoice).or_default() += setoff as i64;
        }
        result::check(run.into(), &stated, false, &mut self.verdict);
        self.published = run;
        Vec::from_iter(self.books.keys().copied()).into_iter().for_each(|firm| self.check_grounds(firm));
    }

    /// Checks one firm's statement against the book that should be in force, before the run's setoffs count.
    fn statement(&mut self, firm: FirmIndex, run: u32, book: &Book, lines: &[Line]) {
        let mut net_cents = 0;
        for &Line { invoice, open_cents, setoff_cents, remainder_cents } in lines {
            let whose = (firm, invoice);
            net_cents += if firm == invoice.debtor { setoff_cents } else { -setoff_cents };
            let is_own = self.traded.contains_key(&invoice) && invoice.firms().contains(&firm);
            self.require(is_own, Promise::OwnSliceOnly, whose, || format!("run {run} lists it"));
            self.require(book.traded.contains_key(&invoice), Promise::RightBook, whose, || {
                format!(
                    "run {run} sets off {setoff_cents} of it, but it is in no book sent before the cutoff"
                )
            });
            self.require((0..=open_cents).contains(&setoff_cents), Promise::WithinInvoice, whose, || {
                format!("run {run} sets off {setoff_cents} of {open_cents}")
            });
            self.require(remainder_cents == open_cents - setoff_cents, Promise::TrueStatement, whose, || {
                format!("run {run} leaves {remainder_cents} of {open_cents} after {setoff_cents}")
            });
            let traded = book.traded.get(&invoice).copied().unwrap_or(amount(&self.traded, invoice));
            let total = amount(&self.set_off, invoice) + setoff_cents;
            self.require(setoff_cents == 0 || total <= traded, Promise::NoCentTwice, whose, || {
                format!("run {run} brings its setoffs to {total}, of {traded} ({book})")
            });
        }
        for &invoice in book.traded.keys() {
            let outstanding = self.outstanding(book, invoice);
            let stated: i64 =
                lines.iter().filter(|line| line.invoice == invoice).map(|line| line.open_cents).sum();
            self.require(
                self.allowed(book, invoice).contains(&stated),
                Promise::TrueStatement,
                (firm, invoice),
                || format!("run {run} says that {stated} is outstanding, and {outstanding} is ({book})"),
            );
        }
        self.verdict.require(net_cents == 0, Promise::Balanced, || {
            format!("run {run} moves firm {firm}'s net position by {net_cents}")
        });
    }

    /// Reports a violation, unless it is known already, with the invoice's whole account.
    fn require(
        &mut self,
        holds: bool,
        promise: Promise,
        (firm, invoice): (FirmIndex, Invoice),
        evidence: impl FnOnce() -> String,
    ) {
        if holds || !self.reported.insert((promise, firm, invoice)) {
            return;
        }
        let changes = self.changes.get(&invoice).into_iter().flatten();
        let mut account: Vec<_> =
            changes.map(|(run, change, cents)| (*run, format!("{change:?} {cents} before {run}"))).collect();
        for (&(run, _), statement) in self.observed.iter().filter(|((_, firm), _)| *firm == invoice.debtor) {
            let lines =
                statement.lines.iter().filter(|line| line.invoice == invoice && line.setoff_cents != 0);
            account.extend(lines.map(|line| (run, format!("set off {} in {run}", line.setoff_cents))));
        }
        account.sort_by_key(|&(run, _)| run);
        let account: Vec<_> = account.into_iter().map(|(_, entry)| entry).collect();
        self.verdict.require(false, promise, || {
            format!("firm {firm}, {invoice}: {}. [{}]", evidence(), account.join(", "))
        });
    }
}

fn amount(amounts: &Amounts, invoice: Invoice) -> i64 {
    amounts.get(&invoice).copied().unwrap_or(0)
}
