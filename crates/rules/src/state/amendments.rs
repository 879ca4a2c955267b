//! Amending the charter. `docs/amendments.md` says what takes effect when.

use std::collections::BTreeSet;

use gridlock_protocol::{
    Amendment, Charter, Digest, Enactment, Endorsed, QUORUM, Refusal, RunId, ServerId, Since,
};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::State;

/// So many former operators and two faulty servers are still short of five.
const MAX_REPLACED_A_WINDOW: usize = 2;

/// The charter's history, as the log has made it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Amendments {
    enacted: Vec<Enactment>,
    /// One that is in the log, and waits for the end of a block.
    adopted: Option<Amendment>,
    /// For each replacement of an operator, the cutoff of the first run to close after it.
    replaced_at: Vec<Timestamp>,
    /// The cutoff of the last run to close. The state knows no later time.
    closed_at: Timestamp,
    /// The servers that kept their seats at the last replacement, and have not been readmitted under the new keys.
    pub unaware: BTreeSet<ServerId>,
}

impl Amendments {
    pub(super) fn note_close(&mut self, charter: &Charter, cutoff: Timestamp) {
        self.replaced_at.resize(charter.replacements() as usize, cutoff);
        self.closed_at = cutoff;
    }

    /// Replacements since the restore point count from the next close.
    pub(super) fn restored(self, enacted: Vec<Enactment>) -> Self {
        Self { enacted, adopted: None, unaware: BTreeSet::new(), ..self }
    }

    fn may_replace(&self, charter: &Charter) -> bool {
        let is_long_ago = |&then| self.closed_at.duration_since(then) >= Amendment::REPLACEMENT_WINDOW;
        let oldest_of_the_window = (charter.replacements() as usize).checked_sub(MAX_REPLACED_A_WINDOW);
        oldest_of_the_window.is_none_or(|place| self.replaced_at.get(place).is_some_and(is_long_ago))
    }
}

impl State {
    /// All amendments that have taken effect, oldest first. The charter that every other method is given must
    /// be [`Charter::as_enacted`] by these.
    pub fn enactments(&self) -> &[Enactment] {
        &self.amendments.enacted
    }

    /// The servers that may not know of the last replacement. With two of them, the former operator and two liars
    /// would be five under the old keys.
    pub fn unaware_of_replacement(&self) -> &BTreeSet<ServerId> {
        &self.amendments.unaware
    }

    /// The replacements so far, and one more if the log would take it now. It never falls.
    pub fn replacements_allowed(&self, charter: &Charter) -> u32 {
        charter.replacements() + u32::from(self.amendments.may_replace(charter))
    }

    /// Whether the log would take this amendment now, or has taken it and is about to enact it.
    pub fn check_amendment(&self, charter: &Charter, request: &Endorsed<Amendment>) -> Result<(), Refusal> {
        let amendment = &request.message;
        let has_a_rival = self.amendments.adopted.as_ref().is_some_and(|adopted| adopted != amendment);
        if amendment.replaces != charter.digest() || has_a_rival {
            return Err(Refusal::CannotAmend);
        }
        request.verify(charter, QUORUM)?;
        if amendment.last_run < self.open && self.amendments.adopted.is_none() {
            return Err(Refusal::Lapsed);
        }
        match charter.check_successor(&amendment.terms).map_err(|_| Refusal::CannotAmend)? {
            Some(_) if !self.amendments.may_replace(charter) => Err(Refusal::TooManyReplaced),
            _ if !self.has_room_under(&amendment.terms) => Err(Refusal::QuotasDoNotFit),
            _ => Ok(()),
        }
    }

    pub(super) fn adopt(&mut self, charter: &Charter, request: Endorsed<Amendment>) {
        if self.check_amendment(charter, &request).is_ok() {
            self.amendments.adopted = Some(request.message);
        }
    }

    /// Whether [`Self::enact`] would do anything. It waits while a result is being released, so that a
    /// publication's signatures are all of one epoch.
    pub fn is_amendment_due(&self) -> bool {
        self.amendments.adopted.is_some() && self.runs.active().is_none_or(|it| self.runs.may_abandon(it.run))
    }

    /// At the end of `block`, puts into force the amendment that is due. Gives the charter from then on.
    pub fn enact(&mut self, charter: &Charter, block: (u64, Digest)) -> Option<Charter> {
        let is_due = self.is_amendment_due();
        let amendment = self.amendments.adopted.take_if(|_| is_due)?;
        let (terms, open_run) = (&amendment.terms, self.open);
        // Firms may have been enrolled or sent books since it was adopted.
        if !self.has_room_under(terms) {
            return None;
        }
        if let Ok(Some(seat)) = charter.check_successor(terms) {
            // Nothing that the former operator has said may count toward anything further.
            self.calendar.withdraw(seat);
            self.undated.withdraw(seat);
            self.firms_with_pending_books().for_each(|firm| _ = firm.void_pending(false));
            self.runs.replace_operator(seat);
            self.want_refresh();
            self.amendments.unaware = ServerId::ALL.into_iter().filter(|&other| other != seat).collect();
        }
        if terms.schedule != charter.terms().schedule {
            self.calendar.amend(&terms.schedule);
        }
        let (first_unpublished, first_undecided) = (RunId::after(self.published()), self.first_undecided());
        self.amendments.enacted.push(Enactment {
            amendment,
            open_run,
            first_unpublished,
            first_undecided,
            block,
            restores: Since(None),
        });
        let (amended, horizon) = (charter.as_enacted(&self.amendments.enacted), self.horizon());
        self.firms_mut().for_each(|firm| firm.end_large_books(amended.limits(), horizon));
        self.set_last_runs(&amended, open_run);
        self.count_open_run(&amended);
        // There may be no cutoff any more.
        self.admit_dated(&amended);
        Some(amended)
    }
}
