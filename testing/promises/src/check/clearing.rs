//! Promises 2 and 3: what each run set off, against a model in the clear.

use std::collections::BTreeMap;

use gridlock_book::{Book as Layout, Day, FirmTag, Padding, read_statement};
use gridlock_clearing::{Coins, Job, Matching, Mode, Participant, rehearse};
use gridlock_economies::{Row, optimum};
use gridlock_protocol::ScheduleMode;

use super::floor::Accounts;
use super::{Facts, Promise, Verdict, extras};
use crate::history::{Answer, Firm, Invoice, Item, Run, Statement, What};

/// What one firm's statement says of one invoice: what was outstanding, and the setoff.
pub(super) type Lines = BTreeMap<(Invoice, Firm), (u64, u64)>;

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
        both_sides(run, &taking_part, verdict);
        floor(run, &taking_part, verdict);
        largest(facts, run, &statements, &taking_part, verdict);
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

/// What the other side's statement says of an invoice, if its book agrees on the outstanding amount.
pub(super) fn counterpart(lines: &Lines, invoice: Invoice, firm: Firm) -> Option<(u64, u64)> {
    lines
        .get(&(invoice, invoice.other_than(firm)))
        .copied()
        .filter(|&(outstanding, _)| outstanding == lines[&(invoice, firm)].0)
}

fn both_sides(run: Run, lines: &Lines, verdict: &mut Verdict) {
    for (&(invoice, firm), &(_, setoff)) in lines {
        let counterpart = counterpart(lines, invoice, firm);
        verdict.require(setoff == counterpart.map_or(0, |(_, setoff)| setoff), Promise::BothSides, || {
            format!("run {run} set off {setoff} on {invoice:?} for firm {firm}; the other side has {counterpart:?}")
        });
    }
}

fn floor(run: Run, lines: &Lines, verdict: &mut Verdict) {
    let mut accounts = Accounts::default();
    for (&(invoice, firm), &(outstanding, setoff)) in lines {
        if firm == invoice.debtor && counterpart(lines, invoice, firm).is_some() {
            accounts.add(invoice.debtor, invoice.creditor, outstanding, setoff);
        }
    }
    accounts.check_floor(run, verdict);
}

fn largest(facts: &Facts, run: Run, statements: &[&Statement], lines: &Lines, verdict: &mut Verdict) {
    let payables = || lines.iter().filter(|&(&(invoice, firm), _)| firm == invoice.debtor);
    let rows: Vec<_> = payables()
        .filter(|&(&(invoice, firm), _)| counterpart(lines, invoice, firm).is_some())
        .map(|(&(invoice, _), &(outstanding, _))| {
            Row::new(invoice.debtor as u32, invoice.creditor as u32, outstanding)
        })
        .collect();
    let best: u128 = optimum::setoffs(&rows).into_iter().map(u128::from).sum();
    let cleared: u128 = payables().map(|(_, &(_, setoff))| u128::from(setoff)).sum();
    let is_proved = statements.iter().any(|statement| statement.certified == Some(true));
    let is_month_end = facts.closes.get(&run).is_some_and(|close| close.mode == ScheduleMode::UntilOptimal);
    let shortfall = if is_proved || is_month_end { 0 } else { best / 10_000 };
    verdict.require(cleared + shortfall >= best, Promise::Largest, || {
        format!("run {run} cleared {cleared} of {best}")
    });
    verdict.runs += 1;
    verdict.cleared_cents += cleared;
    verdict.optimum_cents += best;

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
            let entry =
                |(item, (outstanding, _)): (&Item, _)| item.invoice.entry(statement.firm, ids, outstanding);
            let entries: Vec<_> = items(facts, statement).map(entry).collect();
            let options = |place: usize| facts.book_of(statement).book.items[place].options();
            let layout = Layout::lay_out_with(&entries, options, Padding::default())?;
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
