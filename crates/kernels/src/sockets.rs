//! What Linux knows of a socket, and has no safe interface for.

use std::mem::zeroed;
use std::net::TcpStream;
use std::os::fd::AsRawFd;

/// How many segments a connection has sent more than once.
pub fn retransmissions(socket: &TcpStream) -> Option<u32> {
    // SAFETY: it has only integers, for which zeros are valid.
    let mut info: libc::tcp_info = unsafe { zeroed() };
    let (fd, mut len) = (socket.as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the socket is open, and the kernel writes at most `len` bytes.
    let status =
        unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut len) };
    (status == 0).then_some(info.tcpi_total_retrans)
}
