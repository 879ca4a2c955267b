# What is paid can be set off, if both firms misstate it

**Open, unless a bank statement is among the files.**

**How it shows.** Of an invoice of 100.00, 30.00 is set off and 30.00 is paid. Neither firm books the setoff, so both show 70.00, and both say that they have booked it and checked. The next run sets off 70.00, where 40.00 was left.
In the same way a paid invoice is set off if both firms leave it in their standing books, or if both list it anew after `recover` has lost sight of it.

**The cause.** The very same files and answers come from a true history, in which the setoff is booked and nothing is paid. Gridlock does not see the bank, so no rule can tell the two apart.

**What was tried.** [Amounts are checked against the answer](../offers/absences-and-wrong-answers.md), and [invoices can drop out before their pay day](../offers/paying-twice.md). Both make it rarer. It always takes the same mistake at both firms.

**With a bank statement** the two histories differ. If one beside the export has a payment of just a setoff that is newly said to be booked, that invoice is asked about. That costs a question where the amounts agree by chance. The test is `a_payment_of_just_the_setoff_in_a_bank_statement_questions_what_is_said_to_be_booked`.

**The test** is `nothing_is_settled_twice_whatever_both_firms_say_they_have_booked` in `bin/gridlock-firm/tests/scenes/booked.rs`, which is expected to fail.
