//! The form and the check digits of VAT ids. A mistyped id causes no error anywhere: its invoices just never match.
//!
//! The rules are those that each tax authority publishes. For other countries, and for kinds of id that have no
//! check digit, nothing is said.

use gridlock_book::normalise_firm_id;

/// Whether the digits of an id, of the right length, are consistent.
type Rule = fn(&[u64]) -> bool;

/// Whether `id` passes its country's check, or `None` if we know of none for it.
pub fn check_vat_id(id: &str) -> Option<bool> {
    let id = normalise_firm_id(id);
    let (country, number) = id.split_at_checked(2)?;
    let (number, length, holds): (&str, usize, Rule) = match country {
        "AT" => (number.strip_prefix('U').unwrap_or("?"), 8, |d| (16 - luhn(&d[..7]) % 10) % 10 == d[7]),
        "BE" if number.len() == 9 => (number, 9, |d| (value(&d[..7]) + value(&d[7..])).is_multiple_of(97)),
        "BE" => (number, 10, |d| (value(&d[..8]) + value(&d[8..])).is_multiple_of(97)),
        "DE" => (number, 9, iso_7064),
        "DK" => (number, 8, |d| weighted(d, &[2, 7, 6, 5, 4, 3, 2, 1]).is_multiple_of(11)),
        "EE" => (number, 9, |d| weighted(d, &[3, 7, 1, 3, 7, 1, 3, 7, 1]).is_multiple_of(10)),
        "EL" if number.len() == 8 => return None,
        "EL" => (number, 9, |d| weighted(d, &[256, 128, 64, 32, 16, 8, 4, 2]) % 11 % 10 == d[8]),
        "FI" => (number, 8, |d| weighted(d, &[7, 9, 10, 5, 8, 4, 2, 1]).is_multiple_of(11)),
        "FR" if number.bytes().take(2).any(|it| it.is_ascii_alphabetic()) && number.len() == 11 => {
            return None;
        }
        "FR" => (number, 11, |d| (12 + 3 * (value(&d[2..]) % 97)) % 97 == value(&d[..2])),
        "HR" => (number, 11, iso_7064),
        "HU" => (number, 8, |d| weighted(d, &[9, 7, 3, 1, 9, 7, 3, 1]).is_multiple_of(10)),
        "IT" => (number, 11, |d| luhn(d).is_multiple_of(10)),
        "LU" => (number, 8, |d| value(&d[..6]) % 89 == value(&d[6..])),
        "NL" => return Some(dutch(number)),
        "PL" => (number, 10, |d| weighted(d, &[6, 5, 7, 2, 3, 4, 5, 6, 7]) % 11 == d[9]),
        "PT" => (number, 9, |d| (11 - weighted(d, &[9, 8, 7, 6, 5, 4, 3, 2]) % 11) % 11 % 10 == d[8]),
        "SE" => (number, 12, |d| luhn(&d[..10]).is_multiple_of(10) && d[10..] == [0, 1]),
        "SI" => (number, 8, |d| {
            let check = 11 - weighted(d, &[8, 7, 6, 5, 4, 3, 2]) % 11;
            check < 11 && check % 10 == d[7]
        }),
        "SK" => (number, 10, |d| value(d).is_multiple_of(11)),
        _ => return None,
    };
    Some(digits(number).is_some_and(|digits| digits.len() == length && holds(&digits)))
}

/// Whether `id` cannot be right, in a cooperative where the firm's `own` id is a VAT id.
pub(crate) fn is_mistyped(id: &str, own: &str) -> bool {
    let has_digits = |id: &str| id.bytes().filter(u8::is_ascii_digit).count() >= 2;
    check_vat_id(own) == Some(true) && !check_vat_id(id).unwrap_or(has_digits(id))
}

/// Companies have a check digit modulo 11. Sole traders have two modulo 97, over the whole id.
fn dutch(number: &str) -> bool {
    let parts = number.split_once('B').and_then(|(main, branch)| digits(main).zip(digits(branch)));
    parts.filter(|(main, branch)| (main.len(), branch.len()) == (9, 2)).is_some_and(|(main, branch)| {
        weighted(&main, &[9, 8, 7, 6, 5, 4, 3, 2]) % 11 == main[8]
            || value(&[&[2, 3, 2, 1], &main[..], &[1, 1], &branch[..]].concat()) % 97 == 1
    })
}

fn digits(text: &str) -> Option<Vec<u64>> {
    text.chars().map(|it| it.to_digit(10).map(u64::from)).collect()
}

fn value(digits: &[u64]) -> u64 {
    digits.iter().fold(0, |value, digit| 10 * value + digit)
}

fn weighted(digits: &[u64], weights: &[u64]) -> u64 {
    digits.iter().zip(weights).map(|(digit, weight)| digit * weight).sum()
}

/// Luhn's sum, in which every second digit from the right is doubled.
fn luhn(digits: &[u64]) -> u64 {
    let terms = digits.iter().rev().zip([1, 2].into_iter().cycle()).map(|(digit, weight)| digit * weight);
    terms.map(|term| term / 10 + term % 10).sum()
}

/// ISO 7064, Mod 11,10.
fn iso_7064(digits: &[u64]) -> bool {
    digits.iter().fold(5, |check, digit| (if check == 0 { 10 } else { check } * 2 % 11 + digit) % 10) == 1
}
