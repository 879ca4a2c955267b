//! A listener's connections and memory, shared out by push-out: when there is no room, those who have held
//! most for longest give way. Refusing the newcomer would let an attacker shut out everybody at its address
//! by holding on to what it has, which costs it nothing.
//!
//! That order would end a long message just before it is complete, again and again. So a [`Standing`] protects what is
//! making progress: long messages give way by shortest remaining time, and only to each other.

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
    transfer::Transfer,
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
/// After a large charge has found nothing to push out, none that has little to lose looks again for this long.
const SEARCH_GAP: Duration = Duration::from_millis(10);
const LITTLE_TO_LOSE: usize = 2 * SMALL;
/// For so many times the grace, a long request that has been read may wait for the disk.
const ANSWERING_IN_GRACES: u32 = 24;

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
    /// A large charge pushes out none that is younger than this, and a message is silent after this long.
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
    stage: Stage,
    pushed_out: Arc<Notify>,
}

enum Stage {
    /// A connection, or a message that has not begun.
    Open,
    /// A request is being read, or an answer written.
    Moving(Transfer),
    /// A request has been read at this time, and waits for this server.
    Answering(Instant),
}

/// To whom a charge gives way.
enum Standing<'a> {
    /// To anybody.
    Holding,
    /// A short request that is being answered: only if such requests are what fills the memory.
    Waiting,
    /// A long message that is moving: only to one that will end sooner, or has come further than all.
    Moving(&'a Transfer),
    /// A long request that is being answered: to nobody.
    Safe,
}

impl Held {
    fn standing(&self, grace: Duration, now: Instant) -> Standing<'_> {
        match (&self.stage, self.amount > SMALL) {
            (Stage::Moving(transfer), true) if now < transfer.moved_at + grace => Standing::Moving(transfer),
            (&Stage::Answering(since), true) if now < since + ANSWERING_IN_GRACES * grace => Standing::Safe,
            (Stage::Answering(_), false) => Standing::Waiting,
            _ => Standing::Holding,
        }
    }

    fn age_s(&self, now: Instant) -> f64 {
        (now - self.since).as_secs_f64() / if self.is_renewed { SLOWER_ONCE_RENEWED } else { 1.0 }
    }
}

/// What a charge lacks.
struct Shortage {
    /// The spender whose share is full, unless it is the whole budget.
    loser: Option<Spender>,
    /// That share or budget.
    capacity: usize,
    needed: usize,
    /// What to free besides, if it can be had.
    slack: usize,
    is_for_a_large_charge: bool,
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
        let held = Held {
            amount: 0,
            since: Instant::now(),
            is_renewed: false,
            stage: Stage::Open,
            pushed_out: pushed_out.clone(),
        };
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

    /// Ends other charges to make room for `charge`. It ends none, and is false, if that would not be enough.
    fn push_out(&mut self, charge: &Charge, shortage: &Shortage, now: Instant) -> bool {
        let candidates = self.candidates(charge, shortage, now);
        if candidates.iter().map(|candidate| candidate.amount).sum::<usize>() < shortage.needed {
            return false;
        }
        let (mut candidates, mut freed) = (BinaryHeap::from(candidates), 0);
        while let Some(Candidate { is_idle, id, spender, .. }) = candidates.pop()
            && freed < shortage.needed + if is_idle { shortage.slack } else { 0 }
            && let Some(held) = self.remove(spender, id)
        {
            freed += held.amount;
            held.pushed_out.notify_one();
            if let (None, Some(share)) = (shortage.loser, self.by_spender.get_mut(&spender)) {
                share.losses.try_take(1, now.into_std());
            }
        }
        true
    }

    /// The charges that would give way to `charge`.
    fn candidates(&self, charge: &Charge, shortage: &Shortage, now: Instant) -> Vec<Candidate> {
        let grace = charge.budget.grace;
        let others = || {
            let shares =
                self.by_spender.iter().filter(|it| shortage.loser.is_none_or(|loser| loser == *it.0));
            shares.flat_map(|(&spender, share)| {
                let charges = share.charges.iter().filter(|&(&id, held)| id != charge.id && held.amount > 0);
                charges.map(move |(&id, held)| (spender, share.total, id, held))
            })
        };
        let mut waiting = 0;
        let mut left_by_long_ones = shortage.capacity;
        let mut most_moved = 0;
        for (.., held) in others() {
            match held.standing(grace, now) {
                Standing::Holding => {}
                Standing::Waiting => waiting += held.amount,
                Standing::Safe => left_by_long_ones -= held.amount,
                Standing::Moving(transfer) => {
                    left_by_long_ones -= held.amount;
                    most_moved = most_moved.max(transfer.moved_bytes);
                }
            }
        }
        let own = match &self.by_spender[&charge.spender].charges[&charge.id].stage {
            Stage::Moving(transfer) if shortage.is_for_a_large_charge => Some(transfer),
            _ => None,
        };
        // The one that has come furthest always ends, whatever the estimates say.
        let is_overtaken = |other: &Transfer| {
            own.is_some_and(|own| {
                own.moved_bytes >= most_moved.max(1)
                    || other.moved_bytes < most_moved && own.seconds_left(now) < other.seconds_left(now)
            })
        };
        let candidate = |(spender, of_spender, id, held): (Spender, usize, u64, &Held)| {
            let (is_idle, weight) = match held.standing(grace, now) {
                Standing::Safe => return None,
                Standing::Moving(transfer) => {
                    is_overtaken(transfer).then(|| (false, transfer.seconds_left(now)))?
                }
                Standing::Waiting if waiting <= left_by_long_ones / 2 => return None,
                _ if shortage.is_for_a_large_charge && now < held.since + grace => return None,
                _ => (true, held.amount as f64 * held.age_s(now) * of_spender as f64),
            };
            Some(Candidate { is_idle, weight: weight.to_bits(), id, spender, amount: held.amount })
        };
        others().filter_map(candidate).collect()
    }
}

/// A charge that may be ended. The greatest goes first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    /// Whether it is anything but a long message that is moving.
    is_idle: bool,
    /// For such a message, the time that it would still take. Otherwise the product of amount, age and all that its
    /// spender holds. Without the age, a gateway with many brief connections would lose them to addresses that each
    /// hoard somewhat fewer. Numbers that are not negative are in the order of their bits.
    weight: u64,
    id: u64,
    spender: Spender,
    amount: usize,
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
            let (loser, capacity, needed, slack) = if mine + more > share {
                (Some(self.spender), budget.share, mine + more - share, mine / PARTS_OF_A_SHARE)
            } else if used.total + more > total {
                (None, budget.total, used.total + more - total, used.total / PARTS_OF_A_BUDGET)
            } else {
                break;
            };
            let is_too_soon = used.searched_in_vain_at.is_some_and(|then| now < then + SEARCH_GAP);
            if is_large && amount - more <= LITTLE_TO_LOSE && is_too_soon {
                return false;
            }
            let shortage = Shortage { loser, capacity, needed, slack, is_for_a_large_charge: is_large };
            if !used.push_out(self, &shortage, now) {
                used.searched_in_vain_at = Some(now);
                return false;
            }
        }
        used.total += more;
        used.by_spender.entry(self.spender).or_default().total += more;
        used.held(self).map(|held| held.amount = amount).is_some()
    }

    /// Gives back all beyond `amount`, and says how much it holds then.
    pub fn shrink_to(&self, amount: usize) -> usize {
        let mut used = self.budget.used();
        let Some(held) = used.held(self) else { return 0 };
        let kept = held.amount.min(amount);
        let freed = std::mem::replace(&mut held.amount, kept) - kept;
        used.total -= freed;
        used.by_spender.entry(self.spender).or_default().total -= freed;
        kept
    }

    /// It now stands for a message of so many bytes that is about to be read or written.
    pub fn begin_transfer(&self, bytes: usize) {
        if let Some(held) = self.budget.used().held(self) {
            held.since = Instant::now();
            held.stage = Stage::Moving(Transfer::new(bytes, held.since));
        }
    }

    /// So many more of those have moved.
    pub fn note_moved(&self, bytes: usize) {
        if let Some(Held { stage: Stage::Moving(transfer), .. }) = self.budget.used().held(self) {
            transfer.note_moved(bytes, Instant::now());
        }
    }

    /// It now stands for a request that has been read.
    pub fn begin_answering(&self) {
        if let Some(held) = self.budget.used().held(self) {
            held.stage = Stage::Answering(Instant::now());
        }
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

    const MIB: usize = 1 << 20;
    const GRACE: Duration = Duration::from_secs(30);

    /// It has taken so many seconds for what it holds, and has since been `silent`.
    fn upload(
        budget: &Arc<Budget>,
        held_mib: usize,
        of_mib: usize,
        seconds: u64,
        silent: Duration,
    ) -> Charge {
        let charge = budget.open(Spender::at([192, 0, 2, 1].into()));
        assert!(charge.grow(held_mib * MIB));
        let took = Duration::from_secs(seconds);
        let began = Instant::now() - silent - took;
        let mut transfer = Transfer::new(of_mib * MIB, began);
        (1..=held_mib as u32).for_each(|mib| transfer.note_moved(MIB, began + took * mib / held_mib as u32));
        budget.used().held(&charge).into_iter().for_each(|held| held.since = began);
        budget.used().held(&charge).unwrap().stage = Stage::Moving(transfer);
        charge
    }

    #[test]
    fn a_quick_upload_displaces_silent_and_then_slow_ones_but_not_the_one_that_has_come_furthest() {
        let budget = Budget::new(400 * MIB, 400 * MIB, GRACE);
        let furthest = upload(&budget, 150, 300, 1500, Duration::ZERO);
        let slow = upload(&budget, 70, 200, 700, Duration::ZERO);
        let nearly_done = upload(&budget, 60, 61, 6, Duration::ZERO);
        let silent = upload(&budget, 10, 11, 1, GRACE);
        let quick = upload(&budget, 10, 100, 1, Duration::ZERO);
        let are_held =
            || [&furthest, &slow, &nearly_done, &silent].map(|it| budget.used().held(it).is_some());
        assert!(!quick.grow(81 * MIB) && are_held() == [true; 4], "none is ended in vain");
        assert!(quick.grow(10 * MIB) && are_held() == [true, true, true, false]);
        assert!(quick.grow(70 * MIB) && are_held() == [true, false, true, false]);
        assert!(!quick.grow(MIB));
        assert!(furthest.grow(MIB) && are_held()[2] && budget.used().held(&quick).is_none());
    }

    #[test]
    fn a_rush_of_short_requests_leaves_a_long_upload_alone() {
        let budget = Budget::new(40 * MIB, 40 * MIB, GRACE);
        let long = upload(&budget, 29, 30, 29, Duration::ZERO);
        let rush: Vec<_> = (0..200).map(|_| budget.open(long.spender)).collect();
        assert!(rush.iter().all(|short| short.grow(SMALL)) && budget.used().held(&long).is_some());
    }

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
