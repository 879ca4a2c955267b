//! The files between a fund's ledger and its book. Programs write and read them, so nothing is guessed.

use std::collections::HashSet;

use gridlock_book::{Invoice, MAX_AMOUNT_CENTS, normalise_firm_id};

use crate::Money;
use crate::bounds::{MAX_ROWS, value};
use crate::markup::cell;
use crate::money::{DecimalMark, parse_amount};
use crate::table::is_of_sums;

/// The last column may be left out.
const HEADER: [&str; 6] =
    ["user", "total_paid_in", "total_asked_for", "total_posted", "accept_up_to", "corrections"];

/// One row of a fund's file. Its totals are since the account was opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FundAccount {
    /// The user's id, normalised.
    pub user: String,
    /// All that it has paid in.
    pub paid_in_cents: u64,
    /// All that it has asked to be paid out.
    pub asked_cents: u64,
    /// The sum of its postings.
    pub posted_cents: i64,
    /// The deposit up to which it accepts others' cash.
    pub limit_cents: u64,
    /// How often one of its totals has been lowered.
    pub corrections: u32,
}

/// Why a fund's file is refused whole.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct FundFileError {
    line: u64,
    problem: String,
}

impl FundAccount {
    /// Reads a fund's file.
    pub fn read_all(file: &[u8]) -> Result<Vec<Self>, FundFileError> {
        let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(file);
        if !reader
            .headers()
            .is_ok_and(|header| header.iter().eq(HEADER.into_iter().take(header.len().max(5))))
        {
            return Err(FundFileError {
                line: 1,
                problem: format!("the header must be {}", HEADER[..5].join(",")),
            });
        }
        // The last amount of a file that was cut short would be read as a smaller one.
        if !file.ends_with(b"\n") {
            let line = file.split(|&byte| byte == b'\n').count() as u64;
            return Err(FundFileError {
                line,
                problem: "it has no line end, so the file may be cut short".into(),
            });
        }
        if file.split(|byte| b"\r\n".contains(byte)).filter(|it| !it.is_empty()).nth(MAX_ROWS + 1).is_some() {
            return Err(FundFileError { line: 1, problem: format!("it has more than {MAX_ROWS} rows") });
        }
        let mut users = HashSet::new();
        // Of the rows so far: how many they are, and the sums of their totals.
        let (mut rows, mut sums) = (0, [0; 3]);
        let line_at = |position: Option<&csv::Position>| position.map_or(0, csv::Position::line);
        let account = |record: csv::Result<csv::StringRecord>| {
            let record = record.map_err(|error| FundFileError {
                line: line_at(error.position()),
                problem: "it must have a cell for each column, in UTF-8".into(),
            })?;
            let once = |it: Self| {
                let totals = [it.paid_in_cents.into(), it.asked_cents.into(), i128::from(it.posted_cents)];
                // Under any label. A firm's id has digits.
                let adds_up =
                    rows > 1 && totals == sums && totals != [0; 3] && !it.user.contains(char::is_numeric);
                if adds_up || record[0].split_whitespace().any(is_of_sums) {
                    return Err(format!("{:?} is a row of sums. Take it out", value(&record[0])));
                }
                rows += usize::from(totals != [0; 3]);
                sums = [0, 1, 2].map(|at| sums[at] + totals[at]);
                match users.insert(it.user.clone()) {
                    true => Ok(it),
                    false => Err(format!("{} is listed twice", it.user)),
                }
            };
            Self::of(&record)
                .and_then(once)
                .map_err(|problem| FundFileError { line: line_at(record.position()), problem })
        };
        reader.records().map(account).collect()
    }

    fn of(record: &csv::StringRecord) -> Result<Self, String> {
        let user = normalise_firm_id(&record[0]);
        if !(1..=Invoice::MAX_NUMBER_AND_ID_BYTES).contains(&user.len()) {
            return Err(format!("{:?} is no firm's id", value(&record[0])));
        }
        let signed = |column: usize| {
            cents(&record[column]).ok_or_else(|| format!("write {} like 1700.00", HEADER[column]))
        };
        let unsigned =
            |column| u64::try_from(signed(column)?).map_err(|_| format!("{} is below zero", HEADER[column]));
        let corrections =
            record.get(5).map_or(Ok(0), str::parse).map_err(|_| "corrections must be a whole number")?;
        let limit_cents = unsigned(4)?;
        if limit_cents > MAX_AMOUNT_CENTS {
            return Err(format!("{} is above {}", HEADER[4], Money::cents(MAX_AMOUNT_CENTS)));
        }
        Ok(Self {
            user,
            paid_in_cents: unsigned(1)?,
            asked_cents: unsigned(2)?,
            posted_cents: signed(3)?,
            limit_cents,
            corrections,
        })
    }
}

fn cents(text: &str) -> Option<i64> {
    let unsigned = text.strip_prefix('-').unwrap_or(text);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let is_plain = fraction.len() <= 2 && whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
    Some(parse_amount(text, Some(DecimalMark::Point)).ok().filter(|_| is_plain)?.cents)
}

/// A table for a fund's ledger: in each row some texts, and then some amounts in cents.
pub fn fund_table<const TEXTS: usize, const AMOUNTS: usize>(
    header: &str,
    rows: impl Iterator<Item = ([String; TEXTS], [i128; AMOUNTS])>,
) -> String {
    let mut table = format!("{header}\n");
    for (texts, amounts) in rows {
        let amounts = amounts.map(|cents| format!("{:#}", Money::cents(cents)));
        table += &[&texts.map(|it| cell(&it))[..], &amounts].concat().join(",");
        table.push('\n');
    }
    table
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(rows: &str) -> Result<Vec<FundAccount>, String> {
        FundAccount::read_all(format!("{}\n{rows}", HEADER[..5].join(",")).as_bytes())
            .map_err(|it| it.to_string())
    }

    #[test]
    fn reads_plain_amounts() {
        let account = FundAccount {
            user: "DE1".into(),
            paid_in_cents: 60_000,
            asked_cents: 50,
            posted_cents: -107,
            limit_cents: 0,
            corrections: 0,
        };
        assert_eq!(read("de 1,600,0.5,-1.07,0\r\n"), Ok(vec![account]));
        assert_eq!(read(""), Ok(vec![]));
    }

    #[test]
    fn refuses_whatever_could_be_misread() {
        for (rows, problem) in [
            ("A,1.000,0,0,0\n", "line 2: write total_paid_in like 1700.00"),
            ("A,\"1,50\",0,0,0\n", "line 2: write total_paid_in like 1700.00"),
            ("A,1,,0,0\n", "line 2: write total_asked_for like 1700.00"),
            ("A,1,0,99999999999999999999,0\n", "line 2: write total_posted like 1700.00"),
            ("A,1,-1,0,0\n", "line 2: total_asked_for is below zero"),
            ("A,1,0,0,99999999999\n", "line 2: accept_up_to is above 10,995,116,277.75"),
            ("A,1,0,0,0\na,2,0,0,0\n", "line 3: A is listed twice"),
            ("A1,1,0,0,0\nTotal,1,0,0,0\n", "line 3: \"Total\" is a row of sums. Take it out"),
            ("A1,1,0,0,5\nA2,2,1,0,5\nKopā,3,1,0,0\n", "line 4: \"Kopā\" is a row of sums. Take it out"),
            (&"A,1,0,0,0\n".repeat(MAX_ROWS + 1), "line 1: it has more than 524288 rows"),
            ("-,1,0,0,0\n", "line 2: \"-\" is no firm's id"),
            ("A,1,0,0\n", "line 2: it must have a cell for each column, in UTF-8"),
            ("A,1,0,0,20", "line 2: it has no line end, so the file may be cut short"),
        ] {
            assert_eq!(read(rows), Err(problem.into()));
        }
        assert!(FundAccount::read_all(b"user,balance\nA,1\n").is_err());
    }
}
