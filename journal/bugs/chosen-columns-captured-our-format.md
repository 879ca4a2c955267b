# Columns that were chosen for another file captured the Python module's

**How it showed.** Found by a review of the clients. A firm had chosen the columns `Name`, `Number` and `Amount` for one export. Invoices that it then sent through the Python module lost their dates without a word, so none dropped out before it was due.

**Cause.** Chosen columns apply to any file that has them, and come before the built-in layouts. The module's file has those three among its seven.

**Fix.** A file with just the module's header is always read as Gridlock's CSV.

**Test.** `columns_that_were_chosen_for_another_file_do_not_capture_our_own_format`.
