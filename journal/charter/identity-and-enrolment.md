# Who is who: the charter, TLS keys and enrolment

## The problem

Everything else assumes that a server is who it says, and that a book comes from its firm. Whoever decides those two
things is a trusted party, unless the decision is as hard to subvert as the secret sharing itself. So the yardstick for
each choice here was: can fewer than three operators abuse it?

## Servers: keys in a file, no certificates

| Option | Verdict |
|---|---|
| Web PKI | Any certificate authority could pose as three servers to a firm, and receive all 21 seeds. |
| A private authority | A trusted party with a key to guard. |
| Self-signed certificates, pinned | Sound, but puts an X.509 parser and expiry dates before every stranger, to carry 32 bytes. |
| **Raw public keys (RFC 7250), pinned** | Chosen. The check is a comparison of 44 bytes. A browser cannot connect, which is as well: a firm's page is served from its own machine. |

A custom verifier can be wrong in a way that no honest run shows, by comparing the key and forgetting the handshake's
signature. `showing_a_listed_key_without_holding_it_fails` is there for that.

Key exchange is X25519 with ML-KEM, since a recording of three connections holds a firm's seeds for as long as anyone
cares to keep it. Signatures only have to hold on the night.

The charter's id is in every signature. It covers the terms and the keys and leaves out addresses, so a server can move.
The price is that **terms cannot be amended**: a new cutoff makes a new cooperative. Amendment by a log entry that five
operators sign is the obvious next step, and needs clients to follow a chain of charters. It is not built.

Periods count runs and not days, so that no clock can make a server erase. The time zone database is compiled in, so that
servers of one release agree on cutoffs; a country that changes its rules needs a new release.

## Firms: three signatures

A replaced key has to recover the firm's books, because "lost key" is the usual reason to replace one. So whoever can
replace a key can read a book, and the threshold follows.

| Option | Verdict |
|---|---|
| A registrar | Could read any book by giving itself the key. |
| The old key signs the new | No help for a lost key, and hands a thief the firm for good. |
| Five operators | Buys no privacy, since three can pool their seeds anyway. It does make impersonation harder, so a charter may ask for it. |
| **Three operators** | Chosen as the default and the minimum. |

Operators sign batches of 4,096 firms: 400,000 firms are 98 log entries and 294 signatures, against 1.2 million if each
were signed alone. One `gridlock charter enrol` of that many took 7.9 s against seven local servers (one run, test
profile, loaded machine). Each record [names the one that it replaces](replacing-a-record.md), so an old batch cannot bring back a stolen key.

`FirmId` takes text exactly as it is. Forgiving spelling is a separate step at the edges (importers, and
`gridlock charter enrol`), because economies may hold `a-1` and `a1` as two firms.

## Questions are bound to the connection

A server that is asked "send me my book" must not be able to ask the same of the others: it would get the six seeds that
it lacks. Naming the server in the signed message stops that. Stopping replay as well would usually take a timestamp
(clocks), or a nonce (a round trip, or state). We sign the TLS exporter value (RFC 9266) instead, which costs neither.
Client certificates would do the same, but allow only one firm on a connection, and the demo plays 400,000 over a few.

A deposit needs none of this. Its header is signed once for all seven, a server lacks five of the seeds that another
expects, and the sequence number makes an old book worthless. A sequence number may jump by 2^20 at most: otherwise a
thief's last act could be to use the largest one. For a like reason a new key gets a new allowance of books for the open
run, or the thief's last book could not be replaced in time.

## One firm must not exhaust a server

The listener charges memory as bytes arrive, not as they are announced, so claiming a huge request costs the server
nothing. It never waits for memory, since two half-read requests could wait for each other; it skips the rest and says
"busy". Large messages may not touch the last quarter of the budget.

**A bug that this did not stop.** `hostile_requests` has one firm with a 12 MB book put a thousand questions to each real
server at once. Each asks in a hundred bytes, and the server read and hashed the whole book before the listener could
count the answer. A server peaked at **1.07 GB, and the seven worked for 11.4 s**, while a small firm's save took 0.85 s
(one run, test profile, on a loaded machine). Limits on bytes cannot see work that is done before there are bytes. Now a
firm's questions are rationed by the size of its book, one a second at half a million slots: the same test gives **0.14 to
0.17 GB, and is over in 0.25 s**.

What is left: limits are by address, so four addresses can fill the buffers and eight the connections. That stalls
intake and loses nothing.
