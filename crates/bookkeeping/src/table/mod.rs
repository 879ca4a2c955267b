//! CSV files, from plain lists to reports that were laid out for the eye.

mod contacts;
mod layout;
mod rows;

use std::collections::BTreeMap;

use gridlock_book::Side;
use serde::Serialize;

pub use self::contacts::read_contacts;
use self::layout::{Layout, Style};
use self::rows::{DELIMITERS, Row, rows};
use crate::date::parse_date;
use crate::meaning::Meaning;
use crate::money::{AmountError, parse_amount};
use crate::record::{Kind, Parties, Party, Reading, Record};
use crate::settings::key;
use crate::{DateOrder, DecimalMark, Field, Money, Problem, Question, Settings};

/// The header must be among this many rows at the top.
const TOP_ROWS: usize = 30;
const PREVIEW_ROWS: usize = 4;

/// Words in the first cell of a row of sums.
const SUM_LABELS: [&str; 6] = ["TOTAL", "SUBTOTAL", "GRANDTOTAL", "PERCENTAGEOFTOTAL", "SUMME", "GESAMT"];
const GRAND_TOTAL_LABELS: [&str; 2] = ["TOTAL", "GRANDTOTAL"];

/// The top of a table, from which a user can choose its columns.
#[derive(Serialize)]
pub struct Preview {
    /// The header, or the row most like one.
    pub header: Vec<String>,
    /// A few of the rows below it.
    pub rows: Vec<Vec<String>>,
    /// The columns in use now.
    pub columns: BTreeMap<Field, String>,
}

impl Preview {
    fn of(from_header: &[Row], layout: Option<&Layout>) -> Option<Self> {
        let (header, below) = from_header.split_first()?;
        let cells = |row: &Row| row.cells.iter().map(str::to_owned).collect();
        let rows =
            below.iter().filter(|row| row.filled().count() > 2).take(PREVIEW_ROWS).map(cells).collect();
        let named = |layout: &Layout| {
            layout.columns.keys().map(|&field| (field, layout.cell(header, field).to_owned())).collect()
        };
        Some(Self { header: cells(header), rows, columns: layout.map(named).unwrap_or_default() })
    }
}

/// Where a table's text comes from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Origin {
    /// A CSV file.
    Text,
    /// A workbook, whose numbers have a point whatever the layout's CSV files have.
    Sheet,
}

pub(crate) fn read(text: &str, origin: Origin, side: Option<Side>, settings: &Settings) -> Reading {
    let mappings = &settings.mappings;
    let tops = DELIMITERS.map(|delimiter| rows(text, delimiter).take(TOP_ROWS).collect::<Vec<_>>());
    let fitted = tops.iter().zip(DELIMITERS).find_map(|(top, by)| Some((Layout::find(top, mappings)?, by)));
    let Some((layout, delimiter)) = fitted else {
        // The likeliest header is the first of the fullest rows.
        let tails = tops.iter().flat_map(|top| (0..top.len()).map(|at| &top[at..]));
        let likeliest = tails.rev().max_by_key(|tail| tail[0].filled().count()).unwrap_or_default();
        let line = likeliest.first().map_or(1, |header| header.line);
        return Reading {
            preview: Preview::of(likeliest, None),
            ..Reading::failed(line, Problem::UnknownColumns)
        };
    };

    let rows: Vec<Row> = rows(text, delimiter).collect();
    let (above, body) = rows.split_at(layout.title_rows + 1);
    let layout = &layout;
    let column = |field| body.iter().map(move |row| layout.cell(row, field));
    let table = Table {
        layout,
        settings,
        header: &rows[layout.title_rows],
        side: side.or(layout.side),
        decimal_mark: layout
            .decimal_mark
            .filter(|_| origin == Origin::Text)
            .or_else(|| DecimalMark::infer(column(Field::Amount))),
        date_order: DateOrder::infer(column(Field::Issued).chain(column(Field::Due)))
            .unwrap_or(layout.usual_date_order),
        is_side_chosen: side.is_some(),
    };
    let mut reading = Reading {
        format: layout.format,
        other_lines: above.iter().map(|row| row.line).collect(),
        preview: Preview::of(&rows[layout.title_rows..], Some(layout)),
        ..Reading::default()
    };
    table.read_body(body, &mut reading);
    for side in Side::BOTH {
        table.read_signs(side, &mut reading.records);
    }
    reading
}

/// A file, and what can be learnt only from the whole of it.
struct Table<'a> {
    layout: &'a Layout,
    settings: &'a Settings,
    header: &'a Row,
    side: Option<Side>,
    /// Whether the side is the user's word, which beats what a row's type suggests.
    is_side_chosen: bool,
    decimal_mark: Option<DecimalMark>,
    date_order: DateOrder,
}

/// What a row is for.
enum Role<'a> {
    Entry,
    FurtherItem,
    Heading(&'a str),
    Sum { label: String },
}

impl Table<'_> {
    fn read_body(&self, body: &[Row], reading: &mut Reading) {
        // Headings nest: a customer, then its projects.
        let mut headings = Vec::new();
        // Since the last grand total. It is unknown once an amount could not be read.
        let mut summed_cents = Some(0i128);
        let mut is_side_reported = false;
        for (at, row) in body.iter().enumerate() {
            let amount_cents = || {
                let amount = parse_amount(self.layout.cell(row, Field::Amount), self.decimal_mark);
                amount.ok().map(|amount| i128::from(amount.cents))
            };
            match self.role(row, body[..at].last()) {
                Role::Entry => {
                    summed_cents = summed_cents.zip(amount_cents()).map(|(sum, cents)| sum + cents);
                    match self.record(row, headings.last().copied(), &mut reading.problems) {
                        Ok(record) => reading.records.push(record),
                        Err(Problem::UnknownSide) if std::mem::replace(&mut is_side_reported, true) => {}
                        Err(problem) => reading.problems.push((row.line, problem)),
                    }
                    continue;
                }
                Role::FurtherItem => {}
                Role::Heading(heading) => headings.push(heading),
                Role::Sum { label } if GRAND_TOTAL_LABELS.contains(&label.as_str()) => {
                    if let Some((stated, summed)) = amount_cents().zip(summed_cents.replace(0))
                        && stated != summed
                    {
                        let (stated, summed) = (Money::cents(stated), Money::cents(summed));
                        reading.problems.push((row.line, Problem::WrongTotal { stated, summed }));
                    }
                }
                Role::Sum { .. } => drop(headings.pop()),
            }
            reading.other_lines.push(row.line);
        }
    }

    fn role<'r>(&self, row: &'r Row, previous: Option<&Row>) -> Role<'r> {
        let cell = |field| self.layout.cell(row, field);
        let repeats =
            |other| self.layout.columns.keys().all(|&field| cell(field) == self.layout.cell(other, field));
        match self.layout.style {
            _ if row.has_open_quote => Role::Entry,
            Style::Items if previous.is_some_and(repeats) => Role::FurtherItem,
            Style::List | Style::Items => Role::Entry,
            Style::Report => {
                let first = row.filled().next().unwrap_or_default();
                if row.filled().count() == 1 && cell(Field::Amount).is_empty() {
                    return Role::Heading(first);
                }
                // A supplier may be called Total, but its row then has a number or a date as well.
                // The label itself may stand in one of those columns, hence the test for the very cell.
                let is_bare = [Field::Number, Field::Issued, Field::Due]
                    .into_iter()
                    .all(|field| cell(field).is_empty() || std::ptr::eq(cell(field), first));
                let label = key(first);
                let is_sum = is_bare && SUM_LABELS.iter().any(|start| label.starts_with(start));
                if is_sum { Role::Sum { label } } else { Role::Entry }
            }
        }
    }

    fn record(
        &self,
        row: &Row,
        heading: Option<&str>,
        notes: &mut Vec<(usize, Problem)>,
    ) -> Result<Record, Problem> {
        let cell = |field| self.layout.cell(row, field);
        let (found, expected) = (row.cells.len(), self.header.cells.len());
        if row.has_open_quote {
            return Err(Problem::OpenQuote);
        } else if found < expected || row.cells.iter().skip(expected).any(|cell| !cell.is_empty()) {
            return Err(Problem::WrongWidth { found, expected });
        }

        let amount = match cell(Field::Amount) {
            "" => return Err(Problem::Missing("amount")),
            text => parse_amount(text, self.decimal_mark).map_err(|error| match error {
                AmountError::Unreadable => Problem::BadAmount(text.to_owned()),
                AmountError::Ambiguous => Problem::AmbiguousAmount(text.to_owned()),
            })?,
        };
        let number = cell(Field::Number).to_owned();
        if number.contains("E+") && number.starts_with(|c: char| c.is_ascii_digit()) {
            return Err(Problem::DamagedNumber(number));
        }
        let names_contacts =
            [Field::Name, Field::Counterparty].iter().any(|field| self.layout.columns.contains_key(field));
        let name = if names_contacts { cell(Field::Name) } else { heading.unwrap_or_default() };
        let other = Party { name: name.to_owned(), id: cell(Field::Counterparty).to_owned() };
        let side = self.side_of(row)?;

        let mut date = |field| {
            let date = parse_date(cell(field), self.date_order);
            if date.is_none() && !cell(field).is_empty() {
                notes.push((row.line, Problem::BadDate(cell(field).to_owned())));
            }
            date
        };
        Ok(Record {
            line: row.line,
            // Nobody is asked about a row on which nothing is open.
            kind: if amount.cents == 0 { Kind::Invoice } else { self.kind_of(row, side) },
            parties: Parties::Ledger { side, other },
            number,
            amount_cents: amount.cents,
            currency: match cell(Field::Currency) {
                "" => amount.currency,
                code => code.to_owned(),
            },
            issued: date(Field::Issued),
            due: date(Field::Due),
            amends: Vec::new(),
        })
    }

    fn side_of(&self, row: &Row) -> Result<Side, Problem> {
        if !self.layout.columns.contains_key(&Field::Side) {
            let of_type = side_of_type(self.layout.cell(row, Field::Type)).filter(|_| !self.is_side_chosen);
            return of_type.or(self.side).ok_or(Problem::UnknownSide);
        }
        let text = self.layout.cell(row, Field::Side);
        match key(text).as_str() {
            "PAYABLE" | "PAYABLES" | "AP" => Ok(Side::Payable),
            "RECEIVABLE" | "RECEIVABLES" | "AR" => Ok(Side::Receivable),
            _ => Err(Problem::BadSide(text.to_owned())),
        }
    }

    /// A row is an invoice only if neither its type nor its status leaves a doubt.
    fn kind_of(&self, row: &Row, side: Side) -> Kind {
        let cell = |field| self.layout.cell(row, field).to_owned();
        let meaning = |field, known: fn(&str) -> Option<Meaning>| {
            if !self.layout.columns.contains_key(&field) {
                return Ok(Meaning::Debt);
            }
            let question =
                Question::new(side, self.layout.cell(self.header, field), self.layout.cell(row, field));
            self.settings.meaning(&question).or_else(|| known(&question.value)).ok_or(question)
        };
        match (meaning(Field::Type, Meaning::of_type), meaning(Field::Status, Meaning::of_status)) {
            (Ok(Meaning::Debt), Ok(Meaning::Debt)) => Kind::Invoice,
            (Ok(Meaning::Credit), _) => Kind::Credit,
            (Ok(Meaning::NoDebt), _) => Kind::Excluded(Problem::NotAnInvoice(cell(Field::Type))),
            (_, Ok(Meaning::Credit | Meaning::NoDebt)) => Kind::Excluded(Problem::NotApproved {
                number: cell(Field::Number),
                status: cell(Field::Status),
            }),
            (Err(question), _) | (_, Err(question)) => Kind::Excluded(Problem::UnknownMeaning(question)),
        }
    }

    /// Makes one side's debts positive. Some ledgers write what the firm owes as negative, and a refund as
    /// positive. So in an unknown format one negative invoice puts all of them in doubt.
    fn read_signs(&self, side: Side, records: &mut [Record]) {
        let question = Question::new(side, self.layout.cell(self.header, Field::Amount), Question::NEGATIVE);
        let is_invoice = |record: &&mut Record| {
            matches!(record.kind, Kind::Invoice)
                && record.amount_cents != 0
                && matches!(record.parties, Parties::Ledger { side: own, .. } if own == side)
        };
        let invoices: Vec<_> = records.iter_mut().filter(is_invoice).collect();
        // Payables that are all refunds show no negative amount, but Odoo's header gives them away.
        let is_signed = side == Side::Payable && key(&question.column).contains("SIGNED");
        let is_in_doubt = !self.layout.is_sign_known
            && (is_signed || invoices.iter().any(|record| record.amount_cents < 0));
        let answer = self.settings.meaning(&question);
        for record in invoices {
            match answer {
                Some(Meaning::Debt) => record.amount_cents = -record.amount_cents,
                None if is_in_doubt => {
                    record.kind = Kind::Excluded(Problem::UnknownMeaning(question.clone()))
                }
                _ => {}
            }
        }
    }
}

/// A plain "Invoice" is missing on purpose: some packages use the word for both sides.
fn side_of_type(text: &str) -> Option<Side> {
    let kind = key(text);
    let starts = |words: &[&str]| words.iter().any(|word| kind.starts_with(word));
    if starts(&["BILL", "ACCPAY", "PURCHASE", "VENDOR", "SUPPLIER"]) {
        Some(Side::Payable)
    } else if starts(&["SALES", "ACCREC", "CUSTOMER"]) {
        Some(Side::Receivable)
    } else {
        None
    }
}
