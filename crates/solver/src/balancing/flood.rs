//! Shortest paths to the *sinks*, the firms whose excess is negative, by a synchronous search that sends one bit along
//! each arc in each *pass* (after Dial, 1969).
//!
//! An arc hears whether its far end has been reached, and *fires* as many passes later as it is long. A firm
//! is reached when one of its arcs fires, and that arc leads to its parent. An arc of a later class is longer, and
//! does not fire at all in the first passes. A small sink joins late, so that large amounts do not all end at it.

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Coins, Int, Key, Machine, SecretState, Vector};
use gridlock_graph::{Graph, Sides};

use super::lengths::{CLASSES, SINK_CLASSES};
use super::schedule::Sweep;

/// The length of each class's arcs.
pub const LENGTHS: [usize; CLASSES] = [1, 1, 2, 2, 3, 3, 4];
const LONGEST: usize = LENGTHS[CLASSES - 1];
/// The bits of an arc's code in one pass. With what a firm already knows, their OR takes two layers.
const CODE_BITS: usize = 3;
/// Each pass takes its codes from these many coins of each arc.
const COINS: usize = 16;

const HEIGHT: Key<Vector> = Key::new("flood: heights");
const CANDIDATES: Sides<Key<Vector>> =
    Sides([Key::new("flood: candidate payables"), Key::new("flood: candidate receivables")]);

/// What a flood finds.
pub struct Paths {
    /// One more than the passes that were left when a firm was reached, or zero.
    pub height: Int,
    /// The arcs that had fired when their firm was reached.
    pub candidates: Sides<Bits>,
}

impl Paths {
    pub fn store(&self, machine: &mut Machine, state: &mut SecretState) -> Result<(), Abort> {
        let candidates = Sides::from_fn(|side| Int::from(&self.candidates[side]));
        let [payables, receivables] = Side::BOTH.map(|side| CANDIDATES[side].with(&candidates[side]));
        state.put(machine, &[payables, receivables, HEIGHT.with(&self.height)])
    }

    pub fn take(state: &mut SecretState, graph: &Graph) -> Self {
        let candidates =
            Sides::from_fn(|side| state.take(CANDIDATES[side], graph.accounts(side).inner()).bit(0));
        Self { candidates, height: state.take(HEIGHT, &graph.firms) }
    }
}

/// A flood between two passes.
pub struct Flood<'a> {
    graph: &'a Graph,
    sweep: &'a Sweep,
    reached: Bits,
    /// What the arcs heard in the last few passes, latest first.
    heard: Sides<Vec<Bits>>,
    paths: Paths,
}

impl<'a> Flood<'a> {
    pub fn new(graph: &'a Graph, sweep: &'a Sweep) -> Self {
        let candidates = Sides::from_fn(|side| Bits::constant(graph.accounts(side).inner(), false));
        let heard = Sides::from_fn(|side| vec![candidates[side].clone(); LONGEST]);
        let height = Int::constant(&graph.firms, 0).assume_range(0..=sweep.passes as i128 + 1);
        Self {
            graph,
            sweep,
            reached: Bits::constant(&graph.firms, false),
            heard,
            paths: Paths { height, candidates },
        }
    }

    /// Runs all passes.
    pub fn run(
        mut self,
        machine: &mut Machine,
        classes: &Sides<Vec<Bits>>,
        sinks: &[Bits],
        codes: &Codes,
    ) -> Result<Paths, Abort> {
        let graph = self.graph;
        // The classes would otherwise wait for the first news.
        classes.0.iter().for_each(|classes| machine.schedule_early(classes));
        for pass in 0..self.sweep.passes {
            let joining = (0..SINK_CLASSES).filter(|&class| joins_at(self.sweep, class) == pass);
            let joining = Bits::parity_of(&graph.firms, joining.map(|class| sinks[class].clone()));
            self.reach(&self.reached | joining, pass);
            let news = graph.look_up_neighbours(machine, &self.reached)?;
            let fires = Sides::from_fn(|side| self.fire(side, &classes[side], &news[side], pass));

            // A firm asks whether the XOR of the codes of its arcs that fire is not zero (Razborov, 1987).
            // That misses several arcs one time in six, and then it hears them in a later pass.
            let sum = |side| graph.accounts(side).xor(&codes.of(side, pass).when(&fires[side]));
            let signs =
                [sum(Payable).xor(&sum(Receivable)).bits(), std::slice::from_ref(&self.reached)].concat();
            let is_new = self.reach(Bits::any(&graph.firms, &signs), pass + 1);
            for side in Side::BOTH {
                let chosen = graph.accounts(side).spread_bits(&is_new) & &fires[side];
                self.paths.candidates[side] = &self.paths.candidates[side] ^ chosen;
            }
        }
        Ok(self.paths)
    }

    /// Notes which firms have been reached after so many passes, and returns those that are new.
    fn reach(&mut self, reached: Bits, passes: usize) -> Bits {
        let is_new = &reached ^ &self.reached;
        let height = Int::constant(is_new.span(), (self.sweep.passes + 1 - passes) as i128).when(&is_new);
        self.reached = reached;
        self.paths.height = self.paths.height.xor(&height).assume_range(self.paths.height.range());
        is_new
    }

    /// Takes in the news, and returns the arcs that have fired by the end of this pass.
    fn fire(&mut self, side: Side, classes: &[Bits], news: &Bits, pass: usize) -> Bits {
        let heard = &mut self.heard[side];
        heard.pop();
        heard.insert(0, news.clone());
        let usable = (0..CLASSES).filter(|class| class * self.sweep.wait <= pass);
        let of_length = |length: usize| {
            let arcs =
                usable.clone().filter(|&class| LENGTHS[class] == length).map(|class| classes[class].clone());
            Bits::parity_of(news.span(), arcs) & &heard[length - 1]
        };
        Bits::parity_of(news.span(), (1..=LONGEST).map(of_length))
    }
}

/// The passes that come before the sinks of a class join.
pub fn joins_at(sweep: &Sweep, class: usize) -> usize {
    class * sweep.passes / (2 * SINK_CLASSES)
}

/// The arcs' codes in one sweep. They are public and never zero.
pub struct Codes(Sides<Int>);

impl Codes {
    pub fn draw(coins: Coins, graph: &Graph, sweep: usize) -> Self {
        let draw =
            |side| coins.draw("flood: codes", 2 * sweep + side as usize, graph.accounts(side).inner(), COINS);
        Self(Sides::from_fn(draw))
    }

    pub fn of(&self, side: Side, pass: usize) -> Int {
        let coins = &self.0[side];
        let mut bits = Vec::from_iter((0..CODE_BITS).map(|i| coins.bit((CODE_BITS * pass + i) % COINS)));
        bits[0] = &bits[0] ^ !Bits::any(coins.span(), &bits);
        Int::unsigned(&bits)
    }
}
