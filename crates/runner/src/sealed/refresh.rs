//! What the last refresh sealed: its files, and how books and escrows are read from them.
//! [`reseal`](crate::sealed::reseal) makes them, and `docs/refresh.md` has the protocol.

use std::collections::HashMap;
use std::io::{self, ErrorKind};

use gridlock_book::FirmTag;
use gridlock_custody::SeedsRef;
use gridlock_protocol::{BookHeader, BookId, Escrow, Refresh, RunId, Since};
use gridlock_rules::run::{BlobRef, Roster, RunState};
use gridlock_sharing::{HeldSeeds, Planes};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    files::store::RunStore,
    host::{HeldBook, Host},
    links::Wanted,
};

/// A question reads one part whole. Only a part with a single book holds more than this many bytes.
pub const PART_BYTES: usize = 1 << 20;
/// The length of a book's [escrow](BookHeader::escrow).
pub(crate) const ESCROW_BYTES: usize = 32;

/// All that a refresh consists of. The log holds its hash.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// Each book's and each audit's seeds derive from these.
    pub seeds: SeedsRef,
    pub parts: Parts,
    /// The seeds of each earlier audit that was kept, in escrow.
    pub audits: Vec<(RunId, Vec<u8>)>,
    /// See [`own_seeds`](crate::sealed::own_seeds).
    pub own_seeds: Since<3, Parts>,
}

/// Lists of records in order of key, each with the key of its last.
pub(crate) type Parts = Vec<((FirmTag, BookId), BlobRef)>;

/// One book.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub book: BookId,
    /// Its escrow and then, if it was in the run, its slots. They are sealed as one, under [`Escrow::label`].
    #[serde(with = "serde_bytes")]
    pub sealed: Vec<u8>,
    /// If it was in the run, the links from its own seeds to the present ones.
    #[serde(with = "serde_bytes")]
    pub links: Vec<u8>,
}

impl Manifest {
    pub fn files(&self) -> Vec<Wanted> {
        let parts = self.parts.iter().chain(self.own_seeds.0.iter().flatten());
        let parts = parts.map(|&(_, part)| Wanted::Blob(part));
        [Wanted::Seeds(self.seeds.clone().into())].into_iter().chain(parts).collect()
    }
}

/// The last refresh's manifest, and this server's seeds of it.
pub(crate) fn open(store: &RunStore, state: &RunState) -> io::Result<(Manifest, HeldSeeds)> {
    let manifest: Manifest = store.read_value(state.last_refresh().ok_or_else(not_covered)?)?;
    let seeds = store.seeds.read(&manifest.seeds)?;
    Ok((manifest, seeds))
}

fn not_covered() -> io::Error {
    io::Error::new(ErrorKind::NotFound, "the last refresh does not cover that")
}

/// The records of some books, which are in order, and this server's seeds of the refresh.
fn records_of(
    store: &RunStore,
    state: &RunState,
    mut keys: &[(FirmTag, BookId)],
) -> io::Result<(HashMap<BookId, Record>, HeldSeeds)> {
    let (manifest, seeds) = open(store, state)?;
    let mut found = HashMap::new();
    while let Some(first) = keys.first() {
        let &(last, part) = manifest.parts.iter().find(|(last, _)| first <= last).ok_or_else(not_covered)?;
        let records: Vec<Record> = store.read_value(part)?;
        let mut records = records.into_iter();
        for &(_, book) in keys.split_off(..keys.partition_point(|&key| key <= last)).unwrap_or_default() {
            found.insert(book, records.find(|record| record.book == book).ok_or_else(not_covered)?);
        }
    }
    Ok((found, seeds))
}

/// This server's part of a refreshed book's escrow.
pub(crate) fn escrow_of_book(
    store: &RunStore,
    state: &RunState,
    key: (FirmTag, BookId),
) -> io::Result<Escrow> {
    let (records, seeds) = records_of(store, state, &[key])?;
    Ok(Escrow {
        sealed: records[&key.1].sealed[..ESCROW_BYTES].into(),
        seeds: seeds.derive(&Refresh::book_label(key.1)),
    })
}

/// The same for an audit's seeds, if its run came before the last refresh.
pub(crate) fn escrow_of_audit(store: &RunStore, state: &RunState, run: RunId) -> io::Result<Option<Escrow>> {
    if Some(run) >= state.refreshed() {
        return Ok(None);
    }
    let (manifest, seeds) = open(store, state)?;
    let (_, sealed) = manifest.audits.into_iter().find(|(of, _)| *of == run).ok_or_else(not_covered)?;
    Ok(Some(Escrow { sealed, seeds: seeds.derive(&Refresh::audit_label(run)) }))
}

/// The books that a run reads, each in the form that the servers now have the seeds for.
pub(crate) struct KeptBooks<'a> {
    host: &'a dyn Host,
    refreshed: Option<(HashMap<BookId, Record>, HeldSeeds)>,
}

/// One of them.
pub(crate) struct SealedBook<'a> {
    /// This server's present seeds of it, which mask its statements too.
    pub seeds: HeldSeeds,
    form: Form<'a>,
}

enum Form<'a> {
    Deposited { blob: Vec<u8>, escrow: [u8; ESCROW_BYTES] },
    Refreshed(&'a Record),
}

impl<'a> KeptBooks<'a> {
    pub fn open(host: &'a dyn Host, store: &RunStore, state: &RunState, roster: &Roster) -> io::Result<Self> {
        if !roster.reads_the_last_refresh || state.last_refresh().is_none() {
            return Ok(Self { host, refreshed: None });
        }
        let (manifest, seeds) = open(store, state)?;
        let read = |&(_, part): &(_, BlobRef)| {
            let mut records: Vec<Record> = store.read_value(part)?;
            records.retain(|record| roster.to_refresh.is_some() || record.sealed.len() > ESCROW_BYTES);
            Ok(records)
        };
        let parts: Vec<_> = manifest.parts.par_iter().map(read).collect::<io::Result<_>>()?;
        let records = parts.into_iter().flatten().map(|record| (record.book, record)).collect();
        Ok(Self { host, refreshed: Some((records, seeds)) })
    }

    /// For a reader of a few books. Of those, the last refresh covers these, which are in order.
    pub fn open_some(
        host: &'a dyn Host,
        store: &RunStore,
        state: &RunState,
        refreshed: &[(FirmTag, BookId)],
    ) -> io::Result<Self> {
        let refreshed = (!refreshed.is_empty()).then(|| records_of(store, state, refreshed)).transpose()?;
        Ok(Self { host, refreshed })
    }

    pub fn get(&self, firm: FirmTag, book: BookId) -> io::Result<SealedBook<'_>> {
        self.refreshed_or(book, || self.host.book(firm, book))
    }

    /// The same for a caller that will not [add its slots](SealedBook::add_slots).
    pub fn without_slots(&self, firm: FirmTag, book: BookId) -> io::Result<SealedBook<'_>> {
        self.refreshed_or(book, || self.host.book_without_slots(firm, book))
    }

    fn refreshed_or(
        &self,
        book: BookId,
        deposited: impl FnOnce() -> io::Result<HeldBook>,
    ) -> io::Result<SealedBook<'_>> {
        if let Some((records, seeds)) = &self.refreshed
            && let Some(record) = records.get(&book)
        {
            return Ok(SealedBook {
                seeds: seeds.derive(&Refresh::book_label(book)),
                form: Form::Refreshed(record),
            });
        }
        let HeldBook { blob, escrow, seeds } = deposited()?;
        Ok(SealedBook { seeds, form: Form::Deposited { blob, escrow } })
    }
}

impl SealedBook<'_> {
    /// What its firm needs to get from its own seeds to the present ones.
    pub fn links(&self) -> &[u8] {
        match self.form {
            Form::Deposited { .. } => &[],
            Form::Refreshed(record) => &record.links,
        }
    }

    /// XORs this server's share of the slots into `planes`, which must be as long.
    pub fn add_slots(&self, planes: Planes<'_>) -> io::Result<()> {
        let (label, offset, sealed) = match &self.form {
            Form::Deposited { blob, .. } => (BookHeader::blob_label(), 0, &blob[..]),
            Form::Refreshed(record) => (Escrow::label(), ESCROW_BYTES, &record.sealed[ESCROW_BYTES..]),
        };
        if sealed.len() != planes[0].len() {
            return Err(io::Error::new(ErrorKind::InvalidData, "the roster names a book of another shape"));
        }
        self.seeds.add_share_at(&label, offset as u64, sealed, planes);
        Ok(())
    }

    /// The same for its escrow.
    pub fn add_escrow(&self, planes: Planes<'_>) {
        let sealed = match &self.form {
            Form::Deposited { escrow, .. } => &escrow[..],
            Form::Refreshed(record) => &record.sealed[..ESCROW_BYTES],
        };
        self.seeds.add_share(&Escrow::label(), sealed, planes);
    }
}
