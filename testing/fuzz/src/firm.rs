//! A firm's own files, and the list that a partner sends it.

use std::{fs, sync::LazyLock};

use gridlock_book::{Book, Invoice, Padding, Side};
use gridlock_bookkeeping::{Differences, Money};
use gridlock_client::{Basis, Choices, Draft, Firm, Listed, SealedBook};
use gridlock_fixtures as fixtures;
use gridlock_protocol::{MemberPrefix, RunId, encode};
use tempfile::TempDir;

use crate::messages::{COOPERATIVE, notice, saved, statement};
use crate::{Target, records};

/// The kinds of record. The first three are sealed and certified, as a thief of the key could have had them.
const BACKUP: usize = 0;
const SLOTS: usize = 1;
const LINES: usize = 2;
const FIRST_FILE: usize = 3;

fn invoices() -> Vec<Invoice> {
    let invoice = |side| Invoice {
        side,
        counterparty: "F1".into(),
        number: "17".into(),
        amount_cents: 400,
        name: "Miller".into(),
        issued: "2026-01-01".into(),
        due: String::new(),
    };
    Side::BOTH.map(invoice).into()
}

fn layout() -> Book {
    Book::lay_out(&invoices().iter().map(Invoice::entry).collect::<Vec<_>>(), Padding::default()).unwrap()
}

/// What a book and its statement hold, by kind of record.
fn contents() -> Vec<Vec<u8>> {
    let (book, mut lines) = (layout(), [[0u64; 2]; 8]);
    book.slot_of.iter().for_each(|&slot| lines[slot as usize] = [400, 100]);
    let row = |(listed, slot)| (listed, Some((RunId(1), 5u64)), 0u64, None::<RunId>, false, slot);
    let rows: Vec<_> = list().into_iter().zip(book.slot_of).map(row).collect();
    vec![
        encode(&(Choices::default(), rows)),
        book.bytes,
        lines.as_flattened().iter().flat_map(|it| it.to_le_bytes()).collect(),
    ]
}

fn list() -> Vec<Listed> {
    invoices().into_iter().map(|invoice| Listed::new(invoice, Basis::AsIssued)).collect()
}

fn files(contents: &[Vec<u8>]) -> Vec<(String, Vec<u8>)> {
    static ATTESTED: LazyLock<Vec<u8>> = LazyLock::new(|| encode(&Some(notice().attested)));
    let (shape, (member, owner)) = (layout().shape, fixtures::firm(0, 0));
    let mut slots = contents[SLOTS].clone();
    slots.resize(shape.book_bytes(), 0);
    let backup = miniz_oxide::deflate::compress_to_vec(&contents[BACKUP], 1);
    let draft = Draft { sequence: 1, accounts_for: Some(RunId(1)), shape, slots, backup };
    let book = SealedBook::seal(&COOPERATIVE, &owner, draft);
    let json = |contents| serde_json::json!({ "version": 1, "contents": contents }).to_string().into_bytes();
    vec![
        (format!("books/{}.book", book.id()), encode(&book)),
        ("statements/3.statement".into(), encode(&statement(RunId(3), &book, contents[LINES].clone()))),
        ("receipts/1.json".into(), json(serde_json::json!(saved(&book)))),
        ("invoices.json".into(), json(serde_json::json!(list()))),
        ("members.bin".into(), encode(&vec![MemberPrefix::of(owner.tag)])),
        ("attestations/3.bin".into(), ATTESTED.clone()),
        (
            "firm.json".into(),
            json(
                serde_json::json!({ "id": member.id, "padding": Padding::default(), "choices": Choices::default() }),
            ),
        ),
    ]
}

pub const DIRECTORY: Target = Target {
    name: "firm",
    seeds: || {
        let all = contents().into_iter().chain(files(&contents()).into_iter().map(|(_, bytes)| bytes));
        (0..).zip(all).map(|(kind, bytes)| records::one(kind, &bytes)).collect()
    },
    run: |input| {
        static DIR: LazyLock<TempDir> = LazyLock::new(|| {
            let (dir, (member, owner)) = (tempfile::tempdir().unwrap(), fixtures::firm(0, 0));
            Firm::create(dir.path(), &COOPERATIVE, member.id, &owner.key).unwrap();
            dir
        });
        let given = |place: usize| records::split(input).find(|(kind, _)| usize::from(*kind) == place);
        let or_given = |place, bytes: Vec<u8>| given(place).map_or(bytes, |(_, given)| given.into());
        let contents: Vec<_> = (0..).zip(contents()).map(|(place, bytes)| or_given(place, bytes)).collect();
        fs::read_dir(DIR.path().join("books"))
            .unwrap()
            .for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
        for (place, (name, bytes)) in (FIRST_FILE..).zip(files(&contents)) {
            fs::write(DIR.path().join(name), or_given(place, bytes)).unwrap();
        }
        let Ok(firm) = Firm::open(DIR.path()) else { return };
        _ = (firm.saved_invoices(), firm.open_invoices(), firm.members());
        firm.runs().into_iter().flatten().for_each(|run| _ = (firm.statement(run), firm.notice(run, "F1")));
    },
    memory: (8, 400),
};

pub const PARTNER_LIST: Target = Target {
    name: "partner-list",
    seeds: || vec![serde_json::to_vec(&invoices()).unwrap()],
    run: |input| {
        let Ok(theirs) = serde_json::from_slice::<Vec<Invoice>>(input) else { return };
        theirs.iter().for_each(|invoice| drop(Money::cents(invoice.amount_cents).to_string()));
        Differences::between(invoices(), theirs).take_renumbered();
    },
    memory: (1, 100),
};
