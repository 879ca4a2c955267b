//! A uniform shuffle of a long table in short steps, through padded buckets (Asharov et al., 2020).
//!
//! Each row draws a secret bucket. The table comes in *blocks*, and each block is *dealt*: filled up with dummies until
//! all buckets have as many of its rows, shuffled, and parted by the opened buckets. Then each bucket is *mixed*:
//! shuffled again, and rid of its dummies. `docs/long-shuffles.md` shows that this reveals nothing.

use gridlock_circuit::{
    Abort, Bits, Int, Key, Leak, Machine, Opener, Pool, SecretState, Selection, Span, Table, Vector,
};
use serde::{Deserialize, Serialize};

/// Each is numbered, by block or by bucket.
const BUCKETS: Key<Vector> = Key::new("buckets of block");
const DEALT: Key<Table> = Key::new("dealt block");

/// A block has too few dummies for a bucket with a probability below e to the minus this, which is 2^-92.
const SURETY: usize = 64;

/// A dealt block is parted in so many equal stripes, each by itself. Its rows then stay on their shards, and every shard has
/// its share of every bucket.
const STRIPES: usize = gridlock_circuit::MOST_SHARDS;

/// The public state of a shuffle. A run has one at a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shuffle {
    /// The rows of each.
    blocks: Vec<usize>,
    width: usize,
    /// For each block that is dealt, where the rows of each bucket of each stripe begin, and where the last ones end.
    bounds: Vec<Vec<usize>>,
    mixed: usize,
}

impl Shuffle {
    /// Draws the buckets for blocks of these lengths.
    ///
    /// It must draw all in one step. If a resumed run kept some and drew others anew, the rows that stayed in their
    /// buckets would show which block they are from.
    pub fn new(opener: &mut Opener, state: &mut SecretState, blocks: &[usize]) -> Result<Self, Abort> {
        let shuffle = Self { blocks: blocks.into(), width: 0, bounds: Vec::new(), mixed: 0 };
        if blocks.len() > 1 {
            for (block, &len) in blocks.iter().enumerate() {
                let buckets =
                    opener.random(&Span::even(opener.lanes(), len), shuffle.buckets().ilog2() as usize);
                state.put(opener, &[BUCKETS.numbered(block).with(&buckets)])?;
            }
        }
        shuffle.expect(opener)?;
        Ok(shuffle)
    }

    fn buckets(&self) -> usize {
        self.blocks().next_power_of_two()
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// The block that is to be [dealt](Self::deal) next.
    pub fn next_block(&self) -> Option<usize> {
        Some(self.bounds.len()).filter(|&block| block < self.blocks())
    }

    /// Whether the result is in the state.
    pub fn is_done(&self) -> bool {
        self.mixed == self.buckets()
    }

    /// The shuffled table, once it [is done](Self::is_done). It stays in the state, bucket by bucket.
    pub fn result(&self, state: &SecretState, result: Key<Table>) -> Pool {
        (0..self.buckets()).map(|bucket| state.rows(result.numbered(bucket))).collect()
    }

    /// Drops that.
    pub fn remove(&self, state: &mut SecretState, result: Key<Table>) {
        (0..self.buckets()).for_each(|bucket| state.remove(result.numbered(bucket)));
    }

    /// Tells the backend the rows of all deals and mixes that are left.
    fn expect(&self, machine: &mut Machine) -> Result<(), Abort> {
        if let [lone] = self.blocks[..] {
            return machine.expect_shuffles(&[lone]);
        }
        let buckets = self.buckets();
        let dealt = |&len: &usize| len + buckets * 2 * margin(len / buckets);
        let bucket: usize = self.blocks.iter().map(|len| len / buckets + margin(len / buckets)).sum();
        let deals = self.blocks[self.bounds.len()..].iter().map(dealt);
        machine
            .expect_shuffles(&Vec::from_iter(deals.chain(std::iter::repeat_n(bucket, buckets - self.mixed))))
    }

    /// Those of a dealt block's rows that are in a bucket.
    fn rows_of(&self, block: usize, bucket: usize) -> Vec<usize> {
        let stripes = self.bounds[block].windows(2).skip(bucket).step_by(self.buckets());
        stripes.flat_map(|ends| ends[0]..ends[1]).collect()
    }

    /// Takes the next block. A lone one is shuffled straight into `result`.
    pub fn deal(
        &mut self,
        opener: &mut Opener,
        state: &mut SecretState,
        mut table: Vec<Bits>,
        result: Key<Table>,
    ) -> Result<(), Abort> {
        self.expect(opener)?;
        let block = self.bounds.len();
        let span = table[0].span().clone();
        self.width = table.len();
        if self.blocks() == 1 {
            state.put_rows(result.numbered(0), opener.shuffle(table)?);
            self.bounds.push(vec![0, span.len()]);
            self.mixed = 1;
            return Ok(());
        }

        let drawn = state.take(BUCKETS.numbered(block), &Span::even(opener.lanes(), span.len()));
        let bucket = drawn.with_bits(&opener.regroup(drawn.bits(), 0, &span)?);
        let of_dummies = dummies(opener, &bucket, self.buckets())?;
        let bucket_bits = of_dummies.bits().len();
        table.splice(..0, bucket.low_bits(bucket_bits).into_iter().chain([Bits::constant(&span, true)]));
        let dummies = of_dummies.low_bits(table.len());
        let table = stacked(vec![table, dummies]);
        let span = table[0].span().clone();
        let width = table.len();

        let table = opener.shuffle(table)?;
        let opened =
            opener.open_rows(&table.pick(&span, bucket_bits, |row| row), Leak::BucketsOfShuffledRows)?;
        let mut rows = vec![Vec::new(); STRIPES * self.buckets()];
        for (row, &bucket) in opened.iter().enumerate().filter(|&(_, &bucket)| bucket < self.buckets() as u64)
        {
            rows[row * STRIPES / opened.len() * self.buckets() + bucket as usize].push(row);
        }
        self.bounds.push((0..=rows.len()).map(|end| rows[..end].iter().map(Vec::len).sum()).collect());
        let rows = rows.concat();
        let parted = table.pick(&Span::even(opener.lanes(), rows.len()), width, |i| rows[i]);
        state.put_rows(DEALT.numbered(block), opener.pack(&parted[bucket_bits..])?);
        Ok(())
    }

    /// Mixes the next bucket, once all blocks are dealt. After the last, the table is in `result`.
    pub fn mix(
        &mut self,
        opener: &mut Opener,
        state: &mut SecretState,
        result: Key<Table>,
    ) -> Result<(), Abort> {
        self.expect(opener)?;
        // The first column tells rows from dummies.
        let width = 1 + self.width;
        let piece = |block| {
            let rows = self.rows_of(block, self.mixed);
            let span = Span::even(opener.lanes(), rows.len());
            state.rows(DEALT.numbered(block)).pick(&span, width, |i| rows[i])
        };
        let table = stacked((0..self.blocks()).map(piece).collect());
        let span = table[0].span().clone();
        let table = opener.shuffle(table)?;
        let is_row = opener.open(&table.pick(&span, 1, |row| row)[0], Leak::BucketsOfShuffledRows)?;
        let rows = Vec::from_iter((0..span.len()).filter(|&row| is_row[row]));
        let kept = table.pick(&Span::even(opener.lanes(), rows.len()), width, |i| rows[i]);
        state.put_rows(result.numbered(self.mixed), opener.pack(&kept[1..])?);

        self.mixed += 1;
        if self.is_done() {
            (0..self.blocks()).for_each(|block| state.remove(DEALT.numbered(block)));
        }
        Ok(())
    }
}

/// How far the number of a block's rows in a bucket may be from its mean, by Bernstein's inequality.
fn margin(mean: usize) -> usize {
    (2 * SURETY * (mean + 1)).isqrt() + SURETY
}

/// The bucket of each dummy of a block. Those that no bucket needs get the number after the last.
fn dummies(machine: &mut Machine, bucket: &Int, buckets: usize) -> Result<Int, Abort> {
    let mean = bucket.span().len() / buckets;
    let full = mean + margin(mean);
    let each = 2 * margin(mean);
    let is_in = bucket.one_hot(&Bits::constant(bucket.span(), true));
    let counts = machine.totals(&Vec::from_iter(is_in.iter().map(Int::from)))?;

    let span = Span::even(machine.lanes(), buckets * each);
    let count = counts.iter().enumerate().fold(Int::constant(&span, 0), |all, (bucket, count)| {
        let own = Selection::from_fn(&span, |dummy| dummy / each == bucket);
        all.xor(&count.fill(own.chosen()).expand(&own))
    });
    let is_needed =
        count.is_below(&Int::public(&span, 0..=full as i128, |i| full.saturating_sub(i % each) as i64));
    let own = Int::public(&span, 0..=buckets as i128, |dummy| (dummy / each) as i64);
    Ok(Int::choose(&is_needed, &own, &Int::constant(&span, buckets as i128)))
}

/// One table with the rows of several. Each row stays in its lane.
fn stacked(mut tables: Vec<Vec<Bits>>) -> Vec<Bits> {
    if tables.len() == 1 {
        return tables.remove(0);
    }
    let lower = stacked(tables.split_off(tables.len() / 2));
    let upper = stacked(tables);
    let [above, below] = [&upper, &lower].map(|table| table[0].span().ranges());
    let [is_upper, is_lower] = [true, false].map(|wanted| {
        Selection::from_lanes(&Span::scalar(above.len()), |lane| {
            let above = above[lane.start].len();
            (0..above + below[lane.start].len()).map(move |row| (row < above) == wanted)
        })
    });
    upper.iter().zip(&lower).map(|(upper, lower)| upper.expand(&is_upper) ^ lower.expand(&is_lower)).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use gridlock_circuit::{Backend, Clear, Fabric};
    use gridlock_mpc_harness::Harness;

    use super::*;

    const RESULT: Key<Table> = Key::new("result");

    /// The shuffled numbers of the rows, and the shuffle.
    fn shuffled(blocks: &[usize], backend: &mut dyn Backend) -> (Vec<u64>, Shuffle) {
        let state = &mut SecretState::default();
        let opener = &mut Opener::new(backend).unwrap();
        let lanes = opener.lanes();
        let mut shuffle = Shuffle::new(opener, state, blocks).unwrap();
        while let Some(block) = shuffle.next_block() {
            let first: usize = blocks[..block].iter().sum();
            let numbers = Int::public(&Span::even(lanes, blocks[block]), 0..=1 << 20, |i| (first + i) as i64);
            shuffle.deal(opener, state, numbers.bits().to_vec(), RESULT).unwrap();
        }
        while !shuffle.is_done() {
            shuffle.mix(opener, state, RESULT).unwrap();
        }
        assert_eq!(state.ids().len(), shuffle.buckets());
        let rows = shuffle.result(state, RESULT).pick(&Span::even(lanes, blocks.iter().sum()), 21, |row| row);
        (opener.open_rows(&rows, Leak::ShuffledPermutation).unwrap(), shuffle)
    }

    #[test]
    fn on_shares_every_row_arrives_and_each_block_gives_all_buckets_as_many() {
        let blocks = [30_000, 1, 7_000, 64, 20_000];
        let (mut rows, shuffle) = Harness::new(3).run_honestly(|_, member| Ok(shuffled(&blocks, member)));
        assert!(!rows.is_sorted());
        rows.sort_unstable();
        assert!(rows.into_iter().eq(0..57_065));
        for (block, len) in blocks.into_iter().enumerate() {
            assert!((0..8).all(|bucket| shuffle.rows_of(block, bucket).len() == len / 8 + margin(len / 8)));
        }
    }

    #[test]
    fn every_row_arrives_on_several_shards() {
        std::thread::scope(|scope| {
            for fabric in Fabric::in_process(3) {
                scope.spawn(|| {
                    let (mut rows, _) = shuffled(&[3000, 1, 2345], &mut Clear::new(2).on(fabric));
                    rows.sort_unstable();
                    assert!(rows.into_iter().eq(0..5346));
                });
            }
        });
    }

    /// A checkpoint would seal a new table all over again.
    #[test]
    fn no_mix_writes_more_than_its_bucket() {
        let mut backend = Clear::new(1);
        let (opener, state) = (&mut Opener::new(&mut backend).unwrap(), &mut SecretState::default());
        let mut shuffle = Shuffle::new(opener, state, &[1000; 4]).unwrap();
        while shuffle.next_block().is_some() {
            shuffle
                .deal(opener, state, Int::positions(&Span::even(1, 1000)).bits().to_vec(), RESULT)
                .unwrap();
        }
        while !shuffle.is_done() {
            state.step += 1;
            shuffle.mix(opener, state, RESULT).unwrap();
            let fresh = state.ids().into_iter().filter(|id| id.step == state.step);
            assert!(fresh.map(|id| state.export(&id).len() / 64).sum::<usize>() < 1200);
        }
    }

    #[test]
    fn all_orders_of_four_rows_in_two_blocks_are_as_likely() {
        let mut seen = BTreeMap::new();
        (0..1200).for_each(|seed| {
            *seen.entry(shuffled(&[2, 2], &mut Clear::with_seed(1, seed)).0).or_insert(0.0) += 1.0
        });
        let chi_squared: f64 = seen.values().map(|count: &f64| (count - 50.0).powi(2) / 50.0).sum();
        assert!(seen.len() == 24 && chi_squared < 60.0, "{seen:?}");
    }

    /// Otherwise a deal would open each row's bucket. The result would be uniform all the same.
    #[test]
    fn a_block_is_shuffled_before_its_buckets_are_opened() {
        let mut backend = Clear::new(1);
        let opener = &mut Opener::new(&mut backend).unwrap();
        let state = &mut SecretState::default();
        let mut shuffle = Shuffle::new(opener, state, &[1024, 1]).unwrap();
        shuffle.deal(opener, state, Int::positions(&Span::even(1, 1024)).bits().to_vec(), RESULT).unwrap();
        let rows = shuffle.rows_of(0, 0);
        let bucket = state.rows(DEALT.numbered(0)).pick(&Span::even(1, rows.len()), 11, |i| rows[i]);
        let mut rows = opener.open_rows(&bucket, Leak::ShuffledPermutation).unwrap();
        rows.retain(|row| row & 1 == 1);
        let rises = rows.windows(2).filter(|pair| pair[0] < pair[1]).count();
        assert!(rows.len() > 400 && rises.abs_diff(rows.len() / 2) < 50, "{rises} of {}", rows.len());
    }

    #[test]
    fn the_margin_meets_bernsteins_bound() {
        for mean in (0..1000).chain((10..30).map(|power| 1 << power)) {
            // The true mean is less than one more.
            let distance = margin(mean) as f64 - 1.0;
            assert!(distance.powi(2) / (2.0 * (mean as f64 + 1.0 + distance / 3.0)) >= SURETY as f64);
        }
    }
}
