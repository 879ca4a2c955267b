//! Whether this process's memory can be swapped out. Seeds would then outlive their erasure on the swap device.

use std::fs;
use std::path::Path;

/// Only Linux tells.
pub(super) fn is_possible() -> bool {
    is_possible_by(|path| fs::read_to_string(path).unwrap_or_default())
}

fn is_possible_by(read: impl Fn(&str) -> String) -> bool {
    // After the heading, each line names a device. zram is compressed memory.
    let has_a_device = read("/proc/swaps").lines().skip(1).any(|line| !line.starts_with("/dev/zram"));
    let groups = read("/proc/self/cgroup");
    let group = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::")).unwrap_or("/"));
    let forbids =
        |group: &Path| read(&format!("/sys/fs/cgroup{}/memory.swap.max", group.display())).trim() == "0";
    has_a_device && !group.ancestors().any(forbids)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_a_device_and_no_control_group_that_forbids_it() {
        let is_possible = |devices: &str, limited_group: &str| {
            is_possible_by(|path| match path {
                "/proc/swaps" => format!("Filename Type Size Used Priority\n{devices}"),
                "/proc/self/cgroup" => "0::/system.slice/gridlock.service\n".into(),
                _ if path == format!("/sys/fs/cgroup{limited_group}/memory.swap.max") => "0\n".into(),
                _ => "max\n".into(),
            })
        };
        let file = "/swap.img file 4194300 0 -2\n";
        assert!(is_possible(file, "/user.slice"));
        assert!(!is_possible(file, "/system.slice/gridlock.service") && !is_possible(file, "/system.slice"));
        assert!(
            !is_possible("", "/user.slice")
                && !is_possible("/dev/zram0 partition 8388604 0 100\n", "/user.slice")
        );
    }
}
