//! Trees like those of the circuit, by union-find and with other coins, so that the model can run at full size.

use std::cmp::Reverse;

use super::super::schedule::{DescentSchedule, FLOW_FRACTION, HEAVIEST, PERTURBATION_BITS};
use super::model::{Network, PlainTree, Trees, descend, log, settle, top};
use crate::tree::{LOT_BITS, Mend, Probe};

/// The model's flow on such trees, once the last has carried what it can.
pub fn settled(network: &Network, schedule: &DescentSchedule, seed: u64) -> Vec<i64> {
    let trees = &mut PlainTrees::new(network, seed);
    // Sums are as wide as for a book of 8,192 invoices, or as the largest debt needs.
    let capacity_bits = network.capacity.iter().map(|&cents| top(cents) as usize + 1).fold(53, usize::max);
    let mut outcome = descend(network, schedule, capacity_bits + FLOW_FRACTION, trees);
    settle(network, &mut outcome);
    outcome.flow
}

pub struct PlainTrees<'a> {
    network: &'a Network,
    random: fastrand::Rng,
    tree: PlainTree,
}

/// The pieces of a forest. Each is named by its firms' first place in the order of seniority.
struct Pieces(Vec<u32>);

impl Pieces {
    fn name(&mut self, mut place: u32) -> u32 {
        while self.0[place as usize] != place {
            self.0[place as usize] = self.0[self.0[place as usize] as usize];
            place = self.0[place as usize];
        }
        place
    }

    fn join(&mut self, one: u32, other: u32) -> bool {
        let [one, other] = [one, other].map(|place| self.name(place));
        self.0[one.max(other) as usize] = one.min(other);
        one != other
    }
}

impl<'a> PlainTrees<'a> {
    pub fn new(network: &'a Network, seed: u64) -> Self {
        let tree = PlainTree { order: (0..network.firms as u32).collect(), link: vec![None; network.firms] };
        Self { network, random: fastrand::Rng::with_seed(seed), tree }
    }

    /// The length of each subtree's sketch.
    fn rivals(&mut self, weights: &[i32]) -> Vec<i32> {
        let mut words = vec![0_i64; self.network.firms];
        for ((from, to), weight) in self.network.ends().zip(weights) {
            let word = ((32 + self.random.u128(..32)) << weight >> 6) as i64;
            words[from] ^= word;
            words[to] ^= word;
        }
        self.tree.up(words, |left, right| left ^ right).into_iter().map(|word| top(word) + 1).collect()
    }

    /// Hangs each tree from its most senior firm.
    fn hang(&mut self, links: &[u32]) {
        let Network { firms, debtor, creditor, .. } = self.network;
        let mut around = vec![Vec::new(); *firms];
        for &account in links {
            let ends = [debtor[account as usize], creditor[account as usize]];
            around[ends[0] as usize].push((ends[1], account));
            around[ends[1] as usize].push((ends[0], account));
        }
        let roots = std::mem::take(&mut self.tree.order);
        let mut is_seen = vec![false; *firms];
        for root in roots {
            let mut stack = vec![(root, None)];
            while let Some((firm, link)) = stack.pop() {
                if !std::mem::replace(&mut is_seen[firm as usize], true) {
                    self.tree.order.push(firm);
                    self.tree.link[firm as usize] = link;
                    stack.extend(
                        around[firm as usize].iter().map(|&(far, account)| (far, Some((firm, account)))),
                    );
                }
            }
        }
    }
}

impl Trees for PlainTrees<'_> {
    /// They take nothing from the trees' coins.
    fn perturbations(&mut self) -> Vec<i64> {
        let mut random = self.random.clone().fork();
        let most = 1 << (PERTURBATION_BITS - 1);
        (0..self.network.firms).map(|_| random.i64(-most..most)).collect()
    }

    fn mend(&mut self, mend: Mend, weights: &[i32]) -> PlainTree {
        let network = self.network;
        let sizes = self.tree.up(vec![1; network.firms], |sum, child| sum + child);
        let mut seniority = |size: &usize| size << LOT_BITS | self.random.usize(..1 << LOT_BITS);
        let seniority = Vec::from_iter(sizes.iter().map(&mut seniority));
        let rivals = self.rivals(weights);
        self.tree.order.sort_by_key(|&firm| Reverse(seniority[firm as usize]));
        let firm_at = |place: usize| self.tree.order[place] as usize;
        let mut place = vec![0; network.firms];
        self.tree.order.iter().zip(0..).for_each(|(&firm, number)| place[firm as usize] = number);
        let ends = |account: u32| {
            [&network.debtor, &network.creditor].map(|firms| place[firms[account as usize] as usize])
        };
        let mut pieces = Pieces((0..network.firms as u32).collect());
        let strong = |(link, &rival): (&Option<(u32, u32)>, &i32)| {
            let (_, account) = (*link)?;
            (rival < weights[account as usize] + mend.weak as i32).then_some(account)
        };
        let mut links = Vec::from_iter(self.tree.link.iter().zip(&rivals).filter_map(strong));
        links.retain(|&account| pieces.join(ends(account)[0], ends(account)[1]));

        let live = (0..weights.len() as u32).filter(|&account| weights[account as usize] > 0);
        let mut between = Vec::from_iter(live.map(|account| (ends(account), account)));
        for round in 0..mend.rounds {
            between.iter_mut().for_each(|(ends, _)| *ends = ends.map(|end| pieces.name(end)));
            between.retain(|([one, other], _)| one != other);
            let tag = |_| if mend.is_first { self.random.u8(..64) } else { 0 };
            let tags = Vec::from_iter((0..network.firms).map(tag));
            let mut best = vec![None; network.firms];
            for &([one, other], account) in &between {
                for [own, far] in [[one, other], [other, one]].map(|ends| ends.map(|end| end as usize)) {
                    let (weight, [root, far_root]) = (weights[account as usize], [own, far].map(firm_at));
                    let waits =
                        mend.margin_of(round).is_some_and(|margin| weight + (margin as i32) < rivals[root]);
                    if mend.is_first || (seniority[far_root] > seniority[root] && !waits) {
                        best[own] = best[own].max(Some((weight, tags[far], account)));
                    }
                }
            }
            let chosen = best.into_iter().flatten().map(|(_, _, account)| account);
            links.extend(chosen.filter(|&account| pieces.join(ends(account)[0], ends(account)[1])));
        }
        self.hang(&links);
        self.tree.clone()
    }

    fn probe(&mut self, probe: Probe, weights: &[i32]) -> Vec<i32> {
        let Self { network, random, tree } = self;
        let own =
            Vec::from_iter(tree.link.iter().map(|link| link.map(|(_, account)| weights[account as usize])));
        let length = |weight: Option<i32>| weight.map_or(0, |weight| (HEAVIEST - weight) / 4);
        let heights = own.iter().map(|&weight| (2 * random.i64(0..4) - 3) << length(weight));
        let heights = tree.down(heights.collect(), i64::wrapping_add);
        let size = |((from, to), &weight): ((usize, usize), &i32)| {
            i64::from(weight > 0) << (top((heights[from] - heights[to]).abs()) + weight / 2 - 14).clamp(0, 23)
        };
        let mut sizes = Vec::from_iter(network.ends().zip(weights).map(size));
        tree.link.iter().flatten().for_each(|&(_, account)| sizes[account as usize] = 0);

        let mut sums = vec![0; network.firms];
        for _ in 0..probe.samples {
            let crossing =
                network.imbalance(sizes.iter().map(|size| size * (2 * i64::from(random.bool()) - 1)));
            let crossing = tree.up(crossing, i64::wrapping_add);
            sums.iter_mut().zip(crossing).for_each(|(sum, crossing)| *sum += crossing.abs());
        }
        let offset = 99 + 16 - 2 * log(probe.samples as i64) - probe.gain;
        let divisor = |(sum, own): (i64, Option<i32>)| match sum {
            0 => own.unwrap_or(HEAVIEST),
            _ => ((2 * log(sum) - 8 * length(own) + offset) >> 2).max(own.unwrap_or(0)),
        };
        sums.into_iter().zip(own).map(divisor).collect()
    }
}
