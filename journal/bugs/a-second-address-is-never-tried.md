# A name's second address was never tried

**Found** by a model, in a review of the design, and shown on real programs.

**How it showed.** The servers' names had an IPv6 and an IPv4 address, and a firewall dropped IPv6. A sending failed after 64 s, and a night stayed at 0%.

**Cause.** There were two diallers, for links and for run ports. Each gave the first address all of the time.

**Fix.** One dialler, `crates/net/src/dialler.rs`, begins on the next address after 250 ms and keeps the earlier calls open. It races whole TLS handshakes, since broken IPv6 often passes small packets and loses the hello, and a stale record may lead to somebody else's port.
The address that last worked comes first, or else every call would pay the 250 ms, and the probe would take a near server for a far one. The same sending then took 1 s, and the night 8 s.

**Tests.** `crates/net/src/dialler/tests.rs`.

**Cost.** Up to two sockets for each of a name's first eight addresses during a call, and a small runtime for each call on the run port.
