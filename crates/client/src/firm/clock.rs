//! A clock that is days ahead makes every bill look overdue, so that none drops out before it is paid. A sending then
//! goes by the servers' time.

use std::time::Duration;

use gridlock_protocol::Account;
use jiff::Timestamp;

use super::Firm;
use crate::Error;
use crate::rules::Files;

/// A clock that is less far ahead is believed.
const SLACK_MS: u64 = 24 * 60 * 60 * 1000;
/// How long a fetch waits for the time, once five servers have answered it.
const PATIENCE: Duration = Duration::from_secs(5);

impl Firm {
    /// Asks for the account and the time at once. From then on [`Self::now`] is not far ahead of the servers.
    pub(super) async fn account_and_time(&mut self) -> Result<Account, Error> {
        let lead = async { Ok(self.measure_lead_ms().await) };
        let (account, ahead_ms) = futures::future::try_join(self.account(), lead).await?;
        self.ahead_ms = Some(ahead_ms);
        Ok(account)
    }

    /// The host's time, less its lead. It asks the servers unless a sending has.
    pub(super) async fn checked_time(&self) -> Timestamp {
        let ahead_ms = if let Some(ms) = self.ahead_ms {
            ms
        } else {
            self.clone().with_timeout(PATIENCE).measure_lead_ms().await
        };
        self.client.now() - Duration::from_millis(ahead_ms)
    }

    async fn measure_lead_ms(&self) -> u64 {
        let own_ms = || self.moment(self.client.now()).ms;
        if self.charter().terms().version < 3 {
            return 0;
        }
        let true_ms = self.client.servers_time_before(own_ms().saturating_sub(SLACK_MS)).await;
        true_ms.ok().flatten().map_or(0, |ms| own_ms().saturating_sub(ms))
    }

    /// Files that were given by such a clock count as given now. Exports that it has dated keep their age.
    pub(super) fn correct_times(&self, files: &mut Files) {
        let now = self.now();
        let ahead_ms = files.given.ms.saturating_sub(now.ms);
        if ahead_ms > SLACK_MS {
            // All or none, since their order decides which of them count.
            let has_dated_them = files.exports.iter().any(|export| export.written > now);
            for export in files.exports.iter_mut().filter(|_| has_dated_them) {
                let ms = export.written.ms.saturating_sub(ahead_ms).try_into().unwrap_or(i64::MAX);
                export.written =
                    self.moment(Timestamp::from_millisecond(ms).unwrap_or(Timestamp::UNIX_EPOCH));
            }
            files.given = now;
        }
    }
}
