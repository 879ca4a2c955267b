# A statement that is first fetched after a refresh has no notice

**How it shows.** The firm gets the notice of a later run, which says that "at least" so much was set off before. If its book had ended, or it has had to `recover`, it gets none. No money is lost, and both statements stand.

**Cause.** A server attests its shares of a statement, and a refresh erases the seeds that give them. Old statements are not sealed again.

**Open.** Two ways were thought through, and neither was built. Each server could keep a root for every kept statement before it erases. That is up to 12 million Merkle trees, which would hold the erasure back, and a
server that was down or is new would first need the old seeds. Or the firm could hand each server its old seeds again, which undoes the refresh for that book.

**Test,** expected to fail: `a_statement_that_is_first_fetched_after_a_refresh_has_a_notice`.
