//! The secrets that a run keeps from one step to the next: exactly what a checkpoint must seal.

use std::collections::BTreeMap;
use std::rc::Rc;

use gridlock_circuit::{Abort, Bits, Column, Evaluated, Int, Machine, Rows, Span, width_of};
use serde::{Deserialize, Serialize};

use crate::Error;

/// Names a piece of a run's secret state. Within a run, one id always stands for the same bits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId {
    /// What it holds.
    pub name: String,
    /// The step that wrote it.
    pub step: u32,
}

/// The public description of each part.
pub type Catalogue = BTreeMap<String, Description>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    step: u32,
    format: Format,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Format {
    Int { min: i128, max: i128 },
    Rows { row_words: usize },
}

enum Secret {
    Int(Vec<Evaluated>),
    Rows(Rc<Rows>),
}

/// Secrets by name. Steps share nothing else that is secret, so going on from a checkpoint is no
/// different from going on.
#[derive(Default)]
pub struct Vault {
    /// The number of steps done.
    pub step: u32,
    parts: BTreeMap<String, (Description, Secret)>,
}

impl Vault {
    /// Evaluates numbers, all at the same time, and keeps them.
    pub fn put(&mut self, machine: &mut Machine, values: &[(&str, &Int)]) -> Result<(), Abort> {
        let all: Vec<Bits> = values.iter().flat_map(|(_, value)| value.bits()).cloned().collect();
        machine.evaluate(&all)?;
        for (name, value) in values {
            let (min, max) = value.range().into_inner();
            self.insert(name, Format::Int { min, max }, Secret::Int(machine.evaluated(value.bits())?));
        }
        Ok(())
    }

    pub fn put_rows(&mut self, name: &str, rows: Rows) {
        self.insert(name, Format::Rows { row_words: rows.row_words() }, Secret::Rows(Rc::new(rows)));
    }

    fn insert(&mut self, name: &str, format: Format, secret: Secret) {
        self.parts.insert(name.to_owned(), (Description { step: self.step, format }, secret));
    }

    pub fn get(&mut self, name: &str, span: &Span) -> Int {
        self.on_span(name, |bits| bits.on_span(span))
    }

    /// [`Vault::get`] for the last time.
    pub fn take(&mut self, name: &str, span: &Span) -> Int {
        let value = self.get(name, span);
        self.remove(name);
        value
    }

    pub fn get_scalar(&mut self, name: &str, lanes: usize) -> Int {
        self.on_span(name, |bits| bits.as_scalar(lanes))
    }

    fn on_span(&mut self, name: &str, how: impl Fn(&mut Evaluated) -> Bits) -> Int {
        let Some((Description { format: Format::Int { min, max }, .. }, Secret::Int(bits))) =
            self.parts.get_mut(name)
        else {
            panic!("no step has stored numbers as `{name}`");
        };
        Int::from_fn(*min..=*max, |i| how(&mut bits[i]))
    }

    pub fn rows(&self, name: &str) -> Rc<Rows> {
        let Some((_, Secret::Rows(rows))) = self.parts.get(name) else {
            panic!("no step has stored rows as `{name}`");
        };
        rows.clone()
    }

    /// [`Vault::rows`] for the last time.
    pub fn take_rows(&mut self, name: &str) -> Rc<Rows> {
        let rows = self.rows(name);
        self.remove(name);
        rows
    }

    pub fn remove(&mut self, name: &str) {
        self.parts.remove(name);
    }

    pub fn keep_only(&mut self, names: &[&str]) {
        self.parts.retain(|name, _| names.contains(&name.as_str()));
    }

    pub fn catalogue(&self) -> Catalogue {
        self.parts.iter().map(|(name, (description, _))| (name.clone(), description.clone())).collect()
    }

    pub fn ids(&self) -> Vec<PartId> {
        self.parts
            .iter()
            .map(|(name, (description, _))| PartId { name: name.clone(), step: description.step })
            .collect()
    }

    /// A part as one column: its rows end to end, or its bits one after another.
    pub fn export(&self, name: &str) -> Column {
        match &self.parts[name].1 {
            Secret::Rows(rows) => rows.column().clone(),
            Secret::Int(bits) => Evaluated::concat(bits),
        }
    }

    pub fn import(step: u32, mut catalogue: Catalogue, parts: Vec<(PartId, Column)>) -> Result<Self, Error> {
        let mut vault = Self { step, parts: BTreeMap::new() };
        for (id, column) in parts {
            let description = catalogue
                .remove(&id.name)
                .filter(|description| description.step == id.step)
                .ok_or(Error::BadCheckpoint)?;
            let secret = match description.format {
                Format::Rows { row_words } => Secret::Rows(Rc::new(Rows::new(column, row_words))),
                Format::Int { min, max } => Secret::Int(Evaluated::split(&column, width_of(&(min..=max)))),
            };
            vault.parts.insert(id.name, (description, secret));
        }
        if catalogue.is_empty() { Ok(vault) } else { Err(Error::BadCheckpoint) }
    }
}
