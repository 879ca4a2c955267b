# After a restore, books of two histories were compared by their numbers

**Found by** a model, testing 63808975.

**How it showed.** A firm has two computers. The one that is behind sends first after a restore, and so uses the numbers of the other's lost books again. Then the other

- paid its own payment run again, once the new numbers had passed its own;
- gave the whole of a bill that the closed run set off, since it took its lost book for the one of that number in the run;
- or stopped with `servers_restored`, while the new numbers were lower.

A folder that was away across two restores also preferred its own book to a later one.

**Cause.** Three places compared sequence numbers alone.

**Fix.** `Place` orders books by the restorations before them, and then by number. A folder that sees a book from after a gap forgets the numbers from before it. If its own last book was lost, the next that it saves takes in that one's marks, payments and payment runs, and until then it counts as unsaved.

**Tests.** `a_lost_payment_run_stays_in_force_however_many_books_another_computer_has_sent`, and `a_lost_book_is_not_taken_for_the_one_of_its_number_that_is_in_a_run`.

**Cost.** One more file in the folder, `lost-books.json`. Books do not name their predecessors, so a withdrawal that the other computer has undone since the restore is made again, once.
