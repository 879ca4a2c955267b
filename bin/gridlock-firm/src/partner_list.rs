//! Two firms compare their open invoices with each other. No server takes part.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use encoding_rs::UTF_8;
use gridlock_book::{Day, FirmTag, Invoice, Side, normalise_firm_id};
use gridlock_bookkeeping::{Differences, MAX_FILE_BYTES, Money, kept_value};
use gridlock_client::{Error, Line, View};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::invitations::credits_with;
use crate::report::partner_of;
use crate::session::Session;

/// One firm's open invoices with another, as that other would list them.
#[derive(Serialize, Deserialize)]
pub struct PartnerList {
    from: String,
    pub to: String,
    /// The amounts are less the setoffs up to this run.
    after_run: Option<RunId>,
    pub invoices: Vec<Invoice>,
    /// What is allocated to no invoice, among payables and among receivables. Release aeb6ae80 did not say.
    credit_cents: Option<[u64; 2]>,
    /// The places, from 0, of the invoices that have dropped out or are held back.
    #[serde(default)]
    not_offered: BTreeSet<usize>,
}

/// How a partner's list differs from the firm's own. In each pair the firm's invoice is first.
#[derive(Serialize)]
pub struct Comparison {
    counterparty: String,
    /// With its name, if the firm's invoices have one.
    #[serde(skip)]
    partner: String,
    is_current: bool,
    agreed: usize,
    amount_differs: Vec<(Invoice, Invoice)>,
    number_differs: Vec<(Invoice, Invoice)>,
    only_yours: Vec<Invoice>,
    only_theirs: Vec<Invoice>,
    credits_differ: Vec<Credits>,
    /// These two have dropped out or are held back, whether or not the firms agree on them.
    not_offered_by_you: Vec<Invoice>,
    not_offered_by_them: Vec<Invoice>,
}

/// What each firm has allocated to no invoice, on one side of the firm's own.
#[derive(Serialize)]
struct Credits {
    side: Side,
    your_cents: u64,
    their_cents: u64,
}

/// So that both firms mean the same moment. Without the servers it is that of the last fetch.
async fn fetch(session: &Session) -> Result<()> {
    match session.fetch_briefly().await {
        Ok(_) | Err(Error::NoQuorum(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// The id is normalised.
fn owed_with<'a>(view: &'a View, partner: &str) -> Vec<&'a Line> {
    view.owed().filter(|line| line.key.partner == FirmTag::of(partner)).collect()
}

/// Whether no run from that day on can set it off.
fn takes_no_part(line: &Line, today: Day) -> bool {
    line.offered_cents == 0 || line.last_day < Some(today)
}

impl PartnerList {
    pub async fn for_partner(session: &Session, id: &str) -> Result<Self> {
        let (from, to) = (session.firm.id().to_string(), normalise_firm_id(id));
        fetch(session).await?;
        let after_run = session.firm.gapless_through()?;
        let view = session.firm.view(None)?;
        let open = owed_with(&view, &to);
        let [payable, receivable] = credits_with(&view, &to);
        let mirrored = |invoice: Invoice| Invoice {
            side: if invoice.side == Side::Payable { Side::Receivable } else { Side::Payable },
            counterparty: from.clone(),
            name: String::new(),
            ..invoice
        };
        let today = session.firm.today();
        Ok(Self {
            not_offered: (0..open.len()).filter(|&place| takes_no_part(open[place], today)).collect(),
            invoices: open.into_iter().map(Line::left).map(mirrored).collect(),
            from,
            to,
            after_run,
            credit_cents: Some([receivable, payable]),
        })
    }

    /// Whether a file claims to be one. No file of invoices is JSON.
    pub fn is_meant(bytes: &[u8]) -> bool {
        let (text, ..) = UTF_8.decode(bytes);
        text.trim_start().starts_with('{') && text.contains("\"from\"")
    }

    /// The partner wrote it, so its texts are kept as those of any other file are.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let (text, ..) = UTF_8.decode(bytes.get(..MAX_FILE_BYTES).unwrap_or(bytes));
        let mut list: Self = serde_json::from_str(&text).ok()?;
        let invoices = list.invoices.iter_mut();
        let texts = invoices
            .flat_map(|it| [&mut it.counterparty, &mut it.number, &mut it.name, &mut it.issued, &mut it.due]);
        for text in texts.chain([&mut list.from, &mut list.to]) {
            *text = kept_value(text).into_owned();
        }
        Some(list)
    }

    /// With the firm's book.
    pub async fn compare(self, session: &Session) -> Result<Comparison> {
        self.check_id(session)?;
        fetch(session).await?;
        self.compare_with(session, &session.firm.view(None)?)
    }

    fn check_id(&self, session: &Session) -> Result<()> {
        let wrong_id = format!("the list is for {}, which is not your id: tell the partner", self.to);
        ensure!(self.to == session.firm.id().as_str(), Failure::new("bad_list", wrong_id));
        Ok(())
    }

    /// With any view of the firm's. It needs no network.
    pub fn compare_with(self, session: &Session, view: &View) -> Result<Comparison> {
        self.check_id(session)?;
        let lines = owed_with(view, &self.from);
        let today = session.firm.today();
        let not_offered_by_you =
            lines.iter().filter(|it| takes_no_part(it, today)).map(|it| it.left()).collect();
        let ours = Vec::from_iter(lines.into_iter().map(Line::left));
        let credits = credits_with(view, &self.from);
        let theirs = self.credit_cents.unwrap_or(credits);
        let of_side =
            |side| Credits { side, your_cents: credits[side as usize], their_cents: theirs[side as usize] };
        let credits_differ =
            Side::BOTH.into_iter().map(of_side).filter(|it| it.your_cents != it.their_cents).collect();
        let not_offered_by_them =
            self.not_offered.iter().filter_map(|&place| self.invoices.get(place).cloned()).collect();
        let partner = ours.iter().find(|it| !it.name.is_empty()).map_or(self.from.clone(), partner_of);
        let mut found = Differences::between(ours, self.invoices);
        Ok(Comparison {
            counterparty: self.from,
            partner,
            is_current: self.after_run == session.firm.gapless_through()?,
            number_differs: found.take_renumbered(),
            agreed: found.agreed,
            amount_differs: found.changed,
            only_yours: found.dropped,
            only_theirs: found.added,
            credits_differ,
            not_offered_by_you,
            not_offered_by_them,
        })
    }
}

impl Comparison {
    /// A summary, and then a sentence for each difference.
    pub fn sentences(&self) -> Vec<String> {
        let money = |invoice: &Invoice| Money::cents(invoice.amount_cents);
        let mut lines = vec![format!("Invoices on which you and {} agree: {}.", self.partner, self.agreed)];
        for (ours, theirs) in &self.amount_differs {
            lines.push(format!("{}: you have {}, and they have {}.", name(ours), money(ours), money(theirs)));
        }
        for (ours, theirs) in &self.number_differs {
            lines.push(format!(
                "{} of {}: they seem to have it as {}.",
                name(ours),
                money(ours),
                theirs.number
            ));
        }
        for (invoices, who) in [(&self.only_yours, "you"), (&self.only_theirs, "they")] {
            lines.extend(
                invoices.iter().map(|it| format!("{} of {}: only {who} have it.", name(it), money(it))),
            );
        }
        for (invoices, whose) in [(&self.not_offered_by_you, "your"), (&self.not_offered_by_them, "their")] {
            lines.extend(invoices.iter().map(|it| {
                format!(
                    "{} of {} cannot be set off: in {whose} book it has dropped out or is held back.",
                    name(it),
                    money(it)
                )
            }));
        }
        for Credits { side, your_cents, their_cents } in &self.credits_differ {
            let among = if *side == Side::Payable { "bills" } else { "invoices" };
            let [yours, theirs] = [*your_cents, *their_cents].map(Money::cents);
            lines.push(format!(
                "Unallocated credits on your {among}: you have {yours}, and they have {theirs}."
            ));
        }
        if !self.is_current {
            lines.push(
                "A run was published since one of the two lists was made, so an amount may differ by its setoff."
                    .into(),
            );
        }
        lines
    }
}

pub fn name(invoice: &Invoice) -> String {
    format!("{} {}", if invoice.side == Side::Payable { "Bill" } else { "Invoice" }, invoice.number)
}
