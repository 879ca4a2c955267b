//! One machine's part in an attempt: its shards, and its lines to the operator's other machines.
//!
//! A shard that fails tells its site why, and the beats carry that to all machines. Only then are the other shards
//! woken. So the server's complaint names the cause, and not one of its echoes.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use gridlock_circuit::{Fabric, Mailbox, Outlet};
use gridlock_platform::network::Connection;
use gridlock_platform::{
    clock,
    thread::{self, Scope},
};
use gridlock_protocol::{CIRCUIT, Digest};
use gridlock_rules::run::{Complaint, RunFault};

use super::{
    assignment::Assignment,
    calls,
    line::{Address, Arrival, BEAT, Beat, End, Outbox, Receiver, Trouble},
};
use crate::links::{Hello, Meter, Port};

/// A shard waits while its machine has this much to send. Only the dealing of a large input gets there.
const MOST_UNSENT_WORDS: usize = 32 << 20;

pub(super) struct Site {
    pub assignment: Assignment,
    pub machine: usize,
    /// By shard. Only those of this machine are used.
    mailboxes: Vec<Arc<Mailbox>>,
    /// By machine.
    outboxes: Vec<Outbox>,
    /// The words in all of those.
    unsent_words: AtomicUsize,
    /// To other operators, and not yet reported.
    bytes_sent: Arc<AtomicU64>,
    /// By shard. Only those of this machine's followers are used.
    pub followers: Vec<Arc<Meter>>,
    trouble: OnceLock<Trouble>,
    /// On the server, that of the first shard.
    meter: Option<Arc<Meter>>,
    is_finished: AtomicBool,
    is_over: AtomicBool,
}

/// Ends a site's threads and connections when it is dropped.
pub(super) struct Running<'a>(&'a Site);

impl Site {
    pub fn new(assignment: Assignment, machine: usize, meter: Option<Arc<Meter>>) -> Arc<Self> {
        let bytes_sent = Arc::<AtomicU64>::default();
        let follower = |_| Arc::new(Meter::new(bytes_sent.clone()));
        Arc::new(Self {
            followers: (0..assignment.placement.shards()).map(follower).collect(),
            machine,
            mailboxes: (0..assignment.placement.shards()).map(|_| Arc::default()).collect(),
            outboxes: (0..assignment.placement.machines()).map(|_| Outbox::default()).collect(),
            unsent_words: AtomicUsize::new(0),
            assignment,
            bytes_sent,
            trouble: OnceLock::new(),
            meter,
            is_finished: AtomicBool::new(false),
            is_over: AtomicBool::new(false),
        })
    }

    /// Starts its lines, and a thread that calls `follow` for each of its shards but the first.
    pub fn start<'scope>(
        self: &'scope Arc<Self>,
        scope: &Scope<'scope, '_>,
        port: &'scope Port,
        follow: impl Fn(usize) + Copy + Send + 'scope,
    ) -> Running<'scope> {
        let running = Running(self);
        let placement = &self.assignment.placement;
        for other in (0..placement.machines()).filter(|&other| other != self.machine) {
            scope.spawn(move || self.keep_line(port, other));
        }
        for shard in (1..placement.shards()).filter(|&shard| placement.machine_of(shard) == self.machine) {
            scope.spawn(move || follow(shard));
        }
        running
    }

    /// The end of one of its shards.
    pub fn fabric(self: &Arc<Self>, shard: usize) -> Fabric {
        let outlet = |to| Arc::new(ToShard { site: self.clone(), to }) as Arc<dyn Outlet>;
        Fabric::new(shard, self.mailboxes[shard].clone(), (0..self.mailboxes.len()).map(outlet).collect())
    }

    /// Stops all shards of this operator. Only the first reason counts.
    pub fn halt(&self, complaint: Complaint, culprit: Option<usize>) {
        if self.trouble.set(Trouble { complaint, culprit }).is_ok() {
            if let Some(meter) = self.meter.as_ref().filter(|_| !self.is_finished()) {
                meter.halt(complaint);
            }
            for mailbox in &self.mailboxes {
                (0..self.mailboxes.len()).for_each(|shard| mailbox.hang_up(shard));
            }
        }
    }

    pub fn trouble(&self) -> Option<Trouble> {
        self.trouble.get().copied()
    }

    /// Notes that the result is sealed, so that the loss of a worker no longer matters.
    pub fn finish(&self) {
        self.is_finished.store(true, Relaxed);
    }

    pub fn is_finished(&self) -> bool {
        self.is_finished.load(Relaxed)
    }

    fn end(&self) {
        self.is_over.store(true, Relaxed);
        // Nobody will hear of this one.
        self.halt(RunFault::Disconnected.by_someone(), None);
    }

    /// Sleeps for a beat, and says whether to go on.
    pub fn pause(&self) -> bool {
        thread::sleep(BEAT);
        !self.is_over()
    }

    pub fn take_bytes_sent(&self) -> u64 {
        self.bytes_sent.swap(0, Relaxed)
    }

    /// Whether one of its followers waits for another operator. That is a wait of the whole member, or else a liar's
    /// delay there would earn time as [work](Meter::count_processors).
    pub fn is_waiting(&self) -> bool {
        self.followers.iter().any(|meter| meter.is_waiting())
    }

    fn keep_line(&self, port: &Port, other: usize) {
        let [outgoing, incoming] = match self.connect(port, other) {
            Ok(wires) => wires,
            Err(error) => return self.lose(port, other, error),
        };
        let beat = || Beat {
            bytes_sent: if other == 0 { self.take_bytes_sent() } else { 0 },
            is_waiting: self.is_waiting(),
            trouble: self.trouble(),
        };
        thread::scope(|scope| {
            // A line that is broken shows at its receiving ends, as a hang-up or as silence.
            scope.spawn(|| self.outboxes[other].send_all(outgoing, self, beat).ok());
            let Err(error) = self.receive(incoming, other);
            self.lose(port, other, error);
        });
    }

    /// A worker's part ends when its server hangs up or falls silent.
    fn lose(&self, port: &Port, other: usize, error: io::Error) {
        if other == 0 {
            return self.end();
        }
        if self.trouble().is_none() && !self.is_finished() {
            tracing::warn!(worker = self.assignment.placement.address(other), %error, "lost a worker");
        }
        self.halt(RunFault::Local.by(port.me), Some(other));
    }

    /// The outgoing connection and the incoming one. The lower number makes both calls, so a worker need not be able to
    /// call its server.
    fn connect(&self, port: &Port, other: usize) -> io::Result<[Connection; 2]> {
        let Assignment { attempt, timeout, placement, .. } = &self.assignment;
        let deadline = clock::now() + 2 * *timeout;
        let address = placement.address(other).filter(|_| self.machine < other);
        if let Some(address) = address.filter(|_| self.machine == 0) {
            calls::assign(port, address, &self.assignment, other, deadline)?;
        }
        let attempt = Digest::of("gridlock v1 lines of an attempt", &(attempt, CIRCUIT));
        let connection = |from: usize, to: usize| {
            let index = from * placement.machines() + to;
            if let Some(address) = address {
                return calls::call(port, address, &Hello::Link { attempt, index }, deadline);
            }
            let tries = std::iter::repeat_with(|| port.claim(port.me, attempt, index));
            let mut tries = tries.take_while(|_| clock::now() < deadline && !self.is_over());
            tries.find_map(|wire| wire).ok_or(ErrorKind::TimedOut.into())
        };
        Ok([connection(self.machine, other)?, connection(other, self.machine)?])
    }

    fn receive(&self, incoming: Connection, other: usize) -> io::Result<std::convert::Infallible> {
        let mut line = Receiver::new(incoming, self, other != 0);
        let mut _waiting = None;
        loop {
            match line.next()? {
                Arrival::Message(Address { from, to, channel }, words) => {
                    self.mailboxes.get(to).ok_or(ErrorKind::InvalidData)?.send(from, channel, words)
                }
                Arrival::Beat(Beat { bytes_sent, is_waiting, trouble }) => {
                    _waiting = self.meter.as_deref().filter(|_| is_waiting).map(Meter::waiting);
                    self.bytes_sent.fetch_add(bytes_sent, Relaxed);
                    trouble.into_iter().for_each(|it| self.halt(it.complaint, it.culprit));
                }
            }
        }
    }

    fn post(&self, machine: usize, address: Address, words: Vec<u64>) {
        while self.trouble().is_none() {
            if self.unsent_words.load(Relaxed) < MOST_UNSENT_WORDS {
                self.unsent_words.fetch_add(words.len(), Relaxed);
                return self.outboxes[machine].post(address, words);
            }
            thread::sleep(Duration::from_millis(1));
        }
    }
}

impl End for Site {
    fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    fn timeout(&self) -> Duration {
        self.assignment.timeout
    }

    fn count_as_sent(&self, words: usize) {
        self.unsent_words.fetch_sub(words, Relaxed);
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.0.end();
    }
}

struct ToShard {
    site: Arc<Site>,
    to: usize,
}

impl Outlet for ToShard {
    fn send(&self, from: usize, channel: u64, words: Vec<u64>) {
        let Self { ref site, to } = *self;
        match site.assignment.placement.machine_of(to) {
            machine if machine == site.machine => site.mailboxes[to].send(from, channel, words),
            machine => site.post(machine, Address { from, to, channel }, words),
        }
    }

    /// [`Site::halt`] does that, once the reason is known.
    fn hang_up(&self, _: usize) {}
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use gridlock_circuit::{Int, Leak, Opener, Span};
    use gridlock_clearing::{Job, Mode};
    use gridlock_mpc::Member;
    use gridlock_mpc_harness::Harness;
    use gridlock_rules::run::Servers;
    use gridlock_sharing::ServerId;

    use super::*;
    use crate::{links::TlsNetwork, shards::placement::Placement, testing};

    /// An assignment for a server and two workers, and the workers' ports.
    fn two_workers() -> (Assignment, [Port; 2]) {
        let charter = testing::charter(ServerId::ALL.map(|_| "localhost:1".into()));
        let key = testing::key(ServerId::ALL[0]);
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let workers = listeners.iter().map(|it| it.local_addr().unwrap().to_string()).collect();
        let network = |listener| Box::new(TlsNetwork::new(charter.clone(), &key, listener).unwrap());
        let ports = listeners.map(|listener| Port::new(&charter, &key, network(listener)).unwrap());
        let assignment = Assignment {
            attempt: Digest([0; 32]),
            members: Servers::default(),
            operators: Vec::new(),
            job: Job {
                firms: Vec::new(),
                mode: Mode::Fixed,
                audited: false,
                coins: Default::default(),
                matching: Default::default(),
            },
            timeout: Duration::from_secs(2),
            least_rate: None,
            placement: Placement { workers, counterparts: vec![Default::default(); 3] },
        };
        (assignment, ports)
    }

    /// Machines 1 and 2, with their lines. The first has the member's meter, as a server does.
    fn with_two_sites(test: impl FnOnce(&Meter, [&Arc<Site>; 2])) {
        let (assignment, [own, other]) = two_workers();
        let meter = Arc::<Meter>::default();
        let near = Site::new(assignment.clone(), 1, Some(meter.clone()));
        let far = Site::new(assignment, 2, None);
        thread::scope(|scope| {
            let _running = [Running(&near), Running(&far)];
            scope.spawn(|| other.listen(|| !far.is_over(), |_, _, _| Ok(())));
            scope.spawn(|| near.keep_line(&own, 2));
            scope.spawn(|| far.keep_line(&other, 1));
            scope.spawn(|| crate::shards::first::report(&meter, &near));
            test(&meter, [&near, &far]);
        });
    }

    #[test]
    fn a_member_waits_while_a_follower_on_any_of_its_machines_does() {
        with_two_sites(|meter, [near, far]| {
            let becomes = |is_waiting| (0..600).any(|_| near.pause() && meter.is_waiting() == is_waiting);
            for follower in [&near.followers[1], &far.followers[2]] {
                let waiting = follower.waiting();
                assert!(becomes(true));
                drop(waiting);
                assert!(becomes(false));
            }
        });
    }

    #[test]
    fn messages_of_many_pieces_arrive_whole_and_in_the_order_of_their_channels() {
        with_two_sites(|_, [near, far]| {
            let messages = [(1, 1_000_003), (1, 5), (2, 100_001), (3, 0), (2, 7)]
                .map(|(channel, len)| (channel, Vec::from_iter(len..2 * len)));
            let outlet = ToShard { site: near.clone(), to: 2 };
            messages.iter().for_each(|(channel, words)| outlet.send(0, *channel, words.clone()));
            let fabric = far.fabric(2);
            let channels = [fabric.clone(), fabric.fork(), fabric.fork(), fabric.fork()];
            for (channel, words) in messages {
                assert!(
                    channels[channel as usize].broadcast(Vec::new()).is_ok_and(|arrived| arrived == words)
                );
            }
        });
    }

    /// Each pass has two carriers, and its messages have many pieces.
    #[test]
    fn an_exchange_goes_there_and_back_over_a_line() {
        const ROWS: usize = 200_003;
        let destination = |row: usize| row * 7919 % ROWS;
        with_two_sites(|_, sites| {
            let harness = Harness::new(1);
            let join = |me, transport, mut fabric: Fabric| {
                if me == harness.committee.members()[0] {
                    let site = sites[fabric.shard()];
                    let outlets = [1, 2].map(|to| Arc::new(ToShard { site: site.clone(), to }) as _);
                    fabric =
                        Fabric::new(fabric.shard(), site.mailboxes[site.machine].clone(), outlets.into());
                }
                Member::shard(me, harness.committee, &[0; 32], harness.tuning, transport, fabric)
            };
            let outcomes = harness.run_shards_with(2, join, |_, member| {
                let opener = &mut Opener::new(member)?;
                let [from, to] = [50_001, 150_000].map(|first| Span::new([first, ROWS - first]));
                let index = Int::public(&from, 0..=ROWS as i128, |row| destination(row) as i64);
                let route = opener.route(&index, &to, Leak::ShuffledPermutation)?;
                let there = opener.send(&route, &Int::positions(&from))?;
                let back = opener.send(&route.inverse(&from), &there.xor(&Int::positions(&to)))?;
                opener.open_rows(back.bits(), Leak::Optimality)
            });
            let expected = Vec::from_iter((0..ROWS).map(|row| (row ^ destination(row)) as u64));
            assert!(outcomes.iter().flatten().all(|rows| rows.as_ref() == Ok(&expected)));
        });
    }

    #[test]
    fn a_message_for_no_shard_ends_the_line_and_an_order_that_is_cut_short_is_refused() {
        with_two_sites(|_, [near, far]| {
            ToShard { site: near.clone(), to: 2 }.send(0, 0, vec![0, 9]);
            assert!(crate::shards::Order::next(&far.fabric(2)).is_err());
            assert!(far.trouble().is_none());
            near.post(2, Address { from: 1, to: 3, channel: 0 }, vec![0]);
            assert!((0..600).any(|_| far.pause() && far.trouble().is_some()));
            assert_eq!(far.trouble().unwrap().culprit, Some(1));
        });
    }

    /// The other port takes both calls, and then neither reads nor writes.
    #[test]
    fn a_long_message_to_a_paused_machine_holds_its_sender_only_for_the_timeout() {
        let (assignment, [own, paused]) = two_workers();
        let site = Site::new(assignment, 1, None);
        thread::scope(|scope| {
            let _running = Running(&site);
            scope.spawn(|| paused.listen(|| !site.is_over(), |_, _, _| Ok(())));
            scope.spawn(|| site.keep_line(&own, 2));
            let outlet = ToShard { site: site.clone(), to: 2 };
            (0..2).for_each(|_| outlet.send(1, 0, vec![0; MOST_UNSENT_WORDS]));
            assert_eq!(site.trouble().unwrap().culprit, Some(2));
        });
    }
}
