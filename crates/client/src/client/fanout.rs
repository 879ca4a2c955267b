//! Sends one request to several servers until enough have answered. It retries with exponential
//! backoff, hedges (asks another server when one is slow), and decides when to give up.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use gridlock_net::NetError;
use gridlock_net::runtime::{Instant, JoinSet, sleep, sleep_until, timeout};
use gridlock_protocol::{
    PublicKey, QUORUM, Refusal, Request, Response, SERVERS, ServerId, Session, WITNESSES,
};

use super::{Client, backlog::Place};
use crate::{Error, Trouble, Troubles};

/// How long one attempt may take, bulk data aside. Servers hold a request for 20 s at most.
const ATTEMPT: Duration = Duration::from_secs(25);
/// The slowest line for which we allow. All copies of the bulk data share it.
const BYTES_A_SECOND: u64 = 100_000;
/// How long one server has to itself, bulk data aside, before the next is asked as well.
const HEDGE: Duration = Duration::from_secs(1);
/// How long a refusal by only three or four must stand. One of them may be honest and merely behind.
pub const REFUSAL_GRACE: Duration = Duration::from_secs(2);
/// How long the slowest servers may go on receiving a book that is already saved.
const LINGER: Duration = Duration::from_secs(5);
/// A request that is still in trouble after this long may be going to the servers of an old charter.
const AMENDMENT_SUSPECTED: Duration = Duration::from_secs(1);
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LAST_BACKOFF: Duration = Duration::from_secs(5);

/// Whom to ask.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Recipients {
    /// All at once.
    All,
    /// One, then another whenever those asked are slow or no help. The number spreads the load.
    OneByOne(u64),
}

type Build = dyn Fn(ServerId, Session) -> Request + Send + Sync;

/// One request, put to some or all of the servers. Dropping it abandons what is under way.
pub struct Fanout<'a> {
    pub client: &'a Client,
    build: Arc<Build>,
    /// How long one copy of the bulk data may take.
    extra: Duration,
    place: Place<'a>,
    pub started: Instant,
    /// When to look whether the time is up. Earlier requests may have moved that: see [`Self::latest_deadline`].
    deadline: Instant,
    /// Each has the server, the key that it was asked under, and its answer.
    attempts: JoinSet<(ServerId, PublicKey, Result<Response, NetError>)>,
    /// Those not asked yet, the next one last.
    unasked: Vec<ServerId>,
    hedge_at: Instant,
    servers: [ServerState; SERVERS],
    /// When a refusal that three have given becomes final.
    refusal_final_at: Option<Instant>,
    recipients: Recipients,
}

#[derive(Clone, Default)]
struct ServerState {
    asked: u32,
    heard: bool,
    trouble: Option<Trouble>,
}

impl<'a> Fanout<'a> {
    /// Starts asking. `bulk_bytes` is about what has to travel.
    pub fn start(
        client: &'a Client,
        recipients: Recipients,
        bulk_bytes: usize,
        build: impl Fn(ServerId, Session) -> Request + Send + Sync + 'static,
    ) -> Self {
        let rest = client.rest();
        let now = Instant::now() + rest;
        let extra = Duration::from_micros(bulk_bytes as u64 * (1_000_000 / BYTES_A_SECOND));
        let mut unasked = ServerId::ALL.to_vec();
        if let Recipients::OneByOne(spread) = recipients {
            unasked.rotate_left((spread % SERVERS as u64) as usize);
            unasked.sort_by_cached_key(|server| !client.shared().suspect[server.index()].load(Relaxed));
        }
        let mut fanout = Self {
            client,
            build: Arc::new(build),
            extra,
            place: client.shared().backlog.join(extra),
            started: now,
            deadline: now + client.options.timeout + extra,
            attempts: JoinSet::new(),
            unasked,
            hedge_at: now,
            servers: Default::default(),
            refusal_final_at: None,
            recipients,
        };
        (0..if recipients == Recipients::All { SERVERS } else { 1 })
            .for_each(|_| fanout.ask_another_after(rest));
        fanout
    }

    /// The next answer that is not a refusal. Servers that fail or refuse are asked again meanwhile.
    pub async fn next(&mut self) -> Result<(ServerId, Response), Error> {
        let answer = self.next_answer().await;
        self.place.is_answered = !matches!(answer, Err(Error::NoQuorum(_)));
        self.client.pace.iter().for_each(|pace| pace.restart());
        answer
    }

    async fn next_answer(&mut self) -> Result<(ServerId, Response), Error> {
        loop {
            self.client.shared().check_version()?;
            if let Some(refusal) = self.final_refusal() {
                let is_replaced = refusal == Refusal::UnknownFirm && self.client.was_a_member;
                return Err(Error::Refused(if is_replaced { Refusal::Unauthorised } else { refusal }));
            }
            let hedge_at = Some(self.hedge_at).filter(|_| !self.unasked.is_empty());
            let wake_at = hedge_at.into_iter().chain(self.refusal_final_at).fold(self.deadline, Instant::min);
            tokio::select! {
                Some(Ok((server, key, answer))) = self.attempts.join_next() => {
                    // A former operator does not speak for its seat.
                    let is_seated = key == self.client.charter().operator(server).key;
                    let answer = if is_seated { answer } else { Err(NetError::WrongKey) };
                    self.servers[server.index()].heard = true;
                    self.client.shared().note_version(server, &answer);
                    self.client.shared().suspect[server.index()].store(answer.is_err(), Relaxed);
                    match answer {
                        Ok(Response::Refused(refusal)) => self.reject(server, Trouble::Refused(refusal)),
                        Err(error) => self.reject(server, error.into()),
                        Ok(response) => {
                            self.servers[server.index()].trouble = None;
                            return Ok((server, response));
                        }
                    }
                }
                () = sleep_until(wake_at) => {
                    if wake_at == self.deadline {
                        self.deadline = self.latest_deadline();
                        if self.deadline <= Instant::now() {
                            return Err(Error::NoQuorum(self.troubles()));
                        }
                    }
                    if Some(wake_at) == hedge_at {
                        self.suspect_the_silent();
                        self.ask_another();
                    }
                }
            }
        }
    }

    fn latest_deadline(&self) -> Instant {
        self.place.clock_starts(self.started) + self.client.options.timeout + self.time_for_copies()
    }

    /// For as many as travel at once.
    fn time_for_copies(&self) -> Duration {
        self.extra * if self.recipients == Recipients::All { SERVERS } else { WITNESSES } as u32
    }

    /// It grows with each attempt, so that a longer timeout helps on a still slower line.
    fn attempt_time(&self, server: ServerId) -> Duration {
        ATTEMPT + self.time_for_copies() * self.servers[server.index()].asked + self.place.ahead
    }

    /// One of any three servers is sound, so further copies would only take the line from it.
    fn hedge_time(&self) -> Duration {
        let awaited = self.servers.iter().filter(|state| state.asked > 0 && !state.heard).count();
        HEDGE + if awaited == WITNESSES { self.time_for_copies() } else { self.extra / 20 }
    }

    /// Notes that a server's answer will not do, and asks it again after a pause.
    pub fn reject(&mut self, server: ServerId, trouble: Trouble) {
        if self.started.elapsed() > AMENDMENT_SUSPECTED {
            self.client.search_for_amendments();
        }
        let state = &mut self.servers[server.index()];
        state.trouble = Some(trouble);
        let ceiling = FIRST_BACKOFF.saturating_mul(1 << state.asked.min(16)).min(LAST_BACKOFF);
        // Jitter keeps firms that were turned away together from coming back together.
        let jitter = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
        self.ask(server, ceiling.mul_f64(0.5 + jitter / 2.0));
        self.ask_another();
    }

    /// Asks one more server, if any is left.
    pub fn ask_another(&mut self) {
        self.ask_another_after(Duration::ZERO);
    }

    fn ask_another_after(&mut self, pause: Duration) {
        if let Some(server) = self.unasked.pop() {
            self.ask(server, pause);
            self.hedge_at = Instant::now() + pause + self.hedge_time();
        }
    }

    /// Lets attempts under way finish in the background, unless too many are doing so already.
    pub fn linger(mut self) {
        if !self.has_heard_all()
            && let Ok(permit) = self.client.shared().lingering.clone().try_acquire_owned()
        {
            gridlock_net::runtime::spawn(timeout(LINGER + self.extra, async move {
                while self.attempts.join_next().await.is_some() {}
                drop(permit);
            }));
        }
    }

    fn ask(&mut self, server: ServerId, pause: Duration) {
        self.servers[server.index()].asked += 1;
        let shared = self.client.shared();
        let key = shared.charter.operator(server).key;
        let link = shared.link(server);
        let build = self.build.clone();
        let timeout = self.attempt_time(server);
        let observer = self.client.observer.clone();
        self.attempts.spawn(async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            let asked_at = Instant::now();
            let answer = link.request(timeout, &|session| build(server, session)).await;
            if let Some(observer) = observer {
                observer(server, &build(server, Session([0; 32])), asked_at.elapsed(), &answer);
            }
            (server, key, answer)
        });
    }

    fn has_heard_all(&self) -> bool {
        self.servers.iter().all(|state| state.heard)
    }

    /// Later requests ask these last.
    fn suspect_the_silent(&self) {
        for (state, suspect) in self.servers.iter().zip(&self.client.shared().suspect) {
            suspect.fetch_or(state.asked > 0 && !state.heard, Relaxed);
        }
    }

    /// The refusal that ends the request, if any. It takes three alike, so two malicious servers cannot end it, and
    /// they must stand for [`REFUSAL_GRACE`]. Five alike end it at once, unless a server that has yet to answer
    /// could settle the matter alone, as with a statement.
    fn final_refusal(&mut self) -> Option<Refusal> {
        let refusals = || {
            self.servers.iter().filter_map(|state| match &state.trouble {
                Some(Trouble::Refused(refusal)) if !refusal.is_temporary() => Some(refusal),
                _ => None,
            })
        };
        let counted =
            refusals().map(|refusal| (refusal, refusals().filter(|&other| other == refusal).count()));
        let Some((refusal, alike)) =
            counted.max_by_key(|&(_, alike)| alike).filter(|&(_, alike)| alike >= WITNESSES)
        else {
            self.refusal_final_at = None;
            return None;
        };
        let now = Instant::now();
        let is_hopeless = alike >= QUORUM && (self.recipients == Recipients::All || self.has_heard_all());
        let is_final = now >= *self.refusal_final_at.get_or_insert(now + REFUSAL_GRACE);
        (is_final || is_hopeless).then(|| refusal.clone())
    }

    fn troubles(&self) -> Troubles {
        let trouble = |(server, state): (ServerId, &ServerState)| {
            let silence = (!state.heard).then_some(NetError::TimedOut.into());
            Some((server, state.trouble.clone().or(silence)?))
        };
        Troubles(ServerId::ALL.into_iter().zip(&self.servers).filter_map(trouble).collect())
    }
}

#[cfg(test)]
mod tests {
    use gridlock_protocol::{Charter, Operator, SecretKey, Terms};

    use super::*;

    /// The tests never yield, so no connection is made and none carries anything. They read deadlines, and wait for none.
    fn client() -> Client {
        let operators = ServerId::ALL.map(|server| {
            let address = format!("127.0.0.1:{}", server.index() + 1);
            let (peer_address, run_address) = (address.clone(), address.clone());
            let key = SecretKey::generate().public();
            Operator { name: String::new(), key, address, peer_address, run_address }
        });
        Client::new(Charter::new(Terms::new("Silent", "EUR", operators.to_vec())).unwrap())
    }

    #[tokio::test]
    async fn seven_copies_of_a_book_have_the_time_that_one_line_needs_for_them() {
        let client = client();
        let save = Fanout::start(&client, Recipients::All, 2_000_000, |_, _| Request::Enactments(0));
        let needed = Duration::from_secs(140);
        assert!(
            save.attempt_time(ServerId::ALL[0]) > needed && save.latest_deadline() > save.started + needed
        );
    }

    #[tokio::test]
    async fn three_downloads_have_the_line_to_themselves() {
        let client = client();
        let mut fetch =
            Fanout::start(&client, Recipients::OneByOne(0), 4_000_000, |_, _| Request::Enactments(0));
        (0..2).for_each(|_| fetch.ask_another());
        let needed = Duration::from_secs(120);
        assert!(fetch.attempt_time(ServerId::ALL[6]) > needed);
        assert!(fetch.hedge_at.min(fetch.latest_deadline()) > fetch.started + needed);
    }

    #[tokio::test]
    async fn timeouts_stop_growing_while_nothing_is_carried() {
        let client = client();
        let start = |_| Fanout::start(&client, Recipients::All, 1_000_000, |_, _| Request::Enactments(0));
        let waiting = Vec::from_iter((0..1000).map(start));
        let timeouts = [0, 499, 999].map(|i| (waiting[i].latest_deadline() - waiting[i].started).as_secs());
        assert_eq!(timeouts, [130, 140, 140]);
    }
}
