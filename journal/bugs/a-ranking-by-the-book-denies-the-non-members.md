# A ranking by the book said that nothing is open with non-members

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** Four partners were marked as not a member, and the ranking said that there were none.

**Cause.** A book has no invoice with them.

**Fix.** The ranking says that it lacks them, and asks for the files. So does `invite`.

**Test.** In `tools/browser-test`, `files.test.js`: "a ranking by the book says that it lacks those who are no members".

**Cost.** None.
