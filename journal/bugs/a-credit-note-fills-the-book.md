# One credit note filled the book

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A note that named 1,000 numbers took a book of two invoices over its quota.

**Cause.** Each number got a mark on both sides.

**Fix.** Only eight unknown numbers of a note get one. All known ones are still left out.

**Tests.** `a_credit_note_that_names_a_thousand_numbers_fills_no_book`.

**Cost.** A further one that first comes after the note has gone is bounded only by its account.
