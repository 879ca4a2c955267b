# After a new key the page showed an empty book, while the old one was set off

**Found.** A model found it, as a tester of the pages of aeb6ae80, with a script that drove a browser against seven servers.

**How it showed.** "You owe EUR 0.00", and the night set off 1,000.00.

**Cause.** The lists were those of the next book, a fresh start that had not been sent.

**Fix.** They have all that the saved book offers. A banner says that this may be a thief's, and offers to withdraw all.

**Test.** In `tools/browser-test`, `book.test.js`: "after a new key the page shows the book that still stands".

**Cost.** None.
