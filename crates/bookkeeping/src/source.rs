//! Files, and what kind each is.

use std::borrow::Cow;
use std::io::Read;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::{fs, io};

use gridlock_book::Side;
use jiff::civil::Date;

use crate::bank::{camt, pain};
use crate::record::Reading;
use crate::table::Row;
use crate::{MAX_FILE_BYTES, Problem, Settings, einvoice, encoding, one_line, pdf, table, workbook, xml};

const HIDDEN_NAMES: [&str; 12] = [
    "desktop.ini",
    "thumbs.db",
    "thumbs.db:encryptable",
    "ehthumbs.db",
    "ehthumbs_vista.db",
    "$recycle.bin",
    "system volume information",
    "__macosx",
    "icon\r",
    "@eadir",
    "#recycle",
    "lost+found",
];
const HIDDEN_ENDINGS: [&str; 16] = [
    "~",
    ".tmp",
    ".temp",
    ".swp",
    ".lock",
    ".part",
    ".partial",
    ".crdownload",
    ".download",
    ".opdownload",
    ".filepart",
    ".!sync",
    ".ini",
    ".lnk",
    ".url",
    "zone.identifier",
];

/// Whether a name in lower case is one that no person gives a file.
fn is_the_systems(name: &str) -> bool {
    HIDDEN_NAMES.contains(&name) || name.starts_with("~$")
}

/// One byte more than a file may have shows that it is too large.
fn read_bounded(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    fs::File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    bytes.shrink_to_fit();
    Ok(bytes)
}

fn read_xml(text: &str, currency: &str, settings: &Settings) -> Reading {
    match xml::parse(text) {
        Ok(document) => {
            let root = document.root_element();
            camt::read(root, currency).unwrap_or_else(|| einvoice::read(root, settings))
        }
        Err((line, problem)) => Reading::failed(line, problem),
    }
}

/// A file to read invoices from. Its content decides how it is read, but what is named as an e-invoice is never read
/// as a table.
#[derive(Clone)]
pub struct Source {
    /// What to call it in findings.
    pub name: String,
    /// Its content, unless that was [left on the disk](Self::gather_within).
    pub bytes: Vec<u8>,
    /// Then, where it is and its hash.
    pub on_disk: Option<(PathBuf, [u8; 32])>,
    /// What the user says that it holds. This counts wherever a row does not name its own side.
    pub side: Option<Side>,
}

/// What kind of file it is.
pub(crate) enum Content<'a> {
    Table(Cow<'a, str>),
    /// Each sheet's name and rows.
    Workbook(Vec<(String, Vec<Row>)>),
    /// A bank statement or one e-invoice. A PDF may have that in several versions.
    Xml(Vec<String>),
}

/// A file or folder could not be opened.
#[derive(Debug, thiserror::Error)]
#[error("cannot read {}", one_line(&path.to_string_lossy()))]
pub struct SourceError {
    path: PathBuf,
    source: io::Error,
}

impl Source {
    /// So much of a firm's files is kept in memory. The rest is read again, one file at a time.
    pub const KEPT_BYTES: usize = 32 << 20;

    /// A file that is already in memory.
    pub fn new(name: impl Into<String>, bytes: Vec<u8>) -> Self {
        Self { name: name.into(), bytes, on_disk: None, side: None }
    }

    /// The BLAKE3 of its content.
    pub fn hash(&self) -> [u8; 32] {
        self.on_disk.as_ref().map_or_else(|| blake3::hash(&self.bytes).into(), |it| it.1)
    }

    /// Whether it has no bytes.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty() && self.on_disk.is_none()
    }

    /// Whether a name is that of a PDF or of XML, signed or not. Such a file is no list of open items.
    pub fn is_name_of_einvoice(name: &str) -> bool {
        [".pdf", ".xml", ".xsig", ".p7m"].iter().any(|it| name.to_lowercase().ends_with(it))
    }

    /// Whether a file or a folder of this name is one that a system or a program keeps for itself, or has not finished
    /// writing. Within a folder, those are passed over.
    pub fn is_hidden(name: &str) -> bool {
        let name = name.to_lowercase();
        is_the_systems(&name) || name.starts_with('.') || HIDDEN_ENDINGS.iter().any(|it| name.ends_with(it))
    }

    /// A file, or every file in a folder and below it that is not hidden, in order of name.
    pub fn gather(path: &Path) -> Result<Vec<Self>, SourceError> {
        Self::gather_within(path, &mut { usize::MAX })
    }

    /// The same, for an import. Those for which there is no `room` left, in bytes, stay on the disk.
    pub fn gather_within(path: &Path, room: &mut usize) -> Result<Vec<Self>, SourceError> {
        let failed = |source| SourceError { path: path.to_owned(), source };
        // A shell gives these for `inbox/*`.
        if path.file_name().is_some_and(|name| is_the_systems(&name.to_string_lossy().to_lowercase())) {
            return Ok(Vec::new());
        } else if !path.is_dir() {
            let source = Self::new(path.display().to_string(), read_bounded(path).map_err(failed)?);
            // A pipe can be read only once, and a proposal is not imported.
            if source.bytes.len() <= *room || !path.is_file() || pain::is_meant(&source.bytes) {
                *room = room.saturating_sub(source.bytes.len());
                return Ok(vec![source]);
            }
            return Ok(vec![Self {
                on_disk: Some((path.to_owned(), source.hash())),
                bytes: Vec::new(),
                ..source
            }]);
        }
        let mut entries =
            fs::read_dir(path).and_then(Iterator::collect::<io::Result<Vec<_>>>).map_err(failed)?;
        entries.retain(|entry| !Self::is_hidden(&entry.file_name().to_string_lossy()));
        entries.sort_by_key(fs::DirEntry::file_name);
        let mut sources = Vec::new();
        for entry in entries {
            let path = entry.path();
            // Opening a pipe would wait for good.
            if path.exists() && !path.is_file() && !path.is_dir() {
                return Err(SourceError { path, source: io::Error::other("it is not a file") });
            }
            sources.extend(Self::gather_within(&path, room)?);
        }
        Ok(sources)
    }

    /// Each part of the file, with the name for its findings. Only a workbook has several.
    pub(crate) fn read(
        &self,
        currency: &str,
        today: Option<Date>,
        settings: &Settings,
    ) -> Vec<(String, Reading)> {
        if let Some((path, hash)) = &self.on_disk {
            let again = read_bounded(path).map(|it| Self { side: self.side, ..Self::new(&self.name, it) });
            return match again.ok().filter(|it| it.hash() == *hash) {
                Some(source) => source.read(currency, today, settings),
                None => vec![(self.name.clone(), Reading::failed(1, Problem::Changed))],
            };
        }
        // A library that panics over one file must not end a program that runs unattended. WebAssembly cannot unwind,
        // so the page first tries each file in a spare copy of its program.
        catch_unwind(|| self.read_parts(currency, today, settings))
            .unwrap_or_else(|_| vec![(self.name.clone(), Reading::failed(1, Problem::Damaged))])
    }

    fn read_parts(&self, currency: &str, today: Option<Date>, settings: &Settings) -> Vec<(String, Reading)> {
        let reader = table::Reader { side: self.side, currency, today, settings };
        let reading = match self.content(settings) {
            Ok(Content::Table(text)) => reader.text(&text),
            Ok(Content::Workbook(sheets)) => {
                let read = |(sheet, rows): &(String, Vec<Row>)| {
                    let name =
                        if sheets.len() > 1 { format!("{}[{sheet}]", self.name) } else { self.name.clone() };
                    (name, reader.sheet(sheet, rows))
                };
                return sheets.iter().map(read).collect();
            }
            Ok(Content::Xml(versions)) => {
                einvoice::join(versions.iter().map(|it| read_xml(it, currency, settings)))
            }
            Err((line, problem)) => Reading::failed(line, problem),
        };
        vec![(self.name.clone(), reading)]
    }

    /// Or else a line, and what is wrong there.
    pub(crate) fn content(&self, settings: &Settings) -> Result<Content<'_>, (usize, Problem)> {
        let is_named_as_einvoice = Self::is_name_of_einvoice(&self.name);
        match self.bytes.as_slice() {
            bytes if bytes.len() > MAX_FILE_BYTES => Err((1, Problem::TooBig)),
            _ if self.name.to_lowercase().ends_with(".p7m") => Err((1, Problem::Signed)),
            [b'P', b'K', 3, 4, ..] if is_named_as_einvoice => Err((1, Problem::Damaged)),
            [b'P', b'K', 3, 4, ..] => {
                workbook::sheets(&self.bytes).map(Content::Workbook).map_err(|problem| (1, problem))
            }
            [0xd0, 0xcf, 0x11, 0xe0, ..] => Err((1, Problem::Spreadsheet)),
            bytes if pdf::is_one(bytes) => {
                let versions = pdf::einvoices(bytes).map_err(|problem| (1, problem))?;
                let texts = versions.iter().map(|xml| Ok(encoding::decode(xml, settings)?.into_owned()));
                texts.collect::<Result<_, _>>().map(Content::Xml)
            }
            bytes if !encoding::is_text(bytes) => {
                Err((1, if is_named_as_einvoice { Problem::Damaged } else { Problem::NotText }))
            }
            bytes => match encoding::decode(bytes, settings)? {
                text if text.trim_start().starts_with('<') => Ok(Content::Xml(vec![text.into_owned()])),
                _ if is_named_as_einvoice => Err((1, Problem::Damaged)),
                text => Ok(Content::Table(text)),
            },
        }
    }
}
