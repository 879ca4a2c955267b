//! Emulated links between seven network namespaces, for kernels without netem. Real TCP runs over them.
//!
//!     links MBIT LEAST_RTT_MS MOST_RTT_MS LOSS_PERCENT
//!
//! It makes the devices `gl1` to `gl7`, and carries IPv4 packets to the one that their address ends in.
//! The round trips of the 21 pairs are spread evenly between the two limits.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

const HOSTS: usize = 7;
const PAIRS: usize = HOSTS * (HOSTS - 1) / 2;
/// An uplink or a downlink drops a packet that would have to wait for longer.
const QUEUE: Duration = Duration::from_millis(200);
const TUNSETIFF: u64 = 0x4004_54ca;
const IFF_TUN_NO_PI: u16 = 0x1001;

unsafe extern "C" {
    fn ioctl(fd: i32, request: u64, ...) -> i32;
}

/// A packet, and when it reaches its downlink.
type Flight = (Instant, Vec<u8>);

struct Conditions {
    mbit: f64,
    least_rtt_ms: f64,
    most_rtt_ms: f64,
    loss_percent: f64,
}

impl Conditions {
    fn time_to_send(&self, packet: &[u8]) -> Duration {
        Duration::from_secs_f64(8e-6 * packet.len() as f64 / self.mbit)
    }

    fn delay(&self, from: usize, to: usize) -> Duration {
        let (low, high) = (from.min(to), from.max(to));
        // Multiplying by 8 permutes the pairs, so that every host has both near and far peers.
        let rank = 8 * (high * (high - 1) / 2 + low) % PAIRS;
        let spread = (self.most_rtt_ms - self.least_rtt_ms) * rank as f64 / (PAIRS - 1) as f64;
        Duration::from_secs_f64((self.least_rtt_ms + spread) / 2e3)
    }
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1).map(|arg| arg.parse().expect("a number")));
    let [mbit, least_rtt_ms, most_rtt_ms, loss_percent] = args[..] else { panic!("four numbers are needed") };
    let conditions = &Conditions { mbit, least_rtt_ms, most_rtt_ms, loss_percent };
    let devices = Vec::from_iter((1..=HOSTS).map(|host| device(&format!("gl{host}"))));
    let (downlinks, arrivals): (Vec<_>, Vec<_>) = devices.iter().map(|_| channel()).unzip();
    let downlinks = &downlinks;
    thread::scope(|scope| {
        for (host, (device, arrivals)) in devices.iter().zip(arrivals).enumerate() {
            scope.spawn(move || uplink(conditions, host, device, downlinks));
            scope.spawn(move || downlink(conditions, device, &arrivals));
        }
    });
}

fn device(name: &str) -> File {
    let file = File::options().read(true).write(true).open("/dev/net/tun").expect("this needs root");
    let mut request = [0; 40];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[16..18].copy_from_slice(&IFF_TUN_NO_PI.to_ne_bytes());
    // SAFETY: the request has the size and layout of `struct ifreq`.
    assert_eq!(unsafe { ioctl(file.as_raw_fd(), TUNSETIFF, request.as_mut_ptr()) }, 0);
    file
}

fn uplink(conditions: &Conditions, from: usize, mut device: &File, downlinks: &[Sender<Flight>]) {
    let (mut buffer, mut free_at, random) = (vec![0; 1 << 16], Instant::now(), RandomState::new());
    for number in 0u64.. {
        let Ok(len) = device.read(&mut buffer) else { return };
        let (packet, to, now) = (&buffer[..len], usize::from(buffer[19]).wrapping_sub(1), Instant::now());
        if packet[0] >> 4 != 4 || to >= HOSTS || free_at > now + QUEUE {
            continue;
        }
        let leaves_at = free_at.max(now);
        free_at = leaves_at + conditions.time_to_send(packet);
        if 100.0 * random.hash_one(number) as f64 / u64::MAX as f64 >= conditions.loss_percent {
            downlinks[to].send((leaves_at + conditions.delay(from, to), packet.to_vec())).ok();
        }
    }
}

fn downlink(conditions: &Conditions, mut device: &File, arrivals: &Receiver<Flight>) {
    let (mut in_flight, mut free_at) = (BinaryHeap::<Reverse<Flight>>::new(), Instant::now());
    loop {
        let next = in_flight.peek().map(|Reverse((arrives_at, _))| *arrives_at);
        let wait = next.map_or(QUEUE, |next| next.saturating_duration_since(Instant::now()));
        if let Ok(flight) = arrivals.recv_timeout(wait) {
            in_flight.push(Reverse(flight));
        } else if let Some(Reverse((arrives_at, packet))) = in_flight.pop()
            && free_at <= arrives_at + QUEUE
        {
            free_at = free_at.max(arrives_at) + conditions.time_to_send(&packet);
            thread::sleep(free_at.saturating_duration_since(Instant::now()));
            device.write(&packet).ok();
        }
    }
}
