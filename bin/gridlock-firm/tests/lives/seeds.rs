//! Which lives a long run plays.

/// From `SEEDS=first..end`.
pub fn from_the_environment() -> std::ops::Range<u64> {
    let seeds = std::env::var("SEEDS").expect("set SEEDS=first..end");
    let (first, end) = seeds.split_once("..").expect("set SEEDS=first..end");
    first.parse().unwrap()..end.parse().unwrap()
}
