//! The invoice that a viewer shows: the one that the newest cross-reference table and the catalogue lead to.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use hayro_syntax::object::{Dict, MaybeRef, Name, Object, ObjectIdentifier};
use hayro_syntax::reader::{Reader, ReaderExt};

use super::{Budget, MAX_OBJECTS, as_number, find, is_known_name, number, packed_objects, versions};
use crate::Problem;
use crate::bounds::Room;

/// The tree of attachments could have cycles.
const MAX_NODES: usize = 256;
/// Of `NUMBER GENERATION obj`.
const MAX_HEADER_BYTES: usize = 64;

/// Where a table says that an object is.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Free,
    At(usize),
    Packed { stream: u32, index: usize },
}

pub(super) struct Shown {
    pub invoices: Vec<Vec<u8>>,
    /// The objects in force that are whole numbers.
    pub numbers: HashMap<u32, usize>,
}

pub(super) fn read(bytes: &[u8], budget: Budget) -> Result<Shown, Problem> {
    // Offsets count from the header, whatever stands before it.
    let bytes = &bytes[find(bytes, b"%PDF").ok_or(Problem::Pdf)?..];
    let mut tables = Tables { bytes, budget, places: HashMap::new(), room: Room(MAX_OBJECTS) };
    let trailer = tables.read_all()?;
    let Tables { mut budget, places, .. } = tables;

    // An object that is not in its place has no text, which is an error if it is needed.
    let (mut texts, mut streams) = (HashMap::new(), BTreeMap::new());
    for (&number, &place) in &places {
        let text = match place {
            Place::Free => continue,
            Place::At(offset) => object_at(bytes, offset).filter(|it| it.0 == number).map(|it| it.1),
            Place::Packed { stream, .. } => streams.insert(stream, None).and(None),
        };
        texts.insert(number, text.unwrap_or_default());
    }
    for (stream, content) in &mut streams {
        if let Some(text) = texts.get(stream)
            && let (Object::Dict(dictionary), after) = budget.object(text)?
        {
            *content = number(&dictionary, "First").zip(budget.stream(&dictionary, after)?);
        }
    }
    for (&stream, content) in &streams {
        let objects = content.iter().flat_map(|(first, data)| packed_objects(*first, data));
        for (index, (number, text)) in objects.enumerate() {
            if places.get(&number) == Some(&Place::Packed { stream, index }) {
                texts.insert(number, text);
            }
        }
    }
    let value = |text: &[u8]| next_number(&mut Reader::new(&text[..text.len().min(MAX_HEADER_BYTES)])).ok();
    let numbers = texts.iter().filter_map(|(&object, text)| Some((object, value(text)?))).collect();
    Ok(Shown { invoices: Document { texts, budget }.invoices(&trailer)?, numbers })
}

/// Its number, and whatever follows its `obj`.
fn object_at(bytes: &[u8], offset: usize) -> Option<(u32, &[u8])> {
    let text = bytes.get(offset..)?;
    let mut reader = Reader::new(&text[..text.len().min(MAX_HEADER_BYTES)]);
    reader.skip_white_spaces_and_comments();
    let header: ObjectIdentifier = reader.read_without_context()?;
    Some((header.obj_number, text.get(reader.offset()..)?))
}

struct Tables<'a> {
    bytes: &'a [u8],
    budget: Budget,
    /// As the newest table that has each object says.
    places: HashMap<u32, Place>,
    room: Room,
}

impl<'a> Tables<'a> {
    /// Gives the newest trailer.
    fn read_all(&mut self) -> Result<Dict<'a>, Problem> {
        let word = b"startxref";
        let at = self.bytes.windows(word.len()).rposition(|it| it == word).ok_or(Problem::Pdf)?;
        let newest = self.read(next_number(&mut Reader::new(&self.bytes[at + word.len()..]))?)?;
        let mut trailer = newest.clone();
        while let Some(offset) = number(&trailer, "Prev").filter(|&offset| offset > 0) {
            trailer = self.read(offset)?;
        }
        Ok(newest)
    }

    fn read(&mut self, offset: usize) -> Result<Dict<'a>, Problem> {
        let text = self.bytes.get(offset..).ok_or(Problem::Pdf)?;
        let mut reader = Reader::new(text);
        if !skip_word(&mut reader, b"xref") {
            return self.read_stream(offset);
        }
        let mut free = Vec::new();
        while !skip_word(&mut reader, b"trailer") {
            let (first, count) = (next_number(&mut reader)?, next_number(&mut reader)?);
            self.room.take(count)?;
            for object in first..first.saturating_add(count) {
                let (offset, _generation) = (next_number(&mut reader)?, next_number(&mut reader)?);
                if skip_word(&mut reader, b"n") {
                    self.note(object, Place::At(offset))?;
                } else if skip_word(&mut reader, b"f") {
                    free.push(object);
                }
            }
        }
        self.budget.work.take(reader.offset())?;
        let trailer = self.budget.object(&text[reader.offset()..])?.0.into_dict().ok_or(Problem::Pdf)?;
        // For the sake of old viewers, such a table calls the packed objects free.
        if let Some(offset) = number(&trailer, "XRefStm") {
            self.read_stream(offset)?;
        }
        free.into_iter().try_for_each(|object| self.note(object, Place::Free))?;
        Ok(trailer)
    }

    fn read_stream(&mut self, offset: usize) -> Result<Dict<'a>, Problem> {
        let (object, after) = self.budget.object(object_at(self.bytes, offset).ok_or(Problem::Pdf)?.1)?;
        let trailer = object.into_dict().ok_or(Problem::Pdf)?;
        let data = self.budget.stream(&trailer, after)?.ok_or(Problem::Pdf)?;
        let [kind @ 0..=8, second @ 1..=8, third @ 0..=8] = numbers(&trailer, "W")[..] else {
            return Err(Problem::Pdf);
        };
        let width = kind + second + third;
        let data = if is_predicted(&trailer, width)? { unpredict(&data, width)? } else { data.into_owned() };
        let mut ranges = numbers(&trailer, "Index");
        if ranges.is_empty() {
            ranges = vec![0, number(&trailer, "Size").ok_or(Problem::Pdf)?];
        }
        let objects = ranges.chunks_exact(2).flat_map(|range| range[0]..range[0].saturating_add(range[1]));
        for (object, row) in objects.zip(data.chunks_exact(width)) {
            self.room.take(1)?;
            let field = |from, to| row[from..to].iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte));
            let (second, third) = (field(kind, kind + second), field(kind + second, width));
            let place = match if kind == 0 { 1 } else { field(0, kind) } {
                1 => Place::At(second),
                2 => Place::Packed { stream: second.try_into().map_err(|_| Problem::Pdf)?, index: third },
                _ => Place::Free,
            };
            self.note(object, place)?;
        }
        Ok(trailer)
    }

    fn note(&mut self, object: usize, place: Place) -> Result<(), Problem> {
        self.places.entry(object.try_into().map_err(|_| Problem::Pdf)?).or_insert(place);
        Ok(())
    }
}

fn skip_word(reader: &mut Reader, word: &[u8]) -> bool {
    reader.skip_white_spaces_and_comments();
    reader.forward_tag(word).is_some()
}

fn next_number(reader: &mut Reader) -> Result<usize, Problem> {
    reader.skip_white_spaces_and_comments();
    reader.read_without_context().ok_or(Problem::Pdf)
}

fn numbers(dictionary: &Dict, key: &str) -> Vec<usize> {
    match dictionary.get_raw(key) {
        Some(MaybeRef::NotRef(Object::Array(array))) => array.raw_iter().map_while(as_number).collect(),
        _ => Vec::new(),
    }
}

/// It is an error if a viewer would cut the rows otherwise than after `width` bytes.
fn is_predicted(dictionary: &Dict, width: usize) -> Result<bool, Problem> {
    let parameters = match dictionary.get_raw("DecodeParms") {
        Some(MaybeRef::NotRef(Object::Array(array))) => array.raw_iter().next(),
        parameters => parameters,
    };
    let parameters = match parameters {
        None | Some(MaybeRef::NotRef(Object::Null(_))) => return Ok(false),
        Some(MaybeRef::NotRef(Object::Dict(parameters))) => parameters,
        Some(_) => return Err(Problem::Pdf),
    };
    let get =
        |key, default| if parameters.contains_key(key) { number(&parameters, key) } else { Some(default) };
    match [get("Predictor", 1), get("Columns", 1), get("Colors", 1), get("BitsPerComponent", 8)] {
        [Some(1), ..] => Ok(false),
        [Some(10..), Some(columns), Some(1), Some(8)] if columns == width => Ok(true),
        _ => Err(Problem::Pdf),
    }
}

/// As in PNG, each row begins with the way in which its bytes were predicted from those to the left and above.
fn unpredict(data: &[u8], width: usize) -> Result<Vec<u8>, Problem> {
    let mut rows = vec![0; width];
    for row in data.chunks_exact(width + 1) {
        let (mut left, mut corner) = (0, 0);
        for byte in &row[1..] {
            let above = i16::from(rows[rows.len() - width]);
            let distance = |it: &i16| (left + above - corner - it).abs();
            let predicted = match row[0] {
                0 => 0,
                1 => left,
                2 => above,
                3 => (left + above) / 2,
                4 => [left, above, corner].into_iter().min_by_key(distance).unwrap_or_default(),
                _ => return Err(Problem::Pdf),
            };
            let byte = byte.wrapping_add(predicted as u8);
            rows.push(byte);
            (left, corner) = (byte.into(), above);
        }
    }
    Ok(rows.split_off(width))
}

struct Document<'a> {
    /// By its number, whatever follows the `obj` of each object in force.
    texts: HashMap<u32, &'a [u8]>,
    budget: Budget,
}

impl<'a> Document<'a> {
    fn invoices(mut self, trailer: &Dict<'a>) -> Result<Vec<Vec<u8>>, Problem> {
        let catalogue = self.dictionary(trailer, "Root")?;
        let names = self.dictionary(&catalogue, "Names")?;
        let (mut nodes, mut room) = (vec![self.dictionary(&names, "EmbeddedFiles")?], Room(MAX_NODES));
        let mut streams = BTreeSet::new();
        self.note_invoices(&catalogue, "AF", &mut streams)?;
        while let Some(node) = nodes.pop() {
            self.note_invoices(&node, "Names", &mut streams)?;
            for kid in self.list(&node, "Kids")? {
                room.take(1)?;
                nodes.extend(self.resolve(kid)?.and_then(|it| it.into_dict()));
            }
        }
        let mut found = BTreeSet::new();
        for stream in streams {
            let (object, after) = self.budget.object(self.texts.get(&stream).ok_or(Problem::Pdf)?)?;
            found.extend(self.budget.stream(&object.into_dict().ok_or(Problem::Pdf)?, after)?);
        }
        versions(found)
    }

    /// Of the files in a list.
    fn note_invoices(
        &mut self,
        of: &Dict<'a>,
        key: &str,
        streams: &mut BTreeSet<u32>,
    ) -> Result<(), Problem> {
        for file in self.list(of, key)? {
            let Some(Object::Dict(file)) = self.resolve(file)? else { continue };
            if [self.get(&file, "F")?, self.get(&file, "UF")?].iter().flatten().any(is_known_name) {
                let versions = self.dictionary(&file, "EF")?;
                for key in ["F", "UF"] {
                    if let Some(MaybeRef::Ref(to)) = self.entry(&versions, key)? {
                        streams.insert(to.obj_number);
                    }
                }
            }
        }
        Ok(())
    }

    /// An empty one if there is none.
    fn dictionary(&mut self, of: &Dict<'a>, key: &str) -> Result<Dict<'a>, Problem> {
        Ok(self.get(of, key)?.and_then(|it| it.into_dict()).unwrap_or_default())
    }

    fn list(
        &mut self,
        of: &Dict<'a>,
        key: &str,
    ) -> Result<impl Iterator<Item = MaybeRef<Object<'a>>> + use<'a>, Problem> {
        Ok(self.get(of, key)?.and_then(|it| it.into_array()).unwrap_or_default().raw_iter())
    }

    fn get(&mut self, of: &Dict<'a>, key: &str) -> Result<Option<Object<'a>>, Problem> {
        self.entry(of, key)?.map_or(Ok(None), |value| self.resolve(value))
    }

    /// Of two entries with one key, some programs take the first and some the last.
    fn entry(&mut self, of: &Dict<'a>, key: &str) -> Result<Option<MaybeRef<Object<'a>>>, Problem> {
        self.budget.work.take(of.data().len())?;
        let (mut reader, mut found) = (Reader::new(of.data()), None);
        let has_entries = skip_word(&mut reader, b"<<");
        while has_entries && !skip_word(&mut reader, b">>") {
            let name: Name = reader.read_without_context().ok_or(Problem::Pdf)?;
            reader.skip_white_spaces_and_comments();
            let value = reader.read_without_context().ok_or(Problem::Pdf)?;
            if name.as_str() == key && found.replace(value).is_some() {
                return Err(Problem::Pdf);
            }
        }
        Ok(found)
    }

    fn resolve(&mut self, value: MaybeRef<Object<'a>>) -> Result<Option<Object<'a>>, Problem> {
        let text = match value {
            MaybeRef::NotRef(object) => return Ok(Some(object)),
            MaybeRef::Ref(to) => self.texts.get(&to.obj_number),
        };
        match text.map(|text| self.budget.object(text)).transpose()? {
            // It may begin a further reference.
            Some((Object::Number(_), _)) => Err(Problem::Pdf),
            found => Ok(found.map(|(object, _)| object)),
        }
    }
}
