# In Firefox, a frozen server blocked all at its address

**Found by** a model, in the check of the pages at `7eb82344`.

**How it showed.** With two of seven servers on one address stopped, the page said "The servers cannot be reached" for as long as we waited, which was a minute.

**Cause.** Firefox opens one WebSocket at a time to an IP address, as RFC 6455 asks. The frozen server's was never given up for the others.

**Fix.** A socket that has been the oldest of several for 2 s is closed, and its server is called again behind them. At most two servers are treated so: another model saw that a slow line would otherwise lose each in turn. Five servers then answered after 5.5 s, and a book was saved in 3.1 s, against 2.6 and 2.6 s in Chromium. Each was timed once.

**Test.** In `tools/browser-test`, `storage.test.js`: "two frozen servers keep the page from no other at their address". It fails without the fix only in Firefox, which CI does not run.

**Cost.** By calculation, a browser whose sockets take over 4 s to open may miss two servers, and then needs all the others. In Firefox that is 2 s, if they share an address.
