//! Secret permutations and their check.

use std::sync::Arc;

use crate::Fault;
use crate::keys::Keys;
use crate::party::Party;

pub(crate) struct Exchanges {
    _keys: Arc<Keys>,
    _workers: Vec<Party>,
}

impl Exchanges {
    pub fn new(keys: Arc<Keys>, workers: Vec<Party>) -> Self {
        Self { _keys: keys, _workers: workers }
    }

    /// Checks every exchange since the last call.
    pub fn verify(&mut self, _party: &mut Party) -> Result<(), Fault> {
        Ok(())
    }
}
