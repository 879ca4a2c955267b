//! A listener's connections and memory, shared out by push-out: when there is no room, those who have held
//! most for longest give way. Refusing the newcomer would let a stranger shut out everybody at its address
//! by holding on to what it has, which costs it nothing.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use gridlock_charter::ServerId;
use tokio::{sync::Notify, time::Instant};

/// A charge above this may not touch the last quarter of the budget or of a share, so that a few huge books
/// cannot crowd out the many small ones.
pub const SMALL: usize = 256 << 10;
/// Each push-out frees one part in this many of a share besides, since it has to sort that share's charges.
const PARTS_OF_A_SHARE: usize = 32;
/// A charge that has been renewed ages this many times more slowly. It takes a stranger about that much more
/// work to finish a handshake than to open a socket.
const SLOWER_ONCE_RENEWED: f64 = 8.0;
/// After a large charge has found nothing to push out, none looks again for this long.
const SEARCH_GAP: Duration = Duration::from_millis(10);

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
    /// A large charge pushes out none that is younger than this.
    grace: Duration,
    used: Mutex<Used>,
}

#[derive(Default)]
struct Used {
    total: usize,
    by_spender: HashMap<Spender, Share>,
    charges_opened: u64,
    searched_in_vain_at: Option<Instant>,
}

#[derive(Default)]
struct Share {
    total: usize,
    charges: HashMap<u64, Held>,
}

struct Held {
    amount: usize,
    /// From when its age counts.
    since: Instant,
    is_renewed: bool,
    pushed_out: Arc<Notify>,
}

/// What one connection or one message has taken. Dropping it gives that back.
pub struct Charge {
    budget: Arc<Budget>,
    spender: Spender,
    id: u64,
    pushed_out: Arc<Notify>,
}

impl Budget {
    pub fn new(total: usize, share: usize, grace: Duration) -> Arc<Self> {
        Arc::new(Self { total, share, grace, used: Mutex::default() })
    }

    /// An empty charge.
    pub fn open(self: &Arc<Self>, spender: Spender) -> Charge {
        let (mut used, pushed_out) = (self.used(), Arc::new(Notify::new()));
        used.charges_opened += 1;
        let id = used.charges_opened;
        let held =
            Held { amount: 0, since: Instant::now(), is_renewed: false, pushed_out: pushed_out.clone() };
        used.by_spender.entry(spender).or_default().charges.insert(id, held);
        Charge { budget: self.clone(), spender, id, pushed_out }
    }

    fn used(&self) -> MutexGuard<'_, Used> {
        self.used.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Used {
    fn held(&mut self, charge: &Charge) -> Option<&mut Held> {
        self.by_spender.get_mut(&charge.spender)?.charges.get_mut(&charge.id)
    }

    fn remove(&mut self, spender: Spender, id: u64) -> Option<Held> {
        let share = self.by_spender.get_mut(&spender)?;
        let held = share.charges.remove(&id)?;
        share.total -= held.amount;
        self.total -= held.amount;
        if share.charges.is_empty() {
            self.by_spender.remove(&spender);
        }
        Some(held)
    }

    /// Ends the charges of `spender` with the largest product of amount and age, until `wanted` is free.
    /// False if none may be ended.
    fn push_out(&mut self, spender: Spender, wanted: usize, may_end: impl Fn(u64, &Held) -> bool) -> bool {
        let now = Instant::now();
        let age_s = |held: &Held| {
            (now - held.since).as_secs_f64() / if held.is_renewed { SLOWER_ONCE_RENEWED } else { 1.0 }
        };
        let charges = self.by_spender[&spender].charges.iter();
        let mut candidates: Vec<_> = charges
            .filter(|&(&id, held)| held.amount > 0 && may_end(id, held))
            .map(|(&id, held)| (held.amount as f64 * age_s(held), id))
            .collect();
        candidates.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let mut freed = 0;
        while freed < wanted
            && let Some(held) = candidates.pop().and_then(|(_, id)| self.remove(spender, id))
        {
            freed += held.amount;
            held.pushed_out.notify_one();
        }
        freed > 0
    }
}

impl Charge {
    /// Takes more, from its own spender if that one's share is full, and otherwise from the spender that
    /// holds most. It never waits, so charges cannot deadlock.
    pub fn grow(&self, more: usize) -> bool {
        let (budget, now) = (&self.budget, Instant::now());
        let mut used = budget.used();
        let Some(amount) = used.held(self).map(|held| held.amount + more) else { return false };
        let is_large = amount > SMALL;
        let [total, share] = [budget.total, budget.share].map(|all| if is_large { all / 4 * 3 } else { all });
        if amount > total.min(share) {
            return false;
        }
        loop {
            let mine = used.by_spender[&self.spender].total;
            let (loser, lacking) = if mine + more > share {
                (self.spender, mine + more - share)
            } else if used.total + more > total {
                let heaviest = used.by_spender.iter().max_by_key(|(_, share)| share.total);
                (heaviest.map_or(self.spender, |(&spender, _)| spender), used.total + more - total)
            } else {
                break;
            };
            if is_large && used.searched_in_vain_at.is_some_and(|then| now < then + SEARCH_GAP) {
                return false;
            }
            let wanted = lacking + used.by_spender[&loser].total / PARTS_OF_A_SHARE;
            let may_end = |id, held: &Held| id != self.id && (!is_large || held.since + budget.grace <= now);
            if !used.push_out(loser, wanted, may_end) {
                used.searched_in_vain_at = Some(now);
                return false;
            }
        }
        used.total += more;
        used.by_spender.entry(self.spender).or_default().total += more;
        used.held(self).map(|held| held.amount = amount).is_some()
    }

    /// Counts its age afresh, as when a connection has finished its handshake or a call that was paid for.
    pub fn renew(&self) {
        if let Some(held) = self.budget.used().held(self) {
            held.since = Instant::now();
            held.is_renewed = true;
        }
    }

    /// Resolves once, when this charge has had to give way. Whatever it stood for must then be dropped.
    pub async fn pushed_out(&self) {
        self.pushed_out.notified().await;
    }

    /// Gives it all back for good.
    pub fn end(&self) {
        self.budget.used().remove(self.spender, self.id);
    }

    /// The same amount out of the share of `spender`.
    pub fn pass_to(self, spender: Spender) -> Option<Self> {
        if spender == self.spender {
            return Some(self);
        }
        let amount = self.budget.used().remove(self.spender, self.id)?.amount;
        let passed = self.budget.open(spender);
        passed.grow(amount).then_some(passed)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.end();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_address_cannot_take_everything_and_all_comes_back() {
        let budget = Budget::new(10, 6, Duration::ZERO);
        let open = |address: &str| budget.open(Spender::at(address.parse().unwrap()));
        let is_held = |charge: &Charge| budget.used().held(charge).is_some();
        let (a, same_network, b) = (open("2001:db8::1"), open("2001:db8::2"), open("192.0.2.1"));
        assert!(b.grow(4) && a.grow(6) && !a.grow(1));
        assert!(same_network.grow(6) && !is_held(&a) && !a.grow(1) && is_held(&b));
        let c = open("192.0.2.2");
        assert!(c.grow(1) && is_held(&b) && !is_held(&same_network), "the heaviest address gives way");
        drop((a, same_network, b, c));
        assert!(budget.used().total == 0 && budget.used().by_spender.is_empty());
    }
}
