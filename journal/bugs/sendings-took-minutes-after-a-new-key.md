# After a key was replaced, each sending from the old folder took minutes

**Fixed.** Found by a review of the operator's tools, on real servers at `c01a30e`.

**How it showed.** A firm with 250 books in its folder got a new key, as after a theft. Each sending then took 100 s, where it had taken 1 s. The time grew with the square of the books, and the thief's book stands until that sending ends.

**Cause.** A book under an earlier key is the firm's own if its receipts are in the folder. For each such book, all receipts were read and verified.

**Fix.** Only that book's receipts are read.

**The test** is `a_book_under_an_earlier_key_is_judged_by_its_own_receipts_alone`.

A review attacked the fix on real servers, where a thief's book under the earlier key was still doubted and the folder's own was not.
