//! Whom a firm should invite: its partners that are no members, by what could be set off with them.
//!
//! It reads the firm's own files and the list of members that is already here, and calls no server.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use gridlock_book::{FirmTag, Invoice, Side, normalise_firm_id};
use gridlock_bookkeeping::{Finding, Import, Money, Settings, Severity, Source, one_line};
use gridlock_client::rules::{Key, Moment};
use gridlock_client::{Firm, Line, Members, View};
use jiff::tz::TimeZone;
use serde::Serialize;

use crate::foreseen::Foreseen;
use crate::reading::{self, Given};
use crate::report;
use crate::session::Session;

/// The firm that asks. One that has not joined may know only its currency.
pub struct Inviter {
    pub id: String,
    pub currency: String,
    pub cooperative: Option<String>,
    pub settings: Settings,
    pub members: Option<Members>,
    /// These are left out even without that list.
    pub members_by_setoffs: Members,
    pub now: Moment,
}

/// The partners that are not known to be members, best first.
#[derive(Serialize)]
pub struct Ranking {
    pub currency: String,
    /// Without a list of members, every partner is ranked with whom nothing has been set off.
    pub knows_the_members: bool,
    pub partners: Vec<Partner>,
    /// What could not be read, and so is not counted.
    pub errors: Vec<Finding>,
    /// It is of the book, which lacks the invoices with contacts that have no id.
    #[serde(skip)]
    lacks_outsiders: bool,
    /// Sentences on how the files were taken.
    #[serde(skip)]
    caveats: Vec<String>,
}

#[derive(Default, Serialize)]
pub struct Partner {
    pub name: String,
    pub id: Option<String>,
    /// What the firm owes it, less credits.
    pub payable_cents: u64,
    /// What it owes the firm, likewise.
    pub receivable_cents: u64,
    /// What would be set off each way between the two alone.
    pub direct_cents: u64,
    /// The most of both debts that circles could cancel. Each needs as much on the firm's other side.
    pub at_most_cents: u64,
}

impl Session {
    pub fn inviter(&self) -> Result<Inviter> {
        Ok(Inviter {
            id: self.firm.id().to_string(),
            currency: self.currency().to_owned(),
            cooperative: Some(self.firm.charter().terms().name.clone()),
            settings: self.settings()?,
            members: self.firm.members()?,
            members_by_setoffs: self.firm.members_by_setoffs()?,
            now: self.firm.now(),
        })
    }
}

impl Inviter {
    /// By what the firm would owe and be owed once it has sent these files. A book has no invoice with a contact that
    /// lacks an id. Here those matter most, so each gets a stand-in.
    pub fn rank_files(
        &self,
        firm: Option<&Firm>,
        given: &Given,
        booked_through: Option<u64>,
    ) -> Result<Ranking> {
        let mut import = self.import(&given.sources, &self.settings);
        let outsiders = self.settings.contacts.iter().filter(|(_, id)| id.is_none()).map(|(name, _)| name);
        let names = outsiders.chain(import.unknown_contacts.keys()).cloned();
        let stand_ins: HashMap<String, String> =
            (0..).map(|place| format!("WITHOUTID{place}")).zip(names).collect();
        if !stand_ins.is_empty() {
            let mut settings = self.settings.clone();
            settings.set_contacts(stand_ins.iter().map(|(id, name)| (&**name, Some(&**id))))?;
            import = self.import(&given.sources, &settings);
        }
        let files = match firm {
            Some(firm) => reading::files(firm, given, &import, booked_through),
            None => reading::files_at(self.now, &TimeZone::UTC, given, &import, None),
        };
        let Foreseen { view, superseded, taken_as_booked, .. } = Foreseen::of(firm, files)?;
        import.findings.retain(|finding| finding.problem.severity() == Severity::Error);
        let caveats =
            superseded.into_iter().chain(taken_as_booked.map(report::describe_taken_as_booked)).collect();
        Ok(Ranking { errors: import.findings, caveats, ..self.rank(&view, &stand_ins) })
    }

    pub fn rank_book(&self, view: &View) -> Ranking {
        let lacks_outsiders = self.settings.contacts.values().any(Option::is_none);
        Ranking { lacks_outsiders, ..self.rank(view, &HashMap::new()) }
    }

    fn import(&self, sources: &[Source], settings: &Settings) -> Import {
        let firm =
            gridlock_bookkeeping::Firm { id: &self.id, currency: &self.currency, is_outsider: &|_| false };
        gridlock_bookkeeping::import(sources, firm, settings)
    }

    fn rank(&self, view: &View, stand_ins: &HashMap<String, String>) -> Ranking {
        let accounts = accounts(view);
        let total = |side| accounts.values().fold(0, |sum, it| it.cents[side as usize].saturating_add(sum));
        let [payables, receivables] = Side::BOTH.map(total);
        let mut partners = Vec::new();
        for (id, Account { name, cents: [payable_cents, receivable_cents] }) in accounts {
            let contact = stand_ins.get(&id);
            let mut lists = self.members.iter().chain([&self.members_by_setoffs]);
            let is_a_member = contact.is_none() && lists.any(|it| it.contains(&id));
            if !is_a_member && (payable_cents > 0 || receivable_cents > 0) {
                partners.push(Partner {
                    name: one_line(name.as_ref().or(contact).unwrap_or(&id)).to_string(),
                    id: contact.is_none().then_some(id),
                    payable_cents,
                    receivable_cents,
                    direct_cents: payable_cents.min(receivable_cents),
                    at_most_cents: payable_cents
                        .min(receivables)
                        .saturating_add(receivable_cents.min(payables)),
                });
            }
        }
        partners.sort_by_key(|it| {
            Reverse((it.direct_cents, it.at_most_cents, it.payable_cents.max(it.receivable_cents)))
        });
        Ranking {
            currency: self.currency.clone(),
            knows_the_members: self.members.is_some(),
            partners,
            errors: Vec::new(),
            lacks_outsiders: false,
            caveats: Vec::new(),
        }
    }

    /// It has only amounts between the two firms, which the partner knows already.
    pub fn invitation(&self, partner: &Partner) -> String {
        let money = |cents: u64| format!("{} {}", self.currency, Money::cents(cents));
        let [owe, owed, direct] =
            [partner.payable_cents, partner.receivable_cents, partner.direct_cents].map(money);
        let gain = match (partner.payable_cents, partner.receivable_cents) {
            (_, 0) => format!(
                "By our accounts we owe you {owe}. Wherever a circle closes, that would settle bills of your own, \
                 without waiting for our payment."
            ),
            (0, _) => format!(
                "By our accounts you owe us {owed}. Wherever a circle closes, you would settle that with what others \
                 owe you, and need no cash for it."
            ),
            _ => format!(
                "By our accounts we owe you {owe}, and you owe us {owed}. Between the two of us alone, {direct} would \
                 be cancelled each way, and circles through other firms can cancel more."
            ),
        };
        let cooperative = self.cooperative.as_ref().map(|name| format!("{name}, ")).unwrap_or_default();
        let own_id = if self.id.is_empty() { String::new() } else { format!(" Our id is {}.", self.id) };
        format!(
            "Dear {},\n\n\
             We would like to settle invoices with you through {cooperative}a cooperative that cancels circles of debt \
             among firms. What you owe and what you are owed fall by the same amount, and no money moves.\n\n\
             {gain}\n\n\
             You would send an export of your open invoices from a page in your browser. Your own computer scrambles \
             it, so that no one or two of the cooperative's seven operators can read it.\n\n\
             To join, ask the cooperative for its two files, charter.toml and gridlock.html, and open the second.{own_id}\n\n\
             Kind regards\n",
            partner.name
        )
    }
}

impl Ranking {
    /// Whether each partner is known to be no member.
    pub fn has_only_outsiders(&self) -> bool {
        self.partners.iter().all(|partner| self.knows_the_members && partner.id.is_some())
    }

    /// What a reader must know beside the figures.
    pub fn notes(&self) -> Vec<String> {
        let mut notes = self.caveats.clone();
        if self.lacks_outsiders {
            notes.push(
                "Your book lacks the partners that you have marked as not a member. Give your files to rank them too.".into(),
            );
        } else if self.partners.is_empty() {
            notes.push("No invoice is open with a firm that is not a member.".into());
        }
        if !self.has_only_outsiders() {
            notes.push(if self.knows_the_members {
                "A partner whose id you have not given may be a member already.".into()
            } else {
                "No list of members is here, so all partners with whom you have had no setoff are ranked. Some may be \
                 members already."
                    .into()
            });
        }
        if let Some(first) = self.errors.first() {
            notes.push(format!(
                "Rows or files that could not be read are not counted: {}. The first is {first}.",
                self.errors.len()
            ));
        }
        notes
    }
}

#[derive(Default)]
struct Account {
    name: Option<String>,
    /// Payables and receivables.
    cents: [u64; 2],
}

/// By the partners' normalised ids.
fn accounts(view: &View) -> BTreeMap<String, Account> {
    let mut accounts = BTreeMap::<String, Account>::new();
    for line @ Line { invoice: Invoice { side, counterparty, name, .. }, .. } in &view.lines {
        let account = accounts.entry(normalise_firm_id(counterparty)).or_default();
        if line.is_owed() {
            account.cents[*side as usize] = account.cents[*side as usize].saturating_add(line.left_cents);
        }
        if account.name.is_none() && !name.is_empty() {
            account.name = Some(name.clone());
        }
    }
    for (id, account) in &mut accounts {
        let [payable, receivable] = account.cents;
        let [own_credit, their_credit] = credits_with(view, id);
        // A credit beyond its side's invoices is a debt the other way.
        account.cents = [
            payable.saturating_sub(own_credit).saturating_add(their_credit.saturating_sub(receivable)),
            receivable.saturating_sub(their_credit).saturating_add(own_credit.saturating_sub(payable)),
        ];
    }
    accounts
}

/// Among payables and among receivables. The id is normalised.
pub fn credits_with(view: &View, id: &str) -> [u64; 2] {
    let account = |side| Key { side, partner: FirmTag::of(id), number: 0 }.account();
    Side::BOTH.map(|side| view.credit_cents.get(&account(side)).copied().unwrap_or(0))
}
