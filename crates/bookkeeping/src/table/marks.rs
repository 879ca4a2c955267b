//! Columns that the firm has not chosen, and that may say that a row is not open: flags, further statuses, days of
//! payment, paid amounts and codes.
//!
//! Only a status that is understood is obeyed. About anything else the firm is asked, and an answer
//! that a value marks no debt is obeyed under any header.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};

use gridlock_book::Side;
use jiff::civil::Date;

use super::cells::{NO, has_cents, has_digits, is_nothing};
use super::contents::{Contents, is_label, says_debt};
use super::headers::{
    ENDED, EVENTS, OPEN, TO_PAY, TYPES, is_of_another_matter, is_of_how_to_pay, is_of_means,
    is_of_particulars, is_of_terms, is_only, may_be_of_statuses,
};
use super::layout::{Style, is_date};
use super::lowering::SIDES;
use super::means::{give_credit, is_paid_later};
use super::{Row, Table};
use crate::meaning::{DEBITS, MEANS, Meaning, is_negation, says_ended, says_ended_or_how_paid, says_paid};
use crate::money::{CODES, without_side};
use crate::record::Kind;
use crate::settings::key;
use crate::terms::due_by;
use crate::words::{WordList, is_same_name, words};
use crate::{Field, Problem, Question};

/// Parts of a header under which a figure may be a payment.
static PAYMENTS: WordList = WordList::new(
    "PAYMENT RECEIVED APPLIED ALLOCATED CREDIT ZAHLUNG ZAHLDATUM PAIEMENT PAYE PAGAMENT PAGO BETALING",
);
/// Parts of a header under which a figure is kept back from the amount.
static WITHHELD: WordList =
    WordList::new("WITHHOLD WITHHELD RETENTION RETAINAGE RITENUT RETENCION RETENUE EINBEHALT QUELLENSTEUER");
static REMARKS: WordList = WordList::new(
    "NOTE NOTIZ COMMENT KOMMENTAR REMARK BEMERKUNG ANMERKUNG COMMENTAIRE REMARQUE OBSERVACION OPMERKING UWAGI",
);
static VALID: WordList = WordList::new("ACTIVE AKTIV VALID APPROVED POSTED GEBUCHT FREIGEGEBEN");
/// Words in a header under which digits may be a code, as they may under a type's. Elsewhere they count something.
static FLAGS: WordList = WordList::new("CODE KZ KENNZ FLAG INDICATOR KEY SCHLUSSEL FIELD FELD COLUMN SPALTE");
static NO_BALANCES: WordList = WordList::new("DAY TAGE DAT NOT FOREIGN");
pub(super) static CREDIT_NAMES: WordList = WordList::new(
    "CREDITNOTE CREDITNOTES CREDITMEMO GUTSCHRIFT GUTSCHRIFTEN AVOIR CREDITNOTA NOTADICREDITO NOTADECREDITO DOBROPIS",
);
pub(super) static CREDIT_CODES: WordList = WordList::new("CN CRN CM GS NC KG DG");
static DONE: WordList =
    WordList::new("YES Y TRUE X JA OUI SI WAHR VRAI DONE COMPLETE COMPLETED RECEIVED MADE ERFOLGT");
const ZERO: &str = "zero";
const STRUCK: &str = "struck through";
/// A column of codes has no more values, and none longer.
const MAX_CODES: usize = 4;
pub(super) const MAX_CODE_CHARS: usize = 3;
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
    /// Of an account, as `S` and `H` are. They may also stand beside the amount.
    Sides,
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
    /// Likewise, whatever else it holds: `Payment reference`.
    Terms,
    /// Such as `Payment method`. Whatever is not understood may be a payment on buying.
    Means,
    /// Likewise `Payment terms`.
    Conditions,
    /// Such as `Notes`, before the firm has said that nothing there marks a row.
    Remarks,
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
        let mut columns = Vec::from_iter(unread.map(|at| (at, self.column(at, &cells(at)))));
        columns.extend(self.sides.filter(|&at| self.layout.is_read(at)).map(|at| (at, Column::Sides)));
        let is_unknown = |column| matches!(column, Column::Other | Column::Codes | Column::Payments);
        let contents =
            self.contents(&Vec::from_iter(columns.iter().filter(|it| is_unknown(it.1)).map(|it| it.0)));
        let marks = columns.into_iter().map(|(at, column)| {
            let answered = self.answers.marks_under(&self.asked_as(at));
            let column = match (column, contents.get(&at).copied().or_else(|| contents_by(&answered))) {
                (
                    Column::Other | Column::Terms | Column::OtherMatter | Column::Codes,
                    Some(Contents::Amounts),
                ) => Column::Amounts,
                (Column::Other | Column::Terms | Column::OtherMatter, Some(Contents::Days)) => Column::Days,
                (Column::Other, Some(Contents::Labels)) => Column::Labels,
                (Column::Payments, Some(Contents::Labels)) if !cells(at).into_iter().any(has_digits) => {
                    Column::Labels
                }
                (Column::Other, _) if self.has_unasked_remarks(at, &cells(at)) => Column::Remarks,
                _ => column,
            };
            let is_answered = |cell: &str| answered.iter().any(|it| it.eq_ignore_ascii_case(cell));
            let asked = cells(at).into_iter().filter_map(|cell| {
                let value = if is_answered(cell) { Some(cell.to_owned()) } else { column.asks_about(cell) };
                Some((cell.to_owned(), value?))
            });
            let asked = HashMap::from_iter(asked);
            MarkColumn { at, column, is_taken_off: !asked.is_empty() && self.is_taken_off(at), asked }
        });
        marks.filter(|it| !it.asked.is_empty()).collect()
    }

    /// Whether it has a person's notes on only some rows, and the firm has not said of any that it marks nothing.
    fn has_unasked_remarks(&self, at: usize, cells: &HashSet<&str>) -> bool {
        let header = &self.header.cells[at];
        is_only(header, &REMARKS, &[])
            && cells.contains("")
            && !self.answers.has_only_debts_under(&self.asked_as(at))
    }

    /// The amount's column if it says on which side of an account a row stands, or else one that says only that.
    pub(super) fn find_sides(&self) -> Option<usize> {
        let has_sides = |&at: &usize| {
            let cells = || self.entries().filter_map(|row| row.cells.get(at)).filter(|it| !it.is_empty());
            let header = &self.header.cells[at];
            // One letter in all rows may mean anything.
            let is_shown = |side: &&str| side.len() > 1 || cells().any(|it| key(it) == *side);
            let fits =
                |pair: &[&str; 2]| cells().all(|it| pair.contains(&&*key(it))) && pair.iter().all(is_shown);
            cells().next().is_some()
                && (SIDES.iter().any(fits) || (names_both_sides(header) && !cells().any(has_digits)))
                && !is_of_another_matter(header)
                && !is_of_how_to_pay(header)
        };
        let is_marked =
            self.entries().any(|row| !without_side(self.layout.cell(row, Field::Amount)).1.is_empty());
        is_marked
            .then_some(self.layout.columns[&Field::Amount])
            .or_else(|| self.unread_columns().find(has_sides))
    }

    fn column(&self, at: usize, cells: &HashSet<&str>) -> Column {
        let header = &self.header.cells[at];
        let is_code = |cell: &&str| {
            let is_flag = NO.has(cell) || ["TRUE", "WAHR", "VRAI"].contains(&key(cell).as_str());
            let may_be_digits = || {
                TYPES.is_in(header)
                    || FLAGS.is_in(header)
                    || names_both_sides(header)
                    || key(header).is_empty()
            };
            is_flag || (cell.chars().count() <= MAX_CODE_CHARS && (!has_digits(cell) || may_be_digits()))
        };
        // A table tool may number the rows.
        let counts_rows = || key(header).is_empty() && cells.len() == self.entries().count();
        let are_codes = || {
            (!self.layout.is_sign_known || self.layout.style == Style::List)
                && !is_of_particulars(header)
                && cells.iter().all(|it| is_code(it) && !CODES.has_exactly(it))
                && (((2..=MAX_CODES).contains(&cells.len()) && !counts_rows())
                    || cells.iter().any(|it| CREDIT_CODES.has_exactly(it))
                    || !self.answers.marks_under(&self.asked_as(at)).is_empty())
        };
        let are_flags = || {
            let is_flag = |cell: &&str| NO.has(cell) || *cell == "0" || is_yes(cell);
            cells.iter().any(is_flag) && cells.iter().all(|it| is_flag(it) || !has_digits(it))
        };
        let are_amounts = || {
            !NO_BALANCES.is_in(header)
                && key(header) != "DUE"
                && !cells.contains("+")
                && self.entries().any(|row| self.amount_in(row, at).is_ok())
        };
        let first_word = words(header).into_iter().next().unwrap_or_default();
        // `Balance 31-60` is one of several, and `Balance at 08.01.2027` is the whole.
        let is_an_age = key(&first_word) == "DUE" && !key(header).contains("AMOUNT");
        let is_dated = || !is_an_age && header.split_whitespace().any(is_date);
        let is_of_a_rest = OPEN.is_in(header) || TO_PAY.is_in(header);
        let names_a_balance = || OPEN.is_in(header) || !key(header).contains("DUE");
        let may_be_lower = || {
            (!has_digits(header) || is_dated())
                && (!self.is_amount_open || (!self.is_amount_net && names_a_balance()))
        };
        // Unlike a running balance, or one of fees.
        let repeats_the_amounts = || {
            let compared = |row| {
                Some(self.cents_in(row, at)?.cmp(&self.cents_in(row, self.layout.columns[&Field::Amount])?))
            };
            self.entries().filter_map(compared).max().is_some_and(|it| it.is_eq())
        };
        // Such as `Paid to`.
        let is_the_firms = |row: &Row| {
            let (cell, name) = (row.cells.get(at).unwrap_or_default(), self.layout.cell(row, Field::Name));
            cell.is_empty() || is_same_name(cell, name)
        };
        // Such as `Last paid on`.
        let is_past = ["LAST", "LETZTE"].contains(&&*key(&first_word)) && self.is_amount_open;
        let has_ended = (ENDED.is_in(header) && !is_only(header, &OPEN, &[]))
            || words(header).iter().any(|it| says_paid(it))
            || is_only(header, &MEANS, &[]);
        if self.sides == Some(at) {
            Column::Sides
        } else if header == Question::MEANS || DEBITS.is_in(header) {
            // Our own column, or one of direct debits, only keeps a bill out of payment runs.
            Column::Terms
        } else if is_of_means(header) {
            Column::Means
        } else if is_of_terms(header) {
            Column::Conditions
        } else if is_of_another_matter(header) {
            Column::OtherMatter
        } else if is_of_how_to_pay(header)
            || (cells.iter().any(|it| !it.is_empty()) && self.entries().all(is_the_firms))
        {
            Column::Terms
        } else if WITHHELD.is_in(header) && self.entries().any(|row| self.amount_in(row, at).is_ok()) {
            Column::Payments
        } else if may_be_of_statuses(header) {
            Column::Status
        } else if has_ended && !is_past {
            Column::Ended
        } else if is_of_a_rest && may_be_lower() && are_amounts() {
            if is_an_age || !repeats_the_amounts() { Column::Part } else { Column::Balance }
        } else if (OPEN.is_in(header) || VALID.is_in(header)) && are_flags() {
            Column::Open
        } else if are_codes() {
            Column::Codes
        } else if PAYMENTS.is_in(header) && !self.is_amount_net && !is_past {
            let is_day_of_receipt = is_only(header, &EVENTS, &[]) && cells.iter().any(|it| is_date(it));
            if is_day_of_receipt || is_of_particulars(header) { Column::Other } else { Column::Payments }
        } else {
            Column::Other
        }
    }

    /// Of the row at this place.
    pub(super) fn marks_of(&self, at: usize, side: Side) -> Marks {
        let row = &self.body[at];
        let mut questions = Vec::new();
        for (column, cell, question) in self.marks_over(at, side).chain(self.marks_in(row, side)) {
            let known = self.known_status(cell).filter(|_| column == Column::Status);
            let status = format!("{}: {cell}", question.column);
            let credit = Some(question.value.clone()).filter(|it| names_a_credit(it));
            let kind = match self.answers.ask(question, known) {
                Ok(Meaning::Debt) => continue,
                Ok(_) if column == Column::Sides || names_a_credit(cell) => Kind::Credit,
                Ok(_)
                    if column == Column::Codes
                        || (column == Column::Labels && says_ended(cell).is_none()) =>
                {
                    Kind::Excluded(Problem::NotAnInvoice(cell.to_owned()))
                }
                // A text that only speaks of a credit note may be a bill's, so that is a guess.
                Ok(_) => Kind::Excluded(credit.map_or_else(
                    || Problem::NotApproved {
                        number: self.layout.cell(row, Field::Number).to_owned(),
                        status,
                    },
                    Problem::NotAnInvoice,
                )),
                Err(question) => {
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
                !(matches!(column, Column::Sides | Column::Codes | Column::Labels) || names_a_credit(cell))
                    && self.answers.meaning(question, known).is_some_and(|it| it != Meaning::Debt)
            })?;
        Some(format!("{}: {}", mark.column, mark.value))
    }

    /// Its cells in all columns of statuses by which it is no debt.
    pub(super) fn ending_statuses<'r>(&self, row: &'r Row, side: Side) -> impl Iterator<Item = &'r str> {
        let unchosen = self.marks_in(row, side).filter_map(|(column, cell, question)| {
            let meaning = self.answers.meaning(&question, Meaning::of_status(cell));
            (column == Column::Status && meaning.is_some_and(|it| it != Meaning::Debt)).then_some(cell)
        });
        unchosen.chain(self.has_ended(row, side).then(|| self.layout.cell(row, Field::Status)))
    }

    /// By the status that is read.
    pub(super) fn has_ended(&self, row: &Row, side: Side) -> bool {
        let [header, status] = [self.header, row].map(|it| self.layout.cell(it, Field::Status));
        let meaning =
            || self.answers.meaning(&Question::new(side, header, status), Meaning::of_status(status));
        !header.is_empty() && meaning().is_some_and(|it| it != Meaning::Debt)
    }

    /// `Partially paid` leaves open how much is owed, unless the amount says so.
    pub(super) fn known_status(&self, status: &str) -> Option<Meaning> {
        let is_net = self.is_amount_open || self.layout.is_sign_known;
        Meaning::of_status(status).filter(|_| is_net || !Meaning::is_paid_in_part(status))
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
            name if [
                Question::NOTE,
                Question::DUE,
                Question::REPEATED,
                Question::MARKS,
                Question::SERIES,
                Question::MEANS,
            ]
            .map(key)
            .contains(&name) =>
            {
                format!("column {header}")
            }
            _ => header.to_owned(),
        }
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
            Self::Status if has_digits(cell) && has_cents(cell) && words(cell).is_empty() => {
                Some(Question::FILLED.to_owned())
            }
            Self::Status => (!cell.is_empty() && !VALID.has(cell)).then(|| cell.to_owned()),
            Self::Sides => Some(side_in(cell).to_owned()).filter(|it| !it.is_empty()),
            Self::Ended | Self::Payments if is_nothing(cell) || says_open() => None,
            Self::Ended | Self::Payments if has_digits(cell) && !["1", "-1"].contains(&cell) => {
                Some(Question::FILLED.to_owned())
            }
            Self::Amounts if is_nothing(cell) => {
                Some(if cell.is_empty() { Question::BLANK } else { ZERO }.to_owned())
            }
            Self::Amounts | Self::Days if has_digits(cell) && !is_nothing(cell) => {
                Some(Question::FILLED.to_owned())
            }
            Self::Labels if is_label(cell) && !says_debt(cell) => says_ended(cell).or(Some(cell.to_owned())),
            Self::Amounts | Self::Days | Self::Labels => says_ended_or_how_paid(cell),
            Self::Payments if DONE.has(cell) => Some(cell.to_owned()),
            Self::Ended | Self::Codes => (!cell.is_empty()).then(|| cell.to_owned()),
            Self::Balance if cell.is_empty() => Some(Question::BLANK.to_owned()),
            Self::Part if !has_digits(cell) && cell != "-" => says_ended(cell),
            Self::Balance | Self::Part if has_digits(cell) || is_nothing(cell) => {
                Some(Question::LESS.to_owned())
            }
            Self::Open if !is_yes(cell) && !says_open() => Some(cell.to_owned()),
            Self::OtherMatter => says_ended(cell).filter(|it| words(it).iter().any(|word| says_paid(word))),
            Self::Terms => says_ended(cell),
            Self::Means => says_ended(cell).or_else(|| (!is_paid_later(cell)).then(|| cell.to_owned())),
            Self::Conditions => says_ended(cell).or_else(|| (!give_credit(cell)).then(|| cell.to_owned())),
            Self::Remarks => says_ended_or_how_paid(cell)
                .or_else(|| is_an_unknown_remark(cell).then(|| words(cell).join(" "))),
            Self::Open | Self::Balance | Self::Part | Self::Payments | Self::Other => {
                says_ended_or_how_paid(cell)
            }
        }
    }
}

/// Unlike a reference, a status of an open bill, terms, its delivery, or what is said to be not so or not yet.
fn is_an_unknown_remark(cell: &str) -> bool {
    let words = words(cell);
    let is_a_reference = words.len() < 2 && (words.is_empty() || has_digits(cell));
    !(is_a_reference
        || is_nothing(cell)
        || says_debt(cell)
        || words.iter().any(|it| is_negation(it) || EVENTS.has(it)))
        && due_by(cell, Date::ZERO).is_none()
}

fn is_yes(cell: &str) -> bool {
    DONE.has(cell) || ["1", "-1", "✓"].contains(&cell)
}

/// As `S/H Saldo` does.
fn names_both_sides(header: &str) -> bool {
    let words = Vec::from_iter(header.split(|c: char| !c.is_alphabetic()).map(key));
    SIDES.iter().any(|pair| pair.iter().all(|side| words.iter().any(|it| it == side)))
}

pub(super) fn names_a_credit(cell: &str) -> bool {
    CREDIT_CODES.has(cell) || CREDIT_NAMES.has(cell)
}

/// Of a cell in a column of [sides](Table::find_sides).
pub(super) fn side_in(cell: &str) -> &str {
    if has_digits(cell) { without_side(cell).1 } else { cell }
}

/// Once the firm has said that these values mark rows, their column does so too on a day when all its cells are alike.
fn contents_by(marks: &[&str]) -> Option<Contents> {
    if marks.iter().any(|it| [Question::BLANK, ZERO, Question::LESS].contains(it)) {
        Some(Contents::Amounts)
    } else if marks.contains(&Question::FILLED) {
        Some(Contents::Days)
    } else {
        marks
            .iter()
            .any(|it| says_ended_or_how_paid(&format!("{it} 1")).is_none())
            .then_some(Contents::Labels)
    }
}
