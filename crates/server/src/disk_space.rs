//! Whether the disk will last another day. `journal/saving/a-day-of-disk.md` has the reasons for the figures.

use std::path::Path;

use gridlock_protocol::Limits;

/// The store writes a book again before it erases the first copy.
const COPIES_OF_A_BOOK: u64 = 2;
/// The log's checkpoint and the next, each as large as any can be.
const CHECKPOINT_BYTES_A_SLOT: u64 = 2 * 160;
const RESULT_BYTES_A_SLOT: u64 = 16;
const RESULT_BYTES_A_BOOK: u64 = 160;
/// A refresh seals the slots of the run, and the seeds of every kept book.
const REFRESH_BYTES_A_SLOT: u64 = 24;
const REFRESH_BYTES_A_KEPT_BOOK: u64 = 768;
/// For the log, the stores' journals and books that are not admitted.
const BYTES_BESIDES: u64 = 2 << 30;

/// The file system that holds a server's data.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// All of it.
    pub size_bytes: u64,
    /// What the server may still write there.
    pub free_bytes: u64,
}

impl DiskSpace {
    pub(crate) fn of(path: &Path) -> Option<Self> {
        let disk = rustix::fs::statvfs(path).ok()?;
        Some(Self { size_bytes: disk.f_blocks * disk.f_frsize, free_bytes: disk.f_bavail * disk.f_frsize })
    }

    /// Anybody may ask for this, so it is too coarse to show a book being saved.
    pub(crate) fn gibibytes_short_of(self, needed_bytes: u64) -> u64 {
        needed_bytes.saturating_sub(self.free_bytes).div_ceil(1 << 30)
    }
}

/// What a day adds at its peak, if all `books` with their counted `slots` are sent anew, and their run ends with a
/// refresh of so many `kept_runs`. It counts on no erasure, since a run that is held up erases nothing.
pub(crate) fn bytes_of_a_day(books: u64, slots: u64, kept_runs: u64) -> u64 {
    let of_books = COPIES_OF_A_BOOK * (Limits::KEPT_BYTES_A_SLOT * slots + Limits::KEPT_BYTES_A_BOOK * books);
    let of_the_run = (CHECKPOINT_BYTES_A_SLOT + RESULT_BYTES_A_SLOT) * slots + RESULT_BYTES_A_BOOK * books;
    let of_a_refresh = REFRESH_BYTES_A_SLOT * slots + REFRESH_BYTES_A_KEPT_BOOK * books * kept_runs;
    of_books + of_the_run + of_a_refresh + BYTES_BESIDES
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    fn gibibytes_short(free_bytes: u64, needed_bytes: u64) -> u64 {
        DiskSpace { size_bytes: 900 * GB, free_bytes }.gibibytes_short_of(needed_bytes)
    }

    /// By `docs/size-a-server.md` and `docs/refresh.md`, such a day takes twice 7 GB for books and results, 2 GB for
    /// checkpoints and 8.5 GB for a refresh, and 900 GB hold 480 GB of kept runs.
    #[test]
    fn a_full_size_server_is_warned_with_a_day_left_and_not_if_it_has_the_advised_disk() {
        let day = bytes_of_a_day(400_000, 28_000_000, 37);
        assert!(gibibytes_short(25 * GB, day) > 0);
        assert_eq!(gibibytes_short((900 - 480) * GB, day), 0);
    }

    #[test]
    fn a_pilot_needs_only_a_few_gigabytes() {
        assert_eq!(gibibytes_short(3 * GB, bytes_of_a_day(2_000, 140_000, 37)), 0);
    }

    #[test]
    fn any_shortage_shows_and_only_in_whole_gibibytes() {
        let short = [0, 1, 1 << 30, (1 << 30) + 1].map(|lack| gibibytes_short(GB, GB + lack));
        assert_eq!(short, [0, 1, 1, 2]);
    }
}
