# The page says only what is so

**The problem.** A new user's trial in Chromium found fourteen ways in which the pages of `f74d5809` said something untrue or lost something. Dropping a file did not work at all from disk.
The old tests had missed that, since they dropped files only on the page that `firm ui` serves, and chose them by a field on the other.

| Fault | Cause | Now |
|---|---|---|
| No drop from disk | Chromium reads no `webkitGetAsEntry` entry on a `file:` page | `getAsFile`, and handles for a folder. Entries remain for Firefox, which has no handles. |
| "Genuine" stayed | One verdict, set by one event | Verdicts are made anew from the charter and the files whenever either changes, each under its file's name |
| A pay day became 1970 | `day_of` clamps | Page and command share one check. The page also refuses a half-typed date, which a browser reports as an empty one. |
| 1,250 became 1.25 | The dialog kept its last choice | It shows the file's own |
| A second `export.csv` replaced the first | Files were known by name | Both count, and the page offers to remove the earlier |
| "Kept." when it was not | The outcome was not looked at | It is |
| "Did not match" for a partner who does not tell | Two reasons were counted together | They are counted apart |
| A list was compared with the last book | | With the unsent files if there are any, and the page says which |
| The manager's page hid a failed night | It knew only published runs | It is headed by what three servers say of later ones, and is written even if too few answer |

**Two files of one name.** A browser gives no folder, so a newer export cannot be told from another ledger. Replacing loses a side of the book without a word. Keeping both may keep a paid bill, but the list shows both and a banner says so.
Within one drop, Chromium renames the second file itself, which made the first version of the test fail.

**The test** is `tools/browser-test/misleading.js`. It takes 102 s on two cores with a development build, of which 60 s wait for three dead servers.
It does not play an expired book, which takes the same path as a suspension, or a sum of erased statements, whose CSV `tests/statement.rs` checks.
No file is known that makes an importer panic, so the test hands the spare copy a bad address. That is a real trap of WebAssembly, but no real panic.
