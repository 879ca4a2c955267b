//! Ways to make an economy harder or less tidy.

use rand::Rng;

use super::Random;
use super::trade::{MEAN_CENTS, lognormal};
use crate::Row;

const MAX_CENTS: u64 = 1_000_000_000_000;

/// What to spoil or add. The default changes nothing.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Variations")]
pub struct Variations {
    /// The share of invoices that one side leaves out of its book.
    #[arg(long, value_name = "SHARE", default_value_t, value_parser = share)]
    pub no_shows: f64,
    /// The share of firms that confirm nothing at all.
    #[arg(long, value_name = "SHARE", default_value_t, value_parser = share)]
    pub absent_firms: f64,
    /// The share of invoices for which the creditor's book has another amount.
    #[arg(long, value_name = "SHARE", default_value_t, value_parser = share)]
    pub disagree: f64,
    /// Make firm 0 a party to this share of the invoices.
    #[arg(long, value_name = "SHARE", default_value_t, value_parser = share)]
    pub hub: f64,
    /// Add a chain of this many new firms, from one old firm to another. May be repeated.
    #[arg(long, value_name = "FIRMS")]
    pub chain: Vec<u32>,
    /// Add a ring of this many new firms that trade with nobody else. May be repeated.
    #[arg(long, value_name = "FIRMS")]
    pub ring: Vec<u32>,
    /// Add this many invoices of about 100,000 times the median. Each three form a triangle.
    #[arg(long = "giants", value_name = "INVOICES", default_value_t)]
    pub outliers: usize,
    /// Draw every amount afresh, so that each number of bits up to 34 is as likely as any other.
    #[arg(long)]
    pub any_size: bool,
    /// Multiply all amounts by this, within 1 cent and 10^12 cents.
    #[arg(long, value_name = "FACTOR")]
    pub scale: Option<f64>,
}

fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("give a number from 0 to 1")
}

impl Variations {
    /// Added rows come last, and are never spoilt: one missing link would undo a whole graft.
    pub(super) fn apply(&self, rows: &mut Vec<Row>, firms: u32, random: &mut Random) {
        let ordinary = rows.len();
        for row in rows.iter_mut().filter(|row| row.debtor != 0 && row.creditor != 0) {
            if random.random_bool(self.hub) {
                *(if random.random() { &mut row.debtor } else { &mut row.creditor }) = 0;
            }
        }
        if self.any_size {
            for row in rows.iter_mut() {
                *row = Row::new(row.debtor, row.creditor, cents(random.random_range(0.0..34.0_f64).exp2()));
            }
        }
        self.add_outliers(rows, firms, random);
        self.graft(rows, firms, random);
        if let Some(factor) = self.scale {
            for row in rows.iter_mut() {
                *row = Row::new(row.debtor, row.creditor, cents(row.amount_cents as f64 * factor));
            }
        }
        self.spoil(&mut rows[..ordinary], firms, random);
    }

    fn add_outliers(&self, rows: &mut Vec<Row>, firms: u32, random: &mut Random) {
        if self.outliers == 0 || rows.is_empty() {
            return;
        }
        let mut amounts: Vec<u64> = rows.iter().map(|row| row.amount_cents).collect();
        let outlier = 100_000.0 * *amounts.select_nth_unstable(rows.len() / 2).1 as f64;
        let end = rows.len() + self.outliers;
        while rows.len() < end {
            let corners = rand::seq::index::sample(random, firms as usize, firms.min(3) as usize);
            add_path(rows, corners.iter().chain([corners.index(0)]).map(|firm| firm as u32), outlier, random);
        }
        rows.truncate(end);
    }

    fn graft(&self, rows: &mut Vec<Row>, firms: u32, random: &mut Random) {
        let (ordinary, mut next) = (rows.len(), firms);
        let mut new_firms = |count: u32| {
            next += count;
            next - count..next
        };
        for &length in &self.chain {
            // A chain from an invoice's creditor back to its debtor is sure to close a cycle.
            let closing =
                if ordinary == 0 { Row::new(0, 1, 0) } else { rows[random.random_range(0..ordinary)] };
            let path = [closing.creditor].into_iter().chain(new_firms(length)).chain([closing.debtor]);
            add_path(rows, path, MEAN_CENTS, random);
        }
        for &length in &self.ring {
            let ring = new_firms(length);
            add_path(rows, ring.clone().chain(ring.take(1)), MEAN_CENTS, random);
        }
    }

    fn spoil(&self, rows: &mut [Row], firms: u32, random: &mut Random) {
        let present: Vec<bool> = (0..firms).map(|_| !random.random_bool(self.absent_firms)).collect();
        for row in rows {
            row.debtor_confirms = present[row.debtor as usize];
            row.creditor_confirms = present[row.creditor as usize];
            if random.random_bool(self.no_shows) {
                *(if random.random() { &mut row.debtor_confirms } else { &mut row.creditor_confirms }) =
                    false;
            }
            if random.random_bool(self.disagree) {
                // A slip in one of the low bits, which is the hardest kind to notice.
                row.creditor_amount_cents ^= 1 << random.random_range(0..12);
            }
        }
    }
}

/// Each firm owes the next a little more or less than `typical_cents`.
fn add_path(rows: &mut Vec<Row>, firms: impl Iterator<Item = u32>, typical_cents: f64, random: &mut Random) {
    let firms: Vec<u32> = firms.collect();
    let invoice = |pair: &[u32]| Row::new(pair[0], pair[1], cents(typical_cents * lognormal(0.3, random)));
    rows.extend(firms.windows(2).map(invoice));
}

fn cents(amount: f64) -> u64 {
    (amount.round() as u64).clamp(1, MAX_CENTS)
}
