# What a book forgets

## The problem

A sheet must fit its book, so it cannot keep every number for ever. Twice it forgot without knowing that it had: a paid e-invoice 30 days after its file had gone, and the oldest withdrawals of a book over its quota. Both were then offered in full.
That breaks *ignorance offers nothing*. The sheet now keeps the date up to which it has forgotten, and what is no later waits for a person's undo.

| For paid e-invoices | Verdict |
|---|---|
| Bar each number, like a withdrawal | Exact, but 1,000 bills a year add 50 slots a year (calculated), until the quota forgets them after all. |
| Only a trace in the backup's padding | It knows a bill under any date, but makes room for newer ones. |
| Only the date | It lasts, but misses a copy with a new date. |
| **The trace and the date** | No slot. An open e-invoice is held back once if it is first sent over 30 days after its issue, and is as old as a forgotten one. |

A first version held back every old open e-invoice after a new key, since a fresh start keeps no rows. An existing scene found that. Those that a book at hand lists now leave a bare mark.

| For withdrawals over the quota | Verdict |
|---|---|
| Refuse the book | The firm could not withdraw the next bill, and its last book would stand with what has been paid since. |
| Withdraw whole accounts, the last resort so far | That mark lapsed after 30 days, which was a second silent loss. It is gone. |
| **Shrink withdrawals to traces, and if those must go too, doubt all that is not dated later** | It is the rule for a lost book (`missing_marks`). |

An invoice that returns under a later date once its trace has gone is [a debt billed anew](debt-billed-anew.md).

## Refunds that were none

In five nights of 25 firms that booked everything, `watch` told of 8 refunds. Each rested on a statement too small to [bear its booking out](../offers/what-is-booked.md), and a firm that had paid those invoices would give the same export.
Taking such runs for booked would risk setoffs, so offers are as before. But a refund is now shown only if it stands with them booked, or an amount contradicts that. Otherwise `watch` asks what is booked, and either answer shows a true refund. The same five nights now gave no refund, and 4 such questions.

## Tryton books a statement once

Neither 7.0 nor, by reading, 8.2 checks a reference, a statement's id or the balance before it. Invoices that are settled in full are not found again, but their lines then go to the partner's account.
A rule has one memory: if its `party` names nobody, it takes the party of a validated line whose text gave the same name. So each statement now ends with a line over nothing. A second rule books 0 of it to the cooperative, and 1 to whoever that memory gives.
The first time that is nobody. The second time the statement does not balance, and Tryton refuses it. The setoffs' own lines could not do this, since their invoices give a party the first time too.
It fails if rules are applied to both copies before either is validated.

## A book of 200,000 invoices

Pauses are rounded up to powers of two, so a little more work cost 1.6 s more. Each gain is from a profile of one sending.

| Change | Processor saved |
|---|---|
| Room after a large field, so that seven copies of 28 MB are not moved again | 0.5 s |
| Comparing and counting invoices without copying or sorting them | 0.3 s |
| Opening the last book while the files are read | none, but 0.3 s overlap |
| Comparing before the first request, which also hides how much has changed | none, but a pause of 0.7 s goes |
| One copy less to trim the backup | 0.15 s |
| Entering rows in the order of their keys | lost in the noise |

Measured by turns, with the seven servers on the same four cores, at a load of 90 to 125 on 32:

| | Before | Now |
|---|---|---|
| A first book | 4.7, 5.0, 4.5 s | 4.6, 6.0, 5.1 s |
| The second | 5.2, 8.5, 9.5 s | 4.3, 5.2, 5.9 s |
| Processor, either | 3.2 to 3.9 s | 2.5 to 3.0 s |
| A withdrawal after those two | | 2.4 to 3.1 s |

A fourth or fifth such book in a row still waits up to two minutes for the servers' limit on writing.

## The folder

With 1,000 invoices, the 2nd sending took 0.31 to 0.42 s and the 250th 0.32 to 0.39 s, by turns. The folder stayed at 89 kB from the 100th on.
With a night after each sending, on servers in one process, the last took 1.2 times the processor of the first. The folder gained 72 kB a run: 50 for the book and 19 for the statement.

| To bound that | Why not |
|---|---|
| Delete old runs | They are the only proof of their setoffs. |
| Delete those without a setoff | It saves a busy firm nothing, and which attestations a firm renews would show its setoffs. |
| Keep only notices | About 660 bytes a line, so no less if a tenth of the lines have a setoff. |
| Keep each book as a difference from the next | It still grows. One damaged file would lose many proofs, and every later release would have to compress bit for bit alike. |

So it still grows. A firm can archive a copy and delete old statements. Their books then go too, and their setoffs still count.
