//! A proposal's transfers that pay no bill of the book, such as those to non-members. A ledger that makes its proposal
//! anew lists them again, and so does one that pays the next month's rent. So one that is like a transfer of another
//! payment run is left out, unless the firm says that it is meant. `journal/offers/paying-once.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gridlock_book::{Day, ReferenceTag, normalise_firm_id};
use serde::{Deserialize, Serialize};

use super::{Key, PaymentRun, Record};

/// For so many days its payee and its amount, or one number, make a transfer alike. Monthly ones lie further apart.
const SAME_AMOUNT_DAYS: u16 = 20;

/// Equal transfers that are closer than this have no rhythm.
const SHORTEST_BEAT_DAYS: u16 = 6;

/// Of a name, a text or a number. Two that collide only cause a question.
type Hash = [u8; 2];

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
    numbers: BTreeSet<Hash>,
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

    /// Of these transfers to its payee, the day of the last that it may repeat.
    ///
    /// A customer's number is in all its texts, so one shared number shows little. Without any number only the rhythm
    /// tells rent from a repeat, and the firm has vouched for that once it has paid the same amount twice.
    fn last_like(&self, earlier: &[(Day, &Self)], today: Day) -> Option<Day> {
        let is_within =
            |one: &Self, other: &Self| !one.numbers.is_empty() && one.numbers.is_subset(&other.numbers);
        let (mut last, mut equal) = (None, BTreeMap::new());
        for &(day, it) in earlier {
            let is_recent = today.0.saturating_sub(day.0) <= SAME_AMOUNT_DAYS;
            if (self.text.is_some() && self.text == it.text)
                || is_within(self, it)
                || is_within(it, self)
                || (is_recent && !self.numbers.is_disjoint(&it.numbers))
            {
                last = last.max(Some(day));
            } else if self.cents == it.cents && (is_recent || self.text.is_none() || it.text.is_none()) {
                equal.insert(day, self.text.is_some() == it.text.is_some());
            }
        }
        let [latest, before] = [equal.pop_last(), equal.pop_last()];
        let is_in_rhythm = |((latest, is_alike), (before, was_alike)): ((Day, bool), (Day, bool))| {
            let (beat, since) = (latest.0 - before.0, today.0.saturating_sub(latest.0));
            is_alike && was_alike && beat >= SHORTEST_BEAT_DAYS && since.abs_diff(beat) <= beat / 4
        };
        last.max(latest.filter(|_| !latest.zip(before).is_some_and(is_in_rhythm)).map(|it| it.0))
    }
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
        let is_recent = |day: &Day| today.0.saturating_sub(day.0) <= SAME_AMOUNT_DAYS;
        let repeat = |OtherTransfer { likeness, names_a_bill, .. }: &OtherTransfer| {
            let to_its_payee = || likeness.payee.iter().filter_map(|it| by_payee.get(it));
            let like = to_its_payee().filter_map(|all| likeness.last_like(all, today)).max();
            // The firm has answered for a payee that it has paid since.
            let gap =
                self.gap().filter(|gap| is_recent(gap) || to_its_payee().flatten().all(|it| it.0 < *gap));
            let unknown = gap.max(self.others_lost_through.filter(is_recent));
            like.map(Repeat::Like)
                .or(names_a_bill.then_some(Repeat::NamesABill))
                .or(unknown.map(Repeat::Unknown))
        };
        proposed.iter().map(repeat).collect()
    }

    /// Tells whether one may have paid a bill with this amount and this supplier's name, before that was a member.
    pub(super) fn may_have_paid(&self) -> impl Fn(&Key, u64, &str) -> bool {
        let mut by_number = HashMap::<Hash, Vec<&Likeness>>::new();
        for (_, likeness) in self.others() {
            likeness.numbers.iter().for_each(|&it| by_number.entry(it).or_default().push(likeness));
        }
        move |key, cents, name| {
            let mut naming_it = by_number.get(&shortened(key.number)).into_iter().flatten();
            naming_it.any(|it| it.cents == cents || it.payee.contains(&hash(&normalise_firm_id(name))))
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
