use super::*;
use crate::tree::probe::{HEIGHT_BITS, LENGTHS, SIGNS, SUM_BITS};

fn top(value: i64) -> i64 {
    (value | 1).ilog2().into()
}

fn wrapped(value: i64, width: usize) -> i64 {
    value << (64 - width) >> (64 - width)
}

fn plain_probe(economy: &Economy, parents: &Parents, weights: &[i64], probe: Probe) -> Vec<i64> {
    let own = Vec::from_iter(parents.iter().map(|parent| parent.map(|(_, link)| weights[link])));
    let length = Vec::from_iter(own.iter().map(|own| (63 - own.unwrap_or(63)) / 4));
    let steps = drawn(LENGTHS, probe.number, economy.firms, 2);
    let height =
        |firm| ancestors(parents, firm).map(|above| (2 * steps[above] - 3) << length[above]).sum::<i64>();
    let size = |account: usize| {
        let [debtor, creditor] = economy.ends[account];
        let apart = wrapped(height(debtor) - height(creditor), HEIGHT_BITS);
        let is_link =
            [debtor, creditor].iter().any(|&firm| parents[firm].is_some_and(|(_, link)| link == account));
        let exponent = (top(apart.max(!apart)) + weights[account] / 2 - 14).clamp(0, 23);
        i64::from(!is_link && weights[account] > 0) << exponent
    };
    let signs = drawn(SIGNS, probe.number, weights.len(), probe.samples);
    let mut sums = vec![0; economy.firms];
    for sample in 0..probe.samples {
        let mut excess = vec![0; economy.firms];
        for (account, &[debtor, creditor]) in economy.ends.iter().enumerate() {
            let flow = size(account) * (1 - 2 * (signs[account] >> sample & 1));
            excess[debtor] += flow;
            excess[creditor] -= flow;
        }
        let crossing = subtree_totals(parents, &excess, |a, b| a + b);
        sums.iter_mut().zip(crossing).for_each(|(sum, crossing)| *sum += wrapped(crossing, SUM_BITS).abs());
    }
    let offset = 99 - i64::from(probe.gain) - (8.0 * (probe.samples as f64 / 4.0).log2()).round() as i64;
    let divisor = |firm: usize| match sums[firm] {
        0 => own[firm].unwrap_or(63),
        sum => {
            let quarters = 4 * top(sum) + (sum << 2 >> top(sum) & 3);
            ((2 * quarters - 8 * length[firm] + offset) >> 2).max(own[firm].unwrap_or(0))
        }
    };
    (0..economy.firms).map(divisor).collect()
}

fn probed(night: &mut Night, weights: &[i64], probe: Probe) -> Vec<i64> {
    let weights = night.secret(&night.payables(), weights);
    night.read(|machine, tree| {
        let weights = machine.graph().copy_to_reverse_arcs(machine, &weights).unwrap();
        tree.probe(machine, &weights, probe, COINS).unwrap()
    })
}

#[test]
fn the_probe_equals_its_plain_model() {
    let rng = &mut Rng::with_seed(9);
    for (number, economy) in Economy::awkward(rng).iter().enumerate() {
        let mut night = Night::new(economy, Clear::new(1 + number % 3));
        let of_tree = economy.weights(|| rng.i64(0..64));
        let parents = night.mend(first(1 + number % 4), &of_tree);
        for weights in [of_tree, economy.weights(|| rng.i64(0..64)), economy.weights(|| rng.i64(0..30))] {
            let probe = Probe { samples: rng.usize(1..6), gain: rng.i32(-4..12), number };
            assert_eq!(probed(&mut night, &weights, probe), plain_probe(economy, &parents, &weights, probe));
        }
    }
}

/// Beside a link that weighs 2^60, 256 such accounts make a stiffness of 2^68, which is more than any weight.
#[test]
fn parallel_accounts_add_up() {
    let economy = Economy::new(2, vec![[0, 1]; 257]);
    let weights = economy.weights(|| 60);
    let mut night = Night::new(&economy, Clear::new(1));
    let child = night.mend(first(1), &weights).iter().position(Option::is_some).unwrap();
    let estimate = |number| probed(&mut night, &weights, Probe { samples: 4, gain: 0, number })[child];
    let mean = (0..32).map(estimate).sum::<i64>() as f64 / 32.0;
    assert!((66.5..69.5).contains(&mean), "{mean}");
}
