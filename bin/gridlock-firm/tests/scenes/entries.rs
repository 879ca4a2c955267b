//! What each kind of bank entry leaves on offer. The reader's own tests stop at the evidence, and know of no setoff.

use crate::desk::Desk;

const ALL: &str = "20001=700 20002=250 20003=2000 >50123=400 C/30001=450";
const WITHOUT_B: &str = ">50123=400 C/30001=450";
const NO_BILL: &str = ">50123=400";

/// B is called Bravo, and PayPal is no member.
fn before_the_setoff() -> Desk {
    let a = Desk::new();
    a.issue("20001=1000 20002=250 20003=2000 C/30001=450 >50123=700");
    a.run("contact Bravo B");
    a.run("contact PayPal --not-a-member");
    a.run("send inbox");
    a
}

/// 300.00 of the first bill has been set off.
fn with_five_einvoices() -> Desk {
    let a = before_the_setoff();
    a.night("20001=300 >50123=300");
    a.run("send inbox");
    assert_eq!(a.offer(), ALL);
    a
}

/// A debit of today. `more` is put into the entry.
fn entry(a: &Desk, party: &str, euros: u64, text: &str, more: &str) -> String {
    format!(
        "<Ntry><Amt Ccy='EUR'>{euros}</Amt><CdtDbtInd>DBIT</CdtDbtInd><BookgDt><Dt>{}</Dt></BookgDt>{more}<NtryDtls>\
         <TxDtls><RltdPties><Cdtr><Nm>{party}</Nm></Cdtr></RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>\
         </NtryDtls></Ntry>",
        a.date(0)
    )
}

fn write_statement(a: &Desk, file: &str, entries: &str) {
    a.write(file, &format!("<Document><BkToCstmrStmt><Stmt>{entries}</Stmt></BkToCstmrStmt></Document>"));
}

/// In the folder or added, and also once the statement has gone.
#[track_caller]
fn leaves(offer: &str, entries: impl Fn(&Desk) -> String) {
    for command in ["send inbox", "send --add inbox/bank.xml"] {
        let a = with_five_einvoices();
        let entries = entries(&a);
        write_statement(&a, "inbox/bank.xml", &entries);
        a.run(command);
        assert_eq!(a.offer(), offer, "{command}: {entries}");
        a.remove("inbox/bank.xml");
        assert!(a.run("send inbox")["refunds"][0].is_null());
        assert_eq!(a.offer(), offer, "after {command}: {entries}");
    }
}

#[test]
fn a_payment_fits_only_what_setoffs_have_left() {
    let rest = "20002=250 20003=2000 >50123=400 C/30001=450";
    for (euros, text, offer) in [
        (700, "20001", rest),
        (701, "20001", WITHOUT_B),
        (950, "From 20001 on", WITHOUT_B),
        (950, "20001 20002", "20003=2000 >50123=400 C/30001=450"),
        (951, "20001 20002", WITHOUT_B),
    ] {
        leaves(offer, |a| entry(a, "Bravo", euros, text, ""));
    }
}

#[test]
fn a_mistyped_number_hides_no_exact_amount() {
    leaves(WITHOUT_B, |a| entry(a, "Bravo", 250, "20003", ""));
}

#[test]
fn nor_the_amount_that_a_setoff_has_left() {
    leaves(WITHOUT_B, |a| entry(a, "Bravo", 700, "20003", ""));
}

#[test]
fn a_payment_that_is_repeated_may_be_for_any_other_bill() {
    leaves(WITHOUT_B, |a| entry(a, "Bravo", 250, "20002", "").repeat(2));
}

/// As from two accounts, where the second bill was paid with the first one's text.
#[test]
fn also_if_only_the_banks_references_tell_the_two_apart() {
    let a = with_five_einvoices();
    a.issue("20004=250");
    a.run("send inbox");
    a.run("confirm --all");
    let one_paid = "20001=700 20003=2000 20004=250 >50123=400 C/30001=450";
    for (file, reference, offer) in [("m", "M1", one_paid), ("n", "M1", one_paid), ("a", "A1", WITHOUT_B)] {
        let more = format!("<AcctSvcrRef>{reference}</AcctSvcrRef>");
        let entries = format!("<Id>{file}</Id>{}", entry(&a, "Bravo", 250, "20002", &more));
        write_statement(&a, &format!("inbox/{file}.xml"), &entries);
        a.run("send inbox");
        assert_eq!(a.offer(), offer, "{file}");
    }
}

#[test]
fn an_unknown_party_stops_its_side_whatever_it_pays() {
    for (euros, text) in [(700, "Flour"), (1000, "20001"), (30, "Milk")] {
        leaves(NO_BILL, |a| entry(a, "Anna Berger", euros, text, ""));
    }
}

#[test]
fn a_payment_service_stops_the_firm_whose_number_or_amount_it_has() {
    for (euros, text) in [(450, "Your purchase"), (461, "Your purchase 30001")] {
        leaves("20001=700 20002=250 20003=2000 >50123=400", |a| entry(a, "PayPal", euros, text, ""));
    }
    leaves(ALL, |a| entry(a, "PayPal", 33, "Your purchase", ""));
}

#[test]
fn also_by_the_amount_that_a_setoff_has_left() {
    leaves(WITHOUT_B, |a| entry(a, "PayPal", 700, "Your purchase", ""));
}

#[test]
fn so_does_a_payment_among_the_wages() {
    let wages = "<BkTxCd><Domn><Fmly><SubFmlyCd>SALA</SubFmlyCd></Fmly></Domn></BkTxCd>";
    leaves(ALL, |a| entry(a, "Eva Kessler", 2100, "Pay", wages));
    leaves(WITHOUT_B, |a| entry(a, "Bravo", 30, "Pay", wages));
    leaves(WITHOUT_B, |a| entry(a, "Eva Kessler", 250, "Pay", wages));
}

#[test]
fn a_net_payment_holds_back_the_sale_that_it_names() {
    leaves("20001=700 20002=250 C/30001=450", |a| entry(a, "Bravo", 1600, "20003 less our 50123", ""));
}

#[test]
fn or_whose_remainder_it_falls_short_by() {
    leaves("20001=700 20002=250 C/30001=450", |a| entry(a, "Bravo", 1600, "20003, netted", ""));
    leaves("20002=250 20003=2000 C/30001=450", |a| entry(a, "Bravo", 300, "20001, netted", ""));
}

/// Like [`leaves`], on a computer that has fetched nothing since before the setoff.
#[track_caller]
fn leaves_unfetched(offer: &str, party: &str, euros: u64, text: &str) {
    for command in ["send inbox", "watch --once inbox", "send --add inbox/bank.xml"] {
        let a = before_the_setoff();
        a.night("20001=300 >50123=300");
        write_statement(&a, "inbox/bank.xml", &entry(&a, party, euros, text, ""));
        a.run_or_ask(command);
        assert_eq!(a.offer(), offer, "{command}: {text}");
    }
}

#[test]
fn a_remainder_under_another_number_counts_although_its_setoff_was_not_fetched() {
    leaves_unfetched(WITHOUT_B, "Bravo", 700, "20003");
}

#[test]
fn so_does_one_that_goes_to_a_payment_service() {
    leaves_unfetched(WITHOUT_B, "PayPal", 700, "Your purchase");
    leaves_unfetched(ALL, "PayPal", 33, "Your purchase");
}

#[test]
fn and_one_that_is_netted() {
    leaves_unfetched("20001=700 20002=250 C/30001=450", "Bravo", 1600, "20003, netted");
}

/// One message of a bank about a payment of 250.00 for bill 20002. `head` precedes the entry.
fn message(a: &Desk, camt: u8, head: &str, reference: &str) -> String {
    let [outer, inner] = match camt {
        52 => ["BkToCstmrAcctRpt", "Rpt"],
        53 => ["BkToCstmrStmt", "Stmt"],
        _ => ["BkToCstmrDbtCdtNtfctn", "Ntfctn"],
    };
    let entry = entry(a, "Bravo", 250, "20002", &format!("<AcctSvcrRef>{reference}</AcctSvcrRef>"));
    format!("<Document><{outer}><{inner}>{head}{entry}</{inner}></{outer}></Document>")
}

/// Gives the messages one at a time, and no two files are equal. Says whether B's other bills then wait.
fn count_as_two(messages: &[(u8, &str, &str)]) -> bool {
    let verdicts = ["send inbox", "send --add inbox/bank.xml"].map(|command| {
        let a = with_five_einvoices();
        for (place, &(camt, head, reference)) in messages.iter().enumerate() {
            assert!(a.offer().contains("20003"), "message {place} comes too late to matter");
            a.write("inbox/bank.xml", &(message(&a, camt, head, reference) + &"\n".repeat(place)));
            a.run(command);
        }
        a.offer() == WITHOUT_B
    });
    assert_eq!(verdicts[0], verdicts[1]);
    verdicts[0]
}

const FIRST: &str = "<Id>1</Id><Acct><Id><IBAN>DE11</IBAN></Id></Acct>";
const SECOND: &str = "<Id>2</Id><Acct><Id><IBAN>DE11</IBAN></Id></Acct>";
const OF_ANOTHER_ACCOUNT: &str = "<Id>1</Id><Acct><Id><IBAN>DE22</IBAN></Id></Acct>";

#[test]
fn equal_payments_are_two_although_their_messages_come_one_at_a_time() {
    for messages in [
        &[(53, FIRST, "R1"), (53, SECOND, "R2")][..],
        &[(53, FIRST, ""), (53, SECOND, "")],
        &[(53, FIRST, "R1"), (53, OF_ANOTHER_ACCOUNT, "R1")],
        &[(54, FIRST, "N1"), (54, SECOND, "N2")],
        &[(54, FIRST, "N1"), (53, OF_ANOTHER_ACCOUNT, "R1")],
        &[(54, FIRST, "N1"), (53, FIRST, "R1"), (53, SECOND, "R2")],
    ] {
        assert!(count_as_two(messages), "{messages:?}");
    }
}

#[test]
fn one_payment_stays_one_in_each_kind_of_message_and_when_that_comes_again() {
    for messages in [
        &[(53, FIRST, "R1"), (53, SECOND, "R1")][..],
        &[(53, FIRST, ""), (53, FIRST, "")],
        &[(52, FIRST, ""), (54, FIRST, "N1"), (53, SECOND, "R1"), (54, FIRST, "N1"), (53, SECOND, "R1")],
    ] {
        assert!(!count_as_two(messages), "{messages:?}");
    }
}

/// The bank sends several statements a day, and the one with the first payment is never given. The test above has
/// the same files for one payment.
#[test]
#[should_panic(expected = "known bug: they count as one")]
fn a_notification_and_the_statement_of_an_equal_payment_are_two() {
    assert!(count_as_two(&[(54, FIRST, "N1"), (53, SECOND, "R1")]), "known bug: they count as one");
}

/// A note over 200.00 takes out bill 20003, and the firm confirms the rest. Then comes a changed copy of the note.
fn offer_after_a_second_note(change: impl Fn(&Desk, String) -> String) -> String {
    let a = with_five_einvoices();
    a.credit("G1=200", Some("20003"));
    a.run("send inbox");
    a.confirm_open("20003", 1800);
    a.write("inbox/G1.xml", &change(&a, a.read("inbox/G1.xml")));
    a.run("send inbox");
    a.offer()
}

#[test]
fn notes_with_one_number_amount_and_bill_are_two_if_they_say_anything_else() {
    let with_a_reason = |_: &Desk, note: String| note.replacen("</ID>", "</ID><Note>Wet flour</Note>", 1);
    assert!(!offer_after_a_second_note(with_a_reason).contains("20003"));
    assert!(!offer_after_a_second_note(|a, note| note.replace(&a.date(0), &a.date(-1))).contains("20003"));
    assert!(offer_after_a_second_note(|_, note| note.replace("><", ">\r\n<")).contains("20003=1800"));
}

#[test]
fn two_firms_may_give_their_notes_one_number_and_amount() {
    let a = with_five_einvoices();
    for note in ["G1=200", "C/G1=200"] {
        a.credit(note, None);
        a.run("send inbox");
    }
    assert!(!a.offer().contains("30001"), "{}", a.offer());
}

/// The payment fits bill 20003, and its statement goes. Then the e-invoices come, on another computer.
fn later_offer(euros: u64, text: &str, einvoices: &str) -> String {
    let a = with_five_einvoices();
    write_statement(&a, "inbox/bank.xml", &entry(&a, "Bravo", euros, text, ""));
    a.run("send inbox");
    a.remove("inbox/bank.xml");
    a.run("send inbox");
    a.issue(einvoices);
    a.recovered("laptop").run("send inbox");
    let offer = a.offer();
    let earlier = Vec::from_iter(offer.split(' ').filter(|it| ALL.split(' ').any(|own| own == *it)));
    assert_eq!(earlier.join(" "), ALL.replace("20003=2000 ", ""));
    Vec::from_iter(offer.split(' ').filter(|it| !earlier.contains(it))).join(" ")
}

#[test]
fn a_payment_that_fits_stops_a_second_einvoice_that_it_quotes_after_its_statement_has_gone() {
    assert_eq!(later_offer(1900, "20003, 20004", "20004=64 20005=5"), "20005=5");
    assert_eq!(later_offer(1900, "20003, 20004", "C/20004=6"), "C/20004=6");
    assert_eq!(later_offer(2000, "20003 and RE 2027 8", "RE-2027-008=64 RE-2027-009=5"), "RE-2027-009=5");
    assert_eq!(later_offer(1900, "20003, 20003A", "20003A=64 20005=5"), "20005=5");
}

#[test]
fn and_one_that_has_just_its_amount() {
    assert_eq!(later_offer(64, "20003", "20004=64 20005=5"), "20005=5");
}

#[test]
fn what_payments_have_quoted_still_stops_an_einvoice_when_the_backup_has_no_room_for_it() {
    let a = with_five_einvoices();
    let part = |at: u64| {
        let numbers = String::from_iter((0..20).map(|it| format!(" {}", 700_000 + 20 * at + it)));
        entry(&a, "Bravo", 1, &format!("{} {numbers}", 40_000 + at), "")
    };
    for round in 0..20 {
        let places = 20 * round..20 * (round + 1);
        let bills = Vec::from_iter(places.clone().map(|at| (40_000 + at).to_string()));
        a.issue(&(bills.join("=1 ") + "=1"));
        write_statement(&a, "inbox/bank.xml", &String::from_iter(places.map(part)));
        a.run("send inbox");
        a.remove("inbox/bank.xml");
        a.discard(&bills.join(" "));
    }
    a.run("send inbox");
    a.run("confirm --all");
    a.issue("700003=64");
    a.run("send inbox");
    assert_eq!(a.offered("700003"), 0);
}

fn issue_with_a_reference(a: &Desk, number: &str, euros: u64, reference: &str) {
    a.issue(&format!("{number}={euros}"));
    let file = format!("inbox/{number}.xml");
    let asking = format!("</ID><PaymentMeans><PaymentID>{reference}</PaymentID></PaymentMeans>");
    a.write(&file, &a.read(&file).replacen("</ID>", &asking, 1));
}

#[test]
fn a_payment_that_fits_stops_a_later_einvoice_whose_reference_it_has() {
    for (quoted, asked, has_gone) in [
        ("RF18539007547034", "RF18539007547034", false),
        ("RF18539007547034", "RF18539007547034", true),
        ("RF18 5390 0754 7034", "RF18539007547034", true),
        ("RF18539007547034", "RF18 5390 0754 7034", true),
        ("539007547034", "RF18539007547034", true),
        ("RF18539007547034", "539007547034", true),
    ] {
        let a = with_five_einvoices();
        write_statement(&a, "inbox/bank.xml", &entry(&a, "Bravo", 1900, &format!("20003 {quoted}"), ""));
        a.run("send inbox");
        if has_gone {
            a.remove("inbox/bank.xml");
        }
        issue_with_a_reference(&a, "20004", 64, asked);
        issue_with_a_reference(&a, "20005", 5, "RF71234823412");
        a.run("send inbox");
        assert_eq!([a.offered("20004"), a.offered("20005")], [0, 5], "{quoted} for {asked}");
    }
}

#[test]
fn a_reference_that_the_paid_einvoice_had_too_stops_no_later_one() {
    let a = with_five_einvoices();
    issue_with_a_reference(&a, "20004", 64, "700 412 9");
    write_statement(&a, "inbox/bank.xml", &entry(&a, "Bravo", 64, "20004 7004129", ""));
    a.run("send inbox");
    a.remove("inbox/bank.xml");
    a.discard("20004");
    issue_with_a_reference(&a, "20005", 5, "700 412 9");
    a.run("send inbox");
    assert_eq!(a.offered("20005"), 5);
}

#[test]
fn a_payment_with_words_stops_a_later_einvoice_whose_number_has_no_digit() {
    assert_eq!(later_offer(1900, "20003 and MARCH", "MARCH=64 20005=5"), "20005=5");
}
