# A thief's book can hide another computer's stricter choices from an old folder

**Fixed by [a book without a list](../offers/a-book-without-a-list.md).** Old and new folders take the same path after a new key, and it reads all books at hand. The test is `a_thief_cannot_hide_from_a_stale_folder_stricter_choices_and_marks_that_have_been_in_a_run`.

## Under the earlier design

Found by reading [the fix for stricter choices](a-takeover-dropped-three-things.md). A test shows it against a model of the servers, and nobody has tried real ones.

**How it shows.** A second computer chooses to drop bills a week before they are due. A thief of the key then sends a book without that choice. The first computer, which has seen neither book, is given the new key and sends its files.
It keeps its own looser choice, so a bill can be set off just before it is paid. The firm is asked about its old invoices, and that question tells it to check its choices of days. Nothing tells it what they were.

**Cause.** `Firm::supersede` takes stricter choices only from the newest book. `recover` takes them from every book under an earlier key that servers still keep.

**No fix was tried.** `supersede` could read the same books. No folder can bring back a choice that was only in a book which is not kept. Until then, check `choose` after a key is replaced.

**The test** is `a_thief_cannot_hide_from_a_stale_folder_stricter_choices_that_have_been_in_a_run`, which is expected to fail. In it a new folder finds the choices, and the old one does not.
