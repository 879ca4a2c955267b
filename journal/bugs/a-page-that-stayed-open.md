# A page that stayed open kept state of its own

**Found by** a model's test of the pages at `7eb82344`, in Chromium and Firefox. The tests are in `tools/browser-test/lasting.test.js`, unless said.

| How it showed | Cause | Fix |
|---|---|---|
| A choice could not be changed back. The page said "Kept", and a bill that should have dropped out was set off. | The choices were read only before saving, so the next entry looked untouched | They are read afterwards too |
| A choice from before the first book returned with a click, 16 changes later | One session lasted as long as the program, and sent its own changes again | Each sending has its own |
| After a new key, `ui` saved nothing, and advised a request for the stolen key | It kept the key that it began with | It opens the folder anew if that file changes, and the advice warns |
| "Withdraw all" after a new key marked nothing | A fresh book has no rows | It also names those that the page lists |
| "None from run 38 on" unbooked run 1, and showed false refunds | It was sent as 0 | It is sent as 37 |
| `ui` served the charter's page of another release, which could not withdraw, or hid a thief's book | Only the hash was checked | The page names its release, and `ui` otherwise serves its own |
| Reopened rows lacked their setoffs | They were read before the account came | They are read again |
| The review ignored an answer that was given by command | It was kept whatever the settings said | It follows them |
| A click hit another row when the one above was saved | The rows moved up | The row under the pointer is scrolled back |
| With 100,000 invoices, a withdrawal was lost with the tab | The busy program had not taken it yet | The page stores it first (`storage.test.js`). Before any other change is lost so, the browser asks. |
| An idle page sent all that `watch` held back, until no book was left for a withdrawal | It skipped that reserve | It [keeps the pace of `watch`](a-reopened-page-leaves-a-withdrawal-unsent.md) |
| A refused export was called saved after a retry | The retry forgot the refusal | It is kept until the sending ends (`a_refused_export_is_not_called_saved_once_a_later_change_is`) |
