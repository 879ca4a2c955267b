//! What files say to keep a bill out holds although they are refused, and no refusal costs more than it must.

use std::fs;

use gridlock_client::Host;
use jiff::SignedDuration;

use crate::{desk::Desk, queue::fails, rows::many};

#[test]
fn a_sound_export_takes_its_paid_bill_out_beside_one_that_is_refused() {
    for bills in ["", "C/9=5"] {
        for (hours, sales, offer) in [
            (1, ">7=1000", ">7=1000"),
            (-1, ">7=1000", ">7=1000"),
            (0, ">7=1000 >3=99999999999999", ">7=1000"),
            (0, ">7=1000 >3=abc", ""),
        ] {
            let a = Desk::new();
            a.export("bills.csv", &format!("41=1000 {bills}"));
            a.export("sales.csv", ">7=1000");
            a.watch("bills.csv sales.csv");
            a.export("bills.csv", bills);
            a.cooperative.pass(SignedDuration::from_hours(hours));
            a.export("sales.csv", sales);
            a.cooperative.pass(SignedDuration::from_hours(-hours));
            a.watch("bills.csv sales.csv");
            assert_eq!(a.offer(), format!("{offer} {bills}").trim(), "{hours}, {sales}");
        }
    }
}

#[test]
fn the_last_bill_is_out_although_its_export_did_not_say_what_is_booked() {
    let a = Desk::new();
    a.send("1=10 >2=15");
    a.night("1=10 >2=10");
    a.send_booked(1, "41=1000 >2=5");
    a.export("new.csv", ">2=5");
    assert_eq!(a.error_of("send new.csv"), "say_what_is_booked");
    assert_eq!((&*a.offer(), &a.run("status")["is_saved"]), (">2=5", &false.into()));
    a.run("send open.csv --booked-through 1");
    assert_eq!((&*a.offer(), &a.run("status")["is_saved"]), (">2=5", &true.into()));
}

#[test]
fn a_copy_of_the_earlier_export_does_not_undo_a_refused_one() {
    let a = Desk::new();
    a.watch_export("41=1000 42=5");
    a.watch_export("41=100 42=5 43=abc");
    assert_eq!(a.send("41=1000 42=5")["held_back"][0]["code"], "does_not_add_up");
    a.watch_export("41=100 42=5 43=1");
    assert_eq!(a.offer(), "41=100 42=5 43=1");
}

#[test]
fn the_earlier_due_date_of_a_refused_export_holds() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 60);
    a.learn("C/41");
    let bill = |days| format!("side,counterparty,number,amount,due\npayable,C,41,1000,{}\n", a.date(days));
    a.write("open.csv", &bill(20));
    a.run("send open.csv");
    a.write("new.csv", &(bill(0) + &String::from_iter((0..300).map(|it| format!("receivable,B,{it},1,\n")))));
    assert_eq!(a.error_of("send new.csv"), "over_quota");
    a.run("send open.csv");
    assert_eq!(a.offer(), "");
}

/// Release aeb6ae80 did not put a change's time in its name.
#[test]
fn an_undo_in_an_old_queue_drops_no_export_that_came_after_it() {
    let a = Desk::new();
    a.send("41=1000");
    a.withdraw("41");
    fails(&a, "withdraw --undo --counterparty B --number 41");
    let queue = a.folder().join("queue");
    let old = queue.join("1-0123456789abcdef.change");
    fs::rename(queue.read_dir().unwrap().next().unwrap().unwrap().path(), &old).unwrap();
    fs::File::options().write(true).open(old).unwrap().set_modified(a.cooperative.now().into()).unwrap();
    a.send("41=1000");
    assert_eq!(a.offer(), "41=1000");
}

#[test]
fn a_mark_in_a_full_book_costs_one_invoice_at_most() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 68);
    a.send(&many(64));
    a.attempt("withdraw --counterparty B --number unlisted");
    assert!(a.offer().split(' ').count() >= 63);
    a.send("unlisted=5");
    assert_eq!(a.offer(), "");
}

#[test]
fn padding_that_is_over_the_quota_is_called_so_when_it_is_chosen() {
    let a = Desk::new();
    a.cooperative.set_quota("A", 60);
    assert!(!a.text("padding --at-least 20").contains("spare room"));
    assert!(a.text("padding --at-least 100").contains("spare room"));
}
