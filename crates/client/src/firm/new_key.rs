//! Doubting, once the key is replaced, what the directory has taken over under the one before.
//!
//! While a stolen key is in force, a thief's book passes for that of a second computer. What it says of pay days,
//! credit notes and choices is then in the firm's own books, and nothing tells it from the rest.

use gridlock_protocol::RunId;

use super::Firm;
use crate::{
    Choices, Error,
    directory::{Profile, Trusted},
};

impl Firm {
    /// Call it before anything is taken from a book that was sent elsewhere.
    pub(super) fn note_takeover(&self) -> Result<(), Error> {
        self.doubt_earlier_takeovers()?;
        let ours = self.choices()?;
        let choices = self.directory.trusted()?.map_or(ours, |it| it.choices.with_limits_of(ours));
        self.directory.write_trusted(Some(Trusted { key: self.public_key(), choices }))
    }

    /// What a person changes here is no thief's word.
    pub(super) fn note_own_choices(&self, choices: Choices) -> Result<(), Error> {
        let Some(trusted) = self.directory.trusted()? else { return Ok(()) };
        let choices = choices.merged_with(trusted.choices, self.choices()?);
        self.directory.write_trusted(Some(Trusted { choices, ..trusted }))
    }

    /// Does nothing unless a book was taken over under another key. Call it only once servers have taken this one.
    pub(super) fn doubt_earlier_takeovers(&self) -> Result<(), Error> {
        let Some(trusted) = self.directory.trusted()?.filter(|it| it.key != self.public_key()) else {
            return Ok(());
        };
        self.directory.write_incomplete_on(self.directory.incomplete_on()?.max(Some(self.today())))?;
        self.set_amended(&self.amended_with_listed_partners()?)?;
        // The standing book may have a thief's days.
        if self.invoices().is_ok_and(|list| !list.is_empty()) {
            self.directory.write_unsaved(true)?;
        }
        let profile = self.directory.profile()?;
        let tells_partners = profile.choices.tells_partners && trusted.choices.tells_partners;
        let choices = Choices { tells_partners, ..profile.choices.with_limits_of(trusted.choices) };
        self.directory.write_profile(&Profile { choices, ..profile })?;
        self.directory.write_trusted(None)
    }

    /// For a directory that may have missed a credit note with any of them.
    pub(super) fn amended_with_listed_partners(&self) -> Result<super::Amended, Error> {
        let mut amended = self.directory.amended()?;
        // A list that cannot be read does not keep the firm from recovering.
        let list = self.invoices().unwrap_or_default();
        if !list.is_empty() {
            let entries = list.iter().map(|listed| listed.invoice.entry());
            amended.inherited.extend(entries.map(|it| (it.side, it.counterparty, None)));
            amended.inherited_in = Some(RunId::after(self.gapless_through()?));
        }
        Ok(amended)
    }
}
