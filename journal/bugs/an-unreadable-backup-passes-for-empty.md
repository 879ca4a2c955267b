# A part of a backup that cannot be read passes for empty

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** A backup has a version. A later one is refused, and an unreadable one causes a fresh start, of which the firm is told. The test is `a_backup_that_cannot_be_read_does_not_pass_for_empty`.

## Under the earlier design

Found by reading: the second part by a review of [the fix for other formats](a-takeover-dropped-three-things.md), and the first in a review of the documents. Tests show both against a model of the servers, and nobody has tried real ones.

**How it shows.** A folder takes over a book that another release or another client has made, under the firm's present key. Nobody is asked anything if:

- the backup's first part cannot be inflated or decoded. The book then seems to have no invoices, pay days or credit notes, and the default choices, so `recover` gives an empty list.
- its second part cannot be inflated. The book then seems to remember no pay day of an unlisted invoice, and no credited or withdrawn number.

When the firm sends its files again, a bill can be set off on its pay day, or although it was withdrawn. A second part that inflates and cannot be decoded is noticed, but not by the program of `c01a30e`, which takes today's for empty.

**Cause.** A backup has no version, and a book need not have one at all. `OpenBook::of` treats one that it cannot read like none, so that [a thief's cannot lock the firm out](thief-locked-a-firm-out.md).

**No fix was tried.** A backup that is present and unreadable could count as cut short, so that the folder asks about old invoices. Until then, use one release on all of a firm's computers, and check pay days and choices after recovering a book from another.

**The tests** are `after_a_book_whose_first_part_cannot_be_inflated_old_invoices_are_asked_about` and `…_second_part_cannot_be_inflated_…` in the client's `folders.rs`, which are expected to fail. In each, one byte of the backup is changed, and a new folder then neither knows a bill's pay day nor asks about that bill.
