//! The firm's answers about types, statuses and marks, and the one question that asks for all that are missing.

use std::cell::RefCell;
use std::collections::BTreeMap;

use gridlock_book::Side;

use super::Entry;
use crate::meaning::Meaning;
use crate::record::Kind;
use crate::settings::key;
use crate::{Problem, Question, Settings};

/// Each row that waits has a copy of the question. Further marks are asked about next.
const MAX_LISTED_BYTES: usize = 600;

pub(super) struct Answers<'a> {
    settings: &'a Settings,
    /// The marks that the firm has called debts all at once.
    listed: Vec<Question>,
    asked: RefCell<BTreeMap<Question, Option<Meaning>>>,
}

impl<'a> Answers<'a> {
    pub fn new(settings: &'a Settings) -> Self {
        let mut listed = Vec::new();
        for (all, _) in
            settings.meanings.iter().filter(|(it, is_debt)| *is_debt && it.column == Question::MARKS)
        {
            for (column, values) in all.value.split(" / ").filter_map(|it| it.split_once(": ")) {
                listed.extend(values.split(", ").map(|value| Question::new(all.among, column, value)));
            }
        }
        Self { settings, listed, asked: RefCell::default() }
    }

    /// The firm's answer for this very mark, or else what is `known` of it.
    pub fn meaning(&self, question: &Question, known: Option<Meaning>) -> Option<Meaning> {
        // A credit is no debt either, and stays a credit.
        let is_news = |answer: &Meaning| (*answer, known) != (Meaning::NoDebt, Some(Meaning::Credit));
        self.settings.meaning(question).filter(is_news).or(known).or_else(|| {
            let plain = Question::new(question.among, &plain(&question.column), &plain(&question.value));
            let is_listed = || self.listed.iter().any(|it| it.is_same_as(&plain));
            self.settings.meaning(&plain).or_else(|| is_listed().then_some(Meaning::Debt))
        })
    }

    /// The same, for a row that waits unless there is one.
    pub fn ask(&self, question: Question, known: Option<Meaning>) -> Result<Meaning, Question> {
        let mut asked = self.asked.borrow_mut();
        let meaning = *asked.entry(question.clone()).or_insert_with(|| self.meaning(&question, known));
        meaning.ok_or(question)
    }

    /// The values under this header that the firm has called no debts.
    pub fn marks_under(&self, header: &str) -> Vec<&'a str> {
        let answers =
            self.settings.meanings.iter().filter(|(it, is_debt)| !is_debt && key(&it.column) == key(header));
        answers.map(|(it, _)| &*it.value).collect()
    }

    /// Whether it has seen several values under this header, and has called them all debts.
    pub fn says_nothing(&self, header: &str) -> bool {
        self.listed.iter().filter(|it| key(&it.column) == key(header)).count() > 1
            && self.marks_under(header).is_empty()
    }

    /// Whether it has answered for some value under this header, and has called none of them no debt.
    pub fn has_only_debts_under(&self, header: &str) -> bool {
        let mut answered = self.listed.iter().chain(self.settings.meanings.iter().map(|it| &it.0));
        answered.any(|it| key(&it.column) == key(header)) && self.marks_under(header).is_empty()
    }

    /// Puts one question in the place of all those about a side's marks.
    pub fn join_questions(&self, side: Side, entries: &mut [Entry]) {
        let asked = self.asked.borrow();
        let is_open = |it: &Question| it.among == side.into() && asked.get(it) == Some(&None);
        let (mut list, mut last) = (String::new(), None);
        for Question { column, value, .. } in asked.keys().filter(|it| is_open(it)) {
            match last.replace(column) {
                _ if list.len() > MAX_LISTED_BYTES => break,
                Some(last) if last == column => list += ", ",
                _ => list += &format!(" / {}: ", plain(column)),
            }
            list += &plain(value);
        }
        let all = Question::new(side, Question::MARKS, list.trim_start_matches(" / "));
        if asked.keys().filter(|it| is_open(it)).count() < 2 || self.settings.meaning(&all).is_some() {
            return;
        }
        for Entry { record, .. } in entries {
            let of_kind = if let Kind::Excluded(problem) = &mut record.kind { Some(problem) } else { None };
            for problem in record.doubts.iter_mut().chain(of_kind) {
                if matches!(problem, Problem::UnknownMeaning(it) if is_open(it)) {
                    *problem = Problem::UnknownMeaning(all.clone());
                }
            }
            record.doubts.dedup();
        }
    }
}

/// Without what parts the list, and what a shell would act on.
fn plain(text: &str) -> String {
    let text = text.replace(|c| "/:,\"$`\\!%".contains(c), " ");
    if text.trim().is_empty() {
        Question::BLANK.to_owned()
    } else {
        Vec::from_iter(text.split_whitespace()).join(" ")
    }
}
