//! Excel workbooks (XLSX). Each sheet becomes the rows of a table.

mod formula;

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Cursor, Read, Seek, SeekFrom, Write};
use std::rc::Rc;

use calamine::{DataRef, Dimensions, Reader, SheetType, SheetVisible, Xlsx, XlsxFormulaMetadata};
use quick_xml::events::Event;
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipArchive, ZipWriter};

use self::formula::{Calculator, Position, Value};
use crate::Problem;
use crate::bounds::{MAX_CELLS, Room, value};
use crate::money::currency_named_in;
use crate::table::{Formatting, Row, has_a_scale};

/// A cell may claim any place.
const MAX_COLUMNS: usize = 256;
const MAX_PARTS: usize = 4096;
/// The library copies a path for each sheet, and a font's name and a format for each style. These bound the products.
const MAX_SHEETS: usize = 256;
const MAX_RELATIONSHIP_BYTES: usize = 16 << 10;
const MAX_STYLE_BYTES: usize = 512;
/// Excel keeps no more digits than this.
const SIGNIFICANT_DIGITS: usize = 15;
/// What a cell has for its text if it has a formula whose result is not known.
pub(crate) const UNCALCULATED: &str = "#UNCALCULATED";

/// What a workbook's parts show of it, and the library does not.
#[derive(Default)]
struct Traits {
    has_hidden_rows: bool,
    has_formulas: bool,
    has_merged_cells: bool,
    /// It asks a spreadsheet to work all formulas out on opening, so their stored results mean nothing.
    asks_to_be_calculated: bool,
    /// Excel keeps the order in which it has worked them out.
    has_calculation_chain: bool,
}

struct Cell {
    row: u32,
    column: u32,
    text: Box<str>,
    /// If it is a number or a date: the currency that its format shows, or nothing.
    number_in: Option<&'static str>,
    is_struck: bool,
}

/// The library gives no styles within a cell, so this is put before each struck run. Unicode keeps it for such use.
const STRUCK: &str = "\u{fdd0}";

/// The name and the rows of each visible sheet that is not empty.
pub(crate) fn sheets(bytes: &[u8]) -> Result<Vec<(String, Vec<Row>)>, Problem> {
    let (unpacked, traits) = unpack(bytes)?;
    let mut workbook = Xlsx::new(Metered::new(&unpacked)).map_err(unreadable)?;
    // A shared string may be named by any number of cells.
    let mut text_room = Room::to_unpack(bytes);
    let (mut row_room, mut cell_room) = (Room::for_rows(bytes.len()), Room(MAX_CELLS.min(text_room.0 / 8)));
    let mut filled_room = room_for_values(bytes.len());
    let mut work = Room(16 * filled_room.0);
    let (mut sheets, mut formats) = (Vec::new(), None);
    for sheet in workbook.sheets_metadata().to_vec() {
        if sheet.typ != SheetType::WorkSheet || sheet.visible != SheetVisible::Visible {
            continue;
        }
        let missing = |_| if traits.has_hidden_rows { Problem::HiddenRows } else { Problem::Spreadsheet };
        let mut results = HashMap::new();
        if traits.has_formulas {
            let mut reader = workbook.worksheet_cells_reader(&sheet.name).map_err(missing)?;
            let next = || reader.next_cell_with_formula_metadata().transpose();
            let cells =
                std::iter::from_fn(next).map(|cell| cell.map(|it| (it.pos, stored(&it.value), it.formula)));
            results =
                missing_results(cells.map(|it| it.map_err(unreadable)), &traits, bytes.len(), &mut work)?;
        }
        let mut reader = workbook.worksheet_cells_reader(&sheet.name).map_err(missing)?;
        let formats: &Vec<_> = formats.get_or_insert_with(|| {
            let formats = reader.styles().iter().map(|style| style.number_format.as_ref());
            formats.map(|format| Format::of(format.map_or("", |it| &it.format_code))).collect()
        });
        let mut cells = Vec::new();
        while let Some((cell, style)) = reader.next_cell_with_style_id().map_err(unreadable)? {
            let (row, column) = cell.get_position();
            let result = results.get(&(row, column)).map(|result| match (*result, cell.get_value()) {
                (None, _) | (_, DataRef::DateTime(_)) => DataRef::SharedString(UNCALCULATED),
                (Some(number), _) => DataRef::Float(number),
            });
            let content = result.as_ref().unwrap_or(cell.get_value());
            let (mut whole, format) = (text_of(content), formats.get(style));
            // That is then no invoice's number, and an amount only with `Cr` or `Dr`.
            if let (DataRef::Int(_) | DataRef::Float(_), Some(Format::Adding(code))) = (content, format) {
                whole = format!("{whole} {code}").into();
            }
            text_room.take(whole.len())?;
            let has_struck_text = whole.contains(STRUCK);
            if has_struck_text {
                whole = whole.replace(STRUCK, "").into();
            }
            let text = Box::<str>::from(value(&whole));
            let is_number = result.is_some()
                || matches!(content, DataRef::Int(_) | DataRef::Float(_) | DataRef::DateTime(_));
            let number_in = is_number.then_some(if let Some(Format::Plain(it)) = format { *it } else { "" });
            if !text.is_empty() {
                filled_room.take(1)?;
                let font = reader.styles().get(style).and_then(|style| style.font.as_ref());
                let is_struck = has_struck_text || font.is_some_and(|font| font.strikethrough);
                cells.push(Cell { row, column, text, number_in, is_struck });
            }
        }
        cells.sort_unstable_by_key(|cell| (cell.row, cell.column));
        let Some(last) = cells.iter().map(|cell| cell.column as usize).max() else { continue };
        let is_one_place = |two: &[Cell]| (two[0].row, two[0].column) == (two[1].row, two[1].column);
        if last >= MAX_COLUMNS || cells.windows(2).any(is_one_place) {
            return Err(Problem::Spreadsheet);
        }
        let mut rows = Vec::new();
        for cells in cells.chunk_by(|a, b| a.row == b.row) {
            row_room.take(1)?;
            cell_room.take(last + 1)?;
            rows.push(as_row(cells, last + 1));
        }
        if traits.has_merged_cells {
            drop(reader);
            let ranges = workbook.merge_cells_by_sheet_name(&sheet.name).map_err(unreadable)?;
            note_merged_cells(&ranges, &mut rows, &mut text_room)?;
        }
        sheets.push((value(&sheet.name).into_owned(), rows));
    }
    if sheets.is_empty() { Err(Problem::Spreadsheet) } else { Ok(sheets) }
}

/// The value of each will be copied into the rows that it covers.
fn note_merged_cells(ranges: &[Dimensions], rows: &mut [Row], text_room: &mut Room) -> Result<(), Problem> {
    for Dimensions { start, end } in ranges.iter().filter(|it| it.start.0 < it.end.0) {
        let [line, last_line] = [start.0, end.0].map(|row| (row as usize).saturating_add(1));
        let column = start.1 as usize;
        let Ok(first) = rows.binary_search_by_key(&line, |row| row.line) else { continue };
        let covered = rows.partition_point(|row| row.line <= last_line) - first;
        if let Some(text) = rows[first].cells.get(column).filter(|it| !it.is_empty()) {
            text_room.take(text.len().saturating_mul(covered))?;
            rows[first].formatting.get_or_insert_default().merged.push((column, last_line));
        }
    }
    Ok(())
}

/// A cell's stored value, as a formula sees it. An empty cell has none.
fn stored(content: &DataRef) -> Option<Value> {
    match content {
        DataRef::Int(number) => Some(Value::Number(*number as f64)),
        DataRef::Float(number) => Some(Value::Number(*number)),
        DataRef::DateTime(time) if time.as_f64() == 0.0 => Some(Value::Number(0.0)),
        DataRef::String(_) | DataRef::SharedString(_) => {
            (!text_of(content).is_empty()).then_some(Value::Text)
        }
        DataRef::Empty => None,
        _ => Some(Value::Unknown),
    }
}

/// The result of each formula in a sheet whose stored one cannot be trusted, if it can be worked out.
fn missing_results(
    all: impl Iterator<Item = Result<(Position, Option<Value>, Option<XlsxFormulaMetadata>), Problem>>,
    traits: &Traits,
    file_bytes: usize,
    work: &mut Room,
) -> Result<HashMap<Position, Option<f64>>, Problem> {
    let mut cells = BTreeMap::new();
    let mut shared = HashMap::new();
    // The formulas to work out, each with whether its stored result is 0 or missing.
    let mut doubted = Vec::new();
    let mut was_calculated = traits.has_calculation_chain;
    let mut room = room_for_values(file_bytes);
    for cell in all {
        let (at, mut value, formula) = cell?;
        if let Some(formula) = formula {
            let written = |text: String| Value::Formula { text: Rc::from(text), origin: at };
            let formula = match formula {
                XlsxFormulaMetadata::Normal { formula } => written(formula),
                XlsxFormulaMetadata::Shared { shared_index, formula, .. } => {
                    shared.entry(shared_index).insert_entry(written(formula)).get().clone()
                }
                other => {
                    other.shared_index().and_then(|it| shared.get(&it).cloned()).unwrap_or(Value::Unknown)
                }
            };
            let is_blank = matches!(value, None | Some(Value::Number(0.0)));
            was_calculated |= !is_blank;
            if is_blank || (traits.asks_to_be_calculated && matches!(value, Some(Value::Number(_)))) {
                doubted.push((at, is_blank));
                value = Some(formula);
            }
        }
        if let Some(value) = value {
            room.take(1)?;
            cells.insert(at, value);
        }
    }
    let is_zero_true = was_calculated && !traits.asks_to_be_calculated;
    let mut calculator = Calculator { cells, work };
    let results = doubted.into_iter().map(|(at, is_blank)| (at, calculator.result(at), is_blank));
    let wanted = results.filter(|&(_, result, is_blank)| result.is_some() || (is_blank && !is_zero_true));
    Ok(wanted.map(|(at, result, _)| (at, result)).collect())
}

/// For the cells that are not empty, or for the shared strings. A real one takes about five bytes of the file.
fn room_for_values(file_bytes: usize) -> Room {
    Room(200_000 + file_bytes / 2)
}

fn unreadable(_: impl std::error::Error) -> Problem {
    Problem::Spreadsheet
}

/// The same archive without compression, so that the library's work can be metered by the bytes that it reads.
/// A part with hidden rows is left out, so that only a sheet which is read fails for them.
fn unpack(bytes: &[u8]) -> Result<(Vec<u8>, Traits), Problem> {
    let mut archive = ZipArchive::new(Metered::new(bytes)).map_err(unreadable)?;
    Room(MAX_PARTS).take(archive.len())?;
    let mut room = Room::to_unpack(bytes);
    let mut unpacked = ZipWriter::new(Cursor::new(Vec::new()));
    let stored = SimpleFileOptions::DEFAULT.compression_method(CompressionMethod::Stored);
    let mut traits = Traits::default();
    for index in 0..archive.len() {
        let part = archive.by_index(index).map_err(unreadable)?;
        let (name, mut content) = (String::from_utf8_lossy(part.name_raw()).into_owned(), Vec::new());
        part.take(room.0 as u64 + 1).read_to_end(&mut content).map_err(unreadable)?;
        room.take(content.len())?;
        let struck = match check_what_is_copied(&content, bytes.len(), &mut traits) {
            Err(Problem::HiddenRows) => {
                traits.has_hidden_rows = true;
                continue;
            }
            checked => checked?,
        };
        unpacked.start_file(name, stored).map_err(unreadable)?;
        let cuts = [&[0], &struck[..], &[content.len()]].concat();
        let pieces = Vec::from_iter(cuts.windows(2).map(|cut| &content[cut[0]..cut[1]]));
        unpacked.write_all(&pieces.join(STRUCK.as_bytes())).map_err(unreadable)?;
    }
    Ok((unpacked.finish().map_err(unreadable)?.into_inner(), traits))
}

/// It reads a part as the library does, which therefore stops at the same fault, if there is one.
/// It gives the places at which a run of struck text begins.
fn check_what_is_copied(part: &[u8], file_bytes: usize, traits: &mut Traits) -> Result<Vec<usize>, Problem> {
    let (mut reader, mut buffer) = (quick_xml::Reader::from_reader(part), Vec::new());
    reader.config_mut().check_end_names = false;
    // A style takes as much memory as a row.
    let (mut styles, mut strings) = (Room::for_rows(file_bytes), room_for_values(file_bytes));
    let (mut sheets, mut depth) = (Room(MAX_SHEETS), Room(MAX_PARTS));
    let (mut is_row_hidden, mut is_run_struck, mut struck) = (false, false, Vec::new());
    loop {
        buffer.clear();
        let tag = match reader.read_event_into(&mut buffer) {
            Ok(Event::Start(tag)) => depth.take(1).map(|()| tag)?,
            Ok(Event::Empty(tag)) if tag.local_name().as_ref() == "row" => continue,
            Ok(Event::Empty(tag)) => tag,
            Ok(Event::End(tag)) => {
                is_row_hidden &= tag.local_name().as_ref() != "row";
                depth.0 += 1;
                continue;
            }
            Ok(Event::Eof) | Err(_) => return Ok(struck),
            Ok(_) => continue,
        };
        let attribute =
            |name: &str| tag.attributes().with_checks(false).flatten().find(|it| it.key.as_ref() == name);
        let is_set = |name| attribute(name).is_some_and(|it| !["0", "false"].contains(&it.value.trim()));
        let is_flat = || {
            attribute("ht").is_some_and(|it| it.value.trim().parse().is_ok_and(|points: f64| points < 2.0))
        };
        match tag.local_name().as_ref() {
            // The library does not say which rows a filter hides, and those may be the paid bills.
            "row" => is_row_hidden = is_set("hidden") || is_flat(),
            "v" | "is" | "f" if is_row_hidden => return Err(Problem::HiddenRows),
            "strike" => is_run_struck = attribute("val").is_none() || is_set("val"),
            "t" if std::mem::take(&mut is_run_struck) => struck.push(reader.buffer_position() as usize),
            "f" => traits.has_formulas = true,
            "calcPr" => traits.asks_to_be_calculated = is_set("fullCalcOnLoad"),
            "mergeCell" => traits.has_merged_cells = true,
            "calcChain" => traits.has_calculation_chain = true,
            "sheet" => sheets.take(1)?,
            "si" => strings.take(1)?,
            "Relationship" => Room(MAX_RELATIONSHIP_BYTES).take(tag.len())?,
            "xf" | "font" | "fill" | "border" => styles.take(1)?,
            "name" | "numFmt" => Room(MAX_STYLE_BYTES).take(tag.len())?,
            _ => {}
        }
    }
}

/// An archive that can be read only a few times over. Its parts may overlap, and many sheets may name one part.
struct Metered<'a> {
    bytes: Cursor<&'a [u8]>,
    room: Room,
}

impl<'a> Metered<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes: Cursor::new(bytes), room: Room(3 * bytes.len() + (1 << 20)) }
    }
}

impl Read for Metered<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.read(buffer)?;
        self.room.take(count).map_err(|_| io::ErrorKind::FileTooLarge)?;
        Ok(count)
    }
}

impl Seek for Metered<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.bytes.seek(to)
    }
}

fn as_row(cells: &[Cell], width: usize) -> Row {
    let mut texts = vec![""; width];
    cells.iter().for_each(|cell| texts[cell.column as usize] = &cell.text);
    let struck = Vec::from_iter(cells.iter().filter(|cell| cell.is_struck).map(|cell| cell.column as usize));
    Row {
        line: (cells[0].row as usize).saturating_add(1),
        cells: texts.into(),
        numbers: cells.iter().filter_map(|cell| Some((cell.column as usize, cell.number_in?))).collect(),
        has_open_quote: false,
        formatting: (!struck.is_empty()).then(|| Box::new(Formatting { struck, merged: Vec::new() })),
    }
}

/// How a cell shows its number.
enum Format {
    /// With this currency or with none, as `#,##0.00 "zł"` and `[$£-809]0.00` do.
    Plain(&'static str),
    /// With more that may matter, as `0.00 "Cr"`, `0.00 [$lei-418]`, `"RE-"0000` and `0000\/000` do.
    Adding(String),
}

impl Format {
    fn of(code: &str) -> Self {
        // What is shown of a positive number, with `#` for each of its digits.
        let (mut shown, mut letters) = (String::new(), code.chars());
        while let Some(letter) = letters.next() {
            match letter {
                ';' => break,
                '"' => shown.extend(letters.by_ref().take_while(|&it| it != '"')),
                '\\' => shown.extend(letters.next()),
                '_' | '*' => drop(letters.next()),
                '[' => {
                    let inside = String::from_iter(letters.by_ref().take_while(|&it| it != ']'));
                    shown.extend(inside.strip_prefix('$').and_then(|it| it.split('-').next()));
                }
                '0' | '?' => shown.push('#'),
                _ => shown.push(letter),
            }
        }
        // The `$` after a bracket marks a sign, and is none itself.
        let currency = currency_named_in(&code.replace("[$", " ").replace('\\', ""));
        if let Some(currency) = currency.filter(|_| !has_a_scale(&shown.replace('#', " "))) {
            return Self::Plain(currency);
        }
        let added = shown.replace(|it: char| it.is_whitespace() || "#.,'\u{2019}+@".contains(it), "");
        match added.to_uppercase().as_str() {
            "" | "GENERAL" => Self::Plain(""),
            "EURO" => Self::Plain("EUR"),
            "CR" | "DR" if !code.contains(';') => Self::Adding(added),
            _ => Self::Adding(format!("shown as {}", value(code))),
        }
    }
}

fn text_of<'a>(cell: &'a DataRef) -> std::borrow::Cow<'a, str> {
    match cell {
        DataRef::Int(number) => number.to_string().into(),
        DataRef::Float(number) => as_excel_keeps(*number).into(),
        DataRef::String(text) | DataRef::DateTimeIso(text) | DataRef::DurationIso(text) => text.into(),
        DataRef::SharedString(text) => (*text).into(),
        DataRef::Bool(is_true) => is_true.to_string().into(),
        DataRef::DateTime(time) => {
            let (year, month, day, ..) = time.to_ymd_hms_milli();
            format!("{year:04}-{month:02}-{day:02}").into()
        }
        DataRef::Error(error) => error.to_string().into(),
        DataRef::Empty => "".into(),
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
