//! Promise 5, as far as a client can see it, and what an honest server owes to any request.

use gridlock_protocol::Refusal;

use super::{Facts, Promise, Verdict};
use crate::history::{Answer, Asked};

pub(super) fn check(facts: &Facts, verdict: &mut Verdict) {
    for exchange in facts.exchanges.iter().filter(|exchange| exchange.is_honest) {
        let is_own = match (exchange.asked, exchange.answer) {
            (_, Answer::Silence(_)) => true,
            // These refusals would tell a stranger something of the firm.
            (_, Answer::Refused(Refusal::NotInRun | Refusal::NotKept)) => exchange.is_rightful(),
            (_, Answer::Refused(_)) => true,
            (Asked::Statement { firm, .. }, Answer::Statement(statement)) => {
                exchange.is_rightful() && statement.firm == firm && !statement.dirty_padding
            }
            _ => exchange.is_rightful(),
        };
        verdict.require(is_own, Promise::OwnSliceOnly, || exchange.to_string());
    }
    for exchange in facts.honest() {
        let is_sound = match (exchange.asked, exchange.answer) {
            (_, Answer::Invalid(_)) => false,
            (Asked::Statement { run, .. }, Answer::Statement(statement)) => statement.run == run,
            (_, Answer::Refused(refusal)) => !matches!(
                refusal,
                Refusal::Malformed | Refusal::Invalid(_) | Refusal::Unauthorised | Refusal::OverQuota { .. }
            ),
            _ => true,
        };
        verdict.require(is_sound, Promise::HonestAnswers, || exchange.to_string());
    }
}
