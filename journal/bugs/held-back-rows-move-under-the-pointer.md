# Held-back rows moved under the pointer

**Found by** a model, in the check of the pages' fixes.

**How it showed.** When a withdrawal was saved, the rows of the lower list moved, in our test by 91 pixels. A click could undo another bill.

**Cause.** Each list scrolled back only for its own changes, and a row that changed was replaced.

**Fix.** One function keeps the row in place through a change of either list, the review or a banner. Where nothing is left to scroll, it leaves a gap. A row keeps its element.

**Test.** In `tools/browser-test`, `lasting.test.js`: "a row that is held back stays under the pointer while a change is saved".

**Cost.** Such a gap stays until the page next changes with the pointer elsewhere.
