# In Firefox, a moved page had no firm

**Found by** a model, in the check of the pages of `aeb6ae80`.

**How it showed.** After `gridlock.html` was moved, it asked to set up a firm, without a word of why.

**Cause.** Firefox keeps a database for each path of a file, and no page can reach another's. Nothing is lost.

**Fix.** The first screen says to put the file back. The page cannot do more, and the recovery code brings all that was saved.

**Test.** In `tools/browser-test`, `storage.test.js` checks that this advice is in the window.

**Cost.** None.
