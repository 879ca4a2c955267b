//! One store alone, of the kind that holds the log and the books, since it flushes only after 64 MiB.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use futures::executor::block_on;
use gridlock_server::store::{Batch, FjallStore, Store};

use super::disk;

const TEST: &str = "power_cuts::store::synced_writes_survive_power_cuts_after_flushes_and_compactions";
/// Each write replaces the values of the one so many before it.
const KEPT: u8 = 6;
/// There is one flush before each, and fjall compacts after four.
const CUTS: usize = 6;

/// 16 MiB, in values of several sizes.
fn values(write: u8) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let sizes = [100, 4 << 20].into_iter().chain([48 << 10; 256]);
    sizes
        .zip(0u16..)
        .map(move |(size, at)| ([&at.to_be_bytes()[..], &[write % KEPT]].concat(), vec![write; size]))
}

/// The lists of tables that are in force. A flush or a compaction ends by changing one.
fn versions(store: &Path) -> Vec<Option<Vec<u8>>> {
    (1..3).map(|keyspace| fs::read(store.join(format!("keyspaces/{keyspace}/current"))).ok()).collect()
}

/// Writes until it has seen a flush end, and then until it is killed. Says what is synced.
fn write_until_killed(path: &Path) {
    let store = FjallStore::open(path).unwrap();
    let (first, before) = (store.get(b"last").unwrap().map_or(0, |last| last[0] + 1), versions(path));
    for write in first..u8::MAX {
        let mut batch = Batch::put("last", vec![write].into());
        batch.0.extend(values(write).map(|(key, value)| (key, Some(value.into()))));
        block_on(store.write(batch)).unwrap();
        // The fourth write fills a memory table.
        if write >= first + 4 {
            while versions(path) == before {
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
            println!("\nsynced {write}");
        }
    }
}

#[test]
fn synced_writes_survive_power_cuts_after_flushes_and_compactions() {
    // The test runs itself as the process that loses power.
    if let (Some(disk), Some(_)) = (std::env::var_os("DISK"), std::env::var_os("SYNCED")) {
        return write_until_killed(&Path::new(&disk).join("store"));
    }
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("data")).unwrap();
    let writer = disk::recording_binary(std::env::current_exe().unwrap().to_str().unwrap(), dir.path());
    for _ in 0..CUTS {
        let mut command = Command::new(&writer);
        command.args([TEST, "--exact", "--nocapture"]).arg(dir.path()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut said = BufReader::new(child.stdout.take().unwrap()).lines();
        let synced = said.find_map(|line| line.unwrap().strip_prefix("synced ")?.parse::<u8>().ok());
        child.kill().unwrap();
        child.wait().unwrap();
        disk::drop_unsynced_writes(dir.path());

        let store = FjallStore::open(&dir.path().join("data/store")).unwrap();
        let last = store.get(b"last").unwrap().unwrap()[0];
        assert!(last >= synced.unwrap());
        for (key, value) in (last.saturating_sub(KEPT - 1)..=last).flat_map(values) {
            assert!(store.get(&key).unwrap().unwrap() == value);
        }
    }
}
