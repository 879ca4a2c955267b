//! A proposal's transfers that pay no bill of the book, such as those to non-members. A ledger that makes its proposal
//! anew lists them again, and so does one that pays the next month's rent. So one that is like a transfer of another
//! payment run is left out, unless the firm says that it is meant. `journal/offers/paying-once.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gridlock_book::{Day, ReferenceTag, normalise_firm_id};
use gridlock_protocol::Digest;
use serde::{Deserialize, Serialize};

use super::{DOUBT_DAYS, Key};

/// For so many days its payee and its amount, or one number, make a transfer alike. Monthly ones lie further apart.
const SAME_AMOUNT_DAYS: u16 = 20;

/// Of so many runs, up to so many places of transfers that were left out are kept, whatever else has no room.
const MOST_RUNS_AND_PLACES: [usize; 2] = [6, 32];

/// Of a name, a text or a number. Two that collide only cause a question.
type Hash = [u8; 2];

fn hash(text: &str) -> Hash {
    shortened(ReferenceTag::of(text).0)
}

fn shortened(tag: u64) -> Hash {
    (tag as u16).to_le_bytes()
}

/// What a transfer is known by.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

    /// For one to the same payee. A customer's number is in all its texts, so one shared number shows little.
    fn may_repeat(&self, earlier: &Self, days_ago: u16) -> bool {
        let is_within =
            |one: &Self, other: &Self| !one.numbers.is_empty() && one.numbers.is_subset(&other.numbers);
        (days_ago <= SAME_AMOUNT_DAYS
            && (self.cents == earlier.cents || !self.numbers.is_disjoint(&earlier.numbers)))
            || (self.text.is_some() && self.text == earlier.text)
            || is_within(self, earlier)
            || is_within(earlier, self)
    }
}

/// One such transfer of a proposal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OtherTransfer {
    /// Among all transfers of the proposal, from 1.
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

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Made {
    /// Or 0, if that cannot be cancelled.
    run: u32,
    day: Day,
    likeness: Likeness,
}

/// Those of the last [`DOUBT_DAYS`]. They have only the room that all else leaves in a backup.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherTransfers {
    /// Oldest first.
    made: Vec<Made>,
    lost_through: Option<Day>,
    /// By run.
    left_out: BTreeMap<u32, BTreeSet<usize>>,
}

impl OtherTransfers {
    /// For each of these, whether it may have been paid already.
    pub fn repeats(&self, proposed: &[OtherTransfer], today: Day) -> Vec<Option<Repeat>> {
        let days_since = |day: Day| today.0.saturating_sub(day.0);
        let recent = self.made.iter().filter(|it| days_since(it.day) <= DOUBT_DAYS);
        let by_payee = by_payee(recent);
        let unknown = self.lost_through.filter(|&day| days_since(day) <= SAME_AMOUNT_DAYS);
        let repeat = |OtherTransfer { likeness, names_a_bill, .. }: &OtherTransfer| {
            let earlier = likeness.payee.iter().filter_map(|it| by_payee.get(it)).flatten();
            let alike = earlier.filter(|it| likeness.may_repeat(&it.likeness, days_since(it.day)));
            let like = alike.map(|it| it.day).max().map(Repeat::Like);
            like.or(names_a_bill.then_some(Repeat::NamesABill)).or(unknown.map(Repeat::Unknown))
        };
        proposed.iter().map(repeat).collect()
    }

    /// Tells whether one may have paid a bill with this amount and this supplier's name, before that was a member.
    pub(super) fn may_have_paid(&self, today: Day) -> impl Fn(&Key, u64, &str) -> bool {
        let mut by_number = HashMap::<Hash, Vec<&Likeness>>::new();
        for Made { likeness, .. } in
            self.made.iter().filter(|it| today.0 <= it.day.0.saturating_add(DOUBT_DAYS))
        {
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

    /// Those that this run has passed on, if they can still be told by the [`digest`] that it keeps.
    pub(super) fn passed_by<'a>(
        &self,
        run: u32,
        kept: u32,
        proposed: &'a [OtherTransfer],
    ) -> Option<Vec<&'a OtherTransfer>> {
        let own = by_payee(self.made.iter().filter(|it| it.run == run));
        let is_own = |OtherTransfer { likeness, .. }: &&OtherTransfer| {
            let to_its_payee = likeness.payee.first().and_then(|it| own.get(it));
            to_its_payee.into_iter().flatten().any(|it| it.likeness == *likeness)
        };
        let was_not_left_out =
            |it: &&OtherTransfer| self.left_out.get(&run).is_none_or(|all| !all.contains(&it.place));
        let choices = [
            Vec::from_iter(proposed.iter().filter(was_not_left_out)),
            proposed.iter().filter(is_own).collect(),
            proposed.iter().filter(|it| it.is_meant_again).collect(),
            Vec::new(),
        ];
        choices.into_iter().find(|it| digest(it) == kept)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.made.is_empty()
    }

    pub(super) fn note(
        &mut self,
        run: u32,
        proposed: &[OtherTransfer],
        passing: &[&OtherTransfer],
        today: Day,
    ) {
        let [most_runs, most_places] = MOST_RUNS_AND_PLACES;
        let is_left_out = |place: &usize| passing.binary_search_by_key(place, |it| it.place).is_err();
        let left_out = BTreeSet::from_iter(proposed.iter().map(|it| it.place).filter(is_left_out));
        self.left_out.extend((1..=most_places).contains(&left_out.len()).then_some((run, left_out)));
        if self.left_out.len() > most_runs {
            self.left_out.pop_first();
        }
        self.made.retain(|it| today.0 <= it.day.0.saturating_add(DOUBT_DAYS));
        self.made.extend(passing.iter().map(|it| Made { run, day: today, likeness: it.likeness.clone() }));
    }

    /// Says whether that run had any.
    pub(super) fn cancel(&mut self, run: u32) -> bool {
        self.made.extract_if(.., |it| it.run == run && run > 0).count() > 0
    }

    /// Takes those of a sheet that is not believed, whose runs have other numbers.
    pub(super) fn add_all(&mut self, other: &Self, today: Day) {
        self.made.extend(other.made.iter().map(|it| Made { run: 0, day: it.day.min(today), ..it.clone() }));
        self.made.sort_by_key(|it| (it.day, it.run, it.likeness.cents, it.likeness.payee.first().copied()));
        self.made.dedup();
        self.lose_through(other.lost_through.min(Some(today)));
    }

    pub(super) fn lose_through(&mut self, day: Option<Day>) {
        self.lost_through = self.lost_through.max(day);
    }

    /// Says whether there were any.
    pub(crate) fn forget_the_older_half(&mut self) -> bool {
        let last_day = self.made.drain(..self.made.len().div_ceil(2)).map(|it| it.day).max();
        self.lose_through(last_day);
        last_day.is_some()
    }
}

fn by_payee<'a>(all: impl Iterator<Item = &'a Made>) -> HashMap<Hash, Vec<&'a Made>> {
    let mut by_payee = HashMap::<_, Vec<_>>::new();
    for made in all {
        made.likeness.payee.iter().for_each(|&it| by_payee.entry(it).or_default().push(made));
    }
    by_payee
}

/// Of their places.
pub(super) fn digest(transfers: &[&OtherTransfer]) -> u32 {
    let places = Vec::from_iter(transfers.iter().map(|it| it.place));
    let [a, b, c, d, ..] = Digest::of("gridlock v4 other transfers", &places).0;
    u32::from_le_bytes([a, b, c, d])
}
