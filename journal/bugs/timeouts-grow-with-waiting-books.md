# A client's timeouts grow with the large books that are waiting

**Fixed.** [The fix for large books](large-books-timed-out-behind-each-other.md) brought it. The model that tried that fix on [small ones](small-books-time-out-behind-each-other.md) found it by calculation. A unit test shows the growing timeouts, and nobody has waited them out on servers.

**How it would show.** A program keeps beginning saves of books of over 100 kB through one client, while the servers are silent. Each save waits longer than the last before it fails. If more than 100 kB of such books begin in a second, the timeouts grow without limit, and the outage is reported ever later. Nothing is lost, and no save is called done that is not.

**Cause.** A request gets a further second for each 100 kB of every request that is under way when it begins, whether or not the connections carry anything.

**Fix.** [That for small books](small-books-time-out-behind-each-other.md). A request now allows for the largest one before it, and not for their sum.

**The test** is `timeouts_stop_growing_while_nothing_is_carried`. It begins 1,000 requests that count for 1 MB each, and reads their deadlines. The first, the 500th and the last had 70, 5,060 and 10,060 s, and now have 70, 80 and 80 s.
