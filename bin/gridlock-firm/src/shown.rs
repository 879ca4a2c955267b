//! The doubts that a person was last told of. A confirmation answers only for those, and a sending that has failed
//! before it named them has told nobody anything. Nor has `watch`, since nobody need have read it yet.

use std::collections::HashSet;

use anyhow::Result;
use gridlock_book::FirmTag;
use gridlock_client::{Doubt, Firm, Reason};

const FILE: &str = "shown.json";

/// If they cannot be read, they are asked again.
pub fn doubts(firm: &Firm) -> Result<Vec<Doubt>> {
    Ok(firm.read_file(FILE)?.and_then(|bytes| serde_json::from_slice(&bytes).ok()).unwrap_or_default())
}

/// Call it after telling them.
pub fn note(firm: &Firm, doubts: &[Doubt]) -> Result<()> {
    Ok(firm.write_file(FILE, &serde_json::to_vec(doubts)?)?)
}

/// The same after a refusal, which leaves the saved book and its questions as they are.
pub fn note_more(firm: &Firm, more: &[Doubt]) -> Result<()> {
    let question = |doubt: &Doubt| (crate::taking_part::identity(&doubt.invoice), doubt.reason);
    let asked_again: HashSet<_> = more.iter().map(question).collect();
    let mut shown = doubts(firm)?;
    shown.retain(|doubt| !asked_again.contains(&question(doubt)));
    note(firm, &[&shown, more].concat())
}

/// The others will be asked again.
pub fn forget_all_but(firm: &Firm, kept: &[Doubt]) -> Result<()> {
    let figures = |it: &Doubt| (it.invoice.entry(), it.invoice.issued.clone(), it.basis, it.run, it.reason);
    let kept: HashSet<_> = kept.iter().map(figures).collect();
    let mut shown = doubts(firm)?;
    shown.retain(|it| kept.contains(&figures(it)));
    note(firm, &shown)
}

/// After a new credit note from or to these firms, an answer to the earlier question would cover that one too.
pub fn forget_credit_notes(firm: &Firm, with: &HashSet<FirmTag>) -> Result<()> {
    let mut shown = doubts(firm)?;
    shown.retain(|it| it.reason != Reason::MayReplace || !with.contains(&it.invoice.entry().counterparty));
    note(firm, &shown)
}

/// Likewise for all firms, since a book from elsewhere may carry any credit note.
pub fn forget_all_credit_notes(firm: &Firm) -> Result<()> {
    forget_credit_notes(firm, &doubts(firm)?.iter().map(|it| it.invoice.entry().counterparty).collect())
}
