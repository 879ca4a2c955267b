//! Free ports on this machine.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use gridlock_protocol::SERVERS;

use super::PORTS_A_SERVER;

/// Below the ports that systems lend to outgoing connections. Port 0 would give one of those, and
/// any client could then take it while its server is down for a restart. Some hosts lend from 16,384 up.
const PORTS: Range<u16> = 10_000..16_384;

/// An address on loopback that nobody else is given, for a server's monitor.
pub fn free_address() -> io::Result<SocketAddr> {
    Ok((Ipv4Addr::LOCALHOST, free_block(SERVERS as u16 * PORTS_A_SERVER)?).into())
}

/// The first of `count` ports in a row that are free on loopback.
///
/// The port after them is held until this process ends. That keeps another cooperative from being given
/// the same block before the servers have started, or while all seven are down.
pub(super) fn free_block(count: u16) -> io::Result<u16> {
    let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    let mut failure = io::ErrorKind::AddrInUse.into();
    for _ in 0..100 {
        let blocks = (PORTS.end - PORTS.start) / (count + 1);
        let block = getrandom::u32().map_err(io::Error::other)? % u32::from(blocks);
        let first = PORTS.start + (count + 1) * block as u16;
        let claim = bind(first + count).and_then(|claim| {
            (first..first + count).try_for_each(|port| bind(port).map(drop)).map(|()| claim)
        });
        match claim {
            Ok(claim) => {
                std::mem::forget(claim);
                return Ok(first);
            }
            Err(error) => failure = error,
        }
    }
    Err(failure)
}
