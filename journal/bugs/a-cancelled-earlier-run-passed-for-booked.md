# Tryton's connector took a cancelled run for booked, if a later one was

**Found by** a model's check of the first fixes to the connectors.

**How it showed.** The move of run 1 was cancelled after run 2 had been booked. The ledger then had 800 open where 500 were, and the connector said nothing.

**Cause.** "Booked through" was the highest run with a move.

**Fix.** It ends before the first run whose setoffs were cancelled and not booked since. That run is booked again, and a later one that has its move is not. Until then, one sending offers too little.

**Test.** `test_nor_does_one_of_a_run_before_the_last` and `test_the_run_after_a_cancelled_one_is_not_booked_again`.
