//! Two schedules of faults on real processes, with the clients' history checked against each promise.
//! `tools/fault-schedules` plays many more. Also a short version of `promises nights`.
//!
//! Their limits are on how long the servers take, so they are a program of their own, beside which no other test runs.

use gridlock_promises::faults::{Episode, Fault, Moment, limits, play};
use gridlock_promises::nights;
use gridlock_promises::record::Load;
use tempfile::TempDir;

async fn keeps_every_promise(seed: u64, nights: [(Fault, Moment); 2]) {
    let dir = TempDir::new().unwrap();
    let load = Load { seed, ..Load::SMALL };
    let episodes = nights.map(|(fault, moment)| Episode { fault, moment });
    let outcome = play(env!("CARGO_BIN_EXE_gridlock").as_ref(), dir.path(), &load, limits(), &episodes).await;
    match outcome {
        Ok(verdict) if verdict.violations.is_empty() => {
            assert!(
                verdict.runs == nights.len() && verdict.cleared_cents > 0,
                "it tested nothing: {verdict}"
            );
        }
        Ok(verdict) => panic!("{verdict}\nThe history and logs are in {}", dir.keep().display()),
        Err(error) => panic!("{error:#}\nThe history and logs are in {}", dir.keep().display()),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_and_then_four_lost_disks() {
    keeps_every_promise(1, [(Fault::KillAll, Moment::Progress(50)), (Fault::WipeTwo, Moment::Close)]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_partition_in_the_middle_of_publication_and_then_two_crashes() {
    keeps_every_promise(2, [(Fault::Split, Moment::Release), (Fault::KillTwo, Moment::Progress(30))]).await;
}

/// Two firms miss a statement until it is erased, one close is late, and three clocks are briefly wrong.
#[test]
fn three_nights_by_the_clock() {
    let dir = TempDir::new().unwrap();
    let plan = nights::Plan {
        seed: 1,
        nights: 3,
        firms: 6,
        expiry_runs: 2,
        retention_runs: 2,
        faults: vec![nights::Fault::None, nights::Fault::LateClose, nights::Fault::ThreeClocks],
        extras: false,
        patience_s: 300,
    };
    let verdict = nights::play(env!("CARGO_BIN_EXE_gridlock").as_ref(), dir.path(), &plan).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}\nThe history and logs are in {}", dir.keep().display());
    assert!(verdict.runs == 3 && verdict.cleared_cents > 0, "it tested nothing: {verdict}");
}

/// Five copies are made on five mornings, with a refresh among them. Each restore loses a run, and the second is from
/// the same copies. Another refresh comes right after it.
#[test]
#[ignore = "a long campaign"]
fn a_cooperative_is_restored_twice_from_backups_of_different_ages() {
    use nights::Fault::{None, Refreshed, Restored};
    let dir = TempDir::new().unwrap();
    let faults = vec![None, None, None, Refreshed, None, None, Restored, Restored, Refreshed, None];
    let plan = nights::Plan {
        seed: 1,
        nights: faults.len() as u32,
        firms: 6,
        expiry_runs: 3,
        retention_runs: 4,
        faults,
        extras: false,
        patience_s: 300,
    };
    let verdict = nights::play(env!("CARGO_BIN_EXE_gridlock").as_ref(), dir.path(), &plan).unwrap();
    assert!(verdict.violations.is_empty(), "{verdict}\nThe history and logs are in {}", dir.keep().display());
    assert!(verdict.runs == 10 && verdict.cleared_cents > 0, "it tested nothing: {verdict}");
}
