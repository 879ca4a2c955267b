//! Runs within blocks, against plain loops.

use gridlock_circuit::{Bits, Blocks, Clear, Int, Leak, Opener, Terms};

/// The last vector is too long for its sums to be cut into digits.
#[test]
fn runs_give_their_first_and_last_numbers_and_their_sums() {
    let mut random = fastrand::Rng::with_seed(1);
    let cases = [(1, 1, 5, 2), (3, 1000, 52, 7), (2, 5000, 37, 400), (2, 600_000, 40, 30)];
    for ((lanes, len, width, mean_run), block_len) in
        cases.into_iter().flat_map(|case| [(case, 512), (case, 4096)])
    {
        let mut backend = Clear::new(lanes);
        let opener = &mut Opener::new(&mut backend).unwrap();
        let blocks = Blocks::new(lanes, len, block_len);
        let span = blocks.span();
        let row = |_| random.i64(0..2 << width) << 1 | i64::from(random.usize(..mean_run) == 0);
        let rows = Vec::from_iter((0..span.len()).map(row));
        let public = Int::public(span, 0..=(4 << width) - 1, |i| rows[i]);
        let secret = Int::unsigned(&opener.regroup(public.bits(), 0, span).unwrap());

        let mut expected = [(); 4].map(|()| Vec::new());
        for run in rows.chunks(block_len).flat_map(|block| block.chunk_by(|_, next| next & 1 == 0)) {
            let term = |row: &i64| (row >> 2) + (row >> 1 & 1);
            let total: i64 = run.iter().map(term).sum();
            let mut sum = 0;
            for row in run {
                let to_the_end = total - sum;
                sum += term(row);
                let either = if row >> 2 & 1 == 1 { to_the_end } else { sum };
                let numbers = [run[0] >> 2, run[run.len() - 1] >> 2, sum, either].map(|it| it % (1 << width));
                expected.iter_mut().zip(numbers).for_each(|(all, number)| all.push(number as u64));
            }
        }
        let runs = blocks.runs(&secret.bit(0));
        let values = &secret >> 2;
        let terms = Terms::new(&blocks, &values, &secret.bit(1));
        let either = runs.sums_either_way(&terms, &values.bit(0));
        let results = [runs.first(&values), runs.last(&values), runs.sums(&terms), either];
        let opened = results.map(|result| opener.open_rows(result.bits(), Leak::Optimality).unwrap());
        assert!(opened == expected, "{len} positions");
    }
}

/// That is how a block of zeros is negated.
#[test]
fn a_whole_block_of_ones_and_carries_adds_up_to_zero() {
    let mut backend = Clear::new(1);
    let opener = &mut Opener::new(&mut backend).unwrap();
    for len in [512, 4096] {
        let blocks = Blocks::new(1, len, len);
        let ones = Int::unsigned(&vec![Bits::constant(blocks.span(), true); 52]);
        let sums = blocks.runs(&!ones.bit(0)).sums(&Terms::new(&blocks, &ones, &ones.bit(0)));
        assert!(opener.open_rows(sums.bits(), Leak::Optimality).unwrap() == vec![0; len]);
    }
}
