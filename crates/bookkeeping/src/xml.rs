//! Reading XML that others have written. The parser refuses a DTD, and with it entity bombs and outside entities.

use std::collections::HashSet;

use jiff::civil::Date;
use roxmltree::{Document, Node};

use crate::bounds::{one_line, value};
use crate::date::parse_date;
use crate::money::parse_amount;
use crate::{DateOrder, DecimalMark, Problem};

/// The parser's work grows with the square of one element's attributes, and with elements times namespaces.
const MAX_ATTRIBUTES: usize = 256;
const MAX_NAMESPACES: usize = 64;
/// It compares prefixes and namespaces by their text, again and again.
const MAX_NAMESPACE_BYTES: usize = 256;
const MAX_DECLARATIONS: usize = 1 << 15;
/// Tags and attributes, which is enough for an invoice with 5,000 lines.
const MAX_MARKUP: usize = 1 << 19;

/// Or else a line, and what is wrong there.
pub(crate) fn parse(xml: &str) -> Result<Document<'_>, (usize, Problem)> {
    if is_out_of_proportion(xml) {
        return Err((1, Problem::BadXml("it has too many tags, attributes or namespaces".into())));
    }
    Document::parse(xml)
        .map_err(|error| (error.pos().row as usize, Problem::BadXml(value(&error.to_string()).into())))
}

/// It may count too many, since it does not parse. But no tag has a `<` inside it.
fn is_out_of_proportion(xml: &str) -> bool {
    let attributes = |tag: &str| {
        tag.split('=').skip(1).filter(|value| value.trim_start().starts_with(['"', '\''])).count()
    };
    if xml.matches(['<', '=']).count() > MAX_MARKUP || xml.matches("xmlns").count() > MAX_DECLARATIONS {
        return true;
    }
    let mut prefixes = HashSet::new();
    for (at, _) in xml.match_indices("xmlns") {
        let rest = &xml[at..];
        let declaration = &rest[..rest.floor_char_boundary(MAX_NAMESPACE_BYTES)];
        let (prefix, value) = declaration.split_once('=').unwrap_or((declaration, ""));
        let mut value = value.trim_start().chars();
        let ends = value.next().is_some_and(|quote| !"\"'".contains(quote) || value.any(|c| c == quote));
        if !ends && !prefix.contains(['<', '>']) {
            return true;
        }
        prefixes.extend(prefix.strip_prefix("xmlns:"));
    }
    prefixes.len() > MAX_NAMESPACES || xml.split('<').any(|tag| attributes(tag) > MAX_ATTRIBUTES)
}

/// An `xs:decimal`, which has no separator of thousands.
pub(crate) fn cents(amount: Node) -> Result<i64, Problem> {
    let text = text(amount);
    let digits = text.strip_prefix(['+', '-']).unwrap_or(&text);
    let is_decimal = digits.chars().all(|c| c.is_ascii_digit() || c == '.');
    let amount = parse_amount(&text, Some(DecimalMark::Point)).ok().filter(|_| is_decimal);
    amount.map(|amount| amount.cents).ok_or(Problem::BadAmount(text))
}

/// The year is first.
pub(crate) fn date(node: Node) -> Result<Option<Date>, Problem> {
    let text = text(node);
    let has_year_first = text.bytes().take_while(u8::is_ascii_digit).count() >= 4;
    match parse_date(&text, DateOrder::DayFirst).filter(|_| has_year_first) {
        None if !text.is_empty() => Err(Problem::UnreadableDate(text)),
        date => Ok(date),
    }
}

/// The path has local names. `*` is any element.
pub(crate) fn select<'a>(from: Node<'a, 'a>, path: &str) -> Vec<Node<'a, 'a>> {
    path.split('/').fold(vec![from], |nodes, step| {
        let children = nodes.iter().flat_map(Node::children);
        children.filter(|child| step == "*" || child.tag_name().name() == step).collect()
    })
}

/// As a [`value`] that may be kept and shown.
pub(crate) fn text(node: Node) -> String {
    value(&whole_text(node)).into_owned()
}

/// All of it, to search in. A comment may stand in the middle of a value.
pub(crate) fn whole_text(node: Node) -> String {
    let pieces = node.descendants().filter(Node::is_text).filter_map(|piece| piece.text());
    one_line(String::from_iter(pieces).trim()).into_owned()
}

pub(crate) fn text_at<'a>(from: Node<'a, 'a>, path: &str) -> String {
    select(from, path).first().copied().map(text).unwrap_or_default()
}

pub(crate) fn line_of(node: Node) -> usize {
    node.document().text_pos_at(node.range().start).row as usize
}

/// [`line_of`] for many nodes in the document's order, which counts each line once.
#[derive(Default)]
pub(crate) struct Lines {
    counted_bytes: usize,
    breaks: usize,
}

impl Lines {
    pub fn of_next(&mut self, node: Node) -> usize {
        let start = node.range().start;
        self.breaks += node.document().input_text()[self.counted_bytes..start].matches('\n').count();
        self.counted_bytes = start;
        self.breaks + 1
    }
}
