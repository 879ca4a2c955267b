# The page shows the folder

**Problem.** In a real browser, models found some twenty ways in which the page of aeb6ae80 lost a change or called it saved. Most had one cause: a tab
remembered what it had begun, and showed that. A reload, a second press or a second tab made it wrong. CI ran no browser.

**Decision.** A press puts a change into the queue, and nothing else. Every tab polls one answer, `standing`, which needs no network. It has the
`Standing` that commands show, the folder's news, and the progress of the one task that sends. Rows are the saved book's, marked where the queue differs.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| A change during a sending | It is queued through a session of its own, like another command's | Disabling the links makes a firm wait 60 seconds to withdraw. Queuing through the sending's session races with its taking of its own entries, and could lose a note on files. |
| Every change through such a session | No, only during a sending | It would be one path, but the rules ask nothing of a late change, and let it only restrict if it is overtaken. |
| Where an outcome stands | In a bar with its own part of the window | Scrolling to it loses the place in a long list. A bar that lies over the page hides rows, and one at the top moves them under the pointer. |
| A row whose withdrawal is unsaved | It stays, and counts in the total | Moving it to those held back says what is not so yet. |
| Who retries | The open page | `ui` could retry without a tab, but the single file cannot, and both should behave alike. |

**What servers see.** A retry follows from an unsaved change and from five servers answering, and from nothing in the book. Its time can shift by the page's own drawing, as that of its polls does.

**Cost.** By `speed.js`, with 100,000 invoices from disk, a review takes 2.3 to 3.2 s and a sending 10.6 to 11.3 s. The figures of record were 1.5 to 1.8 s and 3.7 to 4.4 s.
Those had five cores and these three, and the two were not run by turns. The lists, the standing and the review are now made at both ends of a sending, and "Saved" waits for the lists.

**Tests.** `tools/test-browser` runs in CI, and builds the single file first. That build was broken when this work began, by a change that nobody had compiled for WebAssembly.
A night of seven development servers takes about a minute of one core, so most tests ask the servers for the book instead.
