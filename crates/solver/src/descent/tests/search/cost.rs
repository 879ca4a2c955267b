//! What a descent costs, as a sum over its stages. Each kind of stage is counted once, on the circuit.

use std::collections::HashMap;
use std::mem::{Discriminant, discriminant};
use std::sync::RwLock;

use gridlock_circuit::Tally;

use super::super::{Debts, descended};
use super::cases::Case;
use crate::descent::stage::Task;
use crate::descent::{DescentSchedule, DescentStage};
use crate::tree::MendStage;

/// Stages are counted on the first so many firms of an economy.
const MOST_FIRMS: usize = 2000;

/// A stage's tasks, and the part of a mend beside them.
type Kind = ([Option<Discriminant<Task>>; 2], Option<Discriminant<MendStage>>);

pub struct CostModel {
    firms: usize,
    debts: Debts,
    measure: fn(Tally) -> u64,
    means: RwLock<HashMap<Kind, f64>>,
}

impl CostModel {
    pub fn new(case: &Case, measure: fn(Tally) -> u64) -> Self {
        let firms = case.firms.min(MOST_FIRMS);
        let debts = case.debts.iter().filter(|debt| debt.0 < firms);
        let mut debts = Vec::from_iter(debts.map(|&(from, to, cents)| (from, to % firms, cents)));
        debts[0].2 = super::WIDEST_DEBT;
        Self { firms, debts, measure, means: RwLock::default() }
    }

    pub fn cost(&self, schedule: &DescentSchedule) -> f64 {
        let next = |stage: &DescentStage| {
            stage.next(schedule, stage.mend(schedule).map(|(mend, at)| mend.stage_after(at)))
        };
        let kinds = std::iter::successors(Some(DescentStage::FIRST), next).map(|it| kind(it, schedule));
        let means = self.means.read().unwrap();
        let known: Option<f64> = kinds.map(|kind| means.get(&kind)).sum();
        drop(means);
        known.unwrap_or_else(|| {
            self.count(schedule);
            self.cost(schedule)
        })
    }

    /// Runs the circuit, and notes the kinds that are new.
    fn count(&self, schedule: &DescentSchedule) {
        let schedule = &DescentSchedule { iterations_a_stage: 1, ..schedule.clone() };
        let mut costs = HashMap::<_, Vec<_>>::new();
        for (stage, tally) in descended(self.firms, &self.debts, schedule, 1).stages {
            costs.entry(kind(stage, schedule)).or_default().push((self.measure)(tally) as f64);
        }
        let mut means = self.means.write().unwrap();
        for (kind, costs) in costs {
            means.entry(kind).or_insert(costs.iter().sum::<f64>() / costs.len() as f64);
        }
    }
}

fn kind(stage: DescentStage, schedule: &DescentSchedule) -> Kind {
    let tasks = stage.tasks(schedule);
    (
        [0, 1].map(|place| tasks.get(place).map(discriminant)),
        stage.mend(schedule).map(|(_, at)| discriminant(&at)),
    )
}
