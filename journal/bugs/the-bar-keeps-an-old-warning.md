# The bar said "may have set off" after the publication

**Found by** a model, in the check of the pages at `7eb82344`.

**How it showed.** A bill was withdrawn during a night. Its row later had the setoff, while the bar still said that there might be one.

**Cause.** The sentences were made once, when the book was saved.

**Fix.** They are part of the firm's standing, like the rows. So are refunds.

**Test.** In `tools/browser-test`, `outages.test.js`: "a run that waits for servers is not forgotten with the page, and its warning ends with it".

**Cost.** One more pass over the sheet whenever the standing changes, until the next sending.
