//! What a committee evaluates. A runner knows it only as steps, between any two of which it can be saved.

use std::sync::Arc;

use gridlock_circuit::{Backend, Column, Fabric};
use gridlock_clearing::{Cost, Error, Job, Missed, Output, PartId, Run};

/// This server's shares of where the circuit stands. For all shards but the first, the columns are empty.
pub enum Start {
    /// At its beginning.
    Input(Column),
    /// Between two steps.
    Checkpoint {
        /// See [`Circuit::cursor`].
        cursor: Vec<u8>,
        /// See [`Circuit::parts`].
        parts: Vec<(PartId, Column)>,
    },
}

/// A computation on shares. In a real cooperative it is the clearing, a [`Run`].
pub trait Circuit {
    /// See [`Run::wanted`].
    fn wanted(&self) -> Vec<Missed>;
    /// See [`Run::supply`].
    fn supply(&mut self, old_books: Column);
    /// Does the next piece of work.
    fn step(&mut self, backend: &mut dyn Backend) -> Result<(), Error>;
    /// Whether no step is left.
    fn is_done(&self) -> bool;
    /// Whether the next step is one of many like it.
    fn is_iterating(&self) -> bool;
    /// The share of the work that is done.
    fn progress(&self) -> f64;
    /// What the next step belongs to.
    fn phase(&self) -> &'static str;
    /// The work counted so far.
    fn cost(&self) -> &Cost;
    /// The public state.
    fn cursor(&self) -> Vec<u8>;
    /// The pieces of the secret state. One that changes gets a new id.
    fn parts(&self) -> Vec<PartId>;
    /// One of them.
    fn part(&self, id: &PartId) -> Arc<Column>;
    /// See [`Run::vectors`]. It matters only with several shards.
    fn vectors(&self, id: &PartId) -> usize;
    /// The result.
    fn finish(self: Box<Self>) -> Output;
}

impl Start {
    /// The clearing of `job`, from here on.
    pub(crate) fn clearing(self, fabric: &Fabric, job: &Job) -> Result<Box<dyn Circuit>, Error> {
        Ok(Box::new(match self {
            Self::Input(input) => Run::start_on(fabric, job, input)?,
            Self::Checkpoint { cursor, parts } => Run::resume_on(fabric, job, &cursor, parts)?,
        }))
    }
}

impl Circuit for Run {
    fn wanted(&self) -> Vec<Missed> {
        self.wanted()
    }

    fn supply(&mut self, old_books: Column) {
        self.supply(old_books);
    }

    fn step(&mut self, backend: &mut dyn Backend) -> Result<(), Error> {
        self.step(backend)
    }

    fn is_done(&self) -> bool {
        self.is_done()
    }

    fn is_iterating(&self) -> bool {
        self.is_iterating()
    }

    fn progress(&self) -> f64 {
        self.progress()
    }

    fn phase(&self) -> &'static str {
        self.phase()
    }

    fn cost(&self) -> &Cost {
        self.cost()
    }

    fn cursor(&self) -> Vec<u8> {
        self.cursor()
    }

    fn parts(&self) -> Vec<PartId> {
        self.parts()
    }

    fn part(&self, id: &PartId) -> Arc<Column> {
        self.shared_part(id)
    }

    fn vectors(&self, id: &PartId) -> usize {
        self.vectors(id)
    }

    fn finish(self: Box<Self>) -> Output {
        Run::finish(*self)
    }
}
