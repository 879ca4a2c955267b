//! What e-invoices were credited or set off beyond their amounts. No ledger carries that, so the sheet must.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_book::Day;

use super::{CreditSource, EInvoice, Facts, Key, OFFER_DAYS, Row, Sheet};

/// That of one account.
#[derive(Clone, Copy, Default)]
pub(super) struct Deficit {
    /// By how much its lines are below zero.
    pub cents: u64,
    /// How much of that counts as taken off the payments of other e-invoices.
    pub taken_up_cents: u64,
    /// What is open on the e-invoices of its time. Any of them may bill its debt again.
    pub open_cents: u64,
    /// What is open on all e-invoices.
    pub cover_cents: u64,
    /// When a file last had one of those lines.
    seen: Day,
}

impl Deficit {
    pub fn is_owed(self) -> bool {
        self.cents > self.taken_up_cents
    }
}

/// The lines of the numbers for which no ledger speaks.
pub(super) struct Deficits {
    /// The credit notes on each number.
    pub credits: BTreeMap<Key, u64>,
    /// The notes that name no invoice that is known.
    pub strays: BTreeSet<Key>,
    /// Of the accounts that have one.
    pub accounts: BTreeMap<Key, Deficit>,
}

fn lone_einvoice(row: &Row) -> Option<EInvoice> {
    row.counted_einvoice().filter(|_| row.exported.is_none())
}

impl Deficits {
    pub fn of(sheet: &Sheet, facts: &Facts) -> Self {
        let credits = sheet.credits_by_number(|_, source| matches!(source, CreditSource::Note { .. }));
        let mut all = Self { credits, strays: BTreeSet::new(), accounts: BTreeMap::new() };
        let mut accounts = BTreeMap::<Key, Deficit>::new();
        let mut add = |key: &Key, cents: u64, seen: Day| {
            let deficit = accounts.entry(key.account()).or_default();
            deficit.cents = deficit.cents.saturating_add(cents);
            deficit.seen = deficit.seen.max(seen);
        };
        for (key, row) in &sheet.rows {
            if let Ok(cents @ 1..) = u64::try_from(-all.line(key, row, facts)) {
                add(key, cents, row.seen);
            }
        }
        for (own, credit) in &sheet.credits {
            let named = Key { number: credit.number, ..*own };
            let CreditSource::Note { seen, .. } = credit.source else { continue };
            match sheet.rows.get(&named).filter(|row| row.einvoice.is_some() || row.exported.is_some()) {
                None => {
                    all.strays.insert(*own);
                    add(own, credit.cents, seen);
                }
                // It took up the credit when it was closed, but it may have been paid before.
                Some(row) if row.may_be_paid() && lone_einvoice(row).is_some() => add(own, 0, row.seen),
                Some(_) => {}
            }
        }
        for (account, deficit) in &mut accounts {
            let last_day = Day(deficit.seen.0.saturating_add(OFFER_DAYS));
            for (key, row) in sheet.rows.range(account.numbers()) {
                let cents = u64::try_from(all.line(key, row, facts)).unwrap_or(0);
                if row.einvoice.is_some_and(|it| it.is_closed) {
                    deficit.taken_up_cents = deficit.taken_up_cents.saturating_add(cents);
                    continue;
                }
                deficit.cover_cents = deficit.cover_cents.saturating_add(cents);
                if row.issued().is_none_or(|issued| issued <= last_day || issued > facts.now.day) {
                    deficit.open_cents = deficit.open_cents.saturating_add(cents);
                }
            }
        }
        Self { accounts, ..all }
    }

    /// An e-invoice's amount less its setoffs and credits, or 0 for any other row.
    pub fn line(&self, key: &Key, row: &Row, facts: &Facts) -> i128 {
        lone_einvoice(row)
            .map_or(0, |it| i128::from(it.cents) - i128::from(self.settled_cents(key, it, facts)))
    }

    pub fn settled_cents(&self, key: &Key, einvoice: EInvoice, facts: &Facts) -> u64 {
        einvoice.all_set_off_cents(key, facts).saturating_add(self.credits.get(key).copied().unwrap_or(0))
    }

    pub fn of_account(&self, key: &Key) -> Deficit {
        self.accounts.get(&key.account()).copied().unwrap_or_default()
    }
}
