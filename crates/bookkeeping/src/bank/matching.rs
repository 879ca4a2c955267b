//! Which invoices a payment may have paid.
//!
//! An invoice that is wrongly taken for paid loses its setoffs, and one that is wrongly taken for open may be settled
//! twice. So a payment takes out the invoices that it names, and unless those plainly account for all of it, every
//! earlier one that it may be for. `journal/ledgers.md` has the alternatives.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use gridlock_book::{Entry, Invoice, Side, normalise_number};
use jiff::civil::Date;

use super::{Alias, Payment};
use crate::Place;
use crate::settings::key;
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

#[derive(Default)]
pub(crate) struct Payments {
    /// Those of all statements, each with its file's name.
    all: Vec<(Arc<str>, Payment)>,
    /// By the [`key`] of each [`Alias`], the stems of its firms' names.
    aliases: HashMap<(Side, String), HashSet<String>>,
}

#[derive(Default)]
pub(crate) struct Paid {
    /// For each group that payments point at: the latest date of issue that they reach, and where.
    reached: HashMap<(Side, Group), (Date, Place)>,
    /// The largest payment that is plainly for an invoice. They are not added up, since two files may show the same.
    cents: HashMap<Entry, u64>,
}

/// What one payment is for.
struct Purpose {
    /// Each with the latest date of issue that it reaches.
    groups: Vec<(Group, Date)>,
    /// How much of it is for which invoice, where that is plain.
    shares: Vec<(Entry, u64)>,
}

impl Payments {
    pub fn add(&mut self, file: &Arc<str>, payments: Vec<Payment>) {
        self.all.extend(payments.into_iter().map(|payment| (file.clone(), payment)));
    }

    pub fn learn(&mut self, aliases: Vec<Alias>) {
        let is_telling = |it: &Alias| it.text.matches(char::is_numeric).count() >= UNMISTAKABLE_LENGTH;
        for Alias { side, text, name } in aliases.into_iter().filter(is_telling) {
            self.aliases.entry((side, key(&text))).or_default().insert(stem_of_name(&name));
        }
    }

    /// The stems of the names of the firms that a payment may be with. Several may share an account, so that counts
    /// only if no name is known.
    fn firms(&self, payment: &Payment, is_known: impl Fn(&String) -> bool) -> HashSet<String> {
        let named = HashSet::from_iter(payment.names.iter().map(|it| stem_of_name(it)).filter(&is_known));
        if !named.is_empty() {
            return named;
        }
        let texts = payment.texts.iter().chain([&payment.account]);
        let aliased = texts.filter_map(|text| self.aliases.get(&(payment.side, key(text))));
        aliased.flatten().filter(|firm| is_known(firm)).cloned().collect()
    }

    /// Matches them with these invoices, unless there are no payments.
    pub fn against<'a>(&self, invoices: impl Iterator<Item = &'a Invoice>) -> Option<Paid> {
        if self.all.is_empty() {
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
        for (file, payment) in &self.all {
            let find = |group: &Group| smallest.get(&(payment.side, group.clone())).copied();
            let firms =
                self.firms(payment, |firm| !firm.is_empty() && find(&Group::Firm(firm.clone())).is_some());
            let Purpose { groups, shares } = payment.purpose(&firms, find);
            for (entry, cents) in shares {
                let largest = paid.cents.entry(entry).or_default();
                *largest = cents.max(*largest);
            }
            for (group, until) in groups {
                let group = (payment.side, group);
                if paid.reached.get(&group).is_none_or(|(other, _)| *other < until) {
                    paid.reached.insert(group, (until, Place { file: file.clone(), line: payment.line }));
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
        let mut reached =
            Group::all_of(invoice).into_iter().filter_map(|it| self.reached.get(&(invoice.side, it)));
        reached.find(|(until, _)| issued <= *until).map(|(_, place)| place)
    }

    /// The invoice, with what is left of it, if a payment is plainly for it.
    pub fn with_unpaid_cents(&self, invoice: &Invoice) -> Option<(Invoice, u64)> {
        let paid = self.cents.get(&invoice.entry())?;
        Some((invoice.clone(), invoice.amount_cents.saturating_sub(*paid)))
    }
}

impl Payment {
    /// `smallest` gives a group's smallest invoice, if it has any.
    fn purpose<'a>(
        &self,
        firms: &HashSet<String>,
        smallest: impl Fn(&Group) -> Option<&'a Invoice>,
    ) -> Purpose {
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
        let mut named = Vec::new();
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
                named.push(invoice.entry());
                plainly_named_cents += if number.len() >= TELLING_LENGTH { invoice.amount_cents } else { 0 };
            }
            // It may have been paid in advance.
            groups.push((group, Date::MAX));
        }
        // Less than the invoices is paid after a setoff, or with a discount.
        let named_cents: u64 = named.iter().map(|it| it.amount_cents).sum();
        if let Some(cents) = self.cents.filter(|&cents| cents == named_cents || cents <= plainly_named_cents)
        {
            let shares = match named[..] {
                _ if cents == named_cents => named.iter().map(|&it| (it, it.amount_cents)).collect(),
                [only] if !firms.is_empty() => vec![(only, cents)],
                _ => Vec::new(),
            };
            return Purpose { groups, shares };
        }
        // An account may also be that of a firm whose e-invoices do not name it.
        if !self.names.iter().any(|name| firms.contains(&stem_of_name(name))) {
            suspects.extend(self.cents.map(Group::Cents));
        }
        groups.extend(suspects.into_iter().map(|group| (group, self.date.unwrap_or(Date::MAX))));
        Purpose { groups, shares: Vec::new() }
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
