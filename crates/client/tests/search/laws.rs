//! What holds for any sheet, whatever is truly owed.

use gridlock_client::rules::{
    Change, Evidence, EvidenceKind, Extent, Facts, Files, Key, Queued, Sheet, Sighting, Which, apply, offer,
};

use crate::oracles::{Fault, ensure};

/// In a file of its own. It is in the account of that key.
pub fn evidence(kind: EvidenceKind, id: u64, account: Key, names: &[Key], cents: Option<u64>) -> Evidence {
    Evidence {
        id: 2 * id,
        sighting: Sighting::default(),
        file: id,
        kind,
        side: account.side,
        partner: Some(account.partner),
        partner_name: String::new(),
        numbers: names.iter().map(|key| key.number).collect(),
        words: Vec::new(),
        cents,
        credit_note: None,
        entry_cents: None,
        text: String::new(),
        day: None,
    }
}

/// `sheet` has just taken this change. Taking it again changes no slot and no refund.
pub fn check_repeating(sheet: &Sheet, change: Queued, facts: &Facts) -> Result<(), Fault> {
    let shown = |sheet: &Sheet| {
        let offer = offer(sheet, facts);
        let slots = offer.invoices.iter().filter(|(_, it)| it.cents > 0);
        (Vec::from_iter(slots.map(|(&key, it)| (key, it.cents, it.last_day))), offer.refunds)
    };
    ensure(shown(&apply(sheet.clone(), vec![change], facts).0) == shown(sheet), Fault::ChangedByRepeating)
}

/// One more withdrawal, credit note or payment leaves nothing of its invoice on offer.
pub fn check_restricting(sheet: &Sheet, key: Key, facts: &Facts) -> Result<(), Fault> {
    let added = Files { given: facts.now, extent: Extent::Addition, ..Files::default() };
    let note = evidence(EvidenceKind::Note, 1 << 30, key, &[key], Some(1));
    let changes = [
        Change::Withdraw(Which::only(key)),
        Change::Files(Files { evidence: vec![note], ..added.clone() }),
        Change::Files(Files { closed: vec![key], ..added }),
    ];
    changes.into_iter().try_for_each(|change| {
        let offer = offer(&apply(sheet.clone(), vec![change.into()], facts).0, facts);
        ensure(offer.invoices.get(&key).is_none_or(|it| it.cents == 0), Fault::StillOffered)
    })
}
