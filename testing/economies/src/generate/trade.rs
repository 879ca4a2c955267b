//! Firms of uneven size, the links among them, and invoices along the links.

use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_distr::StandardNormal;

use super::{Kind, Random};
use crate::Row;

pub(super) const MEAN_CENTS: f64 = 75_000.0;
const MAX_CENTS: f64 = i32::MAX as f64;
const INVOICES_A_LINK: f64 = 2.5;
const FIRMS_A_TOWN: usize = 500;

pub(super) fn invoices(kind: Kind, firms: u32, count: usize, random: &mut Random) -> Vec<Row> {
    let population = Population::new(firms as usize, random);
    let mut links: Vec<(usize, usize)> = Vec::new();
    while links.is_empty() {
        let tries = (count as f64 / INVOICES_A_LINK).max(1.0) as usize;
        links.extend((0..tries).filter_map(|_| population.link(kind, random)));
    }

    // Each link has its own level of prices, which is higher between large firms.
    let spread = if kind == Kind::Wild { 3.0 } else { 1.2 };
    let level = |&(debtor, creditor): &(usize, usize)| {
        lognormal(spread, random) * (population.sizes[debtor] * population.sizes[creditor]).powf(0.15)
    };
    let levels: Vec<f64> = links.iter().map(level).collect();

    // Each link has one invoice, and busy links get the rest.
    let busyness = Weights::new(links.iter().map(|_| lognormal(1.0, random)));
    let invoice = |place| {
        let link = if place < links.len() { place } else { busyness.draw(0..links.len(), random) };
        (link, levels[link] * lognormal(0.9, random))
    };
    let mut invoices: Vec<(usize, f64)> = (0..count).map(invoice).collect();
    let scale = MEAN_CENTS * count as f64 / invoices.iter().map(|(_, value)| value).sum::<f64>();

    // Neither a firm's number nor a row's place may give the structure away.
    let mut numbers: Vec<u32> = (0..firms).collect();
    numbers.shuffle(random);
    invoices.shuffle(random);
    let row = |(link, value): (usize, f64)| {
        let (debtor, creditor) = links[link];
        Row::new(numbers[debtor], numbers[creditor], (value * scale).round().clamp(1.0, MAX_CENTS) as u64)
    };
    invoices.into_iter().map(row).collect()
}

/// Firms in a line, so that a tier or a town is a range of them.
struct Population {
    sizes: Vec<f64>,
    buying: Weights,
    selling: Weights,
}

impl Population {
    fn new(firms: usize, random: &mut Random) -> Self {
        let largest = (firms as f64).powf(0.62);
        let pareto = |_| (1.0 - random.random::<f64>()).powf(-1.0 / 1.4).min(largest);
        let sizes: Vec<f64> = (0..firms).map(pareto).collect();
        let buying = Weights::new(sizes.iter().map(|size| size.powf(0.85) * lognormal(0.6, random)));
        let selling = Weights::new(sizes.iter().map(|size| size * lognormal(0.9, random)));
        Self { sizes, buying, selling }
    }

    /// Draws a buyer and looks for its supplier. Firms in the last tier mostly have none.
    fn link(&self, kind: Kind, random: &mut Random) -> Option<(usize, usize)> {
        let everyone = 0..self.sizes.len();
        let debtor = self.buying.draw(everyone.clone(), random);
        let suppliers = match kind {
            Kind::Market | Kind::Wild | Kind::Nightly => everyone,
            Kind::Tiers => self.tier_above(debtor, 8, random)?,
            Kind::Deep => self.tier_above(debtor, 30, random)?,
            Kind::Regions => self.town_near(debtor, 0.02, random),
            Kind::Circle => self.town_near(debtor, 0.0, random),
        };
        let creditor = (!suppliers.is_empty()).then(|| self.selling.draw(suppliers, random))?;
        (creditor != debtor).then_some((debtor, creditor))
    }

    fn tier_above(&self, buyer: usize, tiers: usize, random: &mut Random) -> Option<Range<usize>> {
        if random.random_bool(0.03) {
            return Some(0..self.sizes.len());
        }
        let tier = buyer * tiers / self.sizes.len() + if random.random_bool(0.25) { 2 } else { 1 };
        (tier < tiers).then(|| self.group(tier, tiers))
    }

    fn town_near(&self, buyer: usize, distant_share: f64, random: &mut Random) -> Range<usize> {
        let towns = (self.sizes.len() / FIRMS_A_TOWN).max(4);
        let home = buyer * towns / self.sizes.len();
        let town = match random.random::<f64>() {
            ..0.88 => home,
            draw if draw >= 1.0 - distant_share => random.random_range(0..towns),
            _ if random.random() => home + 1,
            _ => home + towns - 1,
        };
        self.group(town % towns, towns)
    }

    fn group(&self, group: usize, groups: usize) -> Range<usize> {
        group * self.sizes.len() / groups..(group + 1) * self.sizes.len() / groups
    }
}

/// Running totals of weights, from 0, which allow a draw from any range of them.
struct Weights(Vec<f64>);

impl Weights {
    fn new(weights: impl Iterator<Item = f64>) -> Self {
        let mut totals = vec![0.0];
        weights.for_each(|weight| totals.push(totals[totals.len() - 1] + weight));
        Self(totals)
    }

    fn draw(&self, Range { start, end }: Range<usize>, random: &mut Random) -> usize {
        let point = self.0[start] + random.random::<f64>() * (self.0[end] - self.0[start]);
        start + self.0[start + 1..end].partition_point(|&total| total <= point)
    }
}

/// A factor with median 1.
pub(super) fn lognormal(spread: f64, random: &mut Random) -> f64 {
    (spread * random.sample::<f64, _>(StandardNormal)).exp()
}
