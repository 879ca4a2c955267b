# Padding that made a request too long blocked a withdrawal

**Found by** a model that tested the operators' tools.

**How it showed.** With a quota of 4,000,000 slots and padding of 1,400,000 a side, each sending was refused.

**Cause.** After `TooLarge` the book was fitted to the quota, which it met already.

**Fix.** It is fitted to the request's limit too, so the padding goes and the firm is told.

**Test.** `padding_that_makes_a_request_too_long_blocks_no_withdrawal`.

**Cost.** None.
