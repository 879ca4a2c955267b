//! Random programs give on paired layers what their gates give one by one, on plain bits and on shares.

#[allow(dead_code, reason = "it uses a part of them")]
mod tables;

use gridlock_circuit::{Abort, Backend, Bits, Clear, Int, Leak, Opener, Route, Segments, Selection};
use gridlock_mpc::Tuning;
use gridlock_mpc_harness::Harness;
use proptest::prelude::*;
use tables::noise;

/// The segments of each lane. One lane has none.
const LANES: [&[usize]; 4] = [&[5, 1, 70, 2], &[], &[64], &[3, 3]];
const ROWS: usize = 148;
const INPUTS: usize = 6;

/// Its operands count back from the latest value, so that programs are deep.
#[derive(Clone, Copy, Debug)]
enum Step {
    And(usize, usize),
    Xor(usize, usize),
    Not(usize),
    AndPublic(usize),
    XorPublic(usize),
    /// The AND of two, in some rows only.
    AndSelected(usize, usize),
    /// The AND of the parities of two over each segment, in all its rows.
    AndOfSegments(usize, usize),
    RunningXor(usize),
    Rotate(usize),
    Split(usize),
    /// Ends a program, with only the last of a value's terms for a target.
    Evaluate(usize),
}

fn step() -> impl Strategy<Value = Step> {
    use Step::*;
    (0..20, 0..3usize, 0..INPUTS).prop_map(|(kind, a, b)| match kind {
        0 => Not(a),
        1 => AndPublic(a),
        2 => XorPublic(a),
        3 => AndSelected(a, b),
        4 => AndOfSegments(a, b),
        5 => RunningXor(b),
        6 => Rotate(b),
        7 => Evaluate(b),
        8..10 => Split(a),
        10..15 => Xor(a, b),
        _ => And(a, b),
    })
}

fn is_selected(row: usize) -> bool {
    !row.is_multiple_of(3)
}

fn plain(program: &[Step]) -> Vec<Vec<bool>> {
    let inputs = noise(INPUTS, ROWS);
    let mut values =
        Vec::from_iter((0..INPUTS).map(|i| Vec::from_iter(inputs.iter().map(|it| it >> i & 1 == 1))));
    let ends =
        Vec::from_iter(LANES.concat().into_iter().scan(0, |end, len| Some(*end..(*end += len, *end).1)));
    for &step in program {
        let value = |back: usize| &values[values.len() - 1 - back];
        let parity =
            |back, rows: std::ops::Range<usize>| value(back)[rows].iter().fold(false, |all, bit| all ^ bit);
        let bit = |row: usize| match step {
            Step::And(a, b) => value(a)[row] & value(b)[row],
            Step::Xor(a, b) => value(a)[row] ^ value(b)[row],
            Step::Not(a) => !value(a)[row],
            Step::AndPublic(a) => value(a)[row] & is_selected(row),
            Step::XorPublic(a) => value(a)[row] ^ is_selected(row),
            Step::AndSelected(a, b) => value(a)[row] & value(b)[row] & is_selected(row),
            Step::AndOfSegments(a, b) => {
                let segment = ends.iter().find(|segment| segment.contains(&row)).unwrap();
                parity(a, segment.clone()) & parity(b, segment.clone())
            }
            Step::RunningXor(a) => parity(a, 0..row + 1),
            Step::Rotate(a) => value(a)[(row + ROWS - 1) % ROWS],
            Step::Split(a) | Step::Evaluate(a) => value(a)[row],
        };
        values.push((0..ROWS).map(bit).collect());
    }
    values
}

/// A value is kept as the XOR of some terms, so that gates get the halves of a split apart.
struct Recorder<'a> {
    opener: Opener<'a>,
    segments: Segments,
    selection: Selection,
    rotation: Route,
    values: Vec<Vec<Bits>>,
}

impl<'a> Recorder<'a> {
    fn new(backend: &'a mut dyn Backend) -> Result<Self, Abort> {
        let mut opener = Opener::new(backend)?;
        let lengths = if opener.lanes() == 1 { vec![LANES.concat()] } else { LANES.map(Vec::from).into() };
        let segments = Segments::new(lengths);
        let (span, inputs) = (segments.inner(), noise(INPUTS, ROWS));
        let next = Int::public(span, 0..=ROWS as i128, |row| ((row + 1) % ROWS) as i64);
        let rotation = opener.route(&next, span, Leak::ShuffledPermutation)?;
        // A pass makes them sharings that differ from member to member.
        let inputs = Int::public(span, 0..=(1 << INPUTS) - 1, |row| inputs[(row + 1) % ROWS] as i64);
        let values = opener.send(&rotation, &inputs)?.bits().iter().map(|bits| vec![bits.clone()]).collect();
        Ok(Self { selection: Selection::from_fn(span, is_selected), opener, segments, rotation, values })
    }

    fn sum(&self, terms: &[Bits]) -> Bits {
        Bits::parity_of(self.segments.inner(), terms.iter().cloned())
    }

    fn record(&mut self, step: Step) -> Result<(), Abort> {
        let value = |back: usize| self.values[self.values.len() - 1 - back].clone();
        let each = |a, linear: &dyn Fn(&Bits) -> Bits| value(a).iter().map(linear).collect();
        let pairs = |a, b, product: &dyn Fn(&Bits, &Bits) -> Bits| {
            let (left, right) = (value(a), value(b));
            left.iter().flat_map(|x| right.iter().map(move |y| product(x, y))).collect()
        };
        let (segments, selection) = (&self.segments, &self.selection);
        let parity = |bits: &Bits| segments.xor(&Int::from(bits)).bit(0);
        let terms: Vec<Bits> = match step {
            Step::And(a, b) => pairs(a, b, &|x, y| x & y),
            Step::Xor(a, b) => [value(a), value(b)].concat(),
            Step::Not(a) => [&[!&value(a)[0]], &value(a)[1..]].concat(),
            Step::AndPublic(a) => each(a, &|x| x & Bits::marking(selection)),
            Step::XorPublic(a) => [value(a), vec![Bits::marking(selection)]].concat(),
            Step::AndSelected(a, b) => {
                pairs(a, b, &|x, y| (x.compress(selection) & y.compress(selection)).expand(selection))
            }
            Step::AndOfSegments(a, b) => pairs(a, b, &|x, y| segments.spread_bits(&(parity(x) & parity(y)))),
            Step::RunningXor(a) => {
                let terms = value(a);
                self.opener.running_xors(&Int::unsigned(&terms))?.low_bits(terms.len())
            }
            Step::Rotate(a) => self.opener.exchange([(&self.rotation, &value(a))])?.concat(),
            Step::Split(a) => <[Bits; 2]>::from(self.sum(&value(a)).split()).into(),
            Step::Evaluate(a) => {
                let terms = value(a);
                self.opener.evaluate(&terms[terms.len() - 1..])?;
                terms
            }
        };
        let has_halves =
            matches!(step, Step::Split(_)) || terms.len() == 2 && !self.values.len().is_multiple_of(4);
        self.values.push(if has_halves { terms } else { vec![self.sum(&terms)] });
        // What nothing refers to any more is fused, or never run.
        let forgotten = self.values.len() - INPUTS - 1;
        self.values[forgotten].clear();
        Ok(())
    }
}

fn paired(backend: &mut dyn Backend, program: &[Step]) -> Result<Vec<u64>, Abort> {
    let mut recorder = Recorder::new(backend)?;
    program.iter().try_for_each(|&step| recorder.record(step))?;
    let values = std::mem::take(&mut recorder.values);
    let last = Vec::from_iter(values.into_iter().rev().take(INPUTS).map(|terms| recorder.sum(&terms)));
    recorder.opener.open_rows(&last, Leak::Optimality)
}

fn expected(program: &[Step]) -> Vec<u64> {
    let values = plain(program);
    let last = &values[values.len() - INPUTS..];
    (0..ROWS).map(|row| last.iter().fold(0, |bits, value| bits << 1 | u64::from(value[row]))).collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn on_plain_bits(program in prop::collection::vec(step(), 1..60), seed: u64, has_lanes: bool) {
        let mut backend = Clear::with_seed(if has_lanes { LANES.len() } else { 1 }, seed);
        prop_assert_eq!(paired(&mut backend, &program).unwrap(), expected(&program));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(150))]

    /// Layers take one trip or two, and lanes change their trios often.
    #[test]
    fn on_shares(
        program in prop::collection::vec(step(), 1..60),
        (lanes, shards) in prop::sample::select(&[(1, 1), (4, 1), (2, 2), (1, 4)]),
        one_trip_words in 0..60usize,
        term_layers in 1..5usize,
    ) {
        let mut harness = Harness::new(lanes);
        harness.tuning = Tuning { one_trip_words, term_layers, chunk_words: 2, ..harness.tuning };
        let outcomes = harness.run_shards(shards, |_, member| paired(member, &program));
        prop_assert!(outcomes.concat().iter().all(|rows| rows.as_ref() == Ok(&expected(&program))));
    }

    /// From links on which every gate is worth a second trip, to those on which only gates that can wait are.
    #[test]
    fn in_flights(
        program in prop::collection::vec(step(), 1..60),
        (lanes, shards) in prop::sample::select(&[(1, 1), (4, 1), (2, 2), (1, 4)]),
        power in 0..25usize,
    ) {
        let mut harness = Harness::new(lanes);
        harness.tuning = Tuning { trip_bits: 1 << power, ..harness.tuning };
        let outcomes = harness.run_shards(shards, |_, member| paired(member, &program));
        prop_assert!(outcomes.concat().iter().all(|rows| rows.as_ref() == Ok(&expected(&program))));
    }
}
