//! A night is the same to the bit, however many shards compute it.

use gridlock_mpc_harness::{on_each, whole_part};

use super::tests::night;
use super::*;

type Checkpoint = (Vec<u8>, Vec<(PartId, Column)>);

/// The checkpoint after so many further steps on so many shards, or at the end.
fn go_on(from: Option<&Checkpoint>, steps: usize, shards: usize, lanes: usize) -> Checkpoint {
    let (job, input) = night();
    let shard = |fabric: Fabric| {
        let if_first = |column: Column| if fabric.shard() == 0 { column } else { Column::zeros(1, 0) };
        let mut run = match from.cloned() {
            None => Run::start_on(&fabric, &job, if_first(Column::from_bytes(&input))).unwrap(),
            Some((cursor, parts)) => {
                let parts = parts.into_iter().map(|(id, part)| (id, if_first(part))).collect();
                Run::resume_on(&fabric, &job, &cursor, parts).unwrap()
            }
        };
        // As in a large night, the join has several slices.
        run.sizes.slice_slots = 100;
        let mut backend = Clear::new(lanes).on(fabric.clone());
        for _ in 0..steps {
            if run.is_done() {
                break;
            }
            run.step(&mut backend).unwrap();
        }
        let part = |id: PartId| (id.clone(), whole_part(&fabric, &run.part(&id), run.vectors(&id)));
        (run.cursor(), Vec::from_iter(run.parts().into_iter().map(part)))
    };
    let ends = on_each(Fabric::in_process(shards), shard);
    assert!(ends.iter().all(|(cursor, _)| *cursor == ends[0].0));
    ends[0].clone()
}

/// The statements and the audit, if it is the last.
fn result((cursor, parts): &Checkpoint) -> Option<[Column; 2]> {
    let run = Run::resume(&night().0, cursor, parts.clone()).unwrap();
    run.is_done().then(|| run.finish()).map(|output| [output.statements, output.audit])
}

#[test]
fn any_number_of_shards_gives_the_same_bits() {
    let expected = result(&go_on(None, usize::MAX, 1, 1)).unwrap();
    assert!(Audit::from_bytes(&expected[1].to_bytes()).unwrap().total_cents > 0);
    for (shards, lanes) in [(2, 2), (3, 1), (4, 1)] {
        assert!(result(&go_on(None, usize::MAX, shards, lanes)).unwrap() == expected, "{shards} shards");
    }
}

#[test]
fn every_checkpoint_can_be_resumed_by_another_number_of_shards() {
    let mut checkpoint = go_on(None, 0, 2, 1);
    for shards in [3, 1, 4, 2].into_iter().cycle() {
        checkpoint = go_on(Some(&checkpoint), 1, shards, 1);
        if result(&checkpoint).is_some() {
            break;
        }
    }
    assert!(result(&checkpoint) == result(&go_on(None, usize::MAX, 1, 1)));
}
