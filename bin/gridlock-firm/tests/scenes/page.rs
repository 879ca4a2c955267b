//! The program behind the page.

use std::time::Duration;

use gridlock_client::Host;
use gridlock_firm::page::{Call, Program};
use gridlock_fixtures::bill;
use gridlock_in_process::Conduct::{Honest, Liar, Mute};
use gridlock_protocol::{Refusal, Response};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{desk::Desk, lapses::Lapse};

struct Page {
    runtime: Runtime,
    program: Program,
}

impl Page {
    fn of(a: &Desk) -> Self {
        Self {
            runtime: Runtime::new().unwrap(),
            program: Program::open_on(a.cooperative.host(), a.folder()).unwrap(),
        }
    }

    fn call(&self, method: &str, path: &str, name: &str, body: impl ToString) -> Value {
        let call = Call { method, path, name: name.into(), body: body.to_string().into() };
        self.runtime.block_on(self.program.answer(call)).unwrap()
    }

    fn get(&self, path: &str) -> Value {
        self.call("GET", path, "", "")
    }

    /// Starts a sending, and gives its progress once it has ended.
    fn post(&self, path: &str, body: Value) -> Value {
        self.call("POST", path, "", body);
        self.outcome()
    }

    fn outcome(&self) -> Value {
        let pause = |_: &_| std::thread::sleep(Duration::from_millis(5));
        (0..).inspect(pause).map(|_| self.get("progress")).find(|it| !it["outcome"].is_null()).unwrap()
    }

    fn send(&self) -> Value {
        let revision = self.get("review")["revision"].take();
        self.post("send", json!({"revision": revision, "despite_errors": false, "hide_partners": false}))
    }

    /// Drops a file of the scene's on the page, with its time.
    fn drop_in(&self, a: &Desk, name: &str) {
        self.call("PUT", "file", name, a.read(name));
        let written =
            jiff::Timestamp::try_from(a.path(name).metadata().unwrap().modified().unwrap()).unwrap();
        assert!(written <= a.cooperative.now());
        self.call("POST", "written", name, written.as_millisecond());
    }
}

#[test]
fn no_document_from_a_supplier_changes_the_contacts() {
    let a = Desk::new();
    // The supplier B calls itself the mill, which has no invoice in the book.
    a.write("bill.xml", &bill("B", "Mill", "1"));
    a.run("send bill.xml");
    let heir = a.another("new");
    assert_eq!((&heir.run("recover")["invoices"], heir.run("contact")), (&json!(1), json!({})));

    a.run("contact Mill M");
    let page = Page::of(&a);
    let list = "VatId,Name\nB,Mill\nB,Dairy\n";
    for name in ["invoice.pdf", "invoice.csv", "invoice.txt", "contacts.xlsx"] {
        page.call("PUT", "file", name, list);
    }
    assert_eq!(a.run("contact"), json!({"Mill": "M"}));
    assert_eq!(page.call("PUT", "contacts", "contacts.csv", list)["contacts"], 2);
    assert_eq!(a.run("contact"), json!({"Mill": "B", "Dairy": "B"}));
}

/// A file that has left the firm's folder is a bill that was paid.
#[test]
fn the_page_keeps_no_file_of_an_earlier_sending_or_of_a_folder_that_is_dropped_again() {
    let a = Desk::new();
    let page = Page::of(&a);
    let add = |name: &str| page.call("PUT", "file", name, bill("B", "B", name));
    let names = || {
        Vec::from_iter(page.get("review")["files"].as_array().unwrap().iter().map(|it| it["name"].clone()))
    };

    _ = ["in/1.xml", "in/2.xml"].map(add);
    page.send();
    assert_eq!(names(), ["in/1.xml", "in/2.xml"]);
    _ = ["in/2.xml", "inbox/3.xml"].map(add);
    assert_eq!(names(), ["in/2.xml", "inbox/3.xml"]);
    assert_eq!(page.get("review")["changes"]["dropped"]["first"][0]["number"], "in/1.xml");

    page.call("DELETE", "folder", "in", "");
    assert_eq!(names(), ["inbox/3.xml"]);
}

#[test]
fn the_page_does_not_send_an_expired_list_again_after_an_edit() {
    for lapse in Lapse::ALL {
        let a = lapse.desk();
        a.send("1=1 2=2");
        lapse.happen(&a);
        a.attempt("withdraw --counterparty B --number 1");
        let page = Page::of(&a);
        assert_eq!(page.get("overview")["is_unsaved"], false);
        page.post("send-again", Value::Null);
        assert_eq!(a.offer(), "");
    }
}

#[test]
fn the_page_refuses_an_old_export_and_keeps_a_withdrawal_until_it_is_confirmed() {
    let a = Desk::new();
    a.export("old.csv", "1=1 2=2 3=3");
    a.send("1=1 2=2");
    let page = Page::of(&a);
    page.drop_in(&a, "old.csv");
    assert_eq!((&page.send()["may_confirm"], &*a.offer()), (&json!(true), "1=1 2=2"));

    let send_afresh = || {
        a.export("open.csv", "1=1 2=2");
        page.drop_in(&a, "open.csv");
        page.send();
        a.offer()
    };
    page.post("withdraw", Value::Null);
    assert_eq!(send_afresh(), "");
    page.post("confirm-listed", page.get("book")["listing"].take());
    assert_eq!(send_afresh(), "");
    page.post("confirm", json!([shown("1"), null]));
    assert_eq!(a.offer(), "1=1");
    assert_eq!(send_afresh(), "1=1");
}

#[test]
fn the_page_sends_an_export_that_has_risen_if_it_is_said_to_be_up_to_date() {
    for (as_stated, offer) in [(false, ""), (true, "1=5")] {
        let a = Desk::new();
        a.send("1=1");
        a.export("open.csv", "1=5");
        let page = Page::of(&a);
        page.drop_in(&a, "open.csv");
        page.call("POST", "stated", "", as_stated);
        let revision = page.get("review")["revision"].take();
        let order = json!({"revision": revision, "despite_errors": false, "hide_partners": false, "as_stated": as_stated});
        assert!(page.post("send", order)["outcome"]["failed"].is_null());
        assert_eq!(a.offer(), offer);
    }
}

#[test]
fn the_page_confirms_no_amount_that_it_has_not_shown() {
    let a = Desk::new();
    a.send("1=1 2=2");
    a.run("withdraw --all");
    let page = Page::of(&a);
    let call = Call {
        method: "POST",
        path: "confirm",
        name: String::new(),
        body: json!([shown("2"), null]).to_string().into(),
    };
    assert!(page.runtime.block_on(page.program.answer(call)).unwrap_err().contains("has just changed"));
    assert_eq!(a.offer(), "");
}

/// The bill of B's that the page shows under this number.
fn shown(number: &str) -> Value {
    json!({"side": "Payable", "counterparty": "B", "number": number, "amount_cents": 100, "name": "", "issued": "", "due": ""})
}

#[test]
fn an_edit_finds_its_invoice_under_another_spelling_or_says_that_it_has_not() {
    let a = Desk::new();
    a.send("1=1 2=2");
    let page = Page::of(&a);
    for (path, body) in [("withdraw", shown("3")), ("pay-day", json!([shown("3"), null]))] {
        assert!(page.post(path, body)["outcome"]["failed"].is_string(), "{path}");
    }
    assert_eq!(page.get("overview")["is_unsaved"], false);
    page.post("withdraw", shown("INV-001"));
    assert_eq!(a.offer(), "2=2");
}

#[test]
fn files_that_are_still_on_the_page_do_not_undo_a_withdrawal() {
    let a = Desk::new();
    a.export("open.csv", "1=1 2=2");
    let page = Page::of(&a);
    page.drop_in(&a, "open.csv");
    page.send();
    page.post("withdraw", shown("1"));
    page.send();
    assert_eq!(a.offer(), "2=2");
}

#[test]
fn no_change_is_forgotten_with_a_tab_that_is_closed_while_it_waits_for_the_servers() {
    for is_a_withdrawal in [true, false] {
        let a = Desk::new();
        a.send("1=1 2=2");
        a.export("open.csv", "2=2");
        let page = Page::of(&a);
        page.drop_in(&a, "open.csv");
        let revision = page.get("review")["revision"].take();
        let order = json!({"revision": revision, "despite_errors": false, "hide_partners": false});
        let (path, body) = if is_a_withdrawal { ("withdraw", shown("1")) } else { ("send", order) };
        a.cooperative.faults().conduct.fill(Mute);
        page.call("POST", path, "", body);
        drop(page);
        a.cooperative.faults().conduct.fill(Honest);
        let page = Page::of(&a);
        assert_eq!((&page.get("overview")["is_unsaved"], &*a.offer()), (&json!(true), "1=1 2=2"));
        page.post("send-again", Value::Null);
        assert_eq!(a.offer(), "2=2", "{path}");
    }
}

#[test]
fn a_run_in_doubt_is_shown_until_a_person_says_what_is_booked() {
    let a = Desk::new();
    a.watch_export("1=100 >2=100 C/3=1");
    a.night("1=100 >2=100");
    a.watch_export("C/3=1");
    let page = Page::of(&a);
    assert!(page.get("overview")["trouble"].as_str().unwrap().contains("whether run 1 is booked"));
    a.send_booked(1, "C/3=1");
    assert_eq!(page.get("overview")["trouble"], Value::Null);
}

#[test]
fn a_reopened_page_sends_a_withdrawal_from_the_books_that_are_left_for_a_person() {
    let a = Desk::under_version(2);
    a.send("1=1 2=2");
    (0..90).for_each(|_| drop(a.run("send")));
    a.cooperative.faults().conduct.fill(Mute);
    Page::of(&a).call("POST", "withdraw", "", shown("1"));
    a.cooperative.faults().conduct.fill(Honest);
    let page = Page::of(&a);
    assert_eq!(page.get("overview")["is_unsaved"], true);
    assert_ne!(page.call("POST", "send-unasked", "", ""), false);
    page.outcome();
    assert_eq!(a.offer(), "2=2");
}

#[test]
fn a_refused_export_is_not_called_saved_once_a_later_change_is() {
    let a = Desk::new();
    a.export("old.csv", "1=1 2=2 3=3");
    a.send("1=1 2=2");
    let page = Page::of(&a);
    page.drop_in(&a, "old.csv");
    let revision = page.get("review")["revision"].take();
    a.cooperative.faults().holds_the_next_book = true;
    page.call(
        "POST",
        "send",
        "",
        json!({"revision": revision, "despite_errors": false, "hide_partners": false}),
    );
    while a.cooperative.faults().held.is_none() {
        std::thread::sleep(Duration::from_millis(1));
    }
    page.call("POST", "withdraw", "", shown("1"));
    a.cooperative.faults().conduct.fill(Liar(|response| match response {
        Response::Account(_) => Refusal::Malformed.into(),
        other => other,
    }));
    a.cooperative.faults().held = None;
    assert_eq!(page.outcome()["is_stuck"], true);
    a.cooperative.faults().conduct.fill(Honest);
    let outcome = page.post("send-unasked", Value::Null)["outcome"].take();
    assert!(outcome["failed"].as_str().is_some_and(|it| it.starts_with("old.csv is older")), "{outcome}");
    assert_eq!(a.offer(), "2=2");
}

#[test]
fn a_payment_is_weighed_against_a_setoff_that_was_fetched_after_its_review() {
    for (amount, text) in [(100, "20001"), (70, "Thank you")] {
        let outcome = |is_fetched_first: bool| {
            let a = Desk::new().with_a_sale();
            a.issue("20001=100 20002=90");
            a.run("send inbox");
            let page = Page::of(&a);
            a.write(
                "bank.xml",
                &format!(
                    "<Document><BkToCstmrStmt><Stmt><Ntry><Amt Ccy='EUR'>{amount}</Amt><CdtDbtInd>DBIT</CdtDbtInd>\
                     <NtryDtls><TxDtls><RltdPties><Cdtr><Nm>B</Nm></Cdtr></RltdPties></TxDtls></NtryDtls>\
                     <AddtlNtryInf>{text}</AddtlNtryInf></Ntry></Stmt></BkToCstmrStmt></Document>"
                ),
            );
            for name in ["inbox/20001.xml", "inbox/20002.xml", "bank.xml"] {
                page.drop_in(&a, name);
            }
            if !is_fetched_first {
                page.get("review");
            }
            a.night("20001=30");
            page.get("overview");
            page.send();
            (a.bills(), page.get("book")["reasons"].take(), a.run("status")["refunds"].take())
        };
        assert_eq!(outcome(false), outcome(true), "{amount} for {text}");
    }
}

#[test]
fn a_pay_day_on_the_page_leaves_that_of_the_other_side_alone() {
    let a = Desk::new();
    a.send(">1=1");
    a.attempt(&format!("pay-day --counterparty B --number 1 --side payable {}", a.date(2)));
    let mut sale = shown("1");
    sale["side"] = "Receivable".into();
    let page = Page::of(&a);
    page.post("pay-day", json!([sale, a.date(25)]));
    a.send("1=1 >1=1");
    assert_eq!(a.run("status")["outlook"]["dropped_out"], 1);
}

#[test]
fn the_bar_tells_of_a_restore_until_that_is_read() {
    let a = Desk::new();
    a.send("1=10 >2=10");
    let backup = a.cooperative.back_up();
    a.send("1=4 >2=4");
    a.night("1=4 >2=4");
    let page = Page::of(&a);
    assert_eq!(page.get("overview")["statements"][0]["setoff"], "4.00");
    a.cooperative.restore(&backup);
    a.close();
    page.get("overview");
    let mut shown = page.get("overview");
    assert_eq!((&shown["book"], &shown["is_restored"]), (&Value::Null, &json!(true)));
    assert!(shown["news"][0]["message"].as_str().unwrap().contains("old copies"));

    page.call("POST", "read", "", shown["news"][0]["news"].take());
    a.publish("1=10 >2=10");
    let shown = page.get("overview");
    assert_eq!((&shown["statements"][0]["setoff"], &shown["is_unsaved"]), (&json!("10.00"), &json!(true)));
    assert!(shown["news"][0]["message"].as_str().unwrap().contains("computed again"));
}

#[test]
fn nothing_is_paid_while_files_on_the_page_are_not_sent() {
    let a = Desk::new();
    a.send("1=250 2=99");
    let page = Page::of(&a);
    a.export("new.csv", "2=49");
    page.drop_in(&a, "new.csv");
    let run = json!({"due_by": a.date(0), "is_csv": true, "new_accounts": []}).to_string();
    let invoice = json!({"invoice": a.run("check open.csv")["invoices"][0]}).to_string();
    for (path, name, body) in [("payment-run", run.clone(), String::new()), ("pay", String::new(), invoice)] {
        let call = Call { method: "POST", path, name, body: body.into() };
        assert!(page.runtime.block_on(page.program.answer(call)).unwrap_err().contains("not sent"), "{path}");
    }
    page.send();
    assert!(page.call("POST", "payment-run", &run, "")["file"].as_str().unwrap().contains("49.00"));
}

#[test]
fn a_payment_runs_file_needs_attention_until_it_is_saved_and_a_cancelled_one_is_not() {
    let a = Desk::new();
    a.send("1=100");
    let page = Page::of(&a);
    let ask = |is_csv: bool| {
        let order = json!({"due_by": a.date(0), "is_csv": is_csv, "from": crate::payment_runs::OWN, "new_accounts": []});
        page.call("POST", "payment-run", &order.to_string(), "")
    };
    let is_unpaid = || a.run("status")["attention"].to_string().contains("not_paid");
    assert_eq!(ask(false)["why_no_file"], "No file was made, and what is left out may still be owed.");
    assert_eq!((&ask(true)["payment_run"], is_unpaid()), (&json!(1), true));
    let made = page.get("payment-runs")["made"][0].take();
    assert_eq!([&made["due_by"], &made["sum"]], [&a.date(0), "EUR 100.00"]);
    page.call("POST", "save-payment-run", "", 1);
    assert!(!is_unpaid());
    a.another("laptop").run("pay --cancel 1");
    let call = Call { method: "POST", path: "save-payment-run", name: String::new(), body: "1".into() };
    assert!(page.runtime.block_on(page.program.answer(call)).is_err());
}
