# Enter did not set a pay day

**Found.** A model found it, by using the page of aeb6ae80 in Chromium against seven servers.

**How it showed.** A firm typed a pay day, pressed Enter, and set another by its link. The page said "Saved", and the first bill was set off.

**Cause.** The field was in no form, and a day that was only typed looked like one that was set.

**Fix.** Enter sets it. An outcome names each day that is typed and not set. A row that has not changed is no longer drawn anew, which took the focus from a field.

**Test.** In `tools/browser-test`, `book.test.js`: "Enter sets a pay day, and one that is only typed is said not to be set".

**Cost.** None.
