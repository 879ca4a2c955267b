//! Last days, the order within an account, reasons, notices and the list of members.

use std::collections::{BTreeMap, BTreeSet};

use gridlock_protocol::Refusal;

use super::clearing::items;
use super::result::{Lines, counterpart};
use super::{Facts, Promise, Verdict};
use crate::history::{Answer, Asked, Firm, Proved, Run, Statement, What};

/// One run's lines, without those whose last day had passed.
pub(super) fn taking_part(facts: &Facts, statements: &[&Statement], verdict: &mut Verdict) -> Lines {
    let mut lines = Lines::new();
    for &statement in statements {
        for (item, (outstanding, setoff)) in items(facts, statement) {
            if item.options().last_day >= statement.day {
                lines.insert((item.invoice, statement.firm), (outstanding, setoff));
            } else {
                verdict.require(setoff == 0, Promise::LastDay, || {
                    format!("run {} of {:?} set off {setoff} on {item:?}", statement.run, statement.day)
                });
            }
        }
    }
    lines
}

pub(super) fn overdue_first(facts: &Facts, statements: &[&Statement], lines: &Lines, verdict: &mut Verdict) {
    for &statement @ &Statement { run, firm, .. } in statements {
        let mut accounts = BTreeMap::<Firm, Vec<_>>::new();
        for (item, line) in items(facts, statement).filter(|(item, _)| item.invoice.creditor == firm) {
            accounts.entry(item.invoice.debtor).or_default().push((item.options().due, item.invoice, line));
        }
        for mut account in accounts.into_values() {
            account.sort_unstable();
            account.retain(|&(_, it, _)| {
                lines.contains_key(&(it, firm)) && counterpart(lines, it, firm).is_some()
            });
            let mut later = account.iter().skip_while(|(.., (open, setoff))| setoff == open).skip(1);
            verdict.require(later.all(|&(.., (_, setoff))| setoff == 0), Promise::OverdueFirst, || {
                format!("run {run} set off out of order: {account:?}")
            });
        }
    }
}

pub(super) fn true_reasons(facts: &Facts, statements: &[&Statement], lines: &Lines, verdict: &mut Verdict) {
    let mut consenting = BTreeSet::new();
    for &statement in statements.iter().filter(|_| facts.setting.gives_reasons) {
        let items = items(facts, statement).filter(|(item, _)| item.options().consents);
        consenting.extend(items.map(|(item, _)| (item.invoice, statement.firm)));
    }
    for &statement @ &Statement { run, firm, .. } in statements {
        let told = BTreeMap::from_iter(statement.told.iter().copied());
        for (place, (item, _)) in items(facts, statement).enumerate() {
            let theirs = (item.invoice, item.invoice.other_than(firm));
            let both = lines.get(&(item.invoice, firm)).zip(lines.get(&theirs));
            let due = both.filter(|_| consenting.contains(&theirs)).map(|(own, other)| own.0 == other.0);
            let told = told.get(&place).copied();
            verdict.require(told == due, Promise::TrueReason, || {
                format!("run {run} told firm {firm} {told:?}, not {due:?}, of {item:?}; the lines: {both:?}")
            });
        }
    }
}

pub(super) fn check(facts: &Facts, verdict: &mut Verdict) {
    // A refresh ends the attestations of earlier runs, and only a later run can bring one.
    let is_too_late = |run: Run, ms| run < facts.latest_run_by(ms);
    for event in facts.events {
        match event.what {
            What::Members { firm, listed, missing } => {
                let holds = missing == 0 && (!facts.setting.alone || listed == facts.setting.firms.len());
                verdict.require(holds, Promise::TrueMembers, || {
                    format!("at {}, firm {firm} got {listed} members, without {missing}", event.to_ms)
                });
            }
            What::HiddenMembers { firm, listed } => {
                verdict.require(listed == 0, Promise::TrueMembers, || {
                    format!("at {}, firm {firm} got {listed} members that are hidden", event.to_ms)
                });
            }
            What::Noticed { firm, run, to, ref proved } => {
                let due = notice_due(facts, firm, run, to);
                verdict.notices += 1;
                verdict.require(proved.as_ref().ok() == due.as_ref(), Promise::TrueNotice, || {
                    format!("firm {firm}'s notice of run {run} proves {proved:?}, not {due:?}")
                });
            }
            What::Failed {
                firm,
                asked: Asked::Attestation { run, .. },
                refusal: Some(Refusal::NotKept),
                ..
            } => {
                verdict.require(is_too_late(run, event.to_ms), Promise::TrueNotice, || {
                    format!("at {}, firm {firm} gave up on attestations of run {run}", event.to_ms)
                });
            }
            _ => {}
        }
    }
    for exchange in facts.honest() {
        let Asked::Attestation { firm, run } = exchange.asked else { continue };
        let holds = match exchange.answer {
            Answer::Granted => facts.closes.get(&run).is_none_or(|close| close.asked_ms <= exchange.to_ms),
            Answer::Refused(Refusal::NotKept) => is_too_late(run, exchange.to_ms),
            Answer::Refused(Refusal::NotInRun) => facts.statement(run, firm).is_none(),
            Answer::Refused(Refusal::NotPublished) => {
                !facts.is_calm_at(exchange.from_ms) || !facts.results.contains_key(&run)
            }
            _ => true,
        };
        verdict.require(holds, Promise::TrueNotice, || exchange.to_string());
    }
}

/// The giver's own lines. `BothSides` and `OneResult` hold the other firm's statement to those.
fn notice_due(facts: &Facts, firm: Firm, run: Run, to: Firm) -> Option<Proved> {
    let statement = facts.statement(run, firm)?;
    let lines = items(facts, statement)
        .filter(|&(item, (_, setoff))| item.invoice.other_than(firm) == to && setoff > 0)
        .map(|(item, (open, setoff))| (item.invoice, [item.cents.saturating_sub(open), open, setoff]));
    Some(Proved { day: statement.day, lines: lines.collect() })
}
