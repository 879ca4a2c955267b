//! Which rows a report's totals count.

use std::ops::Range;

use super::outline::{Outline, Role};
use crate::{Money, Problem};

/// A row of sums.
pub(super) struct Sum {
    /// Its place among the rows.
    pub at: usize,
    /// The places of the rows that add up to it, if any do.
    pub counts: Option<Range<usize>>,
    /// It is a total, and differs from its rows.
    pub problem: Option<Problem>,
}

/// `amounts` has one for each row, unless that cannot be read.
pub(super) fn sums(outline: &Outline, amounts: &[Option<i64>]) -> Vec<Sum> {
    // Before each row: the entries' sum, and how many could not be read.
    let mut before = vec![(0i128, 0usize)];
    for (role, amount) in outline.roles.iter().zip(amounts) {
        let (cents, unread) = before[before.len() - 1];
        before.push(match (role, amount) {
            (Role::Entry, Some(more)) => (cents + i128::from(*more), unread),
            (Role::Entry, None) => (cents, unread + 1),
            _ => (cents, unread),
        });
    }
    let mut sums = Vec::<Sum>::new();
    let mut last_total = 0;
    for (at, role) in
        outline.roles.iter().enumerate().filter(|(_, it)| matches!(it, Role::Total | Role::Subtotal))
    {
        let since = |start: usize| (before[start].1 == before[at].1).then(|| before[at].0 - before[start].0);
        let stated = amounts[at].map(i128::from);
        let last_sum = sums.last().map_or(0, |sum| sum.at);
        let heading = outline.named.get(&at).map(|&group| outline.groups[group].start);
        let starts = if *role == Role::Total {
            [0, last_total, last_total]
        } else {
            [heading.unwrap_or(last_sum), last_sum, 0]
        };
        let start = starts
            .into_iter()
            .find(|&start| stated.is_some() && since(start).map(i128::abs) == stated.map(i128::abs));
        let mut problem = None;
        if *role == Role::Total {
            if let (None, Some(stated), Some(summed), Some(_)) = (start, stated, since(last_total), since(0))
            {
                problem =
                    Some(Problem::WrongTotal { stated: Money::cents(stated), summed: Money::cents(summed) });
            }
            last_total = at;
        }
        sums.push(Sum { at, counts: start.map(|start| start..at), problem });
    }
    sums
}

/// For each of so many rows, the value of the first of these ranges that has it. They are in the order of their ends.
pub(super) fn spread<T: Clone>(
    rows: usize,
    ranges: impl Iterator<Item = (Range<usize>, T)>,
) -> Vec<Option<T>> {
    let mut values = vec![None; rows];
    let mut waiting = Vec::new();
    let mut reached = 0;
    for (range, value) in ranges {
        waiting.extend(reached..range.end);
        reached = range.end;
        while let Some(row) = waiting.pop_if(|row| *row >= range.start) {
            values[row] = Some(value.clone());
        }
    }
    values
}
