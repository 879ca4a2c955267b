//! Excel workbooks (XLSX). Each sheet becomes CSV text with one line for each row, so that it is read as any
//! other table and findings name its rows.

use std::io::Cursor;

use calamine::{DataRef, Reader, SheetType, SheetVisible, Xlsx};

/// A cell may claim any place, so these bound the text that a small file can make.
const MAX_COLUMNS: usize = 256;
const MAX_TEXT_BYTES: usize = 256 << 20;
/// Excel keeps no more digits than this.
const SIGNIFICANT_DIGITS: usize = 15;

/// The name and the text of each visible sheet that is not empty, unless this is no readable workbook.
pub(crate) fn sheets(bytes: &[u8]) -> Option<Vec<(String, String)>> {
    let mut workbook = Xlsx::new(Cursor::new(bytes)).ok()?;
    let (mut sheets, mut room) = (Vec::new(), MAX_TEXT_BYTES);
    for sheet in workbook.sheets_metadata().to_vec() {
        if sheet.typ != SheetType::WorkSheet || sheet.visible != SheetVisible::Visible {
            continue;
        }
        let mut reader = workbook.worksheet_cells_reader(&sheet.name).ok()?;
        let mut cells = Vec::new();
        while let Some(cell) = reader.next_cell().ok()? {
            let ((row, column), text) = (cell.get_position(), text_of(cell.get_value()));
            if !text.is_empty() {
                room = room.checked_sub(text.len() + 1)?;
                cells.push((row as usize, column as usize, text));
            }
        }
        cells.sort_unstable();
        let Some(width) = cells.iter().map(|&(_, column, _)| column + 1).max() else { continue };
        let height = cells.last()?.0 + 1;
        room = room.checked_sub(height * width).filter(|_| width <= MAX_COLUMNS)?;
        sheets.push((sheet.name, as_csv(&cells, width)));
    }
    Some(sheets).filter(|sheets| !sheets.is_empty())
}

fn as_csv(cells: &[(usize, usize, String)], width: usize) -> String {
    let (mut text, mut line) = (String::new(), 0);
    for row in cells.chunk_by(|a, b| a.0 == b.0) {
        text += &"\n".repeat(row[0].0 - line);
        line = row[0].0;
        let mut fields = vec![String::new(); width];
        for (_, column, cell) in row {
            fields[*column] = format!("\"{}\"", cell.replace('"', "\"\"").replace(['\r', '\n'], " "));
        }
        text += &fields.join(",");
    }
    text
}

fn text_of(cell: &DataRef) -> String {
    match cell {
        DataRef::Int(number) => number.to_string(),
        DataRef::Float(number) => as_excel_keeps(*number),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => text.clone(),
        DataRef::SharedString(text) => (*text).to_owned(),
        DataRef::Bool(is_true) => is_true.to_string(),
        DataRef::DateTime(time) => {
            let (year, month, day, ..) = time.to_ymd_hms_milli();
            format!("{year:04}-{month:02}-{day:02}")
        }
        DataRef::Error(error) => error.to_string(),
        DataRef::Empty => String::new(),
    }
}

/// Without the noise of binary fractions. A number too long for Excel is written as Excel shows it, which
/// is how a damaged invoice number is recognised.
fn as_excel_keeps(number: f64) -> String {
    let scientific = format!("{number:.*E}", SIGNIFICANT_DIGITS - 1);
    if number.abs() >= 1e15 {
        return scientific.replace('E', "E+");
    }
    scientific.parse::<f64>().map_or(scientific, |rounded| rounded.to_string())
}
