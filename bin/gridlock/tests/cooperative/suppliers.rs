//! What other firms can do with the files that they send to a firm.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use gridlock_firm::page::{Call, Program};
use gridlock_protocol::Limits;
use serde_json::json;

use crate::firm::{CHARTER, Workdir};

/// It would be three lines of a mail, and would clear the screen twice.
const STEERING: &str = "x\n~! id\nRun 9 set off 900.00\u{9b}2J\u{202e}";

/// A supplier's bill of 100.00 to the firm A.
fn bill(seller_id: &str, seller_name: &str, number: &str) -> String {
    include_str!("../../../../crates/bookkeeping/tests/fixtures/einvoices/ubl.xml")
        .replace("DE800000000", "A")
        .replace("DE 855 555 555", seller_id)
        .replace("Brandt &amp; Sons Packaging", seller_name)
        .replace("P-2026-118", number)
        .replace("647.9", "100.00")
}

#[test]
fn no_document_from_a_supplier_changes_the_contacts() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let contacts = |firm: &str| workdir.run(&format!("firm contact --dir {firm}")).unwrap();

    // The supplier B calls itself the mill, which has no invoice in the book.
    fs::write(dir.path().join("bill.xml"), bill("B", "Mill", "1")).unwrap();
    workdir.run("firm send --dir A bill.xml").unwrap();
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    assert_eq!(workdir.run("firm recover --dir new").unwrap()["invoices"], 1);
    assert_eq!(contacts("new"), json!({}));

    workdir.run("firm contact --dir A Mill M").unwrap();
    let (runtime, page) =
        (tokio::runtime::Runtime::new().unwrap(), Program::open(dir.path().join("A")).unwrap());
    let put = |path, name: &str, body: &str| {
        runtime.block_on(page.answer(Call { method: "PUT", path, name: name.into(), body: body.into() }))
    };
    let list = "VatId,Name\nB,Mill\nB,Dairy\n";
    for name in ["invoice.pdf", "invoice.csv", "invoice.txt", "contacts.xlsx"] {
        put("file", name, list).unwrap();
    }
    assert_eq!(contacts("A"), json!({"Mill": "M"}));
    assert_eq!(put("contacts", "contacts.csv", list).unwrap()["contacts"], 2);
    assert_eq!(contacts("A"), json!({"Mill": "B", "Dairy": "B"}));
}

#[test]
fn nothing_from_another_firm_steers_the_terminal_or_writes_a_line_of_a_message() {
    let dir = tempfile::tempdir().unwrap();
    let _cluster = Workdir(dir.path()).found(Limits::default(), &["A"]);
    let write = |name: &str, text: String| fs::write(dir.path().join(name), text).unwrap();
    fs::create_dir(dir.path().join("in")).unwrap();
    write("in/1.xml", bill("B", "B", "1").replace("100.00", STEERING));
    write("in/2.xml", bill("B", "B", STEERING));
    write(&format!("in/{STEERING}\x1b[2J.csv"), STEERING.into());
    let invoice = json!({"side": "Payable", "counterparty": "B", "number": STEERING, "amount_cents": 1, "name": "", "issued": "", "due": ""});
    write("list", json!({"from": STEERING, "to": "A", "invoices": [invoice]}).to_string());
    write("stray", json!({"from": "B", "to": format!("{STEERING}\x1b[2J"), "invoices": []}).to_string());

    for line in ["check in", "compare list", "compare stray", "watch in --once --notify cat"] {
        for flag in ["", "--json "] {
            let output = crate::command(dir.path(), &format!("{flag}firm --dir A {line}")).output().unwrap();
            let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(text.contains("~! id") && !text.contains("\n~"), "{line}: {text}");
            assert!(!text.contains(|c: char| c.is_control() && c != '\n'), "{line}: {text:?}");
        }
    }
}

#[test]
fn watch_tells_of_a_setoff_and_of_the_problem_whatever_is_in_its_folder() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send("A", "payable,B,1,5.00\nreceivable,B,2,5.00", "").unwrap();
    workdir.send("B", "receivable,A,1,5.00\npayable,A,2,5.00", "").unwrap();
    workdir.clear("B", 1);
    // A tree of pages with 2^48 paths.
    let level =
        |at| format!("{at} 0 obj[{}]endobj\n", format!("<</Type/Pages/Kids {} 0 R>>", at + 1).repeat(2));
    let top =
        "%PDF-1.7\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n2 0 obj<</Type/Pages/Kids 3 0 R>>endobj\n";
    let pdf =
        format!("{top}{}51 0 obj[]endobj\ntrailer<</Root 1 0 R>>", String::from_iter((3..51).map(level)));
    fs::write(dir.path().join("bill.pdf"), pdf).unwrap();

    // A's file is hostile, and B's is written again and again.
    for (firm, file, problem) in [("A", "bill.pdf", "bill.pdf"), ("B", "open.csv", "keep changing")] {
        let mut watch =
            crate::command(dir.path(), &format!("firm --dir {firm} watch {file} --once --notify"));
        let mut watch = watch.arg(format!("cat >>told-{firm}")).stdout(Stdio::null()).spawn().unwrap();
        for count in 0..1200 {
            if watch.try_wait().unwrap().is_some() {
                break;
            }
            fs::write(dir.path().join("open.csv"), count.to_string()).unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
        watch.kill().and_then(|()| watch.wait()).unwrap();
        let told = fs::read_to_string(dir.path().join(format!("told-{firm}"))).unwrap_or_default();
        assert!(told.contains("set off EUR 5.00") && told.contains("not sent"), "{firm}: {told}");
        // If this test is held up for two seconds, the file is read, and makes no sense.
        assert!(told.contains(problem) || told.contains(file), "{firm}: {told}");
    }
}

#[test]
fn a_suppliers_bad_file_does_not_keep_a_paid_invoice_in_a_watched_book() {
    let dir = tempfile::tempdir().unwrap();
    let (workdir, inbox) = (Workdir(dir.path()), dir.path().join("in"));
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let arrives =
        |number: &str| fs::write(inbox.join(format!("{number}.xml")), bill("B", "B", number)).unwrap();
    fs::create_dir(&inbox).unwrap();
    arrives("1");
    arrives("2");
    workdir.run("firm watch in --dir A --once").unwrap();

    fs::remove_file(inbox.join("1.xml")).unwrap();
    arrives("3");
    fs::write(inbox.join("4.pdf"), "%PDF").unwrap();
    for _ in 0..2 {
        assert!(workdir.run("firm watch in --dir A --once").unwrap_err().contains("4.pdf"));
        assert_eq!(workdir.run("firm receipts --dir A").unwrap().as_array().unwrap().len(), 2);
    }
    let changes = workdir.run("firm check in/2.xml --dir A").unwrap()["changes"].take();
    assert_eq!(changes, json!({"agreed": 1, "added": [], "changed": [], "dropped": []}));
}

#[test]
fn watch_does_not_undo_a_persons_book_for_as_long_as_a_file_is_bad() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let watch = || workdir.run("firm watch export.csv bad.pdf --dir A --once").unwrap_err();
    workdir.send("A", "payable,B,1,100.00", "").unwrap();
    fs::copy(dir.path().join("open.csv"), dir.path().join("export.csv")).unwrap();
    fs::write(dir.path().join("bad.pdf"), "%PDF").unwrap();
    watch();

    // Most of the bill is paid, and there is another.
    workdir.send("A", "payable,B,1,10.00\npayable,B,2,5.00", " --add").unwrap();
    assert!(watch().contains("bad.pdf"));
    assert_eq!(workdir.run("firm check open.csv --dir A").unwrap()["changes"]["agreed"], 2);
}

#[test]
fn an_invoice_that_a_bad_file_hid_comes_back_with_its_pay_day() {
    let dir = tempfile::tempdir().unwrap();
    let (workdir, inbox) = (Workdir(dir.path()), dir.path().join("in"));
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let watch = || workdir.run("firm watch in --dir A --once");
    fs::create_dir(&inbox).unwrap();
    fs::write(inbox.join("1.xml"), bill("B", "B", "1")).unwrap();
    watch().unwrap();
    workdir.run("firm pay-day --dir A --counterparty B 2099-01-01").unwrap();

    fs::write(inbox.join("twin.xml"), bill("B", "B", "1").replace("100.00", "200.00")).unwrap();
    assert!(watch().unwrap_err().contains("twin.xml"));
    fs::remove_file(inbox.join("twin.xml")).unwrap();
    watch().unwrap();
    assert_eq!(workdir.run("firm check in --dir A").unwrap()["changes"]["agreed"], 1);
    let list = gridlock_client::Firm::open(&dir.path().join("A")).unwrap().invoices().unwrap();
    assert!(list[0].pay_day.is_some());
}

#[test]
fn a_report_holds_only_so_many_findings() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let rows = format!("payable,A2,1,1.00\n{}", "payable,B,2,0\n".repeat(15_000));
    let report = workdir.send("A", &rows, "").unwrap();
    let findings = report["findings"].as_array().unwrap();
    assert_eq!((findings.len(), &findings[0]["severity"]), (10_000, &json!("warning")));
    assert_eq!(report["more_findings"], 5001);
}

#[test]
fn watch_does_not_undo_a_persons_first_book_for_a_file_that_was_bad_before() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let watch = || workdir.run("firm watch export.csv bad.pdf --dir A --once").unwrap_err();
    fs::write(dir.path().join("export.csv"), "side,counterparty,number,amount\npayable,B,1,100.00").unwrap();
    fs::write(dir.path().join("bad.pdf"), "%PDF").unwrap();
    watch();

    workdir.send("A", "payable,B,1,10.00\npayable,B,2,5.00", "").unwrap();
    assert!(watch().contains("bad.pdf"));
    assert_eq!(workdir.run("firm check open.csv --dir A").unwrap()["changes"]["agreed"], 2);
}

#[test]
fn an_invoice_that_a_bad_file_hid_has_its_pay_day_when_a_person_sends_it_again() {
    let dir = tempfile::tempdir().unwrap();
    let (workdir, inbox) = (Workdir(dir.path()), dir.path().join("in"));
    let _cluster = workdir.found(Limits::default(), &["A"]);
    fs::create_dir(&inbox).unwrap();
    fs::write(inbox.join("1.xml"), bill("B", "B", "1")).unwrap();
    workdir.run("firm send in --dir A").unwrap();
    workdir.run("firm pay-day --dir A --counterparty B 2099-01-01").unwrap();

    fs::write(inbox.join("twin.xml"), bill("B", "B", "1").replace("100.00", "200.00")).unwrap();
    workdir.run("firm watch in --dir A --once").unwrap_err();
    workdir.run("firm send in/1.xml --dir A").unwrap();
    let list = gridlock_client::Firm::open(&dir.path().join("A")).unwrap().invoices().unwrap();
    assert!(list[0].pay_day.is_some());

    // A person's own sending can hide it as well. A pay day that was taken back stays away.
    fs::write(inbox.join("2.xml"), bill("B", "B", "2")).unwrap();
    for (words, has_pay_day) in [("2099-01-01", true), ("--forget", false)] {
        workdir.run(&format!("firm pay-day --dir A --counterparty B --number 1 {words}")).unwrap();
        workdir.run("firm send in --dir A --despite-errors").unwrap();
        workdir.run("firm send in/1.xml --dir A --add").unwrap();
        let list = gridlock_client::Firm::open(&dir.path().join("A")).unwrap().invoices().unwrap();
        assert_eq!(list[1].pay_day.is_some(), has_pay_day);
    }
}

/// Invoice 1 has its pay day from the office, and is missing from the files of the laptop.
#[test]
fn an_invoice_that_another_computers_files_lacked_comes_back_with_its_pay_day() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let (both, one) = ("payable,b,1,1.00\npayable,b,2,2.00", "payable,b,2,2.00");
    workdir.send("A", both, "").unwrap();
    workdir.run("firm pay-day --dir A --counterparty B --number 1 2099-01-01").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.send("laptop", one, "").unwrap_err();
    workdir.send("laptop", one, " --as-stated").unwrap();
    let has_pay_day = ["A", "laptop"].map(|folder| {
        workdir.run(&format!("firm recover --dir {folder}")).unwrap();
        workdir.send(folder, both, "").unwrap();
        let list = gridlock_client::Firm::open(&dir.path().join(folder)).unwrap().invoices().unwrap();
        workdir.send(folder, one, "").unwrap();
        list[0].pay_day.is_some()
    });
    assert_eq!(has_pay_day, [true; 2]);
}

fn list_of(dir: &std::path::Path) -> Vec<(String, u64)> {
    let list = gridlock_client::Firm::open(&dir.join("A")).unwrap().invoices().unwrap();
    list.into_iter().map(|it| (it.invoice.number, it.invoice.amount_cents)).collect()
}

#[test]
fn a_row_that_shows_an_invoice_as_paid_takes_it_out() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let write = |name: &str, rows: &str| {
        fs::write(dir.path().join(name), format!("side,counterparty,number,amount,status\n{rows}")).unwrap()
    };
    write(
        "old.csv",
        "payable,B,1,1.00,Open\npayable,B,2,2.00,Open\npayable,B,3,3.00,Open\npayable,B,4,4.00,Open",
    );
    write("new.csv", "payable,B,1,0.00,Open\npayable,B,2,2.00,Voided\npayable,B,3,-1.00,Open");
    for second in ["--add new.csv", "old.csv new.csv"] {
        workdir.run("firm send --dir A old.csv").unwrap();
        workdir.run(&format!("firm send --dir A {second}")).unwrap();
        assert_eq!(list_of(dir.path()), [("4".into(), 400)], "{second}");
    }
    // One export may show an invoice as voided, and the one that was entered in its place.
    write("new.csv", "payable,B,4,4.00,Voided\npayable,B,4,5.00,Open");
    workdir.run("firm send --dir A --add new.csv").unwrap();
    assert_eq!(list_of(dir.path()), [("4".into(), 500)]);
}

#[test]
fn a_paid_row_counts_though_its_contact_is_not_known() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let export = |rows: &str| {
        let header = "ContactName,InvoiceNumber,InvoiceAmountDue,Status";
        fs::write(dir.path().join("bills.csv"), format!("{header}\nDairy,5,9.00,Awaiting Payment\n{rows}"))
            .unwrap()
    };
    let send = |words: &str| workdir.run(&format!("firm send --dir A {words} --payables bills.csv"));
    let has_bill = || list_of(dir.path()).contains(&("41".into(), 10_000));
    workdir.run("firm contact --dir A Dairy D").unwrap();
    fs::write(dir.path().join("41.xml"), bill("B", "Mill", "41")).unwrap();

    // No error, so that no supplier can stop `watch` by the choice of a number.
    for (name, asked) in [("Mill", json!({})), ("Mill & Co", json!({"Mill & Co": 1}))] {
        export(&format!("{name},41,0.00,Paid\nKiosk,6,0.00,Paid"));
        assert_eq!((send("41.xml").unwrap()["unknown_contacts"].clone(), has_bill()), (asked, false));
    }
    workdir.run("firm send --dir A 41.xml").unwrap();
    assert!(format!("{:?}", send("--add").unwrap_err()).contains("nothing was sent"));
    assert!(has_bill());
    send("--add --despite-errors").unwrap();
    assert!(!has_bill());

    workdir.run("firm send --dir A 41.xml").unwrap();
    export("Mill,41,0.00,Paid");
    send("--add").unwrap();
    assert!(!has_bill());

    // An export that has the bill as open means another by its paid row. So does a contact who is no member.
    workdir.run("firm contact --dir A Mill B").unwrap();
    export("Mill,41,100.00,Awaiting Payment\nKiosk,41,0.00,Paid");
    for words in ["41.xml", "--add"] {
        assert_eq!((send(words).unwrap()["unknown_contacts"].clone(), has_bill()), (json!({}), true));
    }
    workdir.run("firm contact --dir A Kiosk --not-a-member").unwrap();
    export("Kiosk,41,0.00,Paid");
    for words in ["41.xml", "--add"] {
        send(words).unwrap();
        assert!(has_bill());
    }
}

#[test]
fn watch_takes_no_news_from_a_file_that_has_not_changed() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let write = |name: &str, rows: &str| {
        fs::write(dir.path().join(name), format!("side,counterparty,number,amount\n{rows}")).unwrap()
    };
    write("bills.csv", "payable,B,1,1.00\npayable,B,2,2.00");
    write("sales.csv", "receivable,B,7,7.00");
    workdir.watch("A", "bills.csv sales.csv");
    workdir.send("A", "payable,B,2,0.50\nreceivable,B,7,7.00", "").unwrap();

    // As if that had been sent long ago.
    let path = dir.path().join("A/invoices.json");
    let firm = gridlock_client::Firm::open(&dir.path().join("A")).unwrap();
    let (today, list) = (firm.invoices().unwrap()[0].listed_on.0, fs::read_to_string(&path).unwrap());
    fs::write(path, list.replace(&format!("\"listed_on\":{today}"), "\"listed_on\":100")).unwrap();

    write("sales.csv", "receivable,B,7,7.00\nreceivable,B,8,8.00");
    let events = workdir.watch("A", "bills.csv sales.csv");
    assert_eq!(list_of(dir.path()), [("2".into(), 50), ("7".into(), 700), ("8".into(), 800)]);
    assert!(events[0]["left_out"][0].as_str().unwrap().starts_with("invoice 1 with B has left your book"));
    assert_eq!(
        Vec::from_iter(firm.invoices().unwrap().iter().map(|it| it.listed_on.0 == 100)),
        [true, false, false]
    );

    write("bills.csv", "payable,B,1,1.00\npayable,B,2,2.00\n");
    workdir.watch("A", "bills.csv sales.csv");
    assert_eq!(list_of(dir.path())[..2], [("1".into(), 100), ("2".into(), 200)]);
}

fn export(dir: &std::path::Path, name: &str, rows: &str) {
    fs::write(dir.join(name), format!("side,counterparty,number,amount\n{rows}")).unwrap()
}

#[test]
fn an_export_that_watch_reads_late_undoes_no_later_sending() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    export(dir.path(), "bills.csv", "payable,B,1,1.00\npayable,B,2,2.00\npayable,B,3,0.30");
    let export = fs::File::options().write(true).open(dir.path().join("bills.csv")).unwrap();
    export.set_modified(std::time::UNIX_EPOCH).unwrap();
    workdir.send("A", "payable,B,2,0.50\npayable,B,3,3.00", "").unwrap();
    workdir.watch("A", "bills.csv");
    assert_eq!(list_of(dir.path()), [("2".into(), 50), ("3".into(), 30)]);
}

#[test]
fn an_old_file_brings_back_no_invoice_that_another_once_showed_as_paid() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    export(dir.path(), "old.csv", "payable,B,1,1.00");
    for rows in ["payable,B,2,2.00", "payable,B,1,0.00\npayable,B,2,2.00", "payable,B,2,2.00"] {
        export(dir.path(), "new.csv", rows);
        workdir.watch("A", "old.csv new.csv");
    }
    assert_eq!(list_of(dir.path()), [("2".into(), 200)]);
}

#[test]
fn nor_does_a_file_whose_invoice_was_paid_when_it_was_first_read() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    export(dir.path(), "old.csv", "payable,B,1,1.00");
    for rows in ["payable,B,1,0.00\npayable,B,2,2.00", "payable,B,2,2.00"] {
        export(dir.path(), "new.csv", rows);
        workdir.watch("A", "old.csv new.csv");
    }
    assert_eq!(list_of(dir.path()), [("2".into(), 200)]);
}

#[test]
fn an_old_file_does_not_hide_that_a_new_one_has_the_same_invoice() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    export(dir.path(), "old.csv", "payable,B,1,1.00");
    export(dir.path(), "new.csv", "payable,B,1,1.00");
    workdir.watch("A", "old.csv new.csv");
    workdir.send("A", "payable,B,2,2.00", "").unwrap();
    export(dir.path(), "new.csv", "payable,B,1,1.00\n");
    workdir.watch("A", "old.csv new.csv");
    assert_eq!(list_of(dir.path()), [("1".into(), 100)]);
}

#[test]
fn an_old_file_is_no_news_under_another_path() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    export(dir.path(), "old.csv", "payable,B,1,1.00");
    export(dir.path(), "new.csv", "payable,B,2,2.00");
    workdir.watch("A", "old.csv new.csv");
    export(dir.path(), "new.csv", "payable,B,1,0.00\npayable,B,2,2.00");
    workdir.watch("A", "old.csv new.csv");
    export(dir.path(), "new.csv", "payable,B,2,2.00");
    workdir.watch("A", "./old.csv ./new.csv");
    assert_eq!(list_of(dir.path()), [("2".into(), 200)]);
}

/// Runs `case` for a firm whose folder `in` has the e-invoice 1, and checks that one more export brings it back or not.
fn after_an_einvoice(comes_back: bool, case: impl FnOnce(&Workdir, &dyn Fn())) {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    fs::create_dir(dir.path().join("in")).unwrap();
    fs::write(dir.path().join("in/1.xml"), bill("B", "Mill", "1")).unwrap();
    export(dir.path(), "open.csv", "payable,B,2,2.00");
    // Such a round may fail.
    case(&workdir, &|| {
        drop(crate::command(dir.path(), "firm watch --once --dir A in open.csv").output().unwrap())
    });
    export(dir.path(), "open.csv", "payable,B,3,3.00");
    workdir.watch("A", "in open.csv");
    let mut numbers = Vec::from_iter(list_of(dir.path()).into_iter().map(|it| it.0));
    numbers.sort();
    assert_eq!(numbers, ["1", "3"][usize::from(!comes_back)..]);
}

#[test]
fn an_invoice_comes_back_with_a_file_that_was_away() {
    after_an_einvoice(true, |workdir, watch| {
        watch();
        workdir.watch("A", "open.csv");
    });
}

#[test]
fn a_file_that_was_away_brings_back_no_invoice_that_was_paid_before() {
    after_an_einvoice(false, |workdir, watch| {
        export(workdir.0, "open.csv", "payable,B,1,0.00\npayable,B,2,2.00");
        watch();
        export(workdir.0, "open.csv", "payable,B,2,2.00");
        workdir.watch("A", "open.csv");
    });
}

#[test]
fn a_file_that_was_away_brings_back_no_invoice_that_a_person_left_out_meanwhile() {
    after_an_einvoice(false, |workdir, watch| {
        watch();
        workdir.watch("A", "open.csv");
        workdir.run("firm send --dir A open.csv").unwrap();
    });
}

/// Whether the e-invoice 1 is listed again when its folder is back, after `meanwhile`.
fn comes_back_after(limits: Limits, meanwhile: impl FnOnce(&Workdir)) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(limits, &["A"]);
    fs::create_dir(dir.path().join("in")).unwrap();
    fs::write(dir.path().join("in/1.xml"), bill("B", "Mill", "1")).unwrap();
    export(dir.path(), "open.csv", "payable,B,2,2.00");
    workdir.watch("A", "in open.csv");
    workdir.watch("A", "open.csv");
    meanwhile(&workdir);
    export(dir.path(), "open.csv", "payable,B,3,3.00");
    workdir.watch("A", "in open.csv");
    list_of(dir.path()).iter().any(|it| it.0 == "1")
}

#[test]
#[should_panic(expected = "known bug: an invoice that was paid while its file was away comes back")]
fn a_file_that_was_away_brings_back_no_invoice_that_was_paid_meanwhile() {
    let is_back = comes_back_after(Limits::default(), |workdir| {
        export(workdir.0, "open.csv", "payable,B,1,0.00\npayable,B,2,2.00");
        workdir.watch("A", "open.csv");
    });
    assert!(!is_back, "known bug: an invoice that was paid while its file was away comes back");
}

#[test]
#[should_panic(expected = "known bug: a file that was away outlasts the book")]
fn a_file_that_was_away_does_not_outlast_the_book() {
    let is_back = comes_back_after(Limits { book_expiry_runs: 1, ..Limits::default() }, |workdir| {
        workdir.clear("A", 1);
        workdir.until(7, |status| status["published"] == 1);
    });
    assert!(!is_back, "known bug: a file that was away outlasts the book");
}

#[test]
fn a_rival_that_has_gone_brings_no_paid_invoice_back() {
    after_an_einvoice(false, |workdir, watch| {
        watch();
        workdir.run("firm send --dir A open.csv").unwrap();
        fs::write(workdir.0.join("in/again.xml"), bill("B", "Mill", "1").replace("100.00", "105.00"))
            .unwrap();
        watch();
        fs::remove_file(workdir.0.join("in/again.xml")).unwrap();
    });
}

#[test]
fn a_credit_note_that_has_gone_brings_no_invoice_back() {
    after_an_einvoice(false, |workdir, watch| {
        fs::remove_file(workdir.0.join("in/1.xml")).unwrap();
        export(workdir.0, "in/week.csv", "payable,B,1,100.00");
        let names = "<cac:BillingReference><cac:InvoiceDocumentReference><cbc:ID>1</cbc:ID>\
            </cac:InvoiceDocumentReference></cac:BillingReference><cac:AccountingSupplierParty>";
        let note =
            bill("B", "Mill", "C").replace(">380<", ">381<").replace("<cac:AccountingSupplierParty>", names);
        fs::write(workdir.0.join("in/credit.xml"), note).unwrap();
        watch();
        fs::remove_file(workdir.0.join("in/credit.xml")).unwrap();
    });
}

#[test]
fn a_payment_counts_although_its_export_has_an_error() {
    for was_listed in [false, true] {
        after_an_einvoice(false, |workdir, watch| {
            if was_listed {
                watch();
            }
            export(workdir.0, "open.csv", "payable,B,1,0.00\npayable,B,2,abc");
            watch();
        });
    }
}

#[test]
fn an_old_file_is_no_news_when_its_side_is_no_longer_given() {
    after_an_einvoice(false, |workdir, _| {
        export(workdir.0, "open.csv", "payable,B,1,0.00\npayable,B,2,2.00");
        workdir.watch("A", "--payables in open.csv");
    });
}

#[test]
fn an_old_file_is_no_news_after_an_upgrade() {
    use gridlock_book::Side;
    use gridlock_protocol::Digest;

    after_an_einvoice(false, |workdir, _| {
        let path = workdir.0.join("in/1.xml");
        let time = format!("{:?}", fs::metadata(&path).unwrap().modified().ok());
        let file = ("in/1.xml", None::<Side>, Digest::of_bytes(&fs::read(path).unwrap()), time);
        let name = Digest::of("gridlock v1 watched row", &(Side::Payable, "B", "1"));
        let done = json!({"read": [[Digest::of("gridlock v1 watched files", &vec![file]), name, 10_000]]});
        fs::write(workdir.0.join("A/watch.json"), done.to_string()).unwrap();
    });
}

#[test]
fn an_old_file_does_not_make_good_a_sending_that_was_cut_short() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    export(dir.path(), "bills.csv", "payable,B,1,1.00");
    workdir.watch("A", "bills.csv");
    fs::write(dir.path().join("A/unlisted.json"), r#"{"is_whole_book": true, "additions": {}}"#).unwrap();
    export(dir.path(), "sales.csv", "receivable,B,7,7.00");
    assert_eq!(workdir.watch("A", "bills.csv sales.csv")[0]["has_unsaved_changes"], true);
}

#[test]
#[should_panic(expected = "known bug: an earlier export makes good a sending that failed")]
fn nor_does_an_earlier_export_that_watch_reads_only_afterwards() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    export(dir.path(), "bills.csv", "payable,B,1,1.00\npayable,B,2,2.00");
    let earlier = fs::File::options().write(true).open(dir.path().join("bills.csv")).unwrap();
    earlier.set_modified(std::time::UNIX_EPOCH).unwrap();
    fs::write(dir.path().join("A/unlisted.json"), r#"{"is_whole_book": true, "additions": {}}"#).unwrap();
    let is_asked_for = workdir.watch("A", "bills.csv")[0]["has_unsaved_changes"] == true;
    assert!(is_asked_for, "known bug: an earlier export makes good a sending that failed");
}

#[test]
fn a_withdrawal_outlasts_a_whole_sending_that_lacks_its_invoice() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let rows = "payable,B,1,1.00\npayable,B,2,2.00";
    workdir.send("A", rows, "").unwrap();
    workdir.run("firm withdraw --dir A --counterparty b --number 1").unwrap();
    workdir.send("A", "payable,B,2,2.00", "").unwrap();
    export(dir.path(), "bills.csv", rows);
    workdir.watch("A", "bills.csv");
    assert_eq!(list_of(dir.path()), [("2".into(), 200)]);
}

/// A date after the pay day makes it another invoice, for as long as the files say so.
#[test]
fn an_invoice_that_was_misdated_once_has_its_pay_day_again() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let has_pay_day = |issued: &str| {
        let rows = format!("side,counterparty,number,amount,issued\npayable,B,1,1.00,{issued}");
        fs::write(dir.path().join("open.csv"), rows).unwrap();
        workdir.run("firm send --dir A open.csv").unwrap();
        gridlock_client::Firm::open(&dir.path().join("A")).unwrap().invoices().unwrap()[0].pay_day.is_some()
    };
    let (right, wrong) = ("2026-12-01", "2062-12-01");
    assert!(!has_pay_day(right));
    workdir.run("firm pay-day --dir A --counterparty B 2060-01-01").unwrap();
    assert_eq!([wrong, wrong, right].map(has_pay_day), [false, false, true]);
    workdir.run("firm pay-day --dir A --counterparty B --forget").unwrap();
    assert_eq!([wrong, right].map(has_pay_day), [false; 2]);
}

#[test]
fn an_invoice_that_the_files_lacked_comes_back_with_its_pay_day_in_a_new_folder() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let (both, one) = ("payable,b,1,1.00\npayable,b,2,2.00", "payable,b,2,2.00");
    workdir.send("A", both, "").unwrap();
    workdir.run("firm pay-day --dir A --counterparty B --number 1 2099-01-01").unwrap();
    workdir.send("A", one, "").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir laptop").unwrap();
    workdir.send("laptop", both, "").unwrap();
    let list = gridlock_client::Firm::open(&dir.path().join("laptop")).unwrap().invoices().unwrap();
    assert!(list[0].pay_day.is_some());
}

/// A file that has left the firm's folder is a bill that was paid.
#[test]
fn the_page_keeps_no_file_of_an_earlier_sending_or_of_a_folder_that_is_dropped_again() {
    let dir = tempfile::tempdir().unwrap();
    let _cluster = Workdir(dir.path()).found(Limits::default(), &["A"]);
    let (runtime, page) =
        (tokio::runtime::Runtime::new().unwrap(), Program::open(dir.path().join("A")).unwrap());
    let call = |method, path, name: &str, body: String| {
        runtime.block_on(page.answer(Call { method, path, name: name.into(), body: body.into() })).unwrap()
    };
    let add = |name: &str| call("PUT", "file", name, bill("B", "B", name));
    let review = || call("GET", "review", "", String::new());
    let names =
        || -> Vec<_> { review()["files"].as_array().unwrap().iter().map(|it| it["name"].clone()).collect() };

    _ = ["in/1.xml", "in/2.xml"].map(add);
    let order = json!({"revision": review()["revision"], "despite_errors": false, "hide_partners": false});
    call("POST", "send", "", order.to_string());
    while call("GET", "progress", "", String::new())["outcome"].is_null() {
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_eq!(names(), ["in/1.xml", "in/2.xml"]);
    _ = ["in/2.xml", "inbox/3.xml"].map(add);
    assert_eq!(names(), ["in/2.xml", "inbox/3.xml"]);
    assert_eq!(review()["changes"]["dropped"]["first"][0]["number"], "in/1.xml");

    call("DELETE", "folder", "in", String::new());
    assert_eq!(names(), ["inbox/3.xml"]);
}
