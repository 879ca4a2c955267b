# A firm's state is in its newest book

## The problem

At `f74d5809` a firm's folder kept a list, which was merged with undated files and with other computers' books. Each pass over that code found new ways to set a debt off twice, or to set off
a paid bill. Of 94 pages on such bugs, 70 have a cause in that design, and 24 bugs were still open. Each fix had added a doubt, a confirmation or a file: there were 13 kinds of doubt and 19 such files.

It also failed in plain use. Unattended, `watch` held back 640 of 820 rows by the fifth night, and cleared 41% of what sending by hand did. And every sending read every earlier book.

## The design

Every sending is `sheet = apply(newest book's sheet, queue)`, and `book = offer(sheet, facts)`. Both are pure, and are in `crates/client/src/rules`.

| Invariant | Pages of bugs whose cause it removes |
|---|---|
| **One copy.** The firm's whole state, its sheet, is in its newest book. Saving is a compare-and-swap on the sequence number. | 17 |
| **Time runs forward.** An offer counts for 30 days from its file's date, and only newer files bring an invoice back. | 12 |
| **The account bounds the offer.** For each partner and side, offers and runs in progress never exceed the balance less unbooked setoffs. | 13 |
| **Marks outlast files.** No file lifts a withdrawal. A mark ends 30 days after the last file that had its invoice. | 8 |
| **Ignorance offers nothing.** What cannot be known is left out and explained. There are no confirmations. | 20 |

A model of one account came first. It found no fault in 22 million histories, and found one when any of its 24 rules was taken out. Its search now drives the real rules: `crates/client/tests/search`.

## Ideas that were not taken

The figures are from a model of 3,000 firms that look weekly.

| Idea | Why not |
|---|---|
| Offers of 7 days | Firms that look fortnightly lose 16%, and 24% of the rest is settled twice, against 20%. What matters is where the days count from. |
| Resting a whole account that has a credit | A credit in every tenth account would cost 14%, against 2.5% for leaving out whole invoices until it is covered. |
| A local log of events | It is a second copy, and would have to be merged. |
| Offering what a credit note leaves of an invoice | Built, and taken out again. Five tests of the importer rest on such an invoice being left out, and rightly: the note may be in another currency, or its party may be a guess. |

## What the model lacked

Each was found by the search on the real rules, by an old scene, or by reading. None needed a new kind of state in the folder.

| Case | Rule |
|---|---|
| The charter or a quota ends a book before its 30 days, and the firm pays | All rows lose their dates, as after an undo, and nothing can be added until whole files come. |
| A sending is killed after its book is admitted, and the queue is taken again after that book has lapsed | The sheet names the last 16 changes that it has taken. |
| A failed pay day, and then another computer's book | The model dropped it. Now an overtaken change may still restrict, and only what would loosen is dropped and told. |
| A new folder, and an e-invoice that is older than the kept statements | The sheet counts each e-invoice's setoffs as they come. |
| Two exports, of which one is untouched | Each has its own date and basis. None shows a run that was unpublished when it was first read. |
| A credit note comes as its invoice's file goes | What has gone is closed first. Closing it afterwards swallowed the credit. |
| Two corrections name the same unknown number | A number that was only named is not known. The first correction's mark had made the second look right. |
| A fresh start turned a credit note into a withdrawal | That lost its negative line, so the invoice that replaced it went ahead. The credit is now kept, as a guess that a person can undo. |
| The firm builds on a thief's book before it knows | Its own last book before a stranger's is kept for 30 days, for its marks. |
| Queued e-invoices have no date, and followed another computer's later ones | Overtaken files from before the last whole ones only close. |
| An export from before a credit note or a correction overrode it | The ledger speaks only once it was exported after the note came. |
| An export is away for a round, and its e-invoices rose to their full amounts | Leaving the ledger closes them, and that ledger bounds its accounts for its 30 days. |
| An invoice names one that was paid, and bills it again | It is closed too. |
| A folder gets an export each day, and the old ones stay | An export that shares an invoice with one that is over five minutes newer is left out. One that shares none still counts. |
| That mend dropped the earlier export's payments on account, which offered a paid bill | Its credits count for its 30 days. The price: one that was allocated since holds invoices back, and can show as a refund, until that file is removed and a new export comes. |
| An e-invoice was set off and filed away, and then added under another number | The ledger bounds a closed e-invoice in any account in which it has a row. This is in `offer`, so it no longer depends on how the row came. |
| An export was sent again after e-invoices that lacked its bill | Files that take the ledger's rows out move the time before which no export is taken. So an export that was away for a round must be written anew. |
| A withdrawn e-invoice is paid, credited and issued anew while its file stays | It takes up no credit. No refund is shown, since it may not have been paid. After a pay day the reissue is still offered. |
| After a new key, a withdrawal found no invoice and left the old book standing | A number is then taken on trust, and even a rejected change ends that book. |
| A clock that was ahead left a time that no export could pass | `--as-stated` overrides a time in the future. |
| Marks beyond the quota | The book gives up its peaks, then the slots of what is withdrawn, and then withdraws by account. |
| [Nobody says what is booked](what-is-booked.md) | The amounts can bear a run out, or deny it. |

The rules for a folder of exports, for their credits and for a reissue after a pay day have since [been replaced](../bugs/paid-bills-that-came-back.md).

## Migration

A book of `f74d5809` is turned into a sheet when it is opened. A folder's list, with its unsaved changes, becomes one entry of the queue. If another book has come since, that entry may only restrict, like any other.

- That release wrote "no margin" both for a firm that had chosen none and for one that had chosen nothing. Both now get 7 days.
- The model refused every export from before the migration. That fails the first `export; send` after an upgrade, so it now holds only for `watch`. A person's export must be from the day of the last listing.
- The model made every held-back row a withdrawal. After a week of `watch` that is most rows, and undoing them all would lift true withdrawals too. So those that were held for their amount only wait for a newer file.
- That release takes a sheet for empty. So it is made to refuse a migrated folder, and if it saves a book from another, the marks of the last sheet at hand are put back.

## Speed

Measured with seven servers and the client on four cores of a machine that was busy with other work. The large book's first sending was timed twice with each build, alternately.

| | `f74d5809` | Now |
|---|---|---|
| A first book of 200,000 invoices, among 40,000 members | 9.6 and 10.4 s | 4.6 and 5.0 s |
| The same and a second, among 400,000 | 14 s in an earlier measurement | 5.5 and 5.8 s |
| A withdrawal right after it | 8.7 s, or up to two minutes behind the rate limit | 1.9 s |
| The folder after one such book | 81 MB | 31 MB, and the same after the second |
| Processor time for the 2nd and the 250th book of 1,000 invoices | 0.11 s, and 2.1 s for the 90th | 0.035 and 0.034 s |
| The folder after 30 and after 250 of those | | 300 kB both times |

With a night after each, in one process and without pauses, the 2nd to 4th sendings took 58 to 66 ms and the last three of 250 took 79 to 98. A real sending adds about 250 ms of pauses to both.

The first version took 9.5 s for the large book, and 5.6 s of processor time. Two steps followed, of which only the second showed alone.

| Step | Processor time |
|---|---|
| `memcmp` took 30%, and takes 9% now that undated rows are not sorted by comparing empty strings. Those point nowhere, which AVX-512's masked loads are slow to find out. | 5.0 to 5.8 s, but in `gridlock-firm`, which had the system's allocator |
| mimalloc there too, and a direct path for ASCII numbers | 3.0 to 3.7 s |

Servers now let two more large books follow the first at once. Their sustained rate is as it was, so a fourth still waits.

A folder still grows by one book for each statement, since that is what proves the statement. No sending opens those: each run's setoffs are kept in a small file of their own.

## What the shape's memory costs

A book keeps the room of its last 90 days, by monthly peaks, so for up to 120. A night's work is about in proportion to its slots. These are calculated, for invoices that are open for 20 to 60 days, with the usual shape of 32 slots a side.

| More slots, with so many open invoices a side | 20 | 100 | 1,000 |
|---|---|---|---|
| Billed and paid daily | 2% | 13% | 9% |
| Paid weekly | 3% | 22% | 13% |
| Billed monthly | 4% | 45% | 35% |

No night was run with these shapes. A book that would be over its quota gives up this room first, and its shape then shrinks.

Every sending now seals a new book, so each counts against the charter's 100 for a run. `watch` sends the first 25 at once, then hourly and just before the cutoff, and leaves the last 10 to a person.
