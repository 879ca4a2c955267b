//! Firms of uneven size, the links among them, and invoices along the links.

use std::collections::HashSet;
use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use rand_distr::StandardNormal;

use super::{Kind, Random};
use crate::Row;

pub(super) const MEAN_CENTS: f64 = 75_000.0;
const MAX_CENTS: f64 = i32::MAX as f64;
const FIRMS_A_TOWN: usize = 500;

/// The distributions of a kind's firms and amounts.
struct Laws {
    /// The index of the Pareto law of firms' sizes.
    size_index: f64,
    /// No size exceeds the number of firms to this power.
    largest_size_power: f64,
    /// Two links may join the same pair, so a pair has somewhat more.
    invoices_a_link: f64,
    /// The standard deviation of the logarithm of a link's level of prices.
    spread: f64,
    /// A factor on all amounts.
    magnitude: f64,
    has_round_sums: bool,
}

impl Laws {
    fn of(kind: Kind) -> Self {
        let market = Self {
            size_index: 1.4,
            largest_size_power: 0.62,
            invoices_a_link: 2.5,
            spread: 1.2,
            magnitude: 1.0,
            has_round_sums: false,
        };
        let payments = Self {
            size_index: 0.55,
            largest_size_power: 0.75,
            invoices_a_link: 1.0,
            spread: 2.2,
            has_round_sums: true,
            ..market
        };
        match kind {
            Kind::Wild => Self { spread: 3.0, ..market },
            Kind::Payments => payments,
            Kind::WildPayments => Self { spread: 4.5, magnitude: 400.0, ..payments },
            Kind::Spot => Self { invoices_a_link: 1.0, ..market },
            _ => market,
        }
    }
}

pub(super) fn invoices(kind: Kind, firms: u32, count: usize, random: &mut Random) -> Vec<Row> {
    let laws = Laws::of(kind);
    let population = Population::new(firms as usize, &laws, random);
    let mut links: Vec<(usize, usize)> = Vec::new();
    while links.is_empty() {
        let tries = (count as f64 / laws.invoices_a_link).max(1.0) as usize;
        links.extend((0..tries).filter_map(|_| population.link(kind, random)));
    }

    if kind == Kind::Spot {
        // A small population may have too few pairs, so the search for new ones is bounded.
        let mut seen = HashSet::new();
        let more = (0..count).filter_map(|_| population.link(kind, random));
        links = links.into_iter().chain(more).filter(|&link| seen.insert(link)).take(count).collect();
    }

    // Each link has its own level of prices, which is higher between large firms.
    let level = |&(debtor, creditor): &(usize, usize)| {
        lognormal(laws.spread, random) * (population.sizes[debtor] * population.sizes[creditor]).powf(0.15)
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
    let numbers = shuffled_numbers(firms, random);
    invoices.shuffle(random);
    let row = |(link, value): (usize, f64)| {
        let (debtor, creditor) = links[link];
        let cents = ((value * scale).min(MAX_CENTS) * laws.magnitude).round().max(1.0) as u64;
        let is_round = laws.has_round_sums && random.random();
        Row::new(numbers[debtor], numbers[creditor], if is_round { leading_digit(cents) } else { cents })
    };
    invoices.into_iter().map(row).collect()
}

pub(super) fn shuffled_numbers(firms: u32, random: &mut Random) -> Vec<u32> {
    let mut numbers: Vec<u32> = (0..firms).collect();
    numbers.shuffle(random);
    numbers
}

fn leading_digit(cents: u64) -> u64 {
    cents - cents % 10u64.pow(cents.ilog10())
}

/// Firms in a line, so that a tier or a town is a range of them.
struct Population {
    sizes: Vec<f64>,
    buying: Weights,
    selling: Weights,
}

impl Population {
    fn new(firms: usize, laws: &Laws, random: &mut Random) -> Self {
        let largest = (firms as f64).powf(laws.largest_size_power);
        let pareto = |_| (1.0 - random.random::<f64>()).powf(-1.0 / laws.size_index).min(largest);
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
            Kind::Tiers => self.tier_above(debtor, 8, random)?,
            Kind::Deep => self.tier_above(debtor, 30, random)?,
            Kind::Regions => self.town_near(debtor, 0.02, random),
            Kind::Circle => self.town_near(debtor, 0.0, random),
            _ => everyone,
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
