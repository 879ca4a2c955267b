//! How long this process has waited for processors that other programs were using. Only Linux tells.
//!
//! The timetable counts that as work. Liars cannot add to it by being slow, since a thread that waits for them is in no queue.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs,
    time::{Duration, Instant},
};

use gridlock_platform::clock;

/// The kernel counts in hundredths of a second, so a shorter look says little.
const WINDOW: Duration = Duration::from_secs(1);
/// The processors are crowded while other programs use more than this part. Short of that, our threads wait for each other.
const CROWDING_PART: u32 = 4;

#[derive(Default)]
pub(crate) struct Crowding {
    /// When the window began, and what all programs and this one had used by then.
    window: Option<(Instant, Duration, Duration)>,
    is_crowded: bool,
    /// Each thread's time in a queue, at the last look.
    delays: BTreeMap<OsString, Duration>,
    /// Their sum when the window began, and what that had grown by in the one before.
    waited: Duration,
    growth: Duration,
}

impl Crowding {
    /// The sum over all threads so far. This process has used `own` processor time.
    ///
    /// A look at all threads costs more than a small night's gates. So it looks once a window, and spreads that over the next.
    pub fn waited(&mut self, own: Duration) -> Duration {
        if self.window.is_none_or(|(began, ..)| clock::since(began) >= WINDOW) {
            let read = |path| fs::read_to_string(path).unwrap_or_default();
            let (all, processors) = use_of_our_processors(&read("/proc/stat"), &read("/proc/self/status"));
            self.end_window(clock::now(), all, own, processors);
            self.count(if self.is_crowded { delays() } else { BTreeMap::new() });
        }
        self.spread(self.window.map_or(WINDOW, |(began, ..)| clock::since(began)))
    }

    fn spread(&self, age_of_the_window: Duration) -> Duration {
        self.waited
            - self
                .growth
                .mul_f64(WINDOW.saturating_sub(age_of_the_window).div_duration_f64(WINDOW))
                .min(self.growth)
    }

    fn end_window(&mut self, now: Instant, all: Duration, own: Duration, processors: u32) {
        if let Some((began, all_before, own_before)) = self.window.replace((now, all, own)) {
            let of_others = all.saturating_sub(all_before).saturating_sub(own.saturating_sub(own_before));
            self.is_crowded = of_others > (now - began) * processors / CROWDING_PART;
        }
    }

    fn count(&mut self, delays: BTreeMap<OsString, Duration>) -> Duration {
        let growth = |(thread, now): (_, &Duration)| now.checked_sub(*self.delays.get(thread)?);
        self.growth = delays.iter().filter_map(growth).sum();
        self.waited += self.growth;
        self.delays = delays;
        self.waited
    }
}

/// How many processors this process may use.
pub(crate) fn cores() -> u32 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32)
}

/// The time that programs have run on the processors which this process may use, and how many those are.
fn use_of_our_processors(stat: &str, status: &str) -> (Duration, u32) {
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:")).unwrap_or_default();
    let ranges = Vec::from_iter(list.trim().split(',').filter_map(|range| {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
    }));
    let hundredths = Vec::from_iter(stat.lines().filter_map(|line| {
        let (number, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        let number = number.parse().ok()?;
        // User, nice and system.
        let used = times.split(' ').take(3).filter_map(|time| time.parse::<u64>().ok());
        ranges.iter().any(|range| range.contains(&number)).then(|| used.sum::<u64>())
    }));
    (Duration::from_millis(10 * hundredths.iter().sum::<u64>()), hundredths.len() as u32)
}

fn delays() -> BTreeMap<OsString, Duration> {
    let threads = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let delay = |thread: fs::DirEntry| {
        let nanoseconds =
            fs::read_to_string(thread.path().join("schedstat")).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some((thread.file_name(), Duration::from_nanos(nanoseconds)))
    };
    threads.filter_map(delay).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_processors_that_we_may_use_count() {
        let stat = "cpu  9 9 9 9\ncpu0 1 2 3 50\ncpu1 700 0 0 0\ncpu2 10 0 0 0\ncpu3 100 0 0 0\nintr 5\n";
        assert_eq!(
            use_of_our_processors(stat, "Cpus_allowed_list:\t0,2-3\n"),
            (Duration::from_millis(1160), 3)
        );
    }

    #[test]
    fn our_own_work_crowds_nothing() {
        let (mut crowding, began) = (Crowding::default(), clock::now());
        let is_crowded = [(0, 0, 0), (1, 8, 7), (2, 16, 11)].map(|(seconds, all, own)| {
            crowding.end_window(began + WINDOW * seconds, WINDOW * all, WINDOW * own, 8);
            crowding.is_crowded
        });
        assert_eq!(is_crowded, [false, false, true]);
    }

    #[test]
    fn a_thread_counts_from_the_first_look_at_it_and_also_once_it_has_ended() {
        let mut crowding = Crowding::default();
        let looks = [&[("a", 50)][..], &[("a", 52), ("b", 9)], &[("b", 10)]];
        let waited =
            looks.map(|it| crowding.count(it.iter().map(|&(id, time)| (id.into(), WINDOW * time)).collect()));
        assert_eq!(waited.map(|time| time.as_secs()), [0, 2, 3]);
        assert_eq!(
            [0, 500, 1500].map(|age| crowding.spread(Duration::from_millis(age)).as_millis()),
            [2000, 2500, 3000]
        );
    }
}
