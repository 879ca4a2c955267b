//! An invoice's number, without what a label or a table tool has added to it.
//!
//! This is not part of [`normalise_number`], under which stored books and notices name their invoices, and which
//! therefore cannot change.

use std::borrow::Cow;

use gridlock_book::normalise_number;

use crate::settings::key;
use crate::words::WordList;

pub(crate) static INVOICE_WORDS: WordList = WordList::new(
    "INVOICE INV BILL RECHNUNG RECHNUNGS FACTURE FACTURA FAKTURA FAKTURY FATTURA FATURA FACTUUR RACUN RACUNA \
     SZAMLA LASKU LASKUN ARVE",
);
/// They may be the letters of a series, unless a word for a number follows.
static SHORT_INVOICE_WORDS: WordList = WordList::new("RE RG RECH RECHN FACT FAC FATT BELEG DOC DOCUMENT");
static NUMBER_WORDS: WordList =
    WordList::new("NO NR NUM NRO NUMBER NUMMER NUMERO NUMER BROJ CISLO SZAM STEVILKA");
/// They may be the letters of a series, unless they are written as abbreviations: `n. 42`, but `N-42`.
static SHORT_NUMBER_WORDS: WordList = WordList::new("N C BR ST SZ REF FRA");
/// As in `Tax invoice` and `Faktura VAT`.
static QUALIFIERS: WordList = WordList::new("TAX VAT SALES PURCHASE DE DA");
/// What a spreadsheet shows where a formula has failed.
const ERROR_VALUES: [&str; 9] =
    ["#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!", "#NV", "#BEZUG!", "#WERT!"];

/// `Facture N° 42` and `42.0` are `42`. A number that matches that anyway, as `Invoice no. 42` does, stays as it is.
pub fn plain_number(number: &str) -> Cow<'_, str> {
    let plain = as_whole_number(without_label(number));
    if plain.len() == number.len() || normalise_number(&plain) == normalise_number(number) {
        number.into()
    } else {
        plain
    }
}

/// Of a number or an id that a table tool has written as a quantity: `700412.0`, `700,412` or `700'412.00`.
pub(crate) fn as_whole_number(text: &str) -> Cow<'_, str> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_grouped = |whole: &str, marks: &[char]| {
        let mut groups = whole.split(marks);
        groups.next().is_some_and(|first| is_digits(first) && first.len() <= 3 && !first.starts_with('0'))
            && groups.all(|group| is_digits(group) && group.len() == 3)
    };
    let whole =
        [".0", ",0", ".00", ",00", ".0000", ".000000"].iter().find_map(|zeros| text.strip_suffix(zeros));
    // Without decimals, `26.412` and `26 412` may be a year and a serial number.
    let marks: &[char] = match whole {
        Some(_) if text.contains(',') => &[',', '.', ' ', '\u{a0}'],
        _ => &[',', '\''],
    };
    match whole.unwrap_or(text) {
        whole if is_digits(whole) => whole.into(),
        whole if is_grouped(whole, marks) => whole.replace(marks, "").into(),
        _ => text.into(),
    }
}

/// Whether a spreadsheet has left too little of it: `2.0261E+11`, `#N/A` or `#####`.
pub(crate) fn is_damaged(number: &str) -> bool {
    let upper = number.to_uppercase();
    let is_scientific = upper.split_once('E').is_some_and(|(mantissa, exponent)| {
        let has_fraction =
            matches!(mantissa.as_bytes(), [_, b'.' | b',', rest @ ..] if rest.iter().all(u8::is_ascii_digit));
        mantissa.starts_with(|c: char| c.is_ascii_digit())
            && (exponent.starts_with('+') || (has_fraction && exponent.parse::<u8>().is_ok()))
    });
    is_scientific || ERROR_VALUES.contains(&&*upper) || upper.starts_with("###")
}

fn without_label(number: &str) -> &str {
    if number.starts_with(char::is_numeric) {
        return number;
    }
    let mut plain = number;
    let mut rest = number;
    // Other firms choose numbers, so the work must not grow with the square of their length.
    for _ in 0..8 {
        let (word, after) = rest.split_at(rest.find(|c: char| !is_letter(c)).unwrap_or(rest.len()));
        let (gap, after) =
            after.split_at(after.find(|c: char| c.is_alphanumeric() && c != 'º').unwrap_or(after.len()));
        if word.is_empty() || !after.contains(char::is_numeric) {
            break;
        }
        let is_abbreviation =
            gap.contains(['°', 'º', '˚']) || gap.starts_with(". ") || (gap == "." && plain != number);
        if is_label(&key(word)) || (SHORT_NUMBER_WORDS.has(word) && is_abbreviation) {
            plain = after;
        } else if !(SHORT_INVOICE_WORDS.has(word) || QUALIFIERS.has(word)) {
            break;
        } else if QUALIFIERS.has(word) && plain != number && after.starts_with(char::is_numeric) && gap == " "
        {
            plain = after;
        }
        rest = after;
    }
    plain
}

fn is_letter(c: char) -> bool {
    (c.is_alphabetic() && c != 'º') || c == '№'
}

/// Also in one word, as `Rechnungsnummer` is.
fn is_label(word: &str) -> bool {
    let is_joined = |(head, rest): (&str, &str)| {
        rest != "NO"
            && NUMBER_WORDS.has_exactly(rest)
            && (INVOICE_WORDS.has_exactly(head) || SHORT_INVOICE_WORDS.has_exactly(head))
    };
    INVOICE_WORDS.has_exactly(word)
        || NUMBER_WORDS.has_exactly(word)
        || (2..word.len()).filter_map(|at| word.split_at_checked(at)).any(is_joined)
}

/// Of a number such as `Gridlock run 7`.
pub(crate) fn run_named(number: &str) -> Option<u64> {
    let (name, rest) = number.trim().split_once(' ')?;
    if !name.eq_ignore_ascii_case("Gridlock") {
        return None;
    }
    match Vec::from_iter(rest.to_lowercase().split_whitespace())[..] {
        ["run", run, ..] | ["runs", _, "to", run, ..] => run.parse().ok(),
        _ => None,
    }
}
