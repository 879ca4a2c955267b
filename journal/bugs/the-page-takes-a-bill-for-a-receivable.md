# The page took a bill for a receivable

**Found.** A model found it, as a tester of the pages of aeb6ae80, with a script that drove a browser against seven servers.

**How it showed.** Both firms had a number 2027/1. A file of bills without a side was put under "You are owed".

**Cause.** The side was recalled by partner and number alone.

**Fix.** The date must agree too, and the amount with the book's or with its remainder. Otherwise the page asks.

**Test.** In `tools/browser-test`, `files.test.js`: "a bill is not taken for a receivable that has its number".

**Cost.** It asks again if most amounts have changed.
