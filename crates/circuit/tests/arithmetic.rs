//! Every operation against its plain meaning, on any number of lanes.

use gridlock_circuit::{Bits, Clear, Compaction, Groups, Int, Leak, Opener, Segments, Span};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

fn secret(machine: &mut Opener, span: &Span, bound: i64, values: &[i64]) -> Int {
    let min = if values.iter().any(|&value| value < 0) { -bound } else { 0 };
    let public = Int::public(span, min.into()..=bound.into(), |i| values[i]);
    public.with_bits(&machine.regroup(public.bits(), 0, span).unwrap())
}

fn reveal(machine: &mut Opener, values: &Int) -> Vec<i64> {
    let bits: Vec<Vec<bool>> =
        (0..64).map(|i| machine.open(&values.bit(i), Leak::Optimality).unwrap()).collect();
    let value = |row: usize| bits.iter().rev().fold(0, |value, bits| value << 1 | i64::from(bits[row]));
    let all: Vec<i64> = (0..values.span().len()).map(value).collect();
    assert!(all.iter().all(|&value| values.range().contains(&value.into())));
    all
}

proptest! {
    #[test]
    fn integers(lanes in 1..4usize, low in -300..1i64, pairs in vec((-300..=300i64, -9..=9i64), 0..200)) {
        let mut backend = Clear::new(lanes);
        let machine = &mut Opener::new(&mut backend).unwrap();
        let (xs, ys): (Vec<i64>, Vec<i64>) = pairs.iter().map(|&(x, y)| (x.max(low / 150 * 150), y)).unzip();
        let span = Span::even(lanes, xs.len());
        let (x, y) = (secret(machine, &span, 300, &xs), secret(machine, &span, 9, &ys));
        let signed = *x.range().start() < 0;
        let mut check = |got: Int, want: &dyn Fn(i64, i64) -> i64| {
            assert_eq!(reveal(machine, &got), xs.iter().zip(&ys).map(|(&x, &y)| want(x, y)).collect::<Vec<_>>());
        };
        check(&x + &y, &|x, y| x + y);
        check(&y - &x, &|x, y| y - x);
        check(-&x, &|x, _| -x);
        check(&(&x << 3) >> 5, &|x, _| x >> 2);
        check(x.min(&y), &|x, y| x.min(y));
        check(x.max(&y), &|x, y| x.max(y));
        check(x.abs().bit_length(), &|x, _| 64 - i64::from(x.abs().leading_zeros()));
        check(Int::reading(x.abs().thermometer().bits()), &|x, _| 64 - i64::from(x.abs().leading_zeros()));
        check(x.abs().prompt_bit_length(), &|x, _| 64 - i64::from(x.abs().leading_zeros()));
        check(x.shifted_left(&y.abs()), &|x, y| x << y.abs());
        check(x.shifted_right(&y.abs(), 4), &|x, y| if signed { (x >> y.abs()).clamp(-8, 7) } else { (x >> y.abs()).min(15) });
        check(x.plus_rounded(&y, 2), &|x, y| x + ((y + 2) >> 2));
        check(Int::from(&x.overflows(5)), &|x, _| i64::from(if signed { !(-16..16).contains(&x) } else { x > 31 }));
        let lengths = x.abs().prompt_thermometer().readings(&y.is_positive());
        check(Int::select(lengths.iter().enumerate().map(|(k, is)| (is, &y << k))), &|x, y| y.max(0) << (64 - x.abs().leading_zeros()));
        check(x.shallow_add(&y), &|x, y| x + y);
        check(Int::shallow_sum(&[&x, &y, &x, &-&x, &y, &x].map(Int::clone)), &|x, y| 2 * x + 2 * y);
        check(Int::from(&x.is_below(&y)), &|x, y| i64::from(x < y));
        check(Int::from(&Int::constant(&span, (low + 40).into()).is_below(&x.shallow_add(&y))), &|x, y| i64::from(low + 40 < x + y));
        check(x.abs(), &|x, _| x.abs());
        check(x.positive_part(), &|x, _| x.max(0));
        check(x.times(&y.abs()), &|x, y| x * y.abs());
        check(x.saturate(5), &|x, _| if signed { x.clamp(-16, 15) } else { x.min(31) });
        check(x.negated_when(&y.is_positive()), &|x, y| if y > 0 { -x } else { x });
        check(x.add_with_carry(&y, &y.is_nonzero()), &|x, y| x + y + i64::from(y != 0));
    }

    #[test]
    fn segments(lanes in vec(vec(vec(-50..=50i64, 1..90), 0..5), 1..4), threshold in -50..=50i64) {
        let mut backend = Clear::new(lanes.len());
        let machine = &mut Opener::new(&mut backend).unwrap();
        let segments = Segments::new(lanes.iter().map(|lane| lane.iter().map(Vec::len).collect()).collect());
        let (groups, all) = (lanes.concat(), lanes.concat().concat());
        let x = secret(machine, segments.inner(), 50, &all);
        let before = |values: &[i64], start: i64| (0..values.len()).map(|i| start + values[..i].iter().sum::<i64>()).collect::<Vec<_>>();

        let sums = segments.sum(&x);
        assert_eq!(reveal(machine, &sums), groups.iter().map(|group| group.iter().sum()).collect::<Vec<i64>>());
        let wanted: Vec<i64> = groups.iter().flat_map(|group| before(group, group.iter().sum())).collect();
        assert_eq!(reveal(machine, &segments.prefix_sums(&sums, &x).0), wanted);
        let first = segments.xor(&x.when(&segments.first(&x.is_positive())));
        let wanted: Vec<i64> = groups.iter().map(|group| group.iter().copied().find(|&x| x > 0).unwrap_or(0)).collect();
        assert_eq!(reveal(machine, &first), wanted);
        let spread: Vec<i64> = groups.iter().zip(wanted).flat_map(|(group, x)| vec![x; group.len()]).collect();
        assert_eq!(reveal(machine, &segments.spread(&first)), spread);

        let ends = x.is_below(&Int::constant(x.span(), threshold.into())) | Bits::marking(&segments.select(|i, len| i + 1 == len));
        let compaction = Compaction::new(&segments, &ends);
        let front = compaction.gather(&x);
        let runs = |group: &Vec<i64>| group.split_inclusive(|&x| x < threshold).map(|run| vec![run[run.len() - 1]; run.len()]).collect::<Vec<_>>();
        let lasts_first = |group: &Vec<i64>| runs(group).iter().map(|run| run[0]).chain([0; 90]).take(group.len()).collect::<Vec<_>>();
        assert_eq!(reveal(machine, &front.when(compaction.front())), groups.iter().flat_map(lasts_first).collect::<Vec<_>>());
        assert_eq!(reveal(machine, &compaction.spread(&front)), groups.iter().flat_map(runs).flatten().collect::<Vec<_>>());

        let (total, prefixes) = (machine.total(&x).unwrap(), machine.prefix_sums(&x).unwrap());
        assert_eq!(reveal(machine, &total), vec![all.iter().sum::<i64>(); lanes.len()]);
        assert_eq!(reveal(machine, &prefixes), before(&all, 0));
        let any = machine.any(&x.is_negative()).unwrap();
        assert_eq!(machine.open(&any, Leak::Optimality).unwrap()[0], all.iter().any(|&x| x < 0));
    }
}

#[test]
fn a_long_vector_has_its_thermometers_for_under_two_gates_a_bit() {
    let mut backend = Clear::new(2);
    let machine = &mut Opener::new(&mut backend).unwrap();
    let span = Span::even(2, 70_000);
    for width in [1, 2, 3, 8, 13, 41] {
        let value =
            |row: u64| (row.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - width) >> (row % width)) as i64;
        let values = Vec::from_iter((0..span.len() as u64).map(value));
        let secret = secret(machine, &span, (1 << width) - 1, &values);
        let before = machine.tally().gates;
        let ones = machine.open_rows(secret.shallow_thermometer().bits(), Leak::Optimality).unwrap();
        assert!(ones.into_iter().eq(values.iter().map(|&value| (value as u64 + 1).next_power_of_two() - 1)));
        assert!(machine.tally().gates - before < 2 * width * span.len() as u64);
    }
}

#[test]
fn chained_adders_overlap_and_unused_gates_never_run() {
    let mut backend = Clear::new(1);
    let machine = &mut Opener::new(&mut backend).unwrap();
    // So many that no level of the sums is a short vector.
    let firms = Segments::new(vec![vec![16; 70_000]]);
    let accounts = firms.inner().len();
    let amounts = secret(machine, firms.inner(), (1 << 40) - 1, &vec![7; accounts]);
    let _unused = amounts.times(&amounts);
    machine.evaluate(firms.sum(&amounts).bits()).unwrap();
    assert!(machine.tally().layers <= 40 + 4, "four levels of 40-bit adders share their layers");
    assert!(machine.tally().gates <= 41 * accounts as u64);
}

/// Long vectors have other circuits than short ones. The operands of the second sum come at different times.
#[test]
fn short_vectors_buy_layers_with_gates_and_get_the_same_results() {
    let [short, long] = [1000, 70_000].map(|len| {
        let mut backend = Clear::new(1);
        let (machine, span) = (&mut Opener::new(&mut backend).unwrap(), Span::even(1, len));
        let scrambled = |i: i64| i.wrapping_mul(0x5851_F42D_4C95_7F2D) >> (6 + i % 5 * 11);
        let xs = Vec::from_iter((0..len as i64).map(scrambled));
        // Some carries must run all the way, and some comparisons turn on the lowest bits.
        let ys = Vec::from_iter(
            xs.iter().zip(0..).map(|(x, i)| [i % 4 - x, x ^ 1, scrambled(*x & 0xFFFF)][i as usize % 3]),
        );
        let [x, y] = [&xs, &ys].map(|values| secret(machine, &span, 1 << 58, values));
        let sum = &x + &y;
        machine.evaluate(sum.bits()).unwrap();
        let cost = machine.tally();
        let mut check = |got: Int, want: fn(i64, i64) -> i64| {
            assert!(reveal(machine, &got) == Vec::from_iter(xs.iter().zip(&ys).map(|(&x, &y)| want(x, y))));
        };
        check(sum, |x, y| x + y);
        check(&x - &y - (&x >> 7) + &y, |x, _| x - (x >> 7));
        check(x.min(&y), i64::min);
        check(x.abs().prompt_bit_length(), |x, _| 64 - i64::from(x.abs().leading_zeros()));
        (cost.layers, cost.gates / len as u64)
    });
    assert!(short.0 <= 6 && long.1 <= 60, "{short:?} {long:?}");
}

proptest! {
    /// The carries' tree follows the times at which the bits come.
    #[test]
    fn sums_and_comparisons_of_bits_that_come_at_any_times(delays in vec(0..12usize, 1..50), pairs in vec(any::<(i64, i64)>(), 1..40)) {
        let mut backend = Clear::new(1);
        let machine = &mut Opener::new(&mut backend).unwrap();
        let span = Span::even(1, pairs.len());
        let most = (1 << delays.len()) - 1;
        let xs = Vec::from_iter(pairs.iter().map(|(x, _)| x & most));
        // Some carries must run far, and some comparisons turn on low bits.
        let ys = Vec::from_iter(pairs.iter().zip(0..).map(|(&(x, y), i)| [y, !x ^ 1 << i, x ^ 1 << i, x][i % 4] & most));
        let [x, y] = [&xs, &ys].map(|values| secret(machine, &span, most, values));
        let always = secret(machine, &span, 1, &vec![1; pairs.len()]).bit(0);
        let late = Int::from_fn(x.range(), |i| (0..delays[i]).fold(x.bit(i), |bit, _| bit & &always));
        let (is_below, is_equal) = late.compare(&y);
        let results = [&late + &y, &late - &y, Int::from(&is_below), Int::from(&is_equal)];
        let meanings: [fn(i64, i64) -> i64; 4] = [|x, y| x + y, |x, y| x - y, |x, y| (x < y).into(), |x, y| (x == y).into()];
        for (result, meaning) in results.iter().zip(meanings) {
            assert_eq!(reveal(machine, result), Vec::from_iter(xs.iter().zip(&ys).map(|(&x, &y)| meaning(x, y))));
        }
    }
}

#[test]
fn the_digits_of_short_running_sums_have_room_for_the_most_carries() {
    for (lanes, len) in [(1, 1), (1, 255), (1, 256), (3, 257)] {
        let mut backend = Clear::new(lanes);
        let machine = &mut Opener::new(&mut backend).unwrap();
        let most = (1 << 48) - 1;
        let values =
            secret(machine, &Span::even(lanes, len), most, &vec![most; len]).assume_range(0..=(1 << 60) - 1);
        let sums = machine.running_sums(&values, &values.bit(0)).unwrap();
        machine.evaluate(sums.bits()).unwrap();
        assert!(machine.tally().layers <= 40, "{:?}", machine.tally());
        assert_eq!(reveal(machine, &sums), Vec::from_iter((1..=len as i64).map(|count| count << 48)));
    }
}

#[test]
fn a_route_must_be_a_permutation() {
    let mut backend = Clear::new(2);
    let machine = &mut Opener::new(&mut backend).unwrap();
    let span = Span::even(2, 100);
    let reversed = Int::public(&span, 0..=99, |i| 99 - i as i64);
    let arrived =
        machine.scatter(Int::positions(&span).bits(), &reversed, &span, Leak::ShuffledPermutation).unwrap();
    assert_eq!(reveal(machine, &reversed.with_bits(&arrived)), reveal(machine, &reversed));
    assert!(
        machine.route(&Int::from(&Bits::constant(&span, true)), &span, Leak::ShuffledPermutation).is_err()
    );
}

proptest! {
    /// Any graph of gates, with public operands among them and any of its nodes still held.
    #[test]
    fn fused_gates(gates in vec((0..6u8, any::<[Index; 2]>(), 0..4u8), 1..120), inputs: [u16; 5]) {
        let mut backend = Clear::new(2);
        let (machine, span) = (&mut Opener::new(&mut backend).unwrap(), Span::even(2, 16));
        let input = |(i, word): (usize, u16)| {
            let public = Int::public(&span, 0..=1, |place| i64::from(word >> place & 1));
            (if i == 0 { public.bit(0) } else { machine.regroup(public.bits(), 0, &span).unwrap().remove(0) }, word)
        };
        let mut nodes: Vec<(Bits, u16)> = inputs.into_iter().enumerate().map(input).collect();
        for (kind, operands, keep) in gates {
            let [(x, a), (y, b)] = operands.map(|operand| {
                let place = operand.index(nodes.len());
                if keep == 0 || place < inputs.len() { nodes[place].clone() } else { nodes.remove(place) }
            });
            nodes.push(match kind { 0 => (!x, !a), 1 | 2 => (x & y, a & b), _ => (x ^ y, a ^ b) });
        }
        for (bits, word) in nodes.iter().rev() {
            assert_eq!(machine.open(bits, Leak::Optimality).unwrap(), Vec::from_iter((0..16).map(|place| word >> place & 1 == 1)));
        }
    }
}

#[test]
fn a_sum_of_products_is_one_gate() {
    let mut backend = Clear::new(1);
    let machine = &mut Opener::new(&mut backend).unwrap();
    let x = secret(machine, &Span::even(1, 1), 255, &[0b0111_1111]);
    let sum = !((x.bit(0) & x.bit(1)) ^ x.bit(6)) ^ (x.bit(2) & x.bit(3)) ^ (x.bit(4) & x.bit(7));
    assert_eq!(machine.open(&sum, Leak::Optimality).unwrap(), [false]);
    assert_eq!((machine.tally().gates, machine.tally().products), (1, 3));
}

proptest! {
    #[test]
    fn groups(firms in vec(vec(-9..=9i64, 1..70), 1..6), size in 1..9usize) {
        let mut backend = Clear::new(1);
        let machine = &mut Opener::new(&mut backend).unwrap();
        let segments = Segments::new(vec![firms.iter().map(Vec::len).collect()]);
        let (groups, x) = (Groups::new(&segments, size), secret(machine, segments.inner(), 9, &firms.concat()));
        let (split, eight) = (groups.split(&x), Int::constant(x.span(), 8));
        let marks = groups.first_in_each(&!x.is_below(&eight));
        let marks = marks.when(&groups.first_group(&marks.groups()));

        let (mut firsts, mut rest) = (Vec::new(), firms.clone());
        for firm in &mut rest {
            firsts.push(firm.iter_mut().find(|x| **x >= 8).map_or(0, std::mem::take));
        }
        let picked = marks.pick(&split);
        let left = groups.join(&marks.flip(&split, &picked));
        for (values, expected) in [(groups.by_segment().xor(&picked), firsts), (left, rest.concat())] {
            assert_eq!(reveal(machine, &values), expected);
        }
    }

    #[test]
    fn one_hot(values in vec(0..=18i64, 1..40)) {
        let mut backend = Clear::new(1);
        let machine = &mut Opener::new(&mut backend).unwrap();
        let x = secret(machine, &Span::even(1, values.len()), 18, &values);
        let cases = x.one_hot(&!x.bit(1));
        assert_eq!(cases.len(), 19);
        for (case, bits) in (0..).zip(&cases) {
            let expected = values.iter().map(|&value| value == case && value & 2 == 0);
            assert_eq!(machine.open(bits, Leak::Optimality).unwrap(), Vec::from_iter(expected));
        }
    }
}
