//! CSV text as rows that know their line.

use std::collections::HashMap;

use super::TOP_ROWS;
use crate::bounds::{MAX_CELLS, Room, TooBig, value};

/// What may separate cells. Excel uses a semicolon wherever the decimal mark is a comma.
pub(super) const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// So much of a file is searched for its header.
const TOP_BYTES: usize = 64 << 10;
const MAX_COLUMNS: usize = 1024;

#[derive(Clone, Default)]
pub(crate) struct Row {
    /// The line on which it starts.
    pub line: usize,
    pub cells: csv::StringRecord,
    /// A stray quotation mark made it swallow the lines that follow.
    pub has_open_quote: bool,
    /// In a workbook, the columns whose cell is not text, each with the currency that its format shows, or nothing.
    pub numbers: Vec<(usize, &'static str)>,
    /// Few rows have any, and a file may have very many rows.
    pub formatting: Option<Box<Formatting>>,
}

/// What a workbook shows of a row beyond its values.
#[derive(Clone, Default)]
pub(crate) struct Formatting {
    /// The columns whose cell is struck through.
    pub struck: Vec<usize>,
    /// The columns whose cell is merged with those below, each with the last line that it covers.
    pub merged: Vec<(usize, usize)>,
}

impl Row {
    pub fn filled(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().filter(|cell| !cell.is_empty())
    }

    /// If a workbook's cell is not text: the currency that its format shows, or nothing.
    pub fn number_in(&self, column: usize) -> Option<&'static str> {
        self.numbers.binary_search_by_key(&column, |&(at, _)| at).ok().map(|found| self.numbers[found].1)
    }

    pub fn is_struck_in(&self, column: usize) -> bool {
        self.formatting.as_ref().is_some_and(|it| it.struck.contains(&column))
    }

    fn merged(&self) -> &[(usize, usize)] {
        self.formatting.as_ref().map_or(&[], |it| &it.merged)
    }

    /// Its first cell with a letter, or else its first that is not empty.
    pub fn label(&self) -> &str {
        self.filled()
            .find(|cell| cell.contains(char::is_alphabetic))
            .or(self.filled().next())
            .unwrap_or_default()
    }
}

/// If cells are merged downwards, gives the rows with the value in each invoice's row that it covers. A row is an
/// invoice's if it has its own cell in all of `own`.
pub(super) fn unmerged(body: &[Row], own: [usize; 2]) -> Option<Vec<Row>> {
    let mut covering = HashMap::<usize, (&Row, usize)>::new();
    let unmerged = body.iter().map(|row| {
        let mut filled = row.clone();
        covering.retain(|_, (_, last_line)| row.line <= *last_line);
        if own.iter().all(|&column| !row.cells[column].is_empty()) {
            let source = |column| {
                covering.get(&column).filter(|_| row.cells[column].is_empty()).map_or(row, |it| it.0)
            };
            let columns = 0..row.cells.len();
            filled.cells = columns.clone().map(|column| &source(column).cells[column]).collect();
            filled.numbers =
                columns.filter_map(|column| Some((column, source(column).number_in(column)?))).collect();
        }
        covering.extend(row.merged().iter().map(|&(column, last_line)| (column, (row, last_line))));
        filled
    });
    body.iter().any(|row| !row.merged().is_empty()).then(|| unmerged.collect())
}

/// The rows among which the header must be.
pub(super) fn top(text: &str, delimiter: u8) -> Vec<Row> {
    let text = &text[..text.floor_char_boundary(TOP_BYTES)];
    rows(text, delimiter).map_while(Result::ok).take(TOP_ROWS).collect()
}

/// The rows that are not blank, with their cells trimmed.
pub(super) fn all(text: &str, delimiter: u8) -> Result<Vec<Row>, TooBig> {
    Room(MAX_CELLS).take(text.bytes().filter(|&byte| byte == delimiter).count())?;
    let mut room = Room::for_rows(text.len());
    rows(text, delimiter).map(|row| room.take(1).and(row)).collect()
}

fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Result<Row, TooBig>> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true);
    let mut reader = builder.from_reader(text.as_bytes());
    let (mut counted, mut line) = (0, 1);
    let mut read = csv::StringRecord::new();
    std::iter::from_fn(move || {
        loop {
            let before = reader.position().byte() as usize;
            // With valid text in memory and rows of any width, the reader has no way to fail.
            reader.read_record(&mut read).ok().filter(|&found| found)?;
            if read.iter().all(|cell| cell.trim().is_empty()) {
                continue;
            } else if read.len() > MAX_COLUMNS {
                return Some(Err(TooBig));
            }
            // The reader's own line numbers point at the blank lines before a row, so count afresh.
            let raw = text[before..reader.position().byte() as usize].trim_start_matches(['\r', '\n']);
            let start = reader.position().byte() as usize - raw.len();
            line += line_breaks(&text[counted..start]);
            counted = start;
            let has_open_quote =
                line_breaks(raw.trim_end()) > 0 && has_stray_quote(raw.trim_end(), delimiter);
            let cells = Vec::from_iter(read.iter().map(value)).iter().map(|cell| &**cell).collect();
            return Some(Ok(Row { line, cells, has_open_quote, ..Row::default() }));
        }
    })
}

/// A mark is left open, or what seems to close a cell stands in the middle of one: a second stray mark.
fn has_stray_quote(row: &str, delimiter: u8) -> bool {
    let mut after_closing = row.split('"').skip(2).step_by(2);
    row.matches('"').count() % 2 == 1
        || after_closing
            .any(|it| it.trim_start_matches(' ').bytes().next().is_some_and(|next| next != delimiter))
}

fn line_breaks(text: &str) -> usize {
    text.matches(['\r', '\n']).count() - text.matches("\r\n").count()
}
