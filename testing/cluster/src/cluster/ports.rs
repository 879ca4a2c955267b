//! Free ports on this machine.
//!
//! A cooperative gets a block of ports. Whoever listens on the port after a block has a claim to it, which all
//! processes see, and which ends with its holder. So no other cooperative is given the block before the servers
//! have started, or while all seven are down.

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;
use std::sync::Mutex;

use gridlock_protocol::SERVERS;

use super::PORTS_A_SERVER;

/// Below the ports that systems lend to outgoing connections. Port 0 would give one of those, and
/// any client could then take it while its server is down for a restart. Some hosts lend from 16,384 up.
const PORTS: Range<u16> = 10_000..16_384;
const PORTS_A_BLOCK: u16 = SERVERS as u16 * PORTS_A_SERVER;
const STRIDE: u16 = PORTS_A_BLOCK + 1;
const BLOCKS: u16 = (PORTS.end - PORTS.start) / STRIDE;

/// The claims to blocks that were handed out, by their first ports, until [`Claim::take`] is called for them.
static HANDED_OUT: Mutex<BTreeMap<u16, Claim>> = Mutex::new(BTreeMap::new());

/// Keeps others off a block until it is dropped.
pub(super) struct Claim {
    _port: TcpListener,
}

impl Claim {
    /// The claim to the block that begins at `first`, which another process may have chosen. `None` if somebody
    /// else has it, or if no block begins there.
    pub(super) fn take(first: u16) -> Option<Self> {
        let handed_out = HANDED_OUT.lock().unwrap().remove(&first);
        let is_a_block = (0..BLOCKS).map(first_port).any(|port| port == first);
        handed_out.or_else(|| is_a_block.then(|| Self::new(first).ok()).flatten())
    }

    fn new(first: u16) -> io::Result<Self> {
        Ok(Self { _port: bind(first + PORTS_A_BLOCK)? })
    }
}

/// An address on loopback that nobody else is given while this process lives, for a server's monitor.
pub fn free_address() -> io::Result<SocketAddr> {
    Ok((Ipv4Addr::LOCALHOST, free_block()?).into())
}

/// So many ports on loopback that nobody else is given while this process lives.
pub(super) fn free_ports(count: usize) -> io::Result<Vec<u16>> {
    let blocks =
        (0..count.div_ceil(PORTS_A_BLOCK.into())).map(|_| free_block()).collect::<io::Result<Vec<_>>>()?;
    Ok(blocks.into_iter().flat_map(|first| first..first + PORTS_A_BLOCK).take(count).collect())
}

/// The first port of a block that is free on loopback.
pub(super) fn free_block() -> io::Result<u16> {
    let start = getrandom::u32().map_err(io::Error::other)? as u16 % BLOCKS;
    let mut failure = io::ErrorKind::AddrInUse.into();
    for first in (start..BLOCKS).chain(0..start).map(first_port) {
        match claim_if_free(first) {
            Ok(claim) => {
                HANDED_OUT.lock().unwrap().insert(first, claim);
                return Ok(first);
            }
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

fn claim_if_free(first: u16) -> io::Result<Claim> {
    let claim = Claim::new(first)?;
    (first..first + PORTS_A_BLOCK).try_for_each(|port| bind(port).map(drop))?;
    Ok(claim)
}

fn first_port(block: u16) -> u16 {
    PORTS.start + STRIDE * block
}

fn bind(port: u16) -> io::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
}

#[test]
fn a_block_is_claimed_until_it_is_given_back_so_blocks_never_run_out() {
    for _ in 0..2 * BLOCKS {
        let first = free_block().unwrap();
        assert!(claim_if_free(first).is_err());
        let _claim = Claim::take(first).unwrap();
        assert!(claim_if_free(first).is_err());
    }
    assert!(Claim::take(PORTS.start + 1).is_none());
}
