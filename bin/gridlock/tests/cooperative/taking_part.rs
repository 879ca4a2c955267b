//! Which invoices take part, in which order, and what firms are told of it, against seven real servers.

use std::fs;

use gridlock_protocol::Limits;
use jiff::{Timestamp, ToSpan, tz::TimeZone};
use serde_json::{Value, json};

use crate::amendments::Logs;
use crate::firm::{CHARTER, Workdir};
use crate::read;

/// The debtor's number and amount, the creditor's, and what both must be told.
const MISTAKES: [(&str, &str, &str, &str, &str); 17] = [
    ("2026/0877", "1890.40", "2026/0877", "1890.40", "matched"),
    ("2026/0901", "1200.01", "2026/0901", "1200.00", "amount_differs"),
    ("2026/0902", "500.00", "2026/0902", "1500.00", "amount_differs"),
    ("2026/0903", "900.00", "2026/0903", "1000.00", "amount_differs"),
    ("2026/0904", "980.00", "2026/0904", "1000.00", "amount_differs"),
    ("2026-905", "105.00", "2026/0905", "105.00", "matched"),
    ("906", "106.00", "INV-0906", "106.00", "matched"),
    ("4471", "107.00", "RE-4471", "107.00", "not_found"),
    ("Račun št. 4472", "108.00", "4472", "108.00", "matched"),
    ("0909", "109.00", "2026/0909", "109.00", "not_found"),
    ("910/2026", "110.00", "2026/910", "110.00", "not_found"),
    ("20260911", "111.00", "2026/0911", "111.00", "not_found"),
    ("SI00 2026-0912", "112.00", "2026-0912", "112.00", "not_found"),
    ("PR-26-0113", "113.00", "2026/0913", "113.00", "not_found"),
    ("26/914", "114.00", "2026/914", "114.00", "not_found"),
    ("Rechnung Nr. 4473", "115.00", "4473", "115.00", "matched"),
    ("4474", "116.00", "F4474", "116.00", "not_found"),
];

impl Workdir<'_> {
    /// One field of each invoice in a statement.
    fn column(&self, firm: &str, run: u64, field: &str) -> Vec<Value> {
        let statement = self.run(&format!("firm statement --dir {firm} --run {run}")).unwrap();
        statement["invoices"].as_array().unwrap().iter().map(|row| row[field].clone()).collect()
    }
}

#[test]
fn each_ordinary_mistake_gets_its_reason_once_the_charter_and_the_partner_agree() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A", "B", "C"]));
    assert_eq!(workdir.error_of("firm choose --dir A --tell-partners yes"), "bad_setting");
    workdir.amend(|terms| (terms.gives_reasons, terms.hides_members.0) = (true, Some(false)));
    workdir.run("firm choose --dir A --tell-partners yes").unwrap();

    let of_a = MISTAKES.map(|(number, amount, ..)| format!("payable,b,{number},{amount}\n")).concat();
    let of_b = MISTAKES.map(|(_, _, number, amount, _)| format!("receivable,a,{number},{amount}\n")).concat();
    let sent = workdir.send("A", &format!("{of_a}receivable,c,1,1.00\nreceivable,d,1,1.00"), "").unwrap();
    let warnings =
        sent["findings"].as_array().unwrap().iter().map(|it| (it["code"].clone(), it["line"].clone()));
    assert_eq!(Vec::from_iter(warnings), [(json!("partner_not_enrolled"), json!(20))]);
    workdir.send("B", &of_b, "").unwrap();
    workdir.run("firm choose --dir B --tell-partners yes").unwrap();
    workdir.send("C", "payable,a,1,1.00\npayable,b,1,1.00", "").unwrap();
    workdir.clear("A", 1);

    let reason = |firm| {
        let reasons = Vec::from_iter(
            workdir.column(firm, 1, "number").into_iter().zip(workdir.column(firm, 1, "reason")),
        );
        move |number: &str| Vec::from_iter(reasons.iter().filter(|it| it.0 == number).map(|it| it.1.clone()))
    };
    let [told_a, told_b] = ["A", "B"].map(reason);
    for (of_a, _, of_b, _, expected) in MISTAKES {
        assert_eq!([told_a(of_a), told_b(of_b)], [[expected]; 2], "{of_a}");
    }
    // C tells nothing, so A cannot tell it from D, who is no member.
    assert_eq!(told_a("1"), ["not_found"; 2]);
    assert_eq!(workdir.column("C", 1, "reason"), [json!("matched"), Value::Null]);

    let made = workdir.run(&format!("firm init --dir D --id D {CHARTER}")).unwrap();
    workdir.as_operators(&format!("enrol --id D --firm-key {}", made["key"].as_str().unwrap()));
    workdir.until(7, |status| status["firms"] == 4);
    assert_eq!(workdir.send("A", "receivable,d,1,1.00", "").unwrap()["findings"], json!([]));
}

#[test]
fn a_watched_export_is_set_off_longest_overdue_first_and_not_just_before_it_is_paid() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let _cluster = Logs(workdir.found(Limits::default(), &["A", "B"]));
    let day = |days: i32| Timestamp::now().to_zoned(TimeZone::UTC).date() + days.days();
    // A's debts by number, with the days until each is due, and then B's one debt.
    let export = |firm: &str, amounts: [u32; 5]| {
        let ([owes, is_owed], other) =
            if firm == "A" { (["payable", "receivable"], "b") } else { (["receivable", "payable"], "a") };
        let rows = [(owes, 60), (owes, 3), (owes, -300), (owes, 40), (is_owed, 90)]
            .into_iter()
            .zip(amounts)
            .zip(1..);
        let rows = rows.map(|(((side, due), amount), number)| {
            format!("{side},{other},{number},{amount}.00,{}\n", day(due))
        });
        fs::write(
            dir.path().join(format!("{firm}.csv")),
            format!("side,counterparty,number,amount,due\n{}", String::from_iter(rows)),
        )
        .unwrap();
    };
    let watch = |firm: &str| {
        let words =
            format!("--json firm watch --once --dir {firm} {firm}.csv --statements out-{firm} --notify");
        let notify = r#"cat >>told; readlink /proc/$PPID/fd/* >descriptors
            awk '{ print "socket:[" $10 "]" }' /proc/net/tcp | grep -xFf descriptors >>connections; true"#;
        let output = crate::command(dir.path(), &words).arg(notify).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().lines().map(crate::json).collect::<Vec<_>>()
    };

    workdir.run("firm choose --dir A --book-stands-days 7 --drop-out-days 7").unwrap();
    for firm in ["A", "B"] {
        export(firm, [100, 100, 100, 100, 150]);
        assert_eq!(watch(firm)[0]["event"], "saved");
    }
    assert!(watch("A").is_empty());
    let outlook = workdir
        .run(&format!("firm pay-day --dir A --counterparty b --number 4 {}", day(5)))
        .unwrap()["outlook"]
        .take();
    assert!(outlook["dropped_out"] == 2 && outlook["until"].is_string(), "{outlook}");
    workdir.clear("B", 1);
    for firm in ["A", "B"] {
        let mut setoffs = workdir.column(firm, 1, "setoff_cents");
        setoffs.rotate_left(usize::from(firm == "B"));
        assert_eq!(setoffs, [5000, 0, 10_000, 0, 15_000]);
    }
    assert_eq!(workdir.column("A", 1, "reason")[1], "dropped_out");

    // A books the statement and B does not. Each is told once. A's amounts do not prove that it has booked, so its
    // bills wait for its word: one has fallen, and another covers the one that has gone. It is asked for that word.
    export("A", [50, 100, 0, 100, 0]);
    export("B", [100, 100, 100, 100, 150]);
    for (firm, held_back, questions) in [("A", 2, 1), ("B", 0, 0)] {
        // Servers would see a book come later after a setoff, if telling of that came first.
        let [saved, problems @ .., setoff] = &watch(firm)[..] else { panic!("two events") };
        assert_eq!(
            Vec::from_iter(problems.iter().map(|it| &it["error"]["code"])),
            ["say_what_is_booked", "confirm"].repeat(questions)
        );
        assert_eq!(
            (&setoff["event"], &setoff["payables"]["setoff_cents"]),
            (&json!("setoff"), &json!(15_000))
        );
        assert_eq!(saved["held_back"].as_array().unwrap().len(), held_back);
        assert!(watch(firm).is_empty());
    }
    workdir.run("firm send --dir A A.csv --booked-through 1").unwrap();
    export("A", [50, 100, 0, 100, 0]);
    assert_eq!(watch("A")[0]["held_back"], json!([]));
    assert_eq!(read(dir.path(), "told").matches("set off EUR 150.00").count(), 2);
    assert_eq!(read(dir.path(), "connections"), "", "servers would see a later hang-up after a setoff");
    assert_eq!(read(dir.path(), "out-A/statement-1.csv").lines().count(), 4);

    // The choices and the pay day come back with the book.
    workdir.run(&format!("firm init --dir new --id A --key A/firm.key {CHARTER}")).unwrap();
    workdir.run("firm recover --dir new").unwrap();
    assert_eq!(workdir.run("firm send --dir new").unwrap()["outlook"]["dropped_out"], 2);
    assert!(crate::gridlock(dir.path(), "firm watch --once --dir new").contains("do not book it again"));
}
