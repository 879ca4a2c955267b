//! Who is on the committee, and the constants of GF(8) that follow from it.

use std::fmt;
use std::ops::Range;

use gridlock_circuit::Column;
use gridlock_kernels::planes::{self, Matrix};
use gridlock_sharing::{Gf8, Pair, Prg, ServerId};

use crate::{Fault, PLANES};

/// Five of the seven servers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Committee {
    members: [ServerId; Self::SIZE],
    standing_by: Pair,
}

impl Committee {
    /// The number of members.
    pub const SIZE: usize = 5;

    /// Everyone but these two.
    pub fn without(standing_by: Pair) -> Self {
        let mut members = standing_by.holders();
        Self { members: std::array::from_fn(|_| members.next().expect("seven less two")), standing_by }
    }

    /// All 21 committees.
    pub fn all() -> impl Iterator<Item = Self> {
        Pair::all().map(Self::without)
    }

    /// The members, in order.
    pub fn members(&self) -> [ServerId; Self::SIZE] {
        self.members
    }

    /// The two servers that are not members.
    pub fn standing_by(&self) -> Pair {
        self.standing_by
    }
}

impl fmt::Display for Committee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.members.map(ServerId::get))
    }
}

/// A member's place at the table, from 0 to 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PartyIndex(u8);

impl PartyIndex {
    pub const ALL: [Self; Committee::SIZE] = [Self(0), Self(1), Self(2), Self(3), Self(4)];

    pub fn index(self) -> usize {
        self.0.into()
    }

    /// The party index `steps` places further, modulo five.
    pub fn after(self, steps: usize) -> Self {
        Self::ALL[(self.index() + steps) % Committee::SIZE]
    }

    /// The other four, starting with the next, so that not everybody turns to the same one first.
    pub fn others(self) -> impl Iterator<Item = Self> {
        (1..Committee::SIZE).map(move |steps| self.after(steps))
    }
}

/// Three parties. Whichever two members are corrupt, one trio is all honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Trio(u8);

impl Trio {
    pub const COUNT: usize = 10;
    const SETS: [u8; Self::COUNT] =
        [0b00111, 0b01011, 0b01101, 0b01110, 0b10011, 0b10101, 0b10110, 0b11001, 0b11010, 0b11100];

    pub fn new(party_indices: [PartyIndex; 3]) -> Self {
        let trio = Self(party_indices.iter().fold(0, |set, party_index| set | 1 << party_index.0));
        assert_eq!(trio.0.count_ones(), 3, "a seat was named twice");
        trio
    }

    pub fn all() -> impl Iterator<Item = Self> {
        Self::SETS.into_iter().map(Self)
    }

    /// Its place in [`Trio::all`].
    pub fn index(self) -> usize {
        Self::SETS.iter().filter(|&&set| set < self.0).count()
    }

    pub fn contains(self, party_index: PartyIndex) -> bool {
        self.0 >> party_index.0 & 1 == 1
    }

    /// Its party indices, in order.
    pub fn party_indices(self) -> impl Iterator<Item = PartyIndex> {
        PartyIndex::ALL.into_iter().filter(move |&party_index| self.contains(party_index))
    }
}

/// A committee as one of its members sees it.
#[derive(Clone, Copy)]
pub(crate) struct LagrangeConstants {
    committee: Committee,
    me: PartyIndex,
    weights: [Gf8; Trio::COUNT],
    lagrange: Gf8,
}

impl LagrangeConstants {
    pub fn new(committee: Committee, server: ServerId) -> Result<Self, Fault> {
        let party_index =
            PartyIndex::ALL.into_iter().find(|party_index| committee.members[party_index.index()] == server);
        let me = party_index.ok_or(Fault::NotAMember(server))?;
        let point = |party_index: PartyIndex| committee.members[party_index.index()].point();
        let mut weights = [Gf8::ZERO; Trio::COUNT];
        for (weight, trio) in weights.iter_mut().zip(Trio::all()) {
            let non_receivers =
                PartyIndex::ALL.into_iter().filter(|&party_index| !trio.contains(party_index));
            *weight = Gf8::lagrange(Gf8::ZERO, non_receivers.map(point), point(me));
        }
        let lagrange = Gf8::lagrange(point(me), me.others().map(point), Gf8::ZERO);
        Ok(Self { committee, me, weights, lagrange })
    }

    pub fn committee(&self) -> Committee {
        self.committee
    }

    pub fn me(&self) -> PartyIndex {
        self.me
    }

    pub fn server(&self, party_index: PartyIndex) -> ServerId {
        self.committee.members[party_index.index()]
    }

    /// My share of 1 on the polynomial that is zero outside `trio`. Bits that only the trio knows
    /// become a sharing when each member multiplies them by its weight.
    pub fn weight(&self, trio: Trio) -> Gf8 {
        self.weights[trio.index()]
    }

    /// What `party_index`'s share counts for, when the shares of `trio` are interpolated at `at`.
    pub fn lagrange(&self, trio: Trio, party_index: PartyIndex, at: Gf8) -> Gf8 {
        let others = trio.party_indices().filter(|&other| other != party_index);
        Gf8::lagrange(self.server(party_index).point(), others.map(|other| self.server(other).point()), at)
    }

    /// What my share counts for, when all five are interpolated at zero.
    pub fn among_all(&self) -> Gf8 {
        self.lagrange
    }

    /// The matrix `B` with `xᵀ·B·y = φ(λ·x·y)`, where λ is my Lagrange coefficient among all five
    /// and φ takes plane 0. For shares `x` and `y` that is my XOR share of the product.
    pub fn product_form(&self) -> Matrix {
        Gf8::BASIS.map(|x| row(|y| (self.lagrange * x * y).bit(0)))
    }

    /// Adds my part of a five-party XOR sharing of `shares` to `target`.
    pub fn add_xor_share(&self, target: &mut [u64], shares: [&[u64]; PLANES]) {
        add_plane(target, 0, self.lagrange, shares);
    }
}

/// The three planes of a share.
pub(crate) fn planes(column: &Column) -> [&[u64]; PLANES] {
    assert_eq!(column.planes(), PLANES);
    [0, 1, 2].map(|plane| column.plane(plane))
}

/// The three planes of a share.
pub(crate) fn planes_mut(column: &mut Column) -> [&mut [u64]; PLANES] {
    let words = column.plane_words();
    column.words_mut().get_disjoint_mut([0, 1, 2].map(|m| m * words..(m + 1) * words)).expect("three planes")
}

/// Adds `weight · bits` to a share, from word `start` on.
pub(crate) fn add_weighted(shares: &mut [&mut [u64]; PLANES], start: usize, weight: Gf8, bits: &[u64]) {
    for plane in (0..PLANES).filter(|&plane| weight.bit(plane)) {
        planes::xor(&mut shares[plane][start..], bits);
    }
}

/// Adds `weight` times the next keystream to some words of a share.
pub(crate) fn add_keystream(
    shares: &mut [&mut [u64]; PLANES],
    words: Range<usize>,
    weight: Gf8,
    prg: &mut Prg,
) {
    let planes = shares.iter_mut().enumerate().filter(|&(plane, _)| weight.bit(plane));
    prg.mask_each(words.len(), planes.map(|(_, plane)| &mut plane[words.clone()]));
}

/// Adds one plane of `factor · shares` to `target`.
pub(crate) fn add_plane(target: &mut [u64], plane: usize, factor: Gf8, shares: [&[u64]; PLANES]) {
    for source in (0..PLANES).filter(|&source| (factor * Gf8::BASIS[source]).bit(plane)) {
        planes::xor(target, shares[source]);
    }
}

fn row(entry: impl Fn(Gf8) -> bool) -> u8 {
    (0..PLANES).fold(0, |row, m| row | u8::from(entry(Gf8::BASIS[m])) << m)
}
