# The log is Simplex, from a library

4 January 2027.

**The problem.** Seven servers need one answer on which books are in a run, who computes, and what the result is. Two may lie, and none may be a coordinator.

**What we chose, and why.** Simplex from commonware runs in our process and has a deterministic runtime, so the real engine runs in the simulator. It costs about 400 crates.
Every entry is one server's signed word, and the state counts them, so nobody has to gather certificates. A server sits out [only on proof that it has forgotten a vote](amnesia.md).

| What lost | Why |
|---|---|
| Raft | A lying leader could drop a saved book. |
| CometBFT | A second program in another language, and no seeded replay |
| Fixed timeouts | With syncs of 2 s, no book was saved in ten simulated minutes. |
| Restarting the library with longer timeouts | Two stalling leaders held the log for 103 s after a stall. With [our own pacemaker](the-pacemaker.md) it is 6.2 s. |

**Today** it stands. Two lying leaders still make saves take over 2 s if round trips are well above 50 ms. See [the server](../../docs/service.md).

## The trials

- [The log, and why Simplex from commonware](the-log.md)
- [Amnesia](amnesia.md)
- [The pacemaker](the-pacemaker.md)
- [A cheaper log](a-cheaper-log.md)
- [Bounding the log](bounding-the-log.md)
- [Deadlines and evictions in the log, the store and the listener](deadlines.md)
- [Cutoffs](cutoffs.md)
