//! Hides from the servers how long the client works between an answer and its next request.

use std::{
    sync::{Mutex, PoisonError},
    time::Duration,
};

use gridlock_net::runtime::Instant;

/// About three times what a slot of the book takes, and a little more than one takes that a statement has set off.
/// `journal/bugs/notify-command-stopped-watch.md` has the measurements.
const TIME_A_SLOT: Duration = Duration::from_micros(40);
const TIME_A_SLOT_OF_A_STATEMENT: Duration = Duration::from_micros(1);
const LONGEST_ALLOWANCE: Duration = Duration::from_secs(2);

/// Time for the work between two requests, even if every run has set off every slot. Servers know both numbers.
pub fn allowance(slots: usize, slots_of_statements: usize) -> Duration {
    let history = TIME_A_SLOT_OF_A_STATEMENT.mul_f64(slots_of_statements as f64);
    (TIME_A_SLOT.mul_f64(slots as f64) + history).min(LONGEST_ALLOWANCE)
}

/// Every pause is made up to a step, or to the least power of two of steps that holds it. It counts from the last
/// answer and not by the clock, or a server could time an answer to just before the end of a step.
pub struct Pace {
    step: Duration,
    answered_at: Mutex<Option<Instant>>,
}

impl Pace {
    pub fn new(step: Duration) -> Self {
        Self { step, answered_at: Mutex::default() }
    }

    /// The client's own work begins now.
    pub fn restart(&self) {
        *self.answered_at.lock().unwrap_or_else(PoisonError::into_inner) = Some(Instant::now());
    }

    /// How long the next request has to wait.
    pub fn rest(&self) -> Duration {
        let answered_at = *self.answered_at.lock().unwrap_or_else(PoisonError::into_inner);
        answered_at.map_or(Duration::ZERO, |then| self.rest_after(then.elapsed()))
    }

    fn rest_after(&self, work: Duration) -> Duration {
        let steps = work.div_duration_f64(self.step) as u32 + 1;
        (self.step * steps.next_power_of_two()).saturating_sub(work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_a_power_of_two_of_steps() {
        let pace = Pace::new(Duration::from_millis(500));
        let pause = |ms| ms + pace.rest_after(Duration::from_millis(ms)).as_millis() as u64;
        assert_eq!([0, 131, 432, 501, 2001, 3999].map(pause), [500, 500, 500, 1000, 4000, 4000]);
    }

    /// Without any setoff and with all, where the work takes as long as we measured.
    fn pauses(slots: u32, statements: u32) -> [Duration; 2] {
        let pace =
            Pace::new(Duration::from_millis(50) + allowance(slots as usize, (slots * statements) as usize));
        let work = [0, slots * statements].map(|setoffs| {
            Duration::from_millis(6) + Duration::from_micros(12) * slots + Duration::from_nanos(850) * setoffs
        });
        work.map(|work| work + pace.rest_after(work))
    }

    #[test]
    fn a_pause_does_not_depend_on_the_setoffs() {
        for (slots, statements) in [(64, 3650), (1000, 1000), (5000, 365), (10_000, 24), (40_000, 35)] {
            let [without_setoffs, with] = pauses(slots, statements);
            assert_eq!(without_setoffs, with, "{slots} slots, {statements} statements");
        }
    }

    #[test]
    #[should_panic(expected = "known bug: a long history shows in the length of a pause")]
    fn a_pause_does_not_depend_on_the_work() {
        let pace = Pace::new(Duration::from_millis(500));
        let [without_setoffs, with] =
            [400, 600].map(Duration::from_millis).map(|work| work + pace.rest_after(work));
        assert_eq!(without_setoffs, with, "known bug: a long history shows in the length of a pause");
    }
}
