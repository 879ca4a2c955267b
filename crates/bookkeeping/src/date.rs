//! Dates. They put a firm's oldest invoices first, let a bill drop out before it is due, and are never matched.

use jiff::civil::Date;
use serde::{Deserialize, Serialize};

const MONTHS: [&str; 12] =
    ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];

/// How to read `03/04/2027`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DateOrder {
    /// The third of April.
    DayFirst,
    /// The fourth of March.
    MonthFirst,
}

impl DateOrder {
    /// The orders that a file's dates prove. There are two if a spreadsheet has turned some round.
    pub(crate) fn proven_by<'a>(dates: impl Iterator<Item = &'a str>) -> Vec<Self> {
        let mut proven = Vec::new();
        for text in dates {
            match (parse_date(text, Self::DayFirst), parse_date(text, Self::MonthFirst)) {
                (Some(_), None) if !proven.contains(&Self::DayFirst) => proven.push(Self::DayFirst),
                (None, Some(_)) if !proven.contains(&Self::MonthFirst) => proven.push(Self::MonthFirst),
                _ => {}
            }
        }
        proven
    }
}

/// Whether it is one date with the day first, and another with the month first.
pub(crate) fn is_ambiguous(text: &str) -> bool {
    let readings = [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| parse_date(text, order));
    matches!(readings, [Some(one), Some(other)] if one != other)
}

/// Such as `27/02/01`, which is in 2027 in some countries.
pub(crate) fn may_have_year_first(text: &str) -> bool {
    let has_short_parts =
        text.split(|c: char| !c.is_ascii_alphanumeric()).take(3).all(|part| part.len() == 2);
    has_short_parts
        && text.starts_with(['2', '3'])
        && parse_date(&format!("20{text}"), DateOrder::DayFirst).is_some()
}

/// Reads `2027-01-04`, `20270104`, `4.1.27`, `01/04/2027`, `4 Jan 2027` and `January 4, 2027`. A time or a zone may follow.
pub(crate) fn parse_date(text: &str, order: DateOrder) -> Option<Date> {
    let mut parts = text.split(|c: char| !c.is_ascii_alphanumeric()).filter(|part| !part.is_empty());
    let is_name = |part: &str| part.starts_with(char::is_alphabetic);
    let first = parts.next()?;
    let compact = without_time(first);
    let (year, month, day) = match (first, parts.next(), parts.next().map(without_time)) {
        _ if compact.len() == 8 && !is_name(compact) => (&compact[..4], &compact[4..6], &compact[6..]),
        (a, Some(b), Some(c)) if is_name(a) => (c, a, b),
        (a, Some(b), Some(c)) if a.len() == 4 => (a, b, c),
        (a, Some(b), Some(c)) if is_name(b) || order == DateOrder::DayFirst => (c, b, a),
        (a, Some(b), Some(c)) => (c, a, b),
        _ => return None,
    };
    let name = month.to_lowercase();
    // Marraskuu is November.
    let named = || (1..).zip(MONTHS).find(|(_, start)| name.starts_with(start) && !name.starts_with("marr"));
    let month = month.parse().ok().or_else(|| named().map(|(number, _)| number))?;
    let year = match (year.len(), year.parse::<i16>().ok()?) {
        (2, year) => 2000 + year,
        (4, year @ 1950..) => year,
        _ => return None,
    };
    Date::new(year, month, day.parse().ok()?).ok()
}

/// The `04` of `04T09` or `04Z`.
fn without_time(part: &str) -> &str {
    part.split(['T', 'Z']).next().unwrap_or(part)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_what_ledgers_write() {
        for text in [
            "2027-01-04",
            "20270104",
            "4.1.27",
            "04/01/2027",
            "4 Jan 2027",
            "January 4, 2027",
            "2027-01-04 09:30",
        ] {
            assert_eq!(parse_date(text, DateOrder::DayFirst), Date::new(2027, 1, 4).ok(), "{text}");
        }
        assert_eq!(parse_date("31/02/2027", DateOrder::DayFirst), None);
        assert_eq!(DateOrder::proven_by(["01/02/2027", "12/28/2026"].into_iter()), [DateOrder::MonthFirst]);
    }
}
