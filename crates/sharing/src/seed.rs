//! Seeds, what they are used for, and the public commitments that pin them down.

use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::prg::Prg;
use crate::server::Pair;

/// 256 secret bits. It is zeroed when dropped, has no `Debug`, and is encoded only in the forms of
/// [`outgoing`](crate::outgoing).
#[derive(Clone, Deserialize)]
pub struct Seed(pub(crate) [u8; 32]);

/// Fresh bytes from the operating system, for a nonce or a contribution to a key.
///
/// # Panics
/// As [`Seed::random`] does.
pub fn random_bytes() -> [u8; 32] {
    Seed::random().0
}

impl Seed {
    /// A fresh seed from the operating system.
    ///
    /// # Panics
    /// If the operating system has no randomness to give, since nothing safe can be done then.
    pub fn random() -> Self {
        let mut seed = Self([0; 32]);
        gridlock_platform::fill_random(&mut seed.0);
        seed
    }

    /// Wraps bytes that are already secret and uniform.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Whether it is what stands in the place of an erased one.
    pub fn is_zero(&self) -> bool {
        self.0 == [0; 32]
    }

    /// Feeds the seed to a hash, which does not give it back.
    pub fn hash_into(&self, hasher: &mut blake3::Hasher) {
        hasher.update(&self.0);
    }

    /// The keystream whose key is the seed itself. It is for a seed that was derived for this use alone.
    pub fn unlabelled_prg(&self) -> Prg {
        Prg::new(&self.0)
    }

    /// An independent seed for each label.
    pub fn derive(&self, label: &Label) -> Self {
        self.hash(b'd', label)
    }

    /// An independent keystream for each label.
    pub fn prg(&self, label: &Label) -> Prg {
        Prg::new(&self.hash(b'p', label).0)
    }

    /// Commits to this as the seed that `pair` lacks, of the `object` that belongs to `owner`.
    /// The context stops anyone from passing off another's commitment as their own.
    pub fn commit(&self, owner: &[u8], object: &[u8], pair: Pair) -> Commitment {
        let label = Label::new("seed commitment", &[owner, object, &[pair.into()], &self.0]);
        Commitment(label.0)
    }

    fn hash(&self, purpose: u8, label: &Label) -> Self {
        let mut input = [purpose; 33];
        input[1..].copy_from_slice(&label.0);
        Self(blake3::keyed_hash(&self.0, &input).into())
    }
}

impl Drop for Seed {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

/// Names one use of a seed. Two different secrets must never be sealed under the same seeds and label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label([u8; 32]);

impl Label {
    /// `purpose` is a constant such as `"book"`, and `context` tells its uses apart.
    pub fn new(purpose: &str, context: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"gridlock label v1");
        for part in [purpose.as_bytes()].iter().chain(context) {
            hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
        }
        Self(hasher.finalize().into())
    }
}

/// A public hash that fixes one seed, so that it can be fetched from a single untrusted holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commitment(pub [u8; 32]);

/// The commitments to all 21 seeds of one object, in the order of [`Pair::all`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commitments(pub [Commitment; Pair::COUNT]);

impl Commitments {
    /// The commitment to the seed that `pair` lacks.
    pub fn get(&self, pair: Pair) -> Commitment {
        self.0[pair.index()]
    }

    /// Whether `seed` is the one committed to for `pair`.
    pub fn admits(&self, owner: &[u8], object: &[u8], pair: Pair, seed: &Seed) -> bool {
        seed.commit(owner, object, pair) == self.get(pair)
    }
}
