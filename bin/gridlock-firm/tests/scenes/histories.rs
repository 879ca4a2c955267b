//! Seeded histories of one ledger over 90 days, through the real commands: due dates, part payments and credits, servers
//! that refuse, faulty files, a wrong clock and two computers. The firm exports after all that happens. So its true
//! accounts bound every book, whatever became of that export. `GRIDLOCK_QUARTERS=100` searches longer.

use jiff::SignedDuration;

use crate::{desk::Desk, queue::fails};

const DAYS: i32 = 90;
const HEADER: &str = "side,counterparty,number,amount,due\n";
const FILES: &str = "bills.csv sales.csv";

/// In euros and days.
#[derive(Default)]
struct Bill {
    open: u64,
    unbooked: u64,
    due: i32,
    is_withdrawn: bool,
}

struct History {
    computers: [Desk; 2],
    random: fastrand::Rng,
    bills: Vec<Bill>,
    /// Each day has one run.
    today: i32,
    booked: i32,
}

impl History {
    fn happen(&mut self) {
        let a = &self.computers[self.random.usize(..2)];
        let place = self.bills.len().saturating_sub(self.random.usize(1..=4));
        let (number, today) = (place + 1, self.today);
        match (self.random.u8(..9), self.bills.get_mut(place)) {
            (0, Some(bill)) => bill.open = 0,
            (1, Some(bill)) => bill.open -= bill.open / self.random.u64(2..10),
            (2, Some(bill)) => bill.due = today + self.random.i32(0..30),
            (3, Some(bill)) if self.random.bool() => {
                bill.is_withdrawn = true;
                a.attempt(&format!("withdraw --counterparty B --number {number}"));
            }
            (4 | 5, Some(bill)) => {
                let euros = a.offered(&number.to_string()) / self.random.u64(1..4);
                a.night(&format!("{number}={euros}"));
                bill.open -= euros;
                bill.unbooked += euros;
                let quiet = self.random.u32(0..12);
                a.quiet_nights(quiet);
                self.today += 1 + quiet as i32;
            }
            (6, _) => self.book(),
            _ => {
                let (open, due) = (100 * self.random.u64(1..20), today + self.random.i32(0..60));
                self.bills.push(Bill { open, due, ..Bill::default() });
                a.learn(&self.bills.len().to_string());
            }
        }
    }

    fn book(&mut self) {
        self.bills.iter_mut().for_each(|bill| bill.unbooked = 0);
        self.booked = self.today;
    }

    fn ledger(&self) -> String {
        let open = (1..).zip(&self.bills).filter(|(_, bill)| bill.open + bill.unbooked > 0);
        let row = |(number, bill): (u32, &Bill)| {
            let due = self.computers[0].date(bill.due - self.today);
            format!("payable,B,{number},{},{due}\n", bill.open + bill.unbooked)
        };
        HEADER.to_owned() + &String::from_iter(open.map(row))
    }

    fn export(&self, ledger: &str, sales: u32, more: &str) {
        let rows = String::from_iter((0..sales).map(|number| format!("receivable,C,S{number},1,\n")));
        self.computers[0].write("bills.csv", ledger);
        self.computers[0].write("sales.csv", &format!("{HEADER}{rows}{more}"));
    }

    fn send(&mut self) {
        let [a, other] = [0, 1].map(|it| self.computers[it].clone());
        let ledger = self.ledger();
        let flag = format!("--booked-through {}", self.booked);
        let send = format!("send {FILES} {flag}");
        a.rename("bills.csv", "earlier-bills.csv");
        a.rename("sales.csv", "earlier-sales.csv");
        let way = self.random.u8(..8);
        let ahead = SignedDuration::from_hours(if way == 0 { 31 * 24 } else { 0 });
        a.cooperative.pass(ahead);
        a.cooperative.faults().firms_clock_is_ahead_by = ahead;
        self.export(
            &ledger,
            if way == 1 { 400 } else { 1 },
            if way == 2 { "receivable,C,X,99999999999999," } else { "" },
        );
        match way {
            2..=4 => drop(a.watch(FILES)),
            5 => drop(a.attempt(&format!("send {FILES}"))),
            6 => {
                fails(&a, &send);
                other.attempt("send");
                a.run("send");
            }
            _ => drop(a.attempt(&send)),
        }
        a.cooperative.pass(-ahead);
        a.cooperative.faults().firms_clock_is_ahead_by = SignedDuration::ZERO;
        self.judge();
        if self.random.u8(..4) == 0 {
            other.attempt("send earlier-bills.csv earlier-sales.csv --booked-through 0");
            self.judge();
        }
        self.random.shuffle(&mut self.computers);
    }

    fn may_take_part(&self, bill: &Bill) -> bool {
        !bill.is_withdrawn && bill.due.abs_diff(self.today) >= 7
    }

    fn judge(&self) {
        for (number, bill) in (1_u32..).zip(&self.bills) {
            let offered = self.computers[0].offered(&number.to_string());
            assert!(offered == 0 || (self.may_take_part(bill) && offered <= bill.open), "bill {number}");
        }
    }

    /// A firm that then books all and vouches for its export offers all that is open.
    fn check_the_end(mut self) {
        self.book();
        self.export(&self.ledger(), 1, "");
        let a = &self.computers[0];
        let sent = a.run(&format!("send {FILES} --as-stated --booked-through {}", self.booked));
        assert_eq!((&sent["is_saved"], sent["refunds"].as_array().unwrap().len()), (&true.into(), 0));
        for (number, bill) in (1_u32..).zip(&self.bills).filter(|(_, bill)| self.may_take_part(bill)) {
            assert_eq!(a.offered(&number.to_string()), bill.open, "bill {number}");
        }
    }
}

#[test]
fn a_quarter_of_a_ledger_on_two_computers() {
    let mut set_off = 0;
    for seed in 0..std::env::var("GRIDLOCK_QUARTERS").map_or(4, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let office = Desk::new().with_a_sale();
        office.cooperative.set_quota("A", 224);
        let computers = [office.another("laptop"), office.clone()];
        let random = fastrand::Rng::with_seed(seed);
        let mut history = History { computers, random, bills: Vec::new(), today: 0, booked: 0 };
        history.export(HEADER, 1, "");
        while history.today < DAYS {
            history.happen();
            history.send();
        }
        history.check_the_end();
        set_off += office.bills_set_off();
    }
    assert!(set_off > 0);
}
