//! Links and listeners over loopback: who is let in, and what an unauthenticated caller can make a server spend.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use gridlock_net::{Caller, Link, ListenerLimits, NetError, serve, serve_api, tls, tls::Audience};
use gridlock_protocol::{
    Charter, FirmId, Operator, Question, Refusal, Request, Response, RunId, RunStatus, SecretKey, ServerId,
    SignedQuestion, Status, Terms, VERSION, decode, encode,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Barrier, Semaphore},
    task::JoinSet,
};

const TIMEOUT: Duration = Duration::from_secs(60);
const FIRST: ServerId = ServerId::ALL[0];

fn key(number: u8) -> SecretKey {
    SecretKey::from_bytes(&[number; 32])
}

async fn socket_and_charter() -> (TcpListener, Charter) {
    let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let charter = charter_at(&socket);
    (socket, charter)
}

/// A charter whose seven servers are all at one socket. Server `n` has `key(n)`.
fn charter_at(socket: &TcpListener) -> Charter {
    let operator = |server: ServerId| {
        let [address, peer_address, run_address] = [(); 3].map(|()| socket.local_addr().unwrap().to_string());
        Operator { name: String::new(), key: key(server.get()).public(), address, peer_address, run_address }
    };
    Charter::new(Terms::new("Test", "EUR", ServerId::ALL.map(operator).into())).unwrap()
}

async fn start<Answer: Future<Output = Vec<u8>> + Send + 'static>(
    audience: Audience,
    limits: ListenerLimits,
    handler: impl Fn(Caller, Vec<u8>) -> Answer + Send + Sync + 'static,
) -> Charter {
    let (socket, charter) = socket_and_charter().await;
    tokio::spawn(serve(socket, charter.clone(), key(1), audience, limits, handler));
    charter
}

async fn echo(_: Caller, bytes: Vec<u8>) -> Vec<u8> {
    bytes
}

/// Calls until it works, as after a connection is given up.
async fn call_until_answered(link: &Link) {
    let call = async {
        while link.call(TIMEOUT, vec![1]).await.is_err() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, call).await.unwrap();
}

#[tokio::test]
async fn a_thousand_calls_are_in_flight_on_one_connection() {
    let all_here = Arc::new(Barrier::new(1000));
    let handler = move |caller: Caller, bytes| {
        let all_here = all_here.clone();
        async move {
            all_here.wait().await;
            [bytes, caller.session.0.into()].concat()
        }
    };
    let link = Arc::new(Link::to_api(&start(Audience::Public, Default::default(), handler).await, FIRST));
    let call = |i: usize| {
        let (link, request) = (link.clone(), i.to_le_bytes().repeat(i * 10));
        async move { link.call(TIMEOUT, request.clone()).await.unwrap().strip_prefix(&*request).unwrap().to_vec() }
    };
    let mut sessions = (0..1000).map(call).collect::<JoinSet<_>>().join_all().await;
    sessions.dedup();
    assert_eq!(sessions.len(), 1);
}

#[tokio::test]
async fn a_server_has_only_so_many_connections_and_an_answer_only_so_many_bytes() {
    let limits = ListenerLimits { connections_a_server: 1, ..Default::default() };
    let charter = start(Audience::Peers, limits, echo).await;
    let [first, second, other] =
        [4, 4, 5].map(|number| Link::to_peer(&charter, FIRST, &key(number), &Default::default()));
    assert!(first.call(TIMEOUT, vec![1]).await.is_ok() && second.call(TIMEOUT, vec![1]).await.is_err());
    let other = other.with_max_answer(4);
    assert!(other.call(TIMEOUT, vec![1; 4]).await.is_ok());
    assert_eq!(other.call(TIMEOUT, vec![1; 5]).await, Err(NetError::Lost));
}

#[tokio::test]
async fn only_the_charters_keys_pass() {
    let whoami = |caller: Caller, _| async move { encode(&caller.server) };
    let charter = start(Audience::Peers, Default::default(), whoami).await;
    let call = async |link: Link| link.call(TIMEOUT, Vec::new()).await;

    assert_eq!(
        call(Link::to_peer(&charter, FIRST, &key(4), &Default::default())).await,
        Ok(encode(&Some(ServerId::ALL[3])))
    );
    assert_eq!(call(Link::to_peer(&charter, FIRST, &key(8), &Default::default())).await, Err(NetError::Lost));
    assert!(call(Link::to_api(&charter, FIRST)).await.is_err());
    // One operator cannot stand in for another.
    assert_eq!(
        call(Link::to_peer(&charter, ServerId::ALL[1], &key(4), &Default::default())).await,
        Err(NetError::WrongKey)
    );
}

#[tokio::test]
async fn showing_a_listed_key_without_holding_it_fails() {
    let (socket, charter) = socket_and_charter().await;
    let shown = |number| {
        let config = tls::client_config(&charter, FIRST, Some(&key(number)));
        config.client_auth_cert_resolver.resolve(&[], &[rustls::SignatureScheme::ED25519]).unwrap()
    };
    let forged = Arc::new(rustls::sign::CertifiedKey::new(shown(2).cert.clone(), shown(8).key.clone()));
    let mut config = (*tls::client_config(&charter, FIRST, None)).clone();
    config.client_auth_cert_resolver =
        Arc::new(rustls::client::AlwaysResolvesClientRawPublicKeys::new(forged));
    let link = Link::new(&charter.operator(FIRST).address, config.into());
    tokio::spawn(serve(socket, charter, key(1), Audience::Peers, Default::default(), echo));
    assert_eq!(link.call(TIMEOUT, Vec::new()).await, Err(NetError::Lost));
}

#[tokio::test]
async fn bad_requests_get_a_reason_and_leave_the_connection_usable() {
    let (socket, charter) = socket_and_charter().await;
    let limits = ListenerLimits { request_bytes: 4 << 20, ..Default::default() };
    tokio::spawn(serve_api(socket, charter.clone(), key(1), limits, |_, _| async { Response::Closed }));
    let link = Link::to_api(&charter, FIRST);
    let too_large = Refusal::TooLarge { max_bytes: Request::MAX_PLAIN_BYTES as u64 };
    for (request, expected) in [
        (vec![], Refusal::Malformed),
        (vec![VERSION, 99], Refusal::Malformed),
        (vec![VERSION, 0, 0], Refusal::Malformed),
        (vec![VERSION, 3, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f], Refusal::Malformed),
        (vec![VERSION + 1, 0], Refusal::Version { supported: VERSION }),
        ([vec![VERSION, 3], vec![0; 3 << 20]].concat(), too_large),
    ] {
        let answer = decode(&link.call(TIMEOUT, request).await.unwrap()).unwrap();
        assert!(matches!(&answer, Response::Refused(refusal) if *refusal == expected), "{answer:?}");
    }
    assert_eq!(link.call(TIMEOUT, vec![0; 5 << 20]).await, Err(NetError::TooLarge { max_bytes: 4 << 20 }));
    assert!(matches!(link.request(TIMEOUT, |_| Request::Status).await, Ok(Response::Closed)));
}

#[tokio::test]
async fn memory_is_bounded_and_small_requests_get_past_large_ones() {
    let (arrived, released) = (Arc::new(Semaphore::new(0)), Arc::new(Semaphore::new(0)));
    let handler = {
        let gates = (arrived.clone(), released.clone());
        move |_, bytes: Vec<u8>| {
            let (arrived, released) = gates.clone();
            async move {
                if bytes.len() > 1 << 20 {
                    arrived.add_permits(1);
                    drop(released.acquire().await);
                }
                vec![0; usize::from(bytes[0]) << 20]
            }
        }
    };
    let limits = ListenerLimits { memory_bytes: 8 << 20, grace: TIMEOUT, ..Default::default() };
    let link = Link::to_api(&start(Audience::Public, limits, handler).await, FIRST);
    let others = async {
        drop(arrived.acquire().await);
        assert_eq!(link.call(TIMEOUT, vec![0; 2 << 20]).await, Err(NetError::Busy));
        assert_eq!(link.call(TIMEOUT, vec![2]).await, Err(NetError::Busy), "answers count too");
        assert_eq!(link.call(TIMEOUT, vec![0; 200 << 10]).await, Ok(Vec::new()));
        released.add_permits(1);
    };
    assert_eq!(tokio::join!(link.call(TIMEOUT, vec![0; 5 << 20]), others).0, Ok(Vec::new()));
    assert_eq!(link.call(TIMEOUT, vec![0; 2 << 20]).await, Ok(Vec::new()));
}

async fn dial(charter: &Charter) -> tokio_rustls::client::TlsStream<TcpStream> {
    let connector = tokio_rustls::TlsConnector::from(tls::client_config(charter, FIRST, None));
    let stream = TcpStream::connect(&charter.operator(FIRST).address).await.unwrap();
    connector.connect(tls::server_name(), stream).await.unwrap()
}

#[tokio::test]
async fn a_websocket_carries_the_same_tls_in_short_messages() {
    use futures::{SinkExt, StreamExt};
    use tokio_tungstenite::tungstenite::Message;

    let charter = start(Audience::Public, without_timeouts(), echo).await;
    let open = async || {
        let socket = TcpStream::connect(&charter.operator(FIRST).address).await.unwrap();
        tokio_tungstenite::client_async(charter.web_url(FIRST), socket).await.unwrap().0
    };
    assert!(Browser::open(&charter, "192.0.2.1").await.is_answered().await);
    for abuse in [Message::binary(vec![22; 17 << 10]), Message::binary(""), Message::text("hi")] {
        let mut socket = open().await;
        socket.send(abuse).await.unwrap();
        assert!(!matches!(
            tokio::time::timeout(TIMEOUT, socket.next()).await.unwrap(),
            Some(Ok(Message::Binary(_)))
        ));
    }
}

#[tokio::test]
async fn a_websocket_bears_pings_and_pongs_but_no_flood_of_them() {
    use futures::{SinkExt, StreamExt};
    use tokio_tungstenite::tungstenite::Message;

    let charter = start(Audience::Public, without_timeouts(), echo).await;
    let mut browser = Browser::open(&charter, "192.0.2.1").await;
    browser.socket.send(Message::Pong("unasked".into())).await.unwrap();
    browser.socket.send(Message::Ping("there?".into())).await.unwrap();
    assert_eq!(browser.socket.next().await.unwrap().unwrap(), Message::Pong("there?".into()));
    assert!(browser.is_answered().await);

    for _ in 0..1000 {
        browser.socket.send(Message::Pong("".into())).await.ok();
    }
    assert!(!browser.is_answered().await);
}

#[tokio::test]
async fn a_caller_without_a_post_quantum_key_exchange_is_refused() {
    use rustls::crypto::{CryptoProvider, aws_lc_rs};

    let (_, charter) = socket_and_charter().await;
    let classical =
        CryptoProvider { kx_groups: vec![aws_lc_rs::kx_group::X25519], ..aws_lc_rs::default_provider() };
    let config = rustls::ClientConfig::builder_with_provider(classical.into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(rustls::RootCertStore::empty())
        .with_no_client_auth();
    let mut hello = Vec::new();
    let mut caller = rustls::ClientConnection::new(config.into(), tls::server_name()).unwrap();
    caller.write_tls(&mut hello).unwrap();
    let mut server = rustls::server::Acceptor::default();
    server.read_tls(&mut &hello[..]).unwrap();
    let accepted = server.accept().unwrap().unwrap();
    let (refusal, _) =
        accepted.into_connection(tls::server_config(&charter, &key(1), Audience::Public)).unwrap_err();
    assert_eq!(refusal, rustls::PeerIncompatible::NoKxGroupsInCommon.into());
}

/// TLS in a WebSocket.
struct Browser {
    socket: tokio_tungstenite::WebSocketStream<TcpStream>,
    tls: rustls::ClientConnection,
}

impl Browser {
    async fn open(charter: &Charter, forwarded_for: &str) -> Self {
        use tokio_tungstenite::tungstenite::client::IntoClientRequest;

        let mut request = charter.web_url(FIRST).into_client_request().unwrap();
        request.headers_mut().insert("X-Forwarded-For", forwarded_for.parse().unwrap());
        let socket = TcpStream::connect(&charter.operator(FIRST).address).await.unwrap();
        let socket = tokio_tungstenite::client_async(request, socket).await.unwrap().0;
        let tls = rustls::ClientConnection::new(tls::client_config(charter, FIRST, None), tls::server_name());
        Self { socket, tls: tls.unwrap() }
    }

    async fn is_answered(&mut self) -> bool {
        use futures::{SinkExt, StreamExt};
        use tokio_tungstenite::tungstenite::Message;

        let (Self { socket, tls }, mut answer) = (self, Vec::new());
        std::io::Write::write_all(&mut tls.writer(), &[&frame_head(2)[..], b"hi"].concat()).unwrap();
        while !answer.ends_with(b"hi") {
            while tls.wants_write() {
                let mut bytes = Vec::new();
                tls.write_tls(&mut bytes).unwrap();
                socket.send(Message::binary(bytes)).await.ok();
            }
            let Some(Ok(Message::Binary(bytes))) = socket.next().await else { return false };
            tls.read_tls(&mut &bytes[..]).unwrap();
            tls.process_new_packets().unwrap();
            std::io::Read::read_to_end(&mut tls.reader(), &mut answer).ok();
        }
        true
    }
}

#[tokio::test]
async fn a_flood_through_the_proxy_pushes_out_no_other_browser_and_only_the_proxy_is_believed() {
    for (proxy, is_ours) in [([127, 0, 0, 1], true), ([127, 0, 0, 2], false)] {
        let limits =
            ListenerLimits { connections_an_address: 4, proxy: Some(proxy.into()), ..without_timeouts() };
        let charter = start(Audience::Public, limits, echo).await;
        let mut firm = Browser::open(&charter, "2001:db8:1::1").await;
        assert!(firm.is_answered().await);
        // The flooder has a whole network, and says that it forwards for the firm.
        let mut flood = Vec::new();
        for host in 0..40 {
            flood.push(Browser::open(&charter, &format!("2001:db8:1::1, 2001:db8:2::{host}")).await);
            flood[host].is_answered().await;
        }
        assert_eq!(firm.is_answered().await, is_ours);
    }
}

fn frame_head(bytes: u32) -> Vec<u8> {
    [&[0; 5][..], &bytes.to_le_bytes()].concat()
}

/// No timeout ends a connection within these tests.
fn without_timeouts() -> ListenerLimits {
    ListenerLimits { handshake: 2 * TIMEOUT, idle: 2 * TIMEOUT, ..Default::default() }
}

#[tokio::test]
async fn one_address_has_only_so_many_connections_and_the_idle_one_gives_way() {
    let limits = ListenerLimits { connections_an_address: 2, ..without_timeouts() };
    let charter = start(Audience::Public, limits, echo).await;
    let is_answered = async |stream: &mut tokio_rustls::client::TlsStream<TcpStream>| {
        let mut call = [frame_head(1), vec![1]].concat();
        let exchange = async {
            stream.write_all(&call).await?;
            stream.flush().await?;
            stream.read_exact(&mut call).await
        };
        tokio::time::timeout(TIMEOUT, exchange).await.unwrap().is_ok()
    };
    let mut idle = dial(&charter).await;
    assert!(is_answered(&mut idle).await);
    let mut closing = dial(&charter).await;
    assert!(is_answered(&mut closing).await && is_answered(&mut idle).await, "two are within the limit");
    closing.shutdown().await.unwrap();
    assert!(tokio::time::timeout(TIMEOUT, closing.read_u8()).await.unwrap().is_err());
    let mut busy = dial(&charter).await;
    assert!(is_answered(&mut idle).await && is_answered(&mut busy).await, "the place has come back");
    Link::to_api(&charter, FIRST).call(TIMEOUT, vec![1]).await.unwrap();
    assert!(tokio::time::timeout(TIMEOUT, idle.read_u8()).await.unwrap().is_err());
    assert!(is_answered(&mut busy).await);
}

#[tokio::test]
async fn memory_is_bounded_past_the_grace_by_ending_the_older_large_request() {
    let (arrived, in_hand) = (Arc::new(Semaphore::new(0)), Arc::new(Semaphore::new(1)));
    let handler = {
        let gates = (arrived.clone(), in_hand.clone());
        move |_, bytes: Vec<u8>| {
            let (arrived, in_hand) = gates.clone();
            async move {
                // The newer one is answered only once the older one has been dropped.
                let _only_one = in_hand.acquire().await;
                if bytes[0] == 1 {
                    arrived.add_permits(1);
                    std::future::pending::<()>().await;
                }
                Vec::new()
            }
        }
    };
    let limits = ListenerLimits { memory_bytes: 8 << 20, grace: Duration::ZERO, ..without_timeouts() };
    let charter = start(Audience::Public, limits, handler).await;
    let mut older = dial(&charter).await;
    older.write_all(&[frame_head(5 << 20), vec![1; 5 << 20]].concat()).await.unwrap();
    older.flush().await.unwrap();
    drop(arrived.acquire().await);
    assert_eq!(Link::to_api(&charter, FIRST).call(TIMEOUT, vec![0; 2 << 20]).await, Ok(Vec::new()));
}

/// There is room for one and a half, and each begins again as soon as it has failed.
#[tokio::test]
async fn large_uploads_that_do_not_fit_together_all_end() {
    let limits =
        ListenerLimits { memory_bytes: 8 << 20, bytes_a_second: Some(2 << 20), ..without_timeouts() };
    let charter = start(Audience::Public, limits, async |_, _| Vec::new()).await;
    let upload = async |_| {
        let link = Link::to_api(&charter, FIRST);
        let mut tries = 1;
        while link.call(TIMEOUT, vec![0; 4 << 20]).await.is_err() {
            tries += 1;
        }
        tries
    };
    let all = futures::future::join_all((0..4).map(upload));
    let tries = tokio::time::timeout(2 * TIMEOUT, all).await.expect("they push each other out");
    assert!(tries.contains(&1), "the one that had come furthest was pushed out: {tries:?}");
}

/// The honest call is made once the listener has read the hostile ones, which then only hold on.
#[tokio::test]
async fn stalled_uploads_unread_answers_and_waiting_calls_give_way_to_others_at_their_address() {
    const KIB: u32 = 1 << 10;
    // A burst of unread answers pushes its own connection out, and a single one stays.
    let cases = [(128 * KIB, 65 * KIB, 0, 1), (1, 1, 1, 64), (1, 1, 1, 1), (128 * KIB, 128 * KIB, 2, 1)];
    for (announced, sent, kind, calls) in cases {
        let taken_up = Arc::new(Semaphore::new(0));
        let handler = {
            let taken_up = taken_up.clone();
            move |_, bytes: Vec<u8>| {
                taken_up.add_permits(1);
                async move {
                    match bytes[0] {
                        1 => vec![0; 128 << 10],
                        2 => std::future::pending().await,
                        _ => Vec::new(),
                    }
                }
            }
        };
        // The sockets' buffers are small, or else the kernel would hold the unread answers, and not the listener.
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_send_buffer_size(4 * KIB).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, socket) = (socket.local_addr().unwrap(), socket.listen(64).unwrap());
        let charter = charter_at(&socket);
        let limits = ListenerLimits { memory_bytes_an_address: 1 << 20, ..without_timeouts() };
        tokio::spawn(serve(socket, charter.clone(), key(1), Audience::Public, limits, handler));
        let connector = tokio_rustls::TlsConnector::from(tls::client_config(&charter, FIRST, None));
        let call = [frame_head(announced), vec![kind; sent as usize]].concat();
        let mut hostile = Vec::new();
        for _ in 0..16 {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(4 * KIB).and(socket.set_nodelay(true)).unwrap();
            let stream = socket.connect(address).await.unwrap();
            let mut stream = connector.connect(tls::server_name(), stream).await.unwrap();
            stream.write_all(&call.repeat(calls as usize)).await.ok();
            stream.flush().await.ok();
            hostile.push(stream);
            let is_read = async {
                if kind == 1 {
                    taken_up.acquire_many(calls).await.unwrap().forget();
                } else if hostile.len() == 8 {
                    // Each takes 130 KiB in all, so one gives way just as the last of eight takes its last piece.
                    let ends = hostile.iter_mut().map(|stream| Box::pin(stream.read_u8()));
                    let (_, loser, _) = futures::future::select_all(ends).await;
                    hostile.remove(loser);
                }
            };
            tokio::time::timeout(TIMEOUT, is_read).await.unwrap();
        }
        assert_eq!(Link::to_api(&charter, FIRST).call(TIMEOUT, vec![0; 200 << 10]).await, Ok(Vec::new()));
    }
}

#[tokio::test]
async fn a_call_under_way_outlasts_a_flood_from_its_address() {
    let (taken_up, flood_is_over) = (Arc::new(Semaphore::new(0)), Arc::new(Semaphore::new(0)));
    let handler = {
        let gates = (taken_up.clone(), flood_is_over.clone());
        move |_, bytes: Vec<u8>| {
            let (taken_up, flood_is_over) = gates.clone();
            taken_up.add_permits(1);
            async move {
                if bytes[0] == 0 {
                    drop(flood_is_over.acquire().await);
                }
                vec![0; if bytes[0] == 1 { 128 << 10 } else { 0 }]
            }
        }
    };
    let limits = ListenerLimits { memory_bytes_an_address: 1 << 20, ..without_timeouts() };
    let charter = start(Audience::Public, limits, handler).await;
    let link = Link::to_api(&charter, FIRST);
    let flood = async {
        taken_up.acquire().await.unwrap().forget();
        let mut hostile = dial(&charter).await;
        hostile.write_all(&[frame_head(1), vec![1]].concat().repeat(64)).await.unwrap();
        hostile.flush().await.unwrap();
        taken_up.acquire_many(64).await.unwrap().forget();
        // By this answer, a call that was pushed out has been ended.
        link.call(TIMEOUT, vec![2]).await.unwrap();
        flood_is_over.add_permits(1);
    };
    let both = futures::future::join(link.call(TIMEOUT, vec![0; 200 << 10]), flood);
    let (answer, ()) = tokio::time::timeout(TIMEOUT, both).await.unwrap();
    assert_eq!(answer, Ok(Vec::new()), "a flood pushes out a call from its own address");
}

#[tokio::test]
async fn a_connection_gets_more_calls_at_once_only_for_those_that_are_paid_for() {
    for (refusal, grows) in
        [(Refusal::Unauthorised, false), (Refusal::UnknownFirm, false), (Refusal::NotInRun, true)]
    {
        let (socket, charter) = socket_and_charter().await;
        let (under_way, most) = (Arc::new(()), Arc::new(AtomicUsize::new(0)));
        let handler = {
            let most = most.clone();
            move |_, _| {
                most.fetch_max(Arc::strong_count(&under_way), Ordering::Relaxed);
                let (under_way, refusal) = (under_way.clone(), refusal.clone());
                async move {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                    drop(under_way);
                    refusal.into()
                }
            }
        };
        let limits = ListenerLimits::public();
        tokio::spawn(serve_api(socket, charter.clone(), key(1), limits, handler));
        let link = Arc::new(Link::to_api(&charter, FIRST));
        let call = |link: Arc<Link>| async move { link.request(TIMEOUT, |_| Request::Status).await.unwrap() };
        (0..100).map(|_| call(link.clone())).collect::<JoinSet<_>>().join_all().await;
        assert_eq!(most.load(Ordering::Relaxed) > limits.first_calls_a_connection, grows);
    }
}

#[tokio::test]
async fn long_requests_and_answers_keep_to_the_rate() {
    let limits = ListenerLimits { bytes_a_second: Some(4 << 20), ..Default::default() };
    let link = Link::to_api(&start(Audience::Public, limits, echo).await, FIRST);
    let began = std::time::Instant::now();
    link.call(TIMEOUT, vec![0; (1 << 20) + (256 << 10)]).await.unwrap();
    assert!(began.elapsed() > Duration::from_millis(350));
}

/// Or else a malicious server with a few addresses could take all that there is, and no vote would get through.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_peer_has_one_share_however_many_addresses_it_calls_from() {
    let usual = ListenerLimits::default();
    for limits in [
        ListenerLimits { connections: 4, connections_an_address: 2, ..usual },
        ListenerLimits { memory_bytes: 16 << 10, memory_bytes_an_address: 4 << 10, ..usual },
    ] {
        let (taken_up, mut calls) = tokio::sync::mpsc::unbounded_channel();
        let hold_the_liars = move |caller: Caller, bytes| {
            let is_liar = caller.server == Some(ServerId::ALL[1]) && taken_up.send(()).is_ok();
            async move { if is_liar { std::future::pending().await } else { bytes } }
        };
        let charter = start(Audience::Peers, limits, hold_the_liars).await;
        let connector = tokio_rustls::TlsConnector::from(tls::client_config(&charter, FIRST, Some(&key(2))));
        let mut held = Vec::new();
        for host in 2..6 {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, host], 0).into()).unwrap();
            let stream = socket.connect(charter.operator(FIRST).peer_address.parse().unwrap()).await.unwrap();
            let mut stream = connector.connect(tls::server_name(), stream).await.unwrap();
            let call_of_2_kib = [&[0, 0, 0, 0, 0, 0, 8, 0, 0][..], &[0; 2 << 10]].concat();
            stream.write_all(&call_of_2_kib).await.ok();
            tokio::select! {
                _ = calls.recv() => {}
                _turned_away = stream.read_u8() => {}
            }
            held.push(stream);
        }
        assert_eq!(
            Link::to_peer(&charter, FIRST, &key(3), &Default::default()).call(TIMEOUT, vec![1]).await,
            Ok(vec![1])
        );
    }
}

#[tokio::test]
async fn silent_and_garbled_connections_are_closed() {
    let limits = ListenerLimits {
        handshake: Duration::from_secs(2),
        idle: Duration::from_millis(100),
        ..Default::default()
    };
    let charter = start(Audience::Public, limits, echo).await;
    let dial = async || TcpStream::connect(&charter.operator(FIRST).address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(tls::client_config(&charter, FIRST, None));
    let all_closed = async {
        for said in [&b""[..], b"GET / HTTP/1.1\r\n\r\n"] {
            let (mut plain, mut secure) =
                (dial().await, connector.connect(tls::server_name(), dial().await).await.unwrap());
            plain.write_all(said).await.ok();
            secure.write_all(said).await.ok();
            plain.read_to_end(&mut Vec::new()).await.ok();
            secure.read_to_end(&mut Vec::new()).await.ok();
        }
    };
    tokio::time::timeout(TIMEOUT, all_closed).await.unwrap();
}

#[tokio::test]
async fn a_link_outlives_its_server() {
    let (socket, charter) = socket_and_charter().await;
    let socket = socket.into_std().unwrap();
    let start = || {
        let socket = TcpListener::from_std(socket.try_clone().unwrap()).unwrap();
        let answer_unless_empty =
            async |_, bytes: Vec<u8>| if bytes.is_empty() { std::future::pending().await } else { bytes };
        tokio::spawn(serve(
            socket,
            charter.clone(),
            key(1),
            Audience::Public,
            Default::default(),
            answer_unless_empty,
        ))
    };
    let (server, link) = (start(), Link::to_api(&charter, FIRST));
    call_until_answered(&link).await;
    assert_eq!(link.call(Duration::from_millis(50), Vec::new()).await, Err(NetError::TimedOut));
    assert_eq!(tokio::join!(link.call(TIMEOUT, Vec::new()), async { server.abort() }).0, Err(NetError::Lost));
    start();
    call_until_answered(&link).await;
}

/// An empty string takes one byte to send, and 24 to hold.
#[tokio::test]
async fn a_lying_server_cannot_fill_a_firms_memory_with_a_list() {
    let answer = async |_, _| {
        let run = RunStatus { strikes: vec![String::new(); 4 << 20], ..RunStatus::new(RunId::FIRST) };
        encode(&Response::Status(Box::new(Status { run: Some(run), ..Status::default() })))
    };
    let charter = start(Audience::Public, Default::default(), answer).await;
    // Only such a question may have so long an answer at all.
    let question = Question::Statement(FirmId::new("A").unwrap().tag(), RunId::FIRST);
    let ask = |session| Request::Ask(SignedQuestion::new(charter.id(), FIRST, session, question, &key(8)));
    let answer = Link::to_api(&charter, FIRST).request(TIMEOUT, ask).await;
    assert!(matches!(answer, Err(NetError::Unreadable(_))));
}

#[tokio::test]
async fn connections_are_accepted_and_pushed_out_while_the_workers_are_busy() {
    let limits = ListenerLimits { connections: 1, ..Default::default() };
    let (socket, charter) = socket_and_charter().await;
    let address = socket.local_addr().unwrap();
    tokio::spawn(serve(socket, charter, key(1), Audience::Public, limits, echo));
    tokio::task::yield_now().await;
    // These calls block the only worker.
    let [mut first, _second] = [(); 2].map(|()| std::net::TcpStream::connect(address).unwrap());
    first.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(std::io::Read::read(&mut first, &mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn a_connection_that_has_said_nothing_is_kept_from_the_workers() {
    let limits = ListenerLimits { connections: 1, ..without_timeouts() };
    let (socket, charter) = socket_and_charter().await;
    let address = socket.local_addr().unwrap();
    tokio::spawn(serve(socket, charter, key(1), Audience::Public, limits, echo));
    tokio::task::yield_now().await;
    // From here the only worker is blocked. The pause gives the listener time to pass the connection on to it.
    let mut first = std::net::TcpStream::connect(address).unwrap();
    std::thread::sleep(Duration::from_millis(200));
    let _second = std::net::TcpStream::connect(address).unwrap();
    first.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(std::io::Read::read(&mut first, &mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn a_long_answer_to_a_plain_request_is_not_read() {
    let long = |_, _| async { vec![0; Request::MAX_PLAIN_BYTES + 1] };
    let link = Link::to_api(&start(Audience::Public, ListenerLimits::default(), long).await, FIRST);
    assert_eq!(link.request(TIMEOUT, |_| Request::Status).await.err(), Some(NetError::Lost));
}

/// A server that waits for witnesses calls each peer every 150 ms. Those calls wait for the connection together, so
/// one of them always has only a moment left. That must neither end the dial nor condemn the new connection.
#[tokio::test]
async fn a_link_comes_up_although_a_dial_takes_longer_than_any_call_may() {
    let slow_echo = async |_, request| {
        tokio::time::sleep(Duration::from_millis(400)).await;
        request
    };
    let charter = start(Audience::Public, Default::default(), slow_echo).await;
    let (relay, address) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), charter.operator(FIRST).address.clone());
    let config = tls::client_config(&charter, FIRST, None);
    let link = Arc::new(Link::new(&relay.local_addr().unwrap().to_string(), config));
    tokio::spawn(async move {
        loop {
            let (mut caller, address) = (relay.accept().await.unwrap().0, address.clone());
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_secs(3)).await;
                let mut server = TcpStream::connect(address).await.unwrap();
                tokio::io::copy_bidirectional(&mut caller, &mut server).await.ok();
            });
        }
    });

    let (mut calls, began) = (JoinSet::new(), tokio::time::Instant::now());
    while !std::iter::from_fn(|| calls.try_join_next()).any(Result::unwrap) {
        assert!(began.elapsed() < TIMEOUT, "no call was answered");
        let link = link.clone();
        calls.spawn(async move { link.call(Duration::from_secs(2), vec![1]).await.is_ok() });
        tokio::time::sleep(Duration::from_millis(150)).await;
    }
}

/// A listener says nothing while it reads a long request, and reads nothing else.
#[tokio::test]
async fn a_call_that_times_out_behind_another_leaves_the_connection_alone() {
    let (socket, charter) = socket_and_charter().await;
    let (arrived, released) = (Arc::new(Semaphore::new(0)), Arc::new(Semaphore::new(0)));
    let gates = (arrived.clone(), released.clone());
    let handler = move |_, bytes| {
        let (arrived, released) = gates.clone();
        async move {
            arrived.add_permits(1);
            drop(released.acquire().await);
            bytes
        }
    };
    let limits = ListenerLimits { calls_a_connection: 1, first_calls_a_connection: 1, ..without_timeouts() };
    tokio::spawn(serve(socket, charter.clone(), key(1), Audience::Public, limits, handler));
    let link = Link::to_api(&charter, FIRST);
    let short = async {
        drop(arrived.acquire().await);
        assert_eq!(link.call(Duration::from_secs(2), vec![2]).await, Err(NetError::TimedOut));
        released.add_permits(1);
    };
    assert_eq!(tokio::join!(link.call(TIMEOUT, vec![1]), short).0, Ok(vec![1]));
}

#[tokio::test]
async fn a_silent_connection_is_given_up_although_later_calls_wait() {
    let silent = async |_, bytes: Vec<u8>| if bytes == [1] { bytes } else { std::future::pending().await };
    let link = Link::to_api(&start(Audience::Public, without_timeouts(), silent).await, FIRST);
    call_until_answered(&link).await;
    let outcomes = tokio::join!(link.call(Duration::from_secs(2), vec![2]), link.call(TIMEOUT, vec![3]));
    assert_eq!(outcomes, (Err(NetError::TimedOut), Err(NetError::Lost)));
}

/// TCP and TLS each take a round trip. Over loopback, both are spent before the listener hears of the call.
#[tokio::test]
#[should_panic(expected = "known bug: the limit on a handshake does not grow")]
async fn a_peer_is_reached_in_the_end_although_a_round_trip_takes_over_five_seconds() {
    let near = start(Audience::Peers, Default::default(), echo).await;
    let (far_socket, far) = socket_and_charter().await;
    tokio::spawn(async move {
        while let Ok((mut caller, _)) = far_socket.accept().await {
            let address = near.operator(FIRST).peer_address.clone();
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_secs(15)).await;
                tokio::io::copy_bidirectional(&mut caller, &mut TcpStream::connect(address).await?).await
            });
        }
    });
    let link = Link::to_peer(&far, FIRST, &key(4), &Default::default());
    let reached = tokio::time::timeout(Duration::from_secs(35), call_until_answered(&link)).await;
    assert!(reached.is_ok(), "known bug: the limit on a handshake does not grow");
}
