//! The economies that a schedule is judged on, each with its optimum.

use std::collections::BTreeMap;
use std::path::Path;

use fastrand::Rng;
use gridlock_book::MAX_AMOUNT_CENTS;
use gridlock_economies::generate::{Kind, Recipe};
use gridlock_economies::{Row, optimum};

use super::super::Debts;

const CAP: i64 = MAX_AMOUNT_CENTS as i64;

type Maker = fn(&mut Draft);

/// The kinds of made-up economies, by name.
const KINDS: [(&str, Maker); 8] = [
    ("markets", Draft::market),
    ("thin", Draft::thin),
    ("sparse", Draft::sparse),
    ("circles", Draft::circle),
    ("ties", Draft::ties),
    ("cents", Draft::cents),
    ("giants", Draft::giants),
    ("attacks", Draft::attack),
];

pub struct Case {
    pub name: String,
    pub firms: usize,
    pub debts: Debts,
    /// For each debt, whether it is between honest firms.
    is_honest: Vec<bool>,
    optimum: i128,
    /// What those debts clear by themselves, or within an optimum if that is less.
    honest_optimum: i128,
}

/// How far a flow is from the optimum, as shares of it.
#[derive(Clone, Copy, Default)]
pub struct Loss {
    pub of_all: f64,
    pub of_honest: f64,
}

impl Case {
    /// The seeds take these kinds in turn, or all if there are none.
    pub fn made_up(firms: usize, seed: u64, kinds: &[&str]) -> Self {
        let (name, make) = match kinds {
            [] => KINDS[seed as usize % KINDS.len()],
            _ => *KINDS.iter().find(|kind| kind.0 == kinds[seed as usize % kinds.len()]).expect("a kind"),
        };
        let random = Rng::with_seed(seed).fork();
        let mut draft = Draft { firms, random, is_honest: true, invoices: Vec::new() };
        make(&mut draft);
        let mut numbers = Vec::from_iter(0..firms);
        draft.random.shuffle(&mut numbers);
        let renumbered = |(ends, cents, is_honest): Invoice| (ends.map(|end| numbers[end]), cents, is_honest);
        Self::new(name, firms, draft.invoices.into_iter().map(renumbered))
    }

    /// A file as `gridlock generate` writes it. An attack has a further column `honest`, of 0 or 1.
    pub fn read(path: &Path) -> Self {
        let text = std::fs::read_to_string(path).unwrap();
        let mut lines = text.lines().map(|line| Vec::from_iter(line.split(',')));
        let honest = lines.next().unwrap().iter().position(|&name| name == "honest");
        let mut numbers = BTreeMap::new();
        let invoices = Vec::from_iter(lines.map(|fields| {
            let ends = [fields[1], fields[2]].map(|firm| {
                let next = numbers.len();
                *numbers.entry(firm).or_insert(next)
            });
            (ends, fields[3].parse().unwrap(), honest.is_none_or(|column| fields[column] != "0"))
        }));
        Self::new(&path.file_stem().unwrap().to_string_lossy(), numbers.len(), invoices)
    }

    fn new(name: &str, firms: usize, invoices: impl IntoIterator<Item = Invoice>) -> Self {
        let mut accounts = BTreeMap::new();
        for (ends, cents, is_honest) in
            invoices.into_iter().filter(|&([from, to], cents, _)| from != to && cents > 0)
        {
            let account = accounts.entry(ends).or_insert((0, true));
            *account = (CAP.min(account.0 + cents), account.1 && is_honest);
        }
        let debts = Vec::from_iter(accounts.iter().map(|(&[from, to], &(cents, _))| (from, to, cents)));
        let is_honest = Vec::from_iter(accounts.values().map(|&(_, is_honest)| is_honest));
        let best = |only_honest: bool| {
            let row = |(&(from, to, cents), &is_honest): (&(usize, usize, i64), &bool)| {
                Row::new(from as u32, to as u32, if only_honest && !is_honest { 0 } else { cents as u64 })
            };
            let setoffs = optimum::setoffs(&Vec::from_iter(debts.iter().zip(&is_honest).map(row)));
            totals(setoffs.into_iter().map(i128::from), &is_honest)
        };
        let [optimum, within] = best(false);
        let honest_optimum = if is_honest.contains(&false) { within.min(best(true)[0]) } else { 0 };
        Self { name: name.to_owned(), firms, debts, is_honest, optimum, honest_optimum }
    }

    /// The loss of a `flow` on the debts, if its lack of balance costs so many more cents.
    pub fn loss(&self, flow: &[i64], dropped: i128) -> Loss {
        let [total, honest] = totals(flow.iter().copied().map(i128::from), &self.is_honest);
        let lost = (self.optimum - total).abs() + dropped;
        // Another optimum may leave honest firms less, and is no loss.
        let honest_lost = if lost == 0 { 0 } else { (self.honest_optimum - honest + dropped).max(0) };
        Loss {
            of_all: lost as f64 / self.optimum.max(1) as f64,
            of_honest: honest_lost.min(self.honest_optimum) as f64 / self.honest_optimum.max(1) as f64,
        }
    }
}

/// That of all flows, and that of the honest ones.
fn totals(flow: impl Iterator<Item = i128>, is_honest: &[bool]) -> [i128; 2] {
    let add =
        |[all, honest]: [i128; 2], (cents, &is_honest)| [all + cents, honest + cents * i128::from(is_honest)];
    flow.zip(is_honest).fold([0; 2], add)
}

/// Its debtor and creditor, its cents, and whether it is honest.
type Invoice = ([usize; 2], i64, bool);

/// An economy that is being made up.
struct Draft {
    firms: usize,
    random: Rng,
    is_honest: bool,
    invoices: Vec<Invoice>,
}

impl Draft {
    fn market(&mut self) {
        use Kind::*;
        let kind = self.pick([Market, Market, Wild, Tiers, Nightly, Payments, WildPayments, Spot]);
        let invoices = self.random.usize(3 * self.firms..=30 * self.firms);
        self.generate(kind, self.firms, invoices);
    }

    fn thin(&mut self) {
        let kind = self.pick([Kind::Uniform, Kind::Plane, Kind::Deep, Kind::Market]);
        let invoices = self.random.usize(self.firms + 1..=4 * self.firms);
        self.generate(kind, self.firms, invoices);
    }

    /// Amounts are spread evenly over up to 40 powers of two. Firms trade with anybody, with hubs, or with neighbours.
    fn sparse(&mut self) {
        let spread = self.pick([3, 10, 17, 24, 32, 40]);
        let least = self.random.u32(..=40 - spread);
        let (skew, locality) = self.pick([(1, 0.0), (3, 0.0), (1, 0.9)]);
        for _ in 0..self.firms * self.pick([12, 15, 20, 30, 50, 80]) / 10 {
            let [debtor, anybody] =
                [(); 2].map(|()| (self.random.f64().powi(skew) * self.firms as f64) as usize);
            let neighbour = debtor + 3 * self.firms + self.random.usize(..7) - 3;
            let creditor = if self.random.f64() < locality { neighbour } else { anybody };
            let cents = self.amount(least, least + spread);
            self.owe(debtor, creditor, cents);
        }
    }

    /// A ring, with debts that skip some firms or run backwards. Those may be giants that lead nowhere.
    fn circle(&mut self) {
        let spread = self.pick([1, 3, 10]);
        let least = self.random.u32(3..=40 - spread);
        let (share, is_open) = (self.pick([0.1, 0.5, 1.0]), self.random.u8(..4) == 0);
        let reach = self.pick([-1..=-1, 2..=2, 2..=4, -3..=3]);
        for firm in 0..self.firms {
            let cents = self.amount(least, least + spread);
            self.owe(firm, firm + 1, cents);
            let other = firm as isize + self.random.isize(reach.clone());
            if self.random.f64() < share && (!is_open || (0..self.firms as isize).contains(&other)) {
                let cents = self.amount(least, if is_open { 40 } else { least + spread });
                self.owe(firm, other.rem_euclid(self.firms as isize) as usize, cents);
            }
        }
    }

    /// Multiples of one amount, perhaps off by a few cents, or a ring that nearly ties with its pairs.
    fn ties(&mut self) {
        let unit = self.amount(3, 38);
        if self.random.u8(..4) == 0 {
            return self.near_tie(0, unit);
        }
        let (multiples, noise) = self.pick([(1, 0), (1, 3), (4, 0), (4, 3)]);
        for _ in 0..self.random.usize(self.firms..=6 * self.firms) {
            let cents = unit * self.random.i64(1..=multiples) + self.random.i64(0..=noise);
            self.owe_at_random(cents);
        }
    }

    fn cents(&mut self) {
        let most = self.pick([1, 3, 10, 300]);
        for _ in 0..self.random.usize(self.firms..=6 * self.firms) {
            let cents = self.random.i64(1..=most);
            self.owe_at_random(cents);
        }
    }

    /// Up to two debts a firm are nearly at the cap, among others of up to 22 bits.
    fn giants(&mut self) {
        for _ in 0..self.random.usize(2 * self.firms..8 * self.firms) {
            let cents = self.amount(0, 22);
            self.owe_at_random(cents);
        }
        for _ in 0..self.random.usize(self.firms / 2..2 * self.firms) {
            let cents = CAP - self.random.i64(0..1000);
            self.owe_at_random(cents);
        }
    }

    /// A market, and colluders with giant debts who trade with it: a near tie, mutual debts, a tangle, or a band.
    fn attack(&mut self) {
        let honest = self.random.usize(self.firms / 4..=self.firms * 2 / 3).max(2);
        self.generate(Kind::Market, honest, 10 * honest);
        self.is_honest = false;
        let (first, shape) = (honest.min(self.firms - 1), self.random.u8(..4));
        let giant = self.pick([1 << 22, 1 << 32, CAP]);
        if shape == 0 {
            self.near_tie(first, giant);
        }
        for (colluder, ahead) in (first..self.firms).flat_map(|firm| (1..=3).map(move |ahead| (firm, ahead)))
        {
            let [cents, back] = [(); 2].map(|()| self.random.i64(giant / 8..=giant));
            let other = self.random.usize(first..self.firms);
            match shape {
                1 => [(colluder, other, cents), (other, colluder, back)]
                    .into_iter()
                    .for_each(|(from, to, cents)| self.owe(from, to, cents)),
                2 => self.owe(colluder, other, cents),
                3 if colluder + ahead < self.firms => self.owe(colluder, colluder + ahead, cents),
                _ => {}
            }
        }
        let bits = self.pick([1, 17]);
        for _ in 0..self.random.usize(1..=2 * (self.firms - first)) {
            let mut ends = [self.random.usize(..honest), self.random.usize(first..self.firms)];
            self.random.shuffle(&mut ends);
            let cents = self.amount(bits - 1, bits);
            self.owe(ends[0], ends[1], cents);
        }
    }

    /// A ring of an odd number of firms, in which every second debt is owed back. Those pairs clear one debt more.
    fn near_tie(&mut self, first: usize, cents: i64) {
        let length = (self.firms - first - 1) | 1;
        for place in 0..length {
            let [debtor, creditor] = [place, (place + 1) % length].map(|place| first + place);
            self.owe(debtor, creditor, cents);
            self.owe(creditor, debtor, cents * i64::from(place % 2 == 0));
        }
    }

    fn generate(&mut self, kind: Kind, firms: usize, invoices: usize) {
        for row in Recipe::plain(kind, firms as u32, invoices, self.random.u64(..)).generate().rows() {
            self.owe(row.debtor as usize, row.creditor as usize, row.amount_cents as i64);
        }
    }

    fn owe_at_random(&mut self, cents: i64) {
        let [debtor, creditor] = [(); 2].map(|()| self.random.usize(..self.firms));
        self.owe(debtor, creditor, cents);
    }

    fn owe(&mut self, debtor: usize, creditor: usize, cents: i64) {
        self.invoices.push(([debtor % self.firms, creditor % self.firms], cents, self.is_honest));
    }

    /// Its logarithm is uniform between these.
    fn amount(&mut self, least: u32, most: u32) -> i64 {
        (f64::from(least) + self.random.f64() * f64::from(most - least)).exp2() as i64
    }

    fn pick<T, const N: usize>(&mut self, choices: [T; N]) -> T {
        self.random.choice(choices).unwrap()
    }
}
