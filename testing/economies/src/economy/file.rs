//! Economies and setoffs as CSV.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};

use csv::StringRecord;
use gridlock_book::MAX_AMOUNT_CENTS;

use super::{Economy, Row};

const REQUIRED: [&str; 4] = ["invoice", "debtor", "creditor", "amount_cents"];
const CONFIRMS: [&str; 2] = ["debtor_confirms", "creditor_confirms"];
const CREDITOR_AMOUNT: &str = "creditor_amount_cents";
const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
/// So much of a file is searched for its header.
const TOP_BYTES: u64 = 4096;
/// Rows and firms are counted in 32 bits, and a row can bring two new firms.
const MAX_ROWS: usize = (u32::MAX / 2) as usize;

/// Why a file could not be read or written.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The file could not be opened or read.
    #[error("cannot read {}: {cause}. Check the path and its permissions", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The file could not be written.
    #[error("cannot write {}: {cause}. Check that its folder exists and has room", path.display())]
    Write {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A line makes no sense.
    #[error("{}, line {line}: {problem}", path.display())]
    Line {
        /// The file.
        path: PathBuf,
        /// Counted from 1, which is the header.
        line: u64,
        /// What is wrong, and what to do.
        problem: String,
    },
}

impl Economy {
    /// Reads `invoice,debtor,creditor,amount_cents`, and if they are there `debtor_confirms`,
    /// `creditor_confirms` and `creditor_amount_cents`. Columns may come in any order.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let unreadable = |cause| FileError::Read { path: path.into(), cause };
        let mut file = File::open(path).map_err(unreadable)?;
        let mut top = Vec::new();
        file.by_ref().take(TOP_BYTES).read_to_end(&mut top).map_err(unreadable)?;
        let (delimiter, title_rows) = find_header(&top);
        let mut records = records(top.chain(file), delimiter);
        let mut record = StringRecord::new();
        for _ in 0..=title_rows {
            records.read_record(&mut record).map_err(|error| malformed(path, error))?;
        }
        let columns = Columns::find(&record).map_err(|problem| at(path, record.position(), problem))?;

        let mut economy = Self::default();
        let mut firms = HashMap::new();
        while records.read_record(&mut record).map_err(|error| malformed(path, error))? {
            if record.iter().any(|cell| !cell.trim().is_empty()) {
                economy
                    .read_row(&record, &columns, &mut firms)
                    .map_err(|problem| at(path, record.position(), problem))?;
            }
        }
        Ok(economy)
    }

    fn read_row(
        &mut self,
        record: &StringRecord,
        columns: &Columns,
        firms: &mut HashMap<String, u32>,
    ) -> Result<(), String> {
        if self.rows.len() == MAX_ROWS {
            return Err(format!("an economy has at most {MAX_ROWS} rows. Split the file"));
        }
        if record.len() != columns.count {
            return Err(format!(
                "there are {} fields, but the header has {}. \
                 Fill in every column, and put quotes around text that has a comma",
                record.len(),
                columns.count
            ));
        }
        let cells = columns.required.map(|column| &record[column]);
        if let Some(empty) = cells.iter().position(|cell| cell.is_empty()) {
            return Err(format!("{} is empty. Fill it in or remove the row", REQUIRED[empty]));
        }
        let [id, debtor, creditor, amount] = cells;
        let optional = |column: Option<usize>| column.map_or("", |column| record[column].trim());
        let mut firm = |id: &str| {
            firms.get(id).copied().unwrap_or_else(|| {
                let place = self.firms.len() as u32;
                self.firms.push(id.into());
                firms.insert(id.into(), place);
                place
            })
        };

        let amount_cents = cents(REQUIRED[3], amount.trim())?;
        let row = Row {
            debtor: firm(debtor),
            creditor: firm(creditor),
            amount_cents,
            creditor_amount_cents: match optional(columns.creditor_amount) {
                "" => amount_cents,
                cell => cents(CREDITOR_AMOUNT, cell)?,
            },
            debtor_confirms: flag(CONFIRMS[0], optional(columns.confirms[0]))?,
            creditor_confirms: flag(CONFIRMS[1], optional(columns.confirms[1]))?,
        };
        self.push(id, row);
        Ok(())
    }

    /// Writes the economy, with only those optional columns that it needs.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        let no_shows = self.rows.iter().any(|row| !(row.debtor_confirms && row.creditor_confirms));
        let disputes = self.rows.iter().any(|row| row.amount_cents != row.creditor_amount_cents);
        write_csv(path, |writer| {
            let mut header = REQUIRED.to_vec();
            header.extend(CONFIRMS.iter().filter(|_| no_shows));
            header.extend(disputes.then_some(CREDITOR_AMOUNT));
            writer.write_record(header)?;
            for (place, row) in self.rows.iter().enumerate() {
                writer.write_field(self.invoice_id(place))?;
                writer.write_field(&self.firms[row.debtor as usize])?;
                writer.write_field(&self.firms[row.creditor as usize])?;
                writer.write_field(row.amount_cents.to_string())?;
                if no_shows {
                    writer.write_field(if row.debtor_confirms { "1" } else { "0" })?;
                    writer.write_field(if row.creditor_confirms { "1" } else { "0" })?;
                }
                writer.write_record(disputes.then(|| row.creditor_amount_cents.to_string()))?;
            }
            Ok(())
        })
    }

    /// Writes `invoice,setoff_cents` for each pair of a row and its setoff.
    pub fn write_setoffs(
        &self,
        path: &Path,
        setoffs: impl IntoIterator<Item = (usize, u64)>,
    ) -> Result<(), FileError> {
        write_csv(path, |writer| {
            writer.write_record(["invoice", "setoff_cents"])?;
            setoffs
                .into_iter()
                .try_for_each(|(row, cents)| writer.write_record([self.invoice_id(row), &cents.to_string()]))
        })
    }
}

fn records<R: Read>(bytes: R, delimiter: u8) -> csv::Reader<R> {
    let mut builder = csv::ReaderBuilder::new();
    builder.buffer_capacity(1 << 20).delimiter(delimiter).has_headers(false).flexible(true).from_reader(bytes)
}

/// The separator, and how many rows stand above the header. Without one, the first row is blamed.
fn find_header(top: &[u8]) -> (u8, usize) {
    let with = |delimiter| {
        let mut rows = records(top, delimiter).into_records();
        Some((delimiter, rows.position(|row| row.is_ok_and(|it| Columns::find(&it).is_ok()))?))
    };
    DELIMITERS.into_iter().find_map(with).unwrap_or((b',', 0))
}

/// Where the header puts each column.
struct Columns {
    required: [usize; 4],
    confirms: [Option<usize>; 2],
    creditor_amount: Option<usize>,
    count: usize,
}

impl Columns {
    fn find(header: &StringRecord) -> Result<Self, String> {
        let letters = |text: &str| text.replace(|c: char| !c.is_alphanumeric(), "").to_lowercase();
        let find = |name: &str| header.iter().position(|cell| letters(cell) == letters(name));
        let mut required = [0; 4];
        for (column, name) in required.iter_mut().zip(REQUIRED) {
            *column = find(name).ok_or_else(|| {
                format!("there is no column {name}. Begin the file with the header {}", REQUIRED.join(","))
            })?;
        }
        Ok(Self {
            required,
            confirms: CONFIRMS.map(find),
            creditor_amount: find(CREDITOR_AMOUNT),
            count: header.len(),
        })
    }
}

fn cents(column: &str, cell: &str) -> Result<u64, String> {
    // A table tool writes a whole number so once its column has a gap.
    let cell = cell.strip_suffix(".0").unwrap_or(cell);
    if cell.is_empty() || !cell.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(format!(
            "{column} is {cell:?}. Write whole cents without a sign, such as 1250 for 12.50"
        ));
    }
    cell.parse().ok().filter(|&cents| cents <= MAX_AMOUNT_CENTS).ok_or_else(|| {
        format!("{column} is {cell}, over the limit of {MAX_AMOUNT_CENTS}. Split the invoice into parts")
    })
}

fn flag(column: &str, cell: &str) -> Result<bool, String> {
    match cell {
        "" | "1" | "1.0" => Ok(true),
        "0" | "0.0" => Ok(false),
        _ => Err(format!("{column} is {cell:?}. Write 1 or 0")),
    }
}

fn malformed(path: &Path, error: csv::Error) -> FileError {
    let problem = match error.kind() {
        csv::ErrorKind::Utf8 { .. } => "this is not UTF-8 text. Save the file as UTF-8".into(),
        _ => return FileError::Read { path: path.into(), cause: error.into() },
    };
    at(path, error.position(), problem)
}

fn at(path: &Path, position: Option<&csv::Position>, problem: String) -> FileError {
    let line = position.map_or(1, |position| position.line() + skipped_lines(path, position.byte()));
    FileError::Line { path: path.into(), line, problem }
}

/// The CSV reader starts a record where the last one ended, which is before any blank lines and in
/// the middle of a CRLF. This counts the line ends from there to the record's first character.
fn skipped_lines(path: &Path, offset: u64) -> u64 {
    use io::Seek;
    let count = || -> io::Result<u64> {
        // Opening a pipe a second time could block for ever.
        if !path.is_file() {
            return Ok(0);
        }
        let mut file = BufReader::new(File::open(path)?);
        file.seek(io::SeekFrom::Start(offset))?;
        let ends = file.bytes().map_while(Result::ok).take_while(|byte| b"\r\n".contains(byte));
        Ok(ends.filter(|&byte| byte == b'\n').count() as u64)
    };
    count().unwrap_or(0)
}

fn write_csv(
    path: &Path,
    records: impl FnOnce(&mut csv::Writer<File>) -> csv::Result<()>,
) -> Result<(), FileError> {
    let write = || -> io::Result<()> {
        let mut writer = csv::WriterBuilder::new().buffer_capacity(1 << 20).from_writer(File::create(path)?);
        records(&mut writer)?;
        writer.flush()
    };
    write().map_err(|cause| FileError::Write { path: path.into(), cause })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8]) -> Result<Economy, FileError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        Economy::read(file.path())
    }

    #[test]
    fn any_text_survives_writing_and_reading() {
        let text = "\u{feff}debtor,invoice,note,creditor,amount_cents,creditor_confirms,creditor_amount_cents\r\n\
                    \"Smith, Jones\",\"a \"\"b\"\"\nc\",x,Müller,1000000000000,1,\r\n\
                    Müller,7,, Müller,0,0,5\r\n";
        let economy = read(text.as_bytes()).unwrap();
        assert_eq!(economy.firms(), ["Smith, Jones", "Müller", " Müller"]);
        assert_eq!(economy.invoice_id(0), "a \"b\"\nc");
        assert_eq!(economy.rows()[0], Row::new(0, 1, 1_000_000_000_000));
        let disputed = Row { creditor_confirms: false, creditor_amount_cents: 5, ..Row::new(1, 2, 0) };
        assert_eq!(economy.rows()[1], disputed);

        let file = tempfile::NamedTempFile::new().unwrap();
        economy.write(file.path()).unwrap();
        assert_eq!(Economy::read(file.path()).unwrap(), economy);
    }

    #[test]
    fn a_file_is_read_as_a_spreadsheet_saves_it() {
        let clean = read(b"invoice,debtor,creditor,amount_cents,debtor_confirms\n1,a,b,5,0").unwrap();
        for text in [
            "Invoice;Debtor;Creditor;Amount cents;Debtor Confirms\r\n1;a;b;5;0\r\n;;;;\r\n",
            "Open invoices\n\ninvoice\tdebtor\tcreditor\tamount_cents\tdebtor_confirms\n  \n1\ta\tb\t5.0\t0.0",
        ] {
            assert_eq!(read(text.as_bytes()).unwrap(), clean, "{text}");
        }
    }

    #[test]
    fn errors_name_the_line() {
        let bad_rows: [(&[u8], &str); 7] = [
            (b"2,a,b,12.50,1", "whole cents"),
            (b"2,a,b,-5,1", "whole cents"),
            (b"2,a,b,99999999999999999999999,1", "over the limit"),
            (b"2,a,,5,1", "creditor is empty"),
            (b"2,a,b,5,yes", "Write 1 or 0"),
            (b"2,a,b", "3 fields"),
            (b"2,\xff,b,5,1", "UTF-8"),
        ];
        for (row, advice) in bad_rows {
            for end in ["\n", "\r\n"] {
                let good = ["invoice,debtor,creditor,amount_cents,debtor_confirms", "1,a,b,5,1", "", ""];
                let error = read(&[good.join(end).as_bytes(), row].concat()).unwrap_err().to_string();
                assert!(error.contains("line 4: ") && error.contains(advice), "{error}");
            }
        }
        assert!(read(b"").unwrap_err().to_string().contains("line 1: there is no column invoice"));
    }
}
