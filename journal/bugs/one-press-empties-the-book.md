# One press on the page emptied the book

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A bank statement alone, or an export with only a header or only dollars, was sent as an empty book.

**Cause.** Only the button's label told of it.

**Fix.** The page asks first, and says how many invoices will count as paid.

**Test.** In `tools/browser-test`, `files.test.js`: "files without an invoice empty the book only after a question".

**Cost.** None.
