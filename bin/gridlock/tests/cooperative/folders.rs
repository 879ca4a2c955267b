//! Folders and files that have fallen behind, against seven real servers.

use std::fs;
use std::time::{Duration, Instant, SystemTime};

use gridlock_client::Firm;
use gridlock_cluster::Cluster;
use gridlock_protocol::Limits;
use serde_json::json;

use crate::firm::{CHARTER, Workdir};

#[test]
fn every_command_tells_of_a_newer_book_and_none_builds_on_the_stale_list() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let rows = "payable,b,1,500.00\npayable,b,2,70.00";
    workdir.send("A", rows, "").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir laptop").unwrap();
    workdir.run("firm withdraw --dir laptop --counterparty b --number 1").unwrap();

    let on_a = |words: &str| format!("firm --dir A {words}");
    for words in ["check open.csv", "status"] {
        assert_eq!(workdir.run(&on_a(words)).unwrap()["has_newer_book"], true, "{words}");
    }
    for words in [
        "watch open.csv --once",
        "send",
        "send --add open.csv",
        "withdraw --counterparty b --number 2",
        "withdraw --counterparty b --number 9",
        "pay-day --counterparty b 2040-01-01",
        "choose --drop-out-days 3",
        "list-for --counterparty b --out list.json",
    ] {
        assert_eq!(workdir.error_of(&on_a(words)), "newer_book", "{words}");
    }

    workdir.run(&format!("firm init --dir empty --id A --key A/firm.key {CHARTER}")).unwrap();
    assert_eq!(workdir.error_of("firm choose --dir empty --drop-out-days 3"), "newer_book");

    // The export still has the paid bill, and must not undo the book that is taken over.
    assert_eq!(workdir.run(&on_a("recover")).unwrap()["invoices"], 1);
    assert_eq!(workdir.error_of(&on_a("watch open.csv --once")), "old_files");
    assert_eq!(workdir.run("firm status --dir laptop").unwrap()["has_newer_book"], false);
    fs::write(dir.path().join("open.csv"), "side,counterparty,number,amount\npayable,b,3,1.00").unwrap();
    assert_eq!(workdir.run(&on_a("watch open.csv --once")).unwrap()["event"], "saved");

    let rows = "payable,b,4,1.00";
    assert!(workdir.send("laptop", rows, "").unwrap_err().contains("may undo"));
    let replaced = workdir.send("laptop", rows, " --as-stated").unwrap()["replaced_newer_book"].clone();
    assert_eq!(replaced["dropped"][0]["number"], json!("3"));
    assert!(workdir.send("laptop", rows, "").unwrap()["replaced_newer_book"].is_null());
}

/// A, in the office, and the same firm on a laptop, after the office has saved these rows.
fn two_computers(workdir: &Workdir<'_>, rows: &str) -> Cluster {
    let cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", rows, "").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir laptop").unwrap();
    cluster
}

#[test]
fn a_script_that_sends_a_stale_export_whole_undoes_no_saved_book() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let stale = "payable,b,1,500.00\npayable,b,2,70.00";
    let _cluster = two_computers(&workdir, stale);
    let with_news = &*format!("{stale}\npayable,b,9,1.00");
    for (saved, export) in [
        (&*format!("{stale}\npayable,b,3,1.00"), stale),
        ("payable,b,1,400.00\npayable,b,2,70.00", with_news),
        ("payable,b,2,70.00", with_news),
    ] {
        workdir.send("laptop", saved, "").unwrap();
        assert!(workdir.send("A", export, "").unwrap_err().contains("would undo a newer book"), "{saved}");
        assert_eq!(workdir.error_of("firm send --dir A open.csv"), "newer_book");
        assert_eq!(workdir.run("firm status --dir laptop").unwrap()["has_newer_book"], false);
    }
    // The payment has bounced.
    workdir.run("firm recover --dir A").unwrap();
    workdir.send("A", stale, "").unwrap();
}

#[test]
fn a_whole_export_that_may_undo_a_newer_book_waits_for_a_person() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = two_computers(&workdir, "payable,b,1,500.00\npayable,b,2,70.00");
    let is_refused = |folder, rows, flags| {
        let outcome = workdir.send(folder, rows, flags);
        outcome.inspect_err(|error| assert!(error.contains("may undo"), "{error}")).is_err()
    };

    // The office's export has moved on, and lacks what the laptop added. Nobody has been asked the first time.
    workdir.send("laptop", "payable,b,3,1.00", " --add").unwrap();
    for flags in [" --as-stated", ""] {
        assert!(is_refused("A", "payable,b,1,500.00\npayable,b,9,1.00", flags));
    }
    assert_eq!(workdir.run("firm status --dir laptop").unwrap()["has_newer_book"], false);
    // One that has it needs no answer for its own changes.
    assert!(!is_refused("A", "payable,b,1,400.00\npayable,b,3,1.00\npayable,b,9,1.00", ""));

    // A new folder cannot see that invoice 2 was paid.
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    let rows = "payable,b,1,400.00\npayable,b,2,70.00\npayable,b,3,1.00\npayable,b,9,1.00";
    assert!(is_refused("new", rows, ""));
    // An answer is for one book.
    workdir.send("A", "payable,b,5,1.00", " --add").unwrap();
    assert!(is_refused("new", rows, " --as-stated"));
    assert!(!is_refused("new", rows, " --as-stated"));
}

#[test]
fn one_new_file_does_not_let_watch_bring_back_a_paid_bill_from_an_old_one() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = two_computers(&workdir, "payable,b,1,500.00");
    workdir.send("laptop", "payable,b,2,70.00", "").unwrap();
    let write = |name: &str, row: &str, age_s: u64| {
        fs::write(dir.path().join(name), format!("side,counterparty,number,amount\n{row}")).unwrap();
        let file = fs::File::options().write(true).open(dir.path().join(name)).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(age_s)).unwrap();
    };
    write("paid.csv", "payable,b,1,500.00", 3600);
    write("unpaid.csv", "payable,b,2,70.00", 3600);
    workdir.run("firm recover --dir A").unwrap();
    write("new.csv", "receivable,b,3,1.00", 0);
    assert_eq!(workdir.error_of("firm watch --once --dir A paid.csv unpaid.csv new.csv"), "old_files");
    assert_eq!(workdir.run("firm watch --once --dir A unpaid.csv new.csv").unwrap()["event"], "saved");
}

#[test]
fn an_operators_command_refuses_a_charter_that_has_lain_for_a_year() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    fs::copy(dir.path().join("coop/charter.toml"), dir.path().join("old.toml")).unwrap();
    workdir.run("charter update --charter old.toml").unwrap();
    let age = |days: u64| {
        let file = fs::File::options().write(true).open(dir.path().join("old.toml")).unwrap();
        file.set_modified(SystemTime::now() - Duration::from_secs(days * 86_400)).unwrap();
    };
    age(365);
    for command in ["charter update", "status", "firm verify-notice notice.txt"] {
        let outcome = workdir.run(&format!("{command} --charter old.toml"));
        assert!(outcome.unwrap_err().contains("over 300 days old"), "{command}");
    }
    workdir.run("charter show --charter old.toml").unwrap();
    fs::write(dir.path().join("A/confirmed.json"), r#"{"version": 1, "contents": 0}"#).unwrap();
    assert_eq!(workdir.error_of("firm verify-notice notice.txt --dir A"), "charter_too_old");

    // A copy that is in use stays young, once five servers answer in time.
    let date = || fs::metadata(dir.path().join("old.toml")).unwrap().modified().unwrap();
    for command in ["charter update", "status", "report"] {
        age(299);
        let (old, began) = (date(), Instant::now());
        while date() == old {
            assert!(began.elapsed() < crate::PATIENCE, "{command}");
            workdir.run(&format!("{command} --charter old.toml")).ok();
        }
    }
}

#[test]
fn watch_does_not_take_a_thiefs_word_for_what_is_booked() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    let unbooked = "payable,b,1,100.00\nreceivable,b,2,30.00";
    workdir.send("B", "receivable,a,1,100.00\npayable,a,2,30.00", "").unwrap();
    workdir.send("A", unbooked, "").unwrap();
    workdir.clear("A", 1);
    // The thief says that the 100.00 are what the setoff has left.
    workdir.send("A", unbooked, " --booked-through 1 --as-stated").unwrap_err();
    let sent = workdir.send("A", unbooked, " --booked-through 1 --as-stated").unwrap();
    assert_eq!(sent["held_back"], serde_json::json!([]));

    let made = workdir.run(&format!("firm init --dir new --id A {CHARTER}")).unwrap();
    workdir.as_operators(&format!("replace-key --id A --firm-key {}", made["key"].as_str().unwrap()));
    workdir.run("firm recover --dir new").unwrap();
    fs::write(dir.path().join("open.csv"), format!("side,counterparty,number,amount\n{unbooked}")).unwrap();
    workdir.watch("new", "open.csv");
    let heir = Firm::open(&dir.path().join("new")).unwrap();
    assert!(heir.is_under_present_key(heir.saved_book().unwrap().unwrap()).unwrap());
    assert!(heir.open_invoices().unwrap().iter().all(|invoice| invoice.amount_cents <= 7000));
}

#[test]
fn watch_does_not_send_again_what_a_person_has_withdrawn_on_either_computer() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let rows = "payable,b,1,500.00\npayable,b,2,70.00\npayable,b,3,9.00";
    let _cluster = two_computers(&workdir, rows);
    workdir.run("firm withdraw --dir laptop --counterparty b --number 1").unwrap();
    workdir.run("firm recover --dir A").unwrap();
    workdir.run("firm withdraw --dir A --counterparty b --number 2").unwrap();

    // The ledger has not heard of the payments yet.
    let export_and_watch = || {
        let export = format!("side,counterparty,number,amount\n{rows}\npayable,b,4,1.00");
        fs::write(dir.path().join("open.csv"), export).unwrap();
        workdir.watch("A", "open.csv");
        let saved = Firm::open(&dir.path().join("A")).unwrap().saved_invoices().unwrap().unwrap();
        Vec::from_iter(saved.into_iter().map(|invoice| invoice.number))
    };
    assert_eq!(export_and_watch(), ["3", "4"]);
    workdir.send("A", rows, "").unwrap();
    assert_eq!(export_and_watch(), ["1", "2", "3", "4"]);
}

/// With 3,000 of them, the backup has room only for the firm whose bills they are.
#[test]
fn watch_in_a_new_folder_does_not_send_again_what_was_withdrawn() {
    for (withdrawn, expected) in [(1, &["kept", "new", "other"][..]), (3000, &["kept", "other"])] {
        let dir = tempfile::tempdir().unwrap();
        let workdir = Workdir(dir.path());
        let _cluster = workdir.found(Limits::default(), &["A"]);
        let bills = String::from_iter((0..withdrawn).map(|i| format!("payable,b,{i},5.00\n")));
        workdir.send("A", &format!("{bills}receivable,b,sale,1.00"), "").unwrap();
        workdir.run("firm withdraw --dir A --counterparty b").unwrap();
        workdir.send("A", "payable,b,kept,1.00", " --add").unwrap();
        workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
        workdir.run("firm recover --dir new").unwrap();

        let rows = "payable,b,0,5.00\npayable,b,kept,1.00\npayable,b,new,1.00\npayable,c,other,1.00";
        let export_and_watch = |more: &str| {
            let export = format!("side,counterparty,number,amount\n{rows}\n{more}");
            fs::write(dir.path().join("open.csv"), export).unwrap();
            let told = workdir.watch("new", "open.csv")[0]["left_out"].as_array().unwrap().len();
            let saved = Firm::open(&dir.path().join("new")).unwrap().saved_invoices().unwrap().unwrap();
            (Vec::from_iter(saved.into_iter().map(|invoice| invoice.number)), told)
        };
        let (saved, told) = export_and_watch("");
        assert_eq!(saved, expected);
        assert_eq!(told, 4 - expected.len());
        workdir.send("new", rows, "").unwrap();
        assert_eq!(export_and_watch("payable,b,later,1.00").1, 0);
    }
}

#[test]
fn after_a_theft_the_question_about_credit_notes_does_not_hide_that_about_pay_days() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,100.00", "").unwrap();
    for day in ["2060-01-01", "--forget"] {
        workdir.run(&format!("firm pay-day --dir A --counterparty b {day}")).unwrap();
    }
    let made = workdir.run(&format!("firm init --dir new --id A {CHARTER}")).unwrap();
    workdir.as_operators(&format!("replace-key --id A --firm-key {}", made["key"].as_str().unwrap()));
    workdir.run("firm recover --dir new").unwrap();
    let sent = workdir.send("new", "payable,b,1,100.00", "").unwrap();
    let codes = Vec::from_iter(sent["held_back"].as_array().unwrap().iter().map(|it| &it["code"]));
    assert_eq!(codes, ["may_replace", "earlier_key"]);
}

/// That of the first invoice on the folder's list.
fn first_pay_day(workdir: &Workdir, folder: &str) -> Option<gridlock_book::Day> {
    Firm::open(&workdir.0.join(folder)).unwrap().invoices().unwrap()[0].pay_day
}

#[test]
fn a_pay_day_that_was_moved_does_not_come_back_from_another_computer() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let (both, one) = ("payable,b,1,1.00\npayable,b,2,2.00", "payable,b,2,2.00");
    workdir.send("A", &format!("{both}\npayable,b,3,3.00"), "").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    for day in ["2099-01-01", "2060-01-01"] {
        workdir.run(&format!("firm pay-day --dir A --counterparty B --number 1 {day}")).unwrap();
        workdir.run("firm recover --dir laptop").unwrap();
    }
    let moved = first_pay_day(&workdir, "A");
    workdir.run("firm withdraw --dir laptop --counterparty B --number 3").unwrap();
    workdir.send("A", one, "").unwrap();
    workdir.send("A", both, "").unwrap();
    assert_eq!(first_pay_day(&workdir, "A"), moved);
}

#[test]
fn a_withdrawn_bill_comes_back_with_its_pay_day() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let bill = "payable,b,1,100.00";
    workdir.send("A", bill, "").unwrap();
    workdir.run("firm pay-day --dir A --counterparty b 2060-01-01").unwrap();
    let given = first_pay_day(&workdir, "A");
    assert!(given.is_some());

    workdir.run("firm withdraw --dir A --counterparty b").unwrap();
    workdir.send("A", bill, "").unwrap();
    assert_eq!(first_pay_day(&workdir, "A"), given);

    workdir.run("firm withdraw --dir A --counterparty b").unwrap();
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir new").unwrap();
    workdir.send("new", bill, " --add").unwrap();
    assert_eq!(first_pay_day(&workdir, "new"), given);
}

#[test]
fn recover_says_that_it_has_dropped_a_change_that_was_not_saved() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let has_dropped = |folder| {
        workdir.run(&format!("firm recover --dir {folder}")).unwrap()["dropped_unsaved_changes"] == true
    };
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00", "").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    assert!(!has_dropped("laptop"));
    workdir.run("firm withdraw --dir laptop --counterparty B --number 2").unwrap();
    workdir.run("firm withdraw --dir A --counterparty B --number 1").unwrap_err();
    assert_eq!(["A", "A"].map(has_dropped), [true, false]);
}

#[test]
fn a_pay_day_that_a_thief_has_moved_does_not_outlast_the_stolen_key() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let bill = "payable,b,1,100.00";
    workdir.send("A", bill, "").unwrap();
    workdir.run("firm pay-day --dir A --counterparty b 2060-01-01").unwrap();
    workdir.run(&format!("firm init --dir thief --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir thief").unwrap();
    workdir.run("firm pay-day --dir thief --counterparty b 2070-01-01").unwrap();
    workdir.send("A", bill, "").unwrap();

    let made = workdir.run(&format!("firm init --dir new --id A {CHARTER}")).unwrap();
    workdir.as_operators(&format!("replace-key --id A --firm-key {}", made["key"].as_str().unwrap()));
    fs::copy(dir.path().join("new/firm.key"), dir.path().join("A/firm.key")).unwrap();
    let codes = |flags| {
        let sent = workdir.send("A", bill, flags).unwrap();
        Vec::from_iter(sent["held_back"].as_array().into_iter().flatten().map(|it| it["code"].clone()))
    };
    // A confirmation counts only after the question, and then it lasts.
    assert_eq!(codes(" --as-stated"), ["may_replace", "earlier_key"]);
    assert!(codes(" --as-stated").is_empty() && codes("").is_empty());
}

#[test]
fn a_withdrawn_bill_without_room_stays_out_of_watch_under_a_later_date() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let export = |rows: &str| {
        fs::write(dir.path().join("open.csv"), format!("side,counterparty,number,amount,issued\n{rows}"))
            .unwrap();
    };
    let ahead = "payable,b,ahead,5.00,2060-01-01\n";
    export(&(String::from_iter((0..3000).map(|i| format!("payable,b,{i},5.00,2020-01-01\n"))) + ahead));
    workdir.run("firm send --dir A open.csv").unwrap();
    workdir.run("firm withdraw --dir A --all").unwrap();
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir new").unwrap();

    export(&format!("{ahead}payable,b,0,5.00,2020-01-01\npayable,b,1,5.00,\npayable,b,2,5.00,2060-01-02"));
    assert_eq!(workdir.watch("new", "open.csv")[0]["left_out"].as_array().unwrap().len(), 4);
    assert!(Firm::open(&dir.path().join("new")).unwrap().invoices().unwrap().is_empty());
}

/// Whether `watch` leaves out one of 3,000 bills that were withdrawn on another computer, after a person has sent these
/// rows there. The book has room only for the firm of those bills.
fn stays_withdrawn_after_sending(rows: &str) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let bills = String::from_iter((0..3000).map(|i| format!("payable,b,{i},5.00\n")));
    workdir.send("A", &format!("{bills}payable,c,kept,1.00"), "").unwrap();
    workdir.run("firm withdraw --dir A --counterparty b").unwrap();
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir new").unwrap();
    workdir.send("new", rows, "").unwrap();
    let export = format!("side,counterparty,number,amount\n{rows}\npayable,b,7,5.00");
    fs::write(dir.path().join("open.csv"), export).unwrap();
    workdir.watch("new", "open.csv");
    let saved = Firm::open(&dir.path().join("new")).unwrap().saved_invoices().unwrap().unwrap();
    saved.iter().all(|invoice| invoice.number != "7")
}

#[test]
fn a_whole_sending_without_a_firms_bills_does_not_forget_that_they_were_withdrawn() {
    assert!(stays_withdrawn_after_sending("payable,c,kept,1.00"));
}

#[test]
#[should_panic(expected = "known bug: a whole sending forgets withdrawals")]
fn nor_does_one_with_another_bill_of_that_firm() {
    let stays = stays_withdrawn_after_sending("payable,b,new,1.00");
    assert!(stays, "known bug: a whole sending forgets withdrawals");
}

#[test]
#[should_panic(expected = "known bug: old withdrawals keep new invoices out")]
fn withdrawals_from_before_a_whole_sending_keep_no_new_invoice_from_watch() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let bills = String::from_iter((0..3000).map(|i| format!("payable,b,{i},5.00\n")));
    workdir.send("A", &bills, "").unwrap();
    workdir.run("firm withdraw --dir A --all").unwrap();
    workdir.send("A", "payable,b,kept,1.00", "").unwrap();
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir new").unwrap();

    let export = "side,counterparty,number,amount\npayable,b,kept,1.00\npayable,b,new,1.00";
    fs::write(dir.path().join("open.csv"), export).unwrap();
    let events = workdir.watch("new", "open.csv");
    let left_out = events[0]["left_out"].as_array().unwrap();
    assert!(left_out.is_empty(), "known bug: old withdrawals keep new invoices out");
}
