# With all seven up, failed committees were tried again without a pause

**Found** by a model, in a review of the design.

**How it showed.** Three run ports refused calls. There were 174 attempts in the first minute and 204 in the second, and each had every server read the input again.

**Cause.** A selection waited only for a missing server.

**Fix.** Servers [report ready after a pause](../committees/a-floor-under-every-run.md) that grows with the aborts of the committee that is next. There were then 39 attempts, and 11.

**Test.** `seven_servers_pause_before_they_try_a_failed_committee_again`.

**Cost.** A run resumes up to one pause after the fault is mended. By calculation that is about 30 s after an hour's fault.
