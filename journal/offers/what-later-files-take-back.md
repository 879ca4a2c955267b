# Three things that were forgotten too soon, or kept too long

10 January 2027. [A check of the rule](../checks/check-of-the-rule.md) had left them. Each test below failed before its fix.

## A figure outlived the files that it came from

Of a bill of 1,000, 400 was set off, and `pay` said 600. A later list had 700, and a repeat still said 600, where 300 was left. We had called that the price of the same answer on any computer.

It is not: the answer must be the same only while the sheet is. So files that show less than a figure, drop its bill, or name it in a payment or a note now end the figure in the sheet. A repeat is then a first `pay`. Any new doubt ends it too.

| Option | Verdict |
|---|---|
| Give the lower of the stored figure and the list's line | A list that falls by an unsaid booking turns 600 into 200. That explains by a guess. |
| Compare when `pay` is asked | The line depends on statements that servers erase, so two computers could differ. |
| Only end the figure | The same old table of bills gets 600 again, since a given amount counts as the firm's word. |
| Refuse every amount after any new doubt | One unknown shop on a bank statement would refuse a whole payment run. |
| **End it, and keep the least figure that was lowered** | Chosen. An amount that gives as much again is refused as `lower_since`, unless the files bear it out. |

**Cost.** An e-invoice that is moved out of the folder before it is paid has no figure any more, until `withdraw --undo`. Two tests had asserted a figure for a bill that had left the files. They now assert it while the bill is there, and the refusal after.

**What remains.** A month after a bill has left the files only its bar is kept. An amount that is then given is believed, as for a bill that was never sent.

## A credit that went with its side

A list had bills of 1,000 and 300, and a credit of 200. Only the sales were sent, and then the bills came back without the credit: both were offered. A credit may go if its bills fall by as much, and bills that were away counted as fallen to 0. A new key lost the credit in the same way.

| Option | Verdict |
|---|---|
| Keep the credits of a side that is away | They count in the book's shape, and would bound that account's e-invoices for ever. |
| Take the credit as lost at once | Every honest return would need `confirm`. |
| **A doubt on the account's rows, with the sum** | Chosen. The list's return is compared with it. It is forgotten with its row, whose trace then makes that wait. |

Meanwhile the account's e-invoices and added rows wait too. They had been offered without the credit.

## Paid bills that had no room

Nothing can hold any number of bills in a backup of fixed length. So some bars must go, and the wait that stood for them was one that `confirm --all` ends. `withdraw --undo --all` also dropped the bars that were left.

Bills that went through `pay`, and that the files have not yet had and dropped, now have bars of their own. Those go last, and no answer for many invoices lifts them. If some must go, the day is kept for good: a new bill without a later date of issue needs `confirm --number --open`.

| Option | Verdict |
|---|---|
| Refuse a `pay` that does not fit | It does not suffice: long numbers or a smaller shape can crowd the bars out later. A bill whose bar goes at once gets no figure already. |
| A Bloom filter | It only puts the day off, and then fails without saying so. |
| That stop for every paid bar | A firm with 8 slots and 11 bills a month fills its 450 bars in under four years, by calculation. With an undated export it would then confirm each bill for ever. |

**Cost.** That is now the lot of a firm that pays hundreds of bills which it never sends, and whose export has no dates of issue. It must add that column.

**What remains.** The bar of a paid bill that has left the files is an ordinary one, and so are all bars under a new key, which may be a thief's. Such a bill returns only in a false list, or to a firm that was told to repeat each `pay`.

## Tests

In `scenes/paying.rs`, the three that begin with `a_repeat_`, and `unsent_bills_stay_out_when_the_backup_has_no_room_for_them`. In `scenes/comebacks.rs`, the two about a side that is away.
