//! A checkpoint is checked by its hash, so any that is read was written by this circuit. It must only be read safely.

use std::sync::LazyLock;

use gridlock_book::{Book, FirmTag, Padding};
use gridlock_circuit::{Clear, Column};
use gridlock_clearing::{Coins, Job, Mode, PartId, Participant, Run};
use gridlock_protocol::{Digest, RunId, decode, encode};
use gridlock_rules::run::BlobRef;
use gridlock_runner::{CheckpointManifest, ResultManifest};

use crate::messages::round_trip;
use crate::{Target, records};

/// A run of a few firms, and its input.
pub fn job() -> (Job, Vec<u8>) {
    let book = Book::lay_out(&[], Padding::default()).unwrap();
    let firms = Vec::from_iter((1..=3).map(|tag| Participant::up_to_date(FirmTag(tag), book.shape)));
    let input = book.bytes.repeat(firms.len());
    (
        Job {
            firms,
            mode: Mode::Fixed,
            audited: true,
            coins: Coins::default(),
            matching: Default::default(),
        },
        input,
    )
}

struct Saved {
    cursor: Vec<u8>,
    parts: Vec<(PartId, Column)>,
}

/// That run's first checkpoint with each length of cursor.
static SAVED: LazyLock<Vec<Saved>> = LazyLock::new(|| {
    let (job, input) = job();
    let mut run = Run::start(&job, Column::from_bytes(&input)).unwrap();
    let mut backend = Clear::new(1);
    let mut all = Vec::<Saved>::new();
    while !run.is_done() {
        run.step(&mut backend).unwrap();
        let cursor = run.cursor();
        if all.iter().all(|earlier| earlier.cursor.len() != cursor.len()) {
            let parts = run.parts().into_iter().map(|id| (id.clone(), run.part(&id))).collect();
            all.push(Saved { cursor, parts });
        }
    }
    all
});

/// Any bytes as a manifest, and as the cursor beside a real checkpoint's parts.
pub const TARGET: Target = Target {
    name: "checkpoint",
    seeds: || {
        let blob = BlobRef::of(b"part");
        let outcome = gridlock_fixtures::outcome(RunId::FIRST, Digest([0; 32]));
        let part =
            (&SAVED[0].parts[0].0, 32usize, blob, ResultManifest::release_seeds(&outcome.publication), 1u32);
        let manifest = encode(&(blob, vec![part]));
        decode::<CheckpointManifest>(&manifest).expect("the seed is up to date");
        let cursors = (0..=u8::MAX).zip(&*SAVED).map(|(place, saved)| records::one(place, &saved.cursor));
        cursors.chain([records::one(0, &manifest)]).collect()
    },
    run: |input| {
        let (&place, bytes) = input.split_first().unwrap_or((&0, &[]));
        _ = decode::<CheckpointManifest>(bytes).inspect(round_trip).map(|it| it.files());
        let parts = SAVED[usize::from(place) % SAVED.len()].parts.clone();
        let Ok(run) = Run::resume(&job().0, bytes, parts.clone()) else { return };
        assert!(Run::resume(&job().0, &run.cursor(), parts).unwrap().cursor() == run.cursor());
    },
    memory: (4, 400),
};
