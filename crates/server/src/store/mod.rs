//! A server's disk, as an ordered map with durable, atomic writes.

mod by_size;
mod on_fjall;

pub use gridlock_consensus::store::{Batch, Failure, Store, StoreError};

pub use self::by_size::BySize;
pub use self::on_fjall::FjallStore;
