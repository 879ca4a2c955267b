//! Which members are so slow to answer that the circuit had better not wait for them. See `journal/trips/sparing-a-slow-member.md`.

use std::time::Duration;

use gridlock_circuit::Backend;
use gridlock_mpc::Member;
use gridlock_rules::run::{Complaint, Servers};
use gridlock_sharing::ServerId;

use crate::{
    committee::{agreement::agree_on_the_medians, party::complaint_of},
    links::TlsChannel,
    shards::Order,
};

/// A peer is slow if it takes so many times as long as the second quickest, which is sound even if two are slow…
const SLOW_FROM: f64 = 3.5;
/// …and it stays so down to this, since being spared lightens its load.
const SLOW_DOWN_TO: f64 = 2.2;
/// Quicker peers than this count as no quicker. Sparing adds layers, which so short a delay does not pay for.
const QUICKEST: Duration = Duration::from_micros(2500);

/// What rides on the vote after each step, and thereby needs no trips of its own.
#[derive(Clone, Copy, Default)]
pub(crate) struct Opinion {
    pub is_checkpoint_due: bool,
    /// See [`Starvation`](super::starvation::Starvation).
    pub lost_percent: u8,
}

/// Those whom a committee has agreed to spare.
#[derive(Default)]
pub(crate) struct Sparing(Servers);

impl Sparing {
    /// The vote between two steps. Spares those whom three members find slow, and gives the middle of the five opinions.
    pub fn vote(
        &mut self,
        control: &mut TlsChannel,
        member: &mut Member,
        own: Opinion,
    ) -> Result<Opinion, Complaint> {
        let round_trips = if member.can_spare() { control.round_trips() } else { Vec::new() };
        let slow = self.slow_among(&round_trips);
        let middle = self.vote_on(slow, control, member, own)?;
        if !round_trips.is_empty() {
            tracing::debug!(?round_trips, spared = ?self.0, "voted on slow members");
        }
        Ok(middle)
    }

    /// The same for a member that finds these `slow`.
    pub fn vote_on(
        &mut self,
        slow: Servers,
        control: &mut TlsChannel,
        member: &mut Member,
        own: Opinion,
    ) -> Result<Opinion, Complaint> {
        let mut votes = [0; ServerId::COUNT + 2];
        slow.iter().for_each(|it| votes[it.index()] = 1);
        votes[ServerId::COUNT..].copy_from_slice(&[own.is_checkpoint_due.into(), own.lost_percent]);
        let [verdicts @ .., is_due, lost_percent] = agree_on_the_medians(control, votes)?;
        let spared: Servers = ServerId::ALL.into_iter().filter(|it| verdicts[it.index()] != 0).collect();
        if std::mem::replace(&mut self.0, spared) != spared {
            Order::Spare(spared).give(&member.fabric());
            member.spare(&Vec::from(spared)).map_err(|fault| complaint_of(&fault))?;
        }
        Ok(Opinion { is_checkpoint_due: is_due != 0, lost_percent })
    }

    pub fn spared(&self) -> Servers {
        self.0
    }

    fn slow_among(&self, round_trips: &[(ServerId, Duration)]) -> Servers {
        let mut times = Vec::from_iter(round_trips.iter().map(|&(_, time)| time));
        times.sort_unstable();
        let Some(&usual) = times.get(1) else { return Servers::NONE };
        let limit =
            |peer| usual.max(QUICKEST).mul_f64(if self.0.contains(peer) { SLOW_DOWN_TO } else { SLOW_FROM });
        round_trips.iter().filter(|&&(peer, time)| time > limit(peer)).map(|&(peer, _)| peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn slow(spared: &[usize], millis: &[u64]) -> Vec<usize> {
        let round_trips =
            Vec::from_iter(ServerId::ALL.into_iter().zip(millis.iter().map(|&it| Duration::from_millis(it))));
        let sparing = Sparing(spared.iter().map(|&it| ServerId::ALL[it]).collect());
        sparing.slow_among(&round_trips).iter().map(ServerId::index).collect()
    }

    #[test]
    fn one_or_two_who_stand_out_are_slow_and_stay_so_until_they_hardly_do() {
        assert_eq!(slow(&[], &[5, 28, 6, 20]), [1]);
        assert_eq!(slow(&[], &[5, 28, 6, 22]), [1, 3]);
        assert_eq!(slow(&[1, 3], &[5, 14, 6, 13]), [1]);
    }

    #[test]
    fn nobody_is_slow_among_equals_or_on_quick_links_or_beside_one_quick_peer() {
        for millis in [&[25, 28, 30, 33][..], &[1, 1, 1, 8], &[1, 20, 22, 24], &[30], &[]] {
            assert_eq!(slow(&[], millis), [0; 0]);
        }
    }
}
