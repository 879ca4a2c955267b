//! Payment runs: the file for the bank has what is left of each bill, and no amount is in two.

use std::{thread, time::Duration};

use serde_json::Value;

use crate::{
    desk::{Desk, Fate},
    outages::during_an_outage,
    paying::books_sent,
    rows,
};

pub const OWN: &str = "DE89370400440532013000";
pub const BRAVO: &str = "DE02120300000000202051";
pub const OTHER: &str = "DE02500105170137075030";

/// The texts of all elements with this name.
pub fn texts<'a>(xml: &'a str, name: &str) -> Vec<&'a str> {
    let elements = xml.split('<').filter_map(|it| it.split_once('>'));
    elements.filter(|(tag, _)| tag.split(' ').next() == Some(name)).map(|it| it.1).collect()
}

/// The amounts in `run.xml`, whose counts and sums must be right.
pub fn transfers(a: &Desk) -> String {
    let xml = a.read("run.xml");
    let cents = |text: &&str| text.replace('.', "").parse::<u64>().unwrap();
    for part in xml.split("<PmtInf>").skip(1).chain([&*xml]) {
        let amounts = texts(part, "InstdAmt");
        assert_eq!(texts(part, "NbOfTxs")[0], amounts.len().to_string());
        assert_eq!(cents(&texts(part, "CtrlSum")[0]), amounts.iter().map(cents).sum::<u64>());
    }
    texts(&xml, "InstdAmt").join(" ").replace(".00", "")
}

/// Each bill of `run.csv` with its euros.
pub fn lines(a: &Desk) -> String {
    let line = |row: &str| {
        let cells = Vec::from_iter(row.split(',').map(|it| it.trim_matches('"')));
        format!("{}={}", cells[3], cells[5].replace(".00", ""))
    };
    Vec::from_iter(a.read("run.csv").lines().skip(1).map(line)).join(" ")
}

pub fn left_out(report: &Value) -> String {
    let each = report["left_out"].as_array().unwrap().iter();
    let each =
        each.map(|it| format!("{}:{}", it["number"].as_str().unwrap_or(""), it["code"].as_str().unwrap()));
    Vec::from_iter(each).join(" ")
}

pub fn due_by(a: &Desk, days: i32) -> String {
    format!("pay --due-by {} --out run.csv", a.date(days))
}

/// Bills of B's that are due in so many days, and ask for payment by these means.
pub fn issue(a: &Desk, rows: &str, days: i32, means: &str) {
    a.issue(rows);
    for row in rows::parse(rows) {
        let file = format!("inbox/{}.xml", row.number);
        let terms = format!("</ID><DueDate>{}</DueDate><PaymentMeans>{means}</PaymentMeans>", a.date(days));
        a.write(&file, &a.read(&file).replacen("</ID>", &terms, 1));
    }
}

pub fn to(account: &str) -> String {
    format!("<PayeeFinancialAccount><ID>{account}</ID></PayeeFinancialAccount>")
}

/// A pain.001.001.03 with a payment for each of these transfers: payee, amount and remittance.
pub fn propose(a: &Desk, id: &str, transfers: &[(&str, &str, &str)]) {
    let payment = |(payee, euros, text): &(&str, &str, &str)| {
        let text = if text.starts_with('<') { text.to_string() } else { format!("<Ustrd>{text}</Ustrd>") };
        format!(
            "\n<PmtInf><NbOfTxs>1</NbOfTxs><CtrlSum>{euros}</CtrlSum>\n<CdtTrfTxInf><Amt><InstdAmt Ccy='EUR'>{euros}</InstdAmt>\
             </Amt><Cdtr><Nm>{payee}</Nm></Cdtr><RmtInf>{text}</RmtInf></CdtTrfTxInf></PmtInf>"
        )
    };
    let (count, sum) =
        (transfers.len(), transfers.iter().map(|it| it.1.parse::<f64>().unwrap_or(0.0)).sum::<f64>());
    let header =
        format!("<GrpHdr><MsgId>{id}</MsgId><NbOfTxs>{count}</NbOfTxs><CtrlSum>{sum:.2}</CtrlSum></GrpHdr>");
    let payments = String::from_iter(transfers.iter().map(payment));
    a.write(
        "proposal.xml",
        &format!("<Document><CstmrCdtTrfInitn>{header}{payments}</CstmrCdtTrfInitn></Document>"),
    );
}

/// A structured remittance, whose amount has this name.
pub fn document(kind: &str, number: &str, name: &str, euros: &str) -> String {
    format!(
        "<Strd><RfrdDocInf><Tp><CdOrPrtry><Cd>{kind}</Cd></CdOrPrtry></Tp><Nb>{number}</Nb></RfrdDocInf>\
         <RfrdDocAmt><{name} Ccy='EUR'>{euros}</{name}></RfrdDocAmt></Strd>"
    )
}

pub const BY_PROPOSAL: &str = "pay proposal.xml --out run.xml --booked-through 0";

/// Run 1 has set off 400 of the bill RE1, and all of RE2.
pub fn after_a_setoff() -> Desk {
    let a = Desk::new().with_a_sale();
    a.run("contact Bravo B");
    a.run("contact Landlord --not-a-member");
    a.send("RE1=1000 RE2=50 RE3=70 RE4=300");
    a.night("RE1=400 RE2=50");
    a
}

#[test]
fn the_bills_that_are_due_are_paid_less_their_setoffs_to_their_einvoices_accounts() {
    let a = Desk::new().with_a_sale();
    a.run("choose --drop-out-days off");
    issue(&a, "41=1000 42=50 43=70", 3, &to(BRAVO));
    issue(&a, "44=80", 3, &format!("<PaymentID>RF18 5390 0754 7034</PaymentID>{}", to(BRAVO)));
    issue(&a, "45=90", 20, &to(BRAVO));
    a.run("send inbox");
    a.night("41=400 42=50");
    a.withdraw("43");
    let line = format!("pay --due-by {} --out run.xml", a.date(7));
    assert_eq!((&*a.error_of(&line), &*a.offer()), ("no_account", "41=600 44=80 45=90"));
    assert_eq!(a.error_of(&format!("{line} --from {OWN}1")), "bad_account");
    let report = a.run(&format!("{line} --from {OWN}"));
    assert_eq!([transfers(&a), left_out(&report), a.offer()], ["600 80", "42:set_off 43:withdrawn", "45=90"]);
    let file = a.read("run.xml");
    assert_eq!(texts(&file, "IBAN"), [OWN, BRAVO, BRAVO]);
    assert_eq!([texts(&file, "Ustrd"), texts(&file, "Ref")], [["41"], ["RF18539007547034"]]);

    issue(&a, "46=5", 1, &to(BRAVO));
    a.run("send inbox");
    a.night("");
    for (desk, more) in [(a.clone(), String::new()), (a.another("laptop"), format!("inbox --from {OWN}"))] {
        a.remove("run.xml");
        let report = desk.run(&format!("{line} {more}"));
        assert_eq!((a.read("run.xml"), &report["is_repeated"]), (file.clone(), &true.into()));
        assert!(left_out(&report).contains("46:too_late"));
    }
    assert_eq!(a.another("new").error_of(&format!("{line} --from {OWN}")), "payment_run_outdated");
    assert_eq!(a.run(&format!("pay --due-by {} --out run.xml", a.date(30)))["payment_run"], 2);
    assert_eq!(transfers(&a), "90 5");
    assert_ne!(texts(&a.read("run.xml"), "MsgId"), texts(&file, "MsgId"));
}

#[test]
fn a_changed_account_stops_its_transfer_until_it_is_accepted() {
    let a = Desk::new();
    issue(&a, "41=10", 20, &to(BRAVO));
    issue(&a, "42=20", 20, &to(OTHER));
    issue(&a, "43=30", 20, &to("DE02120300000000202052"));
    issue(&a, "44=40", 20, &(to(OTHER) + &to(BRAVO)));
    a.run("send inbox");
    let line = format!("pay --due-by {} --out run.xml --from {OWN}", a.date(20));
    assert_eq!(left_out(&a.attempt(&line)[0]).matches("changed_account").count(), 3);
    let report = a.run(&format!("{line} --new-account {BRAVO}"));
    assert_eq!([transfers(&a), left_out(&report)], ["10 40", "42:changed_account 43:no_account"]);
    assert_eq!(texts(&a.read("run.xml"), "IBAN"), [OWN, BRAVO, BRAVO]);
    assert_eq!(a.error_of(&format!("pay --due-by {} --out run.xml", a.date(21))), "nothing_to_pay");
    a.run(&format!("pay --due-by {} --out run.xml --new-account {OTHER}", a.date(21)));
    assert_eq!([transfers(&a), a.offer()], ["20", "43=30"]);
}

#[test]
fn a_direct_debit_is_in_no_run_and_drops_out_although_other_bills_stay_in() {
    let a = Desk::new();
    a.run("choose --drop-out-days off");
    issue(&a, "41=10", 20, "<PaymentMeansCode>59</PaymentMeansCode>");
    issue(&a, "42=20", 20, "");
    a.run("send inbox");
    assert_eq!([a.days_left("41"), a.days_left("42")], [Some(13), Some(30)]);
    let report = a.another("laptop").run(&due_by(&a, 20));
    assert_eq!([lines(&a), left_out(&report)], ["42=20", "41:direct_debit"]);
}

#[test]
fn a_firm_can_keep_its_bills_out_until_they_are_nearly_due() {
    let a = Desk::new();
    assert_eq!(a.error_of("choose --bills-due-within 7"), "bad_setting");
    a.run("choose --bills-due-within 14");
    issue(&a, "41=10 >7=70", 16, "");
    issue(&a, "42=20", 14, "");
    for (night, offer) in ["42=20 >7=70", "42=20 >7=70", "41=10 42=20 >7=70"].into_iter().enumerate() {
        a.watch("inbox");
        a.watch("inbox");
        assert_eq!((&*a.offer(), books_sent(&a)), (offer, night as u64 + 1));
        assert_eq!(a.run("status")["attention"], Value::Array(Vec::new()));
        a.night("");
    }
    issue(&a, "43=30", 25, "");
    assert_eq!(a.run("send inbox")["owed"]["payables"]["amount_cents"], 6000);
    assert_eq!(a.offered("43"), 0);
    a.another("laptop").run("choose --bills-due-within off");
    assert_eq!(a.offered("43"), 30);
}

#[test]
fn a_proposal_is_lowered_in_place_and_its_other_transfers_pass() {
    let a = after_a_setoff();
    let proposed =
        [("Bravo", "1000.00", "Invoice RE1"), ("Landlord", "900.00", "Rent"), ("Bravo", "50.00", "RE2")];
    propose(&a, "M1", &proposed);
    assert_eq!(a.error_of("pay proposal.xml --out run.xml"), "say_what_is_booked");
    assert!(!a.path("run.xml").exists());
    let report = a.run(BY_PROPOSAL);
    assert_eq!([transfers(&a), left_out(&report), a.offer()], ["600 900", "RE2:set_off", "RE3=70 RE4=300"]);
    assert_eq!(texts(&a.read("run.xml"), "MsgId"), ["M1"]);

    propose(&a, "M2", &[proposed[0], ("Bravo", "70.00", "RE3")]);
    let report = a.run(BY_PROPOSAL);
    assert_eq!([transfers(&a), left_out(&report)], ["70", "RE1:in_payment_run"]);
    assert_eq!(a.attempt("pay --counterparty B --number RE1")[0]["bills"][0]["code"], "in_payment_run");
}

#[test]
fn a_transfer_is_paid_only_if_its_text_and_its_amount_show_its_bills() {
    let [first, second] =
        [("RE1", "1000.00"), ("RE2", "50.00")].map(|it| document("CINV", it.0, "RmtdAmt", it.1));
    let structured = first + &second;
    let with_an_unlisted_credit = structured.clone() + &document("CREN", "G1", "CdtNoteAmt", "25.00");
    for (payee, euros, text, paid, offer) in [
        ("Bravo", "1120.00", "RE1, RE2 and RE3", "670", "RE4=300"),
        ("Bravo", "980.00", "RE1 less discount", "580", "RE3=70 RE4=300"),
        ("Bravo", "1048.60", "RE1 RE3 less discount", "", "RE1=600 RE3=70 RE4=300"),
        ("Bravo", "500.00", "RE1 on account", "100", "RE3=70 RE4=300"),
        ("Bravo", "1050.00", &*structured, "600", "RE3=70 RE4=300"),
        ("Bravo", "1025.00", &*with_an_unlisted_credit, "", "RE1=600 RE3=70 RE4=300"),
        ("Bravo", "1070.00", "RE1", "", "RE1=600 RE3=70 RE4=300"),
        ("Bravo", "300.00", "RE1", "", "RE1=600 RE3=70 RE4=300"),
        ("Bravo", "500.00", "RE1 20270099", "", "RE1=600 RE3=70 RE4=300"),
        ("Bravo", "1000.00", "January", "", "RE1=600 RE3=70 RE4=300"),
        ("Landlord", "1000.00", "RE1", "", "RE1=600 RE3=70 RE4=300"),
    ] {
        let a = after_a_setoff();
        propose(&a, "M", &[(payee, euros, text), ("Landlord", "9.00", "Rent")]);
        let report = a.run(BY_PROPOSAL);
        assert_eq!([transfers(&a), a.offer()], [format!("{paid} 9").trim(), offer], "{text}");
        assert_eq!(left_out(&report).contains("unclear_transfer"), paid.is_empty(), "{text}");
        if text == structured {
            assert_eq!(texts(&a.read("run.xml"), "RmtdAmt"), ["600.00"]);
        }
    }
}

/// An equivalent amount is in the currency of the payer's account, while the bills are in that of the transfer.
#[test]
fn a_transfer_to_a_member_from_a_foreign_account_passes_only_if_it_arrives_in_a_foreign_currency() {
    for (currency, text, passes) in
        [("EUR", "January", false), ("EUR", "RE1", false), ("USD", "January", true)]
    {
        let a = after_a_setoff();
        propose(&a, "M", &[("Bravo", "940.00", text), ("Bravo", "70.00", "RE3")]);
        let amount = format!("<EqvtAmt><Amt Ccy='CHF'>940.00</Amt><CcyOfTrf>{currency}</CcyOfTrf></EqvtAmt>");
        a.write(
            "proposal.xml",
            &a.read("proposal.xml").replace("<InstdAmt Ccy='EUR'>940.00</InstdAmt>", &amount),
        );
        let report = a.run(BY_PROPOSAL);
        assert_eq!(a.read("run.xml").contains(&amount), passes, "{currency} {text}");
        assert_eq!(left_out(&report), if passes { "" } else { ":unclear_transfer" }, "{currency} {text}");
    }
}

#[test]
fn a_payee_is_known_by_the_name_in_the_book_whatever_its_spaces_and_legal_form() {
    let a = Desk::new();
    a.write("open.csv", "side,counterparty,name,number,amount\npayable,B,Old Mill GmbH,RE1,70.00\n");
    a.run("send open.csv");
    propose(&a, "M", &[("OLD\u{a0}MILL\u{a0}GMBH", "70.00", "Invoice\u{a0}RE1")]);
    a.run(BY_PROPOSAL);
    assert_eq!(transfers(&a), "70");
}

#[test]
fn a_bill_that_a_proposal_has_twice_is_paid_once() {
    let a = after_a_setoff();
    propose(&a, "M", &[("Bravo", "70.00", "RE3"), ("Bravo", "370.00", "RE4 RE3")]);
    let report = a.run(BY_PROPOSAL);
    assert_eq!([transfers(&a), left_out(&report)], ["70", ":unclear_transfer"]);
}

#[test]
fn an_unknown_payee_is_asked_about_before_anything_is_taken_out() {
    let a = after_a_setoff();
    propose(&a, "M", &[("Bravo", "70.00", "RE3"), ("Mill", "1000.00", "RE1")]);
    assert_eq!([a.error_of(BY_PROPOSAL), a.offer()], ["unknown_party", "RE1=600 RE3=70 RE4=300"]);
    a.run("contact Mill B");
    a.run(BY_PROPOSAL);
    assert_eq!(transfers(&a), "70 600");
    assert_eq!(a.error_of("pay proposal.xml --out proposal.xml"), "usage");
}

#[test]
fn a_bill_that_may_be_paid_otherwise_is_in_no_run() {
    let a = after_a_setoff();
    a.run("pay --counterparty B --number RE3");
    a.send("RE1=1000 RE2=50 RE3=70");
    a.export("to-pay.csv", "RE1=1000 RE3=70 RE4=300");
    let report = a.run("pay to-pay.csv --out run.csv --booked-through 0");
    assert_eq!([lines(&a), left_out(&report)], ["RE1=600", "RE3:paid_before RE4:paid_before"]);
}

#[test]
fn a_run_is_not_written_again_once_the_files_show_a_payment() {
    let a = after_a_setoff();
    let line = due_by(&a, 0);
    a.run(&line);
    assert_eq!(lines(&a), "RE1=600 RE3=70 RE4=300");
    a.send_booked(1, "RE1=600 RE4=300");
    assert_eq!(a.error_of(&line), "payment_run_outdated");
    assert_eq!(a.error_of(&due_by(&a, 1)), "nothing_to_pay");
}

#[test]
fn the_bills_of_a_cancelled_run_return_with_newer_files_or_go_into_the_next() {
    let a = after_a_setoff();
    a.run(&due_by(&a, 0));
    assert_eq!(a.error_of("pay --cancel 2"), "no_such_payment_run");
    assert_eq!((a.another("laptop").run("pay --cancel 1")["count"].as_u64(), &*a.offer()), (Some(3), ""));
    a.send_booked(1, "RE1=600 RE3=70 RE4=300");
    a.night("RE4=100");
    assert_eq!(a.run(&due_by(&a, -1))["payment_run"], 2);
    assert_eq!(lines(&a), "RE1=600 RE3=70 RE4=200");
}

#[test]
fn the_rest_of_a_part_payment_waits_for_its_amount_once_the_list_has_fallen_to_it() {
    let a = after_a_setoff();
    propose(&a, "M", &[("Bravo", "100.00", "RE4")]);
    a.run(BY_PROPOSAL);
    for (euros, code) in [(300, "paid"), (290, "paid"), (200, "does_not_add_up")] {
        let sent = a.send_booked(1, &format!("RE1=600 RE3=70 RE4={euros}"));
        assert_eq!((a.offered("RE4"), sent["held_back"][0]["code"].as_str()), (0, Some(code)));
    }
    a.run("confirm --all");
    assert_eq!(a.offered("RE4"), 0);
    assert_eq!(a.error_of(BY_PROPOSAL), "payment_run_outdated");
    assert_eq!(left_out(&a.run(&due_by(&a, 0))), "RE4:in_payment_run");
    a.confirm_open("RE4", 200);
    assert_eq!(a.offered("RE4"), 200);
    a.run(&due_by(&a, 1));
    assert_eq!(lines(&a), "RE4=200");
}

#[test]
fn but_not_if_a_booking_or_a_credit_may_have_brought_it_there() {
    let a = after_a_setoff();
    propose(&a, "M", &[("Bravo", "800.00", "RE1")]);
    a.run(BY_PROPOSAL);
    a.watch_export("RE1=600 RE3=70 RE4=300");
    a.send_booked(1, "RE1=600 RE3=70 RE4=300");
    assert_eq!([transfers(&a), a.offer()], ["400", "RE3=70 RE4=300"]);

    let a = Desk::new();
    a.send("1=100 G=-50");
    a.export("to-pay.csv", "1=50");
    a.run("pay to-pay.csv --out run.csv");
    a.send("1=50");
    assert_eq!([lines(&a), a.offer()], ["1=50", ""]);
}

#[test]
fn a_supplier_with_an_unallocated_credit_is_paid_once_that_is_allocated() {
    let a = Desk::new();
    a.send("1=30 2=100 G=-70 C/3=5");
    let report = a.run(&due_by(&a, 0));
    assert_eq!([lines(&a), left_out(&report)], ["3=5", "1:unallocated_credit 2:unallocated_credit"]);
    a.export("to-pay.csv", "2=100");
    assert_eq!(left_out(&a.attempt("pay to-pay.csv --out run.csv")[0]), "2:unallocated_credit");
    a.send("2=60");
    a.run(&due_by(&a, 1));
    assert_eq!(lines(&a), "2=60");
}

#[test]
fn a_run_by_the_day_pays_nothing_by_an_export_of_over_thirty_days() {
    let a = Desk::new();
    a.send(&format!("1=100@{0} 2=50@{0}", a.date(10)));
    a.quiet_nights(31);
    a.confirm_open("2", 50);
    let report = a.run(&due_by(&a, 0));
    assert_eq!([lines(&a), left_out(&report)], ["2=50", "1:needs_amount"]);
}

#[test]
fn nor_by_files_that_newer_ones_have_overtaken() {
    let a = Desk::new();
    a.send("1=100 2=50");
    a.export("new.csv", "2=10");
    assert_eq!(a.error_of(&format!("{} new.csv", due_by(&a, 0))), "usage");

    let a = Desk::new();
    a.issue("1=100 2=50");
    a.watch("inbox");
    a.discard("1");
    assert_eq!(a.error_of(&due_by(&a, 0)), "old_files");
    a.watch("inbox");
    a.run(&due_by(&a, 0));
    assert_eq!(lines(&a), "2=50");
}

/// The first half was paid or credited after the last export, and the run's payment is not booked yet.
#[test]
fn the_second_half_of_a_bill_is_paid_once() {
    let a = Desk::new();
    a.send("1=100");
    a.export("to-pay.csv", "1=50");
    a.run("pay to-pay.csv --out run.csv");
    a.send("1=50");
    a.run("confirm --all");
    assert_eq!([a.offer(), a.error_of(&due_by(&a, 0))], ["", "nothing_to_pay"]);
    assert_eq!(
        a.attempt("pay --counterparty B --number 1 --open 50")[0]["bills"][0]["code"],
        "in_payment_run"
    );
}

/// A batch that lists its transfers fits. One that does not may be any payment, even if it has just the run's sum.
#[test]
fn a_batch_entry_of_a_run_brings_none_of_its_bills_back() {
    let transfer = |number, euros| {
        format!(
            "<TxDtls><Amt Ccy='EUR'>{euros}</Amt><RltdPties><Cdtr><Nm>Bravo</Nm></Cdtr></RltdPties>\
             <RmtInf><Ustrd>{number}</Ustrd></RmtInf></TxDtls>"
        )
    };
    for (listed, offer) in [
        (transfer("RE41", 600) + &transfer("RE42", 50), "RE43=650"),
        (transfer("RE41", 600), ""),
        (String::new(), ""),
    ] {
        let a = Desk::new().with_a_sale();
        a.run("contact Bravo B");
        issue(&a, "RE41=1000 RE42=50", 20, "");
        issue(&a, "RE43=650", 25, "");
        a.run("send inbox");
        a.night("RE41=400");
        a.run(&due_by(&a, 20));
        assert_eq!(lines(&a), "RE41=600 RE42=50");
        let entry = format!(
            "<Ntry><Amt Ccy='EUR'>650</Amt><CdtDbtInd>DBIT</CdtDbtInd><BookgDt><Dt>{}</Dt></BookgDt>\
             <NtryDtls><Btch><NbOfTxs>2</NbOfTxs></Btch>{listed}</NtryDtls></Ntry>",
            a.date(0)
        );
        a.write(
            "inbox/bank.xml",
            &format!("<Document><BkToCstmrStmt><Stmt>{entry}</Stmt></BkToCstmrStmt></Document>"),
        );
        a.run("send inbox");
        assert_eq!(a.offer(), offer);
        assert_eq!(a.error_of(&due_by(&a, 21)), "nothing_to_pay");
        a.run("confirm --all");
        assert_eq!(a.offer(), "RE43=650");
        a.run(&due_by(&a, 25));
        assert_eq!(lines(&a), "RE43=650");
    }
}

#[test]
fn it_waits_for_a_closed_run_and_sends_the_same_books_whether_or_not_that_has_its_bills() {
    for (rows, paid) in [("RE1=1000", "RE1=350"), ("RE3=70", "RE3=70")] {
        let a = after_a_setoff();
        a.withdraw("RE3");
        a.close();
        a.confirm_open("RE3", 70);
        a.export("to-pay.csv", rows);
        let before = books_sent(&a);
        thread::scope(|scope| {
            let paying = scope.spawn(|| a.run("pay to-pay.csv --out run.csv --booked-through 0"));
            while books_sent(&a) == before && !paying.is_finished() {
                thread::sleep(Duration::from_millis(1));
            }
            assert!(!a.path("run.csv").exists());
            a.publish("RE1=250");
        });
        assert_eq!((&*lines(&a), books_sent(&a) - before), (paid, 2));
    }
}

#[test]
fn without_receipts_there_is_no_file_and_one_that_is_killed_is_repeated() {
    let a = after_a_setoff();
    during_an_outage(&a, || drop(a.error_of(&due_by(&a, 0))));
    assert!(!a.path("run.csv").exists());
    for fate in Fate::BOTH {
        let a = after_a_setoff();
        let line = due_by(&a, 0);
        a.killed(&line, fate);
        a.night(if fate == Fate::Admitted { "" } else { "RE4=100" });
        a.run("send");
        assert_eq!(a.run(&line)["payment_run"], 1);
        assert_eq!(
            lines(&a),
            format!("RE1=600 RE3=70 RE4={}", if fate == Fate::Admitted { 300 } else { 200 })
        );
    }
}

#[test]
#[ignore = "it prints times"]
fn payment_runs_of_a_firm_with_100_000_bills() {
    let a = Desk::new().with_a_sale();
    a.cooperative.set_quota("A", 1_000_000);
    a.run("contact Bravo B");
    a.send(&rows::many(100_000));
    a.night("7=1");
    let numbers = Vec::from_iter((10_000..20_000).map(|it| it.to_string()));
    propose(&a, "M", &Vec::from_iter(numbers.iter().map(|it| ("Bravo", "5.00", &**it))));
    for (line, count) in [(BY_PROPOSAL.to_owned(), 10_000), (due_by(&a, 0), 90_000)] {
        let start = std::time::Instant::now();
        let report = a.run(&line);
        eprintln!("TIME {line}: {:?}", start.elapsed());
        assert_eq!(report["transfers"], count);
    }
}
