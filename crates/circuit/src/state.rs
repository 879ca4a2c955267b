//! The secrets that a computation keeps from one step to the next: exactly what a checkpoint must seal.
//!
//! A new piece of state takes one line, which declares its [`Key`]:
//!
//! ```
//! use gridlock_circuit::{Clear, Int, Key, Opener, SecretState, Span, Vector};
//!
//! const FLOW: Key<Vector> = Key::new("flows");
//!
//! let (mut backend, mut state, span) = (Clear::new(1), SecretState::default(), Span::even(1, 5));
//! state.put(&mut Opener::new(&mut backend).unwrap(), &[FLOW.with(&Int::positions(&span))]).unwrap();
//! assert_eq!(state.take(FLOW, &span).range(), 0..=4);
//! ```
//!
//! To read it as another kind does not compile:
//!
//! ```compile_fail,E0308
//! # use gridlock_circuit::{Key, SecretState, Vector};
//! const FLOW: Key<Vector> = Key::new("flows");
//! SecretState::default().get_scalar(FLOW, 1);
//! ```

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Abort, Bits, Column, Evaluated, Fabric, Int, Machine, Rows, Span, width_of};

/// Names a piece of state whose kind `K` is [`Vector`], [`Scalar`] or [`Table`].
#[derive(Clone, Copy)]
pub struct Key<K> {
    name: &'static str,
    number: Option<usize>,
    kind: PhantomData<K>,
}

/// The kind of an [`Int`] with a number for each position of a span.
#[derive(Clone, Copy)]
pub enum Vector {}

/// The kind of an [`Int`] that is one number, of which every lane has a copy.
#[derive(Clone, Copy)]
pub enum Scalar {}

/// The kind of [`Rows`].
#[derive(Clone, Copy)]
pub enum Table {}

/// The kinds that are stored from an [`Int`].
pub trait Numeric {}
impl Numeric for Vector {}
impl Numeric for Scalar {}

impl<K> Key<K> {
    /// `name` is written into checkpoints, and must differ from that of every other key.
    pub const fn new(name: &'static str) -> Self {
        Self { name, number: None, kind: PhantomData }
    }

    /// One of a series of keys.
    pub fn numbered(self, number: usize) -> Self {
        Self { number: Some(number), ..self }
    }

    /// What it is called in a checkpoint.
    pub fn name(&self) -> String {
        self.number.map_or_else(|| self.name.to_owned(), |number| format!("{} {number}", self.name))
    }
}

impl<K: Numeric> Key<K> {
    /// Pairs the key with a value, for [`SecretState::put`].
    pub fn with(self, value: &Int) -> Entry<'_> {
        Entry { name: self.name(), value }
    }
}

/// A value and the key to store it under.
#[derive(Clone)]
pub struct Entry<'a> {
    name: String,
    value: &'a Int,
}

impl Entry<'_> {
    /// The bits of the value.
    pub fn bits(&self) -> &[Bits] {
        self.value.bits()
    }
}

/// Names a piece of secret state in a checkpoint. Within a run, one id always stands for the same bits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartId {
    /// What it holds.
    pub name: String,
    /// The step that wrote it.
    pub step: u32,
}

/// The public description of each part.
#[derive(Serialize, Deserialize)]
pub struct Catalogue(BTreeMap<String, Description>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Description {
    step: u32,
    format: Format,
    /// Whether it was written while the state was [lent](SecretState::lend).
    is_borrowers: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Format {
    Int { min: i128, max: i128 },
    Rows { row_words: usize },
}

enum Secret {
    Int(Vec<Evaluated>),
    /// Not yet evaluated.
    Recorded(Int),
    Rows(Rc<Rows>),
}

/// Secrets by [`Key`]. Steps pass nothing else that is secret to each other, so going on from a
/// checkpoint is no different from going on. Reading a key that no step has stored is a panic.
#[derive(Default)]
pub struct SecretState {
    /// The number of steps done.
    pub step: u32,
    parts: BTreeMap<String, (Description, Secret)>,
}

impl SecretState {
    /// Evaluates numbers, all at the same time, and keeps them.
    pub fn put(&mut self, machine: &mut Machine, entries: &[Entry]) -> Result<(), Abort> {
        let all: Vec<Bits> = entries.iter().flat_map(Entry::bits).cloned().collect();
        machine.evaluate(&all)?;
        for Entry { name, value } in entries {
            let (min, max) = value.range().into_inner();
            self.insert(
                name.clone(),
                Format::Int { min, max },
                Secret::Int(machine.evaluated(value.bits())?),
            );
        }
        Ok(())
    }

    /// Keeps vectors without running their gates, so that what reads them can share their layers. They must be
    /// [evaluated](Self::evaluate) within the step, and until then can be read only on their own span.
    pub fn record(&mut self, entries: &[Entry]) {
        for &Entry { ref name, value } in entries {
            let (min, max) = value.range().into_inner();
            self.insert(name.clone(), Format::Int { min, max }, Secret::Recorded(value.clone()));
        }
    }

    fn recorded(&self) -> impl Iterator<Item = (&String, &Int)> {
        self.parts.iter().filter_map(|(name, (_, secret))| match secret {
            Secret::Recorded(value) => Some((name, value)),
            _ => None,
        })
    }

    /// Has the next evaluation take along all that is only [recorded](Self::record).
    pub fn schedule_early(&self, machine: &mut Machine) {
        self.recorded().for_each(|(_, value)| machine.schedule_early(value.bits()));
    }

    /// Evaluates and keeps all that.
    pub fn evaluate(&mut self, machine: &mut Machine) -> Result<(), Abort> {
        let recorded = Vec::from_iter(self.recorded().map(|(name, value)| (name.clone(), value.clone())));
        let entries =
            Vec::from_iter(recorded.iter().map(|(name, value)| Entry { name: name.clone(), value }));
        if entries.is_empty() { Ok(()) } else { self.put(machine, &entries) }
    }

    /// Keeps a table.
    pub fn put_rows(&mut self, key: Key<Table>, rows: Rows) {
        self.insert(key.name(), Format::Rows { row_words: rows.row_words() }, Secret::Rows(Rc::new(rows)));
    }

    fn insert(&mut self, name: String, format: Format, secret: Secret) {
        self.parts.insert(name, (Description { step: self.step, format, is_borrowers: false }, secret));
    }

    /// Lends untrusted code a state that has only the parts that were written in earlier loans. It is a panic if
    /// that code takes the name of any other part, or changes the count of steps.
    ///
    /// The second argument of `borrower` has all other parts, and is only for trusted code.
    pub fn lend<T>(&mut self, borrower: impl FnOnce(&mut Self, &mut Self) -> T) -> T {
        let parts = self.parts.extract_if(.., |_, (description, _)| description.is_borrowers).collect();
        let mut lent = Self { step: self.step, parts };
        let result = borrower(&mut lent, self);
        assert_eq!(lent.step, self.step, "a borrower changed the count of steps");
        for (name, (description, secret)) in lent.parts {
            assert!(!self.parts.contains_key(&name), "a borrower wrote to `{name}`");
            self.parts.insert(name, (Description { is_borrowers: true, ..description }, secret));
        }
        result
    }

    /// A vector, cut into the lanes of `span`.
    pub fn get(&mut self, key: Key<Vector>, span: &Span) -> Int {
        let name = key.name();
        if let Some((_, Secret::Recorded(value))) = self.parts.get(&name) {
            assert!(value.span() == span, "`{name}` was recorded on another span");
            return value.clone();
        }
        self.numbers(&name, |bits| bits.on_span(span))
    }

    /// [`SecretState::get`] for the last time.
    pub fn take(&mut self, key: Key<Vector>, span: &Span) -> Int {
        let value = self.get(key, span);
        self.remove(key);
        value
    }

    /// A scalar, with a copy for each of so many lanes.
    pub fn get_scalar(&mut self, key: Key<Scalar>, lanes: usize) -> Int {
        self.numbers(&key.name(), |bits| bits.as_scalar(lanes))
    }

    fn numbers(&mut self, name: &str, how: impl Fn(&mut Evaluated) -> Bits) -> Int {
        let Some((Description { format: Format::Int { min, max }, .. }, Secret::Int(bits))) =
            self.parts.get_mut(name)
        else {
            panic!("no step has stored numbers as `{name}`");
        };
        Int::from_fn(*min..=*max, |i| how(&mut bits[i]))
    }

    /// A table.
    pub fn rows(&self, key: Key<Table>) -> Rc<Rows> {
        let name = key.name();
        let Some((_, Secret::Rows(rows))) = self.parts.get(&name) else {
            panic!("no step has stored rows as `{name}`");
        };
        rows.clone()
    }

    /// [`SecretState::rows`] for the last time.
    pub fn take_rows(&mut self, key: Key<Table>) -> Rc<Rows> {
        let rows = self.rows(key);
        self.remove(key);
        rows
    }

    /// Whether a part is there. That is public.
    pub fn has<K>(&self, key: Key<K>) -> bool {
        self.parts.contains_key(&key.name())
    }

    /// Drops a part, if it is there.
    pub fn remove<K>(&mut self, key: Key<K>) {
        self.parts.remove(&key.name());
    }

    /// Drops all parts but one.
    pub fn keep_only<K>(&mut self, key: Key<K>) {
        self.parts.retain(|name, _| *name == key.name());
    }

    /// What [`SecretState::import`] needs to know besides the secrets.
    pub fn catalogue(&self) -> Catalogue {
        Catalogue(
            self.parts.iter().map(|(name, (description, _))| (name.clone(), description.clone())).collect(),
        )
    }

    /// All parts, in the order of their names.
    pub fn ids(&self) -> Vec<PartId> {
        self.parts
            .iter()
            .map(|(name, (description, _))| PartId { name: name.clone(), step: description.step })
            .collect()
    }

    /// A part as one column: its rows end to end, or its bits one after another. Each shard has its own rows.
    pub fn export(&self, id: &PartId) -> Column {
        Arc::unwrap_or_clone(self.export_shared(id))
    }

    /// The same, without copying a table.
    pub fn export_shared(&self, id: &PartId) -> Arc<Column> {
        match &self.parts[&id.name].1 {
            Secret::Rows(rows) => rows.shared_column(),
            Secret::Int(bits) => Evaluated::concat(bits).into(),
            Secret::Recorded(_) => panic!("`{}` was never evaluated", id.name),
        }
    }

    /// How many vectors of one length that column has, end to end.
    pub fn vectors(&self, id: &PartId) -> usize {
        match &self.parts[&id.name].1 {
            Secret::Rows(_) => 1,
            Secret::Int(bits) => bits.len(),
            Secret::Recorded(value) => value.bits().len(),
        }
    }

    /// Undoes [`SecretState::export`], or returns `None` if the catalogue does not list exactly these parts.
    pub fn import(step: u32, catalogue: Catalogue, parts: Vec<(PartId, Column)>) -> Option<Self> {
        Self::import_on(&Fabric::default(), step, catalogue, parts)
    }

    /// The same for one of several shards, unless another is lost. The first has the whole columns.
    pub fn import_on(
        fabric: &Fabric,
        step: u32,
        Catalogue(mut catalogue): Catalogue,
        parts: Vec<(PartId, Column)>,
    ) -> Option<Self> {
        let mut state = Self { step, parts: BTreeMap::new() };
        for (id, column) in parts {
            let description = catalogue.remove(&id.name).filter(|description| description.step == id.step)?;
            let secret = match description.format {
                Format::Rows { row_words } => {
                    column.len().checked_rem(row_words.checked_mul(64)?).filter(|&rest| rest == 0)?;
                    Secret::Rows(Rc::new(Rows::deal(fabric, column, row_words).ok()?))
                }
                Format::Int { min, max } => {
                    Secret::Int(Evaluated::deal(fabric, &column, width_of(&(min..=max))).ok()?)
                }
            };
            state.parts.insert(id.name, (description, secret));
        }
        catalogue.is_empty().then_some(state)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Clear, Opener};

    const OWN: Key<Vector> = Key::new("own");
    const BORROWERS: Key<Vector> = Key::new("borrower's");

    fn write(state: &mut SecretState, key: Key<Vector>) {
        let value = Int::positions(&Span::even(1, 5));
        state.put(&mut Opener::new(&mut Clear::new(1)).unwrap(), &[key.with(&value)]).unwrap();
    }

    #[test]
    fn a_borrower_has_only_its_own_parts_even_after_a_checkpoint() {
        let mut state = SecretState::default();
        write(&mut state, OWN);
        state.lend(|state, _| write(state, BORROWERS));
        let parts = state.ids().into_iter().map(|id| (id.clone(), state.export(&id))).collect();
        let mut state = SecretState::import(state.step, state.catalogue(), parts).unwrap();
        state.lend(|state, _| {
            assert!(state.has(BORROWERS) && !state.has(OWN));
            *state = SecretState::default();
        });
        assert!(state.has(OWN) && !state.has(BORROWERS));
    }

    #[test]
    fn a_part_that_is_not_whole_rows_is_refused() {
        for (row_words, is_whole) in [(0, false), (2, false), (3, true), (usize::MAX, false)] {
            let description =
                Description { step: 0, format: Format::Rows { row_words }, is_borrowers: false };
            let catalogue = Catalogue([("table".into(), description)].into());
            let part = (PartId { name: "table".into(), step: 0 }, Column::from_bytes(&[0; 24]));
            assert_eq!(SecretState::import(0, catalogue, vec![part]).is_some(), is_whole);
        }
    }

    #[test]
    #[should_panic(expected = "a borrower wrote to `own`")]
    fn a_borrower_cannot_replace_a_part_of_the_lender() {
        let mut state = SecretState::default();
        write(&mut state, OWN);
        state.lend(|state, _| write(state, OWN));
    }
}
