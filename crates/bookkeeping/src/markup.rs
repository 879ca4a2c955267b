//! Writing XML, OFX and CSV, with text that other firms have chosen.

use std::borrow::Cow;

use crate::one_line;

/// Each step of the path is a name, which attributes may follow.
pub(crate) fn element(path: &str, markup: impl AsRef<str>) -> String {
    let wrap = |inner, tag: &str| format!("<{tag}>{inner}</{}>", tag.split(' ').next().unwrap_or(tag));
    path.rsplit('/').fold(markup.as_ref().to_owned(), wrap) + "\n"
}

pub(crate) fn group(path: &str, elements: &[String]) -> String {
    element(path, format!("\n{}", elements.concat()))
}

/// Neither ISO 20022 nor OFX allows an empty element.
pub(crate) fn text(path: &str, text: &str, max_chars: usize) -> String {
    let allowed = one_line(text).replace(['\u{fffe}', '\u{ffff}'], " ");
    match String::from_iter(allowed.chars().take(max_chars)).trim() {
        "" => String::new(),
        text => element(path, html_escape::encode_text(text)),
    }
}

/// In quotation marks, also if it has only digits: invoice `0042` is not the number 42.
pub(crate) fn cell(cell: &str) -> String {
    format!("\"{}\"", inert(cell).replace('"', "\"\""))
}

/// A supplier chooses the name and number on its e-invoice, and a spreadsheet would run one that
/// looks like a formula. An apostrophe makes it text. It is also needed after a semicolon, where a
/// spreadsheet that is set for decimal commas starts a new cell.
fn inert(cell: &str) -> Cow<'_, str> {
    const FORMULA: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
    if !cell.contains(FORMULA) {
        return cell.into();
    }
    let mut text = String::new();
    for piece in cell.split_inclusive([';', '\t', '\r', '\n']) {
        if piece.trim_start_matches(|c: char| c.is_whitespace() || c == '"').starts_with(FORMULA) {
            text.push('\'');
        }
        text.push_str(piece);
    }
    text.into()
}
