# A failed withdrawal looked like a saved one on the page

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** After 60 seconds without servers the row went, and the total fell. Both warnings were above the window, and the page never tried again.

**Cause.** The open list had the queue applied, and the list of those held back had not. So the bill was in neither.

**Fix.** A row keeps its place until its change is saved, and says that it is not. A bar at the foot of the window has every outcome. An open page sends the queue once five servers answer.

**Test.** In `tools/browser-test`, `outages.test.js`: "a failed withdrawal says so in its row, and is sent when the servers are back".

**Cost.** The lists are read at the start of a sending as well as at its end. Retries come after 3 seconds, doubling to 2 minutes.
