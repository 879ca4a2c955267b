# After a book was lost, one server that was down stranded every other that restarted

**Fixed.** Found by a model, in the check of the operators' tools.

**How it showed.** [Three lost disks](more-than-two-faults.md) had taken a book. From then on, with one server down, each that restarted stayed `catching up`. Two restarts stopped all saving.

**Cause.** A server stopped waiting for the book only once all six peers had answered without it, and forgot that at each start.

**Fix.** It stops waiting once all peers that it can reach have answered, if those are four or more. It still looks for the book, joins no run that needs it, and does not say `serving`, so a wrong verdict loses nothing. It calls a seed lost only after all have answered.

**Test.** `servers_go_on_without_a_book_that_three_disks_have_taken_with_them` now has such a restart.

**Cost.** None. A server still waits for such a book if a liar answers all other queries but not this one, or if the book is over 256 KiB and all who have its contents are down. Each is a further fault beside three lost disks.
