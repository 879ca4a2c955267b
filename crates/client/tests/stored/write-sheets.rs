//! Wrote `sheets-3c86571f.bin`, linked against that release's libraries. It is no part of any build.
//!
//! Usage: write-sheets HISTORIES FILE. Each random history ends with its backup's contents, its facts, what it offered, and
//! one more change with what that left on offer.

use gridlock_book::{Day, Invoice, Side};
use gridlock_client::rules::*;
use gridlock_protocol::{RunId, date_of, encode};

struct Random(u64);

impl Random {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 33) % bound
    }
}

fn invoice(number: u64, cents: u64, issued: Day) -> Invoice {
    Invoice {
        side: if number % 4 == 3 { Side::Receivable } else { Side::Payable },
        counterparty: ["B", "C"][(number % 3 / 2) as usize].into(),
        number: (1000 + number).to_string(),
        amount_cents: cents,
        name: String::new(),
        issued: date_of(issued).to_string(),
        due: date_of(Day(issued.0 + 30)).to_string(),
    }
}

fn offered(sheet: &Sheet, facts: &Facts) -> Vec<(Key, u64, Day)> {
    let all = offer(sheet, facts).invoices.into_iter().filter(|(_, it)| it.cents > 0 && it.last_day >= facts.now.day);
    all.map(|(key, it)| (key, it.cents, it.last_day)).collect()
}

fn change(random: &mut Random, open: &mut Vec<Invoice>, has_lists: bool, facts: &Facts) -> Change {
    let today = facts.now.day;
    let place = random.below(open.len() as u64) as usize;
    let key = Key::of(&open[place]);
    let mut files = Files { given: facts.now, ..Files::default() };
    files.sender = [Sender::Person, Sender::Watch][random.below(2) as usize];
    let note = |kind, number| Note { key: Key { number, ..key }, partner_name: String::new(), names: vec![key.number], kind };
    let mut credits = Vec::new();
    match random.below(14) {
        0 => return Change::Withdraw(Which::only(key)),
        1 => return Change::PayDay(Which::only(key), Some(Day(today.0 + 12))),
        2 => return Change::Undo(Which::only(key)),
        3 if open.len() > 1 => drop(open.remove(place)),
        4 if has_lists => open[place].amount_cents = 100 * (1 + random.below(12)),
        5 => files.notes.push(note(NoteKind::Credit(100 * (1 + random.below(9))), random.below(1 << 30))),
        6 => files.notes.push(note(NoteKind::CorrectionTo(Some(today), 300), random.below(1 << 30))),
        7 if has_lists => credits.push((Key { number: 7, ..key }, 200)),
        8 if !has_lists => {
            files.closed.push(key);
            files.unpaid_cents.push((key, 0));
            files.bank.statements.insert(random.below(1 << 30) as u32, false);
            files.bank.payments.push((key, Payments { cents: open[place].amount_cents, days: [today; 2] }));
            files.bank.amounts.insert((key.side, open[place].amount_cents));
        }
        9 if !has_lists => {
            let id = random.below(1 << 30) as u32;
            files.notes.push(Note::doubt(key));
            files.bank.statements.insert(id, true);
            files.bank.mentions.insert(id, [Mention::of_cents(77, key.side)].into());
        }
        _ => open.push(invoice(facts.now.ms / 1000 % 100_000 + random.below(12), 100 * (1 + random.below(9)), today)),
    }
    let mut seen = std::collections::BTreeSet::new();
    open.retain(|it| seen.insert(Key::of(it)));
    if has_lists {
        let (id, contents) = (facts.now.ms, Some(random.below(1 << 30) as u32));
        files.exports.push(Export { id, written: facts.now, invoices: open.clone(), credits, contents, ..Export::default() });
        files.booked = (files.sender == Sender::Person).then(|| RunId(random.below(2) * facts.published.0));
    } else {
        files.einvoices = open.clone();
    }
    Change::Files(files)
}

fn main() {
    let args = Vec::from_iter(std::env::args());
    let history = |seed: u64| {
        let mut random = Random(seed.wrapping_mul(0x9e3779b97f4a7c15));
        let mut facts = Facts::at(Moment { ms: 20_000 * 86_400_000, day: Day(20_000) });
        let mut open = Vec::from_iter((0..4).map(|it| invoice(it, 100 * (3 + it), facts.now.day)));
        let mut sheet = Sheet::default();
        for _ in 0..2 + random.below(14) {
            sheet = apply(sheet, vec![change(&mut random, &mut open, seed % 2 == 0, &facts).into()], &facts).0;
            facts.published = facts.published.next();
            for (key, cents, _) in offered(&sheet, &facts).into_iter().filter(|_| random.below(12) == 0) {
                let setoff = Setoff { run: facts.published, cents: 100.min(cents), left_cents: cents.saturating_sub(100), issued: None };
                facts.setoffs.entry(key).or_default().push(setoff);
            }
            let days = [0, 1, 1, 3, 9][random.below(5) as usize];
            facts.now = Moment { ms: facts.now.ms + 13_000 + days * 86_400_000, day: Day(facts.now.day.0 + days as u16) };
        }
        sheet = apply(sheet, Vec::new(), &facts).0;
        let remarks = offer(&sheet, &facts).invoices.into_values().map(|it| (it.held_back, None::<(RunId, RunId, u64)>));
        let contents = encode(&(&sheet, Vec::from_iter(remarks)));
        let next = change(&mut random, &mut open, seed % 2 == 0, &facts);
        let after = offered(&apply(sheet.clone(), vec![next.clone().into()], &facts).0, &facts);
        (contents, (facts.now, facts.published, facts.setoffs.clone()), offered(&sheet, &facts), encode(&(1u64, next)), after)
    };
    let all = encode(&Vec::from_iter((0..args[1].parse().unwrap()).map(history)));
    std::fs::write(&args[2], miniz_oxide::deflate::compress_to_vec(&all, 9)).unwrap();
}
