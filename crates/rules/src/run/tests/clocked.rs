//! A night by the clock: the real rules and timetable, and a model of what servers and liars do with them.

use super::*;

/// Liars choose the interval with the largest checkpoint.
const BYTES_SENT_A_BYTE_SEALED: u64 = 12;

/// The times of a night, in seconds.
#[derive(Clone, Copy, Debug)]
pub struct Setting {
    pub links: LinkSpeed,
    /// Of one interval.
    pub work: Work,
    pub trips_a_layer: f64,
    /// What work takes on average, over its nominal time. These are from the nights of `journal/committees/nominal-time.md`.
    pub pace: f64,
    pub intervals: u32,
    /// A committee's set-up, as a multiple of that work.
    pub set_up: f64,
    /// From an interval's end until a member has stored it.
    pub storing_s: f64,
    /// From casting a vote until it is in the log.
    pub log_s: f64,
    /// How far a member's processor time is from the middle one's, at most. In each interval it varies by twice that more.
    pub unevenness: f64,
}

/// Half an hour, in intervals of 3 s.
pub const NEAR: Setting = Setting {
    links: LinkSpeed { kilobytes_a_second: 300_000, round_trip_us: 2000 },
    work: Work { bytes: 300_000_000, layers: 170, processor_ms: 1270 },
    trips_a_layer: 1.5,
    pace: 1.16,
    intervals: 560,
    set_up: 1.1,
    storing_s: 0.6,
    log_s: 0.15,
    unevenness: 0.0,
};
/// An hour, in intervals of 6 s.
pub const FAR: Setting = Setting {
    links: LinkSpeed { kilobytes_a_second: 118_000, round_trip_us: 20_000 },
    work: Work { bytes: 430_000_000, layers: 150, processor_ms: 1150 },
    trips_a_layer: 1.5,
    pace: 1.0,
    intervals: 520,
    set_up: 1.0,
    storing_s: 1.2,
    log_s: 0.25,
    unevenness: 0.0,
};
/// Those two are what the rules were designed for. This is the night of `journal/committees/why-liars-halved-the-pace.md`.
pub const MEASURED: Setting = Setting {
    links: LinkSpeed { kilobytes_a_second: 350_000, round_trip_us: 2500 },
    work: Work { bytes: 486_000_000, layers: 162, processor_ms: 1440 },
    trips_a_layer: 1.5,
    pace: 1.15,
    intervals: 544,
    set_up: 1.3,
    storing_s: 1.3,
    log_s: 0.15,
    unevenness: 0.15,
};

/// 2,000 firms between cities, in 13 minutes. This and the next are from `journal/committees/no-pace-without-the-honest-five.md`.
pub const FAR_PILOT: Setting = Setting {
    links: LinkSpeed { kilobytes_a_second: 12_500, round_trip_us: 30_800 },
    work: Work { bytes: 9_500_000, layers: 100, processor_ms: 100 },
    trips_a_layer: 0.94,
    pace: 0.73,
    intervals: 297,
    set_up: 1.0,
    storing_s: 0.4,
    log_s: 0.25,
    unevenness: 0.0,
};
/// The same nearby on a busy machine, in three minutes.
pub const NEAR_PILOT: Setting = Setting {
    links: LinkSpeed { kilobytes_a_second: 125_000, round_trip_us: 3300 },
    work: Work { bytes: 27_000_000, layers: 464, processor_ms: 1500 },
    trips_a_layer: 0.94,
    pace: 0.82,
    intervals: 64,
    set_up: 0.3,
    storing_s: 0.1,
    log_s: 0.1,
    unevenness: 0.0,
};

/// What the liars do with one committee.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    /// Those of them who miss its selection.
    pub hidden: Servers,
    /// They first let so many intervals through, as slowly as they may without any waste.
    pub intervals: u32,
    pub ending: Ending,
    /// How much of the committee's time in hand they use for that.
    pub share: f64,
    /// Whether they report that it lost hours.
    pub overstates: bool,
    /// Whether they make one honest member blame another.
    pub frames: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// Each further interval is late, until the committee is replaced.
    Late,
    /// They draw out the next, hold back its checkpoint while the circuit does one more, and then complain.
    Spoilt(RunFault),
    /// They complain before any more work is done.
    AtOnce,
}

pub const STALL: Turn = Turn {
    hidden: Servers::NONE,
    intervals: 0,
    ending: Ending::Spoilt(RunFault::Overdue),
    share: 1.0,
    overstates: false,
    frames: false,
};

#[derive(Clone, Debug)]
pub struct Scene {
    pub setting: Setting,
    pub liars: Servers,
    pub dead: Servers,
    /// They begin again when these are used up.
    pub turns: Vec<Turn>,
    /// How much longer all processors take than usual.
    pub slower_processors: f64,
    /// How much longer all work takes, for no reason that a server can measure.
    pub slower_unseen: f64,
    /// With a shorter grace, any committee fails.
    pub needed_grace_s: f64,
    /// Server 7 is there for so long and then silent for so long, again and again.
    pub visits_s: Option<(f64, f64)>,
    /// The scene ends then, whether the run has or not.
    pub limit_s: f64,
    pub seed: u64,
}

/// How a night went.
#[derive(Debug)]
pub struct Played {
    pub seconds: f64,
    pub checkpoints: u32,
    pub changes: u32,
    /// In which of server 7's visits a checkpoint was saved.
    pub fruitful_visits: BTreeSet<u64>,
}

struct Play<'a> {
    scene: &'a Scene,
    log: &'a mut Log,
    timetable: Timetable,
    dice: Dice,
    now_s: f64,
    turns_taken: usize,
    /// What the last committee lost, by the word of each server.
    lost_ms: [u32; ServerId::COUNT],
    fruitful_visits: BTreeSet<u64>,
}

impl Scene {
    pub fn healthy(setting: Setting) -> Self {
        Self {
            setting,
            liars: Servers::NONE,
            dead: Servers::NONE,
            turns: vec![STALL],
            slower_processors: 1.0,
            slower_unseen: 1.0,
            needed_grace_s: 0.0,
            visits_s: None,
            limit_s: 24.0 * 3600.0,
            seed: 0,
        }
    }

    /// Plays the run in progress, and begins the next.
    pub fn play(&self, log: &mut Log) -> Played {
        let Setting { work, intervals, .. } = self.setting;
        let mut play = Play {
            scene: self,
            timetable: log.state.timetable(Work { processor_ms: 0, ..times(work, intervals.into()) }),
            log,
            dice: Dice(self.seed << 32),
            now_s: 0.0,
            turns_taken: 0,
            lost_ms: Default::default(),
            fruitful_visits: BTreeSet::new(),
        };
        while !play.is_over() {
            play.attempt();
        }
        let played = Played {
            seconds: play.now_s,
            checkpoints: play.saved(),
            changes: play.log.active().attempt_number,
            fruitful_visits: play.fruitful_visits,
        };
        log.finish_and_begin_the_next();
        played
    }
}

fn times(work: Work, factor: f64) -> Work {
    let scale = |figure: u64| (figure as f64 * factor) as u64;
    Work { bytes: scale(work.bytes), layers: scale(work.layers), processor_ms: scale(work.processor_ms) }
}

impl Play<'_> {
    fn saved(&self) -> u32 {
        self.log.active().next_checkpoint() - 1
    }

    fn is_over(&self) -> bool {
        self.saved() == self.scene.setting.intervals || self.now_s >= self.scene.limit_s
    }

    /// Who is up, and until when.
    fn up(&self) -> (Servers, f64) {
        let alive = self.scene.dead.others();
        let Some((there_s, away_s)) = self.scene.visits_s else { return (alive, f64::INFINITY) };
        let came_s = self.now_s - self.now_s % (there_s + away_s);
        if self.now_s < came_s + there_s {
            (alive, came_s + there_s)
        } else {
            (alive.without(ServerId::ALL[6]), came_s + there_s + away_s)
        }
    }

    fn select(&mut self, hidden: Servers) -> Servers {
        let mut waited = Duration::ZERO;
        loop {
            let (up, until_s) = self.up();
            // They hide from the honest five, and stand by only once those sit.
            let is_lost = self.log.active().committees.best_among(up) == Some(self.scene.liars.others());
            let hidden = if is_lost { self.scene.liars } else { hidden };
            let shown = Some(up.among(hidden.others())).filter(|it| it.len() >= MEMBERS).unwrap_or(up);
            for me in shown.among(self.scene.liars).iter().chain(shown.iter()) {
                self.log.answer_selection(me, self.lost_ms[me.index()], waited);
            }
            if let Some(committee) = self.log.committee() {
                self.now_s += self.scene.setting.log_s * if waited.is_zero() { 1.0 } else { 2.0 };
                return committee;
            }
            let pause =
                Duration::from_secs_f64((waited.as_secs_f64() / 8.0).min(until_s - self.now_s).max(0.26));
            waited += pause;
            self.now_s += pause.as_secs_f64();
        }
    }

    fn attempt(&mut self) {
        let turn = self.scene.turns[self.turns_taken % self.scene.turns.len()];
        let committee = self.select(turn.hidden.among(self.scene.liars));
        let turn = Some(turn).filter(|_| !committee.among(self.scene.liars).is_empty());
        self.turns_taken += usize::from(turn.is_some());
        if turn.is_none_or(|it| it.intervals > 0 || it.ending != Ending::AtOnce) {
            self.log.tell_lot(committee.among(self.scene.liars.others()), lot_of(self.scene.seed));
        }
        let mut age = 0;
        while self.log.committee().is_some() && !self.is_over() {
            self.interval(committee, turn, age);
            age += 1;
        }
        for liar in self.scene.liars.iter() {
            self.lost_ms[liar.index()] = if turn.is_some_and(|it| it.overstates) { u32::MAX } else { 0 };
        }
    }

    /// Kinds of step differ by 15% from their nominal time, in stretches of eight intervals. Each interval varies by a
    /// further tenth, and once a minute everything stands still for a second.
    fn honest_s(&mut self, work: Work) -> f64 {
        let nominal_s = self.scene.setting.pace * self.scene.setting.links.nominal_seconds(work);
        let kind = [1.0, 1.15, 0.85][self.saved() as usize / 8 % 3];
        let luck = 0.9 + f64::from(self.dice.below(201)) / 1000.0;
        let stall_s = f64::from(f64::from(self.dice.below(6000)) < 100.0 * nominal_s);
        nominal_s * kind * luck * self.scene.slower_unseen + stall_s
    }

    fn work_in_seat(&self, seat: usize, work: Work) -> Work {
        let off_the_middle = |rank: usize| (rank % MEMBERS) as f64 / 2.0 - 1.0;
        let difference = off_the_middle(seat) + 2.0 * off_the_middle(2 * seat + self.saved() as usize);
        let processor_ms = times(work, 1.0 + self.scene.setting.unevenness * difference).processor_ms;
        Work { processor_ms, ..work }
    }

    fn interval(&mut self, committee: Servers, turn: Option<Turn>, age: u32) {
        let Setting { links, work, intervals, set_up, storing_s, log_s, .. } = self.scene.setting;
        let mut work = times(work, if age == 0 { 1.0 + set_up } else { 1.0 });
        work.processor_ms = times(work, self.scene.slower_processors).processor_ms;
        let honest_s = self.honest_s(work);
        let progress_ppm = |saved: u32| (u64::from(saved) * 1_000_000 / u64::from(intervals)) as u32;
        let began_ppm = progress_ppm(self.saved());
        let count = (self.scene.setting.trips_a_layer * work.layers as f64) as u64;
        let trips = Trips { count, round_trip_us: links.round_trip_us };
        let scheduled = self.timetable.time_for(work, trips, began_ppm, links);
        let is_patient = self.log.is_patient();
        let unsaved = self.timetable.time_for_part(work, is_patient, began_ppm, links);

        // How long it lasts, and why it fails if it does.
        let fate = |allowance: Allowance| {
            let allowed_s = allowance.time_for(scheduled).as_secs_f64();
            let in_hand_s = (allowance.in_hand + allowance.time_for(unsaved)).as_secs_f64() - allowed_s;
            let (took_s, fault) = match turn {
                None if allowance.grace.as_secs_f64() < self.scene.needed_grace_s => {
                    return (allowance.grace.as_secs_f64(), Some(RunFault::Overdue));
                }
                None => (honest_s, None),
                Some(turn) if age < turn.intervals && progress_ppm(intervals - 1) > began_ppm => {
                    (allowed_s.max(honest_s), None)
                }
                Some(Turn { ending: Ending::AtOnce, .. }) => (0.0, Some(RunFault::Overdue)),
                Some(Turn { ending: Ending::Late, share, .. }) => {
                    (honest_s.max(allowed_s + share * in_hand_s), None)
                }
                Some(Turn { ending: Ending::Spoilt(fault), share, .. }) => {
                    let next =
                        self.timetable.time_for_part(self.scene.setting.work, is_patient, began_ppm, links);
                    let seal = links.time_to_seal(self.scene.setting.work.bytes / BYTES_SENT_A_BYTE_SEALED);
                    let meanwhile = allowance.time_for(next);
                    let meanwhile_s = if is_patient { meanwhile } else { meanwhile.min(seal) }.as_secs_f64();
                    return (allowed_s + meanwhile_s + share * in_hand_s + storing_s + log_s, Some(fault));
                }
            };
            if took_s > allowed_s + in_hand_s {
                (allowed_s + in_hand_s, Some(RunFault::Overdue))
            } else {
                (took_s, fault)
            }
        };

        let began_s = self.now_s;
        let complaint = loop {
            let (up, until_s) = self.up();
            self.log.cast(up.among(committee.others()), Vote::Present);
            let allowance = self.log.allowance();
            if !committee.is_within(up) {
                self.now_s += allowance.grace.as_secs_f64();
                break Some(RunFault::Silent.by(ServerId::ALL[6]));
            }
            let (took_s, fault) = fate(allowance);
            self.now_s = (began_s + took_s).clamp(self.now_s, until_s);
            if self.now_s < until_s {
                break fault.map(RunFault::by_someone);
            }
        };

        let took = Duration::from_secs_f64(self.now_s - began_s);
        if let Some(complaint) = complaint {
            let honest = Vec::from_iter(committee.among(self.scene.liars.others()).iter());
            let [blaming, blamed] = [0, 1].map(|next| honest[(self.turns_taken + next) % honest.len()]);
            if turn.is_some_and(|it| it.frames) {
                self.log.cast(Servers::of([blaming]), Vote::Complain(complaint.fault.by(blamed)));
            } else {
                self.log.cast(committee.iter().take(1).collect(), Vote::Complain(complaint));
            }
            self.lost_ms.fill(took.as_millis() as u32);
            self.now_s += log_s;
            return;
        }
        let number = self.saved() + 1;
        let checkpoint = Checkpoint { number, manifest: NO_BLOB, progress_ppm: progress_ppm(number) };
        for (seat, member) in committee.iter().enumerate() {
            let timing = self.timetable.timing(took, self.work_in_seat(seat, work), trips, began_ppm, links);
            let lies = Timing { took_ms: 0, scheduled_ms: u32::MAX, ..timing };
            let timing = if self.scene.liars.contains(member) { lies } else { timing };
            self.log.cast(Servers::of([member]), Vote::Checkpoint { checkpoint, timing });
        }
        self.fruitful_visits
            .extend(self.scene.visits_s.map(|(there_s, away_s)| (self.now_s / (there_s + away_s)) as u64));
        if self.log.committee().is_none() {
            self.lost_ms.fill((1e3 * (storing_s + log_s)) as u32);
            self.now_s += storing_s + log_s;
        }
    }
}
