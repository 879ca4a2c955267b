# The pages show one view

10 January 2027.

**Problem.** A model used the pages of 3c86571f in Chromium against seven real servers. Statements were right to the cent, but 19 things beside them misled, and so did a total of the commands.

| Shown | True | Cause |
|---|---|---|
| A withdrawn bill: 2,000.00 | 469.30 | Rows that are held back showed the amount as given. |
| "You owe 7,231.22" | 714.69 | The total summed the files, and an e-invoice shows no setoff. |
| A letter: "we owe you 650.00", 9,000.00 and 500.00 | 150.00, 2,000.00 and 800.00 | The ranking summed the files too: with a withdrawn bill, with an old export, and with a credit cut off at zero. |
| "253 invoices to send" | 240 | One count came before the rules, and one after. |
| A green "Saved" for a withdrawal that came too late | The run had set the bill off | The warning went by a list in memory, which a restart emptied. |

Six places each worked out an amount from the files, the saved book, the queue or the statements, and each left out another of them.

**Decision.** The rule gives one `View`, with a line for every invoice, also one that is out or set off in full. The page's lists, all totals, the review, the ranking and the comparison format that, or the view that unsent files would give (`Foreseen`).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What "You owe" counts | What is left, less credits, with what waits | Only what is on offer, as before: a firm would seem to owe nothing while its account waits. |
| Files whose booking is not said yet | They are taken as booked, the page says so, and the answer changes the figures | Taking them as unbooked subtracts a setoff twice from the usual, booked export. Showing nothing leaves the review empty on most days. |
| A ranking without a folder | The same rule on an empty sheet | Keeping the sum of the files for that case keeps two of its three errors. |
| A row while its change is unsaved | The saved book's line, marked | The view has the queue applied, so alone it would call a withdrawal done. That is why a book has a view too. |
| The warning of a late withdrawal | Every unbooked setoff on a bill that is withdrawn or has a pay day, at each start | Storing the list is one more file that a second computer lacks. Warning only of later runs misses a firm that has not read its statement. |
| `pay` on the page | It is queued like any change, and the figure is read from the saved book | Calling the library's `pay` in one request loses the wait with a reload, and runs beside the page's own sending. |

**What servers see of `pay`.** What they see of the command: one book, and if a run had closed by then, questions at fixed pauses and one more book. Our first version let the tab's poll send that second book. Its time then followed the page's drawing, which takes longer after setoffs, so it now waits in the command's own loop.
`confirm` fetches and then saves a book, as the command does. But the page offers it only when something waits or is out, and sends nothing if the list has changed. The time between the two follows the size of the book, as in the page's other changes.

## Real clicks

The tests had been changed to click from a script, since real clicks were lost now and then, and to wait 120 s. With the real pointer back, and a check that each click hits, the cause showed at once: the page drew a button anew between the press and the release.
Now no answer of the program's is delivered while a control is held down. Keeping each unchanged element would have needed a comparison in every place that draws, and handlers differ where the text does not.

A second click on "Withdraw" took the next bill, which had slid under the pointer. A row that leaves from there now leaves a gap until the pointer has left the list. We did not choose to ignore clicks for a second after a change: that drops meant ones in silence, and a slow save defeats any fixed time.

**A wrong guess.** We expected to need a general anchor for whatever is under the pointer. No test has needed more than the one for rows.

**Not measured.** The page's speed with 100,000 invoices. It now sorts its lists, and copies the files once for each question that it passes over.
