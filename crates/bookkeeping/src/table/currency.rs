//! What a row's amount is in, by all the evidence that its file has.
//!
//! What says so of the amount itself leaves the row out, if it is not the cooperative's currency. What only stands
//! nearby is asked about.

use std::collections::{HashMap, HashSet};

use gridlock_book::Side;

use super::outline::{Group, MAX_DEPTH, Role, rest_of_label};
use super::sides::side_of_label;
use super::sums::{Sum, spread};
use super::units::{NAMESAKES, UNMISTAKABLE, end_in_a_nations_currency, is_scale, is_unit};
use super::wording::{
    self, JOINT, asides, currency_alone_in, ends_in_a_unit, has_a_firms_name, has_a_scale_in_digits,
    is_a_remark, is_plain, may_name_unit, wording,
};
use super::{Row, Table};
use crate::meaning::{Meaning, says_ended};
use crate::money::{Amount, CODES, currency_named_in, denotes, is_sign, parse_amount, without_side};
use crate::settings::key;
use crate::words::{WordList, may_be_in_a_name, words};
use crate::{Field, Problem, Question};

/// How a word begins in the header of a column of currencies.
static CURRENCY_HEADERS: WordList = WordList::new("CUR CCY WAHR WAEHR VALUT DEVIS DIVIS MONED");
/// Whole headers under which any word is a currency or a scale.
static UNIT_HEADERS: WordList = WordList::new(
    "CURRENCYNAME CURRENCYUNIT MONETARYUNIT AMOUNTSIN AMOUNTIN AMOUNTUNIT SCALE SCALING MULTIPLIER \
     WAHRUNGSEINHEIT WAHRUNGSNAME WHG WHRG SKALIERUNG MONNAIE MUNT MUNTEENHEID VALUUTTA VALUUTA VALIUTA \
     PARABIRIMI ВАЛЮТА ВАЛУТА ΝΟΜΙΣΜΑ 通貨 币种",
);
/// A ledger keeps an account for each currency, such as `Accounts Payable - USD`.
static ACCOUNT_HEADERS: WordList = WordList::new(
    "ACCOUNT ACCOUNTNAME GLACCOUNT LEDGER KONTO SACHKONTO SAMMELKONTO COMPTE CUENTA CONTO REKENING",
);
/// A column with the cooperative's currency and at most so many values in all is one of units.
const MAX_UNITS: usize = 4;
/// Words in the header of a column whose values may look like currencies, and are none.
static OTHER_HEADERS: WordList = WordList::new(
    "TERM TERMS CONDITION CONDITIONS INCOTERM INCOTERMS METHOD ZAHLUNGSBEDINGUNG ZAHLUNGSBEDINGUNGEN ZAHLUNGSART \
     CITY TOWN ORT STADT VILLE CIUDAD CITTA COUNTRY LAND PAYS REGION \
     ADDRESS STREET LOCATION BRANCH SITE DEPARTMENT DEPT ABTEILUNG CENTRE CENTER KOSTENSTELLE PROJECT \
     PROJEKT SALESPERSON REP USER CLERK BUYER BY INITIALS CONTACT SACHBEARBEITER CHECK CHECKED APPROVAL",
);
/// How a header says that its amounts are in the invoice's own currency, by [`key`] and longest first.
const FOREIGN: [&str; 15] = [
    "TRANSACTION CURRENCY",
    "DOCUMENT CURRENCY",
    "ORIGINAL CURRENCY",
    "INVOICE CURRENCY",
    "FOREIGN CURRENCY",
    "SOURCE CURRENCY",
    "DOC CURR",
    "FREMDWAHRUNG",
    "BELEGWAHRUNG",
    "IN CURRENCY",
    "FOREIGN",
    "SOURCE",
    "FCY",
    "FC",
    "FW",
];
/// How it says that they are in the currency of the firm's accounts.
const HOME: [&str; 12] = [
    "COMPANY CURRENCY",
    "LOCAL CURRENCY",
    "HOME CURRENCY",
    "BASE CURRENCY",
    "LOC CURR",
    "HAUSWAHRUNG",
    "LOCAL",
    "HOME",
    "BASE",
    "LCY",
    "LC",
    "HW",
];
static RATE_HEADERS: WordList =
    WordList::new("EXCHANGE EXCHRATE FXRATE CURRENCYRATE CONVERSIONRATE KURS DECHANGE CAMBIO TECAJ KOERS");
/// Each row that waits has a copy of each question.
const MAX_QUESTIONS: usize = 2;
const MAX_TWINS: usize = 16;

/// What a file shows of its currencies.
#[derive(Default)]
pub(super) struct Currencies {
    /// What the titles, the sheet's name and the amount's header say.
    of_file: Vec<String>,
    /// For each row, what the last heading that names one says.
    of_heading: Vec<Option<String>>,
    /// For each row, what the first sum that counts it shows.
    of_sum: Vec<Option<String>>,
    /// Columns that hold the row's currency.
    code_columns: Vec<usize>,
    /// Columns that hold what may be currencies or scales.
    unit_columns: Vec<usize>,
    /// Columns that a header or another cell shows to be of units, each with its values that are not understood.
    unknown_units: Vec<(usize, HashSet<String>)>,
    /// Each column with amounts in the invoice's own currency, and the one with the same in that of the accounts.
    twins: Vec<(usize, usize)>,
    rate: Option<usize>,
    /// The amount's column is the one in the invoice's own currency.
    is_amount_unconverted: bool,
    /// The other columns that have a sign on some amount, and are not known to be in another currency.
    signed_columns: Vec<usize>,
    /// For each side, why the text around the table keeps its rows out.
    doubts: [Option<Problem>; 2],
    /// The same, for the rows whose currency nothing else shows.
    doubts_of_unshown: [Option<Problem>; 2],
}

impl Currencies {
    /// Whether the column is one of currencies or scales.
    pub fn has_units_in(&self, column: usize) -> bool {
        let unknown = self.unknown_units.iter().map(|(it, _)| it);
        self.code_columns.iter().chain(&self.unit_columns).chain(unknown).any(|&it| it == column)
    }
}

/// A row's amount, with what is known of its unit.
pub(super) struct Priced {
    pub cents: i64,
    /// One that is not the cooperative's, or nothing.
    pub currency: String,
    pub doubts: Vec<Problem>,
}

impl Table<'_> {
    pub(super) fn find_currencies(&self, sheet: &str, titles: &[Row], sums: &[Sum]) -> Currencies {
        let mut found = Currencies::default();
        self.find_twins(&mut found);
        self.find_unit_columns(&mut found);

        let amount_header = self.layout.cell(self.header, Field::Amount);
        let title_lines = titles.iter().map(|row| Vec::from_iter(row.filled()).join(" "));
        let title_cells = titles.iter().flat_map(Row::filled);
        found.of_file.extend(currency_named_in(amount_header).map(str::to_owned));
        found.of_file.extend(title_lines.filter_map(|line| currency_alone_in(&line)));
        found.of_file.extend(title_cells.chain([sheet]).filter_map(currency_alone_in));
        found.of_file.sort();
        found.of_file.dedup();

        let mut last = None;
        for role in &self.outline.roles {
            if let Role::Heading(heading) = role {
                last = self.currency_of_heading(heading).or(last);
            }
            found.of_heading.push(last.clone());
        }
        let shown = sums.iter().filter_map(|sum| sum.counts.clone().zip(self.currency_of_sum(sum.at)));
        found.of_sum = spread(self.body.len(), shown);

        let (doubtful, all) = self.wordings(sheet, titles, sums, &found);
        let nearby = self.signs_nearby(sums, &found);
        for side in Side::BOTH {
            let doubt = |doubtful, all| wording::doubt(doubtful, all, side.into(), self.reader.settings);
            found.doubts[side as usize] = doubt(&doubtful, &all);
            found.doubts_of_unshown[side as usize] = doubt(&nearby, &nearby);
        }
        found
    }

    /// The amount of the row at this place, in the invoice's own currency where the file has that.
    pub(super) fn price(&self, at: usize, side: Side, number: &str) -> Result<Priced, Problem> {
        let row = &self.body[at];
        let found = &self.currencies;
        let amount_column = self.layout.columns[&Field::Amount];
        let code = self.layout.cell(row, Field::Currency);
        let codes = found.code_columns.iter().filter_map(|&column| row.cells.get(column)).chain([code]);
        let mut claims = Vec::from_iter(codes.filter(|it| !it.is_empty()));
        let mut doubts = Vec::from_iter(found.doubts[side as usize].clone());

        let home = self.amount_in(row, amount_column)?;
        let differs = |&(foreign, home): &(usize, usize)| {
            let [foreign, home] =
                [foreign, home].map(|column| self.amount_in(row, column).map_or(0, |it| it.cents.abs()));
            foreign != 0 && foreign != home
        };
        let is_converted = found.twins.iter().any(differs);
        let has_rate = found.rate.and_then(|column| row.cells.get(column)).is_some_and(is_other_than_one);
        let twin = found.twins.iter().find(|it| it.1 == amount_column && differs(it));
        let amount = match twin {
            Some(&(foreign, _)) => self.amount_in(row, foreign)?,
            None => home,
        };
        let Amount { cents, currency: sign } = amount;
        claims.extend(Some(&*sign).filter(|it| !it.is_empty()));
        if twin.is_none() {
            claims.extend(found.of_file.iter().map(String::as_str));
            claims.extend(found.of_heading[at].as_deref());
            claims.extend(found.of_sum[at].as_deref().filter(|_| sign.is_empty()));
        }

        let is_own_amount = twin.is_some() || found.is_amount_unconverted;
        if twin.is_some() && claims.is_empty()
            || !is_own_amount && (is_converted || has_rate && self.layout.is_known_report)
        {
            doubts.push(Problem::Converted(number.to_owned()));
        } else if let Some(rate) = found.rate.filter(|_| has_rate && (!is_own_amount || claims.is_empty())) {
            let text = format!("{} beside {}", &self.header.cells[amount_column], &self.header.cells[rate]);
            doubts.extend(self.doubt(side, &wording(&text)));
        }
        if claims.is_empty() {
            doubts.extend(found.doubts_of_unshown[side as usize].clone());
            let signs = found.signed_columns.iter().filter_map(|&column| self.other_sign_in(row, column));
            doubts.extend(signs.filter_map(|it| self.doubt(side, &it)).take(1));
        }
        let units = found.unit_columns.iter().filter_map(|&column| row.cells.get(column));
        let units = units.filter(|it| {
            self.is_other_unit(it) && (code.is_empty() || words(it).iter().any(|it| is_scale(it)))
        });
        let unknown = found.unknown_units.iter();
        let unknown =
            unknown.filter_map(|(column, values)| row.cells.get(*column).filter(|it| values.contains(*it)));
        doubts.extend(units.chain(unknown).filter_map(|it| self.doubt(side, it)).take(MAX_QUESTIONS));
        doubts.dedup();

        let other = claims.into_iter().find(|it| !denotes(it, self.reader.currency));
        Ok(Priced { cents, currency: other.unwrap_or_default().to_owned(), doubts })
    }

    /// Unless the firm has said that amounts with this text are as they stand.
    fn doubt(&self, side: Side, text: &str) -> Option<Problem> {
        let question = Question::new(side, Question::NOTE, text);
        match self.reader.settings.meaning(&question) {
            Some(Meaning::Debt) => None,
            Some(_) => Some(Problem::OtherUnit(question.value)),
            None => Some(Problem::UnknownUnit(question)),
        }
    }

    /// Of a heading such as `Currency: USD`, or `USD` unless that is a contact.
    fn currency_of_heading(&self, heading: &str) -> Option<String> {
        currency_alone_in(heading).filter(|_| !self.headings.is_contact(heading))
    }

    /// By its amount, its label, or a cell of its own.
    fn currency_of_sum(&self, at: usize) -> Option<String> {
        let row = &self.body[at];
        let column = self.layout.columns[&Field::Amount];
        // A formula that is not worked out has its format all the same.
        let of_amount = row
            .number_in(column)
            .map(str::to_owned)
            .or_else(|| Some(self.amount_in(row, column).ok()?.currency));
        let label = (!self.outline.named.contains_key(&at)).then(|| rest_of_label(row.label()));
        let texts = label
            .as_deref()
            .into_iter()
            .chain(row.filled().skip(1).filter(|it| !it.contains(char::is_numeric)));
        let all = Vec::from_iter(
            of_amount.filter(|it| !it.is_empty()).into_iter().chain(texts.filter_map(currency_alone_in)),
        );
        all.iter().find(|it| !denotes(it, self.reader.currency)).or(all.first()).cloned()
    }

    /// Those of the titles, headings, footnotes and names that may say what the amounts are in, and those of all.
    fn wordings(
        &self,
        sheet: &str,
        titles: &[Row],
        sums: &[Sum],
        found: &Currencies,
    ) -> (Vec<String>, Vec<String>) {
        let own = self.reader.currency;
        let is_unknown = |text: &str| !(self.layout.is_known_report || is_plain(text, own));
        let amount_header = self.layout.cell(self.header, Field::Amount);
        let (_, amounts_are) = marked(amount_header);
        let is_conversion_shown = found.rate.is_some() || !found.twins.is_empty();

        // Each text, with whether it is doubtful for another reason than its units.
        let mut texts =
            Vec::from_iter(titles.iter().flat_map(Row::filled).map(|it| (it.to_owned(), !is_plain(it, own))));
        // A package's report has one title that can be any words: the firm's name.
        let names = texts.iter().filter(|(text, is_doubtful)| *is_doubtful || has_a_firms_name(text));
        if self.layout.is_known_report && names.count() <= 1 {
            texts.iter_mut().for_each(|(_, is_doubtful)| *is_doubtful = false);
        }
        let has_a_remark = |text: &str| asides(text, own).first().is_some_and(|it| !may_be_in_a_name(it));
        texts.push((sheet.to_owned(), has_a_remark(sheet)));
        match amounts_are {
            Some(Mark::Home) if is_conversion_shown => {}
            Some(Mark::Foreign) if self.layout.columns.contains_key(&Field::Currency) => {}
            Some(_) => texts.push((amount_header.to_owned(), found.of_file.is_empty())),
            None => {
                let is_doubtful =
                    ends_in_a_unit(amount_header, own) || !asides(amount_header, own).is_empty();
                texts.push((amount_header.to_owned(), is_doubtful));
            }
        }
        let footnotes =
            self.outline.roles.iter().rposition(|role| *role == Role::Entry).unwrap_or(self.body.len());
        let sole_heading = self.sole_heading(footnotes);
        let of_currencies = self.outline.groups.iter().filter(|it| self.heads_rows(it));
        let headings = HashSet::<_>::from_iter(of_currencies.map(|it| it.heading));
        let is_by_currency = headings.iter().any(|it| self.currency_of_heading(it).is_some());
        // A word that we do not know may be a town or a unit. So a layout's headings are asked about once.
        let as_asked = |text: &str| wording(text).to_uppercase();
        let answers = Side::BOTH.into_iter().flat_map(|side| self.reader.settings.notes(side.into()));
        let answers = answers.filter(|it| it.1 == Meaning::Debt).flat_map(|it| it.0.value.split(JOINT));
        let answers = HashSet::<_>::from_iter(answers.map(as_asked));
        let are_headings_known =
            self.layout.is_known_report || headings.iter().any(|it| answers.contains(&as_asked(it)));
        // A workbook can repeat one long text in every row for a few bytes.
        let mut seen = HashSet::new();
        for group in self.outline.groups.iter().filter(|it| seen.insert((it.heading, it.start > footnotes))) {
            let is_footnote = group.start > footnotes;
            if !self.headings.is_contact(group.heading)
                && (is_footnote || self.currency_of_heading(group.heading).is_none())
            {
                let is_doubtful = if is_footnote {
                    is_unknown(group.heading)
                } else {
                    let is_no_name = sole_heading == Some(group.start)
                        || (is_by_currency && self.heads_rows(group))
                        || (NAMESAKES.has(group.heading) && found.of_heading[group.start].is_none());
                    let is_a_status =
                        Meaning::of_status(group.heading).is_some() || says_ended(group.heading).is_some();
                    let is_asked =
                        !(are_headings_known || is_a_status || found.of_heading[group.start].is_some());
                    self.is_a_remark(group, is_no_name || is_asked)
                };
                texts.push((group.heading.to_owned(), is_doubtful));
            }
        }
        for sum in sums.iter().filter(|sum| !self.outline.named.contains_key(&sum.at)) {
            let label = rest_of_label(self.body[sum.at].label());
            if seen.insert((self.body[sum.at].label(), false))
                && currency_alone_in(&label).is_none()
                && !self.headings.is_contact(&label)
            {
                let is_doubtful = has_a_remark(&label);
                texts.push((label, is_doubtful));
            }
        }
        let doubtful = texts.iter().filter(|(text, is_doubtful)| *is_doubtful || may_name_unit(text, own));
        (
            doubtful.map(|(text, _)| wording(text)).collect(),
            texts.iter().map(|(text, _)| wording(text)).collect(),
        )
    }

    /// Whether rows follow the heading at once.
    fn heads_rows(&self, group: &Group) -> bool {
        self.outline.roles.get(group.start + 1) == Some(&Role::Entry)
    }

    /// Its place, if only one heading comes before this row.
    fn sole_heading(&self, before: usize) -> Option<usize> {
        let mut starts = self.outline.groups.iter().map(|it| it.start).filter(|&start| start < before);
        starts.next().filter(|_| starts.next().is_none())
    }

    /// Whether a heading is not understood, and is no name either. Where rows have their own contacts, one of several
    /// headings may still be a town's or a project's, if it is spelt so.
    fn is_a_remark(&self, group: &Group, is_no_name: bool) -> bool {
        let below = group.start + 1..self.body.len().min(group.start + 1 + MAX_DEPTH);
        let Some(first) = below.into_iter().find(|&at| self.outline.roles[at] == Role::Entry) else {
            return false;
        };
        let contacts =
            [Field::Name, Field::Counterparty].map(|it| key(self.layout.cell(&self.body[first], it)));
        let mut contacts = contacts.iter().filter(|it| !it.is_empty()).peekable();
        contacts.peek().is_some()
            && !contacts.any(|contact| key(group.heading).contains(contact))
            && side_of_label(group.heading).is_none()
            && is_a_remark(group.heading, self.reader.currency, is_no_name)
    }

    /// Other currencies that are shown where they may or may not be meant for every amount: in another header, on the
    /// first amount alone, or on a sum that could not be checked.
    fn signs_nearby(&self, sums: &[Sum], found: &Currencies) -> Vec<String> {
        let amount_column = self.layout.columns[&Field::Amount];
        let is_other = |it: &String| !denotes(it, self.reader.currency);
        let headers = self.unread_columns().filter(|&column| self.may_share_currency(column, found));
        // The `K` of a field called `K7` is no scale.
        let headers = headers.filter(|&column| !self.header.cells[column].ends_with(char::is_numeric));
        let headers = headers.filter(|&column| {
            let header = &self.header.cells[column];
            let is_of_an_age = header.contains(char::is_numeric);
            let has_an_aside = !is_of_an_age && !asides(header, self.reader.currency).is_empty();
            may_name_unit(header, self.reader.currency) || (has_an_aside && self.repeats_an_amount(column))
        });
        let headers = headers.filter(|&column| self.entries().any(|row| self.amount_in(row, column).is_ok()));
        let mut signs = Vec::from_iter(headers.map(|column| wording(&self.header.cells[column])));
        signs.extend(self.entries().next().and_then(|row| self.other_sign_in(row, amount_column)));
        // That may be a sum under a word that is not known.
        let last = self.entries().last().filter(|row| self.layout.cell(row, Field::Number).is_empty());
        signs.extend(last.and_then(|row| self.other_sign_in(row, amount_column)));
        for sum in sums.iter().filter(|sum| sum.counts.is_none() || self.currency_of_sum(sum.at).is_none()) {
            let row = &self.body[sum.at];
            signs.extend(self.currency_of_sum(sum.at).filter(is_other));
            signs.extend(
                found.signed_columns.iter().filter_map(|&column| self.other_sign_in(row, column)).take(1),
            );
            let text = self.layout.cell(row, Field::Amount);
            if text.contains(char::is_numeric) && self.amount_in(row, amount_column).is_err() {
                let is_said = words(without_side(text).0).iter().any(is_other);
                signs.extend(
                    (is_said || text.contains(is_sign)).then(|| wording(&text.replace(char::is_numeric, ""))),
                );
            }
            signs.dedup();
        }
        signs
    }

    /// Whether the column has the very amount of some row, and so its unit.
    fn repeats_an_amount(&self, column: usize) -> bool {
        self.entries().any(|row| {
            let amount = self.layout.cell(row, Field::Amount);
            row.cells.get(column) == Some(amount) && amount.contains(|c| ('1'..='9').contains(&c))
        })
    }

    fn other_sign_in(&self, row: &Row, column: usize) -> Option<String> {
        let text = row.cells.get(column)?;
        // Most cells are ruled out without being parsed.
        let is_bare = text.starts_with(char::is_numeric) && text.ends_with(char::is_numeric);
        if is_bare && row.number_in(column).is_none() {
            return None;
        }
        let sign = self.amount_in(row, column).ok()?.currency;
        let is_currency = !sign.is_empty() && (sign.contains(is_sign) || currency_named_in(&sign).is_some());
        // `CAD 30` is a term of payment, and `KR 4711` a document.
        let has_cents = row.number_in(column).is_some() || text.contains(['.', ',']);
        (is_currency && (has_cents || sign.contains(is_sign)) && !denotes(&sign, self.reader.currency))
            .then_some(sign)
    }

    fn may_share_currency(&self, column: usize, found: &Currencies) -> bool {
        let header = &self.header.cells[column];
        marked(header).1.is_none()
            && found.rate != Some(column)
            && !found.twins.iter().any(|&(foreign, home)| column == foreign || column == home)
            && !is_header_of_something_else(header)
    }

    /// Such as `Open balance` and `Foreign open balance`, or `Remaining amt. (LCY)` and `Remaining amount`.
    fn find_twins(&self, found: &mut Currencies) {
        let amount_column = self.layout.columns[&Field::Amount];
        let has_currencies = self.layout.columns.contains_key(&Field::Currency);
        let is_rate = |column: &usize| {
            let header = &self.header.cells[*column];
            RATE_HEADERS.is_in(header) || (has_currencies && key(header) == "RATE")
        };
        let rate = self.unread_columns().find(is_rate);
        found.rate = rate;

        let marks = Vec::from_iter(self.header.cells.iter().map(marked));
        let is_numeric = |&column: &usize| self.entries().any(|row| self.amount_in(row, column).is_ok());
        for column in
            (0..marks.len()).filter(|&it| marks[it].1.is_some() && rate != Some(it)).filter(is_numeric)
        {
            let (stem, mark) = &marks[column];
            let twin = (0..marks.len()).find(|&other| marks[other].0 == *stem && marks[other].1 != *mark);
            match (mark, twin) {
                (Some(Mark::Foreign), Some(home)) => found.twins.push((column, home)),
                (Some(Mark::Home), Some(foreign)) => found.twins.push((foreign, column)),
                // `Foreign amount` beside `Open` cannot be read in its place, but raises the doubt that a rate does.
                (Some(Mark::Foreign), None) if column != amount_column && stem.contains("AMOUNT") => {
                    found.rate.get_or_insert(column);
                }
                _ => {}
            }
        }
        found.twins.truncate(MAX_TWINS);
        found.is_amount_unconverted = marks[amount_column].1 == Some(Mark::Foreign)
            || found.twins.iter().any(|it| it.0 == amount_column);
    }

    fn find_unit_columns(&self, found: &mut Currencies) {
        for column in self.unread_columns() {
            let header = &self.header.cells[column];
            if is_header_of_something_else(header) {
                continue;
            }
            let mut counts = HashMap::<_, usize>::new();
            for cell in self.entries().filter_map(|row| row.cells.get(column)).filter(|it| !it.is_empty()) {
                *counts.entry(cell).or_default() += 1;
            }
            let is_own = |cell: &str| denotes(cell, self.reader.currency) && !cell.contains(char::is_numeric);
            let is_code = |cell: &&str| {
                CODES.has_exactly(cell)
                    || is_own(cell)
                    || (cell.chars().count() == 1 && cell.contains(is_sign))
            };
            let has_own = counts.keys().any(|cell| is_own(cell));
            // There are fewer currencies than that, so a column of names or amounts is not searched.
            let units = counts.iter().take(256).filter(|(cell, _)| is_own(cell) || self.is_other_unit(cell));
            let units: usize = units.map(|(_, count)| count).sum();
            let are_common = counts.keys().all(|cell| currency_named_in(cell).is_some());
            if counts.keys().all(is_code) && (has_own || (are_common && is_header_of_currencies(header))) {
                // The firm has chosen which of them is the amount's.
                found.code_columns.extend((!self.layout.is_currency_chosen).then_some(column));
                continue;
            } else if units > 0 && (has_own || units == counts.values().sum::<usize>()) {
                found.unit_columns.push(column);
            }
            let is_of_units = UNIT_HEADERS.has(header) || (has_own && counts.len() <= MAX_UNITS);
            let may_have_scales = UNIT_HEADERS.has(header) || is_header_of_any_unit(header);
            let is_of_accounts =
                ACCOUNT_HEADERS.has(header) && !self.layout.columns.contains_key(&Field::Currency);
            let is_other_code = |word: &String| UNMISTAKABLE.has_exactly(word) && !is_own(word);
            let is_unknown = |cell: &&str| match cell.contains(char::is_numeric) {
                _ if is_of_accounts && words(cell).last().is_some_and(is_other_code) => true,
                true => may_have_scales && has_a_scale_in_digits(cell),
                false => is_of_units && !is_plain(cell, self.reader.currency),
            };
            let unknown = HashSet::from_iter(counts.into_keys().filter(is_unknown).map(str::to_owned));
            if !unknown.is_empty() {
                found.unknown_units.push((column, unknown));
            }
        }
        found.signed_columns =
            (self.unread_columns().filter(|&column| self.may_share_currency(column, found)))
                .filter(|&column| self.body.iter().any(|row| self.other_sign_in(row, column).is_some()))
                .collect();
    }

    /// Whether a cell has nothing but a currency that is not the cooperative's, or a scale.
    fn is_other_unit(&self, cell: &str) -> bool {
        let is_sign_alone = cell.chars().count() <= 3 && cell.ends_with(is_sign);
        let names_unit = || {
            let words = words(cell);
            words.len() <= 3
                && (words.iter().any(|it| it.len() > 1 && is_unit(it)) || end_in_a_nations_currency(&words))
                && (words.len() == 1 || may_name_unit(cell, self.reader.currency))
        };
        !cell.contains(char::is_numeric)
            && !denotes(cell, self.reader.currency)
            && (is_sign_alone || names_unit())
    }
}

fn is_header_of_currencies(header: &str) -> bool {
    let begins_so = |word: &String| CURRENCY_HEADERS.iter().any(|start| key(word).starts_with(start));
    words(header).iter().any(begins_so) || is_header_of_any_unit(header)
}

/// That may also be a flat, a department or a weight.
fn is_header_of_any_unit(header: &str) -> bool {
    ["UNIT", "EINHEIT"].contains(&key(header).as_str())
}

/// Also where words run together, as in `POCity`.
fn is_header_of_something_else(header: &str) -> bool {
    let ends_so = ["CITY", "COUNTRY", "REGION", "TERMS"].iter().any(|end| key(header).ends_with(end));
    (ends_so || words(header).iter().any(|word| OTHER_HEADERS.has(word))) && !is_header_of_currencies(header)
}

#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Foreign,
    Home,
}

/// A header without what it says of its currency, and that.
fn marked(header: &str) -> (String, Option<Mark>) {
    let spelt = |word: String| if key(&word) == "AMT" { "AMOUNT".to_owned() } else { key(&word) };
    let text = format!(" {} ", Vec::from_iter(words(header).into_iter().map(spelt)).join(" "));
    let phrases = FOREIGN.map(|it| (it, Mark::Foreign)).into_iter().chain(HOME.map(|it| (it, Mark::Home)));
    let mut found = phrases
        .map(|(phrase, mark)| (format!(" {phrase} "), mark))
        .filter(|(phrase, _)| text.contains(phrase));
    let (stem, mark) = match found.next() {
        Some((phrase, mark)) => (text.replace(&phrase, " "), Some(mark)),
        None => (text, None),
    };
    (key(&stem.replace(" IN ", " ")), mark)
}

/// Of a rate of exchange. An empty one or a zero says nothing.
fn is_other_than_one(rate: &str) -> bool {
    let number = rate.replace(',', ".").parse::<f64>().ok();
    let number = number.or_else(|| parse_amount(rate, None).ok().map(|it| it.cents as f64 / 100.0));
    number.is_some_and(|it| it != 0.0 && it != 1.0)
}
