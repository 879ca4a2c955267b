# The log, and why Simplex from commonware

Seven servers need one answer to a few questions: which books are in a run, when it closed, who computes, what the
result is. Two may lie, and none may be a coordinator. Consensus is where home-made code fails quietly, so it had to come
from a library.

| Option | |
|---|---|
| Raft (`openraft`, `raft-rs`) | Tolerates crashes only. A lying leader could drop a saved book. |
| CometBFT | The most proven, but a second program in another language for each operator, and no seeded replay. |
| Malachite | Tendermint in Rust. Kept as the fallback, and not tried. |
| **`commonware-consensus`, Simplex** | In process, takes our transport, and has a deterministic runtime, so the *real* engine runs in the simulator. Seven nodes had run in a trial. |

Only the last was built. Its price is about 400 crates, among them telemetry and curves that we never use, and an API that
changes monthly. So it is pinned exactly, and only `log/simplex` names its consensus types.

## What we had to add

Simplex orders hashes. Bodies, history and pruning are the caller's. The library has a component for that, `marshal`, which
brings its own broadcast, resolver and archives. We did not try it: we needed snapshots in any case, and without it the
rest is a hash chain that can be walked backward from any final block, in about 450 lines. There is one path for applying
blocks, whether a server votes, catches up, or replays its own disk.

**Every entry is one server's signed word, and the ledger counts.** The plan had certificates: gather five signatures, log
them as one entry. Then somebody must gather, and may fail, for each kind of certificate. Counting in the ledger needs no
gatherer, and made storage, cutoffs and checkpoints the same mechanism.

**A block is valid whatever its entries mean.** Voters check its size, its parent and its signatures; nonsense is ignored
when it is applied. Checking entries against the state would need the state after blocks that are not yet final, and would
keep a server that lags from voting. The price is that a liar can fill its own blocks with junk.

**Snapshots need no signatures.** All take one after the same block, when the log has grown by the size of the last one, and
get the same bytes. Three peers that list the same hashes include an honest one. The first 399,000 books took 1,136 blocks.

**An idle leader waits 400 ms**, and proposes at once when an entry comes. Without pacing seven idle servers would sync
their disks as fast as they can; with it one uses about 3% of a core. Empty blocks are also how `status` knows a pause.

## A wrong guess: that fixed timeouts would do

A dead leader costs its timeout, and 99% of receipts must come within 2 s with a server killed at the peak. So the timeout
is 1.2 s, and we measured 1.35 s. But a proposal waits for three syncs, and the library never lengthens its timeouts. We
wrote a scenario in which every sync takes 2 s, as on disks that are busy with checkpoints, and no book was saved in ten
simulated minutes. Long timeouts would have missed the 2 s. Now a server that sees no final block for four views, among
enough peers, restarts the engine with twice the timeouts, and goes back after eight quick blocks (`log/patience.rs`).

## Found by reading

A readmission makes the ledger look at every firm, and a lying leader could have put 15,000 of its own in one block. A block
now has at most 256 entries, and one readmission for each server.

That was not enough. [Bounding the log](bounding-the-log.md) replaces both rules by a cost for each entry, and shortens the idle wait to 250 ms.

## Intake and recovery, measured

Seven servers and all firms on one 32-core machine, release build of 0676f64, one run each. Other work kept the load
average between 80 and 125 throughout. Votes have since come to wait for their witnesses.

| | |
|---|---|
| 398,955 books (market, 12 million invoices, no backup) | saved in 69 s; 0.8 GB of memory and 1.5 GB of disk a server |
| Restarting a server that holds them | serving after 9 s |
| Rebuilding it from an empty disk | 52 s; two damaged servers at once, 44 s |
| 29,923 firms in a minute, each on its own connections | five receipts in 72 ms (median), 0.58 s (99%), 0.80 s (worst) |
| The same, one server killed after 20 s and another after 40 s | 63 ms, 1.35 s, 1.86 s |

```sh
gridlock local --dir c
gridlock simulate --charter c/charter.toml --invoices market-400000.csv --steps enrol,send --no-backup --at-once 8192
gridlock simulate --charter c/charter.toml --invoices market-30000.csv --steps enrol,send --rate 500 --own-connections --at-once 2000
```

## A crate of its own, in parts

The log began as a module of the server. Its one struct, `Log`, grew to over thirty fields with methods in a dozen files, so any file could touch any field, and a reader
who wanted to check rollback protection had to read them all.

| Option | Verdict |
|---|---|
| An actor for each part, with mailboxes | Rejected on paper. It changes the order of events, and adds queues that each need a bound. |
| A struct for each part, which holds the parts below it | Chosen. The methods moved as they were, and each constructor lists what its part can reach. |

Two calls went upward, and had to change. Restoring a snapshot used to move the log's position; it now returns, and the follower moves. Rollback protection used to
start the consensus library; it now takes the voting as a future, and so knows nothing of the library.

The library is generic over its runtime, so its code is compiled in whichever crate names a runtime. `Engine` erases that type. The real runtime is named once, in a
function of the consensus crate that is not generic, and the deterministic one once, in the simulator. The server crate compiles neither. We did not measure what that saves.

The price is that the simulator, now a crate of its own, needs some of the parts to be public, since its tests offer blocks and read positions directly.
