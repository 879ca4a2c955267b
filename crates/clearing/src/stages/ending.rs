//! The steps from the best flow to the statements.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Int, Key, Vector};
use gridlock_graph::{Graph, Sides};
use gridlock_solver::BoundStage;

use super::joining::{CONFIRMED, IS_TOLD, MATCHED_RANK};
use super::{AUDIT, Ending, STATEMENTS, Stage, StepContext};
use crate::accounts::{self, LastInvoice};
use crate::result;

const SETOFFS: Sides<Key<Vector>> =
    Sides([Key::new("setoffs of payables"), Key::new("setoffs of receivables")]);

impl StepContext<'_, '_> {
    pub(super) fn distribute(&mut self, graph: &Graph, ending: Ending) -> Result<Stage, Abort> {
        let best = self.with_solver(graph, |solver| solver.flow());
        let flow = graph.copy_to_reverse_arcs(self.machine, &best)?;
        let (confirmed, rank) = (self.confirmed(Receivable), accounts::rank(self.layout));
        let (of_creditors, last) = self.grouping(Receivable).distribute(
            &confirmed,
            &rank,
            graph.capacity(Receivable),
            &flow[Receivable],
        );

        // Only the creditor's book has the order of the due dates, so it tells the debtor's where the flow ended.
        let mut tell = |values: &Int| graph.of_reverse_arcs(self.machine, values);
        let last = LastInvoice { rank: tell(&last.rank)?, setoff: tell(&last.setoff)? };
        let payables = &self.layout.on_side[Payable];
        let (outstanding, is_confirmed) =
            (self.outstanding_amounts().compress(payables), self.is_confirmed(Payable));
        let rank = self.state.take(MATCHED_RANK, payables.chosen());
        let setoffs =
            Sides([self.grouping(Payable).follow(&outstanding, &is_confirmed, &rank, &last), of_creditors]);
        self.state.put(self.machine, &Side::BOTH.map(|side| SETOFFS[side].with(&setoffs[side])))?;
        Ok(match self.job.audited && ending.certified != Some(true) {
            true => Stage::Bound(ending, BoundStage::Tighten),
            false => Stage::Finish(ending),
        })
    }

    pub(super) fn bound(&mut self, graph: &Graph, ending: Ending, stage: BoundStage) -> Result<Stage, Abort> {
        let next = self.with_solver(graph, |solver| solver.bound(stage))?;
        Ok(next.map_or(Stage::Finish(ending), |stage| Stage::Bound(ending, stage)))
    }

    pub(super) fn finish(&mut self, graph: Graph, ending: Ending) -> Result<Stage, Abort> {
        let (on_side, outstanding) = (&self.layout.on_side, self.outstanding_amounts());
        let setoffs = Sides::from_fn(|side| self.state.take(SETOFFS[side], on_side[side].chosen()));
        let confirmed = Sides::from_fn(|side| self.confirmed(side));
        let checked = result::check(self.machine, self.layout, confirmed, setoffs)?;
        let upper_bound = match ending.certified {
            Some(true) => {
                let best = self.with_solver(&graph, |solver| solver.flow());
                self.machine.total(&best)?
            }
            _ if self.job.audited => self.with_solver(&graph, |solver| solver.upper_bound()),
            _ => self.machine.total(graph.capacity(Payable))?,
        };
        let fell_back = self.with_solver(&graph, |solver| solver.fell_back());
        self.state.put_rows(AUDIT, result::audit(self.machine, &checked, &upper_bound, fell_back)?);

        let [is_told, is_confirmed] =
            [IS_TOLD, CONFIRMED].map(|key| self.state.get(key, self.layout.slots.inner()).bit(0));
        let told = result::told(&is_told, &is_confirmed);

        // The statements are the widest table of a run, so all else makes room for them.
        graph.forget(self.machine)?;
        self.state.keep_only(AUDIT);
        self.state.put_rows(
            STATEMENTS,
            result::statements(self.machine, self.layout, &outstanding, &told, checked)?,
        );
        Ok(Stage::Done(ending))
    }
}
