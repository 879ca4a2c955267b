# A slow member hears no gates

2027-01-10

**The problem.** On five rented machines a full-size iteration took 6.1 s for 379 MB, where bare TCP would have taken 1.6. Its longest chain was 253 messages of gates. Those took 2 to 3 ms between healthy machines,
and 12 to 16 ms to or from one whose host was crowded. Every member is in three lanes' trios of five, and a told gate waits for all five, so that one machine set the pace.

**The rule.** A member whom three others find slow is *spared*: it is a non-receiver in every lane, and the compiler tells no gate. It then only sends, runs up to 32 layers ahead, and is off the longest chain.

| The same iteration in turns, on those machines, with the member chosen by hand | Seconds |
|---|--:|
| As it was | 7.5, 7.8 and 8.2 |
| **The starved member is spared** | **5.1, 5.6 and 6.8** |
| A healthy one is spared too | 6.0 |

## Who is slow

Each member pings its four peers on the circuit's own connections, 20 times a second, and keeps a mean over about ten seconds. A ping passes all messages that still wait, so it sees what a short message would, whatever the roles are.
A peer is slow from 3.5 times the second quickest, which counts as 2.5 ms at least. It stays so down to 2.2 times. The slow member itself finds all four alike, and names nobody.

**We first took twice, and 1.4 times.** On five rented machines the members then found a mildly slow one at once: its pings took 15 to 28 ms, and the others' 4 to 17. But sparing it did not pay.

| Full-size iterations in turns, beside a mildly slow member | Seconds |
|---|--:|
| Not spared | 5.93, 6.20, 4.44, 4.75 and 4.48 |
| Spared | 6.26, 6.34, 4.97 and 4.66 |

That is a loss of 8%, within noise of 15%. The gain above was at four to five times the others' delay. The present thresholds lie between those two trials, and have not been timed on such machines.

**We first sent the pings from the thread that reads that peer.** It wakes when the peer is awake. A process that was stopped for 30 ms in every 60 then seemed to answer in 3.7 ms, and was not spared. They now go by the clock.

The verdicts ride on the vote that follows each step, so they cost no trip. Nights with fewer than five lanes send no pings, and those with flights spare nobody.

With the members' own vote, on loopback: one process of five was stopped for 30 ms in every 60. Its peers measured 10 ms to it and 1 ms to each other, and spared it once they had 20 answers.
Five steps of 6,000 firms in five lanes took **16.1 s, and 20.4 s without** (`solver_bench --firms 6000 --lanes 5 --steps 12 --spare-every 2`, once each, on a busy machine). They had 1.4 to 1.7 times the layers.

On seven real servers with 12,000 firms, a member that was stopped for 70 ms in every 110 was spared, and was back in the trios 15 s after that ended. Checkpoints went on, with no abort. We watched 100 s of that night.

## The argument

1. **Nothing new is opened.** The proofs hold for any trio, in any layer, and lanes that are no multiple of five have always changed theirs. A pass may return rows to any trio that holds its king. A program without told gates is what wide programs have always been.
2. **Honest members agree on the trios.** Each sends its conclusion to all, and goes on only if the four others' equal its own. So a liar who splits the vote aborts the attempt before any gate uses the outcome, as with a checkpoint.
3. **The change falls between two programs.** No pass is on its way then, and each lane first reads all reports of progress from its old proxy. A mask is told in the program that draws it, so none is left half used. Checks under way go by the trios' transcripts, which know no lanes.
4. **No result changes.** Gates, products and opened values are the same. Only the counted layers and trips differ from a rehearsal's, and alike for all five.
5. **It depends on no secret.** A ping's time follows from the machines and from traffic whose sizes are public.

## What liars gain

- **They can be spared,** by answering late. That takes them out of the trios, where they hear less than before.
- **They can keep a slow member from being spared,** if both sit. The night is then as it was.
- **With one honest vote they can have a sound member spared.** That costs their own committee some time, which is its waste.
- **A spared night has more layers,** up to 1.7 times as many, and the timetable counts those. At 4 ms a layer that is under a tenth of a full-size step's time.

## What is left

A spared member still has its share of every pass and every check, and sends its part of every gate. One whose link or processors cannot carry that must be replaced.
