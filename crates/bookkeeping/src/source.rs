//! Files, and what kind each is.

use std::borrow::Cow;
use std::path::{Path, PathBuf};
use std::{fs, io};

use gridlock_book::Side;

use crate::record::Reading;
use crate::table::Origin;
use crate::{Problem, Settings, einvoice, encoding, pdf, table, workbook};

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
    /// Each sheet's name and text.
    Workbook(Vec<(String, String)>),
    Xml(String),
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

    /// Each part of the file, with the name for its findings. Only a workbook has several.
    pub(crate) fn read(&self, settings: &Settings) -> Vec<(String, Reading)> {
        let reading = match self.content(settings) {
            Ok(Content::Table(text)) => table::read(&text, Origin::Text, self.side, settings),
            Ok(Content::Workbook(sheets)) => {
                let read = |(name, text): &(String, String)| {
                    let name =
                        if sheets.len() > 1 { format!("{}[{name}]", self.name) } else { self.name.clone() };
                    (name, table::read(text, Origin::Sheet, self.side, settings))
                };
                return sheets.iter().map(read).collect();
            }
            Ok(Content::Xml(text)) => einvoice::read(&text, settings),
            Err((line, problem)) => Reading::failed(line, problem),
        };
        vec![(self.name.clone(), reading)]
    }

    /// Or else a line, and what is wrong there.
    pub(crate) fn content(&self, settings: &Settings) -> Result<Content<'_>, (usize, Problem)> {
        match self.bytes.as_slice() {
            [b'P', b'K', 3, 4, ..] | [0xd0, 0xcf, 0x11, 0xe0, ..] => {
                workbook::sheets(&self.bytes).map(Content::Workbook).ok_or((1, Problem::Spreadsheet))
            }
            [b'%', b'P', b'D', b'F', ..] => {
                let xml = pdf::einvoice(&self.bytes).ok_or((1, Problem::Pdf))?;
                Ok(Content::Xml(encoding::decode(&xml, settings)?.into_owned()))
            }
            bytes => Ok(match encoding::decode(bytes, settings)? {
                text if text.trim_start().starts_with('<') => Content::Xml(text.into_owned()),
                text => Content::Table(text),
            }),
        }
    }
}
