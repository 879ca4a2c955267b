# Dealing a pass's columns to the shards

**The problem.** Four machines an operator were [no faster than one](../measurements/a-first-night-on-workers.md). Every hop crossed the shards, on the same link as the outer traffic and with trips as dear.

## What a step moves

We logged every batch of a night of 400,000 firms in the clear, with 40 lanes.

| Step | Gates | Bits moved | Passes of 6 million rows | Of 800,000 | Of 1,600 |
|---|--:|--:|--:|--:|--:|
| An iteration of the descent | 1.9e9 | 394e6 | 14 | 32 | 90 |
| A round of the tree | 0.9e9 | 663e6 | 40 | 81 | 74 |

From the end of the join to the rings, no lane had over 1.3 times its share of a step, but in four tiny steps. The worst of those was 1.74.

**The short passes were the relay,** a route with public destinations on which lanes told each other their totals. Each member can do that by copying its own shares, and now does. That removed two thirds of an iteration's passes, a set-up and an opening, on one machine too.
We did not time it alone.

## The candidates

These are calculated for four shards. A member sends 2.6 outer bits for each bit moved. The last two columns are the most that four links can gain over one.

| Design | Inner trips of a pass | Inner bits for each bit moved | An iteration | A round |
|---|--:|--:|--:|--:|
| Every hop crosses the shards | 12 | 4.5 | 2.6 | 1.9 |
| One plan for a member's consecutive hops | 6 | 1.8, and the pads | 3.3 | 2.8 |
| Whole passes are dealt, as Shamir shares | 2 | 4.5 | 2.6 | 1.9 |
| **Columns are dealt, as XOR shares** | **2** | **0.9** | **3.6** | **3.3** |

The hops need only one plane, and only the first and the last trio have it. So a shard turns its rows into an XOR share before it sends them to the carrier, and the return to Shamir shares is again by rows.
The check splits likewise: the terms of the hops by columns, and those of the ends by rows. So the tags stay divided, and only the plans, at 24 bytes a row, are in every shard.

That deleted the sharded plan, the padding of inner messages with its bound, the special cut of short tables, and a set of keys. Lanes now always get their rows early.

## On real machines

**The question.** Are four machines now 2.4 times as fast as one, and what do they wait for? On one computer shards share its cores, and a trip costs nothing. Five operators of four machines are the fewest that can answer it.

We ran single steps of a mock-up at full size on 20 virtual machines of 8 cores, without a log or checkpoints. For one machine an operator, we split the same 20 into four committees, which ran at once.
*Far* is 20 ms between operators and 1 Gbit/s for each machine, inner traffic included.

| Seconds | Four machines | One machine: the four committees | Gain over the best; the worst |
|---|--:|--:|--:|
| Near, an iteration | 2.2 | 3.7, 5.3, 3.7, 6.9 | 1.7; 3.1 |
| Near, a step of 7e9 gates | 3.8 | 7.8, 7.9, 7.9, 15.2 | 2.0; 4.0 |
| Near, a round | 4.1 | 5.4, 4.7, 4.8, 8.5 | 1.1; 2.1 |
| Far, an iteration | 4.3 | 6.7, 6.2, 6.2, 7.5 | 1.4; 1.8 |
| Far, a step of 7e9 gates | 6.7 | 12.3, 11.3, 11.6, 16.8 | 1.7; 2.5 |
| Far, a round | 8.5 | 10.7, 9.4, 9.8, 12.4 | 1.1; 1.5 |

Each figure is from one to three steps. **So the aim is missed, unless the one machine is the slowest of the four.** In an iteration a machine sent 108 MB to other operators and 12 MB inside, and used 1.1 cores.

**They wait for trips through the slowest machine.** Plain TCP in lockstep, with the 600 kB that a machine sends in an average layer, took 12, 7, 6 and 17 ms a round in the four committees. The last was still running its trial.
An iteration's 179 layers took 12 ms each. Two machines were losing a quarter of their processor time to their hosts. An earlier set of 20 had six such machines, and there one iteration took 3.9 s and a few minutes later 10.3, while one machine took 3.6.
Far apart, the trips alone take 1.8 s of an iteration and 3.3 s of a round, however many machines there are. Only fewer layers can change that.

| Tried, each alone | An iteration, s | A round, s | |
|---|--:|--:|---|
| A carrier for each 2²⁰ bits | 2.2; far 4.8 | 5.4; far 9.0 | The base of this table |
| One carrier for a whole pass | 2.8 | | |
| A carrier for each 300,000 bits | far 4.3 | 4.1; far 8.5 | **Kept,** as 2¹⁸ |
| The schedule allows a pass 9 layers, not 5 | 2.1 | 4.5 | Within the noise, also far apart |
| It allows the relay 4 layers, not 2 | 2.3 | | |
| It allows four times the layers for a pass's bits | 2.3 | | |
| 5 lanes a shard, not 10 | 2.8 | | |
| Idle cores spin, so that they need no waking | | | Worse, on the earlier set |

## The join

Parting a shuffled block by buckets sent three quarters of its rows to other shards, and left each bucket on one shard, which sent them all again.
Now each of 16 stripes is parted by itself, so a row stays where it is. Picking then took 0.2 s of most steps. But a deal still took 3.7 to 5.3 s and a mix 2.4 to 3.7, against 4.7 to 6.0 and 3.9 to 4.9 on other machines before.

## What went wrong

- **The relay first forked a channel for each `Machine`.** The server makes one more than its workers, to open the coins, so real nights hung where all tests in one process passed. Its channel is now fixed.
- **A test of a lie that is undone** picked its messages by the length of one shard's rows, and so told no lie any more. It now lies in either carrier, and in both.

## What is left

- Setting up a route moves its tags across the shards, which is 0.3 s of a round near and 0.5 s far. It could run beside the first passes.
- The first wide levels of the join's sort fetch up to 320 MB a machine, in 1.4 to 2.6 s.
- Several connections on a line were not tried. In lockstep, plain TCP was no faster with two or four.

## A country

**The question.** What breaks when a country begins on four machines an operator, and how much memory does the server need? Five servers of that size do not fit on one computer.

We ran a `market` of 1 million firms and 60 million invoices, of which one firm had 2 million, on five operators of four machines. The build was that of "Share shorter passes among carriers".
**We stopped it after 30 minutes, just before the join's last step.** So the aim of an hour for the night is out of reach on those machines. Nothing later has run at this size, nor has a resumption.

| | |
|---|---|
| Aborts | None |
| Peak memory | 15.1 GiB on a server, while it dealt the input out, and up to 10.4 on a worker |
| Dealing the input | 20 s. It now goes to all workers at once, in pieces, which we did not time. |
| A deal; a mix | 6 to 12 s; 3 to 8 s |
| A wide level of the sort | 10 to 21 s, and once 33 |
| The largest checkpoint seen | 3.0 GB in 18 s |
| Saving the books, without backups | 209 s, and 99% each within 1 s |

With backups, 717,000 books took 20 GB of a disk that had 23, so we began again without them.
Six of the 20 machines lost over a tenth of their processor time to their hosts.
