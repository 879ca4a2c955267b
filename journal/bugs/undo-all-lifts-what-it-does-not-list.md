# "Undo all" lifted withdrawals that the page did not list

**Found.** A model found it, as a tester of the pages of aeb6ae80, with a script that drove a browser against seven servers.

**How it showed.** The page listed 41 and 42. Yes also lifted the withdrawal of 43, which was given before 43 was sent. 700.00 was set off.

**Cause.** It sent `Which::All`.

**Fix.** It names the listed invoices, and is refused if that list has changed since the tab showed it. "Put the rest back" after a new key still means all, since that ends only the doubt and lifts no withdrawal.

**Test.** In `tools/browser-test`, `book.test.js`: "undoing all lifts no withdrawal that is not listed".

**Cost.** None.
