//! Bank statements of which each takes the place of the last. No amount of a payment is kept, so none shows a refund.

use crate::desk::Desk;

const BOOKED: &str = "<CdtDbtInd>DBIT</CdtDbtInd><Sts>BOOK</Sts>";
const PENDING: &str = "<CdtDbtInd>DBIT</CdtDbtInd><Sts><Cd>PDNG</Cd></Sts>";
const RETURNED: &str = "<CdtDbtInd>CRDT</CdtDbtInd><RvslInd>true</RvslInd>";

/// Sends twice with today's statement, whose entry names bill 20001. Gives the refund in cents.
fn shows(a: &Desk, kind: &str, euros: u64) -> u64 {
    shows_with_text(a, kind, euros, "Invoice 20001")
}

fn shows_with_text(a: &Desk, kind: &str, euros: u64, text: &str) -> u64 {
    let statement = format!(
        "<Document><BkToCstmrStmt><Stmt><Ntry><Amt Ccy='EUR'>{euros}</Amt>{kind}<BookgDt><Dt>{}</Dt></BookgDt><NtryDtls>\
         <TxDtls><RltdPties><Cdtr><Nm>Bravo</Nm></Cdtr></RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>\
         </NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>",
        a.date(0)
    );
    a.run("contact Bravo B");
    a.write("inbox/bank.xml", &statement);
    a.run("send inbox");
    let refund = a.run("send inbox")["refunds"][0]["amount_cents"].as_u64().unwrap_or(0);
    assert_eq!(a.offered("20001"), 0);
    refund
}

fn with_30_of_100_set_off() -> Desk {
    let a = Desk::new().with_a_sale();
    a.issue("20001=100");
    a.run("send inbox");
    a.night("20001=30");
    a
}

#[test]
fn a_payment_with_last_months_text_holds_back_this_months_bill() {
    let a = Desk::new();
    a.issue("20001=100");
    shows(&a, BOOKED, 100);
    a.quiet_nights(28);
    a.issue("20002=100");
    a.run("send inbox");
    assert_eq!(a.offer(), "20002=100");
    shows(&a, BOOKED, 100);
    assert_eq!(a.offer(), "");
}

#[test]
fn a_payment_that_was_long_pending_shows_no_refund() {
    let a = with_30_of_100_set_off();
    shows(&a, PENDING, 40);
    a.quiet_nights(8);
    assert_eq!(shows(&a, BOOKED, 40), 0);
    a.quiet_nights(1);
    assert_eq!(shows(&a, BOOKED, 40), 0);
    a.quiet_nights(5);
    assert_eq!(shows(&a, BOOKED, 40), 0);
}

#[test]
fn nor_does_one_that_came_back_with_a_fee() {
    let a = with_30_of_100_set_off();
    for (kind, euros) in [(BOOKED, 40), (RETURNED, 37), (BOOKED, 40), (BOOKED, 62)] {
        assert_eq!(shows(&a, kind, euros), 0, "{kind} {euros}");
        a.quiet_nights(3);
    }
}

#[test]
fn a_bill_that_is_reopened_forgets_its_payments() {
    let a = with_30_of_100_set_off();
    shows(&a, BOOKED, 70);
    a.remove("inbox/bank.xml");
    a.put_back("20001");
    a.run("send inbox");
    a.quiet_nights(10);
    assert_eq!(shows(&a, BOOKED, 70), 0);
}

#[test]
fn a_return_needs_no_text() {
    let a = with_30_of_100_set_off();
    for (kind, text) in [(BOOKED, "Invoice 20001"), (RETURNED, "Account closed")] {
        shows_with_text(&a, kind, 40, text);
        a.quiet_nights(3);
    }
    assert_eq!(shows(&a, BOOKED, 40), 0);
}
