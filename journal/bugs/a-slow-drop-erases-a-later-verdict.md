# A slow drop erased the verdict on a later one

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A forged `good.txt` was dropped while a genuine one was still being read. The page ended on "This notice is genuine".

**Cause.** Each drop wrote its verdicts when it ended.

**Fix.** Drops are taken in turn. Their verdicts are shown together, and for each name only the last. Discarding the earlier drop's would have hidden its errors.

**Test.** In `tools/browser-test`, `files.test.js`: "a slow drop does not erase the verdict on a later one".

**Cost.** A drop waits for the one before.
