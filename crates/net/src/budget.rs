//! A listener's connections and memory, shared out by push-out: when there is no room, those who have held
//! most for longest give way. Refusing the newcomer would let an attacker shut out everybody at its address
//! by holding on to what it has, which costs it nothing.

use std::{
    collections::{BinaryHeap, HashMap},
    net::{IpAddr, Ipv6Addr},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use gridlock_protocol::ServerId;
use tokio::{sync::Notify, time::Instant};

use crate::{
    bucket::{Rate, TokenBucket},
    frame::SMALL,
};

/// Each push-out frees one part in this many of a share besides, since it has to sort that share's charges.
const PARTS_OF_A_SHARE: usize = 32;
/// The same for the whole budget, where that is what has run out.
const PARTS_OF_A_BUDGET: usize = 256;
/// A spender that loses charges to a full budget faster than this is taken to be flooding it.
const LOSSES: Rate = Rate { a_second: 4, burst: 16 };
/// A charge that has been renewed ages this many times more slowly. It takes an attacker about that much more
/// work to finish a handshake than to open a socket.
const SLOWER_ONCE_RENEWED: f64 = 8.0;
/// After a large charge has found nothing to push out, none looks again for this long.
const SEARCH_GAP: Duration = Duration::from_millis(10);

/// Who has one share of a budget.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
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

struct Share {
    total: usize,
    charges: HashMap<u64, Held>,
    losses: TokenBucket,
}

impl Default for Share {
    fn default() -> Self {
        Self { total: 0, charges: HashMap::new(), losses: TokenBucket::new(LOSSES) }
    }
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

    /// Ends charges of `loser`, or else of anybody, until `wanted` is free. False if none may be ended.
    ///
    /// First goes the largest product of amount, age and all that its spender holds. Without the age, a
    /// gateway with many brief connections would lose them to addresses that each hoard somewhat fewer.
    fn push_out(
        &mut self,
        loser: Option<Spender>,
        wanted: usize,
        may_end: impl Fn(u64, &Held) -> bool,
    ) -> bool {
        let now = Instant::now();
        let age_s = |held: &Held| {
            (now - held.since).as_secs_f64() / if held.is_renewed { SLOWER_ONCE_RENEWED } else { 1.0 }
        };
        let mut candidates = Vec::new();
        for (&spender, share) in self.by_spender.iter().filter(|it| loser.is_none_or(|loser| loser == *it.0))
        {
            let charges = share.charges.iter().filter(|&(&id, held)| held.amount > 0 && may_end(id, held));
            // Numbers that are not negative are in the order of their bits.
            let weight = |held: &Held| (held.amount as f64 * age_s(held) * share.total as f64).to_bits();
            candidates.extend(charges.map(|(&id, held)| (weight(held), id, spender)));
        }
        let (mut candidates, mut freed) = (BinaryHeap::from(candidates), 0);
        while freed < wanted
            && let Some((_, id, spender)) = candidates.pop()
            && let Some(held) = self.remove(spender, id)
        {
            freed += held.amount;
            held.pushed_out.notify_one();
            if let (None, Some(share)) = (loser, self.by_spender.get_mut(&spender)) {
                share.losses.try_take(1, now.into_std());
            }
        }
        freed > 0
    }
}

impl Charge {
    /// Takes more, from its own spender if that one's share is full, and otherwise from anybody. It never
    /// waits, so charges cannot deadlock.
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
            let (loser, wanted) = if mine + more > share {
                (Some(self.spender), mine + more - share + mine / PARTS_OF_A_SHARE)
            } else if used.total + more > total {
                (None, used.total + more - total + used.total / PARTS_OF_A_BUDGET)
            } else {
                break;
            };
            if is_large && used.searched_in_vain_at.is_some_and(|then| now < then + SEARCH_GAP) {
                return false;
            }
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

    /// Whether its spender keeps losing charges because the whole budget is full.
    pub fn is_part_of_a_flood(&self) -> bool {
        let mut used = self.budget.used();
        used.by_spender
            .get_mut(&self.spender)
            .is_none_or(|share| share.losses.left(Instant::now().into_std()) < LOSSES.burst / 2)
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
    fn a_busy_gateway_keeps_its_brief_connections_while_others_hoard_theirs() {
        let budget = Budget::new(300, 300, Duration::ZERO);
        let connect = |host: u8| {
            let charge = budget.open(Spender::at([192, 0, 2, host].into()));
            assert!(charge.grow(1));
            charge
        };
        let hoarded: Vec<_> = (0..300).map(|place| connect((place % 5) as u8)).collect();
        hoarded
            .iter()
            .for_each(|charge| budget.used().held(charge).unwrap().since -= Duration::from_secs(10));
        let brief: Vec<_> = (0..100).map(|_| connect(99)).collect();
        assert!(brief.iter().all(|charge| budget.used().held(charge).is_some()));
        assert!(!brief[0].is_part_of_a_flood() && hoarded[0].is_part_of_a_flood());
    }

    #[test]
    fn one_address_cannot_take_everything_and_all_comes_back() {
        let budget = Budget::new(10, 6, Duration::ZERO);
        let open = |address: &str| budget.open(Spender::at(address.parse().unwrap()));
        let is_held = |charge: &Charge| budget.used().held(charge).is_some();
        let (a, same_network, b) = (open("2001:db8::1"), open("2001:db8::2"), open("192.0.2.1"));
        let grow = |charge: &Charge, more| {
            let has_grown = charge.grow(more);
            assert!(budget.used().total <= 10);
            has_grown
        };
        assert!(!grow(&a, 11) && !Budget::new(10, 20, Duration::ZERO).open(a.spender).grow(11));
        assert!(grow(&b, 4) && grow(&a, 6) && !grow(&a, 1));
        assert!(grow(&same_network, 6) && !is_held(&a) && !grow(&a, 1) && is_held(&b));
        let c = open("192.0.2.2");
        assert!(grow(&c, 1) && is_held(&b) && !is_held(&same_network), "the heaviest address gives way");
        drop((a, same_network, b, c));
        assert!(budget.used().total == 0 && budget.used().by_spender.is_empty());
    }
}
