# A test of stalled callers fails now and then on starved cores

**Open.** Found by the developer of [the fix for slow uploads](bug-a-short-call-cut-a-long-upload.md), while repeating the network's tests. It is older than that fix.

**How it shows.** `stalled_uploads_unread_answers_and_waiting_calls_give_way_to_others_at_their_address` has sixteen hostile connections fill one address's memory, and then makes one honest call from there. That call is sometimes answered `Busy`.
With dozens of copies on two cores, at `159debf` and just before, that happened in 1 of 1,200 runs in one trial, and in 4 of 100 in another. No run of CI has shown it. A real client tries again after `Busy`, so nothing is lost.

**The cause,** as far as we know. Memory goes to the newcomer, and whatever has held most for longest gives way. While the hostile calls are still being read, they are as new as the honest one, which is the largest.

**What was tried.** We let the test make 128 round trips first, so that the listener would have read everything. It still failed once in 900 runs, so that is not the whole cause, and the test is unchanged.

**Test.** Only that one. A failure so rare cannot be marked as expected.
