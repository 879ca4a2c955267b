# "Saved" stood under files that were never sent

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A firm dropped an export, withdrew another bill, and saw "Saved" below the Send button. The bill that the export lacked was set off.

**Cause.** Every sending had the same words, in the same place.

**Fix.** The outcome names its changes, and says that the files on the page have not been sent.

**Test.** In `tools/browser-test`, `book.test.js`: "a withdrawal does not make unsent files look saved".

**Cost.** None.
