# Shards: an operator as several machines

## The problem

A gate costs about twice its floor, and on real nights a member mostly waits for its one link. So no fix to one machine makes a night much shorter, and one machine's memory bounds the largest night.
[docs/shards.md](../../docs/shards.md) describes what was built. This page has the choices.

## Rows or columns

A model for 1.2e12 gates and 80,000 layers gave these minutes, near and far, for four times the hardware:

| Design | Near | Far |
|---|---|---|
| Shards of rows | 11 | 27 |
| The same, with the fabric on the outer link | 13 | 31 |
| Dealing out columns | 15 | 32 |
| One large machine, and that much link | 10 | 26 |
| More cores behind one link | 19 | 48 |

Columns need a fifth of the inner traffic, but every machine holds every plan, and a third of all exchanges have only one or two columns. We built rows.

## Choices that removed mechanisms

| First plan | Built | Why |
|---|---|---|
| A blob for each part and shard | One blob for each part, as before | The number of shards then need not be fixed for a run. It follows the committee, and the store, the repairs and the log are untouched. |
| `Ready` names the shards' addresses in the log | Two messages on the attempt's control channel | Nothing outside an attempt depends on them. |
| `Span` and `Selection` hold only local masks | Every shard holds all public data | They are made without a machine in hundreds of places. A public bit is one plane of three. |
| `pick` and `SecretState::get` take the machine and can fail | `Rows` and `Evaluated` carry their fabric, and give zeros once it is closed | No signature of the solver or the join changed. A closed fabric stops every evaluation and every check. |
| A route's ends follow the lanes' cuts | A route has the even cut, and tables are cut again before and after | An inverse can arrive on any span. It costs two inner trips, and with several shards a lane seldom gets its rows early. |
| Shard numbers in the labels of one set of keys | Each shard agrees on its own keys | Then there is no label to forget. Only the permutations' keys are handed round. |
| The first shard gathers all claims | Only those of the exchanges | A lane's claim about gates stands alone. Two barriers give the order that the proofs need. |
| A shard that fails hangs up on the others | It tells its machine why, and that wakes the others | Otherwise the server would complain of the echo, and blame itself for a liar's work. |

A worker has the server's key. A key of its own would keep a thief from voting, but not from the shares. It would need every run port to accept keys that the charter does not list.

## What went wrong

- **Sealing on the server alone** was built first, since it needed no change to checkpoints. By calculation the join's table would have taken the server to 7.6 GB at 400,000 firms, against 8.7 for one machine, and all sealed bytes went over its link.
- **Then the server sent each worker its masks,** so that no worker needed a seed. That was three planes out for one back, all on the server's link. Now a worker gets the seeds of the attempt's checkpoints.
- **Every level of the sort fetched its rows again.** A shard now keeps its last copies.
- **A line to a paused machine blocked for good** once its buffer was full, and the attempt could not end.
- **A liar could name an honest port as its worker's.** Members then redialled it until it locked their address out. Now a call that meets another key is not repeated.
- **A liar who delayed only the other shards earned time.** The first shard then waited for its own workers, which counted as computing. Now each beat says whether a shard waits for a peer.
- **The privacy test accused two pairs** as soon as it ran with two shards, with scores of −13.7 and −10.4, which point to the wrong economy. It knows the sort's opening by its length, and allows for its correlated outcomes. Each shard opens half of them.
- **Fetching rows took cuts to begin at whole words.** A pooled table's did not.
- **A worker counted as cut off below four servers.** With two servers down, one slow call would then have cost it its place. Now it is three.

## Measurements

`tools/far/night` takes `MACHINES`, and gives each process an emulated link of its own.

On a loaded host its times measure the scheduler, unless the links are very slow. At 30,000 firms:

| | Steps | To other operators, MB | Inside, MB | Peak memory, MiB |
|---|---|---|---|---|
| One machine | 46 | 2,092 | | 2,541 |
| Four, at first | 46 | 766 + 3 × 435 | 3,198 | 1,365 + 3 × 820 |
| Four, with kept rows and seeds | 50 | 905 + 3 × 467 | 1,712 | 1,360 + 3 × 800 |

### Four machines were slower than one

The first build ran 400,000 firms on five operators of four machines, with eight cores each. A trip inside an operator took as long as one outside: 2 ms idle, and 5 to 14 ms under load.
An iteration of the descent took 2.7 to 4.0 s, and 2.1 s once the workers were killed. The cores were 80% idle, and the links used a fifth of their rate.

The schedule expected a pass back after three layers, and across shards it makes fifteen trips. So the lanes stalled with about three passes in flight.
Now the schedule counts the inner trips, a shard has more shuffle workers, and a line sends its shortest message first.

That took the join from 5.8 minutes to 4.5, and an iteration to about the time of one machine.

## What came next

[Columns are now dealt to the shards](dealing-columns.md), and no hop crosses them.
