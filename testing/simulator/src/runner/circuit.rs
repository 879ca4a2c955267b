//! Stands in for the clearing, whose smallest instance has thousands of layers.
//!
//! Each step adds every word of a firm's input to its statement, rotated by its place and the step. So a statement
//! comes out right only if every book, earlier statement and checkpoint was unsealed rightly, and no step was left out or
//! done twice. That is linear and takes no message. A third of the steps also have a layer of gates and a shuffle.

use gridlock_circuit::{Abort, Backend, Clear, Column, Opener, Rows, Span, Tally};
use gridlock_clearing::{Audit, Cost, Error, Job, Output, PartId};
use gridlock_platform::thread;
use gridlock_runner::{Circuit, Start};

use crate::os;

const LAYERS_A_STEP: u64 = 100;

pub struct Mixer {
    job: Job,
    step: u32,
    /// It is sealed once, and later checkpoints refer to that.
    input: Column,
    statements: Column,
    cost: Cost,
}

/// The statements and the audit that a job must come to.
pub fn in_the_clear(job: &Job, input: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let mut mixer = Box::new(Mixer::new(job, Start::Input(Column::from_bytes(input))));
    while !mixer.is_done() {
        mixer.mix(&mut Clear::new(1)).unwrap();
    }
    let Output { statements, audit, .. } = mixer.finish();
    (statements.to_bytes(), audit.to_bytes())
}

impl Mixer {
    pub fn new(job: &Job, start: Start) -> Self {
        let bits = 8 * job.firms.iter().map(|firm| firm.shape.statement_bytes()).sum::<usize>();
        let (step, statements, input) = match start {
            Start::Input(input) => (0, Column::zeros(input.planes(), bits), input),
            Start::Checkpoint { cursor, parts } => {
                let part = |id| parts.iter().find(|(named, _)| *named == id).unwrap().1.clone();
                let [input, statements] = part_ids(cursor[0].into()).map(part);
                (cursor[0].into(), statements, input)
            }
        };
        Self { job: job.clone(), step, input, statements, cost: cost_of(step) }
    }

    /// From one to four, by the run's coins.
    fn steps(&self) -> u32 {
        1 + u32::from(self.job.coins.seed[0] % 4)
    }

    fn mix(&mut self, backend: &mut dyn Backend) -> Result<(), Abort> {
        self.add_the_input();
        if (u32::from(self.job.coins.seed[1]) + self.step).is_multiple_of(3) && !self.statements.is_empty() {
            self.multiply_and_shuffle(&mut Opener::new(backend)?)?;
        }
        self.step += 1;
        self.cost = cost_of(self.step);
        Ok(())
    }

    /// The sum of the shuffled words goes into the first, since their order is not to be known.
    fn multiply_and_shuffle(&mut self, machine: &mut Opener<'_>) -> Result<(), Abort> {
        let span = Span::even(machine.lanes(), self.statements.plane_words());
        let mut bits = Rows::new(self.statements.clone(), 1).pick(&span, 64, |word| word);
        bits[0] = &bits[0] ^ (&bits[1] & &bits[2]);
        self.statements = machine.pack(&bits)?.column().clone();
        let shuffled = machine.shuffle(bits[..4].into())?;
        for plane in 0..self.statements.planes() {
            self.statements.plane_mut(plane)[0] ^=
                shuffled.column().plane(plane).iter().fold(0, |sum, word| sum ^ word);
        }
        Ok(())
    }

    fn add_the_input(&mut self) {
        for plane in 0..self.input.planes() {
            let (mut input, mut statements) = (self.input.plane(plane), self.statements.plane_mut(plane));
            for firm in &self.job.firms {
                let words = input.split_off(..firm.input_bytes() / 8).unwrap();
                let statement = statements.split_off_mut(..firm.shape.statement_bytes() / 8).unwrap();
                statement.rotate_left(1);
                for (place, word) in words.iter().enumerate() {
                    statement[place % statement.len()] ^= word.rotate_left(place as u32 + self.step);
                }
            }
        }
    }
}

fn part_ids(step: u32) -> [PartId; 2] {
    [PartId { name: "input".into(), step: 0 }, PartId { name: "statements".into(), step }]
}

fn cost_of(steps: u32) -> Cost {
    let tally = Tally { layers: LAYERS_A_STEP * u64::from(steps), ..Tally::default() };
    Cost { phases: vec![("mixing".into(), tally)] }
}

impl Circuit for Mixer {
    fn step(&mut self, backend: &mut dyn Backend) -> Result<(), Error> {
        thread::sleep(os::millis(10..300));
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

    fn part(&self, id: &PartId) -> Column {
        if id.step == 0 { self.input.clone() } else { self.statements.clone() }
    }

    fn finish(self: Box<Self>) -> Output {
        let audit = self.statements.window(0, 8 * Audit::BYTES);
        Output { statements: self.statements, audit, blocks: 0, certified: None }
    }
}
