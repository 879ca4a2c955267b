//! Two honest firms that see the same files, and so would make the same mistake: no cent is set off twice.

use std::fs;

use gridlock_book::Side;
use gridlock_client::{Draft, Error, Firm, Owner, SealedBook};
use gridlock_protocol::{Limits, Refusal, RunId, SecretKey};
use serde_json::{Value, json};

use crate::firm::{CHARTER, Workdir};

impl Workdir<'_> {
    /// The events of one round of `watch`.
    pub fn watch(&self, firm: &str, words: &str) -> Vec<Value> {
        let printed = crate::gridlock(self.0, &format!("--json firm watch --once --dir {firm} {words}"));
        printed.lines().map(crate::json).collect()
    }

    /// Runs a command that sends files, and holds it up just before it lists them: the old file of pay days is a pipe.
    pub fn while_listing(&self, firm: &str, line: &str, meanwhile: impl FnOnce()) -> Value {
        let path = self.0.join(firm).join("pay-days.json");
        assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
        let (dir, line, (opened, pipe)) = (self.0.to_owned(), line.to_owned(), std::sync::mpsc::channel());
        let command = std::thread::spawn(move || Workdir(&dir).run(&line).unwrap());
        let name = path.clone();
        std::thread::spawn(move || opened.send(fs::File::create(name).unwrap()));
        let mut pipe = pipe.recv_timeout(crate::PATIENCE).unwrap();
        fs::remove_file(path).unwrap();
        meanwhile();
        std::io::Write::write_all(&mut pipe, b"[]").unwrap();
        drop(pipe);
        command.join().unwrap()
    }

    /// Puts an e-invoice of this type in the inbox that all firms read.
    fn issue(&self, [seller, buyer]: [&str; 2], number: &str, code: u32, euros: u32, names: Option<&str>) {
        let party = |role, id| {
            format!(
                "<{role}><Party><PartyTaxScheme><CompanyID>{id}</CompanyID><TaxScheme><ID>VAT</ID></TaxScheme>\
                 </PartyTaxScheme></Party></{role}>"
            )
        };
        let reference = names.map_or(String::new(), |it| {
            format!("<BillingReference><InvoiceDocumentReference><ID>{it}</ID></InvoiceDocumentReference></BillingReference>")
        });
        let day = 1 + euros % 7;
        let xml = format!(
            "<Invoice><ID>{number}</ID><IssueDate>2027-01-0{day}</IssueDate><InvoiceTypeCode>{code}</InvoiceTypeCode>\
             <DocumentCurrencyCode>EUR</DocumentCurrencyCode>{reference}{}{}\
             <LegalMonetaryTotal><PayableAmount>{euros}.00</PayableAmount></LegalMonetaryTotal></Invoice>",
            party("AccountingSupplierParty", seller),
            party("AccountingCustomerParty", buyer)
        );
        fs::create_dir_all(self.0.join("inbox")).unwrap();
        fs::write(self.0.join(format!("inbox/{number}.xml")), xml).unwrap();
    }

    fn discard(&self, number: &str) {
        fs::remove_file(self.0.join(format!("inbox/{number}.xml"))).unwrap();
    }

    /// Both firms look at the inbox. Gives the numbers of the bills that A holds back.
    fn watch_the_inbox(&self) -> Vec<Value> {
        let [events, _] = ["A", "B"].map(|firm| self.watch(firm, "inbox"));
        let held_back = events[0]["held_back"].as_array().unwrap().iter().map(|it| &it["invoice"]);
        held_back.filter(|it| it["side"] == json!(Side::Payable)).map(|it| it["number"].clone()).collect()
    }
}

/// The number and the code of each invoice that a sending held back.
fn held_back(sent: &Value) -> Vec<(&str, &str)> {
    let all = sent["held_back"].as_array().unwrap().iter();
    all.map(|it| (it["invoice"]["number"].as_str().unwrap(), it["code"].as_str().unwrap())).collect()
}

const TO_A: [&str; 2] = ["B", "A"];
const TO_B: [&str; 2] = ["A", "B"];

#[test]
fn a_corrected_einvoice_is_not_set_off_again_under_any_number_or_date() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    let numbers = ["41", "42", "43", "44", "45"];
    numbers.iter().for_each(|number| workdir.issue(TO_A, number, 380, 1000, None));
    workdir.issue(TO_B, "7", 380, 5000, None);
    workdir.watch_the_inbox();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 500_000);

    workdir.issue(TO_A, "41-K", 384, 900, Some("41"));
    workdir.issue(TO_A, "42", 384, 900, Some("42"));
    // Of a chain only the last is here. One is issued anew without a word, and one as a plain invoice.
    workdir.issue(TO_A, "43-K2", 384, 900, Some("43-K1"));
    workdir.issue(TO_A, "44", 380, 900, None);
    workdir.issue(TO_A, "55", 380, 900, Some("45"));
    ["43", "45"].iter().for_each(|number| workdir.discard(number));
    workdir.issue(TO_A, "60", 380, 5, None);
    workdir.issue(TO_B, "8", 380, 9000, None);
    assert_eq!(workdir.watch_the_inbox(), ["44"]);
    assert_eq!(workdir.clear("A", 2)["setoff_cents"], 500);

    // Accounts that have not booked the setoff show the correction whole.
    let sent = workdir.send("A", "payable,b,41-K,900.00", " --booked-through 0").unwrap();
    assert_eq!(sent["held_back"][0]["code"], "may_replace");
    // Run 1 answers for the correction. But invoice 60, of run 2, has left the list as well.
    let sent = workdir.send("A", "payable,b,41-K,900.00", " --booked-through 1").unwrap();
    assert_eq!(sent["held_back"][0]["code"], "may_bill_anew");
    assert_eq!(
        workdir.send("A", "payable,b,41-K,900.00", " --booked-through 2").unwrap()["held_back"],
        json!([])
    );
}

#[test]
fn a_credit_note_in_a_book_that_is_saved_during_a_sending_holds_back_what_may_replace() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.run("firm send --dir A inbox").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir laptop").unwrap();
    workdir.discard("41");
    workdir.issue(TO_A, "44", 380, 900, None);
    let sent = workdir.while_listing("A", "firm send --dir A inbox", || {
        workdir.discard("44");
        workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
        workdir.run("firm send --dir laptop --add inbox").unwrap();
    });
    assert_eq!(held_back(&sent), [("44", "may_replace")]);
}

#[test]
fn an_addition_lists_what_it_withdraws_as_dropped() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,1.00\npayable,b,2,2.00\npayable,b,3,3.00", "").unwrap();
    let dropped = |sent: Value| {
        Vec::from_iter(sent["changes"]["dropped"].as_array().unwrap().iter().map(|it| it["number"].clone()))
    };
    assert_eq!(dropped(workdir.send("A", "payable,b,1,0.00\npayable,b,4,4.00", " --add").unwrap()), ["1"]);
    workdir.issue(TO_A, "C1", 381, 2, Some("2"));
    assert_eq!(dropped(workdir.run("firm send --dir A --add inbox").unwrap()), ["2"]);
    assert_eq!(Firm::open(&dir.path().join("A")).unwrap().saved_invoices().unwrap().unwrap().len(), 2);
}

#[test]
fn an_einvoice_that_follows_a_credit_note_waits_for_a_person() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    // This one concerns nothing that was ever sent, so it holds nothing back.
    workdir.issue(TO_B, "3", 380, 10, None);
    workdir.issue(TO_B, "C0", 381, 10, Some("3"));
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(TO_B, "7", 380, 1000, None);
    assert!(workdir.watch_the_inbox().is_empty());

    // The credit note comes after the cutoff, and is gone before the new invoice is there.
    workdir.as_operators("close --run 1");
    workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
    assert!(workdir.watch_the_inbox().is_empty());
    ["41", "C1"].iter().for_each(|number| workdir.discard(number));
    workdir.issue(TO_A, "44", 380, 900, None);
    workdir.issue(TO_B, "8", 380, 9000, None);
    assert_eq!(workdir.watch_the_inbox(), ["44"]);
    assert_eq!(workdir.clear("A", 2)["setoff_cents"], 0);
    assert_eq!(workdir.to_book("A"), [100_000, 0]);

    // A new computer has not seen the credit note, but its book says what was held back.
    fs::rename(dir.path().join("A"), dir.path().join("lost")).unwrap();
    workdir.run(&format!("firm init --dir A --id A --key lost/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir A").unwrap();
    workdir.issue(TO_A, "44", 380, 900, None);
    assert_eq!(workdir.watch_the_inbox(), ["44"]);

    for firm in ["A", "B"] {
        assert_ne!(held_back(&workdir.run(&format!("firm send --dir {firm}")).unwrap()), []);
        workdir.run(&format!("firm send --dir {firm} --as-stated")).unwrap();
    }
    workdir.issue(TO_A, "45", 380, 1, None);
    assert!(workdir.watch_the_inbox().is_empty());
    assert_eq!(workdir.clear("A", 3)["setoff_cents"], 90_100);
}

/// Invoice 41 is credited and issued anew as 44. Neither has been set off, but they are one debt.
fn both_wait_for_a_person_after_a_credit_note(names: Option<&str>) {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let send = |flags: &str| workdir.run(&format!("firm send --dir A inbox{flags}")).unwrap();
    workdir.issue(TO_A, "41", 380, 1000, None);
    send("");
    workdir.issue(TO_A, "C1", 381, 1000, names);
    workdir.issue(TO_A, "44", 380, 900, None);
    let both = [("44", "may_replace"), ("41", "may_replace")];
    assert_eq!(held_back(&send("")), both);
    workdir.clear("A", 1);
    assert_eq!(held_back(&send("")), both);
    workdir.discard("41");
    assert_eq!(held_back(&send(" --as-stated")), []);
    workdir.issue(TO_A, "45", 380, 1, None);
    assert_eq!(held_back(&send("")), []);
}

#[test]
fn a_credit_note_that_names_no_known_invoice_holds_einvoices_back_until_a_person_answers() {
    both_wait_for_a_person_after_a_credit_note(None);
    both_wait_for_a_person_after_a_credit_note(Some("order-7"));
}

/// The new invoice comes before the credit note, and each file is added on its own.
#[test]
fn an_added_credit_note_withdraws_its_invoice_and_holds_back_one_that_was_added_before() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(TO_A, "44", 380, 900, None);
    workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
    let add = |number| workdir.run(&format!("firm send --dir A --add inbox/{number}.xml")).unwrap();
    let [.., credited] = ["41", "44", "C1"].map(add);
    assert_eq!(held_back(&credited), [("44", "may_replace")]);
    workdir.run("firm send --dir A --as-stated").unwrap();
    assert_eq!(workdir.clear("A", 1)["open_cents"], 90_000);
}

/// Invoice 41 may be in a run. A credit note for it is shown and discarded, and then invoice 44 comes.
fn is_held_back_after_a_credit_note(parties: [&str; 2], loses_the_folder: bool) -> bool {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let send = || workdir.run("firm send --dir A inbox").unwrap();
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(["C", "A"], "7", 380, 5, None);
    send();
    workdir.issue(parties, "C1", 381, 1000, Some("41"));
    send();
    ["41", "C1"].iter().for_each(|number| workdir.discard(number));
    if loses_the_folder {
        fs::rename(dir.path().join("A"), dir.path().join("lost")).unwrap();
        workdir.run(&format!("firm init --dir A --id A --key lost/firm.key {CHARTER}")).unwrap();
        workdir.run("firm recover --dir A").unwrap();
    }
    workdir.issue(TO_A, "44", 380, 900, None);
    held_back(&send()) == [("44", "may_replace")]
}

#[test]
fn a_credit_note_that_has_held_nothing_back_yet_outlasts_a_recovery() {
    assert!(is_held_back_after_a_credit_note(TO_A, false));
    assert!(is_held_back_after_a_credit_note(TO_A, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_refuse_a_book_that_was_made_for_a_run_that_has_closed() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,100.00", "").unwrap();
    let firm = Firm::open(&dir.path().join("A")).unwrap().with_timeout(crate::PATIENCE);
    assert_eq!(firm.account().await.unwrap().book.unwrap().made_for, Some(RunId(1)));
    workdir.clear("A", 1);
    let owner = Owner { tag: firm.id().tag(), key: SecretKey::load(&dir.path().join("A/firm.key")).unwrap() };
    let book =
        |run| SealedBook::seal_for(firm.charter(), &owner, Draft::blank(2, None, 4).unwrap(), Some(run));
    let late = firm.client().save(&book(RunId(1))).await;
    assert!(matches!(late, Err(Error::Refused(Refusal::Late { run: RunId(2) }))));
    assert_eq!(firm.client().save(&book(RunId(2))).await.unwrap().admission.run, RunId(2));
}

/// Invoice 41 may be in a run by a book that the new folder is not shown.
#[test]
fn a_credit_note_counts_in_a_new_folder_that_has_never_seen_its_invoice() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(["C", "A"], "7", 380, 5, None);
    workdir.run("firm send --dir A inbox").unwrap();
    workdir.discard("41");
    workdir.run("firm send --dir A inbox").unwrap();
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir new").unwrap();
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
    workdir.issue(TO_A, "44", 380, 900, None);
    assert_eq!(held_back(&workdir.run("firm send --dir new inbox").unwrap()), [("44", "may_replace")]);
}

/// The office holds invoice 44 back, and is then asked whether its files are as new as the laptop's book.
#[test]
fn saying_that_files_are_up_to_date_answers_for_no_credit_note() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let send = |flags: &str| workdir.run(&format!("firm send --dir A inbox{flags}"));
    workdir.issue(TO_A, "41", 380, 1000, None);
    send("").unwrap();
    workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
    workdir.issue(TO_A, "44", 380, 900, None);
    send("").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir laptop").unwrap();
    workdir.send("laptop", "payable,c,3,1.00", " --add").unwrap();
    workdir.issue(["C", "A"], "7", 380, 5, None);
    assert!(send("").unwrap_err().contains("may undo"));
    assert_eq!(held_back(&send(" --as-stated").unwrap()), [("44", "may_replace")]);
    assert_eq!(held_back(&send(" --as-stated").unwrap()), []);
}

/// The laptop judges the credit note in a sending that fails, and only then hears of invoice 41.
#[test]
fn a_credit_note_that_seemed_harmless_is_judged_again_after_a_book_from_elsewhere() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { max_book_slots: 64, ..Limits::default() }, &["A"]);
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
    let too_many: String = (0..100).map(|number| format!("payable,c,{number},1.00\n")).collect();
    workdir.send("laptop", &too_many, " inbox").unwrap_err();
    assert_eq!(workdir.error_of("firm send --dir laptop"), "over_quota");
    workdir.discard("C1");
    workdir.run("firm send --dir A inbox").unwrap();
    workdir.run("firm recover --dir laptop").unwrap();
    workdir.discard("41");
    workdir.issue(TO_A, "44", 380, 900, None);
    assert_eq!(held_back(&workdir.run("firm send --dir laptop inbox").unwrap()), [("44", "may_replace")]);
}

#[test]
fn a_credit_note_counts_although_it_has_the_buyer_as_its_seller() {
    assert!(is_held_back_after_a_credit_note(TO_B, false));
}

#[test]
fn a_credit_note_with_its_parties_swapped_keeps_its_invoice_out_of_the_book() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(["C", "A"], "7", 380, 5, None);
    workdir.run("firm send --dir A inbox").unwrap();
    workdir.issue(TO_B, "C1", 381, 1000, Some("41"));
    assert_eq!(workdir.run("firm check --dir A inbox").unwrap()["payables"]["count"], 1);
    workdir.run("firm send --dir A --add inbox/C1.xml").unwrap();
    assert_eq!(Firm::open(&dir.path().join("A")).unwrap().invoices().unwrap().len(), 1);
}

/// Each refusal takes its own answer, and the second does not bring the first back.
#[test]
fn a_person_gets_past_a_newer_book_and_a_doubt_about_the_run_in_turn() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir laptop").unwrap();
    workdir.send("laptop", "payable,c,3,1.00", " --add").unwrap();
    let send = || workdir.send("A", "payable,b,1,70.00", " --booked-through 0 --as-stated");
    assert!(send().unwrap_err().contains("may undo"));
    assert!(send().unwrap_err().contains("booked already"));
    assert_eq!(held_back(&send().unwrap()), []);
}

/// 500.00 is set off each way. Nobody books that, and A pays the rest of its bill while B pays all of its own. The
/// accounts are then just what they would be if both had booked.
#[test]
fn watch_does_not_take_a_payment_for_a_booked_setoff() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    let both = |a_owes: &str, b_owes: &str| {
        [("A", "payable,b", "receivable,b"), ("B", "receivable,a", "payable,a")].map(|(firm, one, other)| {
            let rows = format!("side,counterparty,number,amount\n{one},{a_owes}\n{other},{b_owes}");
            fs::write(dir.path().join("open.csv"), rows).unwrap();
            workdir.watch(firm, "open.csv").remove(0)
        })
    };
    both("1,1000.00", "2,500.00");
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 50_000);
    let saved = both("1,500.00", "3,800.00");
    assert_eq!(workdir.clear("A", 2)["setoff_cents"], 0);
    let code = |saved: &Value, number| {
        let mut held_back = saved["held_back"].as_array().unwrap().iter();
        held_back.find(|it| it["invoice"]["number"] == number).unwrap()["code"].clone()
    };
    assert_eq!(saved.each_ref().map(|it| code(it, "1")), ["looks_booked"; 2]);

    // Invoice 3 may be invoice 2 under a new number, until a person says that the setoff on that is booked.
    assert_eq!(saved.each_ref().map(|it| code(it, "3")), ["may_bill_anew"; 2]);
    let sent = workdir.run("firm send --dir B open.csv --booked-through 1").unwrap();
    assert_eq!(sent["held_back"], json!([]));

    // Confirming the amounts answers for no new number of which nobody has been asked.
    assert_eq!(workdir.run("firm send --dir A").unwrap()["held_back"], saved[0]["held_back"]);
    for unasked in [&[("4", "may_bill_anew")][..], &[]] {
        let rows = "payable,b,1,500.00\nreceivable,b,3,800.00\nreceivable,b,4,500.00";
        assert_eq!(held_back(&workdir.send("A", rows, " --booked-through 0 --as-stated").unwrap()), unasked);
    }
}

/// Once the book is saved, the new amount of invoice 1 in it speaks for invoice 2.
#[test]
fn a_sending_names_all_that_its_book_holds_back() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);
    workdir.send("A", "payable,b,1,70.00", " --add --booked-through 1").unwrap();
    let sent = workdir.send("A", "payable,b,1,60.00\nreceivable,b,2,5.00", " --booked-through 1").unwrap();
    assert_eq!(held_back(&sent), [("2", "was_in_doubt")]);
    assert_eq!(Firm::open(&dir.path().join("A")).unwrap().open_invoices().unwrap().len(), 1);
    assert_eq!(held_back(&workdir.run("firm send --dir A").unwrap()), []);
}

/// A withdrawal must not wait for those files, and its book must not pass for the firm's last word.
#[test]
fn an_edit_says_that_its_book_lacks_files_whose_sending_was_cut_short() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    let note = json!({"is_whole_book": true, "additions": {}});
    fs::write(dir.path().join("A/unlisted.json"), note.to_string()).unwrap();
    let sent = workdir.run("firm withdraw --dir A --counterparty b --number 1").unwrap();
    assert_eq!((&sent["withdrawn"], &sent["has_unsaved_changes"]), (&json!(1), &json!(true)));
    assert_eq!(workdir.send("A", "receivable,b,2,5.00", "").unwrap()["has_unsaved_changes"], false);
}

/// The first sending is saved, but what it has held back reaches nobody.
#[test]
fn repeating_a_sending_that_failed_confirms_nothing_that_it_has_not_shown() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    workdir.issue(["C", "A"], "41", 380, 1000, None);
    workdir.run("firm send --dir A --add inbox").unwrap();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);

    // Invoice 2 is entered anew as 9, and 41 is credited and issued anew as 44.
    workdir.issue(["C", "A"], "C1", 381, 1000, Some("41"));
    workdir.issue(["C", "A"], "44", 380, 900, None);
    let rows = "side,counterparty,number,amount\npayable,b,1,90.00\nreceivable,b,9,30.00";
    fs::write(dir.path().join("open.csv"), rows).unwrap();
    let line = "firm send --dir A open.csv inbox --booked-through 0 --as-stated";
    let full = || fs::File::create("/dev/full").unwrap();
    let mut unseen = std::process::Command::new(crate::BINARY);
    unseen.arg("--json").args(line.split(' ')).current_dir(dir.path()).stdout(full()).stderr(full());
    assert!(!unseen.status().unwrap().success());
    assert_eq!(
        held_back(&workdir.run(line).unwrap()),
        [("44", "may_replace"), ("1", "unconfirmed"), ("9", "may_bill_anew")]
    );
    assert_eq!(held_back(&workdir.run(line).unwrap()), []);
}

/// Invoice 9 goes ahead beside invoice 2, and then turns out to take its place.
#[test]
fn confirming_an_amount_answers_for_no_number_that_has_merely_been_sent() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);
    assert_eq!(held_back(&workdir.send("A", "receivable,b,9,30.00", " --add").unwrap()), []);
    let rows = "payable,b,1,90.00\nreceivable,b,9,30.00";
    let sent = workdir.send("A", rows, " --booked-through 0 --as-stated").unwrap();
    assert_eq!(held_back(&sent), [("1", "unconfirmed"), ("9", "may_bill_anew")]);
}

/// No credit note or correction stays in the inbox, and no invoice that they take back was ever set off.
#[test]
fn a_credited_or_corrected_einvoice_does_not_come_back_unasked() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let set_aside = |number: &str| {
        fs::rename(dir.path().join(format!("inbox/{number}.xml")), dir.path().join("aside.xml")).unwrap()
    };
    let issue = |number| workdir.issue(TO_A, number, 380, 1000, None);
    ["41", "42", "43"].into_iter().for_each(issue);
    workdir.issue(["C", "A"], "7", 380, 5, None);
    workdir.watch("A", "inbox");
    for (number, code, names) in [("C1", 381, Some("41")), ("42", 384, None)] {
        workdir.issue(TO_A, number, code, 900, names);
        set_aside(number);
        workdir.run("firm send --dir A --add aside.xml").unwrap();
    }
    // This correction lies beside the invoice whose number it has.
    workdir.issue(TO_A, "43", 384, 900, None);
    set_aside("43");
    ["42", "43"].into_iter().for_each(issue);
    workdir.watch("A", "inbox aside.xml");
    assert_eq!(Firm::open(&dir.path().join("A")).unwrap().invoices().unwrap().len(), 1);
    assert_eq!(workdir.clear("A", 1)["open_cents"], 500);

    assert_eq!(held_back(&workdir.watch("A", "inbox")[0]), [("43", "may_replace")]);
    let mut sent = workdir.run("firm send --dir A inbox").unwrap();
    sent["held_back"].as_array_mut().unwrap().sort_by_key(|it| it["invoice"]["number"].to_string());
    assert_eq!(held_back(&sent), ["41", "42", "43"].map(|number| (number, "may_replace")));
    for flags in [" --as-stated", ""] {
        assert_eq!(held_back(&workdir.run(&format!("firm send --dir A inbox{flags}")).unwrap()), []);
    }
}

/// Invoice 2 shows that run 1 is not booked, so the new amount of invoice 1 would pass for a payment.
#[test]
fn a_number_that_was_partly_set_off_is_held_back_under_another_date() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    let send = |first: &str| {
        let rows =
            format!("side,counterparty,number,amount,issued\npayable,b,1,{first}\nreceivable,b,2,30.00,");
        fs::write(dir.path().join("open.csv"), rows).unwrap();
        workdir.run("firm send --dir A open.csv --booked-through 0").unwrap()
    };
    workdir.send_a_circle();
    send("100.00,2026-01-01");
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);
    for first in ["50.00,2027-01-01", "100.00,2027-01-01"] {
        assert_eq!(held_back(&send(first)), [("1", "redated")]);
    }
}

#[test]
fn an_einvoice_is_not_doubted_because_one_that_was_set_off_in_full_is_gone() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.issue(TO_A, "41", 380, 5000, None);
    workdir.issue(TO_B, "7", 380, 1000, None);
    workdir.watch_the_inbox();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 100_000);
    workdir.discard("7");
    assert!(workdir.watch_the_inbox().is_empty());
}

#[test]
fn watch_keeps_a_confirmation_until_the_amount_changes() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);
    for flags in [" --booked-through 0", " --booked-through 0 --as-stated"] {
        workdir.send("A", "payable,b,1,100.00", flags).unwrap();
    }
    for (amount, asked) in [("100.00", &[][..]), ("90.00", &[("1", "unconfirmed")])] {
        let rows = format!("side,counterparty,number,amount\npayable,b,1,{amount}");
        fs::write(dir.path().join("open.csv"), rows).unwrap();
        assert_eq!(held_back(&workdir.watch("A", "open.csv")[0]), asked);
    }
}

#[test]
fn a_run_that_is_refused_as_not_published_does_not_stay_on_the_list() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.send("A", "payable,b,1,100.00\npayable,b,2,5.00", "").unwrap();
    assert_eq!(workdir.error_of("firm send --dir A open.csv --booked-through 1"), "not_published");
    workdir.run("firm withdraw --dir A --counterparty b --number 2").unwrap();
}

#[test]
fn a_confirmation_answers_for_no_credit_note_that_came_after_the_question() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let send = |flags: &str| workdir.run(&format!("firm send --dir A inbox{flags}")).unwrap();
    workdir.issue(TO_A, "41", 380, 10, None);
    workdir.issue(TO_A, "50", 380, 1000, None);
    send("");
    workdir.issue(TO_A, "C1", 381, 10, Some("41"));
    assert_eq!(held_back(&send("")), [("50", "may_replace")]);

    workdir.issue(TO_A, "C2", 381, 1000, Some("50"));
    workdir.issue(TO_A, "51", 380, 1000, None);
    assert_eq!(held_back(&send(" --as-stated")), [("51", "may_replace")]);
    assert_eq!(held_back(&send(" --as-stated")), []);
}

/// Invoice 41 is set off in full, cancelled, and added to invoice 42, which has a setoff of its own.
#[test]
fn confirming_an_amount_that_has_grown_does_not_say_that_its_debt_is_new() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send("A", "payable,b,41,100.00\npayable,b,42,100.00\nreceivable,b,7,200.00", "").unwrap();
    workdir.send("B", "receivable,a,41,100.00\nreceivable,a,42,100.00\npayable,a,7,200.00", "").unwrap();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 20_000);
    let rows = "payable,b,42,200.00\nreceivable,b,7,200.00";
    let send = || workdir.send("A", rows, " --booked-through 0 --as-stated").unwrap();
    assert_eq!(held_back(&send()), [("42", "may_bill_anew"), ("42", "reused"), ("7", "unconfirmed")]);
    assert_eq!(held_back(&send()), []);
}

#[test]
fn a_credited_einvoice_does_not_come_back_from_a_new_folder() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(["C", "A"], "7", 380, 5, None);
    workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
    workdir.run("firm send --dir A inbox").unwrap();
    workdir.discard("C1");
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    let send = |folder| workdir.run(&format!("firm send --dir {folder} inbox")).unwrap();
    assert_eq!(held_back(&send("A")), [("41", "may_replace")]);

    workdir.discard("41");
    send("A");
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.run("firm recover --dir new").unwrap();
    assert_eq!(held_back(&send("new")), [("41", "may_replace")]);
}

/// As above, but the files were listed by a sending that reached no server.
#[test]
fn confirming_a_list_that_was_never_sent_does_not_say_that_its_debt_is_new() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { usual_slots_a_side: 0, ..Limits::default() }, &["A", "B"]);
    workdir.send("A", "payable,b,41,100.00\npayable,b,42,100.00\nreceivable,b,7,200.00", "").unwrap();
    workdir.send("B", "receivable,a,41,100.00\nreceivable,a,42,100.00\npayable,a,7,200.00", "").unwrap();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 20_000);
    let firm = Firm::open(&dir.path().join("A")).unwrap();
    let mut list = firm.invoices().unwrap();
    list.retain(|it| it.invoice.number != "41");
    list.iter_mut().for_each(|it| it.invoice.amount_cents = 20_000);
    firm.replace_list(list).unwrap();
    let sent = workdir.run("firm send --dir A --as-stated").unwrap();
    assert_eq!(held_back(&sent), [("42", "may_bill_anew"), ("42", "reused"), ("7", "unconfirmed")]);
    assert_eq!(held_back(&workdir.run("firm send --dir A --as-stated").unwrap()), []);
}

/// Invoice 42 is back at its amount from before run 1, and invoice 41 has left with a setoff that is not booked.
#[test]
fn the_question_whether_a_debt_is_new_hides_no_doubt_about_its_amount() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits { usual_slots_a_side: 0, ..Limits::default() }, &["A", "B"]);
    workdir.send("A", "payable,b,42,1000.00\nreceivable,b,7,300.00", "").unwrap();
    workdir.send("B", "receivable,a,42,1000.00\npayable,a,7,300.00", "").unwrap();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 30_000);
    let send = |rows, flags| workdir.send("A", rows, &format!(" --booked-through 1{flags}")).unwrap();
    send("payable,b,41,100.00\npayable,b,42,700.00\nreceivable,b,8,100.00", "");
    workdir.send("B", "receivable,a,41,100.00\npayable,a,8,100.00", " --booked-through 1").unwrap();
    assert_eq!(workdir.clear("A", 2)["setoff_cents"], 10_000);
    // An answer that comes before the questions, or with another amount, confirms neither.
    let both = [("42", "may_bill_anew"), ("42", "looks_unbooked")];
    assert_eq!(held_back(&send("payable,b,42,1000.00", " --as-stated")), both);
    assert_eq!(held_back(&send("payable,b,42,1100.00", " --as-stated")), [both[0]]);
    assert_eq!(held_back(&send("payable,b,42,1000.00", " --as-stated")), both);
    assert_eq!(held_back(&send("payable,b,42,1000.00", " --as-stated")), []);
}

/// A person is asked about an amount. Before the answer, invoice 2 is entered anew as 9, and `watch` sends that.
#[test]
fn a_confirmation_answers_for_nothing_that_only_watch_has_named() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);
    let sent = workdir.send("A", "payable,b,1,90.00\nreceivable,b,2,25.00", " --booked-through 0").unwrap();
    assert_eq!(held_back(&sent), [("1", "unconfirmed"), ("2", "reused")]);

    let rows = "side,counterparty,number,amount\npayable,b,1,90.00\nreceivable,b,9,25.00";
    fs::write(dir.path().join("open.csv"), rows).unwrap();
    assert!(held_back(&workdir.watch("A", "open.csv")[0]).contains(&("9", "may_bill_anew")));
    let confirm = || workdir.run("firm send --dir A open.csv --booked-through 0 --as-stated").unwrap();
    assert_eq!(held_back(&confirm()), [("9", "may_bill_anew")]);
    assert_eq!(held_back(&confirm()), []);
}

/// The question is about credit note C1. Only the laptop sees C2, which takes back the debt that 51 bills again.
#[test]
fn a_confirmation_answers_for_no_credit_note_that_another_computer_has_seen_since_the_question() {
    for recovers in [true, false] {
        let dir = tempfile::tempdir().unwrap();
        let workdir = Workdir(dir.path());
        let _cluster = workdir.found(Limits::default(), &["A"]);
        let send = |words: &str| workdir.run(&format!("firm send inbox --dir {words}"));
        ["41", "50", "60"].iter().for_each(|number| workdir.issue(TO_A, number, 380, 1000, None));
        send("A").unwrap();
        workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
        assert_eq!(held_back(&send("A").unwrap()).len(), 2);

        workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
        workdir.run("firm recover --dir laptop").unwrap();
        workdir.issue(TO_A, "C2", 381, 1000, Some("50"));
        send("laptop").unwrap();
        ["50", "C2"].iter().for_each(|number| workdir.discard(number));
        workdir.issue(TO_A, "51", 380, 1000, None);
        if recovers {
            workdir.run("firm recover --dir A").unwrap();
        }
        let sent = send("A --as-stated").or_else(|_| send("A --as-stated")).unwrap();
        assert!(held_back(&sent).contains(&("51", "may_replace")), "after `recover`: {recovers}");
        assert_eq!(held_back(&send("A --as-stated").unwrap()), []);
    }
}

/// The seller has a second VAT id, and only its credit note gives that. The inbox holds one file at a time.
#[test]
fn a_credit_note_under_the_sellers_other_vat_id_holds_back_what_may_replace() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let add = |seller, name, number, code, names, flags| {
        workdir.issue([seller, "A"], number, code, 1000, names);
        let path = dir.path().join(format!("inbox/{number}.xml"));
        let name =
            format!("<PartyLegalEntity><RegistrationName>{name}</RegistrationName></PartyLegalEntity>");
        let named = fs::read_to_string(&path).unwrap().replacen("</Party>", &(name + "</Party>"), 1);
        fs::write(&path, named).unwrap();
        let sent = workdir.run(&format!("firm send --dir A --add inbox{flags}")).unwrap();
        workdir.discard(number);
        Vec::from_iter(held_back(&sent).iter().map(|(number, code)| format!("{number} {code}")))
    };
    add("B", "Mill Ltd", "41", 380, None, "");
    // Another supplier's credit note is for its own invoice 41, and a stranger's has nothing in common with any.
    add("C", "Forge Ltd", "41", 380, None, "");
    assert!(add("C", "Forge Ltd", "C0", 381, Some("41"), "").is_empty());
    assert!(add("D", "Kiln Ltd", "C0", 381, Some("99"), "").is_empty());

    // The first has the seller's name and the number, the second only the name, and the third only the number.
    for (number, name, names) in
        [("C1", "Mill Ltd", Some("41")), ("C2", "MILL LTD.", None), ("C3", "Mill Austria", Some("41"))]
    {
        add("ATU12345675", name, number, 381, names, "");
        let held_back = add("B", "Mill Ltd", "44", 380, None, "");
        assert_eq!(held_back, ["41 may_replace", "44 may_replace"], "after {number}");
        workdir.run("firm send --dir A --as-stated").unwrap();
        assert!(add("B", "Mill Ltd", "44", 380, None, "").is_empty());
    }
}

/// The invoice, its credit note and the new invoice all come at once, so no book has had any of them.
#[test]
fn a_credit_note_with_a_mistyped_number_holds_back_einvoices_that_were_never_sent() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let send = |flags: &str| workdir.run(&format!("firm send --dir A inbox{flags}")).unwrap();
    // The other supplier's credit note is right, and holds nothing back.
    for (seller, numbers, names) in [("B", ["41", "C1", "44"], "14"), ("C", ["7", "C2", "8"], "7")] {
        workdir.issue([seller, "A"], numbers[0], 380, 1000, None);
        workdir.issue([seller, "A"], numbers[1], 381, 1000, Some(names));
        workdir.issue([seller, "A"], numbers[2], 380, 900, None);
    }
    assert_eq!(held_back(&send("")), [("44", "may_replace"), ("41", "may_replace")]);
    workdir.discard("41");
    assert_eq!(held_back(&send(" --as-stated")), []);
    workdir.issue(TO_A, "45", 380, 1, None);
    assert_eq!(held_back(&send("")), []);
}

/// The credit note is for invoice 41, which was set off. But it names invoice 14, which was paid.
#[test]
#[should_panic(expected = "known bug: a credit note that names the wrong invoice is believed")]
fn a_credit_note_that_names_the_wrong_invoice_holds_back_what_may_replace() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.issue(TO_A, "14", 380, 1000, None);
    workdir.watch("A", "inbox");
    workdir.discard("14");
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(TO_B, "7", 380, 1000, None);
    workdir.watch_the_inbox();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 100_000);
    workdir.issue(TO_A, "C1", 381, 1000, Some("14"));
    workdir.issue(TO_A, "44", 380, 1000, None);
    let is_held_back = held_back(&workdir.watch("A", "inbox")[0]).contains(&("44", "may_replace"));
    assert!(is_held_back, "known bug: a credit note that names the wrong invoice is believed");
}

/// Invoice 41 is corrected to a lower amount, but the correction names "14".
#[test]
fn a_correction_with_a_mistyped_number_holds_back_the_invoice_that_it_may_correct() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.run("firm send --dir A inbox").unwrap();
    let send = || workdir.run("firm send --dir A inbox").unwrap();
    // A chain whose links were all seen holds nothing back, also once their files are gone.
    workdir.issue(TO_A, "30", 380, 50, None);
    workdir.issue(TO_A, "30-K1", 384, 40, Some("30"));
    assert_eq!(held_back(&send()), []);
    ["30", "30-K1"].iter().for_each(|number| workdir.discard(number));
    workdir.issue(TO_A, "30-K2", 384, 30, Some("30-K1"));
    assert_eq!(held_back(&send()), []);

    workdir.issue(TO_A, "41-K", 384, 900, Some("14"));
    workdir.issue(TO_A, "60", 380, 5, None);
    assert_eq!(held_back(&send()), [("41", "may_replace")]);
    assert_eq!(held_back(&send()), [("41", "may_replace")]);
    assert_eq!(held_back(&workdir.run("firm send --dir A --as-stated inbox").unwrap()), []);
    assert_eq!(held_back(&send()), []);
}

/// The same, but 41 was not sent before its correction came.
#[test]
#[should_panic(expected = "known bug: a correction with a mistyped number leaves its invoice offered")]
fn a_correction_with_a_mistyped_number_holds_back_an_invoice_that_was_never_sent() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    workdir.issue(TO_A, "41", 380, 1000, None);
    workdir.issue(TO_A, "41-K", 384, 900, Some("14"));
    let sent = workdir.run("firm send --dir A inbox").unwrap();
    let is_held_back = held_back(&sent).contains(&("41", "may_replace"));
    assert!(is_held_back, "known bug: a correction with a mistyped number leaves its invoice offered");
}

/// Invoice 2 is set off, and entered anew in the accounts as 9. That is credited, and issued anew as an e-invoice.
#[test]
fn a_credit_note_for_an_invoice_that_was_held_back_holds_back_what_may_replace() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);
    let sent = workdir.send("A", "receivable,b,9,30.00", " --booked-through 0").unwrap();
    assert_eq!(held_back(&sent), [("9", "may_bill_anew")]);
    workdir.issue(TO_B, "C1", 381, 30, Some("9"));
    workdir.issue(TO_B, "10", 380, 30, None);
    assert_eq!(held_back(&workdir.run("firm send --dir A inbox").unwrap()), [("10", "may_replace")]);
}

/// The office thinks C2 harmless, and is asked about C1. Only the laptop has sent invoice 50, which C2 takes back.
#[test]
fn a_confirmation_answers_for_no_credit_note_that_is_reopened_after_the_question() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A"]);
    let send = |words: &str| workdir.run(&format!("firm send --dir {words}")).unwrap();
    let issue = |number| workdir.issue(TO_A, number, 380, 1000, None);
    issue("50");
    workdir.issue(TO_A, "C2", 381, 1000, Some("50"));
    workdir.issue(["C", "A"], "7", 380, 5, None);
    workdir.run("firm check --dir A inbox").unwrap();
    workdir.run(&format!("firm init --dir laptop --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.discard("C2");
    issue("41");
    send("laptop inbox");
    workdir.discard("50");
    issue("51");
    workdir.issue(TO_A, "C1", 381, 1000, Some("41"));
    send("laptop inbox");
    ["41", "C1"].iter().for_each(|number| workdir.discard(number));

    // `recover` is killed before it judges the office's credit notes again.
    let path = dir.path().join("A/amendments.json");
    let mut judged = crate::json(&fs::read_to_string(&path).unwrap());
    judged["harmless"] = std::mem::replace(&mut judged["open"], json!([]));
    workdir.run("firm recover --dir A").unwrap();
    fs::write(&path, judged.to_string()).unwrap();
    assert_eq!(held_back(&send("A")), [("51", "may_replace")]);
    workdir.issue(["D", "A"], "C3", 381, 1, Some("1"));
    assert_eq!(held_back(&send("A inbox --as-stated")), [("51", "may_replace")]);
    assert_eq!(held_back(&send("A inbox --as-stated")), []);
}

/// Invoice 2 is set off in full and merged into invoice 9, of which just as much is paid before the next export.
#[test]
fn a_payment_does_not_hide_a_debt_that_is_merged_into_its_invoice() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = workdir.found(Limits::default(), &["A", "B"]);
    workdir.send_a_circle();
    workdir.send("A", "receivable,b,9,50.00", " --add").unwrap();
    assert_eq!(workdir.clear("A", 1)["setoff_cents"], 3_000);
    let sent = workdir.send("A", "payable,b,1,100.00\nreceivable,b,9,50.00", " --booked-through 0").unwrap();
    assert!(held_back(&sent).contains(&("9", "may_bill_anew")));
}
