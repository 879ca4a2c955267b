//! A listener's connections and memory, shared out so that no one address can take them all.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

/// Something of which there is only so much.
pub struct Budget {
    total: usize,
    an_address: usize,
    used: Mutex<Used>,
}

#[derive(Default)]
struct Used {
    total: usize,
    by_address: HashMap<IpAddr, usize>,
}

/// What one connection or one message has taken. Dropping it gives that back.
pub struct Charge {
    budget: Arc<Budget>,
    address: IpAddr,
    amount: usize,
}

/// A charge above this may not touch the last quarter of the budget, so that a few huge books cannot
/// crowd out the many small ones.
const SMALL: usize = 256 << 10;

impl Budget {
    pub fn new(total: usize, an_address: usize) -> Arc<Self> {
        Arc::new(Self { total, an_address, used: Mutex::default() })
    }

    /// An empty charge. One IPv6 network counts as one address.
    pub fn open(self: &Arc<Self>, address: IpAddr) -> Charge {
        let address = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        Charge { budget: self.clone(), address, amount: 0 }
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
        let mine = used.by_address.get(&self.address).copied().unwrap_or(0);
        let fits = used.total + more <= total && mine + more <= budget.an_address;
        if fits {
            used.total += more;
            used.by_address.insert(self.address, mine + more);
            self.amount += more;
        }
        fits
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let mut used = self.budget.used();
        used.total -= self.amount;
        if let Some(left) = used.by_address.remove(&self.address).filter(|&mine| mine > self.amount) {
            used.by_address.insert(self.address, left - self.amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_address_cannot_take_everything_and_all_comes_back() {
        let budget = Budget::new(10, 6);
        let open = |address: &str| budget.open(address.parse().unwrap());
        let (mut a, mut same_network, mut b) = (open("2001:db8::1"), open("2001:db8::2"), open("192.0.2.1"));
        assert!(a.grow(6) && !same_network.grow(1));
        assert!(b.grow(4) && !b.grow(1));
        drop((a, same_network, b));
        assert!(budget.used().total == 0 && budget.used().by_address.is_empty());
    }
}
