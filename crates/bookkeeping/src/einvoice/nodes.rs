//! The elements that all formats have, read strictly.

use std::collections::{BTreeSet, HashSet};

use jiff::civil::Date;
use roxmltree::Node;

use crate::Problem;
use crate::words::is_filler;
use crate::xml::{self, line_of, select, text};

pub(super) const MAX_NAMES_OR_IDS: usize = 8;
/// In one file. Each has its line counted from the top.
const MAX_INVOICES: usize = 500;

/// A line, and what is wrong there.
pub(super) type Fault = (usize, Problem);

/// One element at most. Another program might read the second.
pub(super) fn at_most_one<'a>(
    nodes: Vec<Node<'a, 'a>>,
    what: &'static str,
) -> Result<Option<Node<'a, 'a>>, Fault> {
    match nodes[..] {
        [_, second, ..] => Err((line_of(second), Problem::Twice(what))),
        ref nodes => Ok(nodes.first().copied()),
    }
}

/// Just one.
pub(super) fn one<'a>(from: Node<'a, 'a>, path: &str, what: &'static str) -> Result<Node<'a, 'a>, Fault> {
    at_most_one(select(from, path), what)?.ok_or_else(|| (line_of(from), Problem::Missing(what)))
}

/// The invoices of a file that may have several.
pub(super) fn lot<'a>(root: Node<'a, 'a>, path: &str) -> Result<Vec<Node<'a, 'a>>, Fault> {
    match select(root, path) {
        invoices if invoices.is_empty() => Err((line_of(root), Problem::Missing("invoice"))),
        invoices if invoices.len() > MAX_INVOICES => Err((line_of(root), Problem::TooBig)),
        invoices => Ok(invoices),
    }
}

/// Its code, which an e-invoice must give.
pub(super) fn currency(node: Node) -> Result<String, Fault> {
    Some(text(node)).filter(|it| !it.is_empty()).ok_or_else(|| (line_of(node), Problem::Missing("currency")))
}

/// All of them.
pub(super) fn texts(from: Node, path: &str) -> Vec<String> {
    select(from, path).into_iter().map(text).collect()
}

/// The first few that differ. It is only for what a party or a payment is known by: to lack one of those settles nothing.
pub(super) fn first_few(texts: Vec<String>) -> Vec<String> {
    let mut seen = HashSet::new();
    texts.into_iter().filter(|it| seen.insert(it.clone())).take(MAX_NAMES_OR_IDS).collect()
}

/// Whether one of them has more than a placeholder in it.
pub(super) fn is_filled(from: Node, path: &str) -> bool {
    select(from, path).into_iter().any(|it| !is_filler(&text(it)))
}

/// All of them, uncut.
pub(super) fn whole_texts(from: Node, path: &str) -> Vec<String> {
    select(from, path).into_iter().map(xml::whole_text).collect()
}

/// Unless there is none.
pub(super) fn sum<'a>(amounts: impl IntoIterator<Item = Node<'a, 'a>>) -> Result<Option<i64>, Fault> {
    amounts
        .into_iter()
        .try_fold(None, |sum, amount| Ok(Some(cents(amount)?.saturating_add(sum.unwrap_or(0)))))
}

pub(super) fn cents(amount: Node) -> Result<i64, Fault> {
    xml::cents(amount).map_err(|problem| (line_of(amount), problem))
}

/// Unless there is none.
pub(super) fn earliest<'a>(dates: impl IntoIterator<Item = Node<'a, 'a>>) -> Result<Option<Date>, Fault> {
    Ok(days(dates)?.first().copied())
}

pub(super) fn days<'a>(dates: impl IntoIterator<Item = Node<'a, 'a>>) -> Result<BTreeSet<Date>, Fault> {
    let day = |node| xml::date(node).map_err(|problem| (line_of(node), problem)).transpose();
    dates.into_iter().filter_map(day).collect()
}
