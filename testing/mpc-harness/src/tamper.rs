//! Alters and observes the messages of any transport.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use gridlock_circuit::Urgency;
use gridlock_mpc::{Channel, LinkError, Tag, Transport};
use gridlock_sharing::ServerId;

/// Sees each message before it is sent. It may change the message, or take its time.
pub type Tamper = Arc<dyn Fn(ServerId, Tag, &mut [u8]) + Send + Sync>;

/// Shows `tamper` all that is sent over `inner`, and `observe` all that is received.
pub fn tampered(
    inner: Arc<dyn Transport>,
    tamper: Tamper,
    observe: fn(ServerId, Tag, &[u8]),
) -> Arc<dyn Transport> {
    Arc::new(Tampered { inner, tamper, observe })
}

/// Shows `tamper` only what is sent on the last channel, on which checkpoints are sealed in the background.
pub fn tampered_in_marks(inner: Arc<dyn Transport>, tamper: Tamper) -> Arc<dyn Transport> {
    Arc::new(InMarks { inner, tamper, last: Arc::default() })
}

struct InMarks {
    inner: Arc<dyn Transport>,
    tamper: Tamper,
    /// A member takes all its channels before it uses any but the first.
    last: Arc<AtomicUsize>,
}

impl Transport for InMarks {
    fn channel(&self, index: usize) -> Box<dyn Channel> {
        self.last.fetch_max(index, Relaxed);
        let last = self.last.clone();
        let tamper = self.tamper.clone();
        let tamper: Tamper = Arc::new(move |to, tag, message| {
            if index > 0 && index == last.load(Relaxed) {
                tamper(to, tag, message);
            }
        });
        Box::new(Tampered { inner: self.inner.channel(index), tamper, observe: |_, _, _| {} })
    }

    fn close(&self) {
        self.inner.close();
    }
}

struct Tampered<T> {
    inner: T,
    tamper: Tamper,
    observe: fn(ServerId, Tag, &[u8]),
}

impl Transport for Tampered<Arc<dyn Transport>> {
    fn channel(&self, index: usize) -> Box<dyn Channel> {
        Box::new(Tampered {
            inner: self.inner.channel(index),
            tamper: self.tamper.clone(),
            observe: self.observe,
        })
    }

    fn close(&self) {
        self.inner.close();
    }
}

impl Channel for Tampered<Box<dyn Channel>> {
    fn send(&mut self, to: ServerId, tag: Tag, message: &[u8]) -> Result<(), LinkError> {
        let mut message = message.to_vec();
        (self.tamper)(to, tag, &mut message);
        self.inner.send(to, tag, &message)
    }

    fn recv(&mut self, from: ServerId, tag: Tag, message: &mut [u8]) -> Result<(), LinkError> {
        self.inner.recv(from, tag, message).map(|()| (self.observe)(from, tag, message))
    }

    fn set_urgency(&mut self, urgency: Urgency) {
        self.inner.set_urgency(urgency);
    }
}
