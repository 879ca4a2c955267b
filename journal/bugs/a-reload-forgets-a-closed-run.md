# A page that was opened during an outage knew of no run

**Found by** a model, in the check of the pages at `7eb82344`.

**How it showed.** With four servers up, no row said that the closed run may set it off, or what earlier runs had.

**Cause.** Both needed an account on which five servers agree.

**Fix.** Setoffs come from the folder's statements. If three servers tell of a closed run that no account shows, the page and each row say that it may set them off. If fewer answer, they say so of the first run that has no statement here.
Storing the last account would miss a run that closed while the page was shut.

**Test.** In `tools/browser-test`, `outages.test.js`: "a run that waits for servers is not forgotten with the page, and its warning ends with it".

**Cost.** Until five servers answer, rows that are not in that run have the warning too.
