use gridlock_circuit::{Backend, Leak};
use gridlock_mpc_harness::Harness;

use super::*;

/// Makes a tree and mends it, and opens each firm's link and divisor.
fn mended_and_probed(backend: &mut dyn Backend) -> Vec<u64> {
    let economy = Economy::market(70, 300, &mut Rng::with_seed(11));
    let opener = &mut Opener::new(backend).unwrap();
    let graph = economy.graph(opener);
    let [state, vault] = &mut [(); 2].map(|()| SecretState::default());
    let machine = &mut Oblivious::with_vault(opener, &graph, vault);
    let payables = graph.accounts(Payable).inner();
    let weights = |number| COINS.draw("weights", number, payables, 6);
    Tree::plant(machine).unwrap();
    for mend in [first(3), later(1, 2)] {
        state.put(machine, &[MEND_WEIGHTS.with(&weights(mend.number))]).unwrap();
        let mut stage = Some(mend.first_stage());
        while let Some(now) = stage {
            stage = mend.step(machine, state, COINS, now).unwrap();
        }
        Tree::adopt_mended(machine).unwrap();
    }
    let tree = Tree::load(machine).unwrap();
    let weights = graph.copy_to_reverse_arcs(machine, &weights(1)).unwrap();
    let divisors = tree.probe(machine, &weights, Probe { samples: 2, gain: 0, number: 0 }, COINS).unwrap();
    let links = tree.read_links(machine, &Int::positions(payables)).unwrap();
    opener.open_rows(&[divisors.bits(), links.bits()].concat(), Leak::Optimality).unwrap()
}

#[test]
fn a_committee_with_several_lanes_gets_the_tree_and_the_divisors_of_the_clear_backend() {
    let on_shares = Harness::new(3).run_honestly(|_, member| Ok(mended_and_probed(member)));
    assert_eq!(on_shares, mended_and_probed(&mut Clear::new(1)));
    assert!(on_shares.iter().filter(|&row| row >> 6 != 0).count() > 60);
}
