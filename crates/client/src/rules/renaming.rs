//! An invoice keeps its marks when its number is spelt otherwise, or its partner's id is corrected.

use std::collections::{HashMap, HashSet};

use gridlock_book::Invoice;

use super::{EInvoice, Extent, Facts, Files, Key, Row, Sheet, Trace};

impl Sheet {
    /// Call it before the files are read.
    pub(super) fn follow_renamings(&mut self, files: &Files, facts: &Facts) {
        for key in files.invoices().filter(|_| !files.respelled.is_empty()).map(Key::of) {
            for &(_, number) in files.respelled.range((key.number, 0)..=(key.number, u64::MAX)) {
                self.carry_over(Key { number, ..key }, key, facts);
            }
        }
        for (old_key, key) in self.with_another_partner(files) {
            self.carry_over(old_key, key, facts);
        }
    }

    /// A firm may have several ids. These are the invoices with the number of a paid row that was never open, and the
    /// other new ones with that of a marked one that these files lack. Only the firm can tell whether they are the same.
    pub(super) fn may_be_renamed(&self, files: &Files) -> Vec<Key> {
        let was_listed =
            |key: Key| self.rows.get(&key).is_some_and(|row| row.invoice.is_some() || row.dated.is_some());
        // A number is marked on both sides.
        let is_meant = |(key, row): &(&Key, &Row)| {
            (row.is_withdrawn || row.paid.is_some() || row.pay_day.is_some())
                && (was_listed(**key) || !was_listed(key.on_the_other_side()))
        };
        let marked = Vec::from_iter(self.rows.iter().filter(is_meant).map(|(&key, _)| key));
        if marked.is_empty() && files.closed.is_empty() {
            return Vec::new();
        }
        let given = HashSet::<_>::from_iter(files.invoices().map(Key::of));
        let traced = HashSet::<_>::from_iter(&self.traces);
        let lacking = |keys: &mut dyn Iterator<Item = &Key>| {
            HashSet::<_>::from_iter(keys.filter(|key| !given.contains(key)).map(|key| (key.side, key.number)))
        };
        let was_never_open = |key: &&Key| !self.rows.contains_key(key) && !traced.contains(&Trace::of(key));
        let paid = lacking(&mut files.closed.iter().filter(was_never_open));
        let marked = lacking(&mut marked.iter());
        let may_be_one = |key: &&Key| match self.rows.get(key) {
            Some(row) => paid.contains(&(key.side, key.number)) && !row.is_no_namesake,
            None => [&paid, &marked].iter().any(|all| all.contains(&(key.side, key.number))),
        };
        given.iter().chain(self.rows.keys()).filter(may_be_one).copied().collect()
    }

    /// The marked invoices that go just as one comes with their number, and with their amount or their partner's name.
    fn with_another_partner(&self, files: &Files) -> Vec<(Key, Key)> {
        let mut marked = HashMap::<_, Vec<(Key, &Invoice)>>::new();
        for (&key, row) in self.rows.iter().filter(|(_, row)| row.may_be_paid()) {
            marked.entry((key.side, key.number)).or_default().extend(row.invoice.iter().map(|it| (key, it)));
        }
        if marked.is_empty() || files.extent == Extent::Addition {
            return Vec::new();
        }
        let mut present = HashSet::new();
        let mut pairs = Vec::new();
        for invoice in files.invoices() {
            let key = Key::of(invoice);
            for &(old_key, old) in marked.get(&(key.side, key.number)).into_iter().flatten() {
                present.insert(key);
                if old.amount_cents == invoice.amount_cents
                    || (!old.name.is_empty() && old.name == invoice.name)
                {
                    pairs.push((old_key, key));
                }
            }
        }
        pairs.retain(|(old_key, _)| !present.contains(old_key));
        pairs
    }

    /// Unless a file has had the new key. An e-invoice keeps its setoffs too.
    fn carry_over(&mut self, old_key: Key, key: Key, facts: &Facts) {
        let was_in_files =
            |row: &Row| row.invoice.is_some() || row.exported.is_some() || row.einvoice.is_some();
        if self.rows.get(&key).is_some_and(was_in_files) {
            return;
        }
        if self.bars(old_key) {
            self.row(key).is_withdrawn = true;
        }
        let Some(old) = self.rows.get(&old_key).cloned() else { return };
        let count = |it: EInvoice| EInvoice { set_off_cents: it.all_set_off_cents(&old_key, facts), ..it };
        let row = self.row(key);
        *row = Row {
            invoice: None,
            exported: None,
            einvoice: old.einvoice.map(count),
            seen: old.seen.max(row.seen),
            is_withdrawn: old.is_withdrawn || row.is_withdrawn,
            paid: old.paid.or(row.paid),
            closed: old.closed.or(row.closed),
            pay_day: row.pay_day.or(old.pay_day),
            lowest_cents: row.lowest_cents.or(old.lowest_cents),
            ..old
        };
    }
}
