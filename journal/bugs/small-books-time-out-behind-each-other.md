# Small books time out behind each other on one client

**Fixed.** Found by a review of the fix for [large books](large-books-timed-out-behind-each-other.md), and shown with the client library, scripted servers and a slow proxy.

**How it shows.** Twenty books of 60 kB were saved at once through one client with a timeout of 3 s, at 140 kB/s to each server. We allow for 100. Saves timed out. With the usual 60 s it takes over 6 MB of books at once at 100 kB/s, by calculation. The error is clear, and nothing is lost. A firm with a client of its own is not hit.

**Cause.** A request gets a further second for each whole 100 kB of a book before it, so none for smaller ones.

**What was tried.** We counted that time in milliseconds, and the test passed. But while servers are silent, each waiting save then lengthens the timeouts of all later ones. If more than 100 kB of books begin in a second, those grow without limit, by calculation, so that a busy client would hardly report an outage. That is [so already for large books](timeouts-grow-with-waiting-books.md), and would then be so for ordinary ones. So it was undone. A client that measured what its connections carry could tell the two cases apart.

**Fix.** A request's timeout starts anew whenever an earlier book of the same client is answered (`client/backlog.rs`). Counting the bytes that a connection carries was the first idea, and was not built: the socket's buffer takes megabytes at once, a busy client writes all the time even to servers that never answer, and two liars could trickle bytes for ever. An answer to an earlier request has none of those faults, since there are only so many.

**The test** is `small_books_that_share_a_slow_link_get_time_for_those_before_them`.
