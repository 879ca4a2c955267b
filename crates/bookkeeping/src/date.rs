//! Dates. They put a firm's oldest invoices first and appear on statements, and are never matched.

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
    /// The order that the first telling date of a file proves.
    pub(crate) fn infer<'a>(mut dates: impl Iterator<Item = &'a str>) -> Option<Self> {
        dates.find_map(|text| match (parse_date(text, Self::DayFirst), parse_date(text, Self::MonthFirst)) {
            (Some(_), None) => Some(Self::DayFirst),
            (None, Some(_)) => Some(Self::MonthFirst),
            _ => None,
        })
    }
}

/// Reads `2027-01-04`, `20270104`, `4.1.27`, `01/04/2027`, `4 Jan 2027` and `January 4, 2027`.
pub(crate) fn parse_date(text: &str, order: DateOrder) -> Option<Date> {
    let mut parts = text.split(|c: char| !c.is_ascii_alphanumeric()).filter(|part| !part.is_empty());
    let is_name = |part: &str| part.starts_with(char::is_alphabetic);
    let (year, month, day) = match (parts.next()?, parts.next(), parts.next()) {
        (all, None, None) if all.len() == 8 => (&all[..4], &all[4..6], &all[6..]),
        (a, Some(b), Some(c)) if is_name(a) => (c, a, b),
        (a, Some(b), Some(c)) if a.len() == 4 => (a, b, c),
        (a, Some(b), Some(c)) if is_name(b) || order == DateOrder::DayFirst => (c, b, a),
        (a, Some(b), Some(c)) => (c, a, b),
        _ => return None,
    };
    let named = || (1..).zip(MONTHS).find(|(_, name)| month.to_lowercase().starts_with(name));
    let month = month.parse().ok().or_else(|| named().map(|(number, _)| number))?;
    let century = if year.len() == 2 { 2000 } else { 0 };
    Date::new(century + year.parse::<i16>().ok()?, month, day.parse().ok()?).ok()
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
        assert_eq!(DateOrder::infer(["01/02/2027", "12/28/2026"].into_iter()), Some(DateOrder::MonthFirst));
    }
}
