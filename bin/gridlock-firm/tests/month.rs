//! A month of 25 firms with honest but imperfect ledgers, which book every statement. They use the real command line.

use std::{
    collections::HashMap,
    fmt::Write,
    fs,
    sync::{Arc, Mutex},
};

use clap::Parser;
use gridlock_book::{FirmTag, ReferenceTag, Side};
use gridlock_economies::{Row, optimum};
use gridlock_firm::Console;
use gridlock_in_process::{Cooperative, Key};
use gridlock_protocol::{Limits, SecretKey};
use jiff::SignedDuration;
use tempfile::TempDir;

const SEED: u64 = 4;
const NIGHTS: u64 = 20;
const FIRMS: usize = 25;
const INVOICES_A_DAY: usize = 150;

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    args: gridlock_firm::Args,
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// A person vouches for each export, so nothing is asked.
    AsStated,
    Unattended,
    /// A person then says once for each run that it is booked.
    UnattendedAndAnswered,
    /// Each ledger also has a row that says what is booked.
    UnattendedWithARow,
}

/// Each of these is for the debtor, and then for the creditor.
struct Invoice {
    firms: [usize; 2],
    open_cents: [u64; 2],
    /// What the firm will enter a day late.
    late_cents: [u64; 2],
    numbers: [String; 2],
}

struct Month {
    cooperative: Cooperative,
    dir: TempDir,
    invoices: Vec<Invoice>,
}

fn id(firm: usize) -> String {
    format!("F{firm}")
}

impl Invoice {
    fn key(&self, side: Side) -> Key {
        let [firm, counterparty] =
            [side as usize, 1 - side as usize].map(|it| FirmTag::of(&id(self.firms[it])));
        Key { firm, side, counterparty, reference: ReferenceTag::of(&self.numbers[side as usize]) }
    }
}

impl Month {
    fn new() -> Self {
        let cooperative = Cooperative::new(Limits::default());
        let month = Self { cooperative, dir: TempDir::new().unwrap(), invoices: Vec::new() };
        fs::write(month.path("charter.toml"), month.cooperative.charter().to_toml()).unwrap();
        for firm in 0..FIRMS {
            month.run(firm, &["init", "--charter", &month.path("charter.toml"), "--id", &id(firm)]);
            let key = SecretKey::load(month.path(&format!("{}/firm.key", id(firm))).as_ref()).unwrap();
            month.cooperative.enrol(&id(firm), key.public());
        }
        month
    }

    fn path(&self, name: &str) -> String {
        self.dir.path().join(name).to_str().unwrap().into()
    }

    fn run(&self, firm: usize, words: &[&str]) {
        let args = Cli::parse_from([&["gridlock-firm", "--dir", &self.path(&id(firm))], words].concat()).args;
        let [stdout, stderr] = [(); 2].map(|()| Arc::new(Mutex::new(std::io::sink())));
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        runtime
            .block_on(gridlock_firm::run_on(self.cooperative.host(), args, true, Console { stdout, stderr }))
            .unwrap();
    }

    /// Each invoice has its own luck on each day, so that it does not depend on what was set off elsewhere.
    fn trade(&mut self, day: u64) {
        for (place, invoice) in (0..).zip(&mut self.invoices) {
            let mut rng = fastrand::Rng::with_seed(SEED << 40 | day << 20 | place);
            let late = std::mem::take(&mut invoice.late_cents);
            invoice.open_cents = [0, 1].map(|it| invoice.open_cents[it].saturating_sub(late[it]));
            let left = invoice.open_cents[0].min(invoice.open_cents[1]);
            // It is paid, paid in part, or credited.
            let (cents, first) = match rng.u8(..100) {
                0..15 => (left, 0),
                15..25 => (left / 2, 0),
                25..28 => (left / 10, 1),
                _ => continue,
            };
            invoice.open_cents[first] -= cents;
            if rng.u8(..10) < 3 {
                invoice.late_cents[1 - first] = cents;
            } else {
                invoice.open_cents[1 - first] -= cents;
            }
        }
        let mut rng = fastrand::Rng::with_seed(!(SEED << 40 | day));
        for _ in 0..INVOICES_A_DAY {
            // The firm n has a share of about 1 / (n + 2).
            let firms = [(); 2].map(|()| (1.5 * ((FIRMS as f64 + 1.5) / 1.5).powf(rng.f64()) - 1.5) as usize);
            let normal: f64 = (0..12).map(|_| rng.f64() - 0.5).sum();
            let cents = (11.0 + normal).exp() as u64;
            let (luck, number) = (rng.u8(..100), self.invoices.len() + 1);
            let open_cents = [cents - u64::from(luck < 3), cents];
            let numbers =
                [if luck >= 97 { number.to_string() } else { format!("RE{number}") }, format!("RE{number}")];
            if firms[0] != firms[1] {
                self.invoices.push(Invoice { firms, open_cents, late_cents: [0; 2], numbers });
            }
        }
    }

    fn send(&self, firm: usize, way: Way, booked: u64) {
        let mut csv = String::from("side,counterparty,number,amount\n");
        for invoice in &self.invoices {
            for (it, side) in ["payable", "receivable"].into_iter().enumerate() {
                let cents = invoice.open_cents[it];
                if invoice.firms[it] == firm && cents > 0 {
                    let (other, number) = (id(invoice.firms[1 - it]), &invoice.numbers[it]);
                    writeln!(csv, "{side},{other},{number},{}.{:02}", cents / 100, cents % 100).unwrap();
                }
            }
        }
        if way == Way::UnattendedWithARow {
            writeln!(csv, "payable,Gridlock,Gridlock run {booked},0.01").unwrap();
        }
        let file = self.path(&format!("{}.csv", id(firm)));
        fs::write(&file, csv).unwrap();
        fs::File::options()
            .write(true)
            .open(&file)
            .unwrap()
            .set_modified(self.cooperative.host().now().into())
            .unwrap();
        self.cooperative.pass(SignedDuration::from_secs(2));
        match way {
            Way::AsStated => {
                self.run(firm, &["send", &file, "--booked-through", &booked.to_string(), "--as-stated"])
            }
            _ => self.run(firm, &["watch", "--once", &file]),
        }
        if way == Way::UnattendedAndAnswered {
            self.run(firm, &["send", &file, "--booked-through", &booked.to_string()]);
        }
    }

    /// Clears the optimum of what matches, has it booked, and gives its sum.
    fn night(&mut self) -> u64 {
        let mut total = 0;
        self.cooperative.close();
        self.cooperative.publish_with(|slots| {
            let offered: HashMap<_, _> = slots.iter().map(|slot| (slot.key, slot.open_cents)).collect();
            let matched = |it: &Invoice| {
                let [ours, theirs] = Side::BOTH.map(|side| offered.get(&it.key(side)).copied().unwrap_or(0));
                let cents = if ours == theirs && it.numbers[0] == it.numbers[1] { ours } else { 0 };
                Row::new(it.firms[0] as u32, it.firms[1] as u32, cents)
            };
            let rows = Vec::from_iter(self.invoices.iter().map(matched));
            let mut setoffs = HashMap::new();
            for (invoice, cents) in
                self.invoices.iter_mut().zip(optimum::setoffs(&rows)).filter(|it| it.1 > 0)
            {
                setoffs.extend(Side::BOTH.map(|side| (invoice.key(side), cents)));
                let less = |open: u64| open.checked_sub(cents).expect("more was set off than was open");
                invoice.open_cents = invoice.open_cents.map(less);
                total += cents;
            }
            setoffs
        });
        total
    }
}

fn cleared_cents(way: Way) -> u64 {
    let mut month = Month::new();
    let night = |booked| {
        month.trade(booked);
        (0..FIRMS).for_each(|firm| month.send(firm, way, booked));
        month.night()
    };
    (0..NIGHTS).map(night).sum()
}

/// Without a row or an answer, no remainder of a setoff is offered again.
#[test]
fn unattended_firms_lose_under_2_percent_if_they_say_what_is_booked_and_a_sixth_if_not() {
    let ways = [Way::AsStated, Way::UnattendedAndAnswered, Way::Unattended, Way::UnattendedWithARow];
    let [vouched_for, answered, unattended, with_a_row] = std::thread::scope(|scope| {
        ways.map(|way| scope.spawn(move || cleared_cents(way))).map(|it| it.join().unwrap())
    });
    let percent = |cents: u64| 100.0 * cents as f64 / vouched_for as f64;
    println!("of {vouched_for}: answered {:.2}%, unattended {:.2}%", percent(answered), percent(unattended));
    assert_eq!(with_a_row, vouched_for);
    assert!(percent(answered) > 98.0 && percent(unattended) > 83.0);
}
