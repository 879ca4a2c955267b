//! A clock that is days ahead makes every bill look overdue, so that none drops out before it is paid. A sending then
//! goes by the servers' time.

use gridlock_protocol::Account;
use jiff::Timestamp;

use super::Firm;
use crate::Error;
use crate::rules::Files;

/// A clock that is less far ahead is believed.
const SLACK_MS: u64 = 24 * 60 * 60 * 1000;

impl Firm {
    /// Asks for the account and the time at once. From then on [`Self::now`] is not far ahead of the servers.
    pub(super) async fn account_and_time(&mut self) -> Result<Account, Error> {
        let time = async {
            match self.charter().terms().version {
                ..3 => Ok(None),
                _ => Ok(self.client.servers_time_ms().await.ok()),
            }
        };
        let (account, true_ms) = futures::future::try_join(self.account(), time).await?;
        let own_ms = self.moment(self.client.now()).ms;
        self.ahead_ms = true_ms.map(|ms| own_ms.saturating_sub(ms)).filter(|&ms| ms > SLACK_MS).unwrap_or(0);
        Ok(account)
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
