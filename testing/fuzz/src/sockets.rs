//! Framing, on real connections over loopback. Each input is all that one hostile end sends before it hangs up.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, LazyLock};
use std::{thread, time::Duration};

use gridlock_fixtures::operator_key;
use gridlock_mpc::Tuning;
use gridlock_net::tls::{self, Audience};
use gridlock_net::{Link, ListenerLimits};
use gridlock_protocol::{Charter, Digest, Refusal, Request, Response, ServerId, encode};
use gridlock_rules::run::{BlobRef, Servers};
use gridlock_runner::{Runner, Wanted, standalone};
use rustls::{ClientConnection, ServerConnection, StreamOwned};
use tokio::runtime::Runtime;

use crate::messages::COOPERATIVE;
use crate::{Target, records};

/// It has the highest number in the first committee, so the other members dial it for heartbeats.
pub const VICTIM: ServerId = ServerId::ALL[4];

/// For a runner or a worker, which calls its peers by itself. They are ports of this process, and never answer.
pub static AMONG_MUTE_PEERS: LazyLock<Arc<Charter>> = LazyLock::new(|| {
    static PEERS: LazyLock<[TcpListener; 7]> = LazyLock::new(|| std::array::from_fn(|_| listen()));
    with_run_ports(&*PEERS)
});

/// The cooperative's charter, in which the first servers have these ports.
fn with_run_ports(ports: &[TcpListener]) -> Arc<Charter> {
    let mut terms = COOPERATIVE.terms().clone();
    for (operator, port) in terms.operators.iter_mut().zip(ports) {
        operator.run_address = port.local_addr().unwrap().to_string();
    }
    Charter::new(terms).unwrap().into()
}

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
});

static API: LazyLock<SocketAddr> = LazyLock::new(|| {
    let socket = RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let (address, limits) = (socket.local_addr().unwrap(), ListenerLimits::default());
    let refuse = async |_, _| Response::Refused(Refusal::NotYet);
    RUNTIME.spawn(gridlock_net::serve_api(socket, COOPERATIVE.clone(), operator_key(VICTIM), limits, refuse));
    address
});

/// The first bytes on the public port: TLS, or HTTP and then a WebSocket with TLS inside.
pub const HANDSHAKE: Target = Target {
    name: "handshake",
    seeds: || {
        let (mut hello, mut connection) = (Vec::new(), client(None));
        connection.write_tls(&mut hello).unwrap();
        let upgrade = b"GET / HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n";
        let frame = [&[0x82, 0xfe][..], &(hello.len() as u16).to_be_bytes(), &[0; 4], &hello].concat();
        vec![records::one(0, &hello), records::join([(0, upgrade.into()), (0, frame)])]
    },
    run: |input| {
        let mut socket = connect(*API);
        // A WebSocket's first frame must wait for the answer to its request.
        socket.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
        for (_, bytes) in records::split(input).take(2) {
            _ = (socket.write_all(bytes), socket.read(&mut [0; 256]));
        }
        drain(socket);
    },
    memory: (4, 16),
};

fn frame(kind: u8, call: u32, payload: &[u8]) -> Vec<u8> {
    [&[kind], &call.to_le_bytes()[..], &(payload.len() as u32).to_le_bytes(), payload].concat()
}

/// Frames from a caller to a listener, inside TLS.
pub const CALLS: Target = Target {
    name: "calls",
    seeds: || vec![frame(0, 1, &encode(&Request::Status)).repeat(2), frame(2, 1, &[0; 4])],
    run: |input| drain(send(*API, None, input).sock),
    memory: (8, 400),
};

/// Frames from a server to a caller.
pub const ANSWERS: Target = Target {
    name: "answers",
    seeds: || vec![frame(0, 0, &encode(&Response::Closed)), frame(1, 0, &[]), frame(2, 0, &[0; 4])],
    run: |input| {
        static PORT: LazyLock<TcpListener> = LazyLock::new(listen);
        let link = Link::new(
            &PORT.local_addr().unwrap().to_string(),
            tls::client_config(&COOPERATIVE, VICTIM, None),
        );
        let call = RUNTIME.spawn(async move { link.call(Duration::from_secs(60), vec![0]).await });
        let config = tls::server_config(&COOPERATIVE, &operator_key(VICTIM), Audience::Public);
        let mut stream =
            StreamOwned::new(ServerConnection::new(config).unwrap(), abrupt(PORT.accept().unwrap().0));
        _ = (
            stream.read(&mut [0]),
            stream.write_all(input),
            stream.flush(),
            stream.sock.shutdown(Shutdown::Write),
        );
        _ = RUNTIME.block_on(call).unwrap();
    },
    memory: (4, 16),
};

/// The run port's first message, or any other that is one variant of an enum.
pub fn hello(variant: u8, fields: impl serde::Serialize) -> Vec<u8> {
    with_length((variant, fields))
}

pub fn with_length(message: impl serde::Serialize) -> Vec<u8> {
    let message = encode(&message);
    [&(message.len() as u32).to_le_bytes()[..], &message].concat()
}

/// What a peer asks on the run port.
pub const RUN_PORT: Target = Target {
    name: "run-port",
    seeds: || {
        let release =
            gridlock_fixtures::outcome(gridlock_protocol::RunId::FIRST, Digest([0; 32])).publication;
        vec![
            hello(0, (Digest([0; 32]), 0)),
            hello(1, Wanted::Blob(BlobRef::of(&[]))),
            hello(1, Wanted::Seeds(gridlock_runner::ResultManifest::release_seeds(&release).into())),
            hello(2, 1u32 << 16),
        ]
    },
    run: |input| {
        static RUNNER: LazyLock<(Runner, SocketAddr, tempfile::TempDir)> = LazyLock::new(|| {
            let (port, dir) = (listen(), tempfile::tempdir().unwrap());
            let address = port.local_addr().unwrap();
            (crate::run_files::runner(VICTIM, port, dir.path(), Arc::default()), address, dir)
        });
        // The port takes only so many calls from one peer.
        thread::sleep(Duration::from_millis(6));
        let socket = send(RUNNER.1, Some(ServerId::ALL[0]), input).sock;
        socket.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
        drain(socket);
    },
    memory: (8, 16),
};

/// The frames that the other members send to one that is agreeing on keys.
pub const COMMITTEE: Target = Target {
    name: "committee",
    seeds: || {
        let header =
            |kind: u128, channel: u128, number: u128| (kind | channel << 16 | number << 64).to_le_bytes();
        vec![[&header(0, 1, 32)[..], &[7; 32]].concat().repeat(7), header(1, 1, 0).into()]
    },
    run: |input| {
        static PEERS: LazyLock<[TcpListener; 4]> = LazyLock::new(|| std::array::from_fn(|_| listen()));
        static CHARTER: LazyLock<Arc<Charter>> = LazyLock::new(|| with_run_ports(&*PEERS));
        let port = listen();
        let (address, members) = (port.local_addr().unwrap(), &ServerId::ALL[..=VICTIM.index()]);
        let member = thread::spawn(move || {
            let (charter, members) = (CHARTER.clone(), Servers::from_iter(members.iter().copied()));
            let tuning = Tuning::for_lanes(1);
            standalone::with_member(charter, &operator_key(VICTIM), port, members, tuning, None, |_, _| {})
        });
        let links =
            members[..VICTIM.index()].iter().flat_map(|&peer| (0..2u8).map(move |index| (peer, index)));
        let open =
            |(peer, index)| send(address, Some(peer), &[&hello(0, (Digest([0; 32]), index)), input].concat());
        let links: Vec<_> = links.map(open).collect();
        links.iter().for_each(|link| _ = link.sock.shutdown(Shutdown::Write));
        let answer = |(port, &peer): (&TcpListener, &ServerId)| {
            let config = tls::server_config(&COOPERATIVE, &operator_key(peer), Audience::Peers);
            let mut socket = abrupt(port.accept().unwrap().0);
            ServerConnection::new(config).unwrap().complete_io(&mut socket).unwrap();
            socket
        };
        let _its_own_calls: Vec<_> = PEERS.iter().zip(members).map(answer).collect();
        _ = member.join().unwrap();
    },
    memory: (64, 200),
};

pub fn listen() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").unwrap()
}

fn connect(address: SocketAddr) -> TcpStream {
    abrupt(TcpStream::connect(address).unwrap())
}

/// Closing it frees its port at once. Otherwise a fast target would use them all up.
fn abrupt(socket: TcpStream) -> TcpStream {
    socket.set_nodelay(true).unwrap();
    socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
    socket
}

fn client(peer: Option<ServerId>) -> ClientConnection {
    let config = tls::client_config(&COOPERATIVE, VICTIM, peer.map(operator_key).as_ref());
    ClientConnection::new(config, tls::server_name()).unwrap()
}

pub fn send(
    address: SocketAddr,
    peer: Option<ServerId>,
    bytes: &[u8],
) -> StreamOwned<ClientConnection, TcpStream> {
    let mut stream = StreamOwned::new(client(peer), connect(address));
    _ = (stream.write_all(bytes), stream.flush());
    stream
}

/// Waits until the other end has dealt with all that was sent, and has hung up too.
pub fn drain(mut socket: TcpStream) {
    _ = (socket.shutdown(Shutdown::Write), std::io::copy(&mut socket, &mut std::io::sink()));
}
