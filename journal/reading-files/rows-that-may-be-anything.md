# A row that is not understood stops what it might lower

2027-01-10. Inputs and reviews here are a model's.

## The problem

[A check of the firm's rule](../checks/check-of-the-rule.md) left rows of which the reader guessed that they lower nothing, or that they are debts. Each could have too much offered.

## What changed

| Row | Before | Now |
|---|---|---|
| Cannot be read: wrong width, open quote, no amount, damaged id, unknown side | Stopped its side only if its amount had a credit's sign | Stops its side, or both if its cells may have moved and the file names none |
| A total that does not add up, or a later sheet that cannot be read | Stopped nothing | The same, since a row is missing |
| Waits for an answer about an unchosen column, or has an unknown type and an unknown firm or damaged number | Stopped nothing | Stops its account, or its side |
| A credit in another currency | Passed over | Stops its account. If its firm is not known, that is asked, as for any credit |
| No debt by an unknown status, such as `Unapplied` | Left out | Lowers its account by a guess, unless its type is a bill's |
| Numbered `Total 70001`, `Opening balance`, `Credit note 7` | A debt | Left out, and the last lowers its account. Neither shows a refund |
| "Payable 30 days before arrival" | Due in 30 days | Not understood, so the firm is asked |

The table's reader now says on which sides it dropped a row, at the place where it drops it. The review had guessed that from the text of three kinds of finding.

## Options

| Option | Why not |
|---|---|
| An unreadable row stops only the account in its firm's cell | Text where the amount belongs often means that cells have moved, and any text passes for an id. |
| Ask about each number that has a word | It needs no list. But `Miete 01/2027` would be a new question, and a supplier could stop all sending by the choice of a number. So numbers are read by the lists that types and sums already have. |
| An unknown status lowers nothing where another row has a sign | One ledger may sign its credit notes and not its payments. The same was decided for [types](whole-headers-and-one-question.md#what-else-was-mended). |
| A list of the statuses of credits | A missing word would offer too much. A word that is missing from the list of bills' statuses only costs setoffs. |
| A third answer, "credit" | It would end that cost, but changes the stored answers and the page. It is the best next step. |
| Understand every word after a term's unit | `30 days at the latest` and `14 Tagen auf DE89…` would be questions. The words for "before" are few, so they are listed. |

## Wrong guesses

- We expected an unknown status to cost ordinary exports nothing. In two of those in `ledgers.rs`, a paid bill (`Rozliczono`, `Suoritettu`) became a credit of 300, and so did one with Odoo's `In Payment`. A bill's type now rules that out. For lists without types we added these words and a few like them, so those tests say nothing of other languages.
- Five scenes used the amount `abc` as a harmless fault, and one took the unknown status `E` to lower nothing. They now expect the stop. Where their subject is a refused file that leaves the offer alone, they also, or in the long histories only, use an amount that is too large.

## What remains

Each has a test in `credit_rows.rs` or `column_contents.rs` that is expected to fail.

- A credit without a sign, a type or a status is a debt if only a series such as `CN-7`, or an unlisted word in its number, marks it. `GS-7` may as well be a supplier's initials.
- A note such as `Cheque 100234` or "überwiesen" is passed over. We found no rule but a further list: an order's number has the same form, and asking about every note would stop ordinary exports each week.
- In a list without types, a paid bill with an unlisted status counts as a credit, and holds back a bill.
