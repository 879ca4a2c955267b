//! Which e-invoices a bank's statement takes out of the book.

use gridlock_book::Side;
use gridlock_bookkeeping::{Firm, Import, Settings, Severity, Source, import};

const UBL: &str = include_str!("fixtures/einvoices/ubl.xml");
const CII: &str = include_str!("fixtures/einvoices/cii.xml");
const CAMT: &str = include_str!("fixtures/camt.053.xml");

/// Name, id, number, amount and date of issue.
const BILLS: [[&str; 5]; 6] = [
    ["Müller Mühle GmbH", "DE811111111", "RE-2026-0041", "100.00", "2026-12-01"],
    ["Müller Mühle GmbH", "DE811111111", "RE-2026-0042", "200.00", "2026-12-02"],
    ["Müller Mühle GmbH", "DE811111111", "RE-2026-0043", "100.00", "2026-12-24"],
    ["Inn", "DE822222222", "12", "50.00", "2026-12-01"],
    ["Inn", "DE822222222", "13", "50.00", "2026-12-02"],
    ["Dairy", "DE833333333", "12", "77.77", "2026-12-02"],
];

fn read(files: impl IntoIterator<Item = String>) -> Import {
    let sources = Vec::from_iter(files.into_iter().map(|file| Source::new("file.xml", file.into())));
    import(
        &sources,
        Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false },
        &Settings::default(),
    )
}

fn bills() -> impl Iterator<Item = String> {
    BILLS.into_iter().map(|values| {
        let old = ["Brandt &amp; Sons Packaging", "DE 855 555 555", "P-2026-118", "647.9", "2026-12-10"];
        old.into_iter().zip(values).fold(UBL.to_owned(), |xml, (old, new)| xml.replace(old, new))
    })
}

/// In version 2, on 21 December.
fn payment(name: &str, amount: &str, text: &str) -> String {
    format!(
        "<Document><BkToCstmrStmt><Stmt><Ntry><Amt Ccy='EUR'>{amount}</Amt><CdtDbtInd>DBIT</CdtDbtInd>\
         <BookgDt><Dt>2026-12-21</Dt></BookgDt><NtryDtls><TxDtls><RltdPties><Cdtr><Nm>{name}</Nm></Cdtr></RltdPties>\
         <RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls></NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>"
    )
}

/// Their places in [`BILLS`].
fn paid_by(statement: &str) -> Vec<usize> {
    let found = read(bills().chain([statement.to_owned()]));
    assert_eq!(found.count(Severity::Error), 0);
    assert_eq!(found.items.len() + found.closed.len(), BILLS.len());
    assert_eq!(found.count(Severity::LeftOut), found.closed.len());

    let mut added = read([statement.to_owned()]);
    added.check_against(read(bills()).items.iter().map(|item| &item.invoice));
    added.closed.sort();
    assert_eq!(added.closed, found.closed, "adding the statement to a book does the same");
    found.contradicted.iter().map(|item| item.files[0]).collect()
}

#[test]
fn a_payment_that_its_invoices_account_for_takes_out_no_others() {
    for (name, amount, text, paid) in [
        ("MUELLER MUEHLE", "100.00", "RE-2026-0041", &[0][..]),
        ("Muller Muhle GmbH", "300.00", "Rg. re 2026/41,RE2026-42 Danke", &[0, 1]),
        ("MUELLER MUEHLE", "100.00", "The rest of RE-2026-0042", &[1]),
        ("MUELLER MUEHLE", "100.00", "In advance: RE-2026-0043", &[2]),
        ("A payment service", "60.00", "RE-2026-0041", &[0]),
        ("The Inn Ltd", "50.00", "Invoice 12", &[3]),
        ("Tax office", "500.00", "Wage tax 12 2026", &[]),
    ] {
        assert_eq!(paid_by(&payment(name, amount, text)), paid, "{text}");
    }
}

#[test]
fn any_other_takes_out_every_earlier_invoice_that_it_may_be_for() {
    for (name, amount, text, paid) in [
        ("MUELLER MUEHLE", "150.00", "On account", &[0, 1][..]),
        ("MUELLER MUEHLE", "100.00", "This may be the rest of the larger one", &[0, 1]),
        ("MUELLER MUEHLE", "300.00", "RE-2026-0041 and others", &[0, 1]),
        ("A payment service", "300.00", "RE-2026-0041 and more", &[0, 1]),
        ("Inn", "50.00", "Invoice of 2.12.2026", &[3, 4]),
        ("Inn", "20.00", "12 loaves", &[3, 4]),
        ("J. Smith", "77.77", "Milk", &[5]),
    ] {
        assert_eq!(paid_by(&payment(name, amount, text)), paid, "{text}");
    }
    assert_eq!(paid_by(&payment("MUELLER MUEHLE", "90.00", "RE-2026-0041").replace("EUR", "GBP")), [0, 1]);
}

#[test]
fn receipts_reversals_and_setoffs_pay_no_bill() {
    let paid = payment("MUELLER MUEHLE", "100.00", "RE-2026-0041");
    for statement in [
        paid.replace("DBIT", "CRDT"),
        paid.replace("<BookgDt>", "<RvslInd>true</RvslInd><BookgDt>"),
        paid.replace("<Stmt>", "<Stmt><Acct><Id><Othr><Id>GRIDLOCK</Id></Othr></Id></Acct>"),
    ] {
        assert!(paid_by(&statement).is_empty(), "{statement}");
    }
}

#[test]
fn a_batch_is_read_payment_by_payment_and_a_bad_entry_is_an_error() {
    let findings =
        |camt: String| Vec::from_iter(read([UBL.into(), camt]).findings.iter().map(|it| it.to_string()));
    assert_eq!(
        findings(CAMT.into()).last().unwrap(),
        "file.xml:6: the payment at file.xml:12 may be for invoice P-2026-118, so that counts as paid"
    );
    for (old, new, words) in [
        ("52.10", "52,10", "file.xml:12: \"52,10\" is not an amount"),
        ("DBIT", "", "file.xml:12: the payment's direction is missing"),
    ] {
        assert!(findings(CAMT.replace(old, new))[0].starts_with(words), "{words}");
    }
}

#[test]
fn the_account_or_reference_that_an_einvoice_asks_for_tells_its_firm_under_any_name() {
    let ubl = "<cac:PaymentMeans><cbc:PaymentID>RF18 5390 0754</cbc:PaymentID><cac:PayeeFinancialAccount>\
        <cbc:ID>DE02 1203 0000</cbc:ID></cac:PayeeFinancialAccount></cac:PaymentMeans><cac:LegalMonetaryTotal>";
    let cii = "<ram:PaymentReference>RF18 5390 0754</ram:PaymentReference><ram:SpecifiedTradeSettlementPaymentMeans>\
        <ram:PayeePartyCreditorFinancialAccount><ram:IBANID>DE0212030000</ram:IBANID>\
        </ram:PayeePartyCreditorFinancialAccount><ram:PayerPartyDebtorFinancialAccount>\
        <ram:IBANID>DE0212030000</ram:IBANID></ram:PayerPartyDebtorFinancialAccount>\
        </ram:SpecifiedTradeSettlementPaymentMeans><ram:InvoiceCurrencyCode>";
    let buyer = "<ram:BuyerTradeParty>";
    let id = "<ram:SpecifiedTaxRegistration><ram:ID schemeID='VA'>DE833333333</ram:ID></ram:SpecifiedTaxRegistration>";
    let sale = CII.replace(buyer, &format!("{buyer}{id}"));
    for einvoice in
        [UBL.replace("<cac:LegalMonetaryTotal>", ubl), sale.replace("<ram:InvoiceCurrencyCode>", cii)]
    {
        let side = read([einvoice.clone()]).items[0].invoice.side;
        let is_paid = |account: &str, text| {
            let account = format!("</Cdtr><CdtrAcct><Id><IBAN>{account}</IBAN></Id></CdtrAcct>");
            let mut statement = payment("J. Smith", "12.34", text).replace("</Cdtr>", &account);
            if side == Side::Receivable {
                statement = statement.replace("DBIT", "CRDT").replace("Cdtr", "Dbtr");
            }
            read([einvoice.clone(), statement]).closed.len() == 1
        };
        assert!(is_paid("DE0212030000", "Thanks"));
        assert!(is_paid("DE9999999999", "RF1853900754"));
        assert!(!is_paid("DE9999999999", "Thanks"));
    }
}

#[test]
fn what_a_payment_leaves_of_an_invoice_is_told_only_where_that_is_plain() {
    for (name, amount, text, unpaid) in [
        ("MUELLER MUEHLE", "300.00", "RE-2026-0041 RE-2026-0042", &[0, 0][..]),
        ("MUELLER MUEHLE", "98.00", "RE-2026-0041", &[200]),
        ("MUELLER MUEHLE", "250.00", "RE-2026-0041 RE-2026-0042", &[5000, 5000]),
        ("MUELLER MUEHLE", "90.00", "RE-2026-0041 RE-2026-0042", &[]),
        ("MUELLER MUEHLE", "100.00", "On account", &[]),
        ("A payment service", "60.00", "RE-2026-0041", &[]),
    ] {
        let statement = payment(name, amount, text);
        let found = read(bills().chain([statement.clone(), statement]));
        assert_eq!(Vec::from_iter(found.unpaid_cents.iter().map(|it| it.1)), unpaid, "{amount} for {text}");
    }
}

#[test]
fn an_account_that_one_einvoice_names_hides_no_payment_of_another_firms_amount() {
    let shared = "<cac:PaymentMeans><cac:PayeeFinancialAccount><cbc:ID>DE0212030000</cbc:ID>\
        </cac:PayeeFinancialAccount></cac:PaymentMeans><cac:LegalMonetaryTotal>";
    let account = "</Cdtr><CdtrAcct><Id><IBAN>DE0212030000</IBAN></Id></CdtrAcct>";
    let statement = payment("A payment service", "77.77", "Thanks").replace("</Cdtr>", account);
    let closed = |einvoice: String| read(bills().chain([einvoice, statement.clone()])).closed;
    let by_amount = closed(UBL.into());
    let by_both = closed(UBL.replace("<cac:LegalMonetaryTotal>", shared));
    assert!(!by_amount.is_empty() && by_amount.iter().all(|it| by_both.contains(it)), "{by_both:?}");
}
