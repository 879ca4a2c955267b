//! A [figure](super::Figure) is as good as the files that it was given beside. Later ones can end it, and never raise it.

use std::collections::{BTreeSet, HashMap};

use super::{Closed, Credited, Doubt, Facts, Key, Row, Sheet};

/// What the files say of one bill.
pub(super) struct Standing {
    /// Its line less its own credit, if they have either.
    cents: Option<i128>,
    /// With its [credit note](Row::credited), which any further evidence ends.
    closed: Option<(Closed, Option<Credited>)>,
    doubts: BTreeSet<Doubt>,
}

impl Standing {
    /// Whether they have come to say that less than `cents` is left.
    fn has_fallen_below(&self, cents: u64, before: &Self) -> bool {
        (self.cents != before.cents && self.cents.unwrap_or(0) < cents.into())
            || (self.closed.is_some() && self.closed != before.closed)
            || (self.doubts.contains(&Doubt::LowerSince) && !before.doubts.contains(&Doubt::LowerSince))
    }
}

impl Sheet {
    /// Ends each figure that `read` may have made too high. It is then worked out anew, as for a first `pay`.
    pub(super) fn outdating_figures<T>(&mut self, facts: &Facts, read: impl FnOnce(&mut Self) -> T) -> T {
        let earlier = self.standings(facts);
        let outcome = read(self);
        self.outdate_figures(earlier, facts);
        self.ask_about_the_rests(facts);
        outcome
    }

    /// Of those that were given beside the `earlier` standings.
    pub(super) fn outdate_figures(&mut self, mut earlier: HashMap<Key, Standing>, facts: &Facts) {
        for (key, now) in self.standings(facts) {
            let Some(before) = earlier.remove(&key) else { continue };
            let Some(paid) = self.rows.get_mut(&key).and_then(|row| row.paid.as_mut()) else { continue };
            if let Some(figure) = paid.figure.take_if(|it| now.has_fallen_below(it.cents, &before)) {
                paid.outdated_cents = paid.outdated_cents.into_iter().chain([figure.cents]).min();
            }
            paid.figure.take_if(|_| !now.doubts.is_subset(&before.doubts));
        }
    }

    /// Of the bills that have a figure above 0.
    pub(super) fn standings(&self, facts: &Facts) -> HashMap<Key, Standing> {
        let standing = |(key, row): (&Key, &Row)| {
            row.paid?.figure.filter(|it| it.cents > 0)?;
            let line = row.line(key, facts).filter(|_| row.is_in_files());
            let credit = self.credits.get(key).map(|&cents| -i128::from(cents));
            let cents = line.into_iter().chain(credit).reduce(|line, credit| line + credit);
            Some((
                *key,
                Standing {
                    cents,
                    closed: row.closed.map(|it| (it, row.credited)),
                    doubts: row.doubts.clone(),
                },
            ))
        };
        self.rows.iter().filter_map(standing).collect()
    }
}
