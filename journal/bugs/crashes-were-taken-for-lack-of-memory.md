# Crashes were taken for a lack of memory, and nights stood still

**Found by** a model, testing 63808975, on real servers that a watcher killed beyond a size that they could not see.

| How it showed | Cause | Test |
|---|---|---|
| A server answered on its run port and never sat. Two small ones were given four shards again and again, and the night stood at 0% after eight deaths. | Committees with that server stayed untried, so the small ones' word never counted. | `a_server_that_answers_and_never_sits_keeps_the_shards_high_for_one_declined_attempt_of_a_committee` |
| One crash of a roomy server idled all workers, and the four servers that needed them died in turn. | Any death with several shards on a machine cut everybody's offer. | `nobody_gives_up_workers_that_it_needs_…`, `a_server_forecasts_the_shards_that_it_will_run_…` |
| After nine crashes a server with 126 GiB stayed out for 64 minutes, while the night needed it. | All deaths of a run, a stand-by's too, went into the exponent of the pause. | `crashes_cost_an_interval_at_most_however_many_they_are` |

**Fix.** [Memory is measured, and one death says nothing](../shards/deaths-and-memory.md).

**Cost.** A limit that a server cannot see costs it two deaths before its shards fall, where it cost one, and six before its pause reaches a minute, where it took three. A server that answers and never sits costs one short attempt of each committee on hand. A night that needs over 97% of a member's limit no longer runs there.

**Tests replaced.** Those of `deaths.rs` that pinned the old pauses. The test on real servers now demands that the shards stay after one death and fall after two.
