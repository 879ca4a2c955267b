# Asking once

## The problem

In eight cases two histories give the same files, and the program took the one in which the invoice is open. So a debt could be settled twice. Models found them in their reviews of earlier fixes, and they were [argued to have no fix](../bugs/paid-bills-that-came-back.md).
But the firm knows which history is true.

## The rule

A *doubt* is a reason in the invoice's row. It holds back that invoice alone, and `status` shows it. It is in the book, so it outlasts its file and reaches other computers and a new key. It takes no room in the shape.
`withdraw --undo` answers it at once, and `--as-stated` does for the rows of an export. The row keeps the answer, so the same files do not ask again. An undo for many invoices answers only doubts if there are any, and lifts no withdrawal.

| Code | Raised when | Not raised when |
|---|---|---|
| [`billed_anew`](../bugs/debt-billed-anew.md) | A new number has the partner, side and amount of one that still stands | A month lies between the two, or that amount is known to recur |
| [`old_export`](../bugs/a-copy-renewed-an-export.md) | Only a copy would renew it, or a further export has come beside its own | The two exports are new, and of one hour |
| [`paid_under_another_id`](../bugs/a-row-under-another-id-is-another-firms.md) | A paid row has its number under another id | That row was once open itself |
| [`may_be_corrected`](../bugs/a-correction-with-a-mistyped-number.md) | A correction names another e-invoice with that firm | It is dated after the correction |
| [`below_remainder`](../offers/what-is-booked.md#a-false-answer) | A person says that its setoff is booked, and it stands below the remainder | Another invoice stands at just its remainder, or a row of the ledger says it |
| [`unanswered_payment`](../bugs/a-doubt-ended-with-its-file.md) | A bank statement that held it back has gone unanswered | |

The remainders of a run that [only the amounts](../offers/what-is-booked.md#remainders-wait-for-the-firms-word) show as booked wait too. Their answer is `--booked-through`, so the sheet keeps one run for all of them.

## The options

| Option | Verdict |
|---|---|
| Refuse the sending | The last book would stand, with its paid bills. |
| Keep questions in the folder | A second computer would offer the invoice. |
| Write them after the backup's end, where `aeb6ae80` does not look | That release would drop them, and offer the invoice. |
| **Keep them in the row, in version 3 of the backup** | `aeb6ae80` on another computer then stops with `upgrade_needed`. |
| A new command for answers | The undo already ended the doubt after a lost book, and the page has its button. |

A first rule for recurring amounts wanted three different dates of issue. An export without dates then had every further bill held back.

## The cost

`bin/gridlock-firm/tests/month.rs` plays 25 honest firms for 20 nights. Nobody answers a question about an invoice.

| They send | Cleared before | Now |
|---|---|---|
| Unattended, with a row `Gridlock run N`, as the connectors do | 100% | 100% |
| With one `--booked-through` for each run | 100% | 99.53% |
| Unattended, and never say what is booked | 99.75% | 84.43% |

The aim was to lose under 2%. The last row misses it, and the test's bound for it fell from 98% to 83%. That month has no recurring amounts, corrections or unchanged ledgers. Their costs are counted in `scenes/doubts.rs`:
one question for a daily or weekly series, none for a monthly one, and one a month for a ledger that never changes.

## What still has no fix

- **A false answer.** If a firm says that it has booked, and its invoice stands at just the remainder since as much was paid, it has been asked already. To believe only a row would hold back every remainder of a firm that sends by hand, at the cost of the last row above. And a person types that row too.
- **Two numbers for one debt that first come together,** or a reissue of an amount that recurs or that is a month later. See [the attempt](../bugs/debt-billed-anew.md#two-that-come-together).
- **A payment of which no file tells.** No sending happens in which to ask. [A shorter standing gained nothing](../offers/paying-twice.md) in a model of firms that look weekly.
- **A copy of the newest export, if that was never sent.** Nothing in it or in the book is older than its time. [An earlier one is caught](../bugs/an-unsent-copy-passed-for-new.md).
