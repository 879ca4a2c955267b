//! Whom to invite.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use gridlock_in_process::Conduct;
use serde_json::{Value, json};

use crate::desk::Desk;

/// B is a member. The hotel and the mill have no id.
const EXPORT: &str = "side,counterparty,name,number,amount
payable,B,,1,5000.00
receivable,B,,2,100.00
payable,D,Dairy,3,900.00
receivable,D,Dairy,4,700.00
receivable,D,Dairy,C1,-400.00
payable,,Eifel Mill,5,400.00
receivable,,eifel mill,6,450.00
payable,,Hotel,7,2000.00
";

fn figures(report: &Value) -> Value {
    let partners = report["partners"].as_array().unwrap().iter();
    partners.map(|it| json!([it["name"], it["direct_cents"], it["at_most_cents"]])).collect()
}

#[test]
fn partners_that_are_no_members_are_ranked_by_what_could_be_set_off() {
    let a = Desk::with_a_list_of_members();
    a.write("open.csv", EXPORT);
    a.run("contact Hotel --not-a-member");
    a.run("send open.csv --despite-errors");
    let expected = json!([["Eifel Mill", 40_000, 85_000], ["Dairy", 30_000, 115_000], ["Hotel", 0, 85_000]]);
    assert_eq!(figures(&a.run("invite open.csv")), expected);
    assert_eq!(a.run("invite open.csv --top 1")["more_partners"], 2);
    assert_eq!(a.run("invite")["partners"][0]["id"], "D", "the book has only partners with an id");
    assert_eq!(a.run("contact"), json!({"Hotel": null}), "no stand-in is remembered");
}

#[test]
fn without_a_list_a_setoff_shows_that_a_partner_is_a_member() {
    let a = Desk::new();
    a.send("1=10 >C/2=10 D/3=5");
    let ranked = || a.run("invite")["partners"].as_array().unwrap().len();
    assert_eq!(ranked(), 3);
    a.night("1=4 >C/2=4");
    a.run("status");
    assert_eq!((ranked(), &a.run("invite")["partners"][0]["id"]), (1, &json!("D")));
}

#[test]
fn an_invitation_tells_a_partner_of_no_debt_but_its_own() {
    let a = Desk::new();
    a.write("open.csv", EXPORT);
    a.run("invite open.csv --to hotel --out letter.txt");
    let letter = a.read("letter.txt");
    assert!(letter.starts_with("Dear Hotel,") && letter.contains("we owe you EUR 2,000.00"), "{letter}");
    assert_eq!(letter.matches("EUR").count(), 1);
    assert_eq!(a.error_of("invite open.csv --to Nobody"), "no_firm");
}

#[test]
fn it_calls_no_server_and_needs_no_folder() {
    static CALLS: AtomicUsize = AtomicUsize::new(0);
    let a = Desk::new();
    a.send("D/1=1");
    a.write("open.csv", EXPORT);
    a.cooperative.faults().conduct.fill(Conduct::Liar(|answer| {
        CALLS.fetch_add(1, Relaxed);
        answer
    }));
    a.run("invite");
    a.run("invite open.csv --to Dairy");
    assert_eq!(CALLS.load(Relaxed), 0);
    a.run("status");
    assert!(CALLS.load(Relaxed) > 0);

    std::fs::remove_dir_all(a.folder()).unwrap();
    let report = a.run("invite open.csv");
    assert_eq!((&report["knows_the_members"], &report["partners"][2]["id"]), (&json!(false), &json!("B")));
    assert!(!a.folder().exists());
    a.write("bad.csv", "a,b\n1,2");
    assert_eq!(a.error_of("invite bad.csv"), "findings");
}
