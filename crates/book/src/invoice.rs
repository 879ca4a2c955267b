//! An invoice as people write it, and the spelling under which two firms' books agree on it.
//!
//! The circuit compares tags, so it forgives nothing. Whatever should be forgiven must be removed
//! by each firm alone, before hashing, in the same way. That makes the two functions here part of
//! the protocol: firms that run different versions of them stop matching.

use serde::{Deserialize, Serialize};
use unicode_normalization::{UnicodeNormalization, char::is_combining_mark};

use crate::{Entry, FirmTag, ReferenceTag, Side};

/// Words that say "this is an invoice number" and are not part of it. Longer ones come first.
const NUMBER_LABELS: [&str; 14] = [
    "INVOICE", "INV", "BILL", "RECHNUNG", "FACTURE", "FACTURA", "FAKTURA", "FATTURA", "RACUNST", "RACUN",
    "NUMBER", "NUMMER", "NO", "NR",
];

/// One outstanding invoice, in the words of the firm whose book it is in.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invoice {
    /// Whether the firm owes or is owed.
    pub side: Side,
    /// The id under which the other firm is enrolled.
    pub counterparty: String,
    /// The number that the creditor gave the invoice.
    pub number: String,
    /// What is still outstanding.
    pub amount_cents: u64,
    /// What the firm calls the other firm. It may be empty, and plays no part in matching.
    pub name: String,
    /// The date of issue as `YYYY-MM-DD`, or empty. It plays no part in matching.
    pub issued: String,
    /// The due date, likewise.
    pub due: String,
}

impl Invoice {
    /// If no invoice's number and counterparty together are longer, a book's backup has a length that its shape fixes.
    pub const MAX_NUMBER_AND_ID_BYTES: usize = 96;

    /// What the circuit sees of this invoice.
    pub fn entry(&self) -> Entry {
        Entry {
            side: self.side,
            counterparty: FirmTag::of(&normalise_firm_id(&self.counterparty)),
            reference: ReferenceTag::of(&normalise_number(&self.number)),
            amount_cents: self.amount_cents,
        }
    }
}

impl std::fmt::Debug for Invoice {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Invoice").finish_non_exhaustive()
    }
}

/// One spelling for a firm's id: `de 123.456.789` becomes `DE123456789`.
///
/// Besides case, spaces and punctuation, it removes the known national variants of a VAT number.
/// It is empty if the id has no letter or digit.
pub fn normalise_firm_id(id: &str) -> String {
    let id = letters_and_digits(id);
    let nine_digits = |prefix: &str, suffix: &str| {
        let digits = id.strip_prefix(prefix)?.strip_suffix(suffix)?;
        (digits.len() == 9 && digits.bytes().all(|byte| byte.is_ascii_digit())).then_some(digits)
    };
    // Written prefix, written suffix, usual prefix.
    let variants = [
        ("GR", "", "EL"),
        ("BE", "", "BE0"),
        ("NO", "MVA", "NO"),
        ("CHE", "MWST", "CHE"),
        ("CHE", "TVA", "CHE"),
        ("CHE", "IVA", "CHE"),
    ];
    let usual = |&(prefix, suffix, usual): &(&str, &str, &str)| {
        nine_digits(prefix, suffix).map(|digits| format!("{usual}{digits}"))
    };
    variants.iter().find_map(usual).unwrap_or(id)
}

/// One spelling for an invoice's number: `Inv. no. 0042`, `INV-42` and `#42` all become `42`.
///
/// A number is its letters and its groups of digits, in order. Each group loses its leading zeros, and one
/// hyphen stays between two groups: `2026/0905` is `2026-905`, and `1-1-11` is not `1-11-1`.
/// It is empty if the number has no letter or digit.
pub fn normalise_number(number: &str) -> String {
    let parts = parts(number);
    let mut normal = String::with_capacity(number.len());
    for part in without_label(&parts) {
        if !is_digits(part) {
            normal += part;
            continue;
        }
        if normal.ends_with(char::is_numeric) {
            normal.push('-');
        }
        let unpadded = part.trim_start_matches('0');
        normal += if unpadded.is_empty() { "0" } else { unpadded };
    }
    normal
}

/// The words and the groups of digits, in upper case and without accents.
fn parts(number: &str) -> Vec<String> {
    if number.is_ascii() {
        let class = |byte: &u8| (byte.is_ascii_alphanumeric(), byte.is_ascii_digit());
        let runs = number.as_bytes().chunk_by(|a, b| class(a) == class(b));
        let upper = |run| String::from_utf8_lossy(run).to_ascii_uppercase();
        return runs.filter(|run| run[0].is_ascii_alphanumeric()).map(upper).collect();
    }
    // Decomposing alone would make 12² into 122.
    let is_raised_or_fraction = |c| matches!(c, '²' | '³' | '¹' | '¼'..='¾' | '⁰'..='₉' | '⅐'..='⅟');
    let apart = number.chars().flat_map(|c| is_raised_or_fraction(c).then_some(' ').into_iter().chain([c]));
    let plain = apart.nfkd().flat_map(char::to_uppercase);
    let plain: Vec<char> = plain.filter(|&c| c.is_alphanumeric() || !is_combining_mark(c)).collect();
    let class = |c: &char| (c.is_alphanumeric(), c.is_numeric());
    let runs = plain.chunk_by(|a, b| class(a) == class(b));
    runs.filter(|run| run[0].is_alphanumeric()).map(String::from_iter).collect()
}

/// Drops the most leading words that spell labels and nothing else, so `NOV12` stays whole.
fn without_label(parts: &[String]) -> &[String] {
    let spells_labels = |&words: &usize| {
        let text = parts[..words].concat();
        let mut rest = text.as_str();
        while let Some(shorter) = NUMBER_LABELS.iter().find_map(|label| rest.strip_prefix(label)) {
            rest = shorter;
        }
        rest.is_empty()
    };
    // Other firms choose numbers, so the work must not grow with the square of their length.
    const LONGEST_LABEL_WORDS: usize = 16;
    let words = parts.iter().position(|part| is_digits(part)).unwrap_or(0).min(LONGEST_LABEL_WORDS);
    &parts[(1..=words).rev().find(spells_labels).unwrap_or(0)..]
}

fn is_digits(part: &str) -> bool {
    part.starts_with(char::is_numeric)
}

/// Upper case, without accents, spaces or punctuation, and with wide forms made plain.
fn letters_and_digits(text: &str) -> String {
    if text.is_ascii() {
        let mut upper = text.to_ascii_uppercase();
        upper.retain(|c| c.is_ascii_alphanumeric());
        return upper;
    }
    text.nfkd().flat_map(char::to_uppercase).filter(|c| c.is_alphanumeric()).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// These pin the protocol. If one has to change, so does the version in the tags' contexts.
    #[test]
    fn spellings_of_one_number_agree() {
        let vectors: [(&str, &[&str]); 8] = [
            (
                "42",
                &[
                    "42",
                    "0042",
                    "#42",
                    "INV-0042",
                    "inv 42",
                    "Invoice No. 42",
                    "Nº 42",
                    "４２",
                    "Rechnung Nr. 42",
                    "Račun št. 42",
                ],
            ),
            ("2026-12", &["2026-0012", "2026/0012", "2026 0012", "2026 / 12", "2026\u{2013}0012"]),
            ("20260012", &["020260012"]),
            ("RE7A", &["RE-007-a", "re7A", "Ré 07 A", "Invoice no. R.E. 7/a"]),
            ("NOV12", &["NOV-012"]),
            ("0", &["000"]),
            ("INV", &["inv"]),
            ("", &["", " - "]),
        ];
        for (normal, spellings) in vectors {
            for spelling in spellings {
                assert_eq!(normalise_number(spelling), normal, "{spelling}");
            }
            assert_eq!(normalise_number(normal), normal);
        }
    }

    #[test]
    fn different_numbers_stay_different() {
        for (a, b) in [
            ("100", "10"),
            ("A-1", "B-1"),
            ("12A", "12"),
            ("2026-01", "2025-01"),
            ("1001", "101"),
            ("1-1-11", "1-11-1"),
            ("12/1/1", "1/21/1"),
            ("1-23", "123"),
            ("1-0-1", "1-1"),
            ("12²", "122"),
            ("١-١١", "١١-١"),
            ("NOV12", "V12"),
        ] {
            assert_ne!(normalise_number(a), normalise_number(b));
        }
    }

    #[test]
    fn setoffs_go_to_the_lowest_number_first_however_it_is_padded() {
        for series in [
            ["2026/0009", "2026/10", "2026/0999", "2026/1000", "2027/1"],
            ["RE-2026-9-30", "RE-2026-09-100", "RE-2026-10-1", "RE-2026-12-999", "RE-2027-1-1"],
            ["16777214", "16777215", "16777216", "20260001", "33554432"],
        ] {
            assert!(
                series.map(|number| crate::Options::for_number(&normalise_number(number)).serial).is_sorted(),
                "{series:?}"
            );
        }
    }

    /// A number as its issuer means it: a series, groups of digits, and a suffix. The letters spell no label.
    type Meant = (String, Vec<u32>, String);

    fn meant() -> impl Strategy<Value = Meant> {
        let group = prop::sample::select(&[0, 1, 2, 10, 11, 12, 21, 101, 111, 2026]);
        ("[AB]{0,2}", prop::collection::vec(group, 1..4), "[AB]?")
    }

    /// Any spelling of it that the bookkeeper's guide allows.
    fn spelt((series, groups, suffix): Meant) -> impl Strategy<Value = String> {
        let groups: Vec<_> = groups.iter().map(|group| format!("0{{0,3}}{group}")).collect();
        let (label, gap) = ("((Invoice no\\. |INV-|#|Rechnung Nr\\. ))?", "[-/ ._]{0,2}");
        let pattern =
            format!("{label}(?i-u:{series}){gap}{}{gap}(?i-u:{suffix})", groups.join("[-/ ._]{1,2}"));
        prop::string::string_regex(&pattern).unwrap()
    }

    proptest! {
        #[test]
        fn a_spelling_tells_exactly_the_number_that_was_meant(
            (meant, text) in meant().prop_flat_map(|meant| (Just(meant.clone()), spelt(meant))),
        ) {
            // This form can be read back, so different numbers never share it.
            let groups: Vec<_> = meant.1.iter().map(u32::to_string).collect();
            prop_assert_eq!(normalise_number(&text), format!("{}{}{}", meant.0, groups.join("-"), meant.2));
        }

        #[test]
        fn normalising_again_changes_nothing(text in "(INV|NO|N|O|[A-Zač0-2 ./²-]){0,8}") {
            let normal = normalise_number(&text);
            prop_assert_eq!(normalise_number(&normal), normal);
        }
    }

    #[test]
    fn spellings_of_one_vat_id_agree() {
        let vectors: [(&str, &[&str]); 6] = [
            ("DE123456789", &["DE 123456789", "de-123.456.789", "DE\u{a0}123\u{a0}456\u{a0}789"]),
            ("EL123456789", &["GR 123456789"]),
            ("BE0123456789", &["BE 123.456.789", "BE 0123.456.789"]),
            ("CHE123456789", &["CHE-123.456.789 MWST", "CHE-123.456.789 TVA"]),
            ("NO123456789", &["NO 123 456 789 MVA"]),
            ("FIRM007", &["firm-007"]),
        ];
        for (normal, spellings) in vectors {
            for spelling in spellings {
                assert_eq!(normalise_firm_id(spelling), normal, "{spelling}");
            }
            assert_eq!(normalise_firm_id(normal), normal);
        }
    }
}
