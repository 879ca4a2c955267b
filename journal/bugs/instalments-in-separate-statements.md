# Instalments in statements that never lay together were not added up

**Found by** a model, while it mended the sum of payments within one sending.

**How it showed.** 300.00 of a bill of 1,000.00 was set off. It was then paid in full, as 600.00 and 400.00, and each statement took the last one's place. No refund was shown, and the next bill was set off.

**Cause.** The sheet kept only the least that any one sending left unpaid.

**Fix.** A row keeps the sum and the first and last day of each sending's payments. Those whose days cannot overlap add up.

**Test.** `instalments_that_pay_what_was_set_off_are_shown_as_a_refund`.

**Cost.** A payment that bounces and is repeated, in statements that never lie together, counts twice. That shows a refund only after a setoff. Statements whose days overlap count by the larger sum, which can still be too low.
