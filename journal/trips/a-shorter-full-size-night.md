# A shorter full-size night

10 January 2027, on `63808975`, to which the patches apply. [On rented machines](../measurements/a-night-of-0.3.0.md#what-shortens-a-step) they later gained less than here.

**We missed the aim.** Without opening more or clearing less, we found about a tenth: 46 minutes for the night of 50.5, and 62 for that of 68. Bytes alone need 27, and we found no way to send much less. Under 40 needs a bit to be opened, or quieter machines.

## The budget

Counted for a padded `market` of 400,000 firms, with the sizes for near members (`tools/budget.py` in [`trials.patch`](a-shorter-full-size-night/trials.patch)). Reports count for far ones: 341 GB and 191,000 trips. GB are the mean member's.

| Operation | GB | Layers | One-way trips |
|---|--:|--:|--:|
| Gates through kings | 103.3 | 37,677 | 75,354 |
| The same with told gates | 95.1 | 47,055 | 94,110 |
| Gates in one trip | 5.6 | 18,933 | 18,933 |
| Passes of over 2 million rows | 65.9 | | 15,359, with the next row |
| Shorter passes | 30.0 | | |
| 435 routes: tags; shuffled tables | 20.6; 5.0 | | 4,116 |
| 909 openings, with the trips of their checks | 1.6 | | 12,105 |
| **The solver** | **327.1** | **103,665** | **219,977** |
| Join and ending (calculated from their gates) | 31 | 13,000 | |
| Verification (calculated) | 4 | | |
| The busiest member's further 8% (the journal's) | 29 | | |
| Checkpoints and framing (the remainder) | 9 | | |

| Phase | GB | Trips |
|---|--:|--:|
| Iterations | 142.4 | 105,522 |
| Weighing, survey and probe | 54.5 | 24,182 |
| Mends | 47.4 | 41,284 |
| Sweeps | 21.4 | 15,659 |
| Splitting | 58.0 | 31,628 |
| Pairs and rings | 3.3 | 1,702 |

**Four layers in five take two trips.** An account's layer is just over the limit for one, and is not paired.

## What we measured

Five real members ran a sixteenth of the firms, with every threshold scaled, so that they had full-size programs in 20 lanes. Links were scaled too, and time ran three times slower. The pacer began too high, as on the rented machines.
Each figure is the gain on one iteration, from two runs in turns with the old code. Such pairs mostly differed by under 3%.

| Links, at full size | 2.5 ms a trip | 8 ms | 1 ms, stalled a fifth of the time |
|---|--:|--:|--:|
| An iteration before, s (rented machines: 3.0 to 4.1) | 2.7 | 3.6 | 3.6 |
| **1. Fewer trips** | 3% | **13%** | 7% |
| **2. A pace just under the link's rate** | 2% | 3% | **8%** |
| **3. Twin routes** | **5%** | 1% | 4% |
| All three | 5% | 13% | 10% |
| All three, on a Newton step (once) | 3% | 11% | |
| All three, on a round of splitting (once) | | 5.5% | |

1. **Fewer trips** ([`fewer-trips.patch`](a-shorter-full-size-night/fewer-trips.patch), three constants). Layers on the accounts are paired too, the limit for one trip is tripled, and a long pass loses its four further layers. Seven paired layers are fourteen trips, and a pass takes five. Counted: **170,000 trips for 220,000,** and 341 GB for 327. An iteration has 118 layers for 170.
2. **A stated pace.** On rented machines the pacer took 245 MB/s for 771, so urgent messages queued behind bulk. We paced at 93% of the link, with half the queue. It is a switch in `trials.patch`, and needs a setting in `server.toml`.
3. **Twin routes** ([`twin-routes.patch`](a-shorter-full-size-night/twin-routes.patch)). A route loads two members with up to 3⅓ bits a moved bit, where the mean is 2.6. A second route between the accounts loads two others, and carries every second batch. By calculation it takes 1.2 GB of memory.

## What to build, in order

| | Minutes, from 50.5; from 68 | How we counted |
|---|--:|---|
| Changes 1 to 3 | **46; 62** | 11% off the descent and 5.5% off the rest. On quiet links it would be 49. The journal's fit gives 5 minutes for change 1 alone. |
| 4. A starved member resigns | 41 to 42; 62 | Calculated, and not built. One was spared in 157 steps of the first night, which other trials put at 5.8 s for 3.5 to 4.1. The second night had none. |

For the fourth, a member that has lost 1.5 cores to its host for a minute complains of a local fault just after a checkpoint, if a stand-by is up. Any member can do that today, so liars gain nothing. We did not study its strikes. [It was built](../committees/a-starved-member-gives-way.md) in another way, because of those.

**First run one night with a rota** (`trials.patch`, `tools/far/switches.md`). Each step takes the next setting, so one night compares seven on the same hosts. Keep only what gains there. Raise `CIRCUIT` for changes 1 and 3.

**If more is opened.** `until-balanced` opens one bit, and an honest night then skips the splitting and eleven sweeps. With changes 1 to 3 that is a calculated **35 and 46 minutes.** Publishing before the splitting, and its result as a supplement, would hide that bit from servers and show it to firms. A cap of 2³² cents an account saves only a counted 2.7% of the bytes.

## The leads, and what failed

| Idea | Result |
|---|---|
| (a) Skewed lanes; lanes that take the cores in order of urgency; more slack for relays | **No gain, or a loss,** measured. On quiet links twenty lanes already fill 80 to 90%. We did not find out why flights lose, beyond their further bytes. |
| Kings chosen to level all ten links | 3% on quiet links, and nothing beside twin routes |
| Tags sent early, beside the gates | 2 to 7% of a mend's round, which is 1% of a night. Nothing in the splitting. Filler delays urgent messages unless the pace is exact. |
| No told gates | 14% slower at 8 ms |
| (b) Stale subtree steps | On paper: the firms' own path still has both ripples, and about 224 of 260 trips. |
| (c) Fewer bits | A gate through kings is 1.2 bits, and sums of products already cost one. Five must contribute and three must hear, so six messages are the least. Packing needs seven members and saves none. Stand-bys as kings save a calculated 10% of the bytes, only while all seven are up. |
| A keyed check column in place of tags, for routes that are used once | A calculated 2% of the bytes, for a new proof |
| (d) The splitting as a second stream | It needs the last flow, and an earlier one weakens the guarantee. Its layers are wide, so it is bound by bytes. |
| (e) Fewer iterations | Not tried. Their number is set by attacks. Amounts reach their full width within a few steps. |
| (f) Compaction | 12 million invoices give 5.65 million payables, of which about 15% are padding. Any smaller public bound drops real accounts of some economy. |

**Wrong guesses.** We expected lanes in step to be the large loss, and early tags to be free. On crowded cores our times were the bytes' plus the processors', and no change showed. The rented machines may be like that: their splitting, with layers several times as wide, sends no faster than their descent. Then all three changes gain little.

## Privacy and soundness

Nothing new is opened, and no result changes.

- **Fewer trips** changes only which gates are told and when batches are awaited, by public sizes. The proofs hold for any pairing and tuning, and every program is still checked for fresh masks.
- **Twin routes** set up the same destinations twice under independent keys, as a resumed run does. Each opens one uniform permutation, and has its own tags and claims. Which carries a batch is public.
- **The pace** changes no message.

## What is not shown

- **Nothing ran at full size or on separate machines.** The emulation shared six cores with other work, sends about 15% more bytes a gate, and has no starved processors. We did not time the join, the sweeps, far links, shards or memory.
- The journal kept the four layers for 8% on an earlier, unpaired descent. That may return.
- With the switches, a real night of 120 firms equalled its rehearsal, and a rehearsal of 20,000 equalled the old code's. With the two clean patches, 202 tests of `circuit`, `graph` and `mpc` passed. Six long privacy tests were stopped for time, and no other crate's ran. No test reaches the size at which twin routes begin.
