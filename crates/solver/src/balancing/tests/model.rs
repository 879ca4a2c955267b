//! Settling and sweeps on plain integers. The circuit must give the same flow, to the cent.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_graph::Sides;

use crate::balancing::Sweep;
use crate::balancing::flood::{LENGTHS, joins_at};
use crate::balancing::lengths::{BITS_OVER_MEAN, CLASSES, SINK_CLASSES};

/// One account as one of its firms sees it.
#[derive(Clone, Copy)]
pub struct Arc {
    pub account: usize,
    pub side: Side,
    pub firm: usize,
    pub far: usize,
}

/// Each firm's arc to its parent.
pub type Parents = Vec<Option<Arc>>;

pub struct Model {
    pub firms: usize,
    /// In the order of the circuit. An account goes by the place of its payable.
    pub arcs: Sides<Vec<Arc>>,
    pub capacity: Vec<i64>,
    pub flow: Vec<i64>,
    gain: Vec<i64>,
    /// Each firm's largest flow at the start.
    largest: Vec<i64>,
    /// Each firm's root in the tree of the last settling.
    roots: Vec<usize>,
    mean_bits: Vec<i64>,
}

fn bits(value: i64) -> i64 {
    (64 - value.leading_zeros()).into()
}

impl Model {
    /// Takes the arguments of [`crate::test_graphs::graph`], a flow for each debt, and a price for each firm.
    pub fn new(firms: usize, debts: &[(usize, usize, i64)], flow: &[i64], price: &[i64]) -> Self {
        let padding = (0..firms).map(|firm| (firm, firms - 1 - firm, 0));
        let all = Vec::from_iter(debts.iter().copied().chain(padding));
        let order = |side: Side| {
            let mut order = Vec::from_iter(0..all.len());
            order.sort_by_key(|&i| [all[i].0, all[i].1][side as usize]);
            order
        };
        let payables = order(Payable);
        let mut place = vec![0; all.len()];
        payables.iter().enumerate().for_each(|(account, &i)| place[i] = account);
        let arcs = Sides::from_fn(|side| {
            let arc = |i: usize| {
                let ends = [all[i].0, all[i].1];
                Arc { account: place[i], side, firm: ends[side as usize], far: ends[1 - side as usize] }
            };
            Vec::from_iter(order(side).into_iter().map(arc))
        });
        let flow = Vec::from_iter(payables.iter().map(|&i| flow.get(i).copied().unwrap_or(0)));
        let mut largest = vec![0; firms];
        arcs.0.iter().flatten().for_each(|arc| largest[arc.firm] |= flow[arc.account]);
        Self {
            firms,
            capacity: payables.iter().map(|&i| all[i].2).collect(),
            gain: arcs[Payable].iter().map(|arc| 4096 + price[arc.far] - price[arc.firm]).collect(),
            arcs,
            flow,
            largest,
            roots: Vec::new(),
            mean_bits: Vec::new(),
        }
    }

    pub fn surplus(&self) -> Vec<i64> {
        let mut surplus = vec![0; self.firms];
        for arc in &self.arcs[Payable] {
            surplus[arc.firm] += self.flow[arc.account];
            surplus[arc.far] -= self.flow[arc.account];
        }
        surplus
    }

    /// The excess is the surplus times `sign`.
    fn lowers(arc: Arc, sign: i64) -> bool {
        (arc.side == Payable) == (sign > 0)
    }

    fn residual(&self, arc: Arc, sign: i64) -> i64 {
        let flow = self.flow[arc.account];
        if Self::lowers(arc, sign) { flow } else { self.capacity[arc.account] - flow }
    }

    fn send(&mut self, arc: Arc, sign: i64, amount: i64) {
        self.flow[arc.account] += if Self::lowers(arc, sign) { -amount } else { amount };
    }

    fn measure(&self) -> Vec<i64> {
        let (mut sums, mut counts) = (vec![0; self.firms], vec![0; self.firms]);
        for (surplus, &root) in self.surplus().into_iter().zip(&self.roots) {
            sums[root] += surplus.max(!surplus);
            counts[root] += i64::from(surplus != 0);
        }
        self.roots.iter().map(|&root| (bits(sums[root]) - bits(counts[root])).max(0)).collect()
    }

    pub fn settle(&mut self, tree: &Parents) {
        let surplus = self.surplus();
        let below = descendant_sums(tree, &surplus);
        for &link in tree.iter().flatten() {
            let wish = surplus[link.firm] + below[link.firm];
            self.send(link, 1, wish.clamp(-self.residual(link, -1), self.residual(link, 1)));
        }
        let root = |firm| std::iter::successors(Some(firm), |&firm: &usize| Some(tree[firm]?.far)).last();
        self.roots = (0..self.firms).filter_map(root).collect();
        self.mean_bits = self.measure();
    }

    fn class(&self, arc: Arc, sweep: &Sweep, sign: i64) -> usize {
        let own = bits(self.largest[arc.firm] | self.largest[arc.far]);
        let gain = self.gain[arc.account];
        let loses = sweep.heeds_prices && Self::lowers(arc, sign) != (gain < 0);
        let toll = if loses { ((gain.max(!gain) + 1024) / 2048).min(3) } else { 0 };
        let lacking =
            own.min(self.mean_bits[arc.firm] + BITS_OVER_MEAN as i64) - bits(self.residual(arc, sign)) + toll;
        lacking.clamp(0, CLASSES as i64 - 1) as usize
    }

    /// `codes[pass]` has the code of each arc.
    fn flood(&self, sweep: &Sweep, sign: i64, codes: &[Sides<Vec<i64>>]) -> Parents {
        let (surplus, mut reached) = (self.surplus(), vec![None; self.firms]);
        let mut parents: Parents = vec![None; self.firms];
        for (pass, codes) in codes.iter().enumerate() {
            for ((reached, &surplus), mean_bits) in reached.iter_mut().zip(&surplus).zip(&self.mean_bits) {
                let class = (mean_bits - bits(surplus.max(!surplus))).clamp(0, SINK_CLASSES as i64 - 1);
                if surplus * sign < 0 && joins_at(sweep, class as usize) == pass {
                    reached.get_or_insert(pass);
                }
            }
            let mut sums = vec![0; self.firms];
            let mut first: Parents = vec![None; self.firms];
            for (&arc, code) in
                [Payable, Receivable].iter().flat_map(|&side| self.arcs[side].iter().zip(&codes[side]))
            {
                let class = self.class(arc, sweep, sign);
                let has_heard = reached[arc.far].is_some_and(|time| time + LENGTHS[class] <= pass + 1);
                if has_heard && self.residual(arc, sign) > 0 && class * sweep.wait <= pass {
                    sums[arc.firm] ^= code;
                    first[arc.firm].get_or_insert(arc);
                }
            }
            for firm in 0..self.firms {
                if reached[firm].is_none() && sums[firm] != 0 {
                    reached[firm] = Some(pass + 1);
                    parents[firm] = first[firm];
                }
            }
        }
        parents
    }

    pub fn sweep(&mut self, number: usize, sweep: &Sweep, codes: &[Sides<Vec<i64>>]) {
        let sign = if number.is_multiple_of(2) { 1 } else { -1 };
        let forest = self.flood(sweep, sign, codes);
        self.mean_bits = self.measure();
        let excess = Vec::from_iter(self.surplus().iter().map(|it| it * sign));
        let most = Vec::from_iter(forest.iter().map(|link| link.map_or(0, |arc| self.residual(arc, sign))));
        let added = Vec::from_iter((0..self.firms).map(|firm| excess[firm].clamp(0, most[firm])));
        let inflow = descendant_sums(&forest, &added);
        for &link in forest.iter().flatten() {
            self.send(link, sign, (excess[link.firm] + inflow[link.firm]).clamp(0, most[link.firm]));
        }
    }
}

fn descendant_sums(parents: &Parents, values: &[i64]) -> Vec<i64> {
    let mut sums = vec![0; values.len()];
    for (&link, value) in parents.iter().zip(values) {
        std::iter::successors(link, |link| parents[link.far]).for_each(|link| sums[link.far] += value);
    }
    sums
}
