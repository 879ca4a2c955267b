# A whole export dropped an invoice that another computer had added

**How it showed.** A laptop added an invoice. The office then sent an export that had moved on but lacked it, and that replaced the newer book after only a warning. A new folder likewise brought back a paid invoice.

**Cause.** An export was refused only if it was plainly out of date. One that lacks an invoice may also be right, if that has been paid, so the client guessed that it was.

**Fix.** The export is compared with the newer book and with the last one that this folder had. If it differs from the newer book in an invoice that was changed elsewhere, nothing is listed or sent (`may_undo`).
If books between the two were never here, that goes for any invoice that it adds, too. A person can confirm, but only once the question has been put about that very book, so a script that always confirms is stopped once.
An empty list is not asked about, nor is one that replaces a book under an earlier key, which may be a thief's.

At first that answer also confirmed every amount, and released what a credit note held back, although the person had only been asked whether the files were up to date. Now it answers for that alone.

**Tests.** `folders::a_whole_export_that_may_undo_a_newer_book_waits_for_a_person`, `twice::saying_that_files_are_up_to_date_…` and `twice::a_person_gets_past_…` in `bin/gridlock/tests/cooperative`.
