//! The firm's copy of the charter, which follows the amendments while it is recent enough to be trusted.

use gridlock_protocol::{Amendment, Charter, Invalid, Succession};
use jiff::Timestamp;

use super::Firm;
use crate::Error;

/// The time of the last confirmation is written at most this often.
const DAY_S: u64 = 86_400;

/// When a copy that has just come from the operators was last known to be in force. Copying it does not renew that.
pub(super) fn confirmed_at_s(copy: &Charter, now: Timestamp) -> Result<u64, Error> {
    copy.confirmed_at_s(now.as_second().unsigned_abs()).map_err(|_| Error::CharterTooOld)
}

impl Firm {
    /// Takes a copy of the charter that the firm has just had from the operators, as it did when it joined. Open
    /// the directory again afterwards.
    pub fn renew_charter(self, fresh: &Charter) -> Result<(), Error> {
        if fresh.id() != self.charter().id() {
            return Err(Invalid::Mismatch.into());
        }
        if fresh.compare(self.charter()) == Succession::Behind {
            return Err(Error::OlderCharter);
        }
        let confirmed_at_s = confirmed_at_s(fresh, self.client.now())?;
        self.directory.write_charter(fresh)?;
        self.directory.write_confirmed_at_s(confirmed_at_s)
    }

    /// Fails if so many of the charter's operators may have been replaced that they could pose as the cooperative.
    pub fn check_trusting_period(&self) -> Result<(), Error> {
        let is_too_old =
            self.unconfirmed_for_s()? > Some(Amendment::TRUSTING_PERIOD.as_secs().unsigned_abs());
        if is_too_old { Err(Error::CharterTooOld) } else { Ok(()) }
    }

    /// After five servers have agreed on an account, and so on the charter.
    pub(super) async fn note_charter_in_force(&self) -> Result<(), Error> {
        self.store_charter()?;
        if self.unconfirmed_for_s()?.is_none_or(|age_s| age_s > DAY_S) {
            let now = self.checked_time().await;
            self.directory.write_charter(&self.directory.charter()?.in_force_at(now))?;
            self.directory.write_confirmed_at_s(self.moment(now).ms / 1000)?;
        }
        Ok(())
    }

    /// Before anything is stored that verifies only under the amendments that the client has learnt.
    pub(super) fn store_charter(&self) -> Result<(), Error> {
        let charter = self.charter();
        if charter.amendments() > 0 && charter.compare(&self.directory.charter()?) == Succession::Ahead {
            self.directory.write_charter(charter)?;
        }
        Ok(())
    }

    fn unconfirmed_for_s(&self) -> Result<Option<u64>, Error> {
        Ok(self.directory.confirmed_at_s()?.map(|then_s| (self.now().ms / 1000).saturating_sub(then_s)))
    }
}
