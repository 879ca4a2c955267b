# A night under abuse

**The problem.** Each resource had its bound and its test, but [all attacks together](../../testing/README.md#a-night-under-abuse) failed. These runs had a load of 190 to 340 on 32 cores, and
honest firms had addresses of their own:

| Attacks | Honest firms | Saved within 2 s | Why not | Peak memory |
|---|---|---|---|---|
| All, before firms and peers had their limits | 2,000 at 100 a second | 0% | No answer in 30 s | 2.4 GiB |
| None | The same | 99.7% | Late | 0.1 GiB |
| All, with one kept run, at a load of 300 | The same | 0% | No answer in 30 s | |
| All, at a load of 190 | The same | 78.6%. The run was published in 122 s, and all fetched. | Late, by 3 s at most | 2.8 GiB, and 1.2 GiB of disk |
| All but `questions`, at a load of 340 | The same | 4.5% | Late, or no answer | 1.7 GiB |
| `questions`, at a load of 300 | The same | 0% | Late, or no answer | 0.2 GiB |
| `questions`, at a load of 210 | The same | 100% | | 0.1 GiB |
| All | 500 at 25 a second | 50.8% | Late | 1.5 GiB |
| `books`, `slow-uploads`, `connections` | The same | 96.4% | `RunFull` | 1.6 GiB |
| `entries`, `stalls`, `pulls` | The same | 100%, and all fetched | | 1.7 GiB |

With all honest firms behind one address, 19% failed under the firms' four attacks. We then made separate addresses the default, which was changing the test to suit the system. One address is the default again.

## What a run at a lower load showed

We blamed the floods of questions, and pauses for snapshots. Watching the sockets during a run with one address, at a load of 40 to 120, showed something else.

- **The flooded server's accept queue held 2,650 to 4,097 connections.** The attackers want 20,100 connections and the listener has 16,384, so each handshake pushed out a connection whose owner called
  again. Every honest firm waited behind those handshakes, and their open connections rose to over 1,100 in 15 s.
- At that point the honest gateway held more than any attacker's 200, so it was the one to lose connections.
- **Then that server died.** Its own message was lost. The likely cause is the limit of 20,000 open files: a connection that is pushed out keeps its socket until its task next runs, and nothing bounded those.

## Connections

| Option | Why not, or why |
|---|---|
| An equal rate of handshakes for each address | The gateway needs 100 a second, more than any one attacker uses |
| Refuse newcomers from the addresses that hold most | A busy gateway is one of them |
| Push out by age alone | Two addresses that reconnect quickly flush everybody's connections |
| **Push out by age times what the address holds, and slow the handshakes of addresses that keep losing** | A gateway's connections are brief, so it loses none. An attacker's are pushed out before they cost a handshake. |

Such addresses share 256 handshakes a second. The rates are chosen, not tuned. The listener also stops accepting while 256 sockets wait to be closed, leaves 4,096 files to the rest of the
server, and the peers' port has 1,024 connections in place of another 16,384. A question beyond a firm's ration is refused before its signature is checked; that tells a stranger that the firm is over its ration.

## Room in the run

A book beyond the cap could take 1/256 of what was left of *one and a half* caps. Small honest books used that up themselves, so the threshold fell as the evening went on. We replayed the
test's books (128,392 slots; the largest has 2,784, the twentieth 576) after 50 or 100 greedy ones, against a cap of 378,000:

| A book may take | While the run is within | Honest books refused, after 50 | After 100 |
|---|---|---|---|
| 1/256 of what is left of 1.5 caps, as before | 1.5 caps | 24 | 36 |
| **1/256 of what is left of 2 caps** | 1.5 caps | 6 | 7 |
| 1/128 of that | 1.5 caps | 0 | 38 |
| 1/128 of that | 1.75 caps | 0 | 3 |

The last refuses fewest, but halves the room that is kept for small books, so we took the second. Its price is that a hundred greedy firms leave a third of that tier, not two thirds.

## The result

With all of these changes at once, so we cannot say what each gave, the test passed at a load of 100 to 160: all 2,000 firms saved within 1.09 s. The accept queue was under 200 in four samples,
and the gateway had at most 35 connections open. No pause of the log showed, so we left snapshots and leaders alone. The 3.2 s for which two lying leaders can hold the log before they are suspended remain.

**The same code then failed with an address for each honest firm**: 44.85% saved in time, and 64 firms got no answer from the flooded server in 30 s. A build ran beside it, and we did not watch the sockets.
A shorter run, made to watch them, gave 96.35%. There the servers got about half the processor time that they had in the run that passed, and the accept queue reached 635 in four samples. Without the flood of connections,
and with one address, 99.85% saved in time. So we suspect, and have not shown, that the addresses do not matter and that a starved server cannot even accept and close 3,700 connections a second: accepting is one task among
thousands on the API's threads. So each listener now accepts on a thread of its own, and keeps a connection there until it has sent something and is due a handshake.
One that is pushed out unheard never reaches the API's threads.

These were the runs before that change, in the test profile and at a load of 80 to 160:

| Options | Saved within 2 s | Median | 99% | Slowest | Published after | Fetched | Peak memory | Peak disk |
|---|---|---|---|---|---|---|---|---|
| None | 100% | 0.37 s | 0.88 s | 1.09 s | 104 s | 100% | 2.8 GiB | 1.1 GiB |
| `--own-addresses` | **44.85%** | 7.3 s | 30 s | 30 s | 87 s | 100% | 2.5 GiB | 0.9 GiB |
| `--own-addresses --saves-only --kept-runs 0` | **96.35%** | 0.56 s | 3.5 s | 5.8 s | | | 1.7 GiB | 0.2 GiB |
| `--without connections --saves-only` | 99.85% | 0.22 s | 0.89 s | 2.06 s | | | 3.7 GiB | 0.2 GiB |

After it, [six runs on an idle machine](#the-runs-at-6d41c0c-and-0801400) all passed. We ran neither the old code on an idle machine nor the new code on a starved one,
so the idle machine alone may explain that. The median save took either about 82 ms or about 345 ms, with both kinds of address, and we do not know why.

## The runs at 6d41c0c and 0801400

It passed in all of six runs at `6d41c0c` and three at `0801400`, in a release build on an idle machine with 32 cores. Memory and disk are the highest among the honest servers.

| Honest firms' addresses | Saved within 2 s | 99th percentile | Published after | Fetched | Peak memory | Peak disk |
|---|---|---|---|---|---|---|
| One, at `0801400` | 100% | 0.30, 0.63, 0.64 s | 220, 241, 224 s | 100% | 2.3 GiB | 1.2 GiB |
| One, at `6d41c0c` | 100% | 0.62, 0.17, 0.64 s | 83, 96, 85 s | 100% | 2.5 GiB | 1.0 GiB |
| Their own, at `6d41c0c` | 100% | 0.61, 0.16, 0.61 s | 82, 95, 80 s | 100% | 2.8 GiB | 1.1 GiB |

The solver and the committee's transport both changed between the two commits, and we have not found out how much of the longer run is due to each. No interval was redone at `0801400`.

Earlier code failed it on a machine that other work kept busy, and this code has not been tried on such a machine.
What the test does not show:

- In those runs a slow leader lost its turns. Now it keeps them, and costs [one short timeout in every round](../../crates/consensus/README.md#time). Since then only `--only stalls --saves-only --kept-runs 0` has been run, [on six busy cores](../log/the-pacemaker.md#measured).
  It passed at 100 firms a second, and was at its limit at 250.
- The hostile firms have addresses of their own. An honest firm at an address that floods a full listener waits with the flood. So does a gateway whose connections
  last long enough to be pushed out, and it may stay so until the flood ends.
- These runs were made before quotas were reserved. The benchmark's cap now has room for the hostile firms' quotas too, and it has not been run whole since.
