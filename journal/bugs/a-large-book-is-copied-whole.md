# A book that did not fit in memory kept a server down

**Fixed.** The scene `book-that-does-not-fit-in-memory` of `tools/check-promises` failed at `3bb21717`, with seed 3901. A firm saves a book of 500,000 slots a side, and any server that passes 550 MiB is killed and restarted.

All seven passed that limit within a second of each start, so abandoning the run took 340 s and 690 kills. The two that had given no receipt for the book still died after every start once the firm was suspended. Nothing was lost.

**The cause.** A book was read, decoded, sent and written whole, each time in several copies. That was so in the check at each start, in a repair at both ends, and in the store's journal, which is read back at a start.

**The fix.** A book above 2 MiB goes in pieces of that size, through `Store::get_piece` and `write_piece`. It is hashed as it passes, and a run keeps only its slots. The store had pieces already, so the format is unchanged.
Only the whole book has a hash, so a peer's pieces are checked from the disk. `books/pieces.rs` says why they never overwrite a copy that has a receipt.

Peak memory with that book of 153 MB, measured once each:

| A server that | Before | Now |
|---|---|---|
| starts | 466 to 814 MiB | 171 to 179 |
| sends it to a peer | 911 | 179 |
| copies it | 633 | 281 |
| gets it from its firm | 585 | 492 |

A firm still sends and fetches its own book whole, as the programs of `f74d5809` must. That is not repeated at a start.

**What it costs.** A peer's allowance can no longer be overdrawn by a whole book, so beyond 256 MiB one comes at 8 MiB/s. Servers of `f74d5809` cannot exchange large books with later ones.

We did not give each piece a key of its own. That needs no change to the store, but is a second format to read and erase.

**The test** is `a_large_book_is_copied_in_pieces_and_never_whole`, in the simulator.
