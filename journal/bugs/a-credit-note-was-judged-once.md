# A credit note was judged harmless once, by a folder that was behind

**How it showed.** Found by a review of the clients, on real servers at `640f95c`. An e-invoice of 1,000.00 was sent from one folder, set off, credited and issued anew. An older folder tried to send the credit note while no server could be reached. After `recover` it sent the new invoice unasked, and 2,000.00 were set off.

**Cause.** A credit note that concerned no setoff in the folder's own books was settled for good, whether or not the folder knew all books. Which side it concerns was decided once in the same way.

**Fix.** It is now only set aside, with the sequence number of the last book known. It is settled once this folder has saved the very next book, which proves that there was no other. After any other book it is judged again. Nothing is harmless while a statement is missing before one that is here.

**Test.** `a_credit_note_that_seemed_harmless_is_judged_again_after_a_book_from_elsewhere`.
