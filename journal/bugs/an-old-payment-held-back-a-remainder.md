# A payment of another bill held back a fresh remainder

**Found by** a model that tested the firm's commands on seven real servers.

**How it showed.** Under `watch`, a remainder of 700 waited with no question, beside an old payment of 650.

**Cause.** Files are read before the fetch, so any payment within a tenth of a new remainder raised a doubt.

**Fix.** Only one that no invoice explains does, or one of just that amount.

**Test.** `a_payment_of_another_bill_does_not_hold_back_a_remainder_that_is_near_it`.

**Cost.** None. Those still wait until the files change: to send again sooner would show servers what kind they are.
