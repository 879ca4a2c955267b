# A run that cannot fit is refused

2027-01-10.

## The problem

In a model's stress test of 0.2.0, firms sent books ten times the usual size to servers that were killed at 512 MiB. The run was forecast at 1.6 GiB. It killed servers 16 times before all had paused,
and each pause ended in another death. The forecast was known all along, but [was thought too generous](../shards/shards-that-fit.md) to act on.

## The options

| Option | Verdict |
|---|---|
| Refuse whatever is forecast beyond the limit | The forecast has 450 MiB for an idle server, which has used under 200. Small machines would refuse nights that they clear today. |
| Let the log refuse the close, by the limits that servers report | Two liars would choose which runs are refused, and it needs a new entry. |
| Count it as several deaths, so that the pause begins at once | The server still dies when the pause ends. |
| **Each server stays out if half of what the run adds is beyond its limit** | Chosen. It needs no message, and says what to change. |

The need is that of one shard on each of its machines, so no peer's word can keep a server out. It is asked anew at each try, so a worker that comes up lets it in. A new limit takes a restart.

Half is a guess with a margin. By [the figures that the forecast was fitted to](../../docs/performance.md#the-night), a full-size night uses over four fifths of its forecast.

On seven real servers, 1.5 million invoices were forecast at 4,256 MiB. Without a limit the members used 3,800 to 4,100 in the join. With `prlimit --data` at 1,716 MiB all seven stayed up, used at most 1,020, and said why they waited.

## What is left

Between the limit and twice the limit, a run still costs each member two deaths before its pause. Nothing spreads a run over several nights. A limit that the server cannot see, such as that of a control group of version 1, is not covered.

**Test.** `a_run_that_cannot_fit_is_refused_before_a_book_is_read_and_counts_as_no_death`.

## A guard that we did not build

A member could watch its resident memory, and give up just below its limit. It would have to act between two allocations of hundreds of megabytes, so it needs a wide margin, within which it would refuse for good a run that fits today.
We had no way to try it under a real limit of a control group, and left it.
