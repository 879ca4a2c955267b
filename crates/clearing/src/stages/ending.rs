//! The steps from the best flow to the statements.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Int, Key, Leak, Scalar, Vector};
use gridlock_graph::{Graph, Sides};
use gridlock_solver::{BoundStage, is_near};

use super::joining::{CONFIRMED, IS_TOLD, MATCHED_RANK};
use super::{AUDIT, Ending, STATEMENTS, Stage, StepContext};
use crate::accounts::{self, LastInvoice};
use crate::result;

const SETOFFS: Sides<Key<Vector>> =
    Sides([Key::new("setoffs of payables"), Key::new("setoffs of receivables")]);
/// For each receivable account, the rank of the last invoice that its flow reaches.
const LAST_RANK: Key<Vector> = Key::new("ranks of last invoices");
const COPIES_DIFFER: Key<Scalar> = Key::new("copies differ");
/// Whether the setoffs of some account do not add up to its flow.
const MISSES_FLOW: Key<Scalar> = Key::new("flow was missed");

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
        let told = LastInvoice { rank: tell(&last.rank)?, setoff: tell(&last.setoff)? };
        let payables = &self.layout.on_side[Payable];
        let (outstanding, is_confirmed) =
            (self.outstanding_amounts().compress(payables), self.is_confirmed(Payable));
        let rank = self.state.get(MATCHED_RANK, payables.chosen());
        let setoffs =
            Sides([self.grouping(Payable).follow(&outstanding, &is_confirmed, &rank, &told), of_creditors]);
        let parts = Side::BOTH.map(|side| SETOFFS[side].with(&setoffs[side]));
        self.state.put(self.machine, &[&parts[..], &[LAST_RANK.with(&last.rank)]].concat())?;
        Ok(Stage::Compare(ending))
    }

    /// The join has given both copies of an invoice the same amount and rank. So they have the same setoff if, in both
    /// books, their account is set off whole before one rank and not at all after it, and has the same sum.
    pub(super) fn compare(&mut self, graph: &Graph, ending: Ending) -> Result<Stage, Abort> {
        let on_side = &self.layout.on_side;
        let last_rank = self.state.take(LAST_RANK, graph.accounts(Receivable).inner());
        let last_rank = Sides([graph.of_reverse_arcs(self.machine, &last_rank)?, last_rank]);
        let rank =
            Sides([self.state.take(MATCHED_RANK, on_side[Payable].chosen()), accounts::rank(self.layout)]);
        let Sides([(debtors_err, of_debtors), (creditors_err, of_creditors)]) = Sides::from_fn(|side| {
            let (grouping, setoffs) =
                (self.grouping(side), self.state.get(SETOFFS[side], on_side[side].chosen()));
            let errs = grouping.out_of_turn(&self.confirmed(side), &setoffs, &rank[side], &last_rank[side]);
            (self.layout.slots_on(side).any(&errs), grouping.sum(&setoffs))
        });
        let errs = debtors_err | creditors_err;
        self.machine.schedule_early(&[of_debtors.bits(), std::slice::from_ref(&errs)].concat());

        let of_creditors = graph.of_reverse_arcs(self.machine, &of_creditors)?;
        let flow = self.with_solver(graph, |solver| solver.flow());
        let differs_from = |sums: &Int| graph.accounts(Payable).any(&of_debtors.xor(sums).is_nonzero());
        let copies_differ = Int::from(&self.machine.any(&(errs | differs_from(&of_creditors)))?);
        let misses_flow = Int::from(&self.machine.any(&differs_from(&flow))?);
        self.state
            .put(self.machine, &[COPIES_DIFFER.with(&copies_differ), MISSES_FLOW.with(&misses_flow)])?;
        Ok(match self.job.audited && ending.certified != Some(true) {
            true => Stage::Bound(ending, BoundStage::Tighten),
            false => Stage::Finish(ending),
        })
    }

    pub(super) fn bound(&mut self, graph: &Graph, ending: Ending, stage: BoundStage) -> Result<Stage, Abort> {
        let next = self.with_solver(graph, |solver| solver.bound(stage))?;
        Ok(next.map_or(Stage::Finish(ending), |stage| Stage::Bound(ending, stage)))
    }

    pub(super) fn finish(&mut self, graph: Graph, mut ending: Ending) -> Result<Stage, Abort> {
        let (on_side, outstanding) = (&self.layout.on_side, self.outstanding_amounts());
        let setoffs = Sides::from_fn(|side| self.state.take(SETOFFS[side], on_side[side].chosen()));
        let confirmed = Sides::from_fn(|side| self.confirmed(side));
        let [copies_differ, misses_flow] =
            [COPIES_DIFFER, MISSES_FLOW].map(|key| self.state.get_scalar(key, self.machine.lanes()).bit(0));
        let checked = result::check(self.machine, self.layout, confirmed, setoffs, copies_differ)?;

        // The certificate was about the solver's flow, and took its validity for granted.
        let was_proved = ending.certified == Some(true);
        if was_proved {
            let holds = !(misses_flow | checked.refused());
            ending.certified = Some(self.open_one_bit(holds, Leak::Optimality)?);
        }
        let mut fell_back = self.with_solver(&graph, |solver| solver.fell_back());
        let upper_bound = match ending.certified {
            Some(true) => checked.total().clone(),
            _ if self.job.audited && !was_proved => {
                let bound = self.with_solver(&graph, |solver| solver.upper_bound());
                fell_back = fell_back | !is_near(checked.total(), &bound);
                bound
            }
            _ => self.machine.total(graph.capacity(Payable))?,
        };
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
