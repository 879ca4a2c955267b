# A final check before every payment file

10 January 2027. A model that had not written the rules for paying wrote it, from the requirement, the stored facts and the file.

## The problem

A wrong offer meets a partner who must agree, and a run is checked before it is published. A wrong transfer met nothing. Release 63808975 paid direct debits and paid bills, and dropped due bills without a word. Each rule had its tests, and each bug lay between two rules.

## What it demands

`bin/gridlock-firm/src/final_check` runs at the one place that makes a payment file, also when nothing is to pay. It can only refuse.

| It demands | From |
|---|---|
| The file has just the transfers that the firm is told of: amount, currency, payee, and in our own files bill and account. A proposal's remittances have each bill's share. | The file, read back as a bank would |
| Set off + paid + credited + this transfer ≤ billed, for each debt | The request's amount, the list, the e-invoice and the last setoff's remainder, each by itself. The signed setoffs. [The record](the-record.md). |
| Each due bill is in this file, in an earlier run that covers it, settled, or named. None is in the file twice, or both paid and named. | The rows and the non-members' bills as they were when the request was read. With a proposal or a table, its own rows. |

It makes one pass over the file, the rows and the record, with hash tables and lookups in the sheet's trees.

## Options

| Question | Option | Why, or why not |
|---|---|---|
| What is billed? | Ask the verdict | It would check the rule by itself. |
| | Read the firm's files again | `pay --due-by` is given none, and a second computer never had them. |
| | **The amounts that the files gave, as the sheet stores them** | No doubt, hold or figure enters. A reader's mistake is common to both. |
| What is paid? | The row's mark | The run overwrites it, and a forgotten mark is the very bug. |
| | All of the record | It would refuse an honest run: after `confirm`, a bill whose transfer has bounced is paid again. |
| | **The record since a person last reopened the bill** | That took one more kind of entry, which no rule reads. |
| Which bills are due? | Those in the book at the end | A run may wait all night while `watch` sends more, and would then be refused. |
| | **Those when the request was read** | Later ones are the next run's. |
| On a fault? | Leave that bill out | The file would rest on rules that have just been shown wrong. |
| | **No file** | The run is made by then, so the message says to cancel it. |

## What it does not see

- A debt under two numbers, a direct debit, or a payment that names no bill. Those are guesses, and it has only sums. [The search of firms' lives](../checks/lives-of-firms.md) judges them by true ledgers.
- A person's false `confirm`, and payments from before a gap in this computer's record.
- Where one transfer lists credits for several bills, it checks their sum, and not whose credit is whose.

## Tests

Its unit tests start from an honest run in each kind of file, and give it false inputs: a changed file, one cent too many by each of nine causes, a bill in two places or in none, and a fault in the last of 20,000 transfers. Every scene that pays passes through it.

## What it first missed

It passed all 13 failures of 2,000 lives. It shared no code with the rules, but it read their conclusions, and only asked that nothing is too much.

| Missed | Since | It now |
|---|---|---|
| [A payment on account, paid again](../bugs/a-later-payment-hid-one-on-account.md) | Only a doubt had kept the entry | Counts a sum that no rule reads |
| [The rest of a half](../bugs/the-rest-of-a-half-is-not-named.md) | It believed "paid", and weighed a transfer against a list that was net of it | Lets nothing settle what a list has open, but a run that left no rest |
| [A setoff taken off twice](../bugs/a-setoff-booked-after-a-confirmation.md) | It had no lower bound | Refuses a transfer that another reading of a silent list makes short |

Its unit tests plant each of those states. It still believes the rules that an e-invoice is wholly paid, and so passed seed 200932.
