//! A committee without a log, over the same links as a run uses. The benchmarks measure with it.

use std::{
    io,
    net::TcpListener,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use gridlock_mpc::{Member, Tuning};
use gridlock_platform::thread;
use gridlock_protocol::{Charter, Digest, SecretKey};

use crate::{
    committee::party::committee_of,
    links::{Links, Meter, Plan, Port, TlsChannel, TlsNetwork, strands_for},
    measure::sparing::{Opinion, Sparing},
};
use gridlock_rules::run::{Complaint, Servers};
use gridlock_sharing::ServerId;

/// A member's links, beside the channels of its circuit.
pub struct Control {
    channel: TlsChannel,
    meter: Arc<Meter>,
    sparing: Sparing,
}

impl Control {
    /// So far.
    pub fn bytes_sent(&self) -> u64 {
        self.meter.bytes_sent()
    }

    /// How long each peer has taken to answer of late.
    pub fn round_trips(&self) -> Vec<(ServerId, Duration)> {
        self.channel.round_trips()
    }

    /// Votes as members do between two steps of a run, and says who is spared.
    pub fn spare_the_slow(&mut self, member: &mut Member) -> Result<Servers, Complaint> {
        self.sparing.vote(&mut self.channel, member, Opinion::default()).map(|_| self.sparing.spared())
    }
}

/// Joins a committee. The link is paced if it is said to carry at least `least_rate` bytes a second.
pub fn with_member<T>(
    charter: Arc<Charter>,
    key: &SecretKey,
    listener: TcpListener,
    members: Servers,
    tuning: Tuning,
    least_rate: Option<f64>,
    work: impl FnOnce(&mut Member, &mut Control) -> T,
) -> io::Result<T> {
    let network = Box::new(TlsNetwork::new(charter.clone(), key, listener)?);
    let (port, meter) = (Port::new(&charter, key, network)?, Arc::new(Meter::default()));
    let links = connect(&port, members, tuning.channels(), strands_for(tuning.lanes, 1), least_rate, &meter)?;
    let member = Member::new(port.me, committee_of(members), &[0; 32], tuning, Arc::new(links.lanes));
    let mut control = Control { channel: links.control, meter, sparing: Sparing::default() };
    Ok(work(&mut member.map_err(io::Error::other)?, &mut control))
}

pub(crate) fn connect(
    port: &Port,
    members: Servers,
    channels: usize,
    strands: usize,
    least_rate: Option<f64>,
    meter: &Arc<Meter>,
) -> io::Result<Links> {
    let timeout = Duration::from_secs(120);
    let plan = Plan {
        attempt: Digest([0; 32]),
        members,
        channels,
        strands,
        least_rate,
        timeout,
        is_wanted: &|| true,
    };
    let is_open = AtomicBool::new(true);
    thread::scope(|scope| {
        scope.spawn(|| port.listen(|| is_open.load(Ordering::Relaxed), |_, _, _| Ok(())));
        let links = Links::connect(port, &plan, meter);
        is_open.store(false, Ordering::Relaxed);
        links.map_err(|failure| io::Error::other(failure.complaint))
    })
}
