# Shards: an operator as several machines

## The problem

A gate costs about twice its floor, and on real nights a member mostly waits for its one link. So no fix to one machine makes a night much shorter, and one machine's memory bounds the largest night.
[docs/shards.md](../docs/shards.md) describes what was built. This page has the choices.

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
- **The privacy test accused two pairs** as soon as it ran with two shards, with scores of −13.7 and −10.4, which point to the wrong economy. It knows the sort's opening by its length, and allows for its correlated outcomes. Each shard opens half of them.
- **Fetching rows took cuts to begin at whole words.** A pooled table's did not.
- **A worker counted as cut off below four servers.** With two servers down, one slow call would then have cost it its place. Now it is three.

## Measurements

`tools/far/night` takes `MACHINES`, and gives each process an emulated link of its own.

A first try at 10,000 firms, 50 Mbit/s and 2 ms ran on eight cores of a host with a load of 175. Four machines took 74 s for the join where one took 106, and twice as long as one for the descent.
That measures the scheduler: an exchange waits for twelve inner trips, and each wake-up then took milliseconds. The bytes were 854 MB against 839 after 53 steps.
