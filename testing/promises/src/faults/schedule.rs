//! What goes wrong on each night, and when. All of it follows from the seed.

use fastrand::Rng;

/// One night's trouble.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Episode {
    /// What happens.
    pub fault: Fault,
    /// When it starts.
    pub moment: Moment,
}

/// The kinds of trouble. Where five servers are left, it lasts until every firm has its result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Two servers are killed, a little apart.
    KillTwo,
    /// All seven are killed at once and restarted, three times.
    KillAll,
    /// Two servers at a time are killed and restarted, over and over.
    Churn,
    /// One server freezes for 2 s in every 10.
    Pauses,
    /// Some server is always frozen, for 2 s each.
    RoamingPauses,
    /// Three to five are killed or frozen, and come back after a while.
    Outage,
    /// Two lose their disks. As soon as they say that they have caught up, two others lose theirs for the night.
    WipeTwo,
    /// All seven disks are replaced, two at a time.
    ReplaceAll,
    /// Two restart from old copies of their disks. Then two others are killed.
    RollBack,
    /// Two at a time restart on damaged disks, eight times over. Then two are killed.
    Damage,
    /// Two are cut off, in one direction or both.
    CutTwo,
    /// Three are cut off from four, in one direction or both, for a while.
    Split,
    /// Single directions between servers are cut and mended at random, for a while.
    Flapping,
    /// Two running servers' disks are copied, and put back a little later, three times over. Then two are killed.
    Snapshots,
}

impl Fault {
    /// The kinds that [`episodes`] draws from. To add one would change every seed's schedule.
    pub const ALL: [Self; 13] = [
        Self::KillTwo,
        Self::KillAll,
        Self::Churn,
        Self::Pauses,
        Self::RoamingPauses,
        Self::Outage,
        Self::WipeTwo,
        Self::ReplaceAll,
        Self::RollBack,
        Self::Damage,
        Self::CutTwo,
        Self::Split,
        Self::Flapping,
    ];

    pub(super) fn needs_relays(self) -> bool {
        matches!(self, Self::CutTwo | Self::Split | Self::Flapping)
    }
}

/// When in a night something happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moment {
    /// While books come in.
    Intake,
    /// As operators ask for the close.
    Close,
    /// When so many per cent of the run are done.
    Progress(u8),
    /// When the first server has seen the result fixed, and is releasing it.
    Release,
    /// When the first server hands out statements.
    Publication,
}

/// The episodes of a schedule. Consecutive seeds take turns at the first night's fault.
pub fn episodes(seed: u64, nights: u64) -> Vec<Episode> {
    let mut rng = Rng::with_seed(seed);
    let episode = |night| {
        let kinds = Fault::ALL.len();
        let fault = Fault::ALL[if night == 0 { (seed % kinds as u64) as usize } else { rng.usize(..kinds) }];
        let moment = match rng.u8(..8) {
            0 => Moment::Intake,
            1 => Moment::Close,
            2 | 3 => Moment::Release,
            4 => Moment::Publication,
            _ => Moment::Progress(rng.u8(1..100)),
        };
        Episode { fault, moment }
    };
    (0..nights).map(episode).collect()
}

/// A second family of schedules: the same moments, and [`Fault::Snapshots`] every night.
pub fn snapshot_episodes(seed: u64, nights: u64) -> Vec<Episode> {
    episodes(seed, nights).into_iter().map(|episode| Episode { fault: Fault::Snapshots, ..episode }).collect()
}
