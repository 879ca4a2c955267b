//! Folders and books of release f74d5809 beside those of this one.

use gridlock_book::{Book, Invoice, Padding, Side};
use gridlock_client::{
    Basis, Choices, Draft, Firm, Owner, SealedBook,
    rules::{Change, EInvoice, Files, Key, Row, Sheet},
};
use serde_json::{Value, json};

use crate::{desk::Desk, rows};

fn bill(number: &str, euros: u64) -> Invoice {
    let [name, issued, due] = Default::default();
    Invoice {
        side: Side::Payable,
        counterparty: "B".into(),
        number: number.into(),
        amount_cents: 100 * euros,
        name,
        issued,
        due,
    }
}

/// Makes the folder one of that release, which has just listed these bills.
fn make_old(a: &Desk, folder: &str, bills: &str, is_unsaved: bool) {
    a.learn(bills);
    let write = |name: &str, contents: Value| {
        a.write(&format!("{folder}/{name}.json"), &json!({"version": 1, "contents": contents}).to_string());
    };
    let listed = |row: rows::Row| {
        let invoice = bill(row.number, row.euros.parse().unwrap());
        let today = a.cooperative.today();
        json!({"invoice": invoice, "basis": Basis::AsIssued, "answers": [], "listed_on": today, "is_from_ledger": true})
    };
    write("invoices", json!({"follows": [], "invoices": Vec::from_iter(rows::parse(bills).map(listed))}));
    write("unsaved", json!(is_unsaved));
    let mut profile =
        serde_json::from_str::<Value>(&a.read(&format!("{folder}/firm.json"))).unwrap()["contents"].take();
    profile["padding"] = json!(Padding::default());
    profile["choices"] = json!(Choices::default());
    write("firm", profile);
}

fn firm(a: &Desk) -> Firm {
    Firm::open_on(a.cooperative.host(), &a.folder()).unwrap()
}

#[test]
fn an_export_from_after_the_old_programs_last_list_is_taken_whole() {
    let a = Desk::new();
    make_old(&a, "office", "1=5", false);
    a.send("1=5 2=6");
    assert_eq!(a.offer(), "1=5 2=6");
}

#[test]
fn an_unsaved_list_that_is_overtaken_keeps_its_paid_bill_out() {
    let a = Desk::new();
    a.another("laptop").send("41=1000 9=5");
    make_old(&a, "office", "9=5", true);
    assert_eq!(a.run("send")["dropped"][0]["code"], "overtaken");
    assert_eq!(a.offer(), "9=5");
}

#[test]
fn an_idle_old_folder_takes_back_no_later_choice() {
    let a = Desk::new();
    let laptop = a.another("laptop");
    ["office", "laptop"].iter().for_each(|folder| make_old(&a, folder, "1=5 2=5", false));
    a.send("1=5 2=5");
    a.run("choose --drop-out-days 2");
    laptop.withdraw("1");
    assert_eq!(a.run("choose")["choices"]["days_before_paying"], 2);
}

#[test]
fn a_pay_day_for_a_plainer_spelling_forgets_no_setoff() {
    let a = Desk::new();
    a.learn("42");
    let [old, new] = ["Facture N° 42", "42"].map(|number| bill(number, 1000));
    let respelled = [(Key::of(&new).number, Key::of(&old).number)].into();
    let einvoice = Some(EInvoice { cents: 100_000, set_off_cents: 30_000, ..EInvoice::default() });
    let rows = [(Key::of(&old), Row { invoice: Some(old), einvoice, ..Row::default() })].into();
    firm(&a).enqueue(Change::Migrate(Sheet { rows, ..Sheet::default() }.into())).unwrap();
    a.attempt(&format!("pay-day --counterparty B --number 42 {}", a.date(25)));
    let files = Files { given: firm(&a).now(), einvoices: vec![new], respelled, ..Files::default() };
    firm(&a).enqueue(Change::Files(files)).unwrap();
    a.run("send");
    assert_eq!(a.offer(), "42=700");
}

/// That release cannot read a sheet, so it makes its book from its own list.
#[test]
fn a_withdrawal_outlasts_a_book_of_the_old_program() {
    let a = Desk::new();
    a.send("41=1000");
    a.withdraw("41");
    let Book { shape, bytes, .. } = Book::lay_out(&[bill("41", 1000).entry()], Padding::default()).unwrap();
    let draft = Draft {
        sequence: 3,
        accounts_for: None,
        shape,
        slots: bytes,
        backup: vec![0; 128 * shape.slots() + 1024],
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let firm = firm(&a);
        let owner = Owner { tag: firm.id().tag(), key: a.key() };
        let saved = firm.client().save(&SealedBook::seal(firm.charter(), &owner, draft)).await;
        assert_eq!(saved.err().map(|error| error.code()), Some("upgrade_needed"));
    });
    assert_eq!(a.offer(), "");
}

/// Its fingerprint has the path as it was typed.
#[test]
fn a_firm_whose_files_the_last_release_has_watched_stays_saved() {
    use gridlock_protocol::Digest;

    let a = Desk::new();
    a.watch_export("1=5");
    let typed = a.path("inbox/../open.csv");
    let time = format!("{:?}", typed.metadata().unwrap().modified().ok());
    let file = (
        typed.to_str().unwrap(),
        None::<gridlock_book::Side>,
        Digest::of_bytes(a.read("open.csv").as_bytes()),
        time,
    );
    let sent = Digest::of("gridlock v1 watched files", &vec![file]);
    firm(&a).write_json("watch.json", &serde_json::json!({"sent": sent})).unwrap();
    assert!(a.watch("inbox/../open.csv").is_empty());
    assert_eq!(a.run("status")["is_saved"], true);
}

/// Release 63808975 read no means of payment in a list.
#[test]
fn unchanged_files_are_read_once_more_by_a_new_release() {
    let a = Desk::new();
    a.learn("41 42");
    let rows = "payable,B,41,1.00,Direct debit\npayable,B,42,4.00,\n";
    a.write("open.csv", &format!("side,counterparty,number,amount,Payment method\n{rows}"));
    a.watch("open.csv");
    let transfers = [Key::of(&bill("41", 1))].into();
    let extent = gridlock_client::rules::Extent::Addition;
    let unmarking = Files { given: firm(&a).now(), extent, transfers, ..Files::default() };
    firm(&a).enqueue(Change::Files(unmarking)).unwrap();
    a.run("send");
    assert!(!firm(&a).sheet().unwrap().rows.values().any(Row::is_collected));
    let mut notes: Value = firm(&a).read_json("watch.json").unwrap().unwrap();
    notes.as_object_mut().unwrap().remove("release");
    firm(&a).write_json("watch.json", &notes).unwrap();

    assert_eq!(a.watch("open.csv").len(), 1);
    assert!(a.watch("open.csv").is_empty());
    assert_eq!(a.run("pay --due-by 2099-01-01 --out run.csv")["pay_cents"], 400);
}
