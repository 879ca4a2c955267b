//! The record of all that a firm has paid. Entries are only added, and their union is all that merging needs.
//!
//! A folder keeps every entry that it has seen. A book carries the newest to the firm's other computers, as far as it
//! has room. They are counted, so a computer knows if it lacks one, and asks. `journal/offers/the-record.md` has the reasons.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::{Arc, OnceLock},
};

use gridlock_book::{Day, FirmTag};
use gridlock_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::{Doubt, Facts, Key, OtherTransfer, Outcome, Paying, PaymentRun, Row, Sheet, Trace, Way};

/// An entry's place in the record, from 1, and a hash of it. After a restore two may have one place.
pub type EntryId = (u32, u32);

/// What happened, and when.
pub type Entry = Arc<(Day, Event)>;

/// Folders store these for good, so only add variants, and only at the end.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant names its fields")]
pub enum Event {
    /// A payment run with its bills and its other transfers, or bills that went through `pay`.
    Paid { run: Option<PaymentRun>, bills: Vec<PaidBill>, others: Vec<OtherTransfer> },
    /// The bank has not carried out the run with this number.
    Cancelled(u32),
    /// The accounts that some document of each of these suppliers allows.
    Documents(BTreeSet<(FirmTag, Vec<String>)>),
    /// Paid bills of which an earlier release has kept no more.
    Traces(Vec<Trace>),
    /// A person has said what is open on these paid bills.
    Reopened(Vec<Key>),
    /// A person has said that these are not paid after all.
    Undone(Vec<Key>),
}

/// One payment on a bill.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaidBill {
    /// Which.
    pub key: Key,
    /// Its amount and its date of issue, if the files had it.
    pub billed: Option<(u64, Option<Day>)>,
    /// What was to be paid, if there was a figure.
    pub cents: Option<u64>,
    /// The supplier's account, if its payment file named it.
    pub account: Option<String>,
}

/// The most that is open on a bill beside the payment runs that have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeftByRuns {
    /// The last of those.
    pub run: u32,
    /// How much.
    pub cents: u64,
}

/// See the module.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub(crate) entries: BTreeMap<EntryId, Entry>,
    /// The last place that has been given.
    made: u32,
    /// The place and the day of the newest entry that a book has had no room for.
    cut: Option<(u32, Day)>,
    /// Of the paid bills that the sheet has no row for any more, none was issued later.
    pub(crate) barred_through: Option<Day>,
    /// An earlier release has forgotten paid bills that were issued up to this day.
    pub(crate) bills_lost_through: Option<Day>,
    /// No computer may have the other transfers up to this day.
    pub(crate) others_lost_through: Option<Day>,
    #[serde(skip)]
    index: Lazy,
}

#[derive(Default)]
struct Index {
    paid: HashSet<Trace>,
    /// With each bill's date of issue.
    left_by_runs: HashMap<Key, (Option<Day>, LeftByRuns)>,
    paid_to: HashMap<FirmTag, BTreeSet<String>>,
    documents: HashMap<FirmTag, HashSet<Vec<String>>>,
    gap: Option<Day>,
}

/// It follows from the entries, so it tells no two records apart.
#[derive(Clone, Default)]
struct Lazy(Arc<OnceLock<Index>>);

impl Eq for Lazy {}

impl PartialEq for Lazy {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Record {
    pub(crate) fn add(&mut self, day: Day, event: Event) {
        self.made = self.made.saturating_add(1);
        let [a, b, c, d, ..] = Digest::of("gridlock v5 record", &(day, &event)).0;
        self.merge([((self.made, u32::from_le_bytes([a, b, c, d])), Arc::new((day, event)))]);
    }

    pub(crate) fn merge(&mut self, entries: impl IntoIterator<Item = (EntryId, Entry)>) {
        self.entries.extend(entries);
        self.made = self.made.max(self.entries.last_key_value().map_or(0, |((place, _), _)| *place));
        self.index = Lazy::default();
    }

    /// From a sheet that is not believed: no cancellation, and no account that could be paid on its word.
    pub(super) fn restrict_by(&mut self, other: &Self, today: Day) {
        let restricting = other.entries.iter().filter_map(|(&id, entry)| {
            let (day, mut event) = (**entry).clone();
            match &mut event {
                Event::Cancelled(_) | Event::Reopened(_) | Event::Undone(_) => return None,
                Event::Paid { bills, .. } => {
                    bills.iter_mut().flat_map(|it| &mut it.account).for_each(String::clear)
                }
                Event::Documents(_) | Event::Traces(_) => {}
            }
            Some((id, Arc::new((day.min(today), event))))
        });
        self.made = self.made.max(other.made);
        self.cut = self.cut.max(other.cut.map(|(place, day)| (place, day.min(today))));
        self.barred_through = self.barred_through.max(other.barred_through.min(Some(today)));
        self.bills_lost_through = self.bills_lost_through.max(other.bills_lost_through.min(Some(today)));
        self.others_lost_through = self.others_lost_through.max(other.others_lost_through.min(Some(today)));
        self.merge(restricting);
    }

    /// For a book. Says whether there were any.
    pub(crate) fn cut_the_older_half(&mut self) -> bool {
        let older = (0..self.entries.len().div_ceil(2)).filter_map(|_| self.entries.pop_first());
        let cut = older.map(|((place, _), entry)| (place, entry.0)).max();
        self.cut = self.cut.max(cut);
        self.index = Lazy::default();
        cut.is_some()
    }

    /// All payments but those of cancelled runs, oldest first.
    pub fn payments(&self) -> impl Iterator<Item = (Day, Option<PaymentRun>, &[PaidBill], &[OtherTransfer])> {
        let cancelled = self
            .entries
            .values()
            .filter_map(|it| if let Event::Cancelled(run) = it.1 { Some(run) } else { None });
        let cancelled = HashSet::<_>::from_iter(cancelled);
        self.entries.values().filter_map(move |entry| match &entry.1 {
            Event::Paid { run, bills, others } if run.is_none_or(|it| !cancelled.contains(&it.number)) => {
                Some((entry.0, *run, &**bills, &**others))
            }
            _ => None,
        })
    }

    /// The bills of those.
    pub fn bills(&self) -> impl Iterator<Item = &PaidBill> {
        self.payments().flat_map(|(_, _, bills, _)| bills)
    }

    /// What was paid on each bill since a person last reopened it, but by this run. It is for the final check of a payment
    /// file, and no rule goes by it. A payment from before a [gap](Self::gap) may have been reopened, and does not count.
    pub fn paid_cents(&self, own_run: Option<u32>) -> HashMap<Key, u64> {
        let counted = HashSet::<_>::from_iter(self.payments().filter_map(|it| Some(it.1?.number)));
        let mut paid = HashMap::<Key, u64>::new();
        for (day, event) in self.entries.values().map(|it| &**it) {
            match event {
                Event::Reopened(keys) | Event::Undone(keys) => {
                    keys.iter().for_each(|key| _ = paid.remove(key))
                }
                Event::Paid { run, bills, .. }
                    if Some(*day) > self.gap()
                        && run
                            .is_none_or(|it| Some(it.number) != own_run && counted.contains(&it.number)) =>
                {
                    for PaidBill { key, cents, .. } in bills {
                        let sum = paid.entry(*key).or_default();
                        *sum = sum.saturating_add(cents.unwrap_or(0));
                    }
                }
                _ => {}
            }
        }
        paid
    }

    fn index(&self) -> &Index {
        self.index.0.get_or_init(|| {
            let mut index = Index::default();
            for PaidBill { key, account, .. } in self.bills() {
                index.paid.insert(Trace::of(key));
                index.paid_to.entry(key.partner).or_default().extend(account.clone());
            }
            let runs = HashSet::<_>::from_iter(self.payments().filter_map(|it| Some(it.1?.number)));
            let mut last = 0;
            for (&(place, _), entry) in &self.entries {
                if place - last > 1 {
                    index.gap = Some(entry.0);
                }
                last = place;
                match &entry.1 {
                    Event::Paid { run: Some(run), bills, .. } if runs.contains(&run.number) => {
                        index.left_by_runs.extend(bills.iter().filter_map(|it| {
                            let ((billed, issued), cents) = it.billed.zip(it.cents)?;
                            Some((
                                it.key,
                                (issued, LeftByRuns { run: run.number, cents: billed.saturating_sub(cents) }),
                            ))
                        }));
                    }
                    Event::Undone(keys) => keys.iter().for_each(|key| _ = index.left_by_runs.remove(key)),
                    Event::Traces(traces) => index.paid.extend(traces),
                    Event::Documents(all) => all.iter().for_each(|(supplier, accounts)| {
                        index.documents.entry(*supplier).or_default().insert(accounts.clone());
                    }),
                    _ => {}
                }
            }
            index.gap =
                if last < self.made { Some(Day::LAST) } else { index.gap }.min(self.cut.map(|it| it.1));
            index
        })
    }

    /// This computer lacks entries up to this day.
    pub fn gap(&self) -> Option<Day> {
        self.index().gap
    }

    /// Bills that were issued up to this day may be paid, although neither a row nor an entry here says so.
    pub(super) fn lacks_bills_through(&self) -> Option<Day> {
        self.gap().min(self.barred_through).max(self.bills_lost_through)
    }

    pub(super) fn has_paid(&self, key: Key) -> bool {
        self.index().paid.contains(&Trace::of(&key))
    }

    /// Whether a payment run has paid that supplier there.
    pub fn has_paid_to(&self, supplier: FirmTag, account: &String) -> bool {
        self.index().paid_to.get(&supplier).is_some_and(|it| it.contains(account))
    }

    /// Anybody can forge an e-invoice. So an account needs no person's word only if that supplier has been paid there, or
    /// has been paid nowhere else and all its documents allow it.
    pub fn allows(&self, supplier: FirmTag, account: &String) -> bool {
        let Index { paid_to, documents, gap, .. } = self.index();
        match paid_to.get(&supplier).filter(|it| !it.is_empty()) {
            Some(accounts) => accounts.contains(account),
            None => {
                gap.is_none() && documents.get(&supplier).into_iter().flatten().all(|it| it.contains(account))
            }
        }
    }

    /// Keeps those that are news.
    pub fn note_documents(&mut self, mut all: BTreeSet<(FirmTag, Vec<String>)>, today: Day) {
        all.retain(|(supplier, accounts)| {
            !self.index().documents.get(supplier).is_some_and(|it| it.contains(accounts))
        });
        if !all.is_empty() {
            self.add(today, Event::Documents(all));
        }
    }
}

impl Sheet {
    /// All that are known here and not cancelled, oldest first.
    pub fn all_payment_runs(&self) -> Vec<PaymentRun> {
        let all = self.record.payments().filter_map(|it| it.1).chain(self.payment_runs.iter().copied());
        BTreeMap::from_iter(all.map(|run| (run.number, run))).into_values().collect()
    }

    /// A run stands until it is cancelled, or its bill is undone. A number with another date is another debt.
    pub(super) fn left_by_runs(&self, key: &Key, row: &Row) -> Option<LeftByRuns> {
        let recorded = self.record.index().left_by_runs.get(key);
        let own = row.transfer().map(|it| LeftByRuns { run: it.run, cents: it.leaves_cents() });
        let is_another =
            |issued: Option<Day>| issued.zip(row.issued()).is_some_and(|(paid, now)| paid != now);
        own.or(recorded.map(|it| it.1)).filter(|_| !recorded.is_some_and(|it| is_another(it.0)))
    }

    /// Adds a folder's entries. Some may be news to the book, as after a restore, and their bills then wait.
    pub(crate) fn complete_record(&mut self, entries: BTreeMap<EntryId, Entry>) {
        let cut = self.record.cut.map_or(0, |(place, _)| place);
        let mut news = Record::default();
        let is_news = |id: &EntryId| id.0 > cut && !self.record.entries.contains_key(id);
        news.merge(entries.iter().filter(|it| is_news(it.0)).map(|(&id, entry)| (id, entry.clone())));
        let last_run = news.payments().filter_map(|(_, run, ..)| Some(run?.number)).max();
        self.payment_runs_made = self.payment_runs_made.max(last_run.unwrap_or(0));
        self.record.merge(entries);
        // After a fresh start all rows come from books that are not believed.
        let unmarked = if self.knows_none() { &self.record } else { &news };
        for (_, row) in
            self.rows.iter_mut().filter(|(key, row)| row.paid.is_none() && unmarked.has_paid(**key))
        {
            row.is_withdrawn = true;
            row.doubt(Doubt::WentThroughPay);
        }
    }

    /// After a confirmation or an undo that has named these.
    pub(super) fn record_the_reopened(
        &mut self,
        keys: impl IntoIterator<Item = Key>,
        event: fn(Vec<Key>) -> Event,
        today: Day,
    ) {
        let is_reopened = |key: &Key| {
            self.record.has_paid(*key) && self.rows.get(key).is_some_and(|row| row.paid.is_none())
        };
        let keys = Vec::from_iter(keys.into_iter().filter(is_reopened));
        if !keys.is_empty() {
            self.record.add(today, event(keys));
        }
    }

    /// Takes a [`Change::Pay`](super::Change::Pay), and records what it lets the firm pay.
    pub(super) fn pay_and_record(&mut self, paying: &Paying, is_late: bool, facts: &Facts) -> Outcome {
        let payment = |sheet: &Self, key: &Key| {
            let paid = sheet.rows.get(key)?.paid?;
            match paid.way {
                Way::ByHand => Some((0, paid.figure.map(|it| it.cents))),
                Way::InRun(transfer) => Some((transfer.run, Some(transfer.cents))),
                Way::Reserved => None,
            }
        };
        let before = Vec::from_iter(paying.bills.iter().map(|it| payment(self, &it.key)));
        let runs_made = self.payment_runs_made;
        let outcome = match paying.request {
            Some(request) => self.pay_in_a_run(paying, request, is_late, facts),
            None => self.pay(paying, facts),
        };
        let bills = Vec::from_iter(paying.bills.iter().zip(before).filter_map(|(bill, before)| {
            let (_, cents) = payment(self, &bill.key).filter(|&it| Some(it) != before)?;
            let account = paying.accounts.get(&bill.key).cloned();
            Some(PaidBill { key: bill.key, billed: self.rows[&bill.key].billed(), cents, account })
        }));
        let run = self.payment_runs.last().copied().filter(|it| it.number > runs_made);
        if run.is_some() || !bills.is_empty() {
            let others =
                self.record.passing(&paying.other_transfers, facts.now.day).into_iter().cloned().collect();
            self.record.add(facts.now.day, Event::Paid { run, bills, others });
        }
        let repeated = self.payment_runs.iter_mut().find(|it| Some(it.request) == paying.request);
        if let Some(run) = repeated.filter(|it| paying.repeats && !is_late && it.ticket != paying.ticket) {
            run.ticket = paying.ticket;
        }
        outcome
    }
}
