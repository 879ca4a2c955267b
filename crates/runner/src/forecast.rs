//! What the open run would take if it closed now.

use std::{fs, sync::LazyLock, thread};

use gridlock_protocol::Forecast;
use gridlock_rules::run::LinkSpeed;

use crate::context::Context;

/// Reading the books, selecting a committee and publishing, which no interval counts.
const SECONDS_BESIDES: f64 = 2.0;
const SECONDS_BESIDES_A_SLOT: f64 = 0.8e-6;

/// The rate of the links is not measured for a small run.
const USUAL_KILOBYTES_A_SECOND: u32 = 125_000;

/// A member's peak memory, by counted slots, which allow for accounts and missed runs. The buffers of its lanes grow with the job until it has all of them.
const BYTES_OF_AN_IDLE_SERVER: u64 = 450 << 20;
const BYTES_A_SLOT: u64 = 370;
const LANE_BYTES_A_SLOT: u64 = 1300;
const MOST_LANE_BYTES: u64 = 2700 << 20;
/// So much of a slot's bytes stays with the server, however many workers it has: it deals the input out.
const UNDIVIDED_BYTES_A_SLOT: u64 = 120;

/// Reading these takes some 40 system calls, and anybody may ask for the status.
static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
static MEMORY_LIMIT_BYTES: LazyLock<Option<u64>> = LazyLock::new(memory_limit_bytes);

/// There is none before the run has books and the links have been measured.
pub(crate) fn of_the_open_run(cx: &Context) -> Option<Forecast> {
    let ((outline, mode, counted_slots), links) = (cx.host.outlook(), *cx.links.lock());
    if outline.slots == 0 || links.round_trip_us == 0 {
        return None;
    }
    let is_rate_unknown = links.kilobytes_a_second == LinkSpeed::default().kilobytes_a_second;
    let links = if is_rate_unknown {
        LinkSpeed { kilobytes_a_second: USUAL_KILOBYTES_A_SECOND, ..links }
    } else {
        links
    };
    let machines = cx.workers.machines();
    let computing = cx.host.state()?.forecast(outline.estimate(mode).into(), links, *CORES, machines);
    let besides = SECONDS_BESIDES + SECONDS_BESIDES_A_SLOT * outline.slots as f64;
    Some(Forecast {
        seconds: (computing.as_secs_f64() + besides).ceil() as u64,
        memory_bytes: memory_bytes(counted_slots, machines),
        memory_limit_bytes: *MEMORY_LIMIT_BYTES,
    })
}

/// That of the server, which needs more than any of its workers. With those it has half the lanes at most.
fn memory_bytes(slots: u64, machines: u64) -> u64 {
    let a_slot = UNDIVIDED_BYTES_A_SLOT + (BYTES_A_SLOT - UNDIVIDED_BYTES_A_SLOT) / machines;
    let of_lanes = (MOST_LANE_BYTES / machines.min(2)).min(LANE_BYTES_A_SLOT * slots / machines);
    BYTES_OF_AN_IDLE_SERVER + a_slot * slots + of_lanes
}

/// What a stand-by keeps mapped: most of what the solver needs. A gigabyte is touched soon enough.
pub(crate) fn bytes_of_a_stand_by(slots: u64, machines: u64) -> u64 {
    let of_a_member = memory_bytes(slots, machines).min(MEMORY_LIMIT_BYTES.unwrap_or(0));
    (of_a_member / 3 * 2).saturating_sub(1 << 30)
}

/// The machine's memory, or the least that a control group above this process allows. Only Linux tells.
fn memory_limit_bytes() -> Option<u64> {
    let read = |path: &str| fs::read_to_string(path).unwrap_or_default();
    let (machine, groups) = (read("/proc/meminfo"), read("/proc/self/cgroup"));
    let kibibytes = machine.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse::<u64>().ok()?;
    let group = std::path::Path::new(groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or("/"));
    let limits =
        group.ancestors().map(|group| read(&format!("/sys/fs/cgroup{}/memory.max", group.display())));
    limits.filter_map(|limit| limit.trim().parse().ok()).chain([kibibytes << 10]).min()
}
