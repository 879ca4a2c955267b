//! The largest setoff, found in the clear.
//!
//! The `nightly` economy needs this once for each night, and the demo shows it beside what the
//! servers cleared. Published figures use `tools/optimum.py` instead, whose solver is not ours.
//!
//! The debt that remains after clearing is a cheapest flow from net debtors to net creditors, at a
//! cost of 1 an invoice. This is the primal-dual method: price each firm at its distance from a
//! firm that is still owed, send a maximum flow over the pairs whose prices differ by exactly 1, and
//! repeat. Distances are short in an economy, so there are few repeats.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use gridlock_book::MAX_AMOUNT_CENTS;
use rayon::prelude::*;

use crate::{Economy, Row};

/// The largest possible sum of an economy's setoffs.
pub fn total_cents(economy: &Economy) -> u128 {
    let confirmed = |(row, cents): (&Row, u64)| Row::new(row.debtor, row.creditor, cents);
    let rows: Vec<Row> = economy.rows().iter().zip(economy.capacities_cents()).map(confirmed).collect();
    setoffs(&rows).into_iter().map(u128::from).sum()
}

/// A setoff for each row, with the largest possible sum. Between two firms, earlier rows go first, and
/// all together set off no more than a night's cap.
pub fn setoffs(rows: &[Row]) -> Vec<u64> {
    let mut order: Vec<(u32, u32, usize)> = (rows.iter().enumerate())
        .filter(|(_, row)| row.capacity_cents() > 0)
        .map(|(place, row)| (row.debtor, row.creditor, place))
        .collect();
    order.par_sort_unstable();
    let groups = || order.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1));
    let pair = |group: &[(u32, u32, usize)]| Pair {
        debtor: group[0].0 as usize,
        creditor: group[0].1 as usize,
        left: 0,
        setoff: group
            .iter()
            .map(|&(.., place)| u128::from(rows[place].capacity_cents()))
            .sum::<u128>()
            .min(MAX_AMOUNT_CENTS.into()),
    };
    let mut pairs: Vec<Pair> = groups().map(pair).collect();
    solve(&mut pairs);

    let mut setoffs = vec![0; rows.len()];
    for (group, mut pair) in groups().zip(pairs) {
        for &(.., place) in group {
            setoffs[place] = pair.setoff.min(rows[place].capacity_cents().into()) as u64;
            pair.setoff -= u128::from(setoffs[place]);
        }
    }
    setoffs
}

/// All that one firm owes another, split into what is set off and what is left.
struct Pair {
    debtor: usize,
    creditor: usize,
    left: u128,
    setoff: u128,
}

/// Starts with everything set off, and takes back as little as it must for all firms to balance.
fn solve(pairs: &mut [Pair]) {
    let firms = pairs.iter().map(|pair| pair.debtor.max(pair.creditor) + 1).max().unwrap_or(0);
    let (mut surplus, mut prices) = (vec![0_i128; firms], vec![0_i64; firms]);
    for pair in pairs.iter() {
        surplus[pair.debtor] += pair.setoff as i128;
        surplus[pair.creditor] -= pair.setoff as i128;
    }
    let all = Graph::new(firms, pairs, |_| true);
    while surplus.iter().any(|&cents| cents > 0) {
        all.raise_prices(pairs, &surplus, &mut prices);
        Graph::new(firms, pairs, |pair| prices[pair.debtor] == prices[pair.creditor] + 1)
            .push_surplus(pairs, &mut surplus);
    }
}

/// Some of the pairs, listed at both of their firms.
struct Graph {
    starts: Vec<usize>,
    arcs: Vec<Arc>,
}

/// One direction of a pair. Sending from debtor to creditor takes back setoff.
#[derive(Clone, Copy, Default)]
struct Arc {
    to: u32,
    pair: u32,
    from_debtor: bool,
}

impl Arc {
    fn room(self, pairs: &[Pair]) -> u128 {
        let pair = &pairs[self.pair as usize];
        if self.from_debtor { pair.setoff } else { pair.left }
    }

    fn has_room_back(self, pairs: &[Pair]) -> bool {
        Self { from_debtor: !self.from_debtor, ..self }.room(pairs) > 0
    }

    fn send(self, pairs: &mut [Pair], cents: u128) {
        let Pair { left, setoff, .. } = &mut pairs[self.pair as usize];
        let (from, to) = if self.from_debtor { (setoff, left) } else { (left, setoff) };
        *from -= cents;
        *to += cents;
    }
}

/// The height of a firm from which no firm that is owed can be reached.
const STRANDED: u32 = u32::MAX;

impl Graph {
    fn new(firms: usize, pairs: &[Pair], wanted: impl Fn(&Pair) -> bool) -> Self {
        let chosen: Vec<_> = (0..).zip(pairs).filter(|(_, pair)| wanted(pair)).collect();
        let mut starts = vec![0; firms + 1];
        for (_, pair) in &chosen {
            starts[pair.debtor] += 1;
            starts[pair.creditor] += 1;
        }
        for firm in 0..firms {
            starts[firm + 1] += starts[firm];
        }
        let mut arcs = vec![Arc::default(); starts[firms]];
        for (pair, &Pair { debtor, creditor, .. }) in chosen {
            for (from, to, from_debtor) in [(debtor, creditor, true), (creditor, debtor, false)] {
                starts[from] -= 1;
                arcs[starts[from]] = Arc { to: to as u32, pair, from_debtor };
            }
        }
        Self { starts, arcs }
    }

    fn arcs_from(&self, firm: usize) -> &[Arc] {
        &self.arcs[self.starts[firm]..self.starts[firm + 1]]
    }

    /// Dijkstra's algorithm, backwards from the firms that are still owed.
    fn raise_prices(&self, pairs: &[Pair], surplus: &[i128], prices: &mut [i64]) {
        let mut rises: Vec<i64> = surplus.iter().map(|&cents| if cents < 0 { 0 } else { i64::MAX }).collect();
        let mut heap: BinaryHeap<_> =
            (0..surplus.len()).filter(|&firm| surplus[firm] < 0).map(|firm| (Reverse(0), firm)).collect();
        let mut highest = 0;
        while let Some((Reverse(rise), firm)) = heap.pop() {
            if rise > rises[firm] {
                continue;
            }
            highest = rise;
            for arc in self.arcs_from(firm) {
                let (other, cost_back) = (arc.to as usize, if arc.from_debtor { -1 } else { 1 });
                let offer = rise + cost_back + prices[firm] - prices[other];
                if offer < rises[other] && arc.has_room_back(pairs) {
                    rises[other] = offer;
                    heap.push((Reverse(offer), other));
                }
            }
        }
        prices.iter_mut().zip(rises).for_each(|(price, rise)| *price += rise.min(highest));
    }

    /// Push-relabel, until no surplus can reach a firm that is owed.
    fn push_surplus(&self, pairs: &mut [Pair], surplus: &mut [i128]) {
        loop {
            let mut heights = self.heights(pairs, surplus);
            let mut queue: VecDeque<usize> =
                (0..surplus.len()).filter(|&firm| surplus[firm] > 0 && heights[firm] != STRANDED).collect();
            if queue.is_empty() {
                return;
            }
            // Heights go stale. Measure them again after about as much work as that takes.
            let mut work = 0;
            while let Some(firm) = queue.pop_front().filter(|_| work <= 2 * self.arcs.len()) {
                work += self.arcs_from(firm).len();
                let mut lowest = STRANDED;
                for arc in self.arcs_from(firm) {
                    let other = arc.to as usize;
                    if heights[other] >= lowest || arc.room(pairs) == 0 {
                        continue;
                    }
                    if heights[other] >= heights[firm] {
                        lowest = heights[other];
                        continue;
                    }
                    let cents = surplus[firm].min(arc.room(pairs) as i128);
                    arc.send(pairs, cents as u128);
                    (surplus[firm], surplus[other]) = (surplus[firm] - cents, surplus[other] + cents);
                    if (1..=cents).contains(&surplus[other]) {
                        queue.push_back(other);
                    }
                    if surplus[firm] == 0 {
                        break;
                    }
                }
                if surplus[firm] > 0 {
                    heights[firm] = lowest.saturating_add(1);
                    queue.extend((heights[firm] != STRANDED).then_some(firm));
                }
            }
        }
    }

    /// The fewest arcs with room from each firm to one that is still owed.
    fn heights(&self, pairs: &[Pair], surplus: &[i128]) -> Vec<u32> {
        let mut heights: Vec<u32> =
            surplus.iter().map(|&cents| if cents < 0 { 0 } else { STRANDED }).collect();
        let mut queue: VecDeque<usize> = (0..surplus.len()).filter(|&firm| surplus[firm] < 0).collect();
        while let Some(firm) = queue.pop_front() {
            for arc in self.arcs_from(firm) {
                if heights[arc.to as usize] == STRANDED && arc.has_room_back(pairs) {
                    heights[arc.to as usize] = heights[firm] + 1;
                    queue.push_back(arc.to as usize);
                }
            }
        }
        heights
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::check;

    /// A valid result is the largest exactly if no cycle of changes gains. Bellman-Ford finds one.
    fn can_be_improved(firms: usize, rows: &[Row], setoffs: &[u64]) -> bool {
        let mut gains = vec![0_i64; firms];
        (0..=firms).all(|_| {
            let before = gains.clone();
            for (row, &setoff) in rows.iter().zip(setoffs) {
                let (debtor, creditor) = (row.debtor as usize, row.creditor as usize);
                if setoff < row.capacity_cents() {
                    gains[creditor] = gains[creditor].max(gains[debtor] + 1);
                }
                if setoff > 0 {
                    gains[debtor] = gains[debtor].max(gains[creditor] - 1);
                }
            }
            gains != before
        })
    }

    proptest! {
        #[test]
        fn the_result_is_valid_and_cannot_be_improved(
            rows in prop::collection::vec((0..20_u32, 0..20_u32, 0..10_u64, 0..12_u32), 0..120)
        ) {
            let rows: Vec<_> = rows.into_iter().map(|(a, b, n, e)| Row::new(a, b, n * 10_u64.pow(e))).collect();
            let setoffs = setoffs(&rows);
            prop_assert!(!can_be_improved(20, &rows, &setoffs));
            prop_assert!(check(&Economy::numbered(rows), &setoffs).is_ok());
        }
    }
}
