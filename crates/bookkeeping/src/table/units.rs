//! Text around a table that may put its amounts in another currency, or in thousands.
//!
//! No list has all words for that. So the titles and footnotes of a layout that is not a known report are asked
//! about, once for each wording, unless they are plain. The lists of units are for places where most text is a firm's name.

use std::collections::HashSet;
use std::sync::LazyLock;

use crate::money::currency_named_in;
use crate::settings::key;

/// Of ISO 4217. Some are also words, so they count only in upper case.
const CODES: &str = "\
    AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BOV BRL BSD BTN BWP BYN \
    BZD CAD CDF CHE CHF CHW CLF CLP CNY COP COU CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD \
    FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS \
    KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN \
    MXV MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR \
    SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP SZL THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD \
    USN UYI UYU UYW UZS VED VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG ZWL";
/// How words for a currency or a scale begin, by [`key`].
const STEMS: &str = "\
    DOLLAR DOLAR EURO POUND PFUND STERLING FRANC FRANK FORINT ZLOT ZŁOT KORUN KRON KROON CROWN COURONNE \
    CORONA CORONE DINAR DENAR HRYVN RUBLE ROUBLE RUBEL RUPEE RUPIA YUAN RENMINBI PESO DIRHAM RIYAL \
    SHEKEL RINGGIT NAIRA SHILLING REAIS LIVRE LIBRA CURRENC WAHRUNG VALUTA DEVISE THOUSAND MILLION \
    BILLION HUNDRED TAUSEND HUNDERT MILLIER MILIAR MILHAR MIGLIAIA MILION MILJO MILLON MILHO DUIZEND \
    TUSEN TUSIND TUHAN TYSI TISIC TISOC TISUC HILJAD LAKH CRORE CENTIME";
const LONGEST_STEM: usize = 8;
/// Those that are too short for their beginning to tell.
const WORDS: &str = "\
    YEN LEI LEU LEV LEVA LIRA LIRE KUNA KUNE RAND WON BAHT SFR CENT CENTS PENCE RAPPEN K M MN BN MIO MRD \
    MLN TSD TYS TIS MIL MILES EZER THS";
/// Months and weekdays, in English and the languages nearest to it. Three letters of one are enough.
const DATE_WORDS: &str = "\
    JANUARY FEBRUARY MARCH APRIL MAY JUNE JULY AUGUST SEPTEMBER OCTOBER NOVEMBER DECEMBER MARZO MAI OKTOBER \
    DEZEMBER JANVIER FEVRIER MARS AVRIL JUIN JUILLET AOUT OCTOBRE DECEMBRE ENERO FEBRERO ABRIL MAYO JUNIO \
    JULIO AGOSTO SEPTIEMBRE OCTUBRE NOVIEMBRE DICIEMBRE GENNAIO FEBBRAIO APRILE MAGGIO GIUGNO LUGLIO \
    SETTEMBRE SEPTEMBRE OTTOBRE NOVEMBRE DICEMBRE JANEIRO FEVEREIRO MARCO MAIO JUNHO JULHO SETEMBRO OUTUBRO \
    NOVEMBRO DEZEMBRO JANUARI FEBRUARI MAART MEI AUGUSTUS MAREC MAJ JUNIJ JULIJ AVGUST MONDAY TUESDAY \
    WEDNESDAY THURSDAY FRIDAY SATURDAY SUNDAY MONTAG DIENSTAG MITTWOCH DONNERSTAG FREITAG SAMSTAG SONNTAG";
/// A title of only these words needs no question.
const PLAIN_WORDS: &str = "\
    ACCOUNTS AGED ALL AND AS AT BILLS DETAIL INVOICES ITEMS LIST OF OPEN OUTSTANDING PAYABLE PAYABLES \
    RECEIVABLE RECEIVABLES REPORT UNPAID DEBITOREN KREDITOREN LISTE OFFENE PER POSTEN STAND ZUM";
/// Wordings are asked about together up to this length. Each row that waits has a copy of the question.
const MAX_JOINED_BYTES: usize = 200;

/// Whether it may name a scale, or a currency other than `understood`.
pub(super) fn may_name_unit(text: &str, understood: &str) -> bool {
    let words = Vec::from_iter(words(text));
    let is_understood = |word: &str| currency_named_in(word) == Some(understood);
    let introduces = |pair: &[&str]| pair[0].eq_ignore_ascii_case("in") && !is_understood(pair[1]);
    let others = || words.iter().filter(|word| !is_understood(word));
    // `Currency: USD` leaves no doubt.
    let is_label = |word: &str| is_currency_label(word) && others().count() < words.len();
    others().any(|word| is_unit(word) && !is_label(word))
        || words.windows(2).any(introduces)
        || has_scale_in_digits(text)
        || signs(text).any(|sign| currency_named_in(sign).is_none())
}

/// Whether all of it is understood, and says nothing of the amounts. `sep=;` is for Excel.
pub(super) fn is_plain(text: &str) -> bool {
    let is_plain = |word: &str| PLAIN_WORDS.split(' ').any(|known| known.eq_ignore_ascii_case(word));
    text.starts_with("sep=") || wording(text).split(' ').all(is_plain)
}

/// A word for a currency or a scale, or a code such as `TRY`, or `TEUR` for thousands of euros.
pub(super) fn is_unit(word: &str) -> bool {
    static LISTS: LazyLock<[HashSet<&str>; 3]> =
        LazyLock::new(|| [CODES, WORDS, STEMS].map(|list| list.split(' ').collect()));
    let [codes, words, stems] = &*LISTS;
    let is_code = |text: &str| codes.contains(text);
    let is_scaled = word.strip_prefix(['T', 'k', 'K', 'm', 'M']).is_some_and(is_code);
    let plain = key(word);
    is_code(word)
        || is_scaled
        || words.contains(plain.as_str())
        || (1..=plain.len().min(LONGEST_STEM)).filter_map(|end| plain.get(..end)).any(|it| stems.contains(it))
}

pub(super) fn is_currency_label(word: &str) -> bool {
    ["CURRENCY", "WAHRUNG", "VALUTA"].contains(&key(word).as_str())
}

/// As in `'000`, `000s` and `x 1,000`.
fn has_scale_in_digits(text: &str) -> bool {
    scales(text).any(|digits| digits != "100")
}

/// The digits of each number that could be a scale. The time `10.00` cannot.
fn scales(text: &str) -> impl Iterator<Item = String> {
    let is_mark = |c: char| ",.'".contains(c);
    let numbers = text.split(move |c: char| !(c.is_ascii_digit() || is_mark(c)));
    let is_grouped = move |number: &&str| number.split(is_mark).skip(1).all(|it| it.len().is_multiple_of(3));
    let digits = numbers.filter(is_grouped).map(move |number| number.replace(is_mark, ""));
    digits.filter(|digits| ["100", "000", "1000", "000000", "1000000"].contains(&digits.as_str()))
}

/// The currency signs of Unicode.
fn signs(text: &str) -> impl Iterator<Item = &str> {
    text.matches(|c| {
        matches!(c, '$' | '¢'..='¥' | '֏' | '\u{60b}' | '৲' | '৳' | '૱' | '௹' | '฿' | '៛' | '\u{20a0}'..='\u{20cf}')
            || matches!(c, '\u{fdfc}' | '﹩' | '＄' | '￠' | '￡' | '￥' | '￦')
    })
}

/// What to ask about these texts: their words, without the dates that change from one export to the next.
pub(super) fn wordings<'a>(texts: impl Iterator<Item = &'a str>) -> Vec<String> {
    let mut wordings = Vec::from_iter(texts.map(wording).filter(|it| !it.is_empty()));
    wordings.dedup();
    let joined = wordings.join(" / ");
    if (1..=MAX_JOINED_BYTES).contains(&joined.len()) { vec![joined] } else { wordings }
}

fn wording(text: &str) -> String {
    let has_digits = text.contains(char::is_numeric);
    let is_of_date = |word: &str| {
        let plain = key(word);
        has_digits && plain.len() >= 3 && DATE_WORDS.split(' ').any(|known| known.starts_with(&plain))
    };
    let words = words(text).filter(|word| !is_of_date(word) || is_unit(word)).chain(signs(text));
    Vec::from_iter(words.map(str::to_owned).chain(scales(text))).join(" ")
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty())
}
