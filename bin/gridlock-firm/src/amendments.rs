//! Credit notes and corrections of e-invoices, and the invoices that may take the place of what they name.
//!
//! Setoffs are remembered by an invoice's number. If one is credited and issued anew, nothing in the new e-invoice
//! need say so, and both firms would offer the debt again. So after a credit note for an invoice that was set off,
//! all invoices of that firm and side are held back until a person answers. The files may be gone by then, so the
//! firm's folder keeps what they said, and each book carries whom they concern.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Context, Result};
use gridlock_book::{Entry, FirmTag, ReferenceTag, normalise_firm_id};
use gridlock_bookkeeping::{Amendment, Import};
use gridlock_client::{Amended, Basis, Firm, Listed, Reason, Scope};
use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use crate::shown;
use crate::taking_part::identity;

const FILE: &str = "amendments.json";

/// All that a firm has seen.
#[derive(Default, Serialize, Deserialize)]
pub struct Amendments {
    open: BTreeSet<Amendment>,
    /// Those that concern no setoff of the books up to `judged_through`. The folder may have been behind.
    #[serde(default)]
    harmless: BTreeSet<Amendment>,
    #[serde(default)]
    judged_through: u64,
    /// Those that concerned no setoff of any book before, or that a person has answered for.
    settled: BTreeSet<Amendment>,
    /// See [`Import::names_in_amendments`].
    #[serde(default)]
    names: BTreeSet<(String, String)>,
    /// What any of them has or may have taken back, until a person says that such an e-invoice is open after all.
    /// Only an earlier release kept them in this file.
    #[serde(default, skip_serializing)]
    taken_back: BTreeSet<Scope>,
    /// What books carry of them, also of those that were open elsewhere.
    #[serde(skip)]
    amended: Amended,
}

/// Where the debts that it takes back may return.
fn scope(amendment: &Amendment) -> Scope {
    let number = amendment.is_correction.then(|| ReferenceTag::of(&amendment.number).0);
    (amendment.side, FirmTag::of(&amendment.counterparty), number)
}

/// The invoices that it names, each with an amount of 0.
pub fn named(amendment: &Amendment) -> impl Iterator<Item = Entry> {
    let (side, counterparty, _) = scope(amendment);
    let invoice = move |number: &String| Entry {
        side,
        counterparty,
        reference: ReferenceTag::of(number),
        amount_cents: 0,
    };
    amendment.amends.iter().map(invoice)
}

/// The invoice that has a correction's own number, with an amount of 0.
pub fn overwritten(amendment: &Amendment) -> Option<Entry> {
    let (side, counterparty, number) = scope(amendment);
    Some(Entry { side, counterparty, reference: ReferenceTag(number?), amount_cents: 0 })
}

fn scopes(listed: &Listed) -> [Scope; 2] {
    let Entry { side, counterparty, reference, .. } = listed.invoice.entry();
    [None, Some(reference.0)].map(|number| (side, counterparty, number))
}

impl Amendments {
    pub fn of(firm: &Firm) -> Result<Self> {
        let stored = firm.read_file(FILE)?.map(|bytes| serde_json::from_slice(&bytes)).transpose();
        let stored: Option<Self> = stored.with_context(|| format!("{FILE} is damaged"))?;
        if firm.newer_book()?.is_some() {
            shown::forget_all_credit_notes(firm)?;
        }
        let mut all = Self { amended: firm.amended()?, ..stored.unwrap_or_default() };
        all.taken_back.extend(firm.remembered()?.taken_back);
        Ok(all)
    }

    pub fn store(self, firm: &Firm) -> Result<()> {
        firm.remember_taken_back(&self.taken_back)?;
        firm.write_file(FILE, &serde_json::to_vec(&self)?)?;
        Ok(firm.set_amended(&Amended { seen: self.open.iter().map(scope).collect(), ..self.amended })?)
    }

    /// Only a book that is saved from here as the very next shows that the folder knew all. After any other, what
    /// seemed harmless is open again. Call it before judging any.
    fn reconsider(&mut self, firm: &Firm) -> Result<()> {
        let known = firm.last_admitted_sequence()?;
        if known != self.judged_through && !self.harmless.is_empty() {
            let knew_all = firm.receipts()?.iter().any(|it| it.admission.sequence == self.judged_through + 1);
            if !knew_all {
                shown::forget_credit_notes(firm, &self.harmless.iter().map(|it| scope(it).1).collect())?;
            }
            if knew_all { &mut self.settled } else { &mut self.open }.append(&mut self.harmless);
        }
        self.judged_through = known;
        Ok(())
    }

    /// Adds those that are new to the firm's folder. Each counts for the other side too, unless only its own side has
    /// what it names.
    pub fn remember(firm: &Firm, import: &Import) -> Result<()> {
        let seen = &import.amendments;
        let mut all = Self::of(firm)?;
        let is_new =
            |it: &&Amendment| [&all.settled, &all.harmless, &all.open].iter().all(|set| !set.contains(it));
        let new = Vec::from_iter(seen.iter().filter(is_new));
        if new.is_empty() {
            return Ok(());
        }
        all.reconsider(firm)?;
        shown::forget_credit_notes(firm, &new.iter().map(|it| FirmTag::of(&it.counterparty)).collect())?;
        let sent = firm.last_setoffs()?;
        let standing: HashSet<_> = import.items.iter().map(|item| identity(&item.invoice)).collect();
        let amended: HashSet<_> = import.amended.iter().map(identity).collect();
        let is_known = |invoice| sent.contains_key(&invoice) || amended.contains(&invoice);
        all.names.extend(import.names_in_amendments.iter().filter(|(_, name)| !name.is_empty()).cloned());
        let documents = [&all.settled, &all.harmless, &all.open].into_iter().flatten().chain(seen);
        let corrections: HashSet<_> = documents.filter_map(overwritten).collect();
        let dates: HashMap<_, _> =
            import.items.iter().map(|it| (identity(&it.invoice), &it.invoice.issued)).collect();
        let mut listed = firm.invoices()?;
        listed.retain(|it| dates.get(&identity(&it.invoice)).is_none_or(|&date| *date == it.invoice.issued));
        for amendment in new {
            let swapped = amendment.swapped();
            // A number that is in no book and no file may be mistyped, so any e-invoice may be the credited one.
            let is_unknown = |(stated, other)| !is_known(stated) && !is_known(other);
            if !amendment.is_correction && named(amendment).zip(named(&swapped)).any(is_unknown) {
                all.taken_back.extend([scope(amendment), scope(&swapped)]);
            }
            // So may a correction's, unless it names an earlier correction. But the last of a chain may come alone, and
            // new trade is not to wait for that. So only those are doubted that are on the list and not issued anew.
            let is_astray = |(stated, other)| is_unknown((stated, other)) && !corrections.contains(&stated);
            if amendment.is_correction && named(amendment).zip(named(&swapped)).any(is_astray) {
                let firm = FirmTag::of(&amendment.counterparty);
                let open = listed.iter().map(|it| identity(&it.invoice)).filter(|it| it.counterparty == firm);
                all.taken_back.extend(open.map(|it| (it.side, firm, Some(it.reference.0))));
            }
            let may_be_meant = |(stated, other)| {
                (!sent.contains_key(&stated) && !standing.contains(&other)).then_some(other)
            };
            let others = named(amendment).zip(named(&swapped)).filter_map(may_be_meant);
            let invoices = named(amendment).chain(overwritten(amendment)).chain(others);
            all.taken_back.extend(invoices.map(|it| (it.side, it.counterparty, Some(it.reference.0))));
            let is_plain = !amendment.amends.is_empty()
                && named(amendment).all(|invoice| sent.contains_key(&invoice))
                && !named(&swapped).any(|invoice| sent.contains_key(&invoice));
            all.open.insert(amendment.clone());
            if is_plain { &mut all.harmless } else { &mut all.open }.insert(swapped);
        }
        all.store(firm)
    }

    /// Takes a person's word for those that were [`shown`] to hold back something on the firm's list. Of others nobody has been asked.
    pub fn confirm(&mut self, firm: &Firm) -> Result<()> {
        let list = firm.invoices()?;
        let shown = shown::doubts(firm)?.into_iter().filter(|doubt| doubt.reason == Reason::MayReplace);
        let shown: HashSet<_> = shown.map(|doubt| (identity(&doubt.invoice), doubt.invoice.issued)).collect();
        let held_back = list.iter().filter(|Listed { invoice, may_replace, .. }| {
            may_replace.is_some() && shown.contains(&(identity(invoice), invoice.issued.clone()))
        });
        let asked: HashSet<_> = held_back.flat_map(scopes).collect();
        self.settled.extend(self.open.extract_if(.., |it| asked.contains(&scope(it))));
        self.taken_back.retain(|scope| !asked.contains(scope));
        self.amended.inherited.retain(|scope| !asked.contains(scope));
        Ok(())
    }

    /// Marks the invoices that may replace another, and the e-invoices that were taken back themselves.
    pub fn mark(&mut self, firm: &Firm, list: &mut [Listed]) -> Result<()> {
        self.mark_replacements(firm, list)?;
        let is_back = |it: &&mut Listed| {
            !it.is_from_ledger && scopes(it).iter().any(|scope| self.taken_back.contains(scope))
        };
        let back = Vec::from_iter(list.iter_mut().filter(is_back));
        if !back.is_empty() {
            let next = RunId::after(firm.runs()?.pop());
            back.into_iter().for_each(|listed| listed.may_replace = listed.may_replace.or(Some(next)));
        }
        Ok(())
    }

    /// A firm may have several ids. So one that does not name what was sent with its own also counts for each firm that
    /// was sent with its name, or, if nothing was sent with its id, with a number that it names. That may be chance, so
    /// there it names no invoice, and a person is asked.
    fn open_under_other_ids(&mut self, firm: &Firm, sent: &HashMap<Entry, Option<RunId>>) -> Result<()> {
        let is_unplaced =
            |it: &&Amendment| it.amends.is_empty() || named(it).any(|it| !sent.contains_key(&it));
        let unplaced = Vec::from_iter(self.open.iter().filter(is_unplaced));
        if unplaced.is_empty() {
            return Ok(());
        }
        let (mut by_name, mut by_number) = (HashMap::<_, HashSet<_>>::new(), HashMap::<_, HashSet<_>>::new());
        for (Entry { side, reference, .. }, id, name) in firm.invoices_ever_sent()? {
            by_name.entry((side, normalise_firm_id(&name))).or_default().insert(normalise_firm_id(&id));
            by_number.entry((side, reference)).or_default().insert(normalise_firm_id(&id));
        }
        let partners: HashSet<_> = sent.keys().map(|invoice| invoice.counterparty).collect();
        let document =
            |it: &Amendment| (it.side, it.counterparty.clone(), it.number.clone(), it.amount_cents);
        let mut known: HashSet<_> =
            [&self.open, &self.harmless, &self.settled].into_iter().flatten().map(document).collect();
        let mut more = Vec::new();
        for Amendment { side, counterparty, number, amount_cents, amends, .. } in unplaced {
            let names = self.names.range((counterparty.clone(), String::new())..);
            let names = names.take_while(|(id, _)| id == counterparty);
            let namesakes = names.filter_map(|(_, name)| by_name.get(&(*side, name.clone())));
            let numbers = amends.iter().filter(|_| !partners.contains(&FirmTag::of(counterparty)));
            let holders = numbers.filter_map(|number| by_number.get(&(*side, ReferenceTag::of(number))));
            let under = |id: &String| Amendment {
                side: *side,
                counterparty: id.clone(),
                number: number.clone(),
                amount_cents: *amount_cents,
                amends: Vec::new(),
                is_correction: false,
            };
            more.extend(
                namesakes.chain(holders).flatten().map(under).filter(|it| known.insert(document(it))),
            );
        }
        if !more.is_empty() {
            shown::forget_credit_notes(firm, &more.iter().map(|it| scope(it).1).collect())?;
        }
        self.open.extend(more);
        Ok(())
    }

    /// Marks the invoices that may replace one whose setoff their amounts do not show.
    fn mark_replacements(&mut self, firm: &Firm, list: &mut [Listed]) -> Result<()> {
        if self.open.is_empty() && self.harmless.is_empty() && self.amended.inherited.is_empty() {
            return Ok(());
        }
        self.reconsider(firm)?;
        let (by_invoice, unknown) = (firm.last_setoffs()?, firm.last_unknown_setoff()?);
        self.open_under_other_ids(firm, &by_invoice)?;
        let mut by_firm = HashMap::<_, Option<RunId>>::new();
        for (invoice, &run) in &by_invoice {
            let last = by_firm.entry((invoice.side, invoice.counterparty)).or_default();
            *last = run.max(*last);
        }
        let of_any = |(side, counterparty, _): Scope| {
            by_firm.get(&(side, counterparty)).copied().flatten().max(unknown)
        };
        let Amended { inherited, inherited_in, .. } = &self.amended;
        let mut at_stake: HashMap<_, _> =
            inherited.iter().map(|&scope| (scope, of_any(scope).max(*inherited_in))).collect();
        for amendment in std::mem::take(&mut self.open) {
            let scope = scope(&amendment);
            // A number that was never sent may be a correction's, so like no number at all it may stand for any.
            let of_any = of_any(scope);
            let of_named =
                named(&amendment).map(|invoice| by_invoice.get(&invoice).copied().unwrap_or(of_any));
            let run = of_named.max().unwrap_or(of_any);
            // Then any e-invoice may be the credited one itself, also once no setoff is at stake.
            let may_be_any = run.is_some() && named(&amendment).any(|it| !by_invoice.contains_key(&it));
            if amendment.amends.is_empty() || may_be_any {
                self.taken_back.insert(scope);
            }
            let last = at_stake.entry(scope).or_default();
            *last = run.max(*last);
            if run.is_some() { &mut self.open } else { &mut self.harmless }.insert(amendment);
        }
        for listed in list {
            let run = scopes(listed).iter().filter_map(|scope| *at_stake.get(scope)?).max();
            listed.may_replace = run.filter(|&run| listed.basis < Basis::AfterRun(run));
        }
        Ok(())
    }
}
