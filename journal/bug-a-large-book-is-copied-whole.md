# A book that does not fit in memory keeps a server down

**This is open.** The scene `book-that-does-not-fit-in-memory` of `tools/check-promises` fails at `3bb21717`, with seed 3901. A firm saves a book of 500,000 slots, and any server that passes 550 MiB is killed and restarted.

All seven passed that limit within a second of each start, so abandoning the run took 340 s and 690 kills. After that, and after the firm was suspended, five computed the next run.
The two that had given no receipt for the book still died within 2 s of every start. Nothing was lost.

**The likely cause,** by reading: `books/repair.rs` fetches, decodes and stores a missing book whole. It does so for as long as the state lists the book, even a suspended firm's.

An operator must give such a server more memory. A fix would copy and store a large book in pieces, and is not built.
