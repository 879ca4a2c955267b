//! Factur-X and ZUGFeRD: a PDF with its e-invoice attached. Only the attachment is read, never the pages.
//!
//! The library is used only for its syntax. To open a document it would follow tables, trees and lengths without a
//! bound. So this finds objects by their `obj`, as a viewer does in a damaged file. That also finds those which an
//! update has replaced, and a file is refused unless they all lead to the same invoice. But a scan can be shown a decoy,
//! so the file's own tables must lead to that invoice too.

mod shown;

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::{BTreeSet, HashMap};

use hayro_syntax::object::{Dict, MaybeRef, Name, Object};
use hayro_syntax::reader::{Reader, ReaderExt};
use miniz_oxide::inflate::{TINFLStatus, decompress_to_vec_zlib_with_limit};

use crate::Problem;
use crate::bounds::Room;

/// The names that the standards give the attachment. Others may be anything, even an earlier invoice.
const NAMES: [&str; 3] = ["factur-x.xml", "zugferd-invoice.xml", "xrechnung.xml"];
/// For the attachment and the streams of objects together.
const MAX_UNPACKED_BYTES: usize = 16 << 20;
/// Several updates may name one table.
const SPARE_PACKED_BYTES: usize = 64 << 10;
const MAX_OBJECTS: usize = 1 << 19;
/// Without its stream.
const MAX_OBJECT_BYTES: usize = 2 << 20;
/// Below an object, so deep is an attachment's description looked for.
const MAX_DEPTH: usize = 8;
/// Reading an object counts as at least so many bytes of work.
const WORK_FOR_EACH: usize = 16;

/// Whether a viewer would take this for a PDF. It looks at the first kilobyte.
pub(crate) fn is_one(bytes: &[u8]) -> bool {
    find(&bytes[..bytes.len().min(1028)], b"%PDF").is_some()
}

/// The XML of each such attachment. Some PDFs have their invoice in two versions of the standard.
pub(crate) fn einvoices(bytes: &[u8]) -> Result<Vec<Vec<u8>>, Problem> {
    let room = Room::to_unpack(bytes).0;
    let budget = || Budget {
        packed: Room(2 * bytes.len() + SPARE_PACKED_BYTES),
        unpacked: Room(room.min(MAX_UNPACKED_BYTES)),
        work: Room(2 * room),
    };
    let shown = LazyCell::new(|| shown::read(bytes, budget()));
    let found = scan(bytes, |object| shown.as_ref().ok()?.numbers.get(&object).copied(), budget())?;
    if found == shown.as_ref().map_err(Problem::clone)?.invoices {
        Ok(found)
    } else {
        Err(Problem::TwoInvoices)
    }
}

/// `length_in` gives the value of an object to which a stream's length refers.
fn scan(
    bytes: &[u8],
    length_in: impl Fn(u32) -> Option<usize>,
    mut budget: Budget,
) -> Result<Vec<Vec<u8>>, Problem> {
    let (mut plain, mut streams) = (Vec::new(), Vec::new());
    // What follows the last stream. The objects of a PDF that is attached inside one are not this file's.
    let mut rest = bytes.len();
    for (object, text) in plain_objects(bytes)? {
        if text.len() > rest {
            continue;
        }
        plain.push((object, text));
        let (Object::Dict(dictionary), after) = budget.object(text)? else { continue };
        let referred = dictionary.get_ref("Length").and_then(|to| length_in(to.obj_number));
        if let Some(data) = data_in(after)
            && let Some(length) = referred.or(number(&dictionary, "Length")).filter(|&it| ends_at(data, it))
        {
            rest = data.len() - length;
        }
        if dictionary.contains_key("First")
            && dictionary.contains_key("N")
            && let Some(data) = budget.stream(&dictionary, after)?
        {
            streams.push((number(&dictionary, "First").ok_or(Problem::Pdf)?, data));
        }
    }
    let packed = streams.iter().flat_map(|(first, data)| packed_objects(*first, data));
    let mut objects = Objects::new();
    let mut room = Room(MAX_OBJECTS);
    for (number, text) in plain.into_iter().chain(packed) {
        room.take(1)?;
        objects.entry(number).or_default().push(text);
    }

    let mut search = Search { objects: &objects, budget, attachments: BTreeSet::new() };
    for text in objects.values().flatten() {
        let object = search.budget.object(text)?.0;
        search.look_in(&object, MAX_DEPTH)?;
    }
    search.invoices()
}

/// By its number, each version of an object, with whatever follows it.
type Objects<'a> = HashMap<u32, Vec<&'a [u8]>>;

/// Whatever follows `NUMBER GENERATION obj`.
fn plain_objects(bytes: &[u8]) -> Result<Vec<(u32, &[u8])>, Problem> {
    let (mut objects, mut room) = (Vec::new(), Room(MAX_OBJECTS));
    for at in (0..bytes.len()).filter(|&at| bytes[at..].starts_with(b"obj")) {
        let mut words = bytes[at.saturating_sub(64)..at].trim_ascii_end().rsplit(u8::is_ascii_whitespace);
        let has_generation = words.next().and_then(integer).is_some();
        // It may follow `endobj` without a space.
        let digits =
            words.find(|word| !word.is_empty()).and_then(|it| it.rsplit(|c| !c.is_ascii_digit()).next());
        if let Some(number) = digits.and_then(integer).filter(|_| has_generation) {
            room.take(1)?;
            objects.push((number, &bytes[at + b"obj".len()..]));
        }
    }
    Ok(objects)
}

/// A stream of objects begins with a number and an offset for each.
fn packed_objects(first: usize, data: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    let (index, objects) = data.split_at_checked(first).unwrap_or_default();
    let mut words = index.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).map(integer);
    std::iter::from_fn(move || Some((words.next()??, objects.get(words.next()?? as usize..)?)))
}

/// Objects can lie inside each other and be named many times, so every byte counts as often as it is read.
struct Budget {
    /// These can take microseconds each and unpack to nothing, so `work` would allow too many.
    packed: Room,
    unpacked: Room,
    work: Room,
}

impl Budget {
    /// The object with which `text` begins, and what follows it.
    fn object<'a>(&mut self, text: &'a [u8]) -> Result<(Object<'a>, &'a [u8]), Problem> {
        let mut reader = Reader::new(&text[..text.len().min(MAX_OBJECT_BYTES)]);
        reader.skip_white_spaces_and_comments();
        let object = reader.read_without_context().ok_or(Problem::Pdf)?;
        reader.skip_white_spaces_and_comments();
        self.work.take(reader.offset() + WORK_FOR_EACH)?;
        Ok((object, text.get(reader.offset()..).unwrap_or_default()))
    }

    /// The content of the stream, if one follows the dictionary. PDF/A leaves deflate as the one compression for text.
    fn stream<'a>(&mut self, dictionary: &Dict, after: &'a [u8]) -> Result<Option<Cow<'a, [u8]>>, Problem> {
        let Some(data) = data_in(after) else { return Ok(None) };
        let stated = number(dictionary, "Length").filter(|&length| ends_at(data, length));
        let length = stated.or_else(|| find(data, b"endstream"));
        let data = &data[..length.ok_or(Problem::Pdf)?];
        self.work.take(data.len())?;

        let filters = match dictionary.get_raw("Filter") {
            Some(MaybeRef::NotRef(Object::Array(filters))) => filters.raw_iter().take(2).collect(),
            filter => Vec::from_iter(filter),
        };
        let is_deflate = |name: &Name| ["FlateDecode", "Fl"].contains(&name.as_str());
        let content = match &filters[..] {
            [] => Cow::from(data),
            [MaybeRef::NotRef(Object::Name(name))] if is_deflate(name) => {
                self.packed.take(data.len())?;
                decompress_to_vec_zlib_with_limit(data, self.unpacked.0)
                    .map_err(|it| {
                        if it.status == TINFLStatus::HasMoreOutput { Problem::TooBig } else { Problem::Pdf }
                    })?
                    .into()
            }
            _ => return Err(Problem::Pdf),
        };
        self.unpacked.take(content.len())?;
        Ok(Some(content))
    }
}

/// Whatever follows the word `stream`, if this begins with it.
fn data_in(after: &[u8]) -> Option<&[u8]> {
    let data = after.strip_prefix(b"stream")?;
    let data = data.strip_prefix(b"\r").unwrap_or(data);
    Some(data.strip_prefix(b"\n").unwrap_or(data))
}

/// Whether a stream does end after so many bytes.
fn ends_at(data: &[u8], length: usize) -> bool {
    data.get(length..).is_some_and(|it| find(&it[..it.len().min(16)], b"endstream").is_some())
}

struct Search<'a> {
    objects: &'a Objects<'a>,
    budget: Budget,
    /// The numbers of the streams that are attached under one of the [`NAMES`].
    attachments: BTreeSet<u32>,
}

impl<'a> Search<'a> {
    fn look_in(&mut self, object: &Object<'a>, depth: usize) -> Result<(), Problem> {
        let inner: Box<dyn Iterator<Item = _>> = match object {
            Object::Dict(dictionary) => {
                if dictionary.contains_key("EF") {
                    self.note_if_invoice(dictionary)?;
                }
                Box::new(dictionary.entries().map(|(_, value)| value))
            }
            Object::Array(array) => Box::new(array.raw_iter()),
            _ => return Ok(()),
        };
        for value in inner.filter(|_| depth > 0) {
            if let MaybeRef::NotRef(value) = value {
                self.look_in(&value, depth - 1)?;
            }
        }
        Ok(())
    }

    fn note_if_invoice(&mut self, file: &Dict<'a>) -> Result<(), Problem> {
        if self.versions(file, "F")?.iter().chain(&self.versions(file, "UF")?).any(is_known_name) {
            for streams in self.versions(file, "EF")?.into_iter().filter_map(|it| it.into_dict()) {
                let references = ["F", "UF"].into_iter().filter_map(|key| streams.get_ref(key));
                self.attachments.extend(references.map(|it| it.obj_number));
            }
        }
        Ok(())
    }

    /// An entry's value, or a few versions of the object to which it refers.
    fn versions(&mut self, dictionary: &Dict<'a>, key: &str) -> Result<Vec<Object<'a>>, Problem> {
        match dictionary.get_raw(key) {
            Some(MaybeRef::Ref(to)) => {
                self.texts(to.obj_number)?.iter().map(|text| Ok(self.budget.object(text)?.0)).collect()
            }
            Some(MaybeRef::NotRef(value)) => Ok(vec![value]),
            None => Ok(Vec::new()),
        }
    }

    fn texts(&self, number: u32) -> Result<&'a [&'a [u8]], Problem> {
        const MAX_VERSIONS: usize = 8;
        let texts = self.objects.get(&number).map_or(&[][..], Vec::as_slice);
        if texts.len() > MAX_VERSIONS { Err(Problem::TooBig) } else { Ok(texts) }
    }

    fn invoices(mut self) -> Result<Vec<Vec<u8>>, Problem> {
        let mut found = BTreeSet::new();
        for number in std::mem::take(&mut self.attachments) {
            for text in self.texts(number)? {
                if let (Object::Dict(dictionary), after) = self.budget.object(text)? {
                    found.extend(self.budget.stream(&dictionary, after)?);
                }
            }
        }
        versions(found)
    }
}

/// A name is in ASCII, or in UTF-16 with a byte order mark.
fn is_known_name(name: &Object) -> bool {
    let Object::String(name) = name else { return false };
    let ascii: Vec<u8> = name.as_bytes().iter().copied().filter(u8::is_ascii_graphic).collect();
    NAMES.iter().any(|known| ascii.eq_ignore_ascii_case(known.as_bytes()))
}

fn versions(found: BTreeSet<Cow<[u8]>>) -> Result<Vec<Vec<u8>>, Problem> {
    match found.len() {
        0 => Err(Problem::Pdf),
        count if count > NAMES.len() => Err(Problem::TwoInvoices),
        _ => Ok(found.into_iter().map(Cow::into_owned).collect()),
    }
}

fn number(dictionary: &Dict, key: &str) -> Option<usize> {
    as_number(dictionary.get_raw(key)?)
}

/// Unless it is given by a reference.
fn as_number(value: MaybeRef<Object>) -> Option<usize> {
    match value {
        MaybeRef::NotRef(Object::Number(number)) => number.as_i64().try_into().ok(),
        _ => None,
    }
}

fn integer(digits: &[u8]) -> Option<u32> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn find(bytes: &[u8], word: &[u8]) -> Option<usize> {
    bytes.windows(word.len()).position(|it| it == word)
}
