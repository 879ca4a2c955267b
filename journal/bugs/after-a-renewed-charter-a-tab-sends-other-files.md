# After a renewed charter, a tab sent another tab's files

**Found.** A model found it, as a tester of the pages of aeb6ae80, with a script that drove a browser against seven servers.

**How it showed.** "Send 2 invoices" saved three. The renewal had also discarded the files on the page.

**Cause.** It began a new list, whose revisions started at 0 again.

**Fix.** The files, their revision and a sending that is under way outlast a renewal.

**Test.** In `tools/browser-test`, `files.test.js`: "a renewed charter keeps the files, and no tab then sends another's".

**Cost.** None.
