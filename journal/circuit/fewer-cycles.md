# Fewer cycles around the check

2027-01-10

**The problem.** After [the smaller check](../five-of-seven/a-field-that-contains-gf8.md), a member's profile was flat again. A pilot on loopback takes as long as its one lane's thread computes: 17% recording, 20% compiling, 30% linear gates and 29% layers.
We measured as on that page.

## Thinning was half of all operations

We had looked at functions, and should have counted operations. A pilot's descent ran 200,000 linear ones a step, of 80 words on average. By the counts of spreads and parities, half came from the carry-save sums within segments.
Each costs about 500 ns to record, compile and allocate, whatever its length.

A level took 20 operations a bit. If the odd term comes first, one running parity that starts afresh at each chain gives both the sums and the adders' controls, and it takes 11. Gates, layers and sums are as they were.
Dropping finished segments would save words but add operations, so by count we did not.

## Each change

| Change | By itself |
|---|---|
| Thinning | Not timed alone. With the next three rows and narrower sums in the solver, recording it fell from 4.4% of the lane's thread to 2.5%, and expanding from 11 ms a step to 6. Compressing stayed at 17 |
| Every selection is shared, and 256 spans for 4. Thinning used seven selections in turn, and so missed both tables each time | About 2% of the thread to 0.5% |
| Parities and spreads by carry-less products, eight words at a time | A spread takes 1.8 ns a word for 2.2. A running parity takes 1.0, where our first, by shifts, took 1.7 |
| Expanding by unaligned words | 0.74 ns a word for 0.97 |
| A network's inner stages turn one vector, where they dealt both. Two outer stages share a sweep, and three planes share their settings | 2.35 µs a plane for 2.87, and 1.85 for each of three. **Nothing from memory:** 13 µs |
| The six narrowest levels of a network are routed by pointer jumping in one vector | 1.9 ms a network for 2.8 |
| AES, its counters and the XORs in one loop | The rounds were at their floor already, 0.33 ns for 64 bytes each. The counters' 0.8% of a member and about 1% of XORs are gone |
| A layer's common operands are found by one sort, and not in three trees | 3.7% of the lane's thread to 3.1%. We had expected more |
| Half as much compiled code is kept | About 40 MiB by calculation |

| Five members, processor seconds | Before all of these | After |
|---|--:|--:|
| 15 steps of 2,000 firms | 25.1 | 21.1 |
| 7 steps of 15,000 firms | 39.0 | 33.2 |
| 3 steps of 40,000 firms in 5 lanes, none of which routes a tour | 33.1 | 32.1 |

**Without AVX-512 these gained little.** Capped at `avx2-wide`, 5 steps of 15,000 firms took 31.9 s for 32.3, and the smaller check 38.4 for 39.0. The parities were then still built word by word, at 4.9 ns, and now take 1.2. We did not time the steps again.

## What failed

| Idea | Result |
|---|---|
| [Compressing by unaligned words](compressing-by-bytes.patch), as we now expand. The patch is for 34ac0b34, and also has the first parities | 0.93 ns a word for 0.87. Three planes need more registers than there are |
| Moving lanes by plain array code in the parities | 2.7 ns a word: the compiler built each vector word by word |
| [A thread for each busy shuffle worker](a-thread-for-each-busy-worker.patch), from a pool that hands out the last to have worked. The patch is for this page's commit | 18 MiB less at 2,000 firms and 31 at 15,000. With room for gates taken at once, which we kept, 24.4 s became 23.6, and 33.7 became 34.2. Too little for the added locking |
| No huge pages for small nights | A pilot's demo peaked at 673 MB for 768, but took 5% more processor time |

## What stands in the way

**A pilot's memory is not back to the first release's.** On four cores its demo peaked at 809 MB after these changes, and at 743 and 768 before those of this page. A member holds about 635 MiB through the descent, of which a stand-by has 140, and the peak comes after it.
By page faults the logs of the check are the largest part, then the passes' tables and the rows that a sort picks. Sixteen steps of the descent alone fell from 455 MiB to 418.

- **A long pass moves one column at a time,** so each network's 124 KB of settings come from memory for 8 KB of data. That is 7% of a wide member. Batches of two would halve it, but adders would wait for them.
- **Copying and zeroing** are 13% of a wide member, in twenty places, of which the largest is 2%: writing a gate's result to fresh memory. TLS and the links copy each byte five times on its way in, for 3%.
- **Recording and compiling** are still over a quarter of a pilot's thread. A step has about six large programs, so recording the next while one runs could hide most of that. But a machine borrows its backend, and would need a scope of its own.
