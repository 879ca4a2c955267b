//! What a confirmation covers.
//!
//! **An invoice goes ahead only if each doubt that its sending finds has been put to the firm and confirmed: that
//! question, about that amount and date, and about setoffs up to that run.** So a confirmation is kept as the doubts
//! that it was given for, and each book is judged anew against those. It does not matter what has happened between
//! question, answer and sending.

use std::collections::HashMap;

use gridlock_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::{Doubt, Listed, Reason};

/// The reason and the run of each doubt that was confirmed. There is at most one for each question.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answers(Vec<(Reason, RunId)>);

impl Reason {
    /// These all ask one thing: does this amount show just the setoffs of its basis? No later run changes the answer.
    fn is_of_the_amount(self) -> bool {
        match self {
            Self::LooksBooked
            | Self::LooksUnbooked
            | Self::Raised
            | Self::Unconfirmed
            | Self::PartlyBooked
            | Self::Reused => true,
            Self::Unreadable
            | Self::Redated
            | Self::MayReplace
            | Self::MayBillAnew
            | Self::EarlierKey
            | Self::WasInDoubt
            | Self::RedatedInRun => false,
        }
    }
}

impl Answers {
    /// Whether the firm has said that amount and basis are right.
    pub(crate) fn cover_the_amount(&self) -> bool {
        self.0.iter().any(|(reason, _)| reason.is_of_the_amount())
    }

    /// The run up to which this question is answered.
    pub(crate) fn run(&self, reason: Reason) -> Option<RunId> {
        self.0.iter().find(|answer| answer.0 == reason).map(|&(_, run)| run)
    }

    pub(crate) fn forget(&mut self, reason: Reason) {
        self.0.retain(|answer| answer.0 != reason);
    }

    fn add(&mut self, reason: Reason, run: RunId) {
        let is_known =
            if reason.is_of_the_amount() { self.cover_the_amount() } else { Some(run) <= self.run(reason) };
        if !is_known {
            self.forget(reason);
            self.0.push((reason, run));
        }
    }
}

impl Listed {
    /// Confirms these doubts in a list. One that was about another amount or date than is listed confirms nothing, and
    /// nor does a doubt about an amount that had another basis.
    pub fn confirm(list: &mut [Self], doubts: &[Doubt]) {
        let places: HashMap<_, usize> = list.iter().map(|listed| listed.invoice.entry()).zip(0..).collect();
        for &Doubt { ref invoice, basis, run, reason } in doubts {
            let Some(listed) = places.get(&invoice.entry()).map(|&place| &mut list[place]) else { continue };
            if listed.invoice.issued != invoice.issued || (reason.is_of_the_amount() && listed.basis != basis)
            {
                continue;
            }
            match reason {
                Reason::WasInDoubt | Reason::RedatedInRun => {}
                // The caller has made this mark, and a later one may be for another credit note.
                Reason::MayReplace => listed.may_replace = listed.may_replace.filter(|&last| last > run),
                Reason::MayBillAnew => {
                    listed.may_bill_anew = listed.may_bill_anew.filter(|&last| last > run);
                    listed.answers.add(reason, run);
                }
                _ => listed.answers.add(reason, run),
            }
        }
    }
}
