//! Text around a table that may put its amounts in another currency, or in thousands.
//!
//! No list has all words for that. So the titles and footnotes of a layout that is not a known report are asked
//! about, once for each wording, unless they are plain. The lists of units are for places where most text is a name.

use std::collections::HashSet;

use super::units::{UNMISTAKABLE, end_in_a_nations_currency, is_scale, is_scaled_code, is_unit};
use crate::date::{dates_in, is_date_word};
use crate::meaning::Meaning;
use crate::money::{CODES, currency_named_in, denotes, is_sign};
use crate::settings::key;
use crate::words::{WordList, firm_name_length, may_be_in_a_name, words};
use crate::{Problem, Question, Scope, Settings};

/// A text with one of these speaks of the amounts.
static AMOUNT_WORDS: WordList = WordList::new(
    "AMOUNT AMOUNTS VALUES FIGURES BALANCES BETRAG BETRAGE WERTE ANGABEN MONTANT MONTANTS IMPORTE IMPORTES \
     IMPORTO IMPORTI BEDRAG BEDRAGEN ZNESKI CURRENCY WAHRUNG VALUTA DEVISE",
);
/// They say nothing alone, but stand beside a currency.
static LINKING_WORDS: WordList = WordList::new(
    "IN EN X ARE SHOWN ALLE ACCOUNT KONTO KONTEN BALANCE TOTAL SUMME US SWISS SCHWEIZER BRITISH CANADIAN \
     AUSTRALIAN SWEDISH DANISH NORWEGIAN CZECH POLISH HUNGARIAN",
);
/// A title of only these words needs no question.
static PLAIN_WORDS: WordList = WordList::new(
    "ACCOUNTS AGED AGEING AGING ALL AND AP AR AS AT BILLS BY CREATED CREDITORS CURRENT CUSTOMER CUSTOMERS DATE \
     DATES DAYS DEBTORS DETAIL DETAILS DUE END EXPORT EXPORTED FOR FROM GENERATED INVOICES ITEMS LIST OF ON OPEN \
     OUTSTANDING OVER OVERDUE PAGE PAST PAYABLE PAYABLES PRINTED RECEIVABLE RECEIVABLES REPORT RUN SUPPLIER \
     SUPPLIERS TIME TO UNPAID VENDOR VENDORS BIS DATUM DEBITOREN DEN DRUCKDATUM ERSTELLT GEDRUCKT KREDITOREN \
     KUNDEN LIEFERANTEN LISTE OFFENE OP PER POSTEN RECHNUNGEN SEITE STAND STICHTAG UM VOM VON ZUM AU IMPRIME LE \
     OR MORE LESS THAN NOT YET OLDER MONTH MONTHS WEEK WEEKS INVOICE SUMMARY TAGE NICHT FALLIG UBERFALLIG \
     BALANCE TRANSACTIONS ACCRUAL BASIS TRADE BLANK NOCH DAVON LEER FOURNISSEURS CLIENTS",
);
/// They say which amount a column has, and nothing of its unit.
static KINDS_OF_AMOUNT: WordList = WordList::new(
    "GROSS NET INC INCL INCLUDING INCLUDED EX EXC EXCL EXCLUDING VAT GST TAX SIGNED REMAINING ORIGINAL DEBIT CREDIT \
     DR CR DC BRUTTO NETTO BRUTO NETO BRUT LORDO INKL EXKL MIT OHNE MWST UST OFFEN REST SOLL HABEN KZ SH S H \
     TTC HT TVA IVA CON INCLUSA INCLUIDO BTW MOMS DDV DPH ALV",
);
/// They change with the time of day or of year.
static TIME_WORDS: WordList = WordList::new(
    "AM PM UHR VORM NACHM GMT UTC CET CEST MEZ MESZ BST EET EEST EST EDT CST CDT PST PDT AEST AEDT",
);
/// Wordings are asked about together up to this length. Each row that waits has a copy of the question.
const MAX_JOINED_BYTES: usize = 200;
pub(super) const JOINT: &str = " / ";

/// Whether it may name a scale, or a currency other than `own`.
pub(super) fn may_name_unit(text: &str, own: &str) -> bool {
    let is_letterhead = is_letterhead(text);
    signs(text).any(|sign| !denotes(sign, own))
        || pieces(text).any(|piece| piece_may_name_unit(piece, own, is_letterhead))
}

fn piece_may_name_unit(piece: &str, own: &str, is_in_letterhead: bool) -> bool {
    let all = words(piece);
    let is_of_amounts = all.iter().any(|word| AMOUNT_WORDS.has(word));
    let is_in = |word: &String| word.eq_ignore_ascii_case("in");
    let name_length = if is_of_amounts || all.iter().any(is_in) { 0 } else { firm_name_length(&all) };
    let rest = &all[name_length..];

    // `Currency: EUR` leaves no doubt.
    let names_own = rest.iter().any(|word| denotes(word, own)) || signs(piece).next().is_some();
    let is_understood = |word: &str| denotes(word, own) || (names_own && is_currency_label(word));
    let is_other_unit = |word: &str| is_unit(word) && !is_understood(word);
    let is_no_name = |word: &String| is_other_unit(word) || is_understood(word) || is_filler(word);
    let is_sure = |(at, word): (usize, &String)| {
        let is_code = CODES.has_exactly(word) && at > 0;
        let is_common_noun = word.chars().count() > 1 && word.starts_with(char::is_lowercase);
        let is_plural = word.ends_with(['s', 'S']) && word.len() > 5;
        is_code || is_common_noun || is_plural || is_scaled_code(word) || UNMISTAKABLE.has(word)
    };
    let is_introduced = |pair: &[String]| {
        let is_unknown = !is_understood(&pair[1]) && !is_filler(&pair[1]);
        let is_noun = is_of_amounts || pair[1].starts_with(char::is_lowercase);
        is_in(&pair[0]) && (is_other_unit(&pair[1]) || (is_unknown && is_noun))
    };
    let mut units =
        rest.iter().enumerate().filter(|(_, it)| is_other_unit(it) && !PLAIN_WORDS.has(it)).peekable();
    // Beside a firm's name, `Sterling` is a town.
    let is_no_town = |word: &String| is_short_unit(word) || is_filler(word);
    let is_unit_alone =
        if is_in_letterhead { rest.iter().all(is_no_town) } else { rest.iter().all(is_no_name) };
    let is_address = name_length > 0 || (is_in_letterhead && rest.iter().any(|it| !is_no_name(it)));
    (units.peek().is_some() && (is_of_amounts || is_unit_alone))
        || units.any(is_sure)
        || (end_in_a_nations_currency(rest) && !names_own)
        || has_scaled_sign(piece)
        || rest.windows(2).any(is_introduced)
        || (!is_address && scales(piece).any(|digits| digits != "100"))
}

/// Such as `Tsd. €`.
pub(crate) fn has_a_scale(text: &str) -> bool {
    has_scaled_sign(text) || words(text).iter().any(|it| is_scale(it))
}

/// Whether the header of an amount has a unit that could be something else in another place, or in `OpenGBP`.
pub(super) fn ends_in_a_unit(header: &str, own: &str) -> bool {
    static SHORT: WordList = WordList::new("FR RS TL KM LV ZL DIN MINOR");
    let Some(last) = words(header).pop() else { return false };
    let is_hump = |&at: &usize| last[..at].ends_with(char::is_lowercase);
    let hump = last.rmatch_indices(char::is_uppercase).map(|(at, _)| at).find(is_hump);
    let word = &last[hump.unwrap_or(0)..];
    (SHORT.has(word) || (hump.is_some() && is_unit(word))) && !denotes(word, own)
}

/// Such as `T€`.
fn has_scaled_sign(piece: &str) -> bool {
    let is_scaled =
        |it: &str| it.strip_prefix(['T', 't', 'K', 'k', 'M', 'm']).is_some_and(|it| it.starts_with(is_sign));
    piece.split(' ').any(is_scaled)
}

/// A code or an abbreviation, which is no town.
fn is_short_unit(word: &str) -> bool {
    CODES.has_exactly(word) || is_scale(word)
}

fn is_filler(word: &str) -> bool {
    [&PLAIN_WORDS, &AMOUNT_WORDS, &LINKING_WORDS, &TIME_WORDS].iter().any(|it| it.has(word))
        || is_date_word(word)
}

/// The currency of a title or a name that says nothing else, such as `All amounts in USD`.
pub(super) fn currency_alone_in(text: &str) -> Option<String> {
    let words = words(text);
    let mut others = words.iter().map(String::as_str).filter(|word| !is_filler(word)).chain(signs(text));
    let is_currency =
        |it: &&str| CODES.has_exactly(it) || (it.starts_with(is_sign) && currency_named_in(it).is_some());
    let currency = others.next().filter(is_currency).filter(|_| others.next().is_none())?;
    // Without more, `CAD` may be a department.
    let is_labelled = words.iter().any(|word| AMOUNT_WORDS.has(word) || word.eq_ignore_ascii_case("in"));
    (is_labelled || UNMISTAKABLE.has(currency) || currency.starts_with(is_sign)).then(|| currency.to_owned())
}

/// Whether all of it is understood, and says nothing of the amounts. `sep=;` is for Excel.
pub(super) fn is_plain(text: &str, own: &str) -> bool {
    let is_letterhead = is_letterhead(text);
    let is_plain = |piece: &str| {
        let words = words(piece);
        let rest = &words[firm_name_length(&words)..];
        let names_own = rest.iter().any(|word| denotes(word, own)) || signs(piece).next().is_some();
        let is_known = |word: &String| {
            PLAIN_WORDS.has(word)
                || changes_with_time(word, text)
                || (names_own && (denotes(word, own) || is_filler(word)))
        };
        (is_letterhead
            && !rest.is_empty()
            && rest.iter().all(|word| may_be_in_a_name(word) && !AMOUNT_WORDS.has(word)))
            || (rest.iter().all(is_known) && (rest.len() < words.len() || scales(piece).next().is_none()))
    };
    text.starts_with("sep=") || (pieces(text).all(is_plain) && !may_name_unit(text, own))
}

/// Whether a heading has a word that is not understood, and is not spelt as a name. One that its place shows to be
/// no name is judged as a title: a table's only heading, or one among currencies.
pub(super) fn is_a_remark(heading: &str, own: &str, is_no_name: bool) -> bool {
    let is_strange =
        |piece: &str| words(piece).iter().find(|it| !is_filler(it)).is_some_and(|it| !may_be_in_a_name(it));
    (is_no_name || pieces(heading).any(is_strange)) && !is_plain(heading, own)
}

/// The words that are not understood in what a header or a label sets apart, by brackets, a comma or "in".
pub(super) fn asides(text: &str, own: &str) -> Vec<String> {
    let mut pieces = pieces(text).map(words);
    let after_in = pieces.next().into_iter().flatten().skip_while(|it| !it.eq_ignore_ascii_case("in"));
    let is_unknown = |word: &String| !(is_filler(word) || denotes(word, own) || KINDS_OF_AMOUNT.has(word));
    after_in.chain(pieces.flatten()).filter(is_unknown).collect()
}

/// Such as `'000` or `x 1,000`.
pub(super) fn has_a_scale_in_digits(text: &str) -> bool {
    scales(text).any(|digits| digits != "100")
}

pub(super) fn has_a_firms_name(text: &str) -> bool {
    pieces(text).any(|piece| firm_name_length(&words(piece)) > 0)
}

/// Such as the heading `31 - 60 days past due`, which is nobody's name.
pub(super) fn is_only_plain_words(text: &str) -> bool {
    let words = words(text);
    currency_alone_in(text).is_some() || (!words.is_empty() && words.iter().all(|word| PLAIN_WORDS.has(word)))
}

/// Whether its other words are a street or a town: it has a firm's name, a postal code, or a place before a date.
fn is_letterhead(text: &str) -> bool {
    let has_postal_code = |piece: &str| {
        let (code, town) = piece.trim().split_once(' ').unwrap_or_default();
        let code = code.trim_start_matches(|c: char| c.is_ascii_uppercase() || c == '-');
        let town = words(town);
        (4..=5).contains(&code.len())
            && code.bytes().all(|byte| byte.is_ascii_digit())
            && town
                .first()
                .is_some_and(|it| it.starts_with(char::is_uppercase) && !is_unit(it) && !is_filler(it))
    };
    let is_dated = text.split_once(", ").is_some_and(|(place, date)| {
        let is_name = |word: &String| may_be_in_a_name(word) && !is_unit(word);
        dates_in(date).next().is_some()
            && words(date).iter().all(|word| is_filler(word))
            && words(place).iter().all(is_name)
    });
    is_dated || has_a_firms_name(text) || pieces(text).any(has_postal_code)
}

/// The parts between brackets, commas and dashes.
fn pieces(text: &str) -> impl Iterator<Item = &str> {
    let pieces = text.split(['(', ')', '[', ']', '|', ';', '·', '–', '—']);
    pieces.flat_map(|it| it.split(", ")).flat_map(|it| it.split(" - ")).flat_map(|it| it.split(JOINT))
}

fn is_currency_label(word: &str) -> bool {
    ["CURRENCY", "WAHRUNG", "VALUTA", "DEVISE"].contains(&key(word).as_str())
}

/// The digits of each number that could be a scale, as in `'000` and `x 1,000`. The time `10.00` cannot.
fn scales(text: &str) -> impl Iterator<Item = String> {
    let is_mark = |c: char| ",.'".contains(c);
    let numbers = text.split(move |c: char| !(c.is_ascii_digit() || is_mark(c)));
    let is_grouped = move |number: &&str| number.split(is_mark).skip(1).all(|it| it.len().is_multiple_of(3));
    let digits = numbers.filter(is_grouped).map(move |number| number.replace(is_mark, ""));
    digits.filter(|digits| ["100", "000", "1000", "000000", "1000000"].contains(&digits.as_str()))
}

fn signs(text: &str) -> impl Iterator<Item = &str> {
    text.matches(is_sign)
}

fn changes_with_time(word: &str, text: &str) -> bool {
    TIME_WORDS.has(word) || (text.contains(char::is_numeric) && is_date_word(word) && !is_unit(word))
}

/// What is asked about a text: its words, without the dates and times that change from one export to the next.
pub(crate) fn wording(text: &str) -> String {
    let words = words(text).into_iter().filter(|word| !changes_with_time(word, text));
    Vec::from_iter(words.chain(signs(text).map(str::to_owned)).chain(scales(text))).join(" ")
}

/// What keeps a table's rows out, if anything. `doubtful` are those of `all` wordings around it that need an answer.
///
/// An answer may be for several wordings together. A yes holds for each of them, and a no where all of them are.
pub(super) fn doubt(
    doubtful: &[String],
    all: &[String],
    among: Scope,
    settings: &Settings,
) -> Option<Problem> {
    let spelt = |text: &str| wording(text).replace(' ', "").to_uppercase();
    let present = HashSet::<_>::from_iter(all.iter().map(|it| spelt(it)));
    let mut understood = HashSet::new();
    for (question, meaning) in settings.notes(among) {
        let mut parts = question.value.split(JOINT).map(spelt);
        match meaning {
            Meaning::Debt => understood.extend(parts),
            _ if parts.all(|it| !it.is_empty() && present.contains(&it)) => {
                return Some(Problem::OtherUnit(question.value.clone()));
            }
            _ => {}
        }
    }
    let mut value = String::new();
    for wording in doubtful.iter().filter(|it| !it.is_empty() && understood.insert(spelt(it))) {
        if !value.is_empty() && value.len() + wording.len() > MAX_JOINED_BYTES {
            break;
        }
        value = if value.is_empty() { wording.clone() } else { value + JOINT + wording };
    }
    (!value.is_empty()).then(|| Problem::UnknownUnit(Question::new(among, Question::NOTE, &value)))
}
