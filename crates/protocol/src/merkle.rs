//! Merkle trees, so that one signature can cover many receipts or many statements.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// A tree over hashes that were each made by [`Digest::of`]. Inner nodes are hashed under a key, so
/// none can pose as a leaf. An odd node moves up a level unchanged.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

/// The way from a leaf to the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MerklePath {
    /// Bit `i` is set where sibling `i` stands on the left.
    lefts: u32,
    siblings: Vec<Digest>,
}

fn parent(left: Digest, right: Digest) -> Digest {
    Digest(blake3::keyed_hash(b"gridlock v1 inner node of a tree", [left.0, right.0].as_flattened()).into())
}

impl MerkleTree {
    /// Builds the tree. There may be no leaves.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(parent)).collect());
        }
        Self { levels }
    }

    /// The root. That of an empty tree is zero, to which no path leads.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Digest([0; 32]))
    }

    /// All nodes, level by level from the leaves up.
    pub fn nodes(&self) -> impl Iterator<Item = Digest> {
        self.levels.iter().flatten().copied()
    }

    /// The path from the leaf at `index`.
    pub fn path(&self, index: usize) -> MerklePath {
        let mut path = MerklePath::default();
        for (height, level) in self.levels.iter().enumerate() {
            let at = index >> height;
            if let Some(&sibling) = level.get(at ^ 1) {
                path.push(at, sibling);
            }
        }
        path
    }
}

impl MerklePath {
    /// The path from the leaf at `index` in a stored tree of so many `leaves`. `node` reads the one at a
    /// place in [`MerkleTree::nodes`], and is called once a level at most.
    pub fn read<E>(
        leaves: usize,
        index: usize,
        mut node: impl FnMut(usize) -> Result<Digest, E>,
    ) -> Result<Self, E> {
        let mut path = Self::default();
        let (mut level_start, mut width, mut at) = (0, leaves, index);
        while width > 1 {
            if at ^ 1 < width {
                path.push(at, node(level_start + (at ^ 1))?);
            }
            level_start += width;
            width = width.div_ceil(2);
            at /= 2;
        }
        Ok(path)
    }

    /// Adds the sibling of the node that is `at` this place in its level.
    fn push(&mut self, at: usize, sibling: Digest) {
        self.lefts |= (at as u32 & 1) << self.siblings.len();
        self.siblings.push(sibling);
    }

    /// The root that this path reaches from `leaf`.
    pub fn root_from(&self, leaf: Digest) -> Digest {
        (0..u32::BITS).zip(&self.siblings).fold(leaf, |node, (i, &sibling)| {
            if self.lefts >> i & 1 == 1 { parent(sibling, node) } else { parent(node, sibling) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_path_leads_to_the_root_from_its_own_leaf_only() {
        for count in 0..20_usize {
            let leaves: Vec<_> = (0..count).map(|i| Digest::of("leaf", &i)).collect();
            let tree = MerkleTree::new(leaves.clone());
            let nodes: Vec<_> = tree.nodes().collect();
            for i in 0..count {
                assert_eq!(
                    MerklePath::read(count, i, |at| nodes.get(at).copied().ok_or(())),
                    Ok(tree.path(i))
                );
                for (j, &leaf) in leaves.iter().enumerate() {
                    assert_eq!(tree.path(i).root_from(leaf) == tree.root(), i == j);
                }
            }
        }
    }
}
