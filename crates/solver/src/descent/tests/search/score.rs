//! How badly the model does on one economy, with the settlement's sweeps but no splitting, pair netting or rings.

use gridlock_book::Side::{Payable, Receivable};
use gridlock_graph::Sides;

use super::super::model::{Network, Outcome, PlainTree, Trees, descend, settle};
use super::super::network;
use super::super::plain_trees::PlainTrees;
use super::cases::{Case, Loss};
use crate::Schedule;
use crate::balancing::BalanceSchedule;
use crate::balancing::tests::model::{Arc, Model, Parents};
use crate::descent::schedule::{FLOW_FRACTION, PRICE_FRACTION};

/// Beyond this share, each tenfold loss counts about as much again as being inexact at all.
const TOLERANCE: f64 = 1e-7;
/// A loss beyond the aim counts so much more.
const AIM: f64 = 5e-6;
const BEYOND_THE_AIM: f64 = 8.0;
/// Honest firms may lose this many times the share that the whole economy may.
const HONEST_ALLOWANCE: f64 = 1e3;
/// The splitting gives up about so many cents for each that is out of balance.
const DROPPED_FOR_A_CENT: i128 = 10;
/// Large losses are too rare to learn from. So two warnings of them count too: that the sweeps were needed, and that the
/// descent ended further out of balance than this share.
const NEEDING_SWEEPS: f64 = 0.25;
const USUAL_IMBALANCE: f64 = 3e-3;

/// What the model leaves.
pub struct Modelled {
    pub loss: Loss,
    /// Whether the tree alone left any imbalance.
    pub needs_sweeps: bool,
    /// The descent's own, as a share of its total.
    pub imbalance: f64,
}

/// But for the warnings it is zero for an exact result, and otherwise 1 and more, by the logarithm of the loss.
pub fn score(case: &Case, schedule: &Schedule, coins: u64) -> f64 {
    let Modelled { loss, needs_sweeps, imbalance } = modelled(case, schedule, coins);
    let loss = loss.of_all.min(1.0).max(loss.of_honest / HONEST_ALLOWANCE);
    let inexactness = if loss > 0.0 { 1.0 + (loss / TOLERANCE).ln_1p() / 2.0 } else { 0.0 };
    let warnings =
        NEEDING_SWEEPS * f64::from(needs_sweeps) + (imbalance / USUAL_IMBALANCE).ln().max(0.0) / 2.0;
    inexactness + BEYOND_THE_AIM * f64::from(loss > AIM) + warnings
}

pub fn modelled(case: &Case, schedule: &Schedule, coins: u64) -> Modelled {
    let network = &network(case.firms, &case.debts);
    let trees = &mut PlainTrees::new(network, coins);
    let flow_bits = super::WIDEST_DEBT.ilog2() as usize + 1 + FLOW_FRACTION;
    let rough = descend(network, &schedule.descent, flow_bits, trees);
    let mut settled = Outcome { flow: rough.flow.clone(), prices: Vec::new(), tree: rough.tree.clone() };
    settle(network, &mut settled);
    let needs_sweeps = imbalance(network, &settled.flow) > 0;
    let flow = match needs_sweeps {
        true => swept(case, network, &schedule.balancing, &rough, trees, coins),
        false => settled.flow,
    };
    let dropped = DROPPED_FOR_A_CENT * imbalance(network, &flow);
    // Rounding leaves about a cent at each firm.
    let imbalance = (imbalance(network, &rough.flow) - 2 * case.firms as i128).max(0) as f64;
    let total = rough.flow.iter().map(|&cents| cents as f64).sum::<f64>();
    Modelled {
        loss: case.loss(&of_debts(network, &flow), dropped),
        needs_sweeps,
        imbalance: imbalance / (total + 1.0),
    }
}

/// Leaves out the padding.
pub fn of_debts(network: &Network, flow: &[i64]) -> Vec<i64> {
    flow.iter().zip(&network.capacity).filter(|(_, capacity)| **capacity > 0).map(|(&flow, _)| flow).collect()
}

pub fn imbalance(network: &Network, flow: &[i64]) -> i128 {
    network.imbalance(flow.iter().copied().map(i128::from)).iter().map(|cents| cents.abs()).sum()
}

fn swept(
    case: &Case,
    network: &Network,
    schedule: &BalanceSchedule,
    rough: &Outcome,
    trees: &mut PlainTrees,
    coins: u64,
) -> Vec<i64> {
    let prices = Vec::from_iter(rough.prices.iter().map(|price| price >> (PRICE_FRACTION - 12)));
    let mut model = Model::new(case.firms, &case.debts, &of_debts(network, &rough.flow), &prices);
    let mut random = fastrand::Rng::with_seed(coins);
    model.settle(&parents(network, &rough.tree));
    for number in 0..schedule.all_sweeps() {
        let sweep = schedule.sweep(number);
        if sweep.mends {
            let weight = |(&flow, &capacity): (&i64, &i64)| {
                i32::from(capacity > 0) + 64 - flow.min(capacity - flow).leading_zeros() as i32
            };
            let weights = Vec::from_iter(model.flow.iter().zip(&model.capacity).map(weight));
            model.settle(&parents(network, &trees.mend(schedule.mend(number), &weights)));
        }
        if imbalance(network, &model.flow) == 0 {
            break;
        }
        let mut codes = |_| Sides::from_fn(|_| model.flow.iter().map(|_| random.i64(1..8)).collect());
        let codes = Vec::from_iter((0..sweep.passes).map(&mut codes));
        model.sweep(number, &sweep, &codes);
    }
    model.flow
}

fn parents(network: &Network, tree: &PlainTree) -> Parents {
    let arc = |(firm, link): (usize, &Option<(u32, u32)>)| {
        let (far, account) = link.map(|(far, account)| (far as usize, account as usize))?;
        let side = if network.debtor[account] as usize == firm { Payable } else { Receivable };
        Some(Arc { account, side, firm, far })
    };
    tree.link.iter().enumerate().map(arc).collect()
}
