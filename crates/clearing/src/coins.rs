//! Opening the seed of the solver's coins.

use gridlock_circuit::{Abort, Backend, Coins, Column, Leak, Opener};

/// Makes a shared seed of 256 bits public, for [`Job::coins`](crate::Job::coins).
///
/// The seed must be pseudo-random whatever the books hold, and must be the same in every attempt at a run.
pub fn open_coins(backend: &mut dyn Backend, seed: &Column) -> Result<Coins, Abort> {
    let seed = Opener::new(backend)?.open_column(seed, Leak::CoinSeed)?.to_bytes();
    Ok(Coins { seed: seed.try_into().expect("a seed has 256 bits") })
}
