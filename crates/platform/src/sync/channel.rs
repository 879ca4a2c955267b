//! Channels between threads, as in `std::sync::mpsc`. One that is made in a simulation must stay in it.

use std::sync::Arc;
use std::sync::mpsc::{self, TryRecvError};

use crate::simulation::{self, Signal};

/// The other end has been dropped.
#[derive(Debug, PartialEq, Eq)]
pub struct Disconnected;

/// A channel whose sender never waits.
pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let (sender, receiver) = mpsc::channel();
    let bell = simulation::current().map(|_| Arc::default());
    (Sender { values: sender, bell: Bell(bell.clone()) }, Receiver { values: receiver, bell, receipts: None })
}

/// A channel whose sender waits until each value has been received.
pub fn rendezvous<T>() -> (RendezvousSender<T>, Receiver<T>) {
    if simulation::current().is_none() {
        let (sender, values) = mpsc::sync_channel(0);
        return (RendezvousSender(Rendezvous::Real(sender)), Receiver { values, bell: None, receipts: None });
    }
    let (sender, receiver) = channel();
    let (receipts, received) = channel();
    let sender = Rendezvous::Simulated(sender, Box::new(received));
    (RendezvousSender(sender), Receiver { receipts: Some(receipts), ..receiver })
}

/// See [`channel`].
pub struct Sender<T> {
    values: mpsc::Sender<T>,
    bell: Bell,
}

impl<T> Sender<T> {
    /// Queues `value`.
    pub fn send(&self, value: T) -> Result<(), Disconnected> {
        self.values.send(value).map_err(|_| Disconnected)?;
        self.bell.ring();
        Ok(())
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self { values: self.values.clone(), bell: Bell(self.bell.0.clone()) }
    }
}

/// Wakes a simulated receiver, also when a sender is dropped. Only the address matters.
struct Bell(Option<Arc<()>>);

impl Bell {
    #[inline]
    fn ring(&self) {
        if let Some(bell) = &self.0
            && let Some(simulation) = simulation::current()
        {
            simulation.give(Signal::of(&**bell));
        }
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        self.ring();
    }
}

/// See [`rendezvous`].
pub struct RendezvousSender<T>(Rendezvous<T>);

enum Rendezvous<T> {
    Real(mpsc::SyncSender<T>),
    /// The values, and a receipt for each.
    Simulated(Sender<T>, Box<Receiver<()>>),
}

impl<T> RendezvousSender<T> {
    /// Returns once the receiver has `value`.
    pub fn send(&self, value: T) -> Result<(), Disconnected> {
        match &self.0 {
            Rendezvous::Real(sender) => sender.send(value).map_err(|_| Disconnected),
            Rendezvous::Simulated(sender, receipts) => sender.send(value).and_then(|()| receipts.recv()),
        }
    }
}

/// The receiving end of either kind. As an iterator, it waits for each value until all senders are gone.
pub struct Receiver<T> {
    values: mpsc::Receiver<T>,
    /// These two are there only in a simulation.
    bell: Option<Arc<()>>,
    receipts: Option<Sender<()>>,
}

impl<T> Receiver<T> {
    /// Waits for the next value.
    pub fn recv(&self) -> Result<T, Disconnected> {
        let Some(bell) = &self.bell else { return self.values.recv().map_err(|_| Disconnected) };
        let simulation = simulation::current().expect("a channel stays in its simulation");
        loop {
            match self.try_recv()? {
                Some(value) => return Ok(value),
                None => simulation.wait(Some(Signal::of(&**bell)), None),
            }
        }
    }

    /// The next value, if it is there.
    pub fn try_recv(&self) -> Result<Option<T>, Disconnected> {
        match self.values.try_recv() {
            Ok(value) => {
                self.receipts.iter().for_each(|receipts| _ = receipts.send(()));
                Ok(Some(value))
            }
            Err(TryRecvError::Empty) => Ok(None),
            Err(TryRecvError::Disconnected) => Err(Disconnected),
        }
    }
}

impl<T> Iterator for Receiver<T> {
    type Item = T;

    fn next(&mut self) -> Option<T> {
        self.recv().ok()
    }
}
