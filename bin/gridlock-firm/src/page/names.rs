//! How the page names partners, and in which order it lists invoices.

use std::collections::HashMap;

use anyhow::Result;
use gridlock_book::{Invoice, normalise_firm_id};

use crate::session::Session;

/// By normalised id.
pub struct Names(HashMap<String, String>);

impl Names {
    /// From the firm's contacts, and these invoices.
    pub fn of<'a>(session: &Session, invoices: impl IntoIterator<Item = &'a Invoice>) -> Result<Self> {
        let contacts = session.settings()?.contacts.into_iter();
        let mut names = HashMap::from_iter(contacts.filter_map(|(name, id)| Some((id?, name))));
        for invoice in invoices.into_iter().filter(|it| !it.name.is_empty()) {
            names.entry(normalise_firm_id(&invoice.counterparty)).or_insert_with(|| invoice.name.clone());
        }
        Ok(Self(names))
    }

    /// Gives an invoice that has only its partner's id that partner's name, if it is known.
    pub fn fill_in(&self, invoice: &mut Invoice) {
        if invoice.name.is_empty()
            && let Some(name) = self.0.get(&normalise_firm_id(&invoice.counterparty))
        {
            invoice.name.clone_from(name);
        }
    }
}

/// Oldest first, then by side and firm, and then by number.
pub fn place_in_a_list(invoice: &Invoice) -> impl Ord + use<> {
    let Invoice { issued, side, counterparty, number, .. } = invoice;
    (issued.is_empty(), issued.clone(), *side, counterparty.clone(), natural_order(number))
}

/// It puts 2 before 10, also inside a text.
pub fn natural_order(number: &str) -> impl Ord + use<> {
    let parts = number.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    Vec::from_iter(
        parts.map(|part| (if part[0].is_ascii_digit() { part.len() } else { usize::MAX }, part.to_vec())),
    )
}
