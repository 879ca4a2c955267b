//! The firms and invoices that a payment or a credit note can be known by. Nothing here is found by likeness.

use std::collections::{BTreeSet, HashMap};

use gridlock_book::{Invoice, Side, normalise_firm_id, normalise_number};

use crate::record::{Clues, Identity};
use crate::settings::key;
use crate::words::LEGAL_FORMS;

/// An account or a reference with fewer digits tells nothing.
const TELLING_DIGITS: usize = 5;

/// All ids and numbers are normalised.
#[derive(Default)]
pub(crate) struct Partners {
    by_name: HashMap<String, BTreeSet<String>>,
    by_account: HashMap<String, BTreeSet<String>>,
    by_reference: HashMap<String, BTreeSet<Identity>>,
    /// The references that have padding after their check digits.
    as_written: Vec<(Identity, String)>,
    by_number: HashMap<String, BTreeSet<Identity>>,
    by_amount: HashMap<(Side, u64), BTreeSet<Identity>>,
    amounts: HashMap<Identity, u64>,
    totals: HashMap<(Side, String), u64>,
}

impl Partners {
    /// One that comes again keeps its first amount.
    pub fn add(&mut self, invoice: &Invoice) {
        let (side, id) = (invoice.side, normalise_firm_id(&invoice.counterparty));
        self.add_name(&invoice.name, &id);
        let identity = (side, id.clone(), normalise_number(&invoice.number));
        if self.by_number.entry(identity.2.clone()).or_default().insert(identity.clone()) {
            self.by_amount.entry((side, invoice.amount_cents)).or_default().insert(identity.clone());
            self.amounts.insert(identity, invoice.amount_cents);
            let total = self.totals.entry((side, id)).or_default();
            *total = total.saturating_add(invoice.amount_cents);
        }
    }

    /// What the e-invoice with this identity says of the other firm.
    pub fn learn(&mut self, identity: &Identity, clues: &Clues) {
        clues.names.iter().for_each(|name| self.add_name(name, &identity.1));
        for account in clues.accounts.iter().filter_map(|it| unpadded(it)) {
            self.by_account.entry(account).or_default().insert(identity.1.clone());
        }
        for reference in clues.references.iter().filter_map(|it| unpadded(it)) {
            self.by_reference.entry(reference).or_default().insert(identity.clone());
        }
        let is_padded = |it: &&String| key(it).starts_with("RF") && key(it).get(4..5) == Some("0");
        self.as_written
            .extend(clues.references.iter().filter(is_padded).map(|it| (identity.clone(), it.clone())));
    }

    fn add_name(&mut self, name: &str, id: &str) {
        let name = without_legal_form(name);
        if !name.is_empty() {
            self.by_name.entry(name).or_default().insert(id.to_owned());
        }
    }

    pub fn has_invoices_of(&self, id: &str) -> bool {
        Side::BOTH.into_iter().any(|side| self.total(side, id) > 0)
    }

    pub fn named(&self, name: &str) -> impl Iterator<Item = &String> + use<'_> {
        self.by_name.get(&without_legal_form(name)).into_iter().flatten()
    }

    pub fn with_account(&self, account: &str) -> impl Iterator<Item = &String> + use<'_> {
        unpadded(account).and_then(|it| self.by_account.get(&it)).into_iter().flatten()
    }

    /// The invoices with this number, and the one that asks for this reference. One that several ask for names none.
    pub fn numbered(&self, text: &str) -> impl Iterator<Item = &BTreeSet<Identity>> + use<'_> {
        let asking = unpadded(text).and_then(|it| self.by_reference.get(&it)).filter(|it| it.len() == 1);
        self.by_number.get(&normalise_number(text)).into_iter().chain(asking)
    }

    /// Whether an e-invoice asks for this reference, and none has it as its number.
    pub fn is_only_a_reference(&self, text: &str) -> bool {
        unpadded(text).is_some_and(|it| self.by_reference.contains_key(&it))
            && !self.by_number.contains_key(&normalise_number(text))
    }

    /// Each reference that one invoice alone asks for, bare and as ISO 11649 writes it.
    pub fn references(&self) -> Vec<(Identity, String)> {
        let mut all = Vec::new();
        for (reference, asking) in self.by_reference.iter().filter(|(_, asking)| asking.len() == 1) {
            let check = 98 - modulo_97(&format!("{reference}RF00"));
            for spelling in [reference.clone(), format!("RF{check:02}{reference}")] {
                all.extend(asking.first().map(|it| (it.clone(), spelling)));
            }
        }
        all.extend(self.as_written.iter().filter(|it| self.numbered(&it.1).next().is_some()).cloned());
        all
    }

    pub fn with_amount(&self, side: Side, cents: u64) -> impl Iterator<Item = &Identity> {
        self.by_amount.get(&(side, cents)).into_iter().flatten()
    }

    pub fn amount(&self, invoice: &Identity) -> u64 {
        self.amounts.get(invoice).copied().unwrap_or(0)
    }

    pub fn total(&self, side: Side, id: &str) -> u64 {
        self.totals.get(&(side, id.to_owned())).copied().unwrap_or(0)
    }
}

/// Those of these invoices that are one firm's, on one side.
pub(crate) fn of_firm<'a>(
    all: &'a BTreeSet<Identity>,
    side: Side,
    id: &str,
) -> impl Iterator<Item = &'a Identity> {
    all.range((side, id.to_owned(), String::new())..).take_while(move |it| it.0 == side && it.1 == id)
}

fn without_legal_form(name: &str) -> String {
    name.split(|it: char| it.is_whitespace() || it == ',')
        .map(key)
        .filter(|word| !LEGAL_FORMS.has_exactly(word))
        .collect()
}

/// An account or a reference without its leading zeros, and without the `RF` and check digits of ISO 11649.
fn unpadded(text: &str) -> Option<String> {
    if text.matches(char::is_numeric).count() < TELLING_DIGITS {
        return None;
    }
    let text = key(text);
    let inner = match text.as_bytes() {
        [b'R', b'F', b'0'..=b'9', b'0'..=b'9', ..] => &text[4..],
        _ => &text,
    };
    Some(inner.trim_start_matches('0').to_owned()).filter(|it| !it.is_empty())
}

/// ISO 7064's MOD 97-10, in which A is 10 and Z is 35.
pub(crate) fn modulo_97(text: &str) -> u32 {
    let values = text.chars().filter_map(|it| it.to_digit(36));
    values.fold(0, |rest, value| (rest * if value < 10 { 10 } else { 100 } + value) % 97)
}
