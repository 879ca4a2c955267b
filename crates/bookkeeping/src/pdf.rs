//! Factur-X and ZUGFeRD: a PDF with its e-invoice attached. Only the attachment is read, never the pages.

use hayro_syntax::Pdf;
use hayro_syntax::object::{Array, Dict, Stream, String as Text};

/// The names that the standards give the attachment. Others may be anything, even an earlier invoice.
const NAMES: [&str; 3] = ["factur-x.xml", "zugferd-invoice.xml", "xrechnung.xml"];
/// Compression can multiply that by a thousand.
const MAX_ATTACHMENT_BYTES: usize = 1 << 20;
/// The tree of attachments could have cycles.
const MAX_NODES: usize = 256;

/// The XML, if the PDF has exactly one such attachment.
pub(crate) fn einvoice(bytes: &[u8]) -> Option<Vec<u8>> {
    let pdf = Pdf::new(bytes.to_vec()).ok()?;
    let catalog: Dict = pdf.xref().get(pdf.xref().root_id())?;
    let mut nodes = vec![catalog.get::<Dict>("Names")?.get::<Dict>("EmbeddedFiles")?];
    let mut found = Vec::new();
    for _ in 0..MAX_NODES {
        let Some(node) = nodes.pop() else { break };
        nodes.extend(node.get::<Array>("Kids").iter().flat_map(Array::iter::<Dict>).take(MAX_NODES));
        let names = node.get::<Array>("Names");
        let files = names.iter().flat_map(Array::iter::<hayro_syntax::object::Object>);
        found.extend(files.filter_map(|it| it.into_dict()).filter(is_the_invoice));
    }
    let [file] = &found[..] else { return None };
    let versions = file.get::<Dict>("EF")?;
    let stream = versions.get::<Stream>("F").or_else(|| versions.get("UF"))?;
    let is_bounded = stream.filters().is_empty()
        || stream.filters().len() == 1 && stream.raw_data().len() <= MAX_ATTACHMENT_BYTES;
    Some(is_bounded.then(|| stream.decoded())?.ok()?.into_owned())
}

/// A name is in ASCII, or in UTF-16 with a byte order mark.
fn is_the_invoice(file: &Dict) -> bool {
    ["F", "UF"].into_iter().filter_map(|key| file.get::<Text>(key)).any(|name| {
        let ascii: Vec<u8> = name.as_bytes().iter().copied().filter(u8::is_ascii_graphic).collect();
        NAMES.iter().any(|known| ascii.eq_ignore_ascii_case(known.as_bytes()))
    })
}
