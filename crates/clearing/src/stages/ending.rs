//! The steps from the best flow to the statements.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Key, Leak, Vector};
use gridlock_graph::{Graph, Sides};
use gridlock_solver::BoundStage;

use super::joining::{CONFIRMED, IS_TOLD, PARTNERS};
use super::{AUDIT, Ending, STATEMENTS, Stage, StepContext};
use crate::result;

const SETOFFS: Sides<Key<Vector>> =
    Sides([Key::new("setoffs of payables"), Key::new("setoffs of receivables")]);

impl StepContext<'_, '_> {
    pub(super) fn distribute(&mut self, graph: &Graph, ending: Ending) -> Result<Stage, Abort> {
        let best = self.with_solver(graph, |solver| solver.flow());
        let flow = graph.copy_to_reverse_arcs(self.machine, &best)?;
        let (slots, on_side) = (self.layout.slots.inner(), &self.layout.on_side);
        let confirmed = self.confirmed(Receivable);
        let of_creditors =
            self.grouping(Receivable).distribute(&confirmed, graph.capacity(Receivable), &flow[Receivable]);

        // Only the creditor's book has the order of the due dates, so each payable is told by its match.
        let (sent, partners) = (of_creditors.expand(&on_side[Receivable]), self.state.take(PARTNERS, slots));
        let arrived = self.machine.scatter(sent.bits(), &partners, slots, Leak::ShuffledPermutation)?;
        let setoffs = Sides([sent.with_bits(&arrived).compress(&on_side[Payable]), of_creditors]);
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
