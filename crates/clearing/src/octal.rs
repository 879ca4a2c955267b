//! Comparing keys three bits at a time. A sum of products is one gate, so that takes two gates and one layer.

use gridlock_circuit::{Bits, Int};

/// The columns of one digit: whether it is at least 1, at least 2, and so on to 7.
const DIGIT_COLUMNS: usize = 7;

/// The columns of a key of so many bits.
pub const fn columns(bits: usize) -> usize {
    DIGIT_COLUMNS * bits.div_ceil(3)
}

/// A key's digits, lowest first.
pub fn digits(key: &[Bits]) -> Vec<Bits> {
    let digit = |bits: &[Bits]| {
        let [one, two, four] =
            [0, 1, 2].map(|i| bits.get(i).cloned().unwrap_or(Bits::constant(key[0].span(), false)));
        let both = &one & &two;
        let low = [one ^ &two ^ &both, two, both];
        let high = low.clone().map(|low| low & &four);
        let either = [0, 1, 2].map(|i| &low[i] ^ &high[i] ^ &four);
        [&either[..], &[four], &high].concat()
    };
    key.chunks(3).flat_map(digit).collect()
}

/// Undoes [`digits`], for free.
pub fn bits(digits: &[Bits]) -> Vec<Bits> {
    digits.chunks(DIGIT_COLUMNS).flat_map(|digit| Int::reading(digit).low_bits(3)).collect()
}

/// Whether each row is below its pivot. A tree takes fewer layers and more gates.
pub fn is_below(rows: &[Bits], pivots: &[Bits], by_tree: bool) -> Bits {
    let span = rows[0].span();
    let one_hot = |digit: &[Bits]| {
        let at_least = [&[Bits::constant(span, true)], digit, &[Bits::constant(span, false)]].concat();
        Vec::from_iter(at_least.windows(2).map(|pair| &pair[0] ^ &pair[1]))
    };
    let dot =
        |left: &[Bits], right: &[Bits]| Bits::parity_of(span, left.iter().zip(right).map(|(l, r)| l & r));
    let compare =
        |(row, pivot): (&[Bits], &[Bits])| (dot(&one_hot(row), pivot), dot(&one_hot(row), &one_hot(pivot)));
    let then =
        |(low, low_same): (Bits, Bits), (high, same): (Bits, Bits)| (high ^ (&same & low), same & low_same);
    let mut digits =
        Vec::from_iter(rows.chunks(DIGIT_COLUMNS).zip(pivots.chunks(DIGIT_COLUMNS)).map(compare));
    while by_tree && digits.len() > 1 {
        digits = digits.chunks(2).filter_map(|pair| pair.iter().cloned().reduce(then)).collect();
    }
    digits.into_iter().reduce(then).expect("a key has digits").0
}

#[cfg(test)]
mod tests {
    use gridlock_circuit::{Clear, Leak, Opener, Span};

    use super::*;

    #[test]
    fn all_pairs_of_seven_bit_keys_compare_as_numbers() {
        let (mut backend, span) = (Clear::new(1), Span::even(1, 1 << 14));
        let mut opener = Opener::new(&mut backend).unwrap();
        let pairs = Int::positions(&span);
        let (row, pivot) = pairs.bits().split_at(7);
        let expected = Vec::from_iter((0..1 << 14).map(|pair| pair % 128 < pair / 128));
        for by_tree in [false, true] {
            let below = is_below(&digits(row), &digits(pivot), by_tree);
            assert_eq!(opener.open(&below, Leak::OrderOfShuffledKeys).unwrap(), expected);
        }
        let is_changed = Bits::differ(&bits(&digits(row))[..7], row);
        assert!(!opener.open(&is_changed, Leak::OrderOfShuffledKeys).unwrap().contains(&true));
    }
}
