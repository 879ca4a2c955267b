# An amended expiry skipped standing books

**How it showed.** The operators amended `book_expiry_runs` from 30 to 1. A book that had been in one run was in the next two as well, although limits hold from the run that closes next.

**The cause.** The amendment reached only books that were new in the open run, and clients worked out a book's last run from the terms of its first.

**The fix.** Servers and clients use one function, `Charter::expiry`, which follows every amendment that came while the book stood. A book that has expired is not revived, since its firm may have paid its invoices.

**The test.** `an_amended_expiry_holds_for_standing_books_and_revives_none`, in `crates/rules/src/state/tests/room.rs`.
