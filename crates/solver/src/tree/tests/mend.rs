use super::*;
use crate::tree::weak_links::{RANDOM_BITS, WORDS};

/// All different, all equal, and with many zeros.
const WEIGHINGS: [fn(&mut Rng) -> i64; 3] = [|rng| rng.i64(1..64), |_| 63, |rng| rng.i64(0..3)];

#[test]
fn the_first_tree_spans_and_has_the_greatest_weight() {
    let rng = &mut Rng::with_seed(2);
    for economy in Economy::awkward(rng) {
        for weighing in WEIGHINGS {
            let weights = economy.weights(|| weighing(rng));
            let parents = Night::new(&economy, Clear::new(1)).mend(first(9), &weights);
            assert_eq!(links_and_weight(&parents, &weights), economy.best_forest(&weights));
        }
    }
}

#[test]
fn no_mend_leaves_a_tree_in_pieces_however_few_its_rounds() {
    let rng = &mut Rng::with_seed(3);
    for economy in Economy::awkward(rng) {
        let mut night = Night::new(&economy, Clear::new(2));
        let weights = economy.weights(|| 1);
        let links = economy.best_forest(&weights).0;
        night.mend(first(9), &weights);
        for (number, rounds) in [1, 2, 0, 3, 1, 2].into_iter().enumerate() {
            let weights = economy.weights(|| rng.i64(1..64));
            let parents = night.mend(later(number + 1, rounds), &weights);
            assert_eq!(links_and_weight(&parents, &weights).0, links);
        }
    }
}

/// The least share of the greatest weight after one mend with this margin, and after three.
fn shares_after_all_weights_have_changed(margin: u32) -> [f64; 2] {
    let rng = &mut Rng::with_seed(4);
    let mut least = [1.0_f64; 2];
    for economy in Economy::awkward(rng) {
        let mut night = Night::new(&economy, Clear::new(1));
        night.mend(first(9), &economy.weights(|| rng.i64(1..64)));
        let weights = economy.weights(|| rng.i64(0..64));
        let (links, best) = economy.best_forest(&weights);
        let mended =
            |number| links_and_weight(&night.mend(Mend { margin, ..later(number, 4) }, &weights), &weights);
        let [once, _, thrice] = [1, 2, 3].map(mended);
        assert_eq!(thrice.0, links);
        least = [least[0].min(once.1 as f64 / best as f64), least[1].min(thrice.1 as f64 / best as f64)];
    }
    least
}

/// These weights are spread over all 63, so a wide margin suits them. The descent's is about 2.
#[test]
fn mends_reach_nearly_the_greatest_weight_after_all_weights_have_changed() {
    let [once, thrice] = shares_after_all_weights_have_changed(6);
    assert!(once >= 0.97 && thrice >= 0.999, "{once}, {thrice}");
    let [once, thrice] = shares_after_all_weights_have_changed(2);
    assert!(once >= 0.95 && thrice == 1.0, "{once}, {thrice}");
}

#[test]
fn exactly_the_links_that_the_plain_sketch_finds_weak_are_cut() {
    let rng = &mut Rng::with_seed(5);
    let mut cuts = 0;
    for (economy, weak) in Economy::awkward(rng).iter().zip([1, 2, 9].into_iter().cycle()) {
        let mut night = Night::new(economy, Clear::new(3));
        let parents = night.mend(first(5), &economy.weights(|| rng.i64(1..64)));
        let weights = economy.weights(|| rng.i64(0..64));
        let mut words = vec![0; economy.firms];
        for (account, random) in drawn(WORDS, 1, weights.len(), RANDOM_BITS).into_iter().enumerate() {
            let word = i128::from(1 << RANDOM_BITS | random) << weights[account] >> (RANDOM_BITS + 1);
            economy.ends[account].iter().for_each(|&firm| words[firm] ^= word as i64);
        }
        let words = subtree_totals(&parents, &words, |a, b| a ^ b);
        let stays =
            |firm: usize, own: i64| own > 0 && i64::from(64 - words[firm].leading_zeros()) < own + weak;
        let kept = |firm: usize| parents[firm].filter(|&(_, link)| stays(firm, weights[link]));

        night.set_weights(&weights);
        night.stage(Mend { weak: weak as u32, ..later(1, 2) }, MendStage::Cut);
        assert_eq!(night.adopt(), Vec::from_iter((0..economy.firms).map(kept)));
        cuts += (0..economy.firms).filter(|&firm| kept(firm) != parents[firm]).count();
    }
    assert!(cuts > 200);
}

#[test]
fn neither_lanes_nor_shuffles_nor_resuming_at_every_stage_change_the_tree() {
    let rng = &mut Rng::with_seed(6);
    for economy in Economy::awkward(rng) {
        let weights = [(); 2].map(|()| economy.weights(|| rng.i64(0..5)));
        let mut straight = Night::new(&economy, Clear::new(1));
        let mut resumed = Night::new(&economy, Clear::new(4));
        for (mend, weights) in [first(3), later(1, 2)].into_iter().zip(&weights) {
            resumed.set_weights(weights);
            let mut stage = Some(mend.first_stage());
            while let Some(now) = stage {
                stage = resumed.stage(mend, now);
                resumed.resume(Clear::with_seed(rng.usize(1..8), rng.u64(..)));
            }
            assert_eq!(resumed.adopt(), straight.mend(mend, weights));
        }
        resumed.step(Tree::remove);
        assert_eq!(resumed.state.ids(), []);
    }
}

#[test]
fn what_one_group_of_firms_weighs_does_not_change_another_groups_tree() {
    let rng = &mut Rng::with_seed(7);
    // Firms trade only with those of their own parity.
    let economy = Economy::new(120, (0..600).map(|debt| [(); 2].map(|()| 2 * rng.usize(..60) + debt % 2)));
    let weights = [(); 2].map(|()| economy.weights(|| rng.i64(1..4)));
    let [one, other] = [0, 50].map(|most| {
        let mut night = Night::new(&economy, Clear::new(1));
        let mut parents = Vec::new();
        for (mend, weights) in [first(3), later(1, 2)].into_iter().zip(&weights) {
            let changed = |(&weight, ends): (&i64, &[usize; 2])| {
                if ends[0] % 2 == 0 { weight } else { weight * rng.i64(0..=most) / 3 }
            };
            parents = night.mend(mend, &Vec::from_iter(weights.iter().zip(&economy.ends).map(changed)));
        }
        Vec::from_iter(parents.into_iter().step_by(2))
    });
    assert!(one == other && one.iter().flatten().count() > 50);
}

#[test]
fn a_stage_shares_its_layers_with_sums_along_the_old_tree() {
    let rng = &mut Rng::with_seed(8);
    let economy = Economy::market(300, 2000, rng);
    let weights = [(); 2].map(|()| economy.weights(|| rng.i64(1..64)));
    let [apart, beside] = [false, true].map(|is_beside| {
        let mut night = Night::new(&economy, Clear::new(3));
        night.mend(first(6), &weights[0]);
        night.set_weights(&weights[1]);
        let mut sums = Int::positions(&night.graph.firms).assume_range(0..=(1 << 40) - 1);
        let mut layers = 0;
        for stage in STAGES {
            night.step(|machine, state| {
                let tree = Tree::load(machine).unwrap();
                let mut mending = Some(later(1, 2).record(machine, state, COINS, stage).unwrap());
                assert_eq!(machine.tally().layers, 0);
                if let Some(mending) = mending.take_if(|_| !is_beside) {
                    mending.finish(machine, state).unwrap();
                }
                for _ in 0..6 {
                    sums = tree.subtree_sums(machine, &sums).unwrap();
                    machine.evaluate(sums.bits()).unwrap();
                }
                if let Some(mending) = mending {
                    mending.finish(machine, state).unwrap();
                }
                layers += machine.tally().layers;
            });
        }
        (layers, night.read(|_, _| sums), night.adopt())
    });
    assert_eq!((&apart.1, &apart.2), (&beside.1, &beside.2));
    assert!(beside.0 + 200 < apart.0, "{} layers beside, {} apart", beside.0, apart.0);
}
