//! Keeps a few public sizes in a state, as the bounds of one constant.

use gridlock_circuit::{Abort, Int, Key, Machine, Scalar, SecretState, Span};

const SIZE_BITS: usize = 31;

pub fn store<const N: usize>(
    machine: &mut Machine,
    state: &mut SecretState,
    key: Key<Scalar>,
    sizes: [usize; N],
) -> Result<(), Abort> {
    assert!(N * SIZE_BITS < i128::BITS as usize && sizes.iter().all(|size| size >> SIZE_BITS == 0));
    let all = sizes.iter().rfold(0, |all, &size| all << SIZE_BITS | size as i128);
    state.put(machine, &[key.with(&Int::constant(&Span::scalar(machine.lanes()), all))])
}

pub fn load<const N: usize>(machine: &Machine, state: &mut SecretState, key: Key<Scalar>) -> [usize; N] {
    let all = *state.get_scalar(key, machine.lanes()).range().end();
    std::array::from_fn(|i| (all >> (i * SIZE_BITS)) as usize % (1 << SIZE_BITS))
}
