//! What goes wrong with the servers on a day of a long history.

use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;
use gridlock_protocol::{SERVERS, ServerId};
use jiff::SignedDuration;

use super::cooperative::Cooperative;
use super::history::What;

const HOUR_S: i64 = 3_600;
const YEAR_S: i64 = 365 * 24 * HOUR_S;
/// Long enough for a server to read its clock and tell the log.
const BRIEFLY: Duration = Duration::from_millis(2_500);

/// One day's fault. All is mended by the next morning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Nothing.
    None,
    /// Two are killed in the morning, and stay down until the run is published.
    TwoDown,
    /// Two are killed during the run.
    KillTwo,
    /// All seven are killed during the run, and started again.
    KillAll,
    /// One is frozen for a while during the run.
    Pause,
    /// Two lose their disks between the sending and the cutoff.
    LoseDisks,
    /// Two are down and a third's clock is an hour slow, so that the close is late.
    LateClose,
    /// Three are down over the cutoff.
    Outage,
    /// One clock is briefly a year ahead, a day ahead or a year behind.
    OneClock,
    /// Three clocks are briefly a year ahead, one after another.
    ThreeClocks,
    /// Five clocks are, one after another.
    FiveClocks,
    /// Five operators move the cutoff a year ahead, and then put it right.
    Rescheduled,
    /// One is down all day, and another's key and disk are lost. Five operators replace that one.
    Replaced,
    /// Two are down all day, and a third moves to other ports.
    Moved,
    /// Five operators ask for a refresh of the seeds, and two servers are killed during its run.
    Refreshed,
    /// In the morning five lose their disks while firms ask and send, and the operators restore the cooperative. One server
    /// is backed up on each earlier morning, so the last run is lost.
    Restored,
}

impl Fault {
    /// One for each night. Several wrong clocks come last, since a moved calendar ends the history.
    pub(super) fn draw(rng: &mut Rng, nights: u32) -> Vec<Self> {
        use Fault::*;
        let mut kinds = [TwoDown, KillTwo, KillAll, Pause, LoseDisks, LateClose, Outage, OneClock];
        rng.shuffle(&mut kinds);
        let mut faults = vec![None; nights.saturating_sub(4) as usize];
        faults.iter_mut().step_by(3).zip(kinds.iter().cycle()).for_each(|(night, &kind)| *night = kind);
        rng.shuffle(&mut faults);
        faults.extend([ThreeClocks, None, FiveClocks, Rescheduled]);
        faults.truncate(nights as usize);
        faults
    }
}

/// A fault, and the order in which it takes the servers.
pub(super) struct Episode<'a> {
    cooperative: &'a Cooperative,
    fault: Fault,
    pub victims: [ServerId; SERVERS],
    clock_error_s: i64,
}

impl<'a> Episode<'a> {
    pub fn new(cooperative: &'a Cooperative, fault: Fault, rng: &mut Rng) -> Self {
        let mut victims = ServerId::ALL;
        rng.shuffle(&mut victims);
        let clock_error_s = match fault {
            Fault::OneClock => [YEAR_S, 24 * HOUR_S, -YEAR_S][rng.usize(..3)],
            _ => YEAR_S,
        };
        if fault != Fault::None {
            cooperative.record(What::Note(format!("{fault:?}, taking servers in the order {victims:?}")));
        }
        Self { cooperative, fault, victims, clock_error_s }
    }

    /// How long after the cutoff the evening's books are sent.
    pub fn evening_s(&self) -> i64 {
        if matches!(self.fault, Fault::LateClose | Fault::Outage) { HOUR_S / 2 } else { 1 }
    }

    pub fn in_the_morning(&self) {
        if matches!(self.fault, Fault::TwoDown | Fault::Replaced | Fault::Moved) {
            self.kill(2);
        }
    }

    pub fn in_the_afternoon(&self) -> anyhow::Result<()> {
        let wrong_clocks = match self.fault {
            Fault::OneClock => 1,
            Fault::ThreeClocks => 3,
            Fault::FiveClocks => 5,
            _ => 0,
        };
        for &server in &self.victims[..wrong_clocks] {
            self.cooperative.clock.set_error(server, self.clock_error_s)?;
            sleep(BRIEFLY);
            self.cooperative.clock.set_error(server, 0)?;
            sleep(BRIEFLY / 2);
        }
        if self.fault == Fault::Rescheduled {
            let mistake = self.cooperative.clock.now() + SignedDuration::from_secs(YEAR_S);
            self.cooperative.decide(&format!("reschedule --after {mistake}"))?;
            self.cooperative.until(SERVERS, "have moved the cutoff", |status| {
                status["next_cutoff"]["at"].as_str().and_then(|at| at.parse().ok()) > Some(mistake)
            })?;
            self.cooperative.decide("reschedule")?;
            sleep(BRIEFLY);
        }
        if self.fault == Fault::Replaced {
            self.cooperative.replace(self.victims[0])?;
        }
        if self.fault == Fault::Refreshed {
            self.cooperative.decide("refresh")?;
        }
        if self.fault == Fault::Moved {
            self.cooperative.move_to_other_ports(self.victims[2])?;
        }
        if self.fault == Fault::LoseDisks {
            for &server in &self.victims[..2] {
                self.cooperative.lose_disk(server)?;
                self.cooperative.start(server)?;
            }
        }
        Ok(())
    }

    pub fn before_the_cutoff(&self) -> anyhow::Result<()> {
        match self.fault {
            Fault::LateClose => {
                self.kill(2);
                self.cooperative.clock.set_error(self.victims[2], -HOUR_S)?;
            }
            Fault::Outage => self.kill(3),
            _ => {}
        }
        Ok(())
    }

    /// Runs beside the evening's sending.
    pub fn after_the_cutoff(&self, run: u32) -> anyhow::Result<()> {
        let cooperative = self.cooperative;
        if matches!(self.fault, Fault::KillTwo | Fault::Refreshed | Fault::KillAll | Fault::Pause) {
            cooperative.until(1, "have begun the run", |status| {
                status["run"]["run"] == cooperative.number_of(run)
                    && status["run"]["progress"].as_f64() > Some(0.0)
            })?;
        }
        match self.fault {
            Fault::KillTwo | Fault::Refreshed => self.kill(2),
            Fault::KillAll => {
                self.kill(7);
                self.start_all()?;
            }
            Fault::Pause => {
                cooperative.cluster.pause(self.victims[0]);
                sleep(BRIEFLY);
                cooperative.cluster.resume(self.victims[0]);
            }
            Fault::LateClose => {
                sleep(BRIEFLY);
                cooperative.clock.set_error(self.victims[2], 0)?;
            }
            Fault::Outage => {
                sleep(BRIEFLY);
                let statuses = cooperative.statuses()?;
                let published =
                    statuses.iter().filter_map(|(_, it)| cooperative.night_of(&it["published"]).ok()).max();
                cooperative.record(What::Outage { published: published.unwrap_or(0) });
                self.start_all()?;
            }
            _ => {}
        }
        Ok(())
    }

    pub fn start_all(&self) -> anyhow::Result<()> {
        ServerId::ALL.into_iter().try_for_each(|server| self.cooperative.start(server))
    }

    fn kill(&self, count: usize) {
        self.victims[..count].iter().for_each(|&server| self.cooperative.kill(server));
    }
}
