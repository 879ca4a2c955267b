//! Columns that the firm has not chosen may say that a row is not open, or when it is due.

use gridlock_book::Side;
use gridlock_bookkeeping::{
    Circumstances, Field, Firm, Import, Mapping, Settings, Severity, Source, import_under,
};

fn settings() -> Settings {
    let mut settings = Settings::default();
    settings.set_contact("Mill", Some("DE1")).unwrap();
    for amount in ["Amount", "Open", "Amount due"] {
        let columns = [(Field::Name, "Firm"), (Field::Number, "Ref"), (Field::Amount, amount)];
        let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
        settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    }
    settings
}

fn imported(settings: &Settings, files: &[&str]) -> Import {
    let source = |file: &&str| Source { side: Some(Side::Payable), ..Source::new("file", (*file).into()) };
    let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
    let circumstances = Circumstances { today: "2027-01-09".parse().ok(), ..Circumstances::default() };
    import_under(circumstances, &Vec::from_iter(files.iter().map(source)), firm, settings)
}

/// The numbers that are sent, and then the codes of all findings but the notes.
fn read(settings: &Settings, file: &str) -> String {
    let import = imported(settings, &[file]);
    let problems = import.findings.iter().map(|it| &it.problem).filter(|it| it.severity() != Severity::Note);
    Vec::from_iter(import.items.iter().map(|it| &*it.invoice.number).chain(problems.map(|it| it.code())))
        .join(" ")
}

fn two_rows([header, first, second]: [&str; 3]) -> String {
    format!("Firm,Ref,Amount,{header}\nMill,1,90.00,{first}\nMill,2,40.00,{second}")
}

fn answered(file: &str, is_debt: impl Fn(&str) -> bool) -> Settings {
    let mut settings = settings();
    // Unless all marks are debts, each is then asked about alone.
    for _ in 0..2 {
        for (question, _) in imported(&settings, &[file]).questions() {
            settings
                .set_meaning(question.clone(), Some(is_debt(&question.value) && question.column != "marks"));
        }
    }
    settings
}

#[test]
fn a_row_that_a_column_may_show_as_paid_waits_for_one_answer() {
    for column in [
        ["Paid", "No", "Yes"],
        ["Cancelled", "false", "true"],
        ["is_void", "0", "1"],
        ["Storniert", "", "X"],
        ["Paid by customer", "N", "✓"],
        ["Clearing date", "00.00.0000", "04.01.2027"],
        ["Clrng doc.", "", "1500000042"],
        ["PaidToDate", "0.00", "40.00"],
        ["Payments", "-", "15.00"],
        ["Balance", "90.00", "0.00"],
        ["Active", "1", "0"],
        ["Unpaid", "Yes", "No"],
        ["Zahlungsstatus", "offen", "bezahlt"],
        ["Status,Payment Status", "Posted,Not Paid", "Posted,In Payment"],
        ["Note", "not paid yet", "paid in cash on 4 January"],
        ["", "", "Cancelled"],
    ] {
        let file = two_rows(column);
        assert_eq!(read(&settings(), &file), "1 unknown_meaning", "{file}");
        assert_eq!(read(&answered(&file, |_| false), &file), "1 not_approved", "{file}");
        assert_eq!(read(&answered(&file, |_| true), &file), "1 2", "{file}");
    }
}

#[test]
fn an_answer_holds_for_any_date_or_amount_in_that_column() {
    let settings = answered(&two_rows(["PaidToDate", "0", "40.00"]), |_| false);
    assert_eq!(read(&settings, &two_rows(["PaidToDate", "90.00", "0"])), "2 not_approved");
}

#[test]
fn every_column_of_statuses_is_obeyed() {
    let file = two_rows(["Status,Payment Status", "Posted,Not Paid", "Posted,Paid"]);
    assert_eq!(read(&settings(), &file), "1 not_approved");
}

#[test]
fn a_column_of_codes_may_mark_credits() {
    for (column, finding) in [
        (["Feld7", "1", "2"], "not_an_invoice"),
        (["BA", "RE", "GS"], "credit_note"),
        (["Apmaksāts", "Nē", "Jā"], "not_an_invoice"),
    ] {
        let file = two_rows(column);
        assert_eq!(read(&settings(), &file), "unknown_meaning unknown_meaning");
        let settings = answered(&file, |value| value == column[1]);
        assert_eq!(read(&settings, &file), format!("1 {finding}"));
        assert_eq!(
            read(&settings, &two_rows([column[0], column[2], column[2]])),
            format!("{finding} {finding}")
        );
    }
}

#[test]
fn an_ordinary_column_raises_no_question() {
    for column in [
        ["Paid", "No", "No"],
        ["Total,Paid", "90.00,0.00", "100.00,60.00"],
        ["Payment terms", "30", "14"],
        ["Payment method", "DD", "TT"],
        ["Delivery status", "Shipped", "Closed"],
        ["Mahnstufe", "0", "1"],
        ["Country", "DE", "AT"],
        ["Tax code", "V1", "V2"],
        ["Days", "3", "12"],
        ["Overdue", "Yes", "No"],
        ["Not yet due", "0.00", "40.00"],
        ["Description", "Flour", "Freight is not paid"],
        ["Note", "has not yet been paid", "ours until fully paid"],
        ["Terms", "2% if paid in 10 days", "to be paid at once"],
        ["Paid to", "Mill", "Mill"],
        ["Payee", "Mill", ""],
        ["Notes", "still hasn't paid", "wird am 15.2. bezahlt"],
        ["Description", "Flour and carriage paid", "Google Ads paid search"],
        ["Supplier balance", "", "130.00"],
        ["Outstanding 2027", "0.00", "40.00"],
        ["Planned payment", "1", "1"],
        ["Due now", "90.00", ""],
        ["Balance 31-60", "0.00", "40.00"],
        ["", "0", "1"],
    ] {
        assert_eq!(read(&settings(), &two_rows(column)), "1 2", "{column:?}");
    }
    assert_eq!(read(&settings(), "Firm,Ref,Open,Paid\nMill,1,90.00,10.00"), "1");
}

#[test]
fn dates_that_may_be_due_dates_are_asked_about_under_any_header() {
    for file in ["Firm,Ref,Open,Valuta\nMill,1,1.00,20.01.2027", "Firm,Ref,Open,Date\nMill,1,1.00,2027-01-20"]
    {
        assert_eq!(read(&settings(), file), "unknown_meaning");
        assert_eq!(imported(&answered(file, |_| true), &[file]).items[0].invoice.due, "2027-01-20");
        let later = file.replace("2027", "2026");
        assert_eq!(imported(&answered(file, |_| true), &[&later]).items[0].invoice.due, "2026-01-20");
        assert_eq!(read(&answered(file, |_| false), file), "1");
    }
    assert_eq!(read(&settings(), "Firm,Ref,Open,Invoice date\nMill,1,1.00,2027-01-08"), "1");
}

#[test]
fn past_due_dates_under_a_header_that_says_only_date_are_asked_about() {
    let found = read(&settings(), "Firm,Ref,Open,Date\nMill,1,1.00,2027-01-08");
    assert_ne!(found, "1");
}

#[test]
fn an_equal_amount_below_the_only_invoice_may_be_its_second_half() {
    let file = "Firm,Ref,Open\nMill,1,10.00\n,,10.00";
    assert_eq!(read(&settings(), file), "unknown_meaning");
    let cents = |is_a_part| imported(&answered(file, |_| is_a_part), &[file]).items[0].invoice.amount_cents;
    assert_eq!([true, false].map(cents), [2000, 1000]);
}

#[test]
fn the_row_that_says_what_is_booked_needs_no_other_cell() {
    for file in [
        "side,counterparty,number,amount\npayable,DE1,1,1.00\npayable,,Gridlock run 7,",
        "side,counterparty,number,amount\npayable,DE1,1,1.00\n,,Gridlock run 7,",
        "Firm,Ref,Open\n,Gridlock run 7,\nMill,1,1.00",
    ] {
        assert_eq!(
            (&*read(&settings(), file), imported(&settings(), &[file]).booked_through),
            ("1", Some(7))
        );
    }
}

#[test]
fn each_export_keeps_its_own_amount_and_due_date() {
    let [old, new] =
        ["90.00,2027-02-01", "60.00,2027-03-01"].map(|it| format!("Firm,Ref,Open,Due\nMill,1,{it}"));
    let import = imported(&settings(), &[&old, &new]);
    assert_eq!(import.count(Severity::Error), 0);
    let item = &import.items[0];
    let terms = [item.as_in(0), item.as_in(1), &item.invoice].map(|it| (it.amount_cents, &*it.due));
    assert_eq!(terms, [(9000, "2027-02-01"), (6000, "2027-03-01"), (6000, "2027-02-01")]);
}

#[test]
fn a_word_of_an_unlisted_language_marks_a_credit() {
    let found = read(&settings(), &two_rows(["Laji", "Lasku", "Hyvitys"]));
    assert_ne!(found, "1 2");
}

#[test]
fn a_column_that_says_only_how_to_pay_raises_no_question() {
    for column in [
        ["Zahlungsfrist", "30 Tage", "14 Tage"],
        ["Zahlungsreferenz", "RF18539007547034", ""],
        ["Mode de règlement", "Virement", "Chèque"],
        ["Mode de règlement", "VIR", "CHQ"],
        ["Délai de règlement", "30 jours", "60 jours"],
        ["Modalità di pagamento", "Bonifico", "RiBa 30 gg"],
        ["Forma de pago", "Transferencia 30 días", "Recibo"],
        ["Betalingskenmerk", "123456789", "123456790"],
        ["Način plaćanja", "Virman", "Virman"],
        ["Credit days", "30", "14"],
        ["VAT due", "14.37", "6.39"],
    ] {
        assert_eq!(read(&settings(), &two_rows(column)), "1 2", "{column:?}");
    }
}

#[test]
fn a_header_or_a_cell_that_says_more_than_how_to_pay_is_asked_about() {
    for column in [
        ["Mode de règlement", "Virement", "Annulée"],
        ["Zahlungsfrist", "30 Tage", "bezahlt"],
        ["Règlement", "", "40.00"],
        ["Date et mode de règlement", "", "4.1. chèque"],
        ["Clearing reference", "", "1500000042"],
        ["Credit reference", "", "1500000042"],
        ["Balance incl. VAT", "90.00", "0.00"],
    ] {
        assert_eq!(read(&settings(), &two_rows(column)), "1 unknown_meaning", "{column:?}");
    }
}

fn beside_amount_due(column: [&str; 3]) -> String {
    read(&settings(), &two_rows(column).replacen("Amount", "Amount due", 1))
}

#[test]
fn a_balance_below_the_amount_due_is_asked_about() {
    for header in ["Balance", "Outstanding"] {
        assert_eq!(beside_amount_due([header, "90.00", "0.00"]), "1 unknown_meaning");
        assert_eq!(beside_amount_due([header, "90.00", "40.00"]), "1 2");
        assert_eq!(beside_amount_due([header, "90.00", "130.00"]), "1 2");
    }
}

#[test]
fn a_payment_beside_the_amount_due_is_asked_about() {
    for column in
        [["Amount received", "", "40.00"], ["Payment date", "", "2027-01-04"], ["Paid", "", "15.00"]]
    {
        assert!(beside_amount_due(column).contains("unknown_meaning"), "{column:?}");
    }
    assert_eq!(beside_amount_due(["Total,Payments", "90.00,0.00", "55.00,15.00"]), "1 2");
}

#[test]
fn a_paid_row_waits_whatever_else_its_header_says() {
    let mut missed = vec![
        ["Payée", "Non", "Oui"],
        ["Payee", "Non", "Oui"],
        ["Facture payée le", "", "2027-01-05"],
        ["Amount paid (net of discount)", "", "39.20"],
        ["Reste à payer", "90.00", "0.00"],
        ["Left to pay", "90.00", ""],
        ["Soldée", "", "Oui"],
        ["Reminder", "second", "already paid"],
        ["Notes", "", "No dispute, it was paid on Monday"],
        ["Bezahlt abzgl. Skonto", "", "39.20"],
        ["Days overdue", "12", "Paid"],
        ["Balance", "90.00", ""],
        ["Balance", "90.00", "€ -"],
        ["Balance at 08.01.2027", "90.00", "0.00"],
        ["Notes", "", "per Lastschrift bezahlt"],
    ];
    missed.retain(|&column| read(&settings(), &two_rows(column)) == "1 2");
    assert!(missed.is_empty(), "{missed:?}");
}

#[test]
fn a_credit_or_a_payment_that_is_said_to_be_no_debt_needs_no_sign() {
    for (kind, credits) in [("Gutschrift", 1), ("Zahlung", 1), ("Règlement", 1), ("KZ", 1), ("Angebot", 0)] {
        let mut settings = Settings::default();
        settings.set_contact("Mill", Some("DE1")).unwrap();
        let columns =
            [(Field::Name, "Firm"), (Field::Number, "Ref"), (Field::Amount, "Amount"), (Field::Type, "Art")];
        let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
        settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
        let file = two_rows(["Art", "Rechnung", kind]);
        settings.set_meaning(imported(&settings, &[&file]).questions()[0].0.clone(), Some(false));
        assert_eq!(imported(&settings, &[&file]).credits.len(), credits, "{kind}");
    }
}

#[test]
fn an_answer_about_one_note_does_not_hold_for_another_with_the_same_word() {
    let settings = answered(&two_rows(["Notes", "", "the deposit was paid"]), |_| true);
    assert_eq!(read(&settings, &two_rows(["Notes", "", "paid"])), "1 unknown_meaning");
}

#[test]
fn a_paid_row_waits_under_any_header() {
    let found = read(&settings(), &two_rows(["Zahlbetrag", "", "40.00"]));
    assert_ne!(found, "1 2");
}

#[test]
fn nor_does_one_about_a_blank_balance_hold_for_a_zero() {
    let settings = answered(&two_rows(["Balance", "90.00", ""]), |_| true);
    assert_eq!(read(&settings, &two_rows(["Balance", "90.00", "0.00"])), "1 unknown_meaning");
}

#[test]
fn a_credit_counts_although_its_number_or_its_date_is_damaged() {
    for rest in ["1.2E+11,2027-02-01", "G1,2027-02-31"] {
        let file =
            format!("side,counterparty,amount,number,due\npayable,DE1,-4.00,{rest}\npayable,DE1,9.00,1,");
        let import = imported(&settings(), &[&file]);
        assert_eq!(Vec::from_iter(import.credits.iter().map(|it| it.cents)), [400]);
        assert_eq!(import.count(Severity::Error), 1);
    }
}
