//! Where files cannot tell whether an invoice is open, that invoice alone waits until the firm has answered.
//!
//! A doubt is kept in its row. So it outlasts the file that raised it, reaches the firm's other computers, and takes no
//! room in the book's shape. `journal/asking-once.md` has the reasons and the costs.

use std::collections::{BTreeSet, HashMap, HashSet};

use serde::{Deserialize, Serialize};

use super::{Extent, Facts, Files, Key, Note, Reason, Row, Sheet, Trace};

/// The backup has room for so many.
const MOST_UNCLEAR_STATEMENTS: usize = 64;

/// Those of one invoice.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubts {
    open: BTreeSet<Reason>,
    answered: BTreeSet<Reason>,
}

impl Doubts {
    /// The one to show, if any is open.
    pub fn first(&self) -> Option<Reason> {
        self.open.first().copied()
    }

    /// Unless it has been answered.
    pub(super) fn raise(&mut self, reason: Reason) {
        if !self.answered.contains(&reason) {
            self.open.insert(reason);
        }
    }

    /// For a cause that is new, so that no earlier answer holds.
    pub(super) fn raise_anew(&mut self, reason: Reason) {
        self.answered.remove(&reason);
        self.open.insert(reason);
    }

    /// For a doubt that later files have cleared up. Says whether it was open.
    pub(super) fn end(&mut self, reason: Reason) -> bool {
        self.answered.remove(&reason);
        self.open.remove(&reason)
    }

    pub(super) fn is_open(&self, reason: Reason) -> bool {
        self.open.contains(&reason)
    }

    pub(super) fn is_answered(&self, reason: Reason) -> bool {
        self.answered.contains(&reason)
    }

    pub(super) fn has_had(&self, reason: Reason) -> bool {
        self.open.contains(&reason) || self.answered.contains(&reason)
    }

    pub(super) fn note_answered(&mut self, reason: Reason) {
        self.answered.insert(reason);
    }

    pub(super) fn await_an_answer(&self) -> bool {
        self.open.iter().any(|reason| reason.can_be_undone())
    }

    /// A person says that the invoice is open.
    pub(super) fn answer(&mut self) {
        self.answered.extend(self.open.extract_if(.., |reason| reason.can_be_undone()));
    }

    /// Takes the questions of a row that is not believed, and none of its answers.
    pub(super) fn restrict_by(&mut self, other: &Self) {
        self.open.extend(&other.open);
    }
}

impl Sheet {
    /// Call it before the notes are read, which raise again what the bank statements still cannot tell. If a statement
    /// has gone with its question open, no answer to that can be applied, so the invoices themselves need one.
    pub(super) fn reconsider_unclear_payments(&mut self, files: &Files) {
        let is_whole = files.extent != Extent::Addition;
        let asked = &self.unclear_statements;
        let is_answered = |id| files.bank.statements.get(id) == Some(&false);
        if is_whole || (!files.can_only_close() && !asked.is_empty() && asked.iter().all(is_answered)) {
            let has_one_gone = asked.iter().any(|id| !files.bank.statements.contains_key(id));
            // Nor does a statement ask about an invoice that a note takes back.
            let named = HashSet::<_>::from_iter(
                files.notes.iter().flat_map(|it| it.names.iter().map(|&number| Key { number, ..it.key })),
            );
            // Nor about an export's rows. But one from before the statement came may not know of its payments.
            let earlier =
                files.exports.iter().filter(|it| files.date_of(it).ms < self.unclear_ms.min(files.given.ms));
            let unweighed = HashSet::<_>::from_iter(earlier.flat_map(|it| &it.invoices).map(Key::of));
            for (key, row) in self.rows.iter_mut().filter(|(key, _)| has_one_gone || !unweighed.contains(key))
            {
                if row.doubts.end(Reason::UnclearPayment) && (has_one_gone || named.contains(key)) {
                    row.doubts.raise_anew(Reason::UnansweredPayment);
                }
            }
            if !self.rows.values().any(|row| row.doubts.is_open(Reason::UnclearPayment)) {
                self.unclear_statements.clear();
            }
        }
        for (&id, _) in files.bank.statements.iter().filter(|it| *it.1) {
            self.unclear_statements.insert(id);
            if !is_whole {
                self.unclear_ms = files.given.ms;
            }
        }
        if self.unclear_statements.len() > MOST_UNCLEAR_STATEMENTS {
            // It stands for one that has gone.
            self.unclear_statements = [0].into();
        }
    }

    /// Files are read before the fetch, so their payments were not compared with the remainders of later setoffs. If they
    /// are overtaken and only add, then not with the other computer's invoices either. So they cannot tell of those.
    pub(super) fn doubt_what_was_not_weighed(&self, files: &mut Files, is_overtaken: bool, facts: &Facts) {
        let own = HashSet::<_>::from_iter(
            files.invoices().take_while(|_| files.bank.compared_with.is_some()).map(Key::of),
        );
        let was_unknown = |key: &Key| match &files.bank.compared_with {
            Some(listed) => !listed.contains(key) && !own.contains(key),
            None => is_overtaken && files.extent == Extent::Addition,
        };
        let remainder = |(key, row): (&Key, &Row)| {
            let einvoice = row.einvoice.filter(|it| !it.is_closed && row.exported.is_none());
            einvoice.map_or(0, |it| it.cents.saturating_sub(it.all_set_off_cents(key, facts)))
        };
        // With up to a tenth off, unless another invoice explains that payment.
        let is_paid = |side, cents: u64| {
            files.bank.amounts.contains(&(side, cents))
                || files
                    .bank
                    .unexplained
                    .range((side, cents - cents.div_ceil(10))..=(side, cents))
                    .next()
                    .is_some()
        };
        let mut totals = HashMap::<Key, u64>::new();
        for it in self.rows.iter().take_while(|_| !files.bank.amounts.is_empty()) {
            let total = totals.entry(it.0.account()).or_default();
            *total = total.saturating_add(remainder(it));
        }
        let is_unweighed = |&(key, row): &(&Key, &Row)| {
            let cents = remainder((key, row));
            let has_news = cents > 0
                && facts.cents_after(files.bank.weighed_after, key) > 0
                && totals
                    .get(&key.account())
                    .is_some_and(|&total| is_paid(key.side, cents) || is_paid(key.side, total));
            row.invoice.is_some() && row.is_open() && (was_unknown(key) || has_news)
        };
        let rows = self.rows.iter().take_while(|_| !files.bank.statements.is_empty());
        let doubts = Vec::from_iter(rows.filter(is_unweighed).map(|(&key, _)| Note::doubt(key)));
        files.bank.statements.values_mut().for_each(|has_a_question| *has_a_question |= !doubts.is_empty());
        files.notes.extend(doubts);
    }

    /// A firm may have several ids and names. So a paid row that was never open may be of any invoice with its number.
    /// Call it before the files are read, and give the result to [`Self::doubt_their_namesakes`] afterwards.
    pub(super) fn paid_but_never_open(&self, files: &Files) -> Vec<Key> {
        if files.closed.is_empty() {
            return Vec::new();
        }
        let traced = HashSet::<_>::from_iter(self.traces.iter().copied());
        let given = HashSet::<_>::from_iter(files.invoices().map(Key::of));
        let was_open = |key: &Key| {
            self.rows.contains_key(key) || given.contains(key) || traced.contains(&Trace::of(key))
        };
        files.closed.iter().filter(|key| !was_open(key)).copied().collect()
    }

    pub(super) fn doubt_their_namesakes(&mut self, paid: &[Key]) {
        let mut partners = HashMap::<_, Vec<_>>::new();
        paid.iter().for_each(|key| partners.entry((key.side, key.number)).or_default().push(key.partner));
        for (key, row) in &mut self.rows {
            if partners
                .get(&(key.side, key.number))
                .is_some_and(|all| all.iter().any(|&it| it != key.partner))
            {
                row.doubts.raise(Reason::PaidUnderAnotherId);
            }
        }
    }
}
