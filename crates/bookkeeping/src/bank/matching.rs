//! Which invoices a payment may have paid.
//!
//! An invoice that is wrongly taken for paid loses its setoffs, and one that is wrongly taken for open may be settled
//! twice. So a payment takes out the invoices that it names, and unless those plainly account for all of it, every
//! earlier one that it may be for. `journal/ledgers.md` has the alternatives.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use gridlock_book::{Invoice, Side, normalise_number};
use jiff::civil::Date;

use super::Payment;
use crate::Place;
use crate::words::stem_of_name;

/// Of words and groups of digits in one number.
const MAX_PARTS: usize = 8;
/// A shorter number may be a day or a month.
const TELLING_LENGTH: usize = 3;
/// A shorter number may be a year or another firm's, so it counts only beside the firm's name.
const UNMISTAKABLE_LENGTH: usize = 5;

/// What some invoices have in common. Payments point at whole groups, so the work does not grow with pairs.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Group {
    Number(String),
    /// The stem of its name.
    Firm(String),
    FirmAndNumber(String, String),
    Cents(u64),
}

impl Group {
    fn all_of(invoice: &Invoice) -> [Self; 4] {
        let firm = stem_of_name(&invoice.name);
        let number = normalise_number(&invoice.number);
        [
            Self::FirmAndNumber(firm.clone(), number.clone()),
            Self::Number(number),
            Self::Firm(firm),
            Self::Cents(invoice.amount_cents),
        ]
    }
}

/// Those of all statements, each with its file's name.
#[derive(Default)]
pub(crate) struct Payments(Vec<(Arc<str>, Payment)>);

/// For each group that payments point at: the latest date of issue that they reach, and where.
#[derive(Default)]
pub(crate) struct Paid(HashMap<(Side, Group), (Date, Place)>);

impl Payments {
    pub fn add(&mut self, file: &Arc<str>, payments: Vec<Payment>) {
        self.0.extend(payments.into_iter().map(|payment| (file.clone(), payment)));
    }

    /// Matches them with these invoices, unless there are no payments.
    pub fn against<'a>(&self, invoices: impl Iterator<Item = &'a Invoice>) -> Option<Paid> {
        if self.0.is_empty() {
            return None;
        }
        let mut smallest = HashMap::<_, &Invoice>::new();
        for invoice in invoices {
            for group in Group::all_of(invoice) {
                let kept = smallest.entry((invoice.side, group)).or_insert(invoice);
                *kept = std::cmp::min_by_key(*kept, invoice, |it| it.amount_cents);
            }
        }
        let mut paid = Paid::default();
        for (file, payment) in &self.0 {
            let find = |group: &Group| smallest.get(&(payment.side, group.clone())).copied();
            for (group, until) in payment.groups(find) {
                let group = (payment.side, group);
                if paid.0.get(&group).is_none_or(|(other, _)| *other < until) {
                    paid.0.insert(group, (until, Place { file: file.clone(), line: payment.line }));
                }
            }
        }
        Some(paid)
    }
}

impl Paid {
    /// Where a payment is that may be for this invoice.
    pub fn by(&self, invoice: &Invoice) -> Option<&Place> {
        let issued = invoice.issued.parse().unwrap_or(Date::MIN);
        let mut reached = Group::all_of(invoice).into_iter().filter_map(|it| self.0.get(&(invoice.side, it)));
        reached.find(|(until, _)| issued <= *until).map(|(_, place)| place)
    }
}

impl Payment {
    /// `smallest` gives a group's smallest invoice, if it has any.
    fn groups<'a>(&self, smallest: impl Fn(&Group) -> Option<&'a Invoice>) -> Vec<(Group, Date)> {
        let is_known = |firm: &String| !firm.is_empty() && smallest(&Group::Firm(firm.clone())).is_some();
        let firms = HashSet::<_>::from_iter(self.names.iter().map(|it| stem_of_name(it)).filter(is_known));
        let mut numbers = HashMap::<String, bool>::new();
        for text in &self.texts {
            for_each_number(text, |number, is_whole| {
                if smallest(&Group::Number(number.clone())).is_some() {
                    *numbers.entry(number).or_default() |= is_whole;
                }
            });
        }

        let mut groups = Vec::new();
        let mut suspects = Vec::from_iter(firms.iter().cloned().map(Group::Firm));
        let mut named_cents = 0;
        let mut plainly_named_cents = 0;
        for (number, is_whole) in numbers {
            let of_firms = firms.iter().map(|firm| Group::FirmAndNumber(firm.clone(), number.clone()));
            let of_any = (number.len() >= UNMISTAKABLE_LENGTH).then(|| Group::Number(number.clone()));
            let Some((invoice, group)) = of_firms.chain(of_any).find_map(|it| Some((smallest(&it)?, it)))
            else {
                continue;
            };
            if firms.is_empty() {
                suspects.push(Group::Firm(stem_of_name(&invoice.name)));
            }
            if is_whole && (firms.is_empty() || matches!(group, Group::FirmAndNumber(..))) {
                named_cents += invoice.amount_cents;
                plainly_named_cents += if number.len() >= TELLING_LENGTH { invoice.amount_cents } else { 0 };
            }
            // It may have been paid in advance.
            groups.push((group, Date::MAX));
        }
        // Less than the invoices is paid after a setoff, or with a discount.
        if self.cents.is_some_and(|cents| cents == named_cents || cents <= plainly_named_cents) {
            return groups;
        }
        if firms.is_empty() {
            suspects.extend(self.cents.map(Group::Cents));
        }
        groups.extend(suspects.into_iter().map(|group| (group, self.date.unwrap_or(Date::MAX))));
        groups
    }
}

/// Gives each stretch of the text that may be a number, normalised, and whether it is whole: `11` in `9.11.26` is not.
fn for_each_number(text: &str, mut found: impl FnMut(String, bool)) {
    let chars = Vec::from_iter(text.char_indices());
    let class = |&(_, c): &(usize, char)| (c.is_alphanumeric(), c.is_numeric());
    let runs = chars.chunk_by(|a, b| class(a) == class(b)).filter(|run| run[0].1.is_alphanumeric());
    let end = |&(at, c): &(usize, char)| at + c.len_utf8();
    let parts = Vec::from_iter(runs.map(|run| run[0].0..end(&run[run.len() - 1])));
    let is_joined_to_next = |at: usize| {
        parts.get(at + 1).is_some_and(|next| {
            text[..parts[at].end].ends_with(char::is_numeric)
                && ["-", ".", "/"].contains(&&text[parts[at].end..next.start])
                && text[next.start..].starts_with(char::is_numeric)
        })
    };
    for first in 0..parts.len() {
        for last in (first..parts.len()).take(MAX_PARTS) {
            let is_whole = !(first.checked_sub(1).is_some_and(is_joined_to_next) || is_joined_to_next(last));
            found(normalise_number(&text[parts[first].start..parts[last].end]), is_whole);
        }
    }
}
