# A correction with a mistyped number leaves its invoice offered

**Open.** Named as a lead by the author of [the fix for credit notes](bug-a-credit-note-with-a-mistyped-number.md), and shown by a tester of that fix on real servers at `cb1e896`.

**How it shows.** E-invoice 41, of 1,000.00, is corrected to 900.00 by 41-K (type 384), which names "14". Both firms are told that the correction is left out, and both go on offering 41. So 1,000.00 are set off, and 900.00 are owed.

**Cause.** A correction takes back only the numbers that it names, and its own.

**What was tried.** We let a correction with an unknown number hold back all e-invoices with that firm, as a credit note does. That mends this case.
But the last of a chain of corrections names an unknown number too, and new trade then waits for a person: `a_corrected_einvoice_is_not_set_off_again_under_any_number_or_date` failed.
That is a cost, and no proof that there is no fix. There was no time to replace that test and have both changes checked, so it was undone.

**The test** is `a_correction_with_a_mistyped_number_holds_back_the_invoice_that_it_may_correct`, which is expected to fail.
