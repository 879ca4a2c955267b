//! The steps from the best flow to the statements.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Int, Key, Leak, Reduction, Scalar, Span, Vector};
use gridlock_graph::{Graph, Sides};
use gridlock_solver::{BoundStage, is_near};

use super::joining::{CONFIRMED, DEBTS, IS_TOLD, MATCHED_RANK};
use super::{AUDIT, Ending, STATEMENTS, Stage, StepContext};
use crate::accounts::{self, LastInvoice};
use crate::result::{self, Checked};
use crate::slices::Slice;

/// By slice, each slot's setoff, and their sum in each account.
const SETOFFS: Sides<Key<Vector>> =
    Sides([Key::new("setoffs of payables"), Key::new("setoffs of receivables")]);
const SUMS: Sides<Key<Vector>> = Sides([Key::new("sums of payables"), Key::new("sums of receivables")]);
const DEBTS_OF_RECEIVABLES: Key<Vector> = Key::new("debts of receivables");
const FLOW_OF_RECEIVABLES: Key<Vector> = Key::new("flows of receivables");
/// For each account, the rank of the last invoice that its flow reaches, and that one's setoff. At first each slice
/// has those of its receivables.
const LAST_RANK: Sides<Key<Vector>> =
    Sides([Key::new("ranks of last payables"), Key::new("ranks of last receivables")]);
const LAST_SETOFF: Key<Vector> = Key::new("setoffs of last invoices");
/// Whether anything that was checked so far is wrong.
const IS_FAULTY: Key<Scalar> = Key::new("setoffs are faulty");
/// The sum of the setoffs that were checked so far.
const TOTAL: Key<Scalar> = Key::new("total of the setoffs");
/// Whether the setoffs of some account do not add up to its flow.
const MISSES_FLOW: Key<Scalar> = Key::new("flow was missed");

impl StepContext<'_, '_> {
    pub(super) fn distribute(
        &mut self,
        graph: &Graph,
        ending: Ending,
        number: usize,
    ) -> Result<Stage, Abort> {
        if number == 0 {
            let best = self.with_solver(graph, |solver| solver.flow());
            let flow = graph.copy_to_reverse_arcs(self.machine, &best)?;
            let debts = graph.copy_to_reverse_arcs(self.machine, &self.state.take(DEBTS, best.span()))?;
            let parts =
                [FLOW_OF_RECEIVABLES.with(&flow[Receivable]), DEBTS_OF_RECEIVABLES.with(&debts[Receivable])];
            self.state.put(self.machine, &parts)?;
        }
        let slices = self.slices();
        let slice = &slices.get(number);
        let (setoffs, last) = self.grouping(slice, Receivable).distribute(
            &self.confirmed(slice, Receivable),
            &accounts::rank(self.layout, slice),
            &self.of_accounts(slice, DEBTS_OF_RECEIVABLES, Receivable),
            &self.of_accounts(slice, FLOW_OF_RECEIVABLES, Receivable),
        );
        let parts =
            [(SETOFFS[Receivable], setoffs), (LAST_RANK[Receivable], last.rank), (LAST_SETOFF, last.setoff)];
        self.put_for(slice, &parts)?;
        Ok(slices.after(number).map_or(Stage::Follow(ending, 0), |next| Stage::Distribute(ending, next)))
    }

    /// Only the creditor's book has the order of the due dates, so it tells the debtor's where the flow ended.
    fn tell_debtors(&mut self, graph: &Graph) -> Result<(), Abort> {
        self.state.remove(FLOW_OF_RECEIVABLES);
        self.state.remove(DEBTS_OF_RECEIVABLES);
        let [rank, setoff] =
            [LAST_RANK[Receivable], LAST_SETOFF].map(|key| self.take_accounts(key, Receivable));
        let told_rank = graph.of_reverse_arcs(self.machine, &rank)?;
        let told_setoff = graph.of_reverse_arcs(self.machine, &setoff)?;
        let parts = [
            LAST_RANK[Receivable].with(&rank),
            LAST_RANK[Payable].with(&told_rank),
            LAST_SETOFF.with(&told_setoff),
        ];
        self.state.put(self.machine, &parts)
    }

    pub(super) fn follow(&mut self, graph: &Graph, ending: Ending, number: usize) -> Result<Stage, Abort> {
        if number == 0 {
            self.tell_debtors(graph)?;
        }
        let slices = self.slices();
        let slice = &slices.get(number);
        let [rank, setoff] =
            [LAST_RANK[Payable], LAST_SETOFF].map(|key| self.of_accounts(slice, key, Payable));
        let setoffs = self.grouping(slice, Payable).follow(
            &slice.on_side(Payable, &self.outstanding_amounts()),
            &self.is_confirmed(slice, Payable),
            &self.of_payables(slice, MATCHED_RANK),
            &LastInvoice { rank, setoff },
        );
        self.put_for(slice, &[(SETOFFS[Payable], setoffs)])?;
        Ok(slices.after(number).map_or(Stage::Inspect(ending, 0), |next| Stage::Follow(ending, next)))
    }

    /// The join has given both copies of an invoice the same amount and rank. So they have the same setoff if, in both
    /// books, their account is set off whole before one rank and not at all after it, and has the same sum.
    pub(super) fn inspect(&mut self, ending: Ending, number: usize) -> Result<Stage, Abort> {
        self.state.remove(LAST_SETOFF);
        let slices = self.slices();
        let slice = &slices.get(number);
        let layout = &slice.layout;
        let setoffs = Sides::from_fn(|side| {
            self.state.get(SETOFFS[side].numbered(number), layout.on_side[side].chosen())
        });
        let confirmed = Sides::from_fn(|side| self.confirmed(slice, side));
        let rank = Sides([self.of_payables(slice, MATCHED_RANK), accounts::rank(self.layout, slice)]);
        let Sides([(debtors_err, of_debtors), (creditors_err, of_creditors)]) = Sides::from_fn(|side| {
            let grouping = self.grouping(slice, side);
            let last_rank = self.of_accounts(slice, LAST_RANK[side], side);
            let errs = grouping.out_of_turn(&confirmed[side], &setoffs[side], &rank[side], &last_rank);
            (layout.slots_on(side).any(&errs), grouping.sum(&setoffs[side]))
        });
        let (is_invalid, sums) = result::inspect(layout, confirmed, setoffs);
        let parts = [(SUMS[Payable], of_debtors), (SUMS[Receivable], of_creditors)];
        parts.iter().for_each(|(_, sums)| self.machine.schedule_early(sums.bits()));

        let errs = Int::from(&(is_invalid | debtors_err | creditors_err));
        let found = self.machine.reduce(&[(Reduction::Union, errs), (Reduction::Sum, sums)])?;
        let mut is_faulty = found[0].bit(0);
        let mut total = found[1].clone();
        if number > 0 {
            is_faulty = is_faulty | self.scalar(IS_FAULTY).bit(0);
            total = total.shallow_add(&self.scalar(TOTAL));
        }
        self.state.put(self.machine, &[IS_FAULTY.with(&Int::from(&is_faulty)), TOTAL.with(&total)])?;
        self.put_for(slice, &parts)?;
        Ok(slices.after(number).map_or(Stage::Compare(ending), |next| Stage::Inspect(ending, next)))
    }

    pub(super) fn compare(&mut self, graph: &Graph, ending: Ending) -> Result<Stage, Abort> {
        LAST_RANK.0.into_iter().for_each(|key| self.state.remove(key));
        let Sides([of_debtors, of_creditors]) = Sides::from_fn(|side| self.take_accounts(SUMS[side], side));
        let of_creditors = graph.of_reverse_arcs(self.machine, &of_creditors)?;
        let flow = self.with_solver(graph, |solver| solver.flow());
        let differs_from = |sums: &Int| graph.accounts(Payable).any(&of_debtors.xor(sums).is_nonzero());
        let copies_differ = self.machine.any(&differs_from(&of_creditors))?;
        let is_faulty = Int::from(&(copies_differ | self.scalar(IS_FAULTY).bit(0)));
        let misses_flow = Int::from(&self.machine.any(&differs_from(&flow))?);
        self.state.put(self.machine, &[IS_FAULTY.with(&is_faulty), MISSES_FLOW.with(&misses_flow)])?;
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
        let slices = self.slices();
        let outstanding = self.outstanding_amounts();
        let [payables, receivables] = Side::BOTH.map(|side| {
            let part = |slice, span: &Span| self.state.take(SETOFFS[side].numbered(slice), span);
            slices.joined(|slice| slices.slots_on(slice, side), part)
        });
        let [is_faulty, misses_flow] = [IS_FAULTY, MISSES_FLOW].map(|key| self.scalar(key).bit(0));
        let checked = Checked::new(payables.xor(&receivables), &self.scalar(TOTAL), is_faulty);
        drop((payables, receivables));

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
        let turnout = self.turnout();
        self.state.put_rows(AUDIT, result::audit(self.machine, &checked, &upper_bound, fell_back, turnout)?);

        let [is_told, is_confirmed] =
            [IS_TOLD, CONFIRMED].map(|key| self.state.get(key, self.layout.slots.inner()).bit(0));
        let told = result::told(&is_told, &is_confirmed);

        // The statements are the widest table of a run, so all else makes room for them.
        graph.forget(self.machine)?;
        self.state.keep_only(AUDIT);
        self.state.put_rows(STATEMENTS, result::statements(self.machine, &outstanding, &told, checked)?);
        Ok(Stage::Done(ending))
    }

    pub(super) fn scalar(&mut self, key: Key<Scalar>) -> Int {
        self.state.get_scalar(key, self.machine.lanes())
    }

    /// A slice's part of a vector over all accounts of one side.
    fn of_accounts(&mut self, slice: &Slice, key: Key<Vector>, side: Side) -> Int {
        let own = self.slices().accounts(slice.number, side);
        self.state.get(key, own.whole()).compress(&own)
    }
}
