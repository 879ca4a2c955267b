//! Each run's setoffs, kept beside its statement, so that a sending opens no old book.
//!
//! Statements give running totals, so the latest statement of a book makes up for any earlier ones that were erased
//! unseen. Its book adds what its sender knew. Those setoffs are presented as a statement of their own, a *sum*, so that
//! the firm can book them.

use std::collections::{BTreeMap, HashMap};

use gridlock_book::{Day, FirmTag, Invoice, Line};
use gridlock_protocol::{BookId, Invalid, RunId, day_of};
use serde::{Deserialize, Serialize};

use super::Firm;
use crate::Error;
use crate::backup::{OpenBook, Total};
use crate::directory::SETOFFS;
use crate::rules::{Facts, Key, Missing, Setoff, cash_line, net_lines, parse_day};

const SUM: &str = "sum";

/// What one run set off, or the erased runs that end with it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RunSetoffs {
    /// The run's date, or that of the next statement.
    pub day: Day,
    pub lines: Vec<(Key, Setoff)>,
    /// Their firms' ids.
    pub partners: BTreeMap<FirmTag, String>,
    /// Of a sum: the first run that it may cover, and the invoice of each line.
    pub sum: Option<(RunId, Vec<Invoice>)>,
}

impl Setoff {
    fn as_line(self) -> gridlock_book::Line {
        let open_cents = self.cents.saturating_add(self.left_cents);
        gridlock_book::Line { open_cents, setoff_cents: self.cents, told: gridlock_book::Told::Nothing }
    }
}

impl RunSetoffs {
    fn add(&mut self, key: Key, invoice: &Invoice, run: RunId, cents: u64, left_cents: u64) {
        self.lines.push((key, Setoff { run, cents, left_cents, issued: parse_day(&invoice.issued) }));
        self.partners.entry(key.partner).or_insert_with(|| invoice.counterparty.clone());
    }

    /// With one net line for a deposit and its room. The files have both, as the servers count them.
    fn netted(mut self, run: RunId) -> Self {
        if let Some((_, invoices)) = &mut self.sum {
            let mut lines = self.lines.iter();
            invoices.retain(|_| lines.next().is_none_or(|(key, _)| !key.is_cash()));
        }
        let cash = self.lines.extract_if(.., |(key, _)| key.is_cash()).map(|(key, it)| (key, it.cents));
        for (key, cents) in Vec::from_iter(net_lines(cash)) {
            self.lines.push((key, Setoff { run, cents, left_cents: 0, issued: None }));
            if let Some((_, invoices)) = &mut self.sum {
                let id = self.partners.get(&key.partner).cloned().unwrap_or_default();
                invoices.push(cash_line(key.side, id, cents).0);
            }
        }
        self
    }
}

/// The file with the invoice of each of a run's setoffs. It is apart, since the rules read the setoffs at every sending.
fn invoices_of(run: RunId) -> String {
    format!("{SETOFFS}/invoices-{run}")
}

impl Firm {
    /// For each run with a file, its extension: the id of its book, or [`SUM`].
    fn setoff_files(&self) -> Result<BTreeMap<RunId, String>, Error> {
        let parse = |name: String| {
            let (run, extension) = name.split_once('.')?;
            Some((RunId(run.parse().ok()?), extension.to_owned()))
        };
        Ok(self.directory.names(SETOFFS)?.into_iter().filter_map(parse).collect())
    }

    fn read_setoffs(&self, run: RunId, extension: &str) -> Result<RunSetoffs, Error> {
        self.directory.read_checked(&format!("{SETOFFS}/{run}.{extension}"))
    }

    /// The same, with a file for each statement before which none is missing.
    fn all_setoff_files(&self) -> Result<BTreeMap<RunId, String>, Error> {
        let mut files = self.setoff_files()?;
        let through = self.gapless_through()?;
        let mut last = RunId(0);
        for run in self.directory.runs()?.into_iter().filter(|&run| Some(run) <= through) {
            if files.get(&run).is_none_or(|extension| extension == SUM) {
                // The firm may have deleted statements whose setoffs are still here.
                let known = files.range(..run).rfind(|(_, extension)| *extension != SUM);
                self.write_setoffs(run, known.map_or(last, |(&known, _)| known.max(last)), &mut files)?;
            }
            last = run;
        }
        Ok(files)
    }

    /// `last` is the run of the statement before.
    fn write_setoffs(
        &self,
        run: RunId,
        last: RunId,
        files: &mut BTreeMap<RunId, String>,
    ) -> Result<(), Error> {
        let bundle = self.directory.statement(self.charter(), run)?;
        if bundle.slice.firm != self.owner.tag {
            return Err(Invalid::Mismatch.into());
        }
        let lines = self.directory.book(bundle.slice.book)?.read(&bundle)?;
        let book = self.open_book(bundle.slice.book)?;
        let day = day_of(bundle.certificate.message.date(self.charter()));
        let mut own = RunSetoffs { day, ..RunSetoffs::default() };
        let mut invoices = Vec::new();
        for ((entry, _), line) in book.slots.iter().zip(&lines).filter(|(_, line)| line.setoff_cents > 0) {
            let invoice = book.invoice_in(entry);
            own.add(Key::from(entry), &invoice, run, line.setoff_cents, line.open_cents - line.setoff_cents);
            invoices.push(invoice);
        }
        self.directory.write_checked(&invoices_of(run), &invoices)?;
        let sums =
            if last.next() < run { self.sums(&book, &lines, run, last, files)? } else { BTreeMap::new() };
        // The statement's own file comes last, so that a crash loses no sum.
        let sums = sums.into_iter().map(|(run, sum)| (run, SUM.to_owned(), RunSetoffs { day, ..sum }));
        for (run, extension, setoffs) in sums.chain([(run, bundle.slice.book.to_string(), own)]) {
            self.directory.write_checked(&format!("{SETOFFS}/{run}.{extension}"), &setoffs)?;
            files.insert(run, extension);
        }
        Ok(())
    }

    /// What the book and its statement of `run` tell of the runs since `last`, less all that is known of them.
    fn sums(
        &self,
        book: &OpenBook,
        lines: &[Line],
        run: RunId,
        last: RunId,
        files: &BTreeMap<RunId, String>,
    ) -> Result<BTreeMap<RunId, RunSetoffs>, Error> {
        let accounts_for = book.header.accounts_for.unwrap_or_default();
        let incomplete_through = self.incomplete_through()?;
        let mut totals = Vec::new();
        for ((entry, _), line) in book.slots.iter().zip(lines) {
            let carried = book.remarks.get(&Key::from(entry)).and_then(|remark| remark.unshown);
            // Of all later runs the statements tell.
            if let Some(total) =
                carried.filter(|it| it.through <= accounts_for && incomplete_through > Some(it.after))
            {
                let invoice = book.invoice_in(entry);
                let cents = total.cents.min(invoice.amount_cents);
                let through = total.through.min(incomplete_through.unwrap_or_default());
                totals.push((
                    Key::from(entry),
                    Total { cents, ..total },
                    through,
                    invoice.amount_cents - cents,
                    invoice,
                ));
            }
            if line.open_cents < entry.amount_cents {
                let total = Total {
                    after: accounts_for,
                    through: RunId(run.0 - 1),
                    cents: entry.amount_cents - line.open_cents,
                };
                totals.push((
                    Key::from(entry),
                    total,
                    total.through,
                    line.open_cents,
                    book.invoice_in(entry),
                ));
            }
        }
        totals.retain(|&(_, _, through, ..)| through > last);

        let mut known = HashMap::<Key, Vec<Setoff>>::new();
        let first = totals.iter().map(|(_, total, ..)| total.after).min().unwrap_or(last);
        for (&run, extension) in files.iter().filter(|&(&run, _)| first < run && run <= last) {
            self.read_setoffs(run, extension)?
                .lines
                .into_iter()
                .for_each(|(key, it)| known.entry(key).or_default().push(it));
        }
        let mut sums = BTreeMap::<RunId, RunSetoffs>::new();
        for (key, total, through, left_cents, invoice) in totals {
            let within = known
                .get(&key)
                .into_iter()
                .flatten()
                .filter(|it| total.after < it.run && it.run <= total.through);
            let cents = total.cents.saturating_sub(within.map(|it| it.cents).sum());
            if cents > 0 {
                let sum = sums.entry(through).or_default();
                sum.add(key, &invoice, through, cents, left_cents);
                let (first_run, invoices) = sum.sum.get_or_insert((through, Vec::new()));
                *first_run = total.after.max(last).next().min(*first_run);
                invoices.push(Invoice { amount_cents: left_cents + cents, ..invoice });
            }
        }
        Ok(sums)
    }

    /// The runs with a [statement](Self::statement) here, oldest first. Together those show every setoff once,
    /// but for [`Self::incomplete_through`]. The list grows only at its end, so a reader can go on from its last run.
    pub fn runs(&self) -> Result<Vec<RunId>, Error> {
        let statements = self.directory.runs()?;
        let is_shown =
            |(run, extension): &(RunId, String)| extension == SUM || statements.binary_search(run).is_ok();
        Ok(self.all_setoff_files()?.into_iter().filter(is_shown).map(|(run, _)| run).collect())
    }

    /// The lines of a [statement](Self::statement) that have a setoff. Unless an earlier release has fetched it, that
    /// opens no book, which takes seconds for a large one.
    pub fn lines_with_a_setoff(&self, run: RunId) -> Result<Vec<(Invoice, gridlock_book::Line)>, Error> {
        let noted = || {
            let setoffs = self.read_setoffs(run, self.setoff_files().ok()?.get(&run)?).ok()?.lines;
            let invoices: Vec<Invoice> = self.directory.read_checked(&invoices_of(run)).ok()?;
            let agree = setoffs.iter().map(|it| it.0).eq(invoices.iter().map(Key::of));
            let line = |(invoice, (_, setoff)): (Invoice, (Key, Setoff))| (invoice, setoff.as_line());
            agree.then(|| invoices.into_iter().zip(setoffs).map(line).collect())
        };
        noted().map_or_else(
            || Ok(self.statement(run)?.lines.into_iter().filter(|it| it.1.setoff_cents > 0).collect()),
            Ok,
        )
    }

    /// The sum that ends with this run, if there is one.
    pub(super) fn sum(&self, run: RunId) -> Result<Option<RunSetoffs>, Error> {
        let is_a_sum = self.all_setoff_files()?.get(&run).is_some_and(|extension| extension == SUM);
        is_a_sum.then(|| Ok(self.read_setoffs(run, SUM)?.netted(run))).transpose()
    }

    /// Oldest first.
    pub(super) fn setoffs_after(&self, run: RunId) -> Result<Vec<(RunId, RunSetoffs)>, Error> {
        self.gross_setoffs_after(run)?.map(|it| it.map(|(run, setoffs)| (run, setoffs.netted(run)))).collect()
    }

    /// The same, with a deposit and its room apart.
    pub(super) fn gross_setoffs_after(
        &self,
        run: RunId,
    ) -> Result<impl Iterator<Item = Result<(RunId, RunSetoffs), Error>>, Error> {
        let files = self.all_setoff_files()?.split_off(&run.next());
        Ok(files.into_iter().map(|(run, extension)| Ok((run, self.read_setoffs(run, &extension)?))))
    }

    /// The book of each statement, oldest first.
    pub(super) fn books_of_statements(&self) -> Result<Vec<BookId>, Error> {
        let files = self.setoff_files()?;
        let book_of = |run| match files.get(&run).and_then(|extension| extension.parse().ok()) {
            Some(id) => Ok(id),
            None => Ok(self.directory.statement(self.charter(), run)?.slice.book),
        };
        self.directory.runs()?.into_iter().map(book_of).collect()
    }

    /// All are made anew if one is damaged, since each sum rests on the files before it.
    pub(super) fn forget_damaged_setoffs(&self) -> Result<(), Error> {
        let files = self.setoff_files()?;
        let is_damaged = |(&run, extension): (&RunId, &String)| {
            let read = self.read_setoffs(run, extension);
            matches!(read, Err(Error::File { problem, .. }) if problem.kind() == std::io::ErrorKind::InvalidData)
        };
        if files.iter().any(is_damaged) {
            files.iter().try_for_each(|(run, extension)| {
                self.directory.remove(&format!("{SETOFFS}/{run}.{extension}"))
            })?;
        }
        Ok(())
    }

    /// What is known here of the runs after `after`, with none in progress. The latest date of those runs comes too,
    /// and the ids of the firms in them.
    pub(super) fn facts_after(&self, after: RunId) -> Result<(Facts, Day, BTreeMap<FirmTag, String>), Error> {
        let published = self.gapless_through()?.unwrap_or_default();
        let mut facts = Facts {
            published,
            skipped_runs: self.skipped_runs(published),
            missing: self.missing()?,
            ..Facts::at(self.now())
        };
        let mut last_day = Day(0);
        let mut partners = BTreeMap::new();
        facts.cash = self.cash_facts(facts.missing)?;
        for (run, setoffs) in self.setoffs_after(after)? {
            if let Some((first, _)) = setoffs.sum {
                facts.sums.insert(run, first);
                facts.cash.known_after = facts.cash.known_after.max(run);
            }
            for (key, setoff) in setoffs.lines {
                match key.is_cash() {
                    true => facts.cash.setoffs.push((run, key, setoff.cents)),
                    false => facts.setoffs.entry(key).or_default().push(setoff),
                }
            }
            last_day = setoffs.day;
            partners.extend(setoffs.partners);
        }
        Ok((facts, last_day, partners))
    }

    fn missing(&self) -> Result<Option<Missing>, Error> {
        let unreadable = self.directory.unreadable()?.runs.pop_last().map(|(run, day)| Missing { run, day });
        let Some(run) = self.incomplete_through()? else { return Ok(unreadable) };
        let files = self.all_setoff_files()?;
        let next = files
            .range(run..)
            .next()
            .map(|(&run, extension)| self.read_setoffs(run, extension))
            .transpose()?;
        Ok(unreadable.max(Some(Missing { run, day: next.map_or(self.today(), |next| next.day) })))
    }
}
