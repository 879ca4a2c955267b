# The demo as an instrument

`gridlock demo` is the first thing a newcomer runs, the benchmark, and the thing that fault tests attack from outside.
Each role forced a decision.

## Real processes and real clients, but shared connections

Seven threads in one process would start faster, but could not be killed, frozen or measured one by one. So the servers are
the operators' own binary, and every firm has its own key, seals its own book, collects five receipts and verifies its
own statement.

Two things are cheaper than in life, and neither touches the run. The firms share four connections to each server, since
400,000 firms would otherwise make 2.8 million TLS handshakes on the machine that is being measured. And they leave out
the annex of names and dates, which is several times the size of the book. `simulate` does both for real.

Sealing is deterministic, so a simulated firm makes its book again when it fetches. Nothing but the economy stays in memory.

Intake alone at full size (398,955 firms, 12 million invoices, no annexes, commit 1b35f2b without LTO, under `nice`
on a 32-core machine at a load of about 90, so these are ceilings): enrolment 12 s with reading the file, sending 75 s,
99% saved within 0.8 s, 0.85 GB of memory and 1.6 GB of disk for each server. A wiped server had all books back in 40 s.

## Whose clock says `run_seconds`

| Option | Flaw |
|---|---|
| A server's own close and publication times | Leaves out the log's agreement on the close, and a restarted server has forgotten |
| Until the last firm has fetched | Measures the demo's clients |
| **The demo's clock, from asking to close until three servers say "published"** | Up to 50 ms late |

Three, because one of them is then honest, and one honest server is enough for any firm. Each server is polled by its own
task: a frozen server would otherwise add its timeout to every poll, and so to the figure.

The demo's charter names no auditor unless `--audit` is given, so the timed circuit is the one that the default charter runs.
The price is that such a demo cannot know whether the run fell back. Up to 1.5 million rows it solves the economy in the
clear and prints what was missed. Beyond that, use `OPTIMUM=1 tools/bench`.

## Leaving nothing behind

A demo that is killed cannot tidy up. `PR_SET_PDEATHSIG` needs `unsafe` and Linux, and a process group does not help against
`kill -9`. Instead each server reads a pipe that only the demo holds, and exits when it closes. A server that is frozen at that
moment exits when it is woken.

Servers that somebody else restarted are not the demo's children, so it stops them through `pid`. A number in a file may
since have gone to another process. The first version compared command lines, which cannot tell two cooperatives'
`server-3` apart. Now a server counts as running only while it holds the lock on that file.

Ports come from below the range that the system lends to outgoing connections. With port 0, any client could take a
server's port while it is down, and its restart would fail for no fault of ours.

## What the first integration found

No bug. The parts were written at the same time against each other's types, and the first demo that compiled (d092e5a, tag
`baseline`) equalled the rehearsal, as did 10,000 firms. So did demos in which all seven were killed at once, three were
killed and one returned, two were frozen for good, and two were killed while starting. That is one run of each, and says
little about races: the simulator and the fault campaigns are for those.

A test that passes at once may be testing nothing. The ten nights therefore count their own cases, and fail unless some
invoice came in two stale books that agreed, some book was refused as too far behind, and some book was saved mid-run.
