//! Follows a public path through all rows, in stretches that cores walk side by side (Helman and JáJá, 1999).

use std::iter::successors;

use rayon::prelude::*;

/// A stretch ends before each row whose number is a multiple of this. Names are random, so that is its mean length.
const STRETCH_ROWS: usize = 256;
/// Fewer stretches are walked sooner than other cores are woken.
const STRETCHES_A_TASK: usize = 128;

/// Each row's position on the walk, or `None` if that does not visit each exactly once. A row has its successor's
/// name in `width` bits, and then whether the walk ends there. It begins with the one row that is nobody's successor.
pub fn ranks(rows: &[u64], width: usize) -> Option<Vec<u32>> {
    let end = rows.iter().position(|row| row >> width == 1)?;
    let links: Vec<u32> = rows.iter().map(|row| (row & ((1 << width) - 1)) as u32).collect();
    let first = links.iter().zip(0..).fold(0, |unnamed, (&next, row)| unnamed ^ row ^ next);
    let next = |row: u32| links.get(row as usize).copied().filter(|_| row as usize != end);
    let stretch_from = |start: u32| {
        let within = |&row: &u32| next(row).filter(|&row| !(row as usize).is_multiple_of(STRETCH_ROWS));
        Vec::from_iter(successors(Some(start), within).take(rows.len()))
    };
    let starts = (0..rows.len() as u32).into_par_iter().step_by(STRETCH_ROWS).with_min_len(STRETCHES_A_TASK);
    let stretches: Vec<_> = starts.map(stretch_from).collect();

    let first = stretch_from(first);
    let walk =
        successors(Some(&first), |stretch| stretches.get(next(*stretch.last()?)? as usize / STRETCH_ROWS));
    let mut ranks = vec![u32::MAX; rows.len()];
    for (rank, &row) in (0..).zip(walk.flatten()) {
        *ranks.get_mut(row as usize).filter(|earlier| **earlier == u32::MAX)? = rank;
    }
    (ranks[end] as usize == rows.len() - 1).then_some(ranks)
}

#[cfg(test)]
mod tests {
    use super::ranks;

    #[test]
    fn only_one_path_through_all_rows_is_a_walk() {
        let rows = |successors: [u64; 4]| {
            Vec::from_iter((0..).zip(successors).map(|(name, next)| next | u64::from(name == 2) << 2))
        };
        assert_eq!(ranks(&rows([3, 2, 0, 1]), 2), Some(vec![0, 2, 3, 1]));
        assert_eq!(ranks(&rows([2, 3, 0, 0]), 2), Some(vec![2, 0, 3, 1]));
        for broken in
            [[1, 0, 3, 2], [1, 0, 0, 2], [0, 3, 0, 2], [0, 3, 1, 2], [2, 2, 0, 1], [3, 2, 2, 1], [3, 1, 0, 1]]
        {
            assert_eq!(ranks(&rows(broken), 2), None);
        }
    }

    #[test]
    fn a_long_path_is_followed_through_its_stretches_and_a_circle_beside_it_is_found() {
        let (len, width) = (100_003, 17);
        let name = |rank: usize| (7919 * rank + 5) % len;
        let mut rows = vec![1 << width; len];
        (1..len).for_each(|rank| rows[name(rank - 1)] = name(rank) as u64);
        let found = ranks(&rows, width).unwrap();
        assert!((0..len).all(|rank| found[name(rank)] as usize == rank));
        for circle in [1, 5000] {
            let mut rows = rows.clone();
            rows.swap(name(1000), name(1000 + circle));
            assert_eq!(ranks(&rows, width), None);
        }
    }
}
