//! What the codes and the text of a bank's entry say that it is for.

use std::collections::BTreeSet;

use gridlock_book::{Side, normalise_number};

use crate::date::dates_in;
use crate::partners::{Partners, of_firm};
use crate::record::Identity;
use crate::settings::key;
use crate::words::{WordList, words};

/// Of ISO 20022's codes for bank transactions and for purposes: wages, pensions, taxes, interest, the bank's charges,
/// and transfers between the firm's own accounts.
pub(super) static NO_INVOICE_CODES: WordList =
    WordList::new("SALA PAYR BONU PENS SSBE TAXS TAXE VATX WHLD INTR CHRG ACCB CAPL SWEP TOPG ZABA");
/// Parts of the words by which a bank calls a batch.
static BATCH_WORDS: WordList =
    WordList::new("BATCH BULK COLLECTIVE PAYMENTRUN SAMMEL SAMMLER ZAHLLAUF GROUPE VERZAMEL REMESA DISTINTA");
static FILLERS: WordList = WordList::new(
    "SEPA AND UND FOR FUR PAYMENT PAYMENTS TRANSFER VIREMENT ORDER BOOKING CREDIT FILE RUN BACS POSTEN UEBERWEISUNG \
     VIREMENTS DE TRANSFERENCIAS BONIFICI STAFF UBERWEISUNG",
);
/// Of words and groups of digits in one number, reference, account or name.
const MAX_PARTS: usize = 10;
/// A shorter number or name may be in a text by chance.
const TELLING_LENGTH: usize = 4;

/// What a payment's texts have of the known firms and invoices.
#[derive(Default)]
pub(super) struct Mentions<'a> {
    /// The invoices of each number that is there, and whether that is plain: otherwise it may be a quantity or a year.
    numbers: Vec<(&'a BTreeSet<Identity>, bool)>,
    /// The firms whose name or account is there.
    pub firms: BTreeSet<&'a String>,
    /// Each word that would name an invoice which is not known here, normalised.
    pub words: BTreeSet<String>,
}

impl<'a> Mentions<'a> {
    pub fn in_texts<'t>(texts: impl Iterator<Item = &'t String>, partners: &'a Partners) -> Self {
        let mut found = Self::default();
        for text in texts {
            for_each_stretch(text, |stretch| {
                let is_plain = is_telling(stretch) || stretch.contains(char::is_alphabetic);
                found.numbers.extend(partners.numbered(stretch).map(|invoices| (invoices, is_plain)));
                if stretch.len() >= TELLING_LENGTH {
                    found.firms.extend(partners.named(stretch).chain(partners.with_account(stretch)));
                }
            });
            let words = text.split([' ', ',', ';', '\n']).filter(|it| it.contains(char::is_numeric));
            found.words.extend(words.filter(|it| is_telling(it)).map(normalise_number));
        }
        found
    }

    /// The invoices of each number. Thousands of firms may share one, so ask [`Self::of_firm`] if the firm is known.
    pub fn numbers(&self, only_plain: bool) -> impl Iterator<Item = &'a BTreeSet<Identity>> {
        self.numbers.iter().filter(move |it| it.1 || !only_plain).map(|it| it.0)
    }

    /// That firm's invoices, on both sides.
    pub fn of_firm(&self, id: &str, only_plain: bool) -> BTreeSet<&'a Identity> {
        self.numbers(only_plain)
            .flat_map(|all| Side::BOTH.map(|side| of_firm(all, side, id)))
            .flatten()
            .collect()
    }
}

/// Each word that may be the number of a document, however short, normalised. `7001/7002` may be two.
pub(super) fn document_numbers(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| it.is_whitespace() || ",;+&".contains(it));
    let words = words.filter(|it| !may_be_a_month(it) && dates_in(it).next().is_none()).flat_map(|word| {
        let parts = Vec::from_iter(word.split('/'));
        if parts.iter().all(|it| it.len() == parts[0].len() && !may_be_a_month(it)) {
            parts
        } else {
            vec![word]
        }
    });
    words.filter(|it| it.contains(char::is_numeric)).map(normalise_number)
}

/// A reference that a known invoice asks for is that one's, even if later invoices ask for it too.
pub(super) fn without_known_references(text: &str, partners: &Partners) -> String {
    let mut rest = text.to_owned();
    for_each_stretch(text, |stretch| {
        if partners.is_only_a_reference(stretch) {
            rest = rest.replacen(stretch, " ", 1);
        }
    });
    rest
}

fn is_telling(stretch: &str) -> bool {
    key(stretch).len() >= TELLING_LENGTH && !may_be_a_month(stretch)
}

/// Or a year.
fn may_be_a_month(stretch: &str) -> bool {
    let is_year = |it: &str| it.len() == 4 && it.parse().is_ok_and(|year: u16| (2000..2100).contains(&year));
    let is_month = |it: &str| it.len() <= 2 && it.parse().is_ok_and(|month: u8| (1..=12).contains(&month));
    match stretch.split_once(['-', '/', '.', ' ']) {
        Some((first, second)) => (is_year(first) && is_month(second)) || (is_month(first) && is_year(second)),
        None => is_year(stretch),
    }
}

/// Gives each run of the text's words and groups of digits. None ends within a number, as `11` in `9.11.26` would.
fn for_each_stretch(text: &str, mut found: impl FnMut(&str)) {
    let chars = Vec::from_iter(text.char_indices());
    let class = |&(_, c): &(usize, char)| (c.is_alphanumeric(), c.is_numeric());
    let runs = chars.chunk_by(|a, b| class(a) == class(b)).filter(|run| run[0].1.is_alphanumeric());
    let end = |&(at, c): &(usize, char)| at + c.len_utf8();
    let parts = Vec::from_iter(runs.map(|run| run[0].0..end(&run[run.len() - 1])));
    let is_joined_to_next = |at: usize| {
        parts.get(at + 1).is_some_and(|next| {
            text[..parts[at].end].ends_with(char::is_numeric)
                && ["-", ".", "/"].contains(&&text[parts[at].end..next.start])
                && text[next.start..].starts_with(char::is_numeric)
        })
    };
    for first in (0..parts.len()).filter(|it| !it.checked_sub(1).is_some_and(is_joined_to_next)) {
        for last in (first..parts.len()).take(MAX_PARTS).filter(|&it| !is_joined_to_next(it)) {
            found(&text[parts[first].start..parts[last].end]);
        }
    }
}

/// Unlike `Bulk Foods`, it is no firm's name.
pub(super) fn is_only_a_batch(name: &str) -> bool {
    speaks_of_a_batch(name)
        && words(name)
            .iter()
            .all(|it| BATCH_WORDS.iter().any(|part| key(it).contains(part)) || FILLERS.has(it))
}

pub(super) fn speaks_of_a_batch(text: &str) -> bool {
    /// A shorter one may span two words by chance, as in `Group EUR`.
    const TELLING_LETTERS: usize = 7;
    let whole = key(text);
    BATCH_WORDS.iter().filter(|it| whole.contains(it)).any(|part| {
        part.len() >= TELLING_LETTERS || text.split_whitespace().any(|word| key(word).contains(part))
    })
}
