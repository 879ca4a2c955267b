//! Exchanges are recorded like gates, and run beside them.

use gridlock_circuit::{Abort, Bits, Clear, Column, Evaluated, Int, Leak, Machine, Opener, Route, Span};

const ROWS: usize = 200;

/// Numbers that count as secret, so that gates on them take layers.
fn secret(span: &Span, width: usize, value: impl Fn(usize) -> usize) -> Int {
    let column: Column = (0..width * ROWS).map(|at| value(at % ROWS) >> (at / ROWS) & 1 == 1).collect();
    Int::unsigned(
        &Evaluated::split(&column, width).iter_mut().map(|bits| bits.on_span(span)).collect::<Vec<_>>(),
    )
}

/// Runs a circuit with a route that moves every row one further, and returns the layers after that.
fn with_rotation(lanes: usize, circuit: impl Fn(&mut Opener, &Span, Route) -> Result<(), Abort>) -> u64 {
    let mut backend = Clear::new(lanes);
    let (mut machine, span) = (Opener::new(&mut backend).unwrap(), Span::even(lanes, ROWS));
    let route =
        machine.route(&secret(&span, 8, |row| (row + 1) % ROWS), &span, Leak::ShuffledPermutation).unwrap();
    let before = machine.tally().layers;
    circuit(&mut machine, &span, route).unwrap();
    machine.tally().layers - before
}

fn chain(start: &Bits, other: &Bits, layers: usize) -> Bits {
    (0..layers).fold(start.clone(), |bits, _| !(bits & other))
}

#[test]
fn layers_count_the_longest_path_through_gates_and_exchanges() {
    // Two gates of a chain share a layer.
    for (beside, expected) in [(0, 1 + 3 + 1), (8, 1 + 3 + 1), (17, 9), (18, 10)] {
        let layers = with_rotation(3, |machine, span, route| {
            let x = secret(span, 2, |row| row);
            let [arrived] = machine.exchange([(&route, &[chain(&x.bit(0), &x.bit(1), 2)])])?;
            machine.evaluate(&[&arrived[0] & chain(&x.bit(1), &x.bit(0), beside)])
        });
        assert_eq!(layers, expected);
    }
}

#[test]
fn a_ripple_runs_on_through_an_exchange() {
    let layers = with_rotation(1, |machine, span, route| {
        let (x, y) = (secret(span, 31, |row| row), secret(span, 31, |row| 3 * row));
        let sum = machine.send(&route, &(&x + &y))? + x;
        machine.evaluate(sum.bits())
    });
    // The second adder is only a batch and its journey behind the first.
    assert!(layers <= 32 + 8 + 3, "{layers}");
}

#[test]
fn deferred_work_shares_the_layers_of_many_short_evaluations() {
    let work = |machine: &mut Machine, route: &Route, start: &Int| {
        let round = |values: Int, _| {
            let sum = machine.send(route, &values)? + values;
            Ok::<_, Abort>(Int::choose(&sum.bit(8), start, &sum.assume_range(start.range())))
        };
        let result = (0..20).try_fold(start.clone(), round)?;
        machine.schedule_early(result.bits());
        Ok::<_, Abort>(result)
    };
    with_rotation(2, |machine, span, route| {
        let (x, before) = (secret(span, 8, |row| row), machine.tally());
        let alone = work(machine, &route, &x)?;
        machine.evaluate(&[])?;
        let between = machine.tally();
        let layers = between.layers - before.layers;

        let beside = machine.defer(|machine| work(machine, &route, &x))?;
        let pieces = layers / 7;
        (0..pieces).try_for_each(|_| machine.evaluate(&[chain(&x.bit(0), &x.bit(1), 7)]))?;
        machine.evaluate(beside.bits())?;
        let after = machine.tally();
        assert!(after.layers - between.layers <= layers + pieces, "{before:?} {between:?} {after:?}");
        assert_eq!(after.gates - between.gates, between.gates - before.gates + 7 * pieces * ROWS as u64);
        assert_eq!(
            machine.open(&Bits::differ(alone.bits(), beside.bits()), Leak::Optimality)?,
            [false; ROWS]
        );
        Ok(())
    });
}

#[test]
fn many_exchanges_in_a_row_give_the_same_on_any_number_of_lanes() {
    for lanes in [1, 2, 7] {
        with_rotation(lanes, |machine, span, route| {
            let (mut values, mut expected) = (secret(span, 11, |row| row), Vec::from_iter(0..ROWS));
            for _ in 0..50 {
                let [arrived, one] =
                    machine.exchange([(&route, values.bits()), (&route, &[Bits::constant(span, true)])])?;
                values =
                    Int::unsigned(&values.add_with_carry(&Int::unsigned(&arrived), &one[0]).low_bits(11));
                let before = |row: usize| expected[(row + ROWS - 1) % ROWS];
                expected = (0..ROWS).map(|row| (expected[row] + before(row) + 1) % 2048).collect();
            }
            machine.forget(route)?;
            let differ = Bits::differ(values.bits(), secret(span, 11, |row| expected[row]).bits());
            assert_eq!(machine.open(&differ, Leak::Optimality)?, [false; ROWS]);
            Ok(())
        });
    }
}

/// A long table goes in more batches, they queue for the links, and its gates overflow their layers.
#[test]
fn a_table_of_a_million_rows_arrives_whole() -> Result<(), Abort> {
    let rows = (1 << 20) + 5;
    let mut backend = Clear::new(2);
    let (mut machine, span) = (Opener::new(&mut backend)?, Span::even(2, rows));
    let [x, destination, sources] = [0, 1, rows - 1].map(|ahead| {
        let numbers = Int::public(&span, 0..=rows as i128 - 1, |row| ((row + ahead) % rows) as i64);
        let mut evaluated = machine.evaluated(numbers.bits()).unwrap();
        Int::unsigned(&evaluated.iter_mut().map(|bits| bits.on_span(&span)).collect::<Vec<_>>())
    });
    let route = machine.route(&destination, &span, Leak::ShuffledPermutation)?;
    let odd = |numbers: &Int| numbers.when(&numbers.bit(0));
    let sum = machine.send(&route, &(&x + &x))? + machine.send(&route, &odd(&x))?;
    let differ = Bits::differ(sum.bits(), (&sources + &sources + odd(&sources)).bits());
    assert!(!machine.open(&differ, Leak::Optimality)?.contains(&true));
    Ok(())
}

#[test]
fn a_long_chain_of_gates_that_never_ran_can_be_dropped() {
    let x = secret(&Span::even(1, ROWS), 2, |row| row);
    drop(chain(&x.bit(0), &x.bit(1), 200_000));
}

/// Long batches are narrower and are expected later, which must change no result.
#[test]
fn long_tables_arrive_right() -> Result<(), Abort> {
    let (rows, mut backend) = (1 << 21, Clear::new(2));
    let (mut machine, span) = (Opener::new(&mut backend)?, Span::even(2, rows));
    let reversal = Int::public(&span, 0..=rows as i128 - 1, |row| (rows - 1 - row) as i64);
    let route = machine.route(&reversal, &span, Leak::ShuffledPermutation)?;
    let there = machine.send(&route, &reversal)?;
    let back = machine.send(&route, &(&there + (&there << 1)))?;
    let sum = back + (&there + &there) + there.plus(3);
    let differ = Bits::differ(&sum.low_bits(24), &Int::constant(&span, 3 * rows as i128).low_bits(24));
    let differs = machine.any(&differ)?;
    assert_eq!(machine.open(&differs, Leak::Optimality)?, [false; 2]);
    Ok(())
}

#[test]
fn the_inverse_of_a_route_takes_rows_back() {
    with_rotation(3, |machine, span, route| {
        let arrived = machine.send(&route.inverse(span), &secret(span, 1, |row| usize::from(row == 7)))?;
        let opened = machine.open(&arrived.bit(0), Leak::Optimality)?;
        assert_eq!(opened, Vec::from_iter((0..ROWS).map(|row| row == 6)));
        Ok(())
    });
}

#[test]
fn running_sums_and_xors_cross_any_lanes_without_an_evaluation() {
    for pieces in [vec![1], vec![200], vec![0, 70], vec![64, 0, 1, 130, 0], vec![3; 20]] {
        let mut backend = Clear::new(pieces.len());
        let opener = &mut Opener::new(&mut backend).unwrap();
        let span = &Span::new(pieces.clone());
        let value = |i: usize| (i as u64 + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 44;
        let public = Int::public(span, 0..=(1 << 20) - 1, |i| value(i) as i64);
        let values = public.with_bits(&opener.regroup(public.bits(), 0, span).unwrap());

        let before = opener.tally();
        let sums = opener.running_sums(&values, &values.bit(7)).unwrap();
        let xors = opener.running_xors(&values).unwrap();
        assert!(opener.tally() == before);
        let running = |join: fn(u64, u64) -> u64| {
            Vec::from_iter((1..=span.len()).map(|end| (0..end).map(value).fold(0, join) % (1 << 20)))
        };
        let with_carries = running(|sum, value| sum + value + (value >> 7 & 1));
        assert_eq!(opener.open_rows(sums.bits(), Leak::Optimality).unwrap(), with_carries);
        assert_eq!(opener.open_rows(xors.bits(), Leak::Optimality).unwrap(), running(|all, one| all ^ one));
    }
}
