# An overtaken pay day undid a later one

**Found by.** A model, testing the firm's commands on seven real servers at `aeb6ae80`.

**How it showed.** A failed pay day replaced another computer's, ten days later. The bill was set off on the eve of that.

**Cause.** An earlier day passed for a restriction, but a bill returns after its pay day.

**Fix.** An overtaken pay day that differs is rejected. If it is earlier, the bill is withdrawn, so that both hold.

**Tests.** `a_bill_is_out_on_the_pay_days_of_both_computers`.

**Cost.** That bill needs an undo.
