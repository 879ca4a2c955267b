# Large books timed out behind each other on one client

**Fixed.** Suspected by a review of the fix for [slow uploads](a-short-call-cut-a-long-upload.md), and shown at `c01a30e` with listeners that read slowly.

**How it showed.** Six books of 400 kB were saved at once through one client, at about 140 kB/s to each server. We allow for 100. The last of them timed out. The error was clear, and nothing was lost.

**Cause.** A request got a further second for each 100 kB of its own, but none for what was queued before it on the same connections.

**Fix.** It also gets the further seconds of all requests that are under way when it begins. Books of under 100 kB have none. That [lets timeouts grow during an outage](timeouts-grow-with-waiting-books.md).

**The test** is `large_books_that_share_a_slow_link_get_time_for_those_before_them`.

A review read this fix and tried smaller books over a slow link, which [still time out](small-books-time-out-behind-each-other.md).
