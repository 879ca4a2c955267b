//! A row with an amount but no firm or number may be a sum, or a further instalment of the invoice above it.

use super::Row;
use super::layout::Layout;
use super::outline::Role;
use crate::Field;
use crate::money::parse_amount;

/// The places of those `bare` rows that the file shows to be no sums. As entries they are errors, since they lack a firm.
pub(super) fn among(bare: &[usize], roles: &[Role], body: &[Row], layout: &Layout) -> Vec<usize> {
    let follows = |at: usize, entries: usize| {
        at >= entries && roles[at - entries..at].iter().all(|it| *it == Role::Entry)
    };
    // Such a row is checked against several others, and so shows how this file writes its sums.
    let has_longer_sums = bare.iter().any(|&at| follows(at, 2));
    let last = roles.iter().rfind(|it| matches!(it, Role::Entry | Role::Total | Role::Subtotal));
    let ends_without_a_sum = last == Some(&Role::Entry);
    let is_instalment = |&at: &usize| {
        let [amount, amount_above] = [at, at - 1].map(|at| layout.cell(&body[at], Field::Amount));
        // As an entry, it would put all signs in doubt. As a total, it is checked.
        if is_negative(amount) != is_negative(amount_above) {
            return false;
        }
        let pairs = body[at].cells.iter().zip(&body[at - 1].cells).enumerate();
        let unread = pairs.filter(|(column, _)| !layout.is_read(*column)).map(|(_, pair)| pair);
        let mut differing = unread.filter(|&(cell, above)| differ(cell, above)).peekable();
        let is_an_equal_part =
            !differ(amount, amount_above) && (ends_without_a_sum || differing.peek().is_some());
        (!has_longer_sums && is_an_equal_part) || differing.any(|(cell, above)| counts_on(cell, above))
    };
    bare.iter().copied().filter(|&at| follows(at, 1)).filter(is_instalment).collect()
}

fn differ(cell: &str, above: &str) -> bool {
    let is_one_amount = || cents(cell).is_some() && cents(cell) == cents(above);
    !cell.is_empty() && !above.is_empty() && cell != above && !is_one_amount()
}

/// As `2 of 2` does after `1 of 2`, or one date after another. A figure may be a sum itself.
fn counts_on(cell: &str, above: &str) -> bool {
    let frame = |text: &str| text.replace(char::is_numeric, "");
    let is_figure =
        cents(cell).is_some() || cell.replace(',', ".").trim_end_matches(['%', ' ']).parse::<f64>().is_ok();
    !is_figure && frame(cell) == frame(above)
}

fn is_negative(cell: &str) -> bool {
    cents(cell).is_some_and(|it| it < 0)
}

fn cents(cell: &str) -> Option<i64> {
    parse_amount(cell, None).ok().map(|it| it.cents)
}
