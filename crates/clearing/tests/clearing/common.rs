//! Books as raw slots, and a plain model of what the circuit must make of them.

use std::collections::HashMap;

use gridlock_book::{
    Book, Entry, FirmTag, Line, MAX_AMOUNT_CENTS, Padding, ReferenceTag, Side, read_book, read_statement,
};
use gridlock_clearing::{Audit, Coins, Job, Mode, Participant, rehearse};
use gridlock_economies::{Books, Economy, Row, check, optimum};

pub fn entry(side: Side, counterparty: u64, reference: u64, amount_cents: u64) -> Entry {
    Entry { side, counterparty: FirmTag(counterparty), reference: ReferenceTag(reference), amount_cents }
}

/// The books of firms 0, 1, 2 and so on.
pub fn lay_out(entries: &[Vec<Entry>]) -> Vec<Book> {
    entries.iter().map(|entries| Book::lay_out(entries, Padding::default()).unwrap()).collect()
}

/// The entries of firms that agree on every (debtor, creditor, amount), numbered in order.
pub fn agreed(firms: usize, invoices: &[(u64, u64, u64)]) -> Vec<Vec<Entry>> {
    let mut entries = vec![Vec::new(); firms];
    for (reference, &(debtor, creditor, amount)) in (1..).zip(invoices) {
        entries[debtor as usize].push(entry(Side::Payable, creditor, reference, amount));
        entries[creditor as usize].push(entry(Side::Receivable, debtor, reference, amount));
    }
    entries
}

pub fn first_night(books: &[Book], mode: Mode) -> (Job, Vec<u8>) {
    let firm = |(tag, book): (u64, &Book)| Participant::up_to_date(FirmTag(tag), book.shape);
    let job = Job {
        firms: (0..).zip(books).map(firm).collect(),
        mode,
        audited: true,
        coins: Coins::default(),
        matching: Default::default(),
    };
    (job, books.iter().flat_map(|book| book.bytes.clone()).collect())
}

/// Each firm's part of a run's statements.
pub fn cut<'a>(job: &Job, mut statements: &'a [u8]) -> Vec<&'a [u8]> {
    job.firms.iter().map(|firm| statements.split_off(..firm.shape.statement_bytes()).unwrap()).collect()
}

pub fn lines(job: &Job, statements: &[u8]) -> Vec<Vec<Line>> {
    job.firms
        .iter()
        .zip(cut(job, statements))
        .map(|(firm, bytes)| read_statement(firm.shape, bytes).unwrap())
        .collect()
}

/// Checks the statements of firms 0, 1, 2 and so on against their books. Returns the total and the optimum.
pub fn check_statements(books: &[Book], lines: &[Vec<Line>]) -> (u128, u128) {
    let mut by_key: HashMap<_, Vec<(Side, Line)>> = HashMap::new();
    for (owner, (book, lines)) in (0..).zip(books.iter().zip(lines)) {
        let mut net = 0i128;
        let entries = read_book(book.shape, &book.bytes).unwrap();
        let well_formed = Side::BOTH.map(|side| {
            let firms: Vec<_> =
                entries.iter().filter(|it| it.side == side).map(|it| it.counterparty).collect();
            firms.is_sorted() && firms.chunk_by(|a, b| a == b).count() <= book.shape.accounts_on(side)
        });
        for (entry, line) in entries.iter().zip(lines) {
            if !well_formed[entry.side as usize] {
                assert_eq!(line.setoff_cents, 0, "a malformed side was set off");
                continue;
            }
            let (other, setoff) = (entry.counterparty.0, i128::from(line.setoff_cents));
            let (debtor, creditor, signed) =
                if entry.side == Side::Payable { (owner, other, setoff) } else { (other, owner, -setoff) };
            by_key.entry((debtor, creditor, entry.reference.0)).or_default().push((entry.side, *line));
            net += signed;
        }
        assert_eq!(net, 0, "firm {owner} does not balance");
    }
    let (mut total, mut confirmed, mut setoffs) = (0, Vec::new(), Vec::new());
    for ((debtor, creditor, _), mut slots) in by_key {
        // Of the copies that a hostile book has of one name, only one can match.
        slots.sort_by_key(|&(side, _)| side);
        let last_payable = slots.iter().filter(|(side, _)| *side == Side::Payable).count().saturating_sub(1);
        let mut copies: Vec<_> = slots.drain(..last_payable).collect();
        copies.extend(slots.drain(slots.len().min(2)..));
        assert!(copies.iter().all(|(_, line)| line.setoff_cents == 0), "a copy was set off");
        match slots[..] {
            [(side, one), (other_side, other)]
                if side != other_side && debtor != creditor && one.open_cents == other.open_cents =>
            {
                assert!(one.setoff_cents == other.setoff_cents && one.setoff_cents <= one.open_cents);
                total += u128::from(one.setoff_cents);
                confirmed.push(Row::new(debtor as u32, creditor as u32, one.open_cents));
                setoffs.push(one.setoff_cents);
            }
            _ => assert!(
                slots.iter().all(|(_, line)| line.setoff_cents == 0),
                "an unconfirmed slot was set off"
            ),
        }
    }
    check_floor(&confirmed, &setoffs);
    (total, best_total(&confirmed))
}

/// No account is set off beyond the cap. Within that, no two firms still owe each other, and netting the pairs alone would
/// not have cleared more.
fn check_floor(rows: &[Row], setoffs: &[u64]) {
    let mut accounts: HashMap<_, [u64; 2]> = HashMap::new();
    for (row, setoff) in rows.iter().zip(setoffs) {
        let [capacity, flow] = accounts.entry((row.debtor, row.creditor)).or_default();
        *capacity = MAX_AMOUNT_CENTS.min(*capacity + row.amount_cents);
        *flow += setoff;
    }
    assert!(accounts.values().all(|[capacity, flow]| flow <= capacity), "an account is beyond the cap");
    let mutual = |cents: fn([u64; 2]) -> u64| -> u128 {
        let lesser = |(&(debtor, creditor), &account)| {
            accounts.get(&(creditor, debtor)).map_or(0, |&back| cents(account).min(cents(back)))
        };
        accounts.iter().map(lesser).map(u128::from).sum()
    };
    assert_eq!(mutual(|[capacity, flow]| capacity - flow), 0, "two firms still owe each other");
    assert!(mutual(|[capacity, _]| capacity) <= setoffs.iter().copied().map(u128::from).sum());
}

pub fn best_total(rows: &[Row]) -> u128 {
    optimum::setoffs(rows).into_iter().map(u128::from).sum()
}

pub struct Cleared {
    pub setoffs: Vec<u64>,
    pub audit: Audit,
    pub certified: Option<bool>,
}

/// Clears an economy, and checks that the result is valid and the audit true.
pub fn clear(economy: &Economy, mode: Mode) -> Cleared {
    clear_with_coins(economy, mode, Coins::default())
}

pub fn clear_with_coins(economy: &Economy, mode: Mode, coins: Coins) -> Cleared {
    let books = Books::of(economy);
    let (mut job, input) = books.job(mode, true).unwrap();
    job.coins = coins;
    let rehearsal = rehearse(&job, &input, |_| {}).unwrap();
    let setoffs = books.reconcile(&books.read_statements(&job, &rehearsal.statements).unwrap()).unwrap();
    assert_eq!(check(economy, &setoffs).unwrap().cleared_cents, rehearsal.audit.total_cents);
    assert!(rehearsal.audit.upper_bound_cents >= best_total(economy.rows()));
    let confirmed = |(row, cents): (&Row, u64)| Row::new(row.debtor, row.creditor, cents);
    check_floor(
        &Vec::from_iter(economy.rows().iter().zip(economy.capacities_cents()).map(confirmed)),
        &setoffs,
    );
    Cleared { setoffs, audit: rehearsal.audit, certified: rehearsal.certified }
}
