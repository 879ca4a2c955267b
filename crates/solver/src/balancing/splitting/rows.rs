//! How many rows the table keeps in each round. It follows from the lengths of the books, which are public.
//!
//! Arcs cancel only once they have moved up to so few firms that many join the same two. Among hubs and neighbours they do
//! so from the start. The slowest is a *tangle*, in which firms owe each other at random. So the table has room for the
//! largest tangles that the books could hold. `journal/mirrored-lines.md` has the measurements behind the constants.

/// One firm in so many may collude.
const FIRMS_A_COLLUDER: usize = 10;
/// Up to so many accounts, the table has room for a tangle of all.
const ROOMY_ACCOUNTS: usize = 1 << 19;
/// If that tenth of the firms has the first percentage of the accounts, there are no hubs. With the second there are enough.
const PER_CENT_AT_HUBS: [usize; 2] = [20, 30];
/// Of the other firms' accounts, so many may carry a flow. In our economies with hubs at most 63% do.
const PER_CENT_WITH_A_FLOW: usize = 75;
/// So many rows cost less than their layers.
const SPARE_ROWS: usize = 1 << 11;

/// All that the table's lengths depend on.
pub struct Shape {
    firms: usize,
    payables: usize,
    /// The tenth of the firms with the longest books, longest first. Within a class, lengths differ by less than twofold.
    colluders: Vec<Class>,
}

#[derive(Clone, Copy, Default)]
struct Class {
    firms: usize,
    /// The most that they can have among themselves: half of those in their books.
    accounts: usize,
}

impl Shape {
    /// `books` has each firm's accounts of both sides.
    pub fn of(mut books: Vec<usize>, payables: usize) -> Self {
        let firms = books.len();
        let others = firms - firms.div_ceil(FIRMS_A_COLLUDER);
        books.select_nth_unstable(others);
        books[others..].sort_unstable();
        let class = |books: &[usize]| Class { firms: books.len(), accounts: books.iter().sum::<usize>() / 2 };
        let colluders = books[others..].chunk_by(|a, b| a.ilog2() == b.ilog2()).rev().map(class).collect();
        Self { firms, payables, colluders }
    }

    /// About that of a market. It has a third as many books of each length as of half that length.
    pub fn usual(firms: usize, payables: usize) -> Self {
        let class = |doublings| Class { firms: firms / 15 / 3usize.pow(doublings), accounts: payables / 10 };
        Self { firms, payables, colluders: (0..4).rev().map(class).collect() }
    }

    /// The rows in each of so many rounds.
    pub fn rows(&self, rounds: usize) -> Vec<usize> {
        self.rows_with_room(ROOMY_ACCOUNTS, rounds)
    }

    /// The same if at least so many accounts may be in a tangle of all firms, whatever hubs there are.
    pub(super) fn rows_with_room(&self, roomy_accounts: usize, rounds: usize) -> Vec<usize> {
        let Self { firms, payables, .. } = *self;
        let of_colluders = payables.min(self.colluders.iter().map(|class| class.accounts).sum());
        let of_others = (payables - of_colluders) * PER_CENT_WITH_A_FLOW / 100;
        let [few, enough] = PER_CENT_AT_HUBS;
        let lacking = (enough * payables).saturating_sub(100 * of_colluders) / (enough - few);
        // Each firm may also have an arc for its imbalance.
        let arcs = payables + firms;
        let all = Class { firms, accounts: lacking.max(roomy_accounts).min(arcs) };

        let rows = |round| {
            let beside_hubs = self.of_colluders(round) + shrunk(of_others, 5, round);
            let without_hubs = all.left_of(all.accounts, round).max(shrunk(all.accounts, 5, round));
            beside_hubs.max(without_hubs).max(SPARE_ROWS).min(arcs)
        };
        (0..rounds).map(rows).collect()
    }

    /// Long books speed up a tangle. So the slowest keeps each class apart, or joins it to few longer ones.
    fn of_colluders(&self, round: usize) -> usize {
        let mut so_far = Class::default();
        let left = |class: &Class| {
            so_far.firms += class.firms;
            so_far.accounts += class.accounts;
            so_far.left_of(class.accounts + class.firms, round)
        };
        self.colluders.iter().map(left).sum()
    }
}

impl Class {
    /// What is left of so many of a tangle's rows. It stays whole for two rounds for every three bits by which its pairs of
    /// firms outnumber its accounts, and for two at least.
    fn left_of(self, rows: usize, round: usize) -> usize {
        let sparseness = (self.firms * self.firms / self.accounts.max(1)).max(1) as u128;
        let whole_rounds = (sparseness.pow(2).ilog2() as usize + 1) / 3;
        shrunk(rows, 3, round.saturating_sub(whole_rounds.max(2)))
    }
}

/// What is left if each round takes one in so many `parts`.
fn shrunk(rows: usize, parts: usize, rounds: usize) -> usize {
    (0..rounds).fold(rows, |rows, _| rows - rows / parts)
}
