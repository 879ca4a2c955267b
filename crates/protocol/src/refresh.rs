//! What a refresh of the seeds means to firms and to the auditor. `docs/refresh.md` has the protocol.
//!
//! A refresh gives every kept book and audit new seeds, and servers erase the old ones. A firm follows from the old
//! seeds to the new by a *link*, and gets back from the new to the old by an [`Escrow`].

use std::fmt;

use gridlock_sharing::{HeldSeeds, Label, Seed, Seeds};
use serde::{Deserialize, Serialize};

use crate::{BookId, QUORUM, RunId, Signable};

/// Five operators' wish that the seeds be refreshed at the end of the open run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refresh {
    /// The run that ended with the last refresh. Naming it makes a replay harmless.
    pub after: Option<RunId>,
}

impl Signable for Refresh {
    const NAMESPACE: &'static str = "gridlock v1 refresh";
}

impl Refresh {
    /// A link is the id of the attempt that made it, and then a book's next seeds, sealed under its last.
    pub const LINK_BYTES: usize = 32 + Seeds::BYTES;

    /// Derives a book's seeds from those of a refresh.
    pub fn book_label(book: BookId) -> Label {
        Label::new("seeds of a refreshed book", &[&book.0])
    }

    /// Derives those under which a book's own 21 are kept.
    pub fn own_seeds_label(book: BookId) -> Label {
        Label::new("seeds of a book's own seeds", &[&book.0])
    }

    /// Derives an audit's.
    pub fn audit_label(run: RunId) -> Label {
        Label::new("seeds of a refreshed audit", &[&run.0.to_le_bytes()])
    }

    /// The label of a link. Each attempt deals other seeds, so each needs another mask.
    pub fn link_label(attempt: &[u8]) -> Label {
        Label::new("link", &[attempt])
    }

    /// The seeds at the end of `links`, given those at their start.
    pub fn follow(first: &Seeds, links: &[u8]) -> Seeds {
        links.as_chunks::<{ Self::LINK_BYTES }>().0.iter().fold(first.clone(), |seeds, link| {
            let mut next = zeroize::Zeroizing::new([0; Seeds::BYTES]);
            next.copy_from_slice(&link[32..]);
            seeds.unseal(&Self::link_label(&link[..32]), &mut *next);
            Seeds::from_bytes(&next)
        })
    }
}

/// One server's part in giving back what a refresh has erased: the seed from which a book's own derive, or a
/// book's or an audit's 21. Three honest parts make a whole. None can be checked alone, but what they open can.
#[derive(Clone, Serialize, Deserialize)]
pub struct Escrow {
    /// Sealed under [`Self::label`].
    #[serde(with = "serde_bytes")]
    pub sealed: Vec<u8>,
    /// The server's 15 present seeds of that book or audit.
    #[serde(serialize_with = "gridlock_sharing::outgoing::for_owner")]
    pub seeds: HeldSeeds,
}

impl Escrow {
    /// The label under which anything is held in escrow. No two escrows share seeds.
    pub fn label() -> Label {
        Label::new("escrow", &[])
    }

    /// Tries every three of `parts`, one from each server, until they open to something that `accept` takes.
    pub fn open<const N: usize, T>(parts: &[&Self], accept: impl Fn(&[u8; N]) -> Option<T>) -> Option<T> {
        let pairs = (0..parts.len()).flat_map(|i| (0..i).map(move |j| (i, j)));
        pairs.flat_map(|(i, j)| (0..j).map(move |k| [parts[i], parts[j], parts[k]])).find_map(|three| {
            let seeds = Seeds::collect(|pair| three.iter().find_map(|part| part.seeds.get(pair)).cloned())?;
            let mut bytes = zeroize::Zeroizing::new(<[u8; N]>::try_from(&three[0].sealed[..]).ok()?);
            seeds.unseal(&Self::label(), &mut *bytes);
            accept(&bytes)
        })
    }

    /// Whether five of `parts`, one from each server, agree in all that they have in common. Three of those are
    /// honest, so [`Self::open`] has then tried the true escrow, and no further answer can help.
    pub fn are_conclusive(parts: &[&Self]) -> bool {
        let agree = |a: &Self, b: &Self| {
            let is_alike = |(pair, ours): (_, &Seed)| {
                b.seeds
                    .get(pair)
                    .is_none_or(|theirs| ours.commit(&[], &[], pair) == theirs.commit(&[], &[], pair))
            };
            a.sealed == b.sealed && a.seeds.server() != b.seeds.server() && a.seeds.iter().all(is_alike)
        };
        let mut choices = (0..1u32 << parts.len()).filter(|chosen| chosen.count_ones() as usize == QUORUM);
        choices.any(|chosen| {
            let five: Vec<_> = (0..parts.len()).filter(|i| chosen >> i & 1 == 1).map(|i| parts[i]).collect();
            (0..QUORUM).all(|i| five[..i].iter().all(|other| agree(five[i], other)))
        })
    }
}

impl fmt::Debug for Escrow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Escrow").field("server", &self.seeds.server()).finish_non_exhaustive()
    }
}
