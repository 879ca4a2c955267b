//! What an e-invoice says only in words: when it is due, and that it is paid.

use gridlock_bookkeeping::{Firm, Import, Settings, Severity, Source, import};

fn invoice(more: &str) -> String {
    let party = |role, id| {
        format!(
            "<{role}><Party><PartyTaxScheme><CompanyID>{id}</CompanyID><TaxScheme><ID>VAT</ID></TaxScheme>\
             </PartyTaxScheme></Party></{role}>"
        )
    };
    format!(
        "<Invoice><ID>1</ID><IssueDate>2027-01-05</IssueDate><InvoiceTypeCode>380</InvoiceTypeCode>\
         <DocumentCurrencyCode>EUR</DocumentCurrencyCode>{}{}{more}\
         <LegalMonetaryTotal><PayableAmount>9.00</PayableAmount></LegalMonetaryTotal></Invoice>",
        party("AccountingSupplierParty", "DE811111113"),
        party("AccountingCustomerParty", "DE800000009"),
    )
}

fn imported(file: &str, settings: &Settings) -> Import {
    let firm = Firm { id: "DE800000009", currency: "EUR", is_outsider: &|_| false };
    import(&[Source::new("file", file.into())], firm, settings)
}

/// Its due date if it is sent, and the codes of all findings but the notes.
fn read(more: &str) -> String {
    let import = imported(&invoice(more), &Settings::default());
    let problems = import.findings.iter().map(|it| &it.problem).filter(|it| it.severity() != Severity::Note);
    import.items.iter().map(|it| &*it.invoice.due).chain(problems.map(|it| it.code())).collect()
}

fn terms(text: &str) -> String {
    format!("<PaymentTerms><Note>{text}</Note></PaymentTerms>")
}

#[test]
fn a_figure_counts_only_with_its_unit() {
    let mut wrong = vec![
        ("Zahlbar in 4 Wochen", "2027-02-02"),
        ("Payable within two weeks", "2027-01-19"),
        ("Betaling binnen 1 maand op NL91 ABNA 0417 1643 00", "2027-02-05"),
        ("Binnen 14 Tagen auf DE89 3704 0044 0532 0130 00", "2027-01-19"),
        ("Sous 15 jours. En cas de retard, 40 € de frais après 60 jours", "2027-01-20"),
        ("10 Tage netto. #VERZUG#TAGE=45#PROZENT=9.00#", "2027-01-15"),
        ("#SKONTO#TAGE=7#PROZENT=2.00# 30 Tage netto", "2027-02-04"),
        ("Net 10 days; after 45 days interest is charged", "2027-01-15"),
        ("Please pay by 31 January 2027, quoting order 120", "2027-01-31"),
        ("2/10 net 30", "2027-02-04"),
        ("Within 30 calendar days at the latest. Call 0171 55 66", "2027-02-04"),
        ("14 pv netto, viivästyskorko 8 %", "2027-01-19"),
        ("Bonifico 60gg", "2027-03-06"),
        ("Due on receipt", "2027-01-05"),
        ("Vielen Dank. Zahlbar in 10 Tagen", "2027-01-15"),
        ("10 Tage 2% Skonto, 30 Tage netto", "2027-02-04"),
    ];
    wrong.retain(|(text, due)| read(&terms(text)) != *due);
    assert!(wrong.is_empty(), "{wrong:?}");
}

#[test]
fn terms_that_are_not_understood_keep_the_invoice_out_until_the_firm_answers() {
    for text in [
        "End of next month",
        "30 jours fin de mois",
        "Net 30 EOM",
        "Zahlbar bis zum 15. des Folgemonats",
        "RiBa 30/60/90 gg, poi 120 gg",
        "By the 20th",
        "Due on receipt. 12 months warranty",
        "Zahlbar in 3 Tagen netto. Reklamationen innerhalb 30 Tagen",
        "Vorkasse. Lieferzeit 4 Wochen",
        "Prepayment, delivery within 30 days",
        "Payable 30 days before arrival",
        "Zahlbar 4 Wochen vor Anreise",
        "Solde 30 jours avant la livraison",
        "Within ninety days of receipt",
        "Πληρωμή σε 60 ημέρες",
    ] {
        assert_eq!(read(&terms(text)), "unclear_text", "{text}");
        let (file, mut settings) = (invoice(&terms(text)), Settings::default());
        settings.set_meaning(imported(&file, &settings).questions()[0].0.clone(), Some(true));
        assert_eq!(imported(&file, &settings).items[0].invoice.due, "2027-01-05");
        assert_eq!(read(&format!("<DueDate>2027-02-28</DueDate>{}", terms(text))), "2027-02-28");
    }
}

#[test]
fn an_invoice_that_says_it_is_paid_is_left_out() {
    let with_note = |text| read(&format!("<DueDate>2027-02-04</DueDate><Note>{text}</Note>"));
    for text in [
        "Vielen Dank! Bereits per PayPal bezahlt.",
        "Betrag dankend erhalten",
        "Facture acquittée le 5 janvier",
        "This invoice has been paid by card",
        "Reeds voldaan via iDEAL",
        "Zapłacono gotówką",
    ] {
        assert_eq!(with_note(text), "unclear_text", "{text}");
    }
    for text in [
        "The goods are ours until paid",
        "To be paid by transfer",
        "Falls bereits bezahlt, ist dieses Schreiben gegenstandslos",
        "Carriage paid",
    ] {
        assert_eq!(with_note(text), "2027-02-04", "{text}");
    }
    let means = |code| format!("<PaymentMeans><PaymentMeansCode>{code}</PaymentMeansCode></PaymentMeans>");
    assert_eq!([10, 48, 58].map(|code| read(&means(code))), ["unclear_text", "unclear_text", ""]);
    assert_eq!(read(&format!("<DueDate>2027-02-04</DueDate>{}", means(10))), "2027-02-04");
}

#[test]
fn a_national_format_is_refused_by_its_name() {
    for space in ["urn:eslog:2.00", "http://isdoc.cz/namespace/2013", "http://www.ebinterface.at/schema/6p1/"]
    {
        let file = invoice("").replace("<Invoice>", &format!("<Invoice xmlns='{space}'>"));
        let import = imported(&file, &Settings::default());
        let problem = &import.findings[0].problem;
        assert!(problem.code() == "unsupported_file" && problem.to_string().contains(space), "{problem}");
    }
}

#[test]
fn an_answer_holds_for_its_seller_and_its_whole_sentence() {
    let noted = |text: &str| invoice(&format!("<DueDate>2027-02-04</DueDate><Note>Thank you. {text}</Note>"));
    let long = |end| format!("Paid: {}{end}", "and so on ".repeat(30));
    for (first, second) in
        [("Paid: 0.00 EUR".into(), "Paid: 1000.00 EUR".into()), (long("0.00"), long("9.00"))]
    {
        let (first, second, mut settings): (String, String, _) = (first, second, Settings::default());
        settings.set_meaning(imported(&noted(&first), &settings).questions()[0].0.clone(), Some(true));
        let offers = |file: &str| imported(file, &settings).items.len();
        assert_eq!(offers(&noted(&first)), 1);
        assert_eq!(offers(&noted(&second)), 0);
        assert_eq!(offers(&noted(&format!("{first}. Already paid"))), 0);
        assert_eq!(offers(&noted(&first).replace("DE811111113", "DE822222228")), 0);
    }
}

#[test]
fn the_amount_due_is_the_total_less_what_is_understood() {
    let offers = |totals: &str, more: &str| {
        let total = format!("<TaxInclusiveAmount>10.00</TaxInclusiveAmount>{totals}<PayableAmount>");
        let import = imported(&invoice(more).replace("<PayableAmount>", &total), &Settings::default());
        assert_eq!(import.items.len() + import.amended.len(), 1);
        import.items.len() == 1
    };
    let prepaid = "<PrepaidAmount>1.00</PrepaidAmount>";
    let withheld = "<WithholdingTaxTotal><TaxAmount>1.00</TaxAmount></WithholdingTaxTotal>";
    assert!(offers(prepaid, "") && offers("", withheld));
    assert!(
        !offers("", "") && !offers(prepaid, withheld) && !offers("<PrepaidAmount>4.00</PrepaidAmount>", "")
    );
    assert!(!offers(prepaid, "<PrepaidPayment><PaidAmount>4.00</PaidAmount></PrepaidPayment>"));
    assert!(!offers(prepaid, "<PaymentTerms><Amount>4.00</Amount></PaymentTerms>"));
    assert!(!offers(prepaid, "<UBLExtensions><RetentionAmount>4.00</RetentionAmount></UBLExtensions>"));
}

#[test]
fn any_means_but_a_transfer_keeps_a_bill_out_of_runs_until_the_firm_answers() {
    let means = |code, more| {
        format!("<PaymentMeans><PaymentMeansCode>{code}</PaymentMeansCode>{more}</PaymentMeans>")
    };
    assert!(imported(&invoice(&means("58", "")), &Settings::default()).collected.is_empty());
    for more in [
        means("ZZZ", ""),
        means("58", "<PaymentMandate><ID>M-7</ID></PaymentMandate>"),
        terms("In 10 Tagen per SEPA-Lastschrift"),
    ] {
        let (file, mut settings) = (invoice(&more), Settings::default());
        let import = imported(&file, &settings);
        assert_eq!((import.items.len(), import.collected.len()), (1, 1), "{more}");
        settings.set_meaning(import.unclear_means()[0].0.clone(), Some(true));
        assert!(imported(&file, &settings).collected.is_empty(), "{more}");
        assert_eq!(imported(&file.replace("DE811111113", "DE822222228"), &settings).collected.len(), 1);
    }
}
