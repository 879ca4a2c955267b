# A second check of the firm's side

A model that wrote none of it compared the tests that were ported with [the new design](../offers/a-book-without-a-list.md) against those of `f74d5809`, and mended what that and the known issues showed. No person has checked it.

## Are the ported tests as strict?

Most were. Two lost assertions had each hidden a fault. Both restored tests were seen to fail before their fixes.

| Tests | Verdict |
|---|---|
| The client's `thieves.rs` | **Weaker, and hid a wrong answer.** Three tests of bills that are dated ahead, or return a month after a theft, had no successor. Such bills were offered, although a lost book may have withdrawn them. The doubt now lasts until a person ends it, and only a bill that first appears with a date between the new key and today escapes it. |
| `watching.rs` | **Weaker, and hid a lost warning.** The kill had moved to before the queue is emptied. After that moment, `watch` never told what it had held back. It now notes that a book has set out until its warnings are stored, and tells them in the next round. A first fix sent the book again, and so reported a saving twice. Also restored: `status` advises no resending of an expired book, and `pay-day` and `recover` meet a sending. |
| The client's `folders.rs` | As strict, where the mechanism is left. The length of a backup full of marks is now a unit test of the layout. Four tests of doubts about books that servers no longer keep were compared by name only. |
| The ten nights' model | Weaker: one setoff on a number that had gone excused holding back a whole account. It now allows no more invoices than the shortfall needs. |
| The browser's | Weaker: the half that passed yesterday's files off as booked was dropped with its error message. It is back, and asserts the night's amounts. The other changes follow the design. |
| The importer's | As strict. Two known bugs became passing tests, and a row with several findings counts once. |
| The search: e-invoices that are newer than the export count as debt | Right. The old bound called a true debt a fault, and only invoices that the ledger has never entered are added. |
| The search: an export that lacks a row has another id | Right, as a real id is a hash of the contents. |
| The search: allocating a credit tidies the e-invoice beside it | Narrower, but as for payments and credits before. It is the stated excuse of a paid e-invoice beside a ledger that no book has seen with it. |
| The script for seed 4378 | Stricter, by reading: it fails unless the late vote is cast, where a seed could miss its race unseen. Its planted mistake still applies. |

## Withdrawals

A withdrawal ended 30 days after the last file that had its invoice. So a disputed e-invoice that was filed away and put back was offered, and so was a credited one.

| Option | Verdict |
|---|---|
| Keep the mark for ever | The guide has firms withdraw each bill before they pay. At four marks a slot, 1,000 bills a year add 250 slots a year (calculated). |
| Put it among the traces of paid bills | Those make room for newer ones. |
| Let the backup grow | Its length would tell of something beyond the shape. |
| **Keep six bytes, twenty to a slot** | That firm gains 50 slots a year (calculated). A number that returns is withdrawn. `withdraw --undo --all` ends them all. |

A firm must always be able to withdraw. So a book that was over its quota still forgot the oldest, [until it kept the date](../bugs/what-a-book-forgets.md).

## Bank statements

A payment under another name, without a number and over another amount was missed. But an e-invoice says to which account it is to be paid, and with which reference, and either now tells the firm.
What shares nothing at all with its invoice looks like wages or tax. The safe side would take every earlier e-invoice out at each such payment.

A payment that is plainly for its invoices now also gives their amounts, so a setoff beyond what it left is a refund. Two payments for one invoice are not added up, since a camt.052 and a camt.053 may show the same one.

## Units

Text that is not understood is now asked about wherever it cannot be a name: in the only heading of a table, in a heading that does not begin with a capital, and in a second unknown title of a package's report.
Asking about the rest would ask about every town, project and sheet.

## Left as it is

- **A folder grows with each run.** A statement and its book are the only proof of a setoff once servers have erased theirs, and cannot be replaced. Deleting them by default would be the worse fault.
- **`watch` infers what is booked.** [The safe side](../offers/what-is-booked.md) costs an unattended firm 71%, and no rule can tell two histories with the same files apart.
