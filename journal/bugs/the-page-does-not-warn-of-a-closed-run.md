# The page did not say that a closed run may set off a withdrawn bill

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A bill was withdrawn just after a close. The page said "Saved for run 5", and run 4 set it off.

**Cause.** The page knew only of the open run.

**Fix.** The outcome and each row name the runs that have, or may have, set the invoice off. They come from `Firm::unbooked_setoffs`, as for the commands.

**Test.** In `tools/browser-test`, `book.test.js`: "a withdrawal after a scheduled cutoff says that the closed run may set the bill off".

**Cost.** One more pass over the sheet when the lists are read.
