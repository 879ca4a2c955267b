//! Five members on loopback, with real TLS.

use std::{
    io::Write,
    net::{TcpListener, TcpStream},
    sync::{Barrier, atomic::AtomicBool, atomic::Ordering},
    time::Duration,
};

use gridlock_circuit::Urgency;
use gridlock_custody::{Purpose, deal};
use gridlock_mpc::{MAX_MESSAGE_BYTES, MAX_UNREAD_BYTES, Topic, Transport};
use gridlock_net::tls;
use gridlock_platform::network::Network;
use gridlock_protocol::SecretKey;

use super::{frame::Header, inbox::WINDOW_BYTES, tls_stream::TlsStream, *};
use crate::testing;

const ONE: ServerId = ServerId::ALL[0];
const TWO: ServerId = ServerId::ALL[1];

pub(crate) fn ports() -> (Arc<gridlock_protocol::Charter>, Vec<Port>) {
    ports_after(|_| {})
}

fn ports_after(prepare: impl Fn(&TlsNetwork)) -> (Arc<gridlock_protocol::Charter>, Vec<Port>) {
    let listeners = ServerId::ALL.map(|_| TcpListener::bind("127.0.0.1:0").unwrap());
    let charter = testing::charter(listeners.each_ref().map(|it| it.local_addr().unwrap().to_string()));
    let port = |(server, listener)| {
        let network = TlsNetwork::new(charter.clone(), &testing::key(server), listener).unwrap();
        prepare(&network);
        Port::new(&charter, &testing::key(server), Box::new(network)).unwrap()
    };
    (charter.clone(), ServerId::ALL.into_iter().zip(listeners).map(port).collect())
}

/// Makes the handshake on a socket that is connected already.
fn establish(
    socket: Arc<TcpStream>,
    session: Box<dyn Session>,
    deadline: Instant,
) -> io::Result<Connection<TlsStream>> {
    let mut wire = TlsStream::take_over(socket, session)?;
    wire.drive(deadline, |wire| !wire.stream.tls().is_handshaking())?;
    Ok(wire)
}

/// Runs `act` on servers 1 to 5, and keeps all links open until all have returned.
fn committee<T: Send>(act: impl Fn(ServerId, &mut Links, &Arc<Meter>) -> T + Sync) -> Vec<T> {
    committee_with(0, act)
}

/// The same, with so many channels for the circuit.
fn committee_with<T: Send>(
    channels: usize,
    act: impl Fn(ServerId, &mut Links, &Arc<Meter>) -> T + Sync,
) -> Vec<T> {
    committee_on(1, channels, act)
}

/// The same on so many strands.
fn committee_on<T: Send>(
    strands: usize,
    channels: usize,
    act: impl Fn(ServerId, &mut Links, &Arc<Meter>) -> T + Sync,
) -> Vec<T> {
    let (members, (_, ports)) = (ServerId::ALL[..5].iter().copied().collect(), ports());
    let member = |port: &Port| {
        let meter = Arc::default();
        let mut links =
            crate::committee::standalone::connect(port, members, channels, strands, Some(1e8), &meter)
                .unwrap();
        (act(port.me, &mut links, &meter), links)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = ports[..5].iter().map(|port| scope.spawn(|| member(port))).collect();
        let done: Vec<_> = threads.into_iter().map(|thread| thread.join().unwrap()).collect();
        done.into_iter().map(|(outcome, _)| outcome).collect()
    })
}

#[test]
fn all_can_send_more_than_the_kernel_buffers_before_any_receives_and_one_may_pause() {
    let count = MAX_UNREAD_BYTES / MAX_MESSAGE_BYTES - 1;
    let message =
        |from: ServerId, to: ServerId, i| vec![from.get() * 8 + to.get() + i as u8; MAX_MESSAGE_BYTES];
    committee(|me, Links { control, .. }, _| {
        if me == TWO {
            thread::sleep(Duration::from_secs(2));
        }
        let pairs = || (0..count).flat_map(|i| (0..4).map(move |peer| (i, peer)));
        let (peers, mut received) = (control.peers(), vec![0; MAX_MESSAGE_BYTES]);
        pairs().for_each(|(i, peer)| control.send(peers[peer], 7, &message(me, peers[peer], i)).unwrap());
        for (i, peer) in pairs() {
            control.recv(peers[peer], 7, &mut received).unwrap();
            assert!(received == message(peers[peer], me, i));
        }
    });
}

/// Short messages pass long ones, but only those of other channels.
#[test]
fn long_and_short_messages_of_a_channel_arrive_in_order() {
    [1, MOST_STRANDS].into_iter().for_each(send_long_and_short_messages);
}

fn send_long_and_short_messages(strands: usize) {
    let (count, tag) = (3 * (MAX_UNREAD_BYTES / MAX_MESSAGE_BYTES - 1), Topic::ExchangeHop.into());
    let message = |i: usize| vec![i as u8; if i.is_multiple_of(3) { MAX_MESSAGE_BYTES } else { 1 }];
    committee_on(strands, 2, |me, links, _| {
        let (peers, mut channel) = (links.control.peers(), links.lanes.channel(1));
        let pairs = || (0..count).flat_map(|i| peers.iter().map(move |&peer| (i, peer)));
        pairs().for_each(|(i, peer)| channel.send(peer, tag, &message(i)).unwrap());
        for (i, peer) in pairs() {
            let mut received = message(i + 3);
            channel.recv(peer, tag, &mut received).unwrap();
            assert!(received == message(i), "message {i} from {peer} to {me}");
        }
    });
}

#[test]
fn a_wrong_step_or_length_is_laid_at_the_senders_door() {
    for (topic, length) in [(8, 4), (7, 3), (7, 5)] {
        let outcomes = committee(|me, Links { control, .. }, _| match me {
            ONE => control.send(TWO, topic, &vec![0; length]),
            TWO => control.recv(ONE, 7, &mut [0; 4]),
            _ => Ok(()),
        });
        assert_eq!(outcomes[1], Err(RunFault::CheckFailed.by(ONE)));
    }
}

#[test]
fn a_flood_is_held_back_and_a_halt_wakes_both_ends() {
    let sent = committee(|me, Links { control, .. }, meter| {
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_secs(2));
                meter.halt(RunFault::Silent.by_someone())
            });
            let error = loop {
                let outcome = match me {
                    ONE => control.send(TWO, 7, &[0; MAX_MESSAGE_BYTES]),
                    _ => control.recv(*control.peers().last().unwrap(), 7, &mut [0]),
                };
                if let Err(error) = outcome {
                    break error;
                }
            };
            assert_eq!(error.fault, RunFault::Silent);
            meter.bytes_sent()
        })
    });
    assert!(sent[0] < MAX_UNREAD_BYTES as u64 + (4 << 20));
}

#[test]
fn a_channel_that_nobody_reads_holds_up_no_other_and_goes_on_once_it_is_read() {
    let (tag, window) = (Topic::ExchangeHop.into(), MAX_UNREAD_BYTES / MAX_MESSAGE_BYTES);
    committee_with(1, |me, Links { control, lanes, .. }, _| {
        let (mut channel, mut message) = (lanes.channel(0), vec![0; MAX_MESSAGE_BYTES]);
        if me == ONE {
            (0..window).for_each(|_| channel.send(TWO, tag, &message).unwrap());
            control.send(TWO, 7, &message).unwrap();
            (0..2 * window).for_each(|_| channel.send(TWO, tag, &message).unwrap());
        } else if me == TWO {
            control.recv(ONE, 7, &mut message).unwrap();
            (0..3 * window).for_each(|_| channel.recv(ONE, tag, &mut message).unwrap());
        }
    });
}

#[test]
fn frames_that_would_take_unbounded_memory_or_make_no_sense_are_laid_at_the_senders_door() {
    let message = |channel, length: usize| {
        let header = Header::Message { channel, topic: 7, length: length as u64 };
        [&header.encode()[..], &vec![0; length]].concat()
    };
    let flood = |length| {
        let count = WINDOW_BYTES / frame::charge(length) + 1;
        message(1, length).repeat(count as usize)
    };
    let attacks: [Vec<u8>; 7] = [
        flood(MAX_MESSAGE_BYTES),
        flood(0),
        message(1, MAX_MESSAGE_BYTES + 1),
        message(2, 1),
        Header::Credit { channel: 2, taken: 0 }.encode().into(),
        Header::Credit { channel: 1, taken: 1 }.encode().into(),
        vec![0xff; Header::BYTES],
    ];
    for frames in attacks {
        committee_with(1, |me, links, _| {
            if me == ONE {
                links.connections.multiplexer().outbox(TWO, 0).push(0, Urgency::HIGHEST, frames.clone());
            } else if me == TWO {
                let bystander = ServerId::ALL[2];
                assert_eq!(links.control.recv(bystander, 7, &mut [0]), Err(RunFault::CheckFailed.by(ONE)));
            }
        });
    }
}

#[test]
fn what_was_sent_before_a_hang_up_arrives_and_then_the_hang_up_does() {
    let hung_up = Barrier::new(5);
    committee(|me, links, _| {
        if me == ONE {
            links.control.send(TWO, 7, b"last").unwrap();
            links.connections.close();
        }
        hung_up.wait();
        if me == TWO {
            links.control.recv(ONE, 7, &mut [0; 4]).unwrap();
            assert_eq!(links.control.recv(ONE, 7, &mut [0; 4]), Err(RunFault::Disconnected.by(ONE)));
        }
    });
}

#[test]
fn a_strand_that_ends_first_loses_nothing_of_the_others() {
    let (hung_up, count) = (Barrier::new(5), 3 * MOST_STRANDS + 1);
    let message =
        |i: usize| vec![i as u8; if i.is_multiple_of(MOST_STRANDS) { MAX_MESSAGE_BYTES } else { 1 }];
    committee_on(MOST_STRANDS, 0, |me, links, _| {
        if me == ONE {
            (0..count).for_each(|i| links.control.send(TWO, 7, &message(i)).unwrap());
            links.connections.close();
        }
        hung_up.wait();
        if me == TWO {
            for i in 0..count {
                let mut received = vec![0xff; message(i).len()];
                links.control.recv(ONE, 7, &mut received).unwrap();
                assert!(received == message(i));
            }
            assert_eq!(links.control.recv(ONE, 7, &mut [0]), Err(RunFault::Disconnected.by(ONE)));
        }
    });
}

/// None of them is the next message, and no strand has a window's worth.
#[test]
fn messages_out_of_turn_count_against_one_window() {
    let header = Header::Message { channel: 0, topic: 7, length: MAX_MESSAGE_BYTES as u64 };
    let message = [&header.encode()[..], &vec![0; MAX_MESSAGE_BYTES]].concat();
    let frames = message.repeat(WINDOW_BYTES as usize / MAX_MESSAGE_BYTES / 2);
    committee_on(MOST_STRANDS, 0, |me, links, _| {
        if me == ONE {
            for strand in 1..4 {
                links.connections.multiplexer().outbox(TWO, strand).push(0, Urgency::HIGHEST, frames.clone());
            }
        } else if me == TWO {
            assert_eq!(links.control.recv(ONE, 7, &mut [0]), Err(RunFault::CheckFailed.by(ONE)));
        }
    });
}

#[test]
fn a_dealing_gives_each_member_its_own_seeds_of_one_set() {
    let purpose = Purpose::Checkpoints(gridlock_protocol::RunId::FIRST);
    let dealt = committee(|me, links, _| [(); 2].map(|()| deal(&mut links.control, me, purpose).unwrap()));
    for (member, [first, second]) in ServerId::ALL.into_iter().zip(&dealt) {
        assert!(first.public == dealt[0][0].public && first.public != second.public);
        assert!(first.seeds.server() == member && first.public.admits_all(&first.seeds));
    }
}

#[test]
fn members_with_five_lanes_measure_their_round_trips_to_all_four() {
    committee_with(gridlock_mpc::Tuning::for_lanes(5).channels(), |_, links, _| {
        while links.control.round_trips().len() < 4 {
            thread::sleep(Duration::from_millis(50));
        }
    });
}

fn agree(control: &mut TlsChannel, is_in_favour: bool) -> Result<bool, Complaint> {
    crate::committee::agreement::agree_on_the_medians(control, [is_in_favour.into()])
        .map(|[median]| median != 0)
}

#[test]
fn three_members_carry_a_vote_and_one_who_splits_it_is_caught() {
    let in_favour = |count| committee(|me, links, _| agree(&mut links.control, me.get() <= count));
    assert_eq!([2, 3].map(in_favour), [[Ok(false); 5], [Ok(true); 5]]);
    let outcomes = committee(|me, Links { control, .. }, _| {
        if me != ONE {
            return agree(control, me.get() <= 3).is_err();
        }
        for topic in [ControlMessage::Preference, ControlMessage::Conclusion].map(ControlMessage::topic) {
            control
                .peers()
                .into_iter()
                .for_each(|to| control.send(to, topic, &[(to == TWO).into()]).unwrap());
        }
        true
    });
    assert_eq!(outcomes, [true; 5]);
}

#[test]
fn two_members_cannot_take_the_median_outside_the_other_votes() {
    let median = |votes: [u8; 5]| {
        committee(|me, links, _| {
            crate::committee::agreement::agree_on_the_medians(&mut links.control, [votes[me.index()]])
                .map(|[it]| it)
        })
    };
    assert_eq!([[255, 41, 255, 40, 42], [0, 41, 0, 40, 42]].map(median), [[Ok(42); 5], [Ok(40); 5]]);
}

#[test]
fn a_two_faced_dealer_is_caught_by_all() {
    let purpose = Purpose::Checkpoints(gridlock_protocol::RunId::FIRST);
    let outcomes = committee(|me, Links { control, .. }, _| {
        if me != ONE {
            return deal(control, me, purpose).err();
        }
        for (_, peer) in ONE.held_pairs().flat_map(|pair| (1..5).map(move |i| (pair, ServerId::ALL[i]))) {
            control.send(peer, ControlMessage::Deal.topic(), &[peer.get(); 32]).unwrap();
        }
        control
            .peers()
            .into_iter()
            .try_for_each(|to| control.send(to, ControlMessage::CompareDealings.topic(), &[0; 32]))
            .err()
    });
    assert!(outcomes[1..].iter().all(|outcome| *outcome == Some(RunFault::CheckFailed.by_someone())));
}

#[test]
fn unauthenticated_callers_get_nothing_and_keep_nobody_out() {
    let ((charter, ports), is_open) = (ports(), AtomicBool::new(true));
    let deadline = Instant::now() + Duration::from_secs(60);
    let hello = Hello::Fetch(Wanted::Blob(gridlock_rules::run::BlobRef::of(b"")));
    let ask =
        |mut wire: Connection| wire.send(&hello, deadline).and_then(|()| wire.recv::<ServerId>(deadline));
    let call = || TcpStream::connect(&charter.operator(ONE).run_address).unwrap();
    let answers = thread::scope(|scope| {
        let name_the_caller = |peer, _, mut wire: Connection| wire.send(&peer, deadline);
        let (port, is_open) = (&ports[0], &is_open);
        scope.spawn(move || port.listen(|| is_open.load(Ordering::Relaxed), name_the_caller));
        let _idle: Vec<_> = (0..20).map(|_| call()).collect();
        call().write_all(&[0xff; 100]).unwrap();
        let config = tls::client_config(&charter, ONE, Some(&SecretKey::generate()));
        let outsider = rustls::ClientConnection::new(config, tls::server_name()).unwrap();
        let outsider = establish(call().into(), Box::new(rustls::Connection::from(outsider)), deadline)
            .map(Connection::erased)
            .and_then(ask);
        let answers = [outsider.ok(), ports[1].dial(ONE, deadline).and_then(ask).ok()];
        is_open.store(false, Ordering::Relaxed);
        answers
    });
    assert_eq!(answers, [None, Some(TWO)]);
}

/// Only Linux lets a caller choose among many loopback addresses.
#[cfg(target_os = "linux")]
#[test]
fn a_flood_of_calls_from_one_address_does_not_displace_a_slow_handshake_from_another() {
    use rustix::event::{PollFd, PollFlags};
    use rustix::net::{AddressFamily, SocketType};

    let (charter, ports) = ports();
    let address: std::net::SocketAddr = charter.operator(ONE).run_address.parse().unwrap();
    let is_open = AtomicBool::new(true);
    thread::scope(|scope| {
        scope.spawn(|| ports[0].listen(|| is_open.load(Ordering::Relaxed), |_, _, _| Ok(())));
        let honest = Arc::new(TcpStream::connect(address).unwrap());
        let jam = |_| {
            let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
            rustix::net::bind(&socket, &std::net::SocketAddr::from(([127, 66, 0, 1], 0))).unwrap();
            rustix::net::connect(&socket, &address).unwrap();
            TcpStream::from(socket)
        };
        let jammed: Vec<_> = (0..300).map(jam).collect();
        // Wait until the port has begun to hang up on callers.
        let mut sockets: Vec<_> = jammed.iter().map(|socket| PollFd::new(socket, PollFlags::IN)).collect();
        tls_stream::wait_for_any(&mut sockets, Duration::from_secs(120)).unwrap();

        let config = tls::client_config(&charter, ONE, Some(&testing::key(TWO)));
        let tls = rustls::ClientConnection::new(config, tls::server_name()).unwrap();
        let wire = establish(
            honest,
            Box::new(rustls::Connection::from(tls)),
            Instant::now() + Duration::from_secs(120),
        );
        is_open.store(false, Ordering::Relaxed);
        assert!(wire.is_ok());
    });
}

#[test]
fn a_panic_in_a_handshake_costs_only_that_call() {
    const PANICS: usize = 16;

    let listeners = ServerId::ALL.map(|_| TcpListener::bind("127.0.0.1:0").unwrap());
    let charter = testing::charter(listeners.each_ref().map(|it| it.local_addr().unwrap().to_string()));
    let [first, second, ..] = listeners;
    let network =
        |server, listener| TlsNetwork::new(charter.clone(), &testing::key(server), listener).unwrap();
    let (calls, is_open) = (std::sync::atomic::AtomicUsize::new(0), AtomicBool::new(true));
    let (caller, called) = (
        network(TWO, second),
        network(ONE, first).with(Box::new(move |tls| {
            assert!(calls.fetch_add(1, Ordering::Relaxed) >= PANICS, "this panic is part of the test");
            Box::new(tls)
        })),
    );
    let deadline = Instant::now() + Duration::from_secs(120);
    let ask = |mut wire: Connection| {
        wire.send(&Hello::Probe { bytes: 0 }, deadline).and_then(|()| wire.recv::<()>(deadline))
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            called.listen(&|| is_open.load(Ordering::Relaxed), &|_, _, mut wire| wire.send(&(), deadline))
        });
        let answered = (0..=PANICS).filter(|_| caller.dial(ONE, deadline).and_then(ask).is_ok()).count();
        is_open.store(false, Ordering::Relaxed);
        assert_eq!(answered, 1);
    });
}

/// Else each would get a handshake, however fast they come.
#[test]
fn calls_that_hang_up_at_once_use_up_the_places_of_their_address() {
    use std::io::Read;

    let (charter, ports) = ports();
    let is_open = AtomicBool::new(true);
    let is_turned_away = || {
        let mut call = TcpStream::connect(&charter.operator(ONE).run_address).unwrap();
        call.set_read_timeout(Some(Duration::from_millis(2))).unwrap();
        matches!(call.read(&mut [0]), Ok(0))
    };
    thread::scope(|scope| {
        scope.spawn(|| ports[0].listen(|| is_open.load(Ordering::Relaxed), |_, _, _| Ok(())));
        let began = Instant::now();
        let mut calls =
            std::iter::repeat_with(is_turned_away).take_while(|_| began.elapsed().as_secs() < 120);
        let was_turned_away = calls.any(|turned_away| turned_away);
        is_open.store(false, Ordering::Relaxed);
        assert!(was_turned_away);
    });
}

#[test]
fn a_peer_that_has_used_up_its_calls_is_not_answered_and_others_are() {
    let an_hour_of_calls = tls_network::CALLS_A_PEER.burst + 3600 * tls_network::CALLS_A_PEER.a_second;
    let (_, ports) = ports_after(|network| {
        _ = network.calls.lock()[TWO.index()].reserve(an_hour_of_calls, Instant::now())
    });
    let (is_open, deadline) = (AtomicBool::new(true), Instant::now() + Duration::from_secs(60));
    let hello = Hello::Fetch(Wanted::Blob(gridlock_rules::run::BlobRef::of(b"")));
    let ask =
        |mut wire: Connection| wire.send(&hello, deadline).and_then(|()| wire.recv::<ServerId>(deadline));
    let answers = thread::scope(|scope| {
        let name_the_caller = |peer, _, mut wire: Connection| wire.send(&peer, deadline);
        let (port, is_open) = (&ports[0], &is_open);
        scope.spawn(move || port.listen(|| is_open.load(Ordering::Relaxed), name_the_caller));
        let answers = [1, 2].map(|caller| ports[caller].dial(ONE, deadline).and_then(ask).ok());
        is_open.store(false, Ordering::Relaxed);
        answers
    });
    assert_eq!(answers, [None, Some(ServerId::ALL[2])]);
}

/// A hang-up would make server 3 accuse server 2, and the log would keep two honest servers as a suspect pair.
#[test]
fn a_member_that_is_down_is_named_at_once_and_the_others_are_not_hung_up_on() {
    let (_, mut ports) = ports();
    drop(ports.remove(0));
    let (attempt, members) = (Digest([0; 32]), ServerId::ALL[..3].iter().copied().collect());
    let timeout = Duration::from_secs(120);
    let plan =
        Plan { attempt, members, channels: 0, strands: 1, least_rate: None, timeout, is_wanted: &|| true };
    let (is_open, began) = (AtomicBool::new(true), Instant::now());
    let (outcome, wire) = thread::scope(|scope| {
        scope.spawn(|| ports[1].listen(|| is_open.load(Ordering::Relaxed), |_, _, _| Ok(())));
        let outcome = Links::connect(&ports[0], &plan, &Arc::default());
        let wire = claim(&ports[1], &plan, TWO, FRAMES, began + timeout);
        is_open.store(false, Ordering::Relaxed);
        (outcome, wire)
    });
    assert!(began.elapsed() < timeout, "it waited for the deadline");
    assert_eq!(outcome.as_ref().err().unwrap().complaint, RunFault::Unreachable.by(ONE));
    let silence = wire.unwrap().recv_bytes(&mut [0], Instant::now() + Duration::from_millis(300));
    assert_eq!(silence.unwrap_err().kind(), ErrorKind::TimedOut);
}

/// A liar names an honest port as the address of its 15 workers. Calling it must not use up the caller's places there.
#[test]
fn an_address_with_the_wrong_key_is_not_called_until_it_turns_the_caller_away() {
    let (charter, ports) = ports();
    let liar = ServerId::ALL[2];
    let plan = Plan {
        attempt: Digest([0; 32]),
        members: Servers::of([TWO, liar]),
        channels: 0,
        strands: 1,
        least_rate: None,
        timeout: Duration::from_secs(3),
        is_wanted: &|| true,
    };
    let workers = BTreeMap::from([(liar, charter.operator(ONE).run_address.clone())]);
    let is_open = AtomicBool::new(true);
    let next_call = thread::scope(|scope| {
        scope.spawn(|| ports[0].listen(|| is_open.load(Ordering::Relaxed), |_, _, _| Ok(())));
        thread::scope(|shards| {
            for _ in 0..15 {
                shards.spawn(|| drop(Links::connect_at(&ports[1], &plan, &workers, &Arc::default())));
            }
        });
        let next_call = ports[1].dial(ONE, Instant::now() + Duration::from_secs(60));
        is_open.store(false, Ordering::Relaxed);
        next_call
    });
    assert_eq!(next_call.err().map(|error| error.kind()), None);
}

#[test]
fn a_private_address_is_called_as_our_own_worker_but_not_as_another_operators() {
    let [own, bystander] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    bystander.set_nonblocking(true).unwrap();
    let charter = testing::charter(ServerId::ALL.map(|server| format!("server-{server}.invalid:7402")));
    let network = TlsNetwork::new(charter, &testing::key(ONE), own).unwrap();
    let dial = |peer, host| {
        let address = format!("{host}:{}", bystander.local_addr().unwrap().port());
        network.dial_at(peer, &address, Instant::now() + Duration::from_secs(2)).map(drop).unwrap_err()
    };
    for host in ["127.0.0.1", "localhost", "2130706433", "[::ffff:127.0.0.1]"] {
        dial(TWO, host);
        assert!(bystander.accept().is_err(), "{host} was called");
    }
    assert!(is_not_there(&dial(TWO, "127.0.0.1")));
    dial(ONE, "127.0.0.1");
    bystander.set_nonblocking(false).unwrap();
    bystander.accept().unwrap();
}
