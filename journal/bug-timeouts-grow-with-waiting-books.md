# A client's timeouts grow with the large books that are waiting

**Open.** [The fix for large books](bug-large-books-timed-out-behind-each-other.md) brought it. The developer who tried that fix on [small ones](bug-small-books-time-out-behind-each-other.md) found it by calculation, and nobody has shown it.

**How it would show.** A program keeps beginning saves of books of over 100 kB through one client, while the servers are silent. Each save waits longer than the last before it fails. If more than 100 kB of such books begin in a second, the timeouts grow without limit, and the outage is reported ever later. Nothing is lost, and no save is called done that is not.

**Cause.** A request gets a further second for each 100 kB of every request that is under way when it begins, whether or not the connections carry anything.

**No fix was tried.** A client that measured what its connections carry could tell a slow link from silence. The earlier fix stays, since without it such books fail on a link that works. A caller can bound the wait by limiting its saves under way.

**It has no test.**
