# A booked setoff hid a debt that was merged into its invoice

**How it showed.** Found by the random histories of [the fix for confirmations](a-confirmation-outlived-the-cutoff.md). Invoice 6 stands at 400.00 and invoice 5 at 200.00. Run 2 sets off 200.00 and 100.00 of them. While run 3 is being cleared, both firms book run 2 and merge 5 into 6, which is now 300.00.
Run 3 sets off the rest of 5. Nobody is asked, and those 100.00 can be set off again under number 6.

**Cause.** A row was asked about only if its amount had risen. But booking lowers it in the same export, by its own setoff or by one that is carried over to it.

**Fix.** A row has also grown if it has fallen by less than its own newly booked setoffs. And one that was waiting as a debt that may be billed anew counts as grown when a stranded setoff with that firm is booked.
A *payment* could hide it too, which has [its own page](a-payment-hides-a-merged-debt.md).

**Test.** `a_firm_that_answers_truly_what_it_is_asked_offers_no_cent_twice`, which fails without either half.
