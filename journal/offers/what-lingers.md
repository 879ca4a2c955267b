# What lingers

## The problem

Models that tested `aeb6ae80` found some forty ways to have a paid, withdrawn or credited bill set off. Most had one of three causes: a later file overwrote what an earlier one had said, a mark ended while it still lowered its account, or the queue kept a change that could never be saved.

## A setoff on a credited e-invoice

| Option | Why not |
|---|---|
| Move the setoff onto the reissue, which then offers 700 | A credit note does not say which invoice is the reissue, or whether the 300 were refunded. A wrong guess puts a false remainder on a statement, and a new key counts setoffs by number again. Not built. |
| Keep every mark for good | The shape grows without end, and a regular supplier always has an invoice held back. Not built. |
| Keep a negative mark only if it has a setoff, or an e-invoice of its time is open | Built. 12 of 1,000 histories set off too much: a paid bill that is reissued twice. |
| **Keep whatever makes a deficit, until payments have taken it up and no e-invoice of its time is open** | |

A closed e-invoice keeps a positive line for what counts as taken off its payment. We first meant to let that cover the shortfall too. But then paying another bill in full would free the reissue. So it only lowers the refund, and lets both marks end together.

## What servers see

What lingers depends on setoffs, so it is not counted in the shape, and lives in the backup's slack. A mark stops counting at a time that depends only on when files last had it. Its number is barred at that time whether it lingers or not, and `withdraw --undo --all` lifts that bar in both cases.
This does not hide setoffs in every case: a credit note that returns, or a withdrawal by number, makes what lingers count again.
If the slack runs out, what lingers goes before the backup is doubled, and the e-invoices of those accounts wait for a person. `what_lingers_does_not_show_in_a_books_size` compares 400 credited bills with and without setoffs over 175 days, but the usual shape hides small differences from it.
The amounts of an absent side and a mark's twin on the other side are not counted either. A credit note that names several known e-invoices now counts once for each.

A sending now saves a book even if its change is rejected. Before, the missing book showed a rejection, which may depend on setoffs. After `over_quota` a second book always follows. Its shape depends on counts, as any does.
Another model reviewed this argument by reading, and [found two leaks](../bugs/what-lingers-showed-in-the-shape.md). One is still open.

## Formats

We expected to need a third format, with a record for each file's word. In the end each fact had a field that could hold it, so a second computer with `aeb6ae80` can still decode the sheet. The time of a change is in its entry's name, and the days on which a doubt was ended are in the last four bytes of the backup's padding.
A row still has one pay day and one due date.

## The search

`seasons.rs` plays 180 days of one supplier's e-invoices: credits, reissues, payments with and without a bank statement, withdrawals, pay days, bad files, refused exports and new keys. On the earlier rules, 344 of 500 histories failed: 27 offered more than the balance, 48 a paid, credited or withdrawn bill, and 269 showed a false refund.
After the first fixes, which passed every reproduction on real servers but one, it still found:

- the paid bill that is reissued twice;
- a note for a forgotten invoice that stopped lingering under a new key;
- a payment that kept its part of a deficit after that had ended, and so swallowed a later credit;
- a forgotten e-invoice that returned and took up a deficit;
- a later bill that was paid in full, and passed for paid less the deficit although another still covered that;
- a deficit that two payments both took up;
- false refunds after a new key, and for an old credited e-invoice that `watch` saw again.

Both searches also check that repeating a change does nothing, and that a withdrawal, credit note or payment leaves nothing of its invoice on offer. Neither plays servers' refusals, wrong clocks, due dates, partial credit notes, or the queue's files.

## What it costs

In `month.rs`, 25 firms clear 220,702,972 cents by hand and 99.75% of that unattended, both before and after. They send only exports. The cost to firms with e-invoices was not measured.
