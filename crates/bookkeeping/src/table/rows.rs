//! CSV text as rows that know their line.

use super::TOP_ROWS;
use crate::bounds::{MAX_CELLS, Room, TooBig, value};

/// What may separate cells. Excel uses a semicolon wherever the decimal mark is a comma.
pub(super) const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// So much of a file is searched for its header.
const TOP_BYTES: usize = 64 << 10;
const MAX_COLUMNS: usize = 1024;

#[derive(Clone)]
pub(crate) struct Row {
    /// The line on which it starts.
    pub line: usize,
    pub cells: csv::StringRecord,
    /// A stray quotation mark made it swallow the lines that follow.
    pub has_open_quote: bool,
    /// In a workbook, the columns whose cell is not text, each with the currency that its format shows, or nothing.
    pub numbers: Vec<(usize, &'static str)>,
}

impl Row {
    pub fn filled(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().filter(|cell| !cell.is_empty())
    }

    /// If a workbook's cell is not text: the currency that its format shows, or nothing.
    pub fn number_in(&self, column: usize) -> Option<&'static str> {
        self.numbers.binary_search_by_key(&column, |&(at, _)| at).ok().map(|found| self.numbers[found].1)
    }

    /// Its first cell with a letter, or else its first that is not empty.
    pub fn label(&self) -> &str {
        self.filled()
            .find(|cell| cell.contains(char::is_alphabetic))
            .or(self.filled().next())
            .unwrap_or_default()
    }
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
            return Some(Ok(Row { line, cells, has_open_quote, numbers: Vec::new() }));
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
