//! Adds up the payments that name an invoice, with those of statements that have gone.
//!
//! Too much would show a false refund, and too little would leave a paid bill on offer. So only what must have been paid
//! on an invoice is counted, and whatever may exceed it puts its firm's other invoices in doubt.

use std::collections::{BTreeMap, HashMap};

use jiff::civil::Date;

use super::Payment;
use super::evidence::Debts;
use super::returns::{Returns, but_for_a_fee, fee};
use crate::circumstances::PaidSum;

/// Two files may date one payment so far apart.
const BOOKING_DAYS: i32 = 6;
/// Further equal payments count as the same, which bounds the work.
const MAX_EQUAL: usize = 64;

/// What a payment says that it is for. Invoices go by their places in [`Debts::all`].
pub(super) enum Split {
    /// So much of each.
    Plain(Vec<(usize, u64)>),
    /// These, and perhaps the others too.
    Among { named: Vec<usize>, others: Vec<usize> },
}

impl Split {
    pub fn named(&self) -> Vec<usize> {
        match self {
            Self::Plain(shares) => shares.iter().map(|it| it.0).collect(),
            Self::Among { named, .. } => named.clone(),
        }
    }
}

#[derive(Default)]
pub(super) struct Sum {
    pub cents: u64,
    /// Without pending payments, which a later statement will show again.
    pub booked: Option<PaidSum>,
    /// The parts of `cents` that are known from earlier statements, and that no payment here has turned out to be.
    earlier: Vec<PaidSum>,
}

pub(super) struct Shares<'a> {
    debts: &'a Debts<'a>,
    returns: Returns<'a>,
    /// By its first invoice and its amount: each payment, and the files that show it.
    seen: HashMap<(usize, u64), Vec<Seen<'a>>>,
    sums: BTreeMap<usize, Sum>,
}

type Seen<'a> = (&'a Payment, Vec<usize>);

impl<'a> Shares<'a> {
    pub fn new(debts: &'a Debts<'a>, returns: Returns<'a>) -> Self {
        Self { debts, returns, seen: HashMap::new(), sums: BTreeMap::new() }
    }

    /// Gives the invoices that it may overpay. Pending payments must come last, and the others by their days.
    pub fn add(&mut self, payment: &'a Payment, file: usize, split: &Split) -> Vec<usize> {
        let named = split.named();
        let Some(&first) = named.first() else { return Vec::new() };
        let copy = self.is_a_copy(payment, file, first);
        if copy == Some(true) {
            return Vec::new();
        }
        for &at in &named {
            self.sums.entry(at).or_insert_with(|| Sum::of(&self.debts.all[at].paid));
        }
        let shares = self.shares(payment, split);
        let new = Vec::from_iter(
            shares.iter().map(|&(at, cents)| (at, self.sum(at).beyond_earlier(payment, cents))),
        );
        // Whether it is surely, or only perhaps, one that is counted already.
        let repeat = copy.or_else(|| self.is_made_again(payment, &new));
        let has_come_back = repeat.is_none()
            && self.returns.take_own(payment, |back| self.debts.only_one_named(back) == Some(first));

        let mut overpaid = Vec::new();
        for ((at, cents), (_, share)) in new.into_iter().zip(shares) {
            let (amount, before) = (self.amount(at), self.sum(at).cents);
            let excess = (before + cents).saturating_sub(amount);
            let is_for_another = |cents| self.is_for_another(at, cents);
            let is_a_fee = excess < cents && excess <= fee(amount) && !is_for_another(excess);
            let pays_the_rest =
                excess < cents && (is_a_fee || (is_for_another(excess) && !is_for_another(cents)));
            let after = match repeat {
                Some(_) => Some(before),
                None if has_come_back => Some((before + cents).saturating_sub(share)),
                // Otherwise it may have last month's text.
                None => (excess == 0 || pays_the_rest).then(|| amount.min(before + cents)),
            };
            if excess > 0 && cents > 0 && !is_a_fee && repeat != Some(true) && !has_come_back {
                overpaid.push(at);
            }
            match after {
                Some(after) => self.sum(at).set(after, payment),
                None => self.sum(at).cents = before.max(cents),
            }
        }
        overpaid
    }

    /// A return that is left over may be of a payment whose statement has gone.
    pub fn sums(mut self) -> BTreeMap<usize, Sum> {
        for back in self.returns.marked() {
            let Some((at, cents)) = self.debts.only_one_named(back).zip(back.cents) else { continue };
            let sum = self.sums.entry(at).or_insert_with(|| Sum::of(&self.debts.all[at].paid));
            if sum.booked.is_some_and(|it| Some(it.days[1]) < back.date) && !back.is_pending {
                let is_all = but_for_a_fee(sum.cents).contains(&cents);
                sum.set(if is_all { 0 } else { sum.cents.saturating_sub(cents) }, back);
            }
        }
        self.sums.retain(|&at, sum| sum.cents > 0 || !self.debts.all[at].paid.is_empty());
        self.sums
    }

    /// Unless it is no payment that was seen before: whether it surely is.
    fn is_a_copy(&mut self, payment: &'a Payment, file: usize, invoice: usize) -> Option<bool> {
        let equal = self.seen.entry((invoice, payment.cents?)).or_default();
        let is_full = equal.len() >= MAX_EQUAL;
        let sameness = |(other, files): &Seen| {
            let days = other.date.zip(payment.date).map_or(0, |(a, b)| (a - b).get_days());
            let are_two = other.booking.as_ref().zip(payment.booking.as_ref()).is_some_and(|(a, b)| a != b);
            match (payment.is_pending, other.is_pending) {
                (true, false) if days >= -BOOKING_DAYS => {}
                _ if files.contains(&file) || are_two => return None,
                (true, true) => {}
                _ if days.abs() > BOOKING_DAYS => return None,
                _ => {}
            }
            Some(days.abs() <= BOOKING_DAYS)
        };
        let same = equal.iter_mut().rev().filter_map(|it| Some((sameness(it)?, it))).max_by_key(|it| it.0);
        if let Some((is_sure, (_, files))) = same {
            files.push(file);
            return Some(is_sure);
        }
        equal.extend((!is_full).then(|| (payment, vec![file])));
        is_full.then_some(false)
    }

    /// Unless it takes the place of no payment that came back: whether it surely does.
    fn is_made_again(&mut self, payment: &Payment, shares: &[(usize, u64)]) -> Option<bool> {
        let first_day = |&(at, cents): &(usize, u64)| {
            self.sums[&at]
                .booked
                .filter(|it| cents > 0 && it.cents + fee(cents) >= cents)
                .map(|it| it.days[0])
        };
        self.returns.take(payment, shares.iter().filter_map(first_day).min()?)
    }

    /// Of each invoice, what the others cannot have taken.
    fn shares(&self, payment: &Payment, split: &Split) -> Vec<(usize, u64)> {
        let (named, others) = match split {
            Split::Plain(shares) => return shares.clone(),
            Split::Among { named, others } => (named, others),
        };
        let left = |at: &usize| {
            self.amount(*at).saturating_sub(self.sums.get(at).map_or(0, |it| it.before(payment)))
        };
        let all = named.iter().chain(others).map(left).sum::<u64>();
        let share = |at: &usize| match payment.cents.unwrap_or(0).saturating_sub(all - left(at)) {
            // The rest is for a bill that is not here, which may have taken what the setoffs come to as well.
            cents if cents > self.amount(*at) + fee(self.amount(*at)) => self.debts.all[*at].remainder_cents,
            cents if payment.cents < Some(all) => cents.min(self.debts.all[*at].remainder_cents),
            cents => cents.min(self.amount(*at)),
        };
        named.iter().map(|at| (*at, share(at))).filter(|it| it.1 > 0).collect()
    }

    fn is_for_another(&self, invoice: usize, cents: u64) -> bool {
        let mut others = self.debts.of_firm[self.debts.all[invoice].firm].iter().filter(|&&at| at != invoice);
        cents > 0
            && others.any(|&at| {
                [self.amount(at), self.debts.all[at].remainder_cents]
                    .iter()
                    .any(|&it| but_for_a_fee(it).contains(&cents))
            })
    }

    fn amount(&self, at: usize) -> u64 {
        self.debts.all[at].invoice.amount_cents
    }

    fn sum(&mut self, at: usize) -> &mut Sum {
        self.sums.entry(at).or_default()
    }
}

impl Sum {
    fn of(earlier: &[PaidSum]) -> Self {
        let booked = earlier.iter().copied().reduce(|a, b| a.with(a.cents + b.cents, b.days));
        Self { cents: booked.map_or(0, |it| it.cents), booked, earlier: earlier.to_vec() }
    }

    /// Without the earlier sums that this payment may be part of.
    fn before(&self, payment: &Payment) -> u64 {
        self.cents
            .saturating_sub(self.earlier.iter().filter(|it| it.may_have(payment)).map(|it| it.cents).sum())
    }

    /// What is left of a share once it has used up those.
    fn beyond_earlier(&mut self, payment: &Payment, mut cents: u64) -> u64 {
        for earlier in self.earlier.iter_mut().filter(|it| it.may_have(payment)) {
            let known = cents.min(earlier.cents);
            earlier.cents -= known;
            cents -= known;
        }
        cents
    }

    fn set(&mut self, cents: u64, payment: &Payment) {
        self.cents = cents;
        if let Some(day) = payment.date.filter(|_| !payment.is_pending) {
            let own = PaidSum { cents, days: [day; 2] };
            self.booked = Some(self.booked.map_or(own, |it| it.with(cents, own.days)));
        }
    }
}

impl PaidSum {
    fn with(self, cents: u64, days: [Date; 2]) -> Self {
        Self { cents, days: [self.days[0].min(days[0]), self.days[1].max(days[1])] }
    }

    fn may_have(&self, payment: &Payment) -> bool {
        // A report and the statement that takes its place may date one payment differently.
        let slack = if payment.cents == Some(self.cents) { 4 } else { 0 };
        payment.date.is_none_or(|day| {
            (payment.is_pending || (self.days[0] - day).get_days() <= slack)
                && (day - self.days[1]).get_days() <= slack
        })
    }
}
