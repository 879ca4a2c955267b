//! From a row of a table to a record.

use gridlock_book::Side;
use jiff::civil::Date;

use super::currency::Priced;
use super::marks::Marks;
use super::{Entry, Row, Table};
use crate::date::{is_ambiguous, parse_date, parse_day_number};
use crate::meaning::{MAY_BE_PAID, Meaning};
use crate::money::{Amount, AmountError, parse_amount, without_side};
use crate::number::{as_whole_number, is_damaged, run_named};
use crate::record::{Kind, Parties, Party, Record};
use crate::settings::key;
use crate::workbook::UNCALCULATED;
use crate::{DateOrder, DecimalMark, Field, Problem, Question};

impl Table<'_> {
    /// Of the row at this place. `part` is the last heading that names a side.
    pub(super) fn entry(
        &self,
        at: usize,
        part: &str,
        notes: &mut Vec<(usize, Problem)>,
    ) -> Result<Entry, Problem> {
        let row = &self.body[at];
        let cell = |field| self.layout.cell(row, field);
        self.check_width(row)?;
        if let Some(&field) = self.layout.columns.keys().find(|&&field| cell(field) == UNCALCULATED) {
            return Err(Problem::Uncalculated(self.layout.cell(self.header, field).to_owned()));
        }
        let on_other_side = self.on_other_side(row);
        let own_cents = || self.amount_in(row, self.layout.columns[&Field::Amount]).map(|it| it.cents);
        let cents = on_other_side.map_or_else(own_cents, Ok)?;
        let number = cell(Field::Number).to_owned();
        // A spreadsheet makes 2026.10 into 2026.1, 2026-11 into a date, and may show 42 as RE-42.
        let is_converted =
            row.number_in(self.layout.columns[&Field::Number]).is_some() && number.contains(['.', '-', ' ']);
        let mut damage =
            (is_converted || is_damaged(&number)).then(|| Problem::DamagedNumber(number.clone()));
        if is_damaged(cell(Field::Counterparty)) {
            return Err(Problem::DamagedId(cell(Field::Counterparty).to_owned()));
        }
        let name = match cell(Field::Counterparty) {
            _ if !self.layout.names_contacts() => self.headings.contact_over(at),
            "" => self.headings.contact_named(at, cell(Field::Name)),
            _ => cell(Field::Name).to_owned(),
        };
        let other = Party { name, id: as_whole_number(cell(Field::Counterparty)).into_owned() };
        let says_what_is_booked = cents == 0 && run_named(&number).is_some();
        let side = if says_what_is_booked { Side::Payable } else { self.side_of(row)? };
        let mut priced = match on_other_side {
            Some(cents) => Priced { cents, currency: cell(Field::Currency).to_owned(), doubts: Vec::new() },
            None => self.price(at, side, &number)?,
        };

        // Nobody is asked about a row on which nothing is open.
        let kind = if priced.cents == 0 {
            Kind::Invoice
        } else if on_other_side.is_some() {
            Kind::Credit
        } else {
            self.kind_of(at, side, &mut priced.doubts)
        };
        let is_debt = priced.cents != 0 && kind == Kind::Invoice;
        let is_undecided = matches!(kind, Kind::Excluded(Problem::UnknownMeaning(_)));
        if is_debt {
            self.check_side(row, part, side)?;
        }
        let mut date = |field| match self.date(row, field, notes) {
            Err(question @ Problem::UnknownDateOrder(_)) => {
                if !priced.doubts.iter().any(|it| matches!(it, Problem::UnknownDateOrder(_))) {
                    priced.doubts.push(question);
                }
                None
            }
            Err(_) if is_undecided => None,
            Err(problem) => {
                damage.get_or_insert(problem);
                None
            }
            Ok(date) => date,
        };
        let [issued, due] =
            if is_debt || is_undecided { [date(Field::Issued), date(Field::Due)] } else { [None; 2] };
        if (is_debt || is_undecided) && side == Side::Payable {
            priced.doubts.extend(self.dues.question.clone().map(Problem::UnknownDates));
        }
        let record = Record {
            line: row.line,
            kind,
            parties: Parties::Ledger { side, other },
            number,
            ledger_id: as_whole_number(cell(Field::LedgerId)).into_owned(),
            amount_cents: priced.cents,
            currency: priced.currency,
            doubts: priced.doubts,
            issued,
            due,
            amends: Vec::new(),
            follows: Vec::new(),
            prepaid_cents: 0,
            unexplained: None,
            way: self.way_of(row),
            may_be_paid: key(cell(Field::Status)) == MAY_BE_PAID,
            is_guessed: false,
        };
        Ok(Entry { at, record, damage })
    }

    /// A workbook's numbers have a point, whatever its texts have.
    pub(super) fn amount_in(&self, row: &Row, column: usize) -> Result<Amount, Problem> {
        let text = row.cells.get(column).unwrap_or_default();
        let number_in = row.number_in(column);
        let figure = if column == self.layout.columns[&Field::Amount] { without_side(text).0 } else { text };
        match parse_amount(figure, number_in.map(|_| DecimalMark::Point).or(self.decimal_mark)) {
            // The row that says what is booked needs none.
            _ if text.is_empty() && run_named(self.layout.cell(row, Field::Number)).is_some() => {
                Ok(Amount { cents: 0, currency: String::new() })
            }
            _ if text.is_empty() => Err(Problem::Missing("amount")),
            Ok(amount) => Ok(Amount { currency: number_in.map_or(amount.currency, str::to_owned), ..amount }),
            Err(AmountError::Unreadable) => Err(Problem::BadAmount(text.to_owned())),
            Err(AmountError::Ambiguous) => Err(Problem::AmbiguousAmount(text.to_owned())),
        }
    }

    /// A comma outside quotation marks moves all later cells. Some programs end every row with one more, though.
    fn check_width(&self, row: &Row) -> Result<(), Problem> {
        let (found, expected) = (row.cells.len(), self.header.cells.len());
        let ends_as_all_do =
            self.common_width == Some(found) && row.cells.iter().skip(expected).all(str::is_empty);
        if row.has_open_quote {
            return Err(Problem::OpenQuote);
        } else if found < expected || (found > expected && !ends_as_all_do) {
            return Err(Problem::WrongWidth { found, expected });
        }
        let amount = self.layout.cell(row, Field::Amount);
        let next = row.cells.get(self.layout.columns[&Field::Amount] + 1).unwrap_or_default();
        let joined = format!("{amount},{next}");
        let is_one_amount = |mark| parse_amount(&joined, Some(mark)).is_ok();
        let is_split = if found > expected {
            is_one_amount(DecimalMark::Point) || is_one_amount(DecimalMark::Comma)
        } else {
            next.contains('.') && is_one_amount(DecimalMark::Point)
        };
        let may_be_split = self.splits_at_commas && next.starts_with(|c: char| c.is_ascii_digit());
        // Nothing is open on a row with 0, whatever follows.
        if may_be_split && is_split && amount != "0" { Err(Problem::SplitAmount(joined)) } else { Ok(()) }
    }

    /// Text without a digit, such as `On receipt`, is no date and gets a note.
    fn date(
        &self,
        row: &Row,
        field: Field,
        notes: &mut Vec<(usize, Problem)>,
    ) -> Result<Option<Date>, Problem> {
        let text = self.layout.cell(row, field);
        if !text.contains(char::is_numeric) {
            notes.extend((!text.is_empty()).then(|| (row.line, Problem::BadDate(text.to_owned()))));
            return Ok(None);
        }
        if field == Field::Due
            && self.dues.confirmed.is_some()
            && let Some(date) = parse_day_number(text)
        {
            return Ok(Some(date));
        }
        let unreadable = || Problem::UnreadableDate(text.to_owned());
        let unknown = || Problem::UnknownDateOrder(text.to_owned());
        let order = match self.date_orders[..] {
            _ if self.may_have_years_first => {
                self.layout.date_order.or(self.reader.settings.date_order).ok_or_else(unknown)?
            }
            [proven] => proven,
            _ if !is_ambiguous(text) => {
                let date = parse_date(text, DateOrder::DayFirst).or(parse_date(text, DateOrder::MonthFirst));
                return date.map(Some).ok_or_else(unreadable);
            }
            // Where dates have full stops, the day is first.
            [] => (self.layout.date_order)
                .or(text.split(' ').next().is_some_and(|it| it.contains('.')).then_some(DateOrder::DayFirst))
                .or(self.reader.settings.date_order)
                .ok_or_else(unknown)?,
            _ => return Err(unreadable()),
        };
        parse_date(text, order).map(Some).ok_or_else(unreadable)
    }

    /// A row is an invoice only if none of its cells leaves a doubt.
    fn kind_of(&self, at: usize, side: Side, doubts: &mut Vec<Problem>) -> Kind {
        let row = &self.body[at];
        let kind = self.kind_by_type_and_status(row, side, doubts);
        if !matches!(kind, Kind::Invoice | Kind::Excluded(Problem::UnknownMeaning(_))) {
            return kind;
        }
        // A credit counts whatever marks it, since it can only lower what is offered.
        let is_negative =
            self.amount_in(row, self.layout.columns[&Field::Amount]).is_ok_and(|it| it.cents < 0);
        match self.marks_of(at, side) {
            _ if is_negative && !self.are_debts_negative(side) => kind,
            Marks::Open => kind,
            Marks::NotOpen(kind) => kind,
            Marks::CannotTell(questions) => {
                doubts.extend(questions.into_iter().map(Problem::UnknownMeaning));
                kind
            }
        }
    }

    /// By the firm's answer for this header, beside whichever others: those change when it names one more column.
    pub(super) fn are_debts_negative(&self, side: Side) -> bool {
        let amount = self.layout.cell(self.header, Field::Amount);
        self.reader.settings.meanings.iter().any(|(answered, is_debt)| {
            *is_debt
                && key(&answered.column).starts_with(&key(amount))
                && answered.is_same_as(&Question::new(side, &answered.column, Question::NEGATIVE))
        })
    }

    fn kind_by_type_and_status(&self, row: &Row, side: Side, doubts: &mut Vec<Problem>) -> Kind {
        let cell = |field| self.layout.cell(row, field).to_owned();
        let meaning = |field, known: &dyn Fn(&str) -> Option<Meaning>| {
            if !self.layout.columns.contains_key(&field) {
                return Ok(Meaning::Debt);
            }
            let question =
                Question::new(side, self.layout.cell(self.header, field), self.layout.cell(row, field));
            // Among payables, a credit in such a column is a debt.
            let is_side_of_account = ["DEBITCREDIT", "DRCR", "DC"].contains(&key(&question.column).as_str());
            let known = known(&question.value).filter(|_| !is_side_of_account);
            self.answers.ask(question, known)
        };
        match (meaning(Field::Type, &Meaning::of_type), meaning(Field::Status, &|it| self.known_status(it))) {
            (Ok(Meaning::Debt), Ok(Meaning::Debt)) => Kind::Invoice,
            (Ok(Meaning::Credit), _) => Kind::Credit,
            (Ok(Meaning::NoDebt), _) => Kind::Excluded(Problem::NotAnInvoice(cell(Field::Type))),
            (_, Ok(Meaning::Credit | Meaning::NoDebt)) => Kind::Excluded(Problem::NotApproved {
                number: cell(Field::Number),
                status: cell(Field::Status),
            }),
            (Err(question), status) => {
                doubts.extend(status.err().map(Problem::UnknownMeaning));
                Kind::Excluded(Problem::UnknownMeaning(question))
            }
            (_, Err(question)) => Kind::Excluded(Problem::UnknownMeaning(question)),
        }
    }

    /// Makes one side's debts positive. Some ledgers write what the firm owes as negative, and a refund as
    /// positive. So in an unknown format one negative invoice puts all of them in doubt. Says whether the signs were turned.
    pub(super) fn read_signs(&self, side: Side, entries: &mut [Entry]) -> bool {
        if self.layout.is_sign_known {
            return false;
        }
        let amount = self.layout.cell(self.header, Field::Amount);
        let mut question = Question::new(side, amount, Question::NEGATIVE);
        // An answer is kept under the header, so layouts that share one are told apart by their others.
        let headers = self.reader.settings.mappings.iter().filter_map(|it| it.columns.get(&Field::Amount));
        if headers.filter(|header| key(header) == key(amount)).count() > 1 {
            let others = self.layout.columns.keys().filter(|&&field| field != Field::Amount);
            let others = Vec::from_iter(others.map(|&field| self.layout.cell(self.header, field)));
            question.column = format!("{amount} beside {}", others.join(", "));
        }
        let is_on_side = |it: &&mut Record| {
            it.amount_cents != 0 && matches!(it.parties, Parties::Ledger { side: own, .. } if own == side)
        };
        let records = Vec::from_iter(entries.iter_mut().map(|it| &mut it.record).filter(is_on_side));
        // Payables that are all refunds show no negative amount, but Odoo's header gives them away.
        let is_signed = side == Side::Payable && key(amount).contains("SIGNED");
        let has_negative = records.iter().any(|it| it.kind == Kind::Invoice && it.amount_cents < 0);
        let are_negative = self.are_debts_negative(side);
        let is_in_doubt = is_signed || are_negative || has_negative;
        let answer = self.reader.settings.meaning(&question);
        let is_turned = answer.map_or(are_negative, |it| it == Meaning::Debt);
        for record in records {
            let doubt = || Problem::UnknownMeaning(question.clone());
            match &record.kind {
                _ if answer.is_some() => {}
                Kind::Invoice if is_in_doubt => record.kind = Kind::Excluded(doubt()),
                // It will be asked if the row turns out to be an invoice, so it is asked now.
                Kind::Excluded(Problem::UnknownMeaning(_)) if is_in_doubt || record.amount_cents < 0 => {
                    record.doubts.push(doubt())
                }
                _ => {}
            }
            record.amount_cents *= if is_turned { -1 } else { 1 };
        }
        is_turned
    }
}
