//! How the page names partners, and in which order it lists invoices.

use std::collections::HashMap;

use anyhow::Result;
use gridlock_book::{FirmTag, Invoice, normalise_firm_id};
use gridlock_client::Line;

use crate::session::Session;

/// Gives each line that has only its partner's id the name from a contact or another line. It sorts them oldest first,
/// then by side and firm, and then by number.
pub fn make_legible(session: &Session, lines: &mut [Line]) -> Result<()> {
    let contacts = session.settings()?.contacts.into_iter();
    let mut names = HashMap::<_, _>::from_iter(
        contacts.filter_map(|(name, id)| Some((FirmTag::of(&normalise_firm_id(&id?)), name))),
    );
    for line in lines.iter().filter(|it| !it.invoice.name.is_empty()) {
        names.entry(line.key.partner).or_insert_with(|| line.invoice.name.clone());
    }
    for line in lines.iter_mut().filter(|it| it.invoice.name.is_empty()) {
        line.invoice.name = names.get(&line.key.partner).cloned().unwrap_or_default();
        line.held_back.iter_mut().for_each(|it| it.invoice.name.clone_from(&line.invoice.name));
    }
    lines.sort_by_cached_key(|line| {
        let Invoice { issued, side, counterparty, number, .. } = &line.invoice;
        (issued.is_empty(), issued.clone(), *side, counterparty.clone(), natural_order(number))
    });
    Ok(())
}

/// It puts 2 before 10, also inside a text.
pub fn natural_order(number: &str) -> impl Ord + use<> {
    let parts = number.as_bytes().chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit());
    Vec::from_iter(
        parts.map(|part| (if part[0].is_ascii_digit() { part.len() } else { usize::MAX }, part.to_vec())),
    )
}
