# Marks take no room in the shape

## The problem

A book's shape counted marks: four to a slot, a credit note as two, and a barred number as a fifth. Models found three leaks in their reviews. Servers saw withdrawals pile up. A supplier's credit notes could push a small book out of the usual shape.
And [marks that linger only after a setoff](../bugs/what-lingers-showed-in-the-shape.md) could be made to count again.

## The options

| Option | Verdict |
|---|---|
| Make the same marks count with and without setoffs | Each way to revive one needs a case of its own, and the first two leaks stay. |
| Let the backup grow instead of the slots | Servers see its length too. |
| **Count no mark, and make marks coarser when the backup is full** | Chosen |

## Why servers learn nothing of them

`Sheet::need` reads only the rows that the files have, their partners, and the ledger's own credit rows. It reads no setoff, mark, bar or credit note. The shape follows from that, its peaks, the padding and the quota.
The backup's length follows from the shape and the lengths of numbers and ids. `Sheet::make_room` can remove every mark, note, bar and trace, so none of them can double it.

Three things still depend on marks. A book that is over its quota gives up the slots of withdrawn invoices. An invoice that a correction takes out of an export, or that is withdrawn while it waits for a slot, ceases to count, which shows after 90 days as a payment does. And a full backup takes longer to pack, which the client's pauses only round.

## Why no offer rises

As before, the numbers of unmatched payments, what lingers, and the traces go first. Then:

| Step | What keeps the invoice out afterwards |
|---|---|
| A mark that lowers no account becomes a bar of six bytes | Its number returns as withdrawn. |
| The accounts with most notes lose them | All their invoices wait for an undo, and new ones arrive withdrawn for 30 days. Older e-invoices count as paid after that. |
| The older half of the bars goes, a person's last | Every new row that is not dated later waits for an undo (`missing_marks`). |

## The cost

A withdrawal used to be kept for ever. An empty book of 32 slots a side now has room for 1,450, and one of 8 for 450 but not 520: `the_usual_shapes_have_room_for_so_many_old_withdrawals`. Its invoices take some of that. A firm with 8 open e-invoices and one mark a month [loses none in two years](../../bin/gridlock-firm/tests/scenes/suppliers.rs). Beyond that the firm is asked to repeat those that still matter.
A forgotten number that returns with a later date is offered, and so is a reissue that comes over 30 days after its account lost its notes.

## Padding after a theft

A thief could save a book without padding, and a firm that had lost its folder too then sent its next without any. Now partners are hidden whenever a book is not accounted for, if the quota allows, until the firm ends that doubt. Servers know of the new key and of the gap already.
A least size is still lost. The only size that is sure to be no less is the whole quota, and in a small cooperative one such book would take hours to clear. Servers would have to keep each firm's largest shape. `a_thief_cannot_drop_a_least_size_that_was_chosen_since_the_last_run` is expected to fail.

## Tests

`a_flood_of_credit_notes_changes_no_size_and_costs_only_its_own_account`, `a_backup_full_of_marks_credits_or_barred_numbers_has_the_usual_shape_and_length`, `withdrawals_that_outgrow_their_room_still_keep_their_invoices_out` and `a_thief_cannot_show_partners_that_were_hidden_since_the_last_run`.

Another model reviewed this argument, and accepted the two unit tests that it changed.
