//! Privacy by linear algebra, for the steps in which the protocol is linear.
//!
//! Fix a coalition's keys and shares, and all permutations. What honest members send it in one step is then
//! `A·k + b(s)` over GF(2), for the keystreams `k` that it lacks and the secrets `s`. So its view is uniform on a
//! coset of the image of `A`, and shows nothing if and only if every `b(s) + b(s′)` lies in that image.
//!
//! The tests know neither `A` nor `b`. They run the real code with other keys to span the image, and with other
//! secrets to see whether the rank grows. No threshold is involved: too few samples can only raise a false alarm.

mod matrix;
mod views;

use gridlock_circuit::Way;
use gridlock_mpc::{Committee, LINEUPS};
use gridlock_sharing::Pair;

use self::views::{Experiment, Operation, Width};
use crate::world::Kind;

/// The samples span the image but for a chance of 2⁻⁴⁰, once there are this many more of them than its dimension.
const SPARE_SAMPLES: usize = 40;

const OPERATIONS: [Operation; 18] = [
    Operation::Gates(Width::Narrow),
    Operation::Gates(Width::Wide),
    Operation::ToldGates(Width::Narrow),
    Operation::ToldGates(Width::Wide),
    Operation::ToldAndOpened,
    Operation::Flights(Way::Direct),
    Operation::Flights(Way::ThroughKings),
    Operation::CheckOfGates,
    Operation::Opening(Width::Narrow),
    Operation::Opening(Width::Wide),
    Operation::Opening(Width::InPieces),
    Operation::RandomBits,
    Operation::Seal(Width::Narrow),
    Operation::Seal(Width::Wide),
    Operation::Exchange { is_inverse: false, is_short: false },
    Operation::Exchange { is_inverse: true, is_short: false },
    Operation::Exchange { is_inverse: false, is_short: true },
    Operation::Exchange { is_inverse: true, is_short: true },
];
/// These take longer than all the others together.
const TO_LANES: [Operation; 2] =
    [Operation::ExchangeToLanes { is_inverse: false }, Operation::ExchangeToLanes { is_inverse: true }];

#[derive(Debug)]
struct Ranks {
    bits: usize,
    of_keys: usize,
    of_keys_and_secrets: usize,
}

impl Ranks {
    fn measure(experiment: &Experiment) -> Self {
        let base = experiment.view(0, 0);
        let with_other_keys = |draw| experiment.view(draw, 0).minus(&base);
        let (mut keys, mut draws) = (with_other_keys(1), 1);
        while keys.columns() < keys.rank() + SPARE_SAMPLES {
            draws += 1;
            keys = keys.beside(with_other_keys(draws));
        }
        let secrets = experiment.view(0, 1).minus(&base);
        Self { bits: keys.0.len(), of_keys: keys.rank(), of_keys_and_secrets: keys.beside(secrets).rank() }
    }

    fn hide_the_secrets(&self) -> bool {
        self.of_keys_and_secrets == self.of_keys
    }

    fn are_uniform(&self) -> bool {
        self.of_keys == self.bits
    }
}

/// A stand-by is sent nothing. So if all that two members are sent is uniform, so is what one is sent, and a
/// stand-by's shares matter only where something is opened.
fn coalitions(committee: Committee, operation: Operation) -> impl Iterator<Item = Pair> {
    let stand_bys = committee.standing_by().members();
    Pair::all().filter(move |pair| {
        stand_bys.iter().filter(|&&stand_by| pair.contains(stand_by)).count()
            <= usize::from(operation.opens())
    })
}

fn assert_is_private(committee: Committee, lineup: usize, operations: &[Operation]) {
    for &operation in operations {
        for coalition in coalitions(committee, operation) {
            let ranks = Ranks::measure(&Experiment { committee, coalition, operation, lineup, leak: None });
            let case = format!("{operation:?} in {committee}, seen by {coalition}: {ranks:?}");
            assert!(ranks.of_keys > 0 && ranks.hide_the_secrets(), "{case}");
            // The shares of an opened value are uniform only among those that have this value. A return to a
            // lane has zeros in place of the other lanes' rows, so a uniform view would show that there was none.
            assert!(operation.opens() || ranks.are_uniform() != operation.is_to_lanes(), "{case}");
        }
    }
}

fn assert_is_found(operation: Operation, leak: Kind) {
    let committee = crate::without([3, 6]);
    let is_found = |coalition| {
        let ranks =
            Ranks::measure(&Experiment { committee, coalition, operation, lineup: 0, leak: Some(leak) });
        if operation == Operation::CheckOfGates { !ranks.are_uniform() } else { !ranks.hide_the_secrets() }
    };
    assert!(coalitions(committee, operation).any(is_found), "{operation:?} seems to need no {leak:?}");
}

#[test]
fn what_two_servers_receive_is_uniform_whatever_the_secrets() {
    assert_is_private(crate::without([3, 6]), 0, &OPERATIONS);
}

#[test]
fn what_two_servers_receive_is_uniform_in_every_committee() {
    Committee::all().for_each(|committee| assert_is_private(committee, 0, &OPERATIONS));
}

#[test]
fn long_passes_hide_the_secrets_with_every_lineup() {
    let [forward, backward] =
        [false, true].map(|is_inverse| Operation::Exchange { is_inverse, is_short: false });
    let operations = [[forward, backward], TO_LANES].concat();
    (1..LINEUPS).for_each(|lineup| assert_is_private(crate::without([3, 6]), lineup, &operations));
}

#[test]
fn returns_to_lanes_hide_the_secrets_in_every_committee_and_need_their_masks() {
    Committee::all().for_each(|committee| assert_is_private(committee, 0, &TO_LANES));
    for operation in TO_LANES {
        assert_is_found(operation, Kind::Mask);
        assert_is_found(operation, Kind::ZeroSharing);
    }
}

#[test]
fn the_rank_shows_every_missing_mask() {
    for operation in
        OPERATIONS.into_iter().filter(|it| matches!(it, Operation::Exchange { .. } | Operation::Flights(_)))
    {
        assert_is_found(operation, Kind::Mask);
        assert_is_found(operation, Kind::ZeroSharing);
    }
    for (operation, leak) in [
        (Operation::Gates(Width::Narrow), Kind::Mask),
        (Operation::Gates(Width::Narrow), Kind::ZeroSharing),
        (Operation::Gates(Width::Wide), Kind::Mask),
        (Operation::Gates(Width::Wide), Kind::ZeroSharing),
        (Operation::ToldGates(Width::Narrow), Kind::Mask),
        (Operation::ToldGates(Width::Narrow), Kind::ZeroSharing),
        (Operation::ToldGates(Width::Wide), Kind::Mask),
        (Operation::ToldGates(Width::Wide), Kind::ZeroSharing),
        (Operation::CheckOfGates, Kind::Mask),
        (Operation::CheckOfGates, Kind::ZeroSharing),
        (Operation::Opening(Width::Narrow), Kind::Blinding),
        (Operation::Opening(Width::Wide), Kind::ZeroSharing),
        (Operation::RandomBits, Kind::Mask),
        (Operation::Seal(Width::Narrow), Kind::Seeds),
        (Operation::Seal(Width::Narrow), Kind::Blinding),
        (Operation::Seal(Width::Wide), Kind::Seeds),
    ] {
        assert_is_found(operation, leak);
    }
}
