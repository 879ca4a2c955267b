//! Strangers and ill-meaning firms against seven real servers: each is told why not, and nothing changes.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use gridlock_client::{Client, Draft, Error, Owner, SealedBook};
use gridlock_cluster::Founding;
use gridlock_net::Link;
use gridlock_protocol::{
    EarlyClose, Endorsed, Enrolment, FirmId, Invalid, Limits, Lookup, Member, Question, Refusal, Request,
    Response, RunId, SERVERS, ScheduleMode, SecretKey, ServerId, Session, SignedQuestion, VERSION, decode,
};

use crate::Cooperative;

const PATIENCE: Duration = Duration::from_secs(120);

struct Target {
    cooperative: Cooperative,
    client: Client,
}

impl Target {
    async fn start(limits: Limits) -> Self {
        Self::founded(&Founding { audited: true, limits, ..Founding::default() }).await
    }

    async fn founded(founding: &Founding) -> Self {
        let cooperative = Cooperative::start(founding).await;
        Self { client: cooperative.client.with_timeout(PATIENCE), cooperative }
    }

    async fn enrol(&self, id: &str, replaced: Option<&Member>, max_slots: u32) -> (Owner, Member) {
        let (id, key) = (FirmId::new(id).unwrap(), SecretKey::generate());
        let member =
            Member { replaces: replaced.map(Member::digest), ..Member::new(id, key.public(), max_slots) };
        assert_eq!(
            self.cooperative
                .cluster
                .operators()
                .enrol(&self.client, std::slice::from_ref(&member))
                .await
                .unwrap(),
            []
        );
        (Owner { tag: member.id.tag(), key }, member)
    }

    fn book(
        &self,
        owner: &Owner,
        sequence: u64,
        accounts_for: Option<RunId>,
        slots_a_side: u32,
    ) -> SealedBook {
        let draft = Draft::blank(sequence, accounts_for, slots_a_side).unwrap();
        SealedBook::seal(self.client.charter(), owner, draft)
    }

    fn endorse<T: gridlock_protocol::Signable>(&self, message: T, signers: usize) -> Endorsed<T> {
        let mut endorsed = Endorsed::new(message);
        for &server in &ServerId::ALL[..signers] {
            let key = self.cooperative.server_dir(server).key().unwrap();
            endorsed.endorse(self.client.charter(), &key).unwrap();
        }
        endorsed
    }

    fn ask(&self, server: ServerId, session: Session, question: Question, key: &SecretKey) -> Request {
        Request::Ask(SignedQuestion::new(self.client.charter().id(), server, session, question, key))
    }

    /// Each of the seven must refuse for this reason, once it has caught up with the others.
    async fn all_refuse(&self, reason: impl Into<Refusal>, request: impl Fn(ServerId, Session) -> Request) {
        let reason = reason.into();
        let refuses = async |server| {
            let link = Link::to_api(self.client.charter(), server);
            let mut last = None;
            for _ in 0..100 {
                match link.request(PATIENCE, |session| request(server, session)).await.unwrap() {
                    Response::Refused(refusal) if refusal == reason => return,
                    Response::Refused(refusal) => last = Some(refusal),
                    answer => panic!("server {server} should say {reason:?}, and said {answer:?}"),
                }
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
            panic!("server {server} should say {reason:?}, and said {last:?}");
        };
        join_all(ServerId::ALL.map(refuses)).await;
    }

    async fn all_refuse_book(&self, reason: impl Into<Refusal>, book: &SealedBook) {
        self.all_refuse(reason, |server, _| Request::Save(book.deposit(server).into())).await;
    }

    /// Waits until each of the seven has applied all that was saved so far for this firm.
    async fn until_all_know(&self, owner: &Owner) {
        let agreed = self.client.account(owner).await.unwrap();
        for server in ServerId::ALL {
            let link = Link::to_api(self.client.charter(), server);
            let ask = |session| self.ask(server, session, Question::Account(owner.tag), &owner.key);
            while !matches!(link.request(PATIENCE, ask).await.unwrap(), Response::Account(it) if *it == agreed)
            {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    }
}

fn neighbour(server: ServerId) -> ServerId {
    ServerId::ALL[(server.index() + 1) % SERVERS]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_charter_of_version_2_still_limits_the_books_of_a_run() {
    let limits = Limits { max_books_a_run: 3, ..Limits::default() };
    let it = Target::founded(&Founding { version: Some(2), limits, ..Founding::default() }).await;
    let (firm, _) = it.enrol("FIRM", None, 64).await;
    for sequence in 1..=3 {
        it.client.save(&it.book(&firm, sequence, None, 4)).await.unwrap();
    }
    it.until_all_know(&firm).await;
    it.all_refuse_book(Refusal::TooManyBooks, &it.book(&firm, 4, None, 4)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_requests_are_refused_and_change_nothing() {
    let it = Target::start(Limits { max_books_a_run: 3, ..Limits::default() }).await;
    let ((thief, stolen), (other, _)) =
        tokio::join!(it.enrol("VICTIM", None, 64), it.enrol("OTHER", None, 64));
    let (victim, in_force) = it.enrol("VICTIM", Some(&stolen), 64).await;
    let [old, current] = [1, 2].map(|sequence| it.book(&victim, sequence, None, 4));
    it.client.save(&old).await.unwrap();
    let saved = it.client.save(&current).await.unwrap();
    it.until_all_know(&victim).await;
    let before = it.client.account(&victim).await.unwrap();

    // An operator's look-up, passed on by a server or replayed on another connection.
    let lookup = |server, session| {
        Request::Member(it.endorse(Lookup::new(it.client.charter(), server, session, victim.tag), 1))
    };
    it.all_refuse(Refusal::Unauthorised, |server, session| lookup(neighbour(server), session)).await;
    it.all_refuse(Refusal::Unauthorised, |server, _| lookup(server, Session([0; 32]))).await;
    let unbound = it.endorse(Lookup { firm: victim.tag, recipient: Default::default() }, 1);
    it.all_refuse(Refusal::Unauthorised, |_, _| Request::Member(unbound.clone())).await;

    // Malformed.
    let link = Link::to_api(it.client.charter(), ServerId::ALL[0]);
    for bytes in
        [vec![], vec![VERSION, 1, 2, 3], vec![VERSION + 1], [vec![VERSION], vec![3; 3 << 20]].concat()]
    {
        assert!(matches!(decode(&link.call(PATIENCE, bytes).await.unwrap()), Ok(Response::Refused(_))));
    }
    let next = it.book(&victim, 3, None, 4);
    it.all_refuse(Invalid::Contents, |server, _| {
        let mut deposit = next.deposit(server);
        Arc::make_mut(&mut deposit.body).blob[0] ^= 1;
        Request::Save(deposit.into())
    })
    .await;
    it.all_refuse_book(Invalid::Shape, &it.book(&victim, u64::MAX, None, 4)).await;
    it.all_refuse_book(Refusal::NotPublished, &it.book(&victim, 3, Some(RunId::FIRST), 4)).await;

    // Oversized.
    it.all_refuse_book(Refusal::OverQuota { slots: 72, max_slots: 64 }, &it.book(&victim, 3, None, 36)).await;
    for sequence in 1..=3 {
        it.client.save(&it.book(&other, sequence, None, 4)).await.unwrap();
    }
    it.until_all_know(&other).await;
    // Any two books have three servers in common.
    let began = std::time::Instant::now();
    for sequence in 4..=5 {
        it.client.save(&it.book(&other, sequence, None, 4)).await.unwrap();
    }
    assert!(began.elapsed() >= Duration::from_secs(5), "books beyond a run's number are not paced");

    // Replayed, also by a server that was sent the original.
    it.all_refuse_book(Refusal::Superseded { newest: 2 }, &old).await;
    it.all_refuse(Invalid::Seed, |server, _| Request::Save(next.deposit(neighbour(server)).into())).await;
    let book = Question::Book(victim.tag, current.id());
    it.all_refuse(Refusal::UnknownFirm, |server, session| {
        it.ask(neighbour(server), session, book, &victim.key)
    })
    .await;
    it.all_refuse(Refusal::UnknownFirm, |server, _| it.ask(server, Session([0; 32]), book, &victim.key))
        .await;
    assert_eq!(
        it.client
            .enrol(&it.endorse(Enrolment { last_run: RunId(u64::MAX), members: vec![stolen.clone()] }, 3))
            .await
            .unwrap(),
        [0]
    );
    assert_eq!(it.client.save(&current).await.unwrap().admission, saved.admission);

    // Unauthorised.
    let stranger = Owner { tag: FirmId::new("STRANGER").unwrap().tag(), key: SecretKey::generate() };
    assert!(matches!(
        it.client.save(&it.book(&stranger, 1, None, 4)).await,
        Err(Error::Refused(Refusal::UnknownFirm))
    ));
    it.all_refuse_book(Refusal::UnknownFirm, &it.book(&thief, 3, None, 4)).await;
    let two = it.endorse(
        Enrolment { last_run: RunId(u64::MAX), members: vec![in_force.successor(stolen.key, 64)] },
        2,
    );
    it.all_refuse(Invalid::TooFewSignatures { got: 2, needed: 3 }, |_, _| Request::Enrol(two.clone())).await;
    let close = |signers| it.endorse(EarlyClose { run: RunId::FIRST, mode: ScheduleMode::Fixed }, signers);
    it.all_refuse(Invalid::TooFewSignatures { got: 4, needed: 5 }, |_, _| Request::Close(close(4))).await;
    let statement = Question::Statement(victim.tag, RunId::FIRST);
    it.all_refuse(Refusal::NotPublished, |server, session| it.ask(server, session, statement, &victim.key))
        .await;
    assert_eq!(it.client.account(&victim).await.unwrap(), before);

    // Once there is something to steal.
    it.client.close(&close(5)).await.unwrap();
    it.cooperative.until_published(RunId::FIRST).await;
    it.client.close(&close(5)).await.unwrap();
    let optimal = it.endorse(EarlyClose { run: RunId::FIRST, mode: ScheduleMode::UntilOptimal }, 5);
    let refusal = it.client.close(&optimal).await.unwrap_err().to_string();
    assert!(refusal.contains("in another mode"), "{refusal}");
    assert_eq!(
        it.client.account(&victim).await.unwrap().open_run,
        RunId(2),
        "a replayed close closes nothing"
    );
    let questions = [statement, book, Question::Account(victim.tag), Question::Audit(RunId::FIRST)];
    let attempts =
        questions.into_iter().flat_map(|question| [(question, &thief.key), (question, &other.key)]);
    let it = &it;
    join_all(attempts.map(|(question, key)| {
        let refusal = question.firm().map_or(Refusal::Unauthorised, |_| Refusal::UnknownFirm);
        it.all_refuse(refusal, move |server, session| it.ask(server, session, question, key))
    }))
    .await;
    let as_its_own = Question::Book(other.tag, current.id());
    it.all_refuse(Refusal::NotKept, |server, session| it.ask(server, session, as_its_own, &other.key)).await;
    current.read(&it.client.statement(&victim, RunId::FIRST).await.unwrap().unwrap()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_that_asks_for_its_large_book_a_thousand_times_at_once_is_put_off() {
    let it = Target::start(Limits::default()).await;
    let ((greedy, _), (modest, _)) =
        tokio::join!(it.enrol("GREEDY", None, 1 << 20), it.enrol("MODEST", None, 64));
    let large = it.book(&greedy, 1, None, 250_000);
    it.client.save(&large).await.unwrap();
    it.until_all_know(&greedy).await;

    let (it, greedy, large) = (&it, &greedy, &large);
    let flood = async |server| {
        let link = Link::to_api(it.client.charter(), server);
        let ask = async |i: usize| {
            let question = [Question::Book(greedy.tag, large.id()), Question::Account(greedy.tag)][i % 2];
            let answer =
                link.request(PATIENCE, |session| it.ask(server, session, question, &greedy.key)).await;
            matches!(answer.unwrap(), Response::Refused(Refusal::Busy))
        };
        join_all((0..1000).map(ask)).await.into_iter().filter(|&put_off| put_off).count()
    };
    let small = it.book(&modest, 1, None, 4);
    let (put_off, saved) = tokio::join!(join_all(ServerId::ALL.map(flood)), async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        it.client.save(&small).await
    });
    saved.unwrap();
    for (server, status) in it.client.statuses(PATIENCE).await {
        let peak_bytes = status.unwrap().peak_rss_bytes;
        assert!(peak_bytes < 600 << 20, "server {server} used {peak_bytes} bytes");
    }
    assert!(put_off.iter().all(|&count| count > 0));
    assert_eq!(it.client.book(greedy, large.id()).await.unwrap().id(), large.id());
}

/// Only Linux shows a process's memory in `/proc`.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn silent_calls_to_the_run_port_take_no_thread_and_no_more_memory_than_is_stated() {
    const CALLS: usize = 256;

    let cooperative = Cooperative::start(&Founding::default()).await;
    let (server, charter) = (ServerId::ALL[0], cooperative.cluster.operators().charter());
    let pid = crate::read(&cooperative.cluster.server_dir(server), "pid");
    let figure = |name: &str| -> usize {
        let status = std::fs::read_to_string(format!("/proc/{}/status", pid.trim())).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        line.split_whitespace().next().unwrap().parse().unwrap()
    };
    let (threads, kib) = (figure("Threads:"), figure("RssAnon:"));
    // Each begins a handshake, so that its answer shows that the server has taken the call.
    let call = |_| {
        let mut socket = std::net::TcpStream::connect(&charter.operator(server).run_address).unwrap();
        let config = gridlock_net::tls::client_config(charter, server, Some(&SecretKey::generate()));
        let mut tls =
            tokio_rustls::rustls::ClientConnection::new(config, gridlock_net::tls::server_name()).unwrap();
        tls.write_tls(&mut socket).and_then(|_| socket.peek(&mut [0])).ok();
        socket
    };
    let _calls: Vec<_> = (0..CALLS).map(call).collect();
    assert!(figure("Threads:") < threads + CALLS / 2);
    assert!(figure("RssAnon:") < kib + 200 * 1024, "that is what 1,024 may take");
}

/// After a fault, an agent's books reach each server in another order. None gets a receipt until five have read it.
#[tokio::test(flavor = "multi_thread")]
async fn books_that_wait_for_other_servers_do_not_block_their_connection() {
    let it = Target::start(Limits::default()).await;
    let book_of_a_new_firm = async |number: usize| {
        let (owner, _) = it.enrol(&format!("FIRM{number}"), None, 64).await;
        it.until_all_know(&owner).await;
        it.book(&owner, 1, None, 4)
    };
    let places = gridlock_net::ListenerLimits::public().first_calls_a_connection;
    let books = join_all((0..2 * places).map(book_of_a_new_firm)).await;

    let server = ServerId::ALL[0];
    let link = Link::to_api(it.client.charter(), server);
    let saves = books
        .iter()
        .map(|book| Box::pin(link.request(PATIENCE, move |_| Request::Save(book.deposit(server).into()))));
    let behind_them = async {
        // More than there are places, since calls that nobody pays for take earned places away.
        for _ in 0..4 * places {
            link.request(PATIENCE, |_| Request::Status).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        (answer, ..) = futures::future::select_all(saves) => panic!("nothing was read until {answer:?}"),
        () = behind_them => {}
    }
}
