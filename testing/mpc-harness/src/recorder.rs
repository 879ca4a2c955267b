//! What a circuit asks of its backend, and what it opens.

use std::sync::{Arc, Mutex};

use gridlock_circuit::{
    Abort, Backend, Clear, Column, ColumnBatch, FreshMask, Lane, PermutationQueue, Product, Recipient,
    RouteId, Ways,
};

/// The name of a call, and its lengths.
pub type Call = (&'static str, Vec<usize>);

/// A clear backend with one lane that writes down every call and its lengths.
pub struct Recorder {
    lane: Tap,
    queue: Tap,
    opened: Vec<Vec<u64>>,
}

/// One engine. Both write to the same list.
struct Tap {
    clear: Clear,
    calls: Arc<Mutex<Vec<Call>>>,
}

impl Recorder {
    /// The seed decides all coins and shuffles.
    pub fn new(seed: u64) -> Self {
        let calls = Arc::default();
        let tap = || Tap { clear: Clear::with_seed(1, seed), calls: Arc::clone(&calls) };
        Self { lane: tap(), queue: tap(), opened: Vec::new() }
    }

    /// The calls since the last time, and what they opened.
    pub fn take(&mut self) -> (Vec<Call>, Vec<Vec<u64>>) {
        (std::mem::take(&mut *self.lane.calls.lock().unwrap()), std::mem::take(&mut self.opened))
    }
}

/// Gates, and then one opening.
pub fn is_level_of_a_sort(calls: &[Call]) -> bool {
    calls.iter().map(|call| call.0).skip_while(|&call| call == "and").eq(["open"])
}

/// Whether a step opened just one table, whose rows are all the numbers below its length.
pub fn opens_a_permutation(calls: &[Call], opened: &[Vec<u64>]) -> bool {
    let ([opened], Some((_, len))) = (opened, calls.iter().find(|call| call.0 == "open")) else {
        return false;
    };
    let width = |rows: usize| (rows - 1).ilog2() as usize + 1;
    let Some(rows) = (2..=len[0]).find(|&rows| rows * width(rows) == len[0]) else { return false };
    let bit = |place: usize| (opened[place / 64] >> (place % 64) & 1) as usize;
    let mut numbers = Vec::from_iter(
        (0..rows).map(|row| (0..width(rows)).map(|i| bit(i * rows + row) << i).sum::<usize>()),
    );
    numbers.sort_unstable();
    numbers.into_iter().eq(0..rows)
}

impl Tap {
    fn note(&self, call: &'static str, numbers: impl IntoIterator<Item = usize>) {
        self.calls.lock().unwrap().push((call, numbers.into_iter().collect()));
    }
}

impl Lane for Tap {
    fn random(&mut self, len: usize) -> Column {
        self.note("random", [len]);
        self.clear.lanes()[0].random(len)
    }
    fn random_mask(&mut self, len: usize) -> Column {
        self.clear.lanes()[0].random_mask(len)
    }
    fn tell(&mut self, gates: &[&[Product]], masks: Vec<FreshMask>) -> Result<Vec<Column>, Abort> {
        self.note("and", gates.iter().flat_map(|gate| [gate.len(), gate[0].0.len()]).chain([masks.len()]));
        self.clear.lanes()[0].tell(gates, masks)
    }
}

impl PermutationQueue for Tap {
    fn permute(&mut self, batches: &mut dyn Iterator<Item = (ColumnBatch, Recipient)>) -> Result<(), Abort> {
        for (batch, recipient) in batches {
            self.note("along", [batch.route.number as usize, batch.route.is_inverse.into()]);
            self.note("exchange", batch.table.iter().map(Column::len));
            self.clear.engines().1.permute(&mut std::iter::once((batch, recipient)))?;
        }
        Ok(())
    }
}

impl Backend for Recorder {
    fn planes(&self) -> usize {
        1
    }
    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        (vec![&mut self.lane], &mut self.queue)
    }
    fn shuffle(&mut self, table: Vec<Column>) -> Result<Vec<Column>, Abort> {
        self.queue.note("shuffle", table.iter().map(Column::len));
        self.queue.clear.shuffle(table)
    }
    fn route(&mut self, destination: Vec<Column>, ways: Ways) -> Result<RouteId, Abort> {
        self.queue.note("route", destination.iter().map(Column::len));
        self.queue.clear.route(destination, ways)
    }
    fn random_route(&mut self, rows: usize) -> Result<RouteId, Abort> {
        self.queue.note("random route", [rows]);
        self.queue.clear.random_route(rows)
    }

    fn aim(&mut self, route: RouteId, onward: &[u32]) -> Result<(), Abort> {
        self.queue.clear.aim(route, onward)
    }

    fn forget(&mut self, route: RouteId) {
        self.queue.note("forget", [route.number as usize]);
    }
    fn open(&mut self, column: &Column) -> Result<Vec<u64>, Abort> {
        self.queue.note("open", [column.len()]);
        self.opened.push(column.words().to_vec());
        self.queue.clear.open(column)
    }
    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        self.queue.note("coin", []);
        self.queue.clear.coin()
    }
}
