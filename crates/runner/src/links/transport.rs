//! The links, as the committee's protocol sees them.

use std::sync::Arc;

use gridlock_circuit::Urgency;
use gridlock_mpc::{LinkError, Tag, Transport};
use gridlock_platform::sync::Mutex;
use gridlock_rules::run::{Complaint, RunFault};
use gridlock_sharing::ServerId;

use super::{channel::TlsChannel, meter::Meter};

/// The circuit's channels, until its threads take them.
pub(crate) struct TlsTransport {
    channels: Mutex<Vec<Option<TlsChannel>>>,
    meter: Arc<Meter>,
}

impl TlsTransport {
    pub(super) fn new(channels: Vec<TlsChannel>, meter: Arc<Meter>) -> Self {
        Self { channels: Mutex::new(channels.into_iter().map(Some).collect()), meter }
    }
}

impl Transport for TlsTransport {
    fn channel(&self, index: usize) -> Box<dyn gridlock_mpc::Channel> {
        Box::new(self.channels.lock()[index].take().expect("each channel is asked for once"))
    }

    fn close(&self) {
        self.meter.close();
    }
}

impl gridlock_mpc::Channel for TlsChannel {
    fn send(&mut self, to: ServerId, tag: Tag, message: &[u8]) -> Result<(), LinkError> {
        let urgency = if tag.from_king { self.urgency.a_trip_later() } else { self.urgency };
        self.send_at(urgency, to, tag.code().into(), message).map_err(link_error)
    }

    fn recv(&mut self, from: ServerId, tag: Tag, message: &mut [u8]) -> Result<(), LinkError> {
        TlsChannel::recv(self, from, tag.code().into(), message).map_err(link_error)
    }

    fn set_urgency(&mut self, urgency: Urgency) {
        self.urgency = urgency;
    }
}

/// The meter keeps the complaint itself.
fn link_error(complaint: Complaint) -> LinkError {
    match complaint.fault {
        RunFault::Silent | RunFault::Overdue => LinkError::Silent,
        RunFault::Disconnected => LinkError::Disconnected(complaint.to_string()),
        RunFault::CheckFailed => LinkError::WrongTopic,
        _ => LinkError::Closed,
    }
}
