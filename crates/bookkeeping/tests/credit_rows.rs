//! Which rows of an export lower their account.

use gridlock_book::Side;
use gridlock_bookkeeping::{
    Field, Firm, Import, Mapping, Question, Scope, Settings, Severity, Source, import,
};

/// Each question is answered: only these values are debts.
fn answered(file: &str, debts: &[&str]) -> Import {
    let mut settings = Settings::default();
    settings.set_contact("Mill", Some("DE1")).unwrap();
    let columns = [Field::Name, Field::Number, Field::Amount]
        .into_iter()
        .zip(file.split([',', '\n']).map(str::to_owned));
    settings.add_mapping(Mapping { columns: columns.collect(), ..Mapping::default() }).unwrap();
    let read = |settings: &Settings| {
        let source = Source { side: Some(Side::Payable), ..Source::new("file", file.into()) };
        import(&[source], Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false }, settings)
    };
    // Unless all marks are debts, each is then asked about alone.
    for _ in 0..2 {
        for (question, _) in read(&settings).questions() {
            settings.set_meaning(question.clone(), Some(debts.contains(&&*question.value)));
        }
    }
    read(&settings)
}

fn credits(file: &str, debts: &[&str]) -> u64 {
    answered(file, debts).credits.iter().map(|it| it.cents).sum()
}

#[test]
fn a_row_that_is_no_debt_lowers_its_account_unless_it_is_known_not_to() {
    for (header, debt, other, cents) in [
        ("Type", "PI", "4.00,PC", 400),
        ("S/H", "H", "4.00,S", 400),
        ("Doc kind", "PI", "4.00,PA", 400),
        ("Laji", "Lasku", "4.00,Hyvitys", 400),
        ("Status", "Open", "-4.00,Unapplied", 400),
        ("Status", "Open", "-4.00,Paid", 400),
        ("Status", "Open", "-4.00,Draft", 0),
        ("Type", "PI", "4.00,Purchase order", 0),
        ("Apmaksāts", "Nē", "4.00,Jā", 0),
    ] {
        let file = format!("Firm,Ref,Amount,{header}\nMill,1,9.00,{debt}\nMill,2,{other}");
        assert_eq!(credits(&file, &[debt]), cents, "{file}");
    }
    let with_signs = "Firm,Ref,Amount,Type\nMill,1,9.00,PI\nMill,2,-4.00,PC\nMill,3,2.00,PO";
    assert_eq!(credits(with_signs, &["PI"]), 400);
}

#[test]
fn a_credit_that_only_a_sign_or_a_text_marks_lowers_its_account_by_a_guess() {
    for (header, debt, mark) in [
        ("Vorzeichen", "+", "-"),
        ("Buchungstext", "Mehl", "Gutschrift zu 1"),
        ("Description", "Flour", "Credit note for 1"),
    ] {
        let import =
            answered(&format!("Firm,Ref,Amount,{header}\nMill,1,9.00,{debt}\nMill,2,4.00,{mark}"), &[debt]);
        let credits = Vec::from_iter(import.credits.iter().map(|it| it.cents));
        assert_eq!((credits, import.items.len(), import.guessed.len()), (vec![400], 1, 1), "{mark}");
    }
}

#[test]
fn a_row_that_odoo_has_matched_with_its_payment_is_asked_about() {
    let import = answered("Firm,Ref,Amount,Matching #\nMill,1,9.00,A12\nMill,2,4.00,\nMill,3,5.00,A13", &[]);
    assert_eq!(Vec::from_iter(import.items.iter().map(|it| &*it.invoice.number)), ["2"]);
}

#[test]
fn a_credit_that_is_void_or_used_up_lowers_nothing() {
    for (rows, cents) in [
        ("Status\nMill,1,9.00,Bill,Open\nMill,2,4.00,Credit note,Draft\nMill,3,4.00,Credit note,Voided", 0),
        ("Status\nMill,1,9.00,Bill,Paid\nMill,2,9.00,Payment,Paid", 0),
        ("Status\nMill,1,9.00,Bill,Paid\nMill,2,13.00,Payment,Paid", 1300),
        ("Status\nMill,1,9.00,Bill,Open\nMill,2,4.00,Payment,Submitted", 400),
        (
            "Clearing date\nMill,1,9.00,Bill,2027-01-04\nMill,2,9.00,Payment,2027-01-04\nMill,3,4.00,Payment,",
            400,
        ),
    ] {
        assert_eq!(credits(&format!("Firm,Ref,Amount,Type,{rows}"), &[]), cents, "{rows}");
    }
}

#[test]
fn a_payment_may_have_a_column_of_its_own() {
    for (file, cents, open) in [
        ("Credit,Debit\nMill,1,9.00,0.00\nMill,B7,0.00,4.00", 400, 1),
        ("Haben,Soll\nMill,1,9.00,\nMill,B7,,4.00", 400, 1),
        ("Ma,Wn\nMill,1,9.00,0.00\nMill,1,0.00,9.00", 0, 0),
        ("Open,Paid\nMill,1,9.00,0.00\nMill,2,0.00,4.00", 0, 1),
    ] {
        let file = format!("Firm,Ref,{file}");
        assert_eq!((credits(&file, &[]), answered(&file, &[]).items.len()), (cents, open), "{file}");
    }
}

#[test]
fn the_contact_of_a_credit_is_asked_about() {
    let import = answered("Firm,Ref,Amount,Type\nMill,1,9.00,Bill\nMill:Oven,2,9.00,Payment", &[]);
    assert_eq!(Vec::from_iter(import.unknown_contacts.keys()), ["Mill:Oven"]);
}

#[test]
#[should_panic(expected = "known bug: an order under an unlisted type counts as a credit")]
fn an_order_lowers_nothing_whatever_it_is_called() {
    let cents = credits("Firm,Ref,Amount,Type\nMill,1,9.00,Lasku\nMill,2,4.00,Tilaus", &["Lasku"]);
    assert_eq!(cents, 0, "known bug: an order under an unlisted type counts as a credit");
}

#[test]
fn a_credit_under_a_bills_number_takes_it_out_whatever_its_mark() {
    let file = "Firm,Ref,Amount,Type,Status\nMill,1,9.00,Bill,Open\nMill,1,-9.00,Credit note,Reversed";
    assert!(answered(file, &[]).items.is_empty());
}

#[test]
fn a_row_that_is_not_understood_and_may_lower_a_debt_makes_its_account_or_side_unclear() {
    let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
    for (row, unclear) in [
        (",New oven,P-1,-10.00,,", &[None][..]),
        (",Unassigned,P-1,-10.00,,may be paid", &[None]),
        ("DE1,,P-1,-10.0x,,", &[None]),
        ("DE1,,P-1,10.00,XY,", &[Some("DE1")]),
        ("DE1,,2,10.00,Bill,may be paid", &[Some("DE1")]),
        ("DE1,,P-1,-10.00,Bill,", &[]),
        (",Kiosk,2,10.00,Bill,", &[]),
    ] {
        let file = format!("counterparty,name,number,amount,type,status\nDE1,,1,10.00,Bill,\n{row}");
        let source = Source { side: Some(Side::Payable), ..Source::new("file", file.into()) };
        let found = import(&[source], firm, &Settings::default()).unclear;
        assert_eq!(Vec::from_iter(found.iter().map(|it| it.2.as_deref())), unclear, "{row}");
    }
}

/// The sides and accounts that wait, with no question answered.
fn unclear(file: &str, side: Option<Side>) -> String {
    let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
    let import = import(&[Source { side, ..Source::new("file", file.into()) }], firm, &Settings::default());
    let scopes =
        import.unclear.iter().map(|(_, side, id)| format!("{side:?}{}", id.as_deref().unwrap_or("")));
    Vec::from_iter(scopes).join(" ")
}

#[test]
fn a_row_that_cannot_be_read_stops_each_side_that_it_may_be_on() {
    for (row, waiting) in [
        ("payable,DE1,P,", "Payable"),
        ("payable,DE1,P,10.0x", "Payable"),
        ("receivable,8.1E+11,P,-10.00", "Receivable"),
        ("paid,DE1,P,-10.00", "Payable Receivable"),
        ("payable,DE1,P,1,x,-10.00", "Payable Receivable"),
        ("payable,DE1,\"2,5.00\nreceivable,DE1,P,-10.00\n", "Payable Receivable"),
        ("Total,,,4.00", "Payable Receivable"),
        ("payable,DE1,2,5.00", ""),
    ] {
        let file = format!("side,counterparty,number,amount\npayable,DE1,1,10.00\n{row}");
        assert_eq!(unclear(&file, None), waiting, "{row}");
    }
    assert_eq!(
        unclear("counterparty,number,amount\nDE1,1,10.00\nDE1,P,1,x,-10.00", Some(Side::Payable)),
        "Payable"
    );
}

#[test]
fn a_row_that_waits_for_an_answer_stops_what_it_may_lower() {
    for (header, rows, waiting) in [
        ("Payment status", "Open\nDE1,,2,4.00,Unapplied", "PayableDE1"),
        ("S/H", "H\nDE1,,2,4.00,S", "PayableDE1"),
        ("type", "Bill\nDE1,,2.0261E+11,4.00,XY", "PayableDE1"),
        ("type", "Bill\n,New oven,2,4.00,XY", "Payable"),
    ] {
        let file = format!("counterparty,name,number,amount,{header}\nDE1,,1,10.00,{rows}");
        assert_eq!(unclear(&file, Some(Side::Payable)), waiting, "{file}");
    }
}

#[test]
fn a_credit_in_another_currency_stops_its_account() {
    for (row, waiting) in [
        ("DE1,G7,4.00,USD,Credit note", "PayableDE1"),
        ("DE1,P7,-4.00,USD,Payment", "PayableDE1"),
        ("DE1,2,4.00,USD,Bill", ""),
    ] {
        let file = format!("counterparty,number,amount,currency,type\nDE1,1,10.00,EUR,Bill\n{row}");
        assert_eq!(unclear(&file, Some(Side::Payable)), waiting, "{row}");
        let import = answered(&format!("Firm,Ref,Amount,Currency,Type\n{}", row.replace("DE1", "Mill")), &[]);
        assert!(import.credits.is_empty(), "{row}");
    }
}

#[test]
fn a_row_that_is_no_debt_by_an_unknown_status_lowers_its_account_by_a_guess() {
    for (rows, cents) in [
        ("Status\nMill,1,9.00,Open\nMill,2,4.00,Unapplied", 400),
        ("Payment status\nMill,1,9.00,Open\nMill,2,4.00,Nicht zugeordnet", 400),
        ("Status\nMill,1,9.00,Open\nMill,2,4.00,Credit note", 400),
        ("Status\nMill,1,9.00,Open\nMill,2,4.00,Bezahlt", 0),
        ("Status\nMill,1,9.00,Open\nMill,2,4.00,Rejected", 0),
        ("Status\nMill,1,9.00,Open\nMill,2,4.00,Matched\nMill,P,-4.00,Matched", 0),
        ("Status,Type\nMill,1,9.00,Open,Bill\nMill,2,4.00,Disputed,Bill", 0),
        ("Status,Payment status\nMill,1,9.00,Open,Open\nMill,2,4.00,Archived,Paid", 0),
    ] {
        let import = answered(&format!("Firm,Ref,Amount,{rows}"), &[]);
        let lowered: u64 = import.credits.iter().map(|it| it.cents).sum();
        assert_eq!((lowered, import.items.len(), import.guessed.len()), (cents, 1, 1), "{rows}");
    }
}

#[test]
#[should_panic(expected = "known bug: a bill with an unlisted status counts as a credit")]
fn a_paid_bill_lowers_nothing_whatever_its_status_is_called() {
    let cents = credits("Firm,Ref,Amount,Status\nMill,1,9.00,Open\nMill,2,4.00,Apmaksāts", &[]);
    assert_eq!(cents, 0, "known bug: a bill with an unlisted status counts as a credit");
}

/// How many bills are sent, and by how much their account is lowered, if the second row has this number.
fn numbered(number: &str) -> (usize, u64) {
    let import = answered(&format!("Firm,Ref,Amount\nMill,1,9.00\nMill,{number},4.00"), &[]);
    assert_eq!(
        (import.count(Severity::Error), import.guessed.len()),
        (0, 2 - import.items.len()),
        "{number}"
    );
    (import.items.len(), import.credits.iter().map(|it| it.cents).sum())
}

#[test]
fn a_row_whose_number_calls_it_something_else_is_no_debt() {
    for number in ["Total 70001", "Summe Konto 70001", "Opening balance", "Saldovortrag 2026", "41 (paid)"] {
        assert_eq!(numbered(number), (1, 0), "{number}");
    }
    for number in
        ["Credit note 7", "GUTSCHRIFT-7", "Nota di credito n. 7", "Payment 7", "Refund 7", "Storno 7"]
    {
        assert_eq!(numbered(number), (1, 400), "{number}");
    }
    for number in
        ["Invoice 7", "TOTAL-7", "RE-7", "CREDITO7", "Miete 01/2027", "Abschlagszahlung 2", "Deposit 1"]
    {
        assert_eq!(numbered(number), (2, 0), "{number}");
    }
}

#[test]
fn a_row_in_a_series_of_credits_lowers_its_account_until_the_firm_calls_that_debts() {
    let read = |rows: &str, answers: &[(&str, bool)]| {
        let mut settings = Settings::default();
        for &(series, is_debt) in answers {
            let (column, value) = (Question::SERIES.to_owned(), series.to_owned());
            settings.set_meaning(Question { among: Scope::Payables, column, value }, Some(is_debt));
        }
        let file = format!("side,counterparty,number,amount\npayable,DE1,1,9.00\npayable,DE1,{rows},4.00");
        let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
        let import = import(&[Source::new("file", file.into())], firm, &settings);
        assert_eq!(import.count(Severity::Error), 0);
        (import.items.len(), import.credits.iter().map(|it| it.cents).sum::<u64>(), import.questions().len())
    };
    for number in ["CN-7", "cn7", "GS-7", "2027/CRN/7", "NC 7"] {
        assert_eq!(numbered(number), (1, 400), "{number}");
        assert_eq!(read(number, &[]), (1, 400, 1), "{number}");
    }
    assert_eq!(read("GS-7", &[("GS", true)]), (2, 0, 0));
    assert_eq!(read("HY-7", &[("hy", false)]), (1, 400, 0));
    assert_eq!(credits("Firm,Ref,Amount,Type\nMill,1,9.00,Bill\nMill,GS-7,4.00,Bill", &[]), 0);
}

#[test]
fn a_credit_is_no_debt_whatever_its_number_calls_it() {
    let of_one_series = answered("Firm,Ref,Amount\nMill,CNC-6,9.00\nMill,CNC-7,4.00", &[]);
    assert_eq!((of_one_series.items.len(), of_one_series.questions().len()), (2, 0));
    assert_eq!(numbered("HY-7"), (1, 400));
}

#[test]
#[should_panic(expected = "known bug: a credit in its account's only series is read as a debt")]
fn a_lone_credit_is_no_debt_whatever_its_series() {
    let import = answered("Firm,Ref,Amount\nMill,HY-7,4.00", &[]);
    assert!(import.items.is_empty(), "known bug: a credit in its account's only series is read as a debt");
}

#[test]
fn a_sum_of_numbers_and_amounts_is_no_debt() {
    let file = "counterparty,number,amount\nDE1,1,9.00\nDE1,2,4.00\nTotal,3,13.00";
    let source = Source { side: Some(Side::Payable), ..Source::new("file", file.into()) };
    let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
    let items = import(&[source], firm, &Settings::default()).items;
    assert_eq!(Vec::from_iter(items.iter().map(|it| &*it.invoice.number)), ["1", "2"]);
}
