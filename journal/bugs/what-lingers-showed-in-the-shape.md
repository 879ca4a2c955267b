# What lingers showed in a book's shape

A model found two leaks in its review of the argument in [What lingers](../offers/what-lingers.md). In both, a book's public shape depends on whether credited e-invoices had setoffs. `aeb6ae80` has neither.

The scenes are in `reissues.rs`. Each compares 100 credited bills with and without setoffs, under a usual shape of 4 slots a side. The earlier scene had the usual 32, which hid the first leak.

## Bars came back after an undo: fixed

Each whole sending barred the number of a lingering note or withdrawal again. So after `withdraw --undo --all`, only the firm with setoffs regained its bars. It kept 8 slots for bills, and the other fell to 4.

Now a note bars its number only in the sending in which it becomes spent, and the undo lifts a lingering withdrawal along with its bar. `undoing_all_shows_no_setoff_on_credited_bills` and `undoing_all_shows_no_setoff_on_withdrawn_bills` both failed before. The fix costs one more pass over the credits in each sending. Nobody but its author has reviewed it.

By reading, a lingering note can still bar its number once more in two cases, which have no scene. A sheet under a new key has no time of its last whole files. And that time gives a day in UTC, which may be the day before the charter's. We bar in both cases, since a missing bar could let a credited bill be offered.

## What lingers could be revived: fixed

- A credit note returns without its bill. With setoffs it finds the lingering row, and three marks count on one side. Without, it is astray, and two count on each side. `credit_notes_that_return_show_no_setoff` ends with 88 and 4 slots against 56 and 52.
- A withdrawal by number makes a lingering row recent, so its note counts again: `withdrawals_of_spent_numbers_show_no_setoff`. By reading, a new key does the same to a lingering row that is withdrawn.

Now [no mark counts in the shape](../offers/marks-outside-the-shape.md), and both scenes pass.
