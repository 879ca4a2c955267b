# Servers said `serving` without all their books and seeds

**How it showed.** A server that had missed a refresh said `serving`, although it had no share of any book. So did servers that lacked admitted books for good, and every server in the 25 minutes after a start in which it had not
read its older books. The guides tell operators to wait for that word before they take the next server out.

**The cause.** It was decided once after each start, and before the check of the older books.

**The fix.** A server says `copying` until it has read every book and fetched the damaged ones. It says so again while it has a book to fetch, or lacks a file or the seeds of a kept result or of the last refresh.
A newly admitted book gets half a second to come from its firm, or else every rush would show as `copying`.

`Watch::until_published` counted only the servers that said `serving`, so it could then return before the last had published and given their figures. It now waits for those that are copying too
(`the_last_to_publish_are_heard_although_the_first_are_copying`).

**The tests.** `a_server_does_not_say_serving_with_an_older_book_damaged_or_a_new_one_missing` and `a_server_that_lacks_a_refresh_says_neither_serving_nor_erased`.
