# Workers in the simulator

**The problem.** Only one night on real processes tried the failure of a worker: one killed and two paused, just after a checkpoint. A worker took only a TCP listener, and every shard ran the real clearing, so the simulator had none.

**The change.** Every shard now takes its circuit from the runner's `Middleware`, as a lone one did, and a worker can be handed a `Network`. The simulator's circuit keeps each shard's own rows between steps.
So the roll, the placement, the lines, the orders, the gates and shuffles across shards, and the sealing and dealing of checkpoints are all real there.

The trial `workers` is that of `nights`, with up to four workers an operator and six more faults. The other trials draw nothing new: three seeds of `nights` gave the same 2,057 lines of log before and after.

## What went wrong

- **No worker resumed a checkpoint in the first six seeds.** A run of four steps ended before its first checkpoint was in the log. Steps on several shards now take up to a second, and half the faults wait for a vote. Workers then resumed in 20 of 48 seeds.
- **The change itself spoilt checkpoints.** `Circuit::vectors` had a default of 1, which the clearing did not override, since nobody had called it through the trait. Three shards then sealed a tour's positions shard by shard instead of bit by bit, and every later attempt found that they were no permutation.
  The simulator could not see that, for its parts are single vectors. The night on real processes did, before the change was shared. The method has no default now.

## What it found

[A server said `serving` without what it had attested to](../bugs/serving-without-what-it-attested-to.md). With that mended and pauses added, 1,025 seeds from 1,000 on all passed.

Seed 1,151 took 448 simulated seconds, where most take under 60. It has two liars, and a third operator with one worker that cannot reach its others. That operator's local errors ended five attempts of one run: each of its workers may fail twice before it sits out.

## What it leaves out

No worker can call others and not be called, which is a [known issue](../../docs/known-issues.md). Every shard has one lane, and no message has several pieces.
