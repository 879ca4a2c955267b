//! The three forms of a statement, with a supplier who has chosen its name and number with care.

use gridlock_book::{Invoice, Line, Side};
use gridlock_bookkeeping::{Heading, Statement, StatementError};

fn statement(setoffs_cents: [u64; 3]) -> Result<Statement, StatementError> {
    let invoices = [
        (Side::Receivable, "Café Morgenrot", "INV-0311", 214_000),
        (Side::Payable, "<script>alert(1)</script>", "=HYPERLINK(\"x\")", 189_040),
        (Side::Payable, "Mill;@SUM(A1)", "-7", 5000),
    ];
    let lines = invoices.into_iter().zip(setoffs_cents).map(|((side, name, number, cents), setoff_cents)| {
        let [counterparty, name, number, issued, due] = ["DE1", name, number, "", ""].map(String::from);
        let invoice = Invoice { side, counterparty, number, amount_cents: cents, name, issued, due };
        (invoice, Line { open_cents: cents, setoff_cents, told: gridlock_book::Told::Nothing })
    });
    let [cooperative, firm, currency, date] = ["Rhine", "DE800000000", "EUR", "2027-01-04"].map(String::from);
    Statement::new(
        Heading { cooperative, firm, currency, run: 7, summed_from: None, incomplete: false, date },
        lines,
        |_, _| None,
    )
}

#[test]
fn figures_that_break_a_promise_are_not_shown() {
    assert_eq!(statement([100, 99, 0]).err(), Some(StatementError::Unbalanced));
    assert_eq!(statement([5001, 0, 5001]).err(), Some(StatementError::TooMuch("-7".into())));
}

#[test]
fn csv_holds_no_formula() {
    let mut csv = Vec::new();
    statement([189_050, 189_040, 10]).unwrap().write_csv(&mut csv).unwrap();
    assert_eq!(
        String::from_utf8(csv).unwrap().lines().skip(1).collect::<Vec<_>>(),
        [
            r#""2027-01-04","payable","DE1","<script>alert(1)</script>","'=HYPERLINK(""x"")","EUR",1890.40,1890.40,0.00,"Gridlock run 7""#,
            r#""2027-01-04","payable","DE1","Mill;'@SUM(A1)","'-7","EUR",50.00,0.10,49.90,"Gridlock run 7""#,
            r#""2027-01-04","receivable","DE1","Café Morgenrot","INV-0311","EUR",2140.00,1890.50,249.50,"Gridlock run 7""#,
        ]
    );
}

#[test]
fn the_page_holds_no_script() {
    let page = statement([189_040, 189_040, 0]).unwrap().to_html();
    assert!(!page.contains("<script") && page.contains("EUR 1,890.40"));
}

#[test]
fn json_has_equal_totals_and_untouched_text() {
    let json = serde_json::to_value(statement([189_040, 189_040, 0]).unwrap()).unwrap();
    assert_eq!(
        json["payables"],
        serde_json::json!({"open_cents": 194_040, "setoff_cents": 189_040, "remainder_cents": 5000})
    );
    assert_eq!(json["receivables"]["setoff_cents"], 189_040);
    assert_eq!((&json["run"], &json["invoices"][1]["number"]), (&7.into(), &"-7".into()));
}

fn last_csv_row(summed_from: Option<u64>) -> String {
    let [cooperative, firm, currency, date] = ["Rhine", "1", "EUR", "2027-01-04"].map(String::from);
    let lines = Side::BOTH.map(|side| {
        let [counterparty, name, number, issued, due] = ["007", "1e5", "0042", "", ""].map(String::from);
        let invoice = Invoice { side, counterparty, number, amount_cents: 5, name, issued, due };
        (invoice, Line { open_cents: 5, setoff_cents: 5, told: gridlock_book::Told::Nothing })
    });
    let heading = Heading { cooperative, firm, currency, run: 5, summed_from, incomplete: false, date };
    let mut csv = Vec::new();
    Statement::new(heading, lines, |_, _| None).unwrap().write_csv(&mut csv).unwrap();
    String::from_utf8(csv).unwrap().lines().last().unwrap().to_owned()
}

#[test]
fn csv_has_ids_names_and_numbers_as_text_although_they_look_like_quantities() {
    assert_eq!(
        last_csv_row(None),
        r#""2027-01-04","receivable","007","1e5","0042","EUR",0.05,0.05,0.00,"Gridlock run 5""#
    );
}

#[test]
fn csv_of_a_sum_names_its_runs_and_warns_of_what_was_booked() {
    assert!(
        last_csv_row(Some(2))
            .ends_with(r#","Gridlock runs 2 to 5 (sum: leave out what you have booked of it already)""#)
    );
}

#[test]
fn a_sum_is_no_bank_statement() {
    let heading = Heading { summed_from: Some(1), ..statement([0; 3]).unwrap().heading().clone() };
    let sum = Statement::new(heading, [], |_, _| None).unwrap();
    assert_eq!([sum.to_camt(), sum.to_ofx()], [Err(StatementError::Sum), Err(StatementError::Sum)]);
}

fn camt_of(firm: &str, number: &str) -> String {
    let lines = Side::BOTH.map(|side| {
        let [counterparty, name, number, issued, due] =
            ["DE811111113", "Mill", number, "", ""].map(String::from);
        let invoice = Invoice { side, counterparty, number, amount_cents: 5, name, issued, due };
        (invoice, Line { open_cents: 5, setoff_cents: 5, told: gridlock_book::Told::Nothing })
    });
    let heading = Heading { firm: firm.into(), ..statement([0; 3]).unwrap().heading().clone() };
    Statement::new(heading, lines, |_, _| None).unwrap().to_camt().unwrap()
}

#[test]
fn a_long_number_does_not_cut_the_id_that_a_ledger_reads() {
    let number = "1234567-".repeat(8);
    let camt = camt_of("DE1", &number);
    let text = camt.split("<Ustrd>").nth(1).unwrap().split('<').next().unwrap();
    assert!(text.starts_with("Gridlock run 7, invoice 1234567") && text.len() == 140, "{text}");
    assert!(text.ends_with(&format!(" | DE811111113 | {number}")), "{text}");
}

#[test]
fn the_last_line_differs_between_firms_only_in_digits() {
    let end = |firm| {
        let camt = camt_of(firm, "1");
        camt.split("End of Gridlock run ").nth(1).unwrap().split('<').next().unwrap().parse::<u64>().unwrap()
    };
    assert_ne!(end("DE800000000"), end("DE800000009"));
    assert_eq!(end("DE800000000") / 1_000_000_000, 7);
}
