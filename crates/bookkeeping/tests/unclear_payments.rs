//! A payment's evidence is weighed as a whole, and what it leaves open holds back only the invoices concerned.

use gridlock_book::Invoice;
use gridlock_bookkeeping::{Circumstances, Firm, Import, Settings, Severity, Source, import_under};

const MILL: &str = "DE02120300000000202051";

/// A bill of 1 December. `terms` is how it asks to be paid. A trading name follows the name after a bar.
fn bill(names: &str, number: &str, amount: &str, terms: &str) -> String {
    let party = |role, id: &str, names: &str| {
        let (name, trading) = names.split_once('|').unwrap_or((names, ""));
        format!(
            "<{role}><Party><PartyName><Name>{trading}</Name></PartyName><PartyTaxScheme><CompanyID>{id}</CompanyID>\
             <TaxScheme><ID>VAT</ID></TaxScheme></PartyTaxScheme>\
             <PartyLegalEntity><RegistrationName>{name}</RegistrationName></PartyLegalEntity></Party></{role}>"
        )
    };
    format!(
        "<Invoice><ID>{number}</ID><IssueDate>2026-12-01</IssueDate><InvoiceTypeCode>380</InvoiceTypeCode>\
         <DocumentCurrencyCode>EUR</DocumentCurrencyCode>{}{}<PaymentMeans>{terms}</PaymentMeans>\
         <LegalMonetaryTotal><PayableAmount>{amount}</PayableAmount></LegalMonetaryTotal></Invoice>",
        party("AccountingSupplierParty", &format!("X{}", &names[..3]), names),
        party("AccountingCustomerParty", "DE800000000", "Bakery"),
    )
}

/// A debit of 21 December.
fn entry(amount: &str, inside: &str) -> String {
    format!(
        "<Ntry><Amt Ccy='EUR'>{amount}</Amt><CdtDbtInd>DBIT</CdtDbtInd><BookgDt><Dt>2026-12-21</Dt></BookgDt>{inside}</Ntry>"
    )
}

/// An account follows the name after a bar.
fn transaction(party: &str, amount: &str, text: &str) -> String {
    let (name, account) = party.split_once('|').unwrap_or((party, ""));
    format!(
        "<TxDtls><Amt Ccy='EUR'>{amount}</Amt><RltdPties><Cdtr><Nm>{name}</Nm></Cdtr><CdtrAcct><Id><IBAN>{account}</IBAN></Id>\
         </CdtrAcct></RltdPties><RmtInf><Ustrd>{text}</Ustrd></RmtInf></TxDtls>"
    )
}

fn payment(party: &str, amount: &str, text: &str) -> String {
    entry(amount, &format!("<NtryDtls>{}</NtryDtls>", transaction(party, amount, text)))
}

fn text(text: &str) -> String {
    format!("<AddtlNtryInf>{text}</AddtlNtryInf>")
}

fn code(code: &str) -> String {
    format!("<BkTxCd><Domn><Fmly><SubFmlyCd>{code}</SubFmlyCd></Fmly></Domn></BkTxCd>")
}

struct Folder {
    files: Vec<String>,
    settings: Settings,
    setoffs: Vec<(Invoice, u64)>,
}

impl Folder {
    fn with(statements: &[&str]) -> Self {
        let terms = |reference| {
            format!(
                "<PaymentID>{reference}</PaymentID><PayeeFinancialAccount><ID>{MILL}</ID></PayeeFinancialAccount>"
            )
        };
        let mut files = vec![
            bill("Eifel Mill GmbH", "INV-0877", "1000.00", &terms("RF18539007547034")),
            bill("Eifel Mill GmbH", "INV-0878", "250.00", &terms("7731045")),
            bill("Spedition Albers KG", "2026", "3000.00", ""),
            bill("Spedition Albers KG", "4711", "450.00", ""),
            bill("Marta Kessler|Hotel Rheinblick", "12", "77.77", ""),
        ];
        let message = |it| format!("<Document><BkToCstmrStmt><Stmt>{it}</Stmt></BkToCstmrStmt></Document>");
        files.extend(statements.iter().map(message));
        Self { files, settings: Settings::default(), setoffs: Vec::new() }
    }

    fn import(&self) -> Import {
        let source = |(at, file): (usize, &String)| Source::new(format!("{at}.xml"), file.clone().into());
        let sources = Vec::from_iter(self.files.iter().enumerate().map(source));
        let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
        import_under(
            Circumstances { setoffs: &|| self.setoffs.clone(), ..Circumstances::default() },
            &sources,
            firm,
            &self.settings,
        )
    }

    /// The numbers of those that are paid, of those in doubt with a question mark, and the codes of the questions.
    fn outcome(&self) -> String {
        let import = self.import();
        assert_eq!(import.count(Severity::Error), 0, "{:?}", import.findings);
        assert_eq!(import.items.len() + import.closed.len() + import.in_doubt.len(), 5);
        assert_eq!(import.count(Severity::LeftOut), 5 - import.items.len());
        let paid = import.contradicted.iter().map(|it| it.invoice.number.clone());
        let held = import.in_doubt.iter().map(|it| format!("{}?", it.invoice.number));
        let asked = import.findings.iter().filter(|it| it.problem.severity() == Severity::Warning);
        Vec::from_iter(paid.chain(held).chain(asked.map(|it| it.problem.code().to_owned()))).join(" ")
    }

    fn answered(mut self, are_open: bool) -> Self {
        for (question, _) in self.import().questions() {
            self.settings.set_meaning(question.clone(), Some(are_open));
        }
        self
    }
}

#[track_caller]
fn all_give(expected: &str, statements: &[String]) {
    for statement in statements {
        assert_eq!(Folder::with(&[statement]).outcome(), expected, "{statement}");
    }
}

const ALL_HELD: &str = "INV-0877? INV-0878? 12? 2026? 4711?";

#[test]
fn a_number_or_a_reference_names_its_invoice_however_it_is_written() {
    all_give(
        "INV-0877",
        &[
            payment("Anna Berger", "600.00", "INV-0877 in part"),
            entry("600.00", &text(&format!("{} INV-0877", "SEPA TRANSFER ".repeat(30)))),
            payment("Eifel Mill", "1000.00", "RF18 5390 0754 7034"),
            payment("", "600.00", "Ref. 00000000539007547034"),
        ],
    );
    all_give("INV-0878", &[payment("", "245.00", "00000000000007731045")]);
}

#[test]
fn a_firm_is_known_by_any_form_of_its_name_and_in_a_text() {
    let names = ["KESSLER MARTA", "HOTEL RHEINBLICK", "Hotel Rheinbl", "Frau Marta Kessler"];
    all_give("12", &names.map(|name| payment(name, "30.00", "Rooms")));
    let texts =
        ["To Eifel Mill GmbH, flour", "/NAME/EIFEL MILL/REMI/flour", "To DE02 1203 0000 0000 2020 51"];
    all_give("INV-0877 INV-0878", &texts.map(|it| entry("600.00", &text(it))));
}

#[test]
fn an_account_and_an_amount_beat_a_like_name() {
    all_give("INV-0877 INV-0878", &[payment(&format!("Spedition Berger|{MILL}"), "1000.00", "Freight")]);
    all_give("2026? 4711? unknown_party", &[payment("Spedition Berger", "600.00", "Freight")]);
    all_give("4711", &[payment("Spedition Alb. Bonn", "300.00", "Invoice 4711")]);
}

#[test]
fn a_number_that_may_be_there_by_chance_accounts_for_no_payment() {
    all_give(
        "2026 4711",
        &["450.00", "300.00"].map(|it| payment("Spedition Albers", it, "Storage December 2026")),
    );
    all_give(
        "2026",
        &[
            payment("Spedition Albers", "2940.00", "2026"),
            payment("Spedition Albers", "600.00", "Invoice 2026"),
        ],
    );
    let mut folder = Folder::with(&[&payment("Spedition Albers", "441.00", "300 pallets")]);
    folder.files[2] = bill("Spedition Albers KG", "300", "3000.00", "");
    assert_eq!(folder.outcome(), "300 4711? unclear_payment");
}

#[test]
fn an_invoice_may_be_paid_before_it_is_issued() {
    let on = |day, text| payment("Eifel Mill", "250.00", text).replace("2026-12-21", day);
    all_give("INV-0878", &[on("2026-11-29", "7731045")]);
    all_give("INV-0878? unclear_payment", &[on("2026-11-29", "Our order"), on("2026-10-01", "7731045")]);
    all_give("", &[on("2026-11-01", "Flour, October")]);
}

#[test]
fn a_payment_that_comes_back_pays_nothing() {
    let paid = payment("Eifel Mill", "1000.00", "Flour");
    all_give("", &[paid.replace("</TxDtls>", "<RtrInf><Rsn><Cd>MD06</Cd></Rsn></RtrInf></TxDtls>")]);
    let codes = ["UPDD", "RPCR", "RCDD", "PRDD", "UPCQ", "AREV"];
    all_give("", &codes.map(|it| paid.replace("<NtryDtls>", &(code(it) + "<NtryDtls>"))));
}

#[test]
fn a_batch_without_its_payments_holds_back_all_that_it_may_have_paid() {
    let listed = transaction("Tax office", "10.00", "Tax");
    let batches = [
        "<NtryDtls><Btch><NbOfTxs>2</NbOfTxs></Btch></NtryDtls>",
        "<NtryDtls><Btch><PmtInfId>P1</PmtInfId></Btch></NtryDtls>",
        "<NtryDtls><Btch><PmtInfId>P1</PmtInfId></Btch><TxDtls><AddtlTxInf>Order</AddtlTxInf></TxDtls></NtryDtls>",
        &format!("<NtryDtls><Btch><PmtInfId>P1</PmtInfId></Btch>{listed}</NtryDtls>"),
        &format!("<NtryDtls><Btch><NbOfTxs>3</NbOfTxs></Btch>{listed}{listed}</NtryDtls>"),
        "<AddtlInfInd><MsgId>N1</MsgId></AddtlInfInd><AddtlNtryInf>Order</AddtlNtryInf>",
        &text("SEPA-Sammelüberweisung"),
        &text("Batch: wages and suppliers"),
        "",
    ];
    let batches = batches.map(|it| entry("1450.00", it));
    all_give(&format!("{ALL_HELD} batch"), &batches);
    all_give("", &[batches[0].replace("DBIT", "CRDT"), batches[0].replace("2026-12", "2026-10")]);
    assert_eq!(Folder::with(&[&batches[0]]).answered(true).outcome(), "");
    assert_eq!(Folder::with(&[&batches[0]]).answered(false).outcome(), "INV-0877 INV-0878 2026 4711 12");
}

#[test]
fn a_batch_may_be_listed_in_another_file() {
    let batch = |id, amount, listed: &str| {
        entry(amount, &format!("<NtryDtls><Btch><PmtInfId>{id}</PmtInfId></Btch>{listed}</NtryDtls>"))
    };
    let [mill, albers] =
        [transaction("Eifel Mill", "1000.00", "877"), transaction("Spedition Albers", "450.00", "4711")];
    let beside = |details: String| Folder::with(&[&batch("P1", "1450.00", ""), &details]).outcome();
    assert_eq!(beside(batch("P1", "1450.00", &format!("{mill}{albers}"))), "INV-0877 4711");
    assert_eq!(beside(batch("P1", "1000.00", &mill) + &batch("P1", "450.00", &albers)), "INV-0877 4711");
    assert!(beside(batch("P1", "1000.00", &mill)).ends_with("4711? batch"));
    assert!(beside(batch("P2", "1450.00", &format!("{mill}{albers}"))).ends_with("2026? batch"));
}

#[test]
fn a_missing_page_may_have_any_payment() {
    let page = |id, number, is_last| {
        format!("<Id>{id}</Id><StmtPgntn><PgNb>{number}</PgNb><LastPgInd>{is_last}</LastPgInd></StmtPgntn>")
    };
    let (first, last) = (page("S1", 1, false), page("S1", 2, true));
    all_give(&format!("{ALL_HELD} missing_page"), &[first.clone(), last.clone()]);
    assert_eq!(Folder::with(&[&last, &first]).outcome(), "");
    assert!(Folder::with(&[&first, &page("S2", 2, true)]).outcome().starts_with(ALL_HELD));
    assert_eq!(Folder::with(&[&first]).answered(true).outcome(), "");
}

#[test]
fn wages_rent_and_charges_hold_nothing_back() {
    let batch = "<NtryDtls><Btch><NbOfTxs>4</NbOfTxs></Btch></NtryDtls>";
    all_give(
        "",
        &[
            entry("3000.00", &(code("SALA") + batch)),
            entry("9400.00", &(text("Wages December") + batch)),
            entry("12.50", &code("CHRG")),
            payment("Anna Berger", "2100.00", "Gehalt 12/2026"),
            payment("Haus und Grund", "1200.00", "Rent December 2026"),
        ],
    );
    all_give(
        "unknown_party",
        &[payment("Stadtwerke", "130.00", "Power"), payment("Haus und Grund", "980.00", "Rent")],
    );
}

#[test]
fn a_payment_that_shares_nothing_with_its_invoice_is_asked_about_once() {
    let mut folder =
        Folder::with(&[&payment("J. Smith", "70.00", "Milk"), &payment("J. Smith", "5.00", "Eggs")]);
    assert_eq!(folder.outcome(), "12? unknown_party");
    assert_eq!(Vec::from_iter(folder.import().unknown_contacts), [("J. Smith".to_owned(), 1)]);
    folder.settings.set_contact("J. Smith", Some("XMAR")).unwrap();
    assert_eq!(folder.outcome(), "12");
    folder.settings.set_contact("J. Smith", None).unwrap();
    assert_eq!(folder.outcome(), "");
}

#[test]
fn a_payers_name_is_only_text_in_the_command_that_is_suggested() {
    let import = Folder::with(&[&payment("--A \"$(b)\" `c`", "5.00", "Eggs")]).import();
    assert!(import.findings[0].to_string().contains("contact \"A (b) c\" ID"), "{}", import.findings[0]);
}

#[test]
fn a_payment_is_compared_with_what_setoffs_have_left() {
    for (statement, expected) in [
        (payment("Anna Berger", "700.00", "Flour"), "INV-0877"),
        (payment("Eifel Mill", "700.00", "INV-0877"), "INV-0877"),
        (payment("Eifel Mill", "950.00", "INV-0877"), "INV-0877 INV-0878? unclear_payment"),
    ] {
        let mut folder = Folder::with(&[&statement]);
        folder.setoffs = vec![(Folder::with(&[]).import().items[0].invoice.clone(), 30_000)];
        assert_eq!(folder.outcome(), expected);
        assert!(folder.import().unpaid_cents.iter().all(|it| it.1 >= 30_000), "no refund is due");
    }
}

#[test]
fn a_statement_that_is_added_to_a_book_puts_its_invoices_in_doubt() {
    let book = Folder::with(&[]).import().items;
    let mut folder = Folder::with(&[&entry("1450.00", "")]);
    folder.files.drain(..4);
    let mut added = folder.import();
    for _ in 0..2 {
        added.check_against(book.iter().map(|it| &it.invoice));
        assert_eq!((added.in_doubt.len(), added.findings.len(), added.closed.len()), (5, 6, 0));
    }
}

#[test]
fn an_entry_that_names_nobody_holds_nothing_back_if_its_amount_or_id_explains_it() {
    all_give("4711", &[entry("450.00", "")]);
    let by_id = |number, amount| {
        format!(
            "<TxDtls><Refs><EndToEndId>{number}</EndToEndId></Refs><Amt Ccy='EUR'>{amount}</Amt></TxDtls>"
        )
    };
    let listed = by_id("INV-0877", 600) + &by_id("INV-0878", 245);
    all_give("INV-0877 INV-0878", &[entry("845.00", &format!("<NtryDtls>{listed}</NtryDtls>"))]);
}

#[test]
fn a_strangers_payment_of_a_whole_account_holds_that_back() {
    all_give("2026? 4711? unknown_party", &[payment("J. Smith", "3450.00", "Thanks")]);
}

#[test]
fn a_supplier_that_takes_anothers_name_and_account_hides_no_payment_to_that() {
    let mut folder = Folder::with(&[&payment(&format!("Spedition Albers|{MILL}"), "600.00", "Freight")]);
    folder.files[0] = folder.files[0].replacen("<Name>", "<Name>Spedition Albers", 1);
    assert!(folder.outcome().ends_with("2026 4711"));
}

#[test]
#[should_panic(expected = "known bug: an invoice is sent until the firm says who a payee is")]
fn a_strangers_part_payment_holds_its_invoice_back() {
    let outcome = Folder::with(&[&payment("J. Smith", "30.00", "Milk")]).outcome();
    assert!(outcome.ends_with("unknown_party"));
    assert!(outcome.contains("12?"), "known bug: an invoice is sent until the firm says who a payee is");
}

#[test]
fn an_amount_that_is_merely_near_an_invoices_holds_nothing_back() {
    all_give("unknown_party", &[payment("Stadtwerke", "961.37", "Power")]);
    all_give("INV-0877? unknown_party", &[payment("Anna Berger", "980.00", "Flour")]);
}

#[test]
fn wages_to_a_suppliers_namesake_pay_none_of_its_bills() {
    let wages = |party: &str, amount| {
        payment(party, amount, "Lohn").replace("<NtryDtls>", &(code("SALA") + "<NtryDtls>"))
    };
    all_give(
        "",
        &[wages("Eva Marta Kessler", "2100.00"), wages("Eifel Mill|DE89370400440532013000", "2100.00")],
    );
    // A freelancer may be paid with the staff.
    all_give("12", &[wages("Marta Kessler", "30.00"), wages("Eva Marta Kessler", "77.77")]);
    all_give("INV-0877 INV-0878", &[wages(&format!("Eifel Mill|{MILL}"), "600.00")]);
}

#[test]
fn a_short_word_for_a_batch_is_not_found_across_two_words() {
    let entries = |texts: [&str; 2]| texts.map(|it| entry("45.00", &text(it)));
    for single in entries(["Vodafone Group EUR 45.00", "Istanbul Kebab"]) {
        assert!(Folder::with(&[&single]).import().in_doubt.is_empty(), "{single}");
    }
    all_give(&format!("{ALL_HELD} batch"), &entries(["Virement groupé", "Payment run 7"]));
}

#[track_caller]
fn is_not_sent(folder: &Folder, number: &str) {
    assert!(folder.import().items.iter().all(|it| it.invoice.number != number));
}

#[test]
fn a_payment_service_may_pay_a_firm_whose_name_is_one_word() {
    let paid = payment("PayPal", "3450.00", "Ihr Einkauf bei Albers KG, Rechnung 311, Rechnung 312");
    let mut folder = Folder::with(&[&paid]);
    folder.files[2] = bill("Albers KG", "311", "3000.00", "");
    folder.files[3] = bill("Albers KG", "312", "450.00", "");
    folder.settings.set_contact("PayPal", None).unwrap();
    is_not_sent(&folder, "312");
}

#[test]
fn an_advance_may_pay_several_invoices() {
    let paid = payment("Eifel Mill", "1250.00", "Our order").replace("2026-12-21", "2026-11-28");
    is_not_sent(&Folder::with(&[&paid]), "INV-0878");
}

#[test]
fn a_payees_name_may_be_all_that_marks_a_batch() {
    let paid = payment("SAMMELUEBERWEISUNG", "712.00", "Anzahl 2");
    is_not_sent(&Folder::with(&[&paid]), "INV-0878");
}

#[test]
fn a_firm_whose_name_has_such_a_word_is_no_batch() {
    all_give("unknown_party", &[payment("Bulk Foods", "712.00", "Nuts")]);
}

#[test]
fn a_copy_of_an_e_invoice_with_nothing_left_to_pay_closes_it() {
    let mut folder = Folder::with(&[]);
    folder.files.push(bill("Eifel Mill GmbH", "INV-0878", "0.00", ""));
    is_not_sent(&folder, "INV-0878");
    folder.files.remove(1);
    assert_eq!(folder.import().closed.len(), 1, "the first copy may be in the book already");
}

fn unpaid_cents(folder: &Folder) -> Vec<u64> {
    folder.import().unpaid_cents.into_iter().map(|(_, cents)| cents).collect()
}

#[test]
fn the_payments_for_one_invoice_add_up_and_each_counts_once() {
    let [first, half] = ["600.00", "200.00"].map(|it| payment("Eifel Mill", it, "INV-0877"));
    let on = |day| half.replace("2026-12-21", day);
    let booked = |id| half.replace("<NtryDtls>", &format!("<AcctSvcrRef>{id}1</AcctSvcrRef><NtryDtls>"));
    let back = entry("200.00", "<RvslInd>true</RvslInd>");
    for (statements, cents) in [
        (vec![first.clone(), half.clone()], 20_000),
        (vec![half.repeat(2), half.repeat(2)], 60_000),
        (vec![half.clone(), on("2026-12-28")], 60_000),
        (vec![half.clone(), on("2026-12-22")], 80_000),
        (vec![half.clone(), back, on("2026-12-28")], 80_000),
        (vec![first.repeat(2)], 40_000),
        (vec![booked("A"), booked("B"), booked("A"), half.clone()], 60_000),
    ] {
        assert_eq!(
            unpaid_cents(&Folder::with(&Vec::from_iter(statements.iter().map(String::as_str)))),
            [cents]
        );
    }
}

#[test]
fn a_payment_that_names_a_paid_invoice_may_be_for_another() {
    let twice = payment("Eifel Mill", "1000.00", "INV-0877").repeat(2);
    assert!(Folder::with(&[&twice]).outcome().ends_with("INV-0878? unclear_payment"));
}

#[test]
fn a_payment_counts_although_its_invoice_is_credited() {
    let mut folder = Folder::with(&[&payment("Eifel Mill", "1000.00", "INV-0877")]);
    let names = "<BillingReference><InvoiceDocumentReference><ID>INV-0877</ID></InvoiceDocumentReference></BillingReference>";
    let note = bill("Eifel Mill GmbH", "G-1", "1000.00", "").replace(">380<", ">381<");
    folder.files.push(note.replace("</Invoice>", &format!("{names}</Invoice>")));
    assert_eq!((unpaid_cents(&folder), folder.import().closed.len()), (vec![0], 1));
}

#[test]
fn a_payment_for_a_listed_invoice_closes_none_that_is_added_with_it() {
    let listed = Folder::with(&[]).import().items;
    let listed = listed.iter().map(|it| &it.invoice).filter(|it| it.number == "INV-0877");
    let mut folder = Folder::with(&[&payment("Eifel Mill", "1000.00", "INV-0877")]);
    folder.files.remove(0);
    let mut import = folder.import();
    import.check_against(listed);
    assert!(import.items.iter().any(|it| it.invoice.number == "INV-0878"));
    assert_eq!(import.closed.len(), 1);
    assert_eq!(
        import
            .findings
            .iter()
            .filter(|it| matches!(it.problem, gridlock_bookkeeping::Problem::Paid { .. }))
            .count(),
        1
    );
}

#[test]
fn a_credit_note_that_has_been_allocated_keeps_its_amount() {
    let mut folder = Folder::with(&[]);
    let note = bill("Eifel Mill GmbH", "G-1", "0.00", "").replace(">380<", ">381<");
    folder.files.push(note.replace("<PayableAmount>", "<PrepaidAmount>10.00</PrepaidAmount><PayableAmount>"));
    assert_eq!(folder.import().amendments[0].amount_cents, 1000);
}

fn note_on_877(due: &str, prepaid: &str) -> String {
    let names = "<BillingReference><InvoiceDocumentReference><ID>INV-0877</ID></InvoiceDocumentReference></BillingReference>";
    let note = bill("Eifel Mill GmbH", "G-1", due, "").replace(">380<", ">381<");
    let note =
        note.replace("<PayableAmount>", &format!("<PrepaidAmount>{prepaid}</PrepaidAmount><PayableAmount>"));
    note.replace("</Invoice>", &format!("{names}</Invoice>"))
}

#[test]
fn what_is_allocated_of_a_credit_counts_up_to_its_invoice() {
    for (invoice, due, prepaid, cents) in
        [("1000", "300", "700", 100_000), ("600", "600", "400", 60_000), ("0", "0", "1000", 0)]
    {
        let mut folder = Folder::with(&[]);
        folder.files = vec![bill("Eifel Mill GmbH", "INV-0877", invoice, ""), note_on_877(due, prepaid)];
        assert_eq!(folder.import().amendments[0].amount_cents, cents);
    }
}

#[test]
fn a_bill_that_is_paid_less_its_credit_is_not_overpaid() {
    let mut folder = Folder::with(&[&payment("Eifel Mill", "800.00", "INV-0877")]);
    folder.files.push(note_on_877("200", "0"));
    assert_eq!(folder.import().closed, []);
}

#[test]
fn a_payment_that_came_back_in_any_way_counts_once() {
    let paid = payment("Eifel Mill", "400.00", "INV-0877");
    let sent_back = paid.replace("DBIT", "CRDT");
    for back in [entry("400.00", "<NtryDtls><TxDtls><RtrInf>AM04</RtrInf></TxDtls></NtryDtls>"), sent_back] {
        assert_eq!(unpaid_cents(&Folder::with(&[&paid.repeat(2), &back])), [60_000]);
    }
}

#[test]
fn an_added_bill_with_a_payments_amount_stays_out_whatever_that_names() {
    let listed = Folder::with(&[]).import().items;
    let mut folder = Folder::with(&[&payment("Eifel Mill", "1000.00", "INV-0877")]);
    folder.files[0] = bill("Eifel Mill GmbH", "INV-0900", "1000.00", "");
    let mut import = folder.import();
    import.check_against(listed.iter().map(|it| &it.invoice));
    assert!(import.items.iter().all(|it| it.invoice.number != "INV-0900"));
}

#[test]
fn a_copy_that_is_assigned_to_a_factor_closes_an_e_invoice() {
    let mut folder = Folder::with(&[]);
    folder.files.push(folder.files[0].replace("</Invoice>", "<Note>#ACC#Sold</Note></Invoice>"));
    is_not_sent(&folder, "INV-0877");
}

#[test]
fn a_part_that_is_paid_with_another_bill_adds_up_too() {
    let paid = [("600.00", "INV-0877"), ("650.00", "INV-0877 INV-0878")]
        .map(|(cents, text)| payment("Eifel Mill", cents, text));
    assert!(unpaid_cents(&Folder::with(&[&paid.concat()])).iter().all(|&it| it == 0));
}

fn to_the_mill(amount: &str, text: &str, day: &str) -> String {
    payment("Eifel Mill", amount, text).replace("12-21", day)
}

fn paid_back(party: &str, amount: &str, text: &str) -> String {
    payment(party, amount, text).replace("DBIT", "CRDT").replace("Cdtr", "Dbtr")
}

fn returned(party: &str, amount: &str, text: &str) -> String {
    paid_back(party, amount, text).replace("</TxDtls>", "<RtrInf>AC04</RtrInf></TxDtls>")
}

#[test]
fn a_payment_counts_for_what_it_must_have_paid_of_each_bill() {
    for (payments, unpaid) in [
        (&[("1002.50", "INV-0877")][..], &[0][..]),
        (&[("1250.00", "INV-0877")], &[0]),
        (&[("600.00", "INV-0877"), ("405.00", "INV-0877 and fee")], &[0]),
        (&[("600.00", "INV-0877"), ("650.00", "INV-0877")], &[0]),
        (&[("1225.00", "INV-0877 INV-0878 less 2%")], &[2000, 500]),
        (&[("650.00", "INV-0877 INV-0878"), ("600.00", "INV-0877")], &[0, 0]),
        (&[("900.00", "INV-0877 INV-0878")], &[35_000]),
    ] {
        let statement =
            String::from_iter(payments.iter().map(|(amount, text)| to_the_mill(amount, text, "12-21")));
        assert_eq!(unpaid_cents(&Folder::with(&[&statement, &statement])), unpaid, "{payments:?}");
    }
}

#[test]
fn an_advance_holds_back_the_invoices_that_follow_whatever_its_amount() {
    let advances = ["1225.00", "400.00"].map(|it| to_the_mill(it, "Our order", "11-28"));
    all_give("INV-0877? INV-0878? unclear_payment", &advances);
}

#[test]
fn a_payment_service_may_take_a_fee_or_pay_before_the_invoice() {
    for (amount, text, day) in [
        ("461.56", "Ihr Einkauf bei Albers", "12-21"),
        ("450.00", "Ihr Einkauf bei Albers", "11-28"),
        ("461.56", "Ihr Einkauf bei Albers", "11-28"),
        ("450.00", "Ihr Einkauf", "11-28"),
    ] {
        let mut folder = Folder::with(&[&payment("PayPal", amount, text).replace("12-21", day)]);
        folder.files[2] = bill("Albers KG", "311", "3000.00", "");
        folder.files[3] = bill("Albers KG", "312", "450.00", "");
        is_not_sent(&folder, "312");
        folder.settings.set_contact("PayPal", None).unwrap();
        is_not_sent(&folder, "312");
        assert_eq!(folder.answered(true).outcome(), "");
    }
}

#[test]
fn a_strangers_money_takes_back_no_payment() {
    let [first, second] = ["12-02", "12-30"].map(|day| to_the_mill("1000.00", "INV-0877", day));
    for back in [paid_back("Stadtwerke", "1000.00", "Deposit"), returned("Stadtwerke", "1000.00", "Power")] {
        is_not_sent(&Folder::with(&[&first, &back, &second]), "INV-0878");
    }
}

#[test]
fn what_may_be_one_payment_counts_once_and_holds_back_as_two_would() {
    let pending =
        |amount| to_the_mill(amount, "INV-0877", "12-02").replace("<BookgDt>", "<Sts>PDNG</Sts><BookgDt>");
    let [first, again] = ["12-02", "12-30"].map(|day| to_the_mill("400.00", "INV-0877", day));
    assert_eq!(unpaid_cents(&Folder::with(&[&pending("400.00"), &again])), [60_000]);
    for back in [returned("Eifel Mill", "396.50", ""), returned("", "403.00", "INV-0877")] {
        assert_eq!(unpaid_cents(&Folder::with(&[&first, &back, &again])), [60_000]);
        assert_eq!(unpaid_cents(&Folder::with(&[&first, &back, &back, &again.repeat(2)])), [20_000]);
    }
    is_not_sent(
        &Folder::with(&[&pending("1000.00"), &to_the_mill("1000.00", "INV-0877", "12-30")]),
        "INV-0878",
    );
}

#[test]
fn a_payment_that_has_plainly_come_back_does_not_count() {
    let bounced =
        to_the_mill("1000.00", "INV-0877", "12-02") + &returned("Eifel Mill", "1000.00", "INV-0877");
    assert_eq!(unpaid_cents(&Folder::with(&[&bounced])), [0; 0]);
    assert_eq!(Folder::with(&[&bounced]).outcome(), "INV-0877");
    assert_eq!(
        unpaid_cents(&Folder::with(&[&bounced, &to_the_mill("700.00", "The rest of INV-0877", "12-30")])),
        [30_000]
    );
}

#[test]
fn a_payment_that_no_invoice_explains_is_given_with_its_firm() {
    let statement = [
        to_the_mill("250.00", "INV-0878", "12-21"),
        to_the_mill("1640.00", "All open bills", "12-21"),
        entry("3100.00", &code("SALA")),
        payment("Stadtwerke", "130.00", "Power"),
    ];
    let unexplained = Folder::with(&[&statement.concat()]).import().unexplained_payments;
    let found = Vec::from_iter(unexplained.iter().map(|it| (it.cents, it.firm.as_deref())));
    assert_eq!(found, [(Some(164_000), Some("XEIF")), (Some(13_000), None)]);
}

#[test]
fn a_payment_beyond_what_is_left_of_its_bills_may_be_for_any_others() {
    let paid = to_the_mill("420.00", "From INV-0877 on", "12-21");
    let (mut set_off, mut credited) = (Folder::with(&[&paid]), Folder::with(&[&paid]));
    set_off.setoffs = vec![(Folder::with(&[]).import().items[0].invoice.clone(), 90_000)];
    credited.files.push(note_on_877("900", "0"));
    for mut folder in [set_off, credited] {
        folder.files.push(bill("Eifel Mill GmbH", "INV-0879", "70.00", ""));
        is_not_sent(&folder, "INV-0878");
    }
}

#[test]
fn a_mistyped_number_hides_no_exact_amount() {
    all_give("INV-0877 INV-0878? unclear_payment", &[to_the_mill("250.00", "INV-0877", "12-21")]);
    let answered = Folder::with(&[&to_the_mill("250.00", "INV-0877", "12-21")]).answered(true);
    assert_eq!(unpaid_cents(&answered), [75_000]);
}

#[test]
fn a_net_payment_holds_back_the_sale_that_it_may_have_settled() {
    let swap = |it: String| {
        it.replace("SupplierP", "\0").replace("CustomerP", "SupplierP").replace('\0', "CustomerP")
    };
    for (amount, text, is_sent) in [
        ("600.00", "INV-0877 less our A-50123", false),
        ("580.00", "INV-0877 less 2% and A-50123", false),
        ("600.00", "INV-0877, netted", false),
        ("850.00", "Balance", false),
        ("1000.00", "INV-0877", true),
        ("500.00", "INV-0877", true),
    ] {
        let mut folder = Folder::with(&[&to_the_mill(amount, text, "12-21")]);
        folder.files.push(swap(bill("Eifel Mill GmbH", "A-50123", "400.00", "")));
        assert_eq!(folder.import().items.iter().any(|it| it.invoice.number == "A-50123"), is_sent, "{text}");
    }
}

#[test]
fn a_payment_counts_on_an_invoice_that_is_credited_in_part() {
    let mut folder = Folder::with(&[&to_the_mill("1000.00", "INV-0877", "12-21")]);
    folder.files.push(note_on_877("400", "0"));
    assert_eq!(unpaid_cents(&folder), [0]);
}

#[test]
fn an_added_payment_by_reference_closes_only_its_invoice() {
    let listed = Folder::with(&[]).import().items;
    let mut folder = Folder::with(&[&to_the_mill("250.00", "7731045", "12-21")]);
    folder.files.drain(..5);
    let mut import = folder.import();
    import.check_against(listed.iter().map(|it| &it.invoice));
    assert_eq!((import.closed.len(), import.in_doubt.len()), (1, 1));
}

#[test]
fn a_bill_without_a_due_date_is_due_by_its_terms() {
    for (terms, due) in [
        ("Zahlbar bis 15.01.2027 ohne Abzug", "2027-01-15"),
        ("2% in 10 days, 30 days net", "2026-12-31"),
        ("14 Tage ab 01.12.2026, danach 40,00 EUR und 19 % Zinsen", "2026-12-15"),
        ("Zahlbar sofort", "2026-12-01"),
        ("", ""),
    ] {
        let mut folder = Folder::with(&[]);
        let terms = format!("<PaymentTerms><Note>{terms}</Note></PaymentTerms></Invoice>");
        folder.files = vec![folder.files[0].replace("</Invoice>", &terms)];
        assert_eq!(folder.import().items[0].invoice.due, due, "{terms}");
    }
}

#[test]
fn also_if_those_have_no_figure() {
    let mut folder = Folder::with(&[]);
    let terms = "<PaymentTerms><Note>End of next month</Note></PaymentTerms></Invoice>";
    folder.files = vec![folder.files[0].replace("</Invoice>", terms)];
    let is_right = folder.import().items.iter().all(|it| it.invoice.due == "2027-01-31");
    assert!(is_right);
}

#[test]
fn what_may_be_for_an_absent_or_withdrawn_bill_shows_no_refund() {
    for (amount, text) in [("830.00", "INV-0800 INV-0877 INV-0878"), ("650.00", "From INV-0877 on")] {
        let mut folder = Folder::with(&[&to_the_mill(amount, text, "12-21")]);
        folder.setoffs = vec![(Folder::with(&[]).import().items[0].invoice.clone(), 60_000)];
        assert_eq!(unpaid_cents(&folder.answered(true))[0], 60_000, "{text}");
    }
}
