//! Dates. They put a firm's oldest invoices first, let a bill drop out before it is due, and are never matched.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};

use crate::settings::key;
use crate::words::WordList;

/// By [`key`]. `Listopad` is missing, since it is October in Croatian and November in Polish and Czech.
const MONTHS: [&str; 12] = [
    "JANUARY JANUARI JANUARJA JANNER JANVIER JANEIRO ENERO GENNAIO STYCZEN STYCZNIA LEDEN LEDNA",
    "FEBRUARY FEBRUARI FEBRUARJA FEVRIER FEVEREIRO FEBRERO FEBBRAIO LUTY LUTEGO UNORA",
    "MARCH MARZO MAERZ MRZ MARS MARTS MARCO MARCA MAREC MARZEC MARCIUS MAART MRT BREZEN BREZNA",
    "APRILE APRILA APRILIS AVRIL ABRIL KWIECIEN KWIETNIA DUBEN DUBNA",
    "MAYO MAIO MAJA MAJUS MEI MAGGIO KVETEN KVETNA",
    "JUNE JUNIO JUNIJA JUNIUS JUNHO JUIN GIUGNO CZERWIEC CZERWCA",
    "JULY JULIO JULIJA JULIUS JULHO JUILLET LUGLIO LIPIEC LIPCA",
    "AUGUSTUS AUGUSTI AUGUSZTUS AVGUSTA AOUT AGOSTO SIERPIEN SIERPNIA",
    "SEPTEMBER SEPTEMBRE SEPTEMBRA SEPTIEMBRE SETTEMBRE SETEMBRO SZEPTEMBER WRZESIEN WRZESNIA",
    "OCTOBER OCTOBRE OCTUBRE OKTOBER OKTOBRA OTTOBRE OUTUBRO PAZDZIERNIKA RIJEN RIJNA",
    "NOVEMBER NOVEMBRE NOVEMBRO NOVEMBRA NOVIEMBRE",
    "DECEMBER DECEMBRE DECEMBRA DESEMBER DEZEMBER DEZEMBRO DICEMBRE DICIEMBRE GRUDZIEN GRUDNIA PROSINEC PROSINCE",
];
static WEEKDAYS: WordList = WordList::new(
    "MONDAY TUESDAY WEDNESDAY THURSDAY FRIDAY SATURDAY SUNDAY MON TUE TUES WED THU THUR THURS FRI SAT SUN \
     MONTAG DIENSTAG MITTWOCH DONNERSTAG FREITAG SAMSTAG SONNTAG MO DI MI DO FR SA SO \
     LUNDI MARDI MERCREDI JEUDI VENDREDI SAMEDI DIMANCHE LUNES MARTES MIERCOLES JUEVES VIERNES SABADO DOMINGO \
     LUNEDI MARTEDI MERCOLEDI GIOVEDI VENERDI SABATO DOMENICA \
     MAANDAG DINSDAG WOENSDAG DONDERDAG VRIJDAG ZATERDAG ZONDAG PONEDELJEK TOREK SREDA CETRTEK PETEK SOBOTA NEDELJA",
);
/// As in `1st of May`, `1er mai` and `1 de mayo`.
static LINKS: WordList = WordList::new("ST ND RD TH ER O OF DE DEL DEN LE");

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
        let mut seen = HashSet::new();
        for text in dates.filter(|text| !text.is_empty() && seen.insert(*text)) {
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
    let parts = Vec::from_iter(parts(text).take(3));
    let readings = [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| date_of(&parts, order));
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

/// Reads `2027-01-04`, `20270104`, `4.1.27`, `01/04/2027`, `4. März 2027` and `Monday, January 4th, 2027`.
/// A time or a zone may follow.
pub(crate) fn parse_date(text: &str, order: DateOrder) -> Option<Date> {
    date_of(&Vec::from_iter(parts(text).take(3)), order)
}

/// A spreadsheet's count of days, from 2015 to 2036. Other numbers may be `040127` without its zero.
pub(crate) fn parse_day_number(text: &str) -> Option<Date> {
    let whole = text.split_once(['.', ',']).filter(|(_, rest)| rest.bytes().all(|it| it == b'0'));
    let days = whole
        .map_or(text, |(days, _)| days)
        .parse::<i32>()
        .ok()
        .filter(|it| (42_005..50_000).contains(it))?;
    jiff::civil::date(1899, 12, 30).checked_add(jiff::Span::new().days(days)).ok()
}

/// Each date within a text, as it reads with the day first and with the month first. One of the two may be none.
pub(crate) fn dates_in(text: &str) -> impl Iterator<Item = [Option<Date>; 2]> {
    let parts = Vec::from_iter(parts(text));
    let has_time = text.split(':').skip(1).any(|it| it.starts_with(char::is_numeric));
    let mut at = 0;
    std::iter::from_fn(move || {
        while at + 3 <= parts.len() {
            let three = &parts[at..at + 3];
            let dates = [DateOrder::DayFirst, DateOrder::MonthFirst].map(|order| date_of(three, order));
            // Otherwise it may be a time, or somebody's number.
            let is_whole = three.iter().any(|part| part.len() == 4) || !has_time;
            let is_compact = three[0].len() == 8 && three[0].starts_with(char::is_numeric);
            if is_whole && !is_compact && dates != [None; 2] {
                at += 3;
                return Some(dates);
            }
            at += 1;
        }
        None
    })
}

/// Whether it is the name of a month or a weekday, or short for one.
pub(crate) fn is_date_word(word: &str) -> bool {
    WEEKDAYS.has(word) || month_named(word).is_some()
}

/// Its words and numbers that can be a day, a month or a year.
fn parts(text: &str) -> impl Iterator<Item = &str> {
    let runs = text.split(|c: char| !c.is_alphanumeric()).flat_map(|mut rest| {
        std::iter::from_fn(move || {
            let is_number = rest.chars().next()?.is_numeric();
            let run;
            (run, rest) =
                rest.split_at(rest.find(|c: char| c.is_numeric() != is_number).unwrap_or(rest.len()));
            Some(run)
        })
    });
    runs.filter(|run| run.starts_with(char::is_numeric) || !(WEEKDAYS.has(run) || LINKS.has(run)))
}

fn date_of(parts: &[&str], order: DateOrder) -> Option<Date> {
    let is_name = |part: &str| !part.starts_with(|c: char| c.is_ascii_digit());
    let (year, month, day) = match *parts {
        [compact, ..] if compact.len() == 8 && compact.is_ascii() && !is_name(compact) => {
            (&compact[..4], &compact[4..6], &compact[6..])
        }
        [a, b, c] if is_name(a) => (c, a, b),
        [a, b, c] if a.len() == 4 => (a, b, c),
        [a, b, c] if is_name(b) || order == DateOrder::DayFirst => (c, b, a),
        [a, b, c] => (c, a, b),
        _ => return None,
    };
    let year = match (year.len(), year.parse::<i16>().ok()?) {
        (2, year) => 2000 + year,
        (4, year @ 1950..) => year,
        _ => return None,
    };
    Date::new(year, month.parse().ok().or_else(|| month_named(month))?, day.parse().ok()?).ok()
}

/// Three letters are enough, if no other month begins with them.
fn month_named(word: &str) -> Option<i8> {
    static BY_BEGINNING: LazyLock<HashMap<&str, Option<i8>>> = LazyLock::new(|| {
        let mut months = HashMap::new();
        for (number, names) in (1..).zip(MONTHS) {
            for beginning in names.split(' ').flat_map(|name| (3..=name.len()).map(move |end| &name[..end])) {
                months.entry(beginning).or_insert(Some(number)).take_if(|other| *other != number);
            }
        }
        months
    });
    *BY_BEGINNING.get(key(word).as_str())?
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
