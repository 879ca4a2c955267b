# Flights: bytes and trips that overlap

2027-01-10.

## The problem

The pilot of 2,000 firms at 30 ms and 100 Mbit/s took [771 s](../measurements/a-pilot-in-13-minutes.md): 420 s of trips and 214 s of bytes, which added up, and the rest. A layer's bytes had to arrive before the next layer could leave.

Unless we say otherwise, figures are six steps of `solver_bench --firms 2000 --far-apart` on emulated links. The five members shared four cores of an overloaded machine, and one setting varied by about a second.

| Links | Seconds |
|---|--:|
| 100 Mbit/s and 30 ms | 37.2, 37.3 |
| 10 Gbit/s and 30 ms | 26.4 |
| 100 Mbit/s and 0.1 ms | 16.3, where the mean member's bytes need 9.3 |

So no overlap can take off more than 29%. And the bytes took far longer than their mean: a lone lane's trio receives 4 bits a gate where the mean is 2.4, and a layer had one or two kings.

## Options

We played the solve's programs on a model of one link, with no cost for a message. They have 354 s of trips and 206 s of bytes. Openings add 66 s to every row.

| Way | Model, s | Measured | Verdict |
|---|--:|---|---|
| Layers | 560 | 37.2 | |
| Two lanes; five | | 36.3; 37.6 | We had hoped that they would fall out of step by themselves. They add 5% to the layers, and meet at every pass. |
| Each gate leaves when it is ready, the most urgent first | 448 | | |
| And those that can wait go through kings | 447 | | It saves bytes that nothing waited for, which matters more in larger nights |
| And rows are cut into two slices; four | 439; 436 | | Not built |
| **Gates are grouped into flights, and messages have a cost** | **466** | **33.0 to 34.2** | Chosen |

A program is played once, when it is compiled, and only the order of its steps is kept. So all five have the same order, and a schedule for the wrong link only costs time: plans for 1.0, 1.4 and 2.0 Mbit a trip took 32.8, 33.7 and 32.9 s.
Each flight is cut into fifths with their own kings and trios, which evens out the links and makes reports of progress needless. [The protocol](../../docs/protocol.md#4-subprotocols) has the argument.

## What each change gains

| Change, by itself | Before | After |
|---|--:|--:|
| Flights | 37.2, 37.3 | 34.2, 33.7 |
| No pacer beside them. It had begun at the true rate, or at its usual three quarters | 34.2; 38.7 | 33.4; 37.4 |
| The same in three steps of the splitting, from three quarters | 26.9 | 23.8 |
| CUBIC for BBR | 33.0, 34.3 | 31.6, 32.5 |
| The same in the splitting | 23.8 | 21.4 |
| Flights of a twelfth of a trip, for a sixth | 33.7 | 32.7, and 1% in the model |

**All together,** the first 30 steps of `tools/far/night 2000 100 30` took **84.3, 85.7 and 87.8 s for 100.3, 100.8 and 102.4**, in turns, on one circuit and three markets. That is 15% less, and would make the pilot about 655 s.

**The whole pilot,** with flights alone and the machine at a load of 100 to 230, took **712 s** and equalled its rehearsal. Its circuit was 1% smaller than that of the 771 s. The engine alone misses the 600 s.
A night of 200 firms at 10 to 14 ms, with all the changes and two members killed, also equalled its rehearsal.

**The pacer** finds a link's rate from bursts, and flights have few. So it stayed near its start.

**BBR** paces each of a member's four connections at what that has carried, a quarter of the link. We take that to be why a pass's hand-over, which uses one connection, crawls. CUBIC does not, but suffers from lost packets.
So a connection has CUBIC until it retransmits more than once in ten seconds, with eight to spare. At first it then kept BBR, but in one of three nights without random losses, three of twenty changed within 85 s.
Now it returns after 40 quiet seconds, which we did not time. With packets of 1,500 bytes, four steps took:

| Lost | Layers, pacer and BBR | Flights and BBR | Flights, and CUBIC until it loses |
|---|--:|--:|--:|
| 0.1% | 46.3 | 32.0 | 33.3; 16 of 20 connections changed |
| 0.01% | | 31.4 | 29.3; none changed |

## Where flights lose

| Steps | Layers | Flights |
|---|--:|--:|
| 2,000 firms, 30 ms, 1 Gbit/s | 26.2 | 26.1 |
| 2,000 firms, 4 ms, 1 Gbit/s | 8.7, 9.4 | 10.0, 9.2 |
| 2,000 firms, 4 ms, 100 Mbit/s | 19.0 | 13.1 |
| 20,000 firms, 30 ms, 100 Mbit/s | 67.1 | 63.1, and 61.5 unpaced |
| 20,000 firms, 3 ms, 100 Mbit/s | 47.0 | 44.1 |
| **400,000 firms on five machines, near** | **45.1** | 47.5 to 55.0 |
| **The same at 20 ms and 1 Gbit/s** | **41.6** | 51.4 |

**Wrong guess.** From the emulated rows we expected a gain at full size, and for a quarter of an hour all far committees had flights. But there twenty lanes overlap by themselves, and the slowest machine sets the pace.
Flights took 17 to 38% more processor time and up to a quarter more bytes, and no member can run ahead of them. They now serve only far nights of fewer than five lanes.
Near members on thin links would gain too, but the vote cannot yet tell a thin link from one that was not measured.

## What stands in the way

[A patch](flights/trace.patch) notes every message, and its `path.py` walks back along the critical path. It also has the first model.

| Seconds of the critical path | Descent, layers and BBR | Descent, flights and CUBIC | Splitting, flights and CUBIC |
|---|--:|--:|--:|
| On the wire, in gates | 11.1 | 11.8 | 4.6 |
| In passes | 2.6 | 2.2 | 0.3 |
| In checks and openings | 1.3 | 1.0 | 3.9 |
| Behind the sender's own bytes | 5.0 | 3.1 | 3.0 |
| At the receiver's link, in TCP and in the emulator | 4.9 | 3.0 | 2.3 |
| Computing and waking | 1.5 | 1.4 | 1.0 |

**Trips are two thirds of what is left,** and the bytes that remain are themselves critical. An iteration has some 35 trips on firms, in which the links are nearly idle, and then a few layers on accounts, of up to 765,000 told gates or 31 ms each.
Every gate of such a layer is needed by the next, and nothing else is left to send beside it.

## What did not help

[A patch](flights/trials.patch) has the switches for the first four. Seconds are the model's, from 466.

| Idea | Result |
|---|---|
| Keep a step's state unevaluated, so that its iterations are one program | 457, and 0.5% fewer trips. It would make programs longer and repeat less. |
| Pair gates that can wait, so that they can go through kings | 458, for a tenth more operations. Measured 33.2 for 33.7. Near members would need a pairing of their own. |
| Send everything through kings where a program's bytes outlast its trips | No change, and 0.6% at 40,000 firms |
| Other limits for going through kings | Within 1%, or worse |
| Do not tell gates on accounts | 521 for 472 |
| Batches four times as long for the check, so that an opening waits for fewer | Measured 21.5 for 21.8, in the splitting |

**Counted, and not built.** The descent has about 100 tours of 33 trips, or 50 s with idle links. Setting up their names beforehand, and sending those along with the places, would save 9 trips each.
Hiding all 33 needs a second set of shuffle workers with checks of its own, and a mend's stage that outlives its step. The vote after each step costs two trips, or 6 s a night.

**At full size we found no bytes to save.** The counted 390 GB are within a tenth of 6 bits a gate and 13 a moved bit, and the members' own tuning for near links is closer still.
