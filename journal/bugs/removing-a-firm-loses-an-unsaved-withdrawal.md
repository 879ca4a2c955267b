# Removing a firm from the browser lost an unsaved withdrawal

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** The question spoke only of the recovery code.

**Cause.** It did not look at the queue.

**Fix.** It says that changes would be lost. It goes by the names of the stored files, so that it can tell without the password too.

**Test.** In `tools/browser-test`, `storage.test.js`: "an unsaved withdrawal outlasts the browser, and is not removed with the firm unasked".

**Cost.** None.
