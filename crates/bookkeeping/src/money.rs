//! Amounts, from text to whole cents and back. No float is involved, and no fraction of a cent is rounded away.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::words::WordList;

/// Of ISO 4217. Some are also words, so they count only in upper case.
pub(crate) static CODES: WordList = WordList::new(
    "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BOV BRL BSD BTN BWP BYN \
     BZD CAD CDF CHE CHF CHW CLF CLP CNY COP COU CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD \
     FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS \
     KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR MWK MXN \
     MXV MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR SBD SCR \
     SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP SZL THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD \
     USN UYI UYU UYW UZS VED VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG ZWL",
);
/// Signs that stand for a currency, with the currencies that use each.
const SYMBOLS: [(&str, &[&str]); 28] = [
    ("€", &["EUR"]),
    ("EURO", &["EUR"]),
    ("EUROS", &["EUR"]),
    ("978", &["EUR"]),
    ("£", &["GBP"]),
    ("$", &["USD", "CAD", "AUD", "NZD", "SGD", "HKD", "MXN"]),
    ("US$", &["USD"]),
    ("C$", &["CAD"]),
    ("CA$", &["CAD"]),
    ("A$", &["AUD"]),
    ("AU$", &["AUD"]),
    ("NZ$", &["NZD"]),
    ("S$", &["SGD"]),
    ("HK$", &["HKD"]),
    ("R$", &["BRL"]),
    ("¥", &["JPY", "CNY"]),
    ("₹", &["INR"]),
    ("₺", &["TRY"]),
    ("₴", &["UAH"]),
    ("KR", &["SEK", "NOK", "DKK", "ISK"]),
    ("ZŁ", &["PLN"]),
    ("ZL", &["PLN"]),
    ("KČ", &["CZK"]),
    ("FT", &["HUF"]),
    ("FR", &["CHF"]),
    ("SFR", &["CHF"]),
    ("LEI", &["RON"]),
    ("ЛВ", &["BGN"]),
];
/// Beside an amount, these stand for a minus. Alone, they stand for zero.
const DASHES: [char; 4] = ['-', '\u{2212}', '\u{2013}', '\u{2014}'];
/// So many digits after the cents, all 0 or all 9, are the noise of a binary fraction: `90.4000000000001`.
const NOISE_DIGITS: usize = 5;

/// Codes and signs that are taken for a currency where they stand among words. None is a common word itself.
const CURRENCY_WORDS: [&str; 33] = [
    "EUR", "USD", "GBP", "CHF", "HUF", "PLN", "CZK", "SEK", "NOK", "DKK", "ISK", "RON", "BGN", "RSD", "HRK",
    "BAM", "MKD", "UAH", "CAD", "AUD", "NZD", "SGD", "HKD", "MXN", "JPY", "CNY", "INR", "ZAR", "BRL", "KR",
    "ZŁ", "KČ", "FT",
];

/// What separates the cents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DecimalMark {
    /// `1,234.50`
    Point,
    /// `1.234,50`
    Comma,
}

impl DecimalMark {
    /// The mark that a file's amounts prove, if some prove one and none proves the other.
    pub(crate) fn infer<'a>(amounts: impl Iterator<Item = &'a str>) -> Option<Self> {
        let mut proofs = amounts.filter_map(|text| {
            let written = Written::split(text)?;
            let digits = &*written.digits;
            match (cents(digits, Self::Point), cents(digits, Self::Comma)) {
                // `12.345` is not a whole number of cents with a point, but that proves no comma.
                _ if is_ambiguous(digits) => None,
                (Some(_), None) => Some(Self::Point),
                (None, Some(_)) => Some(Self::Comma),
                _ => None,
            }
        });
        let first = proofs.next()?;
        proofs.all(|mark| mark == first).then_some(first)
    }
}

/// An amount as a file gives it.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Amount {
    pub cents: i64,
    /// The currency's sign or code, if one was written beside the digits.
    pub currency: String,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum AmountError {
    Unreadable,
    /// It could be out by a factor of a thousand.
    Ambiguous,
}

/// Reads `1,234.50`, `(1.234,50 €)`, `CHF 1'234.50`, `1 234,50-` and their kin.
pub(crate) fn parse_amount(text: &str, mark: Option<DecimalMark>) -> Result<Amount, AmountError> {
    let Written { digits, is_negative, currency } = Written::split(text).ok_or(AmountError::Unreadable)?;
    let cents = match mark {
        Some(mark) => cents(&digits, mark),
        None if is_ambiguous(&digits) => return Err(AmountError::Ambiguous),
        None => cents(&digits, DecimalMark::Point).or_else(|| cents(&digits, DecimalMark::Comma)),
    };
    let cents = cents.ok_or(AmountError::Unreadable)?;
    Ok(Amount { cents: if is_negative { -cents } else { cents }, currency })
}

/// An amount such as `1,890.40 Cr` or `S 12,00` without the side of its account, and that side or nothing.
pub(crate) fn without_side(text: &str) -> (&str, &str) {
    static SIDES: WordList = WordList::new("CR DR S H C D");
    let is_of_a_word = |c: char| c.is_ascii_alphabetic();
    let dotless = text.strip_suffix('.').unwrap_or(text);
    let (before, last) = dotless.split_at(dotless.trim_end_matches(is_of_a_word).len());
    let after_first = text
        .split_once(' ')
        .filter(|(first, _)| first.chars().all(is_of_a_word))
        .map(|(first, rest)| (rest, first));
    let mut splits = [(before, last)].into_iter().chain(after_first);
    splits
        .find(|(rest, side)| !side.is_empty() && SIDES.has(side) && rest.contains(char::is_numeric))
        .unwrap_or((text, ""))
}

/// Whether a sign or code, as written in a file, can mean the currency with this ISO 4217 code.
pub(crate) fn denotes(written: &str, code: &str) -> bool {
    if written.len() > 8 || written == code {
        return written == code;
    }
    let written = written.trim_end_matches('.').to_uppercase();
    let code = code.to_uppercase();
    written == code || SYMBOLS.iter().any(|(sign, codes)| *sign == written && codes.contains(&code.as_str()))
}

/// The currency that a header, a title or a cell's format names, such as `Outstanding (HUF)`.
pub(crate) fn currency_named_in(text: &str) -> Option<&'static str> {
    let text = text.to_uppercase();
    let words = Vec::from_iter(text.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty()));
    let is_word = |code: &&str| words.contains(code);
    let mut signs = ["€", "£", "$", "¥", "₹"].into_iter();
    CURRENCY_WORDS.into_iter().find(is_word).or_else(|| signs.find(|sign| text.contains(sign)))
}

/// The currency signs of Unicode.
pub(crate) fn is_sign(c: char) -> bool {
    matches!(c, '$' | '¢'..='¥' | '֏' | '\u{60b}' | '৲' | '৳' | '૱' | '௹' | '฿' | '៛' | '\u{20a0}'..='\u{20cf}')
        || matches!(c, '\u{fdfc}' | '﹩' | '＄' | '￠' | '￡' | '￥' | '￦')
}

/// An amount taken apart.
struct Written<'a> {
    digits: Cow<'a, str>,
    is_negative: bool,
    currency: String,
}

impl<'a> Written<'a> {
    fn split(text: &'a str) -> Option<Self> {
        let (before, digits, after) = around_digits(text)?;
        // No sign or code is longer, and most cells that are tried for a currency are plain text.
        if before.split_whitespace().chain(after.split_whitespace()).map(str::len).sum::<usize>() > 16 {
            return None;
        }
        let is_visible = |c: &char| !c.is_whitespace() && !matches!(c, '\u{200b}'..='\u{200f}' | '\u{feff}');
        let around = before.chars().chain(after.chars()).filter(is_visible);
        let (signs, currency): (String, String) =
            around.partition(|c| "()+".contains(*c) || DASHES.contains(c));
        let is_negative = match signs.replace(DASHES, "-").as_str() {
            "" | "+" => false,
            "-" | "()" => true,
            _ => return None,
        };
        // Anything else, such as the `CR` of `12.00 CR` or the `k` of `5k`, would change the amount.
        let short = currency.strip_suffix('.').filter(|it| !it.is_empty()).unwrap_or(&currency);
        let is_currency = currency.is_empty()
            || CODES.has_exactly(&currency)
            || (currency.chars().count() == 1 && currency.starts_with(is_sign))
            || CURRENCY_WORDS.contains(&&*currency.to_uppercase())
            || SYMBOLS.iter().any(|(sign, _)| *sign == short.to_uppercase());
        is_currency.then(|| Self { digits, is_negative, currency: short.to_owned() })
    }
}

/// What stands before an amount's digits, those, and what stands after them. A dash may stand for all of them, as in
/// `- €`, or for the cents, as in `12,-`.
fn around_digits(text: &str) -> Option<(&str, Cow<'_, str>, &str)> {
    let is_digit = |c: char| c.is_ascii_digit();
    let (Some(first), Some(last)) = (text.find(is_digit), text.rfind(is_digit)) else {
        let (before, after) = text.split_once(DASHES)?;
        return Some((before, "0".into(), after.trim_start_matches(DASHES)));
    };
    // The full stop of `Fr.12` is no decimal mark.
    let has_mark =
        text[..first].strip_suffix(['.', ',']).is_some_and(|it| !it.ends_with(char::is_alphabetic));
    let first = first - usize::from(has_mark);
    let (before, digits, after) = (&text[..first], &text[first..=last], &text[last + 1..]);
    if let Some(dashes) = after.strip_prefix(['.', ',']).filter(|it| it.starts_with(DASHES)) {
        return Some((
            before,
            format!("{digits}{}00", &after[..1]).into(),
            dashes.trim_start_matches(DASHES),
        ));
    }
    // What a spreadsheet leaves of a paid bill: `1.13686837721616E-13`.
    let is_noise = digits.split_once("E-").or(digits.split_once("e-")).is_some_and(|(mantissa, exponent)| {
        mantissa.replace(',', ".").parse::<f64>().is_ok_and(|it| it < 10.0)
            && exponent.parse().is_ok_and(|it: usize| it > 2 + NOISE_DIGITS)
    });
    Some((before, if is_noise { "0" } else { digits }.into(), after))
}

/// `1,234` and `12.500`: one mark, with three digits after it.
fn is_ambiguous(digits: &str) -> bool {
    digits.split_once(['.', ',']).is_some_and(|(whole, rest)| {
        let is_group = rest.len() == 3 && rest.bytes().all(|byte| byte.is_ascii_digit());
        is_group && (1..=3).contains(&whole.len()) && !whole.starts_with('0')
    })
}

fn cents(digits: &str, mark: DecimalMark) -> Option<i64> {
    let (mark, separator) = match mark {
        DecimalMark::Point => ('.', ','),
        DecimalMark::Comma => (',', '.'),
    };
    let (whole, fraction) = digits.split_once(mark).unwrap_or((digits, ""));
    let groups: Vec<&str> = whole.split([separator, '\'', '\u{2019}', ' ', '\u{a0}', '\u{202f}']).collect();
    if let [first, middle @ .., last] = groups.as_slice() {
        // Indian amounts have groups of two in the middle.
        let is_grouped = (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && middle.iter().all(|group| (2..=3).contains(&group.len()))
            && last.len() == 3;
        if !is_grouped {
            return None;
        }
    }
    let beyond_cents = fraction.as_bytes().get(2..).unwrap_or_default();
    let is_noise = |digit| {
        beyond_cents.starts_with(&[digit; NOISE_DIGITS]) && beyond_cents.iter().all(u8::is_ascii_digit)
    };
    if !(beyond_cents.iter().all(|&byte| byte == b'0') || is_noise(b'0') || is_noise(b'9')) {
        return None;
    }
    let hundredths = fraction.chars().chain(['0'; 2]).take(2);
    let mut digits = groups.iter().flat_map(|group| group.chars()).chain(hundredths);
    let cents =
        digits.try_fold(0i64, |cents, digit| cents.checked_mul(10)?.checked_add(digit.to_digit(10)?.into()));
    cents?.checked_add(is_noise(b'9').into())
}

/// Shows cents as `1,234.50`, or with `{:#}` as `1234.50` for programs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Money {
    is_negative: bool,
    cents: u128,
}

impl Money {
    /// This many cents.
    pub fn cents(cents: impl Into<i128>) -> Self {
        let cents = cents.into();
        Self { is_negative: cents < 0, cents: cents.unsigned_abs() }
    }

    /// A sum of cents over many firms, which is never negative.
    pub fn total(cents: u128) -> Self {
        Self { is_negative: false, cents }
    }
}

impl fmt::Display for Money {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cents = self.cents;
        let whole = (cents / 100).to_string();
        let mut text = String::from(if self.is_negative { "-" } else { "" });
        for (i, digit) in whole.chars().enumerate() {
            if i > 0 && (whole.len() - i).is_multiple_of(3) && !f.alternate() {
                text.push(',');
            }
            text.push(digit);
        }
        f.pad(&format!("{text}.{:02}", cents % 100))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::DecimalMark::{Comma, Point};
    use super::*;

    fn read(text: &str, mark: Option<DecimalMark>) -> Result<i64, AmountError> {
        parse_amount(text, mark).map(|amount| amount.cents)
    }

    #[test]
    fn reads_what_ledgers_write() {
        for (text, cents) in [
            ("1234.5", 123_450),
            ("1,234.50", 123_450),
            ("1.234,50 €", 123_450),
            ("CHF 1'234.50", 123_450),
            ("1\u{202f}234,50", 123_450),
            ("12,34,567.00", 123_456_700),
            ("1234.5000", 123_450),
            ("($1,234.50)", -123_450),
            ("-€0.07", -7),
            ("19,99-", -1999),
            (".5", 50),
            ("0.290", 29),
            ("1,234,567", 123_456_700),
        ] {
            assert_eq!(read(text, None), Ok(cents), "{text}");
        }
    }

    #[test]
    fn refuses_rather_than_guesses() {
        for text in
            ["", "-x", "1.2E+5", "12.00 CR", "5k", "1,2,3", "1234.567", "(5", "--5", "1 2", &"9".repeat(30)]
        {
            assert_eq!(read(text, None), Err(AmountError::Unreadable), "{text}");
        }
        assert_eq!(read("1,250", None), Err(AmountError::Ambiguous));
        assert_eq!(read("1,250", Some(Point)), Ok(125_000));
        assert_eq!(read("1,250", Some(Comma)), Ok(125));
        assert_eq!(read("12,50", Some(Point)), Err(AmountError::Unreadable));
    }

    #[test]
    fn a_file_proves_its_mark() {
        assert_eq!(DecimalMark::infer(["1.250", "7", "19,99"].into_iter()), Some(Comma));
        assert_eq!(DecimalMark::infer(["1.250", "12.345"].into_iter()), None);
        assert_eq!(DecimalMark::infer(["1.25", "19,99"].into_iter()), None);
    }

    proptest! {
        #[test]
        fn reads_back_what_it_shows(cents in -(1i64 << 60)..1 << 60, shift in 0..60) {
            let money = Money::cents(cents >> shift);
            let german = money.to_string().replace(',', "_").replace('.', ",").replace('_', ".");
            for text in [format!("{money}"), format!("{money:#}"), german] {
                prop_assert_eq!(read(&text, None), Ok(cents >> shift));
            }
        }
    }
}
