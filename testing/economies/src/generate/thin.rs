//! Economies without hubs, in which debts reach far only through many firms.

use rand::Rng;

use super::Random;
use super::trade::{MEAN_CENTS, lognormal, shuffled_numbers};
use crate::Row;

const FIRMS_A_VILLAGE: i64 = 50;
/// The share of invoices that leave their village.
const LEAVING: f64 = 0.12;
/// The standard deviation of the logarithm of an amount.
const SPREAD: f64 = 1.3;

/// Where a firm finds its suppliers.
#[derive(Clone, Copy)]
pub(super) enum Reach {
    Anywhere,
    /// On a square, within so many steps in each coordinate.
    Plane(i64),
    /// In its own village, or in the next one along a line. Of those, this share is downstream.
    Villages(f64),
}

impl Reach {
    /// The result may be the buyer itself, or lie beyond the edge.
    fn supplier(self, buyer: i64, firms: i64, random: &mut Random) -> Option<i64> {
        match self {
            Self::Anywhere => Some(random.random_range(0..firms)),
            Self::Plane(steps) => {
                let side = firms.isqrt();
                let [row, column] =
                    [buyer / side, buyer % side].map(|at| at + random.random_range(-steps..=steps));
                (0..side).contains(&column).then_some(row * side + column)
            }
            Self::Villages(downstream) => {
                let way = if random.random_bool(downstream) { 1 } else { -1 };
                let village = buyer / FIRMS_A_VILLAGE + way * i64::from(random.random_bool(LEAVING));
                Some(village * FIRMS_A_VILLAGE + random.random_range(0..FIRMS_A_VILLAGE))
            }
        }
    }
}

pub(super) fn invoices(reach: Reach, firms: u32, count: usize, random: &mut Random) -> Vec<Row> {
    let (numbers, firms) = (shuffled_numbers(firms, random), i64::from(firms));
    let median = MEAN_CENTS / (SPREAD * SPREAD / 2.0).exp();
    let invoice = || {
        let debtor = random.random_range(0..firms);
        let creditor = reach.supplier(debtor, firms, random)?;
        let cents = (median * lognormal(SPREAD, random)).ceil() as u64;
        (creditor != debtor && (0..firms).contains(&creditor))
            .then(|| Row::new(numbers[debtor as usize], numbers[creditor as usize], cents))
    };
    std::iter::repeat_with(invoice).flatten().take(count).collect()
}
