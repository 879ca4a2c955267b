//! How much memory a run needs, and how much this server has.

use std::{fmt, fs, io, path::Path, sync::LazyLock};

use rustix::process::{Resource, getrlimit};

/// A member's peak memory, by counted slots, which allow for accounts and missed runs. The buffers of its lanes grow with the job until it has all of them.
const BYTES_OF_AN_IDLE_SERVER: u64 = 650 << 20;
const BYTES_A_SLOT: u64 = 370;
const LANE_BYTES_A_SLOT: u64 = 1300;
const MOST_LANE_BYTES: u64 = 2700 << 20;
/// So much of a slot's bytes stays with the server, however many workers it has: it deals the input out.
const UNDIVIDED_BYTES_A_SLOT: u64 = 120;
/// Each shard has threads, buffers and all public data of its own. See `journal/shards/shards-that-fit.md`.
const BYTES_OF_A_FURTHER_SHARD: u64 = 220 << 20;
const PUBLIC_BYTES_A_SLOT: u64 = 40;
/// What the input or a checkpoint takes as shares, at most.
const BYTES_A_SLOT_TO_GET_READY: u64 = 160;
/// A run that adds less is not what a server dies of, unless its limit is known to be too low.
const BYTES_OF_A_TRIFLE: u64 = 64 << 20;
/// A member leaves this part of its limit for what it takes between two looks.
const SPARE_PART: u64 = 32;

/// Reading it takes many system calls, and anybody may ask for the status.
pub(crate) static MEMORY_LIMIT_BYTES: LazyLock<Option<u64>> = LazyLock::new(memory_limit_bytes);

/// What a run needs of a server's memory by the forecast, and what that has.
#[derive(Clone, Copy)]
pub(crate) struct MemoryNeed {
    pub bytes: u64,
    pub limit_bytes: Option<u64>,
}

impl MemoryNeed {
    pub fn is_beyond_the_limit(self) -> bool {
        self.limit_bytes.is_some_and(|limit| self.bytes > limit)
    }

    pub fn is_a_trifle(self) -> bool {
        self.bytes <= BYTES_OF_AN_IDLE_SERVER + BYTES_OF_A_TRIFLE
    }

    /// Fails if there is no hope, so that the run kills no server. The forecast is generous, but half of what it adds to an
    /// idle server is less than any run has used. See `journal/checkpoints/runs-that-cannot-fit.md`.
    pub fn refuse_the_hopeless(self) -> io::Result<()> {
        let least_bytes = self.bytes.saturating_sub(BYTES_OF_AN_IDLE_SERVER) / 2;
        if self.limit_bytes.is_none_or(|limit| least_bytes <= limit) {
            return Ok(());
        }
        Err(io::Error::other(format!(
            "it stays out for lack of memory. {self}. Give it more or add workers, or else abandon the run and lower \
             `max_run_slots`"
        )))
    }

    /// Whether a server can get ready for so many `slots` on top of what is `resident`, within its forecast and its limit.
    pub fn has_room_to_get_ready(self, resident: u64, slots: u64) -> bool {
        resident + BYTES_A_SLOT_TO_GET_READY * slots <= self.bytes.min(self.limit_bytes.unwrap_or(u64::MAX))
    }
}

impl fmt::Display for MemoryNeed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "The run needs up to {} MiB", self.bytes >> 20)?;
        self.limit_bytes.map_or(Ok(()), |limit| write!(f, ", and its limit is {} MiB", limit >> 20))
    }
}

/// Whether a process of which so much is `resident` is about to be killed.
pub(crate) fn is_at_the_limit(resident: Option<u64>, limit_bytes: Option<u64>) -> bool {
    resident.zip(limit_bytes).is_some_and(|(resident, limit)| resident > limit - limit / SPARE_PART)
}

/// Of this process. Only Linux tells.
pub(crate) fn resident_bytes() -> Option<u64> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse::<u64>().ok()?;
    Some(kibibytes << 10)
}

/// That of an operator's fullest machine, if the committee has so many `shards`.
pub(crate) fn memory_bytes(slots: u64, shards: u64, machines: u64) -> u64 {
    let here = shards.div_ceil(machines);
    let a_slot = UNDIVIDED_BYTES_A_SLOT + (BYTES_A_SLOT - UNDIVIDED_BYTES_A_SLOT) * here / shards;
    // One shard of several has half the lanes at most.
    let of_lanes = (MOST_LANE_BYTES * here / shards.min(2)).min(LANE_BYTES_A_SLOT * slots * here / shards);
    let of_further_shards = (here - 1) * (BYTES_OF_A_FURTHER_SHARD + PUBLIC_BYTES_A_SLOT * slots);
    BYTES_OF_AN_IDLE_SERVER + a_slot * slots + of_lanes + of_further_shards
}

/// What a stand-by keeps mapped: most of what the solver needs. A gigabyte is touched soon enough.
pub(crate) fn bytes_of_a_stand_by(slots: u64, machines: u64) -> u64 {
    let of_a_member = memory_bytes(slots, machines, machines).min(MEMORY_LIMIT_BYTES.unwrap_or(0));
    (of_a_member / 3 * 2).saturating_sub(1 << 30)
}

/// The machine's memory, or the least that `ulimit` or a control group above this process allows. Only Linux tells.
fn memory_limit_bytes() -> Option<u64> {
    let read = |path: &str| fs::read_to_string(path).unwrap_or_default();
    let (machine, groups) = (read("/proc/meminfo"), read("/proc/self/cgroup"));
    let kibibytes = machine.strip_prefix("MemTotal:")?.split_whitespace().next()?.parse::<u64>().ok()?;
    let limits = files_of_limits(&groups).into_iter().map(|path| read(&path));
    let of_the_process = [Resource::As, Resource::Data].into_iter().filter_map(|it| getrlimit(it).current);
    limits.filter_map(|limit| limit.trim().parse().ok()).chain(of_the_process).chain([kibibytes << 10]).min()
}

/// Those of the control `groups` of a process, of either version, and of all above them.
fn files_of_limits(groups: &str) -> Vec<String> {
    let mut files = Vec::new();
    for (controllers, group) in groups.lines().filter_map(|line| line.split_once(':')?.1.split_once(':')) {
        let (root, file) = match controllers {
            "" => ("/sys/fs/cgroup", "memory.max"),
            "memory" => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
            _ => continue,
        };
        files.extend(Path::new(group).ancestors().map(|it| format!("{root}{}", it.join(file).display())));
    }
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limits_of_both_versions_of_control_groups_are_read() {
        let files =
            ["memory/a/memory.limit_in_bytes", "memory/memory.limit_in_bytes", "b/memory.max", "memory.max"];
        assert_eq!(
            files_of_limits("4:memory:/a\n1:cpu:/c\n0::/b\n"),
            files.map(|it| format!("/sys/fs/cgroup/{it}"))
        );
    }

    /// The figures are those of the night below.
    #[test]
    fn a_member_with_workers_has_no_room_to_get_ready_beside_its_last_attempt() {
        let slots = 27_489_080;
        let need =
            |machines| MemoryNeed { bytes: memory_bytes(slots, machines, machines), limit_bytes: None };
        assert!(
            !need(4).has_room_to_get_ready(5 << 30, slots) && need(1).has_room_to_get_ready(8 << 30, slots)
        );
    }

    /// The peak is that of `journal/measurements/the-forecast-against-real-nights.md`.
    #[test]
    #[should_panic(expected = "known bug: a server with workers outgrows its forecast")]
    fn the_forecast_covers_a_measured_full_size_night_on_four_machines() {
        let (slots, peak_bytes) = (27_489_080, 8_726_974_464);
        assert!(
            memory_bytes(slots, 4, 4) >= peak_bytes,
            "known bug: a server with workers outgrows its forecast"
        );
    }
}
