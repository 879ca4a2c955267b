//! Rows of one file with one number and one amount. Each may repeat the invoice, or be an equal part of it.

use std::collections::HashMap;

use gridlock_book::normalise_number;

use super::sums::Sum;
use super::{Entry, Table};
use crate::meaning::Meaning;
use crate::record::{Kind, Parties};
use crate::settings::key;
use crate::{Problem, Question, plain_number};

impl Table<'_> {
    /// Adds up those that the firm has called parts, and gives the lines that went into an earlier one.
    /// Rows that are alike in every cell and that no total counts are left to the review, which counts them once.
    pub(super) fn join_parts(&self, entries: &mut Vec<Entry>, is_counted: &[bool]) -> Vec<usize> {
        let mut groups = HashMap::<_, Vec<usize>>::with_capacity(entries.len());
        for (index, Entry { record, .. }) in entries.iter().enumerate() {
            let Parties::Ledger { side, other } = &record.parties else { continue };
            let may_be_debt =
                matches!(record.kind, Kind::Invoice | Kind::Excluded(Problem::UnknownMeaning(_)));
            let number = normalise_number(&plain_number(&record.number));
            if may_be_debt && record.amount_cents != 0 && !number.is_empty() {
                let firm = key(if other.id.is_empty() { &other.name } else { &other.id });
                groups.entry((*side, firm, number)).or_default().push(index);
            }
        }
        let mut is_joined = vec![false; entries.len()];
        for ((side, ..), group) in groups.into_iter().filter(|(_, group)| group.len() > 1) {
            let terms = |index: usize| {
                let record = &entries[index].record;
                (record.amount_cents, record.issued, record.due, &record.kind, &record.currency)
            };
            if group.iter().any(|&index| terms(index) != terms(group[0])) {
                continue;
            }
            let rows = Vec::from_iter(group.iter().map(|&index| entries[index].at));
            let question =
                self.difference(&rows).map(|header| Question::new(side, Question::REPEATED, header));
            let doubt = match (question.as_ref().and_then(|it| self.reader.settings.meaning(it)), question) {
                (Some(Meaning::Debt), _) => {
                    let whole = &mut entries[group[0]].record.amount_cents;
                    *whole = whole.saturating_mul(group.len() as i64).max(-i64::MAX);
                    group[1..].iter().for_each(|&index| is_joined[index] = true);
                    continue;
                }
                (None, Some(question)) => Problem::UnknownRepeat(question),
                _ if rows.iter().all(|&at| is_counted[at]) => {
                    Problem::CountedTwice(entries[group[0]].record.number.clone())
                }
                _ => continue,
            };
            group.iter().for_each(|&index| entries[index].record.doubts.push(doubt.clone()));
        }
        let mut is_joined = is_joined.into_iter();
        entries.extract_if(.., |_| is_joined.next() == Some(true)).map(|entry| entry.record.line).collect()
    }

    /// A file's only sum, without a label and of one row, may be that invoice's second half. So an answer holds for its
    /// number alone.
    pub(super) fn ask_about_a_lone_sum(&self, entries: &mut [Entry], sums: &[Sum]) {
        let ([Entry { record, .. }], [Sum { at, counts: Some(_), .. }]) = (entries, sums) else { return };
        let Parties::Ledger { side, .. } = record.parties else { return };
        let question =
            Question::new(side, Question::REPEATED, &format!("number {} or none", key(&record.number)));
        match self.reader.settings.meaning(&question) {
            _ if self.body[*at].filled().count() > 1 => {}
            Some(Meaning::Debt) => record.amount_cents = record.amount_cents.saturating_mul(2).max(-i64::MAX),
            Some(_) => {}
            None => record.doubts.push(Problem::SumOrPart(question)),
        }
    }

    /// The header of the first unread column in which these rows differ, or else the word for their headings.
    fn difference(&self, rows: &[usize]) -> Option<&str> {
        let differs = |&column: &usize| {
            let cell = |at: usize| self.body[at].cells.get(column).unwrap_or_default();
            !self.layout.is_read(column) && rows.iter().any(|&at| cell(at) != cell(rows[0]))
        };
        let column = (0..self.header.cells.len()).find(differs).map(|column| &self.header.cells[column]);
        let under = |at: usize| self.outline.innermost[at].map(|group| self.outline.groups[group].heading);
        column.or(rows.iter().any(|&at| under(at) != under(rows[0])).then_some("heading"))
    }
}
