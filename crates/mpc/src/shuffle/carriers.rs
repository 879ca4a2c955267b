//! Which of a member's shards take a pass's columns through the hops.
//!
//! Shards hold rows, but a hop mixes all rows. So each column goes whole to one shard, its *carrier*, as a single XOR
//! share before the first hop. After the last hop it goes back by rows, in the same form.

use std::ops::Range;

use gridlock_circuit::{Cut, Fabric, Recut, ShardLost};

use super::hops::Hops;
use super::matrix::BitMatrix;
use super::path::{LINEUPS, Path};

/// Fewer bits than this take less time on a link than a trip does, and are not worth another carrier.
const BITS_A_CARRIER: usize = 1 << 18;

/// Gives the shards their turns, and the lineups of a path theirs. It goes by public sizes alone, so all shards of all members choose alike.
pub struct Rota {
    shards: usize,
    next: usize,
    only_lineup: Option<usize>,
    /// For each direction.
    next_lineups: [usize; 2],
}

impl Rota {
    pub fn new(shards: usize, only_lineup: Option<usize>) -> Self {
        Self { shards, next: 0, only_lineup, next_lineups: [0; 2] }
    }

    /// The path of the next pass through these hops.
    pub fn path(&mut self, hops: &Hops) -> Path {
        let next = &mut self.next_lineups[hops.direction as usize];
        let lineup = std::mem::replace(next, (*next + 1) % LINEUPS);
        hops.path.with_lineup(hops.direction, self.only_lineup.unwrap_or(lineup))
    }

    /// One shard carries all columns, which takes the least work.
    pub fn whole(&mut self, width: usize) -> Carriers {
        self.choose(width, 1)
    }

    /// Several share the columns, which takes the least time.
    pub fn split(&mut self, width: usize, rows: usize) -> Carriers {
        self.choose(width, (width * rows / BITS_A_CARRIER).clamp(1, width.min(self.shards)))
    }

    fn choose(&mut self, width: usize, count: usize) -> Carriers {
        let wider = width % count;
        let start = |carrier: usize| carrier * (width / count) + carrier.min(wider);
        let load = |carrier| ((self.next + carrier) % self.shards, start(carrier)..start(carrier + 1));
        let carriers = Carriers((0..count).map(load).collect());
        self.next += if wider > 0 { wider } else { count };
        carriers
    }
}

/// Some shards, each with its columns, in the order of the columns.
pub struct Carriers(Vec<(usize, Range<usize>)>);

impl Carriers {
    /// Those that a shard carries, which may be none.
    pub fn columns_of(&self, shard: usize) -> Range<usize> {
        self.0.iter().find(|(carrier, _)| *carrier == shard).map_or(0..0, |(_, columns)| columns.clone())
    }

    /// Turns the `held` rows of all columns into all rows of those that this shard carries.
    pub fn gather(
        &self,
        fabric: &Fabric,
        share: BitMatrix,
        held: &Cut,
    ) -> Result<Option<BitMatrix>, ShardLost> {
        if fabric.shards() == 1 {
            return Ok(Some(share));
        }
        let send = |(carrier, columns): &(usize, Range<usize>)| {
            let table = share.columns(columns.clone(), held.own().len());
            fabric.begin_recut(table, held, &fabric.only_at(*carrier, held.rows()))
        };
        let mut recuts = Vec::from_iter(self.0.iter().map(send));
        let own = self.0.iter().position(|(carrier, _)| *carrier == fabric.shard());
        own.map(|own| Ok(BitMatrix::from_columns(&recuts.swap_remove(own).finish()?))).transpose()
    }

    /// Turns what this shard has `carried` into the `wanted` rows of all columns.
    pub fn scatter(
        &self,
        fabric: &Fabric,
        carried: Option<BitMatrix>,
        wanted: &Cut,
    ) -> Result<BitMatrix, ShardLost> {
        if fabric.shards() == 1 {
            return Ok(carried.expect("a lone shard carries all"));
        }
        let send = |(carrier, columns): &(usize, Range<usize>)| {
            let held = fabric.only_at(*carrier, wanted.rows());
            let nothing = BitMatrix { width: columns.len(), chunks: Vec::new() };
            let own = carried.as_ref().filter(|_| *carrier == fabric.shard()).unwrap_or(&nothing);
            fabric.begin_recut(own.columns(0..columns.len(), held.own().len()), &held, wanted)
        };
        let recuts = Vec::from_iter(self.0.iter().map(send));
        let tables: Vec<_> = recuts.into_iter().map(Recut::finish).collect::<Result<_, _>>()?;
        Ok(BitMatrix::from_columns(&Vec::from_iter(tables.into_iter().flatten())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_shard_carries_two_long_columns_more_than_another() {
        for shards in 1..=16 {
            let mut rota = Rota::new(shards, None);
            let mut loads = vec![0; shards];
            let widths = [1, 6, 6, 3, 8, 7, 2, 2, 5];
            for width in widths {
                let carriers = rota.split(width, BITS_A_CARRIER);
                (0..shards).for_each(|shard| loads[shard] += carriers.columns_of(shard).len());
                assert!(loads.iter().max().unwrap() - loads.iter().min().unwrap() <= 1, "{loads:?}");
            }
            assert_eq!(loads.iter().sum::<usize>(), widths.iter().sum::<usize>());
        }
    }
}
