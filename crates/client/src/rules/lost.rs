//! What is taken from a book of the firm's own that the servers have lost, once another computer has gone on without it.

use gridlock_book::Day;

use super::{Doubt, Facts, Moment, Sheet};

impl Sheet {
    /// Takes all its restrictions. What it has paid stays paid, and its payment runs can be repeated unless this
    /// sheet's files have outdated them. It changes nothing that this sheet has from it already.
    pub(crate) fn take_in_lost(&mut self, mut lost: Self, today: Day) {
        lost.rows.retain(|key, _| self.rows.get(key).is_none_or(|ours| ours.paid.is_none()));
        let credits = std::mem::take(&mut lost.taken_credits);
        // Both sheets' amounts are compared as they stand.
        let facts = &Facts::at(Moment::default());
        let mut standings = lost.standings(facts);
        standings.retain(|key, _| self.rows.contains_key(key));
        self.restrict_by(&lost, today);
        for (&key, theirs) in lost.rows.iter().filter(|(_, row)| row.paid.is_some()) {
            let row = self.row(key);
            row.paid = theirs.paid;
            row.doubts.retain(|it| *it != Doubt::WentThroughPay || theirs.doubts.contains(it));
        }
        self.outdate_figures(standings, facts);
        prepend_new(&mut self.taken_credits, credits);
        prepend_new(&mut self.payment_runs, lost.payment_runs);
    }
}

fn prepend_new<T: PartialEq>(ours: &mut Vec<T>, mut earlier: Vec<T>) {
    earlier.retain(|it| !ours.contains(it));
    ours.splice(..0, earlier);
}
