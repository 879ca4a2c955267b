//! Electronic invoices. Each format is a mapping onto one [`Document`], and that becomes a record by the same rules for all.
//!
//! None of this is a validator.

mod amounts;
mod document;
mod eslog;
mod facturae;
mod fatturapa;
mod ksef;
mod means;
mod nodes;
mod standard;

use roxmltree::Node;

use self::document::Document;
use self::nodes::Fault;
use crate::bounds::value;
use crate::evidence::Sighting;
use crate::record::{Parties, Reading, Record, Way, is_amendment};
use crate::settings::key;
use crate::xml::{line_of, select};
use crate::{Problem, Settings};

/// The roots of the envelopes in which Peppol carries a document.
const ENVELOPES: [&str; 2] = ["StandardBusinessDocument", "XHE"];

/// What a file's format is called, and its invoices. Some national formats have several.
type Found = (&'static str, Result<Vec<Document>, Fault>);

fn find(root: Node) -> Option<Found> {
    let has = |path| !select(root, path).is_empty();
    Some(match root.tag_name().name() {
        "FatturaElettronica" => ("e-invoice (FatturaPA)", fatturapa::read(root)),
        "Faktura" if has("Podmiot1") => ("e-invoice (KSeF)", ksef::read(root).map(|it| vec![it])),
        "Facturae" => ("e-invoice (Facturae)", facturae::read(root)),
        "Invoice" if has("M_INVOIC") => ("e-invoice (e-SLOG)", eslog::read(root).map(|it| vec![it])),
        _ => standard::syntax_of(root).map(|it| (it.format, it.read(root).map(|it| vec![it])))?,
    })
}

pub(crate) fn read(outermost: Node, settings: &Settings) -> Reading {
    let roots = if ENVELOPES.contains(&outermost.tag_name().name()) {
        [select(outermost, "*"), select(outermost, "Payloads/Payload/PayloadContent/*")].concat()
    } else {
        vec![outermost]
    };
    let mut found = roots.into_iter().filter_map(|root| Some((root, find(root)?)));
    let (root, format, documents) = match (found.next(), found.next()) {
        (None, _) => {
            let (name, space) = (outermost.tag_name().name(), outermost.tag_name().namespace());
            let format = format!("\"{}\" of {}", value(name), value(space.unwrap_or("no namespace")));
            return Reading::failed(line_of(outermost), Problem::NotAnEInvoice(format));
        }
        (_, Some((second, _))) => return Reading::failed(line_of(second), Problem::Twice("invoice")),
        (Some((_, (_, Err((line, problem))))), _) => return Reading::failed(line, problem),
        (Some((root, (format, Ok(documents)))), _) => (root, format, documents),
    };
    let (records, clues): (Vec<_>, _) = documents.into_iter().map(|it| it.into_record(settings)).unzip();
    let texts = root.descendants().filter(Node::is_text).filter_map(|it| it.text());
    let sighting = records.iter().any(is_amendment).then(|| Sighting {
        source: format.to_owned(),
        reference: texts.flat_map(str::split_whitespace).collect(),
    });
    Reading { format, clues, sighting, records, ..Reading::default() }
}

/// The versions of one invoice, which must agree. One may lack a date that another has.
pub(crate) fn join(readings: impl Iterator<Item = Reading>) -> Reading {
    let joined = readings.reduce(|mut first, other| match (&mut first.records[..], &other.records[..]) {
        ([one], [other]) if agree(one, other) => {
            one.issued = one.issued.or(other.issued);
            one.due = one.due.into_iter().chain(other.due).min();
            one.unexplained = one.unexplained.take().or(other.unexplained.clone());
            one.doubts.extend(other.doubts.first().filter(|_| one.doubts.is_empty()).cloned());
            if let Way::Other(_) = other.way {
                one.way.clone_from(&other.way);
                first.clues.iter_mut().flatten().for_each(|it| it.is_collected = true);
            }
            first
        }
        ([_], [_]) => Reading::failed(1, Problem::TwoInvoices),
        ([_], _) => other,
        _ => first,
    });
    joined.unwrap_or_else(|| Reading::failed(1, Problem::Pdf))
}

fn agree(one: &Record, other: &Record) -> bool {
    let terms = |record: &Record| {
        let Parties::Document { seller, buyer } = &record.parties else { return None };
        let parties = [seller, buyer].map(|it| key(if it.id.is_empty() { &it.name } else { &it.id }));
        Some((
            parties,
            record.number.clone(),
            record.amount_cents,
            record.currency.clone(),
            record.amends.clone(),
        ))
    };
    terms(one) == terms(other) && one.kind == other.kind
}
