# A comparison on the page went stale

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** After a night it still showed a settled bill as open. Against unsent files it lacked the warning that a run was published since.

**Cause.** Only a change of files or a sending made it anew.

**Fix.** It follows every change of the book, and both kinds have the warning. It uses what the page has fetched, so that servers do not see that a list is open.

**Test.** In `tools/browser-test`, `files.test.js`: "a comparison follows a night".

**Cost.** None.
