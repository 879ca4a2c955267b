//! What each kind of bank entry leaves on offer. The reader's own tests stop at the evidence, and know of no setoff.

use crate::desk::Desk;

const ALL: &str = "20001=700 20002=250 20003=2000 >50123=400 C/30001=450";
const WITHOUT_B: &str = ">50123=400 C/30001=450";
const NO_BILL: &str = ">50123=400";

/// 300.00 of the first bill has been set off. B is called Bravo, and PayPal is no member.
fn with_five_einvoices() -> Desk {
    let a = Desk::new();
    a.issue("20001=1000 20002=250 20003=2000 C/30001=450 >50123=700");
    a.run("contact Bravo B");
    a.run("contact PayPal --not-a-member");
    a.run("send inbox");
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
