//! The backend that hides nothing. It is for rehearsals and tests.

use rayon::prelude::*;

use crate::{Abort, Backend, Column, Lane, Parcel, Product, RouteId, Rows, Span};

/// Runs a circuit on plain bits.
pub struct Clear {
    lanes: Vec<ClearLane>,
    /// For each route, where each row comes from.
    routes: Vec<Vec<u32>>,
    random: fastrand::Rng,
}

struct ClearLane;

/// A circuit broke [`Backend::route`]'s rule. On shares that could leak.
#[derive(Debug, thiserror::Error)]
#[error("the destinations of a route are not a permutation")]
struct NotAPermutation;

impl Clear {
    /// A backend with this many lanes. Results do not depend on their number.
    pub fn new(lanes: usize) -> Self {
        Self::with_seed(lanes, 0)
    }

    /// Also fixes its shuffles and coins. Results do not depend on those either.
    pub fn with_seed(lanes: usize, seed: u64) -> Self {
        let lanes = (0..lanes).map(|_| ClearLane).collect();
        Self { lanes, routes: Vec::new(), random: fastrand::Rng::with_seed(seed) }
    }

    fn permute(&self, table: &[Column], sources: &[u32]) -> Vec<Column> {
        let ranges = Span::even(self.lanes.len(), sources.len()).ranges();
        if table.len() <= 2 {
            return table
                .iter()
                .map(|column| permute_bits(column.words(), sources, ranges[0].len()))
                .collect();
        }
        let rows = Rows::pack(table);
        let piece = |range: std::ops::Range<usize>| {
            rows.gather(range.len(), table.len(), |i| sources[range.start + i] as usize)
        };
        let pieces: Vec<Vec<Column>> = ranges.into_par_iter().map(piece).collect();
        (0..table.len())
            .into_par_iter()
            .with_min_len(table.len().div_ceil(pieces.len()))
            .map(|i| Column::concat(1, pieces.iter().map(|piece| &piece[i])))
            .collect()
    }
}

/// A lone column fits in the cache, so moving it bit by bit beats transposing it.
fn permute_bits(from: &[u64], sources: &[u32], rows_a_task: usize) -> Column {
    let bit = |source: &u32| from[*source as usize / 64] >> (source % 64) & 1;
    let word =
        |sources: &[u32]| sources.iter().enumerate().fold(0, |word, (i, source)| word | bit(source) << i);
    let words = sources.par_chunks(64).with_min_len(rows_a_task / 64 + 1).map(word).collect();
    Column::from_words(1, sources.len(), words)
}

impl Lane for ClearLane {
    fn multiply(&mut self, gates: &[&[Product]]) -> Result<Vec<Column>, Abort> {
        fn and<'a>((x, y): &Product<'a>) -> impl Iterator<Item = u64> + 'a {
            x.words().iter().zip(y.words()).map(|(x, y)| x & y)
        }
        let sum = |products: &&[Product]| {
            let mut sum: Vec<u64> = and(&products[0]).collect();
            for product in &products[1..] {
                sum.iter_mut().zip(and(product)).for_each(|(sum, word)| *sum ^= word);
            }
            Column::from_words(1, products[0].0.len(), sum)
        };
        Ok(gates.iter().map(sum).collect())
    }
}

impl Backend for Clear {
    fn planes(&self) -> usize {
        1
    }

    fn lanes(&mut self) -> Vec<&mut dyn Lane> {
        self.lanes.iter_mut().map(|lane| lane as &mut dyn Lane).collect()
    }

    fn shuffle(&mut self, table: Vec<Column>) -> Result<Vec<Column>, Abort> {
        let mut sources: Vec<u32> = (0..table.first().map_or(0, Column::len) as u32).collect();
        self.random.shuffle(&mut sources);
        Ok(self.permute(&table, &sources))
    }

    fn route(&mut self, destination: Vec<Column>) -> Result<RouteId, Abort> {
        let destination = Rows::pack(&destination).into_column().into_words();
        let mut sources = vec![u32::MAX; destination.len()];
        for (from, &to) in (0..).zip(&destination) {
            match sources.get_mut(to as usize) {
                Some(source @ &mut u32::MAX) => *source = from,
                _ => return Err(Abort::new(NotAPermutation)),
            }
        }
        self.routes.push(sources);
        Ok(RouteId(self.routes.len() as u32 - 1))
    }

    fn forget(&mut self, route: RouteId) {
        self.routes[route.0 as usize] = Vec::new();
    }

    fn exchange(&mut self, parcels: Vec<Parcel>) -> Result<Vec<Vec<Column>>, Abort> {
        Ok(parcels
            .iter()
            .map(|parcel| self.permute(&parcel.table, &self.routes[parcel.route.0 as usize]))
            .collect())
    }

    fn open(&mut self, column: &Column) -> Result<Vec<u64>, Abort> {
        Ok(column.words().to_vec())
    }

    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        Ok(std::array::from_fn(|_| self.random.u8(..)))
    }
}
