//! An invoice as people write it, and the spelling under which two firms' books agree on it.
//!
//! The circuit compares tags, so it forgives nothing. Whatever should be forgiven must be removed
//! by each firm alone, before hashing, in the same way. That makes the two functions here part of
//! the protocol: firms that run different versions of them stop matching.

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::{Entry, FirmTag, ReferenceTag, Side};

/// Words that say "this is an invoice number" and are not part of it. Longer ones come first.
const NUMBER_LABELS: [&str; 10] =
    ["INVOICE", "INV", "BILL", "RECHNUNG", "FACTURE", "FACTURA", "FATTURA", "NUMBER", "NO", "NR"];

/// One open invoice, in the words of the firm whose book it is in.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invoice {
    /// Whether the firm owes or is owed.
    pub side: Side,
    /// The id under which the other firm is enrolled.
    pub counterparty: String,
    /// The number that the creditor gave the invoice.
    pub number: String,
    /// What is still open.
    pub amount_cents: u64,
    /// What the firm calls the other firm. It may be empty, and plays no part in matching.
    pub name: String,
    /// The date of issue as `YYYY-MM-DD`, or empty. It plays no part in matching.
    pub issued: String,
    /// The due date, likewise.
    pub due: String,
}

impl Invoice {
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
/// It can afford to be generous, because a match also needs the same two firms and the same amount.
/// It is empty if the number has no letter or digit.
pub fn normalise_number(number: &str) -> String {
    let number = letters_and_digits(number);
    let mut rest = number.as_str();
    while let Some(shorter) = NUMBER_LABELS.iter().find_map(|label| rest.strip_prefix(label)) {
        rest = shorter;
    }
    // `NOV12` starts with a label only by accident.
    let unlabelled = if rest.starts_with(|c: char| c.is_ascii_digit()) { rest } else { &number };

    let mut normal = String::with_capacity(unlabelled.len());
    let mut chars = unlabelled.chars().peekable();
    while let Some(c) = chars.next() {
        let is_leading_zero = c == '0'
            && !normal.ends_with(|before: char| before.is_ascii_digit())
            && chars.peek().is_some_and(char::is_ascii_digit);
        if !is_leading_zero {
            normal.push(c);
        }
    }
    normal
}

/// Upper case, without accents, spaces or punctuation, and with wide forms made plain.
fn letters_and_digits(text: &str) -> String {
    if text.is_ascii() {
        return text.chars().filter(char::is_ascii_alphanumeric).map(|c| c.to_ascii_uppercase()).collect();
    }
    text.nfkd().flat_map(char::to_uppercase).filter(|c| c.is_alphanumeric()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// These pin the protocol. If one has to change, so does the version in the tags' contexts.
    #[test]
    fn spellings_of_one_number_agree() {
        let vectors: [(&str, &[&str]); 7] = [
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
                ],
            ),
            ("20260012", &["2026-0012", "2026/0012", "2026 0012", "20260012", "2026\u{2013}0012"]),
            ("RE7A", &["RE-007-a", "re7A", "Ré 07 A"]),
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
        for (a, b) in [("100", "10"), ("A-1", "B-1"), ("12A", "12"), ("2026-01", "2025-01"), ("1001", "101")]
        {
            assert_ne!(normalise_number(a), normalise_number(b));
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
