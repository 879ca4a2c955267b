//! The layers of a runner that its caller may wrap.

use std::{
    io,
    sync::{Arc, LazyLock},
    time::Duration,
};

use gridlock_circuit::Fabric;
use gridlock_clearing::{Error, Job};
use gridlock_mpc::{Member, Transport};
use gridlock_platform::network::Connection;
use gridlock_platform::sync::Mutex;
use gridlock_sharing::ServerId;
use rustix::time::{ClockId, clock_gettime};

use crate::{
    circuit::{Circuit, Start},
    committee::priority::RaisedPriority,
    links::{Session, Wanted},
    measure::{
        crowding::Crowding,
        memory::{MEMORY_LIMIT_BYTES, resident_bytes},
    },
};

/// Answers an authenticated peer's request for a file.
pub type FileServer<'a> = &'a dyn Fn(ServerId, Wanted, Connection) -> io::Result<()>;

/// Each method gets one layer of a runner. By default it uses that layer as it is, and so does `()`.
pub trait Middleware: Send + Sync {
    /// The TLS session of one connection of the run port.
    fn session(&self, tls: rustls::Connection) -> Box<dyn Session> {
        Box::new(tls)
    }

    /// The links to the other members of one committee.
    fn transport(&self, links: Arc<dyn Transport>) -> Arc<dyn Transport> {
        links
    }

    /// What the committee evaluates: the part of the shard whose `fabric` this is.
    fn circuit(&self, fabric: &Fabric, job: &Job, start: Start) -> Result<Box<dyn Circuit>, Error> {
        start.clearing(fabric, job)
    }

    /// Evaluates its next step.
    fn step(&self, run: &mut dyn Circuit, member: &mut Member) -> Result<(), Error> {
        run.step(member)
    }

    /// The processor time that this process has used, on all its threads.
    fn processor_time(&self) -> Duration {
        clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    /// How long the average processor of this virtual machine has waited for a real one. Only Linux tells.
    fn stolen_time(&self) -> Duration {
        stolen_time(&std::fs::read_to_string("/proc/stat").unwrap_or_default()).unwrap_or_default()
    }

    /// How long this process's threads have waited for processors that other programs were using.
    fn time_in_queues(&self) -> Duration {
        static CROWDING: LazyLock<Mutex<Crowding>> = LazyLock::new(Mutex::default);
        CROWDING.lock().waited(self.processor_time())
    }

    /// Puts the calling thread before others, if the system allows that.
    fn raise_priority(&self) -> Option<RaisedPriority> {
        RaisedPriority::of_this_thread()
    }

    /// The most memory that this process may use.
    fn memory_limit_bytes(&self) -> Option<u64> {
        *MEMORY_LIMIT_BYTES
    }

    /// The memory that it uses now.
    fn resident_bytes(&self) -> Option<u64> {
        resident_bytes()
    }

    /// Answers a request for a file.
    fn serve(
        &self,
        peer: ServerId,
        wanted: Wanted,
        wire: Connection,
        files: FileServer<'_>,
    ) -> io::Result<()> {
        files(peer, wanted, wire)
    }
}

impl Middleware for () {}

/// The first line has the sums over all processors, in hundredths of a second, and each has a line of its own.
fn stolen_time(stat: &str) -> Option<Duration> {
    let hundredths: u64 = stat.split_whitespace().nth(8)?.parse().ok()?;
    let processors = stat.lines().skip(1).filter(|line| line.starts_with("cpu")).count();
    Duration::from_millis(10 * hundredths).checked_div(processors as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_that_of_the_average_processor() {
        let stat = "cpu  1 2 3 4 5 6 7 800 9 10\ncpu0 0\ncpu1 0\nintr 5\n";
        assert_eq!([stat, ""].map(stolen_time), [Some(Duration::from_secs(4)), None]);
    }
}
