# A large book held up smaller ones

**Found** by a model that tested the intake of aeb6ae80.

| How it showed | Cause | Fix, in `server/src/rate_limit.rs` | Test |
|---|---|---|---|
| After a book of 48 MB, the firm's correction of 20 kB was refused as `Busy` for minutes | The credit was twice the size of the new book | It is twice the largest since the firm's bucket was last full | `a_small_book_can_follow_a_large_one_at_once` |
| With slow syncs, a book of 106 kB took 16 to 24 s beside four of 95 MB | All above 64 KiB shared one queue, which a huge book held while it was written | Those of up to 256 KiB have their own | `a_middling_book_does_not_wait_for_large_ones` |

**Cost.** A firm can spend the same credit on many small books. Four more threads and 64 MiB may be in use for middling ones.
