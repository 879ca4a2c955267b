# A withdrawal of an unsent bill went to a sale with its number

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** The sale was withdrawn, and the bill was sent later and set off.

**Cause.** Both sides were marked only if neither was listed.

**Fix.** Without a side, both are always marked.

**Tests.** `a_mark_for_an_unsent_bill_holds_although_a_sale_has_its_number`.

**Cost.** A later invoice on the other side with that firm and number needs an undo.
