//! The Euler tour of a forest (Tarjan and Vishkin, 1985), ranked in the clear under secret random names.
//!
//! A walk around the forest has two *stops* at each firm, its entry and its exit, and the firm's
//! descendants are what lies between them. The trees are joined in a ring, so the walk is one cycle through
//! all stops. Under uniformly random names such a cycle is uniform whatever the forest, and can be opened.

use gridlock_circuit::{Abort, Bits, Int, Leak, Machine, Opener, Route, Segments, Selection, Span};

/// `len` positions as one segment in the first lane, so that no sum waits for another lane.
pub fn in_first_lane(lanes: usize, len: usize) -> Segments {
    Segments::new((0..lanes).map(|lane| Vec::from_iter((lane == 0).then_some(len))).collect())
}

/// For each firm, the places of its two stops and of the stops that follow them.
///
/// The places are those of a list that has, firm after firm, the entries of its children and then its own
/// exit. The entries of the roots come last, in reverse order.
pub struct Places {
    pub entry: Int,
    pub after_entry: Int,
    pub exit: Int,
    pub after_exit: Int,
}

/// The route between the stops in the order of the firms and in the order of the walk.
pub struct Tour {
    stops: Segments,
    entries: Selection,
    exits: Selection,
    from_walk: Route,
}

/// The guard rules this out. Were it ever to happen, a route made from the walk would open more.
#[derive(Debug, thiserror::Error)]
#[error("the tour of a forest is not one cycle")]
struct NotOneCycle;

impl Tour {
    pub fn new(opener: &mut Opener, places: &Places) -> Result<Self, Abort> {
        let (lanes, len) = (opener.lanes(), 2 * places.entry.span().len());
        let stops = in_first_lane(lanes, len);
        let (span, [entries, exits]) = (stops.inner(), even_and_odd(stops.inner()));
        let stop = Int::positions(span);
        let of_stops = |entry: &Int, exit: &Int| {
            entry.expand(&entries).xor(&exit.expand(&exits)).assume_range(stop.range())
        };
        let own = of_stops(&places.entry, &places.exit);
        let next = of_stops(&places.after_entry, &places.after_exit);

        // Each stop sends a fresh name to its own place and to the next one's. One route does both.
        let width = stop.bits().len();
        let name = Int::unsigned(&opener.shuffle(stop.bits().to_vec())?.pick(span, width, |row| row));
        let both = in_first_lane(lanes, 2 * len);
        let [even, odd] = even_and_odd(both.inner());
        let interleave = |first: &Int, second: &Int| first.expand(&even).xor(&second.expand(&odd));
        let message = interleave(&Int::unsigned(&[name.bits(), stop.bits()].concat()), &name);
        let destination =
            interleave(&(&own << 1), &(&next << 1).plus(1)).assume_range(0..=2 * len as i128 - 1);
        let met = opener.scatter(message.bits(), &destination, both.inner(), Leak::ShuffledPermutation)?;
        let met = Int::unsigned(&met);

        // A row has its predecessor's name, whether it is the first root's entry, its name, and its stop.
        // The names and this shuffle serve this one opening, and never leave this function.
        let mut table = met.compress(&odd).low_bits(width);
        table.push(Bits::marking(&Selection::from_fn(span, |place| place + 1 == len)));
        table.extend_from_slice(met.compress(&even).bits());
        let table = opener.shuffle(table)?;
        let opened = 2 * width + 1;
        let rows = opener.open_rows(&table.pick(span, opened, |row| row), Leak::TourUnderRandomNames)?;
        let walk = walk(&rows, width).ok_or_else(|| Abort::new(NotOneCycle))?;

        let stop_in_walk = stop.with_bits(&table.pick(span, opened + width, |i| walk[i])[opened..]);
        let from_walk = opener.route(&stop_in_walk, span, Leak::ShuffledPermutation)?;
        Ok(Self { stops, entries, exits, from_walk })
    }

    /// One position for each firm, all in the first lane.
    pub fn firms(&self) -> &Span {
        self.entries.chosen()
    }

    pub fn descendant_sums(&self, machine: &mut Machine, values: &Int) -> Result<Int, Abort> {
        let to_walk = self.from_walk.inverse(self.stops.inner());
        let walked = machine.send(&to_walk, &values.expand(&self.exits))?;
        let before = self.stops.prefix_sums(&Int::constant(self.stops.outer(), 0), &walked).0;
        let before = machine.send(&self.from_walk, &before.assume_range(values.range()))?;
        Ok((before.compress(&self.exits) - before.compress(&self.entries)).assume_range(values.range()))
    }

    pub fn forget(self, machine: &mut Machine) -> Result<(), Abort> {
        machine.forget(self.from_walk)
    }
}

fn even_and_odd(span: &Span) -> [Selection; 2] {
    [0, 1].map(|parity| Selection::from_fn(span, |i| i % 2 == parity))
}

/// The opened rows in the order of the walk, or `None` if it does not visit each exactly once.
fn walk(rows: &[u64], width: usize) -> Option<Vec<usize>> {
    let name = |row: u64, from: usize| (row >> from) as usize & ((1 << width) - 1);
    let mut successor = vec![None; rows.len()];
    for (position, &row) in rows.iter().enumerate() {
        *successor.get_mut(name(row, 0))? = Some(position);
    }
    let start = rows.iter().position(|row| row >> width & 1 == 1)?;
    let (mut walk, mut position) = (Vec::with_capacity(rows.len()), start);
    for _ in rows {
        walk.push(position);
        // A link is taken out when it is used, so a row that came twice would find none.
        position = successor.get_mut(name(rows[position], width + 1))?.take()?;
    }
    (position == start).then_some(walk)
}

#[cfg(test)]
mod tests {
    use super::walk;

    #[test]
    fn only_one_cycle_through_all_rows_is_a_walk() {
        let rows = |predecessors: [u64; 4]| {
            Vec::from_iter(
                (0..).zip(predecessors).map(|(name, before)| before | u64::from(name == 2) << 2 | name << 3),
            )
        };
        assert_eq!(walk(&rows([3, 2, 0, 1]), 2), Some(vec![2, 1, 3, 0]));
        for broken in [[1, 0, 3, 2], [0, 3, 1, 2], [2, 2, 0, 1], [3, 2, 2, 1]] {
            assert_eq!(walk(&rows(broken), 2), None);
        }
    }
}
