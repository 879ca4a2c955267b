//! When an e-invoice is due that says so only in words (BT-20).

use jiff::Span;
use jiff::civil::Date;

use crate::date::dates_in;

const MAX_DAYS: i32 = 180;

/// The last day that they name or count to, in any language. Without one, it may be paid at once.
pub(crate) fn due_by(terms: &str, issued: Date) -> Date {
    let terms = terms.replace(" %", "%");
    let figures = terms.split(|c: char| !c.is_ascii_digit() && !".,/-%".contains(c));
    let days = figures.filter_map(|it| it.trim_matches(['.', ',', '-']).parse().ok());
    let counted =
        days.filter(|it| (1..=MAX_DAYS).contains(it)).map(|it| issued.saturating_add(Span::new().days(it)));
    let named = dates_in(&terms)
        .filter_map(|readings| readings.into_iter().flatten().filter(|it| *it >= issued).min());
    let is_credible = |day: &Date| (*day - issued).get_days() <= MAX_DAYS;
    counted.chain(named.filter(is_credible)).max().unwrap_or(issued)
}
