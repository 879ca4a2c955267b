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

All these had a tenth of the firms, of whom 33,000 sent each night, with a sixth of the usual invoices: `tools/many-nights DIR 40000 200000 NIGHTS 13 --until-balanced`.
**No series computed all of 40 nights.** Three ended early, at nights 18, 27 and 27, as our machines ran out of time or were taken away. So for the longest we had the operators abandon most runs (`ABANDON=1-35`, and four in five after night 41). Their books are kept all the same.

| Series | Night | Disk | Restart, until it takes part | Memory after it | Empty disk, until it takes part | Until it holds all |
|---|---|---|---|---|---|---|
| Every run computed, on two machines (`35a90fc`) | 1 | 0.24 GB | 1.9 s | 371 MB | 4.8 s | 5.1 s |
| | 14 | 2.5 GB | 1.2 s | 436 MB | 3.5 s | 31 s |
| 11 runs abandoned, on separate machines (`7ba413b`) | 27 | 4.2 GB | 2.7 s | 538 MB | 7.4 s | |
| Most runs abandoned, on one machine (`d13684a`) | 40, under a load of 170 | 6.2 GB | 22.6 s | 567 MB | 27 s | 113 s |
| | 70, nearly idle | 7.3 GB | 7.3, 5.5 and 3.7 s | 620 to 930 MB | 3.8 s | 60 s |

**The disk levels off,** but later than retention does. From night 49 to night 70 it moved between 6.9 and 7.8 GB, with no trend. A server rebuilt on night 70 took 4.5 GB, so the rest is space that the store has not yet reclaimed.
We had forgotten that in the sizing guide, which now allows for it. Results would add about 0.3 GB if every run were computed.

**How it scales.** Full size has twelve times the books. We reached 5 million of its 14 million kept books with 200,000 firms and 30 nights, of which 29 were abandoned (`497cf26`, four cores a server, no backups). A restart then took 14 s, and a rebuilt server took part after 33 to 37 s.
In proportion, that is **about 40 s for a restart, which misses our 30**, and 95 s for a rebuild. The cost is the replicated state, which lists every kept book and is read whole.
On a first night at full size, 20 ms apart and during a run, a rebuilt server held the books in use after 131 s and had caught up after 151. The larger state of night 40 might take that past our 3 minutes.

**Surprises**
- Books count as in use until a run is published. After 27 abandoned runs and no published one, a restart took 13 s and a rebuild 72 s, since both had to go through every book.
- A machine with three of the seven servers vanished during night 19. We followed [the guide for three disks at once](../../docs/replace-a-dead-disk.md#three-disks-at-once). All seven served again after 81 s, and the run finished.
- In the series of 5 million books, sending took 75 and 190 s on nights 29 and 30, and 28 s on the next. We have not explained that.
