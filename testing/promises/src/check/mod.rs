//! Judges a history against each promise. It knows nothing of how the history came about.

mod atomicity;
mod clearing;
mod extras;
mod facts;
mod privacy;
pub(crate) mod result;
mod saving;
#[cfg(test)]
mod tests;

use std::fmt;

use self::facts::Facts;
use crate::history::{Event, What};

/// What can be broken. `docs/promises.md` says where each is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A book is called saved only with five servers' receipts for one run.
    FiveReceipts,
    /// A saved book is never lost, and every server that has caught up holds it.
    NeverLost,
    /// Receipts name the right run, and that run takes the firm's newest book until it expires.
    RightBook,
    /// No run closes before its cutoff, unless operators ask.
    OnTime,
    /// An invoice is set off only if both books agree on it, and then equally in both.
    BothSides,
    /// An invoice is set off in no run after either firm's last day.
    LastDay,
    /// An account's setoff goes to its invoices in the order of the creditor's due dates, and then of their numbers.
    OverdueFirst,
    /// A firm is told of the other's copy of an invoice just if the charter and that firm allow it, and truly.
    TrueReason,
    /// Until a refresh, each statement is attested, and a notice proves what both firms' statements say.
    TrueNotice,
    /// The list of members has everybody who was enrolled, and nobody else. Where it is hidden, it has nobody.
    TrueMembers,
    /// No setoff exceeds what is outstanding.
    WithinInvoice,
    /// Each firm's net position is unchanged.
    Balanced,
    /// A run has one result, whichever server is asked and whenever.
    OneResult,
    /// The result is the largest there is, or within a ten-thousandth on the fixed schedule.
    Largest,
    /// No two firms are left owing each other, and no result is below that of netting between pairs.
    Floor,
    /// Faults do not change the result: it is that of a rehearsal in the clear.
    SameAsRehearsal,
    /// What remains is carried forward, and no cent is set off twice.
    NoCentTwice,
    /// The auditor learns the true total and a true bound.
    TrueAudit,
    /// Nobody can fetch before publication, and everybody can afterwards.
    Atomic,
    /// Without five servers nothing is saved or published.
    PausesWithoutFive,
    /// Without five servers, the status says so.
    SaysWhy,
    /// With five servers, everything goes on by itself.
    GoesOn,
    /// A crash costs one segment at most.
    OneSegmentACrash,
    /// Nobody gets what is another's.
    OwnSliceOnly,
    /// An honest server never gives an answer that fails verification, or refuses a good request for good.
    HonestAnswers,
    /// A firm that books all that it is shown has booked every setoff, once.
    AllShown,
    /// A statement's outstanding amounts and remainders are true. A held-back invoice shows nothing, and a raised one its remainder.
    TrueStatement,
    /// A statement bears the date of its run, whoever reads it and whenever.
    TrueDate,
    /// A firm that tells the truth gets its book saved, and has nothing held back without a ground.
    NeverBlocked,
    /// While all clocks are right, the next cutoff is the charter's.
    RightCalendar,
}

/// One broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub evidence: String,
}

/// What the checker found, and how much it had to go on.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// Empty if every promise was kept.
    pub violations: Vec<Violation>,
    /// Answers of single servers.
    pub answers: usize,
    /// Books called saved.
    pub saved: usize,
    /// Notices that were checked.
    pub notices: usize,
    /// Runs of which the whole result was seen.
    pub runs: usize,
    /// What those runs set off.
    pub cleared_cents: u128,
    /// The most that they could have.
    pub optimum_cents: u128,
}

impl Verdict {
    pub(crate) fn require(&mut self, holds: bool, promise: Promise, evidence: impl FnOnce() -> String) {
        if !holds {
            self.violations.push(Violation { promise, evidence: evidence() });
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN_A_PROMISE: usize = 3;
        let Self { violations, answers, saved, notices, runs, cleared_cents, optimum_cents } = self;
        write!(f, "{} violations in {answers} answers, {saved} saved books", violations.len())?;
        if *notices > 0 {
            write!(f, ", {notices} notices")?;
        }
        write!(f, " and {runs} runs that cleared {cleared_cents} of {optimum_cents} cents")?;
        for same in violations.chunk_by(|a, b| a.promise == b.promise) {
            write!(f, "\n  {:?}: {}", same[0].promise, same.len())?;
            for violation in same.iter().take(SHOWN_A_PROMISE) {
                write!(f, "\n    {}", violation.evidence)?;
            }
        }
        Ok(())
    }
}

/// Checks a history. It fails only if this is not a history at all.
pub fn check(events: &[Event]) -> anyhow::Result<Verdict> {
    let facts = Facts::gather(events)?;
    let mut verdict = Verdict {
        answers: facts.exchanges.len(),
        saved: events.iter().filter(|event| matches!(event.what, What::Saved { .. })).count(),
        ..Verdict::default()
    };
    saving::check(&facts, &mut verdict);
    clearing::check(&facts, &mut verdict);
    atomicity::check(&facts, &mut verdict);
    extras::check(&facts, &mut verdict);
    privacy::check(&facts, &mut verdict);
    verdict.violations.sort_by_key(|violation| violation.promise);
    Ok(verdict)
}
