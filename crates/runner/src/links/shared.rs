//! An experiment: one connection each way for each peer, shared by all channels, with a reader thread
//! that sorts what arrives. `GRIDLOCK_SHARED_LINKS=1` makes the benchmark use it.

use std::{
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use gridlock_committee::{LinkError, Tag, Transport};
use gridlock_sharing::ServerId;
use parking_lot::Mutex;

use super::{Channel, Meter, Wire};

type Inboxes = Vec<(ServerId, mpsc::Receiver<Vec<u8>>)>;

pub(crate) struct Shared {
    out: Arc<Vec<(ServerId, Mutex<Wire>)>>,
    inboxes: Mutex<Vec<Inboxes>>,
    meter: Arc<Meter>,
}

struct Lane(u32, Arc<Vec<(ServerId, Mutex<Wire>)>>, Inboxes, Arc<Meter>);

fn later() -> Instant {
    Instant::now() + Duration::from_secs(600)
}

impl Shared {
    pub fn new(me: ServerId, up: Channel, down: Channel, channels: usize, meter: Arc<Meter>) -> Self {
        let (mut out, mut inboxes): (Vec<_>, Vec<Inboxes>) =
            (vec![], (0..channels).map(|_| vec![]).collect());
        for ((peer, up), (_, down)) in up.into_wires().zip(down.into_wires()) {
            let (writer, mut reader) = if me < peer { (up, down) } else { (down, up) };
            out.push((peer, Mutex::new(writer)));
            let open = |inboxes: &mut Inboxes| {
                let (sender, receiver) = mpsc::channel();
                inboxes.push((peer, receiver));
                sender
            };
            let senders: Vec<_> = inboxes.iter_mut().map(open).collect();
            thread::spawn(move || -> std::io::Result<()> {
                let mut scratch = vec![0; super::wire::READ_BYTES];
                let mut read = |into: &mut [u8]| {
                    while reader.available() < into.len() {
                        reader.wait(rustix::event::PollFlags::IN, later())?;
                        reader.fill(&mut scratch)?;
                    }
                    std::io::Result::Ok(reader.take(into))
                };
                loop {
                    let mut header = [0; 8];
                    read(&mut header)?;
                    let header = u64::from_le_bytes(header);
                    let mut message = vec![0; header as u32 as usize];
                    read(&mut message)?;
                    senders[(header >> 32) as usize].send(message).ok();
                }
            });
        }
        Self { out: Arc::new(out), inboxes: Mutex::new(inboxes), meter }
    }
}

impl Transport for Shared {
    fn channel(&self, index: usize) -> Box<dyn gridlock_committee::Channel> {
        let inboxes = std::mem::take(&mut self.inboxes.lock()[index]);
        Box::new(Lane(index as u32, self.out.clone(), inboxes, self.meter.clone()))
    }

    fn close(&self) {}
}

impl gridlock_committee::Channel for Lane {
    fn send(&mut self, to: ServerId, _: Tag, message: &[u8]) -> Result<(), LinkError> {
        let mut wire = self.1.iter().find(|(peer, _)| *peer == to).ok_or(LinkError::Closed)?.1.lock();
        let header = (u64::from(self.0) << 32 | message.len() as u64).to_le_bytes();
        self.3.count_bytes(8 + message.len());
        let queued = wire.queue(&[std::io::IoSlice::new(&header), std::io::IoSlice::new(message)]);
        queued.and_then(|()| wire.send_bytes(&[], later())).map_err(|_| LinkError::Closed)
    }

    fn recv(&mut self, from: ServerId, _: Tag, message: &mut [u8]) -> Result<(), LinkError> {
        let inbox = &self.2.iter().find(|(peer, _)| *peer == from).ok_or(LinkError::Closed)?.1;
        message.copy_from_slice(&inbox.recv().map_err(|_| LinkError::Closed)?);
        Ok(())
    }
}
