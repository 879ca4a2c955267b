//! A firm's own files, the list that a partner sends it, and the requests of its page.

use std::{fs, path::PathBuf, sync::LazyLock};

use futures::FutureExt;
use gridlock_book::{Book, Day, Invoice, Padding, Side};
use gridlock_bookkeeping::{Differences, Money};
use gridlock_client::rules::{
    self, Bill, CashChange, Change, Confirmation, Evidence, EvidenceKind, Export, Facts, Files, Hold, Key,
    Moment, Paying, Sheet, Sighting, Which,
};
use gridlock_client::{Basis, Choices, Draft, Firm, SealedBook};
use gridlock_firm::page::{Call, Program};
use gridlock_fixtures as fixtures;
use gridlock_protocol::{Digest, MemberPrefix, RunId, ServerId, encode};
use serde_json::json;
use tempfile::TempDir;

use crate::messages::{COOPERATIVE, notice, saved, statement};
use crate::{Target, records};

/// The kinds of record. The first three are sealed and certified, as a thief of the key could have had them.
const BACKUP: usize = 0;
const SLOTS: usize = 1;
const LINES: usize = 2;
const FIRST_FILE: usize = 3;
/// A backup that holds a sheet begins with this and its version, before what is packed. Any other is of release f74d5809.
const SHEET: u8 = 0xff;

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
    let listed = |invoice| {
        (
            invoice,
            Basis::AsIssued,
            [(0u8, RunId(1))].to_vec(),
            20_000u16,
            Some(20_010u16),
            None::<RunId>,
            true,
            None::<RunId>,
        )
    };
    let row = |(invoice, slot)| (listed(invoice), Some((RunId(1), 5u64)), 0u64, None::<RunId>, false, slot);
    let rows: Vec<_> = invoices().into_iter().zip(book.slot_of).map(row).collect();
    vec![
        encode(&(
            Choices::default(),
            Padding::default(),
            rows,
            Some(vec![(Side::Payable, 1u64, None::<u64>)]),
        )),
        book.bytes,
        lines.as_flattened().iter().flat_map(|it| it.to_le_bytes()).collect(),
    ]
}

fn backup_with_a_sheet() -> Vec<u8> {
    let exports = vec![Export { invoices: invoices(), ..Export::default() }];
    let change = Change::Files(Files { exports, einvoices: invoices(), ..Files::default() });
    let (sheet, _) = rules::apply(Sheet::default(), vec![change.into()], &Facts::at(Moment::default()));
    let remark = (Some(Hold::new(rules::Reason::Raised, RunId(1))), Some((RunId(0), RunId(1), 5u64)));
    [&[SHEET, 4][..], &encode(&(sheet, vec![remark; 2]))].concat()
}

/// As release f74d5809 kept it.
fn list() -> Vec<serde_json::Value> {
    let listed = |invoice| json!({"invoice": invoice, "basis": Basis::AsIssued, "answers": [], "listed_on": 20_000, "is_from_ledger": true});
    invoices().into_iter().map(listed).collect()
}

fn files(contents: &[Vec<u8>]) -> Vec<(String, Vec<u8>)> {
    static ATTESTED: LazyLock<Vec<u8>> = LazyLock::new(|| encode(&Some(notice().attested)));
    let (shape, (member, owner)) = (layout().shape, fixtures::firm(0, 0));
    let mut slots = contents[SLOTS].clone();
    slots.resize(shape.book_bytes(), 0);
    let has_a_sheet = matches!(contents[BACKUP][..], [SHEET, _, ..]);
    let (head, plain) = contents[BACKUP].split_at(if has_a_sheet { 2 } else { 0 });
    let backup = [head, &miniz_oxide::deflate::compress_to_vec(plain, 1), &[0; 1024]].concat();
    let draft = Draft { sequence: 1, accounts_for: Some(RunId(1)), shape, slots, backup };
    let book = SealedBook::seal(&COOPERATIVE, &owner, draft);
    let signature = book.deposit(ServerId::new(1).unwrap()).signed.signature;
    let json = |contents| json!({ "version": 1, "contents": contents }).to_string().into_bytes();
    vec![
        (
            format!("books/{}.book", book.id()),
            encode(&(&book, Digest::of("gridlock v1 kept signature", &signature))),
        ),
        ("statements/3.statement".into(), encode(&statement(RunId(3), &book, contents[LINES].clone()))),
        ("receipts/1.json".into(), json(json!(saved(&book)))),
        ("invoices.json".into(), json(json!({"follows": [], "invoices": list()}))),
        ("coverage.json".into(), json(json!({"agreed_through": 3, "incomplete_through": 1}))),
        ("members.bin".into(), encode(&vec![MemberPrefix::of(owner.tag)])),
        ("attestations/3.bin".into(), ATTESTED.clone()),
        (
            "firm.json".into(),
            json(
                json!({ "id": member.id, "charter": COOPERATIVE.id(), "padding": Padding::default(), "choices": Choices::default() }),
            ),
        ),
    ]
}

fn new_firm() -> TempDir {
    let (dir, (member, owner)) = (tempfile::tempdir().unwrap(), fixtures::firm(0, 0));
    Firm::create(dir.path(), &COOPERATIVE, member.id, &owner.key).unwrap();
    dir
}

pub const DIRECTORY: Target = Target {
    name: "firm",
    seeds: || {
        let all = contents().into_iter().chain(files(&contents()).into_iter().map(|(_, bytes)| bytes));
        let all = (0..).zip(all).chain([(BACKUP as u8, backup_with_a_sheet())]);
        all.map(|(kind, bytes)| records::one(kind, &bytes)).collect()
    },
    run: |input| {
        static DIR: LazyLock<TempDir> = LazyLock::new(new_firm);
        let given = |place: usize| records::split(input).find(|(kind, _)| usize::from(*kind) == place);
        let or_given = |place, bytes: Vec<u8>| given(place).map_or(bytes, |(_, given)| given.into());
        let contents: Vec<_> = (0..).zip(contents()).map(|(place, bytes)| or_given(place, bytes)).collect();
        for folder in ["books", "queue", "admitted", "setoffs"] {
            fs::read_dir(DIR.path().join(folder))
                .unwrap()
                .for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
        }
        for (place, (name, bytes)) in (FIRST_FILE..).zip(files(&contents)) {
            fs::write(DIR.path().join(name), or_given(place, bytes)).unwrap();
        }
        let Ok(firm) = Firm::open(DIR.path()) else { return };
        _ = (firm.refunds(), firm.open_invoices(), firm.members());
        // The migrated list takes the place of the book's sheet until it is sent.
        fs::read_dir(DIR.path().join("queue"))
            .unwrap()
            .for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
        _ = (firm.refunds(), firm.open_invoices());
        firm.runs().into_iter().flatten().for_each(|run| _ = (firm.statement(run), firm.notice(run, "F1")));
    },
    memory: (8, 400),
};

/// One of each kind, for the invoices in [`backup_with_a_sheet`].
fn changes() -> Vec<Change> {
    let key = Key::of(&invoices()[0]);
    let export = Export { id: 1, invoices: invoices(), credits: vec![(key, 5)], ..Export::default() };
    let evidence = |kind| Evidence {
        id: kind as u64,
        sighting: Sighting { source: 1, reference: 1 },
        file: 1,
        kind,
        side: key.side,
        partner: Some(key.partner),
        partner_name: "Miller".into(),
        numbers: vec![key.number],
        words: vec![1],
        cents: Some(5),
        credit_note: Some(1),
        entry_cents: Some(5),
        text: "Invoices 1 and 2027/8".into(),
        day: Some(Day(20_000)),
    };
    let evidence =
        [EvidenceKind::Note, EvidenceKind::Payment, EvidenceKind::Unread, EvidenceKind::PassedOver]
            .map(evidence)
            .into();
    let files = Files { booked: Some(RunId(1)), is_as_stated: true, ..Files::default() };
    vec![
        Change::Files(Files { exports: vec![export], closed: vec![key], ..files.clone() }),
        Change::Files(Files {
            einvoices: invoices(),
            evidence,
            respelled: [(key.number, 1)].into(),
            ..files
        }),
        Change::Withdraw(Which::only(key)),
        Change::Pay(Paying {
            bills: vec![Bill { key, cents: Some(5) }],
            request: Some(1),
            ..Paying::default()
        }),
        Change::CancelPaymentRun(1),
        Change::DueWithin(Some(14)),
        Change::Cash(CashChange::Join {
            fund: "F2".into(),
            totals: Default::default(),
            posted_through: RunId(0),
        }),
        Change::Confirm(Confirmation { open_cents: vec![(key, 5)], revision: 1, ..Confirmation::default() }),
        Change::Undo(Which::All),
        Change::PayDay(Which::with("F1", Some("17"), Some(Side::Payable)), Some(Day(20_000))),
        Change::Choose(Choices::default().changes_to(Choices { stands_days: Some(7), ..Choices::default() })),
        Change::Pad(Padding::default()),
        Change::Migrate(Box::default()),
    ]
}

/// A folder with a book and a statement, and its file of that statement's setoffs, which begins with `CHECKED` bytes.
static QUEUED: LazyLock<(TempDir, PathBuf, Vec<u8>)> = LazyLock::new(|| {
    let (dir, mut contents) = (new_firm(), contents());
    contents[BACKUP] = backup_with_a_sheet();
    files(&contents).iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
    Firm::open(dir.path()).unwrap().refunds().unwrap();
    let setoffs =
        fs::read_dir(dir.path().join("setoffs")).unwrap().map(|it| it.unwrap().path()).max().unwrap();
    let bytes = fs::read(&setoffs).unwrap();
    (dir, setoffs, bytes)
});
/// The version and the digest.
const CHECKED: usize = 33;
/// The kind of record that is a file of setoffs. Any other is an entry of the queue, of version 2 if it is even.
const SETOFFS: u8 = 0;

/// The files that have a digest, with a right one, and the rules that are given what they hold.
pub const QUEUE: Target = Target {
    name: "firm-queue",
    seeds: || {
        let entries = Vec::from_iter(changes().into_iter().map(|change| (1, encode(&(1u64, change)))));
        let singly = entries.iter().map(|(kind, bytes)| records::one(*kind, bytes));
        singly.chain([records::join(entries.clone()), records::one(SETOFFS, &QUEUED.2[CHECKED..])]).collect()
    },
    run: |input| {
        let (dir, setoffs, original) = &*QUEUED;
        let queue = dir.path().join("queue");
        fs::read_dir(&queue).unwrap().for_each(|it| fs::remove_file(it.unwrap().path()).unwrap());
        fs::write(setoffs, original).unwrap();
        for (place, (kind, bytes)) in records::split(input).take(8).enumerate() {
            let path =
                if kind == SETOFFS { setoffs.clone() } else { queue.join(format!("{place}-0.change")) };
            let version = 2 + kind % 2;
            fs::write(path, [&[version][..], &Digest::of_bytes(bytes).0, bytes].concat()).unwrap();
        }
        let firm = Firm::open(dir.path()).unwrap();
        _ = (firm.refunds(), firm.open_invoices());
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

/// Method, path, name and body.
fn calls() -> Vec<(&'static str, &'static str, &'static str, Vec<u8>)> {
    let text = |value: serde_json::Value| value.to_string().into_bytes();
    let proof: String = encode(&notice()).iter().map(|byte| format!("{byte:02x}")).collect();
    let order = json!({"revision": 0, "despite_errors": true, "hide_partners": false});
    let columns = json!({"columns": {"name": "Name", "number": "Beleg", "amount": "Offen"}});
    vec![
        ("GET", "firm", "", Vec::new()),
        ("GET", "book", "", Vec::new()),
        ("GET", "statement", "3.html", Vec::new()),
        ("GET", "details", "3", Vec::new()),
        ("POST", "notice", "", text(json!([3, "F1"]))),
        ("POST", "charter", "", COOPERATIVE.to_toml().into()),
        ("PUT", "charter", "", COOPERATIVE.to_toml().into()),
        ("PUT", "file", "notice", format!("NOTICE OF SETOFF\n----- Proof -----\n{proof}").into()),
        ("PUT", "file", "list", text(json!({"from": "F1", "to": "F0", "invoices": invoices()}))),
        ("PUT", "contacts", "contacts", b"Name,VAT ID\nMiller,DE811111111\n".into()),
        ("DELETE", "file", "list", Vec::new()),
        ("POST", "side", "", text(json!({"name": "list", "side": Side::Payable}))),
        ("POST", "mapping", "", text(columns)),
        ("POST", "encoding", "", text(json!("windows-1250"))),
        ("POST", "dates", "", text(json!("day_first"))),
        ("POST", "meaning", "", text(json!([{"among": "payables", "column": "Art", "value": "RE"}, true]))),
        ("POST", "contacts", "", text(json!([["Miller", "F1"], ["Other", null]]))),
        ("DELETE", "contact", "Miller", Vec::new()),
        ("POST", "choices", "", text(json!(Choices::default()))),
        ("POST", "pay-day", "", text(json!([invoices()[0], "2026-02-01"]))),
        ("POST", "withdraw", "", text(json!(invoices()[0]))),
        ("POST", "undo", "", text(json!(invoices()[0]))),
        ("POST", "written", "list", text(json!(1_800_000_000_000u64))),
        ("POST", "send", "", text(order)),
        ("POST", "comparison", "", text(json!({"from": "F1", "to": "F0", "invoices": invoices()}))),
        ("DELETE", "folder", "inbox", Vec::new()),
        ("DELETE", "files", "", Vec::new()),
        ("DELETE", "encoding", "", Vec::new()),
    ]
}

/// Requests, each a name and a body on two lines. No server answers, so a request is dropped where it would wait.
pub const PAGE: Target = Target {
    name: "page",
    seeds: || {
        let record = |(kind, (_, _, name, body)): (u8, (_, _, &str, Vec<u8>))| {
            records::one(kind, &[name.as_bytes(), &body].join(&b'\n'))
        };
        (0..).zip(calls()).map(record).collect()
    },
    run: |input| {
        static ROUTES: LazyLock<Vec<(&str, &str)>> =
            LazyLock::new(|| calls().into_iter().map(|(method, path, ..)| (method, path)).collect());
        static FILES: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(|| files(&contents()));
        let dir = new_firm();
        FILES.iter().for_each(|(name, bytes)| fs::write(dir.path().join(name), bytes).unwrap());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let _entered = runtime.enter();
        let program = Program::open(dir.path().into()).unwrap();
        for (kind, record) in records::split(input).take(8) {
            let (method, path) = ROUTES[usize::from(kind) % ROUTES.len()];
            let mut lines = record.splitn(2, |&byte| byte == b'\n');
            let name = String::from_utf8_lossy(lines.next().unwrap_or_default()).into();
            let body = lines.next().unwrap_or_default().into();
            program.answer(Call { method, path, name, body }).now_or_never();
        }
    },
    memory: (16, 1000),
};
