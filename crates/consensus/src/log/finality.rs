//! The proof that a block is final.

use bytes::Bytes;

use super::messages::BlockId;

/// A final block, and the five votes that prove it.
#[derive(Clone)]
pub struct Finality {
    /// The block.
    pub block: BlockId,
    /// The votes, as the library encodes them. There are none for the first block of an epoch.
    pub certificate: Bytes,
}

impl Finality {
    /// Before the first final block, that is view 0.
    pub(super) fn view(newest: &Option<Self>) -> u64 {
        newest.as_ref().map_or(0, |finality| finality.block.view)
    }
}
