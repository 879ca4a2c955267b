# Paying through one step

2027-01-10

**Problem.** A firm that paid a bill early had to withdraw it, read a warning that a closed run "may" set it off, wait, fetch, and subtract by hand. Each step could be left out. Several reproductions of a bill paid twice have files that a true history has too, so no rule for reading files can end them. Only a step before the payment can. [The guide](../../docs/paying.md) has what was built.

## What it does

1. It queues `Change::Pay`, and saves a book without the bills. Servers admit a book only for the run that it was made for. So after five receipts, the runs that can still set the bills off are just those before that one.
2. If any of those is neither published nor abandoned, it asks for the account until all are, and saves the same change again.
3. It reads the figures from the saved book's sheet.

The rule writes a figure into the sheet when no closed run has a stake in the bill. So a figure exists only in a book with five receipts. The exception is a bill whose mark a full backup has turned into a bar: its figure is worked out again from the amount that the firm gives.

## The same answer on any computer

| Option | Verdict |
|---|---|
| Work it out each time from the row and the statements, as the model did | The model had one computer and kept all statements. A later list changes the row, or drops it, and servers erase statements after 35 runs. A list at 600 that does not say what is booked turns 600 into 200. |
| Keep the figure in the folder | Another computer lacks it. |
| Freeze the amount and its run in the row, and take later setoffs off at each sending | One book fewer. But whether a setoff lies on another number would be judged anew against later lists, so a figure could turn into a refusal. |
| **Store the figure, with the amount and the run that the firm gave** | Chosen. It costs a second book if a run had closed, and a few bytes for each paid row. |

The question is stored so that a mistyped amount or run can be corrected. At first a repeat gave that figure whatever later files said. Now [they end it](what-later-files-take-back.md).

## No figure rather than a bound

The model gave `min(amount less unbooked setoffs, last remainder)`. That is never too high for an honest firm, but it is not right to the cent. Take a bill of 1,000 with a setoff of 400:

| The firm says | The model | Truly | Now |
|---|---|---|---|
| 1,000, booked | 600 | 600, since the word is false by just the setoff | 600 |
| 900, booked | 600 | 500 if 100 was paid and the word is false, or 900 if it was raised | `above_remainder` |
| No amount, and "booked". Its last list had 500, and no such word | 500 | 500, or 100 if that list is from before the booking | `needs_amount` |

The model's firms always gave an amount. The command may have only a number, so the last row is new. The first draft took `--booked-through` as a word on the last list. But an honest firm sends a list, books, and then pays.

The model also noted whether a row "was clear" when it was taken out. That is now judged at each try, so that booking the run and sending a new list ends a refusal.

## What servers see

A firm's calls were public before: when, how often and from where. `pay` adds a pattern to them, so servers can tell that a firm is about to pay something while a run is being cleared. They learn nothing of which bills, how many, or whether any was in a run or had a setoff:

| What they see | What it depends on |
|---|---|
| A first book, always, also for a repeat, an unknown number or a bill that gets no figure | Nothing |
| Whether it then waits | Only on the account that they have just signed: whether a run before the open one is neither published nor abandoned. It waits even if the bill was withdrawn long ago, or the book was empty. |
| Its questions meanwhile | The same question for the account, after 1, 2, 4, 8, 16 and then 30 seconds, until they themselves publish. No statement is read before that. |
| A second book | Sent if and only if it waited, whatever was set off, and whether or not the figures were known at the first |
| The books' shapes | A row that is out keeps its slot, and a mark has none. So they are those of the files, as before. |
| The backups' lengths | A function of the shape. Figures and marks take what room is left, and [give way](marks-outside-the-shape.md) where there is none. |
| The pauses | Paced as in any sending. The work grows with the number of bills, which may show as a doubled pause for a table that is far larger than the book, as a large export does. |
| The hang-up | After the same lingering, whether or not there are figures |

Returning at once when the bill is in no closed run was the obvious shortcut. It would tell servers, for each payment, whether that bill was on offer.

A table with an error is refused before any call. `servers_see_the_same_books_whether_or_not_the_bill_is_in_the_closed_run` compares the number, shape and length of the books for a bill with a setoff, one without, a withdrawn one and an unknown one.

## Telling that a confirmation is due

`watch` told of a matter whenever its words changed, and of all held-back invoices with each book. For a wait, that is a mail for each invoice that goes, and another with each export. Telling once until nothing waits fails too: one invoice that nobody answers would hide all later ones. So it notes which invoices it has told of, and tells when another begins to wait.
