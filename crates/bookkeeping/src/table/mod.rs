//! CSV files and sheets, from plain lists to reports that were laid out for the eye.

mod cells;
mod contents;
mod currency;
mod deducted;
mod dues;
mod entry;
mod headers;
mod headings;
mod instalments;
mod layout;
mod list;
mod lowering;
mod marks;
mod means;
mod numbers;
mod outline;
mod parts;
mod printed;
mod questions;
mod rows;
mod sides;
mod sums;
mod units;
mod wording;

use std::collections::BTreeMap;

use gridlock_book::Side;
use jiff::civil::Date;
use serde::Serialize;

use self::currency::Currencies;
use self::dues::Dues;
use self::headers::{MATTERS, OPEN, PARTICULARS, TO_PAY, is_only};
use self::headings::Headings;
use self::layout::{Layout, Style};
pub use self::list::{List, read_contacts, whole_number};
use self::marks::{MarkColumn, side_in};
use self::means::MeansColumn;
pub(crate) use self::outline::is_of_sums;
use self::outline::{Outline, Role};
use self::questions::Answers;
use self::rows::DELIMITERS;
pub(crate) use self::rows::{Formatting, Row};
use self::sides::{side_of_label, side_or_both};
use self::sums::Sum;
pub(crate) use self::wording::{has_a_scale, wording};
use crate::date::may_have_year_first;
use crate::meaning::Meaning;
use crate::money::without_side;
use crate::record::{Reading, Record};
use crate::settings::key;
use crate::{DateOrder, DecimalMark, Field, Problem, Settings, credits};

/// The header must be among this many rows at the top.
const TOP_ROWS: usize = 30;
const PREVIEW_ROWS: usize = 4;

/// The top of a table, from which a user can choose its columns.
#[derive(Serialize)]
pub struct Preview {
    /// The header, or the row most like one.
    pub header: Vec<String>,
    /// A few of the rows below it.
    pub rows: Vec<Vec<String>>,
    /// The columns in use now.
    pub columns: BTreeMap<Field, String>,
    /// What was chosen with them.
    pub decimal_mark: Option<DecimalMark>,
    /// Likewise.
    pub date_order: Option<DateOrder>,
    /// What its layout says that it holds.
    pub side: Option<Side>,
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
        Some(Self {
            header: cells(header),
            rows,
            columns: layout.map(named).unwrap_or_default(),
            decimal_mark: layout.and_then(|it| it.decimal_mark),
            date_order: layout.and_then(|it| it.date_order),
            side: layout.and_then(|it| it.side),
        })
    }
}

/// What the firm brings to the reading of a table.
#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    /// What the user says that it holds.
    pub side: Option<Side>,
    /// The cooperative's.
    pub currency: &'a str,
    pub today: Option<Date>,
    pub settings: &'a Settings,
}

impl Reader<'_> {
    pub fn text(self, text: &str) -> Reading {
        let tops = DELIMITERS.map(|delimiter| rows::top(text, delimiter));
        let fit = |(top, by): (&Vec<Row>, u8)| Some((Layout::find(top, &self.settings.mappings)?, by));
        let Some((layout, delimiter)) = tops.iter().zip(DELIMITERS).find_map(fit) else {
            return unknown_columns(tops.iter().map(Vec::as_slice));
        };
        match rows::all(text, delimiter) {
            Ok(rows) => self.read(&rows, "", layout, delimiter == b','),
            Err(too_big) => Reading::failed(1, too_big.into()),
        }
    }

    pub fn sheet(self, name: &str, rows: &[Row]) -> Reading {
        let top = &rows[..rows.len().min(TOP_ROWS)];
        let mut reading = match Layout::find(top, &self.settings.mappings) {
            Some(layout) => {
                self.read(rows, name, Layout { side: layout.side.or(side_of_label(name)), ..layout }, false)
            }
            None => unknown_columns([top].into_iter()),
        };
        // The workbook's other sheets may be read all the same.
        if reading.format == Reading::NOT_READ {
            reading.unread_sides.extend(side_or_both(self.side));
        }
        reading
    }

    fn read(self, rows: &[Row], sheet: &str, mut layout: Layout, splits_at_commas: bool) -> Reading {
        let (titles, from_header) = rows.split_at(layout.title_rows);
        let (header, body) = from_header.split_first().expect("the layout was found among these rows");
        if layout.is_one_of_several {
            let preview = Preview::of(from_header, None);
            return Reading { preview, ..Reading::failed(header.line, Problem::UnknownColumns) };
        }
        let unmerged = rows::unmerged(body, [Field::Number, Field::Amount].map(|it| layout.columns[&it]));
        let body = unmerged.as_deref().unwrap_or(body);
        layout.add_columns(header, body);
        let dues = Dues::of(&layout, header, body, self.today, self.settings);
        layout.columns.extend(dues.confirmed.map(|column| (Field::Due, column)));
        let layout = &layout;
        if let Some(name) = layout.doubled(header) {
            return Reading::failed(header.line, Problem::TwoColumns(name.to_owned()));
        }
        let cleared = outline::without_fill(body, header, layout);
        let body = cleared.as_deref().unwrap_or(body);
        let outline = &Outline::of(body, header, layout);
        let amount_column = layout.columns[&Field::Amount];
        let column = |field| body.iter().map(move |row| layout.cell(row, field));
        let dates = || column(Field::Issued).chain(column(Field::Due));
        let written = body.iter().filter(|row| row.number_in(amount_column).is_none());
        let debts = || column(Field::Type).filter(|it| Meaning::of_type(it) == Some(Meaning::Debt));
        let mut widths = body.iter().filter(|row| row.filled().count() > 2).map(|row| row.cells.len());
        let is_amount =
            |words| is_only(&header.cells[amount_column], words, &[&TO_PAY, &MATTERS, &PARTICULARS]);
        let is_amount_net = layout.is_known_report || is_amount(&OPEN);
        let mut table = Table {
            reader: self,
            answers: Answers::new(self.settings),
            is_amount_net,
            is_amount_open: is_amount_net || is_amount(&TO_PAY),
            sides: None,
            sheet,
            layout,
            header,
            body,
            outline,
            headings: Headings::new(outline, self.settings, layout.is_known_report),
            has_both_sides: debts().any(|it| key(it) == "BILL") && debts().any(|it| key(it) == "INVOICE"),
            decimal_mark: (layout.decimal_mark).or_else(|| {
                DecimalMark::infer(written.map(|row| without_side(layout.cell(row, Field::Amount)).0))
            }),
            date_orders: DateOrder::proven_by(dates()),
            may_have_years_first: dates()
                .filter(|text| text.contains(char::is_numeric))
                .all(may_have_year_first),
            dues,
            splits_at_commas,
            common_width: widths.next().filter(|&first| widths.all(|width| width == first)),
            currencies: Currencies::default(),
            marks: Vec::new(),
            means: Vec::new(),
            other_side: None,
        };
        table.sides = table.find_sides();
        let sums = table.sums();
        table.currencies = table.find_currencies(sheet, titles, &sums);
        table.other_side = table.find_other_side();
        table.marks = table.find_marks();
        table.means = table.find_means();

        let footnotes =
            body.iter().zip(&outline.roles).rev().take_while(|(_, role)| matches!(role, Role::Heading(_)));
        let order = table.date_orders.first().copied().or(layout.date_order).or(self.settings.date_order);
        let mut reading = Reading {
            format: layout.format,
            other_lines: titles.iter().chain([header]).map(|row| row.line).collect(),
            preview: Preview::of(from_header, Some(layout)),
            printed: printed::printed(
                titles.iter().chain(footnotes.map(|(row, _)| row).take(TOP_ROWS)),
                order,
            ),
            ..Reading::default()
        };
        table.read_body(sums, &mut reading);
        reading
    }
}

fn unknown_columns<'a>(tops: impl DoubleEndedIterator<Item = &'a [Row]>) -> Reading {
    // The likeliest header is the first of the fullest rows.
    let tails = tops.flat_map(|top| (0..top.len()).map(|at| &top[at..]));
    let likeliest = tails.rev().max_by_key(|tail| tail[0].filled().count()).unwrap_or_default();
    let Some(line) = likeliest.first().map(|header| header.line) else {
        return Reading::failed(1, Problem::Empty);
    };
    Reading { preview: Preview::of(likeliest, None), ..Reading::failed(line, Problem::UnknownColumns) }
}

/// A file, and what can be learnt only from the whole of it.
struct Table<'a> {
    reader: Reader<'a>,
    answers: Answers<'a>,
    /// By its header, payments have surely been taken off the amount.
    is_amount_net: bool,
    /// That, or it is an `Amount due`, which may be what was due at first.
    is_amount_open: bool,
    /// See [`Self::find_sides`].
    sides: Option<usize>,
    /// Its name in a workbook, or nothing.
    sheet: &'a str,
    layout: &'a Layout,
    header: &'a Row,
    /// The rows below the header.
    body: &'a [Row],
    outline: &'a Outline<'a>,
    headings: Headings<'a>,
    /// It has rows of type Bill and of type Invoice, so the latter are probably receivables.
    has_both_sides: bool,
    /// Of the amounts that are text.
    decimal_mark: Option<DecimalMark>,
    /// Those that its dates prove.
    date_orders: Vec<DateOrder>,
    /// All its dates are like `27/02/01`, and so prove nothing.
    may_have_years_first: bool,
    dues: Dues,
    splits_at_commas: bool,
    /// How many cells its rows have, if all have as many.
    common_width: Option<usize>,
    currencies: Currencies,
    marks: Vec<MarkColumn>,
    means: Vec<MeansColumn>,
    /// See [`Self::find_other_side`].
    other_side: Option<usize>,
}

struct Entry {
    /// The place of its row in the body.
    at: usize,
    record: Record,
    /// What is wrong with its number or a date.
    damage: Option<Problem>,
}

impl Table<'_> {
    fn entries(&self) -> impl Iterator<Item = &Row> {
        self.body
            .iter()
            .zip(&self.outline.roles)
            .filter(|(_, role)| **role == Role::Entry)
            .map(|(row, _)| row)
    }

    fn unread_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.header.cells.len()).filter(|&column| !self.layout.is_read(column))
    }

    /// Where rows say on which side of an account they stand, a total may be their balance.
    fn sums(&self) -> Vec<Sum> {
        let side = |row: &Row| {
            self.sides.and_then(|it| row.cells.get(it)).map(|it| key(side_in(it))).unwrap_or_default()
        };
        let sums = |negative: Option<String>| {
            let cents = |row| {
                let cents = self.amount_in(row, self.layout.columns[&Field::Amount]).ok()?.cents;
                Some(if negative == Some(side(row)) { -cents } else { cents })
            };
            sums::sums(self.outline, &Vec::from_iter(self.body.iter().map(cents)))
        };
        let plain = sums(None);
        let is_wrong = self.sides.is_some() && plain.iter().any(|it| it.problem.is_some());
        if is_wrong { sums(self.entries().next().map(side)) } else { plain }
    }

    fn read_body(&self, sums: Vec<Sum>, reading: &mut Reading) {
        let mut entries = Vec::with_capacity(self.entries().count());
        // The last heading that names a side.
        let mut part = "";
        let mut is_side_reported = false;
        for (at, row) in self.body.iter().enumerate() {
            let role = self.outline.roles[at];
            if let Role::Heading(heading) = role {
                part = side_of_label(heading).map_or(part, |_| heading);
            }
            if role != Role::Entry {
                reading.other_lines.push(row.line);
                continue;
            }
            let entry = self.entry(at, part, &mut reading.problems);
            if let Err(problem) = &entry {
                reading.unread_sides.extend(self.sides_of_unread(row, problem));
            }
            match entry {
                Ok(entry) => entries.push(entry),
                Err(Problem::UnknownSide) if std::mem::replace(&mut is_side_reported, true) => {}
                Err(problem) => reading.problems.push((row.line, problem)),
            }
        }
        for side in Side::BOTH {
            let were_negative = self.read_signs(side, &mut entries);
            self.read_credits(side, were_negative, &mut entries);
            self.answers.join_questions(side, &mut entries);
        }
        let counted =
            sums::spread(self.body.len(), sums.iter().filter_map(|sum| Some((sum.counts.clone()?, ()))));
        let is_counted = Vec::from_iter(counted.iter().map(Option::is_some));
        self.read_numbers(&mut entries, &is_counted, &mut reading.problems);
        // A book may be sent despite errors, and what may be a credit must count then too.
        entries.retain_mut(|Entry { record, damage, .. }| {
            let Some(problem) = damage.take() else { return true };
            if matches!(problem, Problem::DamagedNumber(_)) {
                record.number.clear();
            }
            reading.problems.push((record.line, problem));
            credits::is_credit(record) || record.is_undecided()
        });
        if self.layout.style != Style::Items {
            self.ask_about_a_lone_sum(&mut entries, &sums);
            reading.other_lines.extend(self.join_parts(&mut entries, &is_counted));
        }
        reading.records = entries.into_iter().map(|entry| entry.record).collect();
        // A total that does not add up shows a row that is missing or misread.
        for (row, problem) in sums.into_iter().filter_map(|sum| Some((&self.body[sum.at], sum.problem?))) {
            reading.unread_sides.extend(self.sides_of_unread(row, &problem));
            reading.problems.push((row.line, problem));
        }
        if let Some(column) =
            self.layout.unread_dates(self.header, self.body).filter(|&it| !self.dues.has(it))
        {
            reading
                .problems
                .push((self.header.line, Problem::UnreadDates(self.header.cells[column].to_owned())));
        }
    }
}
