//! The order in which the splitting takes the firms out: short books first, and every second firm of a chain.
//!
//! No amount counts. Colluders could choose theirs so that ranks rise all along a wide band. Each round would then take out
//! only its lowest firms, and the band would fill the table.

use gridlock_circuit::{Abort, Bits, Coins, Int};
use gridlock_graph::{Oblivious, Order, Sort};

/// Firms of one class are ranked by so many coins, so that nobody can choose their order.
const COINS: usize = 16;
/// A firm's class rises by the first number when its book doubles, and by the second more if that is a *hub's*.
const CLASSES_A_DOUBLING: [u32; 2] = [1, 5];
/// It rises by 2 to this power for each trailing zero of its place.
const ZEROS_SHIFT: usize = 2;

/// No rank is 0, and the highest is one short of all ones. `books` has each firm's accounts, and `place` should count along any chain of firms.
pub fn of(machine: &mut Oblivious, books: &[usize], place: &Int, coins: Coins) -> Result<Int, Abort> {
    let graph = machine.graph();
    let firms = &graph.firms;
    let least_hub = 3 * books.iter().sum::<usize>() / (2 * books.len());
    let [of_all, of_hubs] = CLASSES_A_DOUBLING;
    let by_length = |book: usize| doublings(book, of_all) + doublings(book.max(least_hub), of_hubs);
    let most = by_length(2 * graph.most_accounts());
    let class = Int::public(firms, 0..=most.into(), |firm| by_length(books[firm]).into());
    let class = class + (&trailing_zeros(place) << ZEROS_SHIFT);
    let luck = coins.draw("splitting: ranks", 0, firms, COINS);

    Sort::begin(
        machine,
        &[luck.bits(), class.bits()].concat(),
        &[Bits::constant(firms, false)],
        firms.len(),
    )?;
    (0..Sort::levels(graph, firms.len())).try_for_each(|_| Sort::advance(machine))?;
    Sort::finish(machine, Order(0), firms)?;
    let lowest = (firms.len() + 2).next_power_of_two() - 1 - firms.len();
    let in_order =
        Int::positions(firms).plus(lowest as i128).low_bits((lowest + firms.len()).ilog2() as usize + 1);
    Order(0).undo(machine, &in_order, firms)
}

/// The logarithm to base 2, in so many parts of a bit.
fn doublings(accounts: usize, parts: u32) -> u32 {
    (accounts as u128).saturating_pow(parts).ilog2()
}

/// With this added to the ranks, each round takes out every second firm of a chain. Random ranks need three times the rounds.
fn trailing_zeros(value: &Int) -> Int {
    let backwards = Vec::from_iter(value.bits().iter().rev().cloned());
    let has_one = Int::unsigned(&backwards).shallow_thermometer();
    Int::reading(&Vec::from_iter(has_one.bits().iter().rev().map(|so_far| !so_far)))
}
