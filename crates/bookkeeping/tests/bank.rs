//! What a bank's statement says of e-invoices.

mod stopping;

use gridlock_book::Side;
use gridlock_bookkeeping::{Circumstances, Firm, Import, Settings, Severity, Source, import_under};

use self::stopping::stopped;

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
    read_under(Circumstances::default(), files)
}

fn read_under(circumstances: Circumstances, files: impl IntoIterator<Item = String>) -> Import {
    let sources = Vec::from_iter(files.into_iter().map(|file| Source::new("file.xml", file.into())));
    let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
    import_under(circumstances, &sources, firm, &Settings::default())
}

/// The places of the files whose invoices are taken out, and of those whose invoices wait.
fn stopped_in(found: &Import) -> [Vec<usize>; 2] {
    let mut items = Vec::from_iter(&found.items);
    items.sort_by_key(|it| it.files[0]);
    stopped(&Vec::from_iter(items.iter().map(|it| &it.invoice)), &found.evidence).map(Vec::from_iter)
}

fn bills() -> impl Iterator<Item = String> {
    BILLS.into_iter().map(|values| {
        let old = ["Brandt &amp; Sons Packaging", "DE 855 555 555", "P-2026-118", "647.9", "2026-12-10"];
        let unpaid = UBL.replace("747.9", "647.9").replace(">100</cbc:Prepaid", ">0</cbc:Prepaid");
        old.into_iter().zip(values).fold(unpaid, |xml, (old, new)| xml.replace(old, new))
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
fn stopped_by(statement: &str) -> [Vec<usize>; 2] {
    let found = read(bills().chain([statement.to_owned()]));
    assert_eq!((found.count(Severity::Error), found.items.len()), (0, BILLS.len()));
    let listed = &|| found.items.iter().map(|it| it.invoice.clone()).collect();
    let mut added = read_under(Circumstances { listed, today: None }, [statement.to_owned()]);
    added.evidence.iter_mut().for_each(|it| it.file = BILLS.len());
    assert_eq!(added.evidence, found.evidence, "adding the statement to a book does the same");
    stopped_in(&found)
}

#[test]
fn a_payment_that_its_invoices_have_room_for_stops_no_others() {
    for (name, amount, text, paid) in [
        ("MULLER MUHLE", "100.00", "RE-2026-0041", &[0][..]),
        ("MULLER MUHLE", "98.00", "RE-2026-0041", &[0]),
        ("Muller Muhle GmbH", "300.00", "Rg. re 2026/41,RE2026-42 Danke", &[0, 1]),
        ("MULLER MUHLE", "250.00", "RE-2026-0041 RE-2026-0042", &[0, 1]),
        ("MULLER MUHLE", "90.00", "RE-2026-0041 RE-2026-0042", &[0, 1]),
        ("MULLER MUHLE", "100.00", "In advance: RE-2026-0043", &[2]),
        ("Inn Ltd", "50.00", "Invoice 12", &[3]),
    ] {
        assert_eq!(stopped_by(&payment(name, amount, text)), [paid, &[]], "{text}");
    }
}

#[test]
fn any_other_stops_its_account() {
    for (name, amount, text, paid, waiting) in [
        ("MULLER MUHLE", "150.00", "On account", &[][..], &[0, 1, 2][..]),
        ("MULLER MUHLE", "100.00", "This may be the rest of the larger one", &[], &[0, 1, 2]),
        ("MULLER MUHLE", "100.00", "The rest of RE-2026-0042", &[1], &[0, 2]),
        ("MULLER MUHLE", "300.00", "RE-2026-0041 and others", &[0], &[1, 2]),
        ("Inn", "50.00", "Invoice of 2.12.2026", &[], &[3, 4]),
        ("Inn", "20.00", "12 loaves", &[3], &[4]),
    ] {
        assert_eq!(stopped_by(&payment(name, amount, text)), [paid, waiting], "{text}");
    }
    let in_pounds = payment("MULLER MUHLE", "90.00", "RE-2026-0041").replace("EUR", "GBP");
    assert_eq!(stopped_by(&in_pounds), [vec![0], vec![1, 2]]);
}

#[test]
fn a_party_that_is_not_known_exactly_stops_its_side() {
    for (name, amount, text, paid) in [
        ("MUELLER MUEHLE", "100.00", "RE-2026-0041", &[0][..]),
        ("MUELLER MUEHLE", "150.00", "On account", &[]),
        ("A payment service", "60.00", "RE-2026-0041", &[0]),
        ("A payment service", "300.00", "RE-2026-0041 and more", &[0]),
        ("The Inn Ltd", "50.00", "Invoice 12", &[3, 5]),
        ("J. Smith", "77.77", "Milk", &[]),
        ("Tax office", "500.00", "Wage tax 12 2026", &[]),
    ] {
        let [out, waiting] = stopped_by(&payment(name, amount, text));
        assert_eq!((&out[..], out.len() + waiting.len()), (paid, BILLS.len()), "{text}");
    }
}

#[test]
fn an_entry_is_the_same_evidence_in_each_file_and_two_equal_ones_are_two() {
    let once = payment("Inn", "50.00", "Invoice 12");
    let entry = &once[once.find("<Ntry>").unwrap()..once.find("</Stmt>").unwrap()];
    let twice = once.replace(entry, &entry.repeat(2));
    let identities =
        |files: Vec<String>| Vec::from_iter(read(files).evidence.into_iter().map(|it| it.identity));
    let all = identities(vec![once.clone(), twice]);
    assert!(all[0] == all[1] && all[1] != all[2], "{all:?}");
    assert_eq!(
        identities(bills().chain([once]).collect()),
        all[..1],
        "it is the same once its party is known"
    );
}

#[test]
fn receipts_reversals_and_setoffs_pay_no_bill() {
    let paid = payment("MULLER MUHLE", "100.00", "RE-2026-0041");
    for statement in [
        paid.replace("DBIT", "CRDT"),
        paid.replace("<BookgDt>", "<RvslInd>true</RvslInd><BookgDt>"),
        paid.replace("<Stmt>", "<Stmt><Acct><Id><Othr><Id>GRIDLOCK</Id></Othr></Id></Acct>"),
    ] {
        assert!(stopped_by(&statement).concat().is_empty(), "{statement}");
    }
}

#[test]
fn a_batch_is_read_payment_by_payment_and_a_bad_entry_is_an_error() {
    assert_eq!(stopped_in(&read([UBL.into(), CAMT.into()])), [vec![0], vec![]]);
    for (old, new, words) in [
        ("52.10", "52,10", "file.xml:12: \"52,10\" is not an amount"),
        ("DBIT", "", "file.xml:12: the payment's direction is missing"),
    ] {
        let found = read([UBL.into(), CAMT.replace(old, new)]);
        assert!(found.findings[0].to_string().starts_with(words), "{words}");
        assert_eq!(stopped_in(&found).concat(), [0], "the entry may have paid it");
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
        let outcome = |account: &str, text| {
            let account = format!("</Cdtr><CdtrAcct><Id><IBAN>{account}</IBAN></Id></CdtrAcct>");
            let mut statement = payment("J. Smith", "12.34", text).replace("</Cdtr>", &account);
            if side == Side::Receivable {
                statement = statement.replace("DBIT", "CRDT").replace("Cdtr", "Dbtr");
            }
            let found = read([einvoice.clone(), statement]);
            (stopped_in(&found).map(|it| it.len()), found.unknown_contacts.len())
        };
        assert_eq!(outcome("DE0212030000", "RF1853900754"), ([1, 0], 0));
        assert_eq!(outcome("DE0212030000", "Thanks"), ([0, 1], 0));
        assert_eq!(outcome("DE9999999999", "RF1853900754"), ([1, 0], 1));
        assert_eq!(outcome("DE9999999999", "Thanks"), ([0, 1], 1));
    }
}

#[test]
fn an_account_that_one_einvoice_names_hides_no_payment_of_another_firms_amount() {
    let shared = "<cac:PaymentMeans><cac:PayeeFinancialAccount><cbc:ID>DE0212030000</cbc:ID>\
        </cac:PayeeFinancialAccount></cac:PaymentMeans><cac:LegalMonetaryTotal>";
    let account = "</Cdtr><CdtrAcct><Id><IBAN>DE0212030000</IBAN></Id></CdtrAcct>";
    let statement = payment("A payment service", "77.77", "Thanks").replace("</Cdtr>", account);
    let einvoice = UBL.replace("<cac:LegalMonetaryTotal>", shared);
    assert_eq!(stopped_in(&read(bills().chain([einvoice, statement]))), [vec![], vec![5, 6]]);
}
