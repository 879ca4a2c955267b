//! A listener's connections and memory, shared out so that no one caller can take them all.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use gridlock_charter::ServerId;

/// Who has one share of a budget.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Spender {
    /// Whoever is at this address.
    Address(IpAddr),
    /// A server that has proved its key, from however many addresses.
    Server(ServerId),
}

impl Spender {
    /// One IPv6 network counts as one address.
    pub fn at(address: IpAddr) -> Self {
        Self::Address(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }
}

/// Something of which there is only so much.
pub struct Budget {
    total: usize,
    share: usize,
    used: Mutex<Used>,
}

#[derive(Default)]
struct Used {
    total: usize,
    by_spender: HashMap<Spender, usize>,
}

/// What one connection or one message has taken. Dropping it gives that back.
pub struct Charge {
    budget: Arc<Budget>,
    spender: Spender,
    amount: usize,
}

/// A charge above this may not touch the last quarter of the budget, so that a few huge books cannot
/// crowd out the many small ones.
const SMALL: usize = 256 << 10;

impl Budget {
    pub fn new(total: usize, share: usize) -> Arc<Self> {
        Arc::new(Self { total, share, used: Mutex::default() })
    }

    /// An empty charge.
    pub fn open(self: &Arc<Self>, spender: Spender) -> Charge {
        Charge { budget: self.clone(), spender, amount: 0 }
    }

    fn used(&self) -> MutexGuard<'_, Used> {
        self.used.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Charge {
    /// Takes more, if there is that much. It never waits, so charges cannot deadlock.
    pub fn grow(&mut self, more: usize) -> bool {
        let budget = &self.budget;
        let total = if self.amount + more > SMALL { budget.total / 4 * 3 } else { budget.total };
        let mut used = budget.used();
        let mine = used.by_spender.get(&self.spender).copied().unwrap_or(0);
        let fits = used.total + more <= total && mine + more <= budget.share;
        if fits {
            used.total += more;
            used.by_spender.insert(self.spender, mine + more);
            self.amount += more;
        }
        fits
    }

    /// The same amount out of the share of `spender`, if that has room.
    pub fn pass_to(self, spender: Spender) -> Option<Self> {
        if spender == self.spender {
            return Some(self);
        }
        let (mut passed, amount) = (self.budget.open(spender), self.amount);
        drop(self);
        passed.grow(amount).then_some(passed)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut used = self.budget.used();
        used.total -= self.amount;
        if let Some(left) = used.by_spender.remove(&self.spender).filter(|&mine| mine > self.amount) {
            used.by_spender.insert(self.spender, left - self.amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_address_cannot_take_everything_and_all_comes_back() {
        let budget = Budget::new(10, 6);
        let open = |address: &str| budget.open(Spender::at(address.parse().unwrap()));
        let (mut a, mut same_network, mut b) = (open("2001:db8::1"), open("2001:db8::2"), open("192.0.2.1"));
        assert!(a.grow(6) && !same_network.grow(1));
        assert!(b.grow(4) && !b.grow(1));
        drop((a, same_network, b));
        assert!(budget.used().total == 0 && budget.used().by_spender.is_empty());
    }
}
