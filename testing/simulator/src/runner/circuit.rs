//! Stands in for the clearing, whose smallest instance has thousands of layers.
//!
//! Each step adds every word of a firm's input to its statement, rotated by its place and the step. So a statement
//! comes out right only if every book, earlier statement and checkpoint was unsealed rightly, and no step was left out or
//! done twice. That is linear and takes no message. A third of the steps also have a layer of gates and a shuffle.
//!
//! Between steps each shard holds its own rows, as in the clearing. Within one, the first collects them to do the adding.

use gridlock_circuit::{Abort, Backend, Clear, Column, Fabric, Opener, Rows, Span, Tally};
use gridlock_clearing::{Audit, Cost, Error, Job, Missed, Output, PartId};
use gridlock_platform::thread;
use gridlock_runner::{Circuit, Start};

use crate::os;

const LAYERS_A_STEP: u64 = 100;
/// A night of so many slots lasts minutes: it has many steps, and each has two layers and shuffles.
pub const SLOTS_OF_A_LONG_NIGHT: usize = 1024;

pub struct Mixer {
    fabric: Fabric,
    job: Job,
    step: u32,
    /// It is sealed once, and later checkpoints refer to that.
    input: Rows,
    /// The books and statements that are not in the input. The first step adds them.
    supplied: Option<Column>,
    statements: Rows,
    cost: Cost,
}

/// The statements and the audit that a job must come to.
pub fn in_the_clear(job: &Job, input: &[u8], old_books: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let start = Start::Input(Column::from_bytes(input));
    let mut mixer = Box::new(Mixer::new(&Fabric::default(), job, start).unwrap());
    mixer.supply(Column::from_bytes(old_books));
    while !mixer.is_done() {
        mixer.mix(&mut Clear::new(1)).unwrap();
    }
    let Output { statements, audit, .. } = mixer.finish();
    (statements.to_bytes(), audit.to_bytes())
}

impl Mixer {
    pub fn new(fabric: &Fabric, job: &Job, start: Start) -> Result<Self, Abort> {
        let (step, statements, input) = match start {
            Start::Input(input) => (0, Column::zeros(input.planes(), 64 * statement_words(job)), input),
            Start::Checkpoint { cursor, parts } => {
                let part = |id| parts.iter().find(|(named, _)| *named == id).unwrap().1.clone();
                let [input, statements] = part_ids(cursor[0].into()).map(part);
                (cursor[0].into(), statements, input)
            }
        };
        let input = Rows::deal(fabric, input, 1)?;
        let statements = Rows::deal(fabric, statements, 1)?;
        Ok(Self {
            fabric: fabric.clone(),
            job: job.clone(),
            step,
            input,
            supplied: None,
            statements,
            cost: cost_of(step),
        })
    }

    fn is_long(&self) -> bool {
        self.job.slots() >= SLOTS_OF_A_LONG_NIGHT
    }

    /// Otherwise from one to four, by the run's coins.
    fn steps(&self) -> u32 {
        if self.is_long() { 200 } else { 1 + u32::from(self.job.coins.seed[0] % 4) }
    }

    fn mix(&mut self, backend: &mut dyn Backend) -> Result<(), Abort> {
        let mut statements = self.statements.collect();
        self.add_the_input(&mut statements);
        if let Some(old_books) = self.supplied.take() {
            (0..old_books.planes()).for_each(|it| self.add(old_books.plane(it), statements.plane_mut(it)));
        }
        self.statements = Rows::deal(&self.fabric, statements, 1)?;
        let has_gates = (u32::from(self.job.coins.seed[1]) + self.step).is_multiple_of(3)
            && statement_words(&self.job) > 0;
        for _ in 0..if self.is_long() { 2 } else { has_gates.into() } {
            self.multiply_and_shuffle(&mut Opener::new(backend)?)?;
        }
        self.step += 1;
        self.cost = cost_of(self.step);
        Ok(())
    }

    /// The sum of the shuffled words goes into the first, since their order is not to be known.
    fn multiply_and_shuffle(&mut self, machine: &mut Opener<'_>) -> Result<(), Abort> {
        let span = Span::even(machine.lanes(), statement_words(&self.job));
        let mut bits = self.statements.pick(&span, 64, |word| word);
        bits[0] = &bits[0] ^ (&bits[1] & &bits[2]);
        let mut statements = machine.pack(&bits)?.collect();
        let shuffled = machine.shuffle(bits[..4].into())?.collect();
        for plane in (0..statements.planes()).filter(|_| self.fabric.shard() == 0) {
            statements.plane_mut(plane)[0] ^= shuffled.plane(plane).iter().fold(0, |sum, word| sum ^ word);
        }
        self.statements = Rows::deal(&self.fabric, statements, 1)?;
        Ok(())
    }

    fn add_the_input(&self, statements: &mut Column) {
        let input = self.input.collect();
        for plane in (0..input.planes()).filter(|_| self.fabric.shard() == 0) {
            let (mut input, mut statements) = (input.plane(plane), statements.plane_mut(plane));
            for firm in &self.job.firms {
                let words = input.split_off(..firm.input_bytes() / 8).unwrap();
                let statement = statements.split_off_mut(..firm.shape.statement_bytes() / 8).unwrap();
                statement.rotate_left(1);
                self.add(words, statement);
            }
        }
    }

    fn add(&self, words: &[u64], sums: &mut [u64]) {
        for (place, word) in words.iter().enumerate() {
            sums[place % sums.len()] ^= word.rotate_left(place as u32 + self.step);
        }
    }
}

fn statement_words(job: &Job) -> usize {
    job.firms.iter().map(|firm| firm.shape.statement_bytes() / 8).sum()
}

fn part_ids(step: u32) -> [PartId; 2] {
    [PartId { name: "input".into(), step: 0 }, PartId { name: "statements".into(), step }]
}

fn cost_of(steps: u32) -> Cost {
    let layers = LAYERS_A_STEP * u64::from(steps);
    let tally = Tally { layers, trips: layers, ..Tally::default() };
    Cost { phases: vec![("mixing".into(), tally)] }
}

impl Circuit for Mixer {
    fn wanted(&self) -> Vec<Missed> {
        let firms = self.job.firms.iter().enumerate().filter(|(_, it)| self.step == 0 && it.is_far_behind());
        firms.flat_map(|(firm, it)| (0..it.missed().len()).map(move |turn| Missed { turn, firm })).collect()
    }

    fn supply(&mut self, old_books: Column) {
        self.supplied = Some(old_books);
    }

    fn step(&mut self, backend: &mut dyn Backend) -> Result<(), Error> {
        // Shards take longer, so that a worker can be lost between a checkpoint and the end.
        if !self.is_long() {
            thread::sleep(os::millis(10..if self.fabric.shards() == 1 { 300 } else { 1_000 }));
        }
        Ok(self.mix(backend)?)
    }

    fn is_done(&self) -> bool {
        self.step == self.steps()
    }

    fn is_iterating(&self) -> bool {
        false
    }

    fn progress(&self) -> f64 {
        f64::from(self.step) / f64::from(self.steps())
    }

    fn phase(&self) -> &'static str {
        "mixing"
    }

    fn cost(&self) -> &Cost {
        &self.cost
    }

    fn cursor(&self) -> Vec<u8> {
        vec![self.step as u8]
    }

    fn parts(&self) -> Vec<PartId> {
        part_ids(self.step).into()
    }

    fn part(&self, id: &PartId) -> std::sync::Arc<Column> {
        if id.step == 0 { &self.input } else { &self.statements }.column().clone().into()
    }

    fn vectors(&self, _: &PartId) -> usize {
        1
    }

    fn finish(self: Box<Self>) -> Output {
        let statements = self.statements.collect();
        let audit = statements.window(0, 8 * Audit::BYTES);
        Output { statements, audit, blocks: 0, certified: None }
    }
}
