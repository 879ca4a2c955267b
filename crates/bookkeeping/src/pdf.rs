//! Factur-X and ZUGFeRD: a PDF with its e-invoice attached. Only the attachment is read, never the pages.

use hayro_syntax::Pdf;
use hayro_syntax::object::{Array, Dict, MaybeRef, Object, Stream, String as Text};
use hayro_syntax::reader::{Reader, ReaderExt};

/// The names that the standards give the attachment. Others may be anything, even an earlier invoice.
const NAMES: [&str; 3] = ["factur-x.xml", "zugferd-invoice.xml", "xrechnung.xml"];
/// Compression can multiply that by a thousand.
const MAX_ATTACHMENT_BYTES: usize = 1 << 20;
/// The tree of attachments could have cycles.
const MAX_NODES: usize = 256;
/// The filters that the library decodes and that can expand much, with their short names.
const COMPRESSIONS: [&str; 6] = ["FlateDecode", "Fl", "LZWDecode", "LZW", "RunLengthDecode", "RL"];

/// The XML, if the PDF has exactly one such attachment.
pub(crate) fn einvoice(bytes: &[u8]) -> Option<Vec<u8>> {
    is_compressed_once_at_most(bytes).then_some(())?;
    let pdf = Pdf::new(bytes.to_vec()).ok()?;
    let catalog: Dict = pdf.xref().get(pdf.xref().root_id())?;
    let mut nodes = vec![catalog.get::<Dict>("Names")?.get::<Dict>("EmbeddedFiles")?];
    let mut found = Vec::new();
    for _ in 0..MAX_NODES {
        let Some(node) = nodes.pop() else { break };
        nodes.extend(node.get::<Array>("Kids").iter().flat_map(Array::iter::<Dict>).take(MAX_NODES));
        let names = node.get::<Array>("Names");
        let files = names.iter().flat_map(Array::iter::<Object>);
        found.extend(files.filter_map(|it| it.into_dict()).filter(is_the_invoice));
    }
    let [file] = &found[..] else { return None };
    let versions = file.get::<Dict>("EF")?;
    let stream = versions.get::<Stream>("F").or_else(|| versions.get("UF"))?;
    let is_bounded = stream.filters().is_empty()
        || stream.filters().len() == 1 && stream.raw_data().len() <= MAX_ATTACHMENT_BYTES;
    Some(is_bounded.then(|| stream.decoded())?.ok()?.into_owned())
}

/// The library decompresses whichever streams it takes for tables of objects, without a limit. If one is compressed
/// twice, two kilobytes become a gigabyte. So this looks first at whatever it could take for a stream.
fn is_compressed_once_at_most(bytes: &[u8]) -> bool {
    // Objects can be hidden inside each other, which would make this quadratic.
    let mut left_to_read = 2 * bytes.len() as isize;
    (0..bytes.len()).filter_map(|start| bytes[start..].strip_prefix(b"obj")).all(|object| {
        let mut reader = Reader::new(object);
        reader.skip_white_spaces_and_comments();
        let dictionary = reader.peek_tag(b"<<").map(|()| reader.read_without_context::<Dict>());
        reader.skip_white_spaces_and_comments();
        left_to_read -= reader.offset() as isize;
        let is_plain = |dictionary: Dict| {
            reader.peek_tag(b"stream").is_none()
                || ["F", "Filter"]
                    .into_iter()
                    .filter_map(|key| dictionary.get_raw(key))
                    .all(compresses_once_at_most)
        };
        left_to_read >= 0 && dictionary.is_none_or(|read| read.is_some_and(is_plain))
    })
}

/// A reference could be to anything.
fn compresses_once_at_most(filters: MaybeRef<Object>) -> bool {
    let may_compress = |filter: &MaybeRef<Object>| match filter {
        MaybeRef::NotRef(Object::Name(name)) => COMPRESSIONS.contains(&name.as_str()),
        _ => true,
    };
    match filters {
        MaybeRef::NotRef(Object::Array(filters)) => filters.raw_iter().filter(may_compress).count() <= 1,
        MaybeRef::NotRef(_) => true,
        MaybeRef::Ref(_) => false,
    }
}

/// A name is in ASCII, or in UTF-16 with a byte order mark.
fn is_the_invoice(file: &Dict) -> bool {
    ["F", "UF"].into_iter().filter_map(|key| file.get::<Text>(key)).any(|name| {
        let ascii: Vec<u8> = name.as_bytes().iter().copied().filter(u8::is_ascii_graphic).collect();
        NAMES.iter().any(|known| ascii.eq_ignore_ascii_case(known.as_bytes()))
    })
}
