# A firm's own book passed for another computer's

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A command was killed before its receipts came, and the next change was dropped as overtaken.

**Cause.** One of two tests for a stranger's book did not look at the books that were sealed here.

**Fix.** There is one test. It knows the last 256 books, and not 8.

**Tests.** `a_book_without_receipts_overtakes_no_change_of_its_own_folder`.

**Cost.** Up to 17 kB in the folder.
