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
    links::{Links, Meter, Plan, Port, TlsNetwork},
    party::committee_of,
};
use gridlock_rules::run::Servers;

/// Joins a committee. `work` gets the member, and a way to ask how
/// many bytes it has sent. The link is paced if it is said to carry at least `least_rate` bytes a second.
pub fn with_member<T>(
    charter: Arc<Charter>,
    key: &SecretKey,
    listener: TcpListener,
    members: Servers,
    tuning: Tuning,
    least_rate: Option<f64>,
    work: impl FnOnce(&mut Member, &dyn Fn() -> u64) -> T,
) -> io::Result<T> {
    let network = Box::new(TlsNetwork::new(charter.clone(), key, listener)?);
    let (port, meter) = (Port::new(&charter, key, network)?, Arc::new(Meter::default()));
    let links = connect(&port, members, tuning.channels(), least_rate, &meter)?;
    let member = Member::new(port.me, committee_of(members), &[0; 32], tuning, Arc::new(links.lanes));
    Ok(work(&mut member.map_err(io::Error::other)?, &|| meter.bytes_sent()))
}

pub(crate) fn connect(
    port: &Port,
    members: Servers,
    channels: usize,
    least_rate: Option<f64>,
    meter: &Arc<Meter>,
) -> io::Result<Links> {
    let timeout = Duration::from_secs(120);
    let plan = Plan { attempt: Digest([0; 32]), members, channels, least_rate, timeout, is_wanted: &|| true };
    let is_open = AtomicBool::new(true);
    thread::scope(|scope| {
        scope.spawn(|| port.listen(|| is_open.load(Ordering::Relaxed), |_, _, _| Ok(())));
        let links = Links::connect(port, &plan, meter);
        is_open.store(false, Ordering::Relaxed);
        links.map_err(|failure| io::Error::other(failure.complaint))
    })
}
