//! A payment may be for an e-invoice whose file comes only after that bank statement has gone. So the sheet keeps, for a
//! while, the numbers in payments that belong to no invoice, and the parties and amounts of those that no invoice
//! explains. An e-invoice that comes with one is [in doubt](super::Doubts).

use std::collections::{BTreeSet, HashSet};

use gridlock_book::{Day, Invoice, ReferenceTag, Side, normalise_firm_id};
use serde::{Deserialize, Serialize};

use super::{Files, Key, OFFER_DAYS, Sheet, parse_day};

/// The last digits of a run of digits, or a hash of a party or an amount. It is for one side.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mention(u32, Side);

impl Mention {
    /// Those that are too long for a day or a month, and no year.
    pub fn all_in(text: &str, side: Side) -> impl Iterator<Item = Self> {
        let runs = text.split(|it: char| !it.is_ascii_digit()).filter(|run| run.len() >= 3);
        let numbers = runs.filter_map(|run| run[run.len().saturating_sub(8)..].parse().ok());
        numbers.filter(|number| !(2020..2040).contains(number)).map(move |number| Self(number, side))
    }

    /// By its id or its name.
    pub fn of_party(party: &str, side: Side) -> Option<Self> {
        let plain = normalise_firm_id(party);
        (!plain.is_empty()).then(|| Self(ReferenceTag::of(&plain).0 as u32, side))
    }

    /// Of a whole payment.
    pub fn of_cents(cents: u64, side: Side) -> Self {
        Self(!(cents as u32), side)
    }

    fn of(invoice: &Invoice) -> Option<Self> {
        Self::all_in(&invoice.number, invoice.side).last()
    }
}

/// Those of one bank statement.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unmatched {
    /// When it was first read. It pays no later invoice.
    day: Day,
    mentions: BTreeSet<Mention>,
}

impl Unmatched {
    /// An invoice that it names explains a payment to that firm.
    fn may_have_paid<'a>(&self, invoices: impl Iterator<Item = &'a Invoice>) -> Vec<Key> {
        let has = |mention: Option<Mention>| mention.is_some_and(|it| self.mentions.contains(&it));
        let earlier = invoices.filter(|it| parse_day(&it.issued) <= Some(self.day));
        let (named, mut others): (Vec<_>, Vec<_>) = earlier.partition(|it| has(Mention::of(it)));
        let explained = HashSet::<_>::from_iter(named.iter().map(|it| Key::of(it).account()));
        others.retain(|it| {
            let has_its_party =
                [&it.counterparty, &it.name].iter().any(|party| has(Mention::of_party(party, it.side)));
            has(Some(Mention::of_cents(it.amount_cents, it.side)))
                || (has_its_party && !explained.contains(&Key::of(it).account()))
        });
        named.into_iter().chain(others).map(Key::of).collect()
    }
}

impl Sheet {
    /// Call it before the files are read. Gives their new e-invoices that a statement which has gone may have paid.
    pub(super) fn note_early_payments(&mut self, files: &Files) -> Vec<Key> {
        let today = files.given.day;
        let is_new = |invoice: &&Invoice| {
            self.rows
                .get(&Key::of(invoice))
                .is_none_or(|row| row.einvoice.is_none() && row.exported.is_none())
        };
        let mut named = Vec::new();
        for (_, gone) in self.unmatched.iter().filter(|(id, _)| !files.bank.statements.contains_key(id)) {
            named.extend(gone.may_have_paid(files.einvoices.iter().filter(is_new)));
        }

        self.unmatched.retain(|_, it| today.0 <= it.day.0.saturating_add(OFFER_DAYS));
        if !files.bank.statements.is_empty() {
            let listed = self.rows.values().filter_map(|row| row.invoice.as_ref());
            let known = HashSet::<_>::from_iter(listed.chain(files.invoices()).filter_map(Mention::of));
            for (&id, mentions) in &files.bank.mentions {
                let mentions =
                    mentions.iter().filter(|it| !known.contains(it)).copied().collect::<BTreeSet<_>>();
                if !mentions.is_empty() && !self.unmatched.contains_key(&id) {
                    // A statement that grows from day to day is kept once.
                    self.unmatched.retain(|id, it| {
                        files.bank.statements.contains_key(id) || !it.mentions.is_subset(&mentions)
                    });
                    self.unmatched.insert(id, Unmatched { day: today, mentions });
                }
            }
        }
        named
    }

    /// Those of the older half of the statements, for want of room. Says whether there were any.
    pub(crate) fn forget_early_payments(&mut self) -> bool {
        let mut by_age = Vec::from_iter(self.unmatched.iter().map(|(&id, it)| (it.day, id)));
        by_age.sort_unstable();
        by_age[..by_age.len().div_ceil(2)].iter().for_each(|(_, id)| _ = self.unmatched.remove(id));
        !by_age.is_empty()
    }
}
