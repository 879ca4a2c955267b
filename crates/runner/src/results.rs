//! A run's result: how it is masked, laid out on disk, and handed to firms and to the auditor.
//!
//! Each firm's slice is under two masks. One comes from the seeds of its own book, and keeps it from
//! everybody else for good. The other is the release pad, and keeps it from the firm itself until the
//! log has fixed the result. So the slices are public bytes, and any server can hand them out.

use std::{
    collections::VecDeque,
    fs::File,
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    sync::Arc,
};

use gridlock_book::FirmTag;
use gridlock_charter::{
    AuditShare, BookId, Digest, MerklePath, MerkleTree, Publication, RunId, SealedAudit, Slice,
    StatementBundle, encode,
};
use gridlock_circuit::Column;
use gridlock_clearing::Audit;
use gridlock_sharing::{HeldSeeds, planes_of};
use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{
    BlobRef, Outcome, Published, Roster,
    keys::{KeyRef, Keys, Purpose},
    links::Wanted,
    shares,
    store::{Pin, Store},
};

/// How many results are held open. Each takes about 150 bytes a firm.
const SHELF_SPACE: usize = 4;

/// All that a result consists of. The log holds its hash.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    /// A list of [`IndexEntry`], in order of tag.
    index: BlobRef,
    /// The slices, end to end.
    slices: BlobRef,
    audit: SealedAudit,
}

#[derive(Serialize, Deserialize)]
struct IndexEntry {
    firm: FirmTag,
    book: BookId,
    offset: u64,
    bytes: usize,
    leaf: Digest,
}

/// A result that the committee has sealed, on its way to the disk.
pub(crate) struct Sealed {
    pub slices: Vec<u8>,
    pub audit: Vec<u8>,
    pub release_keys: Keys,
    pub audit_keys: Keys,
    pub blocks: u32,
    pub certified: Option<bool>,
    pub and_gates: u64,
    pub layers: u64,
}

/// This server's share of both masks of every firm's slice.
pub(crate) fn statement_masks(
    roster: &Roster,
    book_seeds: &[HeldSeeds],
    release: &HeldSeeds,
    attempt: Digest,
) -> Column {
    let lengths = roster.job.firms.iter().map(|firm| firm.shape.statement_bytes());
    let mut masks = shares::zeros(8 * lengths.clone().sum::<usize>());
    let own_label = Publication::statement_label(&attempt.0);
    let firms = (&roster.job.firms, book_seeds, shares::split(&mut masks, lengths));
    firms.into_par_iter().for_each(|(firm, own, mut planes)| {
        own.add_mask(&own_label, 0, planes.each_mut().map(|plane| &mut **plane));
        release.add_mask(&Publication::release_label(&attempt.0, firm.tag), 0, planes);
    });
    masks
}

/// This server's share of the audit's mask.
pub(crate) fn audit_mask(seeds: &HeldSeeds, attempt: Digest) -> Column {
    let mut mask = shares::zeros(8 * Audit::BYTES);
    seeds.add_mask(&Publication::audit_label(&attempt.0), 0, planes_of(mask.words_mut(), 0..Audit::BYTES));
    mask
}

pub(crate) fn release_keys(publication: &Publication) -> KeyRef {
    KeyRef { purpose: Purpose::Release(publication.run), commitments: publication.release.clone() }
}

impl Sealed {
    /// Syncs it to the disk, and returns what to vouch for.
    pub fn write(
        self,
        run: RunId,
        attempt: Digest,
        roster: &Roster,
        pin: &mut Pin<'_>,
    ) -> io::Result<Outcome> {
        #[cfg(feature = "testing")]
        crate::tap::sealed_result(run, attempt, &self);
        let index = self.index(roster);
        let root = MerkleTree::new(index.iter().map(|entry| entry.leaf).collect()).root();
        for keys in [&self.release_keys, &self.audit_keys] {
            pin.write_keys(&keys.public, &keys.seeds)?;
        }
        let manifest = Manifest {
            index: pin.write_blob(&encode(&index))?,
            slices: pin.write_blob(&self.slices)?,
            audit: SealedAudit { commitments: self.audit_keys.public.commitments, blob: self.audit },
        };
        let publication = Publication {
            run,
            cutoff: roster.cutoff,
            attempt: attempt.0,
            root,
            firms: index.len() as u32,
            release: self.release_keys.public.commitments,
            audit: manifest.audit.digest(),
            blocks: self.blocks,
            certified: self.certified,
        };
        let manifest = pin.write_blob(&encode(&manifest))?;
        Ok(Outcome { publication, manifest, and_gates: self.and_gates, layers: self.layers })
    }

    fn index(&self, roster: &Roster) -> Vec<IndexEntry> {
        let mut rest = self.slices.as_slice();
        let mut pieces = Vec::with_capacity(roster.sources.len());
        for (firm, sources) in roster.job.firms.iter().zip(&roster.sources) {
            let offset = (self.slices.len() - rest.len()) as u64;
            let slice;
            (slice, rest) = rest.split_at(firm.shape.statement_bytes());
            pieces.push((firm.tag, sources.book, offset, slice));
        }
        let entry = |(firm, book, offset, slice): (_, _, _, &[u8])| IndexEntry {
            firm,
            book,
            offset,
            bytes: slice.len(),
            leaf: Slice::leaf(firm, book, slice),
        };
        pieces.into_par_iter().map(entry).collect()
    }
}

impl Manifest {
    /// The files that it refers to.
    pub fn files(&self, run: RunId) -> Vec<Wanted> {
        vec![Wanted::Keys(self.audit_keys(run).into()), Wanted::Blob(self.index), Wanted::Blob(self.slices)]
    }

    fn audit_keys(&self, run: RunId) -> KeyRef {
        KeyRef { purpose: Purpose::Audit(run), commitments: self.audit.commitments.clone() }
    }
}

/// The results that were asked for last.
#[derive(Default)]
pub(crate) struct Shelf {
    open: Mutex<VecDeque<(BlobRef, Arc<OpenResult>)>>,
    /// One result is opened at a time, without holding up those who ask for an open one.
    opening: Mutex<()>,
}

/// A result whose index is in memory.
pub(crate) struct OpenResult {
    index: Vec<IndexEntry>,
    tree: MerkleTree,
    slices: BlobRef,
    /// `None` after it was found damaged, until the keeper has fetched it again.
    file: Mutex<Option<Arc<File>>>,
}

impl Shelf {
    pub fn statement(
        &self,
        store: &Store,
        published: &Published,
        firm: FirmTag,
    ) -> io::Result<Option<StatementBundle>> {
        let bundle = |(slice, path)| StatementBundle {
            certificate: published.certificate.clone(),
            release: published.release(),
            slice,
            path,
        };
        Ok(self.open(store, &published.outcome)?.slice(store, firm)?.map(bundle))
    }

    pub fn open(&self, store: &Store, outcome: &Outcome) -> io::Result<Arc<OpenResult>> {
        if let Some(result) = self.find(outcome.manifest) {
            return Ok(result);
        }
        let _opening = self.opening.lock();
        if let Some(result) = self.find(outcome.manifest) {
            return Ok(result);
        }
        let Manifest { index, slices, .. } = store.read_value(outcome.manifest)?;
        let index: Vec<IndexEntry> = store.read_value(index)?;
        let tree = MerkleTree::new(index.iter().map(|entry| entry.leaf).collect());
        let result = Arc::new(OpenResult { index, tree, slices, file: Mutex::new(None) });
        let mut open = self.open.lock();
        open.push_front((outcome.manifest, result.clone()));
        open.truncate(SHELF_SPACE);
        Ok(result)
    }

    /// An open result, which moves to the front of the shelf.
    fn find(&self, manifest: BlobRef) -> Option<Arc<OpenResult>> {
        let mut open = self.open.lock();
        let at = open.iter().position(|(name, _)| *name == manifest)?;
        open.make_contiguous()[..=at].rotate_right(1);
        Some(open[0].1.clone())
    }
}

impl OpenResult {
    /// A firm's slice, checked against its leaf, unless the firm was not in the run.
    pub fn slice(&self, store: &Store, firm: FirmTag) -> io::Result<Option<(Slice, MerklePath)>> {
        let Ok(at) = self.index.binary_search_by_key(&firm, |entry| entry.firm) else { return Ok(None) };
        let IndexEntry { book, offset, bytes, leaf, .. } = self.index[at];
        let mut sealed = vec![0; bytes];
        match self.file(store)?.read_exact_at(&mut sealed, offset) {
            Ok(()) if Slice::leaf(firm, book, &sealed) == leaf => {
                Ok(Some((Slice { firm, book, sealed }, self.tree.path(at))))
            }
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
            _ => {
                let error = store.discard_blob(self.slices);
                *self.file.lock() = None;
                Err(error)
            }
        }
    }

    fn file(&self, store: &Store) -> io::Result<Arc<File>> {
        match &mut *self.file.lock() {
            Some(file) => Ok(file.clone()),
            closed => Ok(closed.insert(Arc::new(store.open_blob(self.slices)?)).clone()),
        }
    }
}

pub(crate) fn audit_share(store: &Store, published: &Published) -> io::Result<AuditShare> {
    let manifest: Manifest = store.read_value(published.outcome.manifest)?;
    let seeds = store.read_keys(&manifest.audit_keys(published.outcome.publication.run))?;
    Ok(AuditShare { certificate: published.certificate.clone(), audit: manifest.audit, seeds })
}
