# A credit note counted only against a sale with the number that it names

**Found by** a model that tested the firm's commands on seven real servers, with a control for each find.

**How it showed.** A supplier credited its paid bill 2027-003 and issued it anew. The firm had a sale 2027-003 of its own, and the new bill was set off.

**Cause.** A note that names a number of only the other side was taken for one that the buyer wrote.

**Fix.** It lowers both sides, as a note that names no known number does.

**Test.** `a_credit_note_lowers_its_own_side_although_the_other_has_the_number_that_it_names`.

**Cost.** A buyer's true note also holds back an invoice on the other side, if the two trade both ways.
