//! Made-up economies. `docs/economies.md` describes them.

mod thin;
mod trade;
mod variations;

use rand::{Rng, SeedableRng};

use self::thin::Reach;
use crate::{Economy, Row, optimum};
pub use variations::Variations;

/// A generator whose output is fixed by its specification, so that a seed names one economy.
type Random = rand_pcg::Pcg64Mcg;

/// Who trades with whom.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// Anyone trades with anyone. Firms' sizes have a heavy tail, and a pair has about 2.5 invoices.
    Market,
    /// A market with far more uneven amounts.
    Wild,
    /// Supply chains 8 deep, in which 3% of the links go anywhere.
    Tiers,
    /// Supply chains 30 deep.
    Deep,
    /// Towns of 500 firms on a circle, with 2% of the links between distant towns.
    Regions,
    /// The same towns without the distant links.
    Circle,
    /// An ordinary night: what earlier nights' clearing left of a market, and one day's invoices.
    /// About 70% of the invoices asked for are still outstanding.
    Nightly,
    /// Like a real payment network: most firms have a few invoices and hubs tens of thousands, a pair has
    /// one or two, half are round sums, and the largest 1% hold over half of the value.
    Payments,
    /// The same, with over 95% of the value in the largest 1%.
    WildPayments,
    /// A market in which a pair has one invoice, which is the dearest kind to clear.
    Spot,
    /// Firms of one size on a square, trading within two steps.
    Plane,
    /// Villages of 50 firms in a line, trading with the next on either side.
    Line,
    /// The same, but three in four of the debts between villages run one way.
    River,
    /// Firms of one size, trading with anyone. With few invoices a firm, its cycles are long.
    Uniform,
}

/// All that determines an economy.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// Who trades with whom.
    pub kind: Kind,
    /// The number of firms, at least 2. Some may end up without an invoice.
    pub firms: u32,
    /// The number of invoices, before [`Variations`] add to it.
    pub invoices: usize,
    /// Names one economy among all of this kind and size.
    pub seed: u64,
    /// What to spoil or add afterwards.
    pub variations: Variations,
}

impl Recipe {
    /// A recipe without variations.
    pub fn plain(kind: Kind, firms: u32, invoices: usize, seed: u64) -> Self {
        Self { kind, firms, invoices, seed, variations: Variations::default() }
    }

    /// Makes the economy.
    ///
    /// # Panics
    /// If there are fewer than two firms.
    pub fn generate(&self) -> Economy {
        assert!(self.firms >= 2, "it takes two firms to trade");
        let random = &mut Random::seed_from_u64(self.seed);
        let mut thin = |reach| thin::invoices(reach, self.firms, self.invoices, random);
        let mut rows = match self.kind {
            Kind::Plane => thin(Reach::Plane(2)),
            Kind::Line => thin(Reach::Villages(0.5)),
            Kind::River => thin(Reach::Villages(0.75)),
            Kind::Uniform => thin(Reach::Anywhere),
            Kind::Nightly => nightly(self.firms, self.invoices, random),
            kind => trade::invoices(kind, self.firms, self.invoices, random),
        };
        self.variations.apply(&mut rows, self.firms, random);
        Economy::numbered(rows)
    }
}

/// Starts from a month's invoices. Each night clears them exactly, then each day pays one outstanding
/// invoice in 45 and issues a thirtieth of a month's.
fn nightly(firms: u32, month: usize, random: &mut Random) -> Vec<Row> {
    let nights = match firms {
        ..=4_000 => 30,
        4_001..=40_000 => 20,
        _ => 8,
    };
    let day = month.div_ceil(30);
    let mut outstanding = trade::invoices(Kind::Market, firms, month + nights * day, random);
    let later = outstanding.split_off(month);
    for issued in later.chunks(day.max(1)) {
        let left = |(row, setoff): (&Row, u64)| Row::new(row.debtor, row.creditor, row.amount_cents - setoff);
        outstanding = outstanding.iter().zip(optimum::setoffs(&outstanding)).map(left).collect();
        outstanding.retain(|row| row.amount_cents > 0 && !random.random_ratio(1, 45));
        outstanding.extend(issued);
    }
    outstanding
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;
    use crate::check;

    fn share_cleared(economy: &Economy) -> f64 {
        let totals = check(economy, &optimum::setoffs(economy.rows())).unwrap();
        totals.cleared_cents as f64 / totals.confirmed_cents as f64
    }

    #[test]
    fn every_kind_comes_in_every_size_and_a_seed_names_one_economy() {
        for &kind in Kind::value_variants() {
            for (firms, invoices) in [(2, 0), (2, 1), (3, 10), (1000, 5), (200, 3000)] {
                let economy = Recipe::plain(kind, firms, invoices, 1).generate();
                assert!(kind == Kind::Nightly || economy.rows().len() == invoices);
                assert!(economy.firms().len() <= firms as usize);
                assert!(economy.rows().iter().all(|row| row.capacity_cents() > 0));
                assert_eq!(economy, Recipe::plain(kind, firms, invoices, 1).generate());
            }
            let [first, second] = [1, 2].map(|seed| Recipe::plain(kind, 50, 500, seed).generate());
            assert_ne!(first, second);
        }
    }

    #[test]
    fn an_ordinary_night_has_far_less_to_clear_than_the_first() {
        let [first, ordinary] =
            [Kind::Market, Kind::Nightly].map(|kind| Recipe::plain(kind, 1000, 30_000, 1).generate());
        assert!(share_cleared(&first) > 0.3);
        assert!((0.002..0.05).contains(&share_cleared(&ordinary)));
    }

    #[test]
    fn twists_do_what_they_say() {
        let varied =
            |variations| Recipe { variations, ..Recipe::plain(Kind::Market, 300, 10_000, 1) }.generate();
        let share = |economy: &Economy, test: fn(&Row) -> bool| {
            economy.rows().iter().filter(|row| test(row)).count() as f64 / economy.rows().len() as f64
        };
        let spoilt = varied(Variations { no_shows: 0.1, disagree: 0.2, hub: 0.3, ..Variations::default() });
        assert!((0.08..0.12).contains(&share(&spoilt, |row| !row.debtor_confirms || !row.creditor_confirms)));
        assert!((0.18..0.22).contains(&share(&spoilt, |row| row.amount_cents != row.creditor_amount_cents)));
        assert!((0.28..0.4).contains(&share(&spoilt, |row| row.debtor == 0 || row.creditor == 0)));

        let grafted =
            varied(Variations { chain: vec![20], ring: vec![30], outliers: 3, ..Variations::default() });
        assert_eq!((grafted.firms().len(), grafted.rows().len()), (350, 10_000 + 21 + 30 + 3));
        assert!(optimum::setoffs(grafted.rows())[10_003..].iter().all(|&setoff| setoff > 0));
    }
}
