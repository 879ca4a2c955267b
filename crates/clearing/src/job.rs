//! The public description of a run. The circuit is a function of this and of nothing else.

use gridlock_book::{Day, FirmTag, Shape};
use gridlock_circuit::Coins;
use gridlock_solver::{Census, Schedule};
use serde::{Deserialize, Serialize};

/// One run's public shape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// The firms with a book in this run, in strictly ascending order of tag. There may be none.
    pub firms: Vec<Participant>,
    /// When the solver stops.
    pub mode: Mode,
    /// Whether to work out an upper bound on the optimum even on the fixed schedule.
    pub audited: bool,
    /// The solver's coins. No firm may know them before its book is fixed.
    pub coins: Coins,
    /// What the join makes of the slots' options.
    pub matching: Matching,
}

/// What a run's date and charter add to the join. By default no invoice has dropped out, and no reason is given.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Matching {
    /// The run's date. A slot with an earlier [last day](gridlock_book::Options::last_day) matches nothing.
    pub day: Day,
    /// Whether firms are [told](gridlock_book::Told) of each other's slots, where those consent.
    pub gives_reasons: bool,
    /// Whether the auditor is not told the [`Turnout`].
    pub withholds_turnout: bool,
}

impl Job {
    /// The number of slots in all books.
    pub fn slots(&self) -> usize {
        self.firms.iter().map(|firm| firm.shape.slots()).sum()
    }

    /// That of the book which a firm had in a run that it has missed.
    pub fn shape_in(&self, run: Missed) -> Shape {
        self.firms[run.firm].missed()[run.turn]
    }

    /// The length of that book and its statement.
    pub fn bytes_of(&self, run: Missed) -> usize {
        self.shape_in(run).book_bytes() + self.shape_in(run).statement_bytes()
    }

    pub(crate) fn input_bytes(&self) -> usize {
        self.firms.iter().map(Participant::input_bytes).sum()
    }

    pub(crate) fn schedule(&self) -> Schedule {
        self.mode.schedule(self.outline().census())
    }

    pub(crate) fn is_valid(&self) -> bool {
        self.firms.is_sorted_by(|a, b| a.tag < b.tag)
            && self
                .firms
                .iter()
                .all(|firm| firm.shape.is_valid() && firm.missed().iter().all(Shape::is_valid))
            && self.input_bytes() / 8 < u32::MAX as usize
    }
}

/// When the solver stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// After a schedule that depends on the shape alone.
    Fixed,
    /// After each stage of a longer schedule, one bit is opened: is the night settled?
    UntilBalanced {
        /// Stop after this many solves beyond those of the fixed schedule, with the best valid result.
        max_blocks: u32,
    },
    /// It begins as [`Mode::Fixed`]. Then, and after each refinement, one bit is opened: is the result certified optimal?
    UntilOptimal {
        /// Stop after this many refinements, with the best valid result.
        max_blocks: u32,
    },
}

impl Mode {
    /// [`Mode::UntilOptimal`] with a cap that only a very long chain reaches, for testing the solver. A
    /// cooperative's cap is in its charter.
    pub const UNTIL_OPTIMAL: Self = Self::UntilOptimal { max_blocks: 200 };

    pub(crate) fn schedule(self, census: Census) -> Schedule {
        match self {
            Self::Fixed | Self::UntilOptimal { .. } => Schedule::fixed(census),
            Self::UntilBalanced { max_blocks } => Schedule::until_balanced(census, max_blocks),
        }
    }
}

/// A firm in a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participant {
    /// The book's owner, as the servers authenticated it.
    pub tag: FirmTag,
    /// The book's shape.
    pub shape: Shape,
    /// What earlier runs did that the book's amounts do not show.
    pub history: History,
    /// Whether none of its invoices may match. Its book is still brought up to date, and it gets a statement, so
    /// that its next run starts from the right amounts.
    pub is_suspended: bool,
}

/// The setoffs that must be taken from a book's amounts before it is cleared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum History {
    /// The book has not been in a run. Its input is the book, and then for each published run that
    /// it does not account for, the book that the firm had in that run and that run's statement.
    New {
        /// The shapes of those earlier books, oldest first. Usually there are none.
        missed: Vec<Shape>,
    },
    /// The book was in the last published run. Its input is the book and then that run's statement.
    Standing,
    /// As `New`, but its input is the book alone. The run [asks](crate::Run::wanted) for the earlier books and their
    /// statements a batch at a time, so that any number of them fit in memory.
    FarBehind {
        /// The shapes of those earlier books, oldest first.
        missed: Vec<Shape>,
    },
}

/// A run that a book has missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Missed {
    /// Its place among those that the book has missed.
    pub turn: usize,
    /// The book's place in [`Job::firms`].
    pub firm: usize,
}

impl Participant {
    /// A firm whose book is new, and has missed no run.
    pub fn up_to_date(tag: FirmTag, shape: Shape) -> Self {
        Self { tag, shape, history: History::New { missed: Vec::new() }, is_suspended: false }
    }

    /// The shapes of its books in the runs that it has missed.
    pub fn missed(&self) -> &[Shape] {
        match &self.history {
            History::New { missed } | History::FarBehind { missed } => missed,
            History::Standing => &[],
        }
    }

    /// Whether those books are left out of the input.
    pub fn is_far_behind(&self) -> bool {
        matches!(self.history, History::FarBehind { .. })
    }

    /// The length of this firm's part of the run's input. See [`History`] for what it holds.
    pub fn input_bytes(&self) -> usize {
        self.shape.book_bytes()
            + match &self.history {
                History::New { missed } => {
                    missed.iter().map(|old| old.book_bytes() + old.statement_bytes()).sum()
                }
                History::Standing => self.shape.statement_bytes(),
                History::FarBehind { .. } => 0,
            }
    }
}

/// What a run tells the auditor, and nobody else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    /// The sum of all setoffs.
    pub total_cents: u128,
    /// No valid result has a larger total. Where the two are equal, the run is proved optimal.
    pub upper_bound_cents: u128,
    /// Whether the solver may have given much up: the sweeps did not balance every firm, netting the pairs alone cleared
    /// more, or the total is over a hundredth below the bound. The last is asked only if the job is [audited](Job::audited).
    pub fell_back: bool,
    /// Only an audited run counts this, and none under a charter of version 1.
    pub turnout: Option<Turnout>,
}

/// What the firms offered in a run, and how much of it both sides confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turnout {
    /// The open rows of all books, debts and claims together, but for those past their last day.
    pub sent: Volume,
    /// Those that matched. An invoice counts in both its firms' books.
    pub matched: Volume,
}

/// Some rows of books.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// Their number.
    pub rows: u128,
    /// Their open amounts.
    pub cents: u128,
}

impl Audit {
    /// The length of an audit as the circuit writes it.
    pub const BYTES: usize = 104;

    /// Reads what a circuit wrote: the total and the bound, a word of flags, and the turnout if the second flag is set.
    /// Numbers are little-endian, and have 128 bits.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let number = |at: usize| Some(u128::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
        let volume = |at: usize| Some(Volume { rows: number(at)?, cents: number(at + 16)? });
        let flags = *bytes.get(32)?;
        let turnout =
            if flags & 2 == 0 { None } else { Some(Turnout { sent: volume(40)?, matched: volume(72)? }) };
        Some(Self {
            total_cents: number(0)?,
            upper_bound_cents: number(16)?,
            fell_back: flags & 1 == 1,
            turnout,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_needs_distinct_firms_in_order_and_valid_shapes_whose_words_can_be_counted() {
        let shape = |slots: u32| postcard::from_bytes(&postcard::to_stdvec(&[slots; 4]).unwrap()).unwrap();
        let is_valid = |tags: &[u64], slots, missed| {
            let history = History::New { missed: vec![shape(missed)] };
            let firm = |&tag| Participant {
                tag: FirmTag(tag),
                shape: shape(slots),
                history: history.clone(),
                is_suspended: false,
            };
            let (firms, (coins, matching)) = (tags.iter().map(firm).collect(), Default::default());
            Job { firms, mode: Mode::Fixed, audited: false, coins, matching }.is_valid()
        };
        assert_eq!([[1, 2], [1, 1], [2, 1]].map(|tags| is_valid(&tags, 1, 1)), [true, false, false]);
        assert_eq!([is_valid(&[1], 0, 1), is_valid(&[1], 1, 0)], [false; 2]);
        // Each of these firms has 2²⁷ words.
        assert_eq!(
            [31, 32].map(|firms| is_valid(&Vec::from_iter(0..firms), 1 << 23, 1 << 23)),
            [true, false]
        );
    }
}
