use super::*;

fn count(night: &mut Night, name: &str, work: impl FnOnce(&mut Oblivious, &mut SecretState)) {
    let tally = night.step(|machine, state| {
        work(machine, state);
        machine.tally()
    });
    println!(
        "  {name:24}{:>14} gates {:>14} products {:5} layers",
        tally.and_gates(),
        tally.products,
        tally.layers
    );
}

fn count_circuit(night: &mut Night, name: &str, circuit: impl FnOnce(&mut Oblivious, &Tree) -> Int) {
    count(night, name, |machine, _| {
        let tree = Tree::load(machine).unwrap();
        let result = circuit(machine, &tree);
        machine.evaluate(result.bits()).unwrap();
    });
}

fn print_costs(firms: usize, lanes: usize, first_rounds: usize) {
    let rng = &mut Rng::with_seed(10);
    let economy = Economy::market(firms, 12 * firms, rng);
    println!("{firms} firms, {} payables, {lanes} lanes", economy.ends.len());
    let night = &mut Night::new(&economy, Clear::new(lanes));
    let mut weights = economy.weights(|| rng.i64(1..20) + rng.i64(0..20));
    let (links, best) = economy.best_forest(&weights);
    let found = links_and_weight(&night.mend(first(first_rounds), &weights), &weights);
    println!("  first tree: {} of {links} links, {} of weight {best}", found.0, found.1);
    assert_eq!(found.0, links);

    weights.iter_mut().filter(|weight| **weight > 0).for_each(|weight| *weight += rng.i64(0..8));
    night.set_weights(&weights);
    for stage in STAGES {
        count(night, &format!("{stage:?}"), |machine, state| {
            _ = later(1, 2).step(machine, state, COINS, stage).unwrap()
        });
    }
    let found = links_and_weight(&night.adopt(), &weights);
    println!("  mended: {} of weight {}", found.1, economy.best_forest(&weights).1);
    assert_eq!(found.0, links);

    let values =
        night.secret(&night.graph.firms.clone(), &Vec::from_iter((0..firms).map(|_| rng.i64(0..1 << 52))));
    let narrow = Int::unsigned(&values.low_bits(28));
    count_circuit(night, "subtree sums, 52 bits", |machine, tree| {
        tree.subtree_sums(machine, &values).unwrap()
    });
    count_circuit(night, "ancestor sums, 28 bits", |machine, tree| {
        tree.ancestor_sums(machine, &narrow).unwrap()
    });
    let weights = night.secret(&night.payables(), &weights).assume_range(0..=63);
    count_circuit(night, "probe, 4 samples", |machine, tree| {
        let weights = machine.graph().copy_to_reverse_arcs(machine, &weights).unwrap();
        tree.probe(machine, &weights, Probe { samples: 4, gain: 3, number: 0 }, COINS).unwrap()
    });
    night.resume(Clear::new(lanes));
    count(night, "tour after resuming", |machine, _| _ = Tree::load(machine).unwrap());
}

#[test]
#[ignore = "prints the costs in journal/interior-point/the-spanning-tree.md"]
fn costs_of_small_nights() {
    print_costs(100, 1, 5);
    print_costs(2_000, 1, 7);
}

#[test]
#[ignore = "prints the costs in journal/interior-point/the-spanning-tree.md, in some minutes"]
fn costs_at_full_size() {
    print_costs(400_000, 20, 9);
}
