# The page's review differed from what was sent

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A withdrawn bill counted as new, and in the totals. Two versions of a file were said to count both, with 600.00, and 300.00 was saved.

**Cause.** The review showed what the files hold, before the rules.

**Fix.** It leaves out superseded exports as the rules do, and previews the change for what is withdrawn, paid or credited. It names both.

**Test.** In `tools/browser-test`, `files.test.js`: "the review does not count a withdrawn bill" and "the review does not count an export that a newer one replaces".

**Cost.** Each review applies the rules once.
