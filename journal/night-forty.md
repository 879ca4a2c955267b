# Making night 40 like night 1

The problem: a server keeps each firm's books for as long as their statements, which is 35 runs. At a start it read and checked every one before it answered, and a server with an empty disk
copied every one, and every result, before it could compute. If all firms send every night, both grow 35-fold, by calculation from 10 s to about six minutes, and from one minute to over half an hour.

| What grew | Options | Chosen |
|---|---|---|
| Books read at a start | Read none until they are asked for; read those in use | Those in use. A committee must not wait for a damaged book, and checking them is what night 1 costs. |
| The index in memory, about 100 bytes a book | Smaller entries; index only the books in use | Only those in use. The store's keys are compared with the state in the background, 1/256 at a time. |
| The file of seeds, read whole to find each book's record | Note the record in the store | That. The note is a hint, and the record names its book, so a stale note cannot erase another's seeds. |
| Results copied before a checkpoint | Order them; a second thread | A second thread, since one old result can take 90 s at the rate that peers allow. |
| The log replayed since a snapshot, as long as the state | A cap | 192 MiB. Snapshots then cost more than the blocks that they replace. |
| The state itself, about 100 bytes a kept book | Move old books out of it, into the results' indexes | **Not done.** It changes what a roster is made from. At full size the state reaches about 1.5 GB. |

Checking at a start and repair became one mechanism: a missing book is looked for on the server's own disk first. `serving` still means that a server lacks nothing. A new health,
`copying`, is for one that takes part and still lacks older data, because operators and our fault tests wait for `serving` before they take the next disk.

## What failed

The simulator's seed 9 hung on our first version. A peer asked for a damaged book while our state was still behind, so the book was listed as missing and then dropped from the queue
as unknown. When the state caught up, it was still listed, and so was never queued again. The review then found that a store without the new notes would have had all its seeds overwritten
as unused. Such a store now counts as damaged.

**The store did not scale, and a tenth of the size for 18 nights had not shown it.** With a million books, one lookup took 56 µs, nearly all of it in reading and hashing. fjall keeps one Bloom filter and one index for each table in its upper levels.
Once those outgrow a shard of its cache they are never cached, and the shards are smaller on machines with more cores: 8 cores were seven times slower than 4. With both partitioned, a million lookups on four threads take 2.3 s, and took 14.7 (`497cf26`).

## Measured

`tools/many-nights DIR 40000 200000 40 13 --until-balanced` on 833fade, on seven machines in one region. That is a tenth of the firms, of whom 33,000 sent each night, with a sixth of the usual invoices.
**Only 18 of the 40 nights were played**, so retention never ended and we did not see the disk level off.

| Night | Disk | Restart, until serving | Memory after it | Empty disk, until it takes part | Until it holds all |
|---|---|---|---|---|---|
| 1 | 0.2 GB | 1.4 s | 342 MB | 3.9 s | 4.2 s |
| 14 | 2.8 GB | 2.2 s | 457 MB | 4.7 s | 37 s |

Each night added about 0.06 s to the first two waits. If that is linear, then 35 kept nights of twelve times as many books add about 26 s, to the 10 s and the minute of a first night.
So a rebuilt server should be inside its 3 minutes, and a restart somewhat over its 30 s. Neither was measured at that size.
