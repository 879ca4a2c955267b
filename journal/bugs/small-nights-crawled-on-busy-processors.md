# Small nights crawled on busy processors, and stood still under faults

**Found by** a model, testing 63808975, and by a fault test that failed now and then.

**How it showed.** On one core beside 20 busy loops, a night under a fault every ten seconds was at 24% after 240 s.

**Cause.** Each of 19,000 layers waited in the kernel's queue behind the saving of books, so a step outlasted the gaps between faults.

**Fix, tests and cost.** [A narrow circuit goes first](../committees/a-narrow-circuit-goes-first.md). That night now takes 108 s, and saves beside it take three times as long. The fault test has hardly gained, and can still miss its limit on a starved host.
