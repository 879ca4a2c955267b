//! A leak that is planted in one sort alone.

use gridlock_circuit::{Abort, Backend, Column, Fabric, Lane, PermutationQueue, RouteId, Ways};
use gridlock_mpc::Member;

/// A member that leaves tables of so many `rows` in their order. Their sort then opens the order of its secret keys.
pub struct Unshuffled<'a> {
    pub member: &'a mut Member,
    pub rows: Option<usize>,
}

impl Backend for Unshuffled<'_> {
    fn shuffle(&mut self, table: Vec<Column>) -> Result<Vec<Column>, Abort> {
        let kept = (self.rows == Some(table[0].len())).then(|| table.clone());
        let shuffled = self.member.shuffle(table)?;
        Ok(kept.unwrap_or(shuffled))
    }

    fn planes(&self) -> usize {
        self.member.planes()
    }

    fn fabric(&self) -> Fabric {
        self.member.fabric()
    }

    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        self.member.engines()
    }

    fn route(&mut self, destination: Vec<Column>, ways: Ways) -> Result<RouteId, Abort> {
        self.member.route(destination, ways)
    }

    fn random_route(&mut self, rows: usize) -> Result<RouteId, Abort> {
        self.member.random_route(rows)
    }

    fn expect_routes(&mut self, count: u32, rows: usize) {
        self.member.expect_routes(count, rows);
    }

    fn aim(&mut self, route: RouteId, onward: &[u32]) -> Result<(), Abort> {
        self.member.aim(route, onward)
    }

    fn forget(&mut self, route: RouteId) {
        self.member.forget(route);
    }

    fn begin_check(&mut self) -> Result<(), Abort> {
        self.member.begin_check()
    }

    fn open(&mut self, column: &Column) -> Result<Vec<u64>, Abort> {
        self.member.open(column)
    }

    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        self.member.coin()
    }

    fn begin_layers(&mut self, layers: u64) {
        self.member.begin_layers(layers);
    }
}
