//! A payment that fits may also be for an invoice that comes after its statement has gone.
//!
//! So the groups of digits in its text are kept, and an invoice waits if its number has no others. That finds a number
//! however it is spaced, in room that grows only with the length of the text. It also waits if they spell its payment
//! reference.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::{Day, Invoice, ReferenceTag, Side, normalise_number};
use serde::{Deserialize, Serialize};

use super::{DOUBT_DAYS, Key};

/// Of one payment. Or a single text could fill the book.
const MOST_QUOTES: usize = 32;
/// The quote that stands for any word.
const LETTERS: &str = "letters";

/// For each side, a hash of each quote and its account, with the day of the last payment that had it.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quoted([BTreeMap<u32, Day>; 2]);

impl Quoted {
    /// Keeps what a text has beyond the invoices that it has `named`, and an amount that may be another's. Says whether
    /// it could.
    pub(super) fn keep<'a>(
        &mut self,
        account: Key,
        text: &str,
        named: impl Iterator<Item = &'a Invoice>,
        cents: Option<u64>,
        day: Day,
    ) -> bool {
        let mut groups = BTreeMap::<String, usize>::new();
        groups_of_digits(text).into_iter().for_each(|it| *groups.entry(it).or_default() += 1);
        // Its other groups, such as a year, may be written only once for two numbers.
        for last in named.filter_map(|it| groups_of_digits(&it.number).pop()) {
            groups.entry(last).and_modify(|count| *count = count.saturating_sub(1));
        }
        let quotes = groups.into_iter().filter(|it| it.1 > 0).map(|it| it.0).chain(cents.map(amount));
        let letters = text.contains(char::is_alphabetic).then(|| LETTERS.to_owned());
        let hashes = BTreeSet::from_iter(quotes.chain(letters).map(|it| hash(account, &it)));
        let has_room = hashes.len() <= MOST_QUOTES;
        hashes.into_iter().filter(|_| has_room).for_each(|it| self.add(account.side, it, day));
        has_room
    }

    /// The last day on which a payment may have had its number, its amount or one of its references.
    pub(super) fn last_day_of<'a>(
        &self,
        key: Key,
        invoice: &Invoice,
        references: impl Iterator<Item = &'a str>,
    ) -> Option<Day> {
        let quotes = Some(&self.0[key.side as usize]).filter(|it| !it.is_empty())?;
        let day_of = |quote: &str| quotes.get(&hash(key, quote)).copied();
        let groups = groups_of_digits(&invoice.number);
        let by_number = groups.iter().map(|it| day_of(it)).min().unwrap_or_else(|| day_of(LETTERS));
        let by_reference = references.map(|it| last_day_spelt(it, day_of)).max().flatten();
        by_number.max(by_reference).max(day_of(&amount(invoice.amount_cents)))
    }

    /// From a sheet that is not believed.
    pub(super) fn add_all(&mut self, other: &Self, today: Day) {
        for side in Side::BOTH {
            other.0[side as usize].iter().for_each(|(&hash, &day)| self.add(side, hash, day.min(today)));
        }
    }

    /// They last as long as stops.
    pub(super) fn forget_what_is_spent(&mut self, today: Day) {
        for quotes in &mut self.0 {
            quotes.retain(|_, day| today.0 <= day.0.saturating_add(2 * DOUBT_DAYS));
        }
    }

    /// Of the side that has more. Gives that, and the last day that is forgotten.
    pub(super) fn forget_the_older_half(&mut self) -> Option<(Side, Day)> {
        let side = Side::BOTH.into_iter().max_by_key(|&it| self.0[it as usize].len())?;
        let quotes = &mut self.0[side as usize];
        let mut days = Vec::from_iter(quotes.values().copied());
        days.sort();
        let through = *days.get(days.len() / 2)?;
        quotes.retain(|_, day| *day > through);
        Some((side, through))
    }

    fn add(&mut self, side: Side, hash: u32, day: Day) {
        self.0[side as usize].entry(hash).and_modify(|it| *it = day.max(*it)).or_insert(day);
    }
}

/// Banks and payers group a reference's digits as they like. This is the last day by which quotes that are no older
/// spell them, in any grouping.
fn last_day_spelt(reference: &str, day_of: impl Fn(&str) -> Option<Day>) -> Option<Day> {
    let digits = String::from_iter(reference.matches(|it: char| it.is_ascii_digit()));
    // For each length, that day for so many of the first digits.
    let mut spelt = vec![None; digits.len() + 1];
    spelt[0] = Some(Day::LAST);
    for start in 0..digits.len() {
        let Some(before) = spelt[start] else { continue };
        for end in start + 1..=digits.len() {
            let unpadded = digits[start..end].trim_start_matches('0');
            let day = if unpadded.is_empty() { Some(before) } else { day_of(unpadded) };
            spelt[end] = spelt[end].max(day.min(Some(before)));
        }
    }
    spelt[digits.len()].filter(|&day| day < Day::LAST)
}

/// Without their leading zeros.
fn groups_of_digits(text: &str) -> Vec<String> {
    let normal = normalise_number(text);
    normal.split(|it: char| !it.is_numeric()).filter(|it| !it.is_empty()).map(str::to_owned).collect()
}

fn amount(cents: u64) -> String {
    format!("{cents} cents")
}

fn hash(account: Key, quote: &str) -> u32 {
    (account.partner.0 ^ ReferenceTag::of(quote).0) as u32
}
