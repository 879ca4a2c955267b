# Warning a day before the disk fills

10 January 2027.

**The problem.** A full disk stops a server. The only warning was an alert at 15% free, which `gridlock status` did not show. A share says nothing of time: 15% of 900 GB lasts over a week at full size, and 15% of 100 GB may not last the night.

## The rule

A server is short if it has less free than one more day may add at its peak (`crates/server/src/disk_space.rs`). A schedule has one run a day at most. All figures are calculated from the open run's public sizes. **None was measured against a filling disk.**

| Part | Bytes | 400,000 firms, 28 million slots |
|---|---|---|
| Every book sent anew, twice for the store | 2 × (152 a slot + 3,584 a book) | 11.4 GB |
| Two checkpoints | 2 × 160 a slot | 9.0 GB |
| The result | 16 a slot + 160 a book | 0.5 GB |
| A refresh, due or not | 24 a slot + 768 a kept book | 12.0 GB |
| The log, journals and books not admitted | 2 GiB | 2.1 GB |
| | | **35 GB** |

It is generous: a first night's books took 3.5 GB, and checkpoints were last seen at about 2 GB. It subtracts nothing for the run that retention erases, since a night that is held up erases nothing.

| Option | |
|---|---|
| Prometheus's `predict_linear` | No code. But books come in a rush and a refresh once a month, and a line through the last hours foresees neither. `gridlock status` could not show it. |
| Go by the charter's limits | Firms could never outrun it. But the defaults would ask a pilot for about 50 GB, and its operators would learn to ignore it. |
| Count a refresh only when one is due | Operators can ask for one a minute before the cutoff. |
| Put the free bytes in the status | Anybody could watch single books arrive, and earlier releases could not read it. |
| **A new request, answered with the whole gibibytes that are lacking** | Chosen. It is 0 on a healthy server. The exact figures are only in the metrics. |

**Tried** with the demo's seven servers on a file system of 1.5 GiB: `gridlock status` warned of each, and stopped when that was enlarged to 4.

**What it misses:** a day on which the books grow by more than that slack, other programs' files, several runs closed by hand in one day, and a store that is set aside. With `book_expiry_runs = 1` the open run begins empty, so the warning comes only as books do. The alert at 15% stays for these.

## Freeing space was not built

We looked for something that a full server could erase.

| | Why not |
|---|---|
| Old checkpoints, drafts, replaced books and expired runs | They are erased already, as soon as the log lets go of them. |
| Older books and results, to be fetched again | Five attestations promise three honest holders. Seven operators who sized their disks alike fill them on the same day, and each would count on the others. A peer's word that it has a copy may be a lie. |
| A stand-by's copy of the checkpoint | It is safe to lose, but is about 1 GB, and the next takeover would wait for it. |
| Removed values that the store has not compacted | Compacting writes first. |

So nothing of any size can go without weakening a receipt. A file of ballast, which a full server erases, would buy the same time as an earlier warning, and we did not try it. A full disk still needs its operator.
