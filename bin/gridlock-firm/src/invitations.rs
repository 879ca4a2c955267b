//! Whom a firm should invite: its partners that are no members, by what could be set off with them.
//!
//! It reads the firm's own files and the list of members that is already here, and calls no server.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use gridlock_book::{FirmTag, Invoice, Side, normalise_firm_id};
use gridlock_bookkeeping::{Credit, Finding, Import, Money, Settings, Severity, Source, one_line};
use gridlock_client::rules::Key;
use gridlock_client::{Members, Owed};
use serde::Serialize;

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
        })
    }
}

impl Inviter {
    /// A book has no invoice with a contact that lacks an id. Here those matter most, so each gets a stand-in.
    pub fn rank_files(&self, sources: &[Source]) -> Result<Ranking> {
        let mut import = self.import(sources, &self.settings);
        let outsiders = self.settings.contacts.iter().filter(|(_, id)| id.is_none()).map(|(name, _)| name);
        let names = outsiders.chain(import.unknown_contacts.keys()).cloned();
        let stand_ins: HashMap<String, String> =
            (0..).map(|place| format!("WITHOUTID{place}")).zip(names).collect();
        if !stand_ins.is_empty() {
            let mut settings = self.settings.clone();
            settings.set_contacts(stand_ins.iter().map(|(id, name)| (&**name, Some(&**id))))?;
            import = self.import(sources, &settings);
        }
        let ranking = self.rank(
            import.items.iter().map(|item| &item.invoice),
            &by_account(&import.credits),
            &stand_ins,
        );
        import.findings.retain(|finding| finding.problem.severity() == Severity::Error);
        Ok(Ranking { errors: import.findings, ..ranking })
    }

    pub fn rank_book(&self, owed: &Owed) -> Ranking {
        let lacks_outsiders = self.settings.contacts.values().any(Option::is_none);
        Ranking { lacks_outsiders, ..self.rank(owed.invoices.iter(), &owed.credit_cents, &HashMap::new()) }
    }

    fn import(&self, sources: &[Source], settings: &Settings) -> Import {
        let firm =
            gridlock_bookkeeping::Firm { id: &self.id, currency: &self.currency, is_outsider: &|_| false };
        gridlock_bookkeeping::import(sources, firm, settings)
    }

    fn rank<'a>(
        &self,
        invoices: impl Iterator<Item = &'a Invoice>,
        credits: &BTreeMap<Key, u64>,
        stand_ins: &HashMap<String, String>,
    ) -> Ranking {
        let accounts = accounts(invoices, credits);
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
        let mut notes = Vec::new();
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
fn accounts<'a>(
    invoices: impl Iterator<Item = &'a Invoice>,
    credits: &BTreeMap<Key, u64>,
) -> BTreeMap<String, Account> {
    let mut accounts = BTreeMap::<String, Account>::new();
    for Invoice { side, counterparty, amount_cents, name, .. } in invoices {
        let account = accounts.entry(normalise_firm_id(counterparty)).or_default();
        account.cents[*side as usize] = account.cents[*side as usize].saturating_add(*amount_cents);
        if account.name.is_none() && !name.is_empty() {
            account.name = Some(name.clone());
        }
    }
    for (id, account) in &mut accounts {
        for side in Side::BOTH {
            let credit = credits.get(&account_of(side, id)).copied().unwrap_or(0);
            account.cents[side as usize] = account.cents[side as usize].saturating_sub(credit);
        }
    }
    accounts
}

fn by_account(credits: &[Credit]) -> BTreeMap<Key, u64> {
    // Several files may have one credit.
    let credits = credits.iter().map(|it| ((account_of(it.side, &it.counterparty), &it.number), it.cents));
    let mut sums = BTreeMap::<Key, u64>::new();
    for ((account, _), cents) in BTreeMap::from_iter(credits) {
        let sum = sums.entry(account).or_default();
        *sum = sum.saturating_add(cents);
    }
    sums
}

/// The id is normalised.
pub fn account_of(side: Side, id: &str) -> Key {
    Key { side, partner: FirmTag::of(id), number: 0 }.account()
}
