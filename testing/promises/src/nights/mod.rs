//! Long histories: many nights by the clock, with each firm's own accounts.
//!
//! Servers and firms are processes of `gridlock`, driven by their command line and read by
//! their JSON. Their wall clocks jump from morning to cutoff to morning, so only the runs take time.
//! [`play`] writes a [`history`], and [`check`] judges it knowing nothing else.

mod check;
mod clock;
mod cooperative;
mod faults;
mod firm;
pub mod history;
mod trade;

use std::path::Path;
use std::{fs, thread};

use fastrand::Rng;
use gridlock_protocol::{SERVERS, ServerId};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use serde_json::from_value;

pub use self::check::check;
use self::cooperative::{CUTOFF_HOUR, Cooperative};
use self::faults::Episode;
pub use self::faults::Fault;
use self::firm::{Firm, Habit};
use self::history::What;
use self::trade::Trade;
use crate::check::Verdict;

/// How long before the cutoff firms do their day's work.
const MORNING: SignedDuration = SignedDuration::from_hours(9);
/// How long before the cutoff the servers are asked for their calendar.
const LAST_LOOK: SignedDuration = SignedDuration::from_mins(20);

/// What to play.
#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// Fixes the trade, the firms' habits and the faults, but not how processes interleave.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many cutoffs pass.
    #[arg(long, default_value_t = 60)]
    pub nights: u32,
    /// How many firms there are.
    #[arg(long, default_value_t = 9, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(4..))]
    pub firms: usize,
    /// The charter's `book_expiry_runs`.
    #[arg(long, default_value_t = 3)]
    pub expiry_runs: u32,
    /// The charter's `statement_retention_runs`.
    #[arg(long, default_value_t = 4)]
    pub retention_runs: u32,
    /// The first nights' faults, after which there are none. By default the seed draws them.
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Fault>,
    /// Two firms in three let their books stand for only a day or two, and all give notices of setoff.
    #[arg(long)]
    pub extras: bool,
    /// The longest wait for a run or for a server.
    #[arg(long, default_value_t = 300)]
    pub patience_s: u64,
}

/// Plays a history in `dir`, where it leaves `history.jsonl` and the servers' logs, and checks it.
pub fn play(gridlock: &Path, dir: &Path, plan: &Plan) -> anyhow::Result<Verdict> {
    let cooperative = Cooperative::found(gridlock, dir, plan)?;
    let first_day = Timestamp::now().to_zoned(TimeZone::UTC).date().tomorrow()?.tomorrow()?;
    let first_cutoff = first_day.at(CUTOFF_HOUR, 0, 0, 0).to_zoned(TimeZone::UTC)?.timestamp();
    cooperative.clock.advance_to(first_cutoff - MORNING - SignedDuration::from_hours(1))?;
    cooperative.record(What::Founded {
        first_cutoff,
        expiry_runs: plan.expiry_runs,
        retention_runs: plan.retention_runs,
    });
    let firms = enrol(&cooperative, plan)?;
    let mut world = World {
        cooperative: &cooperative,
        plan,
        first_cutoff,
        firms,
        trade: Trade::new(plan),
        rng: Rng::with_seed(!plan.seed),
    };
    if let Err(error) = world.play() {
        cooperative.record(What::Failed(format!("the history ends here: {error:#}")));
    }
    check(&history::read(&cooperative.dir.join("history.jsonl"))?)
}

fn enrol(cooperative: &Cooperative, plan: &Plan) -> anyhow::Result<Vec<Firm>> {
    ServerId::ALL.into_iter().try_for_each(|server| cooperative.start(server))?;
    let joined = (0..plan.firms).map(|index| Firm::join(cooperative, index, plan.extras));
    let (firms, rows): (Vec<_>, String) = joined.collect::<anyhow::Result<_>>()?;
    fs::write(cooperative.dir.join("firms.csv"), format!("id,key\n{rows}"))?;
    cooperative.until_serving(SERVERS)?;
    cooperative.decide("enrol --firms firms.csv")?;
    cooperative.until(SERVERS, "know the first cutoff", |status| !status["next_cutoff"].is_null())?;
    Ok(firms)
}

struct World<'a> {
    cooperative: &'a Cooperative,
    plan: &'a Plan,
    first_cutoff: Timestamp,
    firms: Vec<Firm>,
    trade: Trade,
    rng: Rng,
}

impl World<'_> {
    fn play(&mut self) -> anyhow::Result<()> {
        let (cooperative, nights) = (self.cooperative, self.plan.nights);
        let mut faults = self.plan.faults.clone();
        if faults.is_empty() {
            faults = Fault::draw(&mut self.rng, nights);
        }
        faults.resize(nights as usize, Fault::None);
        let has_backups = faults.contains(&Fault::Restored);
        for (run, fault) in (1..).zip(faults) {
            let cutoff = history::cutoff(self.first_cutoff, run);
            cooperative.clock.advance_to(cutoff - MORNING)?;
            let episode = Episode::new(cooperative, fault, &mut self.rng);
            let mut habits = self.trade.habits(self.plan, run);
            if has_backups {
                // A folder may have the only copy of a statement.
                habits.iter_mut().filter(|it| **it == Habit::Recovers).for_each(|it| *it = Habit::Careful);
            }
            episode.in_the_morning();
            if fault == Fault::Restored {
                self.restore(&episode, run)?;
            }
            thread::scope(|scope| {
                let is_due = has_backups && run > 1 && fault != Fault::Restored;
                let backup = is_due
                    .then(|| scope.spawn(|| cooperative.back_up(ServerId::ALL[run as usize % SERVERS])));
                self.morning(&habits, run - 1);
                backup.map_or(Ok(()), |backup| backup.join().expect("a backup's thread panicked"))
            })?;
            episode.in_the_afternoon()?;
            cooperative.clock.advance_to(cutoff - LAST_LOOK)?;
            self.look_at_calendar(cutoff)?;
            episode.before_the_cutoff()?;
            self.evening(&habits, &episode, run)?;
            self.observe(run);
            episode.start_all()?;
            cooperative.until_serving(SERVERS)?;
        }
        // Everybody comes back.
        let cutoff = history::cutoff(self.first_cutoff, nights + 1);
        cooperative.clock.advance_to(cutoff - MORNING)?;
        at_once(cooperative, &mut self.firms, |_, firm| {
            firm.catch_up(cooperative, Habit::Careful, nights)?;
            firm.verify(cooperative)
        });
        self.look_at_calendar(cutoff)
    }

    fn morning(&mut self, habits: &[Habit], published: u32) {
        let Self { cooperative, firms, trade, .. } = self;
        at_once(cooperative, firms, |index, firm| firm.catch_up(cooperative, habits[index], published));
        trade.do_business(cooperative, firms, habits);
        at_once(cooperative, firms, |index, firm| firm.send(cooperative, habits[index], published));
    }

    /// Every firm's program has fetched the last run, as `watch` does, and keeps trying until it has sent its book again.
    fn restore(&mut self, episode: &Episode, night: u32) -> anyhow::Result<()> {
        let Self { cooperative, firms, .. } = self;
        at_once(cooperative, firms, |_, firm| firm.look(cooperative).map(drop));
        let charter = firms[0].charter(cooperative);
        thread::scope(|scope| {
            let operators = scope.spawn(|| cooperative.restore(episode.victims, night, &charter));
            at_once(cooperative, firms, |_, firm| firm.send_again(cooperative, || operators.is_finished()));
            operators.join().expect("the operators' thread panicked")
        })
    }

    /// Records each server's calendar, and fails if there is no point in waiting for the cutoff.
    fn look_at_calendar(&self, cutoff: Timestamp) -> anyhow::Result<()> {
        let mut is_expected = false;
        for (server, mut status) in self.cooperative.until_serving(5)? {
            let open_run = self.cooperative.night_of(&status["open_run"])?;
            let next_cutoff: Option<Timestamp> = from_value(status["next_cutoff"]["at"].take())?;
            is_expected |= next_cutoff.is_some_and(|next| next <= cutoff);
            self.cooperative.record(What::Calendar { server: server.get(), open_run, next_cutoff });
        }
        anyhow::ensure!(is_expected, "no server expects the cutoff of {cutoff}");
        Ok(())
    }

    /// The cutoff passes. Three firms then make a new circle and send it, while the close and the run go on.
    fn evening(&mut self, habits: &[Habit], episode: &Episode, run: u32) -> anyhow::Result<()> {
        let Self { cooperative, firms, trade, rng, first_cutoff, .. } = self;
        let evening = history::cutoff(*first_cutoff, run) + SignedDuration::from_secs(episode.evening_s());
        let mut late: Vec<_> = (0..firms.len()).filter(|&firm| habits[firm] != Habit::Away).collect();
        rng.shuffle(&mut late);
        late.truncate(3);
        cooperative.clock.advance_to(evening)?;
        if late.len() > 1 {
            trade.issue_circle(cooperative, firms, &late);
        }
        thread::scope(|scope| {
            scope.spawn(|| {
                at_once(cooperative, firms, |index, firm| {
                    firm.send(
                        cooperative,
                        if late.contains(&index) { Habit::Behind } else { Habit::Away },
                        run - 1,
                    )
                })
            });
            episode.after_the_cutoff(run)
        })?;
        cooperative.until(5, &format!("have published run {run}"), |status| {
            status["published"].as_u64() >= Some(cooperative.number_of(run))
        })?;
        Ok(())
    }

    fn observe(&mut self, run: u32) {
        let Self { cooperative, firms, trade, .. } = self;
        let statements = at_once(cooperative, firms, |_, firm| firm.observe(cooperative, run));
        for (firm, lines) in statements.iter().enumerate() {
            trade.note_setoffs(firm, lines);
        }
        cooperative.record(What::Published { run });
    }
}

/// Has all firms do something at the same time, and records each failure.
fn at_once<T: Default + Send>(
    cooperative: &Cooperative,
    firms: &mut [Firm],
    task: impl Fn(usize, &mut Firm) -> anyhow::Result<T> + Sync,
) -> Vec<T> {
    let attempt = |index, firm: &mut Firm| {
        task(index, firm).unwrap_or_else(|error| {
            cooperative.record(What::Failed(format!("{error:#}")));
            T::default()
        })
    };
    thread::scope(|scope| {
        let attempt = &attempt;
        let spawn = |(index, firm)| scope.spawn(move || attempt(index, firm));
        let threads: Vec<_> = firms.iter_mut().enumerate().map(spawn).collect();
        threads.into_iter().map(|thread| thread.join().expect("a firm's thread panicked")).collect()
    })
}
