# The page discarded a withdrawal that was made during a sending

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** With three servers down, the second of two withdrawals got "A book is being sent already", which cleared itself. The page later said "Saved", and the bill was set off.

**Cause.** The page refused before it queued. And every refresh in the background hid the last error.

**Fix.** A change always goes into the queue, and one task sends until no new one has come: see [the decision](../firms-programs/the-page-shows-the-folder.md). Only a user's next action clears an error.

**Test.** In `tools/browser-test`, `outages.test.js`: "a withdrawal during a sending is kept".

**Cost.** One more book, if the change comes after the first was sealed.
