# The accountant's page advised an option of the command line

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** It said to send with `--booked-through 1`, and the client's invoices stayed held back.

**Cause.** It showed the command's sentences.

**Fix.** Both pages reword them by one function, which points to the question on the firm's page. That page now names its client.

**Test.** In `tools/browser-test`, `clients.test.js`: "advice on what is booked can be followed on the client's own page".

**Cost.** None.
