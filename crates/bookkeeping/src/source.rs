//! Files, and what kind each is.

use std::borrow::Cow;
use std::path::{Path, PathBuf};
use std::{fs, io};

use encoding_rs::{Encoding, UTF_8, WINDOWS_1252};
use gridlock_book::Side;

use crate::record::Reading;
use crate::{Problem, Settings, einvoice, table};

/// A file to read invoices from. Its content decides how it is read, never its name.
pub struct Source {
    /// What to call it in findings.
    pub name: String,
    /// Its content.
    pub bytes: Vec<u8>,
    /// What the user says that it holds. This counts wherever a row does not name its own side.
    pub side: Option<Side>,
}

/// What kind of file it is.
pub(crate) enum Content<'a> {
    Table(Cow<'a, str>),
    Xml(Cow<'a, str>),
    Unsupported(Problem),
}

/// A file or folder could not be opened.
#[derive(Debug, thiserror::Error)]
#[error("cannot read {}", path.display())]
pub struct SourceError {
    path: PathBuf,
    source: io::Error,
}

impl Source {
    /// A file that is already in memory.
    pub fn new(name: impl Into<String>, bytes: Vec<u8>) -> Self {
        Self { name: name.into(), bytes, side: None }
    }

    /// A file, or every file in a folder and below it that is not hidden, in order of name.
    pub fn gather(path: &Path) -> Result<Vec<Self>, SourceError> {
        let failed = |source| SourceError { path: path.to_owned(), source };
        if !path.is_dir() {
            return Ok(vec![Self::new(path.display().to_string(), fs::read(path).map_err(failed)?)]);
        }
        let mut entries =
            fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>).map_err(failed)?;
        entries.retain(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
        entries.sort_by_key(fs::DirEntry::file_name);
        let mut sources = Vec::new();
        for entry in entries {
            sources.extend(Self::gather(&entry.path())?);
        }
        Ok(sources)
    }

    pub(crate) fn read(&self, settings: &Settings) -> Reading {
        match self.content() {
            Content::Table(text) => table::read(&text, self.side, settings),
            Content::Xml(text) => einvoice::read(&text, settings),
            Content::Unsupported(problem) => Reading::failed(1, problem),
        }
    }

    pub(crate) fn content(&self) -> Content<'_> {
        match self.bytes.as_slice() {
            [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] => {
                Content::Unsupported(Problem::Spreadsheet)
            }
            [b'%', b'P', b'D', b'F', ..] => Content::Unsupported(Problem::Pdf),
            _ => match self.text() {
                text if text.trim_start().starts_with('<') => Content::Xml(text),
                text => Content::Table(text),
            },
        }
    }

    /// Follows a byte order mark. Without one, what is not UTF-8 was most likely saved by Excel.
    fn text(&self) -> Cow<'_, str> {
        let is_utf8 = Encoding::utf8_valid_up_to(&self.bytes) == self.bytes.len();
        if is_utf8 { UTF_8 } else { WINDOWS_1252 }.decode(&self.bytes).0
    }
}
