# A clock that was ahead prolonged the trust in a charter

**Found by** a model that tested the operators' tools, as a lead.

**How it showed.** After one `status` with the clock 200 days ahead, a folder that was then left for 302 days still sent.

**Cause.** The day of the last contact was noted by the firm's clock, and never lowered.

**Fix.** It is noted by the servers' time, under version 3. A date that lies ahead is replaced at the next contact.

**Test.** `a_clock_that_was_ahead_does_not_prolong_the_trust_in_a_charter`.

**Cost.** A fetch asks for the time once a day, whatever the book holds, and each time while its clock is ahead.
