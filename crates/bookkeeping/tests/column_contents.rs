//! What a column holds can show that it marks rows, in any language.

use gridlock_book::Side;
use gridlock_bookkeeping::{
    Circumstances, Field, Firm, Import, Mapping, Settings, Severity, Source, import_under,
};

fn settings() -> Settings {
    let mut settings = Settings::default();
    settings.set_contact("Mill", Some("DE1")).unwrap();
    settings.set_contact("Dairy", Some("DE2")).unwrap();
    for amount in ["Amount", "Open", "Amount due"] {
        let columns = [(Field::Name, "Firm"), (Field::Number, "Ref"), (Field::Amount, amount)];
        let columns = columns.map(|(field, header)| (field, header.to_owned())).into();
        settings.add_mapping(Mapping { columns, ..Mapping::default() }).unwrap();
    }
    settings
}

fn imported(settings: &Settings, file: &str) -> Import {
    let source = Source { side: Some(Side::Payable), ..Source::new("file", file.into()) };
    let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
    let circumstances = Circumstances { today: "2027-01-09".parse().ok(), ..Circumstances::default() };
    import_under(circumstances, &[source], firm, settings)
}

/// The numbers that are sent, and a question mark if there is an error.
fn read(settings: &Settings, file: &str) -> String {
    let import = imported(settings, file);
    let asks = (import.count(Severity::Error) > 0).then_some("?");
    import.items.iter().map(|it| &*it.invoice.number).chain(asks).collect()
}

fn file([header, first, second, third]: [&str; 4]) -> String {
    format!(
        "Firm,Ref,Amount,Date,Due date,{header}\nMill,1,90.00,2026-12-01,2027-02-01,{first}\n\
         Mill,2,40.00,2026-12-02,2027-02-02,{second}\nDairy,3,250.00,2026-12-03,2027-02-03,{third}"
    )
}

/// Only `paid` is said to be no debt.
fn answered(file: &str, paid: &str) -> Settings {
    let mut settings = settings();
    // Unless all marks are debts, each is then asked about alone.
    for _ in 0..2 {
        for (question, _) in imported(&settings, file).questions() {
            settings
                .set_meaning(question.clone(), Some(question.value != paid && question.column != "marks"));
        }
    }
    settings
}

#[test]
fn a_column_that_sets_some_rows_apart_is_asked_about_once() {
    for (column, paid) in [
        (["Zahlbetrag", "", "40.00", ""], "filled"),
        (["Zahlbetrag 2027", "0.00", "39.20", "0.00"], "less"),
        (["Akonto", "-", "20.00", "-"], "less"),
        (["Amount sent", "", "40.50", ""], "filled"),
        (["Jäljellä", "90.00", "0.00", "250.00"], "zero"),
        (["Jäljellä", "90.00", "", "250.00"], "blank"),
        (["Hátralék", "90.00", "15.00", "250.00"], "less"),
        (["Pay date", "", "2027-01-04", ""], "filled"),
        (["Überwiesen am", "00.00.0000", "04.01.2027", "00.00.0000"], "filled"),
        (["Payment sent", "", "2027-01-04", ""], "filled"),
        (["Bank", "", "KB 04.01.2027", ""], "filled"),
        (["Tila", "Avoin", "Suoritettu", "Avoin"], "Suoritettu"),
        (["Category", "Open", "Wired", "Open"], "Wired"),
        (["Huom", "", "hoidettu", ""], "hoidettu"),
        (["0-30,31-60,Wpłata", "90.00,,", "40.00,,40.00", ",250.00,"], "filled"),
    ] {
        let file = file(column);
        let found = read(&settings(), &file);
        assert!(found.ends_with('?') && !found.contains('2'), "{column:?}: {found}");
        let settings = answered(&file, paid);
        assert_eq!(read(&settings, &file), "13", "{column:?}");
        let lines = Vec::from_iter(file.lines());
        assert_eq!(read(&settings, &[lines[0], lines[2]].join("\n")), "", "all are paid: {column:?}");
        assert_eq!(read(&settings, &lines[..2].join("\n")), "1", "none is paid: {column:?}");
    }
}

#[test]
fn an_ordinary_export_gets_no_question() {
    let mut asked = vec![
        ["Netto,ALV", "90.00,", "32.26,7.74", "201.61,48.39"],
        ["Veroton", "90.00", "32.26", "201.61"],
        ["Current,1 - 30,31 - 60", "90.00,,", ",40.00,", "250.00,,"],
        ["Ei erääntynyt,1-30,31-60", "90.00,,", ",40.00,", "250.00,,"],
        ["Flour,Sugar,Milk", "90.00,,", ",40.00,", ",,250.00"],
        ["Qty", "", "30", ""],
        ["Rahti", "", "4.90", ""],
        ["Delivery date", "", "2026-12-04", ""],
        ["Last reminder", "", "2027-01-04", ""],
        ["Approved on", "", "2027-01-04", ""],
        ["Tilauspäivä", "", "2026-11-20", ""],
        ["Kirjauspäivä", "2026-12-04", "2026-12-04", "2026-12-05"],
        ["Planned date", "", "2027-01-20", ""],
        ["Beschreibung", "Mehl", "Zucker", "Milch"],
        ["Kaupunki", "Turku", "Turku", "Oulu"],
        ["Kuvaus", "Jauhot", "Sokeri", "Maito"],
        ["Notes", "", "Delivery of 04.12.2026", ""],
    ];
    asked.retain(|&column| read(&settings(), &file(column)) != "123");
    assert!(asked.is_empty(), "{asked:?}");
    let explained = file(["Status,Pay date,Zahlbetrag", "Open,,", "Paid,2027-01-04,40.00", "Overdue,,"]);
    assert_eq!(read(&settings(), &explained), "13");
    let net = file(["Pay date", "", "2027-01-04", ""]).replace("Amount", "Open");
    assert_eq!(read(&settings(), &net), "123");
}

#[test]
fn a_part_payment_that_the_sums_show_to_be_taken_off_gets_no_question() {
    let read = |column| read(&settings(), &file(column).replacen("Amount", "Amount due", 1));
    assert_eq!(read(["Net,VAT,Paid", "75.00,15.00,", "50.00,10.00,20.00", "250.00,0.00,"]), "123");
    assert_eq!(read(["Total,Discount,Paid", "90.00,,", "62.00,2.00,20.00", "250.00,,"]), "123");
    assert_eq!(read(["Total,Paid,Paid on", "90.00,,", "60.00,20.00,2027-01-04", "250.00,,"]), "123");
    assert_eq!(read(["Total,Zahlbetrag", "90.00,", "60.00,20.00", "250.00,"]), "123");
    assert_eq!(read(["Net,Total,Paid", "90.00,90.00,", "40.00,40.00,40.00", "250.00,250.00,"]), "13?");
    let beside_a_paid_one = "Firm,Ref,Amount due,Paid\nMill,1,0.00,90.00\nMill,2,40.00,20.00";
    assert_eq!(self::read(&settings(), beside_a_paid_one), "2");
    assert_eq!(self::read(&settings(), &beside_a_paid_one.replace(" due", "")), "?");
}

#[test]
fn past_days_under_date_may_be_due_dates_if_they_follow_those_of_issue() {
    for header in ["Invoice date,Date", "Belegdatum,Datum"] {
        let file = format!("Firm,Ref,Open,{header}\nMill,1,1.00,2026-12-09,2027-01-08");
        assert_eq!(read(&settings(), &file), "?");
        assert_eq!(imported(&answered(&file, ""), &file).items[0].invoice.due, "2027-01-08");
    }
    assert_eq!(read(&settings(), "Firm,Ref,Open,Date,Invoice date\nMill,1,1.00,2027-01-08,2026-12-09"), "?");
    assert_eq!(read(&settings(), "Firm,Ref,Open,Date,Invoice date\nMill,1,1.00,2026-12-11,2026-12-09"), "1");
}

#[test]
fn a_sentence_in_any_language_may_say_that_a_row_is_paid() {
    let found = read(&settings(), &file(["Notes", "", "hoidettu käteisellä viime viikolla", ""]));
    assert_ne!(found, "123");
}

#[test]
fn a_note_may_say_how_a_row_was_paid() {
    let read = |settings: &Settings, note| read(settings, &file(["Notes", "", note, ""]));
    for note in
        ["Cheque 100234", "Scheck Nr. 12", "per Überweisung 4.1.", "überwiesen am 4.1.", "wurde abgebucht"]
    {
        assert_eq!(read(&settings(), note), "13?", "{note}");
    }
    for note in ["Order 100234", "wird abgebucht", "nicht überwiesen", "Please pay by cheque in 30 days"] {
        assert_eq!(read(&settings(), note), "123", "{note}");
    }
    let answered = answered(&file(["Notes", "", "Cheque 100234", ""]), "Cheque");
    assert_eq!(read(&answered, "Cheque 100235"), "13");
    assert_eq!(self::read(&settings(), &file(["Cheque no", "", "100234", ""])), "13?");
}

#[test]
fn a_means_or_terms_that_may_be_a_payment_are_asked_about() {
    for (header, usual, other) in [
        ("Payment method", "Bank transfer", "Cash"),
        ("Zahlungsart", "Lastschrift", "Gutschein"),
        ("Forma úhrady", "príkazom", "v hotovosti"),
        ("Payment terms", "Net 30", "Prepaid"),
        ("Zahlungsbedingung", "sofort", "100% Vorkasse"),
        ("Withholding tax", "", "2.00"),
    ] {
        assert_eq!(read(&settings(), &file([header, usual, usual, usual])), "123", "{header}");
        assert_eq!(read(&settings(), &file([header, usual, other, usual])), "13?", "{header}");
    }
}

#[test]
fn a_row_is_paid_by_a_run_only_if_its_means_is_a_transfer() {
    for (header, transfer, other) in [
        ("Payment method", "SEPA credit transfer", "Direct debit"),
        ("Payment method", "", "Cheque"),
        ("Lastschrift", "nein", "ja"),
        ("Payment terms", "30 days", "30 days by direct debit"),
    ] {
        let import = imported(&settings(), &file([header, transfer, other, transfer]));
        assert_eq!(Vec::from_iter(import.collected.iter().map(|it| &*it.1)), ["2"], "{header}");
    }
}

#[test]
#[should_panic(expected = "known bug: a description in unlisted words is passed over")]
fn a_description_in_any_language_may_say_that_a_row_is_paid() {
    let found =
        read(&settings(), &file(["Description", "Jauhot", "hoidettu käteisellä viime viikolla", "Maito"]));
    assert_ne!(found, "123", "known bug: a description in unlisted words is passed over");
}
