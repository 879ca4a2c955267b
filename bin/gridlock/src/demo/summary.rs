//! What the demo says at its end.

use gridlock_book::Side;
use gridlock_economies::{Books, Economy};

use super::Report;
use crate::cash::Cash;
use crate::words::{grouped, money};

pub fn print(report: &Report) {
    println!();
    report.outcome.print();
    if let Some(best) = report.optimum_cents {
        match best.saturating_sub(report.outcome.cleared_cents()) {
            0 => println!("A solver that sees every invoice clears exactly as much."),
            more => println!("A solver that sees every invoice clears {} more.", money(more)),
        }
    }
    if let Some(best) = report.optimum_without_cash_cents {
        println!("Without the fund, at most {} could be cleared.", money(best));
    }
    println!(
        "The busiest server sent {} MB, and none used more than {} MB of memory.",
        grouped(report.bytes_sent_max.div_ceil(1_000_000).into()),
        grouped(report.peak_rss_bytes_max.div_ceil(1_000_000).into()),
    );
    println!(
        "\nChecked:\n  \
         every firm got receipts from 5 of the 7 servers;\n  \
         every statement is part of the same result, signed by 5 servers;\n  \
         the debtor and the creditor of each invoice were told the same setoff;\n  \
         no setoff exceeds its invoice, and none touches an invoice that only one side confirmed;\n  \
         every firm's net position is unchanged, to the cent."
    );
}

/// Likewise, with one net line for the fund.
pub fn print_a_statement_with(cash: &Cash, economy: &Economy, setoffs: &[u64]) {
    let netted = economy.with_fund_rows(cash.net_lines.iter().copied());
    let own = economy.rows().len();
    let of_cash = netted.rows()[own..].iter().map(|row| row.amount_cents);
    print_a_statement(&Books::of(&netted), &Vec::from_iter(setoffs[..own].iter().copied().chain(of_cash)));
}

/// Shows the firm with the most setoffs among those whose statement fits on a screen. If none
/// fits, it shows the start of the shortest.
pub fn print_a_statement(books: &Books, setoffs: &[u64]) {
    const MAX_LINES: usize = 14;
    let (firms, rows) = (books.economy().firms(), books.economy().rows());
    let interest = |&firm: &usize| match books.rows_of(firm).len() {
        ..=MAX_LINES => (books.rows_of(firm).filter(|&(row, _)| setoffs[row] > 0).count() + 1, 0),
        lines => (0, usize::MAX - lines),
    };
    let Some(firm) = (0..firms.len()).max_by_key(interest) else { return };

    println!("\nAll that firm {} learns:", firms[firm]);
    let print =
        |[what, open, setoff, rest]: [&str; 4]| println!("  {what:<36} {open:>14} {setoff:>14} {rest:>14}");
    let print_amounts = |what: &str, open: u128, setoff: u128| {
        print([what, &money(open), &money(setoff), &money(open - setoff)]);
    };
    for (side, heading) in [(Side::Payable, "It owes"), (Side::Receivable, "It is owed")] {
        print([heading, "Open", "Setoff", "Remainder"]);
        let (mut open_total, mut setoff_total) = (0, 0);
        for (line, (place, _)) in books.rows_of(firm).filter(|&(_, its_side)| its_side == side).enumerate() {
            let (other, open) = match (side, rows[place]) {
                (Side::Payable, row) => (row.creditor, row.amount_cents),
                (Side::Receivable, row) => (row.debtor, row.creditor_amount_cents),
            };
            let (open, setoff) = (u128::from(open), u128::from(setoffs[place].min(open)));
            let what =
                format!("  firm {}, invoice {}", firms[other as usize], books.economy().invoice_id(place));
            match line {
                ..MAX_LINES => print_amounts(&what, open, setoff),
                MAX_LINES => println!("    and more"),
                _ => {}
            }
            (open_total, setoff_total) = (open_total + open, setoff_total + setoff);
        }
        print_amounts("  in all", open_total, setoff_total);
    }
}
