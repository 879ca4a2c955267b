//! A run's result: how it is masked, laid out on disk, and handed to firms and to the auditor.
//!
//! Each firm's slice is under two masks. One comes from the seeds of its own book, and keeps it from
//! everybody else for good. The other is the release pad, and keeps it from the firm itself until the
//! log has fixed the result. So the slices are public bytes, and any server can hand them out.

mod index;
#[cfg(test)]
pub(crate) mod tests;

use std::io;

use gridlock_book::FirmTag;
use gridlock_circuit::Column;
use gridlock_clearing::{Audit, Coins};
use gridlock_custody::{Purpose, SealingSeeds, SeedsRef};
use gridlock_protocol::{
    AuditSeeds, AuditShare, Digest, Escrow, MerklePath, MerkleTree, Publication, RunId, SealedAudit, Slice,
    StatementBundle, encode,
};
use gridlock_rules::run::{BlobRef, Outcome, Published, Roster};
use gridlock_sharing::{HeldSeeds, planes_of};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use self::index::{Index, Row};
use crate::{
    files::store::{OpenBlob, Pin, RunStore},
    links::Wanted,
    sealed::shares,
};

/// All that a result consists of. The log holds its hash.
#[derive(Serialize, Deserialize)]
pub struct ResultManifest {
    /// A [`Row`] for each firm, in order of tag.
    index: BlobRef,
    /// The [nodes](MerkleTree::nodes) of the tree over the slices.
    tree: BlobRef,
    /// The slices, end to end.
    pub slices: BlobRef,
    /// What the auditor gets, under a mask.
    pub audit: SealedAudit,
}

/// A result that the committee has sealed, on its way to the disk.
pub(crate) struct Sealed {
    pub slices: Vec<u8>,
    /// For each firm, what follows its statement in its slice.
    pub links: Vec<Vec<u8>>,
    pub audit: Vec<u8>,
    pub release_seeds: SealingSeeds,
    pub audit_seeds: SealingSeeds,
    pub coins: Coins,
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

pub(crate) fn release_seeds(publication: &Publication) -> SeedsRef {
    SeedsRef { purpose: Purpose::Release(publication.run), commitments: publication.release.clone() }
}

impl Sealed {
    /// Syncs it to the disk, and returns what to attest to.
    pub fn write(
        mut self,
        run: RunId,
        attempt: Digest,
        roster: &Roster,
        pin: &mut Pin<'_>,
    ) -> io::Result<Outcome> {
        self.attach_links(roster);
        let index = self.index(roster);
        let tree = MerkleTree::new(index.iter().map(|row| row.leaf).collect());
        for keys in [&self.release_seeds, &self.audit_seeds] {
            pin.write_seeds(&keys.public, &keys.seeds)?;
        }
        let manifest = ResultManifest {
            index: pin.write_blob(&index::encode(&index))?,
            tree: pin.write_blob(tree.nodes().map(|node| node.0).collect::<Vec<_>>().as_flattened())?,
            slices: pin.write_blob(&self.slices)?,
            audit: SealedAudit { commitments: self.audit_seeds.public.commitments, blob: self.audit },
        };
        let publication = Publication {
            run,
            cutoff: roster.cutoff,
            attempt: attempt.0,
            root: tree.root(),
            firms: index.len() as u32,
            release: self.release_seeds.public.commitments,
            audit: manifest.audit.digest(),
            seed: Digest(self.coins.seed),
            blocks: self.blocks,
            certified: self.certified,
        };
        let manifest = pin.write_blob(&encode(&manifest))?;
        Ok(Outcome {
            publication,
            manifest,
            archive: None,
            refresh: None,
            and_gates: self.and_gates,
            layers: self.layers,
        })
    }

    fn attach_links(&mut self, roster: &Roster) {
        if self.links.iter().all(Vec::is_empty) {
            return;
        }
        let mut rest = self.slices.as_slice();
        let statements =
            roster.job.firms.iter().filter_map(|firm| rest.split_off(..firm.shape.statement_bytes()));
        let slices: Vec<&[u8]> =
            statements.zip(&self.links).flat_map(|(sealed, links)| [sealed, links]).collect();
        self.slices = slices.concat();
    }

    fn index(&self, roster: &Roster) -> Vec<Row> {
        let mut rest = self.slices.as_slice();
        let mut pieces = Vec::with_capacity(roster.sources.len());
        for ((firm, sources), links) in roster.job.firms.iter().zip(&roster.sources).zip(&self.links) {
            let offset = (self.slices.len() - rest.len()) as u64;
            let slice;
            (slice, rest) = rest.split_at(firm.shape.statement_bytes() + links.len());
            pieces.push((firm.tag, sources.book, offset, slice));
        }
        let row = |(firm, book, offset, slice): (_, _, _, &[u8])| Row {
            firm,
            book,
            offset,
            bytes: slice.len() as u64,
            leaf: Slice::leaf(firm, book, slice),
        };
        pieces.into_par_iter().map(row).collect()
    }
}

impl ResultManifest {
    /// The dealing that masks the slices until `publication` is released.
    pub fn release_seeds(publication: &Publication) -> SeedsRef {
        release_seeds(publication)
    }

    /// The files that it refers to.
    pub fn files(&self, run: RunId) -> Vec<Wanted> {
        let blobs = [self.index, self.tree, self.slices].map(Wanted::Blob);
        [Wanted::Seeds(self.audit_seeds(run).into())].into_iter().chain(blobs).collect()
    }

    /// The dealing that masks the audit.
    pub fn audit_seeds(&self, run: RunId) -> SeedsRef {
        SeedsRef { purpose: Purpose::Audit(run), commitments: self.audit.commitments.clone() }
    }
}

/// A result's files. Nothing of them is kept in memory, so a question costs the same whichever runs were
/// asked for before it. Whatever is read is checked, and a file that fails is discarded.
pub(crate) struct OpenResult<'a> {
    root: Digest,
    index: Index<'a>,
    tree: OpenBlob<'a>,
    slices: OpenBlob<'a>,
}

impl<'a> OpenResult<'a> {
    pub fn open(store: &'a RunStore, outcome: &Outcome) -> io::Result<Self> {
        let manifest: ResultManifest = store.read_value(outcome.manifest)?;
        Ok(Self {
            root: outcome.publication.root,
            index: Index::new(store.open_pieces(manifest.index)?),
            tree: store.open_pieces(manifest.tree)?,
            slices: store.open_pieces(manifest.slices)?,
        })
    }

    /// For a reader of every firm's slice. It takes 8 bytes of memory a firm.
    pub fn open_for_all(store: &'a RunStore, outcome: &Outcome) -> io::Result<Self> {
        let mut result = Self::open(store, outcome)?;
        result.index.load_tags().map(|()| result)
    }

    /// All firms in the run, in order of tag.
    pub fn firms(&self) -> io::Result<Vec<FirmTag>> {
        (0..self.index.rows()).map(|place| Ok(self.index.checked_row(place)?.firm)).collect()
    }

    /// A firm's slice, unless the firm was not in the run.
    pub fn slice(&self, firm: FirmTag) -> io::Result<Option<Slice>> {
        self.index.find(firm)?.map(|(_, row)| self.read_slice(&row)).transpose()
    }

    /// The same, with its path to the root.
    pub fn slice_with_path(&self, firm: FirmTag) -> io::Result<Option<(Slice, MerklePath)>> {
        let Some((place, row)) = self.index.find(firm)? else { return Ok(None) };
        let node = |at: usize| self.tree.read_array((at * size_of::<Digest>()) as u64).map(Digest);
        let path = MerklePath::read(self.index.rows(), place, node)?;
        if path.root_from(row.leaf) != self.root {
            return Err(self.tree.discard());
        }
        Ok(Some((self.read_slice(&row)?, path)))
    }

    fn read_slice(&self, &Row { firm, book, offset, bytes, leaf }: &Row) -> io::Result<Slice> {
        let mut sealed = vec![0; bytes as usize];
        self.slices.read_at(offset, &mut sealed)?;
        if Slice::leaf(firm, book, &sealed) != leaf {
            return Err(self.slices.discard());
        }
        Ok(Slice { firm, book, sealed })
    }
}

/// A firm's statement, unless the firm was not in the run.
pub(crate) fn statement(
    store: &RunStore,
    published: &Published,
    firm: FirmTag,
) -> io::Result<Option<StatementBundle>> {
    let bundle = |(slice, path)| StatementBundle {
        certificate: published.certificate.clone(),
        release: published.release(),
        slice,
        path,
    };
    Ok(OpenResult::open(store, &published.outcome)?.slice_with_path(firm)?.map(bundle))
}

/// `escrow` has the audit's seeds if they have been refreshed.
pub(crate) fn audit_share(
    store: &RunStore,
    published: &Published,
    escrow: Option<Escrow>,
) -> io::Result<AuditShare> {
    let manifest: ResultManifest = store.read_value(published.outcome.manifest)?;
    let seeds = match escrow {
        Some(escrow) => AuditSeeds::InEscrow(escrow),
        None => {
            AuditSeeds::Held(store.seeds.for_auditor(published.outcome.publication.run, &manifest.audit)?)
        }
    };
    Ok(AuditShare { certificate: published.certificate.clone(), audit: manifest.audit, seeds })
}
