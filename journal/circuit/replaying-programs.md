# What a narrow layer costs

**The problem.** A narrow layer on loopback took 550 µs or more, and our aim was 250. That sets the time of the tests, of the demo and of a small rehearsal.

**How we measured.** On six cores of a 32-core machine whose load was between 50 and 230. Elapsed times mean nothing there, and processor times are
inflated up to threefold. So rivals ran at the same moment, and only the figures of one row can be compared. Each is one trial.

## Recording and compiling

They were about 70% of a rehearsal of 60 firms. The two hottest functions were the walk over the graph (22%) and `malloc` (13%), which both wait for memory: every gate was a
counted allocation of 64 bytes, and then a line in five more arrays of 24 to 64 bytes.

- Nodes now have 28 bytes, and lie in one array for each thread. A bitmap of free places keeps them in about the order in which they were made.
- A program's gates are plain numbers, apart from their *attachments*: values, selections and routes. So two turns of a loop give equal arrays, and the second takes the code of the first.
  The arrays are compared whole, so no hash can collide. The circuit's author marks nothing, and a turn that differs is simply compiled.
- Code runs on a few variables that are used again, and each read says whether it is the last. A lane had kept a value and a counter for every gate.
- Gates that follow each other share their selection. Masks, and the products of the clear backend, use the widest vectors.

| `rehearse`, processor seconds | `e52517d6` | The first three | And the fourth |
|---|--:|--:|--:|
| 60 firms | 2.3 | 1.5 | 1.1 |
| 2,000 firms | 13.2 | 7.8 | 6.9 |
| 60 firms, another time | 2.6 | 1.3 | |
| 2,000 firms, another time | 12.1 | 6.9 | |

All gave the same setoffs. **Replaying gained less than we had expected.** At 2,000 firms 87% of the programs are replayed, but those have only 45% of the gates:
the large ones differ by a few gates from one step to the next. Compiling the other 55% is now 6% of a rehearsal, so replaying saves about 5%, by calculation. The rest of the gain is the layout.

We did not make loops explicit, which would also save recording them. That is still about a quarter of a small rehearsal and a tenth of a member's time, and it would change every caller.

## Wake-ups

A message woke the receiving thread, which woke the channel's owner. Now a lone lane's owner sleeps on the socket itself, and the receiving thread stands back.
That thread's share of the samples fell from 11% in a demo of 60 firms to 3% in one of 12.

**Spinning lost.** We let the owner try up to 200 reads before it sleeps, and pause for twice as many waits after each spin that was in vain. It took turns with the plain code:

| | Without | With spinning |
|---|--:|--:|
| A bare layer of 64 gates at a load of 180, µs | 105, 104 | 105, 102 |
| The same at a load of 70 | 94, 92 | 44, 108 |
| A night of 8 firms at a load of 60, seconds | 12.6, 10.2 | 13.9, 11.8 |

It can halve a bare layer when cores are free, but it cost a real night a tenth when they were not, as in the tests. [The patch](spinning.patch) takes the number of reads from `SPIN`.

## Threads and logs

Each program with an exchange started five threads, which now come from a pool. A small job's batches of gates have 2¹⁵ words and not 2¹⁸, so they stay in the cache, and every opening has an eighth
as much to shrink. Together with the fourth change above, these took a member from 9.1 to 7.1 processor seconds on a night of 30 firms. We did not time them apart.

## All together

`gridlock demo` on 2,000 firms took 236 processor seconds, against 491 for `e52517d6` beside it. Much of that gain is the circuit's, which fell meanwhile from 105,500 layers to 50,600, and from 14e9 gates to 8.7e9.
We have not timed it, or a night's narrow layer, on an idle machine.

## What is left

The profile of a member is flat. At 2,000 firms, checking gates is a quarter of it and copies are 7%. In a night of 12 firms on a starved machine, the log and the files of checkpoints took over a third
of all processor time, since checkpoints came by the clock, each second.

**A full-size rehearsal** (400,000 firms, 12 million invoices, 2.5e12 gates and 164,000 layers) took 826 processor seconds and 3.5 GB. It had little more than one core's worth, and lasted 11 minutes.
An eighth of that work is on the main thread, so eight free cores should take three to four minutes. The largest items are the permutations' gathers (22%), and `pext` and `pdep` (21%).
