//! The one verdict on each invoice: what is left of it, and what speaks against settling that. Offers, `pay` and payment
//! runs all go by it. They differ only in the [`Word`] that comes with them.

use std::collections::HashMap;

use gridlock_book::MAX_AMOUNT_CENTS;
use gridlock_protocol::RunId;

use super::{
    Closed, Doubt, EInvoice, Exported, Facts, Hold, Key, OFFER_DAYS, Reason, Row, Sheet, Transfer, parse_day,
};

/// What a firm says of an invoice beside its files, the weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Word {
    /// Only that it is to be paid, and perhaps which runs are booked.
    Bare,
    /// A table or a proposal has its amount, with the runs that this shows.
    Ledger,
    /// A person has looked at this bill, and gives its amount.
    Amount,
    /// The same, and that is below the files' own. So it takes off what has lowered the bill.
    LowerAmount,
    Confirmation,
}

pub(super) struct Verdict {
    /// Its amount less its own credit, and less the setoffs that it does not show.
    pub line_cents: u64,
    /// The same, but no more than its last setoff left.
    pub left_cents: u64,
    /// The weightiest thing that speaks against it, other than its having gone through `pay`.
    pub hold: Option<Hold>,
    /// The least that answers all of them.
    pub needs: Word,
}

pub(super) struct Verdicts<'a> {
    sheet: &'a Sheet,
    facts: &'a Facts,
    /// The last run whose statement a ledger's side lacks.
    missing: [Option<RunId>; 2],
    /// The accounts in which an amount does not add up, each with the word that this needs of the others.
    misfits: HashMap<Key, Word>,
}

impl<'a> Verdicts<'a> {
    pub fn new(sheet: &'a Sheet, facts: &'a Facts) -> Self {
        let has_a_ledger = sheet.has_a_ledger();
        let missing = |side| Some(facts.missing_after(sheet.basis_of(side)).filter(|_| has_a_ledger)?.run);
        let mut misfits = HashMap::new();
        for (key, row) in
            sheet.rows.iter().filter(|(_, it)| it.invoice.is_some() && it.is_open() && it.dated.is_some())
        {
            if row.fails_to_add_up(key, facts).is_some_and(|it| !may_be_booked(sheet, row, it)) {
                // An amount that has risen shows that the list may be an old copy.
                let needs = misfits.entry(key.account()).or_insert(Word::Bare);
                *needs = if row.has_risen() { Word::Ledger } else { *needs };
            }
        }
        Self { sheet, facts, missing: gridlock_book::Side::BOTH.map(missing), misfits }
    }

    pub fn on(&self, key: &Key, row: &Row) -> Verdict {
        let Self { sheet, facts, .. } = *self;
        let credit = sheet.credits.get(key).copied().unwrap_or(0);
        let line = row.line(key, facts).unwrap_or(0) - i128::from(credit);
        let line_cents = line.clamp(0, MAX_AMOUNT_CENTS.into()) as u64;
        let last = facts.last_setoff(row.exported.map(|it| it.basis), key);
        let left_cents = line_cents.min(last.map_or(u64::MAX, |it| it.left_cents));

        let misfit = row.fails_to_add_up(key, facts);
        let may_be_booked = misfit.is_some_and(|it| may_be_booked(sheet, row, it));
        let beside = self.misfits.get(&key.account()).copied().filter(|_| !row.is_confirmed);
        let matters = |it: &Doubt| line_cents > 0 || may_be_booked || it.is_of_pay();
        let doubts =
            || row.doubts.iter().copied().chain(beside.map(|_| Doubt::Beside)).filter(matters).chain(misfit);
        let doubt = doubts().min_by_key(|&it| (!it.needs_open(), it));
        let may_be_a_part =
            |it| matches!(it, Doubt::Payment { day, is_on_account: true, .. } if row.issued() <= Some(day));
        let own_missing = row.exported.map_or(row.unknown_run(facts), |it| facts.missing_after(it.basis));
        let missing = own_missing.map(|it| it.run).or(self.missing[key.side as usize]);
        let closed = row.closed.map(|it| match it {
            Closed::Credited { is_whole: true } => (Reason::Credited, Word::Confirmation),
            Closed::Paid | Closed::Gone => (Reason::Closed, Word::Confirmation),
            _ if row.credit_note().is_some() => (Reason::PartlySettled, Word::Bare),
            _ => (Reason::PartlySettled, Word::LowerAmount),
        });
        let (of_doubt, run) = match doubt {
            Some(Doubt::NotItsRemainder { run, .. }) if may_be_booked => (Reason::MayBeBooked, run),
            _ if doubts().any(may_be_a_part) => (Reason::PartlySettled, RunId(0)),
            _ => doubt.map_or((Reason::DoesNotAddUp, RunId(0)), Doubt::reason),
        };
        let lacks_marks = row.lacks_marks && left_cents > 0 && !may_be_booked;
        let grounds = [
            row.is_withdrawn.then_some((Reason::Withdrawn, RunId(0), Word::Confirmation)),
            closed.map(|(reason, needs)| (reason, RunId(0), needs)),
            missing.map(|run| (Reason::MissingStatement, run, Word::Bare)),
            lacks_marks.then_some((Reason::MissingMarks, RunId(0), Word::Confirmation)),
            facts.at_stake.is_none().then(|| (Reason::MissingBook, facts.published.next(), Word::Bare)),
            doubts().map(Doubt::needs).max().map(|needs| (of_doubt, run, needs.max(beside.unwrap_or(needs)))),
            (left_cents > 0 && self.has_run_out(row)).then_some((
                Reason::AwaitsFiles,
                RunId(0),
                Word::Ledger,
            )),
        ];
        let grounds = || grounds.iter().flatten();
        let is_of_its_amount =
            |it| matches!(it, Reason::Credited | Reason::PartlySettled | Reason::MayBeBooked);
        let needs_open = doubts().any(Doubt::needs_open)
            || grounds().any(|it| is_of_its_amount(it.0))
            || sheet.left_by_runs(key, row).is_some_and(|it| it.cents < left_cents);
        Verdict {
            line_cents,
            left_cents,
            hold: grounds().next().map(|&(reason, run, _)| Hold { reason, run, doubt, needs_open }),
            needs: grounds().map(|it| it.2).max().unwrap_or(Word::Bare),
        }
    }

    /// Whether the last word on it is too old to settle it by. Nothing renews an e-invoice, and none is paid long before
    /// it is due, so that day counts for it too.
    fn has_run_out(&self, row: &Row) -> bool {
        let later = match row.exported {
            Some(it) => self.sheet.exports.iter().find(|file| it.file == Some(file.id)).map(|it| it.date.day),
            None => row.invoice.as_ref().and_then(|it| parse_day(&it.due)).max(row.dated.or(Some(row.seen))),
        };
        row.dated.max(later).unwrap_or(row.seen).0.saturating_add(OFFER_DAYS) < self.facts.now.day.0
    }
}

/// Whether a row fails to add up only for want of the firm's word that its last setoff is booked.
fn may_be_booked(sheet: &Sheet, row: &Row, misfit: Doubt) -> bool {
    let (Doubt::NotItsRemainder { run, left_cents }, Some(exported)) = (misfit, row.exported) else {
        return false;
    };
    run > exported.basis.min(sheet.said_booked()) && exported.cents <= left_cents
}

impl Doubt {
    fn reason(self) -> (Reason, RunId) {
        match self {
            Self::NotItsRemainder { run, .. } | Self::LateSetoff(run) | Self::PaidLikeItsSetoff(run) => {
                (Reason::DoesNotAddUp, run)
            }
            Self::BilledAnew => (Reason::BilledAnew, RunId(0)),
            Self::AnotherId => (Reason::PaidUnderAnotherId, RunId(0)),
            Self::CameOverdue => (Reason::AwaitsFiles, RunId(0)),
            _ => (Reason::DoesNotAddUp, RunId(0)),
        }
    }

    fn needs(self) -> Word {
        match self {
            Self::WentThroughPay | Self::RestOfARun(_) => Word::Confirmation,
            // This very bill may be settled.
            Self::LowerSince
            | Self::Risen { .. }
            | Self::StillListed
            | Self::BilledAnew
            | Self::AnotherId => Word::LowerAmount,
            Self::OldList | Self::CameOverdue | Self::Ordered => Word::Ledger,
            // A figure is worked out from what is booked.
            Self::NotItsRemainder { .. } | Self::Beside => Word::Bare,
            _ => Word::Amount,
        }
    }
}

impl Row {
    /// The most that its files can have as open, if they show all the runs that are said to be `booked`.
    pub(super) fn left_if_booked(&self, key: &Key, booked: Option<RunId>, verdicts: &Verdicts) -> u64 {
        let exported =
            self.exported.map(|it| Exported { basis: it.basis.max(booked.unwrap_or_default()), ..it });
        verdicts.on(key, &Self { exported, ..self.clone() }).left_cents
    }

    /// Whether all of it is known to be paid or credited, or to be on its way. A run by the day names every other bill.
    ///
    /// What a list has as open may be net of any payment or note. So none is weighed against that: a run has said what it
    /// leaves, and evidence settles only an e-invoice.
    pub fn is_settled(&self, key: &Key, facts: &Facts) -> bool {
        let listed = self.line(key, facts).unwrap_or(0);
        let left = facts.last_setoff(None, key).map_or(listed, |it| listed.min(it.left_cents.into()));
        let by_hand = self.paid.and_then(|it| it.figure).map(|it| it.cents);
        let by_a_run = |it: Transfer| if it.leaves_cents() > 0 { 0 } else { it.cents + it.credit_cents };
        let is_covered = self.transfer().map(by_a_run).or(by_hand).is_some_and(|it| i128::from(it) >= left);
        let is_closed = matches!(self.closed, Some(Closed::Paid | Closed::Credited { is_whole: true }));
        // Its number may be in use again.
        let is_as_before = |last| {
            let is_its_einvoice = |it: EInvoice| it.was_exported || Some(last) == self.billed();
            self.lone_einvoice().is_some_and(is_its_einvoice)
        };
        let is_the_same = !self.has_risen() && self.last_billed.is_none_or(is_as_before);
        is_the_same && (is_covered || (is_closed && self.exported.is_none_or(|it| it.cents == 0)))
    }
}
