# A correction with a mistyped number leaves its invoice offered

**Fixed.** A correction of an unknown number closes that firm's e-invoices up to its date: `a_correction_with_a_mistyped_number_holds_back_the_invoice_that_it_may_correct`.

One that names a known number may mean another too. We first closed those whose amounts were nearer to its own, which missed the others. Now all of that firm's earlier e-invoices [wait for an answer](../reading-files/asking-once.md): `a_correction_that_names_the_wrong_invoice_holds_back_the_right_one`.
So each true correction costs one `withdraw --undo --counterparty`, if other e-invoices with that firm are open.

## Under the earlier design

Suspected by the model that wrote [the fix for credit notes](a-credit-note-with-a-mistyped-number.md), and shown by a review of that fix on real servers at `cb1e896`.

**How it shows.** E-invoice 41, of 1,000.00, is corrected to 900.00 by 41-K (type 384), which names "14". Both firms are told that the correction is left out, and both go on offering 41. So 1,000.00 are set off, and 900.00 are owed.

**Cause.** A correction took back only the numbers that it names, and its own.

**What was tried.** We let a correction with an unknown number hold back all e-invoices with that firm, as a credit note does. That mends this case.
But the last of a chain of corrections names an unknown number too, and new trade then waits for a person: `a_corrected_einvoice_is_not_set_off_again_under_any_number_or_date` failed.
So it was undone. A chain whose earlier link was seen here can be told from a mistyped number. But in that test only the last link ever comes, and then the files are just those of a mistyped one.

**Fix, in part.** If a correction names a number that is in no book, in no file and on no correction that this folder has seen, the e-invoices with that firm that are already on the list wait for one confirmation. New ones go ahead, and one that comes with another date of issue counts as new.

**Still open.** An invoice that first comes with or after its mistyped correction looks like new trade, and is offered. So is one whose correction names another known invoice.

**Tests.** `a_correction_with_a_mistyped_number_holds_back_the_invoice_that_it_may_correct`, which failed without the fix, and `a_correction_with_a_mistyped_number_holds_back_an_invoice_that_was_never_sent`, which is expected to fail.

A review reran the case on real servers at `0471bbe`, and nothing was set off. It also held with `watch`, with `--add` and in a new folder. A true correction held back nothing else, and one confirmation was enough. The firm's own e-invoices to that partner wait too. The changed test is as strict.
