//! A run, cleared in the clear, and its statements.

use std::collections::{BTreeMap, HashMap};

use gridlock_book::{BOOK_SLOT_WORDS, Day, FirmTag, LAST_DAY_BITS, ReferenceTag, Side, read_book};
use gridlock_fixtures::endorsed;
use gridlock_protocol::{
    BookId, Digest, MerkleTree, Publication, QUORUM, RunId, ServerId, Slice, StatementBundle,
};
use gridlock_sharing::Seeds;
use jiff::Timestamp;

use crate::Servers;

/// One firm's copy of an invoice.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Key {
    /// Whose book it is in.
    pub firm: FirmTag,
    /// Whether that firm owes or is owed.
    pub side: Side,
    /// The other firm.
    pub counterparty: FirmTag,
    /// The invoice's number.
    pub reference: ReferenceTag,
}

/// A slot as a run sees it.
#[derive(Clone, Copy)]
pub struct Slot {
    /// Its invoice.
    pub key: Key,
    /// Its amount, less the setoffs of the runs that its book does not account for.
    pub open_cents: u64,
    /// The date of the last run in which it can match.
    pub last_day: Day,
}

pub type Setoffs = HashMap<Key, u64>;

impl Key {
    fn counterpart(self) -> Self {
        let side = if self.side == Side::Payable { Side::Receivable } else { Side::Payable };
        Self { firm: self.counterparty, side, counterparty: self.firm, ..self }
    }
}

impl Slot {
    pub(crate) fn is_live_on(&self, day: Day) -> bool {
        self.open_cents > 0 && self.last_day >= day
    }
}

/// Each account's setoff goes to its invoices in the order of the creditor's book.
pub fn net_pairs(slots: &[Slot], at_most_cents: u64) -> Setoffs {
    let open: HashMap<Key, u64> = slots.iter().map(|slot| (slot.key, slot.open_cents)).collect();
    let mut accounts = BTreeMap::<_, Vec<&Slot>>::new();
    for slot in slots.iter().filter(|slot| slot.key.side == Side::Receivable) {
        if open.get(&slot.key.counterpart()) == Some(&slot.open_cents) {
            accounts.entry((slot.key.firm, slot.key.counterparty)).or_default().push(slot);
        }
    }
    let total = |account| accounts.get(&account).into_iter().flatten().map(|slot| slot.open_cents).sum();
    let mut setoffs = Setoffs::new();
    for (&(creditor, debtor), invoices) in &accounts {
        let mut left = at_most_cents.min(total((creditor, debtor))).min(total((debtor, creditor)));
        for slot in invoices {
            let cents = left.min(slot.open_cents);
            left -= cents;
            setoffs.extend([(slot.key, cents), (slot.key.counterpart(), cents)]);
        }
    }
    setoffs
}

impl Servers {
    pub(crate) fn slots_of(&self, book: BookId) -> Vec<Slot> {
        let book = &self.books[&book];
        let header = book.header();
        let missed = || self.setoffs.iter().filter(|&&(run, _)| Some(run) > header.accounts_for);
        let (bytes, _) = book.unseal();
        let entries = read_book(header.shape, &bytes).unwrap();
        let slots = entries.into_iter().zip(bytes.chunks(8 * BOOK_SLOT_WORDS)).map(|(entry, bytes)| {
            let key = Key {
                firm: header.firm,
                side: entry.side,
                counterparty: entry.counterparty,
                reference: entry.reference,
            };
            let set_off = missed().filter_map(|(_, setoffs)| setoffs.get(&key)).sum();
            let options = u64::from_le_bytes(*bytes.last_chunk().unwrap());
            let last_day = Day(!((options >> LAST_DAY_BITS.start) as u16));
            Slot { key, open_cents: entry.amount_cents.saturating_sub(set_off), last_day }
        });
        slots.collect()
    }

    pub(crate) fn publish(&mut self, choose: impl FnOnce(&[Slot]) -> Setoffs) {
        let run = self.log.run_in_progress();
        let cutoff = self.log.state.cutoff_of(run).unwrap().at;
        let day = self.log.day_at(cutoff);
        let firms = self.log.state.firms().values();
        let books = firms.filter_map(|firm| Some((firm.book_in(run)?.summary.id, firm.member.is_suspended)));
        let books = Vec::from_iter(books.map(|(id, is_suspended)| (id, is_suspended, self.slots_of(id))));

        let taking_part = books.iter().filter(|(_, is_suspended, _)| !is_suspended).flat_map(|it| &it.2);
        let live = Vec::from_iter(taking_part.filter(|slot| slot.is_live_on(day)).copied());
        let setoffs = choose(&live);
        let open: HashMap<Key, u64> = live.iter().map(|slot| (slot.key, slot.open_cents)).collect();
        assert!(
            setoffs.iter().all(|(key, cents)| Some(cents) <= open.get(key)),
            "more is set off than is offered"
        );

        let lines = |slots: &[Slot]| {
            let words =
                slots.iter().flat_map(|it| [it.open_cents, setoffs.get(&it.key).copied().unwrap_or(0)]);
            words.flat_map(u64::to_le_bytes).collect()
        };
        let bundles =
            self.certify(run, cutoff, books.iter().map(|(id, _, slots)| (*id, lines(slots))).collect());
        self.statements.extend(bundles.into_iter().map(|bundle| ((bundle.slice.firm, run), bundle)));
        self.setoffs.push((run, setoffs));
        self.log.publish();
    }

    fn certify(
        &self,
        run: RunId,
        cutoff: Timestamp,
        results: Vec<(BookId, Vec<u8>)>,
    ) -> Vec<StatementBundle> {
        let attempt = Digest::of("attempt", &run).0;
        let release = Seeds::deal();
        let slice = |(book, mut sealed): (BookId, Vec<u8>)| {
            let firm = self.books[&book].header().firm;
            self.books[&book].all_seeds().seal(&Publication::statement_label(&attempt), &mut sealed);
            release.seal(&Publication::release_label(&attempt, firm), &mut sealed);
            Slice { firm, book, sealed }
        };
        let slices = Vec::from_iter(results.into_iter().map(slice));
        let tree =
            MerkleTree::new(slices.iter().map(|it| Slice::leaf(it.firm, it.book, &it.sealed)).collect());
        let (owner, object) = Publication::release_context(run);
        let publication = Publication {
            cutoff,
            attempt,
            root: tree.root(),
            firms: slices.len() as u32,
            release: release.commit(owner, &object),
            ..gridlock_fixtures::outcome(run, Digest([0; 32])).publication
        };
        let certificate = endorsed(&self.log.charter, publication, &ServerId::ALL[..QUORUM]);
        let bundle = |(place, slice)| StatementBundle {
            certificate: certificate.clone(),
            release: release.clone(),
            slice,
            path: tree.path(place),
        };
        slices.into_iter().enumerate().map(bundle).collect()
    }
}
