# Three things that our libraries and the container do otherwise than we assumed

2027-01-10. A model found each by reading their source beside ours.

## One timeout cost a peer a day

The consensus library's timeout for fetching a certificate is fixed at its start, and ours must follow the views. So we gave it a day, and a clock that ends a wait for so late a deadline in a view's time.
But the library also charges a peer that timeout for a missed answer, in a mean that halves with each answer, and draws peers by bytes a second.

| The timeout that the library is given | Answers of 50 ms until a peer has half its weight again, by calculation |
|---|--:|
| A day | 20 |
| 240 s, the least that its length alone could mark, since views take up to 120 s | 12 |
| **A second and a nanosecond** | 4 |

Our clock now shows the library whole microseconds, so a deadline with an odd nanosecond is a request's. It still waits as long as a view. Nothing that is sent has changed.

## Giving back the disk could stall saves

[Once half of a store's tables are dead](../bugs/replaced-large-books-keep-their-disk.md), it merges them all. fjall's major compaction locks out every other, and writes wait at 24 new tables, or 1.5 GB. A full store takes many minutes, in which a rush brings more.

| Option | Verdict |
|---|---|
| Work in ranges of keys | A strategy must name two types that the library keeps private. Its own takes a table of removals with all that it overlaps, and keys are random. |
| Raise our limit of 24 | fjall halts at 30. |
| Copy a range's live values and drop the range | It drops newer tables within that range too. |
| The long merge on a thread, beside the usual strategy | That merges into the first level that is not empty, which is busy. And we could not rule out two overlapping runs in one level. |
| **Merge level by level on a thread, and meanwhile merge new tables into level 1** | Chosen. |

Each step empties one level into the next, and the two threads share no level. So newer values stay above older ones, and a crash leaves an ordinary tree. The steps are two of the library's hidden strategies, so its version is pinned like fjall's.
Level 1 is written anew for each 768 MB that come meanwhile. `writes_go_on_however_long_a_merge_of_all_tables_takes_…` holds the last merge up and writes 72 tables. A copy of its folder that was made at that point, as after a kill, opened with every key right. No store of real size was tried.

## A container's stop counted as a death

The image was stopped with SIGKILL, from the time when a server had nothing to do at its end. It now notes an orderly stop, or else [three of them in a run](../bugs/a-run-that-does-not-fit-kept-killing.md) keep it out.
SIGTERM alone was not enough: the first process of a container does not die of a signal that it sends itself, and the library then aborts. That process now exits with 128 and the signal's number.
The test uses a namespace of process ids, and no container engine.
