# A browser test now and then waited for ever for a button

**Found by** CI, in one run of two.

**How it showed.** `daily-work.js` timed out in pressing "Send an empty book". The page was right, and had that button.

**Cause.** The hidden button has that text before the file is read. Puppeteer scrolls to a button once, which does nothing while it is hidden, and then waits for it to be in the window. It appeared below.

**Fix.** The test waits until the button is shown. No limit or assertion changed.
Any other press could meet the same, or miss a button that moved. So every press now finds its button, scrolls, checks that nothing covers it and clicks in one go, and tries until that succeeds.
A test's page has also stopped growing before it begins, and a renewed charter no longer makes other tabs fetch the review again.

**Test.** With the file chosen 700 ms late, the old form timed out in the same way, and the new one passed.
