# The auditor's totals showed single firms

**Found by** a model that [reviewed the marks and shards](../checks/review-of-marks-and-shards.md).

**How it showed.** Under a charter of version 2, which every new one had, any auditor was told the exact number and sum of the rows that were sent and matched. If one firm alone sent a new book, that showed the change in its debts.
With one firm's help, the auditor could test whether a partner had listed an invoice.

**Cause.** The totals were tied to the version, which operators raise for other reasons.

**Fix.** They are a term of their own, `audits_matching`, which is off by default. Without it the circuit does not compute them. Rounding would not do, since a helper's rows can put the sum at the edge of a step. Noise would have to be as large as the largest invoice.

**Why it is safe.** Another model reviewed this. Less is opened. The circuit without them is the one that version 1 has always had. Servers need not wait for version 3: this release has a circuit of its own, so no committee mixes it with `aeb6ae80`, and none resumes its checkpoints.
While five old servers still compute, the auditor gets the totals as before. An audit says by a flag whether it has them, so stored ones read as they did. A charter without the term keeps its bytes and its id.

**Cost.** By default the manager's report has no match rate. A charter with the term can be read only by programs of this release.

**Tests.** `seven_operators_found_a_cooperative_enrol_firms_and_replace_a_key` for the default, and `a_charter_can_tell_the_auditor_what_was_sent_and_matched`.
