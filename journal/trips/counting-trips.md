# Counting trips

10 January 2027.

## The problem

Reports gave `layers`, and we took a layer for a round trip or for half of one, as it suited. A pilot of 2,000 firms at 30 ms has 102,000
layers and took 46 minutes, which neither reading explains. A narrow layer is one trip, a wide one two, a pass five, and a
pass that waits for a worker more. So a change could save layers and lose time.

## Options

| Way | For | Against |
|---|---|---|
| The slope of a night's time over the emulated round trip | It is the real thing | An hour a point, and noisy on a busy machine |
| A logical clock in every message | Exact | It changes the wire, a liar can set it, and a rehearsal has none |
| **A model of the engine, run on each program's order** | Rehearsals and servers get the same figure, for nothing | It must follow the engine |

We chose the model (`crates/circuit/src/trips.rs`), and check it against a logical clock outside the product
(`crates/clearing/examples/clocked.rs`). That clock ticks when no thread of five members can run, so the machine's load does not matter.

A real night's figure is not in the log, whose entries stay as they were. The members that end a run tell it when asked.

`crates/clearing/examples/costs.rs` counts a solve without running its gates, in 6 s at 2,000 firms and 4 minutes at 400,000.
Its backend makes up the openings: a tour in the rows' order, and random outcomes for the sorts.

## The model against the clock

The first 150 steps of a `market` of 2,000 firms, padded to 8 slots a side:

| | Layers | Counted | Waited |
|---|--:|--:|--:|
| Join | 904 | 1,166 | 1,277 |
| Pair netting | 139 | 182 | 183 |
| Descent | 38,720 | 56,280 | 54,105 |

A member sent 1,274 MB, for 1,238 counted without the checks. The whole solve counted 145,941 trips, and at 400,000 firms 263,013.

With told gates, the short descent and passes of three trips, the first 60 steps counted 11,483 and waited 11,699. The descent was within 1%. The join waited 540 for 401 counted, probably because
its checks fall behind its wide layers, which the model leaves out. We did not compare it with the clock at more than one lane, or with shards.

## The first thing that it showed

A lone lane had four shuffle workers, and a route's set-up has 18 batches, so it took 25 trips for 5. With 32 workers the pilot's solve counts **135,622** trips.
A worker's thread now starts with its first job. Twenty lanes keep their twelve, since a channel lets a liar fill 18 MiB, and a model of the links gave more workers 2% at most there.

Two more parts of the earlier prototype's tuning were not taken. Its scheduler reckoned five trips a pass, and a short pass now takes the three that the scheduler always assumed. Its lone lane kept one trio, so that
passes could be returned to that, but a short pass now ends at its own last trio, and a told layer stops all five anyway. That tuning as a whole had counted 118,889 for 147,357.

## The forecast and the timetable

The forecast took 0.75 round trips for a layer, and 180 bytes for a thousand gates. With told gates and short passes neither is a constant. The solve of a `market`, counted with the first constants of the short descent:

| Firms | Gates in a layer | Trips a layer | Bytes a thousand gates |
|--:|--:|--:|--:|
| 20 | 2,700 | 0.92 | 325 |
| 300 | 39,000 | 0.93 | 307 |
| 2,000 | 232,000 | 0.94 | 287 |
| 7,000 | 560,000 | 1.00 | 259 |
| 20,000 | 1,580,000 | 1.17 | 217 |
| 80,000 | 5,200,000 | 1.40 | 195 |
| 400,000 | 21,600,000 | 1.74 | 165 |

So the estimate derives both from the mean width of a layer, and the forecast goes by trips. Its constants for processors have not been fitted again.

The timetable still gives each layer a whole round trip, times 1.3 on a first night. That is 2.6 trips, and so more than any size needs. A small first night now has more slack than it had, which liars can use once.

## Scheduling long passes by their trips

The scheduler allows a long batch seven layers and more. If it allows five whatever the size, the solve of 400,000 firms counts 148,693 trips for 164,661. We left it. A column of 13 million rows takes 13 ms for
each hand-over at 1 Gbit/s, so the layers that the count saves run while the lanes would wait anyway. It would improve the count, and by the earlier measurements not the night.
The same goes for 32 workers beside twenty lanes, which count 155,217: twelve long batches already fill the links three times over. Cutting a long table into 12 batches for 32 counts 165,554.
