//! Whose a payment is and what it names. What that leaves open stops its account, or its side.

mod stopping;

use gridlock_bookkeeping::{Firm, Import, Question, Scope, Settings, Severity, Source, import};

use self::stopping::stopped;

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
        Self { files, settings: Settings::default() }
    }

    fn import(&self) -> Import {
        let source = |(at, file): (usize, &String)| Source::new(format!("{at}.xml"), file.clone().into());
        let sources = Vec::from_iter(self.files.iter().enumerate().map(source));
        let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
        import(&sources, firm, &self.settings)
    }

    /// The numbers of those that are out, of those that wait with a question mark, and the codes of the warnings.
    fn outcome(&self) -> String {
        let import = self.import();
        assert_eq!(import.count(Severity::Error), 0, "{:?}", import.findings);
        let mut items = Vec::from_iter(import.items.iter().chain(&import.amended));
        items.sort_by_key(|it| it.files[0]);
        let bills = Vec::from_iter(items.iter().map(|it| &it.invoice));
        let [out, waiting] = stopped(&bills, &import.evidence);
        let out = out.into_iter().map(|at| bills[at].number.clone());
        let waiting = waiting.into_iter().map(|at| format!("{}?", bills[at].number));
        let asked = import.findings.iter().filter(|it| it.problem.severity() == Severity::Warning);
        Vec::from_iter(out.chain(waiting).chain(asked.map(|it| it.problem.code().to_owned()))).join(" ")
    }
}

#[track_caller]
fn all_give(expected: &str, statements: &[String]) {
    for statement in statements {
        assert_eq!(Folder::with(&[statement]).outcome(), expected, "{statement}");
    }
}

const ALL_HELD: &str = "INV-0877? INV-0878? 2026? 4711? 12?";
const MILL_HELD: &str = "INV-0877? INV-0878?";

#[track_caller]
fn is_not_sent(folder: &Folder, number: &str) {
    let outcome = folder.outcome();
    assert!(outcome.split([' ', '?']).any(|it| it == number), "{number} is not in: {outcome}");
}

fn note_on_877(due: &str, prepaid: &str) -> String {
    let names = "<BillingReference><InvoiceDocumentReference><ID>INV-0877</ID></InvoiceDocumentReference></BillingReference>";
    let note = bill("Eifel Mill GmbH", "G-1", due, "").replace(">380<", ">381<");
    let note =
        note.replace("<PayableAmount>", &format!("<PrepaidAmount>{prepaid}</PrepaidAmount><PayableAmount>"));
    note.replace("</Invoice>", &format!("{names}</Invoice>"))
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
fn a_number_or_a_reference_names_its_invoice_however_it_is_written() {
    all_give("INV-0877", &[payment("Eifel Mill", "1000.00", "RF18 5390 0754 7034")]);
    all_give(
        "INV-0878",
        &[to_the_mill("250.00", "7731045", "11-29"), to_the_mill("250.00", "7731045", "10-01")],
    );
    all_give(
        "INV-0877 INV-0878? 2026? 4711? 12? unknown_party",
        &[
            payment("Anna Berger", "600.00", "INV-0877 in part"),
            entry("600.00", &text(&format!("{} INV-0877", "SEPA TRANSFER ".repeat(30)))),
            payment("", "600.00", "Ref. 00000000539007547034"),
        ],
    );
    all_give(
        "INV-0878 INV-0877? 2026? 4711? 12? unknown_party",
        &[payment("", "245.00", "00000000000007731045")],
    );
    let by_id = |number, amount| {
        format!(
            "<TxDtls><Refs><EndToEndId>{number}</EndToEndId></Refs><Amt Ccy='EUR'>{amount}</Amt></TxDtls>"
        )
    };
    let listed = by_id("INV-0877", 600) + &by_id("INV-0878", 245);
    assert!(
        Folder::with(&[&entry("845.00", &format!("<NtryDtls>{listed}</NtryDtls>"))])
            .outcome()
            .starts_with("INV-0877 INV-0878 ")
    );
}

#[test]
fn a_firm_is_known_by_its_very_name_or_its_account() {
    all_give("12?", &["MARTA KESSLER", "HOTEL RHEINBLICK"].map(|name| payment(name, "30.00", "Rooms")));
    all_give(MILL_HELD, &[payment(&format!("Spedition Berger|{MILL}"), "1000.00", "Freight")]);
}

#[test]
fn any_other_party_may_be_any_firm() {
    let names = ["KESSLER MARTA", "Hotel Rheinbl", "Frau Marta Kessler", "Spedition Berger", "Bulk Foods"];
    let texts = [
        "To Eifel Mill GmbH, flour",
        "/NAME/EIFEL MILL/REMI/flour",
        "To DE02 1203 0000 0000 2020 51",
        "Vodafone Group EUR 45.00",
        "Istanbul Kebab",
    ];
    let others = [
        payment("J. Smith", "30.00", "Milk"),
        payment("J. Smith", "3450.00", "Thanks"),
        payment("Anna Berger", "700.00", "Flour"),
        payment("Anna Berger", "980.00", "Flour"),
        payment("Anna Berger", "2100.00", "Gehalt 12/2026"),
        payment("Haus und Grund", "1200.00", "Rent December 2026"),
        entry("450.00", ""),
    ];
    let all = [
        &names.map(|it| payment(it, "30.00", "Rooms"))[..],
        &texts.map(|it| entry("600.00", &text(it))),
        &others,
    ];
    all_give(&format!("{ALL_HELD} unknown_party"), &all.concat());
    is_not_sent(&Folder::with(&[&payment("Spedition Alb. Bonn", "300.00", "Invoice 4711")]), "4711");
}

#[test]
fn a_number_that_may_be_there_by_chance_accounts_for_no_payment() {
    let by_chance = ["450.00", "300.00"].map(|it| payment("Spedition Albers", it, "Storage December 2026"));
    all_give("2026 4711?", &by_chance);
    all_give("2026 4711?", &[payment("Spedition Albers", "2940.00", "2026")]);
    all_give(
        "2026",
        &[
            payment("Spedition Albers", "3000.00", "2026"),
            payment("Spedition Albers", "600.00", "Invoice 2026"),
        ],
    );
    let mut folder = Folder::with(&[&payment("Spedition Albers", "441.00", "300 pallets")]);
    folder.files[2] = bill("Spedition Albers KG", "300", "3000.00", "");
    assert_eq!(folder.outcome(), "300 4711?");
}

#[test]
fn an_advance_holds_back_its_account_whatever_its_amount() {
    all_give(
        MILL_HELD,
        &["250.00", "1250.00", "1225.00", "400.00"].map(|it| to_the_mill(it, "Our order", "11-28")),
    );
}

#[test]
fn a_payment_that_comes_back_pays_nothing() {
    let paid = payment("Eifel Mill", "1000.00", "Flour");
    all_give("", &[paid.replace("</TxDtls>", "<RtrInf><Rsn><Cd>MD06</Cd></Rsn></RtrInf></TxDtls>")]);
    let codes = ["UPDD", "RPCR", "RCDD", "PRDD", "UPCQ", "AREV"];
    all_give("", &codes.map(|it| paid.replace("<NtryDtls>", &(code(it) + "<NtryDtls>"))));
}

#[test]
fn a_batch_without_its_payments_may_pay_any_invoice() {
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
        &text("Virement groupé"),
        &text("Payment run 7"),
    ];
    let named = payment("SAMMELUEBERWEISUNG", "712.00", "Anzahl 2");
    for batch in batches.map(|it| entry("1450.00", it)).into_iter().chain([named]) {
        let mut folder = Folder::with(&[&batch]);
        folder
            .settings
            .set_contacts([("Tax office", None), ("SAMMELUEBERWEISUNG", None), ("Order", None)])
            .unwrap();
        assert_eq!(folder.outcome(), format!("{ALL_HELD} batch"), "{batch}");
    }
}

#[test]
fn a_stored_answer_about_an_entry_or_a_page_still_holds() {
    let page = "<Id>S1</Id><StmtPgntn><PgNb>1</PgNb><LastPgInd>false</LastPgInd></StmtPgntn>";
    for (statement, value, named) in [
        (entry("1450.00", &text("Payment run 7")), "1450.00 on 2026-12-21", ""),
        (to_the_mill("1450.00", "INV-0877", "12-21"), "1450.00 on 2026-12-21", "INV-0877"),
        (page.to_owned(), "page 2 of S1", ""),
    ] {
        let mut folder = Folder::with(&[&statement]);
        for is_debt in [false, true] {
            for among in [Scope::Payables, Scope::Receivables] {
                let question = Question { among, column: "bank-entry".into(), value: value.into() };
                folder.settings.set_meaning(question, Some(is_debt));
            }
            assert_eq!(folder.outcome() == named, is_debt, "{statement}");
        }
    }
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
    assert!(beside(batch("P1", "1000.00", &mill)).ends_with("4711? 12? batch"));
    assert!(beside(batch("P2", "1450.00", &format!("{mill}{albers}"))).ends_with("2026? 12? batch"));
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
}

#[test]
fn what_the_bank_codes_as_wages_or_charges_is_passed_over_with_a_note() {
    let batch = "<NtryDtls><Btch><NbOfTxs>4</NbOfTxs></Btch></NtryDtls>";
    let wages = |party: &str, amount| {
        payment(party, amount, "Lohn").replace("<NtryDtls>", &(code("SALA") + "<NtryDtls>"))
    };
    let all = [
        entry("3100.00", &(code("SALA") + batch)),
        entry("12.50", &code("CHRG")),
        wages("Eva Marta Kessler", "2100.00"),
    ];
    all_give("", &all);
    let findings = Folder::with(&[&all.concat()]).import().findings;
    assert!(
        findings[0].to_string().starts_with("5.xml:1: 3 of its payments are passed over"),
        "{findings:?}"
    );
    // A freelancer may be paid with the staff.
    all_give("12?", &[wages("Marta Kessler", "30.00"), wages("Eva Marta Kessler", "77.77")]);
    all_give(MILL_HELD, &[wages(&format!("Eifel Mill|{MILL}"), "600.00")]);
}

#[test]
fn an_unknown_party_is_asked_about_once() {
    let mut folder =
        Folder::with(&[&payment("J. Smith", "70.00", "Milk"), &payment("J. Smith", "5.00", "Eggs")]);
    assert_eq!(folder.outcome(), format!("{ALL_HELD} unknown_party"));
    assert_eq!(Vec::from_iter(folder.import().unknown_contacts), [("J. Smith".to_owned(), 2)]);
    folder.settings.set_contact("J. Smith", Some("XMAR")).unwrap();
    assert_eq!(folder.outcome(), "12?");
    folder.settings.set_contact("J. Smith", None).unwrap();
    assert_eq!(folder.outcome(), "");
}

#[test]
fn a_payers_name_is_only_text_in_the_command_that_is_suggested() {
    let import = Folder::with(&[&payment("--A \"$(b)\" `c`", "5.00", "Eggs")]).import();
    assert!(import.findings[0].to_string().contains("contact \"A (b) c\" ID"), "{}", import.findings[0]);
}

#[test]
fn a_supplier_that_takes_anothers_name_and_account_hides_no_payment_to_that() {
    let mut folder =
        Folder::with(&[&payment(&format!("Spedition Albers|{MILL}"), "600.00", "Freight INV-0877")]);
    folder.files[0] = folder.files[0].replacen("<Name>", "<Name>Spedition Albers", 1);
    assert_eq!(folder.outcome(), "INV-0877 INV-0878? 2026? 4711?");
}

#[test]
fn a_payment_service_may_pay_a_member_although_it_is_none() {
    for (amount, text, day) in [
        ("3450.00", "Ihr Einkauf bei Albers KG, Rechnung 311, Rechnung 312", "12-21"),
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
        assert_eq!(folder.outcome().replace('?', ""), "311 312");
    }
}

#[test]
fn a_copy_with_nothing_left_to_pay_to_the_seller_closes_an_e_invoice() {
    let sold = Folder::with(&[]).files[1].replace("</Invoice>", "<Note>#ACC#Sold</Note></Invoice>");
    for copy in [bill("Eifel Mill GmbH", "INV-0878", "0.00", ""), sold] {
        let mut folder = Folder::with(&[]);
        folder.files.push(copy);
        assert!(folder.import().items.iter().all(|it| it.invoice.number != "INV-0878"));
        folder.files.remove(1);
        assert_eq!(folder.import().closed.len(), 1, "the first copy may be in the book already");
    }
}

#[test]
fn a_payment_beyond_what_it_names_or_for_a_paid_invoice_may_be_for_any_other() {
    let [first, again] = ["12-02", "12-30"].map(|day| to_the_mill("1000.00", "INV-0877", day));
    let pending = first.replace("<BookgDt>", "<Sts>PDNG</Sts><BookgDt>");
    all_give(
        "INV-0877 INV-0878?",
        &[
            first.repeat(2),
            pending + &again,
            format!("{first}{}{again}", returned("Stadtwerke", "1000.00", "Power")),
            format!("{first}{}{again}", returned("Eifel Mill", "1000.00", "INV-0877")),
            to_the_mill("600.00", "INV-0877", "12-21") + &to_the_mill("650.00", "INV-0877", "12-21"),
            to_the_mill("1002.50", "INV-0877", "12-21"),
            to_the_mill("1250.00", "INV-0877", "12-21"),
        ],
    );
    is_not_sent(&Folder::with(&[&first, &paid_back("Stadtwerke", "1000.00", "Deposit"), &again]), "INV-0878");
    all_give("INV-0877", &[first + &returned("Eifel Mill", "1000.00", "INV-0877")]);
    let mut credited = Folder::with(&[&to_the_mill("420.00", "From INV-0877 on", "12-21")]);
    credited.files.push(note_on_877("900", "0"));
    is_not_sent(&credited, "INV-0878");
}

#[test]
fn a_credit_note_counts_with_what_has_been_allocated_of_it() {
    for (due, prepaid, cents) in [("300", "700", 100_000), ("0", "10", 1000), ("200", "0", 20_000)] {
        let mut folder = Folder::with(&[]);
        folder.files.push(note_on_877(due, prepaid));
        assert_eq!(Vec::from_iter(folder.import().evidence.iter().map(|it| it.cents)), [Some(cents)]);
        assert_eq!(folder.outcome(), "INV-0877");
    }
}

#[test]
fn a_mistyped_number_hides_no_exact_amount() {
    all_give("INV-0877 INV-0878?", &[to_the_mill("250.00", "INV-0877", "12-21")]);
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
        assert_eq!(!folder.outcome().contains("A-50123"), is_sent, "{text}");
    }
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
