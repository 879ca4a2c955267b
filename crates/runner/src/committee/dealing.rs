//! Runs the dealing of seeds, which [`gridlock_custody::deal`] defines, over a committee's links.

use gridlock_custody::DealingLinks;
use gridlock_protocol::{Digest, ServerId};
use gridlock_rules::run::{Complaint, RunFault};

use crate::links::{ControlMessage, TlsChannel};

impl DealingLinks for TlsChannel {
    type Error = Complaint;

    fn peers(&self) -> Vec<ServerId> {
        TlsChannel::peers(self)
    }

    fn send(&mut self, peer: ServerId, message: &[u8; 32]) -> Result<(), Complaint> {
        TlsChannel::send(self, peer, ControlMessage::Deal.topic(), message)
    }

    fn recv(&mut self, peer: ServerId, message: &mut [u8; 32]) -> Result<(), Complaint> {
        TlsChannel::recv(self, peer, ControlMessage::Deal.topic(), message)
    }

    fn confirm(&mut self, name: Digest) -> Result<(), Complaint> {
        if self
            .swap(ControlMessage::CompareDealings.topic(), &name.0)?
            .iter()
            .any(|(_, theirs)| *theirs != name.0)
        {
            return Err(RunFault::CheckFailed.by_someone());
        }
        Ok(())
    }
}
