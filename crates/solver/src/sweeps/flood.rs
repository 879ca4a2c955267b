//! Shortest paths to where excess is wanted, by a synchronous search that sends one bit along each arc in
//! each pass (after Dial, 1969).
//!
//! An arc hears whether its far end has been reached, and *fires* as many passes later as it is long. A firm
//! is reached when one of its arcs fires, and that arc leads to its parent. A one-way sweep starts from the
//! *sinks*, the firms whose excess is negative. A two-way sweep starts from each cell's root, and later also
//! from the sinks that it has not reached.

use std::ops::Range;

use gridlock_book::Side::{self, Payable, Receivable};
use gridlock_circuit::{Abort, Bits, Int, Key, Machine, SecretState, Span, Vector};
use gridlock_graph::{Graph, Sides};

use super::lengths::{Arcs, CLASSES};
use crate::schedule::Sweep;

/// The bits of an arc's code in one pass. With what a firm already knows, their OR takes two layers.
const CODE_BITS: usize = 3;
/// Each pass takes its codes from these many public bits of each arc.
const RANDOM_BITS: usize = 32;
/// The length of the longest class.
const LONGEST: usize = CLASSES[CLASSES.len() - 1].length;

/// A flood between two passes.
pub struct Flood<'a> {
    graph: &'a Graph,
    sweep: &'a Sweep,
    sides: Sides<Progress>,
    reached: Bits,
    /// One more than the passes that were left when a firm was reached, or zero.
    height: Int,
}

/// What the arcs of one side know.
struct Progress {
    arcs: Arcs,
    /// What they heard in the last few passes, latest first. And the same, delayed by their penalties.
    heard: Vec<Bits>,
    delayed: Vec<Bits>,
    /// The arcs that had fired when their firm was reached.
    candidates: Bits,
}

impl<'a> Flood<'a> {
    pub fn new(graph: &'a Graph, sweep: &'a Sweep, arcs: Sides<Arcs>, root: &Bits) -> Self {
        let sides = Sides(arcs.0.map(|arcs| {
            let never = Bits::constant(arcs.class[0].span(), false);
            let (heard, delayed) = (vec![never.clone(); arcs.penalty.len()], vec![never.clone(); LONGEST]);
            Progress { arcs, heard, delayed, candidates: never }
        }));
        let reached = Bits::constant(&graph.firms, false);
        let height = Int::constant(&graph.firms, 0).assume_range(0..=sweep.passes as i128 + 1);
        let mut flood = Self { graph, sweep, sides, reached, height };
        if sweep.two_way {
            flood.reach(root.clone(), 0);
        }
        flood
    }

    /// Runs some passes. Each sweep needs a `salt` of its own.
    pub fn advance(
        &mut self,
        machine: &mut Machine,
        salt: usize,
        passes: Range<usize>,
        sinks: &Bits,
    ) -> Result<(), Abort> {
        let Self { graph, sweep, .. } = *self;
        let random =
            Sides::from_fn(|side| random_bits(graph.accounts(side).inner(), 2 * salt + side as usize));
        for pass in passes {
            if pass == sweep.head_start {
                self.reach(&self.reached | sinks, pass);
            }
            let news = graph.neighbours(machine, std::slice::from_ref(&self.reached))?;
            let fires = Sides::from_fn(|side| self.sides[side].fire(&news[side][0], pass + 1, sweep.wait));

            // A firm asks whether the XOR of the codes of its arcs that fire is not zero (Razborov, 1987).
            // That misses several arcs one time in six, and then it hears them in a later pass.
            let sum = |side| graph.accounts(side).xor(&code(&random[side], pass).when(&fires[side]));
            let signs =
                [sum(Payable).xor(&sum(Receivable)).bits(), std::slice::from_ref(&self.reached)].concat();
            let is_new = self.reach(Bits::any(&graph.firms, &signs), pass + 1);
            for side in Side::BOTH {
                let candidates = &mut self.sides[side].candidates;
                *candidates = &*candidates ^ (graph.accounts(side).spread_bits(&is_new) & &fires[side]);
            }
        }
        Ok(())
    }

    /// Notes which firms have been reached after so many passes, and returns those that are new.
    fn reach(&mut self, reached: Bits, passes: usize) -> Bits {
        let is_new = &reached ^ &self.reached;
        let height = Int::constant(is_new.span(), (self.sweep.passes + 1 - passes) as i128);
        (self.reached, self.height) = (reached, self.height.xor(&height.when(&is_new)));
        is_new
    }

    /// Keeps what is needed after so many passes.
    pub fn store(&self, machine: &mut Machine, state: &mut SecretState, passes: usize) -> Result<(), Abort> {
        let mut parts = vec![(HEIGHT, self.height.clone())];
        parts.extend(Side::BOTH.map(|side| (CANDIDATES[side], Int::from(&self.sides[side].candidates))));
        if passes < self.sweep.passes {
            parts.push((REACHED, Int::from(&self.reached)));
            for side in Side::BOTH {
                let Progress { arcs, heard, delayed, .. } = &self.sides[side];
                let tables = [&arcs.class, &arcs.penalty, heard, delayed].map(|table| Int::unsigned(table));
                parts.extend(TABLES.map(|key| key.numbered(side as usize)).into_iter().zip(tables));
            }
        }
        state.put(machine, &Vec::from_iter(parts.iter().map(|(key, value)| key.with(value))))
    }

    pub fn load(state: &mut SecretState, graph: &'a Graph, sweep: &'a Sweep) -> Self {
        let sides = Sides::from_fn(|side| {
            let span = graph.accounts(side).inner();
            let [class, mut penalty, heard, delayed] =
                TABLES.map(|key| state.take(key.numbered(side as usize), span).bits().to_vec());
            // The state has forgotten that a lone case is always set.
            if let [only] = &mut penalty[..] {
                *only = Bits::constant(span, true);
            }
            let candidates = state.take(CANDIDATES[side], span).bit(0);
            Progress { arcs: Arcs { class, penalty }, heard, delayed, candidates }
        });
        let [reached, height] = [REACHED, HEIGHT].map(|key| state.take(key, &graph.firms));
        Self { graph, sweep, sides, reached: reached.bit(0), height }
    }

    /// Takes a finished flood out of the state: the arcs that may lead to a parent, and the firms' heights.
    pub fn finish(state: &mut SecretState, graph: &Graph) -> (Sides<Bits>, Int) {
        let candidates =
            Sides::from_fn(|side| state.take(CANDIDATES[side], graph.accounts(side).inner()).bit(0));
        (candidates, state.take(HEIGHT, &graph.firms))
    }
}

impl Progress {
    /// Takes in the news, and returns the arcs that have fired by the end of so many passes.
    fn fire(&mut self, news: &Bits, passes: usize, wait: usize) -> Bits {
        let remember = |history: &mut Vec<Bits>, latest: Bits| {
            history.pop();
            history.insert(0, latest);
        };
        remember(&mut self.heard, news.clone());
        let delayed = self.arcs.penalty.iter().zip(&self.heard).map(|(is, heard)| is & heard);
        remember(&mut self.delayed, Bits::parity_of(news.span(), delayed));

        let of_length = |length: usize| {
            let usable = CLASSES.iter().zip(&self.arcs.class);
            let usable = usable.filter(|(class, _)| class.length == length && class.waits * wait <= passes);
            Bits::parity_of(news.span(), usable.map(|(_, is)| is.clone())) & &self.delayed[length - 1]
        };
        Bits::parity_of(news.span(), (1..=LONGEST).map(of_length))
    }
}

/// Public pseudo-random bits for each position.
fn random_bits(span: &Span, salt: usize) -> Int {
    Int::public(span, 0..=(1 << RANDOM_BITS) - 1, |position| {
        let hash = ((position as u64) << 16 | salt as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        ((hash ^ hash >> 31).wrapping_mul(0xD6E8_FEB8_6659_FD93) >> (64 - RANDOM_BITS)) as i64
    })
}

/// Each arc's code in one pass. It is public and never zero.
fn code(random: &Int, pass: usize) -> Int {
    let mut bits = Vec::from_iter((0..CODE_BITS).map(|i| random.bit((CODE_BITS * pass + i) % RANDOM_BITS)));
    bits[0] = &bits[0] ^ !Bits::any(random.span(), &bits);
    Int::unsigned(&bits)
}

const REACHED: Key<Vector> = Key::new("flood: reached");
const HEIGHT: Key<Vector> = Key::new("flood: heights");
const CANDIDATES: Sides<Key<Vector>> =
    Sides([Key::new("flood: candidate payables"), Key::new("flood: candidate receivables")]);
/// Numbered by side.
const TABLES: [Key<Vector>; 4] = [
    Key::new("flood: classes"),
    Key::new("flood: penalties"),
    Key::new("flood: heard"),
    Key::new("flood: delayed"),
];
