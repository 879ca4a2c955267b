//! A seeded search: a fund's rules against a true ledger, which knows every run and every transfer.
//!
//! The users are hostile, and match whatever the fund lists. Runs close late, pause, are abandoned and are lost in
//! restores. The bank misses cutoffs, loses its answers, posts late, and gives old files. Its two computers race.

use std::collections::{BTreeMap, VecDeque};

use fastrand::Rng;
use gridlock_book::{Entry, FirmTag, Side};
use gridlock_client::rules::{Cash, CashChange, CashFacts, Key, Runs, Totals};
use gridlock_protocol::RunId;

const USERS: [&str; 3] = ["A", "B", "C"];
const LIMIT_CENTS: u64 = 900;

#[derive(Clone, Default)]
struct Book {
    cash: Option<Cash>,
    sequence: u64,
    accounts_for: RunId,
    made_for: u64,
}

#[derive(Clone, Default)]
struct File {
    totals: [Totals; 3],
    posted_through: RunId,
}

#[derive(Default)]
struct World {
    newest: Book,
    /// Whether that book takes part in the next run.
    stands: bool,
    published: RunId,
    closed: VecDeque<Option<Book>>,
    /// Both rows' setoffs, as the servers have them.
    setoffs: Vec<(RunId, Key, u64)>,
    known_after: RunId,
    /// The bank's ledger, and the files that it has ever written.
    ledger: File,
    files: Vec<File>,
    paid_out: [u64; 3],
    /// What each user truly has.
    balances: [i64; 3],
    /// Books that are on their way.
    drafts: Vec<Book>,
    backup: Option<Book>,
    spent: u64,
}

fn user_of(key: &Key) -> usize {
    USERS.iter().position(|id| FirmTag::of(id) == key.partner).unwrap()
}

fn signed(key: &Key, cents: u64) -> i64 {
    if key.side == Side::Payable { -(cents as i64) } else { cents as i64 }
}

impl World {
    fn open_run(&self) -> u64 {
        self.published.0 + self.closed.len() as u64 + 1
    }

    fn post(&mut self, through: RunId) {
        let after = self.ledger.posted_through;
        for (_, key, cents) in self.setoffs.iter().filter(|it| after < it.0 && it.0 <= through) {
            self.ledger.totals[user_of(key)].posted_cents += signed(key, *cents);
        }
        self.ledger.posted_through = after.max(through);
    }

    /// What a sending does, up to the servers' answer.
    fn draft(&mut self, change: Option<CashChange>) {
        let setoffs = self.setoffs.iter().filter(|it| it.0 > self.known_after).copied().collect();
        let facts = CashFacts {
            setoffs,
            known_after: self.known_after,
            put_back_ms: 0,
            is_quiet: self.closed.is_empty(),
        };
        let runs = Runs { published: self.published, facts: &facts };
        let mut cash = self.newest.cash.clone();
        cash.iter_mut().for_each(|cash| cash.catch_up(runs));
        if let Some(Ok(new)) = change.map(|change| change.apply(cash.as_ref(), false, runs, 0)) {
            cash = new;
        }
        cash.iter_mut().for_each(|cash| cash.release(runs));
        let sequence = self.newest.sequence + 1;
        self.drafts.push(Book { cash, sequence, accounts_for: self.published, made_for: self.open_run() });
    }

    fn admit(&mut self, book: Book, is_heard: bool) {
        if book.sequence <= self.newest.sequence || book.made_for < self.open_run() {
            return;
        }
        (self.newest, self.stands) = (book, true);
        let Some(cash) = self.newest.cash.as_ref().filter(|it| is_heard && it.basis.is_some()) else {
            return;
        };
        for (user, id) in USERS.iter().enumerate() {
            let Some(account) = cash.accounts.get(&FirmTag::of(id)) else { continue };
            let due = account.released_cents.saturating_sub(self.paid_out[user]);
            self.paid_out[user] += due;
            self.balances[user] -= due as i64;
            assert!(self.paid_out[user] <= self.ledger.totals[user].asked_cents);
        }
    }

    /// Its rows, less what servers subtract.
    fn open_in(&self, book: &Book) -> BTreeMap<Key, u64> {
        let open = |entry: Entry| {
            let key = Key::from(&entry);
            let missed = self.setoffs.iter().filter(|it| it.0 > book.accounts_for && it.1 == key);
            (key, entry.amount_cents.saturating_sub(missed.map(|it| it.2).sum()))
        };
        book.cash.iter().flat_map(Cash::entries).map(open).collect()
    }

    /// No balance is below zero, or would be if any book that can still be in a run were spent in full.
    fn is_covered(&self) -> bool {
        let books = self.closed.iter().flatten().chain(self.stands.then_some(&self.newest));
        let mut deposits = books.flat_map(|book| self.open_in(book)).filter(|it| it.0.side == Side::Payable);
        self.balances.iter().all(|&it| it >= 0)
            && deposits.all(|(key, cents)| cents as i64 <= self.balances[user_of(&key)])
    }

    fn publish(&mut self, rng: &mut Rng) {
        let Some(book) = self.closed.pop_front() else { return };
        self.published = self.published.next();
        for (key, most) in book.map(|book| self.open_in(&book)).unwrap_or_default() {
            let cents = [0, most, most, rng.u64(..=most)][rng.usize(..4)];
            self.setoffs.push((self.published, key, cents));
            self.balances[user_of(&key)] += signed(&key, cents);
            self.spent += if key.side == Side::Payable { cents } else { 0 };
        }
    }

    fn change(&self, file: File, is_restated: bool, rng: &mut Rng) -> CashChange {
        // Nothing can tell an account that is new from one that the book has lost. So the bank must restate those.
        let known = self.newest.cash.as_ref().map_or(0, |it| it.accounts.len());
        let is_whole = is_restated && known < USERS.len();
        let users =
            USERS.iter().map(|id| id.to_string()).zip(file.totals).filter(|_| is_whole || rng.u8(..12) > 0);
        CashChange::Accounts { users: users.collect(), posted_through: file.posted_through, is_restated }
    }

    fn step(&mut self, rng: &mut Rng) {
        let user = rng.usize(..USERS.len());
        match rng.u8(..40) {
            0..3 => {
                let cents = rng.u64(1..600);
                self.ledger.totals[user].paid_in_cents += cents;
                self.balances[user] += cents as i64;
            }
            3..6 => self.ledger.totals[user].asked_cents += rng.u64(1..500),
            6..9 => self.post(RunId(rng.u64(..=self.published.0) / 2 + self.published.0.div_ceil(2))),
            9..15 => {
                self.files.push(self.ledger.clone());
                self.draft(Some(self.change(self.ledger.clone(), false, rng)));
            }
            // An old file, or one with an old row, perhaps with today's run.
            15..18 if !self.files.is_empty() => {
                let old = &self.files[rng.usize(self.files.len().saturating_sub(8)..self.files.len())];
                let mut file = self.ledger.clone();
                match rng.u8(..4) {
                    0 => file = old.clone(),
                    1 => file.totals = old.totals,
                    2 => file.totals[user].asked_cents = old.totals[user].asked_cents,
                    _ => file.totals[user] = old.totals[user],
                }
                self.draft(Some(self.change(file, false, rng)));
            }
            18 => self.draft(None),
            19 | 20 => {
                self.post(self.known_after);
                self.draft(Some(self.change(self.ledger.clone(), true, rng)));
            }
            21..30 if !self.drafts.is_empty() => {
                let book = self.drafts.swap_remove(rng.usize(..self.drafts.len()));
                self.admit(book, rng.u8(..4) > 0);
            }
            30..33 => self.closed.push_back(self.stands.then(|| self.newest.clone())),
            33..37 => self.publish(rng),
            37 if !self.closed.is_empty() => self.closed[0] = None,
            38 => self.backup = Some(self.newest.clone()),
            39 if rng.u8(..3) == 0 => {
                // A restore ends every book, and a new key is like one that loses the sheet.
                let sequence = self.newest.sequence;
                let restored = [Some(self.newest.clone()), self.backup.clone(), None][rng.usize(..3)].take();
                self.published = RunId(self.open_run() + 5);
                (self.known_after, self.stands) = (self.published, false);
                self.newest = Book { sequence, ..restored.unwrap_or_default() };
                self.closed.clear();
                // Beside a closed run a restatement releases nothing, so its sheet may not know what has been paid.
                if rng.bool() {
                    self.closed.push_back(None);
                    self.post(self.known_after);
                    self.draft(Some(self.change(self.ledger.clone(), true, rng)));
                }
            }
            _ => {}
        }
    }

    /// Once all has come to rest, the book has the true balances, and all is paid that was asked for and is there.
    fn settle(&mut self, rng: &mut Rng) {
        while !self.closed.is_empty() {
            self.publish(rng);
        }
        self.post(self.published);
        let is_restated = self.newest.cash.as_ref().is_none_or(|it| it.basis < Some(self.known_after));
        let users = USERS.iter().map(|id| id.to_string()).zip(self.ledger.totals).collect();
        self.draft(Some(CashChange::Accounts { users, posted_through: self.published, is_restated }));
        let book = self.drafts.pop().unwrap();
        self.admit(book, true);
        for (user, id) in USERS.iter().enumerate() {
            let account = &self.newest.cash.as_ref().unwrap().accounts[&FirmTag::of(id)];
            assert_eq!(account.balance_cents(), self.balances[user].into());
            assert!(self.balances[user] == 0 || self.paid_out[user] == self.ledger.totals[user].asked_cents);
        }
    }
}

#[test]
fn a_cent_of_a_deposit_is_spent_once() {
    let (mut spent, mut paid_out) = (0, 0);
    for seed in 0..10_000 {
        let mut rng = Rng::with_seed(seed);
        let mut world = World::default();
        world.ledger.totals = [Totals { limit_cents: LIMIT_CENTS, ..Totals::default() }; 3];
        for step in 0..300 {
            world.step(&mut rng);
            assert!(world.is_covered(), "seed {seed}, step {step}: {:?}", world.balances);
        }
        world.settle(&mut rng);
        spent += world.spent;
        paid_out += world.paid_out.iter().sum::<u64>();
    }
    assert!(spent > 10_000_000 && paid_out > 10_000_000, "{spent} spent and {paid_out} paid out");
}
