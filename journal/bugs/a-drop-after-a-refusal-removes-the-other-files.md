# After a refused sending, the next drop removed the other files

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A firm replaced an old file of bills. Its receivables left the list without a word.

**Cause.** Files counted as sent once that was tried.

**Fix.** The page asks the folder whether they are saved or in the queue. A drop that begins a new list says so, and "Withdraw all" no longer removes files.

**Test.** In `tools/browser-test`, `files.test.js`: "after a refused sending the next file removes no other".

**Cost.** None.
