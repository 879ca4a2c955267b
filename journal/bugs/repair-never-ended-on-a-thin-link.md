# Repair on a thin link got nothing, and kept the link full

**Found** by a model that tested the store of aeb6ae80.

**How it showed.** A server with a new disk and 3 Mbit/s received 71 MB in 199 s, and held none of sixteen books of 0.9 MB.

**Cause.** Four repairers each asked for 1.8 MB within a fixed 6 s, dropped the answers that were still arriving, and asked the next peer in the same way. Blocks, snapshots and large books had such limits too.

**Fix.** [They grow when they prove too short](../log/deadlines.md#queries-to-peers). That server now serves after 78 s and 27 MB (one run, dev profile).

**Cost.** The first tries are still lost. After a slow spell, a liar can hold a query for as long as honest peers then needed.

**Tests.** `a_new_disk_is_filled_over_a_thin_link` and `a_large_book_is_copied_over_a_thin_link` in the simulator, and those of `patience.rs`.
Five tests in `voting.rs` made downloads fail by a delay of 11 s, and so by this bug. Their queries now fail by themselves after the same 10 s, and all else in them is unchanged. A second model read that change, and accepted it.
