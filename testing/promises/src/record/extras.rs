//! What a firm may do besides sending amounts and fetching setoffs.

use std::collections::HashSet;

use fastrand::Rng;
use gridlock_book::{Day, Side};
use gridlock_client::Error;
use gridlock_protocol::{Dateline, FirmId, MemberPrefix, Notice, ProvedLine, Refusal, RunId, day_of};
use jiff::Timestamp;

use super::Clients;
use super::recorder::Reading;
use crate::history::{Asked, Choice, Firm, Invoice, Proved, Run, What};

/// Each book chooses anew, so that an invoice's slot moves. One last day in ten has passed, and two are today.
pub(super) fn choose(clients: &Clients, rng: &mut Rng) -> Choice {
    let Day(today) = day_of(clients.client.charter().terms().schedule.date_at(Timestamp::now()));
    let last_day = match rng.u8(..10) {
        0 => Day(today - 1),
        1 | 2 => Day(today),
        3 => Day(today + 1),
        _ => Day::LAST,
    };
    let due = if rng.u8(..5) == 0 { Day::LAST } else { Day(today - 4 + rng.u16(..8)) };
    Choice { due, last_day, consents: rng.u8(..3) > 0 }
}

/// Asks the library for all members.
pub(super) async fn list_members(clients: &Clients, firm: Firm) {
    let (from_ms, client) = (clients.recorder.now_ms(), clients.client_of(Some(firm)));
    let mut members = Vec::new();
    while members.len() % MemberPrefix::MAX_AN_ANSWER == 0 {
        match client.members_after(&clients.owners[firm], members.len() as u32).await {
            Ok(more) if more.is_empty() => break,
            Ok(more) => members.extend(more),
            Err(error) => return clients.recorder.failed(from_ms, firm, Asked::Members { firm }, &error),
        }
    }
    if client.charter().hides_members() {
        return clients.recorder.note_since(from_ms, What::HiddenMembers { firm, listed: members.len() });
    }
    let (listed, members) = (members.len(), HashSet::<_>::from_iter(members));
    let missing = clients.owners.iter().filter(|it| !members.contains(&MemberPrefix::of(it.tag))).count();
    clients.recorder.note_since(from_ms, What::Members { firm, listed, missing });
}

/// Has a fetched statement attested, and gives notice to the other firm of its last setoff, if it has one.
/// It fails only where it is worth trying again.
pub(super) async fn give_notice(clients: &Clients, firm: Firm, run: Run) -> Result<(), Error> {
    let Some((bundle, Reading { book, sealed, slot_of, .. })) = clients.recorder.fetched(firm, run) else {
        return Ok(());
    };
    let (from_ms, client) = (clients.recorder.now_ms(), clients.client_of(Some(firm)));
    let attested = client.attestations(&clients.owners[firm], &sealed, &bundle).await;
    let attested = match attested
        .inspect_err(|it| clients.recorder.failed(from_ms, firm, Asked::Attestation { firm, run }, it))
    {
        Err(Error::Refused(Refusal::NotKept)) => return Ok(()),
        outcome => outcome?,
    };

    let lines = sealed.read(&bundle)?;
    let slots = book.items.iter().zip(&slot_of).map(|(item, &slot)| (item.invoice, slot as usize));
    let set_off: Vec<_> = slots.filter(|&(_, slot)| lines[slot].setoff_cents > 0).collect();
    let Some(to) = set_off.last().map(|(invoice, _)| invoice.other_than(firm)) else { return Ok(()) };
    let trees: Vec<_> =
        attested.signatures.iter().map(|&(server, _)| sealed.share_tree(&bundle, server)).collect();
    let lines =
        set_off.iter().filter(|(invoice, _)| invoice.other_than(firm) == to).map(|&(invoice, slot)| {
            (invoice.number.to_string(), trees.iter().map(|tree| tree.open(slot)).collect())
        });
    let id = |firm: Firm| FirmId::new(&clients.ids[firm]).expect("it was enrolled");
    let dateline = Dateline::of(client.charter(), &bundle.certificate.message);
    let notice =
        Notice { from: id(firm), to: id(to), run: RunId(run), dateline, attested, lines: lines.collect() };

    let read = |(ProvedLine { side, earlier_cents, open_cents, setoff_cents, .. }, (number, _)): (
        _,
        &(String, _),
    )| {
        let (debtor, creditor) = if side == Side::Payable { (firm, to) } else { (to, firm) };
        let invoice = Invoice { debtor, creditor, number: number.parse().unwrap_or(0) };
        (invoice, [earlier_cents, open_cents.unwrap_or(0), setoff_cents])
    };
    let day = day_of(notice.dateline.date);
    let proved = notice.verify(client.charter()).map_err(|why| why.to_string());
    let proved =
        proved.map(|lines| Proved { day, lines: lines.into_iter().zip(&notice.lines).map(read).collect() });
    clients.recorder.note_since(from_ms, What::Noticed { firm, run, to, proved });
    Ok(())
}
