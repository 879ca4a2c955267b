//! A refresh: the committee seals under new seeds all that the old ones were still needed for.
//!
//! It takes no gate. Like a checkpoint, it opens only the sum of a secret and a fresh mask. `docs/refresh.md` says
//! what that protects.

use std::io;

use gridlock_circuit::Column;
use gridlock_custody::SealingSeeds;
use gridlock_mpc::{Fault, Member};
use gridlock_protocol::{Digest, Escrow, Refresh, RunId, Since, encode};
use gridlock_rules::run::{BlobRef, KeptBook, RunState};
use gridlock_sharing::{HeldSeeds, Planes, Seeds};
use rayon::prelude::*;

use crate::{
    files::store::{Pin, RunStore},
    sealed::{
        refresh::{self, ESCROW_BYTES, KeptBooks, Manifest, PART_BYTES, Parts, Record},
        results::ResultManifest,
        shares::{self, cut},
    },
};

/// This server's share of what is to be sealed again. It is made before the run, so that no committee waits for a disk.
pub(crate) struct Secrets {
    /// Each book's escrow and slots, and then each audit's seeds.
    share: Column,
    audits: Vec<RunId>,
}

/// A refresh that the committee has sealed, on its way to the disk.
pub(crate) struct Resealed<'a> {
    seeds: SealingSeeds,
    /// In the order of [`Secrets::share`].
    blob: Vec<u8>,
    /// The parts that [`own_seeds`](crate::sealed::own_seeds) has sealed under the same seeds. They are on the disk already.
    pub own_seeds: Option<(Parts, Pin<'a>)>,
    audits: Vec<RunId>,
}

/// The seeds of each of a run's books, and the links that lead to them from its firm's own.
#[derive(Default)]
pub(crate) struct BookSeeds {
    pub seeds: Vec<HeldSeeds>,
    pub links: Vec<Vec<u8>>,
}

fn lengths(books: &[KeptBook], audits: &[RunId]) -> impl Iterator<Item = usize> + Clone {
    books.iter().map(|book| ESCROW_BYTES + book.slot_bytes).chain(audits.iter().map(|_| Seeds::BYTES))
}

/// A share of zeros, which `fill` is given in pieces of these lengths.
fn filled<E>(
    lengths: impl Iterator<Item = usize> + Clone,
    fill: impl FnOnce(Vec<Planes<'_>>) -> Result<(), E>,
) -> Result<Column, E> {
    let mut column = shares::zeros(8 * lengths.clone().sum::<usize>());
    fill(shares::split(&mut column, lengths))?;
    Ok(column)
}

impl Secrets {
    pub fn share(
        store: &RunStore,
        state: &RunState,
        kept: &KeptBooks<'_>,
        books: &[KeptBook],
    ) -> io::Result<Self> {
        let last = state.last_refresh().map(|last| store.read_value::<Manifest>(last)).transpose()?;
        // The seeds of audits from before a restoration are gone.
        let is_in_escrow = |run| last.iter().flat_map(|last| &last.audits).any(|&(kept, _)| kept == run);
        let mut audits: Vec<RunId> = state.published().keys().copied().collect();
        audits.retain(|&run| Some(run) >= state.refreshed() || is_in_escrow(run));
        let own_seeds = last.and_then(|last| last.own_seeds.0).unwrap_or_default();
        if !own_seeds.iter().all(|&(_, part)| store.has_blob(part)) {
            return Err(io::Error::other("the last refresh is still being fetched"));
        }
        let share = filled(lengths(books, &audits), |mut pieces| {
            for (&run, planes) in audits.iter().zip(pieces.split_off(books.len())) {
                if let Some(Escrow { sealed, seeds }) = refresh::escrow_of_audit(store, state, run)? {
                    seeds.add_share(&Escrow::label(), &sealed, planes);
                } else {
                    let manifest: ResultManifest =
                        store.read_value(state.published()[&run].outcome.manifest)?;
                    store.seeds.read(&manifest.audit_seeds(run))?.add_share_of_seeds(planes);
                }
            }
            (books, pieces).into_par_iter().try_for_each(|(&KeptBook { key, slot_bytes, .. }, mut planes)| {
                let book =
                    if slot_bytes > 0 { kept.get(key.0, key.1) } else { kept.without_slots(key.0, key.1) }?;
                book.add_escrow(cut(&mut planes, ESCROW_BYTES));
                if slot_bytes > 0 { book.add_slots(planes) } else { Ok(()) }
            })
        })?;
        Ok(Self { share, audits })
    }

    /// Seals them under `seeds`, which must be fresh. Gives the run's books' next seeds too, linked to the `last`.
    pub fn seal<'a>(
        &self,
        member: &mut Member,
        seeds: SealingSeeds,
        attempt: Digest,
        books: &[KeptBook],
        last: &BookSeeds,
    ) -> Result<(Resealed<'a>, BookSeeds), Fault> {
        let of_books = books.par_iter().map(|book| Refresh::book_label(book.key.1));
        let labels = of_books.chain(self.audits.par_iter().map(|&run| Refresh::audit_label(run)));
        let masks = filled::<Fault>(lengths(books, &self.audits), |pieces| {
            let mask = |(label, planes)| seeds.seeds.derive(&label).add_mask(&Escrow::label(), 0, planes);
            labels.zip_eq(pieces).for_each(mask);
            Ok(())
        })?;
        let blob = member.seal(&self.share, masks)?;

        let in_the_run = books.par_iter().filter(|book| book.slot_bytes > 0);
        let next: Vec<_> =
            in_the_run.map(|book| seeds.seeds.derive(&Refresh::book_label(book.key.1))).collect();
        let (lengths, label) = (next.iter().map(|_| Seeds::BYTES), Refresh::link_label(&attempt.0));
        let share = filled::<Fault>(lengths.clone(), |pieces| {
            next.par_iter().zip_eq(pieces).for_each(|(next, planes)| next.add_share_of_seeds(planes));
            Ok(())
        })?;
        let masks = filled::<Fault>(lengths, |pieces| {
            last.seeds.par_iter().zip_eq(pieces).for_each(|(last, planes)| last.add_mask(&label, 0, planes));
            Ok(())
        })?;
        let sealed = member.seal(&share, masks)?;
        let link = |(earlier, sealed): (&Vec<u8>, &[u8])| [earlier, &attempt.0[..], sealed].concat();
        let links = last.links.iter().zip(sealed.chunks(Seeds::BYTES)).map(link).collect();
        let resealed = Resealed { seeds, blob, own_seeds: None, audits: self.audits.clone() };
        Ok((resealed, BookSeeds { seeds: next, links }))
    }
}

impl Resealed<'_> {
    /// Syncs it to the disk, and gives its manifest. `links` are those of the run's books.
    pub fn write(self, books: &[KeptBook], links: &[Vec<u8>], pin: &mut Pin<'_>) -> io::Result<BlobRef> {
        pin.write_seeds(&self.seeds.public, &self.seeds.seeds)?;
        let (mut rest, mut links) = (&self.blob[..], links.iter());
        let (mut parts, mut records, mut bytes) = (Vec::new(), Vec::new(), 0);
        for (place, book) in books.iter().enumerate() {
            let sealed;
            (sealed, rest) = rest.split_at(ESCROW_BYTES + book.slot_bytes);
            let links = if book.slot_bytes > 0 { links.next().cloned() } else { None }.unwrap_or_default();
            bytes += size_of::<Record>() + sealed.len() + links.len();
            records.push(Record { book: book.key.1, sealed: sealed.into(), links });
            if books.get(place + 1).is_none_or(|next| bytes + next.slot_bytes > PART_BYTES) {
                parts.push((book.key, pin.write_blob(&encode(&std::mem::take(&mut records)))?));
                bytes = 0;
            }
        }
        let audits = self.audits.into_iter().zip(rest.chunks(Seeds::BYTES).map(Vec::from)).collect();
        let own_seeds = Since(self.own_seeds.as_ref().map(|(parts, _)| parts.clone()));
        own_seeds.0.iter().flatten().for_each(|(_, part)| pin.hold(part.digest));
        pin.write_blob(&encode(&Manifest { seeds: self.seeds.public, parts, audits, own_seeds }))
    }
}
