//! How many rows the table keeps in each round. It follows from the numbers of firms and accounts, which are public.
//!
//! Arcs cancel only once they have moved up to so few firms that many join the same two. Among hubs and neighbours they do
//! so from the start. The slowest is a *tangle*, in which firms owe each other at random. Long books are no sign of hubs,
//! since colluders can supply them. So the table has room for a tangle of all firms. `journal/settlement/mirrored-lines.md` has the
//! measurements behind the constants.

/// So many rows cost less than their layers.
const SPARE_ROWS: usize = 1 << 11;
/// After light rounds, a tangle has up to one row in so many more than if every round had netted it.
const LAG: usize = 14;

/// The rows in each of so many rounds. No further firm or payable makes them fewer.
pub fn by_round(firms: usize, payables: usize, rounds: usize) -> Vec<usize> {
    // Each firm may also have an arc for its imbalance.
    let arcs = payables + firms;
    let rows = |round: usize| {
        let of_a_tangle = |whole_rounds: usize| {
            let whole = arcs.min(most_that_stay_whole(firms, whole_rounds));
            shrunk(whole + whole / LAG, 3, round - whole_rounds).min(whole)
        };
        let of_a_mesh = shrunk(arcs, 5, round);
        (0..=round).map(of_a_tangle).fold(of_a_mesh, usize::max).max(SPARE_ROWS).min(arcs)
    };
    (0..rounds).map(rows).collect()
}

/// A tangle stays whole for two rounds for every three bits by which its pairs of firms outnumber its arcs, and for two
/// at least.
fn most_that_stay_whole(firms: usize, rounds: usize) -> usize {
    match rounds {
        0..=2 => usize::MAX,
        _ => (firms as u128).pow(4).unbounded_shr(3 * rounds as u32 - 1).isqrt() as usize,
    }
}

/// What is left if each round takes one in so many `parts`.
fn shrunk(rows: usize, parts: usize, rounds: usize) -> usize {
    (0..rounds).fold(rows, |rows, _| rows - rows / parts)
}
