//! A question takes a hundred bytes to ask, and a firm's whole book to answer. So firms with large books
//! may ask only so often.

use std::collections::BTreeMap;

use gridlock_book::FirmTag;
use gridlock_charter::Refusal;

use super::Books;

/// A book of half a million slots can be read once a second.
const SLOTS_A_MS: usize = 500;
/// How far ahead of its ration a firm may be. A night's round fits in this for all but the largest.
const BURST_MS: i64 = 2_000;
/// No ration runs this far ahead, unless the clock was set back.
const HORIZON_MS: i64 = 60_000;

/// For each firm with a large book that has asked, the time until which its ration is spent.
#[derive(Default)]
pub(super) struct Rations(BTreeMap<FirmTag, i64>);

impl Rations {
    fn take(&mut self, firm: FirmTag, cost_ms: i64, now_ms: i64) -> bool {
        let is_current = |spent_until: &i64| (now_ms..now_ms + HORIZON_MS).contains(spent_until);
        let spent_until = self.0.get(&firm).copied().filter(is_current).unwrap_or(now_ms);
        let is_granted = spent_until <= now_ms + BURST_MS;
        if is_granted {
            self.0.insert(firm, spent_until + cost_ms);
        }
        is_granted
    }
}

impl Books {
    /// Counts one authenticated question against the firm's ration.
    pub fn ration(&self, firm: FirmTag) -> Result<(), Refusal> {
        let ledger = self.core.replica.ledger.read();
        let slots = ledger.firm(firm)?.books.iter().map(|book| book.summary.shape.slots()).max();
        let cost_ms = (slots.unwrap_or(0) / SLOTS_A_MS) as i64;
        let is_granted =
            cost_ms == 0 || self.rations.lock().take(firm, cost_ms, self.core.platform.unix_ms());
        if is_granted { Ok(()) } else { Err(Refusal::Busy) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ration_runs_out_comes_back_and_survives_the_clock_being_set_back() {
        let mut rations = Rations::default();
        let mut granted =
            |firm, now_ms| (0..9).filter(|_| rations.take(FirmTag(firm), 1_000, now_ms)).count();
        assert_eq!([granted(1, 0), granted(2, 0), granted(1, 999), granted(1, 1_000)], [3, 3, 0, 1]);
        assert_eq!(granted(1, -3_600_000), 3);
    }
}
