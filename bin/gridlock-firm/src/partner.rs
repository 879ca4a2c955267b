//! Two firms compare their open invoices with each other. No server takes part.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use gridlock_book::{Invoice, Side, normalise_firm_id};
use gridlock_bookkeeping::{Differences, Money};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::failure::Failure;
use crate::session::Session;
use crate::{Output, count};

/// One firm's open invoices with another, as that other would list them.
#[derive(Serialize, Deserialize)]
struct PartnerList {
    from: String,
    to: String,
    /// The amounts are less the setoffs up to this run.
    after_run: Option<RunId>,
    invoices: Vec<Invoice>,
}

#[derive(clap::Args)]
pub struct List {
    /// The partner's id.
    #[arg(long, value_name = "ID")]
    counterparty: String,
    /// The file to give to the partner. It shows none of your other invoices.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct Compare {
    /// What the partner's `list-for` wrote.
    file: PathBuf,
}

/// With every setoff taken off, so that both firms mean the same moment.
async fn open_with(session: &Session, partner: &str) -> Result<(Vec<Invoice>, Option<RunId>)> {
    session.firm.fetch_statements().await?;
    let published = session.firm.account().await?.published;
    let mut open = session.firm.open_invoices()?;
    open.retain(|it| normalise_firm_id(&it.counterparty) == partner && it.amount_cents > 0);
    Ok((open, published))
}

pub async fn list(session: &Session, args: List, out: Output) -> Result<()> {
    let (from, to) = (session.firm.id().to_string(), normalise_firm_id(&args.counterparty));
    let (open, after_run) = open_with(session, &to).await?;
    let mirrored = |invoice: Invoice| Invoice {
        side: if invoice.side == Side::Payable { Side::Receivable } else { Side::Payable },
        counterparty: from.clone(),
        name: String::new(),
        ..invoice
    };
    let list = PartnerList { invoices: open.into_iter().map(mirrored).collect(), from, to, after_run };
    let path = args.out.display();
    std::fs::write(&args.out, serde_json::to_vec_pretty(&list)?)
        .with_context(|| format!("cannot write {path}"))?;
    let text = format!(
        "Wrote {} with {} to {path}. They can check it with `{} compare`.",
        count(list.invoices.len(), "open invoice"),
        list.to,
        crate::program()
    );
    out.print(json!({"file": args.out, "invoices": list.invoices.len()}), text)
}

pub async fn compare(session: &Session, args: Compare, out: Output) -> Result<()> {
    let path = args.file.display();
    let bytes = std::fs::read(&args.file).with_context(|| format!("cannot read {path}"))?;
    let list = serde_json::from_slice::<PartnerList>(&bytes).ok();
    let list = list.ok_or_else(|| Failure::new("bad_list", format!("{path} is not a partner's list")))?;
    let wrong_id = format!("{path} is for {}, which is not your id: tell the partner", list.to);
    ensure!(list.to == session.firm.id().as_str(), Failure::new("bad_list", wrong_id));

    let (ours, after_run) = open_with(session, &list.from).await?;
    let mut found = Differences::between(ours, list.invoices);
    let renumbered = found.take_renumbered();
    let mut text = format!("You and {} agree on {}.", list.from, count(found.agreed, "invoice"));
    let money = |invoice: &Invoice| Money::cents(invoice.amount_cents);
    for (ours, theirs) in &found.changed {
        write!(text, "\n  {}: you have {}, and they have {}", name(ours), money(ours), money(theirs))?;
    }
    for (ours, theirs) in &renumbered {
        write!(text, "\n  {} of {}: they seem to have it as {}", name(ours), money(ours), theirs.number)?;
    }
    for (invoices, who) in [(&found.dropped, "you"), (&found.added, "they")] {
        invoices
            .iter()
            .try_for_each(|it| write!(text, "\n  {} of {}: only {who} have it", name(it), money(it)))?;
    }
    let is_current = list.after_run == after_run;
    if !is_current {
        text += "\nA run was published since they wrote the list, so an amount may differ by its setoff.";
    }
    let report = json!({
        "counterparty": list.from, "is_current": is_current, "agreed": found.agreed, "amount_differs": found.changed,
        "number_differs": renumbered, "only_yours": found.dropped, "only_theirs": found.added,
    });
    out.print(report, text)
}

pub fn name(invoice: &Invoice) -> String {
    format!("{} {}", if invoice.side == Side::Payable { "Bill" } else { "Invoice" }, invoice.number)
}
