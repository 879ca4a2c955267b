//! The join compares fingerprints of keys. A firm that could predict them could aim at a collision, and so
//! keep another firm's invoice out of a run or pass off a false match.

use std::collections::BTreeSet;

use gridlock_book::Side;
use gridlock_circuit::{Abort, Backend, Clear, Column, Lane, PermutationQueue, RouteId, Ways};
use gridlock_clearing::{Mode, Run};

use crate::common::*;

/// The bits of a fingerprint: 72 that are sorted by, and 48 that confirm a match.
const FINGERPRINT_BITS: usize = 120;

/// A clear backend with a chosen coin, which keeps the first table that is shuffled after it is drawn.
struct ChosenCoin {
    clear: Clear,
    coin: Option<[u8; 32]>,
    fingerprinted: Option<Vec<Column>>,
}

impl Backend for ChosenCoin {
    fn planes(&self) -> usize {
        self.clear.planes()
    }
    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        self.clear.engines()
    }
    fn shuffle(&mut self, table: Vec<Column>) -> Result<Vec<Column>, Abort> {
        if self.coin.is_none() {
            self.fingerprinted.get_or_insert_with(|| table.clone());
        }
        self.clear.shuffle(table)
    }
    fn route(&mut self, destination: Vec<Column>, ways: Ways) -> Result<RouteId, Abort> {
        self.clear.route(destination, ways)
    }
    fn random_route(&mut self, rows: usize) -> Result<RouteId, Abort> {
        self.clear.random_route(rows)
    }

    fn aim(&mut self, route: RouteId, onward: &[u32]) -> Result<(), Abort> {
        self.clear.aim(route, onward)
    }

    fn forget(&mut self, route: RouteId) {
        self.clear.forget(route);
    }
    fn open(&mut self, column: &Column) -> Result<Vec<u64>, Abort> {
        self.clear.open(column)
    }
    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        Ok(self.coin.take().expect("one coin before the shuffle"))
    }
}

/// The columns of the join's table, for the same books every time.
fn table(coin: [u8; 32]) -> Vec<Vec<u64>> {
    let mut random = fastrand::Rng::with_seed(1);
    let mut invoice = |side| entry(side, random.u64(..), random.u64(..) >> 8, 100);
    let entries: Vec<_> = Side::BOTH.into_iter().flat_map(|side| [side; 64]).map(&mut invoice).collect();
    let (job, input) = first_night(&lay_out(&[entries]), Mode::Fixed);
    let mut run = Run::start(&job, Column::from_bytes(&input)).unwrap();
    let mut backend = ChosenCoin { clear: Clear::with_seed(1, 0), coin: Some(coin), fingerprinted: None };
    while backend.fingerprinted.is_none() {
        assert!(!run.is_done(), "the join drew no coin");
        run.step(&mut backend).unwrap();
    }
    backend.fingerprinted.unwrap().iter().map(|column| column.words().to_vec()).collect()
}

#[test]
fn every_bit_of_a_fingerprint_depends_on_all_of_the_coin_in_its_own_way() {
    let unaltered = table([0; 32]);
    assert!(unaltered == table([0; 32]), "something else is random, so this shows nothing");
    for byte in 0..32 {
        let altered = table(std::array::from_fn(|place| u8::from(place == byte)));
        let difference = |(old, new): (&Vec<u64>, &Vec<u64>)| -> Vec<u64> {
            old.iter().zip(new).map(|(old, new)| old ^ new).collect()
        };
        let changed = unaltered.iter().zip(&altered).filter(|(old, new)| old != new);
        let differences: BTreeSet<_> = changed.map(difference).collect();
        assert_eq!(differences.len(), FINGERPRINT_BITS, "byte {byte} of the coin");
    }
}
