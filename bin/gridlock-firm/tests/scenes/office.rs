//! What an office says once for all its clients, and a month in one file.

use std::{collections::BTreeSet, fs};

use serde_json::json;

use crate::{clients::overview, desk::Desk, desk::short_memory, paying::books_sent, rows};

/// A client whose bill 1 and invoice 2 have had 30 set off by run 1, which has not been fetched.
fn client() -> Desk {
    let a = Desk::new();
    fs::create_dir(a.folder().join("inbox")).unwrap();
    a.export("office/inbox/open.csv", "1=100 >2=150");
    overview(&a, "--send");
    a.night("1=30 >2=30");
    a
}

#[test]
fn statements_are_filed_although_a_watch_has_looked_first() {
    let a = client();
    fs::create_dir(a.folder().join("to-book")).unwrap();
    a.watch("--notify true");
    overview(&a, "--send");
    assert!(a.read("office/to-book/statement-1.csv").contains("30.00"));
}

#[test]
fn one_word_says_what_all_clients_have_booked() {
    for is_sent_between in [false, true] {
        let a = client();
        overview(&a, "");
        a.export("office/inbox/open.csv", "1=70 >2=120");
        if is_sent_between {
            overview(&a, "--send");
        }
        assert_eq!(overview(&a, "--send --booked-through 1"), json!([["office", true, [], []]]));
        assert_eq!(a.offer(), "1=70 >2=120");
    }
}

#[test]
fn it_does_not_hold_for_an_export_from_before_the_statement_nor_for_an_exception() {
    // The 30 are a payment, and the setoff is not booked.
    for flags in ["--booked-through 1", "--booked-through 2"] {
        let a = client();
        a.export("office/inbox/open.csv", "1=70 >2=120");
        for _ in 0..2 {
            assert_eq!(overview(&a, &format!("--send {flags}"))[0][3][0], "not_booked");
            assert_eq!(a.offer(), "");
        }
    }
    let a = client();
    overview(&a, "");
    a.export("office/inbox/open.csv", "1=70 >2=120");
    let line = format!("clients {} --send --booked-through 1 --except", a.path("").display());
    assert_eq!([a.error_of(&format!("{line} ofice")), a.offer()], ["usage", "1=70 >2=120"]);
    assert_eq!(a.run(&format!("{line}=office"))["to_book"], 1);
    assert_eq!(a.offer(), "");
}

#[test]
fn it_sends_a_book_whether_or_not_there_was_a_setoff() {
    let a = Desk::new();
    fs::create_dir(a.folder().join("inbox")).unwrap();
    a.export("office/inbox/open.csv", "1=100");
    overview(&a, "--send");
    a.night("");
    overview(&a, "");
    let before = books_sent(&a);
    assert_eq!(overview(&a, "--send --booked-through 1"), json!([["office", true, [], []]]));
    assert_eq!(books_sent(&a), before + 1);
}

#[test]
fn it_ticks_off_what_a_client_with_einvoices_has_to_book() {
    let a = Desk::new();
    a.issue("1=100 >2=150");
    a.rename("inbox", "office/inbox");
    overview(&a, "--send");
    a.night("1=30 >2=30");
    a.night("1=5 >2=5");
    assert_eq!(overview(&a, "--send")[0][2], json!([3000, 500]));
    assert_eq!(overview(&a, "--send --booked-through 1")[0][2], json!([500]));
    assert_eq!((&overview(&a, "")[0][2], &*a.offer()), (&json!([500]), "1=65 >2=115"));
    assert_eq!(a.run("pay --counterparty B --number 1")["pay_cents"], 6500);
}

#[test]
fn each_clients_payment_run_is_written_once() {
    let a = client();
    let flags = format!("--send --pay-due-by {}", a.date(7));
    a.close();
    assert_eq!(overview(&a, &flags)[0][3][0], "waits_for_run");
    assert!(!a.folder().join("to-bank").exists());
    a.publish("1=20 >2=20");
    overview(&a, &flags);
    assert!(a.read("office/to-bank/payment-run-1.csv").contains(",50.00,"));
    a.remove("office/to-bank/payment-run-1.csv");
    overview(&a, &flags);
    assert_eq!((a.folder().join("to-bank").read_dir().unwrap().count(), &*a.offer()), (0, ">2=100"));
}

#[test]
fn neither_an_earlier_run_nor_one_that_was_made_by_hand_is_written_again() {
    let a = Desk::new();
    fs::create_dir(a.folder().join("inbox")).unwrap();
    let days = [1, 2, 3].map(|it| a.date(it));
    a.export("office/inbox/open.csv", &format!("1=10@{} 2=20@{} 3=30@{} >4=40", days[0], days[1], days[2]));
    for (number, day) in (1..).zip(&days[..2]) {
        overview(&a, &format!("--send --pay-due-by {day}"));
        a.remove(&format!("office/to-bank/payment-run-{number}.csv"));
    }
    a.run(&format!("pay --due-by {} --out run.csv", days[2]));
    for day in &days {
        overview(&a, &format!("--send --pay-due-by {day}"));
        assert_eq!(a.folder().join("to-bank").read_dir().unwrap().count(), 0, "{day}");
    }
}

/// The closed run cannot have the bill, so its payment run is made at once.
#[test]
fn a_run_that_was_refused_its_file_needs_attention_until_it_is_written() {
    let a = Desk::new();
    fs::create_dir(a.folder().join("inbox")).unwrap();
    a.export("office/inbox/open.csv", ">2=20");
    overview(&a, "--send");
    let [first, second] = [7, 8].map(|days| format!("--send --pay-due-by {}", a.date(days)));
    a.close();
    a.export("office/inbox/open.csv", "1=10 >2=20");
    assert_eq!(overview(&a, &first)[0][3][0], "waits_for_run");
    a.publish("");
    for flags in [&*second, ""] {
        assert_eq!(overview(&a, flags)[0][3], json!(["not_paid"]));
    }
    assert_eq!(overview(&a, &first)[0][3], json!([]));
    assert!(a.read("office/to-bank/payment-run-1.csv").contains(",10.00,"));
}

#[test]
fn a_layout_with_its_side_and_the_non_members_are_shared_also_with_later_clients() {
    let a = Desk::new();
    a.learn("41");
    a.write("kreditoren.csv", "Kreditor,Beleg,Rest\nMill,41,100.00\nLandlord,7,900.00\n");
    a.run("columns --for kreditoren.csv --name Kreditor --number Beleg --amount Rest --side-is payable");
    a.run("contact Landlord --not-a-member");
    a.run("contact Mill C");
    a.run(&format!("clients {} --share=office", a.path("").display()));
    let later = a.another("later");
    let report = later.attempt("send kreditoren.csv").pop().unwrap();
    let codes = Vec::from_iter(report["findings"].as_array().unwrap().iter().map(|it| &it["code"]));
    assert_eq!(codes, ["unknown_contact", "not_a_member"]);
    later.run("contact Mill B");
    later.run("send kreditoren.csv");
    assert_eq!(a.offer(), "41=100");
    later.run("contact Landlord B");
    assert_eq!(later.run("check kreditoren.csv --as-stated")["payables"]["count"], 2);
}

#[test]
fn a_clients_own_layout_and_order_of_dates_come_before_shared_ones() {
    let layout = "columns --side Art --counterparty Partner --amount Rest --due Termin --number";
    for (has_a_layout, number) in [(true, "7"), (false, "88")] {
        let a = Desk::new();
        a.write("open.csv", "Art,Partner,Beleg,Nummer,Rest,Termin\npayable,B,7,88,40.00,12/01/2040\n");
        a.run(&format!("{layout} Nummer --month-first --for open.csv"));
        a.run(&format!("clients {} --share=office", a.path("").display()));
        let other = a.another("other");
        has_a_layout.then(|| other.run(&format!("{layout} Beleg")));
        other.run("dates day-first");
        // What it shares in turn takes nothing from the first.
        other.run(&format!("clients {} --share=other", a.path("other").display()));
        let report = other.run("check open.csv");
        let bill = &report["invoices"][0];
        assert_eq!((&bill["due"], &bill["number"]), (&json!("2040-01-12"), &json!(number)));
        assert!(a.read("gridlock-office.json").contains("month_first"));
    }
}

#[test]
fn a_month_has_its_own_setoffs_with_totals_and_says_what_it_may_lack() {
    let a = Desk::new().with_a_sale();
    let month = a.date(0)[..7].to_owned();
    a.send("1=100 C/2=150");
    a.night("1=30 C/2=5");
    a.night("");
    a.night("1=1");
    assert_eq!(a.run(&format!("statement --month {month}"))["missing"], json!(["The month has not ended."]));
    while a.date(-2).starts_with(&month) {
        a.night("");
    }
    a.send("1=100 C/2=150 3=9");
    a.night("3=9");
    let report = a.run(&format!("statement --month {month} --out month.csv"));
    assert_eq!(report["missing"], json!([]));
    let csv = a.read("month.csv").replace('"', "");
    let cells = |row: &str| [1, 2, 7].map(|at| row.split(',').nth(at).unwrap()).join(" ");
    let rows = Vec::from_iter(csv.lines().skip(1).map(cells));
    let setoffs =
        ["payable B 30.00", "payable C 5.00", "receivable C 35.00", "payable B 1.00", "receivable C 1.00"];
    assert_eq!(BTreeSet::from_iter(rows[..5].iter().map(String::as_str)), setoffs.into());
    assert_eq!(rows[5..], ["total payable B 31.00", "total payable C 5.00", "total receivable C 36.00"]);
    // As in the folder of an earlier release.
    a.remove("office/setoffs/invoices-1");
    a.run(&format!("statement --month {month} --out month.csv"));
    assert_eq!(BTreeSet::from_iter(a.read("month.csv").replace('"', "").lines()), csv.lines().collect());
    assert_eq!(a.error_of("statement --month January"), "usage");
}

#[test]
fn a_month_keeps_its_booked_runs_however_old_they_are() {
    let a = Desk::new().with_a_sale();
    let line = format!("statement --month {}", &a.date(0)[..7]);
    a.send("1=100");
    a.night("1=30");
    for night in 0..40 {
        a.send_booked(1, &format!("1=70 C/{}=5", 100 + night));
        a.night("");
    }
    assert_eq!(a.run(&line)["partners"][0]["payable_cents"], 3000);
}

#[test]
fn a_month_names_the_runs_whose_statements_are_erased() {
    let a = Desk::with(short_memory()).with_a_sale();
    a.send("1=100");
    a.night("1=30");
    a.quiet_nights(3);
    let missing = a.run(&format!("statement --month {}", &a.date(0)[..7]))["missing"].to_string();
    assert!(missing.contains("The statements of runs 1 to"), "{missing}");
}

#[test]
#[ignore = "it prints times"]
fn the_day_and_the_month_of_a_client_with_100_000_invoices() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 1_000_000);
    fs::create_dir(a.folder().join("inbox")).unwrap();
    let timed = |line: String| {
        let start = std::time::Instant::now();
        a.run(&line);
        eprintln!("TIME {line}: {:?}", start.elapsed());
    };
    let clients = format!("clients {}", a.path("").display());
    for run in 0..20 {
        let rows = String::from_iter((run..20).map(|it| format!(" S{it}=1 >S{it}=1")));
        a.export("office/inbox/open.csv", &(rows::many(100_000) + &rows));
        timed(format!("{clients} --send --booked-through {run}"));
        a.night(&format!("S{run}=1 >S{run}=1"));
        a.run("status");
    }
    timed(format!("statement --month {} --out month.csv", &a.date(-10)[..7]));
}
