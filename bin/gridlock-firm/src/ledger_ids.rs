//! What the firm's own ledger calls its invoices. That stays in the folder, and comes back with the next export.

use std::collections::BTreeMap;

use anyhow::Result;
use gridlock_book::{Day, Side, normalise_firm_id, normalise_number};
use gridlock_bookkeeping::{Import, Item, Statement};
use gridlock_protocol::RunId;

use crate::session::Session;

const FILE: &str = "ledger-ids.json";
/// For so long after an invoice was last exported, its statements have its id.
const KEPT_DAYS: u16 = 90;

/// By [`name`]: the id, and when it was last exported.
type Ids = BTreeMap<String, (String, Day)>;

fn name(side: Side, counterparty: &str, number: &str) -> String {
    let sign = if side == Side::Payable { '-' } else { '+' };
    format!("{sign}{} {}", normalise_firm_id(counterparty), normalise_number(number))
}

impl Session {
    /// A damaged file must keep no book and no statement back.
    fn ledger_ids(&self) -> Ids {
        self.firm.read_json(FILE).ok().flatten().unwrap_or_default()
    }

    /// For files that are about to be sent.
    pub fn keep_ledger_ids(&self, import: &Import) -> Result<()> {
        let mut ids = self.ledger_ids();
        if ids.is_empty() && import.items.iter().all(|item| item.ledger_id.is_empty()) {
            return Ok(());
        }
        let today = self.firm.today();
        ids.retain(|_, (_, exported)| today.0 <= exported.0.saturating_add(KEPT_DAYS));
        for Item { invoice, ledger_id, .. } in import.items.iter().filter(|item| !item.is_as_issued) {
            let name = name(invoice.side, &invoice.counterparty, &invoice.number);
            if ledger_id.is_empty() {
                ids.remove(&name);
            } else {
                ids.insert(name, (ledger_id.clone(), today));
            }
        }
        Ok(self.firm.write_json(FILE, &ids)?)
    }

    /// A [statement](Self::statement) with the ledger's ids.
    pub fn statement_to_book(&self, run: RunId) -> Result<Statement> {
        let statement = self.statement(run)?;
        let ids = self.ledger_ids();
        if ids.is_empty() {
            return Ok(statement);
        }
        Ok(statement
            .with_ledger_ids(|row| Some(ids.get(&name(row.side, &row.counterparty, &row.number))?.0.clone())))
    }
}
