# Servers said that old seeds were erased while they held them

**How it showed.** A server missed a refresh, and then followed the log but could not reach the run ports. Status said that all seven had erased, while that server still held the last refresh's seeds, from which those of every
refreshed book derive. With two servers' files from before, all 21 were there.

**The cause.** The status asked only the store of books. The runner erases nothing while it lacks a manifest. By reading, we found three more places where old seeds could lie meanwhile: in `data/set-aside`, which was also deleted
without being overwritten; in records of the file of seeds that a crash had left without a book, until a background task reached them; and in a record with a wrong bit in its name, until the next start.

**The fix.** A server says that it has erased only once both threads that fetch a run's files have swept since the refresh and left nothing else, the leftover records are overwritten, and nothing is set aside.
Seeds that were set aside are overwritten first, and that now waits until the server has its older books too, since it may be the last copy of one. A record whose name is nearly right is erased as the book's own.
[Books for later runs](books-saved-during-a-refresh.md) remain.

**The tests.** `a_server_that_lacks_a_refresh_says_neither_serving_nor_erased`, `seeds_that_were_set_aside_are_overwritten_before_a_server_says_erased` and `a_record_with_a_wrong_bit_in_its_name_is_erased_all_the_same`.
The two waits have `a_server_does_not_say_erased_while_its_store_has_leftover_seeds`, `leftover_seeds_are_gone_once_the_store_says_so` and `what_was_set_aside_is_kept_while_an_older_book_is_missing`.
