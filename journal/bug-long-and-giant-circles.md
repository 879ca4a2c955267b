# Long circles and giant circles are missed

**Open.**

**How it shows.** At `07b5525`, 13 of 15 honest shapes of 8 to 2,000 firms lost over 1%, and five lost everything. A ring of 100 firms that also owe more to a tax office cleared nothing, and one with a single debt
backwards 2%. Eighteen firms with one giant circle cleared 11%. At its default cap `until-optimal` does no better on the rings, though it says truly that it is not certified.

**Cause.** The step for rings follows only each firm's largest debts, and cannot give flow back. A descent and a flood move one arc a pass, so they do not see round a circle of more than about 60 firms, and the cells then cut it.
Under 64 firms, giant debts are clipped, and no solve in cells follows.

**What was tried.** Floods with as many passes as firms mend most shapes at 300 firms, and do not scale. Cancelling gaining cycles by policy iteration mended 11 of the 13 in a trial, for up to twice the gates.
It adds to the trusted core, and awaits a review.

**Test.** `a_ring_whose_firms_owe_more_to_a_tax_office_is_cleared`, in `crates/clearing/tests/clearing/shortfalls.rs`, is expected to fail.
