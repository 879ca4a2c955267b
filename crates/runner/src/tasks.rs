//! A task begins again after a panic, as after a crash. Or else the server would seem well, and never compute.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use gridlock_platform::{clock, thread};

/// A task is given up when it has panicked so often in a row.
const MOST_PANICS: usize = 5;
/// One that has worked for so long has ended the row.
const SOUND_AFTER: Duration = Duration::from_mins(10);
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Panics(usize);

impl Panics {
    /// Counts that of a task which had `lasted` so long.
    fn are_too_many_with(&mut self, lasted: Duration) -> bool {
        self.0 = if lasted < SOUND_AFTER { self.0 + 1 } else { 1 };
        self.0 >= MOST_PANICS
    }
}

/// A task has kept panicking.
pub(crate) struct GivenUp;

/// Returns when `task` does.
pub(crate) fn keep_up(task: impl Fn(), is_stopping: impl Fn() -> bool) -> Result<(), GivenUp> {
    let mut panics = Panics::default();
    loop {
        let began = clock::now();
        if catch_unwind(AssertUnwindSafe(&task)).is_ok() || is_stopping() {
            return Ok(());
        }
        if panics.are_too_many_with(clock::since(began)) {
            return Err(GivenUp);
        }
        thread::sleep(PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panics_that_are_far_apart_do_not_add_up() {
        let mut panics = Panics::default();
        assert!(!(0..100).any(|_| panics.are_too_many_with(Duration::from_hours(24))));
        assert_eq!((2..100).find(|_| panics.are_too_many_with(PAUSE)), Some(MOST_PANICS));
    }
}
