//! Copying admitted books from peers. Five stored a book when it was admitted, and one of its seeds may
//! have a single honest holder among them, so the other two fetch it without waiting for a need.
//!
//! A peer hands over only seeds that both servers are meant to hold, which is ten of the asker's fifteen.
//! Any three peers have them all between them, and the asker learns nothing that the firm would not have
//! sent it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gridlock_charter::{BookBody, Deposit, PublicKey, ServerId, SignedHeader, encode};
use gridlock_sharing::{HeldSeeds, Pair, Seed};
use serde::{Deserialize, Serialize};

use super::Books;
use crate::ledger::BookKey;
use crate::peers::Query;

/// The firm's own copy is usually just behind, so give it this long. Also the pause between two tries.
const GRACE: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(50);
const BOOKS_A_BATCH: usize = 1024;
/// A batch stops growing at this many bytes of slots.
const BATCH_BYTES: usize = 1 << 20;
/// An answer stops growing at this many bytes of slots and annexes.
const ANSWER_BYTES: usize = 32 << 20;
/// With the longest annex, that is 9 MB.
const SLOTS_OF_A_SMALL_BOOK: usize = 1 << 14;
/// A peer gets this long, and as long again for every [`BATCH_BYTES`].
const PATIENCE: Duration = Duration::from_secs(3);

/// What a peer sends of one book.
#[derive(Serialize, Deserialize)]
pub struct BookCopy {
    contents: Option<(SignedHeader, Arc<BookBody>)>,
    seeds: Vec<(Pair, Seed)>,
}

/// A book being pieced together. All in it has been checked.
struct Pieces {
    key: BookKey,
    /// The key that signed it, unless that has since been replaced.
    signer: Option<PublicKey>,
    contents: Option<(SignedHeader, Arc<BookBody>)>,
    seeds: BTreeMap<Pair, Seed>,
}

impl Books {
    /// Answers [`Query::Books`], with an encoded list in the order asked. It may stop early.
    pub fn copies_for(&self, asker: ServerId, keys: &[BookKey], with_contents: bool) -> Vec<u8> {
        let keys = &keys[..keys.len().min(BOOKS_A_BATCH)];
        let _one_at_a_time = self.may_be_large(keys).then(|| self.copying_for[asker.index()].lock());
        let (mut copies, mut bytes) = (Vec::new(), 0);
        for &key in keys {
            copies.push(self.get(key).map(|Deposit { signed, body, seeds }| {
                bytes += body.blob.len() + body.annex.len();
                let shared = seeds.iter().filter(|(pair, _)| !pair.contains(asker));
                let seeds = shared.map(|(pair, seed)| (pair, seed.clone())).collect();
                BookCopy { contents: with_contents.then_some((signed, body)), seeds }
            }));
            if bytes > ANSWER_BYTES {
                break;
            }
        }
        encode(&copies)
    }

    /// The ledger tells the size of admitted books only.
    fn may_be_large(&self, keys: &[BookKey]) -> bool {
        let ledger = self.core.replica.ledger.read();
        let slots = |&(firm, id): &BookKey| Some(ledger.firm(firm).ok()?.book(id)?.summary.shape.slots());
        keys.iter().any(|key| slots(key).is_none_or(|slots| slots > SLOTS_OF_A_SMALL_BOOK))
    }

    pub(super) async fn repair(self: Arc<Self>) {
        loop {
            let (mut batch, bytes) = self.next_batch();
            if batch.is_empty() {
                self.core.platform.sleep(POLL).await;
                continue;
            }
            let patience = PATIENCE * (1 + bytes / BATCH_BYTES) as u32;
            for peer in self.core.peers.in_turn() {
                self.gather(peer, &mut batch, patience).await;
            }
            let whole: Vec<_> = batch.iter().filter_map(|pieces| pieces.assemble(self.core.me)).collect();
            self.shelve(&whole).await;
            self.unpin(whole.iter().map(|(key, _)| *key));

            let (mut shelf, now) = (self.shelf.lock(), self.core.platform.now());
            let failed: Vec<_> =
                batch.iter().map(|it| it.key).filter(|key| shelf.missing.contains(key)).collect();
            shelf.repairs.extend(failed.into_iter().map(|key| (now, key)));
        }
    }

    fn next_batch(&self) -> (Vec<Pieces>, usize) {
        let (ledger, mut shelf) = (self.core.replica.ledger.read(), self.shelf.lock());
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while batch.len() < BOOKS_A_BATCH
            && bytes < BATCH_BYTES
            && let Some((_, key)) =
                shelf.repairs.pop_front_if(|(since, _)| self.core.platform.since(*since) >= GRACE)
        {
            if shelf.missing.contains(&key)
                && let Ok(firm) = ledger.firm(key.0)
                && let Some(book) = firm.book(key.1)
            {
                bytes += book.summary.shape.book_bytes();
                let signer = (book.summary.generation == firm.generation).then_some(firm.member.key);
                batch.push(Pieces { key, signer, contents: None, seeds: BTreeMap::new() });
            }
        }
        (batch, bytes)
    }

    /// Asks one peer for the books that lack their contents, and for the seeds that others lack.
    async fn gather(&self, peer: ServerId, batch: &mut [Pieces], patience: Duration) {
        let me = self.core.me;
        let can_add = |pieces: &&mut Pieces| {
            me.held_pairs().any(|pair| !pair.contains(peer) && !pieces.seeds.contains_key(&pair))
        };
        let (empty, begun): (Vec<_>, Vec<_>) =
            batch.iter_mut().filter(can_add).partition(|it| it.contents.is_none());
        for (wanted, contents) in [(empty, true), (begun, false)] {
            if wanted.is_empty() {
                continue;
            }
            let query = Query::Books { keys: wanted.iter().map(|pieces| pieces.key).collect(), contents };
            let copies: Vec<Option<BookCopy>> =
                self.core.peers.fetch(peer, &query, patience).await.unwrap_or_default();
            for (pieces, copy) in wanted.into_iter().zip(copies) {
                if let Some(copy) = copy {
                    self.add(pieces, copy);
                }
            }
        }
    }

    fn add(&self, pieces: &mut Pieces, copy: BookCopy) {
        let is_the_book = |(signed, body): &(SignedHeader, Arc<BookBody>)| {
            signed.header.id() == pieces.key.1
                && body.check(&signed.header).is_ok()
                && pieces.signer.is_none_or(|key| signed.verify(self.core.charter.id(), &key).is_ok())
        };
        if pieces.contents.is_none() {
            pieces.contents = copy.contents.filter(is_the_book);
        }
        if let Some((signed, body)) = &pieces.contents {
            let genuine =
                copy.seeds.into_iter().filter(|(pair, seed)| signed.header.admits(body, *pair, seed));
            pieces.seeds.extend(genuine);
        }
    }
}

impl Pieces {
    fn assemble(&self, me: ServerId) -> Option<(BookKey, Deposit)> {
        let (signed, body) = self.contents.clone()?;
        let seeds = HeldSeeds::collect(me, |pair| self.seeds.get(&pair).cloned())?;
        Some((self.key, Deposit { signed, body, seeds }))
    }
}
