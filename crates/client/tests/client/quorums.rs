//! What the client believes, from servers that follow a script.

use std::{
    fs,
    sync::{Arc, Mutex},
};

use gridlock_book::FirmTag;
use gridlock_client::{Client, Draft, Error, Firm, Owner, SealedBook};
use gridlock_net::{ListenerLimits, serve_api};
use gridlock_protocol::*;
use gridlock_sharing::Seeds;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::liars::BRIEFLY;

type Script = dyn Fn(usize, Request) -> Option<Response> + Send + Sync;

/// Seven servers that answer as the script says, or not at all.
struct Stage {
    charter: Charter,
    keys: [SecretKey; SERVERS],
    script: Arc<Mutex<Arc<Script>>>,
}

impl Stage {
    async fn new() -> Self {
        Self::with_limits(ListenerLimits::default()).await
    }

    async fn with_limits(limits: ListenerLimits) -> Self {
        Self::behind(limits, async |socket| socket).await
    }

    /// `link` is given each socket of the charter, and gives the one at which its server listens.
    async fn behind(limits: ListenerLimits, link: impl AsyncFn(TcpListener) -> TcpListener) -> Self {
        let (charter, keys, sockets) = found().await;
        let script = Arc::new(Mutex::new(Arc::new(|_, _| None) as Arc<Script>));
        for (index, socket) in sockets.into_iter().enumerate() {
            let socket = link(socket).await;
            let script = script.clone();
            let handler = move |_, request| {
                let answer = script.lock().unwrap()(index, request);
                async move { if let Some(answer) = answer { answer } else { std::future::pending().await } }
            };
            let (charter, key) = (charter.clone(), keys[index].clone());
            tokio::spawn(serve_api(socket, charter, key, limits, handler));
        }
        Self { charter, keys, script }
    }

    fn play(&self, script: impl Fn(usize, Request) -> Option<Response> + Send + Sync + 'static) -> Client {
        *self.script.lock().unwrap() = Arc::new(script);
        Client::new(self.charter.clone())
    }

    /// The first `count` servers give one answer to everything, and the rest another.
    fn split(&self, count: usize, first: Response, rest: Option<Response>) -> Client {
        let client =
            self.play(move |server, _| if server < count { Some(first.clone()) } else { rest.clone() });
        if count < QUORUM { client.with_timeout(BRIEFLY) } else { client }
    }

    fn endorsed<T: Signable>(&self, message: T, signers: usize) -> Endorsed<T> {
        let mut endorsed = Endorsed::new(message);
        self.keys[..signers].iter().for_each(|key| endorsed.endorse(&self.charter, key).unwrap());
        endorsed
    }

    /// The charter after `count` amendments.
    fn amended(&self, count: u32, edit: impl Fn(&mut Terms)) -> Charter {
        (0..count).fold(self.charter.clone(), |charter, _| {
            let mut amendment =
                Amendment { replaces: charter.digest(), last_run: RunId(7), terms: charter.terms().clone() };
            edit(&mut amendment.terms);
            let (open_run, block) = (RunId(1), (1, Digest([0; 32])));
            let enactment = Enactment {
                amendment,
                open_run,
                first_unpublished: open_run,
                first_undecided: open_run,
                block,
                restores: Default::default(),
            };
            charter.follow(&self.endorsed(enactment, QUORUM)).unwrap()
        })
    }

    fn book(&self) -> SealedBook {
        let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
        SealedBook::seal(&self.charter, &owner, Draft::blank(1, None, 4).unwrap())
    }
}

/// A charter, with its servers' keys and ports.
async fn found() -> (Charter, [SecretKey; SERVERS], Vec<TcpListener>) {
    let keys = ServerId::ALL.map(|_| SecretKey::generate());
    let (mut sockets, mut operators) = (Vec::new(), Vec::new());
    for key in &keys {
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let (peer_address, run_address) = (address.clone(), address.clone());
        operators.push(Operator {
            name: String::new(),
            key: key.public(),
            address,
            peer_address,
            run_address,
        });
        sockets.push(socket);
    }
    let charter = Charter::new(Terms::new("Stage", "EUR", operators)).unwrap();
    (charter, keys, sockets)
}

fn member() -> Member {
    Member::new(FirmId::new("A").unwrap(), SecretKey::generate().public(), 64)
}

fn account(amendments: u32) -> Response {
    Response::Account(Box::new(Account {
        amendments,
        is_suspended: false,
        ended: Vec::new(),
        generation: 0,
        max_slots: 64,
        sequence: 0,
        book: None,
        last_run: None,
        open_run: RunId(1),
        published: None,
        statements: Vec::new(),
        abandoned: Vec::new(),
    }))
}

#[tokio::test]
async fn an_operator_believes_five_servers_and_not_four() {
    let stage = Stage::new().await;
    let close = stage.endorsed(EarlyClose { run: RunId(1), mode: ScheduleMode::Fixed }, QUORUM);
    let (record, other) = (member(), member());
    let batch = stage.endorsed(Enrolment { last_run: RunId(7), members: vec![record.clone()] }, WITNESSES);
    for count in [QUORUM - 1, QUORUM] {
        let closed = stage.split(count, Response::Closed, Some(Response::Abandoned)).close(&close).await;
        assert_eq!(closed.is_ok(), count == QUORUM);

        let rejected = |place| Response::Enrolled { rejected: vec![place] };
        let enrolled = stage.split(count, rejected(7), Some(rejected(8))).enrol(&batch).await;
        assert_eq!(enrolled.ok(), (count == QUORUM).then(|| vec![7]));

        let [ours, theirs] = [&record, &other].map(|it| Response::Member(it.clone().into()));
        let stated = stage.split(count, ours, Some(theirs)).member(record.id.tag(), &stage.keys[0]).await;
        assert_eq!(stated.ok(), (count == QUORUM).then(|| record.clone()));
    }
}

/// The first 256 KiB of each are not throttled, so the link is faster than the slowest that is allowed for. Only a book
/// that has arrived is refused.
#[tokio::test]
async fn large_books_that_share_a_slow_link_get_time_for_those_before_them() {
    let stage =
        Stage::with_limits(ListenerLimits { bytes_a_second: Some(50_000), ..Default::default() }).await;
    let client = stage.play(|_, request| match request {
        Request::Save(_) => Some(Refusal::TooManyBooks.into()),
        _ => Some(Response::Enactments(Vec::new())),
    });
    let client = client.with_timeout(std::time::Duration::from_secs(10));
    let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
    let draft = Draft { backup: vec![0; 400_000], ..Draft::blank(1, None, 4).unwrap() };
    let book = SealedBook::seal(&stage.charter, &owner, draft);
    for saved in futures::future::join_all([(); 6].map(|()| client.save(&book))).await {
        assert!(matches!(saved, Err(Error::Refused(Refusal::TooManyBooks))), "{:?}", saved.err());
    }
}

/// It carries at most 140 kB a second to the server.
async fn slow_link(front: TcpListener) -> TcpListener {
    let back = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = back.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = front.accept().await {
            let (mut from_client, mut to_client) = client.into_split();
            let (mut from_server, mut to_server) = TcpStream::connect(address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });
            tokio::spawn(async move {
                let mut bytes = [0; 14_000];
                while let Ok(count @ 1..) = from_client.read(&mut bytes).await
                    && to_server.write_all(&bytes[..count]).await.is_ok()
                {
                    tokio::time::sleep(std::time::Duration::from_secs_f64(count as f64 / 140e3)).await;
                }
            });
        }
    });
    back
}

#[tokio::test]
async fn small_books_that_share_a_slow_link_get_time_for_those_before_them() {
    let stage = Stage::behind(ListenerLimits::default(), slow_link).await;
    let client = stage.play(|_, request| match request {
        Request::Save(_) => Some(Refusal::TooManyBooks.into()),
        _ => Some(Response::Enactments(Vec::new())),
    });
    let client = client.with_timeout(std::time::Duration::from_secs(3));
    let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
    let draft = Draft { backup: vec![0; 60_000], ..Draft::blank(1, None, 4).unwrap() };
    let book = SealedBook::seal(&stage.charter, &owner, draft);
    for saved in futures::future::join_all([(); 20].map(|()| client.save(&book))).await {
        let has_arrived = matches!(saved, Err(Error::Refused(Refusal::TooManyBooks)));
        assert!(has_arrived, "{:?}", saved.err());
    }
}

#[tokio::test]
async fn servers_whose_lists_of_members_differ_are_asked_again() {
    let (stage, asked) = (Stage::new().await, Mutex::new([false; SERVERS]));
    let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
    let client = stage.play(move |server, request| {
        let is_up_to_date = std::mem::replace(&mut asked.lock().unwrap()[server], true);
        let count = if is_up_to_date { SERVERS } else { server };
        Some(answer_about(vec![MemberPrefix::of(owner.tag); count], &request))
    });
    assert_eq!(client.members_after(&owner, 0).await.unwrap().len(), SERVERS);
}

fn is_for_the_list(request: &Request) -> bool {
    matches!(request, Request::Ask(asked) if matches!(asked.question, Question::Members(..)))
}

fn answer_about(members: Vec<MemberPrefix>, request: &Request) -> Response {
    match is_for_the_list(request) {
        true => Response::Members(members),
        false => Response::MembersDigest(MembersDigest::of_stretches(&members)),
    }
}

#[tokio::test]
async fn a_long_list_of_members_comes_whole_and_in_order() {
    let stage = Stage::new().await;
    let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
    let all = Vec::from_iter((0..100_000).map(|firm| MemberPrefix::of(FirmTag(firm << 32))));
    let served = all.clone();
    let client = stage.play(move |_, request| {
        let Request::Ask(asked) = &request else { return None };
        let (Question::Members(_, known) | Question::MembersDigest(_, known)) = asked.question else {
            return None;
        };
        let most =
            if is_for_the_list(&request) { MemberPrefix::MAX_AN_ANSWER } else { MembersDigest::MAX_MEMBERS };
        Some(answer_about(served[known as usize..].iter().take(most).copied().collect(), &request))
    });
    assert_eq!(client.members_after(&owner, 5).await.unwrap(), all[5..]);
}

/// The first two that are asked for it lie, and the third has enrolled one more firm since.
#[tokio::test]
async fn only_one_honest_server_sends_the_list_of_members() {
    let stage = Stage::new().await;
    let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
    let list = |ids: &str| Vec::from_iter(ids.split(' ').map(|id| MemberPrefix::of(FirmTag::of(id))));
    let unsent = Arc::new(Mutex::new(vec!["A B C", "A B C D", "A B", "A X C"]));
    let to_send = unsent.clone();
    let client = stage.play(move |_, request| {
        let ids = if is_for_the_list(&request) { to_send.lock().unwrap().pop()? } else { "A B C" };
        Some(answer_about(list(ids), &request))
    });
    assert_eq!(client.members_after(&owner, 0).await.unwrap(), list("A B C"));
    assert_eq!(unsent.lock().unwrap().len(), 1);
}

#[tokio::test]
async fn a_wish_with_too_few_signatures_is_not_sent() {
    let (stage, run) = (Stage::new().await, RunId(1));
    let client = stage.split(0, Response::Closed, None);
    let errors = [
        client
            .enrol(&stage.endorsed(Enrolment { last_run: RunId(7), members: vec![member()] }, 2))
            .await
            .err(),
        client.close(&stage.endorsed(EarlyClose { run, mode: ScheduleMode::Fixed }, 4)).await.err(),
        client.abandon(&stage.endorsed(Abandonment { run }, 4)).await.err(),
        client
            .reschedule(&stage.endorsed(Rescheduling { run, revision: 0, cutoff: Default::default() }, 4))
            .await
            .err(),
        client.refresh(&stage.endorsed(Refresh { after: Default::default() }, 4)).await.err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Some(Error::Invalid(_)))), "{errors:?}");
}

/// Or former operators could collect a firm's seeds.
#[tokio::test]
async fn no_book_is_sent_until_five_confirm_the_charter() {
    let stage = Stage::new().await;
    let newcomer = SecretKey::generate().public();
    let replaced = stage.amended(1, |terms| terms.operators[6].key = newcomer).enactments().to_vec();
    let mut forged = replaced.clone();
    forged[0].signatures.pop();
    let save = async |confirming, others: &[_]| {
        let others = others.to_vec();
        let client = stage.play(move |server, request| match request {
            Request::Enactments(0) if server >= confirming => Some(Response::Enactments(others.clone())),
            Request::Enactments(_) => Some(Response::Enactments(Vec::new())),
            _ => Some(Refusal::UnknownFirm.into()),
        });
        let is_hopeless = confirming == QUORUM - 1;
        (if is_hopeless { client.with_timeout(BRIEFLY) } else { client })
            .save(&stage.book())
            .await
            .unwrap_err()
    };
    assert!(matches!(save(5, &forged).await, Error::Refused(Refusal::UnknownFirm)));
    assert!(matches!(save(4, &forged).await, Error::NoQuorum(_)));
    assert!(matches!(save(3, &replaced).await, Error::Refused(Refusal::OldEpoch)));
}

#[tokio::test]
async fn a_confirmation_of_the_charter_serves_for_the_next_book_too() {
    let stage = Stage::new().await;
    let client = stage.play(|_, request| match request {
        Request::Enactments(_) => Some(Response::Enactments(Vec::new())),
        _ => Some(Refusal::UnknownFirm.into()),
    });
    assert!(matches!(client.save(&stage.book()).await, Err(Error::Refused(Refusal::UnknownFirm))));
    stage.play(|_, request| matches!(request, Request::Save(_)).then(|| Refusal::TooManyBooks.into()));
    assert!(matches!(client.save(&stage.book()).await, Err(Error::Refused(Refusal::TooManyBooks))));
}

/// A server hands over only those enactments whose certificates it holds, and may have enacted more.
#[tokio::test]
async fn a_short_list_of_amendments_is_not_taken_for_the_whole() {
    let stage = Stage::new().await;
    let amended = stage.amended(2, |terms| terms.limits.statement_retention_runs += 1);
    let first = amended.enactments()[..1].to_vec();
    let client = stage.play(move |_, request| match request {
        Request::Enactments(0) => Some(Response::Enactments(first.clone())),
        _ => Some(Refusal::Unavailable("catching up".into()).into()),
    });
    assert_eq!(client.follow_amendments().await, 0);
}

#[tokio::test]
async fn amendments_are_followed_to_the_last_and_an_account_counts_only_under_that() {
    let stage = Stage::new().await;
    let count = Enactment::MAX_AN_ANSWER as u32 + 1;
    let amended = stage.amended(count, |terms| terms.limits.statement_retention_runs += 1);
    let servers = |said: u32| {
        let amended = amended.clone();
        stage.play(move |server, request| match request {
            _ if server >= QUORUM => None,
            // One repeats itself for ever, and only the last to be needed knows all.
            Request::Enactments(_) if server == 0 => Some(Response::Enactments(amended.enactments_after(0))),
            Request::Enactments(known) if server == 4 => {
                Some(Response::Enactments(amended.enactments_after(known)))
            }
            Request::Enactments(_) => Some(Response::Enactments(Vec::new())),
            _ => Some(account(said)),
        })
    };
    let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
    let client = servers(count - 1);
    client.follow_amendments().await;
    assert_eq!(client.charter(), &amended);
    assert!(matches!(client.with_timeout(BRIEFLY).account(&owner).await, Err(Error::NoQuorum(_))));

    let client = servers(count);
    assert_eq!(client.account(&owner).await.unwrap().amendments, count);
    assert_eq!(client.charter(), &amended);
}

#[tokio::test]
async fn a_charter_is_trusted_for_300_days_after_five_confirmed_it() {
    let (stage, dir) = (Stage::new().await, tempfile::tempdir().unwrap());
    stage.split(SERVERS, account(0), None);
    let (path, id) = (dir.path(), FirmId::new("A").unwrap());
    let firm = Firm::create(path, &stage.charter, id.clone(), &SecretKey::generate()).unwrap();
    let age = |days: u64| {
        let file = path.join("confirmed.json");
        let mut json: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
        json["contents"] = (json["contents"].as_u64().unwrap() - days * 86_400).into();
        fs::write(file, json.to_string()).unwrap();
    };
    for _ in 0..2 {
        age(299);
        firm.fetch_statements().await.unwrap();
    }
    age(301);
    assert!(matches!(firm.fetch_statements().await, Err(Error::CharterTooOld)));
    assert!(firm.clone().renew_charter(&Stage::new().await.charter).is_err());
    firm.renew_charter(&stage.charter).unwrap();
    Firm::open(path).unwrap().fetch_statements().await.unwrap();

    // A creation that was cut short goes on only with the same key.
    fs::remove_file(path.join("firm.json")).unwrap();
    assert!(Firm::create(path, &stage.charter, id, &SecretKey::generate()).is_err());
}

#[tokio::test]
async fn a_true_answer_to_another_question_is_refused() {
    let stage = Stage::new().await;
    let (book, other) = (stage.book(), stage.book());
    let owner = Owner { tag: book.header().firm, key: SecretKey::generate() };
    let held = book.clone();
    let client =
        stage.play(move |server, _| Some(Response::Book(held.deposit(ServerId::ALL[server]).into())));
    assert_eq!(client.book(&owner, book.id()).await.unwrap().id(), book.id());
    assert!(client.with_timeout(BRIEFLY).book(&owner, other.id()).await.is_err());

    let (run, seeds, slice) =
        (RunId(1), Seeds::deal(), Slice { firm: owner.tag, book: book.id(), sealed: vec![] });
    let commit = |(owner, object): (_, [u8; 8])| seeds.commit(owner, &object);
    let mut audit =
        SealedAudit { commitments: commit(Publication::audit_context(run)), blob: b"audit".into() };
    seeds.seal(&Publication::audit_label(&[0; 32]), &mut audit.blob);
    let tree = MerkleTree::new(vec![Slice::leaf(slice.firm, slice.book, &[])]);
    let publication = Publication {
        run,
        cutoff: Default::default(),
        attempt: [0; 32],
        root: tree.root(),
        firms: 1,
        release: commit(Publication::release_context(run)),
        audit: audit.digest(),
        seed: Digest([0; 32]),
        blocks: 0,
        certified: None,
    };
    let certificate = stage.endorsed(publication, QUORUM);

    let bundle = StatementBundle {
        certificate: certificate.clone(),
        release: seeds.clone(),
        slice,
        path: tree.path(0),
    };
    let client = stage.split(SERVERS, Response::Statement(bundle.into()), None);
    assert!(client.statement(&owner, run).await.unwrap().is_some());
    let (hasty, stranger) =
        (client.with_timeout(BRIEFLY), Owner { tag: FirmTag::of("B"), key: owner.key.clone() });
    let (of_another_run, of_another_firm) =
        tokio::join!(hasty.statement(&owner, run.next()), hasty.statement(&stranger, run));
    assert!(of_another_run.is_err() && of_another_firm.is_err());

    let client = stage.play(move |server, _| {
        let seeds = AuditSeeds::Held(seeds.held_by(ServerId::ALL[server]));
        Some(Response::Audit(
            AuditShare { certificate: certificate.clone(), audit: audit.clone(), seeds }.into(),
        ))
    });
    assert_eq!(client.audit(&owner.key, run).await.unwrap(), b"audit");
    assert!(client.with_timeout(BRIEFLY).audit(&owner.key, run.next()).await.is_err());
}

#[tokio::test]
async fn a_receipt_counts_only_from_its_signer_and_for_its_book() {
    let stage = Stage::new().await;
    let book = stage.book();
    let admission = Admission { firm: book.header().firm, book: book.id(), sequence: 1, run: RunId(1) };
    let receipt = |signer: usize, admission| {
        let (charter, server) = (stage.charter.id(), ServerId::ALL[signer]);
        Response::Receipt(
            Receipt::sign_batch(charter, server, &stage.keys[signer], &[admission]).remove(0).into(),
        )
    };
    let mut receipts: Vec<_> = (0..4).map(|server| receipt(server, admission)).collect();
    receipts.extend([receipt(0, admission), receipt(5, Admission { book: stage.book().id(), ..admission })]);
    let client = stage.play(move |server, request| match request {
        Request::Enactments(_) => Some(Response::Enactments(Vec::new())),
        _ => receipts.get(server).cloned(),
    });
    assert!(client.with_timeout(BRIEFLY).save(&book).await.is_err());
}

#[tokio::test]
async fn a_firm_takes_neither_an_older_charter_nor_another() {
    let (stage, dir) = (Stage::new().await, tempfile::tempdir().unwrap());
    let amended = stage.amended(1, |terms| terms.limits.statement_retention_runs += 1);
    let firm = Firm::create(dir.path(), &amended, FirmId::new("A").unwrap(), &SecretKey::generate()).unwrap();
    assert!(matches!(firm.renew_charter(&stage.charter), Err(Error::OlderCharter)));
    fs::write(dir.path().join("charter.toml"), Stage::new().await.charter.to_toml()).unwrap();
    assert!(matches!(Firm::open(dir.path()), Err(Error::OtherCharter)));
}

#[tokio::test]
async fn a_paced_client_is_silent_for_a_whole_step_however_little_it_has_to_do() {
    let step = std::time::Duration::from_millis(500);
    let client = Stage::new().await.split(SERVERS, account(0), None).paced(step);
    let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
    let began = std::time::Instant::now();
    client.account(&owner).await.unwrap();
    client.account(&owner).await.unwrap();
    client.keep_pace().await;
    assert!(began.elapsed() >= 2 * step);
}

/// So many servers have an amendment of a later release, and the others none.
struct Ahead(usize);

impl gridlock_client::Host for Ahead {
    fn now(&self) -> jiff::Timestamp {
        jiff::Timestamp::now()
    }

    fn pause(&self, length: std::time::Duration) -> std::time::Duration {
        length
    }

    fn link(
        &self,
        _: &Charter,
        server: ServerId,
        _: Option<std::net::IpAddr>,
    ) -> Arc<dyn gridlock_client::Transport> {
        Arc::new(Amended(server.index() < self.0))
    }
}

struct Amended(bool);

impl gridlock_client::Transport for Amended {
    fn request<'a>(
        &'a self,
        _: std::time::Duration,
        build: gridlock_client::BuildRequest<'a>,
    ) -> futures::future::BoxFuture<'a, Result<Response, gridlock_net::NetError>> {
        Box::pin(std::future::ready(match build(Session([0; 32])) {
            Request::Enactments(_) if self.0 => Response::from_wire(&[VERSION + 1, 0]).map_err(Into::into),
            Request::Enactments(_) => Ok(Response::Enactments(Vec::new())),
            _ => Ok(account(self.0.into())),
        }))
    }
}

#[tokio::test]
async fn a_firm_is_told_to_upgrade_if_three_servers_have_an_amendment_that_it_cannot_read() {
    let stage = Stage::new().await;
    let client = |ahead| Client::on(Arc::new(Ahead(ahead)), stage.charter.clone());
    let owner = Owner { tag: FirmTag::of("A"), key: SecretKey::generate() };
    assert!(client(2).account(&owner).await.is_ok());
    for ahead in [3, SERVERS] {
        assert_eq!(client(ahead).account(&owner).await.unwrap_err().code(), "upgrade_needed");
        assert_eq!(client(ahead).save(&stage.book()).await.unwrap_err().code(), "upgrade_needed");
    }
}
