//! What the firm's own ledger calls its invoices. That stays in the folder, and comes back with the next export.

use std::collections::BTreeMap;

use gridlock_book::{Day, Side, normalise_firm_id, normalise_number};
use gridlock_bookkeeping::{Import, Item, Statement};
use gridlock_client::rules::{Extent, Files, Sender};
use gridlock_client::{Error, Firm};
use serde::{Deserialize, Serialize};

const FILE: &str = "ledger-ids.json";
/// For so long after an invoice was last exported, its statements have its id.
const KEPT_DAYS: u16 = 90;

/// By [`name`]: the id, and when it was last exported.
type Ids = BTreeMap<String, (String, Day)>;

fn name(side: Side, counterparty: &str, number: &str) -> String {
    let sign = if side == Side::Payable { '-' } else { '+' };
    format!("{sign}{} {}", normalise_firm_id(counterparty), normalise_number(number))
}

/// The ids in the exports of one change.
#[derive(Serialize, Deserialize)]
pub struct Exported {
    day: Day,
    /// By [`name`]. An invoice that has none any more has an empty one.
    ids: Vec<(String, String)>,
}

impl Exported {
    /// `earlier` are those that are not stored yet.
    pub fn of(firm: &Firm, earlier: impl Iterator<Item = Self>, files: &Files, import: &Import) -> Self {
        let known = read(firm, earlier);
        let only_close = files.sender == Sender::Watch && files.extent == Extent::Addition;
        let has_ids = !known.is_empty() || import.items.iter().any(|item| !item.ledger_id.is_empty());
        let items = import.items.iter().filter(|item| has_ids && !only_close && !item.is_as_issued);
        let named = |Item { invoice, ledger_id, .. }: &Item| {
            (name(invoice.side, &invoice.counterparty, &invoice.number), ledger_id.clone())
        };
        Self { day: files.given.day, ids: items.map(named).collect() }
    }
}

/// Those that are stored, after these exports. A damaged file must keep no book and no statement back.
fn read(firm: &Firm, later: impl IntoIterator<Item = Exported>) -> Ids {
    let mut all: Ids = firm.read_json(FILE).ok().flatten().unwrap_or_default();
    for Exported { day, ids } in later {
        all.extend(ids.into_iter().map(|(name, id)| (name, (id, day))));
        all.retain(|_, (id, exported)| !id.is_empty() && day.0 <= exported.0.saturating_add(KEPT_DAYS));
    }
    all
}

/// For exports that a saved book has taken.
pub fn store(firm: &Firm, exported: Exported) -> Result<(), Error> {
    if exported.ids.is_empty() { Ok(()) } else { firm.write_json(FILE, &read(firm, [exported])) }
}

pub fn add_to(statement: Statement, firm: &Firm, unstored: impl Iterator<Item = Exported>) -> Statement {
    let ids = read(firm, unstored);
    if ids.is_empty() {
        return statement;
    }
    statement.with_ledger_ids(|row| Some(ids.get(&name(row.side, &row.counterparty, &row.number))?.0.clone()))
}
