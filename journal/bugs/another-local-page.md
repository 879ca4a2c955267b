# Another local page could guess the password, or put back single files

**How it showed.** In Chromium, which shares one database among all pages that are opened from disk, another page copied the records and guessed "Password2027!" at 0.15 s a try. It also put back an old list alone, and the next withdrawal sent a paid bill again.

**Cause.** People chose the password, and each record was authenticated alone.

**Fix.** The page draws a password of 100 bits. An encrypted index, written in the same transaction as the files, holds each file's nonce, and the page opens nothing unless all fit.
Putting back the whole store cannot be prevented in shared storage. If a book was saved since, [the page says so](stale-folder-undid-a-saved-book.md).

**Test.** The steps "a firm makes its key" and "one file that another page has put back is noticed" of `tools/browser-test/from-disk.js`. They need a browser, so CI does not run them.
