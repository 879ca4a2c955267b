# Connections, and not independent streams

10 January 2027.

**The problem.** A full-size night [took 59 minutes](../measurements/a-night-of-0.3.0.md), and members sent 110 MB/s on links that carried 270. Bare TCP carried much more in four streams of rounds than in one.

**The questions for real machines.** Five members need 40 cores and links of their own, so one machine cannot answer them.

1. Is it those streams' connections or their independence that counts, and does a real iteration gain as much? Five machines of 8 cores.
2. Why do the join and the splitting send at under half of the links' rate? Five more: see [their page](../join/at-the-links-rate.md).
3. How long is a full-size night afterwards, with a dead disk and a dead machine? Seven, and one for the firms: see [the two nights](../measurements/nights-on-eight-connections.md).

**The answer.** For real steps it is the connections. Eight to each peer took a sixth off a step. After that, a second and wholly independent committee on the same machines added only 17% to what they sent.

All machines were virtual, on shared hosts, and their traffic goes through tunnels on their own cores. Speeds vary from minute to minute, so only figures of one table compare.

## The bare network

| Five machines, once each for 4 s | MB/s, in rounds of 300 KiB to each peer | Of 1,200 KiB |
|---|--:|--:|
| One stream on one connection | 192 | 206 |
| One stream on four | 251 | 256 |
| Four streams, each on its own | 281 | 383 |

One pair at a time, a connection to or from one of the five carried 71 to 88 MB/s, and four together mostly 145 to 186. Between the other machines those were 237 to 423, and 252 to 782.
Half of the pairs of five other machines had such a limit too. [Earlier trials](keeping-the-links-busy.md#the-bare-network) of more connections had found nothing, and we do not know whether their machines had none.

## The change

From 20 lanes on, a member dials eight connections to each peer, its *strands*. A channel's messages take them in turns, so the receiver knows where the next one is, and the frames are as they were.
Credits, the window and the pacer still count for the whole link. A night with fewer lanes waits for its trips, and keeps one connection.

No message changes, and which strand takes it follows from its number alone. A liar who sends out of turn fills its own window, or is waited for like one who is silent.

[`trials.patch`](independent-streams/trials.patch), on `64f85c47`, repeats one step of `solver_bench --firms 400000` with other switches, in a random order. It numbers the messages, so that it can try any way to spread them. It also has the trace.

| A round of the mend, four or five times each | Median s | Range |
|---|--:|--:|
| One connection | 3.88 | 3.71 to 4.07 |
| Four, in turns | 3.35 | 3.18 to 3.49 |
| **Eight, in turns** | **3.24** | 2.93 to 3.61 |
| Eight, each with channels of its own | 3.47 | 2.99 to 3.72 |
| Eight, to the one with the least backlog, with small send buffers | 3.24 | 2.98 to 3.25 |
| Eight, with BBR | 3.12 | 3.03 to 3.28 |
| Eight, paced at 300 MB/s | 3.13 | 3.08 to 3.20 |

An earlier rota, three times each, gave 3.80 for one and 3.16 for eight, and 3.20 if gates and passes had four each.

**Far apart it makes no difference,** so distant members do the same. At 20 ms and 1 Gbit/s an iteration took 4.69 s on one and 4.63 on eight, five or six times each. With the next two changes those were 4.56 and 4.62.

## What else we kept

Each is against the same step without it, in one rota, on eight connections.

| Change | Step | Without | With | Times each |
|---|---|--:|--:|--:|
| A long batch is expected four layers sooner | A round | 3.22 | 3.06 | 3 |
| | An iteration | 2.02 | 1.99 | 7 |
| Gates that can wait fill a layer up to 3 million, and not 7 | An iteration | 1.99; 2.09 | 1.80; 1.89 | 7; 10 |
| 24 shuffle workers, and not 12 | An iteration | 2.24 | 2.14 | 10 |

Those are medians. The means differ by 3%, 5%, 6% and 4% in the iterations, and single steps by 7% either way. So the first and the last are hardly beyond the noise.

**A tour's path is followed on all cores.** One core took 87 to 118 ms for it in each round, with the links idle. We did not time that change by itself. With it and [the lineups](../join/at-the-links-rate.md), a round took 2.7 s.

## What did not help

| Guess | Seconds without; with |
|---|---|
| Planning routes and closing claims block the hops in the one pool of threads, so give them their own | 2.71; 2.67 to 2.90 in four forms |
| Checkers at the lowest priority; and receivers at a higher one too | 2.14; 2.13; 2.04, within the noise |
| Narrow hops on all cores | 2.14; 2.17 |
| 36 shuffle workers for 24 | 2.14; 2.17 |
| Skip the kings for three times as much; tell gates on the accounts too | 1.99; 2.07; 1.95 |
| No told gates | 1.99; 2.26 |
| 16 batches for 32; 8 | 2.09; 2.03; 2.13. Sixteen gained nothing beside thinner layers. |
| Chunks of a quarter the size | 3.22; 3.42 |
| No pacer | 3.16; 2.94 in a round, three times each. The pacer takes these links for 600 MB/s and hardly acts, so we took that for noise. |
| A member whose pings take three times as long gives way to a stand-by | We exchanged that machine for another, whose pings were as slow: about 2.1 s with either. It was not built. |

**Wrong guesses.** We set out to build independent streams of work. And we took the idle 0.1 s before each round for the compiler's, and then for the planner's. Neither the profile nor a pool of its own bore that out.

## What stands in the way

One committee took 2.05 s for an iteration of 375 MB. **Two at once, on the same five machines, took 3.5 s each.** So these machines carry 214 MB/s of real work, and one committee has 183 of that.
Bare TCP carried 360 two minutes later, with nothing to compute. During a night, the kernel and the tunnels take almost as much processor time as the server does.

| On an iteration's critical path, in two traces | ms |
|---|--:|
| About 210 messages in flight | 1,032; 915 |
| Computing, half of it in hops and a third in logging gates for their check | 620; 679 |
| Waiting for a core | 214; 332 |
| In our own queues | 129; 81 |

So no overlap could take more than 15% off the descent there. Logging a layer's operands while its answer is on its way might take 5% by this trace, and was not built. The rest needs fewer bytes.
