//! The steps that only [`Mode::UntilOptimal`] takes.

use gridlock_circuit::{Abort, Int};

use super::{BEST, Ending, FELL_BACK, Stage, Step};
use crate::Mode;
use crate::exact::Exact;
use crate::graph::Graph;
use crate::slopes::Direction;

impl Step<'_, '_> {
    /// Opens one bit: is the best flow so far optimal?
    pub(super) fn certify(&mut self, graph: &Graph, blocks: u32) -> Result<Stage, Abort> {
        let (mut exact, mut best) = (Exact::load(self.machine, self.vault, graph), self.best(graph));
        let mut fell_back = self.fell_back();
        if blocks > 0 {
            fell_back = fell_back & !exact.end_block(self.machine, graph, &mut best)?;
            exact.store(self.machine, self.vault)?;
        }
        let optimal = exact.certifies(self.machine, graph, &best, self.schedule.certificate_passes)?;
        self.vault.put(self.machine, &[(BEST, &best), (FELL_BACK, &Int::from(&(fell_back & !&optimal)))])?;

        let certified = self.machine.open(&optimal)?[0];
        Ok(match self.job.mode {
            Mode::UntilOptimal { max_blocks } if !certified && blocks < max_blocks => {
                Stage::Refine { blocks, tide: 0 }
            }
            _ => Stage::Distribute(Ending { blocks, certified: Some(certified) }),
        })
    }

    pub(super) fn refine(&mut self, graph: &Graph, blocks: u32, tide: usize) -> Result<Stage, Abort> {
        let mut exact = Exact::load(self.machine, self.vault, graph);
        exact.tide(self.machine, graph, Direction::of_tide(tide), self.schedule.block_rounds)?;
        exact.store(self.machine, self.vault)?;
        Ok(match tide + 1 {
            tide if tide < self.schedule.block_tides => Stage::Refine { blocks, tide },
            _ => Stage::Certify { blocks: blocks + 1 },
        })
    }
}
