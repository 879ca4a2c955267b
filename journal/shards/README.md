# An operator may be several machines

8 January 2027.

**The problem.** A member mostly waits for its one link, and one machine's memory bounds the largest night.

**What we chose, and why.** An operator adds workers, and each computes a *shard* of the rows. A model gave 11 minutes nearby with four. Checkpoints do not depend on the number of shards, so it can change with the committee.
For a secret permutation, [columns are dealt to the shards](dealing-columns.md). That cuts a pass's trips within an operator from 12 to 2, and its bytes there to a fifth.

| What lost | Why |
|---|---|
| More cores behind one link | 19 minutes in that model |
| Dealing out columns for all work | 15 minutes, and a third of all exchanges have only one or two. |
| Hops that cross the shards, which we built first | Four machines were no faster than one. |
| Sealing on the server alone | It would have saved little memory: 7.6 GB, against 8.7 on one machine. |

**Today** it stands. With release `aeb6ae80`, four machines took 21.5 minutes where one took 35.9, with about half the memory each. That is 1.7 times as fast, and the aim is 2.4.
They do not divide the trips, and they slow a small night. See [workers](../../docs/shards.md).

## The trials

- [Shards: an operator as several machines](shards.md)
- [Dealing a pass's columns to the shards](dealing-columns.md)
- [Shards that every member can hold](shards-that-fit.md)
- [Memory is measured, and one death says nothing](deaths-and-memory.md)
