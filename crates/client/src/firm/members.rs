//! Who else is a member. The firm keeps the whole list, so no server learns whom it looks for.

use std::collections::BTreeSet;

use gridlock_book::{FirmTag, normalise_firm_id};
use gridlock_protocol::{MemberPrefix, MembersDigest};

use super::Firm;
use crate::Error;

/// The list of members, as far as the firm knows it.
#[derive(Default)]
pub struct Members(Vec<MemberPrefix>);

impl Members {
    /// Whether the firm with this id is on it. Rarely an outsider seems to be: see [`MemberPrefix`].
    pub fn contains(&self, id: &str) -> bool {
        self.0.binary_search(&MemberPrefix::of(FirmTag::of(&normalise_firm_id(id)))).is_ok()
    }
}

impl Firm {
    /// Fetches those who have joined since the last call. Servers name none if the charter hides them.
    pub async fn fetch_members(&self) -> Result<(), Error> {
        self.check_trusting_period()?;
        let mut members = self.directory.members()?;
        loop {
            let more = self.client.members_after(&self.owner, members.len() as u32).await?;
            members.extend(&more);
            if !more.is_empty() {
                // An amendment may have allowed them since.
                if self.charter().hides_members() {
                    self.client.follow_amendments().await;
                    self.store_charter()?;
                }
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

    /// The partners that the firm's own setoffs show to be members. It needs no network.
    pub fn members_by_setoffs(&self) -> Result<Members, Error> {
        let mut members = BTreeSet::new();
        for run in self.runs()? {
            let set_off = self.statement(run)?.lines.into_iter().filter(|(_, line)| line.setoff_cents > 0);
            members.extend(set_off.map(|(invoice, _)| MemberPrefix::of(invoice.entry().counterparty)));
        }
        Ok(Members(Vec::from_iter(members)))
    }
}
