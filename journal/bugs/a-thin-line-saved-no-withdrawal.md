# A firm on a thin line could save no withdrawal

**Found by** a model, in the check of the core at `1861d63b`.

**How it showed.** With 5,000 bills and 1 Mbit/s up, every sending failed after 69 s and blamed all seven servers. So the old book kept offering a paid bill. Over 2 Mbit/s, `recover` downloaded 23 MB for a book of 3 MB, and failed.

**Cause.** The client allowed a second for each 100 kB of one copy, as if each server had a line of its own. Seven uploads shared one, and all were dropped at 70%. A download was asked of another server every few seconds, which slowed the first until all timed out.

**Fix.** The time counts every copy that travels at once, and grows with each attempt. A fourth server is asked only once three downloads have had their time, since one of any three is sound. All of that goes by the book's public size.

Giving up only on silence would be better. But a program cannot see an upload's progress behind the buffers of its kernel, its browser or a proxy.

**Cost.** If three servers fall silent in the middle of a request, a large book's sending reports it later: after 130 s for 1 MB, and not 70. A download then waits 30 s a megabyte for its fourth server.

**Tests.** `seven_copies_of_a_book_have_the_time_that_one_line_needs_for_them` and `three_downloads_have_the_line_to_themselves` read the deadlines. `timeouts_stop_growing_while_nothing_is_carried` has the new figures.
