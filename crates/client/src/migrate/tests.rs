//! Backups and queued changes that the rules of release 3c86571f made in random histories, with what those offered.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::Day;
use gridlock_protocol::{RunId, decode, encode};
use miniz_oxide::{deflate::compress_to_vec, inflate::decompress_to_vec};

use super::EarlierChange;
use crate::Draft;
use crate::rules::{Change, Doubt, Facts, Key, Moment, Sender, Setoff, Sheet, apply, offer};

type Offered = BTreeSet<(Key, u64, Day)>;

/// As `tests/stored/write-sheets.rs` wrote it.
#[derive(serde::Deserialize)]
struct History {
    contents: Vec<u8>,
    facts: (Moment, RunId, BTreeMap<Key, Vec<Setoff>>),
    offered: Offered,
    queued: Vec<u8>,
    offered_after: Offered,
}

fn histories() -> Vec<History> {
    let bytes = std::env::var("SHEETS")
        .map_or(include_bytes!("../../tests/stored/sheets-3c86571f.bin").to_vec(), |it| {
            std::fs::read(it).unwrap()
        });
    decode(&decompress_to_vec(&bytes).unwrap()).unwrap()
}

fn offered(sheet: &Sheet, facts: &Facts) -> Offered {
    let all = offer(sheet, facts)
        .invoices
        .into_iter()
        .filter(|(_, it)| it.cents > 0 && it.last_day >= facts.now.day);
    all.map(|(key, it)| (key, it.cents, it.last_day)).collect()
}

impl History {
    fn upgraded(&self) -> (Sheet, Facts) {
        let (now, published, setoffs) = self.facts.clone();
        let facts = Facts { published, setoffs, ..Facts::at(now) };
        let backup = [&[0xff, 3][..], &compress_to_vec(&self.contents, 1), &[0; 1024]].concat();
        let sheet = Draft { backup, ..Draft::blank(1, None, 4).unwrap() }.sheet(now).expect("it opens whole");
        (apply(sheet, Vec::new(), &facts).0, facts)
    }
}

#[test]
fn a_backup_offers_nothing_that_it_kept_out_and_keeps_its_amounts_and_dates() {
    let mut counts = [0; 2];
    for (seed, history) in histories().iter().enumerate() {
        let (sheet, facts) = history.upgraded();
        let new = offered(&sheet, &facts);
        let holds = offer(&sheet, &facts).invoices;
        let more = Vec::from_iter(new.difference(&history.offered));
        assert!(more.is_empty(), "history {seed}: {more:?}");
        // A whole account now waits where a single invoice did.
        for (key, ..) in history.offered.difference(&new) {
            let mut account = holds.range(key.numbers()).filter(|(other, _)| *other != key);
            let is_beside_one = account.any(|(_, it)| it.held_back.is_some());
            let hold = holds[key].held_back.expect("it has not just dropped out");
            assert!(
                is_beside_one || matches!(hold.doubt, Some(Doubt::NotItsRemainder { .. })),
                "history {seed}"
            );
        }
        counts = [counts[0] + history.offered.len(), counts[1] + new.len()];
    }
    assert!(counts[0] > 400 && 10 * counts[1] > 9 * counts[0], "{counts:?}");
}

#[test]
fn a_queued_change_puts_in_nothing_that_it_would_have_kept_out_but_by_a_persons_word() {
    let mut taken = 0;
    for (seed, history) in histories().iter().enumerate() {
        let (sheet, facts) = history.upgraded();
        let (_, change): (u64, EarlierChange) = decode(&history.queued).unwrap();
        let change = Change::from(change);
        let (is_a_word, named) = match &change {
            Change::Files(files) => (
                files.sender == Sender::Person,
                Vec::from_iter(files.evidence.iter().flat_map(|it| it.numbers.clone())),
            ),
            other => (matches!(other, Change::Undo(_)), Vec::new()),
        };
        let before = offered(&sheet, &facts);
        let (sheet, outcomes) = apply(sheet, vec![change.into()], &facts);
        taken += usize::from(outcomes[0].is_ok());
        for more in offered(&sheet, &facts).difference(&history.offered_after) {
            assert!(
                !named.contains(&more.0.number) && (is_a_word || before.contains(more)),
                "history {seed}"
            );
        }
    }
    assert!(taken > 150);
}

#[test]
fn a_payment_that_was_only_added_stops_the_einvoices_to_come() {
    let mut added = 0;
    for history in histories() {
        let (sheet, _) = history.upgraded();
        let Some((own, _)) = sheet.credits.first_key_value() else { continue };
        // The same credit, as `send --add` left it: of no export.
        let plain = encode(&(own, own.number, sheet.credits[own], 0u8, Some(sheet.exports[0].id)));
        let Some(at) = history.contents.windows(plain.len() - 1).position(|it| it == &plain[1..]) else {
            continue;
        };
        let mut contents = history.contents.clone();
        contents.splice(
            at..at + plain.len() - 1,
            encode(&(own, own.number, sheet.credits[own], 0u8, None::<u64>)).split_off(1),
        );
        assert!(History { contents, ..history }.upgraded().0.stops.contains_key(&(own.scope(), false)));
        added += 1;
    }
    assert!(added > 0);
}
