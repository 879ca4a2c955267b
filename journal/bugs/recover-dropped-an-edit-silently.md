# `recover` dropped an unsaved withdrawal without a word

**Fixed.** Found by a review of the clients that read the code, and then shown on real servers.

**How it showed.** A withdrawal failed to save, and `status` said that there were unsaved changes. After `recover` the invoice was on the list again, and nothing said so any more.

**Cause.** `recover` makes the servers' book the list, as it should, and cleared the mark of unsaved changes with it.

**Fix.** The command says that it has dropped them, and that they must be repeated (`dropped_unsaved_changes`). The page is unchanged: it offers to recover only beside the message about a newer book, which says to repeat the change.

**The test** is `recover_says_that_it_has_dropped_a_change_that_was_not_saved`.

A review attacked the fix on real servers, with a refused withdrawal and one that was killed, and it held, but the Python module hid the warning and now gives it (`test_a_script_is_told_that_recover_has_dropped_a_change`).
A second review tried that warning on real servers: it came after a refused withdrawal, and not with the next `recover`.
