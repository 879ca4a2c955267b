//! What some servers can do with all that they ever had.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use gridlock_rules::run::Servers;
use gridlock_sharing::Pair;

use crate::economy::SLOTS;
use crate::world::{Sealed, World, mark};

/// In standard deviations. By Hoeffding's bound, one count in 4·10¹³ gets this far by chance.
pub const PROOF: f64 = 8.0;

/// What should never be found.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// It has every seed of this.
    Readable(String),
    /// What it cannot take off this is a mask that is on something else too.
    MaskUsedTwice(String),
    /// What it cannot take off this leaves it looking other than random.
    Biased(String),
}

/// One world, as a coalition sees it.
pub struct View<'a> {
    world: &'a World,
    coalition: Servers,
}

impl<'a> View<'a> {
    pub fn new(world: &'a World, coalition: Servers) -> Self {
        Self { world, coalition }
    }

    pub fn findings(&self) -> BTreeSet<Finding> {
        let (mut findings, mut blocks) = (BTreeSet::new(), HashSet::new());
        for sealed in &self.world.sealed {
            let (name, bytes) = (sealed.name.clone(), sealed.blob.len());
            let hidden_mask = unmask(sealed, vec![0; bytes], |seed| !self.has(seed));
            let ones: u32 = self.residue(sealed).iter().map(|byte| byte.count_ones()).sum();
            if hidden_mask.iter().all(|&byte| byte == 0) {
                findings.insert(Finding::Readable(name));
            } else if !hidden_mask.chunks_exact(16).all(|block| blocks.insert(block.to_vec())) {
                findings.insert(Finding::MaskUsedTwice(name));
            } else if score(ones, 8 * bytes as u32).abs() > PROOF {
                findings.insert(Finding::Biased(name));
            }
        }
        findings
    }

    /// A blob, with every mask taken off whose seed the coalition ever had.
    pub fn residue(&self, sealed: &Sealed) -> Vec<u8> {
        unmask(sealed, sealed.blob.clone(), |seed| self.has(seed))
    }

    fn has(&self, seed: &[u8; 32]) -> bool {
        self.world.holders(mark(seed)).iter().any(|holder| self.coalition.contains(holder))
    }

    /// The residues and the openings, under names that are the same in every world. With each comes how
    /// many of its bits may count as independent: the outcomes of comparing all pairs of n rows stray
    /// as far as n tosses of a coin would, by the variance of Kendall's tau, and a permutation's less.
    fn exhibits(&self) -> BTreeMap<String, (Vec<u8>, u32)> {
        let mut exhibits = BTreeMap::new();
        for sealed in &self.world.sealed {
            exhibits.entry(sealed.name.clone()).or_insert_with(|| (self.residue(sealed), u32::MAX));
        }
        for member in self.coalition.iter() {
            let memberships = self.world.memberships[member.index()].iter().rev().enumerate();
            for (age, membership) in memberships {
                for (place, words) in membership.opened.iter().enumerate() {
                    let bytes = words.iter().flat_map(|word| word.to_le_bytes()).collect();
                    exhibits.insert(
                        format!("opening {place} to {member}, {age} memberships ago"),
                        (bytes, SLOTS as u32),
                    );
                }
            }
        }
        exhibits
    }
}

fn unmask(sealed: &Sealed, mut bytes: Vec<u8>, takes: impl Fn(&[u8; 32]) -> bool) -> Vec<u8> {
    for (label, seeds) in &sealed.masks {
        for pair in Pair::all().filter(|&pair| takes(seeds.expose(pair))) {
            seeds.get(pair).prg(label).mask_bytes(&mut bytes);
        }
    }
    bytes
}

fn score(heads: u32, tosses: u32) -> f64 {
    (2.0 * f64::from(heads) - f64::from(tosses)) / f64::from(tosses.max(1)).sqrt()
}

/// Guesses which of two reference worlds a third is like, from each exhibit that all three have.
///
/// Wherever the references differ, it counts with which of them the third agrees. If the view hides
/// the economy, each position is the toss of a coin. A score is positive if it points to the first.
pub fn clues(coalition: Servers, worlds: [&World; 3]) -> BTreeMap<String, f64> {
    let [first, second, third] = worlds.map(|world| View::new(world, coalition).exhibits());
    let clue = |(name, (first, independent)): (String, (Vec<u8>, u32))| {
        let (second, third) = (&second.get(&name)?.0, &third.get(&name)?.0);
        let (mut differing, mut like_first) = (0, 0);
        for ((first, second), third) in first.iter().zip(second).zip(third) {
            differing += (first ^ second).count_ones();
            like_first += ((first ^ second) & (third ^ second)).count_ones();
        }
        let discount = (f64::from(independent) / f64::from(differing.max(1))).min(1.0).sqrt();
        (first.len() == second.len() && first.len() == third.len())
            .then(|| (name, score(like_first, differing) * discount))
    };
    first.into_iter().filter_map(clue).collect()
}
