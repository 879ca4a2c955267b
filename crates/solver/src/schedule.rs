//! How long each stage runs. It depends on the books' public shapes and on nothing else.

use crate::clustering::ClusterSchedule;
use crate::stints::{PERIOD, Stint, long, short, standard};

/// The sizes at which the solver cuts its work into steps differently. No result depends on them, so a
/// test lowers them to send a small economy the way of a large one.
#[derive(Clone, Copy)]
pub struct StepLimits {
    /// A step of PDHG has about this many iterations times accounts, which takes a few seconds.
    pub step_work: usize,
    /// The most passes in one step of a flood.
    pub flood_passes: usize,
}

impl StepLimits {
    /// What every run uses.
    pub const USUAL: Self = Self { step_work: 44_000_000, flood_passes: 48 };
}

/// The most that a loss of one cent a cent adds to an arc's length.
pub const MAX_WEIGHT: usize = 8;
/// The weights of the first sweeps.
const WEIGHTS: [usize; 4] = [8, 4, 2, 2];
/// These sweeps spill, one in each direction. By then only lumps are left, and there is time to move their pieces on.
const SPILLS: [usize; 2] = [4, 5];

/// One move of the imbalance along one forest.
#[derive(Clone)]
pub struct Sweep {
    /// Whether both kinds of imbalance move, towards each cell's root.
    pub two_way: bool,
    /// What a loss of one cent a cent adds to an arc's length: zero, or a power of two up to `MAX_WEIGHT`.
    pub weight: usize,
    /// The passes of its flood.
    pub passes: usize,
    /// How many of them come before the sinks join in.
    pub head_start: usize,
    /// For each bit that an arc lacks, the flood waits so many passes before it uses it.
    pub wait: usize,
    /// How often it adds up the subtrees.
    pub looks: usize,
    /// Whether what its forest could not carry then leaves by other arcs.
    pub spills: bool,
}

impl Sweep {
    /// So many sweeps, of which the first heed the prices with these weights, and the first `two_way` are that.
    /// The last two have longer floods, for the few cents that are far from any sink.
    pub fn series(count: usize, weights: &[usize], two_way: usize, firms: usize) -> Vec<Self> {
        let wait = match firms {
            0..=16 => 2,
            17..=128 => 3,
            _ => 6,
        };
        let sweep = |number: usize| Self {
            two_way: number < two_way,
            weight: weights.get(number).copied().unwrap_or(0),
            passes: if number + 2 < count { 6 * wait + 4 } else { 12 * wait + 8 },
            head_start: if number < two_way { 4 * wait } else { 0 },
            wait,
            looks: if number < two_way { 3 } else { 2 },
            spills: false,
        };
        (0..count).map(sweep).collect()
    }
}

/// The counts for one solve.
#[derive(Clone)]
pub struct SolveSchedule {
    /// Passes of bound tightening.
    pub tightenings: usize,
    /// In a large cell, accounts are clipped at this many bits above the typical one.
    pub clip_bits: usize,
    /// The scales of PDHG, from coarse to fine.
    pub stints: Vec<Stint>,
    /// By how many bits a cell's scale may stay above that of the stint, while it is far from balanced.
    pub most_delay_bits: usize,
    /// They move surpluses and shortfalls in turn.
    pub sweeps: Vec<Sweep>,
    /// The stint at whose start the search for the next solve's cells begins. By default it waits for the end.
    pub clusters_in_stint: Option<usize>,
    /// Where steps end.
    pub sizes: StepLimits,
}

impl SolveSchedule {
    /// PDHG, between these tightenings and sweeps.
    pub fn new(tightenings: usize, stints: Vec<Stint>, sweeps: Vec<Sweep>) -> Self {
        Self {
            tightenings,
            clip_bits: 14,
            stints,
            most_delay_bits: 10,
            sweeps,
            clusters_in_stint: None,
            sizes: StepLimits::USUAL,
        }
    }

    /// The same for a solve in cells, whose main cell may hold colluders: its [`SPILLS`] do so.
    fn with_spills(mut self) -> Self {
        self.sweeps
            .iter_mut()
            .enumerate()
            .for_each(|(number, sweep)| sweep.spills = SPILLS.contains(&number));
        self
    }

    /// The same for a tenth fewer gates an iteration. A short PDHG would lose value by it.
    pub fn measuring_once_a_period(mut self) -> Self {
        self.stints.iter_mut().for_each(|stint| stint.measures_every = PERIOD);
        self
    }

    /// PDHG's iterations, in all stints.
    pub fn iterations(&self) -> usize {
        self.stints.last().map_or(0, |stint| stint.iterations.end)
    }

    pub(crate) fn stint_of(&self, iteration: usize) -> Option<&Stint> {
        self.stints.iter().find(|stint| stint.iterations.contains(&iteration))
    }
}

/// All that a schedule depends on.
#[derive(Clone, Copy)]
pub struct Census {
    /// The number of firms.
    pub firms: usize,
    /// The number of books with at most [`Self::SMALL_BOOK_SLOTS`].
    pub small_books: usize,
    /// The most accounts that all books can have, each counted once.
    pub accounts: usize,
}

impl Census {
    /// Payables and receivables together, padding included.
    pub const SMALL_BOOK_SLOTS: usize = 16;

    /// Whether most firms have only a few invoices. Paths are then long and narrow, and take longer to settle.
    fn is_thin(self) -> bool {
        2 * self.small_books > self.firms
    }
}

/// The counts for one run. `journal/the-schedule.md` says how they were found.
pub struct Schedule {
    /// The solves of the fixed schedule. The first is on the whole economy, and the others are in cells.
    pub solves: Vec<SolveSchedule>,
    /// How the cells are found, for each solve after the first. Further solves repeat the last.
    pub clusterings: Vec<ClusterSchedule>,
    /// Before these sweeps of the first, the solver offers to tell whether the night is settled already.
    pub checks: Vec<usize>,
    /// Each further solve in cells.
    pub further: SolveSchedule,
    /// How many of those there are, unless the run stops sooner.
    pub further_solves: u32,
    /// Iterations of the search for the prices that give the auditor's bound.
    pub bound_iterations: usize,
    /// Passes that mend the levels of a certificate.
    pub certificate_passes: usize,
    /// The phases of each refinement, which only a run that goes on until it is optimal has.
    pub refinement_phases: usize,
    /// The rounds of pushes in each of those.
    pub refinement_rounds: usize,
}

/// The first solve sees nearly all of a real economy's largest debts. If colluders abuse that to coarsen its
/// scale, the solves in cells make up for it, or the two finer stints of [`long`] where there are none.
const FIRST_CLIP_BITS: usize = 20;
/// With more, the main cell of 400,000 firms may not balance after a short PDHG.
const LEAN_CLIP_BITS: usize = 11;
/// Up to so many firms, a run takes minutes at most, and every solve is a long one.
const SMALL: usize = 8192;
/// Up to so many firms, gates take less time than layers, and the first solve is a long one. It goes by firms since
/// a few colluders can add any number of accounts.
const MEDIUM: usize = 75_000;
/// Beyond so many accounts, it is shortened. Firms then have many partners, and PDHG converges sooner.
const MANY_ACCOUNTS: usize = 10_000_000;

/// A run that may stop early has this many times the sweeps on the whole economy.
const SPARE_SWEEPS_FACTOR: usize = 2;
/// It checks first after so many sweeps, which balance an ordinary night…
const FIRST_CHECK: usize = 6;
/// …and then at this interval.
const CHECK_INTERVAL: usize = 4;

impl Schedule {
    /// The schedule of a run that opens nothing.
    pub fn fixed(census: Census) -> Self {
        let firms = census.firms;
        let cut = ClusterSchedule::for_firms(firms);
        let (solves, clusterings) = match firms {
            0..=8 => (vec![first_solve(firms, 4, long(3), 6)], vec![cut]),
            9..=16 => (vec![first_solve(firms, 4, long(11), 6)], vec![cut]),
            17..=63 => (vec![first_solve(firms, 8, long(11), 10)], vec![cut]),
            64..=SMALL => {
                let first = first_solve(firms, 16, long(11), 14);
                (series(first, 5, solve(firms, 4, standard(7), 10).with_spills()), vec![cut])
            }
            _ if census.is_thin() || firms <= MEDIUM => {
                let mut first = first_solve(firms, 24, long(11), if census.is_thin() { 22 } else { 14 });
                for sweep in &mut first.sweeps[WEIGHTS.len()..] {
                    (sweep.passes, sweep.looks) = (80, 3);
                }
                (series(first, 5, in_cells(4, short(6), 12, 44, 6).with_spills()), vec![cut])
            }
            // Here every gate counts. The last solve only wins back the borders, in cells that are very small.
            _ => {
                let mut solves =
                    series(lean_first_solve(census), 3, in_cells(1, short(4), 13, 36, 5).with_spills());
                solves[1].clip_bits = LEAN_CLIP_BITS;
                solves[2] = in_cells(0, short(2), 6, 20, 3);
                let first_cut = ClusterSchedule { passes: 16, rounds: 1, ..cut };
                (solves, vec![first_cut, ClusterSchedule { levels: 4, retention: 25, passes: 0, rounds: 0 }])
            }
        };
        Self {
            solves,
            clusterings,
            checks: Vec::new(),
            further: solve(firms, 4, standard(7), 12).with_spills(),
            further_solves: 0,
            bound_iterations: match firms {
                0..=8192 => firms.min(240),
                8193..=65_536 => 160,
                _ => 48,
            },
            certificate_passes: (2 * firms).min(253),
            refinement_phases: 8,
            refinement_rounds: (firms / 2).clamp(4, 12),
        }
    }

    /// The schedule of a run that stops once it is settled. An easy night is to be cheap and a hard one may
    /// take long, so the first solve has spare sweeps, and the others are longer than on the fixed schedule.
    pub fn until_balanced(census: Census, further_solves: u32) -> Self {
        let mut schedule = Self::fixed(census);
        if census.firms > SMALL {
            schedule.clusterings = vec![ClusterSchedule::for_firms(census.firms)];
            schedule.solves[1..].fill(schedule.further.clone());
            if !census.is_thin() {
                schedule.solves[0] = lean_first_solve(census);
            }
        }
        let sweeps = &mut schedule.solves[0].sweeps;
        let last = sweeps.last().expect("a solve has sweeps").clone();
        sweeps.resize(SPARE_SWEEPS_FACTOR * sweeps.len(), last);
        schedule.checks = (FIRST_CHECK..sweeps.len()).step_by(CHECK_INTERVAL).collect();
        schedule.further_solves = further_solves;
        // The next solve may never be needed.
        schedule.solves.iter_mut().for_each(|solve| solve.clusters_in_stint = None);
        schedule
    }

    /// How often a run may ask whether it is settled: at each check, and between two solves.
    pub fn most_verdicts(&self) -> u32 {
        (self.most_solves() - 1).saturating_add(self.checks.len() as u32)
    }

    pub(crate) fn most_solves(&self) -> u32 {
        self.further_solves.saturating_add(self.solves.len() as u32)
    }

    /// The iteration of a solve beside which the search for the next one's cells begins.
    pub(crate) fn clusters_from(&self, number: u32) -> Option<usize> {
        let solve = self.solve(number);
        solve.clusters_in_stint.map(|stint| solve.stints[stint].iterations.start)
    }

    /// The counts for the cells of a solve, by its number.
    pub fn clustering(&self, number: u32) -> &ClusterSchedule {
        &self.clusterings[(number as usize).min(self.clusterings.len()) - 1]
    }

    /// The counts for a solve, by its number.
    pub fn solve(&self, number: u32) -> &SolveSchedule {
        self.solves.get(number as usize).unwrap_or(&self.further)
    }
}

fn solve(firms: usize, tightenings: usize, stints: Vec<Stint>, sweeps: usize) -> SolveSchedule {
    SolveSchedule::new(tightenings, stints, Sweep::series(sweeps, &WEIGHTS, 2, firms))
}

fn first_solve(firms: usize, tightenings: usize, stints: Vec<Stint>, sweeps: usize) -> SolveSchedule {
    SolveSchedule { clip_bits: FIRST_CLIP_BITS, ..solve(firms, tightenings, stints, sweeps) }
}

fn lean_first_solve(census: Census) -> SolveSchedule {
    let is_dense = census.accounts > MANY_ACCOUNTS.max(24 * census.firms);
    let first = first_solve(census.firms, 4, standard(if is_dense { 5 } else { 7 }), 10);
    // It has no stint to spare. The solves in cells wait instead.
    SolveSchedule { most_delay_bits: 0, ..first }.measuring_once_a_period()
}

/// A short PDHG leaves more imbalance, so the sweeps look more often and care less for prices.
fn in_cells(
    tightenings: usize,
    stints: Vec<Stint>,
    sweeps: usize,
    passes: usize,
    wait: usize,
) -> SolveSchedule {
    let sweep = |number: usize| {
        let (weight, head_start) = if number == 0 { (4, 4 * wait) } else { (0, 0) };
        Sweep { two_way: number == 0, weight, passes, head_start, wait, looks: 3, spills: false }
    };
    SolveSchedule::new(tightenings, stints, (0..sweeps).map(sweep).collect())
}

/// The first solve and two in cells. Each cut is sought beside the solve before it, the first from this stint on.
fn series(first: SolveSchedule, stint: usize, later: SolveSchedule) -> Vec<SolveSchedule> {
    vec![
        SolveSchedule { clusters_in_stint: Some(stint), ..first }.measuring_once_a_period(),
        SolveSchedule { clusters_in_stint: Some(0), ..later.clone() },
        later,
    ]
}
