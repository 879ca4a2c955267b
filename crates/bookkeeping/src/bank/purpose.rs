//! Whether a payment is of a kind that pays no invoice, such as wages.

use crate::date::is_date_word;
use crate::number::INVOICE_WORDS;
use crate::settings::key;
use crate::words::{WordList, words};

/// Of ISO 20022's codes for bank transactions and for purposes: wages, pensions, taxes, interest, the bank's charges,
/// and transfers between the firm's own accounts.
static NO_INVOICE_CODES: WordList =
    WordList::new("SALA PAYR BONU PENS SSBE TAXS TAXE VATX WHLD INTR CHRG ACCB CAPL SWEP TOPG ZABA");
/// Cards, cash, rent, insurance, loans, fees and commissions.
static OVERHEAD_CODES: WordList =
    WordList::new("CCRD MCRD POSD POSP CWDL CDPT RENT INSU LOAN LOAR FEES COMM");
static OVERHEAD_WORDS: WordList = WordList::new(
    "WAGE WAGES SALARY SALARIES PAYROLL LOHN LOHNE LOEHNE GEHALT GEHALTER GEHAELTER SALAIRE SALAIRES SALARIS \
     STIPENDIO STIPENDI NOMINA NOMINAS PLACA PALKKA MZDA MZDY WYNAGRODZENIE RENT MIETE PACHT LOYER HUUR AFFITTO \
     ALQUILER NAJEMNINA TAX STEUER LOHNSTEUER UMSATZSTEUER INTEREST ZINSEN",
);
/// Parts of the words by which a bank calls a batch.
static BATCH_WORDS: WordList =
    WordList::new("BATCH BULK COLLECTIVE PAYMENTRUN SAMMEL SAMMLER ZAHLLAUF GROUPE VERZAMEL REMESA DISTINTA");
static FILLERS: WordList = WordList::new(
    "SEPA AND UND FOR FUR PAYMENT PAYMENTS TRANSFER VIREMENT ORDER BOOKING CREDIT FILE RUN BACS POSTEN UEBERWEISUNG \
     VIREMENTS DE TRANSFERENCIAS BONIFICI STAFF UBERWEISUNG",
);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// The bank's code says that it pays no invoice.
    NoInvoice,
    /// It looks like wages, rent or shopping. But a member may let a room, or take a card.
    Overheads,
    Unknown,
}

impl Purpose {
    /// One word tells what a single payment is for. A batch may be of wages and of more.
    pub fn of(codes: &[String], texts: &[String], is_batch: bool) -> Self {
        let has_code = |list: &WordList| codes.iter().any(|code| list.has_exactly(code));
        let words = Vec::from_iter(texts.iter().flat_map(|text| words(text)));
        let says_no_more = |it: &String| {
            OVERHEAD_WORDS.has(it) || FILLERS.has(it) || BATCH_WORDS.is_within(it) || is_date_word(it)
        };
        let is_said =
            words.iter().any(|it| OVERHEAD_WORDS.has(it)) && (!is_batch || words.iter().all(says_no_more));
        if has_code(&NO_INVOICE_CODES) {
            Self::NoInvoice
        } else if has_code(&OVERHEAD_CODES) || (is_said && !words.iter().any(|it| INVOICE_WORDS.has(it))) {
            Self::Overheads
        } else {
            Self::Unknown
        }
    }
}

pub(super) fn speaks_of_a_part(texts: &[String]) -> bool {
    static PARTS: WordList = WordList::new(
        "REST REMAINDER PART PARTIAL INSTALMENT INSTALLMENT DEPOSIT RESTBETRAG RESTZAHLUNG TEILZAHLUNG TEILBETRAG RATE \
         ANZAHLUNG ACOMPTE ACCONTO",
    );
    texts.iter().flat_map(|it| words(it)).any(|it| PARTS.has(&it))
}

/// Unlike `Bulk Foods`, it is no firm's name.
pub(super) fn is_only_a_batch(name: &str) -> bool {
    speaks_of_a_batch(name) && words(name).iter().all(|it| BATCH_WORDS.is_within(it) || FILLERS.has(it))
}

pub(super) fn speaks_of_a_batch(text: &str) -> bool {
    /// A shorter one may span two words by chance, as in `Group EUR`.
    const TELLING_LETTERS: usize = 7;
    let whole = key(text);
    BATCH_WORDS.iter().filter(|it| whole.contains(it)).any(|part| {
        part.len() >= TELLING_LETTERS || text.split_whitespace().any(|word| key(word).contains(part))
    })
}
