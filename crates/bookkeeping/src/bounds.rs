//! What a file may take of time, memory and the screen. Other firms write some of the files.

use std::borrow::Cow;

use crate::settings::key;

/// The most that a file may hold, and that a workbook may unpack to.
pub const MAX_FILE_BYTES: usize = 64 << 20;
/// In one CSV file, or in all sheets of a workbook. Blank rows do not count.
pub(crate) const MAX_ROWS: usize = 1 << 19;
pub(crate) const MAX_CELLS: usize = 1 << 24;
/// Of a cell or an element. One value, such as a heading, may be copied for every row.
const MAX_VALUE_BYTES: usize = 200;

/// The file would take more than these bounds allow.
pub(crate) struct TooBig;

/// What is left of a bound.
pub(crate) struct Room(pub usize);

impl Room {
    /// For what a compressed file unpacks to. Real workbooks are compressed about tenfold.
    pub fn to_unpack(file: &[u8]) -> Self {
        Self(file.len().saturating_mul(100).saturating_add(2 << 20).min(MAX_FILE_BYTES))
    }

    /// For the rows of a file of this length. Each may take two kilobytes by the time that it is reported.
    pub fn for_rows(file_bytes: usize) -> Self {
        Self((20_000 + file_bytes / 10).min(MAX_ROWS))
    }

    pub fn take(&mut self, amount: usize) -> Result<(), TooBig> {
        self.0 = self.0.checked_sub(amount).ok_or(TooBig)?;
        Ok(())
    }
}

/// A value from a file as it is kept: trimmed, short, and on one line. What was cut is no amount and no date.
pub fn value(text: &str) -> Cow<'_, str> {
    let text = text.trim();
    // A ligature may stand for fifteen letters, and counts as those.
    let mut room = Room(MAX_VALUE_BYTES);
    let size =
        |c: char| if c < '\u{2000}' { c.len_utf8() } else { key(&c.to_string()).chars().count().max(3) };
    match text.char_indices().find(|&(_, c)| room.take(size(c)).is_err()) {
        Some((end, _)) => format!("{}…", one_line(&text[..end])).into(),
        None => one_line(text),
    }
}

/// With a space for each character that could begin a line, steer a terminal, or reverse the text after it.
pub fn one_line(text: &str) -> Cow<'_, str> {
    let steers = |c: char| c.is_control() || matches!(c, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    if text.contains(steers) { text.replace(steers, " ").into() } else { text.into() }
}
