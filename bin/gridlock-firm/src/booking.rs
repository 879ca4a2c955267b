//! An office says for many clients at once what is booked. No export can show a statement that had not come when it was
//! written, so the folder notes when each did.

use std::collections::BTreeMap;

use anyhow::Result;
use gridlock_client::rules::Export;
use gridlock_protocol::RunId;

use crate::session::Session;

const FETCHED: &str = "fetched.json";
/// An earlier run counts as fetched with the first of these.
const TIMES_KEPT: usize = 64;

impl Session {
    /// It does the same whatever the statements hold. A time that is not noted now is noted later, which is safe.
    pub fn note_what_is_fetched(&self) {
        let mut times = self.times_of_fetching();
        let Ok(Some(run)) = self.firm.gapless_through() else { return };
        if times.keys().next_back() < Some(&run) {
            times.insert(run, self.firm.now().ms);
            let latest = Vec::from_iter(times.into_iter().rev().take(TIMES_KEPT));
            self.firm.write_json(FETCHED, &latest).ok();
        }
    }

    fn times_of_fetching(&self) -> BTreeMap<RunId, u64> {
        self.firm.read_json::<Vec<_>>(FETCHED).ok().flatten().into_iter().flatten().collect()
    }

    /// Why these exports cannot show all setoffs up to this run, if they cannot.
    pub fn why_not_booked(&self, through: RunId, exports: &[Export]) -> Result<Option<String>> {
        if self.firm.gapless_through()?.unwrap_or_default() < through {
            return Ok(Some(format!(
                "The statement of run {through} had not been fetched, so it cannot be booked."
            )));
        }
        let Some(&last) = self.firm.runs_with_setoffs()?.range(..=through).next_back() else {
            return Ok(None);
        };
        let fetched_ms = self.times_of_fetching().range(last..).next().map_or(u64::MAX, |(_, &ms)| ms);
        Ok(exports.iter().find(|it| it.written.ms < fetched_ms).map(|Export { name, .. }| {
            format!("{name} was written before the statement of run {last} had come, so that is not taken as booked. Export it again.")
        }))
    }
}
