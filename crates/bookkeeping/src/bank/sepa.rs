//! What banks demand of a transfer beyond ISO's schema.

use deunicode::deunicode;

use crate::markup::{element, group, text};
use crate::partners::modulo_97;
use crate::settings::key;
use crate::words::WordList;

/// The countries of IBANs in the European Economic Area.
static EEA: WordList = WordList::new(
    "AT BE BG CY CZ DE DK EE ES FI FR GR HR HU IE IS IT LI LT LU LV MT NL NO PL PT RO SE SI SK",
);
/// With letters and digits, these are the basic Latin set.
const SIGNS: &str = "/-?:().,'+ ";
const MAX_REFERENCE_CHARS: usize = 35;

fn country(iban: &str) -> &str {
    iban.get(..2).unwrap_or_default()
}

pub(super) fn is_in_the_eea(iban: &str) -> bool {
    EEA.has_exactly(country(iban))
}

/// Whether a bank needs no more for a transfer between these IBANs than the names and this reference. One that leaves the
/// European Economic Area, or enters it, needs addresses. A Swiss QR-IBAN takes only a QR reference.
pub fn is_plain_transfer(from: &str, to: &str, reference: &str) -> bool {
    if is_a_qr_iban(to) {
        return country(from) == "CH" && structured_reference(reference, to).is_some();
    }
    country(from) == country(to) || (is_in_the_eea(from) && is_in_the_eea(to))
}

fn is_a_qr_iban(iban: &str) -> bool {
    matches!(country(iban), "CH" | "LI") && matches!(iban.get(4..6), Some("30" | "31"))
}

/// An element with a text in the basic Latin set, which is all that a bank must take.
pub(super) fn latin(path: &str, words: &str, max_chars: usize) -> String {
    let basic = |it: char| match it {
        '&' => '+',
        _ if it.is_ascii_alphanumeric() || SIGNS.contains(it) => it,
        _ => ' ',
    };
    text(path, String::from_iter(deunicode(words).chars().map(basic)).trim(), max_chars)
}

/// The remittance for a reference by ISO 11649, or by the rules of its account's country. A payee's bank passes that on
/// only from this field, and may refuse one there whose check digits are wrong.
pub(super) fn structured_reference(given: &str, iban: &str) -> Option<String> {
    let bare = key(given);
    let digits = Vec::from_iter(bare.chars().map_while(|it| it.to_digit(10)));
    let has_digits =
        |least: usize, most: usize| digits.len() == bare.len() && (least..=most).contains(&digits.len());
    let coded = || vec![element("CdOrPrtry/Cd", "SCOR")];
    let (kind, reference) = match country(iban) {
        _ if is_a_qr_iban(iban) => {
            (has_digits(27, 27).then(|| vec![element("CdOrPrtry/Prtry", "QRR")])?, bare)
        }
        _ if bare.starts_with("RF") && bare.len() <= 25 && has_check_digits(&bare) => (coded(), bare),
        "BE" if has_digits(12, 12)
            && (modulo_97(&bare[..10]) + 96) % 97 + 1 == 10 * digits[10] + digits[11] =>
        {
            ([coded(), vec![element("Issr", "BBA")]].concat(), bare)
        }
        "FI" | "EE" if has_digits(4, 20) && has_weights_731(&digits) => (coded(), bare),
        // A model of two digits follows the country, and hyphens part the rest.
        model @ ("SI" | "HR") => {
            let reference = given.replace(' ', "");
            let rest = reference.strip_prefix(model)?;
            let is_sound = rest.len() > 2 && rest.chars().all(|it| it.is_ascii_digit() || it == '-');
            (is_sound && reference.len() <= MAX_REFERENCE_CHARS).then(|| (coded(), reference))?
        }
        _ => return None,
    };
    Some(group("RmtInf/Strd/CdtrRefInf", &[group("Tp", &kind), element("Ref", reference)]))
}

/// The last digit brings the others, weighted 7, 3, 1 from the right, to a multiple of ten.
fn has_weights_731(digits: &[u32]) -> bool {
    digits.iter().rev().zip([1, 7, 3].into_iter().cycle()).map(|(digit, weight)| digit * weight).sum::<u32>()
        % 10
        == 0
}

/// Two letters, two digits and the rest, as in an IBAN and in a reference by ISO 11649.
pub(super) fn has_check_digits(code: &str) -> bool {
    matches!(code.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', ..])
        && code.is_ascii()
        && modulo_97(&format!("{}{}", &code[4..], &code[..4])) == 1
}
