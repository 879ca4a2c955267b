//! The day that a report says it is of.

use jiff::civil::Date;

use super::Row;
use crate::DateOrder;
use crate::date::{dates_in, is_date_word};
use crate::words::{WordList, words};

static CUES: WordList = WordList::new(
    "AS PRINTED GENERATED CREATED EXPORTED RUN REPORT DATE PER STAND ZUM STICHTAG GEDRUCKT ERSTELLT DRUCKDATUM \
     DATUM AU AL IMPRIME",
);
/// Of a filter, or of the start of a period.
static OTHER_DAYS: WordList =
    WordList::new("DUE FROM SINCE AFTER BEFORE START PERIOD FALLIG VON VOM AB SEIT ZEITRAUM DU");
/// They may stand beside a date that has no cue.
static CLOCK_WORDS: WordList = WordList::new("AM PM GMT UTC CET CEST UHR");

/// The earliest that one of these titles and footnotes gives. Of a date that reads in two ways, the later reading counts.
pub(super) fn printed<'a>(rows: impl Iterator<Item = &'a Row>, order: Option<DateOrder>) -> Option<Date> {
    let day = |[day_first, month_first]: [Option<Date>; 2]| match order {
        Some(DateOrder::DayFirst) => day_first.or(month_first),
        Some(DateOrder::MonthFirst) => month_first.or(day_first),
        None => day_first.max(month_first),
    };
    let of_row = |row: &Row| {
        let text = Vec::from_iter(row.filled()).join(" ");
        let words = words(&text);
        let is_cued = words.iter().any(|word| CUES.has(word))
            || words.iter().all(|word| is_date_word(word) || CLOCK_WORDS.has(word));
        if !is_cued || words.iter().any(|word| OTHER_DAYS.has(word)) {
            return None;
        }
        dates_in(&text).filter_map(day).max()
    };
    rows.filter_map(of_row).min()
}
