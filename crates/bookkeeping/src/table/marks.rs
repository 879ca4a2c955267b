//! Columns that the firm has not chosen, and that may say that a row is not open: flags, further statuses, days of
//! payment, paid amounts and codes.
//!
//! Only a status that is understood is obeyed. About anything else the firm is asked, once for each header and value.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};

use gridlock_book::Side;

use super::cells::{NO, has_digits, is_nothing};
use super::contents::{Contents, is_label, says_debt};
use super::layout::{ENDED, Style, is_date};
use super::{Row, Table};
use crate::meaning::{Meaning, says_ended, says_paid};
use crate::money::CODES;
use crate::record::Kind;
use crate::settings::key;
use crate::words::{WordList, words};
use crate::{Field, Problem, Question};

/// Parts of a header under which a figure may be a payment.
static PAYMENTS: WordList = WordList::new(
    "PAYMENT RECEIVED APPLIED ALLOCATED CREDIT ZAHLUNG ZAHLDATUM PAIEMENT PAYE PAGAMENT PAGO BETALING",
);
/// Parts of a header under which "no" says that a row is not open, and of that of an amount from which payments are gone.
static OPEN: WordList = WordList::new(
    "OPEN UNPAID OUTSTANDING DUE BALANCE REMAIN RESIDU OWING OWED OFFEN UNBEZAHLT REST SALDO SOLDE PENDIENTE",
);
/// Parts of further headers of a balance. Over the chosen amount they may stand for the whole invoice.
static LEFT: WordList = WordList::new("TOPAY ZUZAHLEN APAYER");
static VALID: WordList = WordList::new("ACTIVE AKTIV VALID APPROVED POSTED GEBUCHT FREIGEGEBEN");
static STATUSES: WordList = WordList::new("STATUS STATUT STATO ESTADO PAYMENTSTATE");
/// Parts of headers that are about something else, even as a status or beside one of those words.
static OTHER_MATTERS: WordList = WordList::new(
    "TERMS PAYMENTTERM ZAHLUNGSTERMIN SYNC \
     METHOD CONDITION BEDINGUNG ZAHLUNGSART ZAHLUNGSZIEL ZAHLART PAYMENTREF PAYMENTID PAYMENTTYPE PAYEE PAYER \
     DISCOUNT SKONTO LIMIT DELIVER LIEFERSTATUS SHIP VERSAND MAIL PRINT DRUCK EXPORT DUNNING MAHN REMIND OVERDUE PASTDUE \
     UBERFALLIG INTEREST TAXSTATUS VATSTATUS CLEARINGACCOUNT SETTLEMENTACCOUNT",
);
/// Parts of headers under which a short code or a word says nothing of whether a row is owed.
static HARMLESS: WordList = WordList::new(
    "CREDITOR LIEFER SENT VIEWED ATTACH TAX VAT STEUER MWST COUNTRY LAND PAYS REGION CITY TOWN CANTON KANTON PROVINC \
     ADDRESS STREET NAME CONTACT CUSTOMER SUPPLIER VENDOR USER CLERK BEARBEITER SALES DEPARTMENT DEPT ABTEILUNG CENTRE \
     CENTER KOSTENSTELLE PROJE BRANCH LOCATION COMPANY LANGUAGE PRIORIT UNIT EINHEIT CURR ACCOUNT KONTO DUE FALLIG \
     PLANNED EXPECTED PAYMENTRUN PAYMENTDAYS CONTROL",
);
/// Whole headers of that kind.
static SHORT_HARMLESS: WordList = WordList::new("TERM REP BY INITIALS ORT KST UST IVA TVA BTW UOM");
/// Parts of a header that names a kind of document, or nothing at all. Under any other, digits count something.
static KINDS: WordList = WordList::new(
    "TYP TIPO BELEGART BUCHUNGSART KIND CODE KZ KENNZ FLAG INDICATOR SIGN KEY SCHLUSSEL FIELD FELD COLUMN SPALTE",
);
static CREDIT_CODES: WordList = WordList::new("CN CRN CM GS NC KG DG");
static CREDIT_WORDS: WordList =
    WordList::new("CREDITNOTE CREDITNOTES CREDITMEMO GUTSCHRIFT GUTSCHRIFTEN AVOIR CREDITNOTA DOBROPIS");
static DONE: WordList = WordList::new("YES Y TRUE X JA OUI DONE COMPLETE COMPLETED RECEIVED MADE ERFOLGT");
const BLANK: &str = "blank";
const ZERO: &str = "zero";
const STRUCK: &str = "struck through";
/// A column of codes has no more values, and none longer.
const MAX_CODES: usize = 4;
const MAX_CODE_CHARS: usize = 3;
/// Each row that waits has a copy of each question.
const MAX_QUESTIONS: usize = 3;

/// What a column's header, or all its cells together, show it to be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Column {
    Status,
    /// Such as `Paid`, `Cancelled` or `Clearing date`.
    Ended,
    /// Such as `Payments`, beside an amount that may be the whole invoice's.
    Payments,
    /// Such as `Balance`, beside such an amount.
    Balance,
    /// Such as `Open` or `Active`.
    Open,
    Codes,
    /// Such as `Due now`: a balance of which a blank cell says nothing.
    Part,
    /// It has the amount in only some rows, which may be those that are paid or those that are not.
    Amounts,
    /// It has a day in only some rows.
    Days,
    /// Like codes, but whole words.
    Labels,
    /// Only a cell that says so itself counts.
    Other,
    /// Such as `Delivery status`. Only a cell that speaks of a payment counts.
    OtherMatter,
}

/// What those columns say of a row.
pub(super) enum Marks {
    Open,
    NotOpen(Kind),
    CannotTell(Vec<Question>),
}

/// A column that says something of some row.
pub(super) struct MarkColumn {
    at: usize,
    column: Column,
    /// Its cells that do, with what is asked about them.
    asked: HashMap<String, String>,
    /// See [`Table::is_taken_off`].
    is_taken_off: bool,
}

impl Table<'_> {
    pub(super) fn find_marks(&self) -> Vec<MarkColumn> {
        let cells = |at| HashSet::from_iter(self.entries().map(|row| row.cells.get(at).unwrap_or_default()));
        let unread = self.unread_columns().filter(|&at| !self.currencies.has_units_in(at));
        let columns = Vec::from_iter(unread.map(|at| (at, self.column(at, &cells(at)))));
        let is_unknown = |column| matches!(column, Column::Other | Column::Codes | Column::Payments);
        let contents =
            self.contents(&Vec::from_iter(columns.iter().filter(|it| is_unknown(it.1)).map(|it| it.0)));
        let marks = columns.into_iter().map(|(at, column)| {
            let header = &self.header.cells[at];
            let column = match (column, contents.get(&at).copied().or_else(|| self.answered_contents(at))) {
                (Column::Other | Column::Codes, Some(Contents::Amounts)) => Column::Amounts,
                (Column::Other, Some(Contents::Days)) if !is_of_the_terms(header) => Column::Days,
                _ if HARMLESS.is_within(header) || SHORT_HARMLESS.has(header) || is_of_the_terms(header) => {
                    column
                }
                (Column::Other, Some(Contents::Labels)) => Column::Labels,
                (Column::Payments, Some(Contents::Labels)) if !cells(at).into_iter().any(has_digits) => {
                    Column::Labels
                }
                _ => column,
            };
            let asked = cells(at)
                .into_iter()
                .filter_map(|cell| column.asks_about(cell).map(|it| (cell.to_owned(), it)));
            let asked = HashMap::from_iter(asked);
            MarkColumn { at, column, is_taken_off: !asked.is_empty() && self.is_taken_off(at), asked }
        });
        marks.filter(|it| !it.asked.is_empty()).collect()
    }

    /// Once the firm has said that a column marks rows, it does so too on a day when all its cells are alike.
    fn answered_contents(&self, at: usize) -> Option<Contents> {
        let header = key(&self.asked_as(at));
        let answers =
            Vec::from_iter(self.reader.settings.meanings.iter().filter(|it| key(&it.0.column) == header));
        let has = |values: &[&str]| answers.iter().any(|it| values.contains(&&*it.0.value));
        if answers.iter().all(|(_, is_debt)| *is_debt) {
            None
        } else if has(&[BLANK, ZERO, Question::LESS]) {
            Some(Contents::Amounts)
        } else if has(&[Question::FILLED]) {
            Some(Contents::Days)
        } else {
            let is_unlisted =
                |(question, is_debt): &&(Question, bool)| !is_debt && says_ended(&question.value).is_none();
            answers.iter().any(is_unlisted).then_some(Contents::Labels)
        }
    }

    fn column(&self, at: usize, cells: &HashSet<&str>) -> Column {
        let header = &self.header.cells[at];
        let is_code = |cell: &&str| {
            let is_flag = NO.has(cell) || ["TRUE", "WAHR", "VRAI"].contains(&key(cell).as_str());
            let may_be_digits = || KINDS.is_within(header) || ["", "ART"].contains(&key(header).as_str());
            is_flag || (cell.chars().count() <= MAX_CODE_CHARS && (!has_digits(cell) || may_be_digits()))
        };
        // A table tool may number the rows.
        let counts_rows = || key(header).is_empty() && cells.len() == self.entries().count();
        let has_answers =
            || self.reader.settings.meanings.iter().any(|(it, _)| key(&it.column) == key(&self.asked_as(at)));
        let are_codes = || {
            (!self.layout.is_sign_known || self.layout.style == Style::List)
                && !(HARMLESS.is_within(header) || SHORT_HARMLESS.has(header))
                && cells.iter().all(|it| is_code(it) && !CODES.has_exactly(it))
                && (((2..=MAX_CODES).contains(&cells.len()) && !counts_rows())
                    || cells.iter().any(|it| CREDIT_CODES.has_exactly(it))
                    || has_answers())
        };
        let are_flags = || cells.iter().all(|it| !has_digits(it) || ["0", "1"].contains(it));
        let are_amounts = || {
            !["DAY", "TAGE", "DAT", "NOT", "FOREIGN"].iter().any(|it| key(header).contains(it))
                && key(header) != "DUE"
                && self.entries().any(|row| self.amount_in(row, at).is_ok())
        };
        let first_word = words(header).into_iter().next().unwrap_or_default();
        // `Balance 31-60` is one of several, and `Balance at 08.01.2027` is the whole.
        let is_an_age = key(&first_word) == "DUE" && !key(header).contains("AMOUNT");
        let is_dated = || !is_an_age && header.split_whitespace().any(is_date);
        let names_a_balance =
            || words(header).iter().any(|it| OPEN.has(it) && key(it) != "DUE") || LEFT.is_within(header);
        let may_be_lower = || {
            (!has_digits(header) || is_dated())
                && (!self.is_amount_open() || (!self.is_amount_net() && names_a_balance()))
        };
        // Unlike a running balance, or one of fees.
        let repeats_the_amounts = || {
            let compared = |row| {
                Some(self.cents_in(row, at)?.cmp(&self.cents_in(row, self.layout.columns[&Field::Amount])?))
            };
            self.entries().filter_map(compared).max().is_some_and(|it| it.is_eq())
        };
        let has_names = || cells.iter().any(|it| !words(it).is_empty() && !NO.has(it) && !DONE.has(it));
        let has_marks = || cells.iter().any(|it| DONE.has(it) || is_date(it));
        let is_past = is_of_the_last(header) && self.is_amount_open();
        // `Shipping paid` is of another matter, and `Amount paid less discount` is not.
        let speaks_of_paying = words(header).iter().any(|it| says_paid(it))
            && (says_paid(&first_word)
                || !(OTHER_MATTERS.is_within(&first_word) || OPEN.is_within(&first_word)));
        if key(header) == "PAIDTO" && has_names() && !has_marks() {
            Column::OtherMatter
        } else if speaks_of_paying && !is_past && !STATUSES.is_within(header)
            || key(header) == "PAYEE" && !has_names() && has_marks()
        {
            Column::Ended
        } else if OTHER_MATTERS.is_within(header) && !LEFT.is_within(header) {
            Column::OtherMatter
        } else if STATUSES.is_within(header) {
            Column::Status
        } else if is_of_the_terms(header) {
            Column::Other
        } else if ENDED.is_within(header) && !OPEN.is_within(header) && !is_past {
            Column::Ended
        } else if (OPEN.is_within(header) || LEFT.is_within(header)) && may_be_lower() && are_amounts() {
            if is_an_age || !repeats_the_amounts() { Column::Part } else { Column::Balance }
        } else if (OPEN.is_within(header) && !key(header).contains("DUE") || VALID.is_within(header))
            && are_flags()
        {
            Column::Open
        } else if are_codes() {
            Column::Codes
        } else if PAYMENTS.is_within(header) && !self.is_amount_net() && !is_past {
            let is_day_of_receipt = key(header).contains("RECEIVED")
                && !key(header).contains("PAY")
                && cells.iter().any(|it| is_date(it));
            if is_day_of_receipt || HARMLESS.is_within(header) { Column::Other } else { Column::Payments }
        } else {
            Column::Other
        }
    }

    /// Of the row at this place.
    pub(super) fn marks_of(&self, at: usize, side: Side) -> Marks {
        let row = &self.body[at];
        let mut questions = Vec::new();
        for (column, cell, question) in self.marks_over(at, side).chain(self.marks_in(row, side)) {
            let known = Meaning::of_status(cell).filter(|_| column == Column::Status);
            let kind = match self.reader.settings.meaning(&question).or(known) {
                Some(Meaning::Debt) => continue,
                Some(_) if CREDIT_CODES.has(cell) || CREDIT_WORDS.has(cell) => Kind::Credit,
                Some(_)
                    if column == Column::Codes
                        || (column == Column::Labels && says_ended(cell).is_none()) =>
                {
                    Kind::Excluded(Problem::NotAnInvoice(cell.to_owned()))
                }
                Some(_) => Kind::Excluded(Problem::NotApproved {
                    number: self.layout.cell(row, Field::Number).to_owned(),
                    status: format!("{}: {cell}", question.column),
                }),
                None => {
                    questions.extend((questions.len() < MAX_QUESTIONS).then_some(question));
                    continue;
                }
            };
            return Marks::NotOpen(kind);
        }
        if questions.is_empty() { Marks::Open } else { Marks::CannotTell(questions) }
    }

    /// The status or the mark by which a row is settled or void. A code may be a kind of document instead.
    pub(super) fn ending(&self, at: usize, side: Side) -> Option<String> {
        let row = &self.body[at];
        if self.has_ended(row, side) {
            return Some(self.layout.cell(row, Field::Status).to_owned());
        }
        let (_, _, mark) =
            self.marks_over(at, side).chain(self.marks_in(row, side)).find(|(column, cell, question)| {
                let known = Meaning::of_status(cell).filter(|_| *column == Column::Status);
                !(matches!(column, Column::Codes | Column::Labels)
                    || CREDIT_CODES.has(cell)
                    || CREDIT_WORDS.has(cell))
                    && self.reader.settings.meaning(question).or(known).is_some_and(|it| it != Meaning::Debt)
            })?;
        Some(format!("{}: {}", mark.column, mark.value))
    }

    /// By the status that is read.
    pub(super) fn has_ended(&self, row: &Row, side: Side) -> bool {
        let [header, status] = [self.header, row].map(|it| self.layout.cell(it, Field::Status));
        let meaning = self.reader.settings.meaning(&Question::new(side, header, status));
        meaning.or(Meaning::of_status(status)).is_some_and(|it| it != Meaning::Debt)
    }

    /// A sheet's name or a heading such as `Paid` is like a cell in each of its rows, and so is a line through one.
    fn marks_over(&self, at: usize, side: Side) -> impl Iterator<Item = (Column, &str, Question)> {
        let groups = self.outline.groups_from(self.outline.innermost[at]);
        let headings = groups.map(|group| ("heading", self.outline.groups[group].heading));
        let is_struck = [Field::Name, Field::Counterparty, Field::Number, Field::Amount]
            .iter()
            .any(|field| self.layout.columns.get(field).is_some_and(|it| self.body[at].is_struck_in(*it)));
        let struck = is_struck.then(|| (Column::Other, STRUCK, Question::new(side, "text", STRUCK)));
        let named = headings.chain([("sheet", self.sheet)]).filter_map(move |(place, text)| {
            let value = says_ended(text).filter(|_| !self.headings.is_contact(text))?;
            Some((Column::Other, text, Question::new(side, place, &value)))
        });
        named.chain(struck)
    }

    fn marks_in<'r>(&self, row: &'r Row, side: Side) -> impl Iterator<Item = (Column, &'r str, Question)> {
        let amount = move || self.cents_in(row, self.layout.columns[&Field::Amount]);
        let may_be_paid =
            |it: &&MarkColumn| matches!(it.column, Column::Ended | Column::Payments | Column::Amounts);
        let is_paid_in_part = LazyCell::new(move || {
            self.marks.iter().filter(may_be_paid).take(MAX_QUESTIONS).any(|it| self.adds_up(row, it.at))
        });
        self.marks.iter().filter_map(move |&MarkColumn { at, column, ref asked, is_taken_off }| {
            let cell = row.cells.get(at)?;
            let value = &**asked.get(cell)?;
            let is_less = || self.cents_in(row, at).is_some_and(|it| Some(it) < amount());
            let is_in_the_amount = match value {
                Question::FILLED if self.cents_in(row, at).is_none() => *is_paid_in_part,
                Question::FILLED => (is_taken_off && self.is_a_part(row, at)) || self.adds_up(row, at),
                Question::LESS if is_nothing(cell) => amount() == Some(0),
                Question::LESS => !is_less(),
                _ => false,
            };
            let is_a_part = column == Column::Amounts && value == Question::FILLED && is_less();
            let value = if is_a_part { Question::LESS } else { value };
            (!is_in_the_amount).then(|| (column, cell, Question::new(side, &self.asked_as(at), value)))
        })
    }

    /// Its header, unless that is blank or stands for another kind of question.
    fn asked_as(&self, at: usize) -> String {
        let header = &self.header.cells[at];
        match key(header) {
            name if name.is_empty() => format!("column {}", at + 1),
            name if [Question::NOTE, Question::DUE, Question::REPEATED].map(key).contains(&name) => {
                format!("column {header}")
            }
            _ => header.to_owned(),
        }
    }

    /// Whether payments have surely been taken off. `Amount due` may be what was due at first.
    pub(super) fn is_amount_net(&self) -> bool {
        let header = key(self.layout.cell(self.header, Field::Amount));
        self.layout.is_known_report || OPEN.is_within(&header.replace("DUE", ""))
    }

    /// Whether the amount's header speaks of what is open.
    pub(super) fn is_amount_open(&self) -> bool {
        self.layout.is_known_report || OPEN.is_within(self.layout.cell(self.header, Field::Amount))
    }

    /// Without its sign.
    pub(super) fn cents_in(&self, row: &Row, column: usize) -> Option<i128> {
        self.amount_in(row, column).ok().map(|it| i128::from(it.cents).abs())
    }
}

impl Column {
    /// The value under which a cell is asked about, unless it leaves its row open.
    fn asks_about(self, cell: &str) -> Option<String> {
        let says_open = || Meaning::of_status(cell) == Some(Meaning::Debt);
        match self {
            Self::Status => (!says_open() && !OPEN.has(cell) && !VALID.has(cell)).then(|| cell.to_owned()),
            Self::Ended | Self::Payments if is_nothing(cell) || says_open() => None,
            Self::Ended | Self::Payments if has_digits(cell) && !["1", "-1"].contains(&cell) => {
                Some(Question::FILLED.to_owned())
            }
            Self::Amounts if is_nothing(cell) => Some(if cell.is_empty() { BLANK } else { ZERO }.to_owned()),
            Self::Amounts | Self::Days if has_digits(cell) && !is_nothing(cell) => {
                Some(Question::FILLED.to_owned())
            }
            Self::Labels if is_label(cell) && !says_debt(cell) => says_ended(cell).or(Some(cell.to_owned())),
            Self::Amounts | Self::Days | Self::Labels => says_ended(cell),
            Self::Payments if DONE.has(cell) => Some(cell.to_owned()),
            Self::Ended | Self::Codes => (!cell.is_empty()).then(|| cell.to_owned()),
            Self::Balance if cell.is_empty() => Some(BLANK.to_owned()),
            Self::Part if !has_digits(cell) && cell != "-" => says_ended(cell),
            Self::Balance | Self::Part if has_digits(cell) || is_nothing(cell) => {
                Some(Question::LESS.to_owned())
            }
            Self::Open if NO.has(cell) || cell == "0" => Some(cell.to_owned()),
            Self::OtherMatter => says_ended(cell).filter(|it| words(it).iter().any(|word| says_paid(word))),
            Self::Open | Self::Balance | Self::Part | Self::Payments | Self::Other => says_ended(cell),
        }
    }
}

/// Whether all of a header names something that an unpaid invoice has too: how or when to pay it, or its tax.
fn is_of_the_terms(header: &str) -> bool {
    static PAYING: WordList =
        WordList::new("PAYMENT ZAHLUNG PAIEMENT REGLEMENT PAGAMENTO PAGO BETALING PLACANJA");
    static TERMS: WordList = WordList::new(
        "MODE MODALITE MODALITA MOYEN FORMA METODO WEISE WIJZE NACIN FRIST DELAI PLAZO TERMINI TERMIJN \
         REFERENZ REFERENCE KENMERK IBAN",
    );
    static CREDIT: WordList = WordList::new("CREDIT");
    static SPANS: WordList = WordList::new("DAYS PERIOD");
    static TAXES: WordList = WordList::new("VAT TAX TVA");
    static LINKS: WordList = WordList::new("S DE DI OF SDE");
    let header = key(header);
    let without = |text: &str, list: &WordList| {
        Vec::from_iter(list.iter().filter(|it| text.contains(it)).map(|it| text.replacen(it, "", 1)))
    };
    [(&PAYING, &TERMS), (&CREDIT, &SPANS), (&OPEN, &TAXES)].into_iter().any(|(one, other)| {
        let mut rests = without(&header, one).into_iter().flat_map(|rest| without(&rest, other));
        rests.any(|rest| rest.is_empty() || LINKS.has_exactly(&rest))
    })
}

/// Such as `Last paid on`.
fn is_of_the_last(header: &str) -> bool {
    ["LAST", "LETZTE"].iter().any(|it| key(header).starts_with(it))
}
