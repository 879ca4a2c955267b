//! A fuzz target for every decoder and importer. `tools/fuzz` builds this with libFuzzer and runs it.
//!
//! Besides not panicking or overflowing, a target must keep to its bound on memory, and whatever it decodes
//! must survive being written and read again. Built without libFuzzer, this only repeats the files that it is given.

#![cfg_attr(fuzzing, no_main)]

mod checkpoint;
mod firm;
#[path = "../../../bin/gridlock/src/charter/firm_list.rs"]
mod firm_list;
mod imports;
mod messages;
mod records;
mod run_files;
mod server;
mod sockets;
mod state;
mod worker;

use std::{fs, path::Path, process::exit};

use peak_alloc::PeakAlloc;

#[global_allocator]
static MEMORY: PeakAlloc = PeakAlloc;

struct Target {
    name: &'static str,
    /// Valid inputs, from which the search starts.
    seeds: fn() -> Vec<Vec<u8>>,
    run: fn(&[u8]),
    /// The most that one input may allocate: so many MiB, and so many bytes for each of its own.
    memory: (usize, usize),
}

const TARGETS: &[Target] = &[
    messages::REQUEST,
    messages::NOTICE,
    messages::RESPONSE,
    messages::CHARTER,
    messages::BOOK,
    state::COMMANDS,
    state::SNAPSHOT,
    server::LIVE,
    server::RESTART,
    sockets::HANDSHAKE,
    sockets::CALLS,
    sockets::ANSWERS,
    sockets::RUN_PORT,
    sockets::COMMITTEE,
    worker::TARGET,
    checkpoint::TARGET,
    run_files::TARGET,
    run_files::MANIFESTS,
    firm::DIRECTORY,
    firm::QUEUE,
    firm::PARTNER_LIST,
    firm::PAGE,
    imports::FIRM_LIST,
    imports::TABLE,
    imports::EINVOICE,
    imports::BANK_STATEMENT,
    imports::PROPOSAL,
    imports::FUND,
    imports::WORKBOOK,
    imports::SHEET,
    imports::PDF,
];

impl Target {
    /// Acts on the options with two dashes, which libFuzzer ignores.
    fn from_options() -> &'static Self {
        let option = |name| std::env::args().find_map(|it| it.strip_prefix(name).map(String::from));
        let name = option("--target=");
        let Some(target) = TARGETS.iter().find(|it| Some(it.name) == name.as_deref()) else {
            TARGETS.iter().for_each(|target| println!("{}", target.name));
            exit(option("--list").is_none().into());
        };
        if let Some(dir) = option("--seed=") {
            for (number, seed) in (target.seeds)().iter().enumerate() {
                fs::write(Path::new(&dir).join(format!("seed-{number}")), seed).unwrap();
            }
        }
        // Whatever a target builds once is not charged to an input.
        (target.run)(&[]);
        target
    }

    fn check(&self, input: &[u8]) {
        run_within(self.memory, self.run, input);
    }
}

/// See [`Target::memory`]. A target that has a second bound calls this before it allocates anything.
fn run_within((mebibytes, a_byte): (usize, usize), run: fn(&[u8]), input: &[u8]) {
    MEMORY.reset_peak_usage();
    let before = MEMORY.current_usage();
    run(input);
    let taken = MEMORY.peak_usage().saturating_sub(before);
    assert!(taken <= (mebibytes << 20) + a_byte * input.len(), "{} bytes took {taken}", input.len());
}

#[cfg(fuzzing)]
static TARGET: std::sync::OnceLock<&Target> = std::sync::OnceLock::new();

#[cfg(fuzzing)]
libfuzzer_sys::fuzz_target!(init: TARGET.get_or_init(Target::from_options), |input: &[u8]| {
    TARGET.wait().check(input)
});

#[cfg(not(fuzzing))]
fn main() {
    let target = Target::from_options();
    for file in std::env::args().skip(1).filter(|it| !it.starts_with('-')) {
        target.check(&fs::read(file).unwrap());
    }
}
