//! Sealing with all 21 seeds, and deriving a share from 15.

use std::ops::Range;

use serde::Deserialize;

use crate::prg::{STRIDE_BYTES, xor};
use crate::seed::{Commitments, Label, Seed};
use crate::server::{Pair, ServerId};

/// The same range of bytes in each of the three planes of a share.
pub type Planes<'a> = [&'a mut [u8]; 3];

/// Views a range of `bytes` in each of three planes that are laid end to end in `words`.
pub fn planes_of(words: &mut [u64], bytes: Range<usize>) -> Planes<'_> {
    assert_eq!(words.len() % 3, 0);
    let all: &mut [u8] = bytemuck::cast_slice_mut(words);
    let (first, rest) = all.split_at_mut(all.len() / 3);
    let (second, third) = rest.split_at_mut(first.len());
    [first, second, third].map(|plane| &mut plane[bytes.clone()])
}

/// All 21 seeds of one object. Whoever has them can read it.
#[derive(Clone, Deserialize)]
pub struct Seeds(pub(crate) [Seed; Pair::COUNT]);

impl Seeds {
    /// The length of all 21, end to end.
    pub const BYTES: usize = 32 * Pair::COUNT;

    /// The seeds whose bytes [`HeldSeeds::add_share_of_seeds`] shares.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        Self(std::array::from_fn(|pair| Seed(bytes.as_chunks().0[pair])))
    }

    /// Fresh seeds from the operating system.
    pub fn deal() -> Self {
        Self::derive(&Seed::random(), &Label::new("dealt seeds", &[]))
    }

    /// Seeds that the owner of `master` can make again from `label`, with nothing else stored.
    pub fn derive(master: &Seed, label: &Label) -> Self {
        let root = master.derive(label);
        Self(std::array::from_fn(|pair| root.derive(&Label::new("seed of a pair", &[&[pair as u8]]))))
    }

    /// Collects a seed for every pair, unless one is missing.
    pub fn collect(seed_of: impl FnMut(Pair) -> Option<Seed>) -> Option<Self> {
        collect(Pair::all(), seed_of).map(Self)
    }

    /// The seed that `pair` lacks.
    pub fn get(&self, pair: Pair) -> &Seed {
        &self.0[pair.index()]
    }

    /// The public commitments to these as the seeds of `owner`'s `object`.
    pub fn commit(&self, owner: &[u8], object: &[u8]) -> Commitments {
        let pairs: Vec<Pair> = Pair::all().collect();
        Commitments(std::array::from_fn(|i| self.0[i].commit(owner, object, pairs[i])))
    }

    /// The 15 that `server` is given.
    pub fn held_by(&self, server: ServerId) -> HeldSeeds {
        HeldSeeds::collect(server, |pair| Some(self.get(pair).clone())).expect("all 21 are here")
    }

    /// Turns a secret into its public blob.
    pub fn seal(&self, label: &Label, secret: &mut [u8]) {
        self.0.iter().for_each(|seed| seed.prg(label).mask_bytes(secret));
    }

    /// Turns a blob back into its secret.
    pub fn unseal(&self, label: &Label, blob: &mut [u8]) {
        self.seal(label, blob);
    }
}

/// The 15 seeds of one object that one server holds.
#[derive(Clone, Deserialize)]
pub struct HeldSeeds {
    pub(crate) server: ServerId,
    pub(crate) seeds: [Seed; Self::COUNT],
}

impl HeldSeeds {
    /// How many seeds a server holds.
    pub const COUNT: usize = 15;

    /// Collects the seeds that `server` should hold, unless one is missing.
    pub fn collect(server: ServerId, seed_of: impl FnMut(Pair) -> Option<Seed>) -> Option<Self> {
        Some(Self { server, seeds: collect(server.held_pairs(), seed_of)? })
    }

    /// What stands in the place of seeds that a refresh has erased. Written over them, it destroys them.
    pub fn erased(server: ServerId) -> Self {
        Self { server, seeds: std::array::from_fn(|_| Seed([0; 32])) }
    }

    /// Whether these are [`Self::erased`].
    pub fn is_erased(&self) -> bool {
        self.seeds.iter().all(Seed::is_zero)
    }

    /// An independent set for each label. Each pair's seed comes from that pair's alone, so all its holders
    /// derive the same, and nobody else can.
    pub fn derive(&self, label: &Label) -> Self {
        Self { server: self.server, seeds: self.seeds.each_ref().map(|seed| seed.derive(label)) }
    }

    /// XORs this server's share of all 21 seeds themselves into `planes`, each [`Seeds::BYTES`] long. A pair's
    /// seed is known outside the pair, so it is shared as its keystream is, by the polynomial that vanishes on it.
    pub fn add_share_of_seeds(&self, mut planes: Planes<'_>) {
        assert!(planes.iter().all(|plane| plane.len() == Seeds::BYTES));
        for (pair, seed) in self.iter() {
            let weight = pair.weight(self.server);
            for (_, plane) in planes.iter_mut().enumerate().filter(|&(m, _)| weight.bit(m)) {
                xor(&mut plane[32 * pair.index()..][..32], &seed.0);
            }
        }
    }

    /// Whose they are. Check this on seeds that came from outside.
    pub fn server(&self) -> ServerId {
        self.server
    }

    /// Each seed, with the pair that lacks it.
    pub fn iter(&self) -> impl Iterator<Item = (Pair, &Seed)> {
        self.server.held_pairs().zip(&self.seeds)
    }

    /// The seed that `pair` lacks, unless this server is in it.
    pub fn get(&self, pair: Pair) -> Option<&Seed> {
        self.iter().find_map(|(held, seed)| (held == pair).then_some(seed))
    }

    /// Whether all 15 are the ones committed to. If so, this server's share is consistent with
    /// that of every other server that made the same check, whatever the dealer intended.
    pub fn matches(&self, owner: &[u8], object: &[u8], commitments: &Commitments) -> bool {
        self.iter().all(|(pair, seed)| commitments.admits(owner, object, pair, seed))
    }

    /// XORs this server's share of the secret sealed in `blob` into `planes`, each as long as it.
    pub fn add_share(&self, label: &Label, blob: &[u8], planes: Planes<'_>) {
        self.add_share_at(label, 0, blob, planes);
    }

    /// The same for the part of a longer blob that starts `offset` bytes in, so that threads can
    /// divide a large one.
    pub fn add_share_at(&self, label: &Label, offset: u64, part: &[u8], planes: Planes<'_>) {
        assert_eq!(planes[0].len(), part.len());
        xor(planes[0], part);
        self.add_mask(label, offset, planes);
    }

    /// XORs this server's share of the mask, from `offset` bytes in, into `planes`. A committee
    /// seals a secret by adding such shares to its own and opening the sum.
    pub fn add_mask(&self, label: &Label, offset: u64, mut planes: Planes<'_>) {
        /// Small enough that three planes stay in the L2 cache while 15 keystreams pass over them.
        const SPAN_BYTES: usize = 64 << 10;

        let len = planes[0].len();
        assert!(planes.iter().all(|plane| plane.len() == len));
        for start in (0..len).step_by(SPAN_BYTES) {
            for (pair, seed) in self.iter() {
                let weight = pair.weight(self.server);
                keystream(seed, label, offset + start as u64, SPAN_BYTES.min(len - start), |range, pad| {
                    for (_, plane) in planes.iter_mut().enumerate().filter(|&(m, _)| weight.bit(m)) {
                        xor(&mut plane[start..][range.clone()], pad);
                    }
                });
            }
        }
    }
}

fn collect<const N: usize>(
    pairs: impl Iterator<Item = Pair>,
    seed_of: impl FnMut(Pair) -> Option<Seed>,
) -> Option<[Seed; N]> {
    let mut found = pairs.map(seed_of);
    let seeds: [Option<Seed>; N] = std::array::from_fn(|_| found.next().flatten());
    seeds.iter().all(Option::is_some).then(|| seeds.map(|seed| seed.expect("checked just now")))
}

/// Hands `len` bytes of keystream, from `offset` on, to `apply`, in pieces with their positions.
fn keystream(
    seed: &Seed,
    label: &Label,
    offset: u64,
    len: usize,
    mut apply: impl FnMut(Range<usize>, &[u8]),
) {
    let mut prg = seed.prg(label);
    prg.skip_blocks(offset / 16);
    let (mut skip, mut done) = ((offset % 16) as usize, 0);
    let mut pad = [0; STRIDE_BYTES];
    while done < len {
        let take = (len - done).min(STRIDE_BYTES - skip);
        prg.fill_bytes(&mut pad[..(skip + take).next_multiple_of(16)]);
        apply(done..done + take, &pad[skip..skip + take]);
        (skip, done) = (0, done + take);
    }
}
