# The promise checker

The problem: the authors' tests share the authors' assumptions. We wanted a judge that knows only what was promised, and
sees only what a firm could see. What it found is in [bugs-found-by-faults.md](../bugs/bugs-found-by-faults.md).

## Where to record

| Option | For | Against |
|---|---|---|
| The client library's results | No change to the system | Its quorums hide one server's wrong answer, and "saved" would be its own word |
| A client of our own | Sees each server | The real client, which makes promise 1, goes untested |
| A proxy | Sees everything | Questions are signed for one TLS session, precisely so that nobody can sit between |
| **An observer in the real client, and probes of single servers beside it** | Both | Fifteen lines in the library |

The recorder verifies signatures and unseals statements, so a history is plain numbers. That keeps the checker readable,
and lets a test plant a violation by editing one. As a check of the whole chain we once rolled all seven disks back by six
seconds under `promises record`. It reported `NeverLost`. Only the firms' accounts showed it, for by the close they had all
sent newer books: a lost book that is soon replaced can escape.

## What a history can prove

- **Books in doubt.** A send that times out may or may not count. So receipts bind a run from below, the close binds it
  from above, and the statement says which book it was. The model then follows that book, and checks every line.
- **Many results are equally large**, so the model cannot predict setoffs. It checks the rules, and the total against an
  exact solver. That faults change nothing is checked apart, against the circuit in the clear.
- **"Nothing is published in an outage"** is not the same as "nothing is first seen in one", since the log may have
  decided a moment before. A run counts against the promise if it closed during the outage, or if every server that
  answers had denied it two seconds in.
- **"All or none"** cannot mean the same instant at seven servers. It is checked as: a server never takes a run back, every
  firm gets its part while the fault still lasts, and in the end every server gives everything.

## Faults that last

A fault that heals after a few seconds tests little, because a system that merely waits will pass. So where five servers
are left, the fault stays until every firm has fetched. After a rebuild, two *other* servers go the moment that the status
says `serving`, which is what tests that word.

Partitions use relays and not network namespaces, so that they need no privileges and run under `cargo test`. The price
is an extra hop, paid only by schedules that have a partition.

## A timed cutoff, and a large history

When operators close a run, the recorder knows when they asked. For a cutoff it has only its own clock. But a close takes five servers'
word, so with at most four clocks fast or lying, the run cannot close before the true time. The cutoff, less half a second, therefore stands
for the request, and every check of receipts and books applies unchanged. We did not give the charter cutoffs every few minutes for the
test's sake: that would test a calendar that nobody runs. The price is one timed run in a history.

Uneven firms and restored snapshots came later than the seeds of the campaigns. Each is behind a switch and draws nothing without it, since
one more kind of fault in the list would have changed what every old seed means.

## What costs time

A run of a dozen firms is 20,000 round trips and almost no computing, so it takes as long as the scheduler takes to wake
five processes that often. Pinning a cooperative to one or two cores of a busy machine changed nothing. Fewer than 16 firms
does not shorten it either, so the cheap way to more coverage is more faults in each night.
