# The accountant's page showed an old state, and lost a press

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A reload said "Need attention: 0" for up to five minutes after a failed withdrawal. "Look again" erased the file and line of a failure. "Send new files" did nothing during a look.

**Cause.** A load read the last rows, each task replaced them whole, and a busy client was skipped.

**Fix.** A load looks again, and so does coming back to the tab. A sending's failure stays until the client is saved. A sending takes the place of a look at once: begun at the look's end, it would show servers how long that took.

**Test.** In `tools/browser-test`, `clients.test.js`: "a reload looks again", "a look keeps the file and line of a failed sending" and "a sending is not dropped during a look".

**Cost.** One fetch for each client at each load.
