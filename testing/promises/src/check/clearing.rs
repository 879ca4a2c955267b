//! Promises 2 and 3: what each run set off, against a model in the clear.

use std::collections::BTreeMap;

use gridlock_book::{Day, FirmTag, read_statement};
use gridlock_clearing::{Coins, Job, Matching, Mode, Participant, rehearse};
use gridlock_protocol::ScheduleMode;

use super::result::{self, Lines, Totals};
use super::{Facts, Promise, Verdict, extras};
use crate::history::{Answer, Item, Run, Statement, What};

pub(super) fn check(facts: &Facts, verdict: &mut Verdict) {
    one_result(facts, verdict);
    let mut nights = BTreeMap::<Run, Lines>::new();
    for run in facts.whole_runs() {
        let statements: Vec<_> =
            facts.results.get(&run).into_iter().flat_map(|all| all.values().copied()).collect();
        let mut lines = Lines::new();
        for statement in &statements {
            bounded_and_balanced(facts, statement, verdict);
            carried_forward(facts, statement, &nights, verdict);
            let items = items(facts, statement);
            lines.extend(items.map(|(item, line)| ((item.invoice, statement.firm), line)));
        }
        let taking_part = extras::taking_part(facts, &statements, verdict);
        let is_proved = statements.iter().any(|statement| statement.certified == Some(true));
        let is_month_end =
            facts.closes.get(&run).is_some_and(|close| close.mode == ScheduleMode::UntilOptimal);
        let totals = result::check(run, &taking_part, is_proved || is_month_end, verdict);
        true_audit(facts, run, totals, verdict);
        extras::overdue_first(facts, &statements, &taking_part, verdict);
        extras::true_reasons(facts, &statements, &taking_part, verdict);
        if facts.setting.alone {
            same_as_rehearsal(facts, run, statements, verdict);
        }
        nights.insert(run, lines);
    }
}

pub(super) fn items<'a>(
    facts: &Facts<'a>,
    statement: &'a Statement,
) -> impl Iterator<Item = (&'a Item, (u64, u64))> + use<'a> {
    facts.book_of(statement).book.items.iter().zip(statement.lines.iter().copied())
}

fn one_result(facts: &Facts, verdict: &mut Verdict) {
    for exchange in &facts.exchanges {
        let Answer::Statement(statement) = exchange.answer else { continue };
        let all = &facts.results[&statement.run];
        let is_same_run = all.values().next().is_some_and(|any| any.publication == statement.publication);
        verdict.require(is_same_run && all[&statement.firm] == statement, Promise::OneResult, || {
            format!("a second result: {exchange}")
        });
    }
}

fn bounded_and_balanced(facts: &Facts, statement: &Statement, verdict: &mut Verdict) {
    let &Statement { run, firm, .. } = statement;
    let mut change_cents = 0;
    for (item, (outstanding, setoff)) in items(facts, statement) {
        verdict.require(setoff <= outstanding.min(item.cents), Promise::WithinInvoice, || {
            format!("run {run} set off {setoff} of {outstanding} on {item:?}")
        });
        change_cents += if item.invoice.debtor == firm { i128::from(setoff) } else { -i128::from(setoff) };
    }
    verdict.require(change_cents == 0, Promise::Balanced, || {
        format!("run {run} moved firm {firm}'s position by {change_cents}")
    });
}

/// What is outstanding is what the book lists, less the setoffs of the runs that it does not account for.
fn carried_forward(
    facts: &Facts,
    statement: &Statement,
    nights: &BTreeMap<Run, Lines>,
    verdict: &mut Verdict,
) {
    let &Statement { run, firm, .. } = statement;
    for (item, (outstanding, setoff)) in items(facts, statement) {
        let set_off_after = |after: Run| -> u64 {
            let lines = nights.range(after + 1..).filter_map(|(_, lines)| lines.get(&(item.invoice, firm)));
            lines.fold(0, |sum, &(_, setoff)| sum.saturating_add(setoff))
        };
        let due = item.cents.saturating_sub(set_off_after(facts.book_of(statement).book.accounts_for));
        let in_all = set_off_after(0).saturating_add(setoff);
        verdict.require(outstanding == due && in_all <= item.face_cents, Promise::NoCentTwice, || {
            format!("run {run}, firm {firm}: {outstanding} outstanding, not {due}, or {in_all} set off in all on {item:?}")
        });
    }
}

fn true_audit(facts: &Facts, run: Run, Totals { cleared, best }: Totals, verdict: &mut Verdict) {
    for event in facts.events {
        if let What::Audited { run: audited, total_cents, upper_bound_cents } = event.what
            && audited == run
        {
            let is_total = if facts.setting.alone { total_cents == cleared } else { total_cents >= cleared };
            verdict.require(is_total && upper_bound_cents >= best, Promise::TrueAudit, || {
                format!(
                    "run {run} cleared {cleared} of {best}; the audit: {total_cents} of {upper_bound_cents}"
                )
            });
        }
    }
}

/// This alone uses the system's own circuit, in the clear, since many results are equally large.
fn same_as_rehearsal(facts: &Facts, run: Run, mut statements: Vec<&Statement>, verdict: &mut Verdict) {
    let (ids, Some(close)) = (&facts.setting.firms, facts.closes.get(&run)) else { return };
    statements.sort_by_key(|statement| FirmTag::of(&ids[statement.firm]));
    let rehearsal = || -> anyhow::Result<bool> {
        let (mut firms, mut layouts) = (Vec::new(), Vec::new());
        for &statement in &statements {
            let outstanding = statement.lines.iter().map(|&(outstanding, _)| outstanding);
            let layout = facts.book_of(statement).book.lay_out(ids, outstanding)?;
            firms.push(Participant::up_to_date(FirmTag::of(&ids[statement.firm]), layout.shape));
            layouts.push(layout);
        }
        let max_blocks = facts.setting.limits.max_further_blocks;
        let mode = match close.mode {
            ScheduleMode::Fixed => Mode::Fixed,
            ScheduleMode::UntilBalanced => Mode::UntilBalanced { max_blocks },
            ScheduleMode::UntilOptimal => Mode::UntilOptimal { max_blocks },
        };
        let coins = Coins { seed: statements.first().map_or([0; 32], |statement| statement.seed.0) };
        let day = statements.first().map_or(Day(0), |statement| statement.day);
        let matching = Matching { day, gives_reasons: facts.setting.gives_reasons, withholds_turnout: false };
        let input: Vec<u8> = layouts.iter().flat_map(|layout| &layout.bytes).copied().collect();
        let mut output =
            rehearse(&Job { firms, mode, audited: facts.setting.audited, coins, matching }, &input, |_| {})?
                .statements;
        let mut is_same = true;
        for (statement, layout) in statements.iter().zip(&layouts) {
            let bytes: Vec<u8> = output.drain(..layout.shape.statement_bytes()).collect();
            let slots = read_statement(layout.shape, &bytes)?;
            let setoffs = layout.slot_of.iter().map(|&slot| slots[slot as usize].setoff_cents);
            is_same &= setoffs.eq(statement.lines.iter().map(|&(_, setoff)| setoff));
        }
        Ok(is_same)
    };
    let outcome = rehearsal();
    verdict.require(matches!(outcome, Ok(true)), Promise::SameAsRehearsal, || {
        format!("run {run} equals its rehearsal: {outcome:?}")
    });
}
