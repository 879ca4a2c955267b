# Beyond 175 ms no link was measured

**Found** by a model, in a test of runs under faults.

**How it showed.** Seven healthy servers 180 ms apart had no forecast, and 37 attempts were aborted.

**Cause.** The probe gave a call 500 ms, and the dialler threw its first try away after 150 ms. So nobody seemed to answer, and the timetable took the links for near ones.

**Fix.** [The dialler](a-second-address-is-never-tried.md) keeps its first try open. The probe's time doubles, up to 8 s, while too few answer, and a server that is present in an attempt without a figure is measured then. At 200 ms there was a forecast, and no committee was replaced in the 100 s that we watched.

**Test.** `servers_that_are_all_far_apart_are_measured`.

**Cost.** A round of measuring can take 16 s, where it took 3 s at most.
