//! A long band that much can enter and little can leave, beside a star and a chain. It is a draw of `drawn-long` of
//! `tools/attacks.py`.

use fastrand::Rng;
use gridlock_economies::generate::{Kind, Recipe};

use crate::gated_band::share_beside;

fn honest_share(seed: u64) -> f64 {
    let economy = Recipe::plain(Kind::Nightly, 1000, 30_000, seed).generate();
    let honest = economy.rows();
    let hub = economy.firms().len() as u32;
    let star = hub + 1..hub + 800;
    let chain = star.end..star.end + 300;
    let band = chain.end..chain.end + 1200;
    let mut random = Rng::with_seed(seed);
    let mut debts = Vec::new();

    let mut rays = Vec::from_iter(star.clone());
    random.shuffle(&mut rays);
    for (firm, ray) in star.zip(rays) {
        debts.extend([(hub, firm, 3_000_000), (firm, hub, 750_000)]);
        debts.extend((firm != ray).then_some((firm, ray, 2_000_000)));
    }
    for (firms, links, cents) in [(&chain, 2, 225_000), (&band, 4, 20_000)] {
        for firm in firms.start..firms.end - links {
            debts.extend((0..links).map(|_| (firm, firm + random.u32(1..=links), cents)));
        }
    }
    let mut any_invoice = || honest[random.usize(..honest.len())];
    for end in [chain.start, chain.end - 1] {
        debts.extend([(any_invoice().creditor, end, 75_000), (end, any_invoice().debtor, 75_000)]);
    }
    debts.extend(band.clone().take(2).map(|firm| (firm, any_invoice().debtor, 150_000)));
    debts.extend(band.map(|firm| (any_invoice().creditor, firm, 42_000)));
    share_beside(honest, debts, random)
}

#[test]
fn a_decoyed_band_leaves_honest_firms_99_per_cent() {
    for seed in 1..=8 {
        let share = honest_share(seed);
        assert!(share >= 0.99, "a long band beside a decoy leaves {share} in draw {seed}");
    }
}
