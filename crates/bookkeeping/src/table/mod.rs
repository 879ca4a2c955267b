//! CSV files, from plain lists to reports that were laid out for the eye.

mod contacts;
mod layout;
mod rows;
mod units;

use std::collections::{BTreeMap, HashSet};

use gridlock_book::Side;
use jiff::civil::Date;
use serde::Serialize;

pub use self::contacts::read_contacts;
use self::layout::{Layout, Style, as_currency};
use self::rows::DELIMITERS;
pub(crate) use self::rows::Row;
use crate::date::{is_ambiguous, may_have_year_first, parse_date};
use crate::meaning::Meaning;
use crate::money::{Amount, AmountError, denotes, parse_amount};
use crate::record::{Kind, Parties, Party, Reading, Record};
use crate::settings::key;
use crate::{DateOrder, DecimalMark, Field, Money, Problem, Question, Settings};

/// The header must be among this many rows at the top.
const TOP_ROWS: usize = 30;
const PREVIEW_ROWS: usize = 4;

/// The first word of a row that sums all rows above it, if nothing follows that word.
const TOTAL_WORDS: [&str; 22] = [
    "TOTAL",
    "TOTALS",
    "GRANDTOTAL",
    "SUM",
    "SUMME",
    "SUMMEN",
    "GESAMT",
    "GESAMTSUMME",
    "GESAMTBETRAG",
    "ENDSUMME",
    "TOTALE",
    "TOTAAL",
    "TOTALT",
    "TOTAUX",
    "SUMA",
    "SUMMA",
    "RAZEM",
    "SKUPAJ",
    "UKUPNO",
    "CELKEM",
    "SPOLU",
    "OSSZESEN",
];
/// That of any other row of sums.
const SUBTOTAL_WORDS: [&str; 4] = ["SUBTOTAL", "SOUSTOTAL", "ZWISCHENSUMME", "PERCENTAGEOFTOTAL"];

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

pub(crate) fn read_text(text: &str, side: Option<Side>, settings: &Settings) -> Reading {
    let tops = DELIMITERS.map(|delimiter| rows::top(text, delimiter));
    let fit = |(top, by): (&Vec<Row>, u8)| Some((Layout::find(top, &settings.mappings)?, by));
    let Some((layout, delimiter)) = tops.iter().zip(DELIMITERS).find_map(fit) else {
        return unknown_columns(tops.iter().map(Vec::as_slice));
    };
    match rows::all(text, delimiter) {
        Ok(rows) => read(&rows, "", &layout, delimiter == b',', side, settings),
        Err(too_big) => Reading::failed(1, too_big.into()),
    }
}

pub(crate) fn read_sheet(name: &str, rows: &[Row], side: Option<Side>, settings: &Settings) -> Reading {
    let top = &rows[..rows.len().min(TOP_ROWS)];
    match Layout::find(top, &settings.mappings) {
        Some(layout) => {
            let named = name.split(|c: char| !c.is_alphabetic()).find_map(as_currency);
            let currency = named.filter(|_| layout.currency.is_empty()).unwrap_or(layout.currency);
            let layout = Layout { side: layout.side.or(side_of_label(name)), currency, ..layout };
            read(rows, name, &layout, false, side, settings)
        }
        None => unknown_columns([top].into_iter()),
    }
}

fn unknown_columns<'a>(tops: impl DoubleEndedIterator<Item = &'a [Row]>) -> Reading {
    // The likeliest header is the first of the fullest rows.
    let tails = tops.flat_map(|top| (0..top.len()).map(|at| &top[at..]));
    let likeliest = tails.rev().max_by_key(|tail| tail[0].filled().count()).unwrap_or_default();
    let line = likeliest.first().map_or(1, |header| header.line);
    Reading { preview: Preview::of(likeliest, None), ..Reading::failed(line, Problem::UnknownColumns) }
}

fn read(
    rows: &[Row],
    sheet: &str,
    layout: &Layout,
    splits_at_commas: bool,
    side: Option<Side>,
    settings: &Settings,
) -> Reading {
    let (above, body) = rows.split_at(layout.title_rows + 1);
    let header = &rows[layout.title_rows];
    if layout.is_one_of_several {
        let preview = Preview::of(&rows[layout.title_rows..], None);
        return Reading { preview, ..Reading::failed(header.line, Problem::UnknownColumns) };
    }
    if let Some(name) = layout.doubled(header) {
        return Reading::failed(header.line, Problem::TwoColumns(name.to_owned()));
    }
    let column = |field| body.iter().map(move |row| layout.cell(row, field));
    let written = body.iter().filter(|row| layout.number_in(row, Field::Amount).is_none());
    let debts = || column(Field::Type).filter(|it| Meaning::of_type(it) == Some(Meaning::Debt));
    let mut widths = body.iter().filter(|row| row.filled().count() > 2).map(|row| row.cells.len());
    let mut table = Table {
        layout,
        settings,
        header,
        side: side.or(layout.side),
        is_side_chosen: side.is_some(),
        has_both_sides: debts().any(|it| key(it) == "BILL") && debts().any(|it| key(it) == "INVOICE"),
        decimal_mark: (layout.decimal_mark)
            .or_else(|| DecimalMark::infer(written.map(|row| layout.cell(row, Field::Amount)))),
        date_orders: DateOrder::proven_by(column(Field::Issued).chain(column(Field::Due))),
        may_have_years_first: (column(Field::Issued).chain(column(Field::Due)))
            .filter(|text| text.contains(char::is_numeric))
            .all(may_have_year_first),
        splits_at_commas,
        common_width: widths.next().filter(|&first| widths.all(|width| width == first)),
        doubts: [None, None],
        unit_columns: layout.unit_columns(header.cells.len(), body),
    };
    let wordings = table.wordings_to_ask(sheet, above, body);
    table.doubts = Side::BOTH
        .map(|side| wordings.iter().find_map(|it| table.doubt(Question::new(side, Question::NOTE, it))));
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
    /// Whether the side is the user's word, and not only the title's.
    is_side_chosen: bool,
    /// It has rows of type Bill and of type Invoice, so the latter are probably receivables.
    has_both_sides: bool,
    /// Of the amounts that are text.
    decimal_mark: Option<DecimalMark>,
    /// Those that its dates prove.
    date_orders: Vec<DateOrder>,
    /// All its dates are like `27/02/01`, and so prove nothing.
    may_have_years_first: bool,
    splits_at_commas: bool,
    /// How many cells its rows have, if all have as many.
    common_width: Option<usize>,
    /// For each side, why the text around the table keeps its rows out.
    doubts: [Option<Problem>; 2],
    /// See [`Layout::unit_columns`].
    unit_columns: Vec<usize>,
}

/// What a row is for.
enum Role<'a> {
    Entry,
    FurtherItem,
    Heading(&'a str),
    /// Of all rows above it, or of all since the last total.
    Total,
    Subtotal,
}

impl Table<'_> {
    /// Of the titles, headings, footnotes and names that may say what the amounts are in.
    fn wordings_to_ask(&self, sheet: &str, above: &[Row], body: &[Row]) -> Vec<String> {
        let (layout, roles) = (self.layout, self.roles(body));
        let may_name_unit = |text: &&str| units::may_name_unit(text, layout.currency);
        let is_unknown = |text: &&str| !(layout.is_known_report || units::is_plain(text));
        let titles = above[..layout.title_rows].iter().flat_map(Row::filled);
        let titles = titles.filter(|text| is_unknown(text) || may_name_unit(text));
        let names = [sheet, layout.cell(self.header, Field::Amount)].into_iter().filter(may_name_unit);

        let contacts: HashSet<_> = self.settings.contacts.keys().map(|name| key(name)).collect();
        let footnotes = roles.iter().rposition(|role| matches!(role, Role::Entry)).unwrap_or(roles.len());
        // A workbook can repeat one long text in every row for a few bytes.
        let mut seen = HashSet::new();
        let headings = roles.iter().enumerate().filter_map(|(at, role)| match *role {
            Role::Heading(text) if !seen.insert((text, at > footnotes)) => None,
            Role::Heading(text) if may_name_unit(&text) || (at > footnotes && is_unknown(&text)) => {
                Some(text)
            }
            _ => None,
        });
        let headings = headings
            .filter(|text| layout.currency_of_heading(text).is_none() && !contacts.contains(&key(text)));
        units::wordings(titles.chain(names).chain(headings))
    }

    /// Unless the firm has said that amounts with this text are as they stand.
    fn doubt(&self, question: Question) -> Option<Problem> {
        match self.settings.meaning(&question) {
            Some(Meaning::Debt) => None,
            Some(_) => Some(Problem::OtherUnit(question.value)),
            None => Some(Problem::UnknownUnit(question)),
        }
    }

    fn doubt_of_unit(&self, row: &Row, side: Side) -> Option<Problem> {
        let of_column = |&column: &usize| {
            let unit = row.cells.get(column).filter(|it| !it.is_empty())?;
            self.doubt(Question::new(side, Question::NOTE, unit))
        };
        self.doubts[side as usize].clone().or_else(|| self.unit_columns.iter().find_map(of_column))
    }

    fn read_body(&self, body: &[Row], reading: &mut Reading) {
        // Headings nest: a customer, then its projects.
        let mut headings = Vec::new();
        // Since the top, and since the last total. They are unknown once an amount could not be read.
        let (mut all_cents, mut recent_cents) = (Some(0i128), Some(0i128));
        // The last heading that names a side.
        let mut part = "";
        // What the last heading that names a currency says, or else the title.
        let mut currency = self.layout.currency;
        let mut is_side_reported = false;
        for (row, role) in body.iter().zip(self.roles(body)) {
            let amount_cents = self.amount(row).ok().map(|amount| i128::from(amount.cents));
            match role {
                Role::Entry => {
                    for sum in [&mut all_cents, &mut recent_cents] {
                        *sum = sum.zip(amount_cents).map(|(sum, cents)| sum + cents);
                    }
                    match self.record(row, headings.last().copied(), part, currency, &mut reading.problems) {
                        Ok(record) => reading.records.push(record),
                        Err(Problem::UnknownSide) if std::mem::replace(&mut is_side_reported, true) => {}
                        Err(problem) => reading.problems.push((row.line, problem)),
                    }
                    continue;
                }
                Role::FurtherItem => {}
                Role::Heading(heading) => {
                    headings.push(heading);
                    part = side_of_label(heading).map_or(part, |_| heading);
                    currency = self.layout.currency_of_heading(heading).unwrap_or(currency);
                }
                Role::Total => {
                    headings.pop();
                    if let Some((stated, summed)) = amount_cents.zip(recent_cents.replace(0))
                        && stated != summed
                        && all_cents.is_some_and(|all| stated != all)
                    {
                        let (stated, summed) = (Money::cents(stated), Money::cents(summed));
                        reading.problems.push((row.line, Problem::WrongTotal { stated, summed }));
                    }
                }
                Role::Subtotal => drop(headings.pop()),
            }
            reading.other_lines.push(row.line);
        }
    }

    fn roles<'r>(&self, body: &'r [Row]) -> Vec<Role<'r>> {
        let mut roles: Vec<_> =
            body.iter().enumerate().map(|(at, row)| self.role(row, body[..at].last())).collect();
        // The only sum of a file without groups is its total, whatever follows the word.
        let first_other = roles.iter().position(|role| !matches!(role, Role::Entry)).unwrap_or(roles.len());
        if let [sum @ Role::Subtotal, rest @ ..] = &mut roles[first_other..]
            && rest.iter().all(|role| matches!(role, Role::Heading(_)))
        {
            *sum = Role::Total;
        }
        roles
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
                let (whole, word) =
                    (key(first), key(first.split([' ', ':', '(']).next().unwrap_or_default()));
                let mut labels = TOTAL_WORDS.iter().chain(&SUBTOTAL_WORDS);
                let has_digit = first.contains(char::is_numeric);
                let is_beside_a_firm = std::ptr::eq(cell(Field::Number), first)
                    && [Field::Name, Field::Counterparty].into_iter().any(|field| !cell(field).is_empty());
                // `SUMMER-12` is an invoice's number. So are `SUMMER` and `Total 12`, if a firm stands beside them.
                let is_label = |label: &&str| match (has_digit, is_beside_a_firm) {
                    (true, true) => false,
                    (true, false) | (false, true) => whole == *label || word == *label,
                    (false, false) => word == *label || (whole.starts_with(label) && label.len() > 3),
                };
                if !is_bare || !labels.any(is_label) {
                    Role::Entry
                } else if TOTAL_WORDS.contains(&whole.as_str()) {
                    Role::Total
                } else {
                    Role::Subtotal
                }
            }
        }
    }

    /// A workbook's numbers have a point, whatever its texts have.
    fn amount(&self, row: &Row) -> Result<Amount, Problem> {
        let (text, number_in) =
            (self.layout.cell(row, Field::Amount), self.layout.number_in(row, Field::Amount));
        match parse_amount(text, number_in.map(|_| DecimalMark::Point).or(self.decimal_mark)) {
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

    /// If the amount and the columns name different ones, the result is no currency, and the row is left out.
    fn currency(&self, row: &Row, of_amount: &str) -> String {
        let more = self.layout.more_currencies.iter().filter_map(|&column| row.cells.get(column));
        let mut named = of_amount;
        for code in more.chain([self.layout.cell(row, Field::Currency)]).filter(|it| !it.is_empty()) {
            if !(named.is_empty() || denotes(named, code) || denotes(code, named)) {
                return format!("{code} or {named}");
            }
            named = code;
        }
        named.to_owned()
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
        let unreadable = || Problem::UnreadableDate(text.to_owned());
        let unknown = || Problem::UnknownDateOrder(text.to_owned());
        let order = match self.date_orders[..] {
            _ if self.may_have_years_first => {
                self.layout.date_order.or(self.settings.date_order).ok_or_else(unknown)?
            }
            [proven] => proven,
            _ if !is_ambiguous(text) => {
                let date = parse_date(text, DateOrder::DayFirst).or(parse_date(text, DateOrder::MonthFirst));
                return date.map(Some).ok_or_else(unreadable);
            }
            // Where dates have full stops, the day is first.
            [] => (self.layout.date_order)
                .or(text.split(' ').next().is_some_and(|it| it.contains('.')).then_some(DateOrder::DayFirst))
                .or(self.settings.date_order)
                .ok_or_else(unknown)?,
            _ => return Err(unreadable()),
        };
        parse_date(text, order).map(Some).ok_or_else(unreadable)
    }

    fn record(
        &self,
        row: &Row,
        heading: Option<&str>,
        part: &str,
        currency: &str,
        notes: &mut Vec<(usize, Problem)>,
    ) -> Result<Record, Problem> {
        let cell = |field| self.layout.cell(row, field);
        self.check_width(row)?;
        let amount = self.amount(row)?;
        let number = cell(Field::Number).to_owned();
        // A spreadsheet makes 2026.10 into 2026.1, 2026-11 into a date, and may show 42 as RE-42.
        let is_converted =
            self.layout.number_in(row, Field::Number).is_some() && number.contains(['.', '-', ' ']);
        let is_scientific =
            number.to_uppercase().contains("E+") && number.starts_with(|c: char| c.is_ascii_digit());
        if is_converted || is_scientific {
            return Err(Problem::DamagedNumber(number));
        }
        let name = if self.layout.names_contacts() { cell(Field::Name) } else { heading.unwrap_or_default() };
        let other = Party { name: name.to_owned(), id: cell(Field::Counterparty).to_owned() };
        let side = self.side_of(row)?;

        // Nobody is asked about a row on which nothing is open.
        let kind = if amount.cents == 0 { Kind::Invoice } else { self.kind_of(row, side) };
        let may_be_sent = amount.cents != 0 && matches!(kind, Kind::Invoice);
        let mut date = |field| if may_be_sent { self.date(row, field, notes) } else { Ok(None) };
        if may_be_sent {
            self.check_side(row, part, side)?;
        }
        Ok(Record {
            line: row.line,
            kind,
            parties: Parties::Ledger { side, other },
            number,
            amount_cents: amount.cents,
            currency: self
                .currency(row, if amount.currency.is_empty() { currency } else { &amount.currency }),
            doubt_of_unit: self.doubt_of_unit(row, side).map(Box::new),
            issued: date(Field::Issued)?,
            due: date(Field::Due)?,
            amends: Vec::new(),
        })
    }

    fn side_of(&self, row: &Row) -> Result<Side, Problem> {
        if !self.layout.columns.contains_key(&Field::Side) {
            return self
                .side
                .or(side_of_type(self.layout.cell(row, Field::Type)))
                .ok_or(Problem::UnknownSide);
        }
        let text = self.layout.cell(row, Field::Side);
        match key(text).as_str() {
            "PAYABLE" | "PAYABLES" | "AP" => Ok(Side::Payable),
            "RECEIVABLE" | "RECEIVABLES" | "AR" => Ok(Side::Receivable),
            _ => Err(Problem::BadSide(text.to_owned())),
        }
    }

    /// One side for the whole file is wrong if a row's type, the part that it is in, or the title speaks against it.
    fn check_side(&self, row: &Row, part: &str, side: Side) -> Result<(), Problem> {
        let kind = self.layout.cell(row, Field::Type);
        let of_type = side_of_type(kind)
            .or((self.has_both_sides && key(kind) == "INVOICE").then_some(Side::Receivable));
        let of_title = self.layout.side.filter(|_| of_type.is_none() && part.is_empty());
        let title = if side == Side::Payable { "Receivables" } else { "Payables" };
        let hints = [(kind, of_type), (part, side_of_label(part)), (title, of_title)];
        match hints.into_iter().find(|(_, hint)| hint.is_some_and(|it| it != side)) {
            _ if self.layout.columns.contains_key(&Field::Side) => Ok(()),
            Some((words, _)) if self.is_side_chosen => Err(Problem::MixedSides(words.to_owned())),
            Some(_) => Err(Problem::UnknownSide),
            None => Ok(()),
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
            // Among payables, a credit in such a column is a debt.
            let is_side_of_account = ["DEBITCREDIT", "DRCR", "DC"].contains(&key(&question.column).as_str());
            let known = known(&question.value).filter(|_| !is_side_of_account);
            self.settings.meaning(&question).or(known).ok_or(question)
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
        if self.layout.is_sign_known {
            return;
        }
        let amount = self.layout.cell(self.header, Field::Amount);
        let mut question = Question::new(side, amount, Question::NEGATIVE);
        // Beside whichever other headers: they change when the firm names one more column.
        let was_negative = self.settings.meanings.iter().any(|(answered, is_debt)| {
            *is_debt
                && key(&answered.column).starts_with(&key(amount))
                && answered.is_same_as(&Question::new(side, &answered.column, Question::NEGATIVE))
        });
        // An answer is kept under the header, so layouts that share one are told apart by their others.
        let headers = self.settings.mappings.iter().filter_map(|it| it.columns.get(&Field::Amount));
        if headers.filter(|header| key(header) == key(amount)).count() > 1 {
            let others = self.layout.columns.keys().filter(|&&field| field != Field::Amount);
            let others = Vec::from_iter(others.map(|&field| self.layout.cell(self.header, field)));
            question.column = format!("{amount} beside {}", others.join(", "));
        }
        let is_invoice = |record: &&mut Record| {
            matches!(record.kind, Kind::Invoice)
                && record.amount_cents != 0
                && matches!(record.parties, Parties::Ledger { side: own, .. } if own == side)
        };
        let invoices: Vec<_> = records.iter_mut().filter(is_invoice).collect();
        // Payables that are all refunds show no negative amount, but Odoo's header gives them away.
        let is_signed = side == Side::Payable && key(amount).contains("SIGNED");
        let is_in_doubt = is_signed || was_negative || invoices.iter().any(|record| record.amount_cents < 0);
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
    if starts(&["BILLING", "BILLABLE"]) {
        None
    } else if starts(&["BILL", "ACCPAY", "PURCHASE", "VENDOR", "SUPPLIER", "ININVOICE", "EINGANGS"]) {
        Some(Side::Payable)
    } else if starts(&["SALES", "ACCREC", "CUSTOMER", "OUTINVOICE", "AUSGANGS"]) {
        Some(Side::Receivable)
    } else {
        None
    }
}

/// Of a heading or a sheet's name. Only the whole text counts, since it may be a firm's name.
fn side_of_label(text: &str) -> Option<Side> {
    match key(text).trim_start_matches("ACCOUNTS").trim_start_matches("OPEN").trim_start_matches("AGED") {
        "PAYABLE" | "PAYABLES" | "AP" | "BILLS" | "CREDITORS" | "SUPPLIERS" | "VENDORS" | "KREDITOREN"
        | "VERBINDLICHKEITEN" => Some(Side::Payable),
        "RECEIVABLE" | "RECEIVABLES" | "AR" | "DEBTORS" | "CUSTOMERS" | "DEBITOREN" | "FORDERUNGEN" => {
            Some(Side::Receivable)
        }
        _ => None,
    }
}
