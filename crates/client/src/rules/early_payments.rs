//! A payment may name an e-invoice whose file comes only after that bank statement has gone. So the sheet keeps, for a
//! while, the numbers in payments that belong to no invoice. An e-invoice that comes with one is [in doubt](super::Doubts).

use std::collections::{BTreeSet, HashSet};

use gridlock_book::{Day, Invoice, Side};
use serde::{Deserialize, Serialize};

use super::{Files, Key, OFFER_DAYS, Sheet, parse_day};

/// The last digits of a run of digits, and a side.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mention(u32, Side);

impl Mention {
    /// Those that are too long for a day or a month, and no year.
    pub fn all_in(text: &str, side: Side) -> impl Iterator<Item = Self> {
        let runs = text.split(|it: char| !it.is_ascii_digit()).filter(|run| run.len() >= 3);
        let numbers = runs.filter_map(|run| run[run.len().saturating_sub(8)..].parse().ok());
        numbers.filter(|number| !(2020..2040).contains(number)).map(move |number| Self(number, side))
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

impl Sheet {
    /// Call it before the files are read. Gives their new e-invoices that a statement named which is not among them.
    pub(super) fn note_early_payments(&mut self, files: &Files) -> Vec<Key> {
        let today = files.given.day;
        let was_named = |invoice: &&Invoice| {
            let mut gone = self.unmatched.iter().filter(|(id, _)| !files.bank.statements.contains_key(id));
            gone.any(|(_, it)| {
                Mention::of(invoice).is_some_and(|mention| it.mentions.contains(&mention))
                    && parse_day(&invoice.issued) <= Some(it.day)
            })
        };
        let is_new =
            |key: &Key| self.rows.get(key).is_none_or(|row| row.einvoice.is_none() && row.exported.is_none());
        let named = files.einvoices.iter().filter(was_named).map(Key::of).filter(is_new).collect();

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
