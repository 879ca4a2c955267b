//! Drawing a uniform permutation of millions of rows.

use gridlock_circuit::{Fabric, ShardLost};
use gridlock_sharing::{Label, Prg, Seed};
use rayon::prelude::*;

use super::matrix::CHUNK_ROWS;

/// The destination of each row under a uniform permutation that `seed` determines.
///
/// Rows fall into random buckets, and each bucket is shuffled on its own (Rao 1961; Sandelius
/// 1962). That is exactly uniform, and unlike one long Fisher-Yates it is parallel and in cache.
pub fn draw(seed: &Seed, rows: usize) -> Vec<u32> {
    let stream = |purpose, index: usize| seed.prg(&Label::new(purpose, &[&(index as u64).to_le_bytes()]));
    let bucket_count = rows.div_ceil(CHUNK_ROWS).next_power_of_two().min(256);
    let mut buckets = vec![0_u8; rows];
    let counts: Vec<[u32; 256]> = (buckets.par_chunks_mut(CHUNK_ROWS).enumerate())
        .map(|(chunk, buckets)| {
            stream("buckets", chunk).fill_bytes(buckets);
            let mut counts = [0; 256];
            for bucket in buckets {
                *bucket &= (bucket_count - 1) as u8;
                counts[usize::from(*bucket)] += 1;
            }
            counts
        })
        .collect();

    // A bucket owns a range of destinations, and each chunk is dealt a stretch of that range.
    let mut dealt = vec![0_u32; rows];
    let mut cursors = vec![[0; 256]; counts.len()];
    let (mut ranges, mut rest, mut end) = (Vec::new(), &mut dealt[..], 0);
    for bucket in 0..bucket_count {
        let start = end;
        for (cursors, counts) in cursors.iter_mut().zip(&counts) {
            cursors[bucket] = end;
            end += counts[bucket];
        }
        let range;
        (range, rest) = rest.split_at_mut((end - start) as usize);
        ranges.push((start, range));
    }
    ranges.into_par_iter().enumerate().for_each(|(bucket, (start, range))| {
        let mut dice = Dice { prg: stream("order", bucket), rolls: Vec::new() };
        for at in 0..range.len() {
            range[at] = start + at as u32;
            range.swap(at, dice.below(at as u32 + 1) as usize);
        }
    });

    let mut destinations = vec![0; rows];
    (destinations.par_chunks_mut(CHUNK_ROWS), buckets.par_chunks(CHUNK_ROWS), cursors)
        .into_par_iter()
        .for_each(|(destinations, buckets, mut cursors)| {
            for (destination, &bucket) in destinations.iter_mut().zip(buckets) {
                *destination = dealt[next(&mut cursors[usize::from(bucket)])];
            }
        });
    destinations
}

/// Whether every row is the destination of exactly one.
pub fn is_permutation(destinations: &[u32]) -> bool {
    let mut taken = vec![0_u64; destinations.len().div_ceil(64)];
    destinations.iter().all(|&row| {
        let (word, bit) = (row as usize / 64, 1 << (row % 64));
        (row as usize) < destinations.len() && {
            taken[word] ^= bit;
            taken[word] & bit != 0
        }
    })
}

/// Moves word `i` of each vector to `destinations[i]`, which are public. Each shard has its even part of the vectors.
pub fn move_words(fabric: &Fabric, vectors: &mut [Vec<u64>], destinations: &[u32]) -> Result<(), ShardLost> {
    let cut = fabric.even(destinations.len());
    let own = cut.own();
    let keep_or_send = |vector: &mut Vec<u64>| {
        let mut messages = vec![Vec::new(); fabric.shards()];
        let words = std::mem::replace(vector, vec![0; own.len()]);
        for (word, &row) in words.into_iter().zip(&destinations[own.clone()]) {
            match vector.get_mut((row as usize).wrapping_sub(own.start)) {
                Some(place) => *place = word,
                None => messages[cut.holder(row as usize)].push(word),
            }
        }
        messages
    };
    // Short ones are done sooner than other cores are woken.
    let vectors_a_task = CHUNK_ROWS.div_ceil(own.len().max(1));
    let messages: Vec<_> = vectors.par_iter_mut().with_min_len(vectors_a_task).map(keep_or_send).collect();
    let to_shard = |shard: usize| Vec::from_iter(messages.iter().map(|it| &it[shard][..])).concat();
    let arrived = fabric.all_to_all((0..fabric.shards()).map(to_shard).collect())?;
    drop(messages);

    let of_others =
        destinations[..own.start].par_iter().chain(&destinations[own.end..]).with_min_len(CHUNK_ROWS);
    let rows: Vec<u32> = of_others.copied().filter(|&row| own.contains(&(row as usize))).collect();
    let count = vectors.len();
    vectors.par_iter_mut().with_min_len(vectors_a_task).enumerate().for_each(|(index, vector)| {
        let words = arrived.iter().flat_map(|all| &all[index * all.len() / count..][..all.len() / count]);
        words.zip(&rows).for_each(|(&word, &row)| vector[row as usize - own.start] = word);
    });
    Ok(())
}

/// Where a cursor is, before it moves on by one.
pub fn next(cursor: &mut u32) -> usize {
    *cursor += 1;
    *cursor as usize - 1
}

struct Dice {
    prg: Prg,
    rolls: Vec<u64>,
}

impl Dice {
    /// Uniform below `bound`, without any bias (Lemire 2019).
    fn below(&mut self, bound: u32) -> u32 {
        loop {
            let Some(roll) = self.rolls.pop() else {
                self.rolls = self.prg.words(256);
                continue;
            };
            let scaled = (roll >> 32) * u64::from(bound);
            if scaled as u32 >= bound || scaled as u32 >= bound.wrapping_neg() % bound {
                return (scaled >> 32) as u32;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn seed(number: u32) -> Seed {
        Seed::from_bytes(blake3::hash(&number.to_le_bytes()).into())
    }

    #[test]
    fn all_orders_of_four_rows_are_equally_likely() {
        let mut counts = BTreeMap::new();
        (0..12_000).for_each(|number| *counts.entry(draw(&seed(number), 4)).or_insert(0) += 1);
        assert_eq!(counts.len(), 24);
        assert!(counts.values().all(|count| (400..600).contains(count)), "{counts:?}");
    }

    #[test]
    fn buckets_leave_no_trace() {
        let destinations = draw(&seed(3), 4 * CHUNK_ROWS);
        let mut counts = [[0; 16]; 16];
        for (from, &to) in destinations.iter().enumerate() {
            counts[from >> 14][to as usize >> 14] += 1;
        }
        assert!(counts.as_flattened().iter().all(|count| (880..1170).contains(count)), "{counts:?}");
        let rises = destinations.windows(2).filter(|pair| pair[0] < pair[1]).count();
        assert!(rises.abs_diff(2 * CHUNK_ROWS) < 750, "{rises}");
        // Blocks that drew the same buckets would keep their rows together.
        let a_chunk_apart = destinations.iter().zip(&destinations[CHUNK_ROWS..]);
        let together = a_chunk_apart.filter(|&(one, other)| one >> 16 == other >> 16).count();
        assert!(together.abs_diff(3 * CHUNK_ROWS / 4) < 1000, "{together}");
    }

    #[test]
    fn repeats_and_strays_are_not_permutations() {
        assert!(!is_permutation(&[0, 2, 0]));
        assert!(!is_permutation(&[0, 1, 3]));
        assert!(!is_permutation(&[u32::MAX]));
    }
}
