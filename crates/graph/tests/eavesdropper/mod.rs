use gridlock_circuit::{Abort, Backend, Clear, Column, Lane, PermutationQueue, RouteId, Ways};

/// A clear backend that keeps all that is opened.
pub struct Eavesdropper {
    pub clear: Clear,
    pub opened: Vec<Vec<u64>>,
}

impl Backend for Eavesdropper {
    fn planes(&self) -> usize {
        1
    }
    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        self.clear.engines()
    }
    fn shuffle(&mut self, table: Vec<Column>) -> Result<Vec<Column>, Abort> {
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
        self.opened.push(column.words().into());
        self.clear.open(column)
    }
    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        self.clear.coin()
    }
}
