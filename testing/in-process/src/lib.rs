//! A cooperative without sockets or processes, for the tests of a firm's side.
//!
//! The servers' rules are the real ones (`gridlock-rules`), so books are admitted, expire and are erased as in service.
//! Receipts and statements are really signed and sealed. The rest stands in: there is one copy of the state and no
//! consensus, a run is cleared in the clear, and time passes only when a test says so.
//!
//! A client reaches it through [`Cooperative::host`]. Each server can be made to lie or keep silent: see [`Faults`].

mod answers;
mod books;
mod clearing;
mod faults;
mod host;
mod log;

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
};

use gridlock_book::{Day, FirmTag};
use gridlock_client::Host;
use gridlock_protocol::{
    BookHeader, BookId, Charter, FirmId, Limits, Member, PublicKey, RunId, Schedule, StatementBundle,
};
use jiff::{SignedDuration, Timestamp};

use self::{books::Stored, clearing::Setoffs, log::Log};
pub use self::{
    clearing::{Key, Slot},
    faults::{Conduct, Faults},
};

/// Where the clock stands at first.
const FOUNDED: &str = "2027-01-10T09:00:00Z";

/// Seven servers. Clones are the same cooperative.
#[derive(Clone)]
pub struct Cooperative(Arc<Shared>);

struct Shared {
    charter: Charter,
    faults: Mutex<Faults>,
    servers: Mutex<Servers>,
}

/// What all seven know between them.
#[derive(Clone)]
struct Servers {
    now: Timestamp,
    log: Log,
    books: HashMap<BookId, Stored>,
    statements: HashMap<(FirmTag, RunId), StatementBundle>,
    setoffs: Vec<(RunId, Setoffs)>,
}

/// A copy of all seven disks.
pub struct Backup(Servers);

impl Cooperative {
    /// One whose runs close on request.
    pub fn new(limits: Limits) -> Self {
        Self::under(gridlock_fixtures::charter(Schedule::on_request(), limits))
    }

    /// The same, with a charter that gives firms the list of members.
    pub fn with_a_list_of_members() -> Self {
        let mut terms = gridlock_fixtures::charter(Schedule::on_request(), Limits::default()).terms().clone();
        terms.hides_members.0 = Some(false);
        Self::under(Charter::new(terms).unwrap())
    }

    /// Under any charter that has the fixtures' operators.
    pub fn under(charter: Charter) -> Self {
        let servers = Servers {
            now: FOUNDED.parse().unwrap(),
            log: Log::new(charter.clone()),
            books: HashMap::new(),
            statements: HashMap::new(),
            setoffs: Vec::new(),
        };
        Self(Arc::new(Shared { charter, faults: Mutex::default(), servers: servers.into() }))
    }

    /// Its charter.
    pub fn charter(&self) -> &Charter {
        &self.0.charter
    }

    /// The clock and the network for its clients.
    pub fn host(&self) -> Arc<dyn Host> {
        Arc::new(self.clone())
    }

    /// How the servers behave from now on.
    pub fn faults(&self) -> MutexGuard<'_, Faults> {
        self.0.faults.lock().unwrap()
    }

    /// Moves the clock on.
    pub fn pass(&self, time: SignedDuration) {
        self.servers().now += time;
    }

    /// The date by that clock.
    pub fn today(&self) -> Day {
        self.servers().today()
    }

    /// Enrols a firm, or replaces its key.
    pub fn enrol(&self, id: &str, key: PublicKey) {
        let first = Member::new(FirmId::new(id).unwrap(), key, Member::EQUAL_SHARE);
        let log = &mut self.servers().log;
        let in_force = log.state.firm(first.id.tag()).ok().map(|firm| firm.member.clone());
        if in_force.as_ref().is_none_or(|member| member.key != key) {
            log.enrol(in_force.map_or(first, |member| member.successor(key, member.max_slots)));
        }
    }

    /// Changes a firm's quota.
    pub fn set_quota(&self, id: &str, max_slots: u32) {
        self.servers().log.change_member(FirmTag::of(id), |member| member.successor(member.key, max_slots));
    }

    /// Suspends a firm.
    pub fn suspend(&self, id: &str) {
        self.servers().log.change_member(FirmTag::of(id), |member| member.with_suspension(true));
    }

    /// Closes the open run, and begins the next day.
    pub fn close(&self) {
        let servers = &mut *self.servers();
        servers.log.close(servers.now);
        servers.now += SignedDuration::from_hours(24);
    }

    /// Takes the last close for one that was overdue, and moves its cutoff. The books that came meanwhile are then in
    /// that run, although their receipts name the next.
    pub fn reschedule(&self) {
        self.servers().log.undo_close();
    }

    /// Copies all that the servers have.
    pub fn back_up(&self) -> Backup {
        Backup(self.servers().clone())
    }

    /// Puts all seven back from a copy. The clock goes on.
    pub fn restore(&self, Backup(copy): &Backup) {
        let servers = &mut *self.servers();
        *servers = Servers { now: servers.now, ..copy.clone() };
    }

    /// Does with a copy what `gridlock server restore` does with a backup, and gives the run that is then open.
    pub fn restore_from(&self, Backup(copy): &Backup) -> RunId {
        let servers = &mut *self.servers();
        let first_run = RunId::of_minute(servers.now.as_millisecond()).next();
        let log = copy.log.restored(&servers.log.charter, first_run);
        *servers = Servers { now: first_run.minute(), log, ..copy.clone() };
        first_run
    }

    /// Gives up the run in progress.
    pub fn abandon(&self) {
        self.servers().log.abandon();
    }

    /// Publishes the run in progress. Each two firms cancel as much as they can of what they agree to owe each other,
    /// up to a limit. Returns what is set off each way, over all pairs.
    pub fn publish(&self, at_most_cents: u64) -> u64 {
        let mut total = 0;
        self.publish_with(|slots| {
            let setoffs = clearing::net_pairs(slots, at_most_cents);
            total = setoffs.values().sum::<u64>() / 4;
            setoffs
        });
        total
    }

    /// Publishes the run in progress, with the setoffs that `choose` picks from all slots that are live in it. No partner
    /// need agree, so this stands for whatever other firms may list.
    pub fn publish_with(&self, choose: impl FnOnce(&[Slot]) -> HashMap<Key, u64>) {
        self.servers().publish(choose);
    }

    /// Closes and [publishes](Self::publish) a run.
    pub fn night(&self, at_most_cents: u64) -> u64 {
        self.close();
        self.publish(at_most_cents)
    }

    /// What could be set off for a firm if the open run closed today, and the runs in progress set nothing off.
    pub fn offer(&self, id: &str) -> Vec<Slot> {
        let servers = self.servers();
        let firm = servers.log.state.firm(FirmTag::of(id)).ok();
        let book = firm.and_then(|firm| firm.book_in(servers.log.state.open_run()));
        let slots = book.map(|book| servers.slots_of(book.summary.id)).unwrap_or_default();
        slots.into_iter().filter(|slot| slot.is_live_on(servers.today())).collect()
    }

    /// The header of a firm's newest book.
    pub fn newest_book(&self, id: &str) -> Option<BookHeader> {
        self.servers().account(FirmTag::of(id)).unwrap().book
    }

    /// How many servers hold their seeds of a book.
    pub fn holders(&self, book: BookId) -> usize {
        self.servers().books[&book].holders()
    }

    /// A book's slots and backup, in the clear.
    pub fn contents(&self, book: BookId) -> (Vec<u8>, Vec<u8>) {
        self.servers().books[&book].unseal()
    }

    fn servers(&self) -> MutexGuard<'_, Servers> {
        self.0.servers.lock().unwrap()
    }
}

impl Servers {
    fn today(&self) -> Day {
        self.log.day_at(self.now)
    }
}
