//! Credits beside a payment. A run takes one off only if its request or an e-invoice says from which bill, and no part of
//! one twice. Any other may be a payment or a setoff that is booked on account, so its supplier's bills wait.

use std::collections::{BTreeMap, HashMap, HashSet};

use gridlock_book::{Day, FirmTag, Side};
use serde::{Deserialize, Serialize};

use super::{Bill, DOUBT_DAYS, Facts, Key, NoFigure, Paying, Row, Sheet};

/// The account that stands for all.
const ANY_CREDIT: Key = Key { side: Side::Payable, partner: FirmTag(0), number: u64::MAX };

/// A transfer that pays its bills less some credits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NetTransfer {
    /// Those bills, which are of one account.
    pub bills: Vec<Key>,
    /// Each credit by its own number, with what is taken of it.
    pub credits: Vec<(Key, u64)>,
}

/// One credit in one payment run. It counts for [`DOUBT_DAYS`].
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakenCredit {
    /// By its own number, or its [account](Key::account) if there was no room for that.
    pub key: Key,
    /// That run, or 0 if it cannot be cancelled.
    pub run: u32,
    /// When it was made.
    pub day: Day,
    /// What it has left of the credit. That is nothing, unless a list had it.
    pub rest_cents: u64,
}

/// A credit note that has fitted one e-invoice, and names no other. A payment run takes it off, and no offer does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credited {
    /// Its own [number](Key::number).
    pub note: u64,
    /// What it leaves of the e-invoice as issued. A lower copy of that may show it already.
    pub net_cents: u64,
}

impl Row {
    /// The number of that note, and what is to be taken off for it, unless a list speaks for this row.
    pub(super) fn credit_note(&self) -> Option<(u64, u64)> {
        let Credited { note, net_cents } = self.credited?;
        Some((note, self.lone_einvoice()?.cents.saturating_sub(net_cents)))
    }

    /// Whether it is listed, and is being paid at an amount which the firm gave and which falls short. That may be net
    /// of any credit.
    fn may_be_paid_net(&self, key: &Key, facts: &Facts) -> bool {
        let by_hand = self.paid.and_then(|it| it.figure).filter(|it| it.open_cents.is_some());
        let falls_short = || by_hand.is_some_and(|it| self.line(key, facts) > Some(it.cents.into()));
        self.is_in_files() && self.transfer().map_or_else(falls_short, |it| it.leaves_cents() > 0)
    }
}

/// What runs have left of the credits that they have taken from.
struct Rests<'a> {
    listed: &'a BTreeMap<Key, u64>,
    rests: BTreeMap<Key, u64>,
}

impl Rests<'_> {
    fn left_of(&self, key: &Key) -> u64 {
        self.rests.get(key).into_iter().chain(self.listed.get(key)).copied().min().unwrap_or(0)
    }

    /// Of a credit that no run has had, the ledger may know more than the book.
    fn allows(&self, (key, cents): &(Key, u64)) -> bool {
        let may_be_forgotten = [key.account(), ANY_CREDIT].iter().any(|it| self.rests.contains_key(it));
        !may_be_forgotten && (!self.rests.contains_key(key) || *cents <= self.left_of(key))
    }

    /// Takes up to `most` of these credits in turn.
    fn take(&mut self, credits: impl IntoIterator<Item = (Key, u64)>, mut most: u64) {
        for (key, cents) in credits {
            let cents = cents.min(most);
            most -= cents;
            if cents > 0 {
                self.rests.insert(key, self.left_of(&key).saturating_sub(cents));
            }
        }
    }
}

impl Sheet {
    /// By all runs but this one.
    fn rests(&self, own_run: Option<u32>, today: Day) -> Rests<'_> {
        let mut rests = BTreeMap::<Key, u64>::new();
        let counts =
            |it: &&TakenCredit| Some(it.run) != own_run && today.0 <= it.day.0.saturating_add(DOUBT_DAYS);
        for taken in self.taken_credits.iter().filter(counts) {
            let rest = rests.entry(taken.key).or_insert(u64::MAX);
            *rest = taken.rest_cents.min(*rest);
        }
        Rests { listed: &self.credits, rests }
    }

    /// Those that the request lists, each e-invoice with its credit note, and each bill whose amount falls short by just a
    /// credit that the book has.
    fn net_transfers(&self, paying: &Paying, rests: &Rests, facts: &Facts) -> Vec<NetTransfer> {
        let by_amount = by_account_and_amount(&self.credits);
        let implied = |&Bill { key, cents }: &Bill| {
            let row = self.rows.get(&key)?;
            if let Some((number, cents)) = row.credit_note().filter(|it| cents.is_none() && it.1 > 0) {
                return Some(NetTransfer { bills: vec![key], credits: vec![(Key { number, ..key }, cents)] });
            }
            let line = row.line(&key, facts).and_then(|it| u64::try_from(it).ok());
            let whole = row.invoice.iter().map(|it| it.amount_cents).chain(line);
            let credits = whole.filter_map(|it| by_amount.get(&(key.account(), it.checked_sub(cents?)?)));
            let credit = credits.flatten().max_by_key(|it| rests.allows(it))?;
            Some(NetTransfer { bills: vec![key], credits: vec![*credit] })
        };
        paying.net_transfers.iter().cloned().chain(paying.bills.iter().filter_map(implied)).collect()
    }

    /// Those of a transfer whose credit notes it lists.
    pub(super) fn with_their_notes(&self, transfer: &NetTransfer) -> Vec<Key> {
        let listed = HashSet::<_>::from_iter(transfer.credits.iter().map(|it| (it.0.number, it.1)));
        let is_net =
            |key: &Key| self.rows.get(key).and_then(Row::credit_note).is_some_and(|it| listed.contains(&it));
        transfer.bills.iter().copied().filter(is_net).collect()
    }

    /// The bills of each transfer with a credit that another run, or an earlier transfer, has or may have taken. And
    /// those of each account with a credit that no transfer takes.
    pub(super) fn bills_beside_credits(&self, paying: &Paying, facts: &Facts) -> HashMap<Key, NoFigure> {
        let own_run = paying.request.and_then(|it| self.payment_run(it)).map(|it| it.number);
        let is_in_doubt = |(key, row): &(&Key, &Row)| {
            row.may_be_paid_net(key, facts) && row.transfer().is_none_or(|it| Some(it.run) != own_run)
        };
        let in_doubt = self.rows.iter().filter(is_in_doubt).map(|it| it.0.account());
        let in_doubt = HashSet::<_>::from_iter(in_doubt);
        let mut rests = self.rests(own_run, facts.now.day);
        // Until a taken credit is booked, it may be behind any other number, and any amount that falls short.
        let unbooked = self.credits.iter().filter(|(key, cents)| rests.left_of(key) < **cents);
        let unbooked = HashSet::<_>::from_iter(unbooked.map(|it| it.0.account()));
        let falls_short = |Bill { key, cents }: &&Bill| {
            let line = || self.rows.get(key)?.line(key, facts);
            unbooked.contains(&key.account()) && cents.is_some_and(|it| line() > Some(it.into()))
        };
        let may_be_taken = |key: &Key| {
            in_doubt.contains(&key.account())
                || (unbooked.contains(&key.account()) && !self.credits.contains_key(key))
        };
        let mut stopped = Vec::from_iter(paying.bills.iter().filter(falls_short).map(|it| it.key));
        let mut named = HashSet::new();
        for NetTransfer { bills, credits } in self.net_transfers(paying, &rests, facts) {
            named.extend(credits.iter().map(|it| it.0));
            if credits.iter().all(|it| rests.allows(it) && !may_be_taken(&it.0)) {
                rests.take(credits, u64::MAX);
            } else {
                stopped.extend(bills);
            }
        }
        // One under a bill's own number is taken off that, and an e-invoice's note off the e-invoice.
        let notes =
            self.rows.iter().filter_map(|(key, row)| Some(Key { number: row.credit_note()?.0, ..*key }));
        named.extend(notes);
        let is_unallocated = |key: &&Key| {
            let own = self.rows.get(key).filter(|row| row.is_in_files()).and_then(|row| row.line(key, facts));
            !named.contains(key) && i128::from(rests.left_of(key)) > own.unwrap_or(0).max(0)
        };
        let unallocated =
            HashSet::<_>::from_iter(self.credits.keys().filter(is_unallocated).map(|it| it.account()));
        let beside = paying.bills.iter().filter(|it| unallocated.contains(&it.key.account()));
        let stopped = stopped.into_iter().filter(|_| paying.request.is_some());
        let beside = beside.map(|it| (it.key, NoFigure::UnallocatedCredit));
        beside.chain(stopped.map(|key| (key, NoFigure::CreditTaken))).collect()
    }

    /// For a backup that is full: one entry stands for those of an account, and then for all. Says whether that saves any.
    pub(super) fn merge_taken_credits(&mut self) -> bool {
        let before = self.taken_credits.len();
        let mut days = BTreeMap::from_iter(self.taken_credits.iter().map(|it| (it.key.account(), it.day)));
        if days.len() == before && before > 1 {
            days = days.into_values().max().map(|day| (ANY_CREDIT, day)).into_iter().collect();
        } else if days.len() == before {
            return false;
        }
        let merged = days.into_iter().map(|(key, day)| TakenCredit { key, run: 0, day, rest_cents: 0 });
        self.taken_credits = merged.collect();
        self.taken_credits.sort_by_key(|it| it.day);
        true
    }

    /// Call it once this run's bills have their transfers. A transfer takes no more than its bills have left.
    pub(super) fn note_taken_credits(&mut self, run: u32, paying: &Paying, facts: &Facts) {
        let day = facts.now.day;
        let mut rests = self.rests(None, day);
        let before = rests.rests.clone();
        let transfer = |key: &Key| self.rows.get(key)?.transfer().filter(|it| it.run == run);
        for NetTransfer { bills, credits } in self.net_transfers(paying, &rests, facts) {
            rests.take(
                credits,
                bills
                    .iter()
                    .filter_map(transfer)
                    .map(|it| it.cents + it.credit_cents)
                    .fold(0, u64::saturating_add),
            );
        }
        let taken = rests.rests.into_iter().filter(|(key, rest)| before.get(key) != Some(rest));
        let taken = Vec::from_iter(taken.map(|(key, rest_cents)| TakenCredit { key, run, day, rest_cents }));
        self.taken_credits.retain(|it| day.0 <= it.day.0.saturating_add(DOUBT_DAYS));
        self.taken_credits.extend(taken);
    }
}

fn by_account_and_amount(credits: &BTreeMap<Key, u64>) -> HashMap<(Key, u64), Vec<(Key, u64)>> {
    let mut by_amount = HashMap::<_, Vec<_>>::new();
    for (&key, &cents) in credits.iter().filter(|it| *it.1 > 0) {
        by_amount.entry((key.account(), cents)).or_default().push((key, cents));
    }
    by_amount
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credits_that_had_no_room_are_all_taken() {
        let key = |partner, number| Key { side: Side::Payable, partner: FirmTag(partner), number };
        let keys = [key(1, 1), key(1, 2), key(2, 1)];
        let taken_credits = keys.map(|key| TakenCredit { key, run: 1, day: Day(9), rest_cents: 0 }).into();
        let mut sheet = Sheet { taken_credits, ..Sheet::default() };
        while sheet.make_room(crate::rules::Moment::default()) {
            assert!(keys.iter().all(|&key| !sheet.rests(None, Day(10)).allows(&(key, 1))));
        }
        assert_eq!(sheet.taken_credits.len(), 1);
    }
}
