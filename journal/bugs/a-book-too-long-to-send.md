# Padding that made a request too long blocked a withdrawal

**Found by** a model that tested the operators' tools.

**How it showed.** With a quota of 4,000,000 slots and padding of 1,400,000 a side, each sending was refused.

**Cause.** After `TooLarge` the book was fitted to the quota, which it met already.

**Fix.** It is fitted to the request's limit too, so the padding goes and the firm is told.

**Test.** `padding_that_makes_a_request_too_long_blocks_no_withdrawal`.

**Cost.** None.

## The quota still promised more than a request holds

10 January 2027. A quota could be 8.4 million slots, and 384 MiB hold 2,649,010. So `check` called a longer book within its quota, and a sending kept the room of its last 90 days although that made it too long, since it gives that up only for the quota.

| Option | |
|---|---|
| Requests of 1.3 GB | A server holds a book in up to three copies, and strangers could fill more of its memory. |
| A lower default for `max_book_slots` | A charter without that line would get another id, and existing ones would keep theirs. |
| Cut the quotas in the log | An amendment to version 4 would end books that can be sent, such as those that count by their accounts. |
| **The client takes its quota as no more than a request holds** | Chosen. It works under every version, and all that fits a book to its quota now fits it to the request. |

The listener's limit and this one come from one constant. The change depends on no book's contents. **Test:** `no_book_within_a_firms_quota_is_too_long_to_send`.
