//! What a firm has told us once and should not be asked again.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gridlock_book::{Side, normalise_firm_id};
use serde::{Deserialize, Serialize};

use crate::meaning::Meaning;
use crate::{DateOrder, DecimalMark, Question, Scope};

/// A firm's contacts, column mappings and answers. They never leave its machine.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The firm id of each contact, by its name in the firm's accounts. `None` is a contact that is
    /// not a member. Case, accents and punctuation in names are ignored.
    pub contacts: BTreeMap<String, Option<String>>,
    /// Tried in order, before the layouts that are built in.
    pub mappings: Vec<Mapping>,
    /// Types, statuses and signs, each with whether it marks a debt.
    pub meanings: Vec<(Question, bool)>,
    /// That of its files which are not in Unicode, by its name in the Encoding Standard.
    pub encoding: Option<String>,
    /// For files whose dates do not prove it, unless their mapping says.
    pub date_order: Option<DateOrder>,
}

/// What a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Field {
    /// `payable` or `receivable`.
    Side,
    /// The other firm's id.
    Counterparty,
    /// The other firm's name.
    Name,
    /// The invoice's number.
    Number,
    /// What is still open.
    Amount,
    /// An ISO 4217 code.
    Currency,
    /// The date of issue.
    Issued,
    /// The due date.
    Due,
    /// Invoice, bill, credit note and so on.
    Type,
    /// Draft, voided and so on.
    Status,
    /// What the firm's own ledger calls the invoice. Statements repeat it.
    LedgerId,
}

/// A user's own layout. It applies to the files with its header, or without one to all that have its columns.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Mapping {
    /// The header of each column.
    pub columns: BTreeMap<Field, String>,
    /// Needed only if the amounts do not prove it.
    pub decimal_mark: Option<DecimalMark>,
    /// Needed only if the dates do not prove it.
    pub date_order: Option<DateOrder>,
    /// The whole header of the file for which it was chosen, if that is known.
    pub header: Vec<String>,
    /// What such a file holds, unless the user, a title or a row says otherwise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub side: Option<Side>,
    /// It is [another firm's](Settings::fall_back_on), and so applies only to files that none of this firm's does.
    #[serde(skip)]
    pub is_shared: bool,
}

/// Why a setting was refused.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingsError {
    /// It could never yield an invoice.
    #[error("choose the columns for the number, the amount, and the other firm's name or id")]
    IncompleteMapping,
    /// It would be the same as every other such text.
    #[error("\"{0}\" has no letter or digit")]
    Blank(String),
    /// No encoding has this name.
    #[error("\"{0}\" is no encoding. The usual ones are windows-1252 and windows-1250")]
    Encoding(String),
}

impl Settings {
    /// Remembers a contact's id, or with `None` that it is not a member.
    pub fn set_contact(&mut self, name: &str, firm_id: Option<&str>) -> Result<(), SettingsError> {
        self.set_contacts([(name, firm_id)])
    }

    /// The same for many, or for none if one is blank.
    pub fn set_contacts<'a>(
        &mut self,
        contacts: impl IntoIterator<Item = (&'a str, Option<&'a str>)>,
    ) -> Result<(), SettingsError> {
        let mut by_key = BTreeMap::new();
        for (name, firm_id) in contacts {
            if let Some(blank) = [Some(name), firm_id].into_iter().flatten().find(|text| key(text).is_empty())
            {
                return Err(SettingsError::Blank(blank.to_owned()));
            }
            by_key.insert(key(name), (name.trim().to_owned(), firm_id.map(normalise_firm_id)));
        }
        self.contacts.retain(|known, _| !by_key.contains_key(&key(known)));
        self.contacts.extend(by_key.into_values());
        Ok(())
    }

    /// Remembers those of a list's names that have one id, and says how many rows those are. A name that the list
    /// gives to two firms is forgotten, so that it is asked about.
    pub fn learn_contacts(&mut self, list: &[(String, String)]) -> usize {
        let rows = || list.iter().filter(|(name, id)| !key(name).is_empty() && !key(id).is_empty());
        let mut ids = BTreeMap::<_, BTreeSet<_>>::new();
        for (name, id) in rows() {
            ids.entry(key(name)).or_default().insert(key(id));
        }
        self.contacts.retain(|known, _| !ids.contains_key(&key(known)));
        let plain: Vec<_> = rows().filter(|(name, _)| ids[&key(name)].len() == 1).collect();
        self.set_contacts(plain.iter().map(|(name, id)| (&**name, Some(&**id)))).expect("none is blank");
        plain.len()
    }

    /// By the [`key`] of each name.
    pub(crate) fn contacts_by_key(&self) -> HashMap<String, Option<&str>> {
        self.contacts.iter().map(|(name, id)| (key(name), id.as_deref())).collect()
    }

    /// Forgets a contact, however its name was spelt.
    pub fn forget_contact(&mut self, name: &str) {
        let name = key(name);
        self.contacts.retain(|known, _| key(known) != name);
    }

    /// Remembers whether a type, a status or a sign marks a debt, or with `None` forgets it.
    pub fn set_meaning(&mut self, question: Question, is_debt: Option<bool>) {
        self.meanings.retain(|(answered, _)| !answered.is_same_as(&question));
        self.meanings.extend(is_debt.map(|is_debt| (question, is_debt)));
    }

    /// The firm's answer, if it has given one.
    pub(crate) fn meaning(&self, question: &Question) -> Option<Meaning> {
        let &(_, is_debt) = self.meanings.iter().find(|(answered, _)| answered.is_same_as(question))?;
        Some(if is_debt { Meaning::Debt } else { Meaning::NoDebt })
    }

    /// Its answers about text around the amounts.
    pub(crate) fn notes(&self, among: Scope) -> impl Iterator<Item = (&Question, Meaning)> {
        let notes = self
            .meanings
            .iter()
            .filter(move |(it, _)| it.among == among && key(&it.column) == key(Question::NOTE));
        notes.map(|(question, is_debt)| (question, if *is_debt { Meaning::Debt } else { Meaning::NoDebt }))
    }

    /// Remembers the encoding of files that do not show theirs.
    pub fn set_encoding(&mut self, name: &str) -> Result<(), SettingsError> {
        let encoding = encoding_rs::Encoding::for_label_no_replacement(name.as_bytes());
        self.encoding = Some(encoding.ok_or_else(|| SettingsError::Encoding(name.into()))?.name().into());
        Ok(())
    }

    /// Takes the layouts, the answers and the non-members of `other`, where these settings do not say otherwise. Two
    /// firms may mean two members by one name, so those are not taken.
    pub fn fall_back_on(&mut self, other: &Self) {
        let known = BTreeSet::from_iter(self.contacts.keys().map(|name| key(name)));
        let outsiders =
            other.contacts.iter().filter(|(name, id)| id.is_none() && !known.contains(&key(name)));
        self.contacts.extend(outsiders.map(|(name, _)| (name.clone(), None)));
        for mapping in &other.mappings {
            let is_known = self
                .mappings
                .iter()
                .any(|it| (&it.columns, &it.header) == (&mapping.columns, &mapping.header));
            let date_order = mapping.date_order.filter(|_| self.date_order.is_none());
            self.mappings.extend((!is_known).then(|| Mapping {
                date_order,
                is_shared: true,
                ..mapping.clone()
            }));
        }
        for answer @ (question, _) in &other.meanings {
            // These are about one firm's own suppliers or bank.
            let is_particular = question.among == Scope::EInvoices
                || [Question::SERIES, Question::PAYMENT].map(key).contains(&key(&question.column));
            self.meanings
                .extend((!is_particular && self.meaning(question).is_none()).then(|| answer.clone()));
        }
    }

    /// Remembers a mapping, ahead of all earlier ones.
    pub fn add_mapping(&mut self, mapping: Mapping) -> Result<(), SettingsError> {
        let has = |field| mapping.columns.contains_key(&field);
        if !(has(Field::Number) && has(Field::Amount) && (has(Field::Name) || has(Field::Counterparty))) {
            return Err(SettingsError::IncompleteMapping);
        }
        if let Some(blank) = mapping.columns.values().find(|header| key(header).is_empty()) {
            return Err(SettingsError::Blank(blank.clone()));
        }
        self.mappings.retain(|old| (&old.columns, &old.header) != (&mapping.columns, &mapping.header));
        self.mappings.insert(0, mapping);
        Ok(())
    }
}

/// The form in which names, headers and keywords are compared: upper case letters and digits.
pub(crate) fn key(text: &str) -> String {
    normalise_firm_id(text)
}
