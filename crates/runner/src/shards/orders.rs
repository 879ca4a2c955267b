//! The first shard decides when the circuit steps, is saved and ends, and the others do as it says.

use std::sync::Arc;

use gridlock_circuit::{Abort, Backend, Column, Fabric, ShardLost};
use gridlock_clearing::{Coins, Cost, Error, Job, Missed, Output, PartId};
use gridlock_protocol::{decode, encode};
use gridlock_rules::run::Servers;
use gridlock_sharing::{HeldSeeds, Label};
use serde::{Deserialize, Serialize};

use crate::{
    circuit::{Circuit, Start},
    committee::party::Distance,
    middleware::Middleware,
};

/// What the first shard is about to do, in which the others have a part.
#[derive(Serialize, Deserialize)]
pub(crate) enum Order {
    /// Agree on keys with the other members. The `seeds` are those of this attempt's checkpoints.
    Join {
        distance: Distance,
        #[serde(serialize_with = "gridlock_sharing::outgoing::for_worker")]
        seeds: Box<HeldSeeds>,
    },
    /// Verify, before the first shard opens something.
    Verify,
    /// Take a part of the input, or of a checkpoint with this cursor and these parts.
    Begin(Coins, Option<(Vec<u8>, Vec<PartId>)>),
    Step,
    /// From the next step on, wait for these members in no lane.
    Spare(Servers),
    /// Verify, and seal its rows of these parts under these labels, in the background.
    Mark(Vec<(PartId, Label)>),
    /// Hand over the result, and verify for the last time.
    Finish,
}

impl Order {
    /// If a shard is lost, what was ordered fails.
    pub fn give(&self, fabric: &Fabric) {
        let bytes = encode(self);
        let mut words = Column::from_bytes(&bytes).into_words();
        words.push(bytes.len() as u64);
        fabric.broadcast(words).ok();
    }

    pub(super) fn next(fabric: &Fabric) -> Result<Self, Abort> {
        let mut words = fabric.broadcast(Vec::new())?;
        let bytes = words.pop().ok_or(ShardLost)? as usize;
        decode(bytemuck::cast_slice(&words).get(..bytes).ok_or(ShardLost)?).map_err(Abort::new)
    }
}

/// The first shard's run. To its caller it is the whole circuit.
pub(crate) struct Leader {
    run: Box<dyn Circuit>,
    fabric: Fabric,
}

impl Leader {
    pub fn begin(
        middleware: &dyn Middleware,
        fabric: &Fabric,
        job: &Job,
        start: Start,
    ) -> Result<Box<dyn Circuit>, Error> {
        let checkpoint = match &start {
            Start::Input(_) => None,
            Start::Checkpoint { cursor, parts } => {
                Some((cursor.clone(), parts.iter().map(|(id, _)| id.clone()).collect()))
            }
        };
        Order::Begin(job.coins, checkpoint).give(fabric);
        let run = middleware.circuit(fabric, job, start)?;
        Ok(Box::new(Self { run, fabric: fabric.clone() }))
    }
}

impl Circuit for Leader {
    fn wanted(&self) -> Vec<Missed> {
        self.run.wanted()
    }

    fn supply(&mut self, old_books: Column) {
        self.run.supply(old_books);
    }

    fn step(&mut self, backend: &mut dyn Backend) -> Result<(), Error> {
        Order::Step.give(&self.fabric);
        self.run.step(backend)
    }

    fn is_done(&self) -> bool {
        self.run.is_done()
    }

    fn is_iterating(&self) -> bool {
        self.run.is_iterating()
    }

    fn progress(&self) -> f64 {
        self.run.progress()
    }

    fn phase(&self) -> &'static str {
        self.run.phase()
    }

    fn cost(&self) -> &Cost {
        self.run.cost()
    }

    fn cursor(&self) -> Vec<u8> {
        self.run.cursor()
    }

    fn parts(&self) -> Vec<PartId> {
        self.run.parts()
    }

    fn part(&self, id: &PartId) -> Arc<Column> {
        self.run.part(id)
    }

    fn vectors(&self, id: &PartId) -> usize {
        self.run.vectors(id)
    }

    fn finish(self: Box<Self>) -> Output {
        Order::Finish.give(&self.fabric);
        self.run.finish()
    }
}
