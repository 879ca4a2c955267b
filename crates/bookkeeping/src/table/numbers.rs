//! Rows that only their number shows to be no invoices, such as `Opening balance`, `Credit note 7` and `CN-7`.
//!
//! They are left out without an error, since other firms choose numbers and an error stops all sending.

use std::collections::{BTreeMap, HashMap};

use super::headers::PAYING;
use super::marks::{CREDIT_CODES, CREDIT_NAMES};
use super::outline::{BALANCES, is_of_sums};
use super::{Entry, Table};
use crate::credits::LOWERING_WORDS;
use crate::date::is_date_word;
use crate::meaning::{CREDIT_TYPES, says_ended};
use crate::record::{Kind, Parties};
use crate::settings::key;
use crate::words::{WordList, words};
use crate::{Field, Problem, Question};

/// As in `Nota di credito`.
const MAX_NAME_WORDS: usize = 3;
/// More letters are a word, such as `Miete`.
const MAX_SERIES_LETTERS: usize = 4;
static OF_BILLS: WordList =
    WordList::new("INV IN BILL NO NR N RE RG RN R ER AR RECH F FA FAC FACT FAT FATT FT FV FAK");

impl Table<'_> {
    /// Debts are positive by now. A row that a total counts is no sum itself.
    pub(super) fn read_numbers(
        &self,
        entries: &mut [Entry],
        is_counted: &[bool],
        notes: &mut Vec<(usize, Problem)>,
    ) {
        let answers =
            self.reader.settings.meanings.iter().filter(|(it, _)| key(&it.column) == key(Question::SERIES));
        let answers =
            HashMap::<_, _>::from_iter(answers.map(|(it, is_debt)| ((it.among, key(&it.value)), *is_debt)));
        // Such a file tells its credits apart by itself.
        let has_types = self.layout.columns.contains_key(&Field::Type) || self.layout.is_known_report;
        // Where no credit has a sign or a type, it may have only a series of its own.
        let may_hide_credits =
            !has_types && !self.layout.is_sign_known && entries.iter().all(|it| it.record.amount_cents >= 0);
        let odd = if may_hide_credits { odd_series(entries) } else { HashMap::new() };
        for Entry { at, record, .. } in entries {
            let number = self.layout.cell(&self.body[*at], Field::Number);
            let Parties::Ledger { side, .. } = record.parties else { continue };
            if record.kind != Kind::Invoice || record.amount_cents <= 0 {
                continue;
            }
            let words = || number.split(|c: char| !c.is_alphabetic()).filter(|it| !it.is_empty());
            let series = words().map(key).find_map(|word| match answers.get(&(side.into(), word.clone())) {
                Some(&is_debt) => (!is_debt).then_some(None),
                None => ((!has_types && CREDIT_CODES.has_exactly(&word)) || odd.get(at) == Some(&word))
                    .then(|| Some(Question::new(side, Question::SERIES, &word))),
            });
            // `TOTAL-7` is one of a series.
            let is_a_sum = || !is_counted[*at] && number.split_whitespace().any(is_of_sums);
            // Most have too few letters for any of these words.
            let has_a_word = words().any(|it| it.len() > 2);
            // A spreadsheet may add up the numbers too.
            let has_no_firm = is_of_sums(self.layout.cell(&self.body[*at], Field::Counterparty));
            if series.is_some() || (has_a_word && begins_as_a_credit(number)) {
                record.amount_cents = -record.amount_cents;
                notes.extend(series.flatten().map(|it| (record.line, Problem::UnclearSeries(it))));
            } else if !has_no_firm
                && !(has_a_word && (is_a_sum() || BALANCES.is_in(number) || says_ended(number).is_some()))
            {
                continue;
            }
            record.kind = Kind::Excluded(Problem::NotAnInvoice(number.to_owned()));
            record.is_guessed = true;
        }
    }
}

/// By their places, the rows in a series that is not known, and is not the main one of their account.
fn odd_series(entries: &[Entry]) -> HashMap<usize, String> {
    let mut accounts = HashMap::<_, BTreeMap<String, Vec<usize>>>::new();
    for Entry { at, record, .. } in entries.iter().filter(|it| it.record.kind == Kind::Invoice) {
        let Parties::Ledger { side, other } = &record.parties else { continue };
        let series = words(&record.number).first().map(|it| key(it)).filter(|it| {
            key(&record.number).starts_with(it)
                && it.len() <= MAX_SERIES_LETTERS
                && !OF_BILLS.has_exactly(it)
                && !is_date_word(it)
        });
        let account = accounts.entry((*side, key(&other.id), key(&other.name))).or_default();
        account.entry(series.unwrap_or_default()).or_default().push(*at);
    }
    let mut odd = HashMap::new();
    for account in accounts.values().filter(|it| it.len() > 1) {
        for (series, rows) in account.iter().filter(|(series, _)| !series.is_empty()) {
            let is_main = account
                .iter()
                .all(|(other, theirs)| other == series || (!other.is_empty() && theirs.len() < rows.len()));
            odd.extend(rows.iter().filter(|_| !is_main).map(|&at| (at, series.clone())));
        }
    }
    odd
}

/// Or as a payment. A `Progress payment` is a bill.
fn begins_as_a_credit(number: &str) -> bool {
    let words = words(number);
    let mut names = (1..=words.len().min(MAX_NAME_WORDS)).map(|end| key(&words[..end].concat()));
    names.any(|name| {
        [&CREDIT_NAMES, &CREDIT_TYPES, &LOWERING_WORDS, &PAYING].iter().any(|it| it.has_exactly(&name))
    })
}
