# The page sent a file that had been deleted

**How it showed.** Found by a review of the firm's programs, in Chromium. A firm sent its folder of e-invoices from `firm ui`. It paid a bill, deleted that file, dropped the folder again and sent. The paid bill was in the new book, and was set off. So was one in yesterday's export, if today's had another name.

**Cause.** A file on the page gave way only to another of the same name. Under `firm ui` the files outlive the tab.

**Fix.** Once Send has been pressed, the next file that is added takes the place of all. A folder that is dropped takes the place of all that came from a folder of its name, sent or not.
The files that were sent stay on the page until then, since a refused sending is answered there. Single files that were never sent stay in the list until they are removed.

**Tests.** `suppliers::the_page_keeps_no_file_…` in `bin/gridlock/tests/cooperative`, and a step in `tools/browser-test/test.js`.
