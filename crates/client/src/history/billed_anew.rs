//! Finds the rows of a ledger that may bill a debt again under another number.
//!
//! If an invoice is cancelled and entered anew before its setoff is booked, that setoff is left without an invoice to
//! be taken from. Both firms' ledgers then look just as if the one had been paid and the other were new trade. And
//! if the debt is merged into another row, a payment can hide that this has grown. So while a setoff is stranded, all
//! rows with that firm and side wait for a person.
//!
//! While it is only feared, from a run that is being cleared, just those wait that have come or changed since the old
//! invoice was last in a run. Otherwise a firm that pays one invoice during each run would never offer the others.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::{Range, RangeInclusive};

use gridlock_book::{Entry, FirmTag, Line, Side};
use gridlock_protocol::RunId;

use super::{Basis, EVERY_RUN, History, Key, Listed, Past, Reason, key};
use crate::backup::OpenBook;

/// The runs that are closed and not published.
pub struct Running {
    /// From the first of them to the last.
    pub runs: RangeInclusive<RunId>,
    /// The sequence numbers of the books that may be in one of them.
    pub books: Range<u64>,
}

/// For each side and firm, the last run with a setoff that is not booked and is left without an invoice. Each book
/// carries this, since a new folder may get neither that statement nor a row that tells of it.
pub type StrandedWith = BTreeMap<(Side, FirmTag), RunId>;

/// What the books have listed. A book is named by its place among them, from 1.
#[derive(Default)]
pub(super) struct Listings {
    books: usize,
    invoices: HashMap<Key, Trace>,
    /// The latest basis in any of them.
    pub(super) booked: Option<RunId>,
    /// What is left of the book with the last statement, and each later book.
    standing: Vec<Offered>,
    /// The books with statements.
    cleared: Vec<usize>,
    /// The last sequence number whose book is known to be admitted. Any other may be an attempt that lost to another.
    admitted: u64,
    /// The sequence numbers after that statement's whose books may not be here, each with the next that is.
    unseen: Vec<(Range<u64>, usize)>,
    /// By the last book that is admitted and the firm's own, and by any after it.
    stranded: StrandedWith,
}

/// What one book offers.
struct Offered {
    place: usize,
    sequence: u64,
    /// What the amounts show.
    basis: Basis,
    cents: Vec<(Key, u64)>,
    /// The dates of issue of those, where they have one.
    dates: HashMap<Key, String>,
}

impl Offered {
    fn new(place: usize, book: &OpenBook, basis: Basis, cents: impl Iterator<Item = u64>) -> Self {
        let (mut offered, mut dates) = (Vec::new(), HashMap::new());
        for ((slot, row), cents) in
            book.slots.iter().zip(book.rows_by_slot()).zip(cents).filter(|it| it.1 > 0)
        {
            offered.push((key(slot), cents));
            let issued = row.map(|row| &row.listed.invoice.issued).filter(|issued| !issued.is_empty());
            dates.extend(issued.map(|issued| (key(slot), issued.clone())));
        }
        Self { place, sequence: book.sequence, basis, cents: offered, dates }
    }
}

/// The setoffs with one firm, on one side, that are or may be left without an invoice.
#[derive(Default)]
struct Stranded<'a> {
    /// The invoices that they belong to.
    invoices: HashSet<&'a Key>,
    /// Whether one may belong to an invoice that is in no book here.
    is_nameless: bool,
    /// Each book after which one was stranded, with the last run of such a setoff.
    after: BTreeMap<usize, RunId>,
    /// The last run of those that are published.
    published: Option<RunId>,
    /// The first run of those whose invoices have gone or shrunk since the last book. No answer has been about that.
    unasked: Option<RunId>,
}

/// How one invoice was listed.
#[derive(Default)]
struct Trace {
    /// Each amount in turn, with the last book that had it.
    amounts: Vec<(u64, usize)>,
    /// The run up to which a person has said that it is a new debt, since it last came, grew or was asked about. It is any
    /// if it went ahead as no ledger's row. That it merely went ahead is no answer, since that book may have been
    /// admitted too late or never.
    answered: Option<RunId>,
    /// The last run that its last amount shows.
    booked: Option<RunId>,
    /// Whether the last book that had it asked if it bills a debt anew.
    was_marked: bool,
    /// The amounts about which that was asked, unless it has gone ahead with that amount since. Each comes with the
    /// last run that was booked then, and the run in question.
    marked: BTreeMap<u64, (Option<RunId>, RunId)>,
    /// The latest run that any of its amounts was said to show, and the last such amount.
    newest: Option<(RunId, u64)>,
    /// The book in which it last came or grew.
    since: usize,
    /// The run for which it was held back by a book whose predecessor is not here. That one may be in the run, or
    /// have been erased with its statement.
    waits_for: Option<RunId>,
}

fn raise(stranded: &mut StrandedWith, partner: (Side, FirmTag), run: RunId) {
    let last = stranded.entry(partner).or_insert(run);
    *last = run.max(*last);
}

impl Trace {
    /// Its amount, if the last book that had it is this one.
    fn cents_in(&self, book: usize) -> Option<u64> {
        self.amounts.last().filter(|last| last.1 == book).map(|&(cents, _)| cents)
    }

    /// Whether it has had another amount than this one in that book or since.
    fn has_changed(&self, book: usize, to_cents: u64) -> bool {
        self.amounts.iter().any(|&(cents, last)| last >= book && cents != to_cents)
    }

    /// The last book in which it had at least this amount, or 0.
    fn last_with(&self, least_cents: u64) -> usize {
        self.amounts.iter().rfind(|&&(cents, _)| cents >= least_cents).map_or(0, |&(_, book)| book)
    }
}

impl Listings {
    pub(super) fn add_book(&mut self, book: &OpenBook, grown: Vec<bool>, is_admitted: bool) {
        self.books += 1;
        let gap = self.admitted.saturating_add(1)..book.sequence;
        if is_admitted {
            self.admitted = book.sequence;
        }
        if is_admitted && !book.may_be_a_thiefs {
            self.stranded.clear();
        }
        book.stranded.iter().for_each(|(&partner, &run)| raise(&mut self.stranded, partner, run));
        let follows_a_gap = !gap.is_empty();
        self.unseen.extend(follows_a_gap.then_some((gap, self.books)));
        for (row, is_grown) in book.rows.iter().zip(grown) {
            let (slot, cents) = (&book.slots[row.slot as usize], row.listed.invoice.amount_cents);
            let trace = self.invoices.entry(key(slot)).or_default();
            if is_grown {
                (trace.since, trace.answered) = (self.books, None);
            }
            if row.listed.may_bill_anew.is_some() {
                trace.answered = None;
            } else if row.listed.is_from_ledger && trace.answered == EVERY_RUN.last_run() {
                trace.answered = book.basis.last_run();
            }
            if row.listed.may_bill_anew.is_none() && is_admitted && !book.may_be_a_thiefs {
                trace.waits_for = None;
            } else if follows_a_gap {
                trace.waits_for = row.listed.may_bill_anew.max(trace.waits_for);
            }
            (trace.booked, trace.was_marked) =
                (row.listed.basis.last_run(), row.listed.may_bill_anew.is_some());
            if let Some(run) = row.listed.may_bill_anew {
                let (_, last) = trace.marked.entry(cents).or_insert((self.booked.max(trace.booked), run));
                *last = run.max(*last);
            } else if !row.is_held_back && !book.may_be_a_thiefs {
                trace.marked.remove(&cents);
            }
            trace.amounts.pop_if(|last| last.0 == cents);
            trace.amounts.push((cents, self.books));
            if !book.may_be_a_thiefs {
                let as_issued =
                    EVERY_RUN.last_run().filter(|_| !row.is_held_back && !row.listed.is_from_ledger);
                trace.answered =
                    trace.answered.max(as_issued).max(row.listed.answers.run(Reason::MayBillAnew));
                self.booked = row.listed.basis.last_run().max(self.booked);
                if trace.booked >= trace.newest.map(|(run, _)| run) {
                    trace.newest = trace.booked.map(|run| (run, cents));
                }
            }
        }
        let cents = book.slots.iter().map(|slot| slot.amount_cents);
        self.standing.push(Offered::new(self.books, book, book.basis, cents));
    }

    pub(super) fn add_statement(&mut self, run: RunId, book: &OpenBook, lines: &[Line]) {
        let remainders = lines.iter().map(|line| line.open_cents - line.setoff_cents);
        self.standing = vec![Offered::new(self.books, book, Basis::AfterRun(run), remainders)];
        self.cleared.push(self.books);
        self.unseen.clear();
    }
}

impl History {
    /// For each invoice of a whole list, whether it may hold more debt than in the last book. One that comes back is as
    /// new as any, since a debt may get its earlier number again. And one may grow by less than has been booked on it.
    pub(super) fn grown<'a>(&self, list: impl Iterator<Item = (Key, &'a Listed)> + Clone) -> Vec<bool> {
        let Listings { books, invoices: traces, booked, .. } = &self.listings;
        let booked_cents = |past: &Past, after: Option<RunId>, through| {
            past.total(through).saturating_sub(past.total(after.into()))
        };
        // A stranded setoff that is now booked may have been carried over to any row that has waited for it.
        let through = list.clone().map(|(_, listed)| listed.basis).max().unwrap_or(Basis::AsIssued);
        let is_carried = |&(key, past): &(&Key, &Past)| {
            let cents = booked_cents(past, *booked, through);
            cents > 0 && Some(cents) > traces.get(key).and_then(|trace| trace.cents_in(*books))
        };
        let carried: HashSet<_> =
            self.invoices.iter().filter(is_carried).map(|(key, _)| (key.0, key.1)).collect();
        let is_grown = |(key, listed): (Key, &Listed)| {
            let Some(trace) = traces.get(&key) else { return true };
            let own_cents =
                self.invoices.get(&key).map_or(0, |it| booked_cents(it, trace.booked, listed.basis));
            Some(listed.invoice.amount_cents.saturating_add(own_cents)) > trace.cents_in(*books)
                || (trace.was_marked && carried.contains(&(key.0, key.1)))
        };
        list.map(is_grown).collect()
    }

    /// What a book of this whole list is to carry.
    pub fn stranded_with(&self, list: &[Listed]) -> StrandedWith {
        let booked = list.iter().map(|listed| listed.basis).fold(self.listings.booked.into(), Basis::max);
        let amounts: HashMap<_, _> =
            list.iter().map(|it| (key(&it.invoice.entry()), it.invoice.amount_cents)).collect();
        let mut stranded = StrandedWith::from_iter(self.erased_and_stranded(booked));
        for (key, (cents, run)) in self.unbooked(booked) {
            if cents > amounts.get(key).copied().unwrap_or(0) {
                raise(&mut stranded, (key.0, key.1), run);
            }
        }
        stranded
    }

    /// What the books say is stranded, as far as it may be from a run whose statement is not here.
    fn erased_and_stranded(&self, booked: Basis) -> impl Iterator<Item = ((Side, FirmTag), RunId)> {
        let erased = self.last_erased();
        let runs =
            self.listings.stranded.iter().filter_map(move |(&with, &run)| Some((with, run.min(erased?))));
        runs.filter(move |&(_, run)| booked < Basis::AfterRun(run))
    }

    /// What has been set off against each invoice and is not booked, and the last run of that.
    fn unbooked(&self, booked: Basis) -> HashMap<&Key, (u64, RunId)> {
        let mut unbooked = HashMap::new();
        for (key, past) in &self.invoices {
            if let Some(last) = self.last_setoff(key) {
                let shown = booked.max(past.reused_after.into());
                unbooked.insert(key, (past.total(Basis::AfterRun(last)) - past.total(shown), last));
            }
        }
        unbooked
    }

    /// For each invoice of a whole list, its [`Listed::may_bill_anew`].
    pub fn billed_anew(&self, list: &[Listed], running: Option<&Running>) -> Vec<Option<RunId>> {
        let Listings { books, invoices: traces, booked, standing, cleared, unseen, .. } = &self.listings;
        let booked = list.iter().map(|listed| listed.basis).fold(Basis::from(*booked), Basis::max);
        let entries = Vec::from_iter(list.iter().map(|listed| listed.invoice.entry()));
        let amounts: HashMap<_, _> = entries.iter().map(|entry| (key(entry), entry.amount_cents)).collect();

        // What has been or may be set off against each invoice and is not booked, and the last run of that.
        let mut at_stake = self.unbooked(booked);
        let unbooked = at_stake.clone();
        if let Some(Running { runs, books }) = running {
            for (key, more_cents) in self.in_play_cents(books) {
                let unbooked_cents = at_stake.get(key).map_or(0, |&(cents, _)| cents);
                at_stake.insert(key, (unbooked_cents.saturating_add(more_cents), *runs.end()));
            }
        }
        // A book that is not here may have any invoice in the run, so a setoff may be stranded with any firm.
        let blind = running.and_then(|Running { runs, books }| {
            let (_, next) = unseen.iter().find(|(gap, _)| gap.start < books.end && books.start < gap.end)?;
            Some((*next, *runs.end()))
        });
        // The new row may be entered before the old one is cancelled, so only a run shows that they are two debts.
        let being_cleared =
            running.and_then(|it| standing.iter().find(|book| it.books.contains(&book.sequence)));
        let before_gap = blind.map_or(usize::MAX, |(next, _)| next - 1);
        let in_runs = || cleared.iter().copied().chain(being_cleared.map(|book| book.place.min(before_gap)));
        let mut stranded = HashMap::<_, Stranded>::new();
        for (key, (cents, run)) in at_stake {
            let left_cents = amounts.get(key).copied().unwrap_or(0);
            if cents > left_cents {
                let book = traces.get(key).map_or(0, |trace| trace.last_with(cents));
                let book = in_runs().rfind(|&place| place <= book).unwrap_or(book);
                let stranded = stranded.entry((key.0, key.1)).or_default();
                stranded.invoices.insert(key);
                let last_run = stranded.after.entry(book).or_insert(run);
                *last_run = run.max(*last_run);
                let published = unbooked.get(key).filter(|it| it.0 > left_cents).map(|&(_, run)| run);
                stranded.published = stranded.published.max(published);
                if traces.get(key).and_then(|trace| trace.cents_in(*books)) > Some(left_cents) {
                    stranded.unasked = stranded.unasked.into_iter().chain([published.unwrap_or(run)]).min();
                }
            }
        }

        for (partner, run) in self.erased_and_stranded(booked) {
            let stranded = stranded.entry(partner).or_default();
            stranded.is_nameless = true;
            stranded.published = stranded.published.max(Some(run));
        }
        let erased = self.last_erased();
        let forgotten =
            |trace: &Trace| trace.waits_for.min(erased).filter(|&run| booked < Basis::AfterRun(run));
        for (key, trace) in traces {
            // Of a setoff whose statement is erased, only the mark on such a row may be left.
            if let Some(run) = forgotten(trace) {
                let stranded = stranded.entry((key.0, key.1)).or_default();
                stranded.invoices.insert(key);
                stranded.published = stranded.published.max(Some(run));
            }
            // A row that was held back may have handed any of those debts on.
            if trace.was_marked && trace.cents_in(*books) > Some(amounts.get(key).copied().unwrap_or(0)) {
                stranded.entry((key.0, key.1)).or_default().unasked = Some(RunId(0));
            }
        }

        // That a run is booked says nothing of an export from before, which may be sent again.
        let stale = |listed: &Listed, entry: &Entry, trace: &Trace| {
            // An amount that is older and higher than one that showed a run may lack a setoff that was carried over to it.
            let is_higher = |&(run, cents): &(RunId, u64)| {
                let own =
                    |past: &Past| past.total(Basis::AfterRun(run)).saturating_sub(past.total(listed.basis));
                entry.amount_cents > cents.saturating_add(self.invoices.get(&key(entry)).map_or(0, own))
            };
            let marked = trace.marked.get(&entry.amount_cents).copied();
            let (before, run) = (marked
                .or_else(|| trace.newest.filter(is_higher).map(|(run, _)| (None, run))))
            .filter(|_| listed.basis < booked)?;
            let is_stranded = |(key, past): (&Key, &Past)| {
                let shown_cents = past.total(listed.basis.max(before.max(past.reused_after).into()));
                past.total(Basis::AfterRun(run)).saturating_sub(shown_cents)
                    > amounts.get(key).copied().unwrap_or(0)
            };
            let mut pasts =
                self.invoices.iter().filter(|(key, _)| (key.0, key.1) == (entry.side, entry.counterparty));
            pasts.any(is_stranded).then_some(run)
        };

        let (unknown, nothing) = (Trace::default(), Stranded::default());
        let judge = |((listed, entry), is_grown): ((&Listed, &Entry), bool)| {
            let trace = traces.get(&key(entry)).unwrap_or(&unknown);
            let (since, answered) = if is_grown { (books + 1, None) } else { (trace.since, trace.answered) };
            let Stranded { invoices, is_nameless, after, published, unasked } =
                stranded.get(&(entry.side, entry.counterparty)).unwrap_or(&nothing);
            // A row holds no debt of its own anew, and one that its own setoffs use up offers nothing.
            let may_hide = (*is_nameless || invoices.iter().any(|&other| *other != key(entry)))
                && entry.amount_cents > unbooked.get(&key(entry)).map_or(0, |&(cents, _)| cents);
            let may_hold = |book| since > book || (may_hide && trace.has_changed(book, entry.amount_cents));
            let stranded = after.iter().filter(|&(&book, _)| may_hold(book)).map(|(_, &run)| run).max();
            let stranded = stranded.max(published.filter(|_| may_hide));
            let stranded = stranded.max(blind.filter(|&(book, _)| since > book).map(|(_, run)| run));
            let awaited = trace.waits_for.filter(|run| running.is_some_and(|it| it.runs.contains(run)));
            let answered = answered.max(listed.answers.run(Reason::MayBillAnew));
            let answered = answered.filter(|&run| !may_hide || unasked.is_none_or(|first| first > run));
            let stale = stale(listed, entry, trace);
            stranded
                .max(awaited)
                .max(forgotten(trace))
                .max(stale)
                .filter(|&run| listed.is_from_ledger && Some(run) > answered)
        };
        list.iter().zip(&entries).zip(self.grown(entries.iter().map(key).zip(list))).map(judge).collect()
    }

    pub fn last_admitted_sequence(&self) -> u64 {
        self.listings.admitted
    }

    /// Whether one of these books, which may yet have a statement, offers this number with another date of issue.
    pub fn is_redated_since(&self, listed: &Listed, books: &Range<u64>) -> bool {
        let (key, issued) = (key(&listed.invoice.entry()), &listed.invoice.issued);
        let mut standing = self.listings.standing.iter().filter(|book| books.contains(&book.sequence));
        !issued.is_empty() && standing.any(|book| book.dates.get(&key).is_some_and(|date| date != issued))
    }

    /// Whether a book may be missing that came after that of the last statement.
    pub fn lacks_a_standing_book(&self) -> bool {
        !self.listings.unseen.is_empty()
    }

    /// The most that a run with any of these books can yet set off against each invoice.
    fn in_play_cents(&self, books: &Range<u64>) -> HashMap<&Key, u64> {
        let mut in_play_cents = HashMap::new();
        for book in self.listings.standing.iter().filter(|book| books.contains(&book.sequence)) {
            for (key, cents) in &book.cents {
                let since = |past: &Past| past.total(EVERY_RUN) - past.total(book.basis);
                let open_cents = cents.saturating_sub(self.invoices.get(key).map_or(0, since));
                if open_cents > in_play_cents.get(key).copied().unwrap_or(0) {
                    in_play_cents.insert(key, open_cents);
                }
            }
        }
        in_play_cents
    }
}
