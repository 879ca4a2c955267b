# Ten times larger

**Problem.** Four million firms and 120 million invoices. This is a sketch: none of it is built, and the
figures are those of [docs/performance.md](../../docs/performance.md) times ten.

| | Measured at 12 million | At 120 million |
|---|---|---|
| Sent by a member | 0.13 TB | 1.3 TB, which is three hours at 1 Gbit/s |
| Memory at the peak, on a first night | 10 GiB | 100 GiB |
| Memory in the solver | 8 GiB | 80 GiB |
| Books on disk | 3.2 GB | 32 GB |
| Layers | the same but for a few levels of the sort and of the sums | |

**Buy the link first.** Our servers use three of their eight cores, and wait for the network. One machine
with 64 cores, 256 GB and 10 Gbit/s would keep today's time on paper, and needs only more lanes and couriers than
`lanes_for` and `Tuning` give today. An operator should do that before anything below. Rows are numbered in 32
bits, which is enough for 260 million slots sixteen times over.

## One operator, several machines

An operator's machines trust each other, so they are one party, and whatever is local to a member may cross the
operator's own network in the clear shares. The threat model stays as it is: it counts operators.

**Gates spread as they are.** A lane owns whole firms, its own connections, keystreams and checker, and talks
only to the same lane of the other four members. So machine *k* takes some lanes, and connects to the other
operators' machines that have those lanes. Operators need not have equally many machines. What lanes do
together is small: a few totals in each tide, and one claim each before an opening.

**Exchanges are the hard part,** because a secret permutation takes rows from every lane to every lane.

| Way | Inside an operator | Between operators | Limit |
|---|---|---|---|
| By columns: a machine takes whole passes | Two all-to-alls of three planes, for each exchange | unchanged | Each machine holds all plans and tags, 4 GB a route. A flood has only two columns to deal out |
| By rows: a machine takes a range of blocks | One all-to-all of one plane, for each of a member's six hops | unchanged | Six more short waits in each pass |

We would go by rows. `Plan` already factors a permutation into *sort each block, move runs between blocks, place*,
and the middle step is the all-to-all. The check is a sum over blocks, so each machine adds up its own. The price
is about twice as many bytes inside an operator as leave it, which is the right way round. The sizes of the runs
show something of a trio's permutation, so that network must be as private as the machines' memory.

**The sort** compares rows that are public and far apart. Its first few levels split the table into buckets. Move
each bucket to one machine then, and the remaining levels are local. Only the public outcomes are shared.

**Checkpoints** are already named parts, sealed by pads that can be derived from any offset. Each machine would
seal and store its own ranges, and the manifest would name them all. A committee with other lanes can resume
from it, as it can today.

**Intake** shards by firm tag, since a book's bytes never enter the log. The log itself stays on one machine for each
operator. It took 5,000 to 9,000 books a second here, so four million need a quarter of an hour.

## What gets worse

- **Failures.** A member is up only while all its machines are. With ten each, a run sees ten times the crashes, and
  each costs a segment and the set-up of two routes. An operator could keep a spare machine, but a member that
  loses any state must not rejoin its attempt, so the committee would still start afresh.
- **The largest firm** sits in one lane, and sets the depth of every sum. A firm with a tenth of all invoices would
  have to be cut into pieces, as `Segments::racks` does within a lane.
- **The schedule** has been tried up to 400,000 firms. A larger economy may have longer paths, and need more rounds.
- **Key collisions in the join** grow with the square of the size: from once in 20,000 years to once in 200.

## Rejected: clearing regions apart

Ten runs of today's size would need no new code. But firms would have to tell their region, which says something
of who trades with whom, and every circle that crosses a border would be lost.
