//! Which addresses an operator's machines may call. It guards against server-side request forgery.
//!
//! A liar names its workers' addresses at will, and its name server says what its names in the charter stand for. So
//! each address is judged after it is looked up, and only what was judged is called.

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::{LazyLock, Mutex},
    time::Instant,
};

use gridlock_protocol::{Charter, ServerId};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::{
    bucket::{Rate, TokenBucket},
    names,
};

const fn v4(address: [u8; 4], prefix: u8) -> IpNet {
    IpNet::new_assert(IpAddr::V4(Ipv4Addr::from_octets(address)), prefix)
}

const fn v6(first: u16, second: u16, prefix: u8) -> IpNet {
    IpNet::new_assert(IpAddr::V6(Ipv6Addr::new(first, second, 0, 0, 0, 0, 0, 0)), prefix)
}

/// What is not a host on the internet. The standard library's `is_global` is not stable.
const PRIVATE: [IpNet; 16] = [
    v4([0, 0, 0, 0], 8),
    v4([10, 0, 0, 0], 8),
    v4([100, 64, 0, 0], 10),
    v4([127, 0, 0, 0], 8),
    // Where Azure's machines find their host.
    v4([168, 63, 129, 16], 32),
    v4([169, 254, 0, 0], 16),
    v4([172, 16, 0, 0], 12),
    v4([192, 0, 0, 0], 24),
    v4([192, 168, 0, 0], 16),
    v4([198, 18, 0, 0], 15),
    v4([224, 0, 0, 0], 3),
    // All but global unicast.
    v6(0, 0, 3),
    v6(0x4000, 0, 2),
    v6(0x8000, 0, 1),
    // Teredo and 6to4, which are tunnels to any IPv4 address.
    v6(0x2001, 0, 32),
    v6(0x2002, 0, 16),
];
/// A NAT64 gateway forwards these to the IPv4 address in their last 32 bits.
const NAT64: IpNet = v6(0x64, 0xff9b, 96);
const LOOPBACK: [IpNet; 2] = [v4([127, 0, 0, 0], 8), IpNet::new_assert(IpAddr::V6(Ipv6Addr::LOCALHOST), 128)];
const LOCAL_NETWORKS: [IpNet; 5] = [
    v4([10, 0, 0, 0], 8),
    v4([100, 64, 0, 0], 10),
    v4([172, 16, 0, 0], 12),
    v4([192, 168, 0, 0], 16),
    v6(0xfc00, 0, 7),
];
/// No more of one name's addresses are called.
const MOST_ADDRESSES: usize = 8;

/// A link dials several times a second.
static WARNINGS: LazyLock<Mutex<TokenBucket>> =
    LazyLock::new(|| TokenBucket::new(Rate { a_second: 1, burst: 16 }).into());

/// The private networks in which an operator lets its machines call other operators.
///
/// If it has listed none, an operator whose `run_address` the charter spells out may have workers in that subnet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PrivateNetworks(Option<Vec<IpNet>>);

/// A `host:port`, and which of the addresses that it may stand for are called.
#[derive(Clone)]
pub struct Destination {
    address: String,
    /// The private networks that it may be in. With `None` it may be anywhere.
    allowed: Option<Vec<IpNet>>,
    /// If it is said to be another operator's worker, the charter's ports for firms and for the log.
    not_a_worker: Vec<String>,
    /// Whether it may be a public address of the caller's own machine.
    may_be_here: bool,
}

impl PrivateNetworks {
    /// Loopback and the ranges of local networks, for a cooperative whose seven keys have one owner.
    pub fn of_a_trial() -> Self {
        Self(Some([&LOOPBACK[..], &LOCAL_NETWORKS].concat()))
    }

    /// Whether the operator has left the setting out.
    pub fn is_unset(&self) -> bool {
        self.0.is_none()
    }

    /// One of the charter's addresses. Where that spells it out, the operators have agreed to it.
    pub fn server(&self, address: &str) -> Destination {
        let listed = self.0.iter().flatten().copied();
        let allowed = listed.chain(subnet_of(address)).collect();
        Destination { allowed: Some(allowed), ..Destination::anywhere(address) }
    }

    /// Where another `operator` says that its worker is, for a machine of `caller`.
    ///
    /// Operators may share a host. The charter shows that by a number, or by one name for both: a name of its own,
    /// a liar could point at the caller.
    pub fn worker(
        &self,
        charter: &Charter,
        caller: ServerId,
        operator: ServerId,
        address: &str,
    ) -> Destination {
        let [ours, theirs] = [caller, operator].map(|it| &charter.operator(it).run_address);
        let is_agreed = number_of(theirs).is_some() || host_of(theirs) == host_of(ours);
        let ports = charter.terms().operators.iter().flat_map(|it| [&it.address, &it.peer_address]);
        Destination {
            address: address.into(),
            allowed: Some(self.0.clone().unwrap_or_else(|| subnet_of(theirs))),
            not_a_worker: ports.cloned().collect(),
            may_be_here: is_agreed && host_of(address) == host_of(theirs),
        }
    }
}

impl Destination {
    /// One that the caller's own user has chosen.
    pub fn anywhere(address: &str) -> Self {
        Self { address: address.into(), allowed: None, not_a_worker: Vec::new(), may_be_here: true }
    }

    pub(crate) fn address(&self) -> &str {
        &self.address
    }

    /// The addresses to call, in order. If none may be, the error's kind is `PermissionDenied`.
    pub(crate) async fn look_up(&self) -> io::Result<Vec<SocketAddr>> {
        let mut admitted = Vec::new();
        let mut refusal = None;
        for address in names::look_up(&self.address).await?.into_iter().take(MOST_ADDRESSES) {
            if let Some(kind) = self.forbidden_as(address, is_of_this_machine) {
                refusal =
                    Some(format!("{address} is {kind}, and not among the `private_networks` of server.toml"));
            } else if self.is_a_port_of_the_charter(address).await {
                refusal = Some(format!("{address} is a server's port in the charter, and no worker"));
            } else {
                admitted.push(address);
            }
        }
        let Some(refusal) = refusal.filter(|_| admitted.is_empty()) else { return Ok(admitted) };
        if WARNINGS.lock().is_ok_and(|mut it| it.try_take(1, Instant::now())) {
            tracing::warn!(address = self.address, refusal, "will not call another operator");
        }
        Err(io::Error::new(ErrorKind::PermissionDenied, refusal))
    }

    /// What is wrong with calling `address`, if anything is.
    fn forbidden_as(&self, address: SocketAddr, is_here: fn(SocketAddr) -> bool) -> Option<&'static str> {
        let ip = address.ip().to_canonical();
        if self.allowed.as_ref()?.iter().any(|it| it.contains(&ip)) {
            None
        } else if is_private(ip) {
            Some("private")
        } else {
            (!self.may_be_here && is_here(address)).then_some("this machine's own")
        }
    }

    async fn is_a_port_of_the_charter(&self, address: SocketAddr) -> bool {
        let port = format!(":{}", address.port());
        for listed in &self.not_a_worker {
            let is_it = |it: &SocketAddr| it.ip().to_canonical() == address.ip().to_canonical();
            if listed.ends_with(&port)
                && names::look_up(listed).await.is_ok_and(|found| found.iter().any(is_it))
            {
                return true;
            }
        }
        false
    }
}

fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host)
}

/// The host, if it needs no name server. The resolver also takes an IPv6 number without brackets, as 0.1.0 wrote it.
fn number_of(address: &str) -> Option<IpAddr> {
    let in_brackets = address.parse::<SocketAddr>().ok().map(|it| it.ip());
    Some(in_brackets.or_else(|| host_of(address)?.parse().ok())?.to_canonical())
}

fn is_private(ip: IpAddr) -> bool {
    match ip {
        IpAddr::V6(v6) if NAT64.contains(&ip) => is_private(Ipv4Addr::from_bits(v6.to_bits() as u32).into()),
        _ => PRIVATE.iter().any(|it| it.contains(&ip)),
    }
}

/// A call to the machine's own public address passes its firewall as one to loopback does. This sends no packet.
fn is_of_this_machine(address: SocketAddr) -> bool {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let source = UdpSocket::bind((any, 0))
        .and_then(|socket| socket.connect(address).and_then(|()| socket.local_addr()));
    source.is_ok_and(|source| source.ip() == address.ip())
}

/// The /24 or /64 of an address that needs no name server, or all of loopback if it is there.
fn subnet_of(address: &str) -> Vec<IpNet> {
    match number_of(address) {
        Some(ip) if ip.is_loopback() => LOOPBACK.into(),
        Some(ip) => vec![IpNet::new_assert(ip, if ip.is_ipv4() { 24 } else { 64 })],
        None if address.starts_with("localhost:") => LOOPBACK.into(),
        None => Vec::new(),
    }
}

#[cfg(test)]
mod tests;
