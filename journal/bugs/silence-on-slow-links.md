# Healthy committees fell silent on slow emulated links

**How it showed.** `tools/far/night 10000 20 2` lost three committees in a minute, each in the first shuffle and each to another "silent" member. With 4,000 firms it lost none.

**The cause was the emulator's packets of 60,000 bytes.** BBR keeps at least four in flight on each connection. To four peers that is 960 kB, and a queue of 200 ms at 20 Mbit/s holds 500 kB.
So the queue overflows however much TCP slows down, and a heartbeat that is lost two or three times waits for seconds.

We left the product out, and sent bulk data and its pattern of heartbeats among five hosts for 45 s. For each host:

| Packets | Sent again | Gaps of over 1 s between heartbeats | The longest |
|---|---|---|---|
| 60,000 bytes | 10 to 12% | 25 to 39 | 2.9 s |
| The same, if any bytes from the peer count as a heartbeat | | 2 to 10 | 2.1 s |
| The same, with `TCP_THIN_LINEAR_TIMEOUTS` | 9 to 13% | 24 to 35 | 6.0 s |
| 9,000 bytes | 0% | 0 | 0.4 s |
| 1,500 bytes | 0% | 0 | 0.2 s |

**The fix.** Neither change to the product would have been enough, and no real link has such packets. Under 200 Mbit/s the tool now uses 9,000 bytes.
