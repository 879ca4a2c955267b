# A bill that was held back could not be withdrawn on the page

**Found.** A model found it, as a tester of the pages of aeb6ae80, with a script that drove a browser against seven servers.

**How it showed.** A bill that covered a credit had no Withdraw. The firm paid it, the cover moved, and 800.00 was set off. After a new key no withdrawal could be repeated.

**Cause.** The page took "held back" for final, and gave such rows only Undo.

**Fix.** Every row that is not withdrawn has Withdraw and a pay day, and "Withdraw all" counts them.

**Test.** In `tools/browser-test`, `book.test.js`: "a bill that is held back can be withdrawn" and "after a new key a withdrawal can be repeated before the rest is put back".

**Cost.** None.
