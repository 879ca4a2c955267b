//! The steps from the best flow to the statements.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::Abort;

use super::{AUDIT, Ending, STATEMENTS, Stage, Step};
use crate::exact::Exact;
use crate::graph::Graph;
use crate::layout::Sides;
use crate::result::{self, Checked};

const SETOFFS: Sides<&str> = Sides(["setoffs of payables", "setoffs of receivables"]);

impl Step<'_, '_> {
    pub(super) fn distribute(&mut self, graph: &Graph, ending: Ending) -> Result<Stage, Abort> {
        let best = self.best(graph);
        let flow = graph.share(self.machine, &best)?;
        let setoffs = Sides::from_fn(|side| {
            self.grouping(side).distribute(&self.confirmed(side), graph.capacity(side), &flow[side])
        });
        self.vault.put(self.machine, &Side::BOTH.map(|side| (SETOFFS[side], &setoffs[side])))?;
        Ok(Stage::Finish(ending))
    }

    pub(super) fn finish(&mut self, graph: Graph, ending: Ending) -> Result<Stage, Abort> {
        let (on_side, open) = (&self.layout.on_side, self.open());
        let setoffs = Sides::from_fn(|side| self.vault.take(SETOFFS[side], on_side[side].chosen()));
        let confirmed = Sides::from_fn(|side| self.confirmed(side));
        let Checked { setoffs, total, refused } =
            result::check(self.machine, self.layout, confirmed, setoffs)?;
        let upper_bound = match ending.certified {
            Some(true) => {
                let best = self.best(&graph);
                self.machine.total(&best)?
            }
            _ if self.job.audited => {
                let exact = Exact::load(self.machine, self.vault, &graph);
                exact.upper_bound(self.machine, &graph, self.schedule.tightenings)?
            }
            _ => self.machine.total(graph.capacity(Payable))?,
        };
        let fell_back = self.fell_back() | refused;
        self.vault.put_rows(AUDIT, result::audit(self.machine, &total, &upper_bound, &fell_back)?);

        // The statements are the widest table of a run, so all else makes room for them.
        graph.forget(self.machine)?;
        self.vault.keep_only(&[AUDIT]);
        let setoffs = Sides::from_fn(|side| setoffs[side].expand(&on_side[side]));
        let setoffs = setoffs[Payable].xor(&setoffs[Receivable]);
        self.vault.put_rows(STATEMENTS, result::statements(self.machine, &open, &setoffs)?);
        Ok(Stage::Done(ending))
    }
}
