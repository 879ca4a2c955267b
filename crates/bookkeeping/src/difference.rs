//! How two lists of invoices differ: a new book and the last one, or a firm's list and its partner's.

use std::collections::BTreeMap;

use gridlock_book::{Invoice, normalise_firm_id, normalise_number};
use serde::Serialize;

/// What the second list has otherwise than the first. Invoices are the same if a run would take them to be.
#[derive(Default, Serialize)]
pub struct Differences {
    /// How many are in both, at one amount.
    pub agreed: usize,
    /// In the second alone.
    pub added: Vec<Invoice>,
    /// In both at different amounts, as the first and as the second has it.
    pub changed: Vec<(Invoice, Invoice)>,
    /// In the first alone.
    pub dropped: Vec<Invoice>,
}

impl Differences {
    /// Compares two lists, in neither of which an invoice is listed twice.
    pub fn between(first: Vec<Invoice>, second: Vec<Invoice>) -> Self {
        let identity =
            |it: &Invoice| (it.side, normalise_firm_id(&it.counterparty), normalise_number(&it.number));
        let mut unseen: BTreeMap<_, _> = first.into_iter().map(|it| (identity(&it), it)).collect();
        let mut found = Self::default();
        for new in second {
            match unseen.remove(&identity(&new)) {
                Some(old) if old.amount_cents == new.amount_cents => found.agreed += 1,
                Some(old) => found.changed.push((old, new)),
                None => found.added.push(new),
            }
        }
        Self { dropped: unseen.into_values().collect(), ..found }
    }

    /// Whether the lists agree.
    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.changed.is_empty() && self.dropped.is_empty()
    }

    /// Takes out the pairs that are probably one invoice under two numbers: the only one that was dropped and the only
    /// one that was added with their side, firm and amount.
    pub fn take_renumbered(&mut self) -> Vec<(Invoice, Invoice)> {
        let key = |it: &Invoice| (it.side, normalise_firm_id(&it.counterparty), it.amount_cents);
        let mut counts: BTreeMap<_, [usize; 2]> = BTreeMap::new();
        for (which, list) in [&self.dropped, &self.added].into_iter().enumerate() {
            list.iter().for_each(|it| counts.entry(key(it)).or_default()[which] += 1);
        }
        let [dropped, added] = [&mut self.dropped, &mut self.added].map(|list| {
            let mut taken: Vec<_> = list.extract_if(.., |it| counts[&key(it)] == [1, 1]).collect();
            taken.sort_by_key(key);
            taken
        });
        dropped.into_iter().zip(added).collect()
    }
}
