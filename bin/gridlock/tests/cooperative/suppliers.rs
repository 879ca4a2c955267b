//! What other firms can do with the files that they send to a firm.

use std::fs;

use gridlock_firm::page::{Call, Program};
use gridlock_protocol::Limits;
use serde_json::json;

use crate::firm::{CHARTER, Workdir};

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
