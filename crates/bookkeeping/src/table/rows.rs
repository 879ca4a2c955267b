//! CSV text as rows that know their line.

/// What may separate cells. Excel uses a semicolon wherever the decimal mark is a comma.
pub(super) const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];

pub(super) struct Row {
    /// The line on which it starts.
    pub line: usize,
    pub cells: csv::StringRecord,
    /// A stray quotation mark made it swallow the lines that follow.
    pub has_open_quote: bool,
}

impl Row {
    pub fn filled(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().filter(|cell| !cell.is_empty())
    }
}

/// The rows that are not blank, with their cells trimmed.
pub(super) fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = Row> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    let mut reader = builder.from_reader(text.as_bytes());
    let (mut counted, mut line) = (0, 1);
    let next = move || {
        let mut cells = csv::StringRecord::new();
        let before = reader.position().byte() as usize;
        // With valid text in memory and rows of any width, the reader has no way to fail.
        reader.read_record(&mut cells).ok().filter(|&found| found)?;
        // The reader's own line numbers point at the blank lines before a row, so count afresh.
        let raw = text[before..reader.position().byte() as usize].trim_start_matches(['\r', '\n']);
        let start = reader.position().byte() as usize - raw.len();
        line += line_breaks(&text[counted..start]);
        counted = start;
        let has_open_quote = line_breaks(raw.trim_end()) > 0 && raw.matches('"').count() % 2 == 1;
        Some(Row { line, cells, has_open_quote })
    };
    std::iter::from_fn(next).filter(|row| row.filled().next().is_some())
}

fn line_breaks(text: &str) -> usize {
    text.matches(['\r', '\n']).count() - text.matches("\r\n").count()
}
