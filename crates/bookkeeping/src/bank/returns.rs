//! Money that may be a payment come back: what the bank marks as a return, and any that goes the other way.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use gridlock_book::Side;
use jiff::civil::Date;

use super::names::{Likeness, Name};
use super::{Message, Payment};
use crate::settings::key;
use crate::words::is_filler;

/// A payment is compared with no more, which bounds the work.
const MAX_CANDIDATES: usize = 64;

/// What a bank or a reminder may add to an amount, or take off it: 3%, or 15.00 if that is no more than a fifth.
pub(super) fn fee(cents: u64) -> u64 {
    (cents / 100 * 3).max((cents / 5).min(1500))
}

pub(super) fn but_for_a_fee(cents: u64) -> RangeInclusive<u64> {
    cents - fee(cents)..=cents.saturating_add(fee(cents))
}

/// Those that have taken back no payment yet, by amount and day, since several files may show one. Each comes with
/// whether it is marked.
pub(super) struct Returns<'a>(BTreeMap<(u64, Date), Vec<(&'a Payment, bool)>>);

impl<'a> Returns<'a> {
    pub fn of(messages: impl Iterator<Item = &'a Message>, side: Side) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for message in messages {
            let opposite = message.payments.iter().filter(|it| it.side != side).map(|it| (it, false));
            for (back, is_marked) in message.returns.iter().map(|it| (it, true)).chain(opposite) {
                let Some(cents) = back.cents else { continue };
                all.entry((cents, back.date.unwrap_or(Date::MAX))).or_default().push((back, is_marked));
            }
        }
        Self(all)
    }

    /// Uses up one, from this day on, that may be of such a payment. Says whether it has that payment's text too.
    pub fn take(&mut self, like: &Payment, since: Date) -> Option<bool> {
        let plain = self.take_if(like, since, |back, _| back.may_be_with(like) && back.quotes(like));
        (plain || self.take_if(like, since, |back, _| back.may_be_with(like))).then_some(plain)
    }

    /// Uses up one that the bank marks, and that has this payment's text or `names` its invoice.
    pub fn take_own(&mut self, payment: &Payment, names: impl Fn(&Payment) -> bool) -> bool {
        let is_its = |back: &Payment, is_marked| is_marked && (back.quotes(payment) || names(back));
        self.take_if(payment, payment.date.unwrap_or(Date::MAX), is_its)
    }

    pub fn marked(&self) -> Vec<&'a Payment> {
        self.0.values().filter_map(|all| Some(all.iter().find(|it| it.1)?.0)).collect()
    }

    fn take_if(&mut self, like: &Payment, since: Date, fits: impl Fn(&Payment, bool) -> bool) -> bool {
        let (least, most) = but_for_a_fee(like.cents.unwrap_or(0)).into_inner();
        let near = self.0.range((least, Date::MIN)..=(most, Date::MAX));
        let mut near = near.flat_map(|(&key, all)| all.iter().map(move |it| (key, it))).take(MAX_CANDIDATES);
        let found = near.find(|&((_, day), &(back, is_marked))| day >= since && fits(back, is_marked));
        found.map(|(key, _)| key).is_some_and(|key| self.0.remove(&key).is_some())
    }
}

impl Payment {
    fn may_be_with(&self, other: &Self) -> bool {
        let is_named = |name: &String| {
            other.names.iter().any(|it| Name::new(it).likeness(&Name::new(name)) > Some(Likeness::Alike))
        };
        !self.has_a_party()
            || !other.has_a_party()
            || (!self.account.is_empty() && self.account == other.account)
            || self.names.iter().any(is_named)
    }

    fn quotes(&self, other: &Self) -> bool {
        let own = key(&self.texts.concat());
        (self.id == other.id && !is_filler(&self.id))
            || other.texts.first().is_some_and(|it| own.contains(&key(it)))
    }
}
