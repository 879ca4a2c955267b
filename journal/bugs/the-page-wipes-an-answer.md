# The page wiped an answer, and took the focus from a field

**Found by** a model, which read the browser tests for races.

**How it showed.** The answer to "Which setoffs have you already booked" was emptied when the statements had loaded. Keys that were typed for a contact's id were lost when the book changed.

**Cause.** Both forms were drawn anew.

**Fix.** The answer stays while the files and the runs are the same, and the field gets its focus back.

**Test.** In `tools/browser-test`, `lasting.test.js`: the end of "the answer that no new run is booked…", and `files.test.js`: "an id can be typed while the review is made anew".

**Cost.** None.
