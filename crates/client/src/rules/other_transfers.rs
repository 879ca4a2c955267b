//! A proposal's transfers that pay no bill of the book, such as those to non-members. A ledger that makes its proposal
//! anew lists them again, and so does one that pays the next month's rent. So one that is like a transfer of another
//! payment run is left out, unless the firm says that it is meant. `journal/offers/paying-once.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use gridlock_book::{Day, ReferenceTag, normalise_firm_id};
use serde::{Deserialize, Serialize};

use super::{Key, PaymentRun, Record};

/// For so many days its payee and its amount, or one number, make a transfer alike. Monthly ones lie further apart.
const SAME_AMOUNT_DAYS: u16 = 20;

/// Equal transfers that are closer than this have no rhythm.
const SHORTEST_BEAT_DAYS: u16 = 6;

/// Of a name, a text or a number. Two that collide only cause a question.
type Hash = [u8; 2];

type Numbers = BTreeSet<Hash>;

fn hash(text: &str) -> Hash {
    shortened(ReferenceTag::of(text).0)
}

fn shortened(tag: u64) -> Hash {
    (tag as u16).to_le_bytes()
}

/// What a transfer is known by.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Likeness {
    payee: BTreeSet<Hash>,
    cents: u64,
    text: Option<Hash>,
    numbers: Numbers,
}

impl Likeness {
    /// `payee` are its names and its account, and `numbers` the words of its text that may name a document. All are
    /// normalised.
    pub fn new(payee: &[String], cents: u64, text: &str, numbers: &BTreeSet<String>) -> Self {
        Self {
            payee: payee.iter().map(|it| hash(it)).collect(),
            cents,
            text: text.contains(char::is_numeric).then(|| hash(text)),
            numbers: numbers.iter().map(|it| hash(it)).collect(),
        }
    }
}

/// The earlier transfers to one payee, indexed so that a new one is compared with few of them.
#[derive(Default)]
struct Earlier<'a> {
    last_day: Option<Day>,
    /// These four have the last day of each.
    by_text: HashMap<Hash, Day>,
    by_number: HashMap<Hash, Day>,
    /// Each set of numbers under each of its numbers,
    sets: HashMap<Hash, Vec<(&'a Numbers, Day)>>,
    /// and under its rarest only.
    sets_by_rarest: HashMap<Hash, Vec<(&'a Numbers, Day)>>,
    /// By the amount, and whether there is a text.
    by_amount: HashMap<(u64, bool), BTreeSet<Day>>,
}

impl<'a> Earlier<'a> {
    fn new(mut transfers: Vec<(Day, &'a Likeness)>) -> Self {
        transfers.sort_by_key(|it| it.0);
        let mut index = Self::default();
        let mut sets = HashMap::new();
        for (day, Likeness { cents, text, numbers, .. }) in transfers {
            index.last_day = Some(day);
            index.by_text.extend(text.map(|it| (it, day)));
            index.by_number.extend(numbers.iter().map(|&it| (it, day)));
            index.by_amount.entry((*cents, text.is_some())).or_default().insert(day);
            sets.insert(numbers, day);
        }
        for (&numbers, &day) in &sets {
            numbers.iter().for_each(|&it| index.sets.entry(it).or_default().push((numbers, day)));
        }
        for (numbers, day) in sets {
            if let Some(rarest) = index.rarest_of(numbers) {
                index.sets_by_rarest.entry(rarest).or_default().push((numbers, day));
            }
        }
        index
    }

    fn rarest_of(&self, numbers: &Numbers) -> Option<Hash> {
        numbers.iter().copied().min_by_key(|it| self.sets.get(it).map_or(0, Vec::len))
    }

    /// The day of one that this transfer may repeat.
    fn like(&self, new: &Likeness, today: Day) -> Option<Day> {
        self.with_its_text_or_numbers(new, today).or_else(|| self.with_its_amount(new, today))
    }

    /// A customer's number is in all its texts, so one shared number shows little.
    fn with_its_text_or_numbers(&self, Likeness { text, numbers, .. }: &Likeness, today: Day) -> Option<Day> {
        let same_text = text.and_then(|it| self.by_text.get(&it));
        let sharing =
            numbers.iter().filter_map(|it| self.by_number.get(it)).filter(|&&it| is_recent(it, today));
        let wider = self.rarest_of(numbers).and_then(|it| self.sets.get(&it)).into_iter().flatten();
        let narrower = numbers.iter().filter_map(|it| self.sets_by_rarest.get(it)).flatten();
        let nested = wider.chain(narrower).filter(|(it, _)| numbers.is_subset(it) || it.is_subset(numbers));
        same_text.into_iter().chain(sharing).max().copied().or_else(|| nested.map(|it| it.1).max())
    }

    /// Without any number only the rhythm tells rent from a repeat, and the firm has vouched for that once it has paid the
    /// same amount twice.
    fn with_its_amount(&self, new: &Likeness, today: Day) -> Option<Day> {
        let mut are_all_alike_on = BTreeMap::new();
        for has_text in [false, true] {
            let days = self.by_amount.get(&(new.cents, has_text)).into_iter().flatten().rev().take(2);
            for &day in days.filter(|&&it| is_recent(it, today) || new.text.is_none() || !has_text) {
                *are_all_alike_on.entry(day).or_insert(true) &= has_text == new.text.is_some();
            }
        }
        let (latest, is_alike) = are_all_alike_on.pop_last()?;
        let is_in_rhythm = are_all_alike_on.pop_last().is_some_and(|(before, was_alike)| {
            let (beat, since) = (latest.0 - before.0, today.0.saturating_sub(latest.0));
            is_alike && was_alike && beat >= SHORTEST_BEAT_DAYS && since.abs_diff(beat) <= beat / 4
        });
        (!is_in_rhythm).then_some(latest)
    }
}

fn is_recent(day: Day, today: Day) -> bool {
    today.0.saturating_sub(day.0) <= SAME_AMOUNT_DAYS
}

/// One such transfer of a proposal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherTransfer {
    /// Among all transfers of the proposal, from 1. Release 63808975 kept none.
    pub place: usize,
    /// See [`Likeness`].
    pub likeness: Likeness,
    /// Its text has the number of a bill in the book.
    pub names_a_bill: bool,
    /// The firm has said that it is to be paid, although it may be a repeat.
    pub is_meant_again: bool,
}

/// Why a transfer may pay a debt twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeat {
    /// A payment run of this day has one like it.
    Like(Day),
    /// Those of payment runs up to this day are not all known.
    Unknown(Day),
    /// Its payee may be a factor or a payment service, and the bill that it names be set off too.
    NamesABill,
}

impl Record {
    fn others(&self) -> impl Iterator<Item = (Day, &Likeness)> {
        self.payments().flat_map(|(day, _, _, others)| others.iter().map(move |it| (day, &it.likeness)))
    }

    /// For each of these, whether it may have been paid already.
    pub fn repeats(&self, proposed: &[OtherTransfer], today: Day) -> Vec<Option<Repeat>> {
        let mut by_payee = HashMap::<Hash, Vec<_>>::new();
        for made @ (_, likeness) in self.others().filter(|_| !proposed.is_empty()) {
            likeness.payee.iter().for_each(|&it| by_payee.entry(it).or_default().push(made));
        }
        let by_payee =
            HashMap::<_, _>::from_iter(by_payee.into_iter().map(|(it, all)| (it, Earlier::new(all))));
        let repeat = |OtherTransfer { likeness, names_a_bill, .. }: &OtherTransfer| {
            let to_its_payee = || likeness.payee.iter().filter_map(|it| by_payee.get(it));
            let like = to_its_payee().filter_map(|it| it.like(likeness, today)).max();
            // The firm has answered for a payee that it has paid since.
            let gap = self
                .gap()
                .filter(|&gap| is_recent(gap, today) || to_its_payee().all(|it| it.last_day < Some(gap)));
            let unknown = gap.max(self.others_lost_through.filter(|&it| is_recent(it, today)));
            like.map(Repeat::Like)
                .or(names_a_bill.then_some(Repeat::NamesABill))
                .or(unknown.map(Repeat::Unknown))
        };
        proposed.iter().map(repeat).collect()
    }

    /// Tells whether one may have paid a bill with this amount and this supplier's name, before that was a member.
    pub(super) fn may_have_paid(&self) -> impl Fn(&Key, u64, &str) -> bool {
        let (mut amounts, mut payees) = (HashSet::new(), HashSet::new());
        for (_, Likeness { payee, cents, numbers, .. }) in self.others() {
            for &number in numbers {
                amounts.insert((number, *cents));
                payees.extend(payee.iter().map(|&it| (number, it)));
            }
        }
        move |key, cents, name| {
            let number = shortened(key.number);
            amounts.contains(&(number, cents))
                || (!payees.is_empty() && payees.contains(&(number, hash(&normalise_firm_id(name)))))
        }
    }

    /// Those that a run which is made today passes on.
    pub(super) fn passing<'a>(&self, proposed: &'a [OtherTransfer], today: Day) -> Vec<&'a OtherTransfer> {
        let all = proposed.iter().zip(self.repeats(proposed, today));
        all.filter(|(it, repeat)| it.is_meant_again || repeat.is_none()).map(|it| it.0).collect()
    }

    /// Those that this run has passed on, if this computer has them all.
    pub(super) fn passed_by<'a>(
        &self,
        run: PaymentRun,
        proposed: &'a [OtherTransfer],
    ) -> Option<Vec<&'a OtherTransfer>> {
        let entry =
            self.payments().find(|it| it.1.is_some_and(|it| it.id == run.id && it.number == run.number));
        let mut left = HashMap::<_, usize>::new();
        for other in entry.into_iter().flat_map(|(.., others)| others) {
            *left.entry((other.place, &other.likeness)).or_default() += 1;
        }
        let mut take = |key| left.get_mut(&key).filter(|it| **it > 0).map(|it| *it -= 1).is_some();
        let own = proposed.iter().filter(|it| take((it.place, &it.likeness)) || take((0, &it.likeness)));
        Some(Vec::from_iter(own)).filter(|it| it.len() == run.others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rules::Event;

    /// To one payee, which has the firm's own number in every text.
    fn transfer(number: u16, cents: u64) -> OtherTransfer {
        let numbers = [0, number].map(u16::to_le_bytes);
        let likeness =
            Likeness { payee: [[1, 1]].into(), cents, text: Some(numbers[1]), numbers: numbers.into() };
        OtherTransfer { place: 1, likeness, names_a_bill: false, is_meant_again: false }
    }

    /// Comparing each with each would be 4e10 comparisons.
    #[test]
    fn ten_runs_of_transfers_to_one_payee_are_not_compared_each_with_each() {
        let run = |numbers: std::ops::Range<u16>| numbers.map(|it| transfer(it, it.into()));
        let mut record = Record::default();
        for day in 1..=10 {
            record.add(
                Day(day),
                Event::Paid { run: None, bills: Vec::new(), others: run(1..20_001).collect() },
            );
        }
        let proposed = Vec::from_iter(run(20_000..40_000));
        for today in 40..50 {
            let repeats = record.repeats(&proposed, Day(today));
            assert_eq!((repeats[0], repeats.iter().flatten().count()), (Some(Repeat::Like(Day(10))), 1));
        }
    }
}
