//! How many rows the table keeps in each round. It follows from the lengths of the books, which are public.
//!
//! Arcs cancel only once they have moved up to so few firms that many join the same two. Among hubs and neighbours they do
//! so from the start. The slowest is a *tangle*, in which firms owe each other at random. So the table has room for the
//! largest tangle that the books could hold. `journal/a-cheaper-splitting.md` has the measurements behind the constants.

/// One firm in so many may collude.
const FIRMS_A_COLLUDER: usize = 10;
/// Up to so many accounts, the table has room for a tangle of all.
const ROOMY_ACCOUNTS: usize = 1 << 19;
/// If that tenth of the firms has the first percentage of the accounts, there are no hubs. With the second there are enough.
const PER_CENT_AT_HUBS: [usize; 2] = [20, 30];
/// So many rows cost less than their layers.
const SPARE_ROWS: usize = 1 << 11;

/// All that the table's lengths depend on.
pub struct Shape {
    pub firms: usize,
    pub payables: usize,
    /// The most that colluders can have among themselves: half of the accounts in the longest books.
    pub of_colluders: usize,
}

impl Shape {
    /// `books` has each firm's accounts of both sides.
    pub fn of(mut books: Vec<usize>, payables: usize) -> Self {
        let firms = books.len();
        let others = firms - firms.div_ceil(FIRMS_A_COLLUDER);
        books.select_nth_unstable(others);
        Self { firms, payables, of_colluders: payables.min(books[others..].iter().sum::<usize>() / 2) }
    }

    /// The rows in each of so many rounds.
    pub fn rows(&self, rounds: usize) -> Vec<usize> {
        self.rows_with_room(ROOMY_ACCOUNTS, rounds)
    }

    /// The same if at least so many accounts may be in a tangle of all firms, whatever hubs there are.
    pub(super) fn rows_with_room(&self, roomy_accounts: usize, rounds: usize) -> Vec<usize> {
        let Self { firms, payables, of_colluders } = *self;
        let colluders = firms.div_ceil(FIRMS_A_COLLUDER);
        let [few, enough] = PER_CENT_AT_HUBS;
        let lacking = (enough * payables).saturating_sub(100 * of_colluders) / (enough - few);
        let without_hubs = lacking.max(roomy_accounts).min(payables);

        let rows = |round| {
            let with_tangle =
                |firms, accounts| in_tangle(firms, accounts, round) + shrunk(payables - accounts, 5, round);
            with_tangle(colluders, of_colluders)
                .max(with_tangle(firms, without_hubs))
                .max(SPARE_ROWS.min(payables))
        };
        (0..rounds).map(rows).collect()
    }
}

/// A tangle stays whole for six rounds for every seven bits by which its pairs of firms outnumber its accounts.
fn in_tangle(firms: usize, accounts: usize, round: usize) -> usize {
    let bits = (firms * firms / accounts.max(1)).max(1).ilog2() as usize;
    shrunk(accounts, 4, round.saturating_sub(6 * bits / 7))
}

/// What is left if each round takes one in so many `parts`.
fn shrunk(rows: usize, parts: usize, rounds: usize) -> usize {
    (0..rounds).fold(rows, |rows, _| rows - rows / parts)
}
