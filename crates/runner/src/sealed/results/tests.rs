//! Results on a real disk.

use std::{fs, os::unix::fs::FileExt};

use gridlock_book::{Book, Padding};
use gridlock_clearing::{Coins, Job, Mode, Participant};
use gridlock_protocol::BookId;
use gridlock_rules::run::Sources;
use gridlock_sharing::{Seeds, ServerId};

use super::*;

/// The tags of firms are odd, so that there is an absent one on each side of each.
pub fn tag(firm: u64) -> FirmTag {
    FirmTag(2 * firm + 1)
}

/// A result in which every firm has the smallest book. Runs share their slices, which spares the disk.
pub fn write(store: &RunStore, run: RunId, firms: u64) -> Outcome {
    let shape = Book::lay_out(&[], Padding::default()).unwrap().shape;
    let firm = |firm| Participant::up_to_date(tag(firm), shape);
    let roster = Roster {
        to_refresh: None,
        reads_the_last_refresh: false,
        archived: Vec::new(),
        cutoff: Default::default(),
        job: Job {
            firms: (0..firms).map(firm).collect(),
            mode: Mode::Fixed,
            audited: false,
            coins: Coins::default(),
            matching: Default::default(),
        },
        sources: vec![Sources { book: BookId([run.0 as u8; 32]), earlier: Vec::new() }; firms as usize],
    };
    let seeds = Seeds::deal();
    let public = SeedsRef { purpose: Purpose::Audit(run), commitments: seeds.commit(&[], &[]) };
    let keys = SealingSeeds { public, seeds: seeds.held_by(ServerId::ALL[0]) };
    let sealed = Sealed {
        links: vec![Vec::new(); roster.sources.len()],
        slices: vec![0; firms as usize * shape.statement_bytes()],
        audit: Vec::new(),
        release_seeds: keys.clone(),
        audit_seeds: keys,
        coins: Coins::default(),
        blocks: 0,
        certified: None,
        and_gates: 0,
        layers: 0,
    };
    sealed.write(run, Digest([0; 32]), &roster, &mut store.pin()).unwrap()
}

#[cfg(target_os = "linux")]
#[test]
fn a_question_reads_a_few_kilobytes_whichever_runs_were_asked_for_before() {
    const FIRMS: u64 = 3000;
    let bytes_read = || {
        let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse::<u64>().ok()).unwrap()
    };
    let dir = tempfile::tempdir().unwrap();
    let store = RunStore::open(dir.path()).unwrap();
    let kept: Vec<_> = (1..=6).map(|run| write(&store, RunId(run), FIRMS)).collect();
    for (outcome, firm) in kept.iter().cycle().zip((0..FIRMS).step_by(97)) {
        let before = bytes_read();
        OpenResult::open(&store, outcome).unwrap().slice_with_path(tag(firm)).unwrap().unwrap();
        assert!(bytes_read() - before < 4096);
    }
}

/// Above all, no firm is told that it was not in the run.
#[test]
fn a_damaged_byte_gives_the_true_answer_or_discards_its_file() {
    const FIRMS: u64 = 7;
    let dir = tempfile::tempdir().unwrap();
    let store = RunStore::open(dir.path()).unwrap();
    let outcome = write(&store, RunId::FIRST, FIRMS);
    let ask = |firm| OpenResult::open(&store, &outcome)?.slice_with_path(FirmTag(firm));
    let truth: Vec<_> = (0..=2 * FIRMS).map(|firm| ask(firm).unwrap()).collect();
    assert!(truth.iter().enumerate().all(|(firm, answer)| answer.is_some() == (firm % 2 == 1)));

    let ResultManifest { index, tree, slices, .. } = store.read_value(outcome.manifest).unwrap();
    for blob in [index, tree, slices] {
        let path = dir.path().join("blobs").join(blob.digest.to_string());
        let (sound, second_name) = (fs::read(&path).unwrap(), dir.path().join(blob.digest.to_string()));
        fs::hard_link(&path, &second_name).unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        let mut discards = 0;
        for (at, flip) in (0..sound.len()).step_by(4).flat_map(|at| [(at, 0x04), (at, 0x80)]) {
            file.write_all_at(&[sound[at] ^ flip], at as u64).unwrap();
            for (firm, truth) in (0..).zip(&truth) {
                match ask(firm) {
                    Ok(answer) => assert!(answer == *truth, "byte {at}, tag {firm}"),
                    // This fails unless the damaged file is the one that was discarded.
                    Err(_) => discards += fs::hard_link(&second_name, &path).map(|()| 1).unwrap(),
                }
            }
            file.write_all_at(&[sound[at]], at as u64).unwrap();
        }
        assert!(discards > 0);
    }
}
