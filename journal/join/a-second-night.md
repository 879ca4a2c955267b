# The memory of a second night

**The problem.** At 12 million invoices a first night peaked at 10.2 GiB, and a second on which every book was new and a run behind at 20.3. Our aim is 12.
Only a cooperative's first night is a first night, so we also had to learn what the ordinary ones cost.

**The cause.** A slot of such a night brings 64 bytes of input: its book, the old book and the old statement. A share is three times that, so 5 GB in all.
The input was one secret, which lived until the join began. The catch-up is longer than a segment, so its first checkpoint sealed the input whole, and
sealing holds a copy of the part and a mask of the same size. [Batches](around-the-solver.md#a-second-night) had bounded the catch-up's own tables, but a rehearsal has no checkpoints,
so it never showed this. A first night ends no segment that early, unless a committee is on probation.

**The change** (`0f84cd4`). The first step copies out what later steps need, and drops the input before any checkpoint can see it. That is the open amounts, the names in the
present books (16 bytes a slot), and for each batch the names and setoffs of its old books (24 bytes a slot). Each part goes when it has been used, and none is as large as the join's table.
The copies are local and their places public, so gates, layers and openings are the same. A batch's layout was also being rebuilt for every level of its sort, which does not use it.

## Measured

Seven real servers on eight cores of a busy machine, one run each. The figures are the largest resident memory of any server, in MiB, read after every step and checkpoint.
The economy has 4 million invoices among 400 firms, which gives many slots and a short solver. "Before" is `6332687`.

| Night | Carry forward, before | After | Join, before | After | ANDs of the carry forward | Its layers |
|---|---|---|---|---|---|---|
| The first | | 2,049 | | 5,247 | 0 | 39 |
| Every book stands | 2,472 | 2,811 | 4,931 | 4,651 | 0.3 billion | 39 |
| A tenth are new and a run behind | | 3,707 | | 5,096 | 3.6 | 3,220 |
| All are new and a run behind | **7,741** | **4,608** | 5,352 | 5,249 | 44.0 | 13,162 |
| All are new and two runs behind (its first 90 s) | | 5,710 | | | | |

- A new book that has booked the last run makes the very job of a first night.
- So with books up to a run behind, the peak is now the join's, as on a first night. Sealing the result came to about the same: 4,866 and 5,427 in the two whole nights.
- With all books behind, the first checkpoint fell from 677 MB to 426, and the carry forward's gates and layers stayed the same.
- A second night of 1,000 firms, with stale books and 8,000 new invoices, gave the same file before and after.

**A wrong start.** We first measured 40,000 firms and 1.2 million invoices, and saw next to nothing: 3,439 before and 3,075 after, against 3,340 and 3,259 in the join.
About 2 GiB of a member's memory does not grow with the run. A line through our two sizes gives 19.5 GiB for the old code at full size, where we had measured 20.3.
For the new code it gives under 9 in the carry forward and under 11 in the join.

**At full size** (`42cb030`, seven servers on one machine, restarted between the nights) the first night peaked at 11.1 GiB and the second at **10.6**. It set off nothing, which is right for the same books.

## What we left

| Idea | Why not |
|---|---|
| Seal a part in pieces, without a copy | The input would still lie beside each batch's tables, and 1.7 GB would still be sent and synced |
| Read old books from disk a batch at a time | It alone bounds the memory however far books are behind. But the circuit would have to call back to the server, and a committee would wait for disks |
| Smaller batches | Each costs over 2,000 layers, which far apart is the dearer thing |

**Each further run that all books are behind** adds about 190 bytes a slot to the first step, which holds the input and the copies at once. By that count two runs make 14 GiB at full size.
The charter's `max_run_slots` counts such books in full, so it bounds this too.

**The time stays.** With every book behind, the catch-up costs about as much as a second join. It falls in proportion when fewer are, and firms that fetch before they send cost nothing.
