//! How the members of a committee decide what each can judge only by its own clock.

use gridlock_rules::run::{Complaint, RunFault};

use crate::links::{ControlMessage, TlsChannel};

/// Members vote on each question, and then compare what they have concluded. A liar who splits the vote is caught there,
/// before honest members can go different ways. Two liars cannot take a median outside the honest votes.
pub(crate) fn agree_on_the_medians<const N: usize>(
    control: &mut TlsChannel,
    votes: [u8; N],
) -> Result<[u8; N], Complaint> {
    let theirs = control.swap(ControlMessage::Preference.topic(), &votes)?;
    let medians = std::array::from_fn(|question| {
        let mut all =
            Vec::from_iter(theirs.iter().map(|(_, votes)| votes[question]).chain([votes[question]]));
        all.sort_unstable();
        all[all.len() / 2]
    });
    let conclusions = control.swap(ControlMessage::Conclusion.topic(), &medians)?;
    match conclusions.iter().find(|(_, conclusion)| *conclusion != medians) {
        Some((peer, _)) => Err(RunFault::CheckFailed.by(*peer)),
        None => Ok(medians),
    }
}
