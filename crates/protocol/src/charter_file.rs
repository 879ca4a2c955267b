//! A charter as a file: its terms in TOML, its history, and two notes that belong to this copy alone.
//!
//! The notes are comments. Programs refuse a key that they do not know, and firms upgrade when they please.

use std::time::SystemTime;
use std::{fs, path::Path};

use jiff::{Timestamp, civil::Date, tz::TimeZone};
use serde::{Deserialize, Serialize};

use crate::{Amendment, Charter, CharterError, Operator, Terms, VERSION, decode, encode};

/// Begins the first line of a copy that has a date.
const DATE_NOTE: &str = "# Last known to be in force on ";
/// Begins the last line of a copy that has no history yet.
const ADDRESS_NOTE: &str = "# The addresses as founded, by which a correction is recognised. Do not edit: ";

/// How an amended charter came to its terms. The parts are encoded, so that editing the terms leaves them alone.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct History {
    founding: String,
    enactments: Vec<String>,
}

fn parse(text: &str) -> Result<(Terms, Option<History>), CharterError> {
    let mut table: toml::Table = toml::from_str(text)?;
    Ok(match table.remove("history") {
        Some(history) => (table.try_into()?, Some(history.try_into()?)),
        // From the text, an error names its line.
        None => (toml::from_str(text)?, None),
    })
}

fn from_hex<T: serde::de::DeserializeOwned>(text: &str) -> Result<T, CharterError> {
    hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok()).ok_or(CharterError::History)
}

/// Only the comments above the terms count, since a name can have lines that look like one.
fn date_note(text: &str) -> Option<&str> {
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
    let mut comments = lines.take_while(|line| line.is_empty() || line.starts_with('#'));
    comments.find_map(|line| line.strip_prefix(DATE_NOTE))
}

/// The last one counts, which comes after all names.
fn address_note(text: &str) -> Option<&str> {
    text.lines().rev().find_map(|line| line.strip_prefix(ADDRESS_NOTE)).map(str::trim)
}

/// The terms of an unamended copy, without the corrections that were made in it.
fn as_founded(terms: &Terms, text: &str) -> Terms {
    let mut founded = terms.clone();
    if let Some(Ok((operators, urls))) = address_note(text).map(from_hex::<(Vec<Operator>, _)>) {
        let seats = founded.operators.iter_mut().zip(operators);
        seats.filter(|(ours, noted)| ours.key == noted.key).for_each(|(ours, noted)| *ours = noted);
        founded.web.urls = urls;
    }
    founded
}

fn utc_date(time: Timestamp) -> Date {
    time.to_zoned(TimeZone::UTC).date()
}

impl Terms {
    /// Reads the terms of a charter's file that may have been edited, and leaves its history unchecked.
    pub fn load(path: &Path) -> Result<Self, CharterError> {
        Ok(Self::load_with_amendments(path)?.0)
    }

    /// The same, with the number of amendments in that history.
    pub fn load_with_amendments(path: &Path) -> Result<(Self, u32), CharterError> {
        let (terms, history) = parse(&fs::read_to_string(path)?)?;
        Ok((terms, history.map_or(0, |history| history.enactments.len() as u32)))
    }
}

impl Charter {
    /// Reads a charter's text.
    pub fn from_toml(text: &str) -> Result<Self, CharterError> {
        let charter = Self::from_readable_toml(text).map_err(|error| {
            let version =
                toml::from_str::<toml::Table>(text).ok().and_then(|it| it.get("version")?.as_integer());
            let is_unreadable = matches!(error, CharterError::Syntax(_) | CharterError::History);
            let later = version.filter(|&version| is_unreadable && version > VERSION.into());
            later.map_or(error, CharterError::Version)
        })?;
        let in_force_on =
            date_note(text).map(|date| date.trim().parse()).transpose().map_err(|_| CharterError::Date)?;
        Ok(Self { in_force_on, ..charter })
    }

    fn from_readable_toml(text: &str) -> Result<Self, CharterError> {
        let (terms, history) = parse(text)?;
        let Some(History { founding, enactments }) = history else {
            let founding = as_founded(&terms, text);
            return Ok(Self { founding, ..Self::new(terms)? });
        };
        let mut charter = Self::new(from_hex(&founding)?)?;
        for enactment in enactments {
            charter = charter.follow(&from_hex(&enactment)?).map_err(|_| CharterError::History)?;
        }
        terms.check()?;
        if terms.digest() == charter.terms.digest() {
            Ok(Self { terms, ..charter })
        } else {
            Err(CharterError::Edited)
        }
    }

    /// Reads a charter's file, unless its own date or the file's is more than the [`Amendment::TRUSTING_PERIOD`] ago.
    /// So many of its operators may have been replaced since then that they could pose as the cooperative.
    pub fn load(path: &Path) -> Result<Self, CharterError> {
        let age = fs::metadata(path)?.modified()?.elapsed().unwrap_or_default();
        if age > Amendment::TRUSTING_PERIOD.unsigned_abs() {
            return Err(CharterError::TooOld);
        }
        let charter = Self::load_of_any_age(path)?;
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        charter.confirmed_at_s(now_s).map(|_| charter)
    }

    /// For a server, which the log keeps up to date, and for a caller that asks [`Self::confirmed_at_s`] itself.
    pub fn load_of_any_age(path: &Path) -> Result<Self, CharterError> {
        Self::from_toml(&fs::read_to_string(path)?)
    }

    /// When a copy that was had from the operators at `now_s` was last known to be in force, in seconds since 1970. It
    /// fails if that is too long ago to trust it. A copy without a date is taken to be current.
    pub fn confirmed_at_s(&self, now_s: u64) -> Result<u64, CharterError> {
        let Some(date) = self.in_force_on else { return Ok(now_s) };
        let midnight = date.to_zoned(TimeZone::UTC).map_err(|_| CharterError::Date)?.timestamp();
        let then_s = now_s.min(midnight.as_second().max(0).unsigned_abs());
        let is_too_old = now_s - then_s > Amendment::TRUSTING_PERIOD.as_secs().unsigned_abs();
        if is_too_old { Err(CharterError::TooOld) } else { Ok(then_s) }
    }

    /// The day, in UTC, on which this copy was last known to be in force, if it says.
    pub fn in_force_on(&self) -> Option<Date> {
        self.in_force_on
    }

    /// The same copy, known to be in force at `now`: it has just been founded, or five servers have said so. A clock
    /// that is behind makes it no older.
    pub fn in_force_at(self, now: Timestamp) -> Self {
        Self { in_force_on: Some(utc_date(now)).max(self.in_force_on), ..self }
    }

    /// Does that to a copy's `text`, and leaves the rest as it was written. Gives nothing if it has no earlier date.
    pub fn redate(text: &str, now: Timestamp) -> Option<String> {
        let (noted, today) = (date_note(text)?, utc_date(now));
        let [old, new] = [noted, &today.to_string()].map(|date| DATE_NOTE.to_owned() + date);
        (noted.trim().parse::<Date>().ok()? < today).then(|| text.replacen(&old, &new, 1))
    }

    /// The text of its file.
    pub fn to_toml(&self) -> String {
        let date = self.in_force_on.map_or(String::new(), |date| format!("{DATE_NOTE}{date}\n"));
        let terms = toml::to_string(&self.terms).expect("terms are plain tables");
        if self.enactments.is_empty() {
            let addresses = hex::encode(encode(&(&self.founding.operators, &self.founding.web.urls)));
            return format!("{date}{terms}\n{ADDRESS_NOTE}{addresses}\n");
        }
        let history = History {
            founding: hex::encode(encode(&self.founding)),
            enactments: self.enactments.iter().map(|enactment| hex::encode(encode(enactment))).collect(),
        };
        let history = toml::to_string_pretty(&history).expect("a history is a plain table");
        format!(
            "{date}{terms}\n# The founding terms and the servers' certificates of each amendment. Do not edit.\n[history]\n{history}"
        )
    }
}
