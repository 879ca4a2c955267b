# The page took bad notices and lists for files of invoices

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A notice with another title, a quoted one, one in UTF-16, and a list with a byte order mark got no verdict, and replaced the files. A verdict could also be outside the window.

**Cause.** Only a file that was nearly right was recognised.

**Fix.** A notice is known by the line above its proof, and a list by being JSON with a sender. A byte order mark is obeyed. The verdict is scrolled into view.

**Test.** In `tools/browser-test`, `files.test.js`: "a notice or a list in any form gets a verdict in the window, and is not taken for invoices".

**Cost.** None.
