//! Who else is a member. The firm keeps the whole list, so no server learns whom it looks for.

use gridlock_book::{FirmTag, normalise_firm_id};
use gridlock_protocol::{MemberPrefix, MembersDigest};

use super::Firm;
use crate::Error;

/// The list of members, as far as it has been fetched.
pub struct Members(Vec<MemberPrefix>);

impl Members {
    /// Whether the firm with this id is on it. Rarely an outsider seems to be: see [`MemberPrefix`].
    pub fn contains(&self, id: &str) -> bool {
        self.0.binary_search(&MemberPrefix::of(FirmTag::of(&normalise_firm_id(id)))).is_ok()
    }
}

impl Firm {
    /// Fetches those who have joined since the last call.
    pub async fn fetch_members(&self) -> Result<(), Error> {
        self.check_trusting_period()?;
        let mut members = self.directory.members()?;
        loop {
            let more = self.client.members_after(&self.owner, members.len() as u32).await?;
            members.extend(&more);
            if !more.is_empty() {
                self.directory.write_members(&members)?;
            }
            if more.len() < MembersDigest::MAX_MEMBERS {
                return Ok(());
            }
        }
    }

    /// The members, unless none has been fetched or the charter now hides them. It needs no network.
    pub fn members(&self) -> Result<Option<Members>, Error> {
        let mut members = self.directory.members()?;
        members.sort_unstable();
        Ok((!members.is_empty() && !self.charter().hides_members()).then_some(Members(members)))
    }
}
