//! A party's channel to the other four.

use gridlock_circuit::{Fabric, ShardLost, Urgency};

use crate::committee::{LagrangeConstants, PartyIndex};
use crate::fault::Alarm;
use crate::{Channel, Fault, MAX_MESSAGE_BYTES, Tag};

const MESSAGE_WORDS: usize = MAX_MESSAGE_BYTES / 8;

/// A channel that speaks in parties and words, and raises the alarm when it fails.
pub(crate) struct Wire {
    channel: Box<dyn Channel>,
    pub(super) lagrange: LagrangeConstants,
    alarm: Alarm,
    /// To the parties that have this channel in the member's other shards.
    pub fabric: Fabric,
}

impl Wire {
    pub fn new(channel: Box<dyn Channel>, lagrange: LagrangeConstants, alarm: Alarm, fabric: Fabric) -> Self {
        Self { channel, lagrange, alarm, fabric }
    }

    pub fn lagrange(&self) -> &LagrangeConstants {
        &self.lagrange
    }

    pub fn set_urgency(&mut self, urgency: Urgency) {
        self.channel.set_urgency(urgency);
    }

    /// Sends `words`, in as many messages as it takes.
    pub fn send(&mut self, to: PartyIndex, tag: impl Into<Tag>, words: &[u64]) -> Result<(), Fault> {
        let (peer, tag) = (self.lagrange.server(to), tag.into());
        for message in words.chunks(MESSAGE_WORDS) {
            self.alarm.check()?;
            let sent = self.channel.send(peer, tag, bytemuck::cast_slice(message));
            sent.map_err(|error| self.fail(Fault::Link { peer, tag, error }))?;
        }
        Ok(())
    }

    /// Receives what one call of [`Wire::send`] sent.
    pub fn recv(&mut self, from: PartyIndex, tag: impl Into<Tag>, words: &mut [u64]) -> Result<(), Fault> {
        let (peer, tag) = (self.lagrange.server(from), tag.into());
        for message in words.chunks_mut(MESSAGE_WORDS) {
            let received = self.channel.recv(peer, tag, bytemuck::cast_slice_mut(message));
            received.map_err(|error| self.fail(Fault::Link { peer, tag, error }))?;
        }
        Ok(())
    }

    /// Does something together with the member's other shards.
    pub fn among_shards<T>(&self, work: impl FnOnce(&Fabric) -> Result<T, ShardLost>) -> Result<T, Fault> {
        work(&self.fabric).map_err(|ShardLost| self.fail(Fault::ShardLost))
    }

    /// Fails if any thread of this member has.
    pub fn check(&self) -> Result<(), Fault> {
        self.alarm.check()
    }

    /// Ends the attempt on every thread of this member. Every fault must pass through here.
    pub fn fail(&self, fault: Fault) -> Fault {
        self.alarm.raise(fault)
    }
}
