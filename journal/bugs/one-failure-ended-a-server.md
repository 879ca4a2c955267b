# One failure of the journal of votes could end a server

**Fixed.** Found by a model that read the fix for a failed write. It was not shown on real servers.

**Cause.** A server stops when its consensus library has kept failing for 10 s. That clock also started when the journal was merely old, and ran while the server waited for its peers.

**Fix.** An old journal is no failure, and it takes three failures in a row. A journal that keeps failing does so five times a second, so that server stops no later.

**Test.** `a_long_wait_between_two_starts_is_no_long_failing`.
