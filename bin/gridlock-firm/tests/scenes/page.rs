//! The program behind the page.

use std::time::Duration;

use gridlock_client::Host;
use gridlock_firm::page::{Call, Program};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{desk::Desk, lapses::Lapse, suppliers::bill};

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
fn the_page_refuses_an_old_export_and_keeps_a_withdrawal_until_it_is_undone() {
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
    page.post("undo", Value::Null);
    assert_eq!(a.offer(), "");
    assert_eq!(send_afresh(), "1=1 2=2");
}
