//! When a firm's program may offer less than is outstanding, by `docs/held-back.md`. It may never offer more.

use super::{Book, Checker, amount};
use crate::check::Promise;
use crate::nights::history::{FirmIndex, Invoice, Line};

/// A book, read as if its amounts showed the setoffs up to one run.
#[derive(Clone, Copy)]
struct Reading<'a> {
    checker: &'a Checker,
    firm: FirmIndex,
    book: &'a Book,
    /// The last run that its firm knew to be published.
    published: u32,
    booked_through: u32,
}

impl Checker {
    /// Notes by how much each invoice of the books for the next run may fall short, and reports any that is held back
    /// without a ground. A book that is sent during a run waits for its result, which its firm may have seen already.
    pub(super) fn check_grounds(&mut self, firm: FirmIndex) {
        for place in 0..self.books[&firm].len() {
            let mut book = self.books[&firm][place].clone();
            if book.first_run != self.published + 1 || !book.withheld.is_empty() {
                continue;
            }
            // One reading must explain the whole book.
            let best = self.readings(firm, &book).into_iter().min_by_key(|it| it.groundless().len());
            let groundless = best.expect("there is what the firm said").groundless();
            let mut readings = self.readings(firm, &book);
            readings.retain(|it| it.groundless() == groundless);
            let withheld = |invoice| readings.iter().flat_map(|it| it.withheld(invoice)).collect();
            book.withheld = book.rows.keys().map(|&invoice| (invoice, withheld(invoice))).collect();
            for invoice in groundless {
                self.require(false, Promise::NeverBlocked, (firm, invoice), || {
                    format!("it is held back without a ground ({book})")
                });
            }
            self.books.entry(firm).or_default()[place] = book;
        }
    }

    fn readings<'a>(&'a self, firm: FirmIndex, book: &'a Book) -> Vec<Reading<'a>> {
        let mut readings = Vec::new();
        for published in book.published..=self.published {
            let as_said =
                Reading { checker: self, firm, book, published, booked_through: book.said_booked_through };
            readings.push(as_said);
            let denied = (1..=book.said_booked_through).filter(|&run| as_said.denies(run));
            readings.extend(denied.map(|run| Reading { booked_through: run - 1, ..as_said }));
        }
        readings
    }

    /// The amounts that a statement may show as open. None is above what is outstanding.
    pub(super) fn allowed(&self, book: &Book, invoice: Invoice) -> Vec<i64> {
        let withheld = book.withheld.get(&invoice).into_iter().flatten();
        withheld.map(|cents| (self.outstanding(book, invoice) - cents).max(0)).collect()
    }
}

impl Reading<'_> {
    fn groundless(&self) -> Vec<Invoice> {
        let has_a_ground = |invoice| self.may_sit_out(invoice) || self.is_above_its_remainder(invoice);
        self.book.held_back.iter().copied().filter(|&invoice| !has_a_ground(invoice)).collect()
    }

    fn may_sit_out(&self, invoice: Invoice) -> bool {
        self.may_be_booked(invoice)
            || self.covers_a_shortfall(invoice)
            || self.lacks_a_statement()
            || self.book.rows.keys().any(|&it| it.firms() == invoice.firms() && self.does_not_add_up(it))
    }

    /// The amounts by which its offer may be below what is outstanding.
    fn withheld(&self, invoice: Invoice) -> Vec<i64> {
        let all = self.checker.outstanding(self.book, invoice);
        match (self.book.held_back.contains(&invoice), self.raise(invoice)) {
            (false, None) => vec![0],
            (false, Some(raise)) => vec![0, raise],
            (true, None) => vec![all],
            (true, Some(raise)) if self.may_sit_out(invoice) => vec![raise, all],
            (true, Some(raise)) => vec![raise],
        }
    }

    /// How much of what is outstanding must wait, since the last setoff left less. The firm must be told of that,
    /// unless the invoice stands at just what it was before a setoff.
    fn raise(&self, invoice: Invoice) -> Option<i64> {
        let (_, last) = self.setoffs(invoice).last()?;
        let is_as_before = self.setoffs(invoice).any(|(_, line)| line.open_cents == self.book.rows[&invoice]);
        let set_off: i64 = self.setoffs(invoice).map(|(_, line)| line.setoff_cents).sum();
        let raise = amount(&self.book.traded, invoice) - set_off - last.remainder_cents;
        let is_told = self.book.held_back.contains(&invoice) && self.is_above_its_remainder(invoice);
        (is_told || (is_as_before && raise > 0)).then_some(raise.max(0))
    }

    fn is_above_its_remainder(&self, invoice: Invoice) -> bool {
        self.setoffs(invoice).last().is_some_and(|(_, last)| self.open_cents(invoice) > last.remainder_cents)
    }

    fn may_be_booked(&self, invoice: Invoice) -> bool {
        let Some((run, last)) = self.setoffs(invoice).last() else { return false };
        self.open_cents(invoice) < last.remainder_cents && (run > self.booked_through || self.denies(run))
    }

    /// Whether its account is short, and no more is held back for that than it takes.
    fn covers_a_shortfall(&self, invoice: Invoice) -> bool {
        let account = self.checker.traded.keys().copied().filter(|it| it.firms() == invoice.firms());
        let shortfall: i64 = account.clone().map(|it| -self.spare_cents(it).min(0)).sum();
        let has_its_own_ground = |it| self.may_be_booked(it) || self.is_above_its_remainder(it);
        let covering = account.filter(|&it| self.book.held_back.contains(&it) && !has_its_own_ground(it));
        let spares = Vec::from_iter(covering.map(|it| self.spare_cents(it).max(0)));
        spares.iter().sum::<i64>() - spares.iter().max().unwrap_or(&0) < shortfall
    }

    /// Whether it shows more than an earlier export did since its first, or other than its last setoff left.
    fn does_not_add_up(&self, invoice: Invoice) -> bool {
        let books = self.checker.books[&self.firm].iter().filter(|it| it.written < self.book.written);
        let mut earlier = books.clone().map(|it| amount(&it.rows, invoice)).skip_while(|&cents| cents == 0);
        let cents = amount(&self.book.rows, invoice);
        let is_off = |(run, last): (u32, Line)| {
            let agreed = |it: &Book| {
                it.said_booked_through >= run && amount(&it.rows, invoice) == last.remainder_cents
            };
            cents > 0 && self.open_cents(invoice) != last.remainder_cents && !books.clone().any(agreed)
        };
        (!self.book.as_stated && earlier.any(|it| it < cents))
            || self.setoffs(invoice).last().is_some_and(is_off)
    }

    /// Whether an invoice stands at just what it was before its setoff in that run.
    fn denies(&self, run: u32) -> bool {
        self.lines(run).any(|it| it.setoff_cents > 0 && it.open_cents == amount(&self.book.rows, it.invoice))
    }

    /// Whether the servers have erased a statement of the firm that is not booked.
    fn lacks_a_statement(&self) -> bool {
        let erased = self.published.saturating_sub(self.checker.retention_runs);
        (self.booked_through + 1..=erased).any(|run| self.checker.observed.contains_key(&(run, self.firm)))
    }

    /// What is open, less the most that a run in progress can set off.
    fn spare_cents(&self, invoice: Invoice) -> i64 {
        let next = self.published + 1;
        let at_stake = self.lines(next).find(|it| it.invoice == invoice && next < self.book.first_run);
        self.open_cents(invoice) - at_stake.map_or(0, |it| it.open_cents)
    }

    /// The amount in the file, less the setoffs that are not booked.
    fn open_cents(&self, invoice: Invoice) -> i64 {
        let unbooked = self.setoffs(invoice).filter(|&(run, _)| run > self.booked_through);
        amount(&self.book.rows, invoice) - unbooked.map(|(_, line)| line.setoff_cents).sum::<i64>()
    }

    fn setoffs(&self, invoice: Invoice) -> impl Iterator<Item = (u32, Line)> {
        let lines = (1..=self.published).flat_map(|run| self.lines(run).map(move |line| (run, *line)));
        lines.filter(move |(_, line)| line.invoice == invoice && line.setoff_cents > 0)
    }

    fn lines(&self, run: u32) -> impl Iterator<Item = &Line> {
        self.checker.observed.get(&(run, self.firm)).into_iter().flat_map(|statement| &statement.lines)
    }
}
