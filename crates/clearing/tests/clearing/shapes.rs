//! A run cannot be abandoned, so no shape that the servers admit may stop the circuit.

use gridlock_book::{FirmTag, Shape};
use gridlock_circuit::{Clear, Column};
use gridlock_clearing::{Coins, History, Job, Mode, Participant, Run};
use proptest::collection::vec;
use proptest::prelude::*;

/// Honest clients round their counts. A hostile one can send any.
fn shape() -> impl Strategy<Value = Shape> {
    let side = || prop_oneof![1..4u32, 1..200u32].prop_flat_map(|slots| (Just(slots), 1..=slots));
    [side(), side()].prop_map(|sides| {
        let counts = (sides.map(|(slots, _)| slots), sides.map(|(_, accounts)| accounts));
        postcard::from_bytes(&postcard::to_stdvec(&counts).unwrap()).unwrap()
    })
}

fn history() -> impl Strategy<Value = History> {
    prop_oneof![Just(History::Standing), vec(shape(), 0..4).prop_map(|missed| History::New { missed })]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4))]

    #[test]
    fn any_shapes_give_one_result_in_any_number_of_lanes(
        firms in vec((shape(), history()), 1..5),
        lanes in 2..=20usize,
        filler in vec(prop_oneof![Just(0), Just(1), any::<u8>()], 1..50),
    ) {
        let firm = |(tag, (shape, history))| Participant { tag: FirmTag(tag), shape, history, is_suspended: false };
        let firms: Vec<_> = (0..).zip(firms).map(firm).collect();
        let input: Vec<u8> = filler.into_iter().cycle().take(firms.iter().map(Participant::input_bytes).sum()).collect();
        let job = Job { firms, mode: Mode::UntilOptimal { max_blocks: 1 }, audited: true, coins: Coins::default(), matching: Default::default() };
        let [alone, shared] = [1, lanes].map(|lanes| {
            let (mut run, mut clear) = (Run::start(&job, Column::from_bytes(&input)).unwrap(), Clear::new(lanes));
            while !run.is_done() {
                run.step(&mut clear).unwrap();
            }
            let output = run.finish();
            (output.statements.to_bytes(), output.audit.to_bytes())
        });
        prop_assert_eq!(alone, shared);
    }
}
