//! A backend's own account of why it gave up must reach the caller, since that decides who is blamed.

use gridlock_circuit::{
    Abort, Backend, Clear, Column, Evaluated, FreshMask, Int, Lane, Opener, PermutationQueue, Product,
    Reduction, RouteId, Runs, Span, Ways,
};

#[derive(Debug, thiserror::Error)]
#[error("a check failed")]
struct CheckFailed;

/// It computes so many more layers.
struct FailingLane(usize);

impl Lane for FailingLane {
    fn random(&mut self, len: usize) -> Column {
        Column::zeros(1, len)
    }
    fn tell(&mut self, gates: &[&[Product]], masks: Vec<FreshMask>) -> Result<Vec<Column>, Abort> {
        self.0 = self.0.checked_sub(1).ok_or(Abort::new(CheckFailed))?;
        Clear::new(1).lanes()[0].tell(gates, masks)
    }
}

struct Failing([FailingLane; 2], Clear);

impl Backend for Failing {
    fn planes(&self) -> usize {
        1
    }

    fn engines(&mut self) -> (Vec<&mut dyn Lane>, &mut dyn PermutationQueue) {
        (self.0.iter_mut().map(|lane| lane as _).collect(), self.1.engines().1)
    }

    fn shuffle(&mut self, _: Vec<Column>) -> Result<Vec<Column>, Abort> {
        unreachable!()
    }

    fn route(&mut self, _: Vec<Column>, _: Ways) -> Result<RouteId, Abort> {
        unreachable!()
    }

    fn random_route(&mut self, _: usize) -> Result<RouteId, Abort> {
        unreachable!("no test here makes a tour")
    }
    fn aim(&mut self, _: RouteId, _: &[u32]) -> Result<(), Abort> {
        unreachable!("no test here makes a tour")
    }
    fn forget(&mut self, _: RouteId) {}

    fn open(&mut self, _: &Column) -> Result<Vec<u64>, Abort> {
        unreachable!("nothing is opened")
    }

    fn coin(&mut self) -> Result<[u8; 32], Abort> {
        unreachable!()
    }
}

#[test]
fn a_check_that_fails_in_any_layer_of_a_reduction_is_reported_as_such() {
    let reduce = |layers| {
        let mut backend = Failing([layers; 2].map(FailingLane), Clear::new(1));
        let (mut machine, span) = (Opener::new(&mut backend)?, Span::even(2, 200));
        let column: Column = (0..4 * 200).map(|at| at % 7 == 0).collect();
        let bits = Vec::from_iter(Evaluated::split(&column, 4).iter_mut().map(|it| it.on_span(&span)));
        let (runs, values) = (Runs::new(&mut machine, &bits[0])?, Int::unsigned(&bits[1..]));
        let totals =
            runs.reduce(&mut machine, &[(Reduction::Sum, values.clone()), (Reduction::Max, values)])?;
        let again = runs.reduce(&mut machine, &[(Reduction::Sum, totals[1].clone())])?;
        machine.evaluate(&[again[0].bits(), totals[0].bits()].concat())
    };
    let aborts = Vec::from_iter((0..).map_while(|layers| reduce(layers).err()));
    assert!(aborts.len() > 20 && aborts.iter().all(|abort| abort.cause::<CheckFailed>().is_some()));
}
