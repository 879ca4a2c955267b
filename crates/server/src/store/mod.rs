//! A server's disk, as an ordered map with durable, atomic writes.

mod by_size;
mod compaction;
mod journal;
mod on_fjall;
mod read_only;
mod reclaim;
mod values;
mod verify;

pub use gridlock_platform::disk::{Batch, Failure, Store, StoreError};

pub use self::by_size::BySize;
pub use self::on_fjall::FjallStore;
pub use self::read_only::ReadOnlyStore;

fn failed(error: impl ToString) -> StoreError {
    StoreError::Failed(error.to_string())
}

fn random_id() -> [u8; 16] {
    let mut id = [0; 16];
    getrandom::fill(&mut id).expect("the operating system provides randomness");
    id
}
